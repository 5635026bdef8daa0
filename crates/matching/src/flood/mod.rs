//! A pass for when far more loads are free than one column of relays could take, as after a storm or a great batch.
//!
//! It matches free loads with spare places, undoes no pair, and uses every column:
//!
//! 1. Each cell tells its row what its edges are worth to each free load. That is its *bid*.
//! 2. The highest bidder sends the load's best edges to a solver in its own column, which has that column's carriers.
//! 3. The solver answers which edge each load takes.
//! 4. The cell that holds the edge announces the pair, as it would one that an update had changed.
//!
//! So a load has several good edges at one solver, where an ordinary sample would bring it one at each. A solver is told no
//! ids, and so holds about three times as many loads. New pairs that do not fit one exchange cost another, and not a pass.

mod solver;

use roundhouse_model::Coin;
pub use solver::{solve, solver_count};

use crate::budget::Quotas;
use crate::gauge::{CHOICES, STEPS, Shortlist, TIGHT, cost_at, noise, pack, plain_cost, unpack};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{BIDS, Bid, Candidate, TAKEN, candidates, short_spare};
use crate::money::{exp2, log2};
use crate::partition::Partition;
use crate::relay::Allowance;
use crate::store::{Flag, Slot, Store};
use crate::weight::Weight;
use crate::word::Word;

/// Marks a load in a list of slots.
const LOAD_MARK: Slot = 1 << 31;

/// One cell's part in a flooded pass.
pub struct Flood {
    coin: Coin,
    /// The loads that it has bid for, in the order of the bids.
    loads: Vec<Slot>,
    /// What it has sent to each cell of the column: for each load its slot, which is marked, and then its carriers'.
    sent: Vec<Vec<Slot>>,
}

impl Flood {
    /// Sends the row the `most` best bids. Also returns about how many loads this cell will win, and how many bids did not fit.
    pub fn bid<W: Weight>(store: &mut Store<W>, coin: Coin, most: usize, outbox: &mut Outbox) -> (Self, u64, u64) {
        let fractions: [f32; 256] = std::array::from_fn(|cost| exp2(-(cost as f32) / STEPS as f32));
        let [loads, carriers] = &mut store.sides;
        // The loads that get bids will answer for every edge with room at both ends.
        loads.queues.dirty.clear_all();
        let mut lap = carriers.queues.dirty.lap();
        while let Some(carrier) = carriers.queues.dirty.next(&mut lap) {
            if carriers.usage(carrier).spare() >= 0 {
                carriers.queues.dirty.clear(carrier);
            }
        }
        let (mut best, mut at_home) = (Shortlist::new(most), 0);
        for load in 0..loads.ids.slots() {
            let [loads, carriers] = &store.sides;
            let record = loads.record(load);
            if record.is(Flag::Full) || record.is(Flag::Booked) {
                continue;
            }
            loads.adjacency.prefetch_links((load + 8).min(loads.ids.slots() - 1), 0);
            let fraction = loads.adjacency.links(load).fold(0.0, |sum, link| {
                let carrier = carriers.record(link.neighbour());
                let cost = cost_at(store, record.price().amount() + carrier.price().amount(), link.weight());
                sum + if carrier.is(Flag::Full) { 0.0 } else { fractions[usize::from(cost)] }
            });
            at_home += usize::from(record.is(Flag::Home));
            if fraction > 0.0 {
                // The hash spreads those that do not fit.
                let cost = u16::from((-log2(fraction) * STEPS as f32) as u8) << 8;
                best.offer(pack(cost + u16::from(hash(coin, loads.ids.id(load))[4]), [load, 0]));
                store.sides[Side::Left].queues.dirty.set(load);
            }
        }
        let loads = &store.sides[Side::Left];
        let bid = |packed: u64| Bid { load: hash(coin, loads.ids.id(unpack(packed)[0])), cost: (packed >> 56) as u8 };
        let mut bids = Vec::from_iter(best.drain().map(|packed| (bid(packed), unpack(packed)[0])));
        drop(best);
        bids.sort_unstable_by_key(|&(bid, load)| (number(bid.load), bid.cost, load));
        outbox.reserve_broadcast(Side::Left, bids.len() * Bid::BYTES);
        bids.iter().for_each(|&(bid, _)| outbox.broadcast(Side::Left, BIDS, bid));
        let unsent = loads.queues.dirty.count() - bids.len() as u64;
        let loads = Vec::from_iter(bids.iter().map(|&(_, load)| load));
        (Self { coin, loads, sent: Vec::new() }, bids.len().min(at_home) as u64, unsent)
    }

