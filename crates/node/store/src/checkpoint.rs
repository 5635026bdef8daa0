//! A cell and its history, between two jobs.
//!
//! A file is one or more segments of a [chain](crate::chain). Each is a label, the tag of its format, the cell or an increment of
//! it, the history or its changes, the prices of a resting cell, its link in the chain, the [`Provenance`], a footer, and a CRC-32 of all that. It
//! has the history as well as the cell so that old results stay readable without keeping the log back to the oldest of them.
//! Every copy of a cell writes the same bytes, so a checkpoint can be fetched from any node that has it.
//!
//! Only the first cell's provenance says more than where the file comes from. That is for a forced recovery whose log ends before the checkpoint.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use roundhouse_environment::{Disk, File, FileReader, FileWriter};
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId};
use roundhouse_protocol::{Holding, Provenance};
use roundhouse_rounds::{Bookmark, Cell, Incremental, Keep, Measure, Stripes, Tariff, Unsaved};
use serde::{Deserialize, Serialize};

use crate::chain::{self, Chain, Joined, Link, Segment};
use crate::{History, PriceList, Results, damaged};

const FORMAT: &str = "roundhouse checkpoint 4";
pub(crate) const SUFFIX: &str = ".checkpoint";
const BUFFER_BYTES: usize = 96 << 10;
pub(crate) const CHECKSUM_BYTES: u64 = 4;
const FOOTER_BYTES: u64 = 16;
/// No more is read, so that a damaged length cannot take a node past its cap. The cluster state holds about a quarter of this, and up
/// to twice that after a forced recovery.
const PROVENANCE_BYTES_MAX: u32 = 2 << 20;

/// Added to the provenance's length if a [`Link`] comes before it.
const HAS_LINK: u32 = 1 << 31;

/// Where the parts of a segment are. Its numbers are little-endian.
#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    provenance_bytes: [u8; 4],
    /// Of the label and the provenance, so that it can be read without the rest.
    provenance_checksum: [u8; 4],
    /// It comes last, as that tells a checkpoint from an [export](crate::export::is_export).
    history_start: [u8; 8],
}

impl Footer {
    /// The footer of `file`, and where the provenance is.
    fn read(file: &dyn File, which: Holding) -> io::Result<(Self, Range<u64>)> {
        let (mut bytes, error) = ([0; FOOTER_BYTES as usize], || damaged(&name(which)));
        let end = file.len_bytes()?.checked_sub(FOOTER_BYTES + CHECKSUM_BYTES).ok_or_else(error)?;
        file.read_at(end, &mut bytes)?;
        let footer: Self = postcard::from_bytes(&bytes).map_err(|_| error())?;
        let len_bytes = u32::from_le_bytes(footer.provenance_bytes) & !HAS_LINK;
        let len_bytes = Some(len_bytes).filter(|&it| it <= PROVENANCE_BYTES_MAX);
        let start = len_bytes.and_then(|len_bytes| end.checked_sub(len_bytes.into())).ok_or_else(error)?;
        Ok((footer, start..end))
    }

    fn has_link(&self) -> bool {
        u32::from_le_bytes(self.provenance_bytes) & HAS_LINK != 0
    }

    /// The link of the segment that `file` ends in, if that has one.
    pub(crate) fn read_link(file: &dyn File, which: Holding) -> io::Result<Option<Link>> {
        if crate::export::is_export(file)? {
            return Ok(None);
        }
        let ((footer, provenance), mut bytes) = (Self::read(file, which)?, [0; Link::BYTES as usize]);
        if !footer.has_link() {
            return Ok(None);
        }
        file.read_at(provenance.start.checked_sub(Link::BYTES).ok_or_else(|| damaged(&name(which)))?, &mut bytes)?;
        postcard::from_bytes(&bytes).map(Some).map_err(|_| damaged(&name(which)))
    }
}

/// The name of a checkpoint's file.
pub fn name(which: Holding) -> String {
    format!("{}-{}-{}{SUFFIX}", which.measure, which.cell, which.batch)
}

/// Which checkpoint a file's name stands for, if any.
pub fn parse_name(name: &str) -> Option<Holding> {
    let (measure, rest) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    let (cell, batch) = rest.split_once('-')?;
    let (measure, cell) = (LayoutId(measure.parse().ok()?), CellId(cell.parse().ok()?));
    Some(Holding { measure, cell, batch: Batch(batch.parse().ok()?) })
}

