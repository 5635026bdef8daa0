//! Choosing the vertices whose edges are worth gathering.
//!
//! The bound exceeds the weight by the dual values of the free loads and of the spare places, and by the slack of the pairs.
//! Any better matching differs from ours along alternating paths of nearly tight edges that touch such a share of the gap.
//! So vertices with a share are *roots*, from which trees grow: a vertex invites its best neighbours, and each of those its
//! partner. A tree's vertices take their root's group, so that it goes to one solver whole.
//!
//! Each invitation is a broadcast that rides on an exchange that the job has anyway, which gives two levels a pass.

use roundhouse_model::Coin;

use crate::gauge::{CHOICES, Gauge, STEPS, Shortlist, TIGHT, cost_at, noise, pack, plain_cost, unpack};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{Invitation, NEIGHBOURS, PARTNERS, ROOTS};
use crate::money::{Money, log2};
use crate::prices::TEMPERATURE;
use crate::store::{Flag, Slot, Store, Vertices};
use crate::weight::Weight;

/// A share of the gap that is below this part of a weight may be only the blur of the prices.
const BLUR: f32 = 3.0 * TEMPERATURE;
/// How many vertices are looked at to draw one root. About one in a hundred has a share of the gap.
const LOOKS_PER_ROOT: usize = 256;
/// A neighbour with room counts as one whose pair is this dear, which few are.
const SPARE_PLACE_COST: i32 = TIGHT + 8 * STEPS;

/// Forgets all trees. Every cell does so in the same step.
pub fn clear<W: Weight>(store: &mut Store<W>) {
    for vertices in &mut store.sides {
        while let Some(slot) = vertices.queues.invited.pop() {
            vertices.set_group(slot, vertices.own_group(vertices.ids.id(slot)));
        }
        let queues = &mut vertices.queues;
        [&mut queues.active, &mut queues.to_neighbours, &mut queues.to_partners]
            .into_iter()
            .for_each(|it| it.clear_all());
    }
}

/// Proposes roots for a search of this `width`, drawn by their shares of the gap from a stretch of this cell's vertices.
pub fn propose_roots<W: Weight>(store: &Store<W>, width: usize, coin: Coin, outbox: &mut Outbox) {
    let mut best = Shortlist::new(width.div_ceil(2));
    for side in Side::BOTH {
        let (slots, coin) = (store.sides[side].ids.slots(), coin.with(side as u64));
        let start = coin.below(u64::MAX, slots.into()) as Slot;
        for slot in (start..slots).chain(0..start).take(width * LOOKS_PER_ROOT / 2) {
            let share = share_of_gap(store, side, slot);
            if share > Money::LEAST.amount() {
                best.offer((noise(coin.toss(slot.into())) - (log2(share) * STEPS as f32) as i32, side, slot));
            }
        }
    }
    for (_, side, slot) in best.into_sorted() {
        outbox.broadcast(side, ROOTS, store.sides[side].ids.id(slot));
        if let Some(carrier) = (side == Side::Left).then(|| store.mate(slot)).flatten() {
            outbox.broadcast(Side::Right, ROOTS, store.sides[Side::Right].ids.id(carrier));
        }
    }
}

/// A vertex's share of the gap, if this cell answers for it: at home if it has room, and where its pair is if not.
///
/// With equal weights a slack pair can be bettered only on the way to a free vertex, so those alone are roots.
#[inline]
fn share_of_gap<W: Weight>(store: &Store<W>, side: Side, slot: Slot) -> f32 {
    let record = store.sides[side].record(slot);
    match (record.is(Flag::Booked), record.is(Flag::Full), side) {
        (false, false, _) if record.is(Flag::Home) => record.price().amount(),
        (false, true, Side::Left) if W::IS_STORED => store.mate(slot).map_or(0.0, |carrier| {
            let duals = record.dual().amount() + store.sides[Side::Right].record(carrier).dual().amount();
            duals - record.weight.get() as f32 * (1.0 + BLUR)
        }),
        _ => 0.0,
    }
}

