//! Moving a graph to another layout.
//!
//! A new layout is a new track, with a number, cells and checkpoints of its own. One entry ends the old track's jobs and
//! gives all later updates to the new one. That begins with a job of the same batch as the old one's last, whose input
//! is the old cells' export, and which is never published. So the new cells are a function of the log like any others.
//!
//! The leader accepts that job only if it comes to the edges, the digest and the claims of the old track's last result.
//!
//! The old track stays until the new one has a stable checkpoint, because until then a new cell that is lost needs the
//! export again, and an export that is lost needs a replay of its old cell.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, MeasureId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, Finished, GraphEntry, Handover, MeasureBoard, Positions};
use roundhouse_rounds::{Layout, Need};
use serde::{Deserialize, Serialize};

use crate::seats::Member;
use crate::{Closing, Duty, FirstPlacement, Ledger, Move, Standing};

/// A graph whose import has been refused this often has halted, although it goes on trying.
const REFUSED_IMPORTS_MAX: usize = 3;

/// All that the ledger needs to give a graph another layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Regrid {
    /// Its present layout.
    pub from: MeasureId,
    /// What its measure is built from after this.
    pub layout: Layout,
    /// How it is run after this.
    pub policy: Policy,
    /// Where.
    pub placement: FirstPlacement,
    /// The most that a new cell needs for the graph's first `saved_updates`.
    pub need: Need,
    /// How many updates the graph had when the leader worked that out.
    pub saved_updates: u64,
    /// The most that each update since then can add.
    pub update_bytes: u64,
}

impl Ledger {
    /// The measures that take updates: one for each graph, which is its newest layout.
    pub fn graphs(&self) -> impl Iterator<Item = MeasureId> + use<> {
        Vec::from_iter(self.measures().filter(|&measure| self.is_graph(measure))).into_iter()
    }

    /// Whether `measure` is one of [`Ledger::graphs`].
    pub fn is_graph(&self, measure: MeasureId) -> bool {
        self.has(measure) && !self.is_dropped(measure) && self.board().handover_from(measure).is_none()
    }

    /// Whether some graph has two layouts, and is expected to be rid of one soon. One that has halted must hold up no other.
    pub fn is_moving(&self) -> bool {
        self.board().handovers.iter().any(|handover| !self.track(handover.to).is_halted)
    }

    /// The newest layout of the graph that has or had the layout `measure`.
    pub fn heir(&self, measure: MeasureId) -> Option<MeasureId> {
        let mut parts = self.board().measures.iter().rev();
        parts.find(|&(&id, part)| id == measure || part.graph.former_ids.contains(&measure)).map(|(&id, _)| id)
    }

    /// Whether the cells of a graph will come to the end of its newest job, where they export. If not, a move would never
    /// end, and no other could begin. Those that have adopted a later checkpoint in a forced recovery are past it,
    /// and only their next result says how much they hold. Until then nobody knows where another graph would fit.
    pub(crate) fn can_export(&self, measure: MeasureId) -> bool {
        !self.track(measure).is_halted && !self.has_adopted(measure) && self.unweighed().next().is_none()
    }

