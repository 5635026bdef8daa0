//! Taking in the mail. Most records act at once. The others are kept for the end of their phase.

use roundhouse_model::CellId;
use roundhouse_rounds::{Change, Key, View};

use super::bids::Bidding;
use super::cell::State;
use super::course::{News, Totals};
use super::post::Run;
use super::records::{
    ADOPTED, ANSWERS, BOOKINGS, Booked, CARRIERS, CHANGES, EDGES, FREED, GATES, Gate, JOINERS, JOINS, LEAVES, LOADS,
    MATES, NEWS, OUTLOOKS, PERMITS, POSTINGS, PairChange, RECALLS, REFRESHES, REFUSALS, RETURNS, TOTALS, WISHES, Wish,
};
use super::terms::Terms;
use super::verdicts::Evidence;
use crate::Table;
use crate::layout::Side;
use crate::lists::push;
use crate::store::for_each_bunch;
use crate::weight::Weight;

#[derive(Default)]
pub struct Heard {
    pub evidence: Evidence,
    pub bidding: Bidding,
    pub wishes: Vec<(Side, CellId, Wish)>,
    /// The carriers of the cell's column whose pairs it is to count.
    pub counted: Vec<u64>,
    /// How many copies of each side have yet to join this home.
    pub joiners: [u64; 2],
    /// What each block can take.
    pub rooms: Vec<u32>,
    pub news: News,
    pub totals: Totals,
}

impl Heard {
    pub fn counting(counted: Vec<u64>) -> Self {
        Self { counted, ..Self::default() }
    }

    pub fn hear<W: Weight>(&mut self, state: &mut State<W>, terms: &Terms, run: Run, view: &mut dyn View) {
        let (State { shard, homes, block, .. }, Run { side, from, .. }) = (state, run);
        for join in run.of(JOINS) {
            let slot = homes.enter(side, join.id, || shard.capacity_of(join.id));
            homes.hear_join(side, slot, from, join);
        }
        run.of(JOINERS).for_each(|count| self.joiners[side] += u64::from(count));
        run.of(LEAVES).for_each(|id| homes.hear_leave(side, id));
        run.of(FREED).for_each(|id| homes.hear_freed(id));
        run.of(RETURNS).for_each(|places| homes.hear_return(places));
        for id in run.of(ADOPTED) {
            let slot = homes.enter(side, id, || shard.capacity_of(id));
            homes.hear_pair(side, slot, from);
        }
        for booked in run.of(BOOKINGS) {
            let id = [booked.left, booked.right][side];
            let slot = homes.enter(side, id, || shard.capacity_of(id));
            homes.edit(side, slot, |_, ledger| ledger.claims = ledger.claims + 2 * u32::from(booked.has_begun) - 1);
            (side == Side::Left).then(|| show_claim(booked, view));
        }
        run.of(CHANGES).for_each(|change| show_pair(side, change, view));
        run.of(REFRESHES).for_each(|refresh| block.hear_refresh(from, refresh));
        run.of(EDGES).for_each(|edge| block.hear_edge(edge, terms));
        run.of(OUTLOOKS).for_each(|outlook| block.hear_outlook(side, outlook));
        run.of(WISHES).for_each(|wish| push(&mut self.wishes, (side, from, wish)));
        run.of(REFUSALS).for_each(|refusal| shard.facts.claims.note_refusal(refusal));
        self.evidence.hear(run);
        self.bidding.hear(run);
        for news in run.of(NEWS) {
            self.rooms.resize(shard.layout.grid.cell_count(), 0);
            (self.news, self.rooms[from.index()]) = (self.news.plus(news), news.room);
        }

        run.of(ANSWERS).for_each(|answer| shard.hear_answer(side, answer));
        for_each_bunch(run.of(POSTINGS), |bunch| {
            let copies = &shard.copies.sides[side];
            shard.facts.ids(side).guess_bunch(bunch.iter().map(|it| it.id), |_, slot| copies.prefetch(slot));
            for &posting in bunch {
                shard.hear_posting(side, posting);
                shard.facts.is_home(side, posting.id).then(|| homes.hear_posting(side, posting));
            }
        });
        for Gate { id, is_closed } in run.of(GATES) {
            shard.joined(side, id).into_iter().for_each(|slot| shard.copies.hear_gate(side, slot, is_closed == 1));
        }
        for load in run.of(PERMITS) {
            shard.joined(Side::Left, load).into_iter().for_each(|slot| shard.copies.permitted.set(slot));
        }
        run.of(RECALLS).for_each(|id| push(&mut self.counted, id));
        run.of(CARRIERS).for_each(|carrier| block.hear_carrier(carrier, terms.cycle));
        run.of(LOADS).for_each(|load| block.hear_load(load, terms.cycle));
        run.of(MATES).for_each(|change| shard.hear_mate(change));
        run.of(TOTALS).for_each(|totals| self.totals = self.totals.plus(totals));
    }
}

pub fn show_claim(Booked { left, right, owner, has_begun }: Booked, view: &mut dyn View) {
    let [old, new] = [0, 1].map(|when| (has_begun == when).then_some(owner));
    view.record(Change { key: Key { table: Table::Claims as u8, id: left, second: right }, old, new });
}

fn show_pair(side: Side, PairChange { left, right, old, new }: PairChange, view: &mut dyn View) {
    let ([id, second], table) = (side.arrange(left, right), [Table::PairsByLeft, Table::PairsByRight][side]);
    let [old, new] = [old, new].map(|weight| (weight > 0).then_some([weight.into(), 0][side]));
    view.record(Change { key: Key { table: table as u8, id, second }, old, new });
}
