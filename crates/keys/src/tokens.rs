//! What a client may do.

use subtle::ConstantTimeEq;

use crate::{KeyError, Keys};

/// A shorter token could be guessed.
const TOKEN_BYTES_MIN: usize = 16;

/// What a token allows. Each right includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// Results, the status, the metrics and the console.
    Read,
    /// Updates.
    Write,
    /// Closing batches.
    Admin,
}

impl Right {
    pub(crate) const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }

    pub(crate) fn file_name(self) -> String {
        format!("{}.token", self.name())
    }
}

/// Every token that a gateway honours.
pub struct Tokens(Vec<(Right, String)>);

impl Tokens {
    /// What `offered` allows. The time that it takes does not tell how near a guess was.
    pub fn right_of(&self, offered: &[u8]) -> Option<Right> {
        self.0.iter().filter(|(_, token)| token.as_bytes().ct_eq(offered).into()).map(|&(right, _)| right).max()
    }
}

impl Keys {
    /// The tokens. A file may have several, so that one can be retired after its successor is in use.
    pub fn tokens(&self) -> Result<Tokens, KeyError> {
        let mut tokens = Vec::new();
        for right in Right::ALL {
            self.with_file(&right.file_name(), |path| {
                for token in std::fs::read_to_string(path)?.split_whitespace() {
                    if token.len() < TOKEN_BYTES_MIN {
                        return Err(format!("a token has at least {TOKEN_BYTES_MIN} characters").into());
                    }
                    tokens.push((right, token.to_owned()));
                }
                Ok(())
            })?;
        }
        Ok(Tokens(tokens))
    }
}
