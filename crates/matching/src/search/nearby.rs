//! The cheap search: short augmenting paths around the vertices that have just become free.
//!
//! Each such *young* vertex, on either side, invites a few of the pairs next to it. A later job gathers the *party*: the
//! young vertices, the *guests* that accepted, and the edges among them all. Two small neighbourhoods meet far more
//! often than one finds a free vertex by itself, so this finds most paths of three and five edges at a small part of a
//! forest's cost.
//!
//! Only matched vertices get a tag, and a solver uses those only if it has their pair. So tags, unlike colours, need not
//! be the same in all cells, and whatever does not fit in a message is simply dropped.

use std::cmp::Reverse;

use roundhouse_model::Coin;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::Matching;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Invite, Joined, Sampled};
use crate::store::{BUNCH, Slot, Status, Store, Tag};
use crate::tally::Tally;
use crate::word::Word;

/// How many guests a young vertex should win, over all the cells of its line.
const GUESTS: usize = 8;
/// It invites up to this many times more, so that their owners can choose the best.
const INVITES_PER_GUEST: usize = 6;
/// The weight of an invitation that should surely be accepted.
const WEIGHT_MAX: usize = u8::MAX as usize;
/// Degrees are told apart up to here.
const DEGREE_MAX: usize = 255;
/// What a guest takes of a solver: its pair, the edge that leads to it and about one onward.
const GUEST_BYTES: usize = 3 * Sampled::BYTES;
/// A party that is too small to fill half a solver waits this long for more guests, since they then meet more often.
const WAITING_JOBS_MAX: u64 = 4;

/// What all cells know alike about the party that is waiting to be gathered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Party {
    /// How many there have been before.
    number: u64,
    guests: u64,
    jobs: u64,
    seats: Option<u32>,
}

impl Party {
    /// How many solvers the party goes to, if this job gathers it.
    pub fn seats(&self) -> Option<u32> {
        self.seats
    }

    /// The coin that tags the guests, and later seats the young vertices with them.
    pub fn coin(&self, measure: &Matching) -> Coin {
        measure.party_coin(self.number)
    }

    /// Dismisses the party if it has just been gathered, and invites guests to the next unless `is_needless`.
    pub fn invite(&self, measure: &Matching, store: &mut Store, is_needless: bool, outbox: &mut Outbox) {
        let coin = measure.party_coin(self.number + u64::from(self.seats.is_some()));
        for side in Side::BOTH {
            let vertices = &mut store.sides[side];
            if self.seats.is_some() {
                for slot in vertices.queues.nearby.iter() {
                    vertices.table.set_state(slot, vertices.table.state(slot).with_tag(None));
                }
                vertices.queues.nearby.clear_all();
            }
        }
        for side in Side::BOTH {
            if !is_needless {
                invite_from(store, side, coin, outbox);
            }
            store.sides[side].queues.young.clear_all();
        }
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, grid: &Tally, must_wait: bool, line_bytes: usize) -> bool {
        if self.seats.is_some() {
            *self = Self { number: self.number + 1, ..Self::default() };
        }
        self.guests += grid.guests;
        self.jobs += u64::from(self.guests > 0);
        let bytes = self.guests as usize * GUEST_BYTES;
        if !must_wait && (bytes >= line_bytes / 2 || self.jobs >= WAITING_JOBS_MAX) {
            self.seats = Some(bytes.div_ceil(line_bytes) as u32);
        }
        self.guests > 0
    }
}

