//! One cell's share of the graph and of the matching.
//!
//! Each side gives its vertices *slots*, by which their `record`s, links (`adjacency`) and `queues` go. A pair has no
//! table of its own. It is a flag on its edge, in the cell that holds that edge.

mod account;
mod adjacency;
mod changes;
mod deadlines;
mod expiry;
mod fleets;
mod frozen;
mod ids;
mod index;
mod lookups;
mod marks;
mod paged;
mod queues;
mod record;
mod saved;
mod spool;
mod vertices;

use roundhouse_model::{CellId, Update};
use roundhouse_rounds::Neighbour;
use serde::{Deserialize, Serialize};

pub use account::{Account, Duals, THRESHOLDS};
pub use adjacency::{Adjacency, Link, Links};
pub use changes::{Packer, Striped, Tracked, Unpacker};
pub use deadlines::PINS;
pub use expiry::{Expiry, deadline_count, deadline_ms};
pub use ids::Ids;
pub use marks::{Gaps, Marks};
pub use queues::Queues;
pub use record::{AGE_MAX, Flag, Mate, Record, Usage};
pub use saved::Stored;
pub use vertices::Vertices;

use crate::layout::{Layout, Position, Side};
use crate::weight::Weight;

/// A vertex's number within one side of one cell.
pub type Slot = u32;
/// A slot has 24 bits in a link and in the index.
pub const SLOTS_MAX: Slot = (1 << 24) - 1;
/// How many lookups are begun together: enough that the first has arrived by the time the last is begun.
pub const BUNCH: usize = 32;
pub const COUNTED_CAPACITY: u32 = Update::COUNTED_CAPACITY;
/// About how many records or edges can be visited in order, in the time that it takes to move one.
const VISITS_PER_MOVE: u64 = 16;
/// A job with no more inserts than this in a cell may be one of the last that a nearly full cluster takes.
const FEW_INSERTS: u64 = 1024;

/// A number of edges, capacities or pairs, with their weight and their digest. All wrap, so it also holds a difference.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Sum {
    pub count: u64,
    pub weight: u64,
    pub digest: u64,
}

impl Sum {
    /// Counts one more or one fewer.
    #[inline]
    pub fn note(&mut self, weight: u32, digest_term: u64, is_present: bool) {
        let sign = if is_present { 1 } else { u64::MAX };
        let (weight, digest) = (sign.wrapping_mul(weight.into()), sign.wrapping_mul(digest_term));
        *self = self.plus(Self { count: sign, weight, digest });
    }

    #[inline]
    pub fn plus(self, other: Self) -> Self {
        Self {
            count: self.count.wrapping_add(other.count),
            weight: self.weight.wrapping_add(other.weight),
            digest: self.digest.wrapping_add(other.digest),
        }
    }
}

/// What a cell adds to the summary.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Sums {
    pub edges: Sum,
    /// Those other than 1, of the carriers whose home this is.
    pub capacities: Sum,
    pub pairs: Sum,
    /// The pairs that are claimed.
    pub claims: Sum,
}

/// What a cell stores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contents {
    /// Records of loads and of carriers, vacant ones included.
    pub records: [u64; 2],
    pub fleets: u64,
    pub deadlines: u64,
    /// Vertices with more than one link.
    pub lists: u64,
    /// Their links.
    pub listed_links: u64,
}

pub struct Store<W, M> {
    pub layout: Layout,
    /// This cell's positions in its row and its column.
    pub here: [Position; 2],
    pub sides: [Vertices<W>; 2],
    pub sums: Sums,
    /// If edges weigh this less their costs. The digest then has the costs.
    pub unmatched_cost: Option<u32>,
    /// What the auction keeps for the whole cell.
    pub method: M,
    pub mates: Tracked<Mate<W>>,
    pub expiry: Expiry,
}

impl<W: Weight, M> Store<W, M> {
    pub fn new(layout: Layout, cell: CellId) -> Self
    where
        M: Default,
    {
        let mut sides = <[Vertices<W>; 2]>::default();
        sides[Side::Right].adjacency.make_mirror();
        Self {
            layout,
            here: layout.positions(cell),
            sides,
            sums: Sums::default(),
            unmatched_cost: None,
            method: M::default(),
            mates: Tracked::default(),
            expiry: Expiry::default(),
        }
    }

    pub fn cell(&self) -> CellId {
        self.layout.cell(Side::Left, self.here[Side::Right], self.here[Side::Left])
    }

    #[inline]
    pub fn ids(&self, slots: [Slot; 2]) -> [u64; 2] {
        [self.sides[0].ids.id(slots[0]), self.sides[1].ids.id(slots[1])]
    }

    #[inline]
    pub fn records(&self, slots: [Slot; 2]) -> [Record; 2] {
        [self.sides[0].record(slots[0]), self.sides[1].record(slots[1])]
    }

