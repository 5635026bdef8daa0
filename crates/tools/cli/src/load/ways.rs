//! Routes whose row says which ways they go, as those of pgRouting, GMNS and OpenStreetMap do.
//!
//! Each direction counts as a row of its own, so that `--skip` may stop between the two. An earlier load may have saved a
//! direction that the table rules out, and that no other row has. That is [for the user to settle](super::closed).

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, bail, ensure};
use roundhouse_client::{NamedUpdate, Op};
use roundhouse_model::Shape;

use super::input::{Field, Table};
use super::layout::Layout;
use super::names::{Role, has_phrase, is_among};
use super::numbers::is_negative;
use super::repeats::{Key, key_of};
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
    closures: Option<Closures>,
}

/// Keeps track of the directions that rows rule out.
struct Closures {
    /// How to read a row as the delete of each direction.
    deletes: [Layout; 2],
    open: HashSet<Key>,
    closed: Vec<NamedUpdate>,
    seed: u64,
}

impl Closures {
    fn note(&mut self, table: &dyn Table, goes: [bool; 2]) {
        for (layout, goes) in self.deletes.iter().zip(goes) {
            match layout.update(table, false, &mut Default::default()) {
                Ok(Some(delete)) if goes => drop(self.open.insert(key_of(&delete, Shape::Directed, self.seed))),
                Ok(Some(delete)) => self.closed.push(delete),
                _ => {}
            }
        }
    }
}

impl<'a> Ways<'a> {
    pub fn new(forth: &'a Layout) -> Self {
        let (src, weight) = (forth.dst.unwrap_or_default(), forth.reverse_weight.or(forth.weight));
        let back = Layout { src, dst: Some(forth.src), weight, ..forth.clone() };
        let closures = (forth.has_ways() && forth.usual_op == Op::Insert).then(|| Closures {
            deletes: [forth, &back].map(|way| Layout { usual_op: Op::Delete, weight: None, ..way.clone() }),
            open: HashSet::new(),
            closed: Vec::new(),
            seed: RandomState::new().hash_one(()),
        });
        Self { forth, back, owes_back: false, closures }
    }

    /// The deletes of the directions that some row has ruled out, and that none has.
    pub fn into_deletes(self) -> impl Iterator<Item = NamedUpdate> {
        self.closures.into_iter().flat_map(|Closures { mut open, closed, seed, .. }| {
            closed.into_iter().filter(move |delete| open.insert(key_of(delete, Shape::Directed, seed)))
        })
    }

    /// Moves to the next direction, if there is one, and says how to read it in the table's current row.
    pub fn advance(&mut self, table: &mut dyn Table) -> Result<Option<&Layout>> {
        while !std::mem::take(&mut self.owes_back) {
            if !table.advance()? {
                return Ok(None);
            }
            // A bad row fails again when it is read.
            let [goes_forth, goes_back] = of_row(self.forth, table).unwrap_or([true, false]);
            self.closures.iter_mut().for_each(|closures| closures.note(table, [goes_forth, goes_back]));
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
    if !layout.has_ways() {
        return Ok([true, false]);
    }
    table.check_width()?;
    let marked = layout.one_way.map_or(Ok([true; 2]), |column| marked_in(table, column))?;
    let is_barred =
        |at: Option<usize>| layout.reverse_weight.and(at).and_then(|at| table.field(at)).is_some_and(is_negative);
    Ok([marked[0] && !is_barred(layout.weight), marked[1] && !is_barred(layout.reverse_weight)])
}

/// The same by a `column` of one-way streets.
fn marked_in(table: &dyn Table, column: usize) -> Result<[bool; 2]> {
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

/// Fails if a `spare` column may say which ways the routes go.
///
/// `--ignore-rest` covers one only in OSMnx's table of a directed graph. That of its undirected graphs has a second pair of ends.
pub fn ensure_none_ignored(layout: &Layout, table: &dyn Table, spare: &[usize], ignores_rest: bool) -> Result<()> {
    let heading = table.heading();
    let is_named = |at: usize, key| has_phrase(&heading.name(at), &list(key));
    if layout.has_ways() {
        ensure!(
            layout.shape == Shape::Directed,
            "--one-way and --reverse-weight need a graph that is created with --directed"
        );
        ensure!(layout.op.is_none(), "its rows name their own ops, so write a row for each direction");
    }
    if layout.shape.has_sides() {
        return Ok(());
    }
    let is_osmnxs = spare.iter().any(|&at| is_named(at, "lists each direction"));
    if let [Some(&src), Some(&dst)] =
        [Role::Src, Role::Dst].map(|end| spare.iter().find(|&&at| heading.role(at) == end))
    {
        ensure!(
            !is_osmnxs && !layout.has_ways(),
            "{} and {} may be the ends in their true order: choose them with --src {src} --dst {dst}, or add --ignore {src},{dst}",
            heading.name(src),
            heading.name(dst),
            src = src + 1,
            dst = dst + 1
        );
    }
    let lists_each_way = ignores_rest
        && is_osmnxs
        && !layout.is_undirected()
        && [layout.src, layout.dst.unwrap_or_default()].map(|at| heading.name(at)) == ["`u`", "`v`"];
    let may_differ = |&&at: &&usize| match is_gephis(table, at) {
        true => layout.has_ways() || belies_graph(layout, table.sample(at).unwrap_or_default().as_bytes()),
        false => !lists_each_way && is_named(at, "directions"),
    };
    spare.iter().find(may_differ).map_or(Ok(()), |&at| bail!(refusal(layout, table, at)))
}

/// Whether a column begins by calling its edge directed or undirected.
pub fn is_gephis(table: &dyn Table, column: usize) -> bool {
    let sample = table.sample(column).unwrap_or_default();
    is_among(sample.as_bytes(), &SAYS_DIRECTED) || is_among(sample.as_bytes(), &SAYS_UNDIRECTED)
}

/// Fails if a column that is passed over calls the current row directed in an undirected graph, or the other way round.
pub fn ensure_not_belied(layout: &Layout, table: &dyn Table) -> Result<()> {
    let belies = |&at: &usize| matches!(table.field(at), Some(Field::Text(text)) if belies_graph(layout, text));
    match layout.unknown.iter().copied().find(belies) {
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
        false if layout.has_ways() => ("Add", "as the other flags say"),
        false => ("Add", "one way"),
    };
    format!(
        "{name} may say which ways an edge goes. {start} --one-way {at} if it marks one-way edges, or --reverse-weight {at} \
         if it has the weight of the way back. If every row goes {usual}, add --ignore {at}"
    )
}
