//! A cluster never fills its own disks for good, and begins no move that they cannot take.

use std::collections::BTreeSet;
use std::ops::Range;

use axum::http::Method as Verb;
use fastrand::Rng;
use roundhouse_model::{Grid, LayoutId, NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::DiskCopy;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::{SECOND, ask};

const REQUEST_EDGES: u64 = 2_000;

fn story(cluster: &Cluster, seed: u64, disk_bytes: impl Fn(NodeId) -> u64) -> Story {
    let mut sim = Simulation::start(cluster, seed);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.disk(node).set_size(disk_bytes(node)));
    Story::within(sim, "matching")
}

/// Edges with long ids, of which each left vertex has `degree`.
fn edges(numbers: Range<u64>, degree: u64) -> Vec<((u64, u64), u32)> {
    let edge = |number: u64| (mix(number / degree), mix(number / degree + number % degree * 7));
    numbers.map(|number| (edge(number), 1 + mix(number) as u32 % 1000)).collect()
}

impl Story {
    /// Inserts until it gets 507, and returns how many edges the graph then has.
    fn fill_disks(&mut self, degree: u64) -> usize {
        let mut next = self.edges.len() as u64;
        while self.write(&edges(next..next + REQUEST_EDGES, degree)) {
            next += REQUEST_EDGES;
        }
        self.publish();
        self.edges.len()
    }

    fn delete_all(&mut self) {
        for request in Vec::from_iter(self.edges.keys().map(|&ends| (ends, 0))).chunks(REQUEST_EDGES as usize) {
            assert!(self.write(request), "a delete is refused");
        }
    }

