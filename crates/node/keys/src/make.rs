//! Making new keys. The certificates do not expire: a cluster that stops on a forgotten date is the likelier harm.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};

use crate::tls::{NODE_NAME, cryptography};
use crate::tokens::parse_graphs;
use crate::{Cause, GATEWAY_FILE, ISSUER_FILE, KeyError, Keys, LIMITED_FILE, NODE_FILE, Right};

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

impl Keys {
    /// Makes the secrets that the folder lacks, and names them. `hosts` are the names by which clients reach gateways.
    pub fn make_missing(&self, hosts: &[String]) -> Result<Vec<String>, KeyError> {
        self.make_missing_and_keep(hosts, None)
    }

    /// The same. If it makes the gateways' certificate, it keeps the issuer's key in the file `kept`, for [`Self::add_hosts`].
    pub fn make_missing_and_keep(&self, hosts: &[String], kept: Option<&Path>) -> Result<Vec<String>, KeyError> {
        self.with_file("", |folder| Ok(fs::create_dir_all(folder)?))?;
        let mut made = Vec::new();
        let mut make = |name: &str, contents: &dyn Fn() -> Result<String, Cause>| {
            self.with_file(name, |path| {
                if !path.try_exists()? {
                    write(path, &contents()?, SECRET)?;
                    made.push(name.to_owned());
                }
                Ok(())
            })
        };
        make(NODE_FILE, &node_key)?;
        make(GATEWAY_FILE, &|| gateway_key(hosts, &self.0.join(ISSUER_FILE), kept))?;
        Right::ALL.into_iter().try_for_each(|right| make(&right.file_name(), &token))?;
        Ok(made)
    }

    /// Has the gateways' certificate name `hosts` too, by the issuer that clients trust already. Says whether it had to change.
    ///
    /// It fails unless `kept` has the issuer of just that certificate.
    pub fn add_hosts(&self, hosts: &[String], kept: &Path) -> Result<bool, KeyError> {
        self.with_file(GATEWAY_FILE, |path| {
            let text = fs::read_to_string(kept).map_err(|error| format!("cannot read {}: {error}", kept.display()))?;
            let (names, issuer_key) = (text.lines().next().unwrap_or_default(), KeyPair::from_pem(&text)?);
            if !text.ends_with(&certificate_in(&fs::read_to_string(path)?)?) {
                return Err(format!("{} is of another certificate", kept.display()).into());
            }
            let mut names = BTreeSet::from_iter(names.split(' ').map(String::from));
            if hosts.iter().all(|host| names.contains(host)) {
                return Ok(false);
            }
            names.extend(hosts.iter().cloned());
            write(path, &issue(&Vec::from_iter(names), issuer_key, Some(kept))?, SECRET).map(|()| true)
        })
    }

    /// Makes a further token with `right`, only for the `graphs` in a list like `berlin,acme-*`, and returns it.
    ///
    /// Without a `tenant`, it shares its producers with the tokens that were made for the same list.
    pub fn add_token(&self, right: Right, graphs: &str, tenant: Option<&str>) -> Result<String, KeyError> {
        self.with_file(LIMITED_FILE, |path| {
            let token = parse_graphs(graphs).and_then(|_| token())?.trim().to_owned();
            let tenant = tenant.unwrap_or(graphs);
            parse_graphs(tenant).or(Err("a tenant's name is made of a-z, 0-9, _ and -"))?;
            if !path.try_exists()? {
                give_to_owner(&OpenOptions::new().append(true).create(true).mode(SECRET).open(path)?, path)?;
            }
            let mut file = OpenOptions::new().append(true).open(path)?;
            // Tokens are revoked by hand, and an editor may leave the last line without its end.
            let start = if fs::read(path)?.last().is_some_and(|&last| last != b'\n') { "\n" } else { "" };
            file.write_all(format!("{start}{token} {} {graphs} tenant={tenant}\n", right.name()).as_bytes())?;
            Ok(file.sync_all().map(|()| token)?)
        })
    }
}

fn node_key() -> Result<String, Cause> {
    let key = key_pair()?;
    Ok(subject("Roundhouse node", &[NODE_NAME.into()])?.self_signed(&key)?.pem() + &key.serialize_pem())
}

/// The issuer's certificate goes to `issuer_path`. Its key never goes to the folder, which is copied to every machine.
fn gateway_key(hosts: &[String], issuer_path: &Path, kept: Option<&Path>) -> Result<String, Cause> {
    let issuer_key = key_pair()?;
    write(issuer_path, &issuer()?.self_signed(&issuer_key)?.pem(), PUBLIC)?;
    issue(hosts, issuer_key, kept)
}

fn issuer() -> Result<CertificateParams, Cause> {
    let mut issuer = subject("Roundhouse issuer", &[])?;
    (issuer.is_ca, issuer.key_usages) =
        (IsCa::Ca(BasicConstraints::Constrained(0)), vec![KeyUsagePurpose::KeyCertSign]);
    Ok(issuer)
}

/// A certificate for `hosts`, with its key. The file `kept` gets a line of those names, the issuer's key, and the certificate.
fn issue(hosts: &[String], issuer_key: KeyPair, kept: Option<&Path>) -> Result<String, Cause> {
    let (mut gateway, key, secret) = (subject("Roundhouse gateway", hosts)?, key_pair()?, issuer_key.serialize_pem());
    gateway.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    gateway.use_authority_key_identifier_extension = true;
    let certificate = gateway.signed_by(&key, &Issuer::new(issuer()?, issuer_key))?.pem();
    // Its folder may be one that cannot be written. All works without it, until a host is added.
    let _may_fail = kept.map(|kept| write(kept, &format!("{}\n{secret}{certificate}", hosts.join(" ")), SECRET));
    Ok(certificate + &key.serialize_pem())
}

/// What comes before the key in the text of `gateway.pem`.
fn certificate_in(text: &str) -> Result<String, Cause> {
    let certificate = text.split_once("-----BEGIN PRIVATE KEY").map(|(start, _)| start).filter(|it| !it.is_empty());
    Ok(certificate.ok_or("it is not one that `roundhouse keys` has made")?.into())
}

/// Not the library's default, P-384, whose signatures are too slow for thousands of clients that connect at once.
fn key_pair() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn subject(title: &str, hosts: &[String]) -> Result<CertificateParams, Cause> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, title);
    Ok(params)
}

fn token() -> Result<String, Cause> {
    let mut bytes = [0; 16];
    cryptography().secure_random.fill(&mut bytes).map_err(rustls::Error::from)?;
    Ok(format!("{:032x}\n", u128::from_le_bytes(bytes)))
}

/// Gives a new `file` to the owner of the folder of `path`, who is the nodes' user. Only root can, and only root need.
fn give_to_owner(file: &fs::File, path: &Path) -> Result<(), Cause> {
    let folder = fs::metadata(path.with_file_name("."))?;
    let _may_be_refused = fchown(file, Some(folder.uid()), Some(folder.gid()));
    Ok(())
}

/// A file gets its name only once it is whole, since the next run keeps whatever is there.
fn write(path: &Path, contents: &str, mode: u32) -> Result<(), Cause> {
    let draft = path.with_added_extension("draft");
    let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    give_to_owner(&file, path)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    Ok(fs::rename(draft, path)?)
}
