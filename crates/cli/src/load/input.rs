//! What a file of any format looks like to a load.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};

use super::columns::Layout;
use super::csv::{CsvTable, Dialect};
use super::parquet::ParquetTable;

const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const PARQUET_MAGIC: &[u8] = b"PAR1";
/// How long a pipe's last line is held back, if it has no newline.
const SIGNAL_WAIT: Duration = Duration::from_secs(2);

/// Rows, read one at a time.
pub trait Table {
    fn heading(&self) -> &Heading;
    /// Says which columns will be asked for. It is called once, before the first row.
    fn select(&mut self, layout: &Layout) -> Result<()>;
    /// Moves to the next row, if there is one.
    fn advance(&mut self) -> Result<bool>;
    /// Fails if the row has too many or too few fields.
    fn check_width(&self) -> Result<()>;
    fn field(&self, column: usize) -> Field<'_>;
    /// Where a person finds the row.
    fn place(&self) -> String;
}

/// What a file says about its columns.
pub enum Heading {
    Names(Vec<String>),
    /// There are this many, without names.
    Bare(usize),
    /// The lines are those of the HTTP API: `op,src[,dst[,weight]]`.
    Updates,
}

impl Heading {
    pub fn width(&self) -> usize {
        match self {
            Self::Names(names) => names.len(),
            Self::Bare(width) => *width,
            Self::Updates => 4,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.width() == 0
    }
}

/// One value in a row.
#[derive(Clone, Copy)]
pub enum Field<'a> {
    Missing,
    Text(&'a [u8]),
    Integer(i128),
    Real(f64),
}

/// Opens a file, or standard input for `-`. `progress` follows the reading, if the file's length is known.
pub fn open(path: &Path, dialect: &Dialect, progress: &ProgressBar) -> Result<Box<dyn Table>> {
    let mut file =
        if path == Path::new("-") { io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(path)? };
    let metadata = file.metadata()?;
    if metadata.is_file() {
        progress.set_length(metadata.len());
        progress.set_style(ProgressStyle::with_template("{wide_bar} {percent:>3}%  {msg}, {eta} to go")?);
    }
    let mut magic = Vec::new();
    file.by_ref().take(PARQUET_MAGIC.len() as u64).read_to_end(&mut magic)?;
    if magic == PARQUET_MAGIC {
        // Its index is at its end.
        return Ok(Box::new(ParquetTable::open(rewound(file, &magic)?, progress.clone())?));
    }
    if magic.starts_with(GZIP_MAGIC) {
        // Its checksum is at its end. Up to there, damage may yield rows that look right.
        let mut file = rewound(file, &magic)?;
        let start = file.stream_position()?;
        io::copy(&mut MultiGzDecoder::new(&file), &mut io::sink()).context("it is damaged or cut off")?;
        file.seek(SeekFrom::Start(start))?;
        return Ok(Box::new(CsvTable::open(MultiGzDecoder::new(progress.wrap_read(file)), dialect)?));
    }
    let bytes = progress.wrap_read(Cursor::new(magic).chain(file));
    Ok(if metadata.is_file() {
        Box::new(CsvTable::open(bytes, dialect)?)
    } else {
        Box::new(CsvTable::open(Pipe { bytes, is_within_line: false, progress: progress.clone() }, dialect)?)
    })
}

/// `file` as it was before `magic` was read from it. A pipe cannot go back, so it is copied.
fn rewound(mut file: File, magic: &[u8]) -> Result<File> {
    if file.metadata()?.is_file() {
        file.seek_relative(-(magic.len() as i64))?;
        return Ok(file);
    }
    let mut copy = tempfile::tempfile().context("cannot make a temporary file")?;
    io::copy(&mut magic.chain(file), &mut copy).context("cannot copy it to a temporary file")?;
    copy.rewind()?;
    Ok(copy)
}

/// Text from another program, whose end comes late if it is within a line.
///
/// Ctrl-C kills that program too, which leaves half a line. The end of the pipe may get here before the signal, all the more
/// if `sudo` or `docker` passes that on, and `7,12` would be saved for `7,1234`.
struct Pipe<R> {
    bytes: R,
    is_within_line: bool,
    progress: ProgressBar,
}

impl<R: Read> Read for Pipe<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        if count == 0 && self.is_within_line {
            let doubt = "the last line has no newline: if the program that wrote it was cut off, it is half a row";
            self.progress.suspend(|| remark!("{doubt}"));
            std::thread::sleep(SIGNAL_WAIT);
        }
        self.is_within_line = buffer[..count].last().is_some_and(|&byte| byte != b'\n');
        Ok(count)
    }
}
