//! Calling a worker by way of a third node, when the link to it is cut.
//!
//! Two nodes may both reach the leader and not each other. Neither then looks lost, and without replicas every cell would
//! wait for them. The leader could not even tell which to replace, so they go round the gap themselves.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{Call, Host, NoAnswer};
use roundhouse_model::{LayoutId, NodeId, mix};
use roundhouse_protocol::{FetchExport, FetchPiece, Forward, Placement, Resend, Sender};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::shared::Shared;

/// A node passes on this many calls at once, as each answer may take a megabyte.
const FORWARDING_MAX: usize = 2;
/// At the cap, a call is not passed on, and its caller tries another node.
const WAITING_MAX: usize = 64;
/// How long a node works on another's call, its wait for a turn included.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1);

/// The nodes that did not answer their last direct call, each with the go-between that has since reached it, if any.
#[derive(Default)]
pub(crate) struct Detours(Mutex<BTreeMap<NodeId, Option<NodeId>>>);

impl Shared {
    /// Those of `senders` whose every copy is reached only by way of others, so that nothing that they post arrives.
    pub(crate) fn cut_off(&self, measure: LayoutId, senders: &[Sender]) -> Vec<Sender> {
        let detours = self.detours.0.lock();
        if detours.values().all(Option::is_none) {
            return Vec::new();
        }
        let has_detour = |node: &NodeId| detours.get(node).is_some_and(Option::is_some);
        self.with_placement(measure, |placement| {
            senders.iter().copied().filter(|&sender| placement.copies(sender).iter().all(has_detour)).collect()
        })
    }

    /// Calls another worker, holding the call for the round delay. The caller holds the answer.
    pub(crate) async fn call<C>(&self, to: NodeId, call: &C, patience: Duration) -> Result<C::Reply, NoAnswer>
    where
        C: Call + Clone,
        Forward<C>: Call<Reply = Option<C::Reply>>,
    {
        self.hold().await;
        let direct = async {
            let reply = self.host.call(to, call, patience).await;
            let detours = &mut self.detours.0.lock();
            match reply {
                Ok(_) => drop(detours.remove(&to)),
                Err(_) => drop(detours.entry(to).or_default()),
            }
            reply
        };
        let Some(via) = self.go_between(to) else { return direct.await };
        let roundabout = async {
            self.hold().await;
            let reply = self.host.call(via, &Forward { to, call: call.clone() }, patience).await.ok().flatten();
            self.hold().await;
            self.detours.0.lock().entry(to).and_modify(|known| *known = reply.is_some().then_some(via));
            reply.ok_or(NoAnswer(to))
        };
        // Both ways are tried, so that a link that has been mended is used again at once.
        let (mut direct, mut roundabout) = (pin!(direct), pin!(roundabout));
        tokio::select! {
            biased;
            Ok(reply) = &mut direct => Ok(reply),
            Ok(reply) = &mut roundabout => Ok(reply),
            else => Err(NoAnswer(to)),
        }
    }

    /// The node to send a call for `to` through as well, if the direct way is in doubt.
    fn go_between(&self, to: NodeId) -> Option<NodeId> {
        let known = *self.detours.0.lock().get(&to)?;
        known.or_else(|| {
            self.with_whole_placement(|placement| draw(placement, [self.host.id(), to], self.host.fresh_number()))
        })
    }
}

/// Some member other than the `ends`. Half of the draws are of log nodes, which may be all that a worker still reaches.
fn draw(placement: &Placement, ends: [NodeId; 2], seed: u64) -> Option<NodeId> {
    let (wants_log, place) = (mix(seed).is_multiple_of(2), mix(!seed) as usize);
    let others = placement.nodes.iter().filter(|node| !ends.contains(&node.id) && (node.roles.log || !wants_log));
    others.clone().nth(place.checked_rem(others.count())?).map(|node| node.id)
}

/// Has a node pass on the calls of workers that cannot reach each other. Every node does, whatever its roles.
pub fn serve_as_go_between(host: &Host) {
    let (waiting, turns) = (Semaphore::new(WAITING_MAX), Semaphore::new(FORWARDING_MAX));
    let go_between = Arc::new(GoBetween { host: host.clone(), waiting, turns });
    let server = go_between.clone();
    host.serve(move |_, call: Forward<Resend>| server.clone().forward(call));
    let server = go_between.clone();
    host.serve(move |_, call: Forward<FetchExport>| server.clone().forward(call));
    host.serve(move |_, call: Forward<FetchPiece>| go_between.clone().forward(call));
}

struct GoBetween {
    host: Host,
    waiting: Semaphore,
    turns: Semaphore,
}

impl GoBetween {
    async fn forward<C: Call>(self: Arc<Self>, Forward { to, call }: Forward<C>) -> Option<C::Reply> {
        let _waiting = self.waiting.try_acquire().ok()?;
        let in_turn = async {
            let _turn = self.turns.acquire().await.ok()?;
            self.host.call(to, &call, FORWARD_TIMEOUT).await.ok()
        };
        timeout(FORWARD_TIMEOUT, in_turn).await.ok()?
    }
}
