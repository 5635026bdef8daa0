//! What a client of a cluster with keys has to have: the issuer of the gateways' certificates, and the tokens.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::crypto::CryptoProvider;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// The files for clients in a folder that `roundhouse keys` made.
pub struct Keys {
    pub issuer: Certificate<'static>,
    pub read: String,
    pub write: String,
    pub admin: String,
}

impl Keys {
    pub fn load(folder: &Path) -> Result<Keys> {
        let text = |name| fs::read_to_string(folder.join(name)).with_context(|| format!("reading the keys' {name}"));
        let token = |name| Ok::<_, anyhow::Error>(text(name)?.lines().next().unwrap_or_default().to_owned());
        Ok(Keys {
            issuer: Certificate::from_pem(text("ca.pem")?.as_bytes())?,
            read: token("read.token")?,
            write: token("write.token")?,
            admin: token("admin.token")?,
        })
    }

    pub fn tls(&self) -> TlsConfig {
        let config = TlsConfig::builder().root_certs(RootCerts::new_with_certs(std::slice::from_ref(&self.issuer)));
        config.unversioned_rustls_crypto_provider(ciphers()).build()
    }
}

pub fn bearer(token: &str) -> String {
    format!("Bearer {token}")
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but is what the workspace builds")]
pub fn ciphers() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
