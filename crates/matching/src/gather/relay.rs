//! The second hop: a relay sees all the sampled edges of its choosers, and sends each chooser to one solver.

use roundhouse_model::Grid;

use super::Seating;
use crate::layout::Position;
use crate::mail::{Inbox, Outbox};
use crate::records::{End, Load, Role, Sampled, VetoAll, VetoChooser, VetoChosen};
use crate::store::Price;
use crate::word::Word;

/// A solver's channel is filled rank by rank, so every chooser gets its first edge there before any gets its second.
const RANKS: u8 = 4;
const DROPPED: u8 = RANKS;

struct Waiting {
    /// The chooser's hash, which is a bijection. It groups the edges, and decides whose are lost at the cap.
    order: u64,
    edge: Sampled,
    rank: u8,
}

/// Forwards the edges in `inbox`. The graph's number of `edges` and `line_bytes` must be the same in all cells.
pub fn relay(seating: &Seating, edges: u64, line_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) {
    let (from, onward) = (seating.chooser, seating.chooser.other());
    // The relays of a table all hear the same line's loads, which are a fair sample of the grid's.
    let load_bytes = inbox.records(onward).map(|Load { bytes }| bytes as usize).sum::<usize>();
    // A hub can make it an unfair one, but no table gets more than the whole graph and a veto for each edge.
    let whole_bytes = edges as usize * (Sampled::BYTES + VetoChosen::BYTES);
    let seats = whole_bytes.min(load_bytes * seating.tables_max as usize).div_ceil(line_bytes * 7 / 8) as u32;
    let seats = seats.clamp(seating.seats_min(), seating.seats_max);

    let mut trusted = inbox.count::<VetoAll>(from) == 0;
    for veto in inbox.records::<VetoChosen>(from) {
        trusted = trusted && outbox.offer(onward, seating.hashed_seat(veto.vertex, seats), veto);
    }
    if !trusted {
        // Other relays may be forwarding edges of the vertices whose vetoes were lost.
        outbox.broadcast(onward, VetoAll::default());
    }

    let mut vetoed: Vec<u64> = inbox.records(from).map(|VetoChooser { vertex }| vertex).collect();
    vetoed.sort_unstable();
    let mut waiting = Vec::with_capacity(inbox.count::<Sampled>(from));
    for mut edge in inbox.records::<Sampled>(from) {
        let [chooser, chosen] = edge.ends();
        if !trusted && edge.ends().contains(&End::Asked) {
            continue;
        }
        if chooser == End::Asked && vetoed.binary_search(&{ edge.chooser }).is_ok() {
            edge.notes = Sampled::pack_notes(edge.role(), [End::Taken, chosen]);
        }
        if edge.seat == Sampled::UNSEATED {
            edge.seat = seating.hashed_seat(edge.chosen, seats);
        }
        waiting.push(Waiting { order: seating.coin.toss(edge.chooser), edge, rank: DROPPED });
    }
    // No two of these are equal unless their edges are, so the order does not depend on the library's sort.
    waiting.sort_unstable_by_key(|Waiting { order, edge, .. }| {
        (*order, edge.role() as u8, edge.plenty()[1], edge.chosen.wrapping_mul(*order | 1))
    });
    waiting.chunk_by_mut(|a, b| a.order == b.order).for_each(rank_edges);
    for rank in 0..RANKS {
        for Waiting { edge, .. } in waiting.iter().filter(|waiting| waiting.rank == rank) {
            outbox.offer(onward, edge.seat, *edge);
        }
    }
}

/// Ranks one chooser's edges that lead to the seat it takes, and leaves the others dropped.
fn rank_edges(edges: &mut [Waiting]) {
    let is_paired = edges[0].edge.role() == Role::Pair;
    let is_usable = |edge: &Sampled| is_paired || edge.ends()[0] != End::Taken;
    let seat = if is_paired {
        Some(edges[0].edge.seat)
    } else {
        best_seat(edges.iter().map(|e| &e.edge).filter(|e| is_usable(e)))
    };
    let mut next_rank = u8::from(is_paired);
    for Waiting { edge, rank, .. } in edges.iter_mut().filter(|e| Some(e.edge.seat) == seat && is_usable(&e.edge)) {
        *rank = if matches!(edge.role(), Role::Pair | Role::Branch) { 0 } else { next_rank };
        next_rank = (next_rank + u8::from(edge.role() != Role::Pair)).min(RANKS - 1);
    }
}

/// The seat where a chooser with these `edges` has the best chances, or the first of several such.
///
/// An edge to a free vertex counts for many to pairs, and by that vertex's weight. Going by numbers alone, the choosers
/// of a storm would all go where they strand the most others.
fn best_seat<'a>(edges: impl Iterator<Item = &'a Sampled> + Clone) -> Option<Position> {
    let weight = |edge: &Sampled| Price::of_plenty(edge.plenty()[1]).weight();
    let is_free = |edge: &&Sampled| edge.ends()[1] == End::Free;
    let heaviest = edges.clone().filter(is_free).map(weight).fold(f32::MIN_POSITIVE, f32::max);
    let (mut scores, mut best) = ([0.0; Grid::SIDE_MAX as usize], None);
    for edge in edges {
        let score = &mut scores[usize::from(edge.seat)];
        *score += match edge.ends()[1] {
            End::Free => weight(edge) / heaviest,
            End::Asked => 1.0 / 2.0,
            End::Taken => 1.0 / 8.0,
        };
        if best.is_none_or(|(best_score, _)| *score > best_score) {
            best = Some((*score, edge.seat));
        }
    }
    best.map(|(_, seat)| seat)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An edge to `seat`, whose chosen end has so many options.
    fn edge(seat: Position, end: End, degree: usize) -> Sampled {
        let notes = Sampled::pack_notes(Role::Residual, [End::Free, end]);
        Sampled {
            seat,
            notes,
            plenty: u16::from_le_bytes([0, Price::of_degree(degree).plenty()]),
            ..Sampled::default()
        }
    }

    #[test]
    fn a_chooser_goes_to_one_scarce_vertex_rather_than_to_several_plentiful_or_matched_ones() {
        let edges = [[edge(0, End::Free, 100); 5], [edge(1, End::Taken, 1); 5]].concat();
        assert_eq!(best_seat(edges.iter().chain([&edge(2, End::Free, 2)])), Some(2));
        assert_eq!(best_seat(edges.iter().chain([&edge(2, End::Free, 100)])), Some(0));
    }
}
