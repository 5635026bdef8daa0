//! Text ids. Each stands for a number, and they are in the same order as those.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Pair, mix, pair_digest};

/// What a graph's vertices are called by. The record always has numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ids {
    /// By those.
    #[default]
    Numbers,
    /// By the [`text_id`] of each.
    Texts,
}

impl Ids {
    /// What a pair adds to `matching_digest`.
    pub fn pair_digest(self, (left, right): Pair) -> u64 {
        pair_digest((self.in_digests(left), self.in_digests(right)))
    }

    pub(super) fn in_digests(self, id: u64) -> u64 {
        if self == Ids::Texts { fnv(&text_id(id)) } else { id }
    }
}

const DIGITS: usize = 16;

/// Most need quotes or escapes somewhere, and one in eight has all the 128 bytes that an id may have.
pub fn text_id(id: u64) -> String {
    let longest = "é".repeat(56);
    let endings = ["", "-Aa", ",\"b\",", " ", "/%41+?#&=", "\\😀", "'", &longest];
    format!("{id:0DIGITS$x}{}", endings[mix(id) as usize % endings.len()])
}

/// The number of a text, which must be exactly as it was written.
pub fn number_of(text: &str) -> Result<u64> {
    let id = text.get(..DIGITS).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    id.filter(|&id| text_id(id) == text).with_context(|| format!("nobody wrote the id {text:?}"))
}

/// The 64-bit FNV-1a of a text, which stands for it in digests.
///
/// ```
/// assert_eq!(roundhouse_checker::reference::fnv("a"), 0xaf63_dc4c_8601_ec8c);
/// ```
pub fn fnv(text: &str) -> u64 {
    text.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}
