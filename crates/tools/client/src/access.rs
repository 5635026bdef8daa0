//! What a client needs to be let into a cluster that has keys.

use std::net::IpAddr;
use std::path::PathBuf;

use reqwest::Url;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use roundhouse_keys::{client_tls, last_token};

use crate::Error;
use crate::error::with_causes;

/// A token, and whom to show it to. A cluster with no keys needs neither.
#[derive(Clone, Default)]
pub struct Access {
    /// A read, write or admin token. With it, a `host:port` that is not on loopback means HTTPS.
    pub token: Option<String>,
    /// The issuers of the gateways' certificates, such as the cluster's `ca.pem`. With it, a `host:port` means HTTPS.
    pub ca_file: Option<PathBuf>,
}

impl Access {
    /// Takes them from `ROUNDHOUSE_TOKEN` and `ROUNDHOUSE_CA_FILE`. Unlike flags, those are hidden from other users.
    pub fn from_environment() -> Self {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        // It may be a whole token file, as in the chart.
        let token = variable("ROUNDHOUSE_TOKEN").map(|text| last_token(&text).unwrap_or(&text).to_owned());
        Self { token, ca_file: variable("ROUNDHOUSE_CA_FILE").map(Into::into) }
    }

    /// The URL of the gateway at `address`, by which the token crosses no network in plain text.
    pub(crate) fn base_url(&self, address: &str) -> Result<String, Error> {
        let exposes_token = self.token.is_some() && !is_loopback(address);
        let scheme = if self.ca_file.is_some() || exposes_token { "https://" } else { "http://" };
        let url = format!("{}{}", if address.contains("://") { "" } else { scheme }, address.trim_end_matches('/'));
        match Url::parse(&url) {
            Ok(parsed) if exposes_token && parsed.scheme() != "https" => {
                Err(Error::BadInput(format!("`{address}` would get the token in plain text: use https, or no token")))
            }
            Ok(_) => Ok(url),
            Err(error) => Err(Error::BadInput(format!("`{address}` is not a gateway's address: {error}"))),
        }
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

/// Whether a `host:port` or a URL surely leads to this machine.
pub fn is_loopback(address: &str) -> bool {
    let url = Url::parse(&if address.contains("://") { address.into() } else { format!("http://{address}") });
    let is_own = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    url.is_ok_and(|url| url.host_str().is_some_and(is_own))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_leaves_this_machine_only_over_tls() {
        let access = Access { token: Some("0123456789abcdef".into()), ca_file: None };
        let scheme = |address| access.base_url(address).ok().map(|url| url.split(':').next().unwrap().to_owned());
        for address in ["ash:7400", "10.0.0.1:7400", "127.0.0.1.example:7400", "localhost@ash:7400", "https://ash"] {
            assert_eq!(scheme(address).unwrap(), "https", "{address}");
        }
        for address in ["localhost:7400", "127.3.0.1:7400", "[::1]:7400", "http://127.0.0.1:7400/"] {
            assert_eq!(scheme(address).unwrap(), "http", "{address}");
        }
        assert_eq!([scheme("http://ash:7400"), scheme("HTTP://ash")], [None, None]);
        assert_eq!(Access::default().base_url("ash:7400").unwrap(), "http://ash:7400");
    }
}
