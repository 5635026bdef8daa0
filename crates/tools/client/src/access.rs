//! What a client needs to be let into a cluster that has keys.

use std::path::PathBuf;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use roundhouse_keys::client_tls;

use crate::Error;
use crate::error::with_causes;

/// A token, and whom to show it to. A cluster with no keys needs neither.
#[derive(Clone, Default)]
pub struct Access {
    /// A read, write or admin token.
    pub token: Option<String>,
    /// The issuers of the gateways' certificates, such as the cluster's `ca.pem`. With it, a `host:port` means HTTPS.
    pub ca_file: Option<PathBuf>,
}

impl Access {
    /// Takes them from `ROUNDHOUSE_TOKEN` and `ROUNDHOUSE_CA_FILE`. Unlike flags, those are hidden from other users.
    pub fn from_environment() -> Self {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        Self { token: variable("ROUNDHOUSE_TOKEN"), ca_file: variable("ROUNDHOUSE_CA_FILE").map(Into::into) }
    }

    /// The scheme of an address that names none.
    pub(crate) fn scheme(&self) -> &'static str {
        if self.ca_file.is_some() { "https://" } else { "http://" }
    }

    pub(crate) fn http_client(&self) -> Result<reqwest::Client, Error> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &self.token {
            let header = HeaderValue::try_from(format!("Bearer {}", token.trim()));
            let mut header = header.map_err(|_| Error::BadInput("a token is one line of text".into()))?;
            header.set_sensitive(true);
            headers.insert(AUTHORIZATION, header);
        }
        let tls = client_tls(self.ca_file.as_deref()).map_err(|error| Error::BadInput(error.to_string()))?;
        let builder = reqwest::Client::builder().no_proxy().default_headers(headers).tls_backend_preconfigured(tls);
        builder.build().map_err(|error| Error::BadInput(with_causes(&error)))
    }
}
