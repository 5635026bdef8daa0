//! What a client may do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use subtle::ConstantTimeEq;

use crate::{Cause, KeyError, Keys, LIMITED_FILE};

/// A shorter token could be guessed.
const TOKEN_BYTES_MIN: usize = 16;

/// What a token allows. Each right includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// Results, the status, the metrics and the console.
    Read,
    /// Updates.
    Write,
    /// Creating and dropping graphs, and closing batches.
    Admin,
}

impl Right {
    /// From the least to the greatest.
    pub const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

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

/// What one token allows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// What it may do.
    pub right: Right,
    /// The graphs that it may do that to, if not all: names, or beginnings of names that end in `*`.
    pub graphs: Option<Arc<[String]>>,
    /// Whose names of producers it uses, if not those that all other tokens share.
    pub tenant: Option<Arc<str>>,
}

impl Grant {
    /// Whether it allows everything, to all graphs.
    pub fn is_unrestricted(&self) -> bool {
        self.right == Right::Admin && self.graphs.is_none()
    }

    /// Whether it is for the graph called `name`.
    pub fn covers(&self, name: &str) -> bool {
        let matches =
            |pattern: &String| pattern.strip_suffix('*').map_or(pattern == name, |start| name.starts_with(start));
        self.graphs.as_ref().is_none_or(|patterns| patterns.iter().any(matches))
    }
}

/// Every token that a gateway honours.
pub struct Tokens {
    honoured: RwLock<Vec<(Grant, String)>>,
    version: AtomicU64,
}

impl PartialEq for Tokens {
    fn eq(&self, other: &Self) -> bool {
        *self.honoured.read() == *other.honoured.read()
    }
}

impl Tokens {
    /// What `offered` allows. The time that it takes does not tell how near a guess was.
    pub fn grant_of(&self, offered: &[u8]) -> Option<Grant> {
        let honoured = self.honoured.read();
        let found = honoured.iter().filter(|(_, token)| token.as_bytes().ct_eq(offered).into());
        found.map(|(grant, _)| grant).max_by_key(|grant| grant.right).cloned()
    }

    /// Honours the `newer` tokens from now on, and no others.
    pub fn replace(&self, newer: Self) {
        *self.honoured.write() = newer.honoured.into_inner();
        self.version.fetch_add(1, Ordering::Release);
    }

    /// How often they have been replaced.
    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }
}

/// The names in a list like `berlin,acme-*`.
pub(crate) fn parse_graphs(list: &str) -> Result<Arc<[String]>, Cause> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"_-".contains(&byte);
    let is_pattern =
        |pattern: &str| !pattern.is_empty() && pattern.strip_suffix('*').unwrap_or(pattern).bytes().all(is_allowed);
    match list.split(',').all(is_pattern) {
        true => Ok(list.split(',').map(String::from).collect()),
        false => Err(format!("`{list}` is no list of graphs, like berlin,acme-*").into()),
    }
}

/// What is left of a line of a token file without its comment, which begins at a word that begins with `#`.
fn uncommented(line: &str) -> &str {
    let begins_word = |&(at, _): &(usize, _)| line[..at].chars().next_back().is_none_or(char::is_whitespace);
    line.match_indices('#').find(begins_word).map_or(line, |(at, _)| &line[..at]).trim()
}

/// The lines of a token file that say anything, with their numbers.
fn lines(text: &str) -> impl Iterator<Item = (&str, usize)> {
    text.trim_start_matches('\u{feff}').lines().map(uncommented).zip(1..).filter(|(line, _)| !line.is_empty())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    lines(text).flat_map(|(line, _)| line.split_whitespace())
}

/// The token that a client shows, from the `text` of a token file.
pub fn first_token(text: &str) -> Option<&str> {
    words(text).next()
}

/// One line of the file of limited tokens, like `TOKEN write berlin,acme-* tenant=acme`. An error quotes nothing, as any field may be the token.
fn parse_limited(line: &str) -> Result<(Grant, String), Cause> {
    let form =
        "a line is a token, then read, write or admin, then its graphs, like berlin,acme-*, and perhaps tenant=NAME";
    let (token, right, graphs, tenant) = match line.split_whitespace().collect::<Vec<_>>()[..] {
        [token, right, graphs] => (token, right, graphs, None),
        [token, right, graphs, last] => {
            let tenant = last.strip_prefix("tenant=").filter(|name| parse_graphs(name).is_ok()).ok_or(form)?;
            (token, right, graphs, Some(tenant.into()))
        }
        _ => return Err(form.into()),
    };
    let right = Right::ALL.into_iter().find(|known| known.name() == right).ok_or(form)?;
    Ok((Grant { right, graphs: Some(parse_graphs(graphs).or(Err(form))?), tenant }, checked(token)?))
}

fn checked(token: &str) -> Result<String, Cause> {
    match token.len() {
        TOKEN_BYTES_MIN.. => Ok(token.into()),
        _ => Err(format!("a token has at least {TOKEN_BYTES_MIN} characters").into()),
    }
}

impl Keys {
    /// One of the tokens that have just this `right`.
    pub fn token(&self, right: Right) -> Result<String, KeyError> {
        self.with_file(&right.file_name(), |path| {
            Ok(first_token(&std::fs::read_to_string(path)?).ok_or("it has no token")?.to_owned())
        })
    }

    /// The tokens. A file may have several, so that one can be retired after its successor is in use.
    pub fn tokens(&self) -> Result<Tokens, KeyError> {
        let mut tokens = Vec::new();
        for right in Right::ALL {
            self.with_file(&right.file_name(), |path| {
                for token in words(&std::fs::read_to_string(path)?) {
                    tokens.push((Grant { right, graphs: None, tenant: None }, checked(token)?));
                }
                Ok(())
            })?;
        }
        self.with_file(LIMITED_FILE, |path| {
            let text = if path.try_exists()? { std::fs::read_to_string(path)? } else { String::new() };
            for (line, number) in lines(&text) {
                tokens.push(parse_limited(line).map_err(|cause| format!("line {number}: {cause}"))?);
            }
            Ok(())
        })?;
        Ok(Tokens { honoured: tokens.into(), version: AtomicU64::new(0) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limited_token_covers_its_graphs_and_a_slip_is_refused() {
        let covered = |line: &str| {
            let (grant, _) = parse_limited(&line.replace("TOKEN", "0123456789abcdef")).ok()?;
            Some(["berlin", "berlin-2", "acme-", "acme-x"].map(|name| grant.covers(name)))
        };
        assert_eq!(covered("TOKEN read berlin,acme-*"), Some([true, false, true, true]));
        assert_eq!(covered("TOKEN write berlin tenant=acme"), Some([true, false, false, false]));
        assert_eq!([covered("TOKEN write berlin acme"), covered("TOKEN write berlin tenant=")], [None; 2]);
        for slip in
            ["TOKEN read", "TOKEN all berlin", "TOKEN read a, b", "TOKEN read a,", "TOKEN read *a", "short read a"]
        {
            assert_eq!(covered(slip), None, "{slip}");
        }
    }
}