    /// The slots of two vertices, if the cell has both.
    pub fn find(&self, [left, right]: [u64; 2]) -> Option<[Slot; 2]> {
        Some([self.sides[0].ids.find(left)?, self.sides[1].ids.find(right)?])
    }

    /// Visits this cell's edges of a vertex.
    pub fn neighbours(&self, side: Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        for link in self.sides[side].ids.find(vertex).into_iter().flat_map(|it| self.sides[side].adjacency.links(it)) {
            visit(Neighbour { id: self.sides[side.other()].ids.id(link.neighbour()), weight: link.weight() });
        }
    }

    /// Whether this cell has an edge of the vertex, a deadline about it, or a capacity other than 1.
    pub fn has_vertex(&self, side: Side, vertex: u64) -> bool {
        let vertices = &self.sides[side];
        let is_kept =
            |slot| !vertices.adjacency.is_bare(slot) || (side == Side::Right && vertices.usage(slot).capacity != 1);
        vertices.ids.find(vertex).is_some_and(is_kept) || self.expiry.concerns(side, vertex)
    }

    /// How many pairs a carrier may be in, if this cell has a record of it.
    pub fn capacity(&self, right: u64) -> Option<u32> {
        let carriers = &self.sides[Side::Right];
        Some(carriers.usage(carriers.ids.find(right)?).capacity)
    }

    /// Starts fetching what it takes to walk the edges of the next few `slots`, each a stage further than the one after it.
    #[inline]
    pub fn prefetch_ahead(&self, side: Side, slots: &[Slot]) {
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        slots.get(12).inspect(|&&slot| near.prefetch(slot));
        slots.get(7).inspect(|&&slot| near.adjacency.prefetch_links(slot, 0));
        slots.get(3).inspect(|&&slot| far.prefetch_records(near.adjacency.links(slot)));
    }

    /// An edge, as the end with fewer links has it.
    #[inline]
    pub fn link(&self, slots: [Slot; 2]) -> Option<Link<W>> {
        let side = self.shorter(slots);
        self.sides[side].adjacency.link(slots[side], slots[side.other()])
    }

    #[inline]
    pub fn shorter(&self, slots: [Slot; 2]) -> Side {
        let degree = |side: Side| self.sides[side].adjacency.degree(slots[side]);
        if degree(Side::Left) <= degree(Side::Right) { Side::Left } else { Side::Right }
    }

    /// Changes both links of an edge, if there is one.
    pub fn edit_links(&mut self, slots: [Slot; 2], change: impl Fn(&mut Link<W>)) {
        for side in Side::BOTH {
            self.sides[side].adjacency.link_mut(slots[side], slots[side.other()]).map(&change);
        }
    }

    /// The carrier of a load, if this cell holds their pair. It stays until the pair's end has been announced.
    #[inline]
    pub fn mate(&self, load: Slot) -> Option<Slot> {
        self.mates[load].slot()
    }

    /// Who has claimed a load whose pair this cell holds.
    pub fn owner(&self, load: Slot) -> Option<u64> {
        let record = self.sides[Side::Left].record(load);
        record.is(Flag::Booked).then(|| self.mates[load].owner(record))
    }

    /// Notes the owner of a load whose pair this cell holds.
    pub fn set_owner(&mut self, load: Slot, owner: u64) {
        self.sides[Side::Left].edit(load, |record| {
            record.set(Flag::Booked, true);
            self.mates[load].set_owner(record, owner);
        });
    }

    /// Makes a record for a vertex that has none.
    pub fn admit(&mut self, side: Side, id: u64) -> Slot {
        let is_home = self.layout.home_position(side, id) == self.here[side];
        let slot = self.sides[side].add(id, is_home);
        if side == Side::Left && slot == self.mates.len() {
            self.mates.push(Mate::default());
        }
        if !is_home {
            self.sides[side].queues.unasked.set(slot);
        }
        slot
    }

    /// Drops the record of a vertex that has no edges here, and is no fleet.
    pub fn forget(&mut self, side: Side, slot: Slot) {
        self.sides[side].remove(slot);
        if side == Side::Left {
            self.mates[slot] = Mate::default();
        }
    }

    /// What the cell is charged for.
    pub fn contents(&self) -> Contents {
        let sum = |count: fn(&Adjacency<W>) -> u64| self.sides.iter().map(|side| count(&side.adjacency)).sum::<u64>();
        Contents {
            records: self.sides.each_ref().map(|side| side.ids.slots().into()),
            fleets: self.sides[Side::Right].fleets().count().into(),
            deadlines: self.expiry.charged_count(),
            lists: sum(Adjacency::list_count),
            listed_links: 2 * self.sums.edges.count - sum(Adjacency::lone_count),
        }
    }

