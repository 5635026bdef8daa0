//! The solver on a part of a graph, whose vertices come and go with their prices and pairs.
//!
//! Each vertex has a *floor*, below which its price cannot fall. It stands for the vertex's edges that leave the part. A search may
//! end there as it would at 0, and leave the vertex *held*: free in the working matching, as if it had taken such an edge. Whether a
//! chain pays is still judged by the true weights, so nothing is published on the strength of a floor.

use std::io;

use roundhouse_rounds::{Saver, ensure};

use super::publish::Chain;
use super::state::NONE;
use super::{Graph, Pair, Solver};
use crate::facts::Method;
use crate::layout::Side;
use crate::lists::push;
use crate::store::Slot;

/// What readers know of a published pair, while a job that publishes several times is under way.
///
/// They see only the sum of its changes, in which each connected part must pay by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenure {
    /// It was in the last result.
    Old,
    /// So it was, but its edge has been absent since. A change that undoes it may count as two.
    Interrupted,
    /// This job has made it, and has undone no pair of the last result for that. A change that undoes it counts as two.
    New,
    /// This job has made it by a change that could fall apart without it.
    Binding,
}

impl Tenure {
    pub fn of(bits: u8) -> Self {
        [Self::Old, Self::Interrupted, Self::New, Self::Binding][usize::from(bits & 3)]
    }
}

impl Solver {
    pub(super) fn is_part(&self) -> bool {
        self.floors.iter().any(|floors| !floors.is_empty())
    }

    /// Takes in a vertex that has no edges yet.
    pub fn admit(&mut self, side: Side, slot: Slot, price: i64) {
        self.add_vertex(side, slot);
        if slot as usize == self.floors[side].len() {
            push(&mut self.floors[side], 0);
        }
        self.set_price(side, slot, price);
    }

    /// Takes in the published pair of a load that has just come. The carrier must have a place for it.
    pub fn admit_pair(&mut self, load: Slot, pair: Pair) {
        self.set_published(load, pair, &mut |_, _| {});
        let carrier = self.vertex(Side::Right, pair.carrier);
        if carrier.pairs < carrier.places {
            self.join(load, pair);
        }
        self.unpublished.insert(load);
        self.check_pairs(load);
    }

    /// Forgets a vertex, and leaves its slot like that of a new one. A carrier's published pairs must have gone before it.
    pub fn dismiss(&mut self, side: Side, slot: Slot) {
        while let Some(partner) = self.weakest(side, slot) {
            self.part(side.arrange(slot, partner)[Side::Left]);
        }
        if side == Side::Left {
            self.set_published(slot, Pair::NONE, &mut |_, _| {});
        }
        self.floors[side][slot as usize] = 0;
        self.set_places(side, slot, 1);
        self.set_price(side, slot, 0);
    }

    pub fn give_places(&mut self, carrier: Slot, places: u32) {
        self.set_places(Side::Right, carrier, places);
    }

    pub fn set_floor(&mut self, side: Side, slot: Slot, floor: i64) {
        if std::mem::replace(&mut self.floors[side][slot as usize], floor) == floor {
            return;
        }
        if self.price(side, slot) < floor {
            self.raise(side, slot, floor);
        } else if self.spare_places(side, slot) > 0 {
            self.touched[side].insert(slot);
        }
    }

    /// How many places of a vertex the working matching leaves free.
    pub fn spare_places(&self, side: Side, slot: Slot) -> u32 {
        let vertex = self.vertex(side, slot);
        vertex.places.saturating_sub(vertex.pairs)
    }

    pub fn published_count(&self, carrier: Slot) -> u32 {
        self.vertex(Side::Right, carrier).published_count
    }

    /// The carrier of a load's working pair, or the load that a carrier would lose first.
    pub fn partner(&self, side: Side, slot: Slot) -> Option<Slot> {
        self.weakest(side, slot)
    }

    /// The vertices whose prices or pairs may have changed since this was last asked.
    pub fn take_news(&mut self) -> [Vec<Slot>; 2] {
        self.count_touched();
        self.news.each_mut().map(|news| news.take())
    }

    /// Searches for up to `looks_max` looks, and publishes what pays. Says whether defects are left.
    ///
    /// It reports each load's old pair and its new one, and returns the loads whose new pairs are [`Tenure::Binding`].
    pub fn improve(
        &mut self,
        graph: &impl Graph,
        (switch_cost, looks_max): (i64, u64),
        tenure: impl Fn(Slot) -> Tenure,
        report: &mut impl FnMut(Slot, [Option<Pair>; 2]),
    ) -> (bool, Vec<Slot>) {
        let first = self.repair(graph, switch_cost, report);
        let ((is_done, _), mut binding) = (self.remove_defects(graph, first, looks_max, u64::MAX), Vec::new());
        let plan = self.plan(|chain| {
            let undoes_old = self.pays_in_pieces(chain.clone(), &tenure);
            chain.filter(|_| undoes_old == Some(true)).for_each(|step| push(&mut binding, step.load));
            undoes_old.is_some()
        });
        self.publish(plan, false, report);
        (!is_done, binding)
    }

    /// If a chain pays however readers may see it, says whether it undoes a pair of the last result.
    ///
    /// They see it cut into *parts* at its new pairs, and perhaps into smaller *pieces* at the interrupted ones.
    fn pays_in_pieces(&self, chain: Chain, tenure: impl Fn(Slot) -> Tenure) -> Option<bool> {
        let ([mut whole, mut part, mut piece], mut undoes_old) = ([0; 3], false);
        for step in chain {
            let vertex = self.vertex(Side::Left, step.load);
            let value = |it: Pair| if it.carrier == NONE { 0 } else { self.value([step.load, it.carrier], it.weight) };
            if vertex.published.carrier != NONE && !step.is_evicted {
                let (lost, tenure) = (i128::from(value(vertex.published)), tenure(step.load));
                (whole, undoes_old) = (whole - lost, undoes_old || tenure != Tenure::New);
                [part, piece] = match tenure {
                    Tenure::Old => [part - lost, piece - lost],
                    Tenure::Interrupted if piece >= 0 => [part - lost, 0],
                    Tenure::New if part.min(piece) >= 0 => [0, 0],
                    _ => return None,
                };
            }
            [whole, part, piece] = [whole, part, piece].map(|gain| gain + i128::from(value(vertex.working())));
        }
        let gains = whole > 0 || (whole == 0 && undoes_old && self.switch_cost > 0);
        (gains && part.min(piece) >= 0).then_some(undoes_old)
    }

    /// Writes what a part has beyond [`Solver::save`].
    pub fn save_floors(&self, saver: &mut Saver) -> io::Result<()> {
        self.floors.iter().try_for_each(|floors| saver.list(floors))
    }

    /// Gives a restored solver the floors that were saved with it.
    pub fn restore_floors(&mut self, floors: [Vec<i64>; 2]) -> io::Result<()> {
        self.floors = floors;
        ensure(
            Side::BOTH.iter().all(|&side| self.floors[side].len() == self.tags[side].len()),
            "its floors are of other vertices",
        )
    }
}
