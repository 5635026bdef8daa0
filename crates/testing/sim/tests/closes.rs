//! Closing batches as fast as one can does not keep updates from their results.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation, What, When};

/// Both graphs get an update, and then nothing but closes until both are published. That is done again and again.
#[test]
fn a_flood_of_closes_starves_neither_graph() {
    for manual_batches in [false, true] {
        let mut sim = Simulation::start(&Cluster { manual_batches, ..Cluster::of_size(1) }, 1);
        sim.await_health();
        sim.hold_batch_open();
        while sim.machines.world.now() < Duration::from_secs(75) {
            let (began, id) = (sim.machines.world.now(), sim.machines.world.now().as_millis() as u64 % 7);
            let pair = sim.save(vec![Update::insert(id, id)]);
            let write = sim.draft_routes(vec![Update::insert(id, id + 1)]);
            let route = sim.resend(write);
            for read in [Ask::Read(What::Summary, When::AtLeast(pair.batch)), Ask::Top(When::AtLeast(route.batch))] {
                loop {
                    sim.ask_all_at_once(NodeId(0), &[Ask::CloseBatch; 8]);
                    sim.ask(NodeId(0), Ask::CloseBatch);
                    let is_shown = matches!(sim.ask(NodeId(0), read), Answer::Result(..) | Answer::Top(_));
                    let waited = sim.machines.world.now() - began;
                    assert!(waited < Duration::from_secs(10), "{read:?} has waited {waited:?}");
                    if is_shown {
                        break;
                    }
                }
            }
        }
        sim.finish().unwrap();
    }
}

/// The simulated cells are quick, so it takes a slow network and a queue of empty batches to make an update wait.
#[test]
fn the_cluster_is_not_healthy_while_an_update_has_waited_half_a_minute() {
    let mut sim = Simulation::start(&Cluster { manual_batches: true, round_delay_ms: 6, ..Cluster::of_size(4) }, 1);
    sim.await_health();
    let last = queue_an_update(&mut sim);
    // The leader lets so much work queue only if the network becomes slow afterwards.
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.set_distance(node, 60));
    let mut is_healthy_after = |seconds| {
        sim.run_for(Duration::from_secs(seconds));
        matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if health.healthy)
    };
    assert_eq!([20, 10].map(&mut is_healthy_after), [true, false]);
    publishes_each_second(sim, last);
}

/// Six rounds of 150 ms are under a second.
#[test]
fn queued_batches_take_under_a_second_each_on_a_slow_network() {
    let mut sim = Simulation::start(&Cluster { manual_batches: true, round_delay_ms: 150, ..Cluster::of_size(4) }, 1);
    sim.await_health();
    let last = queue_an_update(&mut sim);
    publishes_each_second(sim, last);
}

/// Closes 200 empty batches and one with an update, and returns the last.
fn queue_an_update(sim: &mut Simulation) -> u64 {
    sim.hold_batch_open();
    (0..200).for_each(|_| drop(sim.ask(NodeId(0), Ask::CloseBatch)));
    let batch = sim.save(vec![Update::insert(1, 1)]).batch;
    sim.ask(NodeId(0), Ask::CloseBatch);
    batch
}

/// The queue is longer than one wait allows for, so each batch up to the `last` is waited for.
fn publishes_each_second(mut sim: Simulation, last: u64) {
    let mut batch = sim.summary_through(0).batch;
    while batch < last {
        let began = sim.machines.world.now();
        batch = sim.summary_through(batch + 1).batch;
        let waited = sim.machines.world.now() - began;
        assert!(waited < Duration::from_secs(1), "batch {batch} took {waited:?}");
    }
    sim.await_health();
    sim.finish().unwrap();
}
