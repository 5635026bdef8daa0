//! Checkpoints that build on earlier ones.
//!
//! A cell that is [`Incremental`](roundhouse_rounds::Incremental) writes one *segment* at each checkpoint: its changes, and a
//! few of its stripes. The checkpoint is then a *chain*: that segment, and as many before it as cover every stripe.
//!
//! ```text
//! batch      40      50      60      70      80
//! stripes    0, 4    1, 5    2, 6    3, 7    0, 4      and in each, all that changed since the one before
//!                    └──── the checkpoint of batch 80 ────┘
//! ```
//!
//! A file has one segment, or several in the order of their batches if it was fetched. So a chain's segments, joined, are
//! again a file of that checkpoint, and all who read a checkpoint are given one file. A segment is right on top of any chain
//! of the batch before it, as all copies of a cell are equal there.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::File;
use roundhouse_model::Batch;
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Coverage, Stripes, Unsaved};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{self, Footer};
use crate::damaged;

/// A chain has at most the root of its bytes over this many segments, as each is a file.
const SEGMENT_COST_BYTES: u64 = 2 << 10;

/// A cell of this many bytes has at least that period, unless nearly all of it has changed.
const LARGE_CELL: (u64, u64) = (16 << 20, 8);

/// In a bulk load, a cell grows by more than one such part from checkpoint to checkpoint.
const LOAD_GROWTH_PARTS: u64 = 128;

/// How many checkpoints may pass until a stripe is saved again, if a cell has that much `unsaved`. With 1, all of it is saved.
///
/// The stripes of a checkpoint are then one to two times its changes. Fewer would cost less, and leave more outdated changes
/// in the chain for a new copy to fetch: as it is, they are no larger than the cell.
///
/// A large checkpoint takes so long that the next has many changes. If those brought many stripes, a busy cell would never get
/// back to small and frequent ones. So a large cell then lets its chain grow instead.
pub fn period(Unsaved { changed_bytes, whole_bytes }: Unsaved) -> u32 {
    let least = if whole_bytes >= LARGE_CELL.0 && 3 * changed_bytes < 2 * whole_bytes { LARGE_CELL.1 } else { 1 };
    let longest = (whole_bytes / changed_bytes.max(1)).max(least).min((whole_bytes / SEGMENT_COST_BYTES).isqrt());
    1 << longest.clamp(1, Stripes::COUNT.into()).ilog2()
}

/// What the next period depends on, of the chain that it builds on.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// Its size.
    pub len_bytes: u64,
    /// The period of its newest segment.
    pub newest_period: u32,
    /// The shortest of all.
    pub shortest_period: u32,
    /// Whether the cell has grown at its last two checkpoints as it does in a bulk load.
    pub is_growing: bool,
}

/// The longest period for a checkpoint on top of `chain`, if the cell and its view have that much unsaved.
///
/// A chain is usually up to twice as large as they are. After a busy time it may be mostly results that have expired, which a quiet graph
/// would keep for ever. A large cell sheds those over several checkpoints: a whole one stops every cell's job for a quarter of
/// a second, among hundreds of cells some would always be due, and it needs the room beside the old chain.
///
/// Large cells are what fills a disk. A segment stays until the last of its stripes has been saved again, so a period that
/// leaps or wavers keeps the cell twice. Theirs therefore only doubles, once a whole lap has had it and with a margin. In a bulk load, whose
/// every checkpoint has many changes, it is half the least [`period`]. See journal/small-disks.md.
///
/// ```
/// use roundhouse_rounds::Unsaved;
/// use roundhouse_store::chain::{Extent, period_max};
/// let after = |len_bytes, [newest_period, shortest_period]: [u32; 2], whole_bytes| {
///     let chain = Extent { len_bytes, newest_period, shortest_period, is_growing: false };
///     period_max(chain, Unsaved { changed_bytes: 0, whole_bytes })
/// };
/// assert_eq!([200, 400, 600].map(|chain| after(chain << 20, [32, 32], 100 << 20)), [64, 16, 1].map(Some));
/// assert_eq!(after(200 << 20, [32, 16], 100 << 20), Some(32));
/// assert_eq!([200, 400].map(|chain| after(chain << 10, [32, 32], 100 << 10)), [None, Some(1)]);
/// ```
pub fn period_max(chain: Extent, Unsaved { changed_bytes, whole_bytes }: Unsaved) -> Option<u32> {
    let Extent { len_bytes, newest_period, shortest_period, is_growing } = chain;
    if whole_bytes < LARGE_CELL.0 || len_bytes > 5 * whole_bytes {
        return (len_bytes > 3 * whole_bytes).then_some(1);
    }
    let least = LARGE_CELL.1 as u32;
    // A short period makes slow checkpoints with many changes, and with a margin it might never be left.
    let margin = u64::from(newest_period / least + 1).min(4);
    let may_double =
        shortest_period >= newest_period && whole_bytes >= margin * u64::from(newest_period) * changed_bytes;
    let steady = least.max(newest_period << u32::from(may_double));
    Some(match len_bytes > 3 * whole_bytes {
        _ if is_growing => least / 2,
        true => steady.min(2 * least),
        false => steady,
    })
}