/// Starts trees at the proposed roots, and at the vertices that updates or news have just left with a share of the gap.
pub fn plant<W: Weight>(store: &mut Store<W>, width: usize, inbox: &Inbox) {
    for side in Side::BOTH {
        let start = |store: &mut Store<W>, slot| {
            let queues = &mut store.sides[side].queues;
            if !queues.active.has(slot) {
                queues.active.set(slot);
                queues.to_neighbours.set(slot);
            }
        };
        // Any more would only crowd the sample. They can still be proposed later.
        let mut room = 2 * width;
        while room > 0
            && let Some(slot) = store.sides[side].queues.roots.pop()
        {
            if has_new_share(&store.sides[side], slot) {
                start(store, slot);
                room -= 1;
            }
        }
        store.sides[side].queues.roots.clear_all();
        let proposed = inbox.read(side, ROOTS);
        store.for_each(side, proposed, |&id| id, |store, slot, _| slot.into_iter().for_each(|it| start(store, it)));
    }
}

/// Whether a vertex is free and wanted, or has a pair and a new edge that is better.
fn has_new_share<W: Weight>(vertices: &Vertices<W>, slot: Slot) -> bool {
    let record = vertices.record(slot);
    let share = match record.is(Flag::Full) {
        false => record.price().amount(),
        true if W::IS_STORED => record.local_dual().amount() - record.dual().amount(),
        true => 0.0,
    };
    !record.is(Flag::Booked)
        && vertices.adjacency.links(slot).next().is_some_and(|it| share > it.weight() as f32 * BLUR)
}

/// Has the frontier invite up to `most` neighbours in this cell.
///
/// It is a beam search. The best moves are over a tight edge to a vertex whose own pair is slack, as that vertex's partner
/// has better options than the inviter. So trees grow towards spare places, and a root that can never be matched drops out.
pub fn invite_neighbours<W: Weight>(store: &mut Store<W>, gauge: Gauge, most: usize, outbox: &mut Outbox) {
    let (mut best, mut of_vertex) = (Shortlist::new(most), Shortlist::new(0));
    for side in Side::BOTH {
        let frontier = std::iter::from_fn(|| store.sides[side].queues.to_neighbours.pop());
        let frontier = Vec::from_iter(frontier.take(2 * most));
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        let picks = CHOICES.div_ceil(store.layout.line_len(side));
        for (at, &slot) in frontier.iter().enumerate() {
            store.prefetch_ahead(side, &frontier[at..]);
            of_vertex.keep(picks * near.usage(slot).spare().clamp(1, 16) as usize);
            let price = near.record(slot).price().amount();
            near.adjacency.some_links(slot, gauge.coin.toss(slot.into())).for_each(|link| {
                let (other, slots) = (far.record(link.neighbour()), side.arrange(slot, link.neighbour()));
                let cost = i32::from(cost_at(price + other.price().amount(), link.weight()));
                let relief = if other.is(Flag::Full) { other.pair_cost.into() } else { SPARE_PLACE_COST };
                // A little noise keeps the trees from all taking the same way.
                let luck = noise(gauge.coin.toss(pack(0, slots))) / 3;
                let packed = pack(2 * (512 + cost - relief + luck) as u16 + side as u16, slots);
                if of_vertex.would_keep(packed)
                    && !(link.is_paired() || other.is(Flag::Booked) || far.queues.invited.has(link.neighbour()))
                {
                    of_vertex.offer(packed);
                }
            });
            of_vertex.drain().for_each(|packed| best.offer(packed));
        }
    }
    for packed in best.into_sorted() {
        let (side, slots) = (Side::BOTH[(packed >> 48) as usize % 2], unpack(packed));
        outbox.broadcast(side.other(), NEIGHBOURS, invitation(store, side, slots));
    }
}

