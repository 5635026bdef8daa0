//! The planted graph's hub leaves in one update, and returns edge by edge.

use roundhouse_model::{Op, Update};

use super::formula::{Formula, HUB, Load, WEIGHT_MAX};
use super::{CUT_REQUESTS, Part, Planted, Totals, totals_of};

#[derive(Clone)]
pub(super) struct Hub {
    /// What its leaving would do to the edge count and the digest.
    pub departure: Totals,
    /// The part from which it is to leave.
    leaves_from: Option<u32>,
    /// The part in which it did, or 0. That touches every load, so no other may overtake it or be overtaken.
    pub left_in: u32,
    /// It has its edges to the places below this.
    places: usize,
}

impl Hub {
    pub fn new(formula: &Formula) -> Self {
        let mut departure = Totals::default();
        let edges = (0..formula.places as u32).filter_map(|place| formula.hub_edge(Load { place, ..Load::default() }));
        edges.for_each(|edge| departure += totals_of(formula, edge, -1));
        Self { departure, leaves_from: None, left_in: 0, places: formula.places }
    }

    pub fn is_at(&self, place: usize) -> bool {
        place < self.places
    }
}

impl Planted {
    /// Has the hub leave once, after so many `parts`. Soon afterwards half of the stream goes to putting its edges back.
    pub fn with_hub_leaving_after(mut self, parts: u32) -> Self {
        self.hub.leaves_from = Some(parts + 1);
        self
    }

    pub(super) fn has_whole_hub(&self) -> bool {
        self.hub.places == self.loads.len()
    }

    /// Begins `part` with up to `count` updates of the hub, if it has any to make.
    pub(super) fn move_hub(&mut self, count: usize, part: &mut Part) {
        if self.hub.leaves_from.take_if(|from| *from <= part.number).is_some() {
            self.remove_hub(part);
        } else if part.number >= self.hub.left_in + CUT_REQUESTS {
            self.bring_hub_back(count, part);
        }
    }

    fn remove_hub(&mut self, part: &mut Part) {
        let right = self.formula.right(HUB);
        for edge in Vec::from_iter(self.cut.keys().copied().filter(|edge| edge.1 == right)) {
            self.uncut(edge, part);
        }
        part.change += Totals { cut_weight: self.hub_worth_max(), ..std::mem::take(&mut self.hub.departure) };
        part.updates.push(Update::on_vertex(Op::DeleteRight, right));
        part.abridged.push(Update::on_vertex(Op::DeleteRight, right));
        (part.after, self.hub.left_in, self.hub.places) = (part.number - 1, part.number, 0);
    }

    /// Puts back the hub's edges, until `part` has `count` updates.
    pub(super) fn bring_hub_back(&mut self, count: usize, part: &mut Part) {
        while part.updates.len() < count && !self.has_whole_hub() {
            let place = self.hub.places;
            if let Some(edge) = self.formula.hub_edge(self.loads[place]) {
                self.touch(place, part);
                self.insert(edge, part);
            }
            self.hub.places += 1;
            if self.has_whole_hub() {
                part.change.cut_weight = part.change.cut_weight.wrapping_sub(self.hub_worth_max());
                // The optimum is back only once all of its edges are.
                part.after = part.number - 1;
            }
        }
    }

    /// The most that the optimum loses with the hub, which is in one pair.
    fn hub_worth_max(&self) -> u64 {
        if self.is_weighted() { WEIGHT_MAX.into() } else { 1 }
    }
}
