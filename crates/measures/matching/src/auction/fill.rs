//! The end of a manual batch's job, which leaves no free load beside a spare place.
//!
//! The auction always has loads on their way, and under manual batches no further job may come to finish that. So it stops, the places
//! of its bids go back, and every cell gathers the *vacancies*: the edges with room at both ends. All choose the same pairs among them.
//!
//! | exchange | along | what travels |
//! |---|---|---|
//! | 1 | both lines | the places that have no pair |
//! | 2 | the row | the cell's vacancies |
//! | 3 | the column | the row's |
//!
//! If a list was cut short and that may matter, the last two are repeated. Each such turn gives a place back or makes a pair, and none undoes one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::Coin;

use super::calls::Agenda;
use super::market::{BUSY, Market};
use super::messages::{MOVED, PairChange, VACANCIES, Vacancy};
use super::quotas::Quotas;
use crate::layout::Side;
use crate::lists::{Shortlist, collect};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Record, Slot, Sum};
use crate::summary::digest_term;
use crate::weight::Weight;
use crate::word::Word;

/// A cell lists so many vacancies of a load, and so many more of a carrier than it has spare places.
const CHOICES_MAX: u8 = 8;

#[derive(Default)]
pub struct Fill {
    /// The vacancies that become pairs.
    pairs: Vec<Vacancy>,
    /// Whether a vertex is left with room whose vacancies may not all have been listed.
    pub is_partial: bool,
}

impl Fill {
    /// Chooses among those of the whole grid, the heaviest first.
    pub fn of(inbox: &Inbox) -> Self {
        let vacancies = || inbox.read(Side::Right, VACANCIES);
        let (mut pairs, mut loads, mut taken) = (collect(vacancies), BTreeSet::new(), BTreeMap::<u64, u32>::new());
        pairs.sort_unstable_by_key(|it| (Reverse(it.weight), it.choices, digest_term(it.left, it.right), it.left));
        pairs.retain(|&Vacancy { left, right, spare, .. }| {
            let has_room = taken.get(&right) != Some(&spare) && loads.insert(left);
            if has_room {
                *taken.entry(right).or_default() += 1;
            }
            has_room
        });
        let is_partial = vacancies().any(|Vacancy { left, right, spare, choices, has_rivals, .. }| {
            (choices == CHOICES_MAX && !loads.contains(&left)) || (has_rivals == 1 && taken.get(&right) != Some(&spare))
        });
        Self { pairs, is_partial }
    }

    pub fn added_to(&self, mut pairs: Sum) -> Sum {
        self.pairs.iter().for_each(|it| pairs.note(it.weight, digest_term(it.left, it.right), true));
        pairs
    }

    pub fn changes<W: Weight>(&self) -> impl Iterator<Item = PairChange<W>> {
        self.pairs.iter().map(|it| PairChange {
            left: it.left,
            right: it.right,
            weight: W::new(it.weight),
            has_begun: 1,
        })
    }
}

/// Sends the column the row's vacancies.
pub fn pass_on(inbox: &Inbox, outbox: &mut Outbox) {
    inbox.read(Side::Left, VACANCIES).for_each(|it| outbox.broadcast(Side::Right, VACANCIES, it));
}

impl<W: Weight> Market<W> {
    /// Withdraws all bids and moves, as every cell must in the same step. Their loads are called again in the next job.
    pub fn stop_bidding(&mut self, agenda: &mut Agenda<W>) {
        agenda.notices[Side::Left].retain(|notice| notice.kind != MOVED);
        for load in 0..self.sides[Side::Left].ids.slots() {
            let loads = &mut self.sides[Side::Left];
            if loads.queues.moving.has(load) || loads.record(load).is(Flag::Reserved) {
                loads.queues.wanted.set(load);
            }
            self.withdraw_bid(load);
            if !self.sides[Side::Left].record(load).is(Flag::Booked) && self.margin(load) == BUSY {
                self.set_margin(load, 0);
            }
        }
    }

    /// Sends the row this cell's vacancies, and says whether the quota had room for all.
    pub fn send_vacancies(&self, coin: Coin, quotas: &Quotas, outbox: &mut Outbox) -> bool {
        let bytes =
            (quotas.share(Side::Right, 50) / self.layout.line_len(Side::Left)).min(quotas.share(Side::Left, 50));
        let (most, mut count) = ((bytes / Vacancy::BYTES).max(1), 0);
        let ([loads, carriers], mut sample) = (&self.sides, Shortlist::new(most));
        let has_room = |record: Record| record.is_tradable() && !record.is(Flag::Full);
        let spare = |carrier| carriers.usage(carrier).spare() as u32;
        // How many edges of each carrier are listed, and the heaviest's weight.
        let mut listed = BTreeMap::<Slot, (u32, u32)>::new();
        let has_enough = |carrier, count| count >= spare(carrier) + u32::from(CHOICES_MAX);
        for load in loads.occupied().filter(|&load| has_room(loads.record(load))) {
            let luck = |carrier: Slot| coin.toss((u64::from(load) << 32) | u64::from(carrier)) >> 32;
            let mut best = Shortlist::new(CHOICES_MAX.into());
            for link in loads.adjacency.links(load).filter(|link| has_room(carriers.record(link.neighbour()))) {
                let (carrier, weight) = (link.neighbour(), link.weight());
                if listed.get(&carrier).is_none_or(|&(count, top)| weight > top || !has_enough(carrier, count)) {
                    best.offer((Reverse(weight), luck(carrier), carrier));
                }
            }
            let best = best.into_sorted();
            count += best.len();
            for &(Reverse(weight), luck, carrier) in &best {
                // Each load has about the same share of the sample.
                sample.offer((luck * best.len() as u64, load, carrier, weight, best.len() as u8));
                if count <= most {
                    let (count, top) = listed.entry(carrier).or_default();
                    (*count, *top) = (*count + 1, weight.max(*top));
                }
            }
        }
        for (_, load, carrier, weight, choices) in sample.into_sorted() {
            let ([left, right], spare) = (self.ids([load, carrier]), spare(carrier));
            let has_rivals = listed.get(&carrier).is_some_and(|&(count, _)| has_enough(carrier, count)).into();
            outbox.broadcast(Side::Left, VACANCIES, Vacancy { left, right, weight, spare, choices, has_rivals });
        }
        count <= most
    }

    /// Makes the pairs of a `fill`, as every cell does in the same step. The next job finds their prices.
    pub fn fill(&mut self, fill: &Fill) {
        for &Vacancy { left, right, weight, .. } in &fill.pairs {
            let slots = Side::BOTH.map(|side| self.sides[side].ids.find([left, right][side]));
            for side in Side::BOTH {
                if let Some(slot) = slots[side].filter(|&slot| self.sides[side].record(slot).is(Flag::Sure)) {
                    self.count_places(side, slot, 1);
                }
            }
            if let [Some(load), Some(carrier)] = slots {
                self.reserve([load, carrier]);
                self.confirm([load, carrier], weight);
                self.sides[Side::Left].queues.wanted.set(load);
            }
        }
    }
}
