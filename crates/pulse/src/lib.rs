//! Carries every node's heartbeat up to the log's leader, and the board down, without the leader talking to them all.
//!
//! Nodes form about √N squads. Each node sends its pulse to two deputies in its squad, who pass on what they have
//! gathered. With two, a deputy's failure does not make its whole squad look dead. Nobody is appointed: a node takes
//! the first two of its squad that answer and can reach the leader, and is its own deputy if it comes first.
//!
//! A deputy abridges the pulses by what the leader knows already, so the leader's bytes follow its calls, not the nodes.
//!
//! A reading of the leader's clock comes down the same way. Each pulse quotes the last one, which proves its age.
//!
//! ```
//! use std::sync::mpsc::channel;
//! use std::time::Duration;
//!
//! use roundhouse_model::NodeId;
//! use roundhouse_protocol::{Heartbeats, Leadership, LogClient, NotServed, WhoLeads};
//! use roundhouse_sim_machine::World;
//!
//! let (mut world, [leader, member], (heard, hearing)) = (World::new(1), [NodeId(0), NodeId(1)], channel());
//! world.start(leader, |host| {
//!     host.serve(move |_, WhoLeads| async move { Some(Leadership { term: 1, node: leader }) });
//!     host.serve(move |_, beats: Heartbeats| {
//!         beats.pulses.iter().for_each(|dated| heard.send(dated.pulse.node).unwrap());
//!         async { Err(NotServed::Unsure) }
//!     });
//! });
//! world.start(member, |host| {
//!     let log = LogClient::start(host.clone(), vec![leader]);
//!     roundhouse_pulse::start(host, log, vec![leader, member], Default::default(), || None);
//! });
//! world.run_for(Duration::from_secs(1));
//! assert_eq!(hearing.try_recv(), Ok(member));
//! ```

mod clerk;
mod deputy;
mod squad;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_host::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Board, DatedPulse, LogClient, Pulse};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use deputy::{Deputy, Gather, Gathered};
use squad::Squad;

const PULSE_PAUSE: Duration = Duration::from_millis(250);
const GATHER_TIMEOUT: Duration = Duration::from_millis(600);

/// The newest board that a node has heard of, if any.
pub type BoardSender = watch::Sender<Option<Arc<Board>>>;

/// Starts this node's heartbeat, which keeps `board`, the network's addresses and the log's members up to date.
///
/// `founders` are the members to assume until there is a board. `pulse` gives a worker's pulse, or `None` on a node
/// that is no worker.
pub fn start(
    host: Host,
    log: LogClient,
    founders: Vec<NodeId>,
    board: BoardSender,
    pulse: impl Fn() -> Option<Pulse> + Send + 'static,
) {
    let mut boards = board.subscribe();
    let deputy = Deputy::start(host.clone(), log.clone(), board);
    let squad = Arc::new(Mutex::new(Squad::new(host.id(), &founders)));
    tokio::spawn(async move {
        loop {
            if boards.has_changed().is_ok_and(|has_changed| has_changed)
                && let Some(board) = &*boards.borrow_and_update()
            {
                squad.lock().set_members(board.nodes.iter().map(|node| node.id));
            }
            let (board_version, after) = (deputy.board_version(), deputy.beacon());
            let pulse = pulse().unwrap_or_else(|| idle_pulse(&host, board_version));
            for node in squad.lock().deputies(Instant::now()) {
                let call = Gather { dated: DatedPulse { pulse: pulse.clone(), after }, board_version };
                tokio::spawn(beat(host.clone(), deputy.clone(), squad.clone(), node, call));
            }
            // A new leader can give the last one's work only to nodes that it has heard from.
            let _ = timeout(PULSE_PAUSE, log.next_leader()).await;
        }
    });
}

async fn beat(host: Host, own: Arc<Deputy>, squad: Arc<Mutex<Squad>>, deputy: NodeId, call: Gather) {
    let Ok(Gathered { news, beacon, is_in_touch }) = host.call(deputy, &call, GATHER_TIMEOUT).await else {
        return squad.lock().shun(deputy, Instant::now());
    };
    if is_in_touch {
        beacon.into_iter().for_each(|beacon| own.sight(beacon));
    } else {
        squad.lock().doubt(deputy, Instant::now());
    }
    news.into_iter().for_each(|news| own.adopt(news));
}

fn idle_pulse(host: &Host, board_version: u64) -> Pulse {
    Pulse {
        node: host.id(),
        incarnation: host.incarnation(),
        board_version,
        running: Vec::new(),
        keeping: Vec::new(),
        disk_failing: false,
        vitals: host.vitals(),
    }
}
