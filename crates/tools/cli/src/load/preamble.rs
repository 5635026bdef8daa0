//! What comes before the rows of a text file: comments, titles and the header.

use anyhow::{Result, bail, ensure};
use roundhouse_client::Op;

use super::csv::Dialect;
use super::first_line::{self, Capacities};
use super::input::{Field, Heading};
use super::lines::{Lines, is_empty_cells};
use super::names::{
    Role, are_vertices, is_a_label, is_a_proper_name, is_a_tally, is_an_amount, is_detail, is_vertex,
    looks_like_a_state, op_spelt,
};
use super::numbers::decimal;
use super::record::Delimiter;

/// How far down a header is looked for, after the comments.
const TITLE_LINES_MAX: usize = 20;

/// Whether a line is empty or a comment. A spreadsheet's `#N/A,4` is a row, and so are `#12,40` and `#urgent,12,40`.
pub fn is_no_row(line: &[u8]) -> bool {
    match line.trim_ascii() {
        [] | [b'`', b'`', b'`', ..] | [b'#' | b'%'] | [b'#' | b'%', b' ', ..] => true,
        [b'#' | b'%', rest @ ..] => {
            let rest = String::from_utf8_lossy(rest);
            let first = rest.split([',', ';', '|', '\t', ' ']).next().unwrap_or_default();
            let is_value = first == "N/A" || first.ends_with(['!', '?']) || is_numeric(first);
            !is_value && !rest.split([',', ';', '|', '\t']).any(is_numeric)
        }
        _ => false,
    }
}

/// Whether a line's first word is like `#rust` or `##ing`, and so may be a name.
pub fn begins_with_a_tag(line: &[u8]) -> bool {
    let line = line.trim_ascii_start();
    line.iter().position(|byte| !b"#%".contains(byte)).is_some_and(|at| at > 0 && line[at] != b' ')
}

/// Whether a field is a number in some spelling, such as `1 000` or `$5`, and so no column's name.
pub fn is_numeric(field: &str) -> bool {
    field.contains(|c: char| c.is_ascii_digit())
        && (!field.contains(char::is_alphabetic) || field.parse::<f64>().is_ok())
}

/// Takes all lines before the first row, and says what they and that row tell of the columns.
pub fn read(lines: &mut Lines, dialect: &Dialect) -> Result<(Heading, Delimiter)> {
    let mut comment = String::new();
    let is_above = |line: &String| is_no_row(line.as_bytes()) || is_empty_cells(line.as_bytes());
    while let Some(line) = lines.peek(0)?.filter(is_above) {
        comment = if is_empty_cells(line.as_bytes()) { comment } else { line };
        lines.pass_over()?;
    }
    let Some(first) = lines.peek(0)? else {
        let is_row = |line: &str| {
            begins_with_a_tag(line.as_bytes())
                && (dialect.has_text_ids || !line.contains(' '))
                && (2..=3).contains(&dialect.delimiter_of(line).split(line).len())
        };
        return ensure_none_passed(lines, is_row).map(|()| (Heading::Bare(0), Delimiter::Spaces));
    };
    ensure_text(&first, dialect)?;
    if dialect.header != Some(false) {
        (0..title_lines(lines, dialect)?).try_for_each(|_| lines.pass_over())?;
    }
    let line = lines.peek(0)?.unwrap_or_default();
    let delimiter = dialect.delimiter_of(&line);
    let fields = delimiter.split(&line);
    ensure!(!fields.is_empty(), "line {}: a quote is not closed within the file's first row", lines.number + 1);
    if dialect.delimiter.is_none() {
        first_line::ensure_one_delimiter(lines.number + 1, &line)?;
    }
    // pandas writes no comments.
    if dialect.header.is_none() && comment.is_empty() {
        first_line::ensure_no_labels(lines.number + 1, &fields)?;
    }
    if dialect.header.is_none() && is_header(&fields) {
        first_line::ensure_names(lines.number + 1, &fields)?;
    }
    if dialect.header.is_none() {
        first_line::ensure_no_counts(lines, &fields, delimiter, may_look_ahead(lines, dialect))?;
    }
    if dialect.header == Some(true) && first_line::are_counts(lines, &fields, delimiter) {
        lines.skip(1)?;
        let mut rest = dialect.clone();
        rest.header = Some(false);
        return read(lines, &rest);
    }
    let heading = if dialect.header.unwrap_or_else(|| is_header(&fields)) {
        lines.skip(1)?;
        Heading::Names(fields)
    } else if is_update(&fields) {
        Heading::Updates
    } else {
        let capacities = match dialect.has_sides {
            true if !comment.is_empty() && may_look_ahead(lines, dialect) => Capacities::in_rows(lines, delimiter),
            true => Capacities::Possible,
            false => Capacities::Impossible,
        };
        let names = header_in(&comment, &line, delimiter, capacities)
            .filter(|names| names.len() == fields.len() && dialect.header.is_none());
        names.map_or(Heading::Bare(fields.len()), Heading::Names)
    };
    Ok((heading, delimiter))
}

