//! Getting room back while the open batch stays open.
//!
//! Usually the leader closes a batch for that: its job settles the reservations, and may end in a checkpoint. Under
//! manual batches only a client can, and it is promised a whole batch first. So there is another way to each.
//!
//! - A *weighing* has the cells say what the open batch has really added to them so far. It changes no cell, and so no
//!   result. It is an entry, so that all cells weigh the same updates.
//! - A *late checkpoint* is one of a job that has already run. The cells have gone on into the open batch, so they make
//!   it by a replay, as they would if its files were lost.

use roundhouse_model::MeasureId;
use roundhouse_protocol::LogIndex;

use crate::{Command, Ledger, Obstacle};

impl Ledger {
    /// What the leader should commit for a request that has met `obstacle`, if no close will clear it.
    pub fn remedies(&self, obstacle: Obstacle) -> Vec<Command> {
        let remedy = |measure| match obstacle {
            _ if !self.is_manual => None,
            Obstacle::Reservations => self.track(measure).needs.can_weigh().then_some(Command::Weigh(measure)),
            Obstacle::Past => self.can_checkpoint_late(measure).then_some(Command::Checkpoint(measure)),
            _ => None,
        };
        self.graphs().filter_map(remedy).collect()
    }

    /// What the leader should commit before the cells of `measure` are asked for a forecast, so that it covers a manual batch.
    pub fn before_forecast(&self, measure: MeasureId) -> Option<Command> {
        (self.is_manual && self.tracks.get(&measure)?.has_unweighed_updates()).then_some(Command::Weigh(measure))
    }

    /// The entry that asked the cells of `measure` for weights which the ledger is still waiting for.
    pub fn weighing(&self, measure: MeasureId) -> Option<LogIndex> {
        self.tracks.get(&measure)?.needs.weighing().map(LogIndex)
    }

    /// Begins a weighing in the entry that has just been counted, if there is still a use for one.
    pub(crate) fn weigh(&mut self, measure: MeasureId) {
        let (index, track) = (self.end.index, self.track_mut(measure));
        if track.has_unweighed_updates() {
            track.weigh(index);
        }
    }

    /// Orders a checkpoint of the newest published job, if there is still a use for one.
    pub(crate) fn checkpoint_late(&mut self, measure: MeasureId) {
        if self.can_checkpoint_late(measure) {
            self.track_mut(measure).needs.checkpoint_newest();
            self.seats.edit(measure).pending = Some(self.newest(measure));
        }
    }

    fn can_checkpoint_late(&self, measure: MeasureId) -> bool {
        self.is_graph(measure) && self.can_free_room(measure) && self.newest(measure) > self.stable(measure)
    }
}
