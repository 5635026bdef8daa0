//! Each cell's part of the sample: the best few edges of each vertex that has work to do.
//!
//! Those are the *dirty* vertices, which may have a neighbour with room, and those that the search has reached. An edge is
//! worth sending only if its other end has room or has been reached too, since a solver can move nobody else.

use crate::audit;
use crate::collector::collect;
use crate::gauge::{CHOICES, Gauge, STEPS, Shortlist, pack, plain_cost, unpack};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{Edge, FREE_LOADS, NEIGHBOURS, OPEN_CARRIERS, OpenCarrier, UNKNOWN_SPARE, edges, short_spare};
use crate::money::log2;
use crate::partition::Partition;
#[cfg(feature = "planted-bugs")]
use crate::planted::{Bug, is_planted};
use crate::store::{Flag, Link, Slot, Store};
use crate::weight::Weight;

/// What an edge is sent for. When not all fit, the first kinds go first.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// It is a pair that may have to give way: its carrier has too many, or has claims or better bids.
    Eviction,
    /// Both its ends have room.
    Match,
    /// It is the pair of a load that the search has reached.
    Pair,
    /// It may be on an alternating path.
    Path,
}

/// The ranks of one purpose.
const RANKS: u16 = 1024;

pub struct Sampler {
    pub gauge: Gauge,
    pub partition: Partition,
    /// How many edges the cell may send to each collector.
    pub most: usize,
    /// Whether the whole graph fits one solver, and so is sent.
    pub is_whole: bool,
}

/// The edges that a cell has chosen for each of its row's two collectors.
struct Samples {
    partition: Partition,
    lists: [Shortlist<u64>; 2],
}

impl Samples {
    fn new(sampler: &Sampler) -> Self {
        Self { partition: sampler.partition, lists: [(); 2].map(|()| Shortlist::new(sampler.most)) }
    }

    /// The load alone decides the collector, whatever the edge was chosen for. All cells of a row agree about a load, but not
    /// about what is worth sending. If two collectors got a load's edges, two solvers could each give it a pair.
    #[inline]
    fn offer<W: Weight>(&mut self, store: &Store<W>, packed: u64) {
        let half = self.partition.half_of_edge(store, unpack(packed));
        #[cfg(feature = "planted-bugs")]
        let half = if is_planted(Bug::LoadAtTwoSolvers) && store.here[Side::Left] == 0 { 0 } else { half };
        self.lists[half].offer(packed);
    }
}

impl Sampler {
    /// Sends the sample to the collector. The carriers in `claimed` may have to give up so many pairs to claims.
    ///
    /// Returns whether it may have left edges out of a graph that is to be solved whole.
    pub fn send<W: Weight>(
        &self,
        store: &mut Store<W>,
        claimed: impl Iterator<Item = (Slot, usize)>,
        outbox: &mut Outbox,
    ) -> bool {
        let mut samples = Samples::new(self);
        if self.is_whole {
            self.offer_all(store, &mut samples);
        }
        claimed.for_each(|(carrier, claims)| offer_evictions(store, carrier, claims, &mut samples));
        let mut best = [Shortlist::new(0), Shortlist::new(0)];
        for side in Side::BOTH {
            let queues = &mut store.sides[side].queues;
            let mut slots =
                Vec::from_iter(queues.active.iter().filter(|&slot| !queues.dirty.has(slot)).take(2 * self.most));
            // What is left of a long queue takes its turn in the next pass.
            let mut lap = queues.dirty.lap();
            slots.extend(std::iter::from_fn(|| queues.dirty.next(&mut lap)).take(4 * self.most));
            for (at, &slot) in slots.iter().enumerate() {
                store.prefetch_ahead(side, &slots[at..]);
                if side == Side::Right && store.sides[side].usage(slot).spare() < 0 {
                    offer_evictions(store, slot, 0, &mut samples);
                } else if !self.offer_best(store, side, slot, &mut best, &mut samples) {
                    store.sides[side].queues.dirty.clear(slot);
                }
            }
        }
        let counts = self.post(store, samples, outbox);
        self.is_whole && (counts[0] == self.most || counts[1] > 0)
    }