    /// Closes the gaps that vertices have left, unless they are few. Slots then change.
    ///
    /// A job that has `inserted` many edges leaves some for the next job's to fill, which take less room than its inserts had
    /// reserved. One that has not may be in a full cluster, which takes none until the gaps' room is back.
    ///
    /// The caller says whether a load `may_dangle`: have a mate that has no link back to it.
    pub fn compact_if_sparse(&mut self, inserted: u64, may_dangle: bool) {
        #[cfg(feature = "planted-bugs")]
        if crate::planted::are_all_gaps_filled() {
            return Side::BOTH.into_iter().for_each(|side| self.fill_gaps(side));
        }
        let slots: u64 = self.contents().records.iter().sum();
        if self.sides.iter().map(Vertices::vacancies).sum::<u64>()
            > slots / 1024 + 32 + inserted.saturating_sub(FEW_INSERTS).min(slots) / 8
        {
            self.compact(may_dangle);
        }
    }

    /// Closes all gaps.
    pub fn compact(&mut self, may_dangle: bool) {
        let slots: u64 = self.contents().records.iter().sum();
        let moves: u64 = self.sides.iter().map(Vertices::moves_to_fill_gaps).sum();
        if moves * VISITS_PER_MOVE <= slots + self.sums.edges.count && !may_dangle {
            Side::BOTH.into_iter().for_each(|side| self.fill_gaps(side));
        } else {
            self.renumber();
        }
    }

    /// Moves the last vertices of `side` into its gaps, which visits only their own edges.
    fn fill_gaps(&mut self, side: Side) {
        let (near, far) = side.split(&mut self.sides);
        let len = near.occupied_count();
        let mut gap = 0;
        for from in len..near.ids.slots() {
            if near.is_vacant(from) {
                continue;
            }
            gap = near.move_down(from, gap);
            while let Some(link) = near.adjacency.links(from).next() {
                let neighbour = link.neighbour();
                near.adjacency.remove(from, neighbour);
                near.adjacency.put(gap, link);
                far.adjacency.redirect(neighbour, from, gap);
                if side == Side::Right && self.mates[neighbour].slot() == Some(from) {
                    self.mates[neighbour].set_slot(Some(gap));
                }
            }
            if side == Side::Left {
                self.mates[gap] = self.mates[from];
            }
        }
        near.truncate(len);
        if side == Side::Left {
            self.mates.truncate(len);
        }
    }

    /// Moves all vertices down over the gaps, which visits every record and edge.
    fn renumber(&mut self) {
        let [loads, carriers] = self.sides.each_mut().map(Vertices::take_gaps);
        self.sides[Side::Left].compact(&loads, &carriers);
        self.sides[Side::Right].compact(&carriers, &loads);
        self.mates.retain(|slot, _| !loads.has(slot));
        for mate in self.mates.pages_mut().flatten() {
            if let Some(slot) = mate.slot() {
                mate.set_slot(Some(carriers.lower(slot)));
            }
        }
    }

    /// The updates that would make this cell's share of the graph again.
    pub fn graph_updates(&self) -> impl Iterator<Item = Update> {
        let loads = &self.sides[Side::Left];
        let insert = |load, link: Link<W>| {
            let [left, right] = self.ids([load, link.neighbour()]);
            Update::weighted(left, right, link.weight())
        };
        let edges_of = move |load: Slot| {
            // Each neighbour's id is a cache miss, and whoever takes the updates has too much to do for those to overlap.
            let ahead = (load + 4).min(loads.ids.slots() - 1);
            loads.adjacency.prefetch_links((load + 8).min(loads.ids.slots() - 1), 0);
            loads
                .adjacency
                .links(ahead)
                .take(4 * BUNCH)
                .for_each(|it| self.sides[Side::Right].ids.prefetch(it.neighbour()));
            loads.adjacency.links(load).map(move |it| insert(load, it))
        };
        let inserts = loads.occupied().flat_map(edges_of);
        inserts.chain(self.capacities().filter(|update| update.weight != 1))
    }

    /// The same for its share of the matching, and of the deadlines.
    pub fn pair_updates(&self) -> impl Iterator<Item = Update> {
        let pairs = self.sides[Side::Left].occupied().filter_map(|load| {
            let [left, right] = self.ids([load, self.mate(load)?]);
            Some(self.owner(load).map_or(Update::pair(left, right), |owner| Update::claimed_pair(left, right, owner)))
        });
        let overbooked = self.capacities().filter(|update| update.weight == 1);
        overbooked
            .map(|update| Update::capacity(update.src, COUNTED_CAPACITY))
            .chain(pairs)
            .chain(self.deadline_updates())
    }

    /// The capacities of the fleets whose home this is.
    fn capacities(&self) -> impl Iterator<Item = Update> {
        let carriers = &self.sides[Side::Right];
        let at_home = carriers.fleets().iter().filter(|&(slot, _)| carriers.record(slot).is(Flag::Home));
        at_home.map(|(slot, usage)| Update::capacity(carriers.ids.id(slot), usage.capacity))
    }
}

/// Visits `items` a [`BUNCH`] at a time.
#[inline]
pub fn for_each_bunch<T>(items: impl Iterator<Item = T>, visit: impl FnMut(&[T])) {
    lookups::in_groups_of::<BUNCH, T>(items, visit);
}
