//! A cell and its history, between two jobs, in one file.
//!
//! The file is a label, the cell, the history, where the history starts, and a CRC-32 of all that. It has the history as
//! well as the cell so that old results stay readable without keeping the log back to the oldest of them. Every copy of a
//! cell writes the same bytes, so a checkpoint can be fetched from any node that has it.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use roundhouse_host::{Disk, File, FileReader, FileWriter};
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Cell, Measure};

use crate::{History, Results, damaged};

const FORMAT: &str = "roundhouse checkpoint 3";
const SUFFIX: &str = ".checkpoint";
const BUFFER_BYTES: usize = 96 << 10;
pub(crate) const CHECKSUM_BYTES: u64 = 4;
const OFFSET_BYTES: u64 = 8;

/// The name of a checkpoint's file.
pub fn name(which: Holding) -> String {
    format!("{}-{}-{}{SUFFIX}", which.measure, which.cell, which.batch)
}

/// Which checkpoint a file's name stands for, if any.
pub fn parse_name(name: &str) -> Option<Holding> {
    let (measure, rest) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    let (cell, batch) = rest.split_once('-')?;
    let (measure, cell) = (MeasureId(measure.parse().ok()?), CellId(cell.parse().ok()?));
    Some(Holding { measure, cell, batch: Batch(batch.parse().ok()?) })
}

/// A checkpoint that has its cell, and still lacks its history.
///
/// The history's results never change, so the cell can go on to its next job while they are written.
pub struct Draft {
    out: Summing<FileWriter>,
    results: Results,
}

impl Draft {
    /// Begins a checkpoint in an empty file.
    pub fn begin(file: Arc<dyn File>, which: Holding, cell: &dyn Cell, history: &History) -> io::Result<Self> {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, Summing::new(FileWriter(file)));
        out.write_all(label(which).as_bytes())?;
        cell.save(&mut out)?;
        Ok(Self { out: out.into_inner()?, results: history.results() })
    }

    /// About how long the finished file will be.
    pub fn expected_bytes(&self) -> u64 {
        self.out.len_bytes + self.results.len_bytes()
    }

    /// Writes the rest, and returns the file, which is not synced.
    pub fn finish(self) -> io::Result<Arc<dyn File>> {
        let history_start = self.out.len_bytes;
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, self.out);
        self.results.save(&mut out)?;
        out.write_all(&history_start.to_le_bytes())?;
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
    // First, because a damaged length could make the cell allocate past the node's cap.
    verify(file, which)?;
    let (start, end) = (label(which).len() as u64, file.len_bytes()? - CHECKSUM_BYTES - OFFSET_BYTES);
    let mut history_start = [0; OFFSET_BYTES as usize];
    file.read_at(end, &mut history_start)?;
    let history_start = u64::from_le_bytes(history_start);
    if !(start..end).contains(&history_start) {
        return Err(damaged(&name(which)));
    }
    let history = History::load(disk, which.batch, &mut stretch(file, history_start..end))?;
    Ok((measure.load_cell(which.cell, &mut stretch(file, start..history_start))?, history))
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
