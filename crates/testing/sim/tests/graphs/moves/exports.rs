//! All copies of a cell write the same export. Were it otherwise, no edge would be lost by it.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{CellId, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_protocol::{ExportPart, FetchExport, Holding};
use roundhouse_sim::{Change, Simulation};

use super::flawed::{Flaw, with_flaw};
use super::{PATIENCE, Story, clique};
use crate::cases::side_by_side;
use crate::graphs::SECOND;

const MEASURES: [&str; 3] = ["betweenness", "matching", "degree"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Restart,
    Wipe,
    /// For long enough that another node is given its cell.
    Pause,
}

/// The checksums that were seen of one old cell's export, before a fault befell its replica node and after.
#[derive(Debug, Default)]
struct Seen {
    checksums: [BTreeSet<u32>; 2],
    part_count: usize,
}

/// Three roomy nodes on a slow network, whose graph moves whenever it could gain by it.
fn cluster() -> Cluster {
    Cluster {
        seed: Some(1),
        manual_batches: true,
        spread_from_bytes: Some(4096),
        round_delay_ms: 80,
        memory_bytes: 256 << 20,
        ..Cluster::of_size(3)
    }
}

impl Story {
    /// Moves the graph once, and has the next batch delete some edges and insert them again, and change others.
    ///
    /// A copy that has run on now has a past that a copy which is loaded from the move's checkpoint has netted out.
    fn move_and_touch(&mut self) {
        let first = self.layout().0;
        self.add_workers(3);
        self.await_move_from(first);
        self.touch();
    }

    fn touch(&mut self) {
        let touched = self.edges.iter().step_by(17).zip(0..).flat_map(|((&ends, &weight), number)| {
            [(ends, 0), (ends, if number % 8 == 0 { weight + 1 } else { weight })]
        });
        for request in Vec::from_iter(touched).chunks(400) {
            assert!(self.write(request));
        }
        self.publish();
    }

    /// Sees the coming move through. The `fault` befalls the replica node of one old cell a `delay` after it has exported.
    fn strike_an_exporter(&mut self, fault: Fault, delay: Duration) -> Seen {
        self.await_that("it moves", |story| story.migration().is_some());
        let migration = self.migration().unwrap();
        let replica_nodes =
            self.sim.machines.layouts.placement().unwrap().measures[&migration.from].replica_nodes.clone();
        // Node 0 is the one that asks.
        let (cell, victim) = (0..).map(CellId).zip(replica_nodes).find(|(_, nodes)| nodes[0] != NodeId(0)).unwrap();
        let export = Holding { measure: migration.from, cell, batch: migration.saved_as.unwrap_or_default() };
        let (mut seen, mut struck_at, began) = (Seen::default(), None, self.sim.machines.world.now());
        while self.migration().is_some() {
            let now = self.sim.machines.world.now();
            assert!(now < began + PATIENCE, "the move of {} never ends after {fault:?}: {seen:?}", self.measure);
            for list in self.lists(export) {
                seen.checksums[usize::from(struck_at.is_some())].insert(list.checksum);
                seen.part_count = list.starts.len();
            }
            if struck_at.is_none() && !seen.checksums[0].is_empty() {
                self.sim.run_for(delay);
                struck_at = Some(now);
                self.strike(victim[0], fault);
            }
            if struck_at.is_some_and(|at| now > at + 7 * SECOND) {
                self.sim.machines.mend();
            }
        }
        self.sim.machines.mend();
        seen
    }

    fn strike(&mut self, node: NodeId, fault: Fault) {
        match fault {
            Fault::Restart => self.restart(node),
            Fault::Pause => self.sim.machines.world.set_paused(node, true),
            Fault::Wipe => {
                self.sim.machines.world.kill(node);
                self.sim.machines.world.disk(node).wipe();
                self.sim.machines.start(node);
            }
        }
    }

    /// What the nodes that have `export` just now list of it for the first new cell.
    fn lists(&mut self, export: Holding) -> Vec<ExportPart> {
        let (call, wait) = (FetchExport { export, to: CellId(0), start: None }, Duration::from_millis(20));
        let world = &self.sim.machines.world;
        let ask = |node| world.spawn(NodeId(0), move |host| async move { host.call(node, &call, wait).await });
        let tasks = Vec::from_iter(self.sim.machines.nodes().into_iter().map(ask));
        self.sim.run_for(wait);
        tasks.into_iter().filter_map(|mut task| task.poll()??.ok()?).collect()
    }

    fn load_clique(&mut self, count: usize) {
        for batch in Vec::from_iter(clique().take(count)).chunks(200_000) {
            batch.chunks(4000).for_each(|request| assert!(self.write(request)));
            self.publish();
        }
    }
}

impl Seen {
    fn assert_alike(&self, measure: &str, fault: Fault) {
        let [before, after] = &self.checksums;
        assert!(before.len() == 1 && before == after, "the exports of {measure} after {fault:?}: {self:?}");
    }
}

