//! First lines that have two readings: the labels that pandas gives to columns, the counts of vertices and edges, a row
//! without numbers, a small matrix, and capacities under a comment.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};

use super::lines::Lines;
use super::names::{Role, is_placeholder};
use super::preamble::is_no_row;
use super::record::Delimiter;

/// How many lines are searched for the next few rows.
const SAMPLE_LINES: usize = 1_000;
/// How many lines are held in memory to see if the first one counts them.
const COUNTED_LINES_MAX: usize = 1_000_000;
/// Fewer rows look like capacities by chance.
const CAPACITY_ROWS_MIN: usize = 6;
/// Larger numbers are more likely ids.
const USUAL_CAPACITY_MAX: u64 = 100;

/// Whether rows of two numbers are vertices with their capacities.
#[derive(Clone, Copy, PartialEq)]
pub enum Capacities {
    Impossible,
    Possible,
    Likely,
}

impl Capacities {
    /// Judges the next rows. No vertex has two capacities, and those are mostly the same few small numbers.
    /// As edges, such rows would leave no load any choice.
    pub fn in_rows(lines: &mut Lines, delimiter: Delimiter) -> Self {
        let mut capacities = HashMap::new();
        for row in rows_in(lines, delimiter, 0..SAMPLE_LINES) {
            let [vertex, capacity] = row[..] else { return Self::Possible };
            // Doubles do not tell names or larger ids apart.
            if !(0. ..1e15).contains(&vertex) || capacity.is_nan() {
                return Self::Possible;
            }
            if capacities.insert(vertex as u64, capacity as u64).is_some_and(|other| other != capacity as u64) {
                return Self::Impossible;
            }
        }
        let values = HashSet::<&u64>::from_iter(capacities.values());
        let are_usual = values.iter().all(|&value| (1..=USUAL_CAPACITY_MAX).contains(value));
        if are_usual && capacities.len() >= CAPACITY_ROWS_MIN.max(2 * values.len()) {
            Self::Likely
        } else {
            Self::Possible
        }
    }
}

/// Fails if `fields`, those of the line `number`, may be the labels of columns as well as an edge. Later rows cannot tell.
pub fn ensure_no_labels(number: usize, fields: &[String]) -> Result<()> {
    let labels = &fields[usize::from(fields[0].is_empty())..];
    ensure!(
        labels.len() < 2 || labels.iter().zip(0..).any(|(label, at)| *label != at.to_string()),
        "line {number} looks like the numbers that pandas gives to columns without names. \
         If it is, add --header true --src 0 --dst 1. If it is an edge, add --header false"
    );
    Ok(())
}

/// Fails if a file's first line has two readings, as `steel Acme 9,50` and `a|b,40` have.
pub fn ensure_one_delimiter(number: usize, line: &str) -> Result<()> {
    let [before, after] = Vec::from_iter(line.trim().splitn(3, ','))[..] else { return Ok(()) };
    let is_number = |text: &str| text.replace('.', "").parse::<u64>().is_ok();
    let other = match Vec::from_iter(line.matches([';', '|', '\t', '"']).take(2))[..] {
        [] if is_number(after) && before.split_whitespace().skip(2).last().is_some_and(is_number) => " ",
        [other @ (";" | "|")] if !after.starts_with(' ') => other,
        _ => return Ok(()),
    };
    bail!("line {number} may be split in two ways: add --delimiter ',' or --delimiter '{other}'")
}