/// Fails if a line that was passed over `is_row`.
pub fn ensure_none_passed(lines: &Lines, is_row: impl Fn(&str) -> bool) -> Result<()> {
    match lines.passed.iter().find(|(_, line)| is_row(line)) {
        Some((number, line)) if is_no_row(line.as_bytes()) => {
            bail!("line {number} may be a comment or a row: put its first field in quotes, or remove it")
        }
        Some((number, _)) => bail!("line {number} may be a title or a row: remove it, or add --header false"),
        None => Ok(()),
    }
}

/// Whether the next line, after any comments, is a row of numbers.
pub fn numbers_follow(lines: &mut Lines, delimiter: Delimiter) -> bool {
    let next = (0..TITLE_LINES_MAX).map_while(|at| lines.look_ahead(at)).find(|line| !is_no_row(line.as_bytes()));
    next.is_some_and(|line| !begins_with_a_tag(line.as_bytes()) && is_row(&delimiter.split(&line), delimiter))
}

/// Whether later rows may be asked what the first one is. A pipe's first row must not wait for them.
pub fn may_look_ahead(lines: &Lines, dialect: &Dialect) -> bool {
    dialect.header.is_none() && !lines.may_be_cut && !dialect.no_final_newline
}

fn ensure_text(first_line: &str, dialect: &Dialect) -> Result<()> {
    // Some lines of a binary file may pass for rows, and what is saved cannot be taken back.
    let is_text = |byte: u8| !byte.is_ascii_control() || byte.is_ascii_whitespace() || dialect.delimiter == Some(byte);
    ensure!(
        first_line.bytes().all(is_text),
        "it is not CSV in UTF-8 (or UTF-16 with a byte order mark), gzipped CSV or Parquet; \
         unpack or convert it, and pipe it to `load -`"
    );
    // It would pass for a header without rows.
    ensure!(
        dialect.header.is_some() || !first_line.trim_start().starts_with(['{', '[']),
        "it looks like JSON, and not CSV or Parquet. Convert it, as in: jq -r '[.src, .dst] | @csv' | roundhouse load -"
    );
    ensure!(
        !["<?xml", "<graphml", "graph [", "*vertices"].iter().any(|start| first_line.to_lowercase().starts_with(start)),
        "it looks like GraphML, GML or Pajek. Read it with NetworkX, and give the graph to Python's insert"
    );
    Ok(())
}

/// How many lines stand above the header, such as a title, a date or Excel's `sep=;`.
///
/// The header is the first line that names the ends, or else the last before the rows if only single cells are above it.
/// Otherwise the bad row in `a,b` `x,y` `1,2` would pass for the header.
fn title_lines(lines: &mut Lines, dialect: &Dialect) -> Result<usize> {
    let (mut above, mut count) = (Vec::<String>::new(), 0);
    while above.len() < TITLE_LINES_MAX
        && let Some(line) = lines.peek(above.len())?
    {
        let delimiter = dialect.delimiter_of(&line);
        let fields = if is_no_row(line.as_bytes()) { Vec::new() } else { delimiter.split(&line) };
        let is_title = |line: &String| {
            is_no_row(line.as_bytes())
                || matches!(&delimiter.split(line)[..], [first, rest @ ..] if !is_numeric(first) && filled(rest) == 0)
        };
        if is_update(&fields) || is_row(&fields, delimiter) {
            let has_no_header = dialect.header.is_none() && above.iter().all(is_title);
            return Ok(if has_no_header { above.len() } else { count });
        }
        // The rows of a pipe must not wait for a better header.
        if dialect.has_text_ids && (lines.may_be_cut || dialect.no_final_newline) && above.iter().all(is_title) {
            let is_weighted =
                matches!(&fields[..], [_, _, weight] if decimal(Field::Text(weight.as_bytes())).is_some());
            let is_unweighted = delimiter != Delimiter::Spaces && fields.len() == 2 && filled(&fields) == 2;
            if is_weighted || is_unweighted || fields.iter().filter(|name| is_vertex(name)).count() > 1 {
                return Ok(above.len());
            }
        }
        if is_header(&fields) && filled(&fields) > 1 {
            if names_the_columns(&fields) && (delimiter != Delimiter::Spaces || Role::of(&fields[0]) != Role::Other) {
                return Ok(above.len());
            }
            if above.iter().all(is_title) {
                count = above.len();
                // With text ids, the next line is a row if it has this one's width, whatever its words are.
                let is_like_it = |next: String| {
                    let next = delimiter.split(&next);
                    next.len() == fields.len() && filled(&next) <= filled(&fields)
                };
                if dialect.has_text_ids
                    && filled(&fields) == fields.len()
                    && lines.look_ahead(count + 1).is_some_and(is_like_it)
                {
                    return Ok(count);
                }
            }
        }
        above.push(line);
    }
    Ok(count)
}

