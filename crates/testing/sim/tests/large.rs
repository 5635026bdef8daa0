//! Stories that need a cluster large enough to have aggregators. Each ends with a check of every promise.

use std::time::Duration;

use roundhouse_model::{Update, mix};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Simulation};
use roundhouse_sim_machine::Weather;

const SECOND: Duration = Duration::from_secs(1);

fn write(sim: &mut Simulation, load: u64) {
    let receipt = sim.save((0..200).map(|carrier| Update::insert(mix(load), mix(carrier))).collect());
    sim.summary_through(receipt.batch);
}

/// A heartbeat must reach the leader within 1.8 s of the beacon that it quotes, and that is four trips.
#[test]
fn a_cluster_stays_healthy_when_its_workers_are_150_ms_away() {
    let mut sim = Simulation::start(&Cluster::of_size(64), 1);
    sim.await_health();
    let workers = sim.machines.nodes().into_iter().filter(|&node| sim.machines.plan.roles(node).worker);
    workers.collect::<Vec<_>>().into_iter().for_each(|node| sim.machines.world.set_distance(node, 150));
    sim.machines.world.set_weather(Weather { delay_ms: 0..=30, ..Weather::CALM });
    let calm_count = sim.record().exchanges.len();
    (0..8).for_each(|load| write(&mut sim, load));
    for exchange in &sim.record().exchanges[calm_count..] {
        assert!(!matches!(&exchange.answer, Answer::Health(health) if !health.healthy), "{exchange:?}");
    }
    sim.finish().unwrap();
}

#[test]
fn nodes_start_in_any_order_over_half_a_minute() {
    let mut sim = Simulation::start(&Cluster::of_size(128), 1);
    let mut nodes = sim.machines.nodes();
    nodes.iter().for_each(|&node| sim.machines.world.cut_power(node));
    fastrand::Rng::with_seed(1).shuffle(&mut nodes);
    for node in nodes {
        sim.machines.start(node);
        sim.run_for(SECOND / 4);
    }
    let all_up_at = sim.machines.world.now();
    write(&mut sim, 0);
    sim.await_health();
    assert!(sim.machines.world.now() < all_up_at + 10 * SECOND);
    sim.finish().unwrap();
}