/// What a cell's next checkpoint goes on from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lineage {
    /// It must rise by one with each job that ends in a checkpoint, so that it is the same in all copies.
    pub number: u8,
    /// The checkpoint since which the cell knows its changes, and its format. With none, the next is whole.
    pub previous: Option<(Batch, FormatVersion)>,
    /// See [`chain::period_max`]. Copies may differ in it.
    pub period_max: Option<u32>,
}

impl Lineage {
    /// Notes that `cell` and `history` have been saved as they are, or that another copy has done that.
    pub fn advance(&mut self, cell: &mut dyn Cell, history: &History) {
        let is_incremental = cell.incremental().map(|cell| cell.forget_changes()).is_some();
        self.period_max = None;
        self.previous = previous(&history.results(), FormatVersion::in_use()).filter(|_| is_incremental);
    }

    /// How many times larger `cell` is than its changes, or 0 if it would now be saved whole.
    pub fn cell_per_change(self, cell: &mut dyn Cell) -> u32 {
        let is_whole = self.period(cell) == 1;
        let unsaved = cell.incremental().filter(|_| !is_whole).map(|cell| cell.unsaved());
        unsaved.map_or(0, |it| (it.whole_bytes / it.changed_bytes.max(1)).min(Stripes::COUNT.into()) as u32)
    }

    /// The [period](chain::period) of a checkpoint that `cell` would make now.
    fn period(self, cell: &mut dyn Cell) -> u32 {
        let has_previous = self.previous.is_some_and(|(_, format)| format == FormatVersion::in_use());
        let period = cell.incremental().filter(|_| has_previous).map_or(1, |cell| chain::period(cell.unsaved()));
        period.min(self.period_max.unwrap_or(period))
    }
}

/// About what the changes of a cell that saves increments would take, and a whole checkpoint with its view.
pub fn unsaved(cell: &mut dyn Cell, history: &History) -> Unsaved {
    let own = cell.incremental().map(|cell| cell.unsaved()).unwrap_or_default();
    Unsaved { whole_bytes: own.whole_bytes + history.results().len_bytes(), ..own }
}

/// What can be built on a checkpoint of `results`. Changes are told by their dates, and an import has dated some ahead.
fn previous(results: &Results, format: FormatVersion) -> Option<(Batch, FormatVersion)> {
    (!results.has_changes_ahead()).then_some((results.through(), format))
}

/// The part of `cell` that can be saved in slices. Within a layer it is saved whole.
fn freezable(cell: &mut dyn Cell) -> Option<&mut dyn Incremental> {
    if cell.wrapped().is_some() { cell.wrapped()?.incremental() } else { cell.incremental() }
}

/// About what that part takes if it is saved whole.
pub fn freezable_bytes(cell: &mut dyn Cell) -> u64 {
    freezable(cell).map_or(0, |cell| cell.unsaved().whole_bytes)
}

/// A checkpoint that still lacks its history, and perhaps some slices of its cell.
///
/// The history's results never change, so the cell can go on to its next job while they are written.
pub struct Draft {
    out: Summing<FileWriter>,
    which: Holding,
    results: Results,
    format: FormatVersion,
    link: Option<Link>,
    prices: Option<(Tariff, PriceList)>,
    /// While its cell is frozen.
    bookmark: Option<Bookmark>,
}

impl Draft {
    /// Begins a checkpoint in an empty file.
    ///
    /// With a `keep` the cell may be [frozen](roundhouse_rounds::Incremental::freeze) instead of written.
    pub fn begin(
        keep: Option<&Keep>,
        file: Arc<dyn File>,
        which: Holding,
        cell: &mut dyn Cell,
        history: &History,
        lineage: Lineage,
    ) -> io::Result<Self> {
        let mut bookmark = None;
        let (results, stripes) = (history.results(), Stripes::in_turn(lineage.number, lineage.period(cell)));
        let (mut out, mut link) = (BufWriter::with_capacity(BUFFER_BYTES, Summing::new(FileWriter(file))), None);
        out.write_all(label(which).as_bytes())?;
        out.write_all(&FormatVersion::in_use().tag())?;
        let mut begin = |cell: &mut dyn Incremental, out: &mut BufWriter<Summing<_>>| {
            cell.save_head(out)?;
            // Nothing may fail once the cell is frozen.
            out.flush()?;
            let increment_start = out.get_ref().len_bytes;
            bookmark = keep.and_then(|keep| cell.freeze(stripes, keep));
            bookmark.is_none().then(|| cell.save_increment(stripes, out)).transpose().map(|_| increment_start)
        };
        if let Some(cell) = cell.incremental() {
            let increment_start = begin(cell, &mut out)?;
            let since = lineage.previous.filter(|_| stripes != Stripes::ALL).unwrap_or_default().0;
            let (number, has_whole_view) = (lineage.number, stripes.has(0) || !results.remembers(since));
            link = Some(Link {
                segment_bytes: 0,
                loaded_bytes: cell.loaded_bytes(),
                increment_start,
                previous: since.0,
                number,
                stripes,
                has_whole_view,
            });
        } else if freezable(cell).is_some() {
            cell.save_layer(&mut out)?;
            begin(freezable(cell).expect("it has just said so"), &mut out)?;
        } else {
            cell.save(&mut out)?;
        }
        Ok(Self {
            out: out.into_inner()?,
            which,
            results,
            format: FormatVersion::in_use(),
            link,
            prices: None,
            bookmark,
        })
    }

