//! A cell's contents, split up for the cells of another grid.
//!
//! An export is named, labelled and checksummed like a [checkpoint](crate::checkpoint), so it is kept, copied and checked
//! as one. In between it has *stripes*, each with a *slice* for every new cell. So it is written in one pass and in little
//! memory, and one new cell's slices are read without touching the others'. Every replica of a cell writes the same bytes.
//!
//! A stripe is the length and the checksum of its head, the head, and the slices. The head lists their lengths and
//! checksums. An empty head ends the file.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use roundhouse_environment::{Disk, File, FileWriter};
use roundhouse_model::{CellId, FormatVersion, Lane, Records, RecordsBuilder, Since, Update, mix};
use roundhouse_protocol::{EarlyPart, ExportPart, Holding, PartStart};
use roundhouse_rounds::{Cell, Measure, Tariff};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{CHECKSUM_BYTES, Summing, checksum, label};
use crate::history::PackedVersions;
use crate::{History, PriceList, damaged};

/// A stripe ends once its slices have this much together.
const STRIPE_BYTES: usize = 112 << 10;
/// So does a part. None but a cell's last has less, and none has much more than twice as much.
pub const PART_BYTES_MIN: u64 = STRIPE_BYTES as u64;
/// Nothing longer is read, so that a damaged length cannot take a node past its cap.
const READ_BYTES_MAX: u32 = 1 << 20;
const PREFIX_BYTES: u64 = 8;
const UPDATES_PER_APPLY: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Slice {
    records: Records,
    versions: PackedVersions,
    #[serde(with = "Since::<17>")]
    prices: Option<Prices>,
}

/// Some right vertices with their amounts, and what those mean.
type Prices = (Tariff, Vec<(u64, u64)>);

/// The length of some bytes, and their CRC-32.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent(u32, u32);

/// A stripe, as one new cell sees it.
struct Stripe {
    /// Where that cell's slice is.
    offset: u64,
    own: Extent,
    end: u64,
}

#[derive(Default)]
struct Pending(RecordsBuilder, PackedVersions, Option<Prices>);

impl Pending {
    fn len_bytes(&self) -> usize {
        self.0.len_bytes() + self.1.len_bytes() + self.2.as_ref().map_or(0, |it| size_of_val(&it.1[..]) + 1)
    }
}

struct Splitter {
    out: BufWriter<Summing<FileWriter>>,
    slices: Vec<Pending>,
    pending_bytes: usize,
}

/// Writes `cell` and its `history`, with the `prices` of its last result, to an empty file, for the cells of `successor`. The file is not synced.
pub fn write(
    file: Arc<dyn File>,
    which: Holding,
    cell: &dyn Cell,
    history: &History,
    prices: Option<(Tariff, PriceList)>,
    successor: &dyn Measure,
) -> io::Result<Arc<dyn File>> {
    let grid = successor.setup().grid;
    let mut audiences: Vec<Vec<CellId>> = Vec::new();
    for (to, Lane(lane)) in grid.cells().flat_map(|to| successor.lanes_of(to).into_iter().map(move |lane| (to, lane))) {
        audiences.resize(audiences.len().max(usize::from(lane) + 1), Vec::new());
        audiences[usize::from(lane)].push(to);
    }
    let out = BufWriter::with_capacity(STRIPE_BYTES, Summing::new(FileWriter(file)));
    let mut splitter = Splitter { out, slices: grid.cells().map(|_| Default::default()).collect(), pending_bytes: 0 };
    splitter.out.write_all(label(which).as_bytes())?;
    history.hand_over(|version| splitter.add(successor.home_of(version.change.key), |slice| slice.1.push(version)))?;
    for update in cell.edges().chain(cell.results()) {
        let lane = successor.lane(&update);
        for &to in &audiences[usize::from(lane.0)] {
            splitter.add(to, |slice| slice.0.push(lane, update))?;
        }
    }
    if let Some((tariff, list)) = prices {
        // Each new cell learns that there are prices. Which has a vertex does not matter, if all old cells choose the same.
        grid.cells().try_for_each(|to| splitter.add(to, |slice| slice.2 = Some((tariff, Vec::new()))))?;
        list.visit(|entry| {
            let to = CellId((mix(entry.0) % grid.cell_count() as u64) as u16);
            splitter.add(to, |slice| slice.2.get_or_insert((tariff, Vec::new())).1.push(entry))
        })?;
    }
    splitter.end_stripe()?;
    splitter.write_head(&[])?;
    splitter.out.into_inner()?.seal()
}

