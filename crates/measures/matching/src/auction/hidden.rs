//! What a [filter](crate::filter) reads of the auction that it hides. Nothing here changes what the auction does.

use super::AuctionCell;
use super::market::Market;
use crate::Side;
use crate::store::{Pair, Slot, Sum, Trail};
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    /// The pair of a load that the auction has published.
    pub(super) fn mated(&self, load: Slot) -> Pair {
        self.pair_by_ids(load, self.mate(load).map(|carrier| (carrier, { self.mates[load].weight }.get())))
    }

    fn pair_by_ids(&self, load: Slot, pair: Option<(Slot, u32)>) -> Pair {
        let (right, weight) = pair.map_or((0, 0), |(slot, weight)| (self.sides[Side::Right].ids.id(slot), weight));
        Pair { left: self.sides[Side::Left].ids.id(load), right, weight }
    }
}

impl<W: Weight> AuctionCell<W> {
    /// Has it leave a trail from now on, which begins with these pairs, or else none.
    pub fn set_trail(&mut self, shown: Option<Vec<Pair>>) {
        self.state.market.trail = shown.map(|shown| Trail { shown, ..Trail::default() });
    }

    /// Those of its last result, in all cells.
    pub fn pairs(&self) -> Sum {
        self.state.carried.pairs
    }

    pub fn trail(&self) -> &Trail {
        self.state.market.trail.as_ref().expect("it is hidden")
    }

    pub fn trail_mut(&mut self) -> &mut Trail {
        self.state.market.trail.as_mut().expect("it is hidden")
    }

    /// The mates of the loads whose working pairs may be others.
    pub fn unsettled_mates(&self) -> impl Iterator<Item = Pair> {
        self.state.market.sides[Side::Left].queues.changed.iter().map(|load| self.state.market.mated(load))
    }

    /// A load's mate and its working pair, and what the edge of its `shown` pair weighs now, or 0.
    pub fn look_up(&self, shown: Pair) -> ([Pair; 2], u32) {
        let market = &self.state.market;
        let Some(load) = market.sides[Side::Left].ids.find(shown.left) else {
            return ([Pair { left: shown.left, ..Pair::default() }; 2], 0);
        };
        let working = market.pair_by_ids(load, market.pair_of(load).map(|link| (link.neighbour(), link.weight())));
        let carrier = (shown.weight > 0).then(|| market.sides[Side::Right].ids.find(shown.right)).flatten();
        let weight = carrier.and_then(|carrier| market.link([load, carrier])).map_or(0, |link| link.weight());
        ([market.mated(load), working], weight)
    }

    /// The carriers that had more claims than places, of which the batch has ended one here.
    pub fn overbooked(&self) -> impl Iterator<Item = u64> {
        let (market, carriers) = (&self.state.market, &self.state.market.sides[Side::Right]);
        let released = market.sides[Side::Left].queues.released.iter().filter_map(|load| market.mate(load));
        let is_overbooked = |&slot: &Slot| { carriers.usage(slot).claims } > { carriers.usage(slot).capacity };
        released.filter(is_overbooked).map(|slot| carriers.ids.id(slot))
    }
}
