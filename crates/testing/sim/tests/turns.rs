//! Where nodes outnumber cores, a cell's second replica lets the first go ahead. That must never hold up a result.

use std::num::NonZero;
use std::time::Duration;

use roundhouse_model::{Batch, CellId, NodeId, Update};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::{Holding, Lookup};
use roundhouse_rounds::Key;
use roundhouse_sim::Simulation;

use crate::cases::side_by_side;

const NODE_COUNT: usize = 16;
const JOB_COUNT: usize = 15;
const SECOND: Duration = Duration::from_secs(1);

/// A cluster on one computer with so many `cores`, and the replicas of its last cell.
fn start(cores: usize, round_delay_ms: u64) -> (Simulation, [NodeId; 2]) {
    let computer_cores = NonZero::new(cores);
    let mut cluster = Cluster { computer_cores, round_delay_ms, ..Cluster::of_size(NODE_COUNT as u32) };
    cluster.nodes.iter_mut().for_each(|node| node.address = format!("127.0.1.{}:7300", node.id.0 + 1));
    let mut sim = Simulation::start(&cluster, 1);
    sim.await_health();
    let placement = sim.machines.layouts.placement().unwrap();
    let [_, .., last] = &placement.measures[&MATCHING].replica_nodes[..] else { panic!("there is one cell") };
    (sim, last[..].try_into().unwrap())
}

/// The median time from an update to the end of its job, on each of `replicas`.
fn job_ms<const COUNT: usize>(sim: &mut Simulation, replicas: [NodeId; COUNT]) -> [i64; COUNT] {
    let cell_count = sim.machines.layouts.placement().unwrap().measures[&MATCHING].replica_nodes.len();
    let mut times_ms = [(); COUNT].map(|()| Vec::new());
    for id in 0..JOB_COUNT as u64 {
        sim.run_for(SECOND);
        let batch = Batch(sim.save(vec![Update::delete(id, id)]).batch);
        let view = Holding { measure: MATCHING, cell: CellId(cell_count as u16 - 1), batch };
        let began = sim.machines.world.now();
        // A lookup is answered as soon as the replica has the batch.
        let mut waiting = Vec::from_iter(replicas.into_iter().zip(&mut times_ms).map(|(node, times_ms)| {
            let lookup = Lookup { view, starts: vec![Key::default()], entries_max: 1 };
            let task = sim.machines.world.spawn(node, |host| async move { host.call(node, &lookup, SECOND).await });
            (task, times_ms)
        }));
        while !waiting.is_empty() {
            sim.step();
            waiting.retain_mut(|(task, times_ms)| {
                let Some(answer) = task.poll() else { return true };
                assert!(matches!(answer, Some(Ok(Ok(_)))), "a replica lacks batch {batch}");
                times_ms.push((sim.machines.world.now() - began).as_millis() as i64);
                false
            });
        }
    }
    times_ms.map(|mut times_ms| *times_ms.select_nth_unstable(JOB_COUNT / 2).1)
}

#[test]
fn a_second_replica_gives_way_only_on_crowded_cores_and_only_while_the_first_is_ahead() {
    side_by_side([(0, 15), (60, 30)], |(round_delay_ms, lag_ms)| {
        let is_about = |one: i64, other: i64| (one - other).abs() < lag_ms / 2;
        let (mut sim, replicas) = start(NODE_COUNT, round_delay_ms);
        let [usual, second] = job_ms(&mut sim, replicas);
        assert!(is_about(second, usual), "with a core each, they took {usual} and {second} ms");

        let (mut sim, replicas) = start(NODE_COUNT / 2, round_delay_ms);
        let [first, second] = job_ms(&mut sim, replicas);
        assert!(is_about(first, usual), "the first took {first} ms and not {usual}");
        assert!(is_about(second, first + lag_ms), "they took {first} and {second} ms");

        sim.machines.world.set_paused(replicas[0], true);
        let [alone] = job_ms(&mut sim, [replicas[1]]);
        // On a fast network its messages come from second replicas, which still give way.
        assert!(is_about(alone, if round_delay_ms == 0 { second } else { usual }), "alone, it took {alone} ms");
        sim.finish().unwrap();
    });
}
