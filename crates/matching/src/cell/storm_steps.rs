//! The steps of a [storm](crate::storm).

use roundhouse_model::Coin;

use super::MatchingCell;
use crate::gather::Sent;
use crate::mail::{Inbox, Outbox};
use crate::news;
use crate::schedule::Stage;
use crate::solver::Solved;
use crate::storm::{self, Diagonal, Guests, whole};
use crate::tally::Tally;

/// The key of a job's coin for the diagonal's choices. The passes have the keys from 0 up.
const DIAGONAL: u64 = u64::MAX;

impl MatchingCell {
    /// Does one step of a storm, and returns this cell's tally of it.
    ///
    /// Broken pairs go first, since the job cannot end without them. The searches stand still.
    pub(super) fn storm_step(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        let (stage, line_bytes) = (self.job.schedule.stage, self.line_bytes());
        let diagonal = Diagonal::new(&self.store.layout, self.store.here, self.agreed.storms, coin.with(DIAGONAL));
        let mut solved = Solved::default();
        match stage {
            Stage::Drain => self.do_chores(outbox),
            Stage::Settle => {
                let residents = Guests::Residents(storm::bar(self.agreed.pairs, self.agreed.edges));
                self.do_chores(outbox);
                solved = storm::solve_in_place(&self.store, &diagonal, residents, line_bytes, inbox, outbox);
            }
            Stage::Offer => {
                news::announce_broken(&mut self.store, outbox);
                storm::offer(&self.store, &diagonal, outbox);
                self.do_chores(outbox);
            }
            Stage::Visit => {
                news::announce_broken(&mut self.store, outbox);
                storm::visit(&self.store, &diagonal, inbox, outbox);
                self.do_chores(outbox);
            }
            Stage::Host => {
                news::announce_broken(&mut self.store, outbox);
                solved = storm::solve_in_place(&self.store, &diagonal, Guests::Visitors, line_bytes, inbox, outbox);
            }
            Stage::Ship => whole::ship(&self.store, line_bytes, outbox),
            Stage::Convey => whole::convey(&self.store, line_bytes, inbox, outbox),
            Stage::Crack => solved = whole::solve(&self.store, coin, line_bytes, inbox, outbox),
            _ => {
                news::forward(&self.store, inbox, outbox);
                self.agreed.storms += 1;
            }
        }
        self.tally(Sent::default(), solved)
    }
}
