//! The steps of a [storm](crate::storm).

use roundhouse_model::Coin;

use super::MatchingCell;
use crate::budget;
use crate::gather::Sent;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::schedule::{Schedule, Stage};
use crate::solver::Solved;
use crate::storm::{self, Venue, Worth, whole};
use crate::tally::Tally;
use crate::{cover, news};

/// The key of a job's coin for a storm's choices. The passes have the keys from 0 up.
const STORM: u64 = u64::MAX;
/// With more edges to a pair, a cover that each cell makes alone has most free vertices several times.
const SPARSE_EDGES_PER_PAIR: u64 = 16;

impl MatchingCell {
    /// Does one step of a storm, and returns this cell's tally of it. The searches stand still.
    pub(super) fn storm_step(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        let venue = Venue::new(&self.store, coin.with(STORM).with(pass.into()));
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        let quota_bytes = budget::news_quota_bytes(self.store.layout.grid, line_bytes);
        let mut solved = Solved::default();
        match stage {
            Stage::Weigh => self.job.notes = Worth::weigh(&self.store, &venue, spare_bytes, outbox),
            Stage::Bid => return self.bid(&venue, spare_bytes, inbox, outbox),
            Stage::Visit => {
                let won = storm::won(&self.store, venue.chooser, std::mem::take(&mut self.job.notes), inbox);
                let bytes = [line_bytes, spare_bytes.saturating_sub(size_of_val(&won[..]))];
                self.job.turned_away = storm::visit(&self.store, &venue, &won, bytes, inbox, outbox);
            }
            Stage::Host => {
                let hosted = storm::host(&venue, quota_bytes, spare_bytes, inbox, outbox);
                let tally = self.tally(Sent::default(), Solved { gain: hosted.gain, ..solved });
                return Tally { turned_away: self.job.turned_away, announcements: hosted.announcements, ..tally };
            }
            Stage::Announce => {
                self.job.grants.hear(&self.store, venue.chooser.other(), inbox);
                solved.gain = self.job.grants.gain(&self.store);
                let tally = self.tally(Sent::default(), solved);
                let left_bytes = self.job.grants.announce(&self.store, quota_bytes, outbox);
                news::announce_broken_within(&mut self.store, left_bytes, outbox);
                return tally;
            }
            Stage::Ship => whole::ship(&self.store, line_bytes, outbox),
            Stage::Convey => whole::convey(&self.store, line_bytes, inbox, outbox),
            Stage::Crack => solved = whole::solve(&self.store, coin, line_bytes, inbox, outbox),
            Stage::Drain => self.do_chores(outbox),
            _ => unreachable!("{stage:?} is a step of an ordinary pass"),
        }
        self.tally(Sent::default(), solved)
    }

    fn bid(&mut self, venue: &Venue, spare_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        Worth::learn(&mut self.store, venue.chooser.other(), &std::mem::take(&mut self.job.notes), inbox);
        // A storm may lower the maximum of a sparse graph by much, and then only these covers show that the pass is
        // enough.
        if self.job.schedule.pass > 0 || self.agreed.edges <= SPARSE_EDGES_PER_PAIR * self.agreed.pairs {
            let scratch_bytes = self.line_bytes().min(spare_bytes);
            self.job.covers = Side::BOTH.map(|side| cover::one_sided(&self.store, side, scratch_bytes));
        }
        if self.job.schedule.pass > 0 {
            self.store.clean();
        }
        // The job may end on this tally, whose covers would miss a broken pair that is on its way.
        let tally = self.tally(Sent::default(), Solved::default());
        self.announce_backlog(inbox, outbox);
        let spare_bytes = budget::spare_bytes(self.line_bytes(), inbox.bytes() + outbox.bytes());
        self.job.notes = storm::bid(&self.store, venue, spare_bytes, outbox);
        Tally { sampled: self.job.notes.iter().len() as u64, ..tally }
    }
}