/// A title may have numbers among its words, as `Exported 2024-05-01 10:30` has.
fn is_row(fields: &[String], delimiter: Delimiter) -> bool {
    fields.iter().filter(|field| is_numeric(field)).count() > 1
        && (delimiter != Delimiter::Spaces || is_numeric(&fields[0]))
}

fn filled(fields: &[String]) -> usize {
    fields.iter().filter(|field| !field.is_empty()).count()
}

fn is_header(fields: &[String]) -> bool {
    !is_update(fields) && !fields.iter().any(|field| is_numeric(field))
}

/// `capacity` is an op, and also a likely name for a column. So an update has a number too, or its op is spelt as in the API.
fn is_update(fields: &[String]) -> bool {
    let Some((first, Ok(op))) = fields.first().map(|first| (first, op_spelt(first.as_bytes()))) else { return false };
    fields.iter().any(|field| is_numeric(field)) || op != Op::Capacity && !first.contains(char::is_uppercase)
}

fn names_the_columns(names: &[String]) -> bool {
    let has = |role| names.iter().any(|name| Role::of(name) == role);
    has(Role::Src) && has(Role::Dst) || has(Role::Capacity) && filled(names) == 2 && (has(Role::Dst) || has(Role::Src))
}

/// The header that NumPy and SNAP write as a comment, or one whose first column is called `#`.
fn header_in(comment: &str, first_row: &str, delimiter: Delimiter, capacities: Capacities) -> Option<Vec<String>> {
    let names = delimiter.split(comment.trim_start().trim_start_matches(['#', '%']));
    // Between spaces, a word such as `price` is more likely prose.
    let tells = |role| role == Role::Capacity || role != Role::Other && delimiter != Delimiter::Spaces;
    let are_words = names.len() > 1 && names.iter().all(|name| !name.contains(' ') && !is_numeric(name));
    // A header is spaced like its rows, and `Berlin, Germany` over `1,2` is not.
    let is_prose = comment.contains(", ") && !first_row.contains(", ");
    let may_be_header = match (delimiter, &names[..]) {
        (_, [first, _]) if are_words && capacities == Capacities::Likely && !is_a_label(first) => true,
        (Delimiter::Spaces, [first, second]) if is_a_tally(first, second) => false,
        // A note names its source, as `source,OSM` does.
        (Delimiter::Byte(_), [first, second])
            if are_words && !is_prose && Role::of(first) == Role::Src && !is_a_proper_name(second) =>
        {
            true
        }
        (_, [first, second])
            if is_a_label(first) && !is_an_amount(second) && !is_vertex(second) && Role::of(second) == Role::Other =>
        {
            return None;
        }
        // No prose has a tab between its words.
        (Delimiter::Spaces, [first, second]) => {
            let is_a_name = is_an_amount(second) || is_vertex(second) || Role::of(second) != Role::Other;
            are_words
                && is_vertex(first)
                && !is_a_label(first)
                && (is_a_name || comment.contains(&format!("{first}\t")))
        }
        (Delimiter::Spaces, [src, dst, last]) => {
            are_words && are_vertices(&[src.clone(), dst.clone()]) && (is_detail(last) || looks_like_a_state(last, ""))
        }
        (Delimiter::Spaces, _) => false,
        _ => {
            let is_known = |name: &String| !name.contains(' ') && (is_vertex(name) || is_detail(name));
            are_words
                && names.len() == 2
                && (capacities != Capacities::Impossible || is_an_amount(&names[1]) || is_an_amount(&names[0]))
                && !names.iter().all(|name| is_a_proper_name(name))
                && (!is_prose && !begins_with_a_tag(comment.as_bytes()) || is_prose && is_an_amount(&names[1]))
                || names.iter().any(is_known) && (are_words || !is_prose)
        }
    };
    (names_the_columns(&names) || may_be_header || names.iter().any(|name| tells(Role::of(name)))).then_some(names)
}