    fn claim_an_edge(&mut self) {
        let &(left, right) = self.edges.keys().next().expect("it has an edge");
        let claim = format!(r#"{{"left": {left}, "right": {right}, "owner": 1}}"#);
        assert_eq!(self.insist(Verb::POST, "graphs/g/matching/claims", &claim).1["granted"], true);
    }
}

#[test]
fn a_cluster_fills_disks_of_any_size_loses_a_node_drains_itself_and_fills_them_again() {
    side_by_side(0..16_u64, |seed| {
        let rng = &mut Rng::with_seed(mix(seed));
        let (node_count, degree) = ([3, 1, 3, 5][seed as usize % 4], [1, 3, 10][rng.usize(..3)]);
        let (memory_bytes, least_bytes) = ([64, 512][seed as usize / 4 % 2] * MIB, rng.u64(4 * MIB..16 * MIB));
        let disk_bytes = |node: NodeId| least_bytes + mix(seed ^ u64::from(node.0)) % (least_bytes / 4);
        let mut story = story(&Cluster { memory_bytes, ..Cluster::of_size(node_count) }, seed, disk_bytes);
        let first_count = story.fill_disks(degree);
        assert!(first_count as u64 > least_bytes / 1_000, "seed {seed}: {first_count} edges in {least_bytes} bytes");
        story.claim_an_edge();
        // The first node takes the requests.
        let victim = story.layout().1.replica_nodes.concat().into_iter().find(|&node| node != NodeId(0));
        if node_count > 1 {
            story.sim.machines.destroy(victim.unwrap_or(NodeId(1)));
        }
        story.delete_all();
        story.publish();
        story.sim.run_for(80 * SECOND);
        let second_count = story.fill_disks(degree);
        assert!(second_count > first_count / 2, "seed {seed}: {first_count} edges, and then {second_count}");
    });
}

/// Four capacities are a few bytes of log, and pair every load.
#[test]
fn a_cluster_drains_itself_although_capacities_make_a_checkpoint_far_larger_than_its_last() {
    const CAPACITY: u64 = 1_000_000;
    side_by_side(0..12_u64, |case| {
        let cluster = Cluster { memory_bytes: 512 * MIB, ..Cluster::of_size([1, 3][case as usize % 2]) };
        let mut story = story(&cluster, case, |_| (8 + 4 * (case / 2)) * MIB);
        let offers = |start: u64| Vec::from_iter((start..start + REQUEST_EDGES).map(|it| ((mix(it), it % 4), 1)));
        let _full = (0..).step_by(REQUEST_EDGES as usize).find(|&start| !story.write(&offers(start)));
        story.publish();
        story.sim.run_for(90 * SECOND);
        let capacities = String::from_iter((0..4).map(|right| format!("capacity,{right},{CAPACITY}\n")));
        // They count as inserts, so they come as soon as any could.
        let least_count = story.edges.len() / 4 * 3;
        while story.insist(Verb::POST, "graphs/g/updates", &capacities).0 != 200 {
            assert!(story.edges.len() > least_count, "case {case}: the capacities are never taken");
            assert!(story.write(&Vec::from_iter(story.edges.keys().take(500).map(|&ends| (ends, 0)))));
            story.sim.run_for(10 * SECOND);
        }
        story.sim.run_for(20 * SECOND);
        story.delete_all();
        story.publish_with((0..4_u64).map(|it| mix(mix(!it).wrapping_add(CAPACITY))).fold(0, u64::wrapping_add));
        story.sim.run_for(80 * SECOND);
        assert!(story.write(&offers(0)), "case {case}");
    });
}

/// The disks lose their space, and the count of jobs then calls for a checkpoint.
#[test]
fn a_checkpoint_that_does_not_fit_twice_leaves_the_disks_and_a_later_one_is_saved() {
    side_by_side(0..12_u64, |case| {
        let (node_count, free_kib) = ([3, 3, 1][case as usize % 3], 1_800 + 200 * (case / 3));
        let matching_grid = Some(Grid::new(1, node_count as u16));
        let (memory_bytes, checkpoint_every_bytes) = (256 * MIB, Some(32 * MIB));
        let cluster = Cluster { memory_bytes, matching_grid, checkpoint_every_bytes, ..Cluster::of_size(node_count) };
        let mut story = story(&cluster, case, |_| 256 * MIB);
        edges(0..60_000, 1).chunks(REQUEST_EDGES as usize).for_each(|request| assert!(story.write(request)));
        story.publish();
        // A lone node writes each checkpoint whole, and others their first.
        story.sim.run_for(if node_count == 1 { 90 * SECOND } else { SECOND });
        let (layout, stable) = (story.layout().0, story.layout().1.stable.batch);
        let delete_one = |story: &mut Story| assert!(story.write(&[(*story.edges.keys().next().unwrap(), 0)]));
        for disk in story.sim.machines.nodes().into_iter().map(|node| story.sim.machines.world.disk(node)) {
            let space = disk.space().expect("it has a size");
            disk.set_size(space.total_bytes - space.free_bytes + (free_kib << 10));
        }
        while story.layout().1.pending.is_none() {
            delete_one(&mut story);
            let until = story.sim.machines.world.now() + SECOND / 5;
            story
                .await_that("time passes", |it| it.layout().1.pending.is_some() || it.sim.machines.world.now() > until);
        }
        story.sim.run_for(40 * SECOND);
        for _ in 0..3 {
            assert!(story.write(&Vec::from_iter(story.edges.keys().take(100).map(|&ends| (ends, 0)))));
            story.publish();
        }
        assert!(story.layout().1.given_up > stable && story.layout().1.stable.batch == stable, "case {case}");
        assert!(saved_batches(&mut story, layout).iter().flatten().all(|&batch| batch <= stable.0), "case {case}");
        // A replay passes the job whose checkpoint was given up.
        story.sim.machines.nodes().into_iter().for_each(|node| story.sim.machines.world.disk(node).set_size(1 << 30));
        story.sim.machines.nodes().into_iter().for_each(|node| story.restart(node));
        story.sim.await_health();
        story.await_that("it is saved", |story| story.layout().1.stable.batch > stable);
        delete_one(&mut story);
        story.publish();
    });
}

impl Story {
    fn of_manual_batches() -> Self {
        story(&Cluster { manual_batches: true, memory_bytes: 256 * MIB, ..Cluster::of_size(3) }, 1, |_| 12 * MIB)
    }