    /// Whether its cell is frozen, and must be given to [`Draft::save_slice`] until that is over.
    pub fn lacks_slices(&self) -> bool {
        self.bookmark.is_some()
    }

    /// Writes the next slice of its `cell`, which is about so much `work`. After an error it must be dropped.
    pub fn save_slice(&mut self, cell: &mut dyn Cell, work: usize) -> io::Result<()> {
        let (Some(bookmark), Some(cell)) = (&mut self.bookmark, freezable(cell)) else { return Ok(()) };
        if cell.save_slice(bookmark, work, &mut BufWriter::with_capacity(BUFFER_BYTES.min(work), &mut self.out))? {
            self.bookmark = None;
        }
        Ok(())
    }

    /// The same with the `prices` that prove the bound of the cell's last result.
    #[must_use]
    pub fn with_prices(self, prices: Option<(Tariff, PriceList)>) -> Self {
        Self { prices, ..self }
    }

    /// The checkpoint since which it has the view's changes, unless it has all of the view.
    fn view_since(&self) -> Option<Batch> {
        self.link.filter(|link| !link.has_whole_view).map(|link| Batch(link.previous))
    }

    /// The format that it is written in.
    pub fn format(&self) -> FormatVersion {
        self.format
    }

    /// About how long the finished file will be, if it is whole.
    pub fn whole_bytes(&self) -> Option<u64> {
        self.link.is_none_or(|link| link.stripes == Stripes::ALL).then(|| self.out.len_bytes + self.results.len_bytes())
    }

    /// Writes the rest, and returns the file, which is not synced.
    pub fn finish(self, provenance: &Provenance) -> io::Result<Arc<dyn File>> {
        assert!(!self.lacks_slices(), "the cell comes first");
        let (history_start, since) = (self.out.len_bytes, self.view_since());
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, self.out);
        self.format.applying_to(|| self.results.save(since, &mut out))?;
        self.prices.iter().try_for_each(|(tariff, list)| list.save(*tariff, &mut out))?;
        let provenance = self.format.encode(provenance);
        let footer = Footer {
            provenance_bytes: (provenance.len() as u32 | self.link.map_or(0, |_| HAS_LINK)).to_le_bytes(),
            provenance_checksum: provenance_checksum(self.which, &provenance),
            history_start: history_start.to_le_bytes(),
        };
        if let Some(link) = self.link {
            let other_bytes = out.get_ref().len_bytes + (out.buffer().len() + provenance.len()) as u64;
            let link = Link { segment_bytes: other_bytes + Link::BYTES + FOOTER_BYTES + CHECKSUM_BYTES, ..link };
            out.write_all(&postcard::to_stdvec(&link).map_err(io::Error::other)?)?;
        }
        out.write_all(&provenance)?;
        out.write_all(&postcard::to_stdvec(&footer).map_err(io::Error::other)?)?;
        out.into_inner()?.seal()
    }
}

/// Checks that `file` is that checkpoint, whole and undamaged.
pub fn verify(file: &Arc<dyn File>, which: Holding) -> io::Result<()> {
    verified_chain(file, which).map(drop)
}

fn verified_chain(file: &Arc<dyn File>, which: Holding) -> io::Result<Chain> {
    let chain = Chain::begin(file, which)?;
    if chain.lacking().is_some() { Err(damaged(&name(which))) } else { chain.verify().map(|()| chain) }
}

