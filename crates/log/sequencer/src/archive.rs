//! Serves the backups that follow the log, and keeps it for them.
//!
//! The leader and every log node hear how far each archive has come, so that a new leader knows that before it cuts anything.
//! The log itself notes only which there are, so that a new leader waits to hear of each, and warns if it does not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_cluster_state::{ARCHIVES_MAX, ClusterState, Command};
use roundhouse_model::{Batch, FormatVersion, NodeId};
use roundhouse_protocol::{
    ForgetArchive, FromLeader, ListAddresses, ListBatches, ListResults, NoteArchived, OfferFormat,
};
use tokio::time::Instant;

use crate::log_node::{LogNode, Tenure, ask_again};
use crate::sources::read_confirmed;

/// The log is kept for an archive that is up to so far behind. That is time enough to restart its follower.
const LAG_MS_MAX: u64 = 30_000;
/// Writers count as waiting for a checkpoint for this long. A follower that is silent for as long is then not waited for.
const PRESSED_MS: u64 = 2_000;
/// Nor is one with a longer lag than this, of which the status warns.
const PROMISED_LAG_MS: u64 = 5_000;
/// A new leader has heard from every follower within this time.
const FIRST_NOTE_MS: u64 = 4_000;

/// What each archive has last said, and when.
#[derive(Default)]
pub(crate) struct Archives(Mutex<BTreeMap<u64, Heard>>);

#[derive(Clone, Copy)]
struct Heard {
    note: NoteArchived,
    at: Instant,
    first_at: Instant,
    /// See [`ClusterState::forgotten_archives`].
    forgotten_count: u64,
    /// The later format that its follower has offered, and when.
    offer: Option<(FormatVersion, Instant)>,
}

impl Heard {
    fn silence_ms(self) -> u64 {
        self.at.elapsed().as_millis() as u64
    }

    fn offered(self) -> Option<FormatVersion> {
        self.offer.filter(|(_, at)| at.elapsed().as_millis() < PROMISED_LAG_MS.into()).map(|(format, _)| format)
    }

    fn lag_ms(self) -> u64 {
        self.note.lag_ms.max(self.note.unbased_ms).saturating_add(self.silence_ms())
    }
}

impl Archives {
    /// All that has been heard since an operator last gave an archive up.
    fn current(&self, cluster_state: &ClusterState) -> Vec<Heard> {
        let all = self.0.lock();
        all.values().copied().filter(|heard| heard.forgotten_count == cluster_state.forgotten_archives()).collect()
    }

    fn hear_offer(&self, OfferFormat { archive, format }: OfferFormat) {
        self.0.lock().entry(archive).and_modify(|heard| heard.offer = Some((format, Instant::now())));
    }

    fn hear(&self, note: NoteArchived, forgotten_count: u64) {
        let mut all = self.0.lock();
        let (at, earlier) = (Instant::now(), all.get(&note.archive));
        let (offer, first_at) = earlier.map_or((None, at), |heard| (heard.offer, heard.first_at));
        all.insert(note.archive, Heard { note, at, first_at, forgotten_count, offer });
        let stalest = all.values().min_by_key(|heard| heard.at).map(|heard| heard.note.archive);
        if let Some(stalest) = stalest.filter(|_| all.len() > ARCHIVES_MAX) {
            all.remove(&stalest);
        }
    }

