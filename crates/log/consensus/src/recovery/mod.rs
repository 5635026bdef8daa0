//! Asking the other nodes what [`rule`] needs to know.
//!
//! Only answers to this life's own calls are used: the host drops those that were meant for an earlier one.

mod absence;
mod appointment;
pub(crate) mod forced;
pub(crate) mod history;
mod mend;
mod round;
pub mod rule;
pub(crate) mod search;
mod stale;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use roundhouse_environment::quarantine::Reason;
use roundhouse_model::NodeId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::appointment::Appointment;
use self::round::Round;
use self::rule::{EntryId, Floor, ORIGIN, Report, Sweep, Term, generation_of};
use self::search::Search;
use crate::copy::LocalCopy;
use crate::forks::{self, Line};
use crate::messages::{AskBarrier, AskReport, NoteFork};
use crate::node::{Ending, Node};
use crate::store::Unread;
use crate::timing::{CALL_TIMEOUT, PROPOSAL_TIMEOUT};
use crate::{Obstacle, outgrown, witness};

/// The pause between two rounds of questions.
const PAUSE: Duration = Duration::from_millis(100);
/// The pause before a standby asks for a lower floor.
const STANDBY_PAUSE: Duration = Duration::from_secs(10);
/// The least time between two looks of a running node at a fork.
const FORK_PAUSE: Duration = Duration::from_secs(1);
/// How often a node that cannot recover says why.
const WARNING_PERIOD: Duration = Duration::from_secs(10);
/// How long a node that was alone asks those that may never have started.
const UNSTARTED_PATIENCE: Duration = Duration::from_secs(5);

/// How long a node waits for missing members before it serves stale reads. That costs a second replay of its log.
const STALE_AFTER: Duration = Duration::from_secs(2);

/// What this node tells one that asks.
pub(crate) fn report(node: &Node, copy: &LocalCopy) -> Report {
    let (entry, mut members): (_, BTreeSet<_>) =
        copy.outline(|outline| (outline.last(), outline.members().nodes().map(|(&id, ())| NodeId(id)).collect()));
    let (vote, own_id) = (copy.vote(), node.host.id());
    // An empty or old disk of a node that was once alone says that it still is. It would ask nobody, and start a second log.
    if is_alone(node, copy) {
        members.retain(|&member| member <= own_id);
        members.extend(node.awaited.lock().iter());
    }
    let leads = vote.committed && vote.leader_id.node_id == own_id.0;
    let can_lead = leads || copy.outline(|outline| outline.can_lead(own_id));
    let holds = Floor { term: vote.leader_id, entry };
    let held_before_damage = copy.damage().map(|damage| damage.reached);
    let is_end_unread = copy.unread() == Unread::End;
    // No entry is of a later term than the node has promised.
    let last_term = copy.found_term().map_or(Term::of(u64::MAX, 0), |_| vote.leader_id);
    let unread_through = held_before_damage
        .filter(|_| copy.unread() != Unread::Nothing)
        .map(|reached| EntryId::new(last_term, if is_end_unread { u64::MAX } else { reached.index }));
    let sets = copy.outline(|outline| outline.members().get_joint_config().clone());
    let voters = sets.into_iter().map(|set| set.into_iter().map(NodeId).collect()).collect();
    let is_mending = held_before_damage.is_some() && !*node.is_beyond_mending.lock();
    let (has_beginning, history) = (copy.outline(|outline| outline.has_beginning()), copy.history());
    Report {
        holds,
        held_before_damage,
        is_end_unread,
        unread_through,
        is_mending,
        members,
        can_lead,
        voters,
        has_beginning,
        history,
        line: Line::of(node, copy),
    }
}

/// Whether this node is the only voter in its log.
pub(crate) fn is_alone(node: &Node, copy: &LocalCopy) -> bool {
    copy.outline(|outline| outline.members().voter_ids().eq([node.host.id().0]))
}

/// Takes the nodes that a lone one has invited for unstarted, unless the configuration says that they have joined.
///
/// Neither the log nor the configuration will do alone, as one of them may be an old copy.
fn note_invited(node: &Node, copy: &LocalCopy) {
    let (listing, members) = (&node.settings.listing, copy.outline(|outline| outline.members().clone()));
    for invited in members.nodes().map(|(&id, ())| NodeId(id)).filter(|&id| id > node.host.id()) {
        node.awaited.lock().insert(invited);
        if listing.joining.contains(&invited) || !listing.present.contains(&invited) {
            node.unstarted.lock().insert(invited);
        }
    }
}

