//! How a vertex that is still free finds the solver where it has the best chances, and takes its edges there.

use std::cmp::Reverse;

use super::diagonal::{Diagonal, Solver};
use crate::gather::Shortlist;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Offer, Visit};
use crate::store::{Slot, Status, Store, Table};

/// A hub finds a mate among this many of its neighbours, or else in a later pass.
const LINKS_MAX: usize = 256;
/// More edges than this from one visitor give a solver nothing but work.
const VISITS_MAX: usize = 16;
/// What a neighbour adds to an offer. A chosen vertex with a free neighbour stays where that one will look for it.
const PAIRED_SCORE: u32 = 1;
const FREE_SCORE: u32 = 2;
const STAYING_SCORE: u32 = 1 << 8;
/// An offer is its score in steps of this size, and luck to break ties.
const LUCK: u32 = 8;

/// Broadcasts the best solver that this cell knows for each free vertex. It also cleans those with no residual edge.
pub fn offer(store: &mut Store, diagonal: &Diagonal, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let (near, far) = side.split(&mut store.sides);
        let free_score = if side == diagonal.chooser { FREE_SCORE } else { STAYING_SCORE };
        for slot in (0..near.table.slots()).filter(|&slot| near.table.state(slot).status() == Status::Free) {
            let (mut scores, mut best, mut is_clean) = ([0; 32], (0, 0), true);
            let mut links = near.adjacency.links(slot);
            for link in links.by_ref().take(LINKS_MAX) {
                let state = far.table.state(link.neighbour());
                is_clean &= state.is_matched();
                let (solver, score) = match diagonal.owner(side.other(), state) {
                    Some(solver) => (solver, PAIRED_SCORE),
                    None if state.is_matched() => continue,
                    None => (diagonal.across(), free_score),
                };
                scores[usize::from(solver)] += score;
                best = best.max((scores[usize::from(solver)], solver));
            }
            if is_clean && links.next().is_none() {
                near.queues.dirty.clear(slot);
            }
            if let (1.., solver) = best
                && outbox.can_broadcast::<Offer>(side)
            {
                let vertex = near.table.id(slot);
                let luck = diagonal.coin.with(solver.into()).below(vertex, LUCK.into()) as u32;
                let score = (best.0.min(256 / LUCK - 1) * LUCK + luck) as u8;
                outbox.broadcast(side, Offer { vertex, solver, score });
            }
        }
    }
}

/// The best offers for those of one side's vertices that this cell has.
struct Winners {
    side: Side,
    /// In the order of the slots.
    offers: Vec<(Slot, Reverse<u8>, Solver)>,
}

impl Winners {
    fn heard(store: &Store, side: Side, inbox: &Inbox) -> Self {
        let table = &store.sides[side].table;
        let mut offers = Vec::with_capacity(inbox.count::<Offer>(side));
        let known = |Offer { vertex, solver, score }| Some((table.find(vertex)?, Reverse(score), solver));
        offers.extend(inbox.records(side).filter_map(known));
        offers.sort_unstable();
        offers.dedup_by_key(|&mut (slot, ..)| slot);
        Self { side, offers }
    }

    /// Where a vertex will be when the solvers host their visitors. All cells that are sure of it say the same.
    #[inline]
    fn place(&self, diagonal: &Diagonal, table: &Table, slot: Slot) -> Option<Solver> {
        match table.state(slot) {
            state if state.status() != Status::Free => diagonal.owner(self.side, state),
            _ => Some(match self.offers.binary_search_by_key(&slot, |&(slot, ..)| slot) {
                Ok(at) => self.offers[at].2,
                Err(_) => diagonal.residence(self.side, table.id(slot)),
            }),
        }
    }
}

/// Sends each free vertex's edges to its solver, if their other ends will be there too.
pub fn visit(store: &Store, diagonal: &Diagonal, inbox: &Inbox, outbox: &mut Outbox) {
    let winners = Side::BOTH.map(|side| Winners::heard(store, side, inbox));
    let place = |side: Side, slot| winners[side].place(diagonal, &store.sides[side].table, slot);
    for side in [diagonal.chooser, diagonal.chooser.other()] {
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        // Every visitor gets its first edge through before any gets its second.
        let room = outbox.room::<Visit>(side.other(), 0) * diagonal.solvers_in_line(side.other());
        let mut list = Shortlist::new(room);
        for slot in (0..near.table.slots()).filter(|&slot| near.table.state(slot).status() == Status::Free) {
            let Some(solver) = place(side, slot).filter(|&solver| diagonal.route(solver).is_some()) else { continue };
            // The choosers answer for the edges between two free vertices.
            let is_ours = |&other: &Slot| side == diagonal.chooser || far.table.state(other).is_matched();
            let neighbours = near.adjacency.links(slot).take(LINKS_MAX).map(|link| link.neighbour());
            let met = neighbours.filter(is_ours).filter(|&other| place(side.other(), other) == Some(solver));
            for (rank, other) in (0..).zip(met.take(VISITS_MAX)) {
                list.consider(2 * rank + u32::from(far.table.state(other).is_matched()), side.arrange(slot, other));
            }
        }
        for (_, slots) in list.finish() {
            let [left, right] = store.ids(slots);
            if let Some((line, to)) = place(side, slots[side]).and_then(|solver| diagonal.route(solver)) {
                outbox.offer(line, to, Visit { left, right });
            }
        }
    }
}
