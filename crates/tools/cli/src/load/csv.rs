//! The rows of a text file, each with its true line number.

use anyhow::{Context, Result, ensure};
use roundhouse_model::Shape;

use super::directions::Arcs;
use super::first_line;
use super::formats::{Format, Opening};
use super::input::{Field, Heading, Place, Table};
use super::layout::Layout;
use super::lines::{Lines, ROW_BYTES_MAX};
use super::names::{Role, is_vertex};
use super::numbers::decimal;
use super::preamble::{self, is_no_row, is_numeric};
use super::record::{Delimiter, Record};

/// How a text file is written.
#[derive(Clone, clap::Args)]
pub struct Dialect {
    /// What separates CSV's fields. [default: the commonest of , ; | and tab in the first line, or else spaces]
    #[arg(long, value_name = "CHARACTER", value_parser = one_byte)]
    pub delimiter: Option<u8>,
    /// Whether CSV's first line names its columns. [default: true if no field of it is a number]
    #[arg(long)]
    pub header: Option<bool>,
    /// Whether quotes enclose fields, or are ordinary characters. [default: true, but rows within quotes are an error]
    #[arg(long)]
    quotes: Option<bool>,
    /// Takes the last line of a pipe even if no newline ends it.
    // It is for programs that write none. It is off because one that dies within a line leaves the same bytes. Turn it on if
    // you know that the text is whole. There is no gain to measure. See journal/bugs/ctrl-c-saves-half-a-line.md.
    #[arg(long)]
    pub no_final_newline: bool,
    /// Takes 1.000 for one. Without it, that is a bad row, since in many countries it is a thousand.
    // It is for numbers that were printed with three decimals. Turn it on if yours were. There is no gain to measure. See
    // journal/reading-users-files.md.
    #[arg(long)]
    pub decimal_point: bool,
    /// Takes text ids such as NULL, #N/A and 17.0 as they stand. Without it, they are bad rows unless they are in quotes. It also lets names that look alike be two vertices.
    // It is off because those are mostly what an export has left of a missing value or a number. Turn it on if they are names.
    // There is no gain to measure. See journal/bugs/load-loses-rows-of-names.md.
    #[arg(long)]
    pub verbatim_ids: bool,
    /// Whether the graph has text ids, with which any words may be a row.
    #[arg(skip)]
    pub has_text_ids: bool,
    /// Whether the graph has costs.
    #[arg(skip)]
    pub has_costs: bool,
    /// Whether the graph may have capacities.
    #[arg(skip)]
    pub has_sides: bool,
}

impl Dialect {
    pub fn delimiter_of(&self, line: &str) -> Delimiter {
        self.delimiter.map_or_else(|| Delimiter::of(line), Delimiter::Byte)
    }
}

fn one_byte(text: &str) -> Result<u8> {
    let [byte] = text.as_bytes().try_into().ok().context("it is one ASCII character")?;
    Ok(byte)
}

pub struct CsvTable {
    lines: Lines,
    line: Vec<u8>,
    opening: Option<Opening>,
    heading: Heading,
    row: Record,
    /// The line on which `row` begins.
    row_line: usize,
    row_count: u64,
    /// The outcome of reading the first row, which is done early so that it can be sampled.
    first: Option<Result<bool>>,
    /// Whether `row` reads as a comment too, as `# 5 dock,Acme` does.
    may_be_comment: bool,
    trusts_quotes: bool,
    trusts_ids: bool,
    may_be_matrix: bool,
    has_short_rows: bool,
    has_text_ids: bool,
    chosen: Vec<usize>,
    /// The columns that have a number in every row.
    ends: Vec<usize>,
}

impl CsvTable {
    pub fn open(mut lines: Lines, dialect: &Dialect) -> Result<Self> {
        let opening = Opening::read(&mut lines, dialect.has_costs)?;
        let (heading, delimiter) = match &opening {
            Some(opening) => (opening.heading(), opening.format.delimiter()),
            None => preamble::read(&mut lines, dialect)?,
        };
        let may_be_matrix = opening.is_none()
            && matches!(heading, Heading::Bare(_))
            && preamble::may_look_ahead(&lines, dialect)
            && first_line::may_be_matrix(&mut lines, delimiter);
        let mut table = Self {
            may_be_matrix,
            lines,
            line: Vec::new(),
            opening,
            heading,
            row: Record::new(delimiter, dialect.quotes != Some(false)),
            row_line: 0,
            row_count: 0,
            first: None,
            may_be_comment: false,
            trusts_quotes: dialect.quotes.is_some(),
            trusts_ids: dialect.verbatim_ids,
            has_short_rows: false,
            has_text_ids: dialect.has_text_ids,
            chosen: Vec::new(),
            ends: Vec::new(),
        };
        table.first = Some(table.read_row());
        Ok(table)
    }

