//! Raising the cluster's format, and leaving that of release 0.1.0.
//!
//! Every start applies the log's tail again, and its requests must get the verdicts that their clients were told. So an entry is
//! applied by the rules of the format that the ledger has at that point: a changed rule must ask for [`Ledger::format`].

use roundhouse_model::{FormatVersion, MeasureId};
use roundhouse_protocol::Conversion;

use crate::Ledger;
use crate::needs::Depth;

impl Ledger {
    /// The format that the cluster has reached.
    pub fn format(&self) -> FormatVersion {
        self.board().format()
    }

    /// Raises the format, from the open batch on.
    pub(crate) fn upgrade(&mut self, format: FormatVersion) {
        if format <= self.format() {
            return;
        }
        if self.format() == FormatVersion::FIRST {
            self.convert_all();
        }
        self.seats.edit_whole().formats.push((self.open_batch, format));
    }

    /// Whether an upgrade has withdrawn all results of `measure`, and no job for another has been closed.
    pub(crate) fn lacks_readable_job(&self, measure: MeasureId) -> bool {
        self.format() > FormatVersion::FIRST && self.track(measure).results.is_withheld(self.newest_job(measure))
    }

    /// Has each graph's cells rebuilt from their files, since this program cannot compute what 0.1.0 has published.
    ///
    /// No cell is running, as nothing is served before this entry. But some nodes may have files of checkpoints or exports that were
    /// under way. Those must not be mixed with new ones, so their names are never used again.
    fn convert_all(&mut self) {
        for handover in self.board().handovers.clone() {
            if let Some(old_name) = handover.saved_as.filter(|_| self.board().runs_old_cells(handover)) {
                let saved_as = Some(old_name.next());
                self.seats.edit(handover.from).pending = saved_as;
                self.seats
                    .edit_handovers()
                    .iter_mut()
                    .filter(|it| **it == handover)
                    .for_each(|it| it.saved_as = saved_as);
            }
            self.reimport(handover.to);
        }
        self.measures().for_each(|measure| self.convert(measure));
        // Only a client may say where its updates' manual batch ends, but an empty one is nobody's.
        self.is_job_owed |= self.is_manual && self.tracks.values().all(|track| !track.has_updates);
    }

    fn convert(&mut self, measure: MeasureId) {
        let (is_adopted, index) = (self.has_adopted(measure), self.end.index);
        let through = if is_adopted { self.stable(measure) } else { self.newest(measure) };
        self.track_mut(measure).results.withhold_before(through.next(), index);
        if self.is_importing(measure) || self.board().measures[&measure].runners.is_empty() {
            return;
        }
        let export = self.board().handover_from(measure).and_then(|handover| handover.saved_as);
        let track = self.track_mut(measure);
        track.postpone_checkpoint();
        let room_bytes = track.needs.claim_bytes(0, Depth::Past);
        let summary = (!is_adopted).then(|| track.results.newest_summary().to_vec().into());
        self.seats.edit(measure).pending = export;
        if through > self.board().measures[&measure].graph.created {
            self.seats.edit_whole().conversions.insert(measure, Conversion { through, summary, room_bytes });
        }
    }
}