/// One life's recovery.
pub(crate) struct Recovery<'a> {
    node: &'a Node,
    copy: &'a Arc<LocalCopy>,
    may_show_stale: Notify,
    began_at: Instant,
    /// The members that the next round of questions is to do without.
    absent: Mutex<BTreeSet<NodeId>>,
    /// Whether any answer has shown a log with a beginning.
    has_seen_log: Mutex<bool>,
}

impl<'a> Recovery<'a> {
    pub fn new(node: &'a Node, copy: &'a Arc<LocalCopy>) -> Self {
        if let Some(damage) = copy.damage() {
            let error = format!(
                "the log is damaged after entry {} of at least {}; this node needs another copy, or a forced recovery",
                copy.outline(|outline| outline.last().index),
                damage.reached.index
            );
            tracing::error!("{error}");
            node.status.send_modify(|status| status.disk_error = Some(error));
        }
        if is_alone(node, copy) {
            note_invited(node, copy);
        }
        let (absent, has_seen_log) = Default::default();
        Self { node, copy, may_show_stale: Notify::new(), began_at: Instant::now(), absent, has_seen_log }
    }

    /// Waits for a floor, by either way.
    pub async fn learn_floor(&self) -> Result<Floor, Ending> {
        #[cfg(feature = "planted-bugs")]
        if let Some(floor) = crate::planted::trust_the_disk(&report(self.node, self.copy)) {
            return Ok(floor);
        }
        tokio::select! {
            biased;
            floor = self.sweep_twice() => {
                // Not within the sweep, which a barrier could cancel halfway.
                if matches!(floor, Err(Ending::Outgrown)) {
                    outgrown::give_up(self.node, self.copy).await?;
                }
                floor
            }
            floor = self.barrier() => {
                // The group has committed without this node.
                let is_begun = self.copy.outline(|outline| outline.has_beginning())
                    || (self.copy.damage().is_some() && self.copy.history().number().is_some());
                if is_begun && is_alone(self.node, self.copy) {
                    outgrown::give_up(self.node, self.copy).await?;
                }
                Ok(floor)
            }
            Err(error) = self.show_stale() => Err(error.into()),
        }
    }

    async fn show_stale(&self) -> std::io::Result<()> {
        self.may_show_stale.notified().await;
        stale::show(self.node, self.copy).await
    }

    /// Waits until this node's own log has reached its floor.
    pub async fn reach_floor(&self, mut floor: Floor) -> Result<(), Ending> {
        let mut synced = self.copy.synced();
        loop {
            let later = async {
                // A standby without a vote is sent no entries, and so may be short of its floor for ever.
                let own_id = self.node.host.id();
                let is_idle = self.node.settings.listing.standbys.contains(&own_id)
                    && !self.copy.outline(|outline| outline.can_lead(own_id));
                sleep(if is_idle { STANDBY_PAUSE } else { 5 * PAUSE }).await;
                self.sweep_twice().await
            };
            floor = tokio::select! {
                biased;
                _ = async { synced.wait_for(|&last| floor.is_reached_by(last)).await.is_ok() } => break,
                later = later => floor.relax(later?),
            };
            self.node.life.lock().floor = Some(floor);
        }
        self.node.life.lock().floor = None;
        *self.node.obstacle.lock() = None;
        self.node.given_up.lock().clear();
        self.node.news.notify_one();
        tokio::spawn(witness::note_birth(self.node.host.clone()));
        tracing::info!(floor = %floor.entry, "this log node has recovered");
        Ok(())
    }

    /// Asks everyone for a barrier until a leader gives one. A node that is silent holds up no question to another.
    async fn barrier(&self) -> Floor {
        let (mut asked, mut replies) = (BTreeSet::new(), FuturesUnordered::new());
        let ask = |peer| async move {
            // The sweeps are usually quicker, and leave no entry behind.
            sleep(PAUSE).await;
            let call = AskBarrier(self.copy.history(), Line::of(self.node, self.copy));
            (peer, self.node.call(peer, call, PROPOSAL_TIMEOUT / 4).await)
        };
        loop {
            replies.extend(self.peers().into_iter().filter(|&peer| asked.insert(peer)).map(ask));
            match tokio::time::timeout(CALL_TIMEOUT, replies.next()).await {
                Ok(Some((_, Ok(Some(entry))))) => return Floor::of_barrier(entry),
                Ok(Some((peer, _))) => drop(asked.remove(&peer)),
                Ok(None) => sleep(PAUSE).await,
                Err(_) => {}
            }
        }
    }