    fn read_row(&mut self) -> Result<bool> {
        self.row.clear();
        while self.lines.take(&mut self.line)? {
            self.row_line = self.lines.number;
            // Each of several files that were joined may have a byte order mark.
            if self.line.starts_with("\u{feff}".as_bytes()) {
                self.line.drain(..3);
            }
            let is_edge = self.opening.as_ref().is_some_and(|opening| opening.format.is_edge(&self.line));
            if let Some(opening) = &self.opening {
                opening.format.rewrite(&mut self.line).with_context(|| self.place())?;
            }
            let is_like_a_comment = is_no_row(&self.line) && !is_edge && !self.is_row_with_a_note();
            if is_like_a_comment && !self.is_row_of_names() {
                self.lines.note_passed(&self.line);
                continue;
            }
            self.may_be_comment = is_like_a_comment && !preamble::begins_with_a_tag(&self.line);
            while !self.row.push(&self.line) {
                let goes_on = self.row.byte_count() <= ROW_BYTES_MAX && self.lines.take(&mut self.line)?;
                ensure!(goes_on, "{}: a quote is never closed", self.place());
            }
            let has_name = || self.has_text_ids && self.row.quoted(0).is_some_and(|name| !name.is_empty());
            if self.row.iter().any(|field| !field.trim_ascii().is_empty()) || has_name() {
                self.row_count += 1;
                return Ok(true);
            }
            self.lines.first_empty_row.get_or_insert(self.row_line);
            self.row.clear();
        }
        if let Some(count) = self.opening.as_ref().and_then(|opening| opening.row_count) {
            ensure!(count == self.row_count, "it announces {count} rows, and has {}", self.row_count);
        }
        Ok(false)
    }

    /// Whether a line that begins like a comment is a row whose first column is free text, as `# 5 is late,12,40` is.
    fn is_row_with_a_note(&self) -> bool {
        let has_numbers = || {
            let fields = self.row.delimiter.split(&String::from_utf8_lossy(&self.line));
            fields.len() == self.heading.width() && fields.iter().skip(1).filter(|field| is_numeric(field)).count() > 1
        };
        !self.line.is_empty() && self.row.delimiter != Delimiter::Spaces && !self.chosen.contains(&0) && has_numbers()
    }

    /// Whether a line that begins like a comment is a row whose first name does, as `#general,alice` is.
    fn is_row_of_names(&mut self) -> bool {
        let has_width = || self.row.delimiter.split(&String::from_utf8_lossy(&self.line)).len() == self.heading.width();
        let (is_tag, is_delimited) = (preamble::begins_with_a_tag(&self.line), self.row.delimiter != Delimiter::Spaces);
        // Until a row has shown numbers, this may be the one that shows names.
        let may_be_row = if self.has_text_ids {
            is_tag || is_delimited
        } else {
            is_tag
                && is_delimited
                && self.row_count == 0
                && !self.line.contains(&b' ')
                && !preamble::numbers_follow(&mut self.lines, self.row.delimiter)
        };
        may_be_row && !self.line.trim_ascii().is_empty() && has_width()
    }

    /// Whether a `line` above the rows would make an edge of names.
    fn may_be_row(&self, line: &str, layout: &Layout) -> bool {
        let (fields, is_bare) = (self.row.delimiter.split(line), matches!(self.heading, Heading::Bare(_)));
        let is_delimited = self.row.delimiter != Delimiter::Spaces;
        let fits = |at: usize| match Some(at) == layout.weight || Some(at) == layout.capacity {
            true => decimal(Field::Text(fields[at].as_bytes())).is_some(),
            false => !fields[at].is_empty(),
        };
        layout.has_text_ids
            && layout.op.is_none()
            && (!is_no_row(line.as_bytes())
                || is_bare && (is_delimited || preamble::begins_with_a_tag(line.as_bytes())))
            && fields.len() == self.heading.width()
            && layout.columns().all(fits)
    }

    /// Fails if several of the row's lines look like rows. Two stray quotes make one field of all the rows between them.
    fn ensure_one_row(&self) -> Result<()> {
        let delimiter = self.row.delimiter.byte();
        let text = Vec::from_iter(self.row.iter()).join(&delimiter);
        let is_row = |line: &&str| {
            let fields = Vec::from_iter(line.split(char::from(delimiter)));
            // Text before the ends may have delimiters of its own.
            let surplus = if self.ends.contains(&0) { 0 } else { fields.len().saturating_sub(self.heading.width()) };
            let has_ends =
                |shift: usize| self.ends.iter().all(|end| fields.get(end + shift).is_some_and(|it| is_numeric(it)));
            has_ends(0) || has_ends(surplus) || self.has_text_ids && fields.len() >= self.heading.width()
        };
        ensure!(
            String::from_utf8_lossy(&text).lines().filter(is_row).count() <= 1,
            "{}: a quote is closed only in line {}, and the lines within it look like rows. \
             Add --quotes false if they are, or --quotes true if they are one field",
            self.place(),
            self.lines.number
        );
        Ok(())
    }
}

