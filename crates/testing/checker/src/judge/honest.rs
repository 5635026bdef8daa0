//! P5 and the status: what a node may not say while the nemesis keeps it from a majority of the log, or keeps
//! saved data from its third replica.
//!
//! Stale results are checked like all others, by the replay.

use std::collections::BTreeSet;
use std::ops::Range;

use super::history::seconds;
use super::{History, Rule, Verdict};
use crate::record::{Damage, Direction, Event, Exchange, Layout, NodeId, Request, SECOND_US, Step};

/// The contract's limit on the age of `healthy`.
const STATUS_AGE_MAX_US: u64 = 2 * SECOND_US;

pub fn check(history: &History, verdict: &mut Verdict) {
    for _ in history.sightings.values().flatten().filter(|sighting| history.is_stale(sighting)) {
        verdict.count("stale reads");
    }
    // A change of members, which ends each stretch but the last, also ends all its spans.
    for events in history.events.chunk_by(|_, next| !matches!(next, Event::Layout(_))) {
        let Some(Event::Layout(layout)) = events.first() else { continue };
        for node in 0..layout.nodes {
            for span in spans(events, |state| state.lacks_quorum(node, layout) || state.lacks_syncs(layout)) {
                check_writes(history, node, &span, verdict);
            }
            for span in spans(events, |state| state.lacks_quorum(node, layout) || state.lacks_replica(layout)) {
                check_status(history, node, &span, verdict);
            }
        }
        for span in spans_with_two_replicas(history, events, layout) {
            (0..layout.nodes).for_each(|node| check_status(history, node, &span, verdict));
        }
    }
}

/// In a cluster of three, what is saved while a node is dead, is paused or cannot sync lacks a replica until that node is back.
fn spans_with_two_replicas(history: &History, events: &[Event], layout: &Layout) -> Vec<Range<u64>> {
    let nodes = (0..layout.nodes).filter(|_| layout.nodes == 3);
    let absences =
        nodes.flat_map(|node| spans(events, |state| state.silent.contains(&node) || state.unsynced.contains(&node)));
    let from_first_write = |absence: Range<u64>| {
        let writes = history.submissions.iter().filter(|it| absence.contains(&it.first_sent_us()));
        Some(writes.filter_map(|it| it.acknowledged_us()).min()?..absence.end)
    };
    absences.filter_map(from_first_write).collect()
}

fn is_within(exchange: &Exchange, node: NodeId, span: &Range<u64>) -> bool {
    exchange.gateway == node && span.start < exchange.sent_us && exchange.done_us < span.end
}

fn check_writes(history: &History, node: NodeId, span: &Range<u64>, verdict: &mut Verdict) {
    for submission in &history.submissions {
        // Another attempt might have been saved through another node, and repeating its receipt would be honest.
        let first = submission.attempts[0];
        let is_alone = submission.attempts.get(1).is_none_or(|second| second.sent_us > first.done_us);
        if is_alone && is_within(first, node, span) {
            verdict.count("writes without quorum");
            if first.success().is_some() {
                verdict.breach(
                    Rule::P5Honest,
                    format!("{first}: acknowledged with no majority within reach that could sync it"),
                );
            }
        }
    }
}

fn check_status(history: &History, node: NodeId, span: &Range<u64>, verdict: &mut Verdict) {
    let known = span.start + STATUS_AGE_MAX_US..span.end;
    let asked = history.exchanges.iter().filter(|it| matches!(it.request, Request::Status));
    for exchange in asked.filter(|exchange| is_within(exchange, node, &known)) {
        verdict.count("statuses while unwell");
        if exchange.says_healthy() {
            let since = seconds(span.start);
            let what = format!("{exchange}: healthy, without a quorum or a replica of the log since {since:.3} s");
            verdict.breach(Rule::Status, what);
        }
    }
}

