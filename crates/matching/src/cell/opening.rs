//! A job's first steps: tidying up after its updates, and getting the news of the broken pairs out.

use roundhouse_model::Coin;

use super::MatchingCell;
use crate::budget::{self, news_bytes};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::news;
use crate::records::Unpaired;
use crate::schedule::{Schedule, Stage};
use crate::search::Forest;
use crate::word::Word;

impl MatchingCell {
    /// What comes between the job's updates and its first step.
    pub(super) fn open(&mut self, coin: Coin) {
        self.store.heal();
        self.job.broken = self.store.broken_count();
        if self.store.is_sparse() {
            self.store.compact();
        }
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
        let (layout, stage, line_bytes) = (&self.store.layout, self.job.schedule.stage, self.line_bytes());
        let equal_bytes = |side, bytes| bytes / layout.line_len(side);
        // In the first step, asks may have what the broken pairs leave of this cell's share of the news.
        let news =
            self.line_pairs.share_bytes(&self.store, if stage == Stage::Open { news_bytes(line_bytes) } else { 0 });
        let channel_bytes = |side| equal_bytes(side, stage.cap_bytes(line_bytes)) + news[side];
        Outbox::with_channels(layout, Side::BOTH.map(|side| channel_bytes(side).min(equal_bytes(side, 2 * line_bytes))))
    }

    /// Announces broken pairs beyond the channels' caps, in the steps that no gather can follow if there are that many.
    pub(super) fn announce_backlog(&mut self, inbox: &Inbox, outbox: &mut Outbox) {
        let (Schedule { stage, pass, .. }, line_bytes) = (self.job.schedule, self.line_bytes());
        if pass > 0 || !matches!(stage, Stage::Open | Stage::Sample | Stage::Drain) {
            return;
        }
        let shares = self.line_pairs.share_bytes(&self.store, 2 * line_bytes - stage.cap_bytes(line_bytes));
        let [in_row, in_column] = Side::BOTH.map(|side| {
            let channel_bytes = outbox.broadcast_room::<Unpaired>(side) * Unpaired::BYTES;
            if stage == Stage::Open { channel_bytes.max(shares[side]) } else { channel_bytes + shares[side] }
        });
        let spare_bytes = budget::spare_bytes(line_bytes, inbox.bytes() + outbox.bytes());
        let bytes = in_row.min(in_column).min(budget::news_bytes_within(spare_bytes));
        news::announce_broken_within(&mut self.store, bytes, outbox);
    }
}
