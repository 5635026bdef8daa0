//! A matching that refuses to become anything else.

use rustc_hash::{FxHashMap, FxHashSet};

use super::digest;
use crate::Edge;

/// A change that no matching allows.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// One of the pair's vertices has a partner already.
    #[error("the pair {0:?} uses a vertex that is already matched")]
    UsedTwice(Edge),
    /// The pair was to be removed, but is not there.
    #[error("the pair {0:?} was removed without being in the matching")]
    Absent(Edge),
}

/// A set of pairs in which no vertex is used twice.
#[derive(Clone, Debug, Default)]
pub struct Pairs {
    right_of: FxHashMap<u64, u64>,
    rights: FxHashSet<u64>,
    digest: u64,
}

impl Pairs {
    /// Adds a pair of two free vertices.
    pub fn add(&mut self, (left, right): Edge) -> Result<(), Invalid> {
        if self.right_of.contains_key(&left) || !self.rights.insert(right) {
            return Err(Invalid::UsedTwice((left, right)));
        }
        self.right_of.insert(left, right);
        self.digest = self.digest.wrapping_add(digest([(left, right)]));
        Ok(())
    }

    /// Removes a pair that is there.
    pub fn remove(&mut self, (left, right): Edge) -> Result<(), Invalid> {
        if self.right_of(left) != Some(right) {
            return Err(Invalid::Absent((left, right)));
        }
        self.right_of.remove(&left);
        self.rights.remove(&right);
        self.digest = self.digest.wrapping_sub(digest([(left, right)]));
        Ok(())
    }

    /// The partner of a left vertex.
    pub fn right_of(&self, left: u64) -> Option<u64> {
        self.right_of.get(&left).copied()
    }

    /// How many pairs there are.
    pub fn size(&self) -> usize {
        self.right_of.len()
    }

    /// The contract's `matching_digest`.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}