/// Fails if the next line, which has `fields`, may count the rows after it.
///
/// Programs put a space between such counts. That form is refused even if the counts are a little wrong, or if the rows
/// cannot be asked, as those of a pipe cannot.
pub fn ensure_no_counts(
    lines: &mut Lines,
    fields: &[String],
    delimiter: Delimiter,
    may_look_ahead: bool,
) -> Result<()> {
    let has_their_form = |lines: &mut Lines| {
        let Some((vertices, edges)) = counts_in(fields).filter(|_| delimiter == Delimiter::Spaces) else {
            return false;
        };
        let fit = |lines: &mut Lines| {
            let mut rows = rows_in(lines, delimiter, 1..COUNTED_LINES_MAX).peekable();
            rows.peek().is_some() && rows.all(|row| row.iter().take(2).all(|&id| id <= vertices.into()))
        };
        // A comment comes with formats that have no counts.
        let is_possible = lines.passed.is_empty() && (2..=u64::from(vertices).pow(2)).contains(&(edges as u64));
        is_possible && (!may_look_ahead || fit(lines))
    };
    ensure!(
        !(has_their_form(lines) || may_look_ahead && are_counts(lines, fields, delimiter)),
        "line {} looks like the counts of vertices and edges. \
         If it is, add --header true. If it is an edge, add --header false",
        lines.number + 1
    );
    Ok(())
}

/// Fails if `fields`, which are no numbers, may be a row all the same, as `TBD,TBD` and `A1,B2` are. `V1,V2` is a header.
pub fn ensure_names(number: usize, fields: &[String]) -> Result<()> {
    let names = || fields.iter().map(String::as_str).filter(|field| !field.is_empty());
    let stems = || names().map(|name| name.trim_end_matches(|c: char| c.is_ascii_digit()));
    let are_ids = names().zip(stems()).all(|(name, stem)| name.len() > stem.len() && Role::of(stem) == Role::Other)
        && names().zip(stems()).any(|(name, stem)| Some(stem) != stems().next() || name.len() > stem.len() + 1);
    let has_role = names().any(|name| !matches!(Role::of(name), Role::Other | Role::Index));
    ensure!(
        has_role || !(are_ids || names().any(|name| is_placeholder(name.as_bytes()))),
        "line {number} has no numbers, but looks like a row and not like the names of columns. \
         If it is the header, add --header true. If it is a row, add --header false"
    );
    Ok(())
}

/// Whether the rows that are left are three of three numbers, or begin with only zeros and ones.
pub fn may_be_matrix(lines: &mut Lines, delimiter: Delimiter) -> bool {
    let rows = Vec::from_iter(rows_in(lines, delimiter, 0..SAMPLE_LINES));
    let values = || rows.iter().flatten();
    let is_square = rows.len() == 3 && rows.iter().all(|row| row.len() == 3) && !values().any(|value| value.is_nan());
    is_square || rows.len() > 1 && values().all(|&value| value == 0. || value == 1.)
}

/// Whether the line is `n m`, and either m rows with ids up to n follow it, or rows with a third field.
pub fn are_counts(lines: &mut Lines, fields: &[String], delimiter: Delimiter) -> bool {
    let Some((vertices, edges)) = counts_in(fields) else { return false };
    if rows_in(lines, delimiter, 1..SAMPLE_LINES).take(2).filter(|row| row.len() == 3).count() == 2 {
        return true;
    }
    let mut count = 0;
    let fits = |row: Vec<f64>| {
        count += 1;
        count <= edges && row.iter().take(2).all(|&id| id <= vertices.into())
    };
    edges >= 2
        && rows_in(lines, delimiter, 1..COUNTED_LINES_MAX).all(fits)
        && (count == edges || lines.look_ahead(COUNTED_LINES_MAX).is_some())
}

fn counts_in(fields: &[String]) -> Option<(u32, usize)> {
    let [vertices, edges] = fields else { return None };
    vertices.parse().ok().zip(edges.parse().ok())
}

/// The rows in these lines, of which the next is 0, with NaN for what is no number.
fn rows_in(lines: &mut Lines, delimiter: Delimiter, range: Range<usize>) -> impl Iterator<Item = Vec<f64>> {
    let rows = range.map_while(|at| lines.look_ahead(at)).filter(|line| !is_no_row(line.as_bytes()));
    rows.map(move |line| {
        let fields = line.split(char::from(delimiter.byte())).filter(|field| !field.is_empty());
        // A fourth field is enough to show that there are over three.
        fields.take(4).map(|field| field.trim().parse().unwrap_or(f64::NAN)).collect()
    })
}
