//! The weakest pairs of a fleet, which the cells of its column name when some must go.
//!
//! A fleet may have a million pairs, so no cell keeps a list of them. A bidder that finds it full waits one exchange for this.

use super::calls::Demand;
use super::early::Naming;
use super::market::{BUSY, Market};
use super::messages::{FLEET, Seat, Surplus, UNNAMED, seats, surplus};
use super::rules::Rules;
use crate::layout::{Position, Side};
use crate::lists::{Shortlist, collect};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Slot};
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    /// Up to `most` of a fleet's unclaimed pairs in this cell, beginning with the one whose load would pay least.
    pub fn weakest_seats(&self, carrier: Slot, most: usize, rules: &Rules) -> impl Iterator<Item = Seat<W>> + use<W> {
        let ([loads, carriers], mut weakest) = (&self.sides, Shortlist::new(most));
        for link in carriers.adjacency.links(carrier).filter(|link| link.is_paired()) {
            let (load, full) = (loads.record(link.neighbour()), rules.scale.value(link.weight()));
            if !load.is(Flag::Booked) && !loads.queues.pinned.has(link.neighbour()) {
                // A load that has only just won has no true price yet. It would pay the fleet's, at least.
                let is_new = self.margin(link.neighbour()) == BUSY;
                let limit = if is_new { carriers.record(carrier).ask() } else { full.saturating_sub(load.ask()) };
                weakest.offer(((limit + rules.step(link.weight())).min(full), link.neighbour()));
            }
        }
        let carrier = carriers.ids.id(carrier);
        weakest.into_sorted().into_iter().map(move |(limit, load)| Seat { carrier, limit: limit.into(), load })
    }

    /// Names pairs for the bidders that are waiting, in up to a `quota` of seats. Returns how many of those it has used up.
    ///
    /// Each fleet is charged what a cell might send, so that all cells stop at the same one. Otherwise its price could pass an unnamed pair's limit.
    pub fn list_seats(&self, demands: &[Demand], quota: usize, rules: &Rules, outbox: &mut Outbox) -> usize {
        let (carriers, rows, mut most) = (&self.sides[Side::Right], self.layout.line_len(Side::Right), quota);
        for &Demand { carrier, bidders } in demands {
            let count = (2 * bidders as usize / rows + 1).min(bidders as usize).min(most.saturating_sub(1));
            most = most.saturating_sub(count + 1);
            // One that has too many pairs names them as its surplus. One with more spare places than a bid can say only seems
            // full to the judges, who would put a price on all its places if they had its seats.
            let spares = 0..(FLEET - 1).into();
            let may_list =
                |&slot: &Slot| carriers.record(slot).is(Flag::Fleet) && spares.contains(&carriers.usage(slot).spare());
            if let Some(slot) = carriers.ids.find(carrier).filter(may_list).filter(|_| count > 0) {
                for (at, seat) in self.weakest_seats(slot, count + 1, rules).enumerate() {
                    outbox.broadcast(
                        Side::Right,
                        seats(),
                        if at < count { seat } else { Seat { load: UNNAMED, ..seat } },
                    );
                }
            }
        }
        quota - most
    }

    /// Names up to `most` pairs of the fleets that have too many.
    pub fn list_surplus(&mut self, mut most: usize, naming: &Naming, rules: &Rules, outbox: &mut Outbox) {
        let mut lap = self.sides[Side::Right].queues.changed.lap();
        while most > 0
            && let Some(carrier) = self.sides[Side::Right].queues.changed.next(&mut lap)
        {
            let Ok(excess @ 1..) = usize::try_from(-self.sides[Side::Right].usage(carrier).spare()) else {
                self.sides[Side::Right].queues.changed.clear(carrier);
                continue;
            };
            let [loads, carriers] = &self.sides;
            let blank = Surplus { excess: excess as u32, ..Surplus::default() };
            if carriers.queues.vacated.has(carrier) {
                let seat = Seat { carrier: carriers.ids.id(carrier), limit: 0.into(), load: UNNAMED };
                let places = 1 + carriers.usage(carrier).more_vacated;
                outbox.broadcast(Side::Right, surplus(), Surplus { seat, places, ..blank });
                most -= 1;
            }
            for seat in self.weakest_seats(carrier, excess.min(most), rules) {
                let (left, pair) = (loads.ids.id(seat.load), self.pair_of(seat.load));
                let (weight, places) =
                    (pair.map_or(0, |link| link.weight()), (!naming.is_claimed(Side::Left, left)).into());
                outbox.broadcast(Side::Right, surplus(), Surplus { seat, left, weight, places, ..blank });
                most -= 1;
            }
        }
    }

    /// Ends the weakest of those, as far as their fleets still have too many.
    pub fn hear_surplus(&mut self, named: &[(Position, Surplus<W>)]) {
        let seats = named.iter().map(|&(sender, it)| (sender, it.seat)).filter(|(_, seat)| seat.load != UNNAMED);
        let shed = |market: &mut Self, carrier, (sender, seat): (_, Seat<W>)| {
            if market.sides[Side::Right].usage(carrier).spare() < 0 {
                market.count_places(Side::Right, carrier, -1);
                if sender == market.here[Side::Right] {
                    let link = market.partner(Side::Left, seat.load).expect("a seat stays until it has been judged");
                    market.evict([seat.load, carrier], link.weight(), 0);
                }
            }
        };
        self.for_each_sure(Side::Right, seats, |(_, seat)| seat.carrier, shed);
    }
}

/// What the column has named of the fleets that have too many pairs. Each fleet's vacated places come first, and then its weakest pairs.
pub fn surplus_in<W: Weight>(inbox: &Inbox) -> Vec<(Position, Surplus<W>)> {
    let mut named = collect(|| inbox.with_senders(Side::Right, surplus::<W>()));
    named.sort_unstable_by_key(|&(sender, Surplus { seat, .. })| (seat.carrier, seat.limit.get(), sender, seat.load));
    named
}