/// Has the vertices that were invited as neighbours invite their partners in this cell, `most` in all.
pub fn invite_partners<W: Weight>(store: &mut Store<W>, gauge: Gauge, most: usize, outbox: &mut Outbox) {
    let mut best = Shortlist::new(most);
    while let Some(load) = store.sides[Side::Left].queues.to_partners.pop() {
        if let Some(carrier) = store.mate(load) {
            let weight = store.sides[Side::Left].record(load).weight.get();
            best.offer((0, (reluctance(store, gauge, [load, carrier], weight), [load, carrier]), Side::Left));
        }
    }
    let invited = Vec::from_iter(std::iter::from_fn(|| store.sides[Side::Right].queues.to_partners.pop()));
    let [loads, carriers] = &store.sides;
    for (at, &carrier) in invited.iter().enumerate() {
        invited.get(at + 8).inspect(|&&carrier| carriers.prefetch(carrier));
        invited.get(at + 4).inspect(|&&carrier| carriers.adjacency.prefetch_links(carrier, 0));
        let links = match carriers.record(carrier).is(Flag::Fleet) {
            true => carriers.adjacency.some_links(carrier, gauge.coin.toss(carrier.into())),
            false => carriers.adjacency.links(carrier),
        };
        // A large fleet has many loads to trade. All carriers' first choices go before any second one.
        let traded = CHOICES + carriers.usage(carrier).pairs as usize / 64;
        let mut of_carrier = Shortlist::new(traded.div_ceil(store.layout.line_len(Side::Right)).min(most));
        links.filter(|link| link.is_paired() && !loads.record(link.neighbour()).is(Flag::Booked)).for_each(|link| {
            let slots = [link.neighbour(), carrier];
            of_carrier.offer((reluctance(store, gauge, slots, link.weight()), slots));
        });
        (0..).zip(of_carrier.into_sorted()).for_each(|(rank, pair)| best.offer((rank, pair, Side::Right)));
    }
    for (_, (_, slots), side) in best.into_sorted() {
        outbox.broadcast(side.other(), PARTNERS, invitation(store, side, slots));
    }
}

/// Orders pairs by how willingly they would part: the slackest first.
fn reluctance<W: Weight>(store: &Store<W>, gauge: Gauge, slots: [Slot; 2], weight: u32) -> i32 {
    noise(gauge.coin.toss(pack(0, slots))) - i32::from(plain_cost(store, slots, weight))
}

/// The invitation that the end of an edge on `side` sends to the other.
fn invitation<W: Weight>(store: &Store<W>, side: Side, slots: [Slot; 2]) -> Invitation {
    Invitation { id: store.ids(slots)[side.other()], group: store.sides[side].record(slots[side]).group() }
}

/// Takes the first invitation that each vertex gets. All copies hear the same, so they agree on its group.
pub fn hear<W: Weight>(store: &mut Store<W>, inbox: &Inbox) {
    for side in Side::BOTH {
        for (topic, is_partner) in [(PARTNERS, true), (NEIGHBOURS, false)] {
            store.for_each(
                side,
                inbox.read(side, topic),
                |it| it.id,
                |store, slot, invitation| {
                    let vertices = &mut store.sides[side];
                    let is_new =
                        |&slot: &Slot| vertices.record(slot).is(Flag::Sure) && !vertices.queues.invited.has(slot);
                    let Some(slot) = slot.filter(is_new) else { return };
                    vertices.set_group(slot, invitation.group);
                    let (is_full, queues) = (vertices.record(slot).is(Flag::Full), &mut vertices.queues);
                    queues.invited.set(slot);
                    if is_partner {
                        queues.to_neighbours.set(slot);
                    } else if is_full {
                        queues.to_partners.set(slot);
                    }
                    // Loads bring the edges to a carrier that is only offered to them.
                    if is_partner || side == Side::Left {
                        queues.active.set(slot);
                    }
                },
            );
        }
    }
}
