//! Reading CSV, with a true line number for every row.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use anyhow::{Context, Result, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};
use roundhouse_client::Op;
use roundhouse_model::op_named;

use super::columns::Layout;
use super::input::{Field, Heading, Table};

/// Without a cap, a stray quote would read the rest of the file into memory.
const ROW_BYTES_MAX: u64 = 16 << 20;

/// How a CSV file is written.
#[derive(Clone, clap::Args)]
pub struct Dialect {
    /// What separates CSV's fields. [default: the commonest of , ; | and tab in the first line, or else spaces]
    #[arg(long, value_name = "CHARACTER", value_parser = one_byte)]
    delimiter: Option<u8>,
    /// Whether CSV's first line names its columns. [default: true if no field of it is a number]
    #[arg(long)]
    header: Option<bool>,
}

fn one_byte(text: &str) -> Result<u8> {
    let [byte] = text.as_bytes().try_into().ok().context("it is one ASCII character")?;
    Ok(byte)
}

pub struct CsvTable {
    reader: Reader<Feed>,
    heading: Heading,
    row: ByteRecord,
    /// Whether `row` is the first, which was read to see whether it is a header.
    is_read_ahead: bool,
    comment_lines: u64,
    has_short_rows: bool,
    /// Whether a run of spaces is one delimiter, as in a file whose columns are lined up. No field is then empty.
    is_aligned: bool,
}

/// The file and one more newline, so that only a row with an open quote is ended by the end of the input.
struct Feed {
    bytes: Box<dyn Read>,
    row_bytes: u64,
    has_ended: bool,
}

impl Read for Feed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.row_bytes > ROW_BYTES_MAX {
            return Err(io::Error::other("the row does not end"));
        }
        let count = self.bytes.read(buffer)?;
        self.row_bytes += count as u64;
        self.has_ended = count == 0;
        Ok(count)
    }
}

impl CsvTable {
    pub fn open(bytes: impl Read + 'static, dialect: &Dialect) -> Result<Self> {
        let (mut bytes, mut first_line, mut comment_lines) = (BufReader::new(bytes), Vec::new(), 0);
        // Published edge lists often open with comments. Further down, `#` is more likely a spreadsheet's `#N/A`.
        while bytes.by_ref().take(ROW_BYTES_MAX).read_until(b'\n', &mut first_line)? > 0
            && matches!(first_line.trim_ascii(), [] | [b'#' | b'%'] | [b'#' | b'%', b' ', ..])
        {
            first_line.clear();
            comment_lines += 1;
        }
        // Some lines of a binary file may pass for rows, and what is saved cannot be taken back.
        let is_text =
            |&byte: &u8| !byte.is_ascii_control() || byte.is_ascii_whitespace() || dialect.delimiter == Some(byte);
        ensure!(
            first_line.iter().all(is_text),
            "it is not CSV in UTF-8, gzipped CSV or Parquet; unpack or convert it, and pipe it to `load -`"
        );
        // It would pass for a header without rows.
        let start = first_line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&first_line).trim_ascii_start();
        ensure!(
            dialect.header.is_some() || !matches!(start, [b'{' | b'[', ..]),
            "it looks like JSON, and not CSV or Parquet. Convert it, as in: jq -r '[.src, .dst] | @csv' | roundhouse load -"
        );
        let delimiter = dialect.delimiter.unwrap_or_else(|| delimiter_of(&first_line));
        let bytes = Box::new(Cursor::new(first_line).chain(bytes).chain(&b"\n"[..]));
        let reader = ReaderBuilder::new()
            .delimiter(delimiter)
            // If it knew of CRLF, the reader would count each LF with the next row. Trimming removes the CR.
            .terminator(Terminator::Any(b'\n'))
            .has_headers(false)
            .flexible(true)
            .from_reader(Feed { bytes, row_bytes: 0, has_ended: false });
        let (heading, row, is_aligned) =
            (Heading::Bare(0), ByteRecord::new(), dialect.delimiter.is_none() && delimiter == b' ');
        let mut table =
            Self { reader, heading, row, is_read_ahead: false, comment_lines, has_short_rows: false, is_aligned };
        if table.advance()? {
            table.heading = heading_of(&table.row, dialect.header);
            table.is_read_ahead = !matches!(table.heading, Heading::Names(_));
        }
        Ok(table)
    }
}

/// A tie goes against the comma, since files with semicolons have those in their numbers.
fn delimiter_of(line: &[u8]) -> u8 {
    let unquoted = || line.trim_ascii().split(|&byte| byte == b'"').step_by(2).flatten();
    let count = |delimiter: &u8| unquoted().filter(|&byte| byte == delimiter).count();
    let commonest = b",|;\t".iter().copied().max_by_key(count).filter(|delimiter| count(delimiter) > 0);
    commonest.unwrap_or(if count(&b' ') > 0 { b' ' } else { b',' })
}

fn heading_of(first: &ByteRecord, has_header: Option<bool>) -> Heading {
    let fields: Vec<String> = first.iter().map(|field| String::from_utf8_lossy(field.trim_ascii()).into()).collect();
    let is_number = |field: &String| field.parse().is_ok_and(f64::is_finite);
    // `capacity` is an op, and also a likely name for a column.
    let is_update = op_named(fields[0].as_bytes()).is_ok_and(|op| op != Op::Capacity || fields.iter().any(is_number));
    if has_header.unwrap_or_else(|| !is_update && !fields.iter().any(is_number)) {
        Heading::Names(fields)
    } else if is_update {
        Heading::Updates
    } else {
        Heading::Bare(fields.len())
    }
}

impl Table for CsvTable {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn select(&mut self, layout: &Layout) -> Result<()> {
        self.has_short_rows = layout.has_short_rows();
        Ok(())
    }

    fn advance(&mut self) -> Result<bool> {
        while !std::mem::take(&mut self.is_read_ahead) {
            let line = self.comment_lines + self.reader.position().line();
            self.reader.get_mut().row_bytes = 0;
            if !self.reader.read_byte_record(&mut self.row).with_context(|| format!("line {line}"))? {
                return Ok(false);
            }
            ensure!(!self.reader.get_ref().has_ended, "{}: a quote is never closed", self.place());
            let is_filled = |field: &&[u8]| !field.trim_ascii().is_empty();
            if self.is_aligned && !self.row.iter().all(|field| is_filled(&field)) {
                self.row = self.row.iter().filter(is_filled).collect();
            }
            self.is_read_ahead = self.row.len() > 1 || self.row.iter().any(|field| is_filled(&field));
        }
        Ok(true)
    }

    fn check_width(&self) -> Result<()> {
        let (found, usual) = (self.row.len(), self.heading.width());
        ensure!(found == usual || found < usual && self.has_short_rows, "it should have {usual} fields, not {found}");
        Ok(())
    }

    fn field(&self, column: usize) -> Field<'_> {
        self.row.get(column).map(<[u8]>::trim_ascii).filter(|text| !text.is_empty()).map_or(Field::Missing, Field::Text)
    }

    /// Counts back from the row's end: the reader's own mark for its start is before any empty lines above it.
    fn place(&self) -> String {
        let inner_newlines = self.row.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
        let newlines = inner_newlines + u64::from(!self.reader.get_ref().has_ended);
        format!("line {}", self.comment_lines + self.reader.position().line() - newlines)
    }
}
