//! TLS 1.3, between nodes and towards clients.
//!
//! All nodes share one certificate, and trust it alone. They trust each other with all data in any case, so one for each
//! would protect nothing, and adding a node would need an issuer's key to be kept.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::{Resumption, WantsClientCert, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};

use crate::{Cause, GATEWAY_FILE, KeyError, Keys, NODE_FILE};

/// The name in the nodes' certificate, whatever their hosts are called.
pub(crate) const NODE_NAME: &str = "node.roundhouse.invalid";

/// Both ends of a connection between nodes. Each demands the nodes' key of the other.
#[derive(Clone)]
pub struct NodeTls {
    /// For the node that dials.
    pub dialling: Arc<ClientConfig>,
    /// The name that it must ask for.
    pub name: ServerName<'static>,
    /// For the node that listens.
    pub listening: Arc<ServerConfig>,
}

impl Keys {
    /// What the nodes' key is now, for whoever must notice that it has been renewed.
    pub fn node_key(&self) -> Option<Vec<u8>> {
        self.with_file(NODE_FILE, |path| Ok(std::fs::read(path)?)).ok()
    }

    /// How nodes secure their connections.
    pub fn node_tls(&self) -> Result<NodeTls, KeyError> {
        self.with_file(NODE_FILE, |path| {
            let ((chain, key), mut trusted) = (read_pem(path)?, RootCertStore::empty());
            chain.iter().try_for_each(|certificate| trusted.add(certificate.clone()))?;
            let verifier =
                WebPkiClientVerifier::builder_with_provider(Arc::new(trusted.clone()), cryptography()).build()?;
            let listening = server().with_client_cert_verifier(verifier);
            let mut listening = listening.with_single_cert(chain.clone(), key.clone_key())?;
            let dialling = client(trusted);
            let mut dialling = dialling.with_client_auth_cert(chain, key)?;
            // Connections last, and all have one name, so a ticket would only cost memory.
            (listening.send_tls13_tickets, dialling.resumption) = (0, Resumption::disabled());
            Ok(NodeTls { dialling: dialling.into(), name: NODE_NAME.try_into()?, listening: listening.into() })
        })
    }

    /// How a gateway secures its clients' connections, or `None` if the folder has no certificate for that.
    pub fn gateway_tls(&self) -> Result<Option<Arc<ServerConfig>>, KeyError> {
        self.with_file(GATEWAY_FILE, |path| {
            if !path.try_exists()? {
                return Ok(None);
            }
            let (chain, key) = read_pem(path)?;
            Ok(Some(server().with_no_client_auth().with_single_cert(chain, key)?.into()))
        })
    }
}

impl Keys {
    /// How a client that has this folder knows the gateways, if they have TLS.
    pub fn client_tls(&self) -> Result<Option<ClientConfig>, KeyError> {
        self.0.join(GATEWAY_FILE).exists().then(|| client_tls(Some(&self.ca_file()))).transpose()
    }

    /// Whether the gateways' certificate is good for `host`, which may begin with `*`.
    pub fn names_host(&self, host: &str) -> bool {
        let verified = self.with_file(GATEWAY_FILE, |path| {
            let (certificate, name) = (CertificateDer::from_pem_file(path)?, host.replace('*', "any").try_into()?);
            Ok(verify_server_name(&ParsedCertificate::try_from(&certificate)?, &name)?)
        });
        verified.is_ok()
    }

    /// Whether these are a node's keys, by which gateways have no TLS.
    pub fn leaves_tls_to_a_proxy(&self) -> bool {
        self.0.join(NODE_FILE).exists() && !self.0.join(GATEWAY_FILE).exists()
    }

    /// Where the issuer of the gateways' certificate is, if this folder has it.
    pub fn ca_file(&self) -> PathBuf {
        self.0.join(crate::ISSUER_FILE)
    }
}

/// How a client knows a gateway: by the issuers in `ca_file`. Without one it trusts none.
pub fn client_tls(ca_file: Option<&Path>) -> Result<ClientConfig, KeyError> {
    let mut issuers = RootCertStore::empty();
    if let Some(path) = ca_file {
        let found = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        issuers.add_parsable_certificates(found.map_err(|cause| KeyError { path: path.into(), cause: cause.into() })?);
    }
    Ok(client(issuers).with_no_client_auth())
}

/// The issuers that this machine trusts, or those in `SSL_CERT_FILE`. Where it has no such list, as in the image, Mozilla's.
pub fn public_issuers() -> Vec<CertificateDer<'static>> {
    let mut found = rustls_native_certs::load_native_certs().certs;
    found.retain(|certificate| RootCertStore::empty().add(certificate.clone()).is_ok());
    let is_chosen = ["SSL_CERT_FILE", "SSL_CERT_DIR"].iter().any(|name| std::env::var_os(name).is_some());
    if found.is_empty() && !is_chosen { webpki_root_certs::TLS_SERVER_ROOT_CERTS.to_vec() } else { found }
}

/// The ciphers, for any other library that speaks TLS.
#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but the alternative is a large C library to build"
)]
pub fn cryptography() -> Arc<CryptoProvider> {
    // Without P-384. A server that has it asks every client to start again with it, which more than doubles the cost.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() }.into()
}

/// The version is named, as the default includes TLS 1.2 as soon as any other library in the program asks for that.
fn server() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(cryptography()).with_protocol_versions(&[&TLS13]).expect("ring has TLS 1.3")
}

/// A client may meet a proxy that is not ours, so it leaves the version to the server.
fn client(trusted: RootCertStore) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(cryptography()).with_safe_default_protocol_versions();
    builder.expect("ring has TLS 1.3").with_root_certificates(trusted)
}

fn read_pem(path: &Path) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Cause> {
    Ok((CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?, PrivateKeyDer::from_pem_file(path)?))
}

#[cfg(test)]
mod tests {
    use rustls::version::TLS12;
    use rustls::{ClientConnection, ServerConnection, SupportedProtocolVersion};

    use super::*;

    fn takes_hello(server: &Arc<ServerConfig>, version: &'static SupportedProtocolVersion) -> bool {
        let client = ClientConfig::builder_with_provider(cryptography()).with_protocol_versions(&[version]).unwrap();
        let client = client.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        let mut hello = Vec::new();
        ClientConnection::new(client.into(), "ash".try_into().unwrap()).unwrap().write_tls(&mut hello).unwrap();
        let mut server = ServerConnection::new(server.clone()).unwrap();
        server.read_tls(&mut &hello[..]).unwrap();
        server.process_new_packets().is_ok()
    }

    #[test]
    fn both_ports_speak_only_tls_1_3() {
        let folder = tempfile::tempdir().unwrap();
        let keys = Keys::at(folder.path());
        keys.make_missing(&["ash".into()]).unwrap();
        for server in [keys.node_tls().unwrap().listening, keys.gateway_tls().unwrap().unwrap()] {
            assert_eq!([&TLS12, &TLS13].map(|version| takes_hello(&server, version)), [false, true]);
        }
    }
}