    async fn sweep_twice(&self) -> Result<Floor, Ending> {
        let (first, reports) = self.sweep(None, false).await?;
        // What the witnesses know was committed before the second sweep begins, so that must find it.
        let witnessed = match history::of_group(&reports).unwrap_or_default().number() {
            Some(history) => witness::furthest(self.node, history, first, self.outgrown_founder(&reports)).await,
            None => None,
        };
        Ok(Floor::of_sweeps(first, self.sweep(witnessed, true).await?.0))
    }

    /// The node that began alone, if its log is outgrown or in doubt, or only the term of that is left. What it has witnessed may be a second log.
    fn outgrown_founder(&self, reports: &BTreeMap<NodeId, Report>) -> Option<NodeId> {
        let [founder] = self.node.settings.first_voters[..] else { return None };
        let holds = reports.get(&founder)?.holds;
        let is_emptied = holds.entry == ORIGIN && holds != Floor::default();
        let is_suspect = outgrown::is_outgrown(founder, reports) || outgrown::is_in_doubt(founder, reports);
        (is_suspect || (is_emptied && reports.values().any(outgrown::shows_growth))).then_some(founder)
    }

    /// Asks until enough members answer in one round, and one of them has the entry that some node has `witnessed`.
    ///
    /// A forced recovery writes nothing until the witnesses have been heard, so only the sweep that `is_last` appoints its voters.
    async fn sweep(
        &self,
        witnessed: Option<(EntryId, NodeId)>,
        is_last: bool,
    ) -> Result<(Sweep, BTreeMap<NodeId, Report>), Ending> {
        let [began_at, mut warned_at] = [Instant::now(); 2];
        let objection = |sweep: Sweep| witnessed.filter(|&(entry, _)| !sweep.covers(entry));
        loop {
            let round = self.gather(|sweep| objection(sweep).is_none()).await;
            let reports = round.reports.clone();
            self.plan_next_round(&round);
            self.excuse_unstarted(&reports, began_at.elapsed());
            self.set_aside_if_foreign(&reports).await?;
            // One that has a floor may just be catching up from the first entry.
            if self.node.life().raft.is_none() && outgrown::is_outgrown(self.node.host.id(), &reports) {
                return Err(Ending::Outgrown);
            }
            self.set_aside_if_outvoted(&reports).await?;
            let is_in_doubt = self.node.life().raft.is_none() && outgrown::is_in_doubt(self.node.host.id(), &reports);
            let vetted = history::vetted(&reports);
            if let Ok(vetted) = &vetted {
                let is_beyond_mending = self.mend(vetted).await?;
                let is_forced = forced::is_due(&self.node.settings.generation, vetted);
                if is_in_doubt
                    && is_beyond_mending
                    && (is_forced || outgrown::is_dispensable(self.node.host.id(), vetted))
                {
                    return Err(Ending::Outgrown);
                }
                // Once it has a floor, openraft alone may append.
                if self.node.life().raft.is_none() {
                    forced::set_aside_if_useless(self.node, self.copy, vetted).await?;
                }
                if is_forced && forced::has_all_logs(self.node, vetted) {
                    Search::go_on(self.node).await;
                }
            }
            let is_forked = vetted.as_ref().is_ok_and(|vetted| forks::sides(vetted).is_some());
            let (mut vetted, settings) = (vetted.and_then(|it| self.counted(it, &round.absence)), &self.node.settings);
            let appointment = vetted.as_mut().ok().and_then(|vetted| {
                let due = Appointment::due(&settings.listing, &settings.generation, vetted)?;
                vetted.values_mut().for_each(|report| report.members.clone_from(&due.voters));
                Some(due)
            });
            let swept = vetted.and_then(|vetted| Sweep::in_generation(&vetted, &self.node.generation()));
            let (missing, objection) = match (swept, appointment.filter(|_| is_last)) {
                (Ok(sweep), _) if objection(sweep).is_some() => (Vec::new(), witnessed),
                // Raft would take the sound part of a second log for the beginning of the group's.
                (Ok(_), _) if is_in_doubt || is_forked => (Vec::new(), None),
                (Ok(_), Some(due)) => due.make(self.node, self.copy).await.map(|()| (vec![due.keeper], None))?,
                (Ok(sweep), None) => return Ok((sweep, reports)),
                (Err(missing), _) => (missing, None),
            };
            self.explain(self.obstacle(&round, &missing, objection, began_at.elapsed()), &mut warned_at);
            let is_held_up = !missing.is_empty() && began_at.elapsed() >= STALE_AFTER;
            let is_forced = forced::is_due(&self.node.settings.generation, &reports);
            if is_held_up
                && !is_forced
                && !is_forked
                && stale::may_show(self.node.host.id(), &settings.listing.present, &reports)
            {
                self.may_show_stale.notify_one();
            }
            // To be asked for a report would start a log on a node that may have none.
            let is_unnamed = |it: &NodeId| reports.values().all(|report| !report.members.contains(it));
            let named = missing.into_iter().filter(|it| !(settings.listing.others.contains(it) && is_unnamed(it)));
            self.node.acquaintances.lock().extend(named);
            sleep(PAUSE).await;
        }
    }