/// The longest period for a checkpoint on top of a chain of `file_count` files, if a chain may have about `files_max`.
///
/// A checkpoint that is ordered after its job takes no turn among the stripes, so a chain can outgrow its period. It then starts anew.
///
/// ```
/// use roundhouse_store::chain::period_within;
/// assert_eq!([3, 40].map(|file_count| period_within(file_count, 20)), [16, 1]);
/// assert_eq!([300, 400].map(|file_count| period_within(file_count, usize::MAX)), [256, 1]);
/// ```
pub fn period_within(file_count: usize, files_max: usize) -> u32 {
    let files_max = files_max.clamp(1, Stripes::COUNT as usize);
    if file_count > files_max + files_max / 2 { 1 } else { 1 << files_max.ilog2() }
}

/// A segment's place in its chain.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Link {
    #[serde(with = "postcard::fixint::le")]
    pub segment_bytes: u64,
    /// What the cell takes in memory.
    #[serde(with = "postcard::fixint::le")]
    pub loaded_bytes: u64,
    /// Where the cell's head ends.
    #[serde(with = "postcard::fixint::le")]
    pub increment_start: u64,
    /// The batch since which it has the changes.
    #[serde(with = "postcard::fixint::le")]
    pub previous: u64,
    /// It counts the checkpoints that jobs have ended in, and says whose turn it is among the stripes.
    pub number: u8,
    pub stripes: Stripes,
    /// Otherwise it has only the view's changes. The segment with the first stripe always has all.
    pub has_whole_view: bool,
}

impl Link {
    pub(crate) const BYTES: u64 = 36;
}

#[derive(Clone)]
pub(crate) struct Segment {
    /// The segment alone.
    pub file: Arc<dyn File>,
    pub which: Holding,
    /// It has none if it is the whole file of a cell that saves no increments, or an export.
    pub link: Option<Link>,
    /// The checkpoint whose file it lies in.
    lies_in: Batch,
}

/// The segments of one checkpoint, newest first. They are found by their ends, and not checked.
#[derive(Clone)]
pub struct Chain {
    pub(crate) segments: Vec<Segment>,
    coverage: Coverage,
    lacking: Option<Holding>,
}

impl Chain {
    /// As much of the chain of `which` as `file` has.
    pub fn begin(file: &Arc<dyn File>, which: Holding) -> io::Result<Self> {
        let mut chain = Self { segments: Vec::new(), coverage: Coverage::default(), lacking: Some(which) };
        chain.extend(file).map(|()| chain)
    }

    /// The earlier checkpoint that it goes on with, unless it is whole.
    pub fn lacking(&self) -> Option<Holding> {
        self.lacking
    }

