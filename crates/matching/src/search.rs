//! Choosing the vertices whose edges are worth gathering.
//!
//! The bound exceeds the weight by the dual values of the free loads and of the spare places, and by the slack of the pairs.
//! Any better matching differs from ours along alternating paths of nearly tight edges that touch such a share of the gap.
//! So vertices with a share are *roots*, from which trees grow: a vertex invites its best neighbours, and each of those its
//! partner. A tree's vertices take their root's group, so that it goes to one solver whole.
//!
//! Each invitation is a broadcast that rides on an exchange that the job has anyway, which gives two levels a pass.

use roundhouse_model::Coin;

use crate::gauge::{Gauge, STEPS, Shortlist, TIGHT, noise, pack, unpack};
use crate::knob::knob;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{Invitation, NEIGHBOURS, PARTNERS, ROOTS};
use crate::money::{PARTS, log2};
use crate::prices::temperature;
use crate::store::{Flag, Slot, Store};
use crate::weight::Weight;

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

/// Proposes up to `most` roots, drawn by their shares of the gap from a stretch of this cell's vertices.
pub fn propose_roots<W: Weight>(store: &Store<W>, most: usize, coin: Coin, outbox: &mut Outbox) {
    let mut best = Shortlist::new(most);
    for side in Side::BOTH {
        let (vertices, coin) = (&store.sides[side], coin.with(side as u64));
        let slots = vertices.ids.slots();
        let start = coin.below(u64::MAX, slots.into()) as Slot;
        for slot in (start..slots).chain(0..start).take(most * knob!("WIN", 256) as usize) {
            let Some(log_share) = log_share_of_gap(store, side, slot) else { continue };
            best.offer((noise(coin.toss(slot.into())) - (log_share * STEPS as f32) as i32, side, slot));
        }
    }
    for (_, side, slot) in best.into_sorted() {
        outbox.broadcast(side, ROOTS, store.sides[side].ids.id(slot));
        if let Some(carrier) = (side == Side::Left).then(|| store.mate(slot)).flatten() {
            outbox.broadcast(Side::Right, ROOTS, store.sides[Side::Right].ids.id(carrier));
        }
    }
}

/// The logarithm of a vertex's share of the gap, if this cell answers for it and it is more than the prices' own blur.
#[inline]
fn log_share_of_gap<W: Weight>(store: &Store<W>, side: Side, slot: Slot) -> Option<f32> {
    let record = store.sides[side].record(slot);
    let share = match (record.is(Flag::Booked), record.is(Flag::Full), side) {
        (false, false, _) if record.is(Flag::Home) => record.dual().amount(),
        (false, true, Side::Left) if (W::IS_STORED && knob!("PROOTW", 1) > 0.0) || knob!("PROOT", 0) > 0.0 => {
            let carrier = store.sides[Side::Right].record(store.mate(slot)?);
            let weight = record.weight.get() as f32;
            record.dual().amount() + carrier.dual().amount() - weight * (1.0 + knob!("BLUR", 3) * temperature::<W>())
        }
        _ => return None,
    };
    (share > 1.0 / PARTS as f32).then(|| log2(share) * knob!("POW", 1))
}

/// Starts trees at the proposed roots, and at the vertices that updates or announcements have left with a share of the gap.
pub fn plant<W: Weight>(store: &mut Store<W>, inbox: &Inbox) {
    for side in Side::BOTH {
        let start = |store: &mut Store<W>, slot| {
            let queues = &mut store.sides[side].queues;
            if !queues.active.has(slot) {
                queues.active.set(slot);
                queues.to_neighbours.set(slot);
            }
        };
        while let Some(slot) = store.sides[side].queues.roots.pop() {
            let (vertices, record) = (&store.sides[side], store.sides[side].record(slot));
            let Some(link) = vertices.adjacency.links(slot).next() else { continue };
            let blur = link.weight() as f32 * temperature::<W>() * knob!("RBLUR", 2);
            let base = if record.is(Flag::Full) { record.dual().amount() } else { 0.0 };
            let is_wanted = W::IS_STORED || !record.is(Flag::Full);
            if is_wanted && !record.is(Flag::Booked) && record.local_dual().amount() > base + blur {
                start(store, slot);
            }
        }
        store.for_each(
            side,
            inbox.read(side, ROOTS),
            |&id| id,
            |store, slot, _| slot.into_iter().for_each(|it| start(store, it)),
        );
    }
}

