//! Edges from CSV text.

use crate::Edge;

/// A line of an edge file that does not begin with two ids.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number} does not begin with two whole numbers, as in `12,40`")]
pub struct BadLine {
    /// Which line, counted from 1.
    pub number: usize,
}

/// The first two columns of each line, in order. Blank lines are skipped, and the first line may be a header.
///
/// ```
/// assert_eq!(roundhouse_workload::parse_edges("left,right,time\n12,40,9\r\n"), Ok(vec![(12, 40)]));
/// assert_eq!(roundhouse_workload::parse_edges("12,40\n13,x").unwrap_err().number, 2);
/// ```
pub fn parse_edges(text: &str) -> Result<Vec<Edge>, BadLine> {
    let mut edges = Vec::new();
    for (index, line) in text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty()) {
        let mut ids = line.split(',').map(|field| field.trim().parse().ok());
        match (ids.next().flatten(), ids.next().flatten()) {
            (Some(left), Some(right)) => edges.push((left, right)),
            (None, None) if index == 0 => {}
            _ => return Err(BadLine { number: index + 1 }),
        }
    }
    Ok(edges)
}
