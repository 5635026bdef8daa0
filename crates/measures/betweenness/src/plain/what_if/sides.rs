//! From the entries of the views and some updates to one numbered graph, which has each weight before and after.
//!
//! The edges that the updates name go through a real [`Store`], so that the updates mean just what they would in a write.

use std::collections::BTreeSet;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::{Op, Update};
use roundhouse_rounds::Change;

use super::Version;
use crate::layout::Layout;
use crate::paged::{Access, Memory, Paged, Result, Sequence};
use crate::plain::lists::Sorter;
use crate::store::{Store, Stored};
use crate::table::Keyed;
use crate::way::Ways;
use crate::{CLOSED_TABLE, DEMAND_TABLE};

/// More than any graph has. Only those that come take room.
const FACTS_MAX: usize = 1 << 36;
/// The flags of a [`Fact`]. Those of one edge sort so that a closure comes after its plain entry.
const IS_CLOSED: u32 = 1;
const IS_AFTER: u32 = 2;
const IS_DEMAND: u32 = 4;

/// The weight of an edge, or an amount, on one side.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Fact {
    ends: [u64; 2],
    flags: u32,
    weight: u32,
}

impl Fact {
    fn of(stored: &Stored, side: u32) -> Self {
        let flags = side | (IS_CLOSED * u32::from(stored.is_closed())) | (IS_DEMAND * u32::from(stored.is_demand()));
        Self { ends: [stored.a, stored.b], flags, weight: stored.weight }
    }
}

/// An edge with its lengths before and after, or a demand with its amounts. Zero is none.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Row {
    pub ends: [u32; 2],
    pub weights: [u32; 2],
}

/// All that either side has. Each list is in order, and is longer than its count.
pub(super) struct Sides {
    pub ids: Paged<u64>,
    pub vertex_count: usize,
    pub edges: Paged<Row>,
    pub edge_count: usize,
    pub demands: Paged<Row>,
    pub demand_count: usize,
    pub versions: [Version; 2],
}

pub(super) struct Intake {
    ways: Ways,
    updates: Vec<Update>,
    /// The edges and demands that the updates name, and the vertices that they delete.
    named: BTreeSet<(u64, u64, bool)>,
    deleted: BTreeSet<u64>,
    store: Store,
    facts: Sequence<Fact>,
}

impl Intake {
    pub fn new(layout: Layout, updates: Vec<Update>, memory: &Memory) -> Result<Self> {
        let of = |is_deletion| updates.iter().filter(move |update| (update.op == Op::DeleteVertex) == is_deletion);
        let named = of(false).map(|update| Stored::of(update, layout.ways).key()).collect();
        let deleted = of(true).map(|update| update.src).collect();
        let facts = Sequence::new(FACTS_MAX, memory, 0)?;
        Ok(Self { ways: layout.ways, updates, named, deleted, store: Store::new(layout), facts })
    }

    pub fn take(&mut self, Change { key, new, .. }: Change) -> Result<()> {
        let insert = Update::weighted(key.id, key.second, new.unwrap_or(0) as u32);
        let update = match key.table {
            CLOSED_TABLE if key.id == key.second => Update::on_vertex(Op::InsertVertex, key.id),
            CLOSED_TABLE => insert.closed(),
            DEMAND_TABLE => Update { op: Op::Demand, ..insert },
            // The views have it by either end.
            _ if !self.ways.is_directed() && key.id > key.second => return Ok(()),
            _ => insert,
        };
        let stored = Stored::of(&update, self.ways);
        if self.named.contains(&stored.key()) {
            self.store.apply(update);
        } else if !stored.is_demand() && [stored.a, stored.b].iter().any(|end| self.deleted.contains(end)) {
            self.facts.push(Fact { weight: 0, ..Fact::of(&stored, IS_AFTER) })?;
        }
        self.facts.push(Fact::of(&stored, 0))
    }

