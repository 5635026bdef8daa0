//! Routes whose row says which ways they go, as those of pgRouting, GMNS and OpenStreetMap do.
//!
//! Each direction counts as a row of its own, so that `--skip` may stop between the two.

use anyhow::{Result, bail, ensure};
use roundhouse_model::Shape;

use super::input::{Field, Table};
use super::layout::Layout;
use super::names::{has_phrase, is_among};
use super::numbers::is_negative;
use super::vocabulary::{List, list};

static ONE_WAY: List = List::new(|| list("one way"));
static BOTH_WAYS: List = List::new(|| list("both ways"));
static WAY_BACK: List = List::new(|| list("way back"));
static SAYS_DIRECTED: List = List::new(|| list("says directed"));
static SAYS_UNDIRECTED: List = List::new(|| list("says undirected"));

/// Goes through a table's rows, and through both directions of those that have two.
pub struct Ways<'a> {
    forth: &'a Layout,
    back: Layout,
    owes_back: bool,
}

impl<'a> Ways<'a> {
    pub fn new(forth: &'a Layout) -> Self {
        let (src, weight) = (forth.dst.unwrap_or_default(), forth.reverse_weight.or(forth.weight));
        Self { forth, back: Layout { src, dst: Some(forth.src), weight, ..forth.clone() }, owes_back: false }
    }

    /// Moves to the next direction, if there is one, and says how to read it in the table's current row.
    pub fn advance(&mut self, table: &mut dyn Table) -> Result<Option<&Layout>> {
        while !std::mem::take(&mut self.owes_back) {
            if !table.advance()? {
                return Ok(None);
            }
            // A bad row fails again when it is read.
            let [goes_forth, goes_back] = of_row(self.forth, table).unwrap_or([true, false]);
            self.owes_back = goes_back;
            if goes_forth {
                return Ok(Some(self.forth));
            }
        }
        Ok(Some(&self.back))
    }
}

/// Whether the current row goes from `src` to `dst`, and whether it goes back.
pub fn of_row(layout: &Layout, table: &dyn Table) -> Result<[bool; 2]> {
    if layout.reverse_weight.is_some() {
        table.check_width()?;
        return Ok([layout.weight, layout.reverse_weight]
            .map(|at| !at.and_then(|at| table.field(at)).is_some_and(is_negative)));
    }
    let Some(column) = layout.one_way else { return Ok([true, false]) };
    table.check_width()?;
    let field = table.field(column).unwrap_or(Field::Missing);
    let is = |words: &List| match field {
        Field::Text(text) => is_among(text, words),
        number => is_among(number.to_string().trim_matches('`').as_bytes(), words),
    };
    Ok(match field {
        _ if is(&ONE_WAY) => [true, false],
        _ if is(&WAY_BACK) => [false, true],
        _ if is(&BOTH_WAYS) || matches!(field, Field::Missing) => [true, true],
        _ => bail!(
            "{} is {field}: write yes for one way, no for both, or -1 for only the way back",
            table.heading().name(column)
        ),
    })
}

/// Fails if a `spare` column may say which ways the routes go. Even `--ignore-rest` covers one only in a table of OSMnx.
pub fn ensure_none_ignored(layout: &Layout, table: &dyn Table, spare: &[usize], ignores_rest: bool) -> Result<()> {
    let is_named = |at: usize, key| has_phrase(&table.heading().name(at), &list(key));
    if layout.one_way.or(layout.reverse_weight).is_some() {
        ensure!(
            layout.shape == Shape::Directed,
            "--one-way and --reverse-weight need a graph that is created with --directed"
        );
        ensure!(layout.op.is_none(), "its rows name their own ops, so write a row for each direction");
        return Ok(());
    }
    if layout.shape.has_sides() || ignores_rest && spare.iter().any(|&at| is_named(at, "lists each direction")) {
        return Ok(());
    }
    for &at in spare {
        let sample = table.sample(at).unwrap_or_default();
        if belies_graph(layout, sample.as_bytes()) || !is_gephis(table, at) && is_named(at, "directions") {
            bail!(refusal(layout, table, at));
        }
    }
    Ok(())
}

/// Whether a column begins by calling its edge directed or undirected.
pub fn is_gephis(table: &dyn Table, column: usize) -> bool {
    let sample = table.sample(column).unwrap_or_default();
    is_among(sample.as_bytes(), &SAYS_DIRECTED) || is_among(sample.as_bytes(), &SAYS_UNDIRECTED)
}

/// Fails if a column that is passed over calls the current row directed in an undirected graph, or the other way round.
pub fn ensure_not_belied(layout: &Layout, table: &dyn Table) -> Result<()> {
    let belies = |&at: &usize| matches!(table.field(at), Some(Field::Text(text)) if belies_graph(layout, text));
    match layout.unknown.iter().copied().find(belies).filter(|_| layout.one_way.or(layout.reverse_weight).is_none()) {
        Some(at) => bail!(super::report::StartOver(format!("{}: {}", table.place(), refusal(layout, table, at)))),
        None => Ok(()),
    }
}

fn belies_graph(layout: &Layout, value: &[u8]) -> bool {
    !layout.shape.has_sides() && is_among(value, if layout.is_undirected() { &SAYS_DIRECTED } else { &SAYS_UNDIRECTED })
}

fn refusal(layout: &Layout, table: &dyn Table, column: usize) -> String {
    let (name, at) = (table.heading().name(column), column + 1);
    let (start, usual) = match layout.is_undirected() {
        true => ("Create the graph with --directed, and add", "both ways alike"),
        false => ("Add", "one way"),
    };
    format!(
        "{name} may say which ways an edge goes. {start} --one-way {at} if it marks one-way edges, or --reverse-weight {at} \
         if it has the weight of the way back. If every row goes {usual}, add --ignore {at}"
    )
}