    /// Keeps the loads for which this cell's bid is the best. Of two with the same hash, one cell wins both or they lose.
    fn keep_winners(&mut self, here: Position, columns: Position, inbox: &Inbox) {
        let rank =
            |bid: Bid, from: Position| (bid.cost, (u16::from(from) + u16::from(bid.load[4])) % u16::from(columns));
        let rivals = (0..columns).filter(|&from| from != here);
        let mut rivals = Vec::from_iter(rivals.map(|from| (from, inbox.from(Side::Left, from, BIDS).peekable())));
        let mut own = inbox.from(Side::Left, here, BIDS);
        self.loads.retain(|_| {
            let own = own.next().expect("each has a bid");
            rivals.iter_mut().all(|(from, bids)| {
                while bids.next_if(|bid| number(bid.load) < number(own.load)).is_some() {}
                bids.peek().is_none_or(|&bid| bid.load != own.load || rank(own, here) < rank(bid, *from))
            })
        });
        self.loads.shrink_to_fit();
    }

    /// Sends the solvers the loads that this cell has won, and returns how many it had to leave out.
    pub fn send<W: Weight>(
        &mut self,
        store: &Store<W>,
        partition: Partition,
        quotas: Quotas,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) -> u64 {
        let rows = usize::from(partition.rows);
        self.keep_winners(store.here[Side::Left], store.layout.grid.columns as Position, inbox);
        let loads = std::mem::take(&mut self.loads);
        let sent_bytes = Candidate::<W>::BYTES + size_of::<Slot>();
        let (loads, rest) = loads.split_at(loads.len().min(quotas.candidates_bytes / (sent_bytes + size_of::<Slot>())));
        let edges_max = (quotas.candidates_bytes / loads.len().max(1) - size_of::<Slot>()) / sent_bytes;
        let mut left_out = rest.len();

        let mut chooser =
            Chooser { store, partition, coin: self.coin, edges_max: edges_max.min(CHOICES), edges: vec![] };
        let mut allowances = vec![Allowance::new(solver::charges::<W>(rows)); rows];
        for at in 0..loads.len() {
            allowances[chooser.choose(&loads[at..])].ask(chooser.edges.len());
        }
        let counts = Vec::from_iter(allowances.iter_mut().map(|it| it.divide(quotas.flood_solver_bytes / rows)));
        outbox.reserve((0..).zip(&counts).map(|(row, [_, edges])| (Side::Right, row, edges * Candidate::<W>::BYTES)));
        self.sent = Vec::from_iter(counts.iter().map(|[loads, edges]| Vec::with_capacity(loads + edges)));
        for (at, &load) in loads.iter().enumerate() {
            let row = chooser.choose(&loads[at..]);
            let count = allowances[row].take(chooser.edges.len());
            left_out += usize::from(count == 0 && !chooser.edges.is_empty());
            self.sent[row].extend((count > 0).then_some(load | LOAD_MARK));
            for (rank, &(_, carrier, weight)) in chooser.edges[..count].iter().enumerate() {
                let carriers = &store.sides[Side::Right];
                let candidate = Candidate {
                    carrier: hash(self.coin, carriers.ids.id(carrier)),
                    weight: W::new(weight),
                    spare: short_spare(carriers.usage(carrier)) * if rank == 0 { -1 } else { 1 },
                    cost: plain_cost(store, [load, carrier], weight),
                };
                self.sent[row].push(carrier);
                outbox.send(Side::Right, row as Position, candidates(), candidate);
            }
        }
        left_out as u64
    }