/// Sends invitations from one side's young vertices, for as many guests as this cell's share of half a table holds.
fn invite_from(store: &mut Store, side: Side, coin: Coin, outbox: &mut Outbox) {
    let (near, far) = side.split(&mut store.sides);
    let (line_len, grid) = (store.layout.line_len(side), store.layout.grid);
    let mut weight_left =
        WEIGHT_MAX * outbox.line_bytes() / (2 * GUEST_BYTES * usize::from(grid.rows.min(grid.columns)));
    let mut lap = near.queues.young.lap();
    while weight_left > 0
        && let Some(slot) = near.queues.young.next(&mut lap)
    {
        let degree = near.adjacency.degree(slot, DEGREE_MAX);
        if degree == 0 || near.table.state(slot).status() != Status::Free {
            continue;
        }
        near.queues.nearby.set(slot);
        let tag = Tag::new(side, coin.toss(near.table.id(slot))).bits();
        let stride = (degree * line_len).div_ceil(GUESTS * INVITES_PER_GUEST).min(degree);
        let weight = (WEIGHT_MAX * GUESTS * stride / (degree * line_len)).clamp(1, WEIGHT_MAX);
        let first = coin.below(slot.into(), stride as u64) as usize;
        for link in near.adjacency.links(slot).take(DEGREE_MAX).skip(first).step_by(stride) {
            let state = far.table.state(link.neighbour());
            if let (Some(owner), None) = (state.owner(), state.tag()) {
                let vertex = far.table.id(link.neighbour());
                outbox.offer(side.other(), owner, Invite { vertex, tag, weight: weight as u8 });
                weight_left = weight_left.saturating_sub(weight);
            }
        }
    }
}

/// Accepts as many invitations as their weights add up to, and returns how many that was.
///
/// A path that enters a pair leaves it over one of the far end's edges, so pairs whose far end has many go first.
pub fn accept(store: &Store, inbox: &Inbox, outbox: &mut Outbox) -> u64 {
    let mut joined: FxHashSet<Slot> = FxHashSet::default();
    for side in Side::BOTH {
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        let mut invites: Vec<Invite> = inbox.collect(side);
        // Thousands may invite a hub, and finding its mate means walking its links.
        invites
            .sort_unstable_by_key(|invite| (invite.vertex, Reverse(invite.weight), invite.tag ^ invite.vertex as u8));
        invites.dedup_by_key(|invite| invite.vertex);
        let mut candidates = Vec::with_capacity(invites.len());
        for bunch in invites.chunks(BUNCH) {
            let slots = near.table.find_bunch(bunch, |invite| invite.vertex);
            let slots = slots.map(|slot| slot.filter(|&slot| near.table.state(slot).tag().is_none()));
            near.adjacency.warm(slots.iter().flatten().map(|&slot| [slot, 0]));
            let pairs = slots.map(|slot| Some((slot?, store.mate(side, slot?)?)));
            far.adjacency.warm(pairs.iter().flatten().map(|&(_, mate)| [mate, 0]));
            for (pair, &Invite { tag, weight, .. }) in pairs.into_iter().zip(bunch) {
                let Some((slot, mate)) = pair else { continue };
                let promise = far.adjacency.degree(mate, DEGREE_MAX) as u16 * u16::from(weight);
                candidates.push((Reverse(promise), (slot as u8).reverse_bits(), tag, side.arrange(slot, mate)));
            }
        }
        candidates.sort_unstable();
        let wanted = invites.iter().map(|invite| usize::from(invite.weight)).sum::<usize>().div_ceil(WEIGHT_MAX);
        for (.., tag, slots) in candidates.into_iter().take(wanted) {
            if Side::BOTH.into_iter().all(|side| outbox.can_broadcast::<Joined>(side)) && joined.insert(slots[0]) {
                let ids = store.ids(slots);
                Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, Joined { vertex: ids[side], tag }));
            }
        }
    }
    joined.len() as u64
}

/// Tags the vertices of the pairs that have accepted.
pub fn hear(store: &mut Store, inbox: &Inbox) {
    for side in Side::BOTH {
        store.sides[side].for_each_sure(
            inbox.records::<Joined>(side),
            |joined| joined.vertex,
            |vertices, slot, joined| {
                let state = vertices.table.state(slot);
                if state.is_matched() {
                    vertices.table.set_state(slot, state.with_tag(Tag::from_bits(joined.tag)));
                    vertices.queues.nearby.set(slot);
                }
            },
        );
    }
}
