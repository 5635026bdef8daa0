//! What the cluster still does while one log node is dead.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Content, Simulation, What, When};

const SECOND: Duration = Duration::from_secs(1);
const DEAD: NodeId = NodeId(0);

/// Publishes one more pair, and returns its batch.
fn publish(sim: &mut Simulation, id: u64) -> u64 {
    let receipt = sim.save(vec![Update::insert(id, id)]);
    sim.summary_through(receipt.batch).batch
}

fn stop_all(sim: &mut Simulation) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
}

fn start_all_but(sim: &mut Simulation, dead: NodeId) {
    sim.machines.nodes().into_iter().filter(|&node| node != dead).for_each(|node| sim.machines.start(node));
}

#[test]
fn stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away() {
    for (size, batch_count) in [(4, 3), (9, 300), (16, 3)] {
        let mut sim = Simulation::start(&Cluster { twins: Some(true), ..Cluster::of_size(size) }, 1);
        let batch = (0..batch_count).map(|id| publish(&mut sim, id)).max().unwrap();
        sim.run_for(2 * SECOND);
        stop_all(&mut sim);
        start_all_but(&mut sim, DEAD);
        sim.run_for(30 * SECOND);
        for gateway in [1, 2].map(NodeId) {
            let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(batch)));
            let is_whole = matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if it.len() as u64 == batch_count);
            assert!(is_whole, "{size} nodes: {pairs:?}");
            let plain = sim.ask(gateway, Ask::Read(What::Summary, When::Newest));
            assert!(matches!(plain, Answer::Error(503, _)), "{plain:?}");
        }
        let Answer::Health(health) = sim.ask(NodeId(1), Ask::Status) else { panic!("there is no status") };
        assert!(!health.healthy && health.problems.concat().contains("without a leader or nodes [0]"), "{health:?}");
        sim.machines.start(DEAD);
        publish(&mut sim, batch_count);
        sim.finish().unwrap();
    }
}

#[test]
fn no_stale_read_comes_from_a_log_of_an_earlier_start_of_the_cluster() {
    let [mut earlier, mut sim] = [1, 2].map(|seed| Simulation::start(&Cluster::of_size(3), seed));
    (100..120).for_each(|id| _ = publish(&mut earlier, id));
    publish(&mut sim, 0);
    sim.await_health();
    stop_all(&mut sim);
    sim.machines.world.disk(NodeId(1)).restore(&earlier.machines.world.disk(NodeId(1)).copy());
    start_all_but(&mut sim, DEAD);
    sim.run_for(20 * SECOND);
    let answer = sim.ask(NodeId(1), Ask::Read(What::Summary, When::AtLeast(0)));
    assert!(matches!(answer, Answer::Error(503, _)), "{answer:?}");
    sim.finish().unwrap();
}
