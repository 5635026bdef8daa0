//! What a client may do.

use std::io::{self, ErrorKind};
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
    found: RwLock<Found>,
    version: AtomicU64,
}

/// What the files had at one reading.
#[derive(Default, PartialEq)]
struct Found {
    honoured: Vec<(Grant, String)>,
    faults: Vec<String>,
    /// Whether one of the files that every gateway has could not be read.
    lacks_a_file: bool,
    is_in_doubt: bool,
}

impl PartialEq for Tokens {
    fn eq(&self, other: &Self) -> bool {
        *self.found.read() == *other.found.read()
    }
}

impl Tokens {
    /// What `offered` allows. The time that it takes does not tell how near a guess was.
    pub fn grant_of(&self, offered: &[u8]) -> Option<Grant> {
        let files = self.found.read();
        let found = files.honoured.iter().filter(|(_, token)| token.as_bytes().ct_eq(offered).into());
        found.map(|(grant, _)| grant).max_by_key(|grant| grant.right).cloned()
    }

    /// Honours the `newer` tokens from now on, and no others.
    pub fn replace(&self, newer: Self) {
        *self.found.write() = newer.found.into_inner();
        self.version.fetch_add(1, Ordering::Release);
    }

    /// What is wrong with each file that cannot be read, or has a line that makes no sense. It quotes nothing of the files.
    pub fn faults(&self) -> Vec<String> {
        self.found.read().faults.clone()
    }

    /// Whether a gateway may start with these. Its clients would otherwise be refused for good, while other gateways take them.
    pub fn are_usable(&self) -> bool {
        let found = self.found.read();
        !found.lacks_a_file && (found.faults.is_empty() || !found.honoured.is_empty())
    }

    /// Whether the system failed to read a file, so that a token which is not honoured may yet be a valid one.
    pub fn is_in_doubt(&self) -> bool {
        self.found.read().is_in_doubt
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
fn lines(text: &str) -> impl Iterator<Item = (&str, usize)> + Clone {
    text.trim_start_matches('\u{feff}').lines().map(uncommented).zip(1..).filter(|(line, _)| !line.is_empty())
}

/// The token that a client shows, from the `text` of a token file. A line that a gateway would refuse is its last resort.
pub fn first_token(text: &str) -> Option<&str> {
    let mut lines = lines(text).map(|(line, _)| line);
    lines.clone().find(|line| is_one_word(line)).or_else(|| lines.next()?.split_whitespace().next())
}

/// The same from the end, where a token's successor is added.
pub fn last_token(text: &str) -> Option<&str> {
    lines(text).map(|(line, _)| line).filter(|line| is_one_word(line)).last()
}

fn is_one_word(line: &str) -> bool {
    !line.contains(char::is_whitespace)
}

/// One line of the file of a `right`. Of two words, nobody can tell which is the token, and which its owner's name.
fn parse_plain(line: &str, right: Right) -> Result<(Grant, String), Cause> {
    match is_one_word(line) {
        true => Ok((Grant { right, graphs: None, tenant: None }, checked(line)?)),
        false => Err("a line is one token, and a comment begins with #".into()),
    }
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

/// Whether `error` tells of the machine, such as a lack of descriptors, and not of what the operator has done to a file.
fn may_pass(error: &io::Error) -> bool {
    use ErrorKind::{IsADirectory, NotADirectory, NotFound, PermissionDenied};
    !matches!(error.kind(), NotFound | PermissionDenied | IsADirectory | NotADirectory)
}

impl Keys {
    /// One of the tokens that have just this `right`.
    pub fn token(&self, right: Right) -> Result<String, KeyError> {
        self.with_file(&right.file_name(), |path| {
            Ok(first_token(&std::fs::read_to_string(path)?).ok_or("it has no token")?.to_owned())
        })
    }

    /// The tokens. A file may have several, so that one can be retired after its successor is in use.
    ///
    /// A file that cannot be read grants nothing, and nor does a line that makes no sense. All the others count.
    pub fn tokens(&self) -> Tokens {
        let mut found = Found::default();
        for right in Right::ALL.map(Some).into_iter().chain([None]) {
            let outcome = self.with_file(&right.map_or(LIMITED_FILE.into(), Right::file_name), |path| {
                let bytes = match std::fs::read(path) {
                    Err(error) if right.is_none() && error.kind() == ErrorKind::NotFound => Vec::new(),
                    read => read.inspect_err(|error| {
                        found.lacks_a_file |= right.is_some();
                        found.is_in_doubt |= may_pass(error);
                    })?,
                };
                let mut fault = None;
                for (line, number) in lines(&String::from_utf8_lossy(&bytes)) {
                    match right.map_or_else(|| parse_limited(line), |right| parse_plain(line, right)) {
                        Ok(token) => found.honoured.push(token),
                        Err(cause) => fault = fault.or(Some(format!("line {number}: {cause}"))),
                    }
                }
                fault.map_or(Ok(()), |fault| Err(fault.into()))
            });
            found.faults.extend(outcome.err().map(|error| error.to_string()));
        }
        Tokens { found: found.into(), version: AtomicU64::new(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_file_or_line_grants_nothing_and_leaves_the_others_in_force() {
        let folder = tempfile::tempdir().unwrap();
        let write = |name, text: &[u8]| std::fs::write(folder.path().join(name), text).unwrap();
        write("admin.token", b"a-labelled-token ann@example.com.\nshort\nthe-admins-token # f\xfcr Ann\n");
        write("read.token", b"the-readers-token");
        std::fs::create_dir(folder.path().join(LIMITED_FILE)).unwrap();
        let tokens = Keys::at(folder.path()).tokens();
        let shown = ["a-labelled-token", "ann@example.com.", "short", "the-admins-token", "the-readers-token"];
        let rights = shown.map(|token| tokens.grant_of(token.as_bytes()).map(|grant| grant.right));
        assert_eq!(rights, [None, None, None, Some(Right::Admin), Some(Right::Read)]);
        let faults = tokens.faults();
        let blames = |(fault, words): (&String, &str)| fault.contains(words) && !fault.contains("labelled");
        assert!(faults.len() == 3 && faults.iter().zip(["write.token", "line 1", LIMITED_FILE]).all(blames));
    }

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