    /// Sends what the audit has invited: each load's pair and a few of its gaining edges, and the pairs that those would replace.
    pub fn send_for_audit<W: Weight>(&self, store: &Store<W>, inbox: &Inbox, outbox: &mut Outbox) {
        let (mut samples, [loads, carriers]) = (Samples::new(self), &store.sides);
        self.offer_outbid_pairs(store, inbox, &mut samples);
        let mut best = Shortlist::new(CHOICES.div_ceil(store.layout.line_len(Side::Left)));
        for load in loads.queues.active.iter() {
            if let Some(carrier) = store.mate(load) {
                samples.offer(store, pack(Purpose::Pair as u16 * RANKS, [load, carrier]));
            }
            let place = |side, record| (self.partition.half(side, record), self.partition.solver(record));
            let own_place = place(Side::Left, loads.record(load));
            loads.adjacency.links(load).for_each(|link| {
                let (slots, carrier) = ([load, link.neighbour()], carriers.record(link.neighbour()));
                let is_offered = !carrier.is(Flag::Full) || carriers.queues.invited.has(link.neighbour());
                if let Some(gain) = is_offered.then(|| audit::gain(store, slots, link.weight())).flatten() {
                    best.offer((
                        place(Side::Right, carrier) != own_place,
                        audit::lot(self.gauge.coin, slots, gain),
                        slots,
                    ));
                }
            });
            for (_, _, slots) in best.drain() {
                let ranked = store.link(slots).and_then(|link| self.rank(store, slots, link, Purpose::Path));
                samples.offer(store, ranked.expect("a gaining edge has a rank"));
            }
        }
        self.post(store, samples, outbox);
    }

    /// Offers the lightest pairs of the carriers that an audit has invited, as many as they have bids.
    ///
    /// Every cell of a column may have a pair of each small fleet. So these get only half of the sample, or they would crowd out
    /// all bids. Those that are no heavier than their fleet's mean go first, as any of them makes way for a gain.
    fn offer_outbid_pairs<W: Weight>(&self, store: &Store<W>, inbox: &Inbox, samples: &mut Samples) {
        let (carriers, mut kept) = (&store.sides[Side::Right], Shortlist::new(self.most / 2));
        let mut invited = collect(|| inbox.read(Side::Right, NEIGHBOURS).filter_map(|it| carriers.ids.find(it.id)));
        invited.sort_unstable();
        for bids in invited.chunk_by(|a, b| a == b) {
            let (carrier, usage) = (bids[0], carriers.usage(bids[0]));
            // A fleet's pairs are spread over its column by their loads, as the bids are, but not quite evenly.
            let wanted = (bids.len() as i64 - usage.spare()).max(0) as usize;
            let share = (wanted + wanted / 4).div_ceil(store.layout.line_len(Side::Right));
            for (weight, load) in lightest_pairs(store, carrier, share.min(wanted).min(kept.most())).drain() {
                // A bidder cannot be both at the solver of its bid and at this one. Where all are both, half must go each way.
                if store.sides[Side::Left].queues.active.has(load) && self.gauge.coin.with(0).below(load.into(), 2) == 0
                {
                    continue;
                }
                let is_heavy = u64::from(weight) * u64::from(usage.pairs - usage.claims) > usage.weight;
                let lot = self.gauge.coin.below(load.into(), (RANKS / 2).into()) as u16;
                kept.offer(pack(
                    Purpose::Eviction as u16 * RANKS + u16::from(is_heavy) * RANKS / 2 + lot,
                    [load, carrier],
                ));
            }
        }
        kept.drain().for_each(|packed| samples.offer(store, packed));
    }

    /// Returns how many edges it has sent to each collector.
    fn post<W: Weight>(&self, store: &Store<W>, samples: Samples, outbox: &mut Outbox) -> [usize; 2] {
        let samples = samples.lists.map(Shortlist::into_sorted);
        for (sample, collector) in samples.iter().zip(self.partition.columns) {
            for &packed in sample {
                let is_eviction = (packed >> 48) as u16 / RANKS == Purpose::Eviction as u16;
                outbox.send(Side::Left, collector, edges(), self.edge(store, unpack(packed), is_eviction));
            }
        }
        samples.map(|sample| sample.len())
    }

