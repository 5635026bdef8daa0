//! No node's peers, messages or bytes grow faster than the root of the number of nodes, whatever the cluster is doing.
//!
//! Clusters of two sizes live through the same story, and their busiest nodes are compared, chapter by chapter and
//! role by role. `cargo test -p roundhouse-sim --test main scale:: -- --include-ignored --nocapture` prints the counts.

use std::collections::BTreeMap;
use std::time::Duration;

use roundhouse_model::{NodeId, Update, mix};
use roundhouse_plan::{BETWEENNESS, Cluster};
use roundhouse_protocol::Vitals;
use roundhouse_sim::Simulation;

const SECOND: Duration = Duration::from_secs(1);
/// How far growth may pass the root. A small cluster has fewer voters, and spends more of its nodes outside the grid.
const SLACK: f64 = 1.5;

type Chapter = (&'static str, fn(&mut Simulation));

const STORY: [Chapter; 5] = [
    ("rest", |sim| sim.run_for(2 * SECOND)),
    ("batches and checkpoints", write_twice),
    ("an election", lose_the_leader),
    ("no quorum", lose_the_log),
    ("a worker is replaced", lose_a_worker),
];

fn write_twice(sim: &mut Simulation) {
    for load in 0..2 {
        sim.save((0..200).map(|carrier| Update::insert(mix(load), mix(carrier))).collect());
        sim.run_for(2 * SECOND);
    }
}

fn lose_the_leader(sim: &mut Simulation) {
    let leader = sim.await_health().leader.unwrap();
    take_away(sim, &[leader], 2 * SECOND);
}

fn lose_the_log(sim: &mut Simulation) {
    take_away(sim, &sim.machines.log_nodes(), 4 * SECOND);
}

/// Its cell has no other replica, so the cell is given to another node within seconds.
fn lose_a_worker(sim: &mut Simulation) {
    let worker = sim.machines.plan.first_placement(2).measures[&BETWEENNESS].replica_nodes.last().unwrap()[0];
    take_away(sim, &[worker], 5 * SECOND);
}

/// Cuts `nodes` off. A restart would set their counts back to zero.
fn take_away(sim: &mut Simulation, nodes: &[NodeId], duration: Duration) {
    sim.machines.world.partition(nodes, &sim.machines.nodes());
    sim.run_for(duration);
    sim.machines.world.heal();
    sim.run_for(3 * SECOND);
}

/// For each chapter, role and kind of count, the most of any node.
type Counts = BTreeMap<(&'static str, &'static str, &'static str), u64>;

fn vitals(sim: &Simulation) -> Vec<Vitals> {
    sim.machines.nodes().into_iter().map(|node| sim.machines.world.enter(node, |host| host.vitals())).collect()
}

fn count(node_count: u32) -> Counts {
    let cluster = Cluster { checkpoint_every_bytes: Some(1), ..Cluster::of_size(node_count) };
    let (mut sim, mut counts) = (Simulation::start(&cluster, 1), Counts::new());
    sim.await_health();
    for (chapter, live_through) in STORY {
        let before = vitals(&sim);
        live_through(&mut sim);
        for (node, (old, new)) in (0..).map(NodeId).zip(before.into_iter().zip(vitals(&sim))) {
            let roles = sim.machines.plan.roles(node);
            let figures = [
                ("peers", new.peers),
                ("messages", new.messages - old.messages),
                ("bytes out", new.sent_bytes - old.sent_bytes),
                ("bytes in", new.received_bytes - old.received_bytes),
            ];
            for (kind, figure) in figures {
                let most = counts.entry((chapter, roles.names()[0], kind)).or_default();
                *most = figure.max(*most);
            }
        }
    }
    counts
}

fn assert_growth_within_the_root(small_count: u32, large_count: u32) {
    let (small, large) = (count(small_count), count(large_count));
    let growth_max = SLACK * (f64::from(large_count) / f64::from(small_count)).sqrt();
    let mut too_fast = Vec::new();
    for (what, &few) in &small {
        let line = format!("{what:?}: {few} at {small_count} nodes, {} at {large_count}", large[what]);
        println!("{line}");
        too_fast.extend((large[what] as f64 > growth_max * few as f64).then_some(line));
    }
    assert_eq!(too_fast, [""; 0]);
}

#[test]
fn a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576() {
    assert_growth_within_the_root(64, 576);
}

/// Expected to fail: see journal/bugs/wide-grid-gathers-twice.md.
#[test]
#[ignore = "slow"]
#[should_panic = r#"left: ["(\"batches and checkpoints\", \"worker\", \"bytes in\")"#]
fn a_nodes_traffic_grows_within_the_root_from_256_nodes_to_1000() {
    assert_growth_within_the_root(256, 1000);
}