    /// Why `round` does not end a sweep that has `waited` so long.
    fn obstacle(
        &self,
        round: &Round,
        missing: &[NodeId],
        objection: Option<(EntryId, NodeId)>,
        waited: Duration,
    ) -> Obstacle {
        let reports = &round.reports;
        if let Some(part) = self.copy.unread_part().filter(|_| forced::is_due(&self.node.settings.generation, reports))
        {
            Obstacle::Unread(part)
        } else if let Some(sides) =
            history::vetted(reports).ok().filter(|_| missing.is_empty()).and_then(|it| forks::sides(&it))
        {
            Obstacle::Forked(sides)
        } else if let Some((entry, witness)) = objection {
            Obstacle::OldCopies { witness, index: entry.index }
        } else if history::of_group(reports).is_err() {
            let histories = BTreeMap::from_iter(reports.iter().map(|(node, report)| (node.0, report.history)));
            Obstacle::Foreign(format!("{histories:?}"))
        } else if missing.is_empty() {
            Obstacle::Lost
        } else if forced::is_due(&self.node.settings.generation, reports)
            && missing == self.node.search.lock().awaited(self.node, reports)
        {
            Obstacle::Unsearched(missing.iter().map(|node| node.0).collect())
        } else {
            self.lack_of(missing, round, waited)
        }
    }

    /// Keeps `obstacle` for the status, and puts it in this node's messages now and then.
    fn explain(&self, obstacle: Obstacle, warned_at: &mut Instant) {
        let is_new = self.node.obstacle.lock().replace(obstacle.clone()).as_ref() != Some(&obstacle);
        let is_due = warned_at.elapsed() >= WARNING_PERIOD;
        match obstacle.needs_operator() {
            true if is_new || is_due => tracing::error!("this log node is stopped: {obstacle}"),
            false if is_due => tracing::warn!("this log node is waiting: {obstacle}"),
            _ => return,
        }
        *warned_at = Instant::now();
    }

    /// Stops waiting for nodes that never ran, and so cannot have joined.
    ///
    /// This machine's configuration may be older than their start. So they are asked for a while all the same, and one that has
    /// answered is never excused. Nor does an empty disk excuse anybody, as all the data may then be theirs.
    fn excuse_unstarted(&self, reports: &BTreeMap<NodeId, Report>, waited: Duration) {
        let has_entries = reports[&self.node.host.id()].holds.entry.index > 0;
        let mut unstarted = self.node.unstarted.lock();
        unstarted.retain(|node| !reports.contains_key(node));
        if has_entries && waited >= UNSTARTED_PATIENCE {
            self.node.awaited.lock().retain(|node| !unstarted.contains(node));
        }
    }

    /// Ends this life without its log, if the group's history is another.
    async fn set_aside_if_foreign(&self, reports: &BTreeMap<NodeId, Report>) -> Result<(), Ending> {
        if history::of_group(reports).is_ok_and(|history| !self.copy.history().fits(history)) {
            tracing::error!(
                "this node's log is another cluster's, or from an earlier start; it is kept in quarantine/"
            );
            self.copy.set_aside(Reason::Foreign).await?;
            return Err(Ending::GivenUp);
        }
        Ok(())
    }