    /// Makes pairs of the edges that the solvers have taken, to be announced.
    pub fn accept<W: Weight>(self, store: &mut Store<W>, inbox: &Inbox) {
        for (row, sent) in (0..).zip(self.sent) {
            let loads = sent.chunk_by(|_, next| next & LOAD_MARK == 0);
            for (of_load, taken) in loads.zip(inbox.from(Side::Right, row, TAKEN)) {
                let Some(&carrier) = of_load[1..].get(usize::from(taken)) else { continue };
                let (load, slots) = (of_load[0] & !LOAD_MARK, [of_load[0] & !LOAD_MARK, carrier]);
                let cost = plain_cost(store, slots, store.link(slots).expect("it is an edge").weight());
                store.set_paired(slots, true);
                store.sides[Side::Left].set_pair_cost(load, cost);
                store.sides[Side::Left].queues.changed.set(load);
            }
        }
    }
}

/// Chooses a load's solver, and its best edges there.
struct Chooser<'a, W> {
    store: &'a Store<W>,
    partition: Partition,
    coin: Coin,
    edges_max: usize,
    /// Those of the last load, the best first: a rank, the carrier and the weight.
    edges: Vec<(i32, Slot, u32)>,
}

impl<W: Weight> Chooser<'_, W> {
    /// Does so for the first of `loads`, and returns the solver's row.
    fn choose(&mut self, loads: &[Slot]) -> usize {
        let (store, partition, coin, load) = (self.store, self.partition, self.coin, loads[0]);
        store.prefetch_ahead(Side::Left, loads);
        // Only those that claims have named are invited now. They go the ordinary way.
        let is_open = |side: Side, slot| {
            !store.sides[side].record(slot).is(Flag::Full) && !store.sides[side].queues.invited.has(slot)
        };
        let edges = || {
            let links = store.sides[Side::Left].adjacency.links(load);
            links.filter(|link| is_open(Side::Right, link.neighbour())).map(|link| {
                let solver = partition.solver(store.sides[Side::Right].record(link.neighbour()));
                (link, i32::from(plain_cost(store, [load, link.neighbour()], link.weight())), solver)
            })
        };
        let (mut solver, mut fractions) = (0, [0.0_f32; 32]);
        if partition.count > 1 {
            edges().for_each(|(_, cost, at)| fractions[usize::from(at)] += exp2((TIGHT - cost) as f32 / STEPS as f32));
            let rank = |&at: &u8| (fractions[usize::from(at)].to_bits(), coin.toss(pack(0, [load, at.into()])));
            solver = (0..partition.count).max_by_key(rank).unwrap_or(0);
        }
        self.edges.clear();
        edges().filter(|edge| edge.2 == solver && is_open(Side::Left, load)).for_each(|(link, cost, _)| {
            // Only a little noise, to break ties. Most carriers have few loads that they are right for, and must get one.
            let rank = 4 * cost + noise(coin.toss(pack(0, [load, link.neighbour()])));
            let edge = (rank, link.neighbour(), link.weight());
            self.edges.insert(self.edges.partition_point(|&other| other < edge), edge);
            self.edges.truncate(self.edges_max);
        });
        partition.row_of(solver).into()
    }
}

/// Five bytes that stand for an id in this pass. Among 100,000 ids, two have the same in one pass of 200.
fn hash(coin: Coin, id: u64) -> [u8; 5] {
    *coin.toss(id).to_le_bytes().first_chunk().expect("it is longer")
}

#[inline]
fn number([a, b, c, d, e]: [u8; 5]) -> u64 {
    u64::from_le_bytes([e, d, c, b, a, 0, 0, 0])
}
