//! The graph formats whose lines become rows of `src dst weight` with a small change.

use anyhow::{Context, Result, bail, ensure};

use super::directions::Arcs;
use super::edge_list::EdgeList;
use super::input::Heading;
use super::lines::Lines;
use super::preamble::{begins_with_a_tag, is_no_row};
use super::record::Delimiter;

/// How many of DIMACS's comments may come before its `p` line.
const COMMENT_LINES_MAX: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    MatrixMarket {
        is_symmetric: bool,
    },
    Dimacs,
    /// `1 2 {'weight': 30}`, as NetworkX writes it.
    EdgeList(EdgeList),
}

/// What the start of such a file says.
pub struct Opening {
    pub format: Format,
    /// What the format calls its weights, if it has any.
    weights: Option<&'static str>,
    pub row_count: Option<u64>,
    pub vertex_count: Option<u64>,
}

impl Opening {
    /// Takes the lines before the first row, if the file has one of the formats.
    pub fn read(lines: &mut Lines, has_costs: bool) -> Result<Option<Self>> {
        for at in 0..COMMENT_LINES_MAX {
            let Some(line) = lines.peek(at)?.map(|line| line.to_lowercase()) else { break };
            match Vec::from_iter(line.split_whitespace())[..] {
                ["%%matrixmarket" | "%matrixmarket", ref kind @ ..] => {
                    return Self::matrix_market(kind, lines).map(Some);
                }
                ["p", problem, vertices, count] if count.parse::<u64>().is_ok() => {
                    ensure!(
                        matches!(problem, "sp" | "asn" | "edge" | "col"),
                        "of DIMACS's problems, sp, asn, edge and col are read, and not {problem}"
                    );
                    lines.skip(at + 1)?;
                    let weights =
                        matches!(problem, "sp" | "asn").then_some(if problem == "sp" { "weight" } else { "cost" });
                    return Ok(Some(Self {
                        format: Format::Dimacs,
                        weights,
                        row_count: count.parse().ok(),
                        vertex_count: vertices.parse().ok(),
                    }));
                }
                ["c", ..] if !line.trim_end().ends_with('}') => {}
                _ if is_no_row(line.as_bytes()) && !is_tagged_edge(line.as_bytes()) => {}
                _ => {
                    let list = EdgeList::beginning_with(line.as_bytes(), has_costs);
                    return Ok(list.map(|(list, has_weights)| Self {
                        format: Format::EdgeList(list),
                        weights: has_weights.then_some("weight"),
                        row_count: None,
                        vertex_count: None,
                    }));
                }
            }
        }
        Ok(None)
    }

    fn matrix_market(kind: &[&str], lines: &mut Lines) -> Result<Self> {
        let ["matrix", "coordinate", values @ ("pattern" | "integer" | "real"), symmetry @ ("general" | "symmetric")] =
            *kind
        else {
            bail!(
                "of Matrix Market, only general or symmetric matrices of real coordinates are read, and not `{}`",
                kind.join(" ")
            )
        };
        let mut sizes = Vec::new();
        while lines.take(&mut sizes)? && is_no_row(&sizes) {}
        let [rows, columns, count] =
            [0, 1, 2].map(|at| String::from_utf8_lossy(&sizes).split_whitespace().nth(at)?.parse::<u64>().ok());
        let count = count.with_context(|| format!("line {} should have the matrix's three sizes", lines.number))?;
        let format = Format::MatrixMarket { is_symmetric: symmetry == "symmetric" };
        Ok(Self {
            format,
            weights: (values != "pattern").then_some("weight"),
            row_count: Some(count),
            vertex_count: rows.filter(|_| rows == columns),
        })
    }

    /// Of DIMACS's problems, those with weights list arcs, and the others edges.
    pub fn arcs(&self) -> Option<Arcs> {
        match self.format {
            Format::Dimacs => self.weights.and(Some(Arcs::Listed)),
            Format::MatrixMarket { is_symmetric: false } => Some(Arcs::Cells),
            _ => None,
        }
    }

    pub fn heading(&self) -> Heading {
        Heading::Names(["src", "dst"].into_iter().chain(self.weights).map(String::from).collect())
    }
}

impl Format {
    /// Whether `line` is an edge though it begins like a comment.
    pub fn is_edge(self, line: &[u8]) -> bool {
        matches!(self, Self::EdgeList(_)) && is_tagged_edge(line)
    }

    pub fn delimiter(self) -> Delimiter {
        match self {
            Self::EdgeList(list) if list.delimiter != b' ' => Delimiter::Byte(list.delimiter),
            _ => Delimiter::Spaces,
        }
    }

    /// Leaves the row in `line`, with that delimiter between its fields, or nothing if it has no edge.
    pub fn rewrite(self, line: &mut Vec<u8>) -> Result<()> {
        line.iter_mut().filter(|byte| **byte == b'\t').for_each(|byte| *byte = self.delimiter().byte());
        match (self, &line[..]) {
            (Self::Dimacs, [b'c', ..] | [b'n', b' ', ..]) => line.clear(),
            (Self::Dimacs, [b'a' | b'e', b' ', ..]) => line[0] = b' ',
            (Self::EdgeList(list), _) if !is_no_row(line) || is_tagged_edge(line) => *line = list.row(line)?,
            _ => {}
        }
        Ok(())
    }
}

/// Whether it is like `#rust ann {}`.
fn is_tagged_edge(line: &[u8]) -> bool {
    begins_with_a_tag(line) && line.trim_ascii_end().ends_with(b"}")
}