    /// Begins a handover in the entry that has just been counted, and says whether that was still possible.
    pub(crate) fn regrid(&mut self, regrid: &Regrid) -> bool {
        let (from, to) = (regrid.from, self.board().next_measure);
        if !self.is_graph(from) || self.is_moving() || !self.can_export(from) {
            return false;
        }
        let duties = regrid.placement.iter().map(|&(node, task, number)| (node, Duty { measure: to, task, number }));
        let need = self.need_by_now(regrid);
        if need.claim_bytes(0) > regrid.layout.setup.cell_bytes_max {
            return false;
        }
        let claims = self.claims().with(to, need.claim_bytes(0));
        let fits_beside = self.can_place(duties.clone(), &claims, &mut self.seats.members.clone());
        if !fits_beside && !self.can_place(duties.clone(), &claims, &mut self.members_without(from)) {
            return false;
        }
        // Old cells that have begun on the open batch must replay before they can export. A close spares them that.
        if self.track(from).has_updates && !self.is_manual {
            let _or_inherited = self.close(&Closing { joining: vec![from], ..Closing::default() });
        }

        let (old, index, now_ms) = (self.board().measures[&from].graph.clone(), self.end.index, self.now_ms);
        let since = self.track(from).newest_job();
        let has_import = since > old.created;
        // They are unknown only if that close had to wait, and then the leader tries again.
        let positions = if has_import { self.positions_after_job(from, since) } else { Some(Positions::new()) };
        let Some(positions) = positions else { return false };
        // The old cells may still have a checkpoint to make.
        let left = self.pending(from).map(|_| self.track(from).sources.only_checkpointed());
        let (track, closed_at) = self.track_mut(from).successor(regrid.policy, need, has_import, (from, index), now_ms);
        self.track_mut(from).sources = left.unwrap_or_default();
        let former_ids = [&old.former_ids[..], &[from]].concat();
        let graph = Arc::new(GraphEntry { layout: regrid.layout, since, former_ids, ..GraphEntry::clone(&old) });
        let part = MeasureBoard::unplaced(graph, Checkpoint { batch: old.created, closed_at });
        self.tracks.insert(to, track);
        self.seats.add_graph(to, part, duties);
        if has_import {
            self.order_checkpoint(to, since, positions);
        }
        self.precedence.take_if(|first| first.measure == from);
        // The old layout has no job of the open batch, so no checkpoint has that name.
        let saved_as = (!fits_beside || !has_import).then_some(self.open_batch);
        let old_part = self.seats.edit(from);
        old_part.pending = saved_as.or(old_part.pending);
        self.seats.edit_handovers().push(Handover { from, to, saved_as, is_imported: false });
        // With nothing to export, the handover ends here: a node stops the old cells and then starts the new ones.
        if !has_import {
            self.remove_track(from);
        }
        true
    }

    /// The most that a new cell of `regrid` needs for all updates so far.
    pub(crate) fn need_by_now(&self, regrid: &Regrid) -> Need {
        let later_updates = self.track(regrid.from).saved_updates.saturating_sub(regrid.saved_updates);
        regrid.need.after(later_updates.saturating_mul(regrid.update_bytes))
    }

    /// Makes a leader's copy of the ledger what it would be once `regrid` is over, and says whether that is possible.
    pub(crate) fn assume_moved(&mut self, regrid: &Regrid) -> bool {
        let is_possible = self.regrid(regrid);
        if is_possible && self.has(regrid.from) {
            self.remove_track(regrid.from);
        }
        self.seats.members.values_mut().for_each(|member| member.dropped.clear());
        is_possible
    }

    /// Has new cells import the graph in place of those of `refused`, in the entry that has just been counted.
    ///
    /// They have the same layout and nodes, but another number. So no message or checkpoint of the refused ones reaches them.
    pub(crate) fn reimport(&mut self, refused: MeasureId) {
        if !self.is_importing(refused) {
            return;
        }
        let (to, old) = (self.board().next_measure, &self.board().measures[&refused].graph);
        let former_ids = [&old.former_ids[..], &[refused]].concat();
        let from = self.board().handover_to(refused).expect("it is importing").from;
        let is_halted = former_ids.iter().filter(|&&id| id > from).count() >= REFUSED_IMPORTS_MAX;
        self.renumber_layout(refused, to, Arc::new(GraphEntry { former_ids, ..GraphEntry::clone(old) }));
        self.track_mut(to).is_halted = is_halted;
    }

    /// Gives a layout that has no checkpoint the number `to`, and the entry `graph` in the catalogue.
    pub(crate) fn renumber_layout(&mut self, old: MeasureId, to: MeasureId, graph: Arc<GraphEntry>) {
        let mut track = self.track(old).clone();
        track.trail.inherit((old, self.end.index));
        let MeasureBoard { stable, pending, .. } = self.board().measures[&old];
        let part = MeasureBoard { pending, ..MeasureBoard::unplaced(graph, stable) };
        let duties = self.seats.members.iter().flat_map(|(&node, member)| {
            member.duties.iter().filter(|it| it.measure == old).map(move |&it| (node, Duty { measure: to, ..it }))
        });
        let duties = Vec::from_iter(duties);
        if let Some(conversion) = self.board().conversions.get(&old).cloned() {
            self.seats.edit_whole().conversions.insert(to, conversion);
        }
        self.remove_track(old);
        self.tracks.insert(to, track);
        self.seats.add_graph(to, part, duties.into_iter());
        self.seats.edit_handovers().iter_mut().filter(|it| it.to == old).for_each(|handover| handover.to = to);
    }

