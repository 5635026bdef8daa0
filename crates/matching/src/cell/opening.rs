//! A job's first steps: mending what its updates undid, and getting the news of the broken pairs out.

use roundhouse_model::Coin;

use super::MatchingCell;
use crate::mail::{Inbox, Outbox};
use crate::schedule::{Schedule, Stage};
use crate::search::Forest;
use crate::{budget, news};

impl MatchingCell {
    /// What comes between the job's updates and its first step.
    pub(super) fn open(&mut self, coin: Coin) {
        self.store.heal();
        self.job.broken = self.store.broken_count();
        if let Some(planting) = self.agreed.agenda.pace.planting() {
            self.forest = Forest::plant(&mut self.store, planting, coin);
        }
        if self.store.layout.grid.cell_count() == 1 && self.agreed.agenda.pace.is_growing() {
            let line_bytes = self.line_bytes();
            self.forest.grow_alone(&mut self.store, line_bytes, coin);
        }
    }

    /// An empty outbox with the caps of this step.
    pub(super) fn outbox(&self) -> Outbox {
        Outbox::new(&self.store.layout, self.job.schedule.cap_bytes(self.line_bytes()))
    }

    /// Announces broken pairs beyond the channels' caps, in the steps that no gather can follow if there are that many.
    pub(super) fn announce_backlog(&mut self, inbox: &Inbox, outbox: &mut Outbox) {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        let layout = &self.store.layout;
        let cap_bytes = match stage {
            Stage::Open | Stage::Sample if pass == 0 => 2 * line_bytes / layout.long_line_len(),
            // What the drains left, if answers took some of their room.
            Stage::Weigh | Stage::Bid => line_bytes / (layout.long_line_len() + layout.short_line_len()),
            _ => return,
        };
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        let bytes = cap_bytes.min(budget::news_bytes_within(spare_bytes));
        news::announce_broken_within(&mut self.store, bytes, outbox);
    }
}
