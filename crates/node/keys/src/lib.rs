//! A cluster's certificates and tokens, which live in one folder.
//!
//! | file | who needs it | what it is |
//! |---|---|---|
//! | `node.pem` | every node, and whoever changes the members | the key by which nodes know each other |
//! | `gateway.pem` | gateways | their certificate and key; one from any other issuer will do |
//! | `read.token`, `write.token`, `admin.token` | gateways; a client needs one token | a token a line |
//! | `limited.tokens`, if there are any | gateways | tokens for some graphs only, as lines like `TOKEN write berlin,acme-* tenant=acme` |
//! | `ca.pem` | clients | the issuer of `gateway.pem`, and the only file that is no secret |
//!
//! ```
//! use roundhouse_keys::{Keys, Right};
//!
//! # let folder = tempfile::tempdir()?;
//! let keys = Keys::at(folder.path());
//! keys.make_missing(&["ash".into(), "10.0.0.2".into()])?;
//! let token = std::fs::read_to_string(folder.path().join("write.token"))?;
//! assert_eq!(keys.tokens().grant_of(token.trim().as_bytes()).map(|grant| grant.right), Some(Right::Write));
//! assert!(keys.tokens().grant_of(b"").is_none());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod make;
mod tls;
mod tokens;

use std::path::{Path, PathBuf};

pub use tls::{NodeTls, client_tls, cryptography, public_issuers};
pub use tokens::{Grant, Right, Tokens, first_token, last_token};

const NODE_FILE: &str = "node.pem";
const GATEWAY_FILE: &str = "gateway.pem";
const LIMITED_FILE: &str = "limited.tokens";
const ISSUER_FILE: &str = "ca.pem";

/// The folder.
#[derive(Clone)]
pub struct Keys(PathBuf);

/// Why one of the folder's files is of no use.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {cause}", path.display())]
pub struct KeyError {
    path: PathBuf,
    cause: Cause,
}

type Cause = Box<dyn std::error::Error + Send + Sync>;

impl Keys {
    /// The keys in `folder`. Each file is read only when it is asked for, so a machine needs only those of its roles.
    pub fn at(folder: &Path) -> Self {
        Self(folder.to_owned())
    }

    /// Does `work` on one file, and blames any failure on it.
    fn with_file<T>(&self, name: &str, work: impl FnOnce(&Path) -> Result<T, Cause>) -> Result<T, KeyError> {
        let path = self.0.join(name);
        work(&path).map_err(|cause| KeyError { path, cause })
    }
}
