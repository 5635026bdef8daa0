//! From the working matching to the published one.
//!
//! Each load whose two pairs differ is a *move*. A load that comes to a carrier may need the place of one that leaves it, which
//! links the moves into chains and rings. Any of those can be published without the others, and is if it gains weight, and the switch
//! cost for each pair that it undoes. So every connected change that readers see has gained that much.

use super::state::NONE;
use super::{Pair, Solver};
use crate::layout::Side;
use crate::lists::collect;
use crate::store::Slot;

pub struct Move {
    pub load: Slot,
    /// The move whose place this one takes, or [`NONE`].
    next: u32,
    has_previous: bool,
    /// Whether its published pair must end in any case, as its carrier has lost places.
    pub is_evicted: bool,
    /// Whether it is to be published, once that is known.
    pays: Option<bool>,
}

/// The moves of a chain or a ring, each of which takes the place of the next.
#[derive(Clone)]
pub struct Chain<'a> {
    moves: &'a [Move],
    start: u32,
    next: u32,
}

impl<'a> Iterator for Chain<'a> {
    type Item = &'a Move;

    fn next(&mut self) -> Option<&'a Move> {
        let step = self.moves.get(self.next as usize)?;
        self.next = if step.next == self.start { NONE } else { step.next };
        Some(step)
    }
}

/// What publishing would do just now.
pub struct Plan {
    moves: Vec<Move>,
    /// The weight that the published pairs would have.
    pub weight: u64,
}

impl Solver {
    /// Asks of each chain whether it `pays`.
    pub(super) fn plan(&self, mut pays: impl FnMut(Chain) -> bool) -> Plan {
        let (mut moves, mut weight) = (self.linked_moves(), self.weight);
        // Chains are walked from their starts. What is left then are rings.
        for takes_rings in [false, true] {
            for start in 0..moves.len() {
                if moves[start].pays.is_some() || (moves[start].has_previous && !takes_rings) {
                    continue;
                }
                let (pays, mut at) = (pays(Chain { moves: &moves, start: start as u32, next: start as u32 }), start);
                while let Some(step) = moves.get_mut(at).filter(|it| it.pays.is_none()) {
                    let vertex = self.vertex(Side::Left, step.load);
                    weight += if pays { vertex.working().weight.into() } else { 0 };
                    weight -= if pays || step.is_evicted { vertex.published.weight.into() } else { 0 };
                    (step.pays, at) = (Some(pays), step.next as usize);
                }
            }
        }
        Plan { moves, weight }
    }

    /// Whether a chain or a ring is to be published.
    ///
    /// A pair whose edge was absent between two requests owes no switch cost, and cuts a change in two of which each must pay.
    /// Within one request it does owe it. The solver is not told which it was. An exact result is right either way, and any
    /// other keeps such a pair for one more job.
    pub(super) fn pays(&self, chain: Chain, is_exact: bool) -> bool {
        let (mut gain, mut undoes) = (0, false);
        for &Move { load, is_evicted, .. } in chain {
            let vertex = self.vertex(Side::Left, load);
            let value = |it: Pair| if it == Pair::NONE { 0 } else { self.value([load, it.carrier], it.weight) };
            let undone = if is_evicted { Pair::NONE } else { vertex.published };
            if vertex.was_interrupted && undone != Pair::NONE && !is_exact {
                return false;
            }
            undoes |= undone != Pair::NONE;
            gain += i128::from(value(vertex.working()) - value(undone));
        }
        gain > 0 || (gain == 0 && undoes && self.switch_cost > 0)
    }

