//! Reading several runs as one, and forgetting on the way what no reader can see.
//!
//! These are plain loops over borrowed versions. As a chain of fallible iterators they took twice as long, nearly
//! all of it in copying each version from one adapter to the next.

use std::io;
use std::sync::Arc;

use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

use super::block::Unpacker;
use super::index::Walk;
use super::run::Run;
use super::version::Version;

/// A place in a run.
struct Cursor<'a> {
    run: &'a Run,
    blocks: Walk<'a>,
    unpacker: Unpacker,
}

impl Cursor<'_> {
    /// Moves to the next version, and says whether there is one.
    #[inline]
    fn advance(&mut self) -> io::Result<bool> {
        while !self.unpacker.advance() {
            if !self.run.read_block(&mut self.blocks, &mut self.unpacker)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A cursor's turn: its key, and then its place among the cursors.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn(u128, u128);

impl Turn {
    #[inline]
    fn new(key: Key, place: usize) -> Self {
        Self((u128::from(key.table) << 64) | u128::from(key.id), (u128::from(key.second) << 64) | place as u128)
    }

    #[inline]
    fn place(self) -> usize {
        self.1 as u64 as usize
    }
}

/// The versions of several runs, by key and then by age. After an error it must be dropped.
pub(super) struct Merge<'a> {
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
    /// In order. A heap would do more work: there are few runs, and the largest is usually due again at once.
    turns: Vec<Turn>,
}

impl<'a> Merge<'a> {
    /// Merges `runs`, which are oldest first, from the key `start` on.
    pub(super) fn new(runs: &'a [Arc<Run>], start: Key) -> io::Result<Self> {
        let cursor = |run: &'a Arc<Run>| Cursor { run, blocks: run.blocks_from(start), unpacker: Unpacker::default() };
        let (mut cursors, mut turns) = (runs.iter().map(cursor).collect::<Vec<_>>(), Vec::with_capacity(runs.len()));
        for (place, cursor) in cursors.iter_mut().enumerate() {
            // The first block is the first that reaches `start`.
            cursor.run.read_block(&mut cursor.blocks, &mut cursor.unpacker)?;
            cursor.unpacker.skip_to(start);
            if cursor.unpacker.advance() {
                turns.push(Turn::new(cursor.unpacker.version.change.key, place));
            }
        }
        turns.sort_unstable();
        Ok(Self { cursors, turns })
    }

    /// The version that is due.
    #[inline]
    pub(super) fn peek(&self) -> Option<&Version> {
        self.turns.first().map(|turn| &self.cursors[turn.place()].unpacker.version)
    }

    /// Passes the version that is due.
    #[inline]
    pub(super) fn advance(&mut self) -> io::Result<()> {
        let place = self.turns[0].place();
        let cursor = &mut self.cursors[place];
        if !cursor.advance()? {
            self.turns.remove(0);
            return Ok(());
        }
        let (turn, mut at) = (Turn::new(cursor.unpacker.version.change.key, place), 0);
        while let Some(&earlier) = self.turns.get(at + 1).filter(|&&other| other < turn) {
            self.turns[at] = earlier;
            at += 1;
        }
        self.turns[at] = turn;
        Ok(())
    }
}

/// Hands on the versions of `runs`, having netted out the changes that no reader can tell apart: a key's changes in one
/// batch, or in all through the `horizon`.
///
/// `is_whole` says that no older run has more of them. The outcome then follows from each key's value at each batch alone,
/// however often it was condensed on the way: what is left from before the horizon is dated batch 0, and each old value is
/// taken from the version before. An edge's recorded old value is only a stand-in. Were changes netted by that, a copy that
/// has run on and one that was reloaded could keep different ones, and write different checkpoints and exports.
#[inline]
pub(super) fn condense(
    runs: &[Arc<Run>],
    horizon: Batch,
    is_whole: bool,
    mut keep: impl FnMut(&Version) -> io::Result<()>,
) -> io::Result<()> {
    let (mut merge, mut before) = (Merge::new(runs, Key::default())?, Change::default());
    while let Some(mut net) = merge.peek().copied() {
        merge.advance()?;
        while let Some(later) = merge.peek()
            && later.change.key == net.change.key
            && (later.batch == net.batch || later.batch <= horizon)
        {
            (net.batch, net.change.new) = (later.batch, later.change.new);
            merge.advance()?;
        }
        if is_whole {
            net.change.old = before.new.filter(|_| before.key == net.change.key);
            before = net.change;
            if net.batch <= horizon {
                net.batch = Batch(0);
            }
        }
        if net.change.old != net.change.new {
            keep(&net)?;
        }
    }
    Ok(())
}
