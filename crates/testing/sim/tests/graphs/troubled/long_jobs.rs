//! While a job of betweenness does not end, the log is cut all the same, and none of its graph's updates is lost.

use roundhouse_model::{Grid, mix};
use roundhouse_plan::BETWEENNESS;
use roundhouse_workload::routes::roads;

use super::*;

const LOG_BYTES_MAX: u64 = 1 << 20;

/// A cluster whose graph `slow` has one edge, and has been in its job for long.
fn stuck(src: u64) -> Simulation {
    stuck_within(Cluster::of_size(3), src)
}

fn stuck_within(cluster: Cluster, src: u64) -> Simulation {
    let mut sim = planted(&Cluster { log_bytes_max: Some(LOG_BYTES_MAX), ..cluster });
    assert_eq!(create(&mut sim, "slow", "betweenness"), 201);
    insert(&mut sim, "slow", src);
    sim.run_for(31 * SECOND);
    sim
}

/// Each second, adds an edge to `slow` and writes a tenth of the log's limit to the matching. Nothing may be refused.
fn write_to_both(sim: &mut Simulation, seconds: std::ops::Range<u64>) {
    let deletes: String = (0..5_000_u64).map(|id| format!("delete,{},{}\n", mix(id), mix(!id))).collect();
    for second in seconds {
        insert(sim, "slow", 2_000 + second);
        let (status, body) = write(sim, "compat", &deletes);
        assert_eq!(status, 200, "after {second} s: {body}");
        sim.run_for(SECOND);
    }
}

/// Ends the long job, by a start of the usual program. The new cells replay all from the log.
fn edges_once_mended(sim: &mut Simulation) -> Value {
    restart_with(sim, None);
    sim.run_for(20 * SECOND);
    let batch = insert(sim, "slow", 1);
    edges_through(sim, ("slow", "betweenness"), &batch)
}

#[test]
fn a_long_job_holds_back_only_the_writes_of_its_own_graph() {
    let mut sim = stuck(ENDLESS);
    write_to_both(&mut sim, 0..30);
    let thousand = |n: u64| String::from_iter((0..1_000).map(|_| format!("delete,{},{}\n", mix(n), mix(!n))));
    let refusal = (0..100).map(|n| write(&mut sim, "slow", &thousand(n))).find(|(status, _)| *status != 200);
    let (status, body) = refusal.expect("its part of the log fills up");
    assert!(status == 429 && body.to_string().contains("the graph's job takes long"), "{body}");
    for n in 0..200 {
        assert_eq!(write(&mut sim, "compat", &thousand(n)).0, 200);
        sim.run_for(SECOND / 5);
    }
    let batch = insert(&mut sim, "compat", 1);
    assert_eq!(edges_through(&mut sim, FIRST_GRAPHS[1], &batch), 1);
    assert_eq!(edges_once_mended(&mut sim), 32);
}

#[test]
fn carried_updates_outlast_each_disk_and_are_in_a_salvage_and_a_forced_recovery() {
    let mut sim = stuck(POISON);
    for node in 0..3 {
        write_to_both(&mut sim, 15 * node..15 * (node + 1));
        let node = NodeId(node as u32);
        sim.machines.world.cut_power(node);
        sim.machines.world.disk(node).wipe();
        sim.machines.start(node);
        sim.run_for(20 * SECOND);
    }
    let salvaged = crate::salvage::Disks::of(&mut sim.machines).salvage();
    assert!(salvaged.graphs["slow"].edges == 46 && salvaged.losses.is_empty(), "{salvaged:?}");
    sim.machines.kinds = None;
    sim.machines.force_recovery(&[]);
    sim.run_for(20 * SECOND);
    assert_eq!(edges_once_mended(&mut sim), 47);
}

#[test]
fn a_long_job_holds_back_no_other_graphs_writes_under_manual_batches() {
    // The planted job is made for one cell, and such a cluster starts its graphs on the widest grid.
    let betweenness_grid = Some(Grid::new(1, 1));
    let mut sim = stuck_within(Cluster { manual_batches: true, betweenness_grid, ..Cluster::of_size(3) }, ENDLESS);
    write_to_both(&mut sim, 0..30);
    assert_eq!(edges_once_mended(&mut sim), 32);
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "no result while its worker kept failing"]
fn betweenness_has_a_result_although_no_worker_lives_for_a_whole_job() {
    let mut sim = Simulation::start(&Cluster { betweenness_grid: Some(Grid::new(1, 1)), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    let slow_down = |sim: &mut Simulation, node| sim.machines.world.set_slowness(node, 300);
    sim.machines.nodes().into_iter().for_each(|node| slow_down(&mut sim, node));
    let weigh_roads = |sim: &mut Simulation, factor| {
        let lines = roads(5_000, 1).into_iter().map(|(a, b, weight)| format!("insert,{a},{b},{}\n", weight * factor));
        let (status, receipt) = write(sim, "routes", &String::from_iter(lines));
        assert_eq!(status, 200, "{receipt}");
        format!("graphs/routes/betweenness?min_batch={}", receipt["batch"])
    };
    let is_published = |sim: &mut Simulation, path: &str| ask(sim, 0, Method::GET, path, "").0 == 200;
    let (first, began) = (weigh_roads(&mut sim, 1), sim.machines.world.now());
    while !is_published(&mut sim, &first) {
        sim.run_for(SECOND);
    }
    let (job, second) = (sim.machines.world.now() - began, weigh_roads(&mut sim, 2));
    for _ in 0..12 {
        // No cell runs until some node knows the placement again.
        while sim.machines.layouts.placement().is_none() {
            sim.step();
        }
        // A worker that stands in for another must not live for a whole job either.
        for worker in sim.machines.layouts.placement().unwrap().measures[&BETWEENNESS].replica_nodes[0].clone() {
            sim.machines.world.kill(worker);
            sim.machines.start(worker);
            slow_down(&mut sim, worker);
        }
        sim.run_for(job / 2);
    }
    let was_published = is_published(&mut sim, &second);
    sim.run_for(4 * job);
    assert!(is_published(&mut sim, &second));
    assert!(was_published, "no result while its worker kept failing");
}
