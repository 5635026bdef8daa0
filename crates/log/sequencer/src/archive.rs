//! Serves the backups that follow the log, and keeps it for them.
//!
//! Every log node hears how far each archive has come, so that a new leader knows that before it cuts anything.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_model::Batch;
use roundhouse_protocol::{ListBatches, ListResults, NoteArchived};
use tokio::time::Instant;

use crate::log_node::{LogNode, Tenure, ask_again};
use crate::sources::read_confirmed;

/// The log is kept for an archive that is up to so far behind. That is time enough to restart its follower.
const LAG_MS_MAX: u64 = 30_000;
/// The same while writers may be waiting for a checkpoint.
const PRESSED_LAG_MS_MAX: u64 = 2_000;
/// The status warns of a longer lag.
const PROMISED_LAG_MS: u64 = 5_000;
const ARCHIVES_MAX: usize = 8;

/// What each archive has last said, and when.
#[derive(Default)]
pub(crate) struct Archives(Mutex<BTreeMap<u64, Heard>>);

#[derive(Clone, Copy)]
struct Heard(NoteArchived, Instant);

impl Heard {
    fn silence_ms(self) -> u64 {
        self.1.elapsed().as_millis() as u64
    }

    fn lag_ms(self) -> u64 {
        self.0.lag_ms.saturating_add(self.silence_ms())
    }
}

impl Archives {
    fn hear(&self, note: NoteArchived) {
        let mut all = self.0.lock();
        all.insert(note.archive, Heard(note, Instant::now()));
        let stalest = all.values().min_by_key(|heard| heard.1).map(|heard| heard.0.archive);
        if let Some(stalest) = stalest.filter(|_| all.len() > ARCHIVES_MAX) {
            all.remove(&stalest);
        }
    }

    /// Tells the leader's roll how far the archives have come that are waited for, and says whether there are any.
    pub fn report_to(&self, tenure: &mut Tenure) -> bool {
        let is_recent = |at_ms: Option<u64>| at_ms.is_some_and(|at_ms| tenure.now_ms() < at_ms + PRESSED_LAG_MS_MAX);
        let is_pressed = is_recent(tenure.wanted_room_ms);
        let lag_ms_max = if is_pressed { PRESSED_LAG_MS_MAX } else { LAG_MS_MAX };
        let silence_ms_max = if is_recent(tenure.held_write_ms) { PRESSED_LAG_MS_MAX } else { LAG_MS_MAX };
        let all = self.0.lock();
        let awaited = || all.values().filter(|heard| heard.lag_ms() < lag_ms_max);
        tenure.roll.archived = awaited().filter(|it| it.silence_ms() < silence_ms_max).map(|it| it.0.through).min();
        // Writes are held for many reasons, and a dropped graph is none of them.
        let ended_through = awaited().map(|heard| heard.0.ended_through).min();
        // A node that has restarted has not heard of the archive that a dropped graph was waiting for.
        let unheard = (all.is_empty() && !is_pressed).then_some(Batch(0));
        tenure.roll.archived_ends = ended_through.or(unheard);
        ended_through.is_some()
    }

    /// How far the freshest archive is behind, and a warning if that is too far.
    pub fn report(&self) -> (Option<u64>, Option<String>) {
        let lag_ms = self.0.lock().values().map(|heard| heard.lag_ms()).min();
        let words = |lag_ms| format!("the archive is {} s behind: see to `roundhouse backup --follow`", lag_ms / 1000);
        (lag_ms, lag_ms.filter(|&lag_ms| lag_ms > PROMISED_LAG_MS).map(words))
    }
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call: ListBatches| {
        let wall_ms = server.wall_ms();
        read_confirmed(server.clone(), move |cluster_state| cluster_state.list_batches(&call, wall_ms))
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |ListResults(measure, after)| {
        read_confirmed(server.clone(), move |it| match it.has(measure) {
            true => it.publishing(measure, after).results,
            false => Vec::new(),
        })
    });
    let server = log_node.clone();
    log_node.serve_rare(
        || (),
        move |note| {
            server.archives.hear(note);
            std::future::ready(())
        },
    );
}
