//! Changes of members that meet each other, or a lent vote.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::{Cluster, NodeConfig, Plan};
use roundhouse_protocol::{Admin, AdminError, GetPlacement, GetStatus, LogClient, Progress, Status};
use roundhouse_sim::{Change, Simulation};
use roundhouse_sim_machine::Trouble;

use crate::dead_log_node::{publish, start_all_but, stop_all, with_a_lent_vote};

const SECOND: Duration = Duration::from_secs(1);
const ASKER: NodeId = NodeId(2);

fn ask(sim: &mut Simulation, call: &Admin) -> Option<Result<Progress, AdminError>> {
    let (call, nodes) = (call.clone(), sim.machines.log_nodes());
    sim.machines.world.run(ASKER, |host| async move { LogClient::start(host, nodes).ask(&call, 5 * SECOND).await.ok() })
}

pub fn status(sim: &mut Simulation) -> Status {
    let nodes = sim.machines.log_nodes();
    sim.machines
        .world
        .run(ASKER, |host| async move { LogClient::start(host, nodes).ask(&GetStatus, 20 * SECOND).await.unwrap() })
}

/// Lists a node on `machine` that is to replace `old`, and does not start it.
fn replacement(sim: &mut Simulation, old: u32, machine: &str) -> Admin {
    let (mut cluster, old) = (sim.machines.plan.cluster().clone(), NodeId(old));
    let (id, roles) = (NodeId(cluster.nodes.len() as u32), Some(sim.machines.plan.roles(old)));
    cluster.nodes.push(NodeConfig { roles, joined: true, ..NodeConfig::new(id, format!("{machine}:7301")) });
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
    Admin::ReplaceLogNode { old, new: sim.machines.plan.entry(id).unwrap() }
}

pub fn started(cluster: &Cluster) -> Simulation {
    let mut sim = Simulation::start(cluster, 1);
    publish(&mut sim, 0);
    sim.await_health();
    sim
}

fn problems_a_minute_after_losing(sim: &mut Simulation, node: u32) -> String {
    sim.machines.world.cut_power(NodeId(node));
    sim.run_for(60 * SECOND);
    status(sim).problems.concat()
}

#[test]
fn a_replacement_is_not_done_while_the_old_node_is_a_worker() {
    let mut sim = started(&Cluster::of_size(3));
    let call = replacement(&mut sim, 0, "new");
    sim.machines.start(NodeId(3));
    assert!(matches!(ask(&mut sim, &call), Some(Ok(Progress::Moving(_)))));
    // This is how a drain is called off.
    let mut old = sim.machines.plan.entry(NodeId(0)).unwrap();
    (old.roles.log, old.roles.gateway) = (false, false);
    assert_eq!(ask(&mut sim, &Admin::Add(old)), Some(Ok(Progress::Done)));
    assert!(matches!(ask(&mut sim, &call), Some(Ok(Progress::Moving(_)))));
    sim.resume(call);
    sim.finish().unwrap();
}

#[test]
fn a_drain_does_not_count_on_both_nodes_of_a_replacement() {
    let mut sim = started(&Cluster::of_size(3));
    let call = replacement(&mut sim, 0, "new");
    assert_eq!(ask(&mut sim, &call), None);
    assert_eq!(ask(&mut sim, &Admin::Drain(NodeId(1))), Some(Err(AdminError::TooFewWorkers(3))));
}

#[test]
fn a_node_that_no_running_nodes_file_makes_a_standby_takes_a_vote_and_hands_it_back() {
    for (size, change, standby) in [(3, Change::AddWorker, 3), (5, Change::Drain(NodeId(3)), 4)] {
        let mut sim = started(&Cluster::of_size(size));
        sim.make(change);
        let problems = problems_a_minute_after_losing(&mut sim, 0);
        assert!(problems.contains(&format!("node {standby} holds the log")), "{problems}");
        stop_all(&mut sim);
        start_all_but(&mut sim, NodeId(0));
        publish(&mut sim, 1);
        sim.machines.start(NodeId(0));
        sim.await_health();
        stop_all(&mut sim);
        start_all_but(&mut sim, NodeId(standby));
        publish(&mut sim, 2);
        sim.finish().unwrap();
    }
}