    /// Adds up to `count` edges that take little of a disk to the open batch, and returns how many came before a 507.
    fn add_dense_edges(&mut self, count: usize) -> usize {
        let first = self.edges.len();
        let edge = |it: usize| ((it as u64 / 50, it as u64 % 50 * 20 + it as u64 / 50 % 20), 1 + it as u32 % 1000);
        while self.edges.len() < first + count && self.write(&Vec::from_iter((self.edges.len()..).take(500).map(edge)))
        {
        }
        self.edges.len() - first
    }
}

#[test]
fn a_closed_manual_batch_is_saved_late_if_the_open_one_needs_its_room() {
    let most = Story::of_manual_batches().add_dense_edges(200_000);
    let mut story = Story::of_manual_batches();
    // The first is too small to bring a checkpoint about by itself.
    for count in [most * 45 / 100, most * 75 / 100] {
        let taken = story.add_dense_edges(count);
        assert!(taken >= count, "{taken} of {count}");
        story.publish();
    }
}

/// See journal/bugs/passing-507-in-a-manual-batch.md.
#[test]
#[should_panic = "the 507 has passed"]
fn an_open_manual_batch_gets_507_only_if_its_edges_do_not_fit() {
    let mut story = Story::of_manual_batches();
    let is_refused = story.add_dense_edges(200_000) < 200_000;
    story.publish();
    story.sim.run_for(10 * SECOND);
    assert!(!is_refused || story.add_dense_edges(2_000) == 0, "the 507 has passed");
}

/// No insert is waiting here, so only the move could ask for the space.
#[test]
fn a_move_to_further_nodes_waits_for_the_space_of_its_export() {
    let cluster = Cluster { spread_from_bytes: Some(0), ..Cluster::of_size(3) };
    let mut story = story(&cluster, 1, |_| 1 << 30);
    edges(0..60_000, 10).chunks(REQUEST_EDGES as usize).for_each(|request| assert!(story.write(request)));
    story.publish();
    let (first, disks) = (story.layout().0, [0, 1, 2].map(|node| story.sim.machines.world.disk(NodeId(node))));
    // The cluster first frees all that it can.
    for _ in 0..2 {
        for disk in &disks {
            let space = disk.space().expect("it has a size");
            disk.set_size(space.total_bytes - space.free_bytes + MIB);
        }
        story.sim.run_for(90 * SECOND);
    }
    let added = Vec::from_iter((3..9).map(|node| story.sim.machines.world.disk(NodeId(node))));
    added.iter().for_each(|disk| disk.set_size(MIB / 2));
    story.add_workers(6);
    story.sim.run_for(30 * SECOND);
    assert!(story.layout().0 == first && story.migration().is_none());
    assert!(story.write(&[(edges(0..1, 10)[0].0, 0)]));
    story.publish();

    disks.iter().chain(&added).for_each(|disk| disk.set_size(1 << 30));
    story.await_move_from(first);
    story.publish();
}

#[test]
fn a_graph_whose_cells_have_no_space_at_all_can_be_dropped_and_purged() {
    let mut story = story(&Cluster::of_size(3), 1, |_| 64 * MIB);
    edges(0..40_000, 10).chunks(REQUEST_EDGES as usize).for_each(|request| assert!(story.write(request)));
    let disks = [0, 1, 2].map(|node| story.sim.machines.world.disk(NodeId(node)));
    for disk in &disks {
        let space = disk.space().expect("it has a size");
        disk.overwrite(&DiskCopy([("foreign".into(), vec![0; space.usable_bytes() as usize - 20_000])].into()));
    }
    story.sim.run_for(SECOND);
    for request in
        Vec::from_iter(story.edges.keys().map(|(left, right)| format!("delete,{left},{right}\n"))).chunks(500)
    {
        let status = ask(&mut story.sim, 0, Verb::POST, "graphs/g/updates", &request.concat()).0;
        assert!([200, 429].contains(&status), "{status}");
    }
    assert_eq!(story.insist(Verb::DELETE, "graphs/g", "").0, 200);
    assert_eq!(story.insist(Verb::POST, "graphs/g/purge", "").0, 200);
    story.sim.run_for(30 * SECOND);
    story.sim.await_health();
    assert!(disks.iter().all(|disk| disk.copy().0.keys().all(|name| !name.ends_with(".checkpoint"))));
}

/// The batches of the checkpoints of `layout` on each of the first three nodes.
fn saved_batches(story: &mut Story, layout: LayoutId) -> [BTreeSet<u64>; 3] {
    [0, 1, 2].map(|node| {
        let names = story.sim.machines.world.disk(NodeId(node)).copy().0.into_keys();
        let whole = names.filter(|name| name.ends_with(".checkpoint") && !name.contains(".earlier"));
        let batch = |name: String| name.strip_prefix(&format!("{}-", layout.0))?.split(['-', '.']).nth(1)?.parse().ok();
        whole.filter_map(batch).collect()
    })
}

#[test]
fn a_layout_that_is_being_left_keeps_no_checkpoint_that_has_been_replaced() {
    let (spread_from_bytes, checkpoint_every_bytes) = (Some(64 << 10), Some(1));
    let cluster = Cluster { spread_from_bytes, checkpoint_every_bytes, round_delay_ms: 100, ..Cluster::of_size(3) };
    let mut story = story(&cluster, 1, |_| 1 << 30);
    let first = story.layout().0;
    assert!(story.write(&edges(0..10, 10)));
    story.await_that("it has a checkpoint", |story| story.layout().1.has_checkpoint());
    story.add_workers(6);
    for start in (0..).step_by(200) {
        assert!(story.write(&edges(start..start + 200, 10)));
        story.sim.run_for(SECOND / 10);
        if story.migration().is_some() {
            break;
        }
    }
    // The move then takes long, as its cells must go to other nodes.
    (3..9).for_each(|node| story.sim.machines.world.disk(NodeId(node)).set_size(1));
    let old = |story: &Story| story.sim.machines.layouts.placement().unwrap().measures[&first].clone();
    assert!(old(&story).pending.is_some() && old(&story).has_checkpoint());
    story.await_that("its last checkpoint is stable", |story| old(story).pending.is_none());
    let stable = old(&story).stable.batch.0;
    story.sim.run_for(3 * SECOND);
    assert!(story.migration().is_some());
    assert_eq!(saved_batches(&mut story, first), [(); 3].map(|()| [stable].into()));
}

#[test]
fn a_replaced_checkpoint_goes_as_soon_as_nobody_fetches_it() {
    let mut story = story(&Cluster { checkpoint_every_bytes: Some(1), ..Cluster::of_size(3) }, 1, |_| 1 << 30);
    for start in [0, 200, 400] {
        assert!(story.write(&edges(start..start + 200, 10)));
        story.publish();
        story.await_that("it is saved", |story| story.layout().1.stable.batch.0 >= story.batch);
    }
    story.sim.run_for(2 * SECOND);
    let (layout, part) = story.layout();
    assert_eq!(saved_batches(&mut story, layout), [(); 3].map(|()| [part.stable.batch.0].into()));
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "the deletes had no result until the disks were enlarged"]
fn a_lattice_of_betweenness_that_has_filled_the_disks_can_be_deleted() {
    let mut sim = Simulation::start(&Cluster { memory_bytes: 24 * MIB, ..Cluster::of_size(3) }, 1);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.disk(node).set_size(4 * MIB));
    let (mut story, lattice) = (Story::within(sim, "betweenness"), roundhouse_workload::routes::grid(40_000, 100, 1));
    let lattice = Vec::from_iter(lattice.into_iter().map(|(a, b, weight)| ((a, b), weight)));
    assert!(!lattice.chunks(REQUEST_EDGES as usize).all(|request| story.write(request)));
    story.publish();
    story.delete_all();
    story.sim.run_for(20 * SECOND);
    let path = format!("graphs/g/betweenness?min_batch={}", story.batch);
    let was_published = ask(&mut story.sim, 0, Verb::GET, &path, "").0 == 200;
    story.sim.machines.nodes().into_iter().for_each(|node| story.sim.machines.world.disk(node).set_size(1 << 30));
    story.publish();
    assert!(was_published, "the deletes had no result until the disks were enlarged");
}