    fn offer_all<W: Weight>(&self, store: &Store<W>, samples: &mut Samples) {
        let loads = &store.sides[Side::Left];
        for load in loads.occupied().filter(|&load| !loads.record(load).is(Flag::Booked)) {
            for link in loads.adjacency.links(load) {
                let purpose = if link.is_paired() { Purpose::Pair } else { Purpose::Path };
                samples.offer(store, pack(purpose as u16 * RANKS + RANKS - 1, [load, link.neighbour()]));
            }
        }
    }

    /// Offers a vertex's best edges to ends with room, and to ends that the search has reached.
    ///
    /// Returns whether it has any edge with room at both ends.
    #[inline]
    fn offer_best<W: Weight>(
        &self,
        store: &Store<W>,
        side: Side,
        slot: Slot,
        best: &mut [Shortlist<u64>; 2],
        samples: &mut Samples,
    ) -> bool {
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        let (record, is_dirty) = (near.record(slot), near.queues.dirty.has(slot));
        let (has_room, half) = (!record.is(Flag::Full), self.partition.half(side, record));
        if record.is(Flag::Booked) || !(has_room || near.queues.active.has(slot)) {
            return false;
        }
        if let Some(carrier) = (side == Side::Left && !has_room).then(|| store.mate(slot)).flatten() {
            samples.offer(store, pack(Purpose::Pair as u16 * RANKS, [slot, carrier]));
        }
        let places = if record.is(Flag::Fleet) { near.usage(slot).spare().max(1) as usize } else { 1 };
        let picks = (CHOICES + 2 * (places - 1)).div_ceil(store.layout.line_len(side));
        best.iter_mut().for_each(|list| list.keep(picks.min(self.most)));
        // A hub's edges are all looked at only when that is needed to find a neighbour with room.
        let luck = self.gauge.coin.toss(slot.into());
        let links = || if is_dirty { near.adjacency.links(slot) } else { near.adjacency.some_links(slot, luck) };
        let mut has_match = false;
        links().for_each(|link| {
            let (other, other_record) = (link.neighbour(), far.record(link.neighbour()));
            let (is_open, is_reached) =
                (!other_record.is(Flag::Full), far.queues.invited.has(other) || far.queues.active.has(other));
            has_match |= has_room && is_open;
            let is_wanted = match side {
                Side::Left => is_open || (is_reached && !other_record.is(Flag::Booked)),
                // Other loads speak for themselves.
                Side::Right => is_open && !far.queues.dirty.has(other) && !far.queues.active.has(other),
            };
            if is_wanted && !link.is_paired() && self.partition.half(side.other(), other_record) == half {
                let purpose = if has_room && is_open { Purpose::Match } else { Purpose::Path };
                let packed = self.rank(store, side.arrange(slot, other), link, purpose);
                packed.into_iter().for_each(|packed| best[usize::from(is_open)].offer(packed));
            }
        });
        best.iter_mut().flat_map(Shortlist::drain).for_each(|packed| samples.offer(store, packed));
        has_match
    }

    /// Ranks an edge by the weight that it carries in the fractional matching.
    #[inline]
    fn rank<W: Weight>(&self, store: &Store<W>, slots: [Slot; 2], link: Link<W>, purpose: Purpose) -> Option<u64> {
        let lightness = if W::IS_STORED { (33.0 - log2(link.weight() as f32)) * STEPS as f32 } else { 0.0 };
        let rank = self.rank_at_load(store, slots, link.weight())?;
        Some(pack(purpose as u16 * RANKS + u16::from(rank) + lightness as u16, slots))
    }

    #[inline]
    fn rank_at_load<W: Weight>(&self, store: &Store<W>, slots: [Slot; 2], weight: u32) -> Option<u8> {
        let [load, carrier] = store.records(slots);
        // A load goes to one solver only. So that the cells of its row send edges for the same one, they favour its own.
        let is_apart = self.partition.solver(load) != self.partition.solver(carrier);
        // Part of a path is no path, so the edges of a tree and its ways out go before those between trees.
        let is_across = carrier.is(Flag::Full) && load.group() != carrier.group();
        let halvings = u8::from(is_apart) * 2 + u8::from(is_across) * 8;
        Some(self.gauge.cost(store, slots, weight)?.saturating_add(halvings * STEPS as u8))
    }

