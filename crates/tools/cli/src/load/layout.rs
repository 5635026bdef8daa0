//! From a row to an update.

use anyhow::{Context, Result, anyhow, bail, ensure};
use roundhouse_client::{Graph, NamedUpdate, Op, Update};
use roundhouse_model::{Fields, Rules, Shape};

use super::ids::{is_word, name_in};
use super::input::{Field, Heading, Table};
use super::names::{Seen, is_total, op_spelt};
use super::numbers::{DecimalMark, Padding, is_worthless, weight, whole};
use super::report::StartOver;
use super::ways;

/// The positions of the chosen columns, from 0.
#[derive(Clone)]
pub struct Layout {
    pub shape: Shape,
    pub decimals: Option<u8>,
    pub unmatched_cost: Option<u32>,
    pub has_text_ids: bool,
    pub mark: DecimalMark,
    /// What a row does if there is no column to say so.
    pub usual_op: Op,
    pub op: Option<usize>,
    pub src: usize,
    pub dst: Option<usize>,
    pub weight: Option<usize>,
    pub reverse_weight: Option<usize>,
    pub one_way: Option<usize>,
    pub capacity: Option<usize>,
    pub owner: Option<usize>,
    pub ttl_ms: Option<usize>,
    pub until_ms: Option<usize>,
    /// Columns without a name or a first value, as a delimiter at the end of each line makes.
    pub padding: Vec<usize>,
    /// Notes and details, which are passed over unasked, but watched.
    pub unknown: Vec<usize>,
}

impl Layout {
    /// Fails if an unknown column says that the current row is deleted. That casts doubt on the other rows too.
    ///
    /// `seen` has what each such column's earlier rows were like.
    pub fn ensure_not_deleted(&self, table: &dyn Table, seen: &mut [Seen]) -> Result<()> {
        if matches!(self.op.and_then(|at| table.field(at)), Some(Field::Text(op)) if op_spelt(op) != Ok(Op::Insert)) {
            return Ok(());
        }
        let says_so = |(&at, seen): (&usize, &mut Seen)| {
            matches!(table.field(at), Some(Field::Text(text)) if seen.is_delete(text)).then_some(at)
        };
        let Some(at) = self.unknown.iter().zip(seen).find_map(says_so) else { return Ok(()) };
        let (place, name) = (table.place(), table.heading().name(at));
        bail!("{place}: {name} marks the row as deleted: leave such rows out, or add --ignore {}", at + 1)
    }

    /// The `fault` of the current row, and what to do if that is one of totals.
    pub fn with_remedy(&self, fault: anyhow::Error, table: &dyn Table) -> anyhow::Error {
        let says_total = |at| matches!(table.field(at), Some(Field::Text(text)) if is_total(text));
        match (0..table.heading().width()).any(says_total) && !fault.is::<StartOver>() {
            true => anyhow!("it looks like a row of totals: remove it, or add --skip-bad-rows. As an edge, {fault:#}"),
            false => fault,
        }
    }

    pub fn rules(&self) -> Rules {
        Rules {
            shape: self.shape,
            decimals: self.decimals,
            unmatched_cost: self.unmatched_cost,
            has_text_ids: self.has_text_ids,
        }
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        [self.op, Some(self.src), self.dst, self.weight, self.capacity, self.owner, self.ttl_ms, self.until_ms]
            .into_iter()
            .chain([self.reverse_weight, self.one_way])
            .flatten()
    }

    /// Says which columns are taken for what, and which are not, so that a wrong guess or a forgotten flag is noticed.
    pub fn describe(&self, heading: &Heading, graph: Graph) -> String {
        let (kind, [src, dst]) = match self.shape {
            Shape::Bipartite => ("a matching without weights", ["left", "right"]),
            _ if self.unmatched_cost.is_some() => ("a matching of the least cost", ["left", "right"]),
            Shape::WeightedBipartite => ("a matching of the greatest weight", ["left", "right"]),
            Shape::Undirected => ("an undirected graph with weights", ["one end", "the other"]),
            Shape::Directed => ("a directed graph with weights", ["the start", "the end"]),
        };
        let name = |column| heading.name(column);
        if matches!(heading, Heading::Updates) {
            return format!("Reading lines of updates for {graph}, {kind}.");
        }
        let src = if self.usual_op == Op::Capacity { "right" } else { src };
        let weight = match self.usual_op {
            Op::Demand => "the amount",
            _ if self.unmatched_cost.is_some() => "the cost",
            _ => "the weight",
        };
        let roles = [
            (self.op, "the op"),
            (Some(self.src), src),
            (self.dst, dst),
            (self.weight, weight),
            (self.reverse_weight, "the weight of the way back"),
            (self.one_way, "whether it is one-way"),
            (self.capacity, "the capacity"),
            (self.owner, "the owner"),
            (self.ttl_ms, "the duration"),
            (self.until_ms, "the deadline"),
        ];
        let taken: Vec<_> =
            roles.iter().filter_map(|&(column, role)| Some(format!("{} as {role}", name(column?)))).collect();
        let mut words = format!("Reading for {graph}, {kind}: {}.", taken.join(", "));
        let ignored: Vec<_> =
            (0..heading.width()).filter(|&at| self.columns().all(|column| column != at)).map(name).collect();
        if !ignored.is_empty() {
            words += &format!(" Ignoring {}.", ignored.join(", "));
            if self.weight.is_none() && self.usual_op == Op::Insert {
                words += match self.shape {
                    Shape::Bipartite => " For weights, create a graph with --weighted.",
                    _ => " Every weight is 1, unless --weight names a column.",
                };
            }
        }
        words
    }

