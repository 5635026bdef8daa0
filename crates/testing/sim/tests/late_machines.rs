//! A change of the log's nodes waits for its new machine. Much can happen meanwhile.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::{Cluster, NodeConfig, Plan};
use roundhouse_protocol::{Admin, AdminError, LogClient, Progress};
use roundhouse_sim::{Change, Simulation};

const A_WHILE: Duration = Duration::from_secs(20);

fn start(size: u32, seed: u64) -> Simulation {
    let mut sim = Simulation::start(&Cluster::of_size(size), seed);
    sim.save(vec![Update::insert(1, 1)]);
    sim.await_health();
    sim
}

/// Begins `change`, whose new node does not come up.
fn begin_without_machine(sim: &mut Simulation, change: Change) -> NodeId {
    sim.begin(change);
    let new = sim.machines.nodes().pop().unwrap();
    sim.step();
    sim.machines.world.cut_power(new);
    sim.run_for(A_WHILE);
    new
}

fn call_off(sim: &mut Simulation, new: NodeId) {
    sim.resume(Admin::Withdraw(sim.machines.plan.entry(new).unwrap()));
    sim.run_for(A_WHILE);
}

fn answer(sim: &mut Simulation, call: Admin) -> Option<Result<Progress, AdminError>> {
    let (from, log_nodes) = (sim.machines.nodes()[0], sim.machines.log_nodes());
    let ask = |host| async move { LogClient::start(host, log_nodes).ask(&call, A_WHILE).await.ok() };
    let mut asking = sim.machines.world.spawn(from, ask);
    sim.run_for(2 * A_WHILE);
    asking.poll().flatten().flatten()
}

fn start_late_and_destroy(sim: &mut Simulation, node: NodeId) {
    sim.machines.start(node);
    sim.run_for(A_WHILE);
    sim.machines.destroy(node);
}

/// Fails if the log counts on any node that is gone.
fn assert_whole_after_a_restart(mut sim: Simulation) {
    sim.machines.mark_left();
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.start_all();
    let receipt = sim.save(vec![Update::insert(2, 2)]);
    assert_eq!(sim.summary_through(receipt.batch).edges, 2);
    sim.await_health();
}

#[test]
fn a_node_whose_joining_was_called_off_gets_no_vote() {
    let replace = Change::ReplaceLogNode(NodeId(0));
    for (size, change) in [(3, replace), (1, replace), (1, Change::AddWorker)] {
        let mut sim = start(size, 1);
        let new = begin_without_machine(&mut sim, change);
        sim.interrupt();
        call_off(&mut sim, new);
        start_late_and_destroy(&mut sim, new);
        assert_whole_after_a_restart(sim);
    }
}

#[test]
fn a_node_whose_place_another_has_taken_gets_no_vote() {
    let mut sim = start(3, 1);
    let follower = NodeId((sim.await_health().leader.unwrap().0 + 1) % 3);
    let new = begin_without_machine(&mut sim, Change::ReplaceLogNode(follower));
    sim.interrupt();
    sim.make(Change::ReplaceLogNode(follower));
    start_late_and_destroy(&mut sim, new);
    call_off(&mut sim, new);
    assert_whole_after_a_restart(sim);
}

/// Its command had been stopped, and asks again.
#[test]
fn a_change_that_was_called_off_is_refused_from_then_on() {
    let mut sim = start(3, 1);
    let new = begin_without_machine(&mut sim, Change::ReplaceLogNode(NodeId(0)));
    let call = sim.interrupt();
    call_off(&mut sim, new);
    sim.machines.start(new);
    assert_eq!(answer(&mut sim, call), Some(Err(AdminError::CalledOff(new))));
}

#[test]
fn adding_a_worker_is_refused_once_it_was_called_off() {
    let mut sim = start(3, 1);
    sim.begin(Change::AddWorker);
    let (call, new) = (sim.interrupt(), NodeId(3));
    call_off(&mut sim, new);
    assert_eq!(answer(&mut sim, call), Some(Err(AdminError::CalledOff(new))));
}

#[test]
fn a_change_that_a_rival_has_made_is_refused_from_then_on() {
    let mut sim = start(3, 1);
    let follower = NodeId((sim.await_health().leader.unwrap().0 + 1) % 3);
    begin_without_machine(&mut sim, Change::ReplaceLogNode(follower));
    let call = sim.interrupt();
    sim.make(Change::ReplaceLogNode(follower));
    assert_eq!(answer(&mut sim, call), Some(Err(AdminError::NotLogNode(follower))));
}

#[test]
fn two_replacements_that_overlap_are_both_made() {
    for seed in 0..8 {
        let mut sim = start(3, seed);
        begin_without_machine(&mut sim, Change::ReplaceLogNode(NodeId(seed as u32 % 3)));
        let first = sim.interrupt();
        sim.resume(first);
        begin_without_machine(&mut sim, Change::ReplaceLogNode(NodeId((seed as u32 + 1) % 3)));
        sim.machines.start_all();
        sim.run_for(3 * A_WHILE);
        assert!(!sim.is_operating());
        assert_whole_after_a_restart(sim);
    }
}

#[test]
fn two_additions_that_wait_for_the_last_place_do_not_both_get_it() {
    let mut sim = start(1, 1);
    sim.make(Change::AddWorker);
    let third = begin_without_machine(&mut sim, Change::AddWorker);
    let first_call = sim.interrupt();
    let (mut cluster, fourth) = (sim.machines.plan.cluster().clone(), NodeId(3));
    cluster.nodes.push(NodeConfig { id: fourth, address: "node3:7300".into(), ..cluster.nodes[third.index()].clone() });
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
    let second_call = Admin::Add(sim.machines.plan.entry(fourth).unwrap());
    assert_eq!(answer(&mut sim, second_call.clone()), None);
    sim.machines.start_all();
    sim.run_for(A_WHILE);
    let answers = [first_call, second_call].map(|call| answer(&mut sim, call));
    assert!(
        answers.contains(&Some(Err(AdminError::Roles))) && answers.contains(&Some(Ok(Progress::Done))),
        "{answers:?}"
    );
}