fn moves_twice(measure: &'static str, edge_count: usize) {
    side_by_side((1..).zip([Fault::Restart, Fault::Pause]), |(seed, fault)| {
        let mut story = Story::new(&cluster(), seed, measure);
        story.load_clique(edge_count);
        story.move_and_touch();
        story.add_workers(6);
        let seen = story.strike_an_exporter(fault, Duration::ZERO);
        story.publish();
        assert!(seen.part_count > 1, "{seen:?}");
        seen.assert_alike(measure, fault);
    });
}

#[test]
fn a_reloaded_cell_of_betweenness_exports_what_a_live_one_did() {
    moves_twice("betweenness", 120_000);
}

#[test]
fn a_reloaded_cell_of_a_matching_exports_what_a_live_one_did() {
    moves_twice("matching", 900_000);
}

#[test]
fn a_reloaded_cell_of_degrees_exports_what_a_live_one_did() {
    moves_twice("degree", 500_000);
}

#[test]
fn reloaded_cells_export_what_live_ones_did_by_way_of_the_disks() {
    side_by_side((1..).zip(MEASURES), |(seed, measure)| {
        let mut story = Story::new(&Cluster { quota_bytes_max: Some(4 << 20), ..cluster() }, seed, measure);
        story.load_clique(10_000);
        story.move_and_touch();
        let mut edges = clique().skip(10_000);
        while story.write(&Vec::from_iter(edges.by_ref().take(10_000))) {
            if story.seq.is_multiple_of(8) {
                story.publish();
            }
        }
        story.publish();
        story.add_workers(3);
        story.press_until_it_moves();
        assert!(story.migration().unwrap().saved_as.is_some(), "{measure} has room for both layouts");
        let seen = story.strike_an_exporter(Fault::Wipe, Duration::ZERO);
        story.publish();
        seen.assert_alike(measure, Fault::Wipe);
    });
}

/// In the test above, checkpoints have netted the past out by the second move. Here none comes between the two.
#[test]
fn reloaded_cells_export_what_live_ones_did_when_one_move_follows_another_at_once() {
    let mut story = Story::new(&Cluster { quota_bytes_max: Some(4 << 20), ..cluster() }, 1, "betweenness");
    let (first, mut edges) = (story.layout().0, clique());
    while story.write(&Vec::from_iter(edges.by_ref().take(10_000))) {
        story.publish();
    }
    story.add_workers(3);
    story.press_until_it_moves();
    story.await_move_from(first);
    story.touch();
    for node in [5, 4] {
        if story.migration().is_none() {
            story.change(Change::Drain(NodeId(node)));
        }
    }
    story.await_that("it moves", |story| story.migration().is_some());
    assert!(story.migration().unwrap().saved_as.is_some(), "there is room for both layouts");
    let seen = story.strike_an_exporter(Fault::Wipe, Duration::ZERO);
    story.publish();
    seen.assert_alike("betweenness", Fault::Wipe);
}

fn flawed_story(flaw: Flaw) -> Story {
    let mut sim = Simulation::start(&cluster(), 1);
    sim.machines.kinds = Some(with_flaw(&cluster(), flaw));
    let mut story = {
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
        sim.machines.start_all();
        Story::within(sim, "degree")
    };
    story.load_clique(300_000);
    story
}

#[test]
fn parts_of_exports_that_differ_are_never_mixed() {
    let mut story = flawed_story(Flaw::ExportsInAnotherOrder);
    let first = story.layout().0;
    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    // By then the new cells have their first parts.
    let seen = story.strike_an_exporter(Fault::Restart, 2 * Duration::from_millis(cluster().round_delay_ms));
    assert!(seen.part_count > 1 && seen.checksums[0] != seen.checksums[1], "{seen:?}");
    story.publish();
    assert_eq!(story.layout().0, first.next(), "no import was refused");
}

#[test]
fn an_import_that_lacks_edges_is_refused_and_made_again() {
    let mut story = flawed_story(Flaw::LosesImportedEdges);
    let first = story.layout().0;
    // Updates for the old layout, for the refused one and for the last are all kept.
    assert!(story.write(&[((1, 2), 3)]));
    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    assert!(story.write(&[((4, 5), 6)]) && story.layout().0 == first.next());
    story.await_move_from(first);
    assert!(story.write(&[((7, 8), 9)]));
    story.publish();
    assert_eq!(story.layout().0, first.next().next());
    story.sim.await_health();
}

#[test]
fn an_import_that_is_always_refused_keeps_no_other_graph_from_moving() {
    let mut story = flawed_story(Flaw::AlwaysLosesImportedEdges);
    assert_eq!(story.insist(Method::PUT, "graphs/other", r#"{"measure": "matching"}"#).0, 201);
    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    let lines = String::from_iter((0..3000).map(|id| format!("insert,{id},{id}\n")));
    assert_eq!(story.insist(Method::POST, "graphs/other/updates", &lines).0, 200);
    assert_eq!(story.insist(Method::POST, "batches", "").0, 200);
    story.await_that("the other graph has spread", |story| {
        let placement = story.sim.machines.layouts.placement().unwrap();
        placement.measures.values().filter(|part| part.graph.name == "other").all(|part| part.replica_nodes.len() > 3)
    });
}
