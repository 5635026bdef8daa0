//! A cell and its history, between two jobs, in one file.
//!
//! The file is a label, the tag of its format, the cell, the history, the [`Provenance`], a footer, and a CRC-32 of all that. It
//! has the history as well as the cell so that old results stay readable without keeping the log back to the oldest of them.
//! Every copy of a cell writes the same bytes, so a checkpoint can be fetched from any node that has it.
//!
//! Only the first cell's provenance says anything. It is for a forced recovery whose log ends before the checkpoint.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use roundhouse_environment::{Disk, File, FileReader, FileWriter};
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId};
use roundhouse_protocol::{Holding, Provenance};
use roundhouse_rounds::{Cell, Measure};
use serde::{Deserialize, Serialize};

use crate::{History, Results, damaged};

const FORMAT: &str = "roundhouse checkpoint 4";
pub(crate) const SUFFIX: &str = ".checkpoint";
const BUFFER_BYTES: usize = 96 << 10;
pub(crate) const CHECKSUM_BYTES: u64 = 4;
const FOOTER_BYTES: u64 = 16;
/// No more is read, so that a damaged length cannot take a node past its cap. The cluster state holds about a quarter of this, and up
/// to twice that after a forced recovery.
const PROVENANCE_BYTES_MAX: u32 = 2 << 20;

/// Where the parts of a file are. Its numbers are little-endian.
#[derive(Serialize, Deserialize)]
struct Footer {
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
        let len_bytes = Some(u32::from_le_bytes(footer.provenance_bytes)).filter(|&it| it <= PROVENANCE_BYTES_MAX);
        let start = len_bytes.and_then(|len_bytes| end.checked_sub(len_bytes.into())).ok_or_else(error)?;
        Ok((footer, start..end))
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

/// A checkpoint that has its cell, and still lacks its history.
///
/// The history's results never change, so the cell can go on to its next job while they are written.
pub struct Draft {
    out: Summing<FileWriter>,
    which: Holding,
    results: Results,
    format: FormatVersion,
}

impl Draft {
    /// Begins a checkpoint in an empty file.
    pub fn begin(file: Arc<dyn File>, which: Holding, cell: &dyn Cell, history: &History) -> io::Result<Self> {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, Summing::new(FileWriter(file)));
        out.write_all(label(which).as_bytes())?;
        out.write_all(&FormatVersion::in_use().tag())?;
        cell.save(&mut out)?;
        Ok(Self { out: out.into_inner()?, which, results: history.results(), format: FormatVersion::in_use() })
    }

    /// About how long the finished file will be.
    pub fn expected_bytes(&self) -> u64 {
        self.out.len_bytes + self.results.len_bytes()
    }

    /// Writes the rest, and returns the file, which is not synced.
    pub fn finish(self, provenance: &Provenance) -> io::Result<Arc<dyn File>> {
        let history_start = self.out.len_bytes;
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, self.out);
        self.format.applying_to(|| self.results.save(&mut out))?;
        let provenance = self.format.encode(provenance);
        let footer = Footer {
            provenance_bytes: (provenance.len() as u32).to_le_bytes(),
            provenance_checksum: provenance_checksum(self.which, &provenance),
            history_start: history_start.to_le_bytes(),
        };
        out.write_all(&provenance)?;
        out.write_all(&postcard::to_stdvec(&footer).map_err(io::Error::other)?)?;
        out.into_inner()?.seal()
    }
}

/// Checks that `file` is that checkpoint, whole and undamaged.
pub fn verify(file: &Arc<dyn File>, which: Holding) -> io::Result<()> {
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

/// The cell and the history in a checkpoint.
pub fn read(
    file: &Arc<dyn File>,
    which: Holding,
    measure: &dyn Measure,
    disk: Arc<dyn Disk>,
) -> io::Result<(Box<dyn Cell>, History)> {
    let (format, [cell, history]) = verified_parts(file, which)?;
    format.applying_to(|| {
        let history = History::load(disk, which.batch, &mut stretch(file, history))?;
        Ok((measure.load_cell(which.cell, &mut stretch(file, cell))?, history))
    })
}

/// The cell alone, unless it would not fit in `quota_bytes`. A saved cell is an image of its memory, and about as large.
pub fn read_cell(
    file: &Arc<dyn File>,
    which: Holding,
    measure: &dyn Measure,
    quota_bytes: u64,
) -> io::Result<Box<dyn Cell>> {
    let (format, [cell, _]) = verified_parts(file, which)?;
    if cell.end - cell.start > quota_bytes {
        return Err(io::ErrorKind::OutOfMemory.into());
    }
    format.applying_to(|| measure.load_cell(which.cell, &mut stretch(file, cell)))
}

/// The bytes that [`Cell::save`] wrote into a sound checkpoint.
pub struct SavedCell(Arc<dyn File>, Range<u64>, FormatVersion);

impl SavedCell {
    /// Checks that `file` is that checkpoint, and finds its cell.
    pub fn verified(file: &Arc<dyn File>, which: Holding) -> io::Result<Self> {
        verified_parts(file, which).map(|(format, [cell, _])| Self(file.clone(), cell, format))
    }

    /// Whether release 0.1.0 wrote it. No measure can load such a cell, and `roundhouse-conversion` reads it instead.
    pub fn is_of_first_release(&self) -> bool {
        self.2 == FormatVersion::FIRST
    }

    /// About what it takes once it is loaded.
    pub fn len_bytes(&self) -> u64 {
        self.1.end - self.1.start
    }

    /// Reads it from its start.
    pub fn reader(&self) -> impl Read + use<> {
        stretch(&self.0, self.1.clone())
    }
}

/// The format of the cell and the history, and where they are.
fn verified_parts(file: &Arc<dyn File>, which: Holding) -> io::Result<(FormatVersion, [Range<u64>; 2])> {
    // First, because a damaged length could make the cell allocate past the node's cap.
    verify(file, which)?;
    let (footer, provenance) = Footer::read(&**file, which)?;
    let (label_bytes, mut tag) = (label(which).len(), [0; FormatVersion::TAG_BYTES]);
    file.read_at(label_bytes as u64, &mut tag)?;
    let (format, _) = FormatVersion::untag(&tag).map_err(|_| io::Error::other("a checkpoint has a later format"))?;
    let (start, history_start, end) =
        ((label_bytes + format.tag().len()) as u64, u64::from_le_bytes(footer.history_start), provenance.start);
    if !(start..end).contains(&history_start) {
        return Err(damaged(&name(which)));
    }
    Ok((format, [start..history_start, history_start..end]))
}

/// What a checkpoint of a first cell says of its requests. Damage to the rest of `file` does not matter.
pub fn read_provenance(file: &dyn File, which: Holding) -> io::Result<Provenance> {
    let (footer, place) = Footer::read(file, which)?;
    let mut bytes = vec![0; (place.end - place.start) as usize];
    file.read_at(place.start, &mut bytes)?;
    let is_sound = provenance_checksum(which, &bytes) == footer.provenance_checksum;
    is_sound.then(|| FormatVersion::decode(&bytes).ok()).flatten().ok_or_else(|| damaged(&name(which)))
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
