//! What the layer says in the first exchange of each job, and the sweep that frees names.
//!
//! A cell's peers include one of every row and one of every column, so this one exchange tells all cells of all tables.
//!
//! The cells of a line go round their table together, a few shards in each job. Each sends the others a bit for every name
//! there, which says whether it uses that vertex. Those that nobody uses are freed when the job ends.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::table::{SHARDS, Table};

/// A job looks at so many names in any case while a round is owed: few if it has updates, and up to many if not.
const BUSY_NAMES: u64 = 512;
const QUIET_NAMES: u64 = 1 << 16;
/// A job without updates looks at this many times what the round has covered. Every claim or delete begins a new round, so
/// a trickle of those is not kept waiting by sweeps.
const QUIET_GROWTH: u64 = 4;

/// What a cell sends a peer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Opening {
    pub tables: [Figures; 2],
    /// For each table that the two share: the bits of the shards that are being swept. Each shard's begin at a byte.
    pub used: [Bytes; 2],
}

/// Puts each opening and its length behind the measure's `own` message to that peer. What was shared stays so.
pub(super) fn append(own: &[Bytes], openings: &[Bytes]) -> Vec<Bytes> {
    let mut made = BTreeMap::new();
    let message = |(own, opening): (&Bytes, &Bytes)| {
        let join = || Bytes::from([own, opening, &(opening.len() as u32).to_le_bytes()[..]].concat());
        made.entry((own.as_ptr(), own.len(), opening.as_ptr())).or_insert_with(join).clone()
    };
    own.iter().zip(openings).map(message).collect()
}

/// Takes the opening off such a message.
pub(super) fn take(message: &mut Bytes) -> Opening {
    let (rest, len) = message.split_last_chunk().expect("a job begins with openings");
    let opening = message.split_off(rest.len() - u32::from_le_bytes(*len) as usize);
    postcard::from_bytes(&opening).expect("a job begins with openings")
}

/// What all cells of a line say alike of their table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Figures {
    pub bytes: u64,
    pub has_aliases: bool,
    /// Whether the job has updates that may leave some vertex unused, of this line or of another.
    pub has_mentions: bool,
    /// Whether a round was owed when the job began. If so, the next outcome may ask for less.
    pub is_sweeping: bool,
}

/// How many names of one table have been given since the last job.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    /// For any purpose.
    pub all: u64,
    pub mentions: u64,
    /// Those that were new.
    pub admitted: u64,
}

/// How far the sweep of one table has come.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Sweep {
    next: u8,
    /// How many shards have not been swept since a vertex last may have gone.
    owed: u16,
    /// How many names it may look at.
    credit: u64,
}

impl Sweep {
    pub fn is_owed(&self) -> bool {
        self.owed > 0
    }

    pub fn owe_a_round(&mut self) {
        self.owed = SHARDS as u16;
    }

    /// The shards that this job sweeps. It goes twice as fast as names come, so under a third of them are unused.
    pub fn next_shards(&mut self, table: &Table, heard: Heard) -> Vec<usize> {
        let covered = table.size().0 * (SHARDS as u64 - u64::from(self.owed)) / SHARDS as u64;
        let base = if heard.all > 0 { BUSY_NAMES } else { (QUIET_GROWTH * covered).clamp(BUSY_NAMES, QUIET_NAMES) };
        self.credit += 2 * heard.admitted + heard.mentions + base * u64::from(self.is_owed());
        let mut shards = Vec::new();
        while let Some(credit) = self.credit.checked_sub(table.shards[usize::from(self.next)].count() as u64) {
            shards.push(self.next.into());
            (self.credit, self.next, self.owed) = (credit, self.next.wrapping_add(1), self.owed.saturating_sub(1));
            if shards.len() == SHARDS {
                self.credit = 0;
                break;
            }
        }
        shards
    }
}

const _: () = assert!(SHARDS == 1 << u8::BITS);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_begins_with_few_names_and_is_soon_over_if_no_updates_come() {
        let tables = crate::NameTables::new(1);
        let table = &mut tables.write()[0];
        (0..100_000).for_each(|id| table.insert(id, id.to_string().as_bytes()));
        let (mut sweep, mut counts) = (Sweep::default(), Vec::new());
        sweep.owe_a_round();
        while sweep.is_owed() {
            let shards = sweep.next_shards(table, Heard::default());
            counts.push(shards.into_iter().map(|number| table.shards[number].count()).sum::<usize>());
        }
        assert!(counts[0] + counts[1] < 4_000 && counts.len() <= 6, "{counts:?}");
        assert!(counts.iter().sum::<usize>() >= 100_000);
    }
}