    fn linked_moves(&self) -> Vec<Move> {
        let load = |slot| self.vertex(Side::Left, slot);
        let differs = |&slot: &Slot| load(slot).places > 0 && load(slot).working() != load(slot).published;
        let unlinked = |load| Move { load, next: NONE, has_previous: false, is_evicted: false, pays: None };
        let mut moves = collect(|| self.unpublished.iter().filter(differs).map(unlinked));
        moves.sort_unstable_by_key(|it| it.load);
        let by_carrier = |carrier: &dyn Fn(Slot) -> Slot| {
            let mut list = collect(|| moves.iter().map(|it| carrier(it.load)).zip(0u32..).filter(|it| it.0 != NONE));
            list.sort_unstable();
            list
        };
        let departures = by_carrier(&|slot| load(slot).published.carrier);
        let mut arrivals = by_carrier(&|slot| load(slot).working().carrier).into_iter().peekable();
        for leaving in departures.chunk_by(|a, b| a.0 == b.0) {
            let (slot, carrier) = (leaving[0].0, self.vertex(Side::Right, leaving[0].0));
            // The working pairs fit, so at least as many leave as the published ones are too many.
            let (evicted, others) = leaving.split_at(carrier.published_count.saturating_sub(carrier.places) as usize);
            evicted.iter().for_each(|&(_, at)| moves[at as usize].is_evicted = true);
            while arrivals.next_if(|it| it.0 < slot).is_some() {}
            for &(_, departure) in others {
                let Some((_, arrival)) = arrivals.next_if(|it| it.0 == slot) else { break };
                (moves[arrival as usize].next, moves[departure as usize].has_previous) = (departure, true);
            }
        }
        moves
    }

    pub(super) fn publish(&mut self, plan: Plan, is_exact: bool, report: &mut impl FnMut(Slot, [Option<Pair>; 2])) {
        for Move { load, pays, is_evicted, .. } in plan.moves {
            let working = self.vertex(Side::Left, load).working();
            if pays == Some(true) {
                self.set_published(load, working, report);
                continue;
            }
            if is_evicted {
                self.set_published(load, Pair::NONE, report);
            }
            // Without defects, a chain that does not pay is a tie. The prices that prove one optimum prove every other too.
            if is_exact {
                let published = self.vertex(Side::Left, load).published;
                (working != Pair::NONE).then(|| self.part(load));
                (published != Pair::NONE).then(|| self.join(load, published));
            }
        }
        self.forget_published();
    }

    /// The new pair of each load that a plan changes.
    pub(super) fn planned_pairs(&self, plan: Plan) -> Vec<(Slot, Pair)> {
        let change = |step: &Move| match step.pays {
            Some(true) => Some((step.load, self.vertex(Side::Left, step.load).working())),
            _ => step.is_evicted.then_some((step.load, Pair::NONE)),
        };
        collect(|| plan.moves.iter().filter_map(change))
    }

    /// Keeps only those loads among the unpublished whose pairs do differ.
    pub(super) fn forget_published(&mut self) {
        for load in self.unpublished.take() {
            let vertex = self.vertex_mut(Side::Left, load);
            vertex.was_interrupted = false;
            if vertex.places > 0 && vertex.working() != vertex.published {
                self.unpublished.insert(load);
            }
        }
    }

    pub(super) fn set_published(&mut self, load: Slot, new: Pair, report: &mut impl FnMut(Slot, [Option<Pair>; 2])) {
        let old = self.vertex(Side::Left, load).published;
        if old != new {
            self.count_published(load, -1);
            self.reorder(load, |solver| solver.vertex_mut(Side::Left, load).published = new);
            self.count_published(load, 1);
            if self.is_part() {
                let carriers = [old.carrier, new.carrier].into_iter().filter(|&carrier| carrier != NONE);
                carriers.for_each(|carrier| self.news[Side::Right].insert(carrier));
            }
            self.weight = self.weight - u64::from(old.weight) + u64::from(new.weight);
            report(load, [old, new].map(|pair| Some(pair).filter(|it| it.weight > 0)));
        }
    }

    /// Counts a load's published pair at its carrier, unless it is claimed.
    pub(super) fn count_published(&mut self, load: Slot, change: i32) {
        let vertex = self.vertex(Side::Left, load);
        if vertex.places > 0 && vertex.published.carrier != NONE {
            let count = &mut self.vertex_mut(Side::Right, vertex.published.carrier).published_count;
            *count = count.wrapping_add_signed(change);
        }
    }
}
