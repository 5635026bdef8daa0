//! Which way the log has gone, so that any file can be held against it.

use std::sync::Arc;

use roundhouse_model::{Ancestry, LayoutId, Lineage, Position, Timeline};
use roundhouse_protocol::{Placement, Provenance};
use serde::{Deserialize, Serialize};

use crate::{ClusterState, Timestamp};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Course {
    timelines: Arc<Lineage>,
    /// An entry that had been committed before any forced recovery that is under way. Later ones may be a deposed leader's.
    proved: u64,
}

impl ClusterState {
    /// Notes that the log has reached `position`.
    pub fn enter(&mut self, position: Position) {
        if self.course.timelines.at(position.index) != Some(position) {
            Arc::make_mut(&mut self.course.timelines).note(position);
        }
    }

    /// The history through the last entry applied.
    pub fn ancestry(&self) -> Ancestry {
        Ancestry { timelines: self.course.timelines.clone(), end: self.end.index }
    }

    /// As much of that as any other log of this history has too, or ends before.
    pub(super) fn proved_ancestry(&self) -> Ancestry {
        Ancestry { end: self.course.proved, ..self.ancestry() }
    }

    /// Has the workers take the checkpoint that is `saved` for `layout` as this history's own.
    pub(super) fn note_adopted(&mut self, layout: LayoutId, saved: Option<&Provenance>) {
        if let Some(position) = saved.and_then(|it| it.position).filter(|_| self.format() >= Timeline::FORMAT) {
            self.placement_state.edit_whole().descent.adopted.insert(layout, position);
        }
    }

    /// Forgets that for the layouts which are gone.
    pub(super) fn forget_adopted(&mut self) {
        let Placement { measures, descent, .. } = Arc::make_mut(&mut self.placement_state.placement);
        descent.adopted.retain(|layout, _| measures.contains_key(layout));
    }

    /// Takes in an entry with this `stamp`. If that has changed the placement since `last_version`, the placement is dated.
    pub(crate) fn note_course(&mut self, stamp: Timestamp, last_version: u64) {
        if self.format() < Timeline::FORMAT {
            return;
        }
        // The entries that prepare a forced recovery have no mark.
        if stamp.mark != 0 {
            self.course.proved = self.course.proved.max(stamp.committed);
        }
        let version = self.placement().version;
        if version != last_version {
            let ancestry = self.ancestry();
            Arc::make_mut(&mut self.placement_state.placement).descent.advance(ancestry, version);
        }
    }
}
