//! The state of a small Raft group, packed so that millions fit in memory.
//!
//! A call and its answer are one step, and acting on the answer is a later one. So a vote or an acknowledgement that a
//! node remembers also stands for one that is still on its way, from a life that has ended since.

use std::hash::{Hash, Hasher};

use roundhouse_consensus::rule::{EntryId, Floor, Term};

pub const NODES_MAX: usize = 6;
const ENTRIES_MAX: usize = 10;

/// A term's number and its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot(pub u8, pub u8);

/// An entry's term and its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(pub Ballot, pub u8);

/// A [`Floor`], packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bound(pub Ballot, pub Place);

impl From<Place> for EntryId {
    fn from(Place(term, index): Place) -> Self {
        Self::new(term.into(), index.into())
    }
}

impl From<Ballot> for Term {
    fn from(Ballot(number, node): Ballot) -> Self {
        Self::of(number.into(), node.into())
    }
}

impl From<Bound> for Floor {
    fn from(Bound(term, entry): Bound) -> Self {
        Self { term: term.into(), entry: entry.into() }
    }
}

impl From<Floor> for Bound {
    fn from(Floor { term, entry }: Floor) -> Self {
        let pack = |term: Term| Ballot(term.term as u8, term.node_id as u8);
        Self(pack(term), Place(pack(entry.leader_id), entry.index as u8))
    }
}

/// The terms of a log's entries. A leader writes each index once, so the term says which entry it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Log {
    terms: [Ballot; ENTRIES_MAX],
    pub len: u8,
    /// Which entries change the members, as bits.
    changes: u16,
}

/// Hashing each term by itself took a third of the time.
impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(self.terms.map(|Ballot(number, node)| [number, node]).as_flattened());
        hasher.write_u32(u32::from(self.len) << 16 | u32::from(self.changes));
    }
}

impl Log {
    pub fn last(self) -> Place {
        Place(self.terms[..self.len.into()].last().copied().unwrap_or_default(), self.len)
    }

    pub fn push(&mut self, term: Ballot) {
        self.terms[usize::from(self.len)] = term;
        self.len += 1;
    }

    pub fn push_change(&mut self, term: Ballot) {
        self.changes |= 1 << self.len;
        self.push(term);
    }

    pub fn change_count(self) -> u8 {
        self.changes.count_ones() as u8
    }

    /// The entries through the last one that changes the members.
    pub fn through_changes(self) -> Self {
        self.prefix((u16::BITS - self.changes.leading_zeros()) as u8)
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.len = self.len.min(len);
        self.changes &= (1 << self.len) - 1;
        self.terms[self.len.into()..].fill(Ballot::default());
        self
    }

    pub fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len) == other
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: Ballot,
    pub log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    /// Whose votes it has, as bits.
    Candidate(u8),
    /// How many entries each node has said that it has synced, the leader included.
    Leader([u8; NODES_MAX]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It has no floor.
    Suspect,
    /// Its log is short of this floor.
    Short(Bound),
    #[default]
    Recovered,
}

/// What a node has found out on its way to a floor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inquiry {
    /// Who has answered in this sweep, as bits.
    pub answered: u8,
    /// The most that any answer has shown. Summing up at once makes for far fewer states than keeping each report.
    pub seen: Bound,
    /// The end of the longest log in this sweep, and how many changes of the members it has.
    pub longest: (Place, u8),
    /// The members that this sweep does without, as bits.
    pub absent: u8,
    /// Of those that have answered it, the ones that had not recovered, and the ones that were damaged.
    pub suspects: u8,
    pub damaged: u8,
    /// The most that damage has taken from any of them.
    pub feared: Place,
    pub is_second_sweep: bool,
    /// The entry that a leader has appended for it.
    pub barrier: Option<Place>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Disk,
    pub role: Role,
    pub standing: Standing,
    pub inquiry: Inquiry,
    /// How far its log went before damage shortened it, until it has recovered.
    pub held_before_damage: Option<Place>,
    /// The leaders and candidates that it has fenced off, as bits.
    pub fenced: u8,
}

impl Node {
    pub fn holds(&self) -> Bound {
        Bound(self.disk.term, self.disk.log.last())
    }
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub campaigns: u8,
    pub appends: u8,
    pub restarts: u8,
    pub backups: u8,
    /// Sweeps by a node that has a floor already.
    pub later_floors: u8,
    /// Entries that arrive after their leader has crashed.
    pub late_entries: u8,
    /// Restarts at which a log's last entry is found damaged.
    pub damages: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; NODES_MAX],
    pub budget: Budget,
    /// An old copy of one node's disk.
    pub backup: Option<(u8, Disk)>,
    /// What the last leader to crash held. Its entries may still be on their way.
    pub dead_leader: Option<Disk>,
    /// The nodes that have lost their disks, as bits.
    pub losers: u8,
    /// The nodes whose logs have been damaged, as bits.
    pub damaged: u8,
    /// The longest log that any leader has found on a majority.
    pub committed: Log,
    pub has_two_histories: bool,
}