pub(crate) fn verify_segment(file: &Arc<dyn File>, which: Holding) -> io::Result<()> {
    let (label, checksum_start) = (label(which), file.len_bytes()?.saturating_sub(CHECKSUM_BYTES));
    let (mut found, mut expected) = (vec![0; label.len()], [0; CHECKSUM_BYTES as usize]);
    file.read_at(0, &mut found)?;
    file.read_at(checksum_start, &mut expected)?;
    let mut summing = Summing::new(io::sink());
    io::copy(&mut stretch(file, 0..checksum_start), &mut summing)?;
    let is_sound = found == label.as_bytes() && summing.sum.finalize().to_le_bytes() == expected;
    if is_sound { Ok(()) } else { Err(damaged(&name(which))) }
}

/// The checksum that `file` ends in. It changes if the file is shortened or written over, and costs one small read.
pub fn checksum(file: &dyn File) -> io::Result<u32> {
    let mut checksum = [0; CHECKSUM_BYTES as usize];
    file.read_at(file.len_bytes()?.saturating_sub(CHECKSUM_BYTES), &mut checksum)?;
    Ok(u32::from_le_bytes(checksum))
}

/// The cell and the history in a checkpoint, and what the next one goes on from.
pub fn read(
    file: &Arc<dyn File>,
    which: Holding,
    measure: &dyn Measure,
    disk: Arc<dyn Disk>,
) -> io::Result<(Box<dyn Cell>, History, Lineage)> {
    let saved = SavedCell::verified(file, which)?;
    let (history, lineage) = saved.load_history(disk)?;
    Ok((saved.load(measure)?, history, lineage))
}

