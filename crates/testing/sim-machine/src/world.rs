//! The machines, the network between them, and the one true clock.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_environment::Host;
use roundhouse_model::{FormatVersion, NodeId};

use crate::network::{Network, Packet};
use crate::process::Process;
use crate::{SimDisk, Task, Weather, panics};

/// With no frame due, time moves in steps this long. A frame sent during one just arrives a little later.
const IDLE_STEP_MS: u64 = 5;
/// [`World::run`] takes work that lasts longer than this to be stuck.
const RUN_MAX: Duration = Duration::from_secs(600);

/// Any number of nodes, which run only inside [`World::step`]. A panic in any of their tasks is a panic of the step.
pub struct World {
    /// The newest format that nodes which start from now on say they know.
    pub newest_format: FormatVersion,
    /// How far ahead of the true time their calendar clocks begin.
    pub starting_clock_error_ms: i64,
    rng: Rng,
    now_ms: u64,
    network: Network,
    processes: BTreeMap<NodeId, Process>,
    disks: BTreeMap<NodeId, SimDisk>,
    /// The machines whose processes go by another's id.
    aliases: BTreeMap<NodeId, NodeId>,
    /// Where one machine's frames for an id go, if not to the machine of that id.
    routes: BTreeMap<(NodeId, NodeId), NodeId>,
}

impl World {
    /// The true time at which every world begins, in milliseconds since 1970.
    pub const EPOCH_MS: u64 = 1_800_000_000_000;

