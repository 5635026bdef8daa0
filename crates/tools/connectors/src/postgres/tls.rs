//! TLS towards Postgres, with the settings of `psql` and their meanings. Only the default is stricter.

use std::collections::BTreeMap;
use std::env;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use roundhouse_client::is_loopback;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use sha2::{Digest, Sha256, Sha384, Sha512};
use webpki::RawPublicKeyEntity;

/// The parameters that the query library does not know, and the variables that stand in for them.
const PARAMETERS: [(&str, &str); 4] =
    [("sslmode", "PGSSLMODE"), ("sslrootcert", "PGSSLROOTCERT"), ("sslcert", "PGSSLCERT"), ("sslkey", "PGSSLKEY")];

/// `sslmode`, from the weakest.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Mode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

pub struct Tls {
    pub mode: Mode,
    /// Whether nothing has asked for that.
    pub is_default: bool,
    /// Without a file, the public issuers count.
    issuers: Option<PathBuf>,
    /// The files of the client's own certificate and key.
    identity: Option<(String, String)>,
}

impl Tls {
    /// Splits a URL, or a list of `name=value`, into what it says of TLS and the rest.
    pub fn take_from(address: &str, ca_file: Option<&Path>) -> Result<(Self, String)> {
        let variables = PARAMETERS.iter().filter_map(|&(name, variable)| Some((name, env::var(variable).ok()?)));
        let mut found = BTreeMap::from_iter(variables);
        let (mut rest, settings) = settings_of(address).context("--postgres is no URL that is understood here")?;
        for Setting { name, value, written } in settings {
            match PARAMETERS.iter().find(|known| known.0 == name) {
                Some(known) => drop(found.insert(known.0, value)),
                None => rest += written,
            }
        }
        let mut take = |name| found.remove(name).filter(|value| !value.is_empty());
        let root = take("sslrootcert");
        let is_public = root.as_deref() == Some("system");
        let issuers = ca_file.map(Into::into).or(root.filter(|_| !is_public).map(Into::into));
        let asked = take("sslmode");
        let is_default = asked.is_none() && issuers.is_none() && !is_public;
        let mode = match asked.as_deref() {
            Some("disable") => Mode::Disable,
            None | Some("allow" | "prefer") => Mode::Prefer,
            Some("require") => Mode::Require,
            Some("verify-ca") => Mode::VerifyCa,
            Some("verify-full") => Mode::VerifyFull,
            Some(_) => bail!("sslmode is disable, allow, prefer, require, verify-ca or verify-full"),
        };
        let mode = match mode {
            Mode::VerifyCa | Mode::VerifyFull => mode,
            _ if ca_file.is_some() || is_public => Mode::VerifyFull,
            Mode::Prefer | Mode::Require if issuers.is_some() => Mode::VerifyCa,
            _ => mode,
        };
        // Anyone can get a certificate from a public issuer, for a name of their own.
        ensure!(mode != Mode::VerifyCa || issuers.is_some(), "sslmode=verify-ca needs sslrootcert=FILE");
        let identity = take("sslcert").map(|chain| (chain.clone(), take("sslkey").unwrap_or(chain)));
        Ok((Self { mode, is_default, issuers, identity }, rest))
    }

    /// Unless a mode was asked for, a `host` that is not this machine must prove who it is.
    pub fn towards(self, host: &str) -> Self {
        let is_local = is_loopback(&if host.contains(':') { format!("[{host}]") } else { host.into() });
        Self { mode: if self.is_default && !is_local { Mode::VerifyFull } else { self.mode }, ..self }
    }

    pub fn config(&self) -> Result<ClientConfig> {
        // A server's `ssl_ecdh_curve` may allow only P-384.
        let mut cryptography = roundhouse_keys::cryptography();
        Arc::make_mut(&mut cryptography).kx_groups.push(rustls::crypto::ring::kx_group::SECP384R1);
        let trusted = match &self.issuers {
            _ if self.mode < Mode::VerifyCa => Vec::new(),
            Some(path) => certificates(path)?,
            None => roundhouse_keys::public_issuers(),
        };
        let verifier =
            Verifier { mode: self.mode, trusted, algorithms: cryptography.signature_verification_algorithms };
        let builder = ClientConfig::builder_with_provider(cryptography).with_safe_default_protocol_versions()?;
        let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
        let Some((chain, key)) = &self.identity else { return Ok(builder.with_no_client_auth()) };
        let key = PrivateKeyDer::from_pem_file(key).with_context(|| format!("cannot read {key}"))?;
        Ok(builder.with_client_auth_cert(certificates(chain.as_ref())?, key)?)
    }
}

struct Setting<'a> {
    name: String,
    value: String,
    /// Its part of the address, with the separator after it.
    written: &'a str,
}