    /// Ends this life without its log, if that [is overruled](history::is_overruled).
    async fn set_aside_if_outvoted(&self, reports: &BTreeMap<NodeId, Report>) -> Result<(), Ending> {
        let own = &reports[&self.node.host.id()];
        if self.node.life().raft.is_some() || !history::is_overruled(own, reports) {
            return Ok(());
        }
        if !own.has_beginning && own.held_before_damage.is_none() {
            tracing::warn!("this node's log has no beginning, and another's has, so its disk counts as emptied");
        } else if is_alone(self.node, self.copy) {
            return Err(Ending::Outgrown);
        } else {
            tracing::error!("most log nodes have gone another way than this node's log, so it is kept in quarantine/");
        }
        self.copy.set_aside(Reason::Foreign).await?;
        Err(Ending::GivenUp)
    }

    /// Returns once this running node has met a fork, and is overruled. Its next life then puts its log aside.
    pub async fn until_outvoted(&self) {
        let (host, own_id) = (&self.node.host, self.node.host.id());
        loop {
            self.node.fork_met.notified().await;
            let reports = self.ask_all().await;
            if history::is_overruled(&reports[&own_id], &reports) {
                return;
            }
            // One that has lost its vote meanwhile hears from no leader.
            let outvoted = reports.iter().filter(|(_, it)| history::is_overruled(it, &reports));
            join_all(outvoted.map(|(&peer, _)| host.call(peer, &NoteFork, CALL_TIMEOUT))).await;
            sleep(FORK_PAUSE).await;
        }
    }

    /// The reports of all that answer, and this node's own.
    async fn ask_all(&self) -> BTreeMap<NodeId, Report> {
        let ask = async |peer| Some((peer, self.node.call(peer, AskReport, CALL_TIMEOUT).await.ok()??));
        let answers = join_all(self.peers().into_iter().map(ask)).await;
        answers.into_iter().flatten().chain([(self.node.host.id(), report(self.node, self.copy))]).collect()
    }

    /// Mends what can be had from those who have just answered. That ends this life. Otherwise it says whether all have shown that nothing can.
    async fn mend(&self, reports: &BTreeMap<NodeId, Report>) -> Result<bool, Ending> {
        // Another node's cut would be written over this one, which may be the later of the two and have no other copy.
        if self.copy.is_cut_unread() && forced::is_due(&self.node.settings.generation, reports) {
            return Ok(false);
        }
        // A log that has missed a forced recovery may be cut in what was lost.
        let generation = |report: &Report| generation_of(report.reached());
        let newest = reports.values().map(generation).max();
        let sources = reports.iter().filter(|(_, it)| !it.voters.is_empty() && Some(generation(it)) == newest);
        // A second log of an earlier format has other entries under the same ids.
        let has_grown = reports.values().any(|it| it.voters.iter().any(|voters| voters.len() > 1));
        let sources = sources.filter(|&(&peer, it)| peer != self.node.host.id() && !(has_grown && it.is_alone(peer)));
        // This one may be a second log, which must go into the quarantine as it is.
        let (is_alone, reached) = (is_alone(self.node, self.copy), self.copy.reached());
        let sources = sources.filter(|(_, it)| !is_alone || it.line.as_ref().is_some_and(|it| it.leads_to(reached)));
        let peers = BTreeSet::from_iter(sources.map(|(&peer, _)| peer));
        let mut answering = peers.clone();
        if mend::mend(&self.node.host, self.copy, &mut answering).await? {
            return Err(Ending::Reopen);
        }
        let has_heard_all = forced::has_all_logs(self.node, reports) && forced::unheard(self.node, reports).is_empty();
        let is_beyond = self.copy.damage().is_some() && answering == peers && has_heard_all;
        *self.node.is_beyond_mending.lock() |= is_beyond;
        Ok(is_beyond)
    }

    /// Every other node that is or may be a member.
    fn peers(&self) -> BTreeSet<NodeId> {
        let mut peers = report(self.node, self.copy).members;
        peers.extend(self.node.acquaintances.lock().iter());
        let listing = &self.node.settings.listing;
        peers.extend(listing.present.iter().chain(&listing.standbys));
        peers.retain(|peer| *peer != self.node.host.id() && !listing.left.contains(peer));
        peers
    }
}