impl Table for CsvTable {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn sample(&self, column: usize) -> Option<String> {
        Some(String::from_utf8_lossy(self.row.get(column).unwrap_or_default()).into()).filter(|_| self.row_count > 0)
    }

    fn may_be_matrix(&self) -> bool {
        self.may_be_matrix
    }

    fn may_lack_header(&self) -> bool {
        let is_telling = |at| {
            let is_over_a_number = self.sample(at).is_some_and(|it| is_numeric(&it));
            // A column of text ids may have numbers among its names.
            self.heading.role(at) != Role::Other
                || is_over_a_number && (!self.has_text_ids || at > 1 || is_vertex(&self.heading.name(at)))
        };
        matches!(&self.heading, Heading::Names(names) if !(0..names.len()).any(is_telling))
    }

    fn select(&mut self, layout: &Layout) -> Result<()> {
        let format = self.opening.as_ref().map(|opening| opening.format);
        ensure!(
            layout.is_undirected() || format != Some(Format::MatrixMarket { is_symmetric: true }),
            "a symmetric matrix lists only half of the edges of a matching or a directed graph: write it as a general one, or choose another --graph"
        );
        ensure!(
            layout.shape != Shape::Directed || format != Some(Format::Dimacs) || self.arcs().is_some(),
            "DIMACS's edges go both ways, and each is listed once: load them into a graph without --directed"
        );
        self.has_short_rows = layout.op.is_some();
        self.has_text_ids = layout.has_text_ids;
        self.chosen = layout.columns().collect();
        self.ends = [layout.src].into_iter().chain(layout.dst.filter(|_| !self.has_short_rows)).collect();
        preamble::ensure_none_passed(&self.lines, |line| self.may_be_row(line, layout))
    }

    fn advance(&mut self) -> Result<bool> {
        let has_row = self.first.take().unwrap_or_else(|| self.read_row())?;
        if has_row && self.lines.number > self.row_line && !self.trusts_quotes {
            self.ensure_one_row()?;
        }
        Ok(has_row)
    }

    fn check_width(&self) -> Result<()> {
        ensure!(
            !self.may_be_comment,
            "it may be a comment or a row: put its first field in quotes, or leave it out with --skip-bad-rows"
        );
        ensure!(
            !self.has_text_ids || !self.ends.iter().any(|&end| self.row.goes_on_after_quotes(end)),
            "an id goes on after its closing quote. If the quotes belong to it, add --quotes false"
        );
        // That is the API's only line with five fields.
        let is_decline = matches!(self.heading, Heading::Updates) && self.row.get(0) == Some(&b"decline"[..]);
        let (found, usual) = (self.row.iter().len(), self.heading.width() + usize::from(is_decline));
        // If the last column may be empty, so may the field that a stray delimiter has pushed out of it.
        let is_padded = || {
            self.chosen.contains(&(usual - 1)) && self.row.iter().skip(usual).all(|field| field.trim_ascii().is_empty())
        };
        let fits = found == usual || if found < usual { self.has_short_rows } else { is_padded() };
        ensure!(fits, "it should have {usual} fields, not {found}");
        Ok(())
    }

    fn field(&self, column: usize) -> Option<Field<'_>> {
        self.row.get(column).map(|text| if text.is_empty() { Field::Missing } else { Field::Text(text) })
    }

    fn quoted(&self, column: usize) -> Option<Field<'_>> {
        let quoted = self.row.quoted(column).filter(|text| !text.is_empty()).map(Field::Text);
        quoted.or_else(|| self.field(column).filter(|_| self.trusts_ids))
    }

    fn is_marked_as_names(&self) -> bool {
        !self.lines.has_skipped_quote
            && matches!(self.heading, Heading::Names(_))
            && self.ends.iter().any(|&end| self.row.quoted(end).is_some())
    }

    fn begins_like_a_comment(&self) -> bool {
        self.opening.is_none() && self.quoted(0).is_none() && matches!(self.row.get(0), Some([b'#' | b'%', ..]))
    }

    fn vertex_count(&self) -> Option<u64> {
        self.opening.as_ref()?.vertex_count
    }

    fn arcs(&self) -> Option<Arcs> {
        self.opening.as_ref()?.arcs()
    }

    fn is_graph_format(&self) -> bool {
        self.opening.is_some()
    }

    fn has_semicolons(&self) -> bool {
        self.row.delimiter == Delimiter::Byte(b';')
    }

    fn first_empty_row(&self) -> Option<Place> {
        self.lines.first_empty_row.map(|number| Place("line", number as u64))
    }

    fn passed_over(&self) -> Option<String> {
        let ((number, first), count) = (self.lines.passed.first()?, self.lines.passed_count);
        let first = Field::Text(first.as_bytes());
        Some(format!("Lines taken for titles or comments: {count}. The first is line {number}, {first}."))
    }

    fn place(&self) -> Place {
        Place("line", self.row_line as u64)
    }
}
