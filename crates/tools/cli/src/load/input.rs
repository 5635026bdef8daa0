//! What a file of any format looks like to a load.

use std::fmt;
use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, bail};
use flate2::read::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};
use roundhouse_model::Decimal;

use super::csv::{CsvTable, Dialect};
use super::directions::Arcs;
use super::layout::Layout;
use super::lines::Lines;
use super::names::Role;
use super::parquet::ParquetTable;

const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const ZIP_MAGIC: &[u8] = b"PK\x03\x04";
const PARQUET_MAGIC: &[u8] = b"PAR1";
/// How much of a bad field an error shows.
const QUOTE_BYTES_MAX: usize = 40;

/// Rows, read one at a time.
pub trait Table {
    fn heading(&self) -> &Heading;
    /// The first row's value as text, unless there is no row, or the column has neither text nor numbers.
    fn sample(&self, column: usize) -> Option<String>;
    /// Whether it has the form of a dense matrix, as well as that of a list of edges.
    fn may_be_matrix(&self) -> bool {
        false
    }
    /// Whether it is read as a matrix, in which a cell without a weight stands for no edge.
    fn is_matrix(&self) -> bool {
        false
    }
    /// Whether its header would pass for a row of texts, since no name says what a column holds.
    fn may_lack_header(&self) -> bool {
        false
    }
    /// Whether a column was the index of a table of pandas, and so came before those that it is stored after.
    fn is_index(&self, _column: usize) -> bool {
        false
    }
    /// Says which columns will be asked for. It is called once, before the first row.
    fn select(&mut self, layout: &Layout) -> Result<()>;
    /// Moves to the next row, if there is one.
    fn advance(&mut self) -> Result<bool>;
    /// Fails if the row has too many or too few fields.
    fn check_width(&self) -> Result<()>;
    /// The value in this column, unless the row ends before it.
    fn field(&self, column: usize) -> Option<Field<'_>>;
    /// The value in this column if it is marked as text, and so is meant as it stands.
    fn quoted(&self, column: usize) -> Option<Field<'_>> {
        self.field(column)
    }
    /// Whether the row has an end in quotes, though the header needs none.
    fn is_marked_as_names(&self) -> bool {
        false
    }

    /// Whether the row begins with `#` or `%`, and nothing says that this belongs to a name.
    fn begins_like_a_comment(&self) -> bool {
        false
    }

    /// The first row so far that was passed over as all its cells are empty.
    fn first_empty_row(&self) -> Option<Place> {
        None
    }

    /// How many vertices its format announces.
    fn vertex_count(&self) -> Option<u64> {
        None
    }

    /// Whether its format says that each row goes one way, and how.
    fn arcs(&self) -> Option<Arcs> {
        None
    }

    /// Whether it has a format that only programs write, with no second header and no point between thousands.
    fn is_graph_format(&self) -> bool {
        false
    }
    /// Whether semicolons separate its fields, as they do where a point stands between thousands.
    fn has_semicolons(&self) -> bool {
        false
    }
    /// What to say of the lines that were no rows, if there were any.
    fn passed_over(&self) -> Option<String> {
        None
    }
    /// Where a person finds the row.
    fn place(&self) -> Place;
}

/// Such as line 7.
pub struct Place(pub &'static str, pub u64);

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.0, self.1)
    }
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

    /// What a message calls a column.
    pub fn name(&self, column: usize) -> String {
        if let Self::Names(names) = self { format!("`{}`", names[column]) } else { format!("column {}", column + 1) }
    }

    pub fn role(&self, column: usize) -> Role {
        if let Self::Names(names) = self { Role::of(&names[column]) } else { Role::Other }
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
    Decimal(Decimal),
}

impl fmt::Display for Field<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => write!(f, "missing"),
            Self::Text(text) => match str::from_utf8(text).ok().filter(|text| !text.is_ascii()) {
                Some(text) => write!(f, "`{}`", text[..text.floor_char_boundary(QUOTE_BYTES_MAX)].escape_debug()),
                None => write!(f, "`{}`", text[..text.len().min(QUOTE_BYTES_MAX)].escape_ascii()),
            },
            Self::Integer(integer) => write!(f, "{integer}"),
            Self::Decimal(number) => write!(f, "`{number}`"),
            Self::Real(real) => write!(f, "{real:?}"),
        }
    }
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
    if magic == ZIP_MAGIC {
        let text = unzipped(rewound(file, &magic)?)
            .context("it is not CSV, and no zip of one such file or of a transit feed")?;
        return Ok(Box::new(CsvTable::open(Lines::new(text, false), dialect)?));
    }
    // In `dies | gzip | load -`, the half line is packed soundly.
    let may_be_cut = !metadata.is_file() && !dialect.no_final_newline;
    if magic.starts_with(GZIP_MAGIC) {
        // Its checksum is at its end. Up to there, damage may yield rows that look right.
        let mut file = rewound(file, &magic)?;
        let start = file.stream_position()?;
        io::copy(&mut MultiGzDecoder::new(&file), &mut io::sink()).context("it is damaged or cut off")?;
        file.seek(SeekFrom::Start(start))?;
        return Ok(Box::new(CsvTable::open(
            Lines::new(MultiGzDecoder::new(progress.wrap_read(file)), may_be_cut),
            dialect,
        )?));
    }
    let bytes = progress.wrap_read(Cursor::new(magic).chain(file));
    Ok(Box::new(CsvTable::open(Lines::new(bytes, may_be_cut), dialect)?))
}

/// A copy of an archive's only file, or of a transit feed's timetable. Its checksum has then been checked.
fn unzipped(file: File) -> Result<File> {
    let mut archive = zip::ZipArchive::new(file)?;
    let files = || archive.file_names().filter(|name| !name.ends_with('/') && !name.starts_with("__MACOSX/"));
    let is_single = files().count() == 1;
    let is_wanted = |name: &&str| is_single || name.rsplit('/').next() == Some(super::timetable::FILE_NAME);
    let names = Vec::from_iter(files().filter(is_wanted).map(String::from));
    let [name] = &names[..] else { bail!("unpack it, and choose a file") };
    let mut copy = tempfile::tempfile().context("cannot make a temporary file")?;
    io::copy(&mut archive.by_name(name)?, &mut copy)?;
    copy.rewind()?;
    Ok(copy)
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
