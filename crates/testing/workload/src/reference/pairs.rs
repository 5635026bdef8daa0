//! A matching that refuses to become anything else.

use rustc_hash::FxHashMap;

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

/// A set of pairs in which no vertex is used more often than it may be.
#[derive(Clone, Debug, Default)]
pub struct Pairs {
    right_of: FxHashMap<u64, u64>,
    /// How many pairs each right vertex is in, if any.
    uses: FxHashMap<u64, u32>,
    digest: u64,
}

impl Pairs {
    /// Adds a pair of two free vertices.
    pub fn add(&mut self, pair: Edge) -> Result<(), Invalid> {
        self.add_within(pair, 1)
    }

    /// Adds a pair of a free left vertex, and a right one that is in fewer than `capacity` pairs.
    pub fn add_within(&mut self, (left, right): Edge, capacity: u32) -> Result<(), Invalid> {
        if self.right_of.contains_key(&left) || self.uses(right) >= capacity {
            return Err(Invalid::UsedTwice((left, right)));
        }
        *self.uses.entry(right).or_default() += 1;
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
        match self.uses(right) {
            1 => self.uses.remove(&right),
            uses => self.uses.insert(right, uses - 1),
        };
        self.digest = self.digest.wrapping_sub(digest([(left, right)]));
        Ok(())
    }

    /// The partner of a left vertex.
    pub fn right_of(&self, left: u64) -> Option<u64> {
        self.right_of.get(&left).copied()
    }

    /// How many pairs a right vertex is in.
    pub fn uses(&self, right: u64) -> u32 {
        self.uses.get(&right).copied().unwrap_or(0)
    }

    /// Every pair, in no special order.
    pub fn iter(&self) -> impl Iterator<Item = Edge> {
        self.right_of.iter().map(|(&left, &right)| (left, right))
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
