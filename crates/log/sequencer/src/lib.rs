//! A log node: the cluster state on the replicated log, the services that other nodes call, and the leader's loops.
//!
//! The decisions are the cluster state's. This crate only brings it the calls, the heartbeats and the time, and proposes what it
//! decides. Any log node feeds relays; all else is served by the leader.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use roundhouse_sequencer::{Parts, Sequencer};
//! # fn wire(host: roundhouse_environment::Host, plan: Arc<roundhouse_plan::Plan>, kinds: roundhouse_rounds::Kinds) {
//! let sequencer = Sequencer::start(Parts { host, plan, kinds });
//! assert!(!sequencer.is_caught_up());
//! # }
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod admin;
mod adopted_room;
mod archive;
mod bells;
mod bundler;
mod calendar;
mod calm;
mod carry;
mod catalogue;
mod clock_report;
mod clocks;
mod closes;
mod counts;
mod drift;
mod drops;
mod entries;
mod feed;
mod forced;
mod founding;
mod growth;
mod leader;
mod log_node;
mod move_space;
mod pipes;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod publisher;
mod quarantine;
mod reach;
mod reclaim;
mod repacking;
mod results;
mod rollback;
mod silence;
mod sources;
mod stale;
mod standby;
mod volatile;
mod writes;

use std::sync::Arc;

use roundhouse_cluster_state::ClusterState;
use roundhouse_consensus::{Listing, Log, Settings};
use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_plan::{NodeConfig, Pending, Plan};
use roundhouse_rounds::Kinds;

pub use founding::serve_as_witness;
use log_node::{LogNode, Replicated};
pub use quarantine::report_quarantine;
pub use reach::serve_probes;
pub use rollback::keep_bookmark;
pub use roundhouse_consensus::{Sighting, answer_searches, keep_sightings, until_called};

/// All that a log node is made from.
pub struct Parts {
    /// Its machine.
    pub host: Host,
    /// Its cluster.
    pub plan: Arc<Plan>,
    /// The kinds of measure that graphs can have.
    pub kinds: Kinds,
}

/// A running log node.
#[derive(Clone)]
pub struct Sequencer(Arc<LogNode>);

impl Sequencer {
    /// Starts the log and its services on the current runtime.
    pub fn start(Parts { host, plan, kinds }: Parts) -> Self {
        let empty = plan.first_measures(&kinds).map(|measure| measure.empty());
        let cluster_state = ClusterState::new(&plan, &empty).provisional(host.incarnation());
        #[cfg(feature = "planted-bugs")]
        let cluster_state = planted::plant(cluster_state);
        // Frames that the network has no room for are lost, and it sends from less than half of its share.
        let buffer_bytes = plan.budget(host.id()).network_bytes as usize / 3;
        let later_nodes = plan.log_contacts().into_iter().filter(|&node| node > host.id()).collect();
        let settings = Settings {
            first_voters: plan.log_nodes(),
            later_nodes,
            listing: listing(&plan, host.id()),
            generation: plan.cluster().generation.clone(),
            buffer_bytes,
        };
        let log = Log::start(host.clone(), settings, Replicated(cluster_state, bells::Named::default()));
        let log_node = Arc::new(LogNode::new(host, plan, kinds, log));
        writes::serve(&log_node);
        closes::serve(&log_node);
        clocks::start(&log_node);
        feed::serve(&log_node);
        archive::serve(&log_node);
        results::serve(&log_node);
        sources::serve(&log_node);
        catalogue::serve(&log_node);
        drops::serve(&log_node);
        stale::serve(&log_node);
        rollback::serve(&log_node);
        quarantine::serve(&log_node);
        admin::serve(&log_node);
        leader::start(&log_node);
        tokio::spawn(carry::carry_old_updates(log_node.clone()));
        tokio::spawn(reach::give_way_when_cut_off(log_node.clone()));
        tokio::spawn(reach::watch_links(log_node.clone()));
        tokio::spawn(founding::tell_witnesses(log_node.clone()));
        tokio::spawn(reach::call_the_silent(log_node.clone()));
        if !log_node.plan.cluster().generation.is_first() {
            tokio::spawn(adopted_room::measure_latecomers(log_node.clone()));
        }
        standby::start(&log_node);
        growth::start(&log_node);
        reclaim::start(&log_node);
        Self(log_node)
    }

    /// Whether its copy of the log is recovered and current.
    pub fn is_caught_up(&self) -> bool {
        self.0.status.borrow().is_caught_up
    }

    /// Hands the log's lead over if it has it, and takes it from no other. It is for a node that is about to stop.
    pub async fn retire(&self) {
        self.0.log.retire().await;
    }

    /// Waits until it leads the log with other voters than those `known`, and returns them. It returns none once it no longer leads.
    pub async fn next_voters(&self, known: Option<&[NodeId]>) -> Option<Vec<NodeId>> {
        let mut status = self.0.status.clone();
        let Ok(now) = status.wait_for(|it| it.is_leading.then_some(&it.voters[..]) != known).await.map(|it| it.clone())
        else {
            return std::future::pending().await;
        };
        now.is_leading.then_some(now.voters)
    }

    /// Returns if it has led a second log beside its cluster's, and has given that up.
    pub async fn until_outgrown(self) {
        self.0.log.until_outgrown().await;
    }

    /// Whether it is the log's only voter, and so needs no other node to commit.
    pub fn votes_alone(&self) -> bool {
        self.0.log.voters().is_ok_and(|voters| voters == [self.0.host.id()])
    }
}

fn listing(plan: &Plan, own: NodeId) -> Listing {
    let left = Vec::from_iter(plan.cluster().nodes.iter().filter(|node| node.left).map(|node| node.id));
    let unstarted = Vec::from_iter(plan.cluster().present().filter(|node| node.unstarted).map(|node| node.id));
    let witnesses = founding::listed_witnesses(plan).into_iter().filter(|node| !unstarted.contains(node)).collect();
    let replacement = |node: &NodeConfig| match node.pending? {
        Pending::Replace(old) if !left.contains(&old) => Some([old, node.id]),
        _ => None,
    };
    let replacements = plan.cluster().present().filter_map(replacement).collect();
    let mut standbys = plan.log_standbys().to_vec();
    standbys.extend((!plan.roles(own).log && !standbys.contains(&own)).then_some(own));
    let started = plan.cluster().present().filter(|node| !node.unstarted).map(|node| node.id);
    let others = started.filter(|it| !plan.roles(*it).log && !standbys.contains(it)).collect();
    Listing {
        cluster: plan.fingerprint() as u32,
        present: plan.log_contacts(),
        left,
        unstarted,
        joining: plan.cluster().present().filter(|node| node.pending.is_some()).map(|node| node.id).collect(),
        replacements,
        standbys,
        others,
        has_standbys: plan.cluster().log_standby_patience_ms().is_some(),
        losses_max: plan.voters().len().saturating_sub(1) / 2,
        witnesses,
    }
}