/// About how large the file of [`write()`] would be. It writes nothing, and leaves the prices out.
pub fn measure(which: Holding, cell: &dyn Cell, history: &History, successor: &dyn Measure) -> io::Result<u64> {
    write(Arc::new(Gauge::default()), which, cell, history, None, successor)?.len_bytes()
}

/// A file that keeps only its length.
#[derive(Default)]
struct Gauge(AtomicU64);

impl File for Gauge {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    fn len_bytes(&self) -> io::Result<u64> {
        Ok(self.0.load(Ordering::Relaxed))
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_back(&self) -> io::Result<Option<Duration>> {
        Ok(None)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether `file` ends in an empty head. A checkpoint has an offset there, which would have to be over 2^55.
pub fn is_export(file: &dyn File) -> io::Result<bool> {
    let end = framed_head(&[])?;
    let mut found = vec![0; end.len()];
    file.read_at(file.len_bytes()?.saturating_sub(end.len() as u64 + CHECKSUM_BYTES), &mut found)?;
    Ok(found == end)
}

/// The part for the cell `to` that begins at `start`, or without one the list of its parts.
pub fn read_part(file: &dyn File, which: Holding, to: CellId, start: Option<PartStart>) -> io::Result<ExportPart> {
    let checksum = checksum(file)?;
    let mut part = ExportPart { checksum, ..ExportPart::default() };
    let list = |count_max| list_parts(file, which, (to, checksum), count_max);
    let (mut next, wanted_bytes) = match start {
        None => return Ok(ExportPart { starts: list(usize::MAX)?, ..part }),
        Some(PartStart { early: Some(EarlyPart { number, bytes_max }), .. }) => {
            let starts = list((number as usize).saturating_add(1).saturating_mul(EarlyPart::RUN))?;
            let run = starts.chunks(EarlyPart::RUN).nth(number as usize).filter(|_| bytes_of(&starts) <= bytes_max);
            (run.map(|run| run[0].offset), run.map_or(0, bytes_of))
        }
        Some(start) => (Some(start.offset).filter(|_| start.checksum == checksum), PART_BYTES_MIN),
    };
    let mut part_bytes = 0;
    while let Some(at) = next.filter(|_| part_bytes < wanted_bytes)
        && let Some(Stripe { offset, own, end }) = Stripe::read(file, at, to)?
    {
        if own.0 > 0 {
            part.slices.push(own.read(file, offset)?);
        }
        (next, part_bytes) = (Some(end), part_bytes + u64::from(own.0));
    }
    Ok(part)
}

/// The size of some listed parts.
pub fn bytes_of(starts: &[PartStart]) -> u64 {
    starts.iter().map(|it| u64::from(it.bytes)).sum()
}

/// Up to so many of the parts for the cell `to`, of a file that has this `checksum`.
fn list_parts(
    file: &dyn File,
    which: Holding,
    (to, checksum): (CellId, u32),
    count_max: usize,
) -> io::Result<Vec<PartStart>> {
    let (mut starts, mut at) = (Vec::<PartStart>::new(), label(which).len() as u64);
    while let Some(Stripe { own: Extent(bytes, _), end, .. }) = Stripe::read(file, at, to)? {
        let is_complete = starts.len() == count_max;
        match starts.last_mut().filter(|last| u64::from(last.bytes) < PART_BYTES_MIN) {
            Some(last) => last.bytes = last.bytes.saturating_add(bytes),
            None if is_complete => break,
            None => starts.extend((bytes > 0).then_some(PartStart { checksum, offset: at, bytes, early: None })),
        }
        at = end;
    }
    Ok(starts)
}

/// All updates that `file` has for the cell `to`, a part at a time.
pub fn records(
    file: &dyn File,
    which: Holding,
    to: CellId,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Records>>>> {
    let records_of = |part: ExportPart| part.slices.iter().map(|slice| Ok(decode::<Slice>(slice)?.records)).collect();
    let starts = read_part(file, which, to, None)?.starts.into_iter();
    Ok(starts.map(move |start| read_part(file, which, to, Some(start)).and_then(records_of)))
}

/// Adds `part` to a new cell and its history. The parts of one export must come in order.
pub fn import(part: &ExportPart, cell: &mut dyn Cell, history: &mut History) -> io::Result<()> {
    let mut piece: Vec<Update> = Vec::new();
    for slice in &part.slices {
        let Slice { records, versions, .. } = decode(slice)?;
        history.take_over(&versions)?;
        let mut updates = records.updates().peekable();
        while updates.peek().is_some() {
            piece.clear();
            piece.extend(updates.by_ref().take(UPDATES_PER_APPLY));
            cell.apply(&piece);
        }
    }
    Ok(())
}

/// Adds the prices in `part` to those that a new cell has `inherited`.
pub fn import_prices(
    part: &ExportPart,
    disk: &dyn Disk,
    inherited: &mut Option<(Tariff, PriceList)>,
) -> io::Result<()> {
    for slice in &part.slices {
        if let Some((tariff, entries)) = decode::<Slice>(slice)?.prices {
            inherited.get_or_insert((tariff, PriceList::default())).1.extend(disk, &entries)?;
        }
    }
    Ok(())
}

/// Visits the updates in `part`, and leaves its history out.
pub fn updates(part: &ExportPart, mut visit: impl FnMut(Update) -> io::Result<()>) -> io::Result<()> {
    part.slices.iter().try_for_each(|slice| decode::<Slice>(slice)?.records.updates().try_for_each(&mut visit))
}

impl Stripe {
    /// The stripe at the offset `at`, unless the file ends there.
    fn read(file: &dyn File, at: u64, to: CellId) -> io::Result<Option<Self>> {
        let mut prefix = [[0; 4]; 2];
        file.read_at(at, prefix.as_flattened_mut())?;
        let extent = Extent(u32::from_le_bytes(prefix[0]), u32::from_le_bytes(prefix[1]));
        let head: Vec<Extent> = decode(&extent.read(file, at + PREFIX_BYTES)?)?;
        let after = |extents: &[Extent]| {
            at + PREFIX_BYTES + extents.iter().chain([&extent]).map(|extent| u64::from(extent.0)).sum::<u64>()
        };
        match head.get(to.index()) {
            Some(&own) => Ok(Some(Self { offset: after(&head[..to.index()]), own, end: after(&head) })),
            None if head.is_empty() => Ok(None),
            None => Err(damaged("an export")),
        }
    }
}

impl Splitter {
    fn add(&mut self, to: CellId, push: impl FnOnce(&mut Pending)) -> io::Result<()> {
        let slice = &mut self.slices[to.index()];
        self.pending_bytes -= slice.len_bytes();
        push(slice);
        self.pending_bytes += slice.len_bytes();
        if self.pending_bytes >= STRIPE_BYTES { self.end_stripe() } else { Ok(()) }
    }

    fn end_stripe(&mut self) -> io::Result<()> {
        let encode = |slice: Pending| match (slice.len_bytes(), slice) {
            (0, _) => Vec::new(),
            (_, Pending(records, versions, prices)) => {
                FormatVersion::in_use().encode(&Slice { records: records.finish(), versions, prices })
            }
        };
        let slices = Vec::from_iter(self.slices.iter_mut().map(std::mem::take).map(encode));
        self.pending_bytes = 0;
        self.write_head(&Vec::from_iter(slices.iter().map(|slice| Extent::of(slice))))?;
        slices.iter().try_for_each(|slice| self.out.write_all(slice))
    }

    fn write_head(&mut self, extents: &[Extent]) -> io::Result<()> {
        self.out.write_all(&framed_head(extents)?)
    }
}

/// A stripe's head, after its length and its checksum.
fn framed_head(extents: &[Extent]) -> io::Result<Vec<u8>> {
    let head = postcard::to_stdvec(extents).map_err(io::Error::other)?;
    let Extent(len, checksum) = Extent::of(&head);
    Ok([[len, checksum].map(u32::to_le_bytes).as_flattened(), &head].concat())
}

impl Extent {
    fn of(bytes: &[u8]) -> Self {
        Self(bytes.len() as u32, crc32fast::hash(bytes))
    }

    fn read(self, file: &dyn File, offset: u64) -> io::Result<Bytes> {
        let mut bytes = vec![0; self.0.min(READ_BYTES_MAX) as usize];
        file.read_at(offset, &mut bytes)?;
        if crc32fast::hash(&bytes) == self.1 { Ok(bytes.into()) } else { Err(damaged("an export")) }
    }
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    FormatVersion::decode(bytes).map_err(|_| damaged("an export"))
}
