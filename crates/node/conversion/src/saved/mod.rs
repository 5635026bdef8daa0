//! The cells in the checkpoints of 0.1.0, which are images of their memory. All numbers are little-endian.

mod matching;

use std::io::{self, Read};

use roundhouse_model::{Op, Update};
use roundhouse_store::checkpoint::SavedCell;

use crate::OVERBOOKED_CAPACITY;

const MATCHING: [u8; 8] = *b"priced/2";
const BETWEENNESS: [u8; 8] = *b"routes/3";
const DEGREE: [u8; 8] = *b"degree/1";

/// The summary, the shape, and two words.
const BETWEENNESS_HEAD_BYTES: u64 = 72 + 24 + 16;
const BETWEENNESS_RANK_BYTES: u64 = 16;
const BETWEENNESS_SHELVES: usize = 256;

type Visit<'a> = &'a mut dyn FnMut(Update) -> io::Result<()>;

/// Visits the updates that would make a cell of 0.1.0 again: its edges, its column's capacities, its pairs and its claims.
pub fn read_cell(cell: &SavedCell, is_weighted: bool, visit: Visit) -> io::Result<()> {
    let mut input = Input::of(cell);
    match input.bytes()? {
        MATCHING => matching::read(cell, is_weighted, visit),
        BETWEENNESS => {
            input.skip(BETWEENNESS_HEAD_BYTES)?;
            input.skip_list(BETWEENNESS_RANK_BYTES)?;
            (0..BETWEENNESS_SHELVES).try_for_each(|_| (0..input.u32()?).try_for_each(|_| input.edge(visit)))
        }
        DEGREE => {
            input.skip_list(8)?;
            (0..input.u64()?).try_for_each(|_| input.edge(visit))
        }
        _ => Err(invalid()),
    }
}

/// The same for only its edges and its column's capacities, as a client would write them.
pub fn read_graph(cell: &SavedCell, is_weighted: bool, visit: Visit) -> io::Result<()> {
    read_cell(cell, is_weighted, &mut |update| match update.op {
        Op::Pair | Op::ClaimedPair => Ok(()),
        Op::Capacity if update.weight == OVERBOOKED_CAPACITY => Ok(()),
        _ => visit(update),
    })
}

fn invalid() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a checkpoint has no cell of release 0.1.0")
}

struct Input(Box<dyn Read>);

impl Input {
    fn of(cell: &SavedCell) -> Self {
        Self(Box::new(cell.reader()))
    }

    fn bytes<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.0.read_exact(&mut bytes).map(|()| bytes)
    }

    fn u32(&mut self) -> io::Result<u32> {
        self.bytes().map(u32::from_le_bytes)
    }

    fn u64(&mut self) -> io::Result<u64> {
        self.bytes().map(u64::from_le_bytes)
    }

    /// A count, and that many items.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> io::Result<T>) -> io::Result<Vec<T>> {
        (0..self.u32()?).map(|_| item(self)).collect()
    }

    fn skip(&mut self, len_bytes: u64) -> io::Result<()> {
        let skipped_bytes = io::copy(&mut self.0.by_ref().take(len_bytes), &mut io::sink())?;
        if skipped_bytes == len_bytes { Ok(()) } else { Err(invalid()) }
    }

    fn skip_list(&mut self, item_bytes: u64) -> io::Result<()> {
        self.u32().and_then(|count| self.skip(u64::from(count) * item_bytes))
    }

    /// An undirected edge: both ends, a weight that is 0 once it is deleted, and four bytes more.
    fn edge(&mut self, visit: Visit) -> io::Result<()> {
        let (edge, _) = (Update::weighted(self.u64()?, self.u64()?, self.u32()?), self.u32()?);
        if edge.weight > 0 { visit(edge) } else { Ok(()) }
    }
}
