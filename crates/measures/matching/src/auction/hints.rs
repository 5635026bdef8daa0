//! Hints.

use super::calls::Agenda;
use super::market::Market;
use super::messages::HINTS;
use super::rules::Rules;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Slot};
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    #[inline]
    pub fn is_hinted(&self, carrier: Slot) -> bool {
        let queues = &self.sides[Side::Right].queues;
        queues.hinted.has(carrier) || queues.hinted_before.has(carrier)
    }

    pub fn age_hints(&mut self) {
        let queues = &mut self.sides[Side::Right].queues;
        queues.hinted_before.clear_all();
        std::mem::swap(&mut queues.hinted, &mut queues.hinted_before);
    }

    pub fn send_hints(&mut self, agenda: &mut Agenda<W>, outbox: &mut Outbox) {
        for side in Side::BOTH {
            agenda.hints[side].drain(..).for_each(|id| outbox.broadcast(side, HINTS, id));
        }
    }

    pub fn hear_hints(&mut self, agenda: &mut Agenda<W>, _rules: &Rules, inbox: &Inbox) {
        let at_load = |market: &mut Self, load, _| {
            if let Some(link) = market.pair_of(load) {
                agenda.hints[Side::Right].push(market.sides[Side::Right].ids.id(link.neighbour()));
            }
        };
        self.for_each_sure(Side::Left, inbox.read(Side::Left, HINTS), |&id| id, at_load);
        let at_carrier = |market: &mut Self, carrier, _| {
            let [loads, carriers] = &mut market.sides;
            if carriers.record(carrier).is(Flag::Full) && !carriers.record(carrier).is(Flag::Fleet) {
                carriers.queues.hinted.set(carrier);
                if crate::knob!("HCALL", 1) == 1 {
                    if let Some(link) = carriers.adjacency.links(carrier).find(|it| !loads.record(it.neighbour()).is(Flag::Full)) {
                        loads.queues.wanted.set(link.neighbour());
                    }
                }
            }
        };
        self.for_each_sure(Side::Right, inbox.read(Side::Right, HINTS), |&id| id, at_carrier);
    }
}