/// The cell alone, unless it would not fit in `quota_bytes`.
pub fn read_cell(
    file: &Arc<dyn File>,
    which: Holding,
    measure: &dyn Measure,
    quota_bytes: u64,
) -> io::Result<Box<dyn Cell>> {
    let saved = SavedCell::verified(file, which)?;
    if saved.len_bytes() > quota_bytes {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    saved.load(measure)
}

/// Some bytes of a segment.
type Stretch = (Arc<dyn File>, Range<u64>);

/// Where the bytes that a cell is loaded from are, in a sound checkpoint.
pub struct SavedCell {
    which: Holding,
    format: FormatVersion,
    /// The newest head, and the increments from the newest back.
    cell: Vec<Stretch>,
    /// Newest first. The last is whole, and the others are its changes.
    views: Vec<Stretch>,
    link: Option<Link>,
}

impl SavedCell {
    /// Checks that `file` is that checkpoint, and finds its cell.
    pub fn verified(file: &Arc<dyn File>, which: Holding) -> io::Result<Self> {
        // First, because a damaged length could make the cell allocate past the node's cap.
        let segments = verified_chain(file, which)?.segments;
        let (format, [head, ..]) = parts(&segments[0])?;
        let (mut cell, mut views, mut has_view) = (vec![(segments[0].file.clone(), head)], Vec::new(), false);
        for segment @ Segment { file, link, .. } in &segments {
            let (own_format, [_, increment, view]) = parts(segment)?;
            if own_format != format {
                return Err(damaged(&name(which)));
            }
            cell.push((file.clone(), increment));
            views.extend((!has_view).then(|| (file.clone(), view)));
            has_view |= link.is_none_or(|link| link.has_whole_view);
        }
        has_view
            .then(|| Self { which, format, cell, views, link: segments[0].link })
            .ok_or_else(|| damaged(&name(which)))
    }

    /// The cell.
    pub fn load(&self, measure: &dyn Measure) -> io::Result<Box<dyn Cell>> {
        let cell = self.format.applying_to(|| measure.load_cell(self.which.cell, &mut self.reader()))?;
        if let Some(names) = cell.names() {
            names.loaded_from(self.which.batch);
        }
        Ok(cell)
    }

    /// Its history, and what its next checkpoint goes on from.
    pub fn load_history(&self, disk: Arc<dyn Disk>) -> io::Result<(History, Lineage)> {
        let views = self.views.iter().rev().map(|(file, place)| stretch(file, place.clone()));
        let history = self.format.applying_to(|| History::load(disk, self.which.batch, views))?;
        let previous = previous(&history.results(), self.format);
        Ok((
            history,
            self.link.map(|link| Lineage { number: link.number, previous, period_max: None }).unwrap_or_default(),
        ))
    }

    /// Its prices, if it has any. They follow the blocks of its newest view.
    pub fn load_prices(&self, disk: &dyn Disk) -> io::Result<Option<(Tariff, PriceList)>> {
        let Some((file, place)) = self.views.first().filter(|_| self.format >= FormatVersion(17)) else {
            return Ok(None);
        };
        let mut saved = stretch(file, place.clone());
        Results::skip(&mut saved).and_then(|()| PriceList::load(disk, &mut saved))
    }

    /// The format that it was saved in.
    pub fn format(&self) -> FormatVersion {
        self.format
    }

    /// Whether release 0.1.0 wrote it. No measure can load such a cell, and `roundhouse-conversion` reads it instead.
    pub fn is_of_first_release(&self) -> bool {
        self.format == FormatVersion::FIRST
    }

    /// About what it takes once it is loaded. One that saves no increments is an image of its memory.
    pub fn len_bytes(&self) -> u64 {
        self.link.map_or_else(|| self.saved_bytes(), |link| link.loaded_bytes)
    }

    /// Reads it from its start.
    pub fn reader(&self) -> impl Read + use<> {
        stretch(&(Arc::new(Joined::of(self.cell.clone())) as _), 0..self.saved_bytes())
    }

    fn saved_bytes(&self) -> u64 {
        self.cell.iter().map(|(_, place)| place.end - place.start).sum()
    }
}

/// The format of a segment, and where the cell's head, its increment and the history are.
fn parts(&Segment { ref file, which, link, .. }: &Segment) -> io::Result<(FormatVersion, [Range<u64>; 3])> {
    let (footer, provenance) = Footer::read(&**file, which)?;
    let (label_bytes, mut tag) = (label(which).len(), [0; FormatVersion::TAG_BYTES]);
    file.read_at(label_bytes as u64, &mut tag)?;
    let (format, _) = FormatVersion::untag(&tag).map_err(|_| io::Error::other("a checkpoint has a later format"))?;
    let (start, history_start) = ((label_bytes + format.tag().len()) as u64, u64::from_le_bytes(footer.history_start));
    let increment_start = link.map_or(history_start, |link| link.increment_start);
    let end = provenance.start.saturating_sub(link.map_or(0, |_| Link::BYTES));
    if ![start, increment_start, history_start, end].is_sorted() {
        return Err(damaged(&name(which)));
    }
    Ok((format, [start..increment_start, increment_start..history_start, history_start..end]))
}

/// What a checkpoint of a first cell says of its requests. Damage to the rest of `file` does not matter.
pub fn read_provenance(file: &dyn File, which: Holding) -> io::Result<Provenance> {
    read_end(file, which).map(|(provenance, _)| provenance)
}

/// The same, and the format that it was saved in.
pub(crate) fn read_end(file: &dyn File, which: Holding) -> io::Result<(Provenance, FormatVersion)> {
    let (footer, place) = Footer::read(file, which)?;
    let mut bytes = vec![0; (place.end - place.start) as usize];
    file.read_at(place.start, &mut bytes)?;
    let is_sound = provenance_checksum(which, &bytes) == footer.provenance_checksum;
    let decode = || Some((FormatVersion::decode(&bytes).ok()?, FormatVersion::untag(&bytes).ok()?.0));
    is_sound.then(decode).flatten().ok_or_else(|| damaged(&name(which)))
}

fn provenance_checksum(which: Holding, provenance: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new();
    sum.update(label(which).as_bytes());
    sum.update(provenance);
    sum.finalize().to_le_bytes()
}

pub(crate) fn label(which: Holding) -> String {
    format!("{FORMAT} {}\n", name(which))
}

fn stretch(file: &Arc<dyn File>, unread: Range<u64>) -> impl Read + use<> {
    BufReader::with_capacity(BUFFER_BYTES, FileReader { file: file.clone(), unread })
}

pub(crate) struct Summing<W> {
    out: W,
    sum: crc32fast::Hasher,
    len_bytes: u64,
}

impl<W> Summing<W> {
    pub(crate) fn new(out: W) -> Self {
        Self { out, sum: crc32fast::Hasher::new(), len_bytes: 0 }
    }
}

impl Summing<FileWriter> {
    /// Ends the file with its checksum.
    pub(crate) fn seal(self) -> io::Result<Arc<dyn File>> {
        let Self { out: FileWriter(file), sum, .. } = self;
        file.append(&sum.finalize().to_le_bytes()).map(|()| file)
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.out.write(bytes)?;
        self.sum.update(&bytes[..count]);
        self.len_bytes += count as u64;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
