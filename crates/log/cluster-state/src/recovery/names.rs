//! Which graph has which name, when the lost history has dropped graphs and brought them back.
//!
//! The workers note each graph until it is purged, with its name and its [`Life`]. Of the log and the notes, whichever has the
//! later life names the graph. Two graphs may then have one name, and it stays with the one that got it last. Under format 15
//! all lives are alike, and only checkpoints tell what came later.

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{GraphEntry, LayoutPlacement, Life};

use super::remains::is_same_graph;
use crate::{Base, ClusterState, Remains, Task};

impl Remains {
    /// The newest sound checkpoint of `graph` that a note explains.
    pub(super) fn newest_of(&self, graph: &GraphEntry) -> Option<Base> {
        let own = self.noted_checkpoints().filter(|(.., part)| is_same_graph(&part.graph, graph));
        own.max_by_key(|&(batch, layout, _)| (batch, layout)).map(Base::unheard)
    }

    /// Whether `one` has had its name after its namesake `other`.
    pub(super) fn is_named_later(&self, one: &GraphEntry, other: &GraphEntry) -> bool {
        let do_lives_tell = one.life.max(other.life) > Life::default();
        let rank = |graph: &GraphEntry| {
            let named = graph.created.max(graph.life.0);
            let saved = self.newest_of(graph).filter(|_| !do_lives_tell).map_or(Batch(0), |base| base.batch);
            // A graph that is created just after an undrop under manual batches has the batch of that.
            (named.max(saved), named, graph.created, graph.id)
        };
        rank(one) > rank(other)
    }
}

impl ClusterState {
    /// Whether the creation of the graph under `measure` has surely been committed.
    pub(super) fn is_proved(&self, measure: LayoutId) -> bool {
        self.has_reported(measure) || self.placement().measures[&measure].has_checkpoint()
    }

    /// Whether `noted` is the graph under `measure`. A creation that was never committed may differ from another in its name alone.
    pub(super) fn is_noted_as(&self, measure: LayoutId, noted: &GraphEntry) -> bool {
        let own = &self.placement().measures[&measure].graph;
        // The number of a new layout may have gone to another graph, if the move was never committed.
        let is_moving = self.placement().migration_to(measure).or(self.placement().migration_from(measure)).is_some();
        let may_be_renamed = self.format() < Life::FORMAT && !is_moving && self.is_proved(measure);
        is_same_graph(own, noted)
            && (own.former_name() == noted.former_name() || own.life != noted.life || may_be_renamed)
    }

    /// The note which shows that the lost history has brought back the graph under `measure`, if there is one.
    pub(crate) fn later_life<'a>(&self, measure: LayoutId, remains: &'a Remains) -> Option<&'a LayoutPlacement> {
        // The operator has chosen this log over the history of such a note.
        if self.rollback_witness().is_some() {
            return None;
        }
        let own = &self.placement().measures[&measure].graph;
        remains.layouts.values().filter(|part| self.is_noted_as(measure, &part.graph)).rfind(|part| {
            let saved = remains.newest_of(own).filter(|_| own.is_dropped()).map(|base| base.batch);
            let has_run_since = saved.max(Some(part.stable.batch)) > Some(self.newest_job(measure));
            (part.graph.life > own.life && !self.is_lost(part.graph.life.0))
                || (part.graph.name != own.name && has_run_since)
        })
    }

    /// Gives the graphs that the lost history has brought back their names. Returns the bases of those that must be revived for it.
    pub(super) fn take_later_lives(&mut self, remains: &Remains) -> Vec<Base> {
        let (proved, mut to_revive) = (self.last_proved(), Vec::new());
        for measure in self.graphs().chain(self.dropped()) {
            let Some(noted) = self.later_life(measure, remains) else { continue };
            // The last job of a dropped graph may be of a manual batch that is still open. Its result must not prove a close.
            if self.is_manual && self.is_dropped(measure) && self.newest_job(measure) > proved {
                let base = remains.newest_of(&noted.graph).filter(|base| base.batch >= self.newest_job(measure));
                to_revive.extend(base.inspect(|_| self.remove_graph(measure)));
                continue;
            }
            if self.is_dropped(measure) && !self.runs(measure) {
                let own = &self.placement().measures[&measure];
                let unplaced = LayoutPlacement::unplaced(own.graph.clone(), own.stable);
                let part = if noted.graph.layout == own.graph.layout { noted } else { &unplaced };
                let assignments = self.assignments_as_noted(measure, part).into_iter();
                self.run_again(measure, assignments.filter(|(_, it)| it.task != Task::Keep));
                let (batch, index, (graph, layout_state)) = (self.open_batch, self.end.index, self.states_mut(measure));
                graph.results.withhold_before(batch, index);
                // Its room may be another graph's in this log, so it is fitted like an adopted one.
                layout_state.needs.is_guess = true;
            }
            self.rename(measure, &noted.graph.name, noted.graph.life);
            self.edit_entries(measure, |graph| {
                (graph.renumberings, graph.is_id_spent) = (noted.graph.renumberings, noted.graph.is_id_spent);
            });
        }
        to_revive
    }

    /// The graphs whose names have passed to others. The `dropped` ones need none.
    pub(super) fn displaced(&self, remains: &Remains, dropped: &[LayoutId]) -> Vec<LayoutId> {
        let named = || self.graphs().filter(|id| !dropped.contains(id));
        let entry = |id| &*self.placement().measures[&id].graph;
        let displaces = |one, other| match [one, other].map(|id| self.is_proved(id)) {
            [is_proved, is_other_proved] if is_proved != is_other_proved => is_proved,
            _ => remains.is_named_later(entry(one), entry(other)),
        };
        let is_displaced = |&id: &LayoutId| {
            named().any(|other| self.name(other) == self.name(id) && other != id && displaces(other, id))
        };
        named().filter(is_displaced).collect()
    }
}
