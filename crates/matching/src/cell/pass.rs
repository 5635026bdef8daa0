//! The steps of an ordinary pass: sample, relay, solve and scatter.

use roundhouse_model::Coin;

use super::MatchingCell;
use crate::gather::{self, Seating, Sent};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::schedule::{Schedule, Stage};
use crate::solver::{Solved, Solver, Tariff};
use crate::tally::Tally;
use crate::{cover, news};

impl MatchingCell {
    /// Does one step of a pass, and returns this cell's tally of it. `grid` is the newest tally of all.
    pub(super) fn pass_step(&mut self, coin: Coin, grid: &Tally, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        let (sent, solved) = self.gather_or_solve(coin, grid, inbox, outbox);
        let own = Tally { sampled: sent.edges, tables: sent.tables, ..self.tally_after(solved) };
        self.fill_spare_room(coin, inbox, outbox);
        // The solvers' news has room beyond the caps, so it goes in after all that must keep within them.
        if self.job.schedule.stage == Stage::Scatter {
            news::scatter(inbox, outbox);
        }
        own
    }

    fn gather_or_solve(&mut self, coin: Coin, grid: &Tally, inbox: &Inbox, outbox: &mut Outbox) -> (Sent, Solved) {
        let Schedule { stage, pass, .. } = self.job.schedule;
        let (mut sent, mut solved, line_bytes) = (Sent::default(), Solved::default(), self.line_bytes());
        let seating: Seating = self.agreed.seating(&self.measure, coin, pass);
        match stage {
            Stage::Sample if self.agreed.agenda.is_light && self.job.schedule.exchanges == 0 => {}
            Stage::Sample => {
                if pass > 0 {
                    self.job.covers = Side::BOTH.map(|side| cover::one_sided(&self.store, side, line_bytes));
                }
                sent = gather::sample(&mut self.store, seating, inbox, outbox);
            }
            Stage::Relay if self.job.schedule.is_relaying_early() => {
                gather::relay(&seating, self.agreed.edges, line_bytes, inbox, outbox);
                gather::abstain(&seating, outbox);
            }
            Stage::Relay => gather::relay(&seating, grid.edges, line_bytes, inbox, outbox),
            Stage::Solve => {
                let tariff = if self.agreed.agenda.is_backlog { Tariff::BACKLOG } else { Tariff::STREAM };
                let (layout, seating) = (&self.store.layout, &seating);
                solved = Solver { layout, seating, tables: grid.tables, tariff, line_bytes }.solve(inbox, outbox);
                self.job.flipped += solved.flipped;
                self.job.undone += solved.undone;
            }
            _ => {}
        }
        (sent, solved)
    }

    /// Does the work that can wait, most urgent first, in the room that the stage has left.
    fn fill_spare_room(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) {
        // A scatter's messages are large, and fit only because the peers share them. So none may have a part of its own,
        // such as the answer to an ask of the step before.
        let is_scatter = self.job.schedule.stage == Stage::Scatter;
        if !is_scatter {
            self.do_chores(outbox);
        }
        if let Schedule { exchanges, pass: 0, .. } = self.job.schedule {
            self.agreed.agenda.walk(&self.measure, (exchanges, coin), &mut self.store, inbox, outbox);
        }
        self.forest.announce(&mut self.store, outbox);
        if self.agreed.agenda.pace.is_growing() {
            self.forest.grow(&mut self.store, is_scatter, coin, outbox);
        }
    }
}