    pub fn into_sides(mut self, memory: &Memory) -> Result<Sides> {
        self.updates.iter().for_each(|&update| self.store.apply(update));
        self.store.finish_deletions();
        self.store.table().iter().try_for_each(|stored| self.facts.push(Fact::of(stored, IS_AFTER)))?;
        let Self { ways, mut facts, .. } = self;
        let (count, (mut ids, vertex_count)) = (facts.len(), ids_of(&mut facts, memory)?);
        let mut sorter = Sorter::new(count, ways, memory, 60)?;
        for fact in facts.into_records() {
            let Fact { ends, flags, weight } = fact?;
            let [a, b] = ends.map(|id| number(id, &mut ids, vertex_count));
            sorter.push_entry(
                [a?, b?, flags, weight].into_iter().fold(0, |entry, part| entry << 32 | u128::from(part)),
            )?;
        }
        ids.refit(0)?;
        let [edges, demands] = [(); 2].map(|()| Paged::new(count, Access::Sequential, memory, 5));
        let (edges, demands, versions) = (edges?, demands?, Default::default());
        let mut sides = Sides { ids, vertex_count, edges, edge_count: 0, demands, demand_count: 0, versions };
        sides.fill(sorter, memory).map(|()| sides)
    }
}

/// The ends of `facts` in order and each once, and how many they are.
fn ids_of(facts: &mut Sequence<Fact>, memory: &Memory) -> Result<(Paged<u64>, usize)> {
    let count_max = 2 * facts.len();
    let mut sorter = Sorter::new(count_max, Ways::Undirected, memory, 60)?;
    for at in 0..facts.len() {
        facts.get_mut(at)?.ends.into_iter().try_for_each(|id| sorter.push_entry(id.into()))?;
    }
    let (mut ids, mut count, mut last) = (Paged::new(count_max, Access::Random, memory, 80)?, 0, None);
    sorter.drain(|id| {
        if last.replace(id) != Some(id) {
            (*ids.get_mut(count)?, count) = (id as u64, count + 1);
        }
        Ok(())
    })?;
    Ok((ids, count))
}

/// Where `id` is among the first `count` of `ids`.
fn number(id: u64, ids: &mut Paged<u64>, count: usize) -> Result<u32> {
    let mut places = 0..count;
    while places.len() > 1 {
        let middle = places.start.midpoint(places.end);
        places = if *ids.get(middle)? > id { places.start..middle } else { middle..places.end };
    }
    Ok(places.start as u32)
}

/// The facts of one edge or demand so far.
struct Run {
    row: Row,
    is_demand: bool,
    is_present: [bool; 2],
}

impl Sides {
    /// Joins the numbered facts in `sorter` into rows.
    fn fill(&mut self, mut sorter: Sorter, memory: &Memory) -> Result<()> {
        let mut has_edge = Paged::<[u8; 2]>::new(self.vertex_count, Access::Random, memory, 50)?;
        let mut run = None::<Run>;
        sorter.drain(|entry| {
            let [a, b, flags, weight] = [96, 64, 32, 0].map(|shift| (entry >> shift) as u32);
            let (ends, is_demand) = ([a, b], flags & IS_DEMAND != 0);
            let ended = run.take_if(|run| (run.row.ends, run.is_demand) != (ends, is_demand));
            ended.into_iter().try_for_each(|ended| self.add(ended, &mut has_edge))?;
            let run = run.get_or_insert(Run { row: Row { ends, weights: [0; 2] }, is_demand, is_present: [false; 2] });
            // What holds before holds after too, unless a later fact says otherwise.
            let first_side = usize::from(flags & IS_AFTER != 0);
            run.row.weights[first_side..].fill(if flags & IS_CLOSED == 0 { weight } else { 0 });
            run.is_present[first_side..].fill(weight > 0);
            Ok(())
        })?;
        run.into_iter().try_for_each(|last| self.add(last, &mut has_edge))
    }

    fn add(&mut self, Run { row, is_demand, is_present }: Run, has_edge: &mut Paged<[u8; 2]>) -> Result<()> {
        if is_demand {
            (*self.demands.get_mut(self.demand_count)?, self.demand_count) = (row, self.demand_count + 1);
            return Ok(());
        }
        (*self.edges.get_mut(self.edge_count)?, self.edge_count) = (row, self.edge_count + 1);
        for (side, version) in self.versions.iter_mut().enumerate().filter(|&(side, _)| is_present[side]) {
            version.edges += u64::from(row.ends[0] != row.ends[1]);
            for end in row.ends {
                version.vertices += u64::from(std::mem::replace(&mut has_edge.get_mut(end as usize)?[side], 1) == 0);
            }
        }
        Ok(())
    }
}
