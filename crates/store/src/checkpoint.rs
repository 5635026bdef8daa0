//! A cell and its history, between two jobs, in one file.
//!
//! The file is a label, the history, the cell, and a CRC-32 of all that. It has the history as well as the cell so that
//! old results stay readable without keeping the log back to the oldest of them. Every copy of a cell writes the same
//! bytes, so a checkpoint can be fetched from any node that has it.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use roundhouse_host::{Disk, File, FileReader, FileWriter};
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Cell, Measure};

use crate::{History, damaged};

const FORMAT: &str = "roundhouse checkpoint 1";
const SUFFIX: &str = ".checkpoint";
const BUFFER_BYTES: usize = 96 << 10;
const CHECKSUM_BYTES: u64 = 4;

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

/// Writes a checkpoint into an empty file, without syncing it.
pub fn write(file: &Arc<dyn File>, which: Holding, cell: &dyn Cell, history: &History) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(BUFFER_BYTES, Summing::new(FileWriter(file.clone())));
    out.write_all(label(which).as_bytes())?;
    history.save(&mut out)?;
    cell.save(&mut out)?;
    file.append(&out.into_inner()?.sum.finalize().to_le_bytes())
}

/// Checks that `file` is that checkpoint, whole and undamaged.
pub fn verify(file: &Arc<dyn File>, which: Holding) -> io::Result<()> {
    let mut contents = open(file, which)?;
    let mut summing = Summing::new(io::sink());
    summing.write_all(label(which).as_bytes())?;
    io::copy(&mut contents, &mut summing)?;
    let mut expected = [0; CHECKSUM_BYTES as usize];
    file.read_at(contents.get_ref().unread.end, &mut expected)?;
    if summing.sum.finalize().to_le_bytes() == expected { Ok(()) } else { Err(damaged(&name(which))) }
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
    let mut contents = open(file, which)?;
    let history = History::load(disk, which.batch, &mut contents)?;
    Ok((measure.load_cell(which.cell, &mut contents)?, history))
}

fn label(which: Holding) -> String {
    format!("{FORMAT} {}\n", name(which))
}

/// What lies between the label and the checksum.
fn open(file: &Arc<dyn File>, which: Holding) -> io::Result<BufReader<FileReader>> {
    let unread = 0..file.len_bytes()?.saturating_sub(CHECKSUM_BYTES);
    let mut contents = BufReader::with_capacity(BUFFER_BYTES, FileReader { file: file.clone(), unread });
    let expected = label(which);
    let mut found = Vec::new();
    contents.by_ref().take(expected.len() as u64).read_to_end(&mut found)?;
    if found == expected.as_bytes() { Ok(contents) } else { Err(damaged(&name(which))) }
}

struct Summing<W> {
    out: W,
    sum: crc32fast::Hasher,
}

impl<W> Summing<W> {
    fn new(out: W) -> Self {
        Self { out, sum: crc32fast::Hasher::new() }
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|&count| self.sum.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
