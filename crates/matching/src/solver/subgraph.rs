//! What a solver has gathered, renumbered from zero.

use roundhouse_model::Coin;

use crate::layout::Side;
use crate::mail::Inbox;
use crate::records::{End, Role, Sampled, VetoAll, VetoChosen};
use crate::store::{Index, SLOTS_MAX};

/// Stands for no vertex.
pub const NONE: u32 = u32::MAX;
/// A vertex's number has as many bits as a slot.
const NUMBER_BITS: u32 = SLOTS_MAX.count_ones();

/// The vertices of one side.
pub struct Part {
    pub ids: Vec<u64>,
    /// Each one's mate when it was gathered, or [`NONE`].
    pub mates: Vec<u32>,
    /// How plentiful each one's edges are in the whole graph, roughly.
    pub plenty: Vec<u8>,
}

/// A bipartite graph with a matching, between *choosers* and *chosen* vertices.
pub struct Subgraph {
    pub choosers: Part,
    pub chosen: Part,
    /// Chooser `c` has the edges `starts[c]..starts[c + 1]`.
    pub starts: Vec<u32>,
    /// Each edge's chosen end. A chooser's scarcest neighbour comes first.
    pub ends: Vec<u32>,
}

/// Numbers up to so many vertices of one side, as they come.
pub struct Numbering {
    pub part: Part,
    len_max: usize,
    index: Index,
    coin: Coin,
}

impl Numbering {
    pub fn new(len_max: usize, coin: Coin) -> Self {
        let (ids, mates, plenty) =
            (Vec::with_capacity(len_max), Vec::with_capacity(len_max), Vec::with_capacity(len_max));
        Self { part: Part { ids, mates, plenty }, len_max, index: Index::with_room(len_max), coin }
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<u32> {
        self.index.find(self.coin.toss(id) as u32, |number| self.part.ids[number as usize] == id)
    }

    pub fn len(&self) -> u32 {
        self.part.ids.len() as u32
    }

    /// Numbers a new vertex, if there is room.
    pub fn try_add(&mut self, id: u64, mate: u32, plenty: u8) -> Option<u32> {
        (self.part.ids.len() < self.len_max).then(|| self.add(id, mate, plenty))
    }

    fn add(&mut self, id: u64, mate: u32, plenty: u8) -> u32 {
        let number = self.len();
        self.index.insert(self.coin.toss(id) as u32, number);
        self.part.ids.push(id);
        self.part.mates.push(mate);
        self.part.plenty.push(plenty);
        number
    }
}

impl Subgraph {
    /// Keeps the edges from the line of `side` whose ends are each either surely free, or here with their pair.
    pub fn gathered(inbox: &Inbox, side: Side, coin: Coin) -> Self {
        let mut vetoed: Vec<u64> = inbox.records(side).map(|VetoChosen { vertex }| vertex).collect();
        vetoed.sort_unstable();
        let trusted = inbox.count::<VetoAll>(side) == 0;
        let is_free = |at: usize, id: u64, end: End| match end {
            End::Free => true,
            End::Asked => trusted && (at == 0 || vetoed.binary_search(&id).is_err()),
            End::Taken => false,
        };

        let len_max = inbox.count::<Sampled>(side);
        let mut numberings = [0, 1].map(|at| Numbering::new(len_max, coin.with(at)));
        let mut edges = Vec::with_capacity(len_max);
        for pair in inbox.records::<Sampled>(side).filter(|edge| edge.role() == Role::Pair) {
            let number = edges.len() as u32;
            numberings[0].add(pair.chooser, number, u8::MAX);
            numberings[1].add(pair.chosen, number, u8::MAX);
            edges.push([number; 2]);
        }
        for edge in inbox.records::<Sampled>(side).filter(|edge| edge.role() != Role::Pair) {
            let (ids, ends) = ([edge.chooser, edge.chosen], edge.ends());
            let found = [0, 1].map(|at| numberings[at].find(ids[at]));
            // A vertex that is here already came with its pair, or over an edge that proved it free.
            if (0..2).all(|at| found[at].is_some() || is_free(at, ids[at], ends[at])) {
                edges.push(
                    [0, 1].map(|at| found[at].unwrap_or_else(|| numberings[at].add(ids[at], NONE, edge.plenty()[at]))),
                );
            }
        }
        let [choosers, chosen] = numberings.map(|numbering| numbering.part);
        Self::of(choosers, chosen, edges)
    }

    fn of(choosers: Part, chosen: Part, edges: Vec<[u32; 2]>) -> Self {
        // Edges sort fastest as single numbers: the chooser, then the plenty of the chosen end, then that end.
        let key = |[from, to]: [u32; 2]| {
            (u64::from(from) << u32::BITS) | (u64::from(chosen.plenty[to as usize]) << NUMBER_BITS) | u64::from(to)
        };
        let mut keys: Vec<u64> = edges.into_iter().map(key).collect();
        keys.sort_unstable();
        keys.dedup();
        let mut starts = vec![0; choosers.ids.len() + 1];
        keys.iter().for_each(|key| starts[(key >> u32::BITS) as usize + 1] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        Self { choosers, chosen, starts, ends: keys.iter().map(|&key| key as u32 % (1 << NUMBER_BITS)).collect() }
    }

    pub fn edge_count(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    pub fn neighbours(&self, chooser: u32) -> &[u32] {
        &self.ends[self.starts[chooser as usize] as usize..self.starts[chooser as usize + 1] as usize]
    }
}