    /// An edge of this cell, as it travels.
    pub fn edge<W: Weight>(&self, store: &Store<W>, slots: [Slot; 2], is_pinned: bool) -> Edge<W> {
        let ([load, carrier], [left, right]) = (store.records(slots), store.ids(slots));
        let (link, carriers) = (store.link(slots).expect("it is an edge"), &store.sides[Side::Right]);
        // An audit names the pairs that are to give way. If it tied a fleet's other loads to its solver, they could bid nowhere else.
        let is_reached = carriers.queues.invited.has(slots[1]) || carriers.queues.active.has(slots[1]);
        let flags = [
            (Edge::<W>::PAIRED, link.is_paired()),
            (Edge::<W>::FREE, load.is(Flag::Sure) && !load.is(Flag::Full)),
            (Edge::<W>::PINNED, link.is_paired() && (is_pinned || (is_reached && !self.gauge.is_audit))),
        ];
        Edge {
            left,
            right,
            weight: link.weight,
            spare: match carrier.is(Flag::Sure) {
                #[cfg(feature = "planted-bugs")]
                true if is_planted(Bug::PlacesAtTwoSolvers) => short_spare(carriers.usage(slots[1])),
                true if self.partition.half_of_edge(store, slots) != self.partition.half(Side::Right, carrier) => 0,
                true => short_spare(carriers.usage(slots[1])),
                false => UNKNOWN_SPARE,
            },
            cost: plain_cost(store, slots, link.weight()),
            rank: self.rank_at_load(store, slots, link.weight()).unwrap_or(u8::MAX),
            bits: flags
                .into_iter()
                .fold(self.partition.solver(carrier), |bits, (flag, on)| bits | (flag * u8::from(on))),
        }
    }

    /// Tells the collector which of the vertices that have `joined` at this home have room.
    ///
    /// Their new copies have sent edges without knowing. Waiting for the answers would cost every job an exchange.
    pub fn vouch<W: Weight>(&self, store: &Store<W>, side: Side, joined: &[(Position, Slot)], outbox: &mut Outbox) {
        let vertices = &store.sides[side];
        let mut slots = Vec::from_iter(joined.iter().map(|&(_, slot)| slot));
        slots.sort_unstable();
        slots.dedup();
        for slot in slots.into_iter().filter(|&slot| !vertices.record(slot).is(Flag::Full)) {
            let (id, record) = (vertices.ids.id(slot), vertices.record(slot));
            let (collector, solver) =
                (self.partition.columns[self.partition.half(side, record)], self.partition.solver(record));
            if side == Side::Left {
                outbox.send(side, collector, FREE_LOADS, id);
            } else {
                let open = OpenCarrier { id, spare: short_spare(vertices.usage(slot)), solver };
                outbox.send(Side::Left, collector, OPEN_CARRIERS, open);
            }
        }
    }
}

/// Offers the lightest unclaimed pairs of a carrier: as many as must go if it gets `claims` more.
fn offer_evictions<W: Weight>(store: &Store<W>, carrier: Slot, claims: usize, samples: &mut Samples) {
    let count = claims as i64 - store.sides[Side::Right].usage(carrier).spare();
    let mut lightest = lightest_pairs(store, carrier, (count.max(0) as usize).min(samples.lists[0].most()));
    lightest
        .drain()
        .for_each(|(_, load)| samples.offer(store, pack(Purpose::Eviction as u16 * RANKS, [load, carrier])));
}

/// The weights and loads of up to `count` unclaimed pairs of a carrier in this cell.
fn lightest_pairs<W: Weight>(store: &Store<W>, carrier: Slot, count: usize) -> Shortlist<(u32, Slot)> {
    let ([loads, carriers], mut lightest) = (&store.sides, Shortlist::new(count));
    if count > 0 {
        let pairs = carriers.adjacency.links(carrier).filter(|link| link.is_paired());
        let unclaimed = pairs.filter(|link| !loads.record(link.neighbour()).is(Flag::Booked));
        unclaimed.for_each(|link| lightest.offer((link.weight(), link.neighbour())));
    }
    lightest
}