/// Has the frontier invite up to `most` neighbours in this cell, and returns how many it did.
pub fn invite_neighbours<W: Weight>(store: &mut Store<W>, gauge: Gauge, most: usize, outbox: &mut Outbox) -> usize {
    let (mut best, mut of_vertex) = (Shortlist::new(most), Shortlist::new(0));
    for side in Side::BOTH {
        let picks = (knob!("BRANCH", 6) as usize).div_ceil(store.layout.line_len(side));
        for _ in 0..(most as f32 * knob!("LOOK", 2)) as usize {
            let Some(slot) = store.sides[side].queues.to_neighbours.pop() else { break };
            let (near, far) = (&store.sides[side], &store.sides[side.other()]);
            let links = || near.adjacency.some_links(slot, gauge.coin.toss(slot.into()));
            far.prefetch_records(links());
            of_vertex.keep(picks * near.usage(slot).spare().clamp(1, 16) as usize);
            for link in links().filter(|link| !link.is_paired()) {
                let (other, slots) = (link.neighbour(), side.arrange(slot, link.neighbour()));
                if far.queues.invited.has(other) || far.record(other).is(Flag::Booked) {
                    continue;
                }
                let cost = (f32::from(crate::gauge::plain_cost(store, slots, link.weight()))
                    + knob!("NOISE", 0.3) * noise(gauge.coin.toss(pack(0, slots))) as f32)
                    .clamp(0.0, 255.0) as u8;
                if i32::from(cost) < TIGHT + knob!("FAR", 20) as i32 * STEPS {
                    let other = far.record(other);
                    let relief = if other.is(Flag::Full) {
                        (TIGHT as f32 + (f32::from(other.pair_cost) - TIGHT as f32) * knob!("MATE", 1))
                            .clamp(0.0, 255.0) as u16
                    } else {
                        TIGHT as u16 + knob!("LEAF", 30) as u16
                    };
                    of_vertex.offer(pack(2 * (255 + u16::from(cost) - relief) + side as u16, slots));
                }
            }
            of_vertex.drain().for_each(|packed| best.offer(packed));
        }
    }
    let chosen = best.into_sorted();
    for &packed in &chosen {
        let (side, slots) = (Side::BOTH[(packed >> 48) as usize % 2], unpack(packed));
        outbox.broadcast(side.other(), NEIGHBOURS, invitation(store, side, slots));
    }
    chosen.len()
}

/// Has the vertices that were invited as neighbours invite their partners in this cell, `most` in all.
pub fn invite_partners<W: Weight>(store: &mut Store<W>, gauge: Gauge, most: usize, outbox: &mut Outbox) {
    let (mut best, mut of_vertex) = (
        Shortlist::new(most),
        Shortlist::new((knob!("FLEET", 4) as usize).div_ceil(store.layout.line_len(Side::Right))),
    );
    for side in Side::BOTH {
        while let Some(slot) = store.sides[side].queues.to_partners.pop() {
            if side == Side::Left {
                store.mate(slot).into_iter().for_each(|carrier| {
                    of_vertex.offer((
                        reluctance(store, gauge, [slot, carrier], store.sides[side].record(slot).weight.get()),
                        [slot, carrier],
                    ))
                });
            } else {
                let carriers = &store.sides[side];
                let links = match carriers.record(slot).is(Flag::Fleet) && !gauge.is_audit {
                    true => carriers.adjacency.some_links(slot, gauge.coin.toss(slot.into())),
                    false => carriers.adjacency.links(slot),
                };
                links.filter(|link| link.is_paired()).for_each(|link| {
                    let slots = [link.neighbour(), slot];
                    if !store.sides[Side::Left].record(slots[0]).is(Flag::Booked) {
                        of_vertex.offer((reluctance(store, gauge, slots, link.weight()), slots));
                    }
                });
            }
            of_vertex.drain().for_each(|(reluctance, slots)| best.offer((reluctance, slots, side)));
        }
    }
    let best = best.into_sorted();
    let count = if gauge.is_audit { best.len() } else { (best.len() as f32 * knob!("BEAM", 1)).ceil() as usize };
    for &(_, slots, side) in &best[..count] {
        outbox.broadcast(side.other(), PARTNERS, invitation(store, side, slots));
    }
}

/// Orders pairs by how willingly they would part: the slackest first, or in an audit the lightest.
fn reluctance<W: Weight>(store: &Store<W>, gauge: Gauge, slots: [Slot; 2], weight: u32) -> i64 {
    match gauge.is_audit {
        true => weight.into(),
        false => {
            (noise(gauge.coin.toss(pack(0, slots))) - i32::from(crate::gauge::plain_cost(store, slots, weight))).into()
        }
    }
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