    /// Adds what it needs of the file of the checkpoint that it is [lacking](Chain::lacking).
    pub fn extend(&mut self, file: &Arc<dyn File>) -> io::Result<()> {
        let (mut end, Some(Holding { batch: lies_in, .. })) = (file.len_bytes()?, self.lacking) else { return Ok(()) };
        while let Some(which) = self.lacking {
            let error = || damaged(&checkpoint::name(which));
            let link = Footer::read_link(&Joined::of([(file.clone(), 0..end)]), which)?;
            let start = match link {
                None if self.segments.is_empty() => 0,
                Some(link) if link.stripes == Stripes::ALL || link.previous < which.batch.0 => {
                    end.checked_sub(link.segment_bytes).ok_or_else(error)?
                }
                _ => return Err(error()),
            };
            if self.segments.len() == Stripes::COUNT as usize * 2 {
                return Err(error());
            }
            self.segments.push(Segment {
                file: Arc::new(Joined::of([(file.clone(), start..end)])),
                which,
                link,
                lies_in,
            });
            let previous = link.filter(|link| !self.coverage.add(link.stripes)).map(|link| Batch(link.previous));
            (self.lacking, end) = (previous.map(|batch| Holding { batch, ..which }), start);
            if end == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Checks every byte of the segments that it has.
    pub fn verify(&self) -> io::Result<()> {
        self.segments.iter().try_for_each(|segment| checkpoint::verify_segment(&segment.file, segment.which))
    }

    /// A sum of the checksums that its segments end in. It changes if a file is shortened or written over.
    pub fn checksum(&self) -> io::Result<u32> {
        self.segments.iter().try_fold(0u32, |sum, it| Ok(sum.wrapping_add(checkpoint::checksum(&*it.file)?)))
    }

    /// Its size and its periods.
    pub fn extent(&self) -> io::Result<Extent> {
        let period = |segment: &Segment| segment.link.map_or(1, |link| link.stripes.period());
        let sizes = Vec::from_iter(self.segments.iter().take(3).map_while(|it| Some(it.link?.loaded_bytes)));
        Ok(Extent {
            is_growing: sizes.len() == 3
                && sizes.windows(2).all(|it| it[0].saturating_sub(it[1]) > it[1] / LOAD_GROWTH_PARTS),
            len_bytes: self.joined(None)?.len_bytes()?,
            newest_period: self.segments.first().map_or(1, period),
            shortest_period: self.segments.iter().map(period).min().unwrap_or(1),
        })
    }

    /// About what its cell would take in one segment. A chain of many has that once, and up to as much again in outdated changes.
    pub fn whole_bytes(&self) -> io::Result<u64> {
        let lens = self.segments.iter().map(|segment| segment.file.len_bytes()).collect::<io::Result<Vec<_>>>()?;
        Ok(lens.iter().copied().fold(lens.iter().sum::<u64>() / 2, u64::max))
    }

    /// The checkpoints whose files it needs, some of them several times.
    pub fn files(&self) -> impl Iterator<Item = Holding> {
        self.segments.iter().map(|segment| Holding { batch: segment.lies_in, ..segment.which })
    }

    /// Its segments as one file, without those that the checkpoint `known` makes needless.
    pub fn joined(&self, known: Option<Batch>) -> io::Result<Arc<dyn File>> {
        let count = self.segments.iter().skip(1).take_while(|segment| Some(segment.which.batch) != known).count() + 1;
        let whole = |segment: &Segment| Ok((segment.file.clone(), 0..segment.file.len_bytes()?));
        Ok(Arc::new(Joined::of(self.segments[..count].iter().rev().map(whole).collect::<io::Result<Vec<_>>>()?)))
    }
}

/// Stretches of files, which are read as one.
pub(crate) struct Joined(Vec<Part>);

struct Part {
    file: Arc<dyn File>,
    start: u64,
    /// Where it lies in the whole.
    place: Range<u64>,
}

impl Joined {
    pub(crate) fn of(stretches: impl IntoIterator<Item = (Arc<dyn File>, Range<u64>)>) -> Self {
        let place = |end: &mut u64, (file, stretch): (_, Range<u64>)| {
            let place = *end..*end + (stretch.end - stretch.start);
            *end = place.end;
            Some(Part { file, start: stretch.start, place })
        };
        Self(stretches.into_iter().scan(0, place).collect())
    }
}

impl File for Joined {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let mut parts = self.0[self.0.partition_point(|part| part.place.end <= offset)..].iter();
        while !buffer.is_empty() {
            let part = parts.next().ok_or(io::ErrorKind::UnexpectedEof)?;
            let (piece, rest) = buffer.split_at_mut((part.place.end - offset).min(buffer.len() as u64) as usize);
            part.file.read_at(part.start + (offset - part.place.start), piece)?;
            (offset, buffer) = (part.place.end, rest);
        }
        Ok(())
    }

    fn len_bytes(&self) -> io::Result<u64> {
        Ok(self.0.last().map_or(0, |part| part.place.end))
    }

    fn append(&self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_back(&self) -> io::Result<Option<Duration>> {
        Ok(None)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|part| part.file.sync())
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Coin;

    use super::*;

    /// The most that a chain and the next segment take of a cell's size, and the last period. So many thousandths of the cell
    /// change between two checkpoints, give or take a quarter: first in a load, and then in a stream.
    fn follow([in_load, in_stream]: [u64; 2]) -> (f64, u32) {
        const WHOLE_BYTES: u64 = 400 << 20;
        let (mut segments, mut most_bytes) = (vec![(WHOLE_BYTES, Stripes::ALL)], 0);
        for number in 1..900 {
            let share = if number < 40 { in_load } else { in_stream } * (750 + Coin::new(1).below(number, 500));
            let unsaved = Unsaved { changed_bytes: WHOLE_BYTES * share / 1_000_000, whole_bytes: WHOLE_BYTES };
            let (len_bytes, periods) = (segments.iter().map(|it| it.0).sum(), segments.iter().map(|it| it.1.period()));
            let (newest_period, shortest_period) = (segments[0].1.period(), periods.min().unwrap());
            let extent = Extent { len_bytes, newest_period, shortest_period, is_growing: (3..42).contains(&number) };
            let period = period(unsaved).min(period_max(extent, unsaved).unwrap_or(u32::MAX));
            let new_bytes = unsaved.changed_bytes + (WHOLE_BYTES - unsaved.changed_bytes) / u64::from(period);
            // The first lap is beside the whole checkpoint.
            most_bytes = most_bytes.max(if number > 12 { len_bytes + new_bytes } else { 0 });
            segments.insert(0, (new_bytes, Stripes::in_turn(number as u8, period)));
            let mut coverage = Coverage::default();
            segments.truncate(1 + segments.iter().position(|it| coverage.add(it.1)).unwrap());
        }
        (most_bytes as f64 / WHOLE_BYTES as f64, segments[0].1.period())
    }

    #[test]
    fn a_large_cells_chain_stays_near_twice_its_size_through_a_load_and_a_stream() {
        for changes in [[120, 5], [300, 10], [300, 20], [200, 40], [100, 13], [150, 7]] {
            let (most, period) = follow(changes);
            assert!(most < 2.6 && u64::from(period) * changes[1] > 250, "{changes:?}: {most} and {period}");
        }
    }
}
