//! A leader that the rest of the cluster cannot reach gives way to a log node that it can.
//!
//! Raft asks only that a leader reach its followers. One that is cut off from the workers keeps its office and publishes
//! nothing, and one that is cut off from the gateways takes no writes. Silence alone is no reason to resign, as those
//! nodes may be down, and an election after an election would then only stop the writes too. So the leader probes a few
//! of them, and if most fail it has its followers probe the same ones.
//!
//! The leader also calls the members that may not know where it is, and has its followers probe each other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::leader::Survey;
use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Placement, PlacementNews, Probe, Roles};
use tokio::time::sleep;

use crate::log_node::LogNode;

const PAUSE: Duration = Duration::from_secs(2);
/// How many workers are probed, and how many gateways. They are always the same, so the leader has few more peers.
const SAMPLE_SIZE: usize = 5;

/// Has this node, whatever its roles, answer the log nodes' probes.
pub fn serve_probes(host: &Host) {
    let prober = host.clone();
    host.serve(move |_, Probe(mut nodes)| {
        nodes.truncate(2 * SAMPLE_SIZE);
        answering(prober.clone(), nodes)
    });
}

/// Those of `nodes` that answer this one.
async fn answering(host: Host, nodes: Vec<NodeId>) -> Vec<NodeId> {
    let ping = Probe(Vec::new());
    let answers = join_all(nodes.iter().map(|&node| host.call(node, &ping, Probe::TIMEOUT))).await;
    nodes.into_iter().zip(answers).filter_map(|(node, answer)| answer.is_ok().then_some(node)).collect()
}

/// Runs on every log node, and does nothing while it does not lead.
pub(crate) async fn give_way_when_cut_off(log_node: Arc<LogNode>) {
    loop {
        sleep(PAUSE).await;
        // Twice, as nodes that are just starting may miss the leader's probe and answer the follower's.
        if is_outdone(&log_node).await && is_outdone(&log_node).await {
            tracing::warn!("another log node reaches more of the cluster, so this one gives up the lead");
            log_node.log.give_way();
        }
    }
}

/// Keeps the leader's note of the links between its followers that are cut. Nothing else uses those until there is an election.
pub(crate) async fn watch_links(log_node: Arc<LogNode>) {
    loop {
        sleep(PAUSE).await;
        let mut cut = cut_links(&log_node).await;
        // Twice, as a follower may just have ended.
        if !cut.is_empty() {
            cut = &cut & &cut_links(&log_node).await;
        }
        let _or_another_leads = log_node.lead(|_, tenure| tenure.cut_links = cut);
    }
}

async fn cut_links(log_node: &LogNode) -> BTreeSet<[NodeId; 2]> {
    let followers = &sound_followers(log_node);
    let ask = async |from| {
        let probe = Probe(followers.iter().copied().filter(|&to| to != from).collect());
        let reached = log_node.host.call(from, &probe, 2 * Probe::TIMEOUT).await.ok()?;
        Some(probe.0.into_iter().filter(move |to| !reached.contains(to)).map(move |to| [from, to]))
    };
    join_all(followers.iter().map(|&from| ask(from))).await.into_iter().flatten().flatten().collect()
}

/// The other voters that keep up, if this node leads.
fn sound_followers(log_node: &LogNode) -> Vec<NodeId> {
    let status = log_node.status.borrow();
    let is_sound = |node: &NodeId| status.is_leading && *node != log_node.host.id() && !status.lagging.contains(node);
    status.voters.iter().copied().filter(is_sound).collect()
}

/// Why the `sound` ones among `voter_count` voters could elect no leader without one of them, if `cut` links are the reason.
pub(crate) fn fragile_link(sound: &[NodeId], voter_count: usize, cut: &BTreeSet<[NodeId; 2]>) -> Option<String> {
    let [from, to] = cut.first()?;
    let can_elect_without = |lost| {
        let rest = || sound.iter().copied().filter(move |&node| node != lost);
        let is_linked = |one, other| !cut.contains(&[one, other]) && !cut.contains(&[other, one]);
        rest().any(|one| 2 * rest().filter(|&other| is_linked(one, other)).count() > voter_count)
    };
    let needed = sound.iter().find(|&&lost| !can_elect_without(lost))?;
    Some(format!(
        "log node {from} does not reach log node {to}, so the loss of node {needed} stops all writes: mend the network"
    ))
}

/// Sends the placement to the silent members, a few at a time, once the log has nodes that it was not founded with.
///
/// A node hears of new log nodes by the placement, and gets the placement from their leader. One that was paused or cut off while
/// they joined could otherwise never find it.
pub(crate) async fn call_the_silent(log_node: Arc<LogNode>) {
    let founders = log_node.plan.log_nodes();
    for turn in 0.. {
        sleep(PAUSE).await;
        let found = log_node.lead(|cluster_state, tenure| {
            let has_new =
                cluster_state.placement().nodes.iter().any(|node| node.roles.log && !founders.contains(&node.id));
            has_new.then(|| {
                (Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).silent(), cluster_state.placement().clone())
            })
        });
        if let Ok(Some((silent, placement))) = found
            && let Some(few) = silent.chunks(SAMPLE_SIZE).nth(turn % silent.len().div_ceil(SAMPLE_SIZE).max(1))
        {
            log_node.host.tell(few.iter().copied(), &PlacementNews::Whole(placement));
        }
    }
}

/// Whether this node leads and misses most workers or most gateways, while a follower does better.
async fn is_outdone(log_node: &LogNode) -> bool {
    let Ok(samples) = log_node.lead(|cluster_state, _| samples(cluster_state.placement())) else { return false };
    let counts = |reached: &[NodeId]| {
        samples.each_ref().map(|sample| sample.iter().filter(|node| reached.contains(node)).count())
    };
    let own = counts(&answering(log_node.host.clone(), samples.concat()).await);
    if own.iter().zip(&samples).all(|(count, sample)| 2 * count >= sample.len()) {
        return false;
    }
    let (followers, probe) = (sound_followers(log_node), Probe(samples.concat()));
    let answers = join_all(followers.iter().map(|&node| log_node.host.call(node, &probe, 2 * Probe::TIMEOUT))).await;
    answers.into_iter().flatten().any(|reached| is_far_better(counts(&reached), own))
}

/// It must be no worse in either count, or two log nodes could give way to each other for ever.
fn is_far_better(theirs: [usize; 2], own: [usize; 2]) -> bool {
    let pairs = || theirs.into_iter().zip(own);
    pairs().all(|(theirs, own)| theirs >= own) && pairs().any(|(theirs, own)| theirs > 2 * own)
}

/// Some workers and some gateways, evenly spaced among those that hold no log.
fn samples(placement: &Placement) -> [Vec<NodeId>; 2] {
    let roles: [fn(Roles) -> bool; 2] = [|roles| roles.worker, |roles| roles.gateway];
    roles.map(|has_role| {
        let nodes: Vec<_> = placement.nodes.iter().filter(|node| !node.roles.log && has_role(node.roles)).collect();
        let count = nodes.len().min(SAMPLE_SIZE);
        (0..count).map(|place| nodes[place * nodes.len() / count].id).collect()
    })
}
