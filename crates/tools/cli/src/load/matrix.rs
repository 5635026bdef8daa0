//! A dense matrix as a table of edges: each cell is a row, from its row's vertex to its column's.

use anyhow::{Context, Result, bail, ensure};

use super::input::{Field, Heading, Place, Table};
use super::layout::Layout;
use super::names::{Role, is_among, is_margin};
use super::preamble::is_numeric;
use super::vocabulary::{List, list};

static NO_EDGE: List = List::new(|| list("no edge"));

pub struct Matrix {
    file: Box<dyn Table>,
    heading: Heading,
    /// The ids of the columns, if the first row has those. The first column then has the ids of the rows.
    labels: Option<Vec<Vec<u8>>>,
    width: usize,
    /// Whether an id such as `Total` is meant as one.
    trusts_ids: bool,
    /// The current cell's row and column, from 0.
    cell: Option<(u64, usize)>,
}

impl Matrix {
    /// `file` was opened without a header. The user may have said whether it `has_labels`.
    pub fn open(mut file: Box<dyn Table>, has_labels: Option<bool>, trusts_ids: bool) -> Result<Self> {
        let Heading::Bare(width) = *file.heading() else { bail!("a matrix is read only from text such as CSV") };
        ensure!(width > 1, "a matrix has a line for each row, and no line with its size");
        let first = Vec::from_iter((0..width).map(|at| file.sample(at).unwrap_or_default()));
        let has_corner = first[0].is_empty() || Role::of(&first[0]) == Role::Src;
        let are_entries = first.iter().all(|cell| is_numeric(cell) || is_among(cell.as_bytes(), &NO_EDGE));
        let are_counted = first.iter().zip(0..).all(|(cell, at)| *cell == at.to_string());
        ensure!(
            has_labels.is_some() || has_corner || are_entries && !are_counted,
            "the matrix's first line may hold ids. If it and the first column do, add --header true. \
             If neither does, add --header false. If only one does, remove it"
        );
        let has_labels = has_labels.unwrap_or(has_corner) && file.advance()?;
        let label = |at| match file.quoted(at).or(file.field(at)) {
            Some(Field::Text(text)) => Ok(text.to_vec()),
            _ => bail!("{}: column {} has no id", file.place(), at + 1),
        };
        let labels = has_labels.then(|| (1..width).map(label).collect::<Result<Vec<_>>>()).transpose()?;
        let names = if has_labels { ["row id", "column id"] } else { ["row (from 0)", "column (from 0)"] };
        let heading = Heading::Names([names[0], names[1], "weight"].map(String::from).into());
        let matrix = Self { file, heading, labels, width: width - usize::from(has_labels), trusts_ids, cell: None };
        matrix.labels.iter().flatten().try_for_each(|label| matrix.ensure_no_totals("column", label))?;
        Ok(matrix)
    }

    /// Totals outweigh every cell, so they would win a pair. Quotes prove nothing here, as R puts all ids in those.
    fn ensure_no_totals(&self, line: &str, id: &[u8]) -> Result<()> {
        let name = Field::Text(id);
        ensure!(
            self.trusts_ids || !is_margin(id),
            "{name} looks like a {line} of totals: remove it. If it is a name, add --verbatim-ids"
        );
        Ok(())
    }
}

impl Table for Matrix {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn sample(&self, _: usize) -> Option<String> {
        None
    }

    fn select(&mut self, _: &Layout) -> Result<()> {
        Ok(())
    }

    fn advance(&mut self) -> Result<bool> {
        self.cell = match self.cell {
            Some((row, column)) if column + 1 < self.width => Some((row, column + 1)),
            _ if !self.file.advance()? => return Ok(false),
            last => Some((last.map_or(0, |(row, _)| row + 1), 0)),
        };
        if let Some(place) = self.file.first_empty_row().filter(|_| self.labels.is_none()) {
            bail!(
                "{place}: all cells are empty. In a matrix without ids, write inf for no edge, or remove the line if it is no row"
            );
        }
        Ok(true)
    }

    fn check_width(&self) -> Result<()> {
        self.file.check_width()?;
        if let Some(Field::Text(id)) = self.labels.as_ref().and(self.file.field(0)) {
            self.ensure_no_totals("row", id)?;
        }
        let column = self.cell.context("no cell is read")?.1;
        ensure!(
            self.labels.is_some() || !matches!(self.file.field(column), Some(Field::Missing)),
            "a cell is empty: in a matrix without ids, write inf for no edge"
        );
        Ok(())
    }

    fn field(&self, at: usize) -> Option<Field<'_>> {
        let (row, column) = self.cell?;
        match (at, &self.labels) {
            (0, None) => Some(Field::Integer(row.into())),
            (1, None) => Some(Field::Integer(column as i128)),
            (0, Some(_)) => self.file.field(0),
            (1, Some(labels)) => Some(Field::Text(&labels[column])),
            _ => match self.file.field(column + usize::from(self.labels.is_some())) {
                Some(Field::Text(text)) if is_among(text, &NO_EDGE) => Some(Field::Missing),
                entry => entry,
            },
        }
    }

    fn quoted(&self, at: usize) -> Option<Field<'_>> {
        self.file.quoted(0).filter(|_| at == 0 && self.labels.is_some())
    }

    fn is_matrix(&self) -> bool {
        true
    }

    fn has_semicolons(&self) -> bool {
        self.file.has_semicolons()
    }

    fn passed_over(&self) -> Option<String> {
        self.file.passed_over()
    }

    fn place(&self) -> Place {
        self.file.place()
    }
}
