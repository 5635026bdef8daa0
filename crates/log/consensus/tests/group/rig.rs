//! A group under test. Whenever it runs it checks that all nodes, and all answers, tell one history.

use std::collections::BTreeMap;
use std::time::Duration;

use roundhouse_consensus::{Failure, Log, Settings, Status};
use roundhouse_model::{Generation, NodeId};
use roundhouse_sim_machine::{DiskCopy, Task, World};

use super::tally::{Command, Tally};

pub const A: NodeId = NodeId(0);
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Group {
    pub world: World,
    pub first_voters: Vec<NodeId>,
    pub generation: Generation,
    logs: BTreeMap<NodeId, Log<Tally>>,
    /// Every state that was seen, by how many commands it holds.
    history: BTreeMap<u64, Tally>,
    /// The most commands that a client has been told of.
    pub acknowledged: u64,
    next_value: u64,
}

impl Group {
    pub fn start(seed: u64, size: u32) -> Self {
        let (world, first_voters) = (World::new(seed), (0..size).map(NodeId).collect());
        let (generation, logs, history) = Default::default();
        let mut group = Self { world, first_voters, generation, logs, history, acknowledged: 0, next_value: 0 };
        (0..size).for_each(|node| group.boot(NodeId(node)));
        group
    }

    pub fn boot(&mut self, node: NodeId) {
        let settings = Settings {
            first_voters: self.first_voters.clone(),
            later_nodes: Vec::new(),
            listing: Default::default(),
            generation: self.generation.clone(),
            buffer_bytes: 2 << 20,
        };
        let log = self.world.start(node, |host| Log::start(host, settings, Tally::default()));
        self.logs.insert(node, log);
    }

    pub fn reboot(&mut self, node: NodeId) {
        self.world.cut_power(node);
        self.boot(node);
    }

    /// Cuts a node's power, and starts it on `disk`.
    pub fn reboot_on(&mut self, node: NodeId, disk: &DiskCopy) {
        self.world.cut_power(node);
        self.world.disk(node).restore(disk);
        self.boot(node);
    }

    pub fn log(&self, node: NodeId) -> Log<Tally> {
        self.logs[&node].clone()
    }

    pub fn status(&self, node: NodeId) -> Status {
        self.logs[&node].status().borrow().clone()
    }

    pub fn up(&self) -> Vec<NodeId> {
        self.logs.keys().copied().filter(|&node| self.world.is_up(node)).collect()
    }

    pub fn others(&self, node: NodeId) -> Vec<NodeId> {
        self.logs.keys().copied().filter(|&other| other != node).collect()
    }

    /// The node that leads in the newest term.
    pub fn leader(&self) -> Option<NodeId> {
        let leading = self.up().into_iter().filter(|&node| self.status(node).is_leading);
        leading.max_by_key(|&node| self.status(node).term)
    }

    pub fn run_until<T>(&mut self, timeout: Duration, mut found: impl FnMut(&mut Self) -> Option<T>) -> Option<T> {
        let deadline = self.world.now() + timeout;
        loop {
            for node in self.up() {
                self.witness(self.logs[&node].read(Tally::clone));
            }
            let found = found(self);
            if found.is_some() || self.world.now() >= deadline {
                return found;
            }
            self.world.step();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| None::<()>);
    }

    pub fn wait_for_leader(&mut self) -> NodeId {
        self.run_until(30 * SECOND, |group| group.leader()).expect("no leader was elected")
    }

    /// Waits until every voter has recovered and has all that was acknowledged, and returns the leader.
    pub fn wait_for_health(&mut self) -> NodeId {
        let healthy = self.run_until(60 * SECOND, |group| {
            let status = group.status(group.leader()?);
            let is_current = |&node: &NodeId| {
                group.status(node).is_caught_up && group.logs[&node].read(|tally| tally.count) >= group.acknowledged
            };
            status.leader.filter(|_| status.lagging.is_empty() && status.voters.iter().all(is_current))
        });
        healthy
            .unwrap_or_else(|| panic!("not healthy: {:?}", Vec::from_iter(self.up().iter().map(|&n| self.status(n)))))
    }

    /// A command like no other.
    pub fn command(&mut self, padding_bytes: usize) -> Command {
        self.next_value += 1;
        Command::Add(self.next_value, vec![self.next_value as u8; padding_bytes].into())
    }

    pub fn spawn_proposal(&self, node: NodeId, command: Command) -> Task<Result<Tally, Failure>> {
        let log = self.log(node);
        self.world.spawn(node, |_| async move { log.propose(command).await })
    }

    pub fn propose(&mut self, node: NodeId, command: Command) -> Result<Tally, Failure> {
        let mut task = self.spawn_proposal(node, command);
        let answer = self.run_until(60 * SECOND, |_| task.poll()).flatten().expect("the proposal got no answer");
        answer.inspect(|answer| self.acknowledge(answer.clone()))
    }

    /// Has the leader save `count` commands, one after another.
    pub fn write(&mut self, count: usize, padding_bytes: usize) {
        let leader = self.wait_for_leader();
        for _ in 0..count {
            let command = self.command(padding_bytes);
            self.propose(leader, command).expect("the leader saves the command");
        }
    }

    pub fn checkpoint(&mut self) -> Tally {
        let leader = self.wait_for_leader();
        self.propose(leader, Command::Checkpoint).expect("the leader saves the command")
    }

    pub fn acknowledge(&mut self, answer: Tally) {
        self.acknowledged = self.acknowledged.max(answer.count);
        self.witness(answer);
    }

    /// Shows that nothing acknowledged was lost: one more command must come after all of it.
    pub fn assert_nothing_lost(&mut self) {
        let (leader, acknowledged, command) = (self.wait_for_health(), self.acknowledged, self.command(0));
        assert!(self.propose(leader, command).unwrap().count > acknowledged, "acknowledged commands were lost");
    }

    fn witness(&mut self, state: Tally) {
        assert_eq!(*self.history.entry(state.count).or_insert(state.clone()), state, "there are two histories");
    }
}
