//! Telling the group's logs from those of another cluster, or of an earlier start of this one.
//!
//! Raft takes two entries with the same term and index for the same entry, and prefers the log with the higher term. Both
//! go wrong with a foreign disk. So every entry after the first command is marked with its history, and a node that starts
//! compares its mark with the others' before it takes any part.

use serde::{Deserialize, Serialize};

/// Which founding of which cluster a log belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// The log ends before its first marked entry.
    #[default]
    Unnamed,
    /// This cluster's, from the founding with this number.
    Named(u64),
    /// Another cluster's, or a mixture.
    Alien,
}

impl From<Option<u64>> for History {
    fn from(number: Option<u64>) -> Self {
        number.map_or(Self::Unnamed, Self::Named)
    }
}

impl History {
    /// What a mark of a cluster and a history means to a node of `cluster`.
    pub(crate) fn of(owner: Option<(u32, u64)>, cluster: u32) -> Self {
        owner.map_or(Self::Unnamed, |(owner, number)| if owner == cluster { Self::Named(number) } else { Self::Alien })
    }

    /// Takes in what another part of the same log says.
    pub(crate) fn join(&mut self, other: Self) {
        match *self {
            Self::Unnamed => *self = other,
            _ if !other.fits(*self) => *self = Self::Alien,
            _ => {}
        }
    }

    /// Whether such a log may be a part of the history `whole`.
    pub(crate) fn fits(self, whole: Self) -> bool {
        self == Self::Unnamed || (self == whole && self != Self::Alien)
    }

    pub(crate) fn number(self) -> Option<u64> {
        if let Self::Named(number) = self { Some(number) } else { None }
    }
}