/// Expected to fail: see journal/bugs/deletes-take-the-cells-space.md.
#[test]
#[should_panic = "the deletes had no result until the disks were enlarged"]
fn bulk_deletes_that_short_disks_take_are_published() {
    const EDGE_COUNT: u64 = 30_000;
    let mut sim = Simulation::start(&Cluster { memory_bytes: 512 * MIB, ..Cluster::of_size(3) }, 1);
    let disks = [0, 1, 2].map(|node| sim.machines.world.disk(NodeId(node)));
    disks.iter().for_each(|disk| disk.set_size(300 * MIB));
    sim.hold_batch_open();
    sim.await_health();
    assert_eq!(ask(&mut sim, 0, Verb::PUT, "graphs/g", r#"{"measure": "matching", "ids": "text"}"#).0, 201);
    // It stops at a request that is refused for ten seconds, and returns the batch of the last that was taken.
    let send = |sim: &mut Simulation, verb: &str, numbers: Range<u64>| {
        let lines = Vec::from_iter(numbers.map(|it| format!("{verb},{:020},{:020}\n", mix(it), mix(!it))));
        let insist = |request: &[String]| {
            (0..100).find_map(|_| {
                let (status, receipt) = ask(sim, 0, Verb::POST, "graphs/g/updates", &request.concat());
                if status != 200 {
                    sim.run_for(SECOND / 10);
                }
                receipt["batch"].as_u64().filter(|_| status == 200)
            })
        };
        lines.chunks(REQUEST_EDGES as usize).map_while(insist).last().expect("a request is taken")
    };
    let edges_at = |sim: &mut Simulation, batch: u64| {
        let (_, result) = ask(sim, 0, Verb::GET, &format!("graphs/g/matching?min_batch={batch}&wait_ms=30000"), "");
        result["edges"].as_u64()
    };
    let batch = send(&mut sim, "insert", 0..EDGE_COUNT);
    assert_eq!(edges_at(&mut sim, batch), Some(EDGE_COUNT));
    sim.run_for(10 * SECOND);
    for disk in &disks {
        let space = disk.space().expect("it has a size");
        disk.set_size(space.total_bytes - space.free_bytes + 3 * MIB);
    }
    sim.run_for(3 * SECOND);
    let batch = send(&mut sim, "delete", 0..1);
    assert_eq!(edges_at(&mut sim, batch), Some(EDGE_COUNT - 1));

    let batch = send(&mut sim, "delete", 1..EDGE_COUNT);
    sim.run_for(60 * SECOND);
    let was_published = edges_at(&mut sim, batch).is_some();
    disks.iter().for_each(|disk| disk.set_size(1 << 30));
    assert!((0..4).any(|_| edges_at(&mut sim, batch).is_some()));
    assert!(was_published, "the deletes had no result until the disks were enlarged");
}
