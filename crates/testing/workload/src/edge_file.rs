//! Edges and routes from CSV text. Blank lines are skipped, and the first line may be a header.

use std::str::FromStr;

use crate::{Edge, WeightedEdge};

/// A line of an edge file that does not begin with two ids.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number} does not begin with two whole numbers, as in `12,40`")]
pub struct BadLine {
    /// Which line, counted from 1.
    pub number: usize,
}

/// The first two columns of each line, in order.
///
/// ```
/// assert_eq!(roundhouse_workload::parse_edges("left,right,time\n12,40,9\r\n"), Ok(vec![(12, 40)]));
/// assert_eq!(roundhouse_workload::parse_edges("12,40\n13,x").unwrap_err().number, 2);
/// ```
pub fn parse_edges(text: &str) -> Result<Vec<Edge>, BadLine> {
    parse_lines(text, |line| Some((column(line, 0)?, column(line, 1)?)))
}

/// The lines `u,v,weight`, or `u,v` for a weight of 1.
///
/// ```
/// assert_eq!(roundhouse_workload::routes::parse("u,v,metres\n3,9,250\n9,4"), Ok(vec![(3, 9, 250), (9, 4, 1)]));
/// ```
pub fn parse_weighted_edges(text: &str) -> Result<Vec<WeightedEdge>, BadLine> {
    parse_lines(text, |line| {
        let weight = if line.split(',').count() > 2 { column(line, 2)? } else { 1 };
        Some((column(line, 0)?, column(line, 1)?, weight))
    })
}

fn parse_lines<T>(text: &str, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<T>, BadLine> {
    let is_header = |number, line| number == 1 && column::<u64>(line, 0).or(column(line, 1)).is_none();
    let lines = (1..).zip(text.lines()).filter(|&(number, line)| !line.trim().is_empty() && !is_header(number, line));
    lines.map(|(number, line)| parse(line).ok_or(BadLine { number })).collect()
}

fn column<T: FromStr>(line: &str, index: usize) -> Option<T> {
    line.split(',').nth(index)?.trim().parse().ok()
}