/// The stretches of time throughout which a condition certainly held.
fn spans(events: &[Event], holds: impl Fn(&State) -> bool) -> Vec<Range<u64>> {
    let (mut state, mut since_us, mut spans) = (State::default(), None, Vec::new());
    for event in events {
        let Event::Fault(fault) = event else { continue };
        state.follow(&fault.step);
        if holds(&state) {
            since_us.get_or_insert(fault.done_us);
        } else {
            spans.extend(since_us.take().map(|since_us| since_us..fault.began_us));
        }
    }
    spans.extend(since_us.map(|since_us| since_us..u64::MAX));
    spans
}

/// Whether `log_count` log nodes are no majority, even with the help of every standby that could take part.
///
/// The record does not say who votes. A standby may lose its vote, or any other node of its zone may take that.
fn is_outvoted(log_count: usize, takes_part: impl Fn(&NodeId) -> bool, layout: &Layout) -> bool {
    let can_help = |node: &NodeId| !layout.log.contains(node) && takes_part(node);
    // A single standby only ever makes up half.
    let helping_count =
        layout.zones.iter().filter(|zone| layout.standbys.len() > 1 && zone.iter().any(can_help)).count();
    2 * log_count + helping_count <= layout.log.len()
}

/// The faults in force.
#[derive(Default)]
struct State<'a> {
    silent: BTreeSet<NodeId>,
    /// Nodes that are down with an empty disk.
    wiped: BTreeSet<NodeId>,
    /// Two groups between which no round trip is possible.
    split: Option<[&'a [NodeId]; 2]>,
    /// Nodes whose every sync fails or hangs.
    unsynced: &'a [NodeId],
    /// A log node, and the standby that has had its vote since the cluster was last healthy.
    lent: Option<[NodeId; 2]>,
}

impl<'a> State<'a> {
    fn follow(&mut self, step: &'a Step) {
        match step {
            Step::Kill(nodes) | Step::Pause(nodes) => self.silent.extend(nodes),
            Step::Terminate(node) => self.silent.extend([node]),
            Step::Start(nodes) | Step::StartIn(nodes, _) | Step::Resume(nodes) => {
                self.silent.retain(|node| !nodes.contains(node));
                self.wiped.retain(|node| !nodes.contains(node));
            }
            Step::Damage(node, Damage::Wipe) => self.wiped.extend([node]),
            Step::Cut(one, other, Direction::Both | Direction::OneWay) => self.split = Some([one, other]),
            Step::Change(_) => *self = State::default(),
            Step::AwaitStandby(dead, standby) => self.lent = Some([*dead, *standby]),
            Step::AwaitHealthy => self.lent = None,
            Step::Heal => self.split = None,
            Step::FailSyncs(nodes) => self.unsynced = nodes,
            Step::HangSyncs(node) => self.unsynced = std::slice::from_ref(node),
            Step::FreeSyncs => self.unsynced = &[],
            _ => {}
        }
    }

    fn lacks_quorum(&self, node: NodeId, layout: &Layout) -> bool {
        // A node in neither group could relay between them.
        let groups = self.split.filter(|[one, other]| one.len() + other.len() == layout.nodes);
        let is_near = |peer: &NodeId| groups.is_none_or(|[one, _]| one.contains(peer) == one.contains(&node));
        let is_within_reach = |peer: &NodeId| is_near(peer) && !self.silent.contains(peer);
        let has_standby =
            |peer: NodeId| self.lent.is_some_and(|[dead, standby]| dead == peer && is_within_reach(&standby));
        let within_reach = layout.log.iter().filter(|peer| is_within_reach(peer) || has_standby(**peer));
        is_outvoted(within_reach.count(), is_within_reach, layout)
    }

    fn lacks_syncs(&self, layout: &Layout) -> bool {
        let syncs = |node: &NodeId| !self.unsynced.contains(node);
        is_outvoted(layout.log.iter().filter(|node| syncs(node)).count(), syncs, layout)
    }

    fn lacks_replica(&self, layout: &Layout) -> bool {
        layout.log.iter().any(|node| self.wiped.contains(node))
    }
}