    /// Tells the leader's roll how far the archives have come that are waited for.
    pub fn report_to(&self, cluster_state: &ClusterState, tenure: &mut Tenure) {
        let is_recent = |at_ms: Option<u64>| at_ms.is_some_and(|at_ms| tenure.now_ms() < at_ms + PRESSED_MS);
        let wants_room = is_recent(tenure.wanted_room_ms);
        let is_pressed = wants_room || tenure.roll.disks.is_pressed();
        // A load that was waiting for room before a drop may have been the dropped graph's own.
        let is_end_pressed = wants_room && tenure.wanted_room_ms > tenure.dropped_ms;
        let [lag_ms_max, end_lag_ms_max] =
            [is_pressed, is_end_pressed].map(|is_pressed| if is_pressed { PROMISED_LAG_MS } else { LAG_MS_MAX });
        let silence_ms_max = if is_recent(tenure.log_wait_ms) { PRESSED_MS } else { LAG_MS_MAX };
        // A standby hears nothing while it does not lead, so that is no silence of an archive which the log has noted.
        let heard_for_ms = if cluster_state.is_followed() { tenure.age_ms() } else { u64::MAX };
        let figures = |heard: &Heard| {
            let silence_ms = heard.silence_ms().min(heard_for_ms);
            (heard.note, heard.note.lag_ms.saturating_add(silence_ms), silence_ms)
        };
        let current = self.current(cluster_state);
        let mut all = Vec::from_iter(current.iter().map(figures));
        let is_unheard = all.is_empty();
        let is_awaited = |(id, silent_from_ms): (u64, Option<u64>)| {
            current.iter().all(|it| it.note.archive != id)
                && silent_from_ms.is_none_or(|from_ms| tenure.now_ms() < from_ms + LAG_MS_MAX)
        };
        if (is_unheard || cluster_state.archives().any(is_awaited)) && cluster_state.is_followed() {
            // This node has restarted, so the archive may lack anything.
            all.push((NoteArchived::default(), tenure.age_ms(), tenure.age_ms()));
        }
        let within = |ms_max| all.iter().filter(move |&&(_, lag_ms, _)| lag_ms < ms_max);
        tenure.roll.archived = within(lag_ms_max).filter(|it| it.2 < silence_ms_max).map(|it| it.0.through).min();
        // Writes are held for many reasons, and a dropped graph is none of them.
        let ended_through = within(end_lag_ms_max).map(|it| it.0.ended_through).min();
        // A graph may have been dropped just before the log was to note its archive.
        tenure.roll.archived_ends = ended_through.or((is_unheard && !is_end_pressed).then_some(Batch(0)));
        tenure.roll.is_followed = within(LAG_MS_MAX).next().is_some();
        // A follower could not hear a later format than it knows.
        let known = |archive| current.iter().find(|it| it.note.archive == archive).and_then(|it| it.offered());
        let running = all.iter().filter(|&&(.., silence_ms)| silence_ms < LAG_MS_MAX);
        let formats = running.map(|it| known(it.0.archive).unwrap_or(cluster_state.format()));
        // A standby of 0.4.0 may have led without hearing a follower, and have had the log note that there is none.
        let has_standbys = cluster_state.log_nodes().count() < cluster_state.placement().nodes.len();
        let may_hear_more = has_standbys && tenure.age_ms() < FIRST_NOTE_MS;
        tenure.roll.archive_format = formats.chain(may_hear_more.then(|| cluster_state.format())).min();
        tenure.roll.archive_news = news(&current, cluster_state, tenure).filter(|_| cluster_state.remembers_archives());
    }

