//! The steps of a [storm](crate::storm).

use roundhouse_model::Coin;
use roundhouse_rounds::View;

use super::MatchingCell;
use crate::budget::{self, Quota};
use crate::cover;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::news::Herald;
use crate::schedule::{Schedule, Stage};
use crate::solver::Solved;
use crate::storm::{self, Hosted, Venue, Worth, whole};
use crate::tally::Tally;

/// The key of a job's coin for a storm's choices. The passes have the keys from 0 up.
const STORM: u64 = u64::MAX;
/// With more edges to a pair, a cover that each cell makes alone has most free vertices several times.
const SPARSE_EDGES_PER_PAIR: u64 = 16;

impl MatchingCell {
    /// Does one step of a storm, and returns this cell's tally of it. The searches stand still.
    pub(super) fn storm_step(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox, view: &mut dyn View) -> Tally {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        let venue = Venue::new(&self.store, line_bytes, coin.with(STORM).with(pass.into()));
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        match stage {
            Stage::Drain => self.drain(spare_bytes, outbox, view),
            Stage::Weigh => self.job.notes = Worth::weigh(&self.store, &venue, spare_bytes, outbox),
            Stage::Bid => return self.bid(&venue, spare_bytes, inbox, outbox),
            Stage::Visit => self.visit(&venue, spare_bytes, inbox, outbox),
            Stage::Host => return self.host(&venue, spare_bytes, inbox, outbox),
            Stage::Announce => return self.announce(&venue, inbox, outbox, view),
            Stage::Turn => return self.take_turn(inbox, outbox, view),
            Stage::Pause => {}
            Stage::Ship => whole::ship(&self.store, line_bytes, outbox),
            Stage::Convey => whole::convey(&self.store, line_bytes, inbox, outbox),
            Stage::Crack => return self.tally_after(whole::solve(&self.store, coin, line_bytes, inbox, outbox)),
            _ => unreachable!("{stage:?} is a step of an ordinary pass"),
        }
        self.tally()
    }

    fn drain(&mut self, spare_bytes: usize, outbox: &mut Outbox, view: &mut dyn View) {
        let quota = Quota::of_all(&self.store.layout, self.line_bytes()).within(spare_bytes);
        let count = quota.pairs().min(self.store.broken_count() as usize);
        Herald::new(count, outbox, view).tell_broken(&mut self.store);
        self.do_chores(outbox);
    }

    fn bid(&mut self, venue: &Venue, spare_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        Worth::learn(&mut self.store, venue.chooser.other(), &std::mem::take(&mut self.job.notes), inbox);
        // A storm may lower a sparse graph's maximum by much, and then only these covers show that the pass is enough.
        if self.job.schedule.pass > 0 || self.agreed.edges <= SPARSE_EDGES_PER_PAIR * self.agreed.pairs {
            let scratch_bytes = self.line_bytes().min(spare_bytes);
            self.job.covers = Side::BOTH.map(|side| cover::one_sided(&self.store, side, scratch_bytes));
        }
        if self.job.schedule.pass > 0 {
            self.store.clean();
        }
        // The job may end on this tally, whose covers would miss a broken pair that is on its way.
        let tally = self.tally();
        self.announce_backlog(inbox, outbox);
        let spare_bytes = budget::spare_bytes(self.line_bytes(), inbox.bytes() + outbox.bytes());
        self.job.notes = storm::bid(&self.store, venue, spare_bytes, outbox);
        Tally { sampled: self.job.notes.iter().len() as u64, ..tally }
    }

    fn visit(&mut self, venue: &Venue, spare_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) {
        let won = storm::won(&self.store, venue.chooser, std::mem::take(&mut self.job.notes), inbox);
        let spare_bytes = spare_bytes.saturating_sub(size_of_val(&won[..]));
        self.job.turned_away = storm::visit(&self.store, venue, &won, spare_bytes, inbox, outbox);
    }

    fn host(&self, venue: &Venue, spare_bytes: usize, inbox: &Inbox, outbox: &mut Outbox) -> Tally {
        let Hosted { gain, grants_max } = storm::host(venue, spare_bytes, inbox, outbox);
        let announcements = grants_max.div_ceil(Quota::of_all(&self.store.layout, self.line_bytes()).pairs()) as u64;
        Tally {
            turned_away: self.job.turned_away,
            announcements,
            ..self.tally_after(Solved { gain, ..Solved::default() })
        }
    }

    fn announce(&mut self, venue: &Venue, inbox: &Inbox, outbox: &mut Outbox, view: &mut dyn View) -> Tally {
        self.job.grants.hear(&self.store, venue.chooser.other(), inbox);
        let tally = self.tally_after(Solved { gain: self.job.grants.gain(&self.store), ..Solved::default() });
        // The hosts have counted on the whole quota.
        let quota = Quota::of_all(&self.store.layout, self.line_bytes());
        let count = quota.pairs().min(self.job.grants.count() + self.store.broken_count() as usize);
        let mut herald = Herald::new(count, outbox, view);
        self.job.grants.announce(&mut self.store, &mut herald);
        herald.tell_broken(&mut self.store);
        tally
    }

    fn take_turn(&mut self, inbox: &Inbox, outbox: &mut Outbox, view: &mut dyn View) -> Tally {
        self.job.lookups.ask(&mut self.store, outbox);
        // Asks and answers are copied into the news, as its envelopes.
        let spare_bytes = budget::spare_bytes(self.line_bytes(), inbox.bytes() + 2 * outbox.bytes());
        let quota = Quota::of_turn(&self.store.layout, self.line_bytes()).within(spare_bytes);
        let mut herald = Herald::new(quota.pairs(), outbox, view);
        storm::take_turn(&mut self.store, self.job.schedule.repeats, &mut herald);
        self.store.clean();
        // The job may end on this tally too.
        let tally = self.tally();
        herald.tell_broken(&mut self.store);
        tally
    }
}
