//! Changes of members, made as an operator would: one at a time, and asked for again until they are done.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::NodeId;
use roundhouse_plan::{NodeConfig, Plan};
use roundhouse_protocol::{Admin, AdminError, LogClient, NodeEntry, Progress, Roles};
use roundhouse_sim_machine::Task;

use crate::Machines;

const ASK_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_PAUSE: Duration = Duration::from_millis(300);

/// A change of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A new worker joins. It also holds the log if that has fewer than three nodes.
    AddWorker,
    /// A worker's work is moved, and then its machine is destroyed.
    Drain(NodeId),
    /// A new node takes all the roles of a log node, and then the old machine is destroyed.
    ReplaceLogNode(NodeId),
}

/// A change that is under way.
pub(crate) struct Operation {
    pub(crate) call: Admin,
    asking: Option<Task<Option<Result<Progress, AdminError>>>>,
    ask_at: Duration,
}

impl Operation {
    pub(crate) fn begin(change: Change, machines: &mut Machines) -> Self {
        tracing::info!(ms = machines.world.now().as_millis(), "BEGIN {change:?}");
        let call = match change {
            Change::AddWorker => Admin::Add({
                let zone = machines.plan.cluster().smallest_zone().map(String::from);
                let new = start_new(machines.plan.roles_to_add(), zone, machines);
                set_unstarted(new.id, new.roles.log, machines);
                new
            }),
            Change::Drain(node) => Admin::Drain(node),
            Change::ReplaceLogNode(old) => {
                let NodeEntry { roles, zone, .. } = machines.plan.entry(old).expect("it is a member");
                Admin::ReplaceLogNode { old, new: start_new(roles, zone, machines) }
            }
        };
        Self::of(call)
    }

    pub(crate) fn of(call: Admin) -> Self {
        Self { call, asking: None, ask_at: Duration::ZERO }
    }

    pub(crate) fn succeed(lost: NodeId, machines: &mut Machines) -> Self {
        let NodeEntry { roles, zone, .. } = machines.plan.entry(lost).expect("it is a member");
        Self::of(Admin::Add(start_new(roles, zone, machines)))
    }

    /// Says whether it is over. Panics if it is refused for a reason that does not hold.
    pub(crate) fn poll(&mut self, machines: &mut Machines) -> bool {
        if let Admin::Add(new) = &self.call
            && machines.plan.cluster().node(new.id).is_some_and(|node| node.unstarted)
        {
            if !machines.world.is_up(new.id) {
                return false;
            }
            set_unstarted(new.id, false, machines);
        }
        let now = machines.world.now();
        match self.asking.as_mut().map_or(Some(None), Task::poll).map(Option::flatten) {
            Some(Some(Ok(Progress::Done))) => {
                tracing::info!(ms = now.as_millis(), "END {:?}", self.call);
                if let Admin::Drain(old) | Admin::ReplaceLogNode { old, .. } = self.call {
                    machines.destroy(old);
                }
                return true;
            }
            Some(Some(Err(AdminError::TooFewWorkers(_)))) => return true,
            Some(Some(Err(error))) => panic!("{:?} is refused: {error}", self.call),
            Some(_) if now >= self.ask_at => (self.asking, self.ask_at) = (self.ask(machines), now + ASK_PAUSE),
            Some(_) => self.asking = None,
            None => {}
        }
        false
    }

    fn ask(&self, machines: &Machines) -> Option<Task<Option<Result<Progress, AdminError>>>> {
        let from = machines.gateways().into_iter().rfind(|&node| machines.world.is_up(node))?;
        let (call, log_nodes) = (self.call.clone(), machines.log_nodes());
        let ask = |host| async move { LogClient::start(host, log_nodes).ask(&call, ASK_TIMEOUT).await.ok() };
        Some(machines.world.spawn(from, ask))
    }
}

/// Adds a node to the configuration, and starts it.
fn start_new(roles: Roles, zone: Option<String>, machines: &mut Machines) -> NodeEntry {
    let mut cluster = machines.plan.cluster().clone();
    let id = NodeId(cluster.nodes.len() as u32);
    cluster.nodes.push(NodeConfig {
        roles: Some(roles),
        zone,
        joined: true,
        ..NodeConfig::new(id, format!("node{id}:7300"))
    });
    machines.plan = Arc::new(Plan::new(&cluster).expect("the configuration is still sound"));
    machines.start(id);
    machines.plan.entry(id).expect("it has just been added")
}

fn set_unstarted(id: NodeId, is_unstarted: bool, machines: &mut Machines) {
    let mut cluster = machines.plan.cluster().clone();
    cluster.nodes[id.index()].unstarted = is_unstarted;
    machines.plan = Arc::new(Plan::new(&cluster).expect("the configuration is still sound"));
}