    /// How far a restore from the stalest archive would be behind, and a warning if that is too far.
    pub fn report(&self, cluster_state: &ClusterState, tenure: &Tenure) -> (Option<u64>, Option<String>) {
        // Beyond that the log knows better, as a standby hears nothing while it does not lead.
        let is_recent = |heard: &Heard| heard.silence_ms() < LAG_MS_MAX || !cluster_state.remembers_archives();
        let current = self.current(cluster_state);
        // One that began after another had stopped has taken its place.
        let counts = |heard: &&Heard| current.iter().all(|other| other.first_at <= heard.at);
        let lag_ms = |heard: &Heard| match is_recent(heard) {
            true => heard.lag_ms(),
            false => heard.lag_ms().min(tenure.age_ms()),
        };
        let heard_ms = current.iter().filter(counts).map(lag_ms).max().filter(|_| current.iter().any(is_recent));
        let lost_ms = cluster_state.archive_lost_ms().map(|at_ms| LAG_MS_MAX + tenure.now_ms().saturating_sub(at_ms));
        let unheard_ms = cluster_state.is_followed().then(|| tenure.age_ms().min(LAG_MS_MAX));
        let silences =
            cluster_state.archives().filter_map(|(_, from_ms)| Some(tenure.now_ms().saturating_sub(from_ms?)));
        let lag_ms = heard_ms.or(lost_ms).or(unheard_ms).max(silences.max());
        let words = |lag_ms| {
            let remedy =
                "see to `roundhouse backup --follow`, or if it is to stay stopped, run `roundhouse backup --unfollow`";
            format!("the archive is {} s behind: {remedy}", lag_ms / 1000)
        };
        let is_old = tenure.roll.archive_format.is_some_and(|format| format < FormatVersion::NEWEST);
        let of_age = (is_old && tenure.age_ms() > PROMISED_LAG_MS)
            .then(|| "`roundhouse backup --follow` runs an older program, so the cluster keeps its data format".into());
        (lag_ms, lag_ms.filter(|&lag_ms| lag_ms > PROMISED_LAG_MS).map(words).or(of_age))
    }
}

/// An archive that the log's list has wrong or lacks, and from when on that has been silent.
fn news(current: &[Heard], cluster_state: &ClusterState, tenure: &Tenure) -> Option<(u64, Option<u64>)> {
    let listed = BTreeMap::from_iter(cluster_state.archives());
    let has_place = listed.values().filter(|silent_from_ms| silent_from_ms.is_none()).count() < ARCHIVES_MAX;
    let silence_ms = |id| current.iter().find(|it| it.note.archive == id).map_or(u64::MAX, |it| it.silence_ms());
    let has_come = |id: &u64| silence_ms(*id) < PROMISED_LAG_MS && listed.get(id).map_or(has_place, Option::is_some);
    let come = current.iter().map(|it| it.note.archive).find(has_come).map(|id| (id, None));
    // A standby hears nothing while it does not lead.
    let silences = listed.iter().filter(|it| it.1.is_none()).map(|(&id, _)| (id, silence_ms(id).min(tenure.age_ms())));
    let mut gone = silences.filter(|&(_, silence_ms)| silence_ms >= PROMISED_LAG_MS);
    come.or_else(|| gone.next().map(|(id, silence_ms)| (id, Some(tenure.now_ms().saturating_sub(silence_ms)))))
}

async fn forget(log_node: Arc<LogNode>) -> FromLeader<()> {
    match log_node.lead(|cluster_state, _| cluster_state.remembers_archives())? {
        true => drop(log_node.propose(Command::ForgetArchive).await?),
        false => log_node.archives.0.lock().clear(),
    }
    Ok(())
}