    /// Whether a column says which ways each row goes.
    pub fn has_ways(&self) -> bool {
        self.one_way.or(self.reverse_weight).is_some()
    }

    pub fn is_undirected(&self) -> bool {
        self.shape == Shape::Undirected
    }

    /// The update in the table's current row, if the cluster would take it. A self-loop is on no shortest path, and has none.
    /// An insert has the weight 0 if its row stands for no edge.
    pub fn update(
        &self,
        table: &dyn Table,
        has_decimal_point: bool,
        sides: &mut [Padding; 2],
    ) -> Result<Option<NamedUpdate>> {
        table.check_width()?;
        ways::of_row(self, table)?;
        if let Some(column) = self.padding.iter().find(|&&at| !matches!(table.field(at), None | Some(Field::Missing))) {
            bail!(
                "column {at} is not empty, as in the first row: if it does not matter, add --ignore {at}",
                at = column + 1
            );
        }
        let op = match self.op.map(|column| table.field(column).unwrap_or(Field::Missing)) {
            None => self.usual_op,
            Some(Field::Text(name)) => op_spelt(name).map_err(|fault| anyhow!(fault))?,
            Some(other) => bail!("the op is {other}"),
        };
        let field = |column: Option<usize>| table.field(column?);
        let number = |role, column| match field(column) {
            None | Some(Field::Missing) => Ok(None),
            Some(field) => whole(role, field, has_decimal_point).map(Some),
        };
        // Only in the API's lines do a capacity, an owner and a duration take the place of dst or the weight.
        let mut places = [self.dst, self.weight];
        let is_positional = self.op.is_some() && !matches!(table.heading(), Heading::Names(_));
        let mut column = |is_needed: bool, own: Option<usize>| {
            if is_needed && is_positional { places[usize::from(op.is_on_edge())].take() } else { own }
        };
        let capacity = column(op == Op::Capacity, self.capacity.filter(|_| op == Op::Capacity));
        let has_owner = matches!(op, Op::Release | Op::Decline);
        let owner = column(has_owner, self.owner.filter(|_| has_owner || op == Op::Claim));
        let term = match op {
            Op::Decline if is_positional => owner.map(|at| at + 1),
            _ => column(op.needs_term(), self.ttl_ms),
        };
        let [dst_column, weight_column] = places;
        let mut names = None;
        let (src, dst) = if self.has_text_ids {
            let mut text =
                |role, column, side: bool| name_in(role, table, column, &mut sides[usize::from(side)].has_only_numbers);
            let has_dst = op.is_on_edge() || !matches!(field(dst_column), None | Some(Field::Missing));
            let dst = has_dst.then(|| text("dst", dst_column, true)).transpose()?;
            let [src, dst] = names.insert([text("src", Some(self.src), op.is_on_right())?, dst.unwrap_or_default()]);
            // These numbers stand in for the names, and are equal if those are.
            (0, has_dst.then_some(u64::from(src != dst)))
        } else {
            let advice =
                |error: anyhow::Error| match [Some(self.src), dst_column].into_iter().any(|it| is_word(field(it))) {
                    true => anyhow!("{error}. For names, create the graph with --ids text"),
                    false => error,
                };
            let src = number("src", Some(self.src)).map_err(advice)?.context("src is missing")?;
            let dst = number("dst", dst_column).map_err(advice)?;
            sides[usize::from(op.is_on_right())].check(field(Some(self.src)), src)?;
            if let Some(dst) = dst.filter(|_| op.is_on_edge()) {
                sides[usize::from(self.shape.has_sides())].check(field(dst_column), dst)?;
            }
            (src, dst)
        };
        let may_be_loop = matches!(op, Op::Insert | Op::Delete) || self.usual_op == Op::Demand;
        if !self.shape.has_sides() && dst == Some(src) && may_be_loop {
            return Ok(None);
        }
        let written = field(weight_column).filter(|field| !matches!(field, Field::Missing));
        if self.decimals.is_some() {
            self.mark.check(written)?;
        }
        let is_no_edge = op == Op::Insert
            && self.op.is_none()
            && self.shape == Shape::WeightedBipartite
            && written.map_or(table.is_matrix(), |field| is_worthless(self.rules(), field));
        let weight = match op {
            _ if is_no_edge => None,
            Op::Insert => weight(self.rules(), written, has_decimal_point || self.mark.is_point_in(written))?,
            _ => number("weight", weight_column)?,
        };
        if op == Op::Insert
            && written.is_none()
            && !is_no_edge
            && self.weight.is_some()
            && self.shape != Shape::Bipartite
        {
            // In the API's lines, `insert,1,2` has the weight 1.
            ensure!(matches!(table.heading(), Heading::Updates) && field(self.weight).is_none(), "weight is missing");
        }
        let (ttl_ms, until_ms) = match field(term) {
            Some(Field::Text([b'@', time @ ..])) => (None, Some(whole("until_ms", Field::Text(time), false)?)),
            _ => (number("ttl_ms", term)?, number("until_ms", self.until_ms)?),
        };
        let (capacity, owner) = (number("capacity", capacity)?, number("owner", owner)?);
        let update = match op {
            Op::Claim if self.op.is_none() => {
                Ok(Update::claim(src, dst.context("dst is missing")?, owner.context("owner is missing")?))
            }
            _ => self.shape.update_of(op, src, Fields { dst, weight, capacity, owner, ttl_ms, until_ms }),
        };
        let mut update = update.map_err(|fault| anyhow!(fault))?;
        if is_no_edge {
            update.weight = 0;
        }
        Ok(Some(names.map_or(update.into(), |[src, dst]| NamedUpdate::new(update, &src, &dst))))
    }
}
