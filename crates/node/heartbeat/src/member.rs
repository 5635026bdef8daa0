//! Sends this node's own pulse to its deputies, and takes in their answers.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_host::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Board, DatedPulse, LogClient, Pulse};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::deputy::{Deputy, Gather, Gathered};
use crate::squad::{DEPUTY_COUNT, Squad};
use crate::{PULSE_PAUSE, Parts, RESTING_PAUSE};

const GATHER_TIMEOUT: Duration = Duration::from_millis(600);

pub(crate) struct Member {
    host: Host,
    log: LogClient,
    /// This node as a deputy, which is where it keeps the newest board and beacon.
    own: Arc<Deputy>,
    squad: Mutex<Squad>,
    is_at_rest: watch::Sender<bool>,
    pulse: Box<dyn Fn() -> Option<Pulse> + Send + Sync>,
}

impl Member {
    pub(crate) fn start(Parts { host, log, founders, board, is_at_rest, pulse }: Parts) {
        let (boards, squad) = (board.subscribe(), Mutex::new(Squad::new(host.id(), &founders)));
        let own = Deputy::start(host.clone(), log.clone(), board);
        let (member, start) = (Arc::new(Self { host, log, own, squad, is_at_rest, pulse }), Instant::now());
        for place in 0..DEPUTY_COUNT {
            tokio::spawn(member.clone().keep_pulsing(place, start));
        }
        tokio::spawn(member.follow_members(boards));
    }

    async fn follow_members(self: Arc<Self>, mut boards: watch::Receiver<Option<Arc<Board>>>) {
        while boards.changed().await.is_ok() {
            if let Some(board) = &*boards.borrow_and_update() {
                self.squad.lock().set_members(board.nodes.iter().map(|node| (node.id, node.zone.as_deref())).collect());
            }
        }
    }

    /// Pulses to whichever deputy has this `place`. All places count from one `start`, so that they share their wake-ups.
    async fn keep_pulsing(self: Arc<Self>, place: usize, start: Instant) {
        let mut ticks = interval_at(start, PULSE_PAUSE);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {}
                // It can give the last one's work only to nodes that it has heard from.
                () = self.log.next_leader() => {}
            }
            let deputy = self.squad.lock().deputies(Instant::now()).get(place).copied();
            match deputy {
                Some(deputy) if self.squad.lock().is_resting(deputy) => self.clone().beat(deputy, true).await,
                // On a slow network, waiting for the answer would age the next pulse.
                Some(deputy) => drop(tokio::spawn(self.clone().beat(deputy, false))),
                None => {}
            }
        }
    }

    async fn beat(self: Arc<Self>, deputy: NodeId, may_wait: bool) {
        let (board_version, after) = (self.own.board_version(), self.own.beacon());
        let pulse = (self.pulse)().unwrap_or_else(|| self.pulse_without_work(board_version));
        let call = Gather { dated: DatedPulse { pulse, after }, board_version, may_wait };
        let timeout = GATHER_TIMEOUT + if may_wait { RESTING_PAUSE } else { Duration::ZERO };
        let answer = self.host.call(deputy, &call, timeout).await;

        let (mut squad, now) = (self.squad.lock(), Instant::now());
        let is_resting = answer.as_ref().is_ok_and(|gathered| gathered.is_at_rest);
        match answer {
            Ok(Gathered { news, beacon, is_in_touch, .. }) => {
                match is_in_touch {
                    true => beacon.into_iter().for_each(|beacon| self.own.sight(beacon)),
                    false => squad.doubt(deputy, now),
                }
                news.into_iter().for_each(|news| self.own.adopt(news));
            }
            Err(_) => squad.shun(deputy, now),
        }
        let is_at_rest = squad.note_rest(deputy, is_resting, now);
        self.is_at_rest.send_if_modified(|known| std::mem::replace(known, is_at_rest) != is_at_rest);
    }

    fn pulse_without_work(&self, board_version: u64) -> Pulse {
        Pulse {
            node: self.host.id(),
            incarnation: self.host.incarnation(),
            board_version,
            running: Vec::new(),
            keeping: Vec::new(),
            is_ailing: false,
            starvation: Default::default(),
            failures: Vec::new(),
            vitals: self.host.vitals(),
        }
    }
}