/// What comes before the settings of a URL or a list, and those.
fn settings_of(address: &str) -> Option<(String, Vec<Setting<'_>>)> {
    let mut settings = Vec::new();
    if ["postgres://", "postgresql://"].iter().any(|scheme| address.starts_with(scheme)) {
        // A user's name may have a question mark.
        let authority = address.find("//")? + 2;
        let host = authority + address[authority..].split('/').next()?.find('@').unwrap_or(0);
        let (start, query) = address.split_at(address[host..].find('?').map_or(address.len(), |at| host + at + 1));
        let decoded = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
        for written in query.split_inclusive('&') {
            let (name, value) = written.trim_end_matches('&').split_once('=')?;
            settings.push(Setting { name: decoded(name)?, value: decoded(value)?, written });
        }
        return Some((start.into(), settings));
    }
    let mut list = address.trim_start();
    while !list.is_empty() {
        let (name, after) = list.split_once('=').filter(|(name, _)| !name.is_empty())?;
        let (value, after) = first_value(after.trim_start())?;
        settings.push(Setting { name: name.trim_end().into(), value, written: &list[..list.len() - after.len()] });
        list = after;
    }
    Some((String::new(), settings))
}

/// The value that `text` begins with, by libpq's rules for quotes and backslashes, and the settings after it.
fn first_value(text: &str) -> Option<(String, &str)> {
    let quoted = text.strip_prefix('\'');
    let (mut value, mut rest) = (String::new(), quoted.unwrap_or(text).chars());
    loop {
        match (rest.next(), quoted.is_some()) {
            (None, true) => return None,
            (None, false) | (Some('\''), true) => break,
            (Some(space), false) if space.is_whitespace() => break,
            (Some('\\'), _) => value.extend(rest.next()),
            (Some(other), _) => value.push(other),
        }
    }
    Some((value, rest.as_str().trim_start()))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    found.with_context(|| format!("cannot read {}", path.display()))
}

/// Checks as much of a certificate as the mode asks for.
#[derive(Debug)]
struct Verifier {
    mode: Mode,
    trusted: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.mode >= Mode::VerifyCa {
            let (parsed, mut issuers) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
            issuers.add_parsable_certificates(self.trusted.clone());
            verify_server_cert_signed_by_trust_anchor(&parsed, &issuers, chain, now, self.algorithms.all)?;
            if self.mode == Mode::VerifyFull {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    /// The library reads no certificate of version 1, which the commands in Postgres's manual make. So it gets only the key.
    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = public_key(certificate).ok_or(CertificateError::BadEncoding)?.into();
        let key = RawPublicKeyEntity::try_from(&key).map_err(|_| CertificateError::BadEncoding)?;
        // In this version a scheme does not name the key's curve, so it may stand for several algorithms.
        let of_scheme = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signature.scheme);
        let mut algorithms = of_scheme.flat_map(|(_, algorithms)| *algorithms);
        match algorithms.any(|algorithm| key.verify_signature(*algorithm, message, signature.signature()).is_ok()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let key = public_key(certificate).ok_or(CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// The element at `index` of a sequence in DER.
fn element(sequence: &[u8], index: usize) -> Option<Vec<u8>> {
    yasna::parse_der(sequence, |all| all.collect_sequence_of(|each| each.read_der())).ok()?.into_iter().nth(index)
}

fn public_key(certificate: &[u8]) -> Option<Vec<u8>> {
    let signed = element(certificate, 0)?;
    let has_version = element(&signed, 0)?.starts_with(&[0xa0]);
    element(&signed, 5 + usize::from(has_version))
}

/// What channel binding knows a server by (RFC 5929): its certificate's hash, of the kind that its signature has.
pub fn end_point(certificate: &[u8]) -> Option<Vec<u8>> {
    let algorithm = yasna::parse_der(&element(&element(certificate, 1)?, 0)?, |it| it.read_oid()).ok()?;
    Some(match algorithm.components()[..] {
        // RSA, and ECDSA.
        [1, 2, 840, 113549, 1, 1, 4 | 5 | 11] | [1, 2, 840, 10045, 4, 1] | [1, 2, 840, 10045, 4, 3, 2] => {
            Sha256::digest(certificate).to_vec()
        }
        [1, 2, 840, 113549, 1, 1, 12] | [1, 2, 840, 10045, 4, 3, 3] => Sha384::digest(certificate).to_vec(),
        [1, 2, 840, 113549, 1, 1, 13] | [1, 2, 840, 10045, 4, 3, 4] => Sha512::digest(certificate).to_vec(),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use tokio_postgres::Config;

    use super::*;

    #[test]
    fn sslmode_counts_however_it_is_written() {
        for (address, user) in [
            ("host=h sslmode = require user=u", "u"),
            ("host=h\nsslmode=require\tuser=u", "u"),
            (" host='h'sslmode= 'require' user = u ", "u"),
            (r"host=h sslmode=requir\e user='u\' sslmode=disable '", "u' sslmode=disable "),
            ("postgres://u@h/d?port=1&ssl%6dode=require", "u"),
            ("postgres://u?@h/d?sslmode=require&port=1", "u?"),
        ] {
            let (tls, rest) = Tls::take_from(address, None).unwrap();
            assert!(tls.mode >= Mode::Require, "{address}");
            assert_eq!(rest.parse::<Config>().unwrap().get_user(), Some(user), "{address}");
        }
    }

    #[test]
    fn a_list_that_cannot_be_read_to_its_end_is_refused() {
        for address in ["host=h = sslmode=require", "host=h sslmode", "host=h user='u sslmode=require"] {
            assert!(Tls::take_from(address, None).is_err(), "{address}");
        }
    }
}
