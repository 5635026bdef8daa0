//! Making new keys. The certificates do not expire: a cluster that stops on a forgotten date is the likelier harm.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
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
        make(GATEWAY_FILE, &|| gateway_key(hosts, &self.0.join(ISSUER_FILE)))?;
        Right::ALL.into_iter().try_for_each(|right| make(&right.file_name(), &token))?;
        Ok(made)
    }

    /// Makes a further token with `right`, only for the `graphs` in a list like `berlin,acme-*`, and returns it.
    ///
    /// Without a `tenant`, it shares its producers with the tokens that were made for the same list.
    pub fn add_token(&self, right: Right, graphs: &str, tenant: Option<&str>) -> Result<String, KeyError> {
        self.with_file(LIMITED_FILE, |path| {
            let token = parse_graphs(graphs).and_then(|_| token())?.trim().to_owned();
            let tenant = tenant.unwrap_or(graphs);
            parse_graphs(tenant).or(Err("a tenant's name is made of a-z, 0-9, _ and -"))?;
            let mut file = OpenOptions::new().append(true).create(true).mode(SECRET).open(path)?;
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

/// The issuer's certificate goes to `issuer_path`. Its key signs once and is dropped, so that nobody can steal it.
fn gateway_key(hosts: &[String], issuer_path: &Path) -> Result<String, Cause> {
    let (mut issuer, issuer_key) = (subject("Roundhouse issuer", &[])?, key_pair()?);
    (issuer.is_ca, issuer.key_usages) =
        (IsCa::Ca(BasicConstraints::Constrained(0)), vec![KeyUsagePurpose::KeyCertSign]);
    write(issuer_path, &issuer.self_signed(&issuer_key)?.pem(), PUBLIC)?;
    let (mut gateway, key) = (subject("Roundhouse gateway", hosts)?, key_pair()?);
    gateway.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    gateway.use_authority_key_identifier_extension = true;
    Ok(gateway.signed_by(&key, &Issuer::new(issuer, issuer_key))?.pem() + &key.serialize_pem())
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

/// A file gets its name only once it is whole, since the next run keeps whatever is there.
fn write(path: &Path, contents: &str, mode: u32) -> Result<(), Cause> {
    let draft = path.with_extension("draft");
    let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    Ok(fs::rename(draft, path)?)
}
