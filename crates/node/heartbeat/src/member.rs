//! Sends this node's own heartbeat to its aggregators, and takes in their answers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{DatedHeartbeat, Heartbeat, LogClient, Placement};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::aggregator::{Aggregator, Gather, Gathered};
use crate::heartbeat_group::{AGGREGATOR_COUNT, HeartbeatGroup};
use crate::{HEARTBEAT_PAUSE, Parts, RESTING_PAUSE};

const GATHER_TIMEOUT: Duration = Duration::from_millis(600);

pub(crate) struct Member {
    host: Host,
    log: LogClient,
    /// This node as an aggregator, which is where it keeps the newest placement and beacon.
    own: Arc<Aggregator>,
    heartbeat_group: Mutex<HeartbeatGroup>,
    is_at_rest: watch::Sender<bool>,
    heartbeat: Box<dyn Fn() -> Option<Heartbeat> + Send + Sync>,
}

impl Member {
    pub(crate) fn start(Parts { host, log, founders, placement, is_at_rest, heartbeat }: Parts) {
        let (placements, heartbeat_group) =
            (placement.subscribe(), Mutex::new(HeartbeatGroup::new(host.id(), &founders)));
        let own = Aggregator::start(host.clone(), log.clone(), placement);
        let (member, start) =
            (Arc::new(Self { host, log, own, heartbeat_group, is_at_rest, heartbeat }), Instant::now());
        for place in 0..AGGREGATOR_COUNT {
            tokio::spawn(member.clone().keep_heartbeating(place, start));
        }
        tokio::spawn(member.follow_members(placements));
    }

    async fn follow_members(self: Arc<Self>, mut placements: watch::Receiver<Option<Arc<Placement>>>) {
        while placements.changed().await.is_ok() {
            if let Some(placement) = &*placements.borrow_and_update() {
                self.heartbeat_group
                    .lock()
                    .set_members(placement.nodes.iter().map(|node| (node.id, node.zone.as_deref())).collect());
            }
        }
    }

    /// Sends heartbeats to whichever aggregator has this `place`. All places count from one `start`, so that they share their wake-ups.
    async fn keep_heartbeating(self: Arc<Self>, place: usize, start: Instant) {
        let mut ticks = interval_at(start, HEARTBEAT_PAUSE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {}
                // It can give the last one's work only to nodes that it has heard from.
                () = self.log.next_leader() => {}
            }
            let aggregator = self.heartbeat_group.lock().aggregators(Instant::now()).get(place).copied();
            match aggregator {
                Some(aggregator) if self.heartbeat_group.lock().is_resting(aggregator) => {
                    self.clone().beat(aggregator, true).await
                }
                // On a slow network, waiting for the answer would age the next heartbeat.
                Some(aggregator) => drop(tokio::spawn(self.clone().beat(aggregator, false))),
                None => {}
            }
        }
    }

    async fn beat(self: Arc<Self>, aggregator: NodeId, may_wait: bool) {
        let (placement_version, after) = (self.own.placement_version(), self.own.beacon());
        let heartbeat = (self.heartbeat)().unwrap_or_else(|| self.heartbeat_without_work(placement_version));
        let call = Gather { dated: DatedHeartbeat { heartbeat, after }, placement_version, may_wait };
        let timeout = GATHER_TIMEOUT + if may_wait { RESTING_PAUSE } else { Duration::ZERO };
        let answer = self.host.call(aggregator, &call, timeout).await;

        let (mut heartbeat_group, now) = (self.heartbeat_group.lock(), Instant::now());
        let is_resting = answer.as_ref().is_ok_and(|gathered| gathered.is_at_rest);
        match answer {
            Ok(Gathered { news, beacon, is_in_touch, .. }) => {
                match is_in_touch {
                    true => beacon.into_iter().for_each(|beacon| self.own.sight(beacon)),
                    false => heartbeat_group.doubt(aggregator, now),
                }
                news.into_iter().for_each(|news| self.own.adopt(news));
            }
            Err(_) => heartbeat_group.shun(aggregator, now),
        }
        let is_at_rest = heartbeat_group.note_rest(aggregator, is_resting, now);
        self.is_at_rest.send_if_modified(|known| std::mem::replace(known, is_at_rest) != is_at_rest);
    }

    fn heartbeat_without_work(&self, placement_version: u64) -> Heartbeat {
        Heartbeat {
            node: self.host.id(),
            incarnation: self.host.incarnation(),
            placement_version,
            running: Vec::new(),
            keeping: Vec::new(),
            is_degraded: false,
            starvation: Default::default(),
            failures: Vec::new(),
            vitals: self.host.vitals(),
        }
    }
}