/// Passes `note` on if a standby leads, since a follower of 0.4.0 tells only the log nodes.
fn pass_on(log_node: &LogNode, note: NoteArchived) {
    let (host, leader) = (log_node.host.clone(), log_node.status.borrow().leader);
    let is_deaf = |&leader: &NodeId| {
        log_node.read(|it| !it.remembers_archives() && it.is_log_node(host.id()) && !it.is_log_node(leader))
    };
    if let Some(leader) = leader.filter(is_deaf) {
        tokio::spawn(async move { host.call(leader, &note, Duration::from_millis(PRESSED_MS)).await });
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
    log_node.serve_rare(ask_again, move |ForgetArchive| forget(server.clone()));
    let server = log_node.clone();
    log_node.serve_rare(
        || None,
        move |ListAddresses| {
            let placement = server.read(|cluster_state| cluster_state.placement().clone());
            let addresses = placement.nodes.iter().map(|node| (node.id, node.address.clone()));
            std::future::ready(server.status.borrow().is_caught_up.then(|| addresses.collect()))
        },
    );
    let server = log_node.clone();
    log_node.serve_rare(
        || (),
        move |note| {
            server.archives.hear(note, server.read(ClusterState::forgotten_archives));
            pass_on(&server, note);
            std::future::ready(())
        },
    );
    let server = log_node.clone();
    log_node.serve_rare(
        || (),
        move |offer| {
            server.archives.hear_offer(offer);
            std::future::ready(())
        },
    );
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::{Cluster, Plan};

    use super::*;

    #[test]
    fn a_dropped_graph_waits_for_a_lagging_archive_unless_writers_want_room_after_the_drop() {
        let state =
            ClusterState::new(&Plan::new(&Cluster::of_size(1)).unwrap(), &[Default::default(), Default::default()]);
        let (archives, mut tenure) = (Archives::default(), Tenure::new(1, None, 10_000));
        archives.hear(
            NoteArchived { archive: 1, through: Batch(5), ended_through: Batch(5), lag_ms: 8_000, unbased_ms: 0 },
            0,
        );
        for (wanted_room_ms, awaited) in [(9_000, Some(Batch(5))), (9_900, None)] {
            (tenure.wanted_room_ms, tenure.dropped_ms) = (Some(wanted_room_ms), Some(9_500));
            archives.report_to(&state, &mut tenure);
            let roll = &tenure.roll;
            assert_eq!((roll.is_followed, roll.archived, roll.archived_ends), (true, None, awaited));
        }
    }

    fn level(archive: u64, lag_ms: u64) -> NoteArchived {
        NoteArchived { archive, through: Batch(5), ended_through: Batch(5), lag_ms, unbased_ms: 0 }
    }

    #[test]
    fn writers_that_lack_room_wait_for_an_archive_that_keeps_its_promise() {
        let state =
            ClusterState::new(&Plan::new(&Cluster::of_size(1)).unwrap(), &[Default::default(), Default::default()]);
        for (lag_ms, archived) in [(4_000, Some(Batch(5))), (6_000, None)] {
            let (archives, mut tenure) = (Archives::default(), Tenure::new(1, None, 10_000));
            archives.hear(level(1, lag_ms), 0);
            tenure.roll.disks.press(10_000);
            archives.report_to(&state, &mut tenure);
            assert_eq!(tenure.roll.archived, archived);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_live_archive_hides_no_dead_one_unless_it_has_taken_its_place() {
        let state =
            ClusterState::new(&Plan::new(&Cluster::of_size(1)).unwrap(), &[Default::default(), Default::default()]);
        let (archives, tenure) = (Archives::default(), Tenure::new(1, None, 10_000));
        [1, 2].into_iter().for_each(|archive| archives.hear(level(archive, 0), 0));
        tokio::time::advance(std::time::Duration::from_secs(40)).await;
        archives.hear(level(2, 0), 0);
        assert_eq!(archives.report(&state, &tenure).0, Some(40_000));
        archives.hear(level(3, 0), 0);
        assert_eq!(archives.report(&state, &tenure), (Some(0), None));
    }

    #[test]
    fn the_format_is_raised_no_further_than_a_follower_offers() {
        let state =
            ClusterState::new(&Plan::new(&Cluster::of_size(1)).unwrap(), &[Default::default(), Default::default()]);
        let (archives, mut tenure) = (Archives::default(), Tenure::new(1, None, 10_000));
        let mut limit = || {
            archives.report_to(&state, &mut tenure);
            tenure.roll.archive_format
        };
        assert_eq!(limit(), None);
        archives.hear(NoteArchived { archive: 1, ..NoteArchived::default() }, 0);
        assert_eq!(limit(), Some(state.format()));
        archives.hear_offer(OfferFormat { archive: 1, format: FormatVersion::NEWEST });
        archives.hear(NoteArchived { archive: 1, ..NoteArchived::default() }, 0);
        assert_eq!(limit(), Some(FormatVersion::NEWEST));
    }
}
