//! Finding the logs of standbys that no surviving log names, before a forced recovery begins.
//!
//! A leader may give a vote to any node, and only the log says to which. So every node is asked whether it has one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use roundhouse_environment::Host;
use roundhouse_model::{FormatVersion, NodeId};
use tokio::time::Instant;

use super::appointment;
use super::rule::{Report, longest};
use crate::copy::files;
use crate::messages::AskHasLog;
use crate::node::Node;
use crate::timing::CALL_TIMEOUT;

/// How long a node is waited for that could have a longer log only if some survivor's is an old copy.
const PATIENCE: Duration = Duration::from_secs(5);
/// The programs that know this format answer [`AskHasLog`].
const ANSWERS_FROM: FormatVersion = FormatVersion(18);

/// Has this node, whatever its roles, say whether it has a log.
pub fn answer_searches(host: &Host) {
    let asked = host.clone();
    host.serve(move |_, AskHasLog| {
        let (host, disk) = (asked.clone(), asked.disk().clone());
        async move { host.blocking(move || files::has_log(&*disk).ok()).await }
    });
}

/// What the [other nodes](crate::Listing::others) have said.
#[derive(Default)]
pub(crate) struct Search {
    /// Those that have a log.
    pub holders: BTreeSet<NodeId>,
    answered: BTreeSet<NodeId>,
    /// When all had first been asked.
    asked_at: Option<Instant>,
}

impl Search {
    /// Asks those that have yet to answer.
    pub async fn go_on(node: &Node) {
        let unheard = Vec::from_iter(node.search.lock().unheard(node));
        let answers = join_all(unheard.iter().map(|&other| node.host.call(other, &AskHasLog, CALL_TIMEOUT))).await;
        let mut search = node.search.lock();
        search.asked_at.get_or_insert_with(Instant::now);
        for (other, answer) in unheard.into_iter().zip(answers) {
            let has_log = answer.ok().flatten();
            search.answered.extend(has_log.map(|_| other));
            search.holders.extend((has_log == Some(true)).then_some(other));
            // An older program can only be asked for its report, which starts a log on it.
            if has_log.unwrap_or(node.host.net().shared_format() < ANSWERS_FROM) {
                node.acquaintances.lock().insert(other);
            }
        }
    }

    /// The nodes that must answer before a generation begins from `reports`.
    pub fn awaited(&self, node: &Node, reports: &BTreeMap<NodeId, Report>) -> Vec<NodeId> {
        let (listing, lost) = (&node.settings.listing, &node.settings.generation.lost);
        let unheard = self.unheard(node).filter(|other| !reports.contains_key(other));
        let Some(asked_at) = self.asked_at else { return unheard.collect() };
        // Other voters can have been chosen, and anything else committed, only by a majority of these.
        let is_gone =
            |voter: &NodeId| reports.get(voter).is_none_or(|it| !it.has_beginning || it.reached() > it.holds.entry);
        // A keeper has searched already, and its log now names the new voters.
        let may_be_behind = longest(reports.values())
            .filter(|log| !appointment::is_made(&node.settings.generation, log))
            .any(|log| !log.has_beginning || log.has_majority(is_gone));
        let is_needed = |other| listing.has_standbys && may_be_behind && !listing.joining.contains(&other);
        unheard.filter(|&it| !lost.contains(&it) && (is_needed(it) || asked_at.elapsed() < PATIENCE)).collect()
    }

    fn unheard<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = NodeId> + 'a {
        node.settings.listing.others.iter().copied().filter(|other| !self.answered.contains(other))
    }
}