    /// The summary of the old layout's last result, if `report` is that of the import which must come to the same graph.
    pub fn imported_summary(&self, report: &Finished) -> Option<&[u8]> {
        let is_import = self.is_importing(report.measure) && self.standing(report) == Standing::Next;
        is_import.then(|| self.track(report.measure).results.newest_summary())
    }

    /// Has the two layouts of a handover take turns in their nodes' memory from now on, and makes `moves` into that room.
    pub(crate) fn save_export(&mut self, from: MeasureId, moves: &[Move]) {
        if self.board().handover_from(from).is_none_or(|handover| handover.saved_as.is_some()) {
            return;
        }
        let saved_as = Some(self.open_batch);
        self.seats.edit(from).pending = saved_as;
        self.seats.edit_handovers().iter_mut().filter(|it| it.from == from).for_each(|it| it.saved_as = saved_as);
        // A node runs both layouts until it hears of this.
        self.fence(self.board().version);
        moves.iter().for_each(|&step| self.make_move(step));
    }

    /// The members as they would be without the duties of `measure`.
    pub(crate) fn members_without(&self, measure: MeasureId) -> BTreeMap<NodeId, Member> {
        let mut members = self.seats.members.clone();
        members.values_mut().for_each(|member| member.forget(measure));
        members
    }

    /// Whether the oldest unreported job of `measure` is its import.
    pub(crate) fn is_importing(&self, measure: MeasureId) -> bool {
        self.board().handover_to(measure).is_some_and(|handover| !handover.is_imported)
    }

    /// Publishes the oldest job in flight, if that is the one reported. An import is only noted.
    pub(crate) fn publish(&mut self, report: &Finished) {
        let (measure, index, now_ms) = (report.measure, self.end.index, self.now_ms);
        if self.is_importing(measure) {
            if self.track_mut(measure).end_import(report) {
                let handover = self.seats.edit_handovers().iter_mut().find(|handover| handover.to == measure);
                handover.expect("it is importing").is_imported = true;
            }
        } else if let Some(result) = self.track_mut(measure).publish(report, index, now_ms)
            && let Some(Handover { to, .. }) = self.board().handover_from(measure)
        {
            let successor = self.track_mut(to);
            successor.results.push(result, index, now_ms);
            successor.is_unfinished = report.outcome.unfinished;
        }
    }

    /// The pending checkpoint of `measure`, if all that it holds has been reported.
    ///
    /// If not, the outcome would have to be found again by a replay from before it.
    pub(crate) fn reported_checkpoint(&self, measure: MeasureId) -> Option<Batch> {
        let (track, export) = (self.track(measure), self.board().handover_from(measure).and_then(|it| it.saved_as));
        let is_reported = |&batch: &Batch| match export {
            Some(_) => track.in_flight.is_empty(),
            None => batch <= track.results.newest() && !self.is_importing(measure),
        };
        self.pending(measure).filter(is_reported)
    }

    /// Stops the cells of an old layout whose export is stable.
    pub(crate) fn stop_old_cells(&mut self, measure: MeasureId, export: Batch) {
        self.seats.stop_graph(measure);
        let part = self.seats.edit(measure);
        (part.stable.batch, part.pending) = (export, None);
    }

    /// Takes one layout out of the catalogue, with any handover that it is the old one of.
    pub(crate) fn remove_track(&mut self, measure: MeasureId) {
        self.seats.remove_graph(measure, &self.claims());
        self.tracks.remove(&measure);
        self.precedence.take_if(|first| first.measure == measure);
    }

    /// The layouts that readers need: each graph's newest, and an old one for as long as only its views have the results.
    pub(crate) fn readable_layouts(&self) -> BTreeMap<MeasureId, Arc<GraphEntry>> {
        let board = self.board();
        let is_needed = |id| !self.is_dropped(id) && board.handover_from(id).is_none_or(|it| !it.is_imported);
        board.measures.iter().filter(|&(&id, _)| is_needed(id)).map(|(&id, part)| (id, part.graph.clone())).collect()
    }
}
