//! What a graph can be rebuilt from, given a log and some checkpoints that need not be of the same time.
//!
//! A graph is a checkpoint and the requests after it. So a checkpoint stands to the log in one of three ways, which are a [`Fit`].
//! A forced recovery and a salvage both choose by that. Nothing here changes the cluster state.

use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{GraphEntry, LayoutPlacement, NotedLayout, Provenance};

use super::remains::Grade;
use crate::{ClusterState, Remains};

/// How a checkpoint stands to the log, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    /// The log no longer has the requests that follow it.
    Behind,
    /// The log has the same requests up to it, and all that follow.
    Joined,
    /// It has requests that the log lacks. So the log ends before it, but for entries that were never committed.
    Ahead,
}

/// A whole set of files that a graph can be rebuilt from.
#[derive(Clone, Debug)]
pub struct Base {
    /// How they stand to the log.
    pub fit: Fit,
    /// The graph's last job in them.
    pub batch: Batch,
    /// Their layout, and the graph as it was on that.
    pub noted: NotedLayout,
    /// What they are.
    pub form: Form,
    pub(crate) grade: Grade,
    /// Whether they are the ones that the log starts a replay from.
    pub(crate) is_stable: bool,
}

/// What kind of files a [`Base`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// None, as the graph was empty.
    Empty,
    /// A checkpoint.
    Checkpoint,
    /// The export of a move, whose files have this batch in their names.
    Export(Batch),
}

impl Base {
    /// A sound checkpoint that the log knows nothing of.
    pub(crate) fn unheard((batch, measure, part): (Batch, LayoutId, &LayoutPlacement)) -> Self {
        let (noted, form) = (NotedLayout { measure, part: part.clone() }, Form::Checkpoint);
        Self { fit: Fit::Ahead, batch, noted, form, grade: Grade::Sound, is_stable: false }
    }

    /// Their graph.
    pub fn graph(&self) -> &Arc<GraphEntry> {
        &self.noted.part.graph
    }
}

impl ClusterState {
    /// Whether only a note can say whose checkpoints those of `measure` are.
    pub fn needs_note(&self, measure: LayoutId) -> bool {
        self.placement().measures.get(&measure).is_none_or(|part| !part.has_checkpoint() && part.graph.needs_note())
    }

    /// Every base among the `remains` for the graph under `measure`, on any layout, if the log is cut at the entry `cut`.
    pub(crate) fn bases(&self, measure: LayoutId, remains: &Remains, cut: u64) -> Vec<Base> {
        let (parts, oldest) = (&self.placement().measures, self.oldest_layout(measure));
        let part = &parts[&oldest];
        let (stable_batch, form) =
            match part.replica_nodes.is_empty() && (oldest != measure || !self.is_dropped(measure)) {
                true => (self.newest_job(oldest), Form::Export(part.stable.batch)),
                false => (part.stable.batch, if part.has_checkpoint() { Form::Checkpoint } else { Form::Empty }),
            };
        // A graph that an earlier recovery has stranded has done nothing since that a checkpoint of the lost history could undo.
        let is_given_up =
            |batch| self.is_lost(batch) && !(self.layout_state(measure).is_stranded && batch > self.newest(measure));
        let base = |(batch, layout, part), grade| {
            let saved = remains.provenances.get(&(layout, batch));
            let has_job = [measure, oldest].into_iter().any(|id| self.has_job_of(id, batch, saved));
            let fit = match batch > stable_batch {
                true if is_given_up(batch) || self.follows_lost_restore(batch) => Fit::Behind,
                true if !has_job => Fit::Ahead,
                _ if batch < stable_batch || self.replays_through(cut, measure, batch) => Fit::Behind,
                _ => Fit::Joined,
            };
            Base { fit, grade, ..Base::unheard((batch, layout, part)) }
        };

        let grade =
            if form == Form::Empty { Some(Grade::Sound) } else { remains.grade(oldest, part, part.stable.batch) };
        let stable = grade.map(|grade| Base { form, is_stable: true, ..base((stable_batch, oldest, part), grade) });
        // The log stands in for a missing note, if no other graph can have had the number.
        let is_unnoted =
            |id| [measure, oldest].contains(&id) && !remains.layouts.contains_key(&id) && !self.needs_note(id);
        let layouts = remains.layouts.iter().chain(parts.iter().filter(|&(&id, _)| is_unnoted(id)));
        let mut bases = Vec::from_iter(stable);
        for (&layout, part) in layouts.filter(|(_, it)| self.is_noted_as(measure, &it.graph)) {
            bases.extend(remains.checkpoints_of(layout, part).map(|(batch, grade)| base((batch, layout, part), grade)));
        }
        bases
    }

    /// Whether the layout `measure` has published `batch`, or has its job in flight with the requests that a checkpoint has `saved`.
    ///
    /// If its job has others, that close was never committed. Nor was anything after it, which the next leader may have taken
    /// again and put into the checkpoint.
    pub(crate) fn has_job_of(&self, measure: LayoutId, batch: Batch, saved: Option<&Provenance>) -> bool {
        let layout_state = self.layout_state(measure);
        let fingerprint = layout_state.saved_through(self.graph(measure), batch).fingerprint;
        let is_in_flight = layout_state.in_flight.iter().any(|it| it.job.batch == batch);
        batch <= self.newest(measure) || (is_in_flight && saved.is_none_or(|saved| saved.fingerprint == fingerprint))
    }

    /// Whether the graph under `measure` has updates after `batch` that are in the entry `cut` or an earlier one.
    pub(crate) fn replays_through(&self, cut: u64, measure: LayoutId, batch: Batch) -> bool {
        let left = Some(self.oldest_layout(measure)).filter(|&left| batch < self.newest_job(left));
        let trails = left.into_iter().chain([measure]).map(|id| &self.layout_state(id).trail);
        let mut firsts = trails.filter_map(|it| Some(self.carriers.first_read(it, it.first_needed_after(batch)?)));
        firsts.any(|first| first <= cut)
    }
}
