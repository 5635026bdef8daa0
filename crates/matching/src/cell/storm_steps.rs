//! The steps of a [storm].

use roundhouse_model::Coin;
use roundhouse_rounds::View;

use super::MatchingCell;
use crate::budget::{self, Quota};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::news::Herald;
use crate::schedule::{Schedule, Stage};
use crate::solver::Solved;
use crate::storm::{self, Hosted, Venue, Worth, whole};
use crate::tally::Tally;
use crate::{cover, homes};

/// The key of a job's coin for a storm's choices. The passes have the keys from 0 up.
const STORM: u64 = u64::MAX;
/// With more edges to a pair, a cover that each cell makes alone has most free vertices several times.
const SPARSE_EDGES_PER_PAIR: u64 = 16;
/// Farewells take room from a storm's notes, so they wait unless one slot in so many is idle.
const SLOTS_PER_DEBRIS: u64 = 8;

impl MatchingCell {
    /// Does one step of a storm, and returns this cell's tally of it. The searches stand still.
    pub(super) fn storm_step(&mut self, coin: Coin, inbox: &Inbox, outbox: &mut Outbox, view: &mut dyn View) -> Tally {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        let has_cleared = matches!(stage, Stage::Weigh | Stage::Bid) && self.clear_debris(inbox, outbox);
        let venue = Venue::new(&self.store, line_bytes, coin.with(STORM).with(pass.into()));
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        match stage {
            Stage::Drain => self.drain(spare_bytes, outbox, view),
            Stage::Weigh => self.job.notes = Worth::weigh(&self.store, &venue, spare_bytes, outbox),
            Stage::Bid => {
                // The job may end on this tally, and farewells that are on their way will leave work for the next.
                let tally = self.bid(&venue, spare_bytes, inbox, outbox);
                return Tally { chores: tally.chores + u64::from(has_cleared), ..tally };
            }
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

    /// Forgets the vertices that the storm has left without edges, if they are many, and says whether they were.
    ///
    /// The next job would too, but under manual batches a client may need their room before there is one.
    fn clear_debris(&mut self, inbox: &Inbox, outbox: &mut Outbox) -> bool {
        let idle_count: u64 = self.store.sides.iter().map(|side| side.queues.idle.count()).sum();
        let is_littered = self.job.compacts || idle_count > self.store.slots() / SLOTS_PER_DEBRIS;
        if !is_littered || self.store.broken_count() > 0 {
            return false;
        }
        let (line_bytes, held_bytes) = (self.line_bytes(), inbox.bytes() + outbox.bytes());
        let farewell_bytes = line_bytes.min(budget::spare_bytes(line_bytes, held_bytes) / 4);
        homes::forget_idle(&mut self.store, outbox.bytes() + farewell_bytes, outbox);
        self.job.compacts |= self.store.is_sparse();
        true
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