#[test]
fn no_vote_is_lent_to_the_machine_of_a_later_log_node() {
    let mut sim = started(&Cluster::of_size(5));
    let call = replacement(&mut sim, 0, "node3");
    sim.machines.start(NodeId(5));
    sim.resume(call);
    sim.run_for(20 * SECOND);
    let problems = problems_a_minute_after_losing(&mut sim, 1);
    assert!(problems.contains("node 4 holds the log"), "{problems}");
}

#[test]
fn no_new_log_node_votes_beside_a_standby_that_has_anothers_vote() {
    let (mut sim, standby) = with_a_lent_vote(&Cluster::of_size(5));
    let call = replacement(&mut sim, 1, "node3");
    sim.machines.start(NodeId(5));
    assert_eq!(ask(&mut sim, &call), Some(Err(AdminError::Votes(standby))));
}

#[test]
fn an_unfinished_replacement_is_named_and_holds_up_no_vote() {
    for replaced in [0, 1] {
        let mut sim = started(&Cluster::of_size(4));
        let call = replacement(&mut sim, replaced, "new");
        assert_eq!(ask(&mut sim, &call), None);
        assert!(problems_a_minute_after_losing(&mut sim, 0).contains("node 3 holds the log"));
        [4, 0].into_iter().for_each(|node| sim.machines.start(NodeId(node)));
        sim.await_health();
        assert!(status(&mut sim).warnings.concat().contains("log node 4 has no vote"));
        sim.resume(call);
        sim.finish().unwrap();
    }
}

#[test]
fn a_lone_node_that_has_grown_has_the_replicas_that_it_was_started_with() {
    let mut sim = started(&Cluster { replicas: Some(2), ..Cluster::of_size(1) });
    (0..3).for_each(|_| sim.make(Change::AddWorker));
    sim.run_for(120 * SECOND);
    let nodes = sim.machines.log_nodes();
    let placement = sim
        .machines
        .world
        .run(ASKER, |host| async move { LogClient::start(host, nodes).ask(&GetPlacement, SECOND).await.unwrap() });
    let compat = placement.measures.values().rfind(|part| part.graph.name == "compat").unwrap();
    assert!(compat.replica_nodes.iter().all(|nodes| nodes.len() == 2), "{compat:?}");
    sim.finish().unwrap();
}

#[test]
fn a_standby_that_cannot_write_is_given_up_once_the_log_node_is_back() {
    let mut sim = started(&Cluster::of_size(4));
    sim.machines.world.disk(NodeId(3)).set_trouble(Some(Trouble::Full));
    // Until it has lost its vote, it is the one voter that the log can do without.
    publish(&mut sim, 1);
    sim.run_for(12 * SECOND);
    problems_a_minute_after_losing(&mut sim, 0);
    sim.machines.start(NodeId(0));
    sim.run_for(15 * SECOND);
    let problems = status(&mut sim).problems.concat();
    assert!(!problems.contains("in place of"), "{problems}");
}

pub fn get(sim: &mut Simulation, node: u32, path: &str) -> (u16, String) {
    let mut task = sim.machines.send_plain(NodeId(node), Method::GET, path, String::new()).unwrap();
    let reply = std::iter::repeat_with(|| sim.step()).find_map(|()| task.poll());
    reply.flatten().flatten().map(|(status, _, body)| (status, body)).unwrap()
}

#[test]
fn a_replaced_node_that_runs_on_stays_ready_and_the_others_list_its_successors_address() {
    let mut sim = started(&Cluster::of_size(3));
    assert_eq!(get(&mut sim, 0, "/readyz").0, 200);
    let call = replacement(&mut sim, 0, "new");
    sim.machines.start(NodeId(3));
    while ask(&mut sim, &call) != Some(Ok(Progress::Done)) {
        sim.run_for(SECOND);
    }
    sim.run_for(5 * SECOND);
    assert_eq!([0, 1, 3].map(|node| get(&mut sim, node, "/readyz").0), [200; 3]);
    assert_eq!(get(&mut sim, 0, "/v1/graphs/compat/matching").0, 200, "it is ready, but does not serve");
    let address = sim.machines.plan.cluster().nodes[3].http_address();
    assert!(get(&mut sim, 1, "/v1/nodes").1.contains(&address));
}
