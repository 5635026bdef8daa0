//! A first line of numbers that is no edge: the labels that pandas gives to columns, or the counts of vertices and edges.
//!
//! Either could be an edge, so only the rows after it can tell.

use anyhow::{Result, ensure};

use super::lines::Lines;
use super::preamble::is_no_row;
use super::record::Delimiter;

/// How many lines are compared with what may be labels.
const SAMPLE_LINES: usize = 1_000;
/// How many lines are held in memory to see if the first one counts them.
const COUNTED_LINES_MAX: usize = 1_000_000;

/// Fails if the rows after the next line, which has `fields`, suggest that it is not one of them.
pub fn ensure_edge(lines: &mut Lines, fields: &[String], delimiter: Delimiter) -> Result<()> {
    let number = lines.number + 1;
    ensure!(
        !are_labels(lines, fields, delimiter),
        "line {number} looks like the numbers that pandas gives to columns without names. \
         If it is, add --header true --src 0 --dst 1. If it is an edge, add --header false"
    );
    ensure!(
        !are_counts(lines, fields, delimiter),
        "line {number} looks like the counts of vertices and edges. \
         If it is, add --header true. If it is an edge, add --header false"
    );
    Ok(())
}

/// A graph with the edge 0,1 has other small ids, and one with the weight 2 other small weights.
fn are_labels(lines: &mut Lines, fields: &[String], delimiter: Delimiter) -> bool {
    let has_index = fields[0].is_empty();
    let labels = &fields[usize::from(has_index)..];
    if labels.len() < 2 || labels.iter().zip(0..).any(|(label, at)| *label != at.to_string()) {
        return false;
    }
    let rows = Vec::from_iter(later_rows(lines, delimiter, SAMPLE_LINES));
    let ids_are_from = |least: f64| rows.iter().all(|row| row.iter().take(2).all(|&id| id >= least));
    let are_heavy = rows.iter().all(|row| row.get(2).is_some_and(|&weight| weight >= 20.));
    has_index || rows.len() > 1 && (ids_are_from(10.) || ids_are_from(1.) && are_heavy)
}

/// Whether the line is `n m`, and either m rows with ids up to n follow it, or rows with a third field.
pub fn are_counts(lines: &mut Lines, fields: &[String], delimiter: Delimiter) -> bool {
    let (Delimiter::Spaces, [vertices, edges]) = (delimiter, fields) else { return false };
    let (Ok(vertices), Ok(edges)) = (vertices.parse::<u32>(), edges.parse::<usize>()) else { return false };
    if later_rows(lines, delimiter, SAMPLE_LINES).take(2).filter(|row| row.len() == 3).count() == 2 {
        return true;
    }
    let mut count = 0;
    let fits = |row: Vec<f64>| {
        count += 1;
        count <= edges && row.iter().take(2).all(|&id| id <= vertices.into())
    };
    (2..COUNTED_LINES_MAX).contains(&edges)
        && later_rows(lines, delimiter, COUNTED_LINES_MAX).all(fits)
        && count == edges
}

/// The rows in so many lines after the next, with NaN for what is no number.
fn later_rows(lines: &mut Lines, delimiter: Delimiter, count: usize) -> impl Iterator<Item = Vec<f64>> {
    let rows = (1..=count).map_while(|at| lines.look_ahead(at)).filter(|line| !is_no_row(line.as_bytes()));
    rows.map(move |line| {
        let fields = line.split(char::from(delimiter.byte())).filter(|field| !field.is_empty());
        fields.map(|field| field.trim().parse().unwrap_or(f64::NAN)).collect()
    })
}