    /// A world with no nodes yet. The same seed and the same calls give the same history.
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(roundhouse_model::mix(seed));
        Self {
            newest_format: FormatVersion::NEWEST,
            starting_clock_error_ms: 0,
            network: Network::new(rng.fork()),
            rng,
            now_ms: 0,
            processes: BTreeMap::new(),
            disks: BTreeMap::new(),
            aliases: BTreeMap::new(),
            routes: BTreeMap::new(),
        }
    }

    /// Starts a node that is down, on whatever its disk holds. `boot` runs inside the node, and may spawn tasks.
    pub fn start<T>(&mut self, node: NodeId, boot: impl FnOnce(Host) -> T) -> T {
        assert!(!self.is_up(node), "node {node} is already up");
        let shown_ms = (Self::EPOCH_MS + self.now_ms).saturating_add_signed(self.starting_clock_error_ms);
        let id = self.aliases.get(&node).copied().unwrap_or(node);
        let process = Process::new(id, &self.disk(node), self.rng.u64(..), shown_ms, self.newest_format);
        self.processes.insert(node, process);
        self.enter(node, boot)
    }

    /// Has the processes of `machine` go by the id of `node`, which can so run twice. All else here calls it `machine`.
    pub fn set_alias(&mut self, machine: NodeId, node: NodeId) {
        self.aliases.insert(machine, node);
    }

    /// Connects `peer` to the process on `machine`, in place of any other that goes by the same id.
    pub fn connect(&mut self, peer: NodeId, machine: NodeId) {
        self.routes.insert((peer, self.aliases.get(&machine).copied().unwrap_or(machine)), machine);
    }

    /// Whether a node has been started and has not ended since. A paused node is up.
    pub fn is_up(&self, node: NodeId) -> bool {
        self.processes.contains_key(&node)
    }

    /// A node's disk, which outlives its processes.
    pub fn disk(&mut self, node: NodeId) -> SimDisk {
        self.disks.entry(node).or_insert_with(|| SimDisk::new(self.rng.u64(..))).clone()
    }

    /// Ends a node's process, if it is up. Its peers are told, and unsynced writes stay, still unsynced.
    pub fn kill(&mut self, node: NodeId) {
        if self.end(node) {
            for &to in self.processes.keys() {
                self.network.send(self.now_ms, Packet { from: node, to, frame: None });
            }
        }
    }

    /// Ends a node's process without a word, and drops an arbitrary part of what it had not synced.
    pub fn cut_power(&mut self, node: NodeId) {
        self.end(node);
        self.disk(node).lose_power();
    }

    /// Freezes or wakes a node, if it is up. Frames wait for it, and its clock jumps when it wakes.
    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        self.processes.entry(node).and_modify(|process| process.is_paused = is_paused);
    }

    /// Lets a node run for only one part in `parts` of every 400 ms, as a CPU quota does, for the rest of this life.
    pub fn set_throttle(&mut self, node: NodeId, parts: u64) {
        self.processes.entry(node).and_modify(|process| process.throttle = parts);
    }

    /// Has a node's clock run `rate` times as fast as it should, for the rest of this life.
    pub fn set_clock_rate(&mut self, node: NodeId, rate: u32) {
        self.processes.entry(node).and_modify(|process| process.clock_rate = rate);
    }

    /// Sets a node's calendar clock to `error_ms` ahead of the true time, for the rest of this life.
    pub fn set_clock_error(&mut self, node: NodeId, error_ms: i64) {
        let shown_ms = (Self::EPOCH_MS + self.now_ms).saturating_add_signed(error_ms);
        self.processes.entry(node).and_modify(|process| process.wall_clock_ms.store(shown_ms, Ordering::Relaxed));
    }

    /// How far ahead of the true time each node's calendar clock is.
    pub fn clock_errors_ms(&self) -> impl Iterator<Item = i64> {
        let shown_ms = self.processes.values().map(|process| process.wall_clock_ms.load(Ordering::Relaxed));
        shown_ms.map(|shown_ms| shown_ms.wrapping_sub(Self::EPOCH_MS + self.now_ms) as i64)
    }

    /// Has each of a node's syncs and computations take up to about twice `ms`, for the rest of this life. It starts at 1.
    pub fn set_slowness(&mut self, node: NodeId, ms: u64) {
        self.processes.entry(node).and_modify(|process| process.work_ms_max.store(ms.max(1), Ordering::Relaxed));
    }

    /// Loses all frames from any of `from` to any of `to`, but not those that go the other way.
    pub fn cut(&mut self, from: &[NodeId], to: &[NodeId]) {
        self.network.cuts.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    /// Loses all frames between two sets of nodes.
    pub fn partition(&mut self, some: &[NodeId], others: &[NodeId]) {
        self.cut(some, others);
        self.cut(others, some);
    }

    /// Loses every frame that is on its way now.
    pub fn lose_frames_in_flight(&mut self) {
        self.network.lose_all();
    }

    /// Ends all cuts and partitions.
    pub fn heal(&mut self) {
        self.network.cuts.clear();
    }

    /// Whether there are other nodes, and everything that `node` sends to them is lost.
    pub fn is_muted(&self, node: NodeId) -> bool {
        let is_unreachable = |&other: &NodeId| other == node || self.network.cuts.contains(&(node, other));
        self.disks.len() > 1 && self.disks.keys().all(is_unreachable)
    }

    /// Sets the delay and the loss of the frames sent from now on.
    pub fn set_weather(&mut self, weather: Weather) {
        self.network.weather = weather;
    }

    /// Adds `ms` to the delay of all frames from `node` and to it. Between two such nodes, the larger is added.
    pub fn set_distance(&mut self, node: NodeId, ms: u64) {
        self.network.distances_ms.insert(node, ms);
    }

    /// Loses this `share` of the frames between two nodes. Neither takes itself for lossy, as its other links are sound.
    pub fn set_link_loss(&mut self, one: NodeId, other: NodeId, share: f64) {
        self.network.link_losses.insert((one.min(other), one.max(other)), share);
    }

    /// Loses this `share` of the frames that a node sends and receives.
    pub fn set_loss(&mut self, node: NodeId, share: f64) {
        self.network.losses.insert(node, share);
        if let Some(process) = self.processes.get(&node) {
            process.outbox.is_lossy.store(share > 0.0, Ordering::Relaxed);
        }
    }

    /// The true time since the world began.
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    /// A hash of every frame so far, with its time. Two runs that agree on it did the same.
    pub fn trace(&self) -> u64 {
        self.network.trace
    }

    /// How many frames have been sent.
    pub fn sent_count(&self) -> u64 {
        self.network.sent_count
    }

    /// Calls `action` inside a node that is up, at once.
    pub fn enter<T>(&self, node: NodeId, action: impl FnOnce(Host) -> T) -> T {
        let process = &self.processes[&node];
        let _context = process.runtime.enter();
        action(process.host.clone())
    }

    /// Starts `work` on a node that is up.
    pub fn spawn<F>(&self, node: NodeId, work: impl FnOnce(Host) -> F) -> Task<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.processes[&node].spawn(self.enter(node, work))
    }

    /// Runs the world until `work` is done on a node. Panics if the node ends first, or after ten simulated minutes.
    pub fn run<F>(&mut self, node: NodeId, work: impl FnOnce(Host) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut task = self.spawn(node, work);
        self.run_until(RUN_MAX, |_| task.poll()).expect("the work is stuck").expect("the node ended during the work")
    }

    /// Runs the world for at least `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| None::<()>);
    }

    /// Runs the world until `found` gives something, or `timeout` has passed.
    pub fn run_until<T>(&mut self, timeout: Duration, mut found: impl FnMut(&mut Self) -> Option<T>) -> Option<T> {
        let deadline = self.now() + timeout;
        loop {
            let found = found(self);
            if found.is_some() || self.now() >= deadline {
                return found;
            }
            self.step();
        }
    }

    /// Delivers the frames that are due, and runs every node for one to five milliseconds.
    pub fn step(&mut self) {
        let until_arrival_ms = self.network.next_arrival_ms().map(|arrival_ms| arrival_ms.saturating_sub(self.now_ms));
        let step_ms = until_arrival_ms.unwrap_or(IDLE_STEP_MS).clamp(1, IDLE_STEP_MS);
        while let Some(packet) = self.network.take_arrived(self.now_ms) {
            match self.processes.get_mut(&packet.to) {
                Some(process) => {
                    let from = self.aliases.get(&packet.from).copied().unwrap_or(packet.from);
                    process.inbox.push(Packet { from, ..packet });
                }
                None if packet.frame.is_none() => {}
                None => self.network.send(self.now_ms + 1, Packet { from: packet.to, to: packet.from, frame: None }),
            }
        }
        self.now_ms += step_ms;
        let mut dark = Vec::new();
        for (&from, process) in &mut self.processes {
            let _span = tracing::info_span!("node", id = from.0, ms = self.now_ms).entered();
            panics::insist_on_none(|| process.advance(Duration::from_millis(step_ms), self.now_ms));
            for (to, frame) in process.outbox.frames.lock().drain(..) {
                let to = self.routes.get(&(from, to)).copied().unwrap_or(to);
                self.network.send(self.now_ms, Packet { from, to, frame: Some(frame) });
            }
            dark.extend(self.disks[&from].is_dark().then_some(from));
        }
        dark.into_iter().for_each(|node| self.cut_power(node));
    }

    /// Says whether the node was up.
    fn end(&mut self, node: NodeId) -> bool {
        self.disk(node).unmount();
        self.processes.remove(&node).is_some()
    }
}
