//! Which of the lost history's files a graph goes on from, after a forced recovery.

use std::sync::Arc;

use roundhouse_ledger::{Command, Remains};
use roundhouse_model::{Batch, CellId, MeasureId, NodeId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Holding, Inventory, MeasureBoard, NotedLayout};

use crate::crew::Crew;

const LOST_BATCH: Batch = Batch(5);

/// What a recovery does for both graphs, if the workers have only the files of `noted`.
fn adoptions(crew: &Crew, noted: NotedLayout, are_exports: bool) -> Vec<Command> {
    let cells = (0..).map(CellId).take(noted.part.keepers.len());
    let checkpoints = Vec::from_iter(cells.map(|cell| Holding { measure: noted.measure, cell, batch: LOST_BATCH }));
    let exports = if are_exports { checkpoints.clone() } else { Vec::new() };
    let mut remains = Remains::default();
    remains.add(Inventory { checkpoints, exports, layouts: vec![noted] });
    crew.bench.ledger.adoptions(&remains)
}

fn part(crew: &Crew) -> MeasureBoard {
    crew.bench.ledger.board().measures[&MATCHING].clone()
}

#[test]
fn an_export_is_not_taken_for_a_checkpoint() {
    let crew = Crew::new(Cluster::of_size(3), 0);
    let with = |are_exports| adoptions(&crew, NotedLayout { measure: MATCHING, part: part(&crew) }, are_exports);
    assert!(matches!(with(false)[..], [Command::Strand(BETWEENNESS), Command::Adopt(MATCHING, LOST_BATCH)]));
    assert!(matches!(with(true)[..], [Command::Strand(MATCHING), Command::Strand(BETWEENNESS)]));
}

#[test]
fn a_new_layout_goes_to_its_own_graph_and_finds_nodes_although_its_own_have_left() {
    let mut crew = Crew::new(Cluster::of_size(3), 0);
    let (mut part, measure) = (part(&crew), MeasureId(7));
    Arc::make_mut(&mut part.graph).former_ids = vec![MATCHING];
    let places = part.runners.iter_mut().chain(&mut part.keepers).chain(&mut part.relays);
    places.for_each(|nodes| *nodes = vec![NodeId(9)]);
    let commands = adoptions(&crew, NotedLayout { measure, part }, false);
    assert!(matches!(commands[..], [Command::Strand(BETWEENNESS), Command::AdoptMoved(MATCHING, ..)]));
    commands.into_iter().chain([Command::Begin(1)]).for_each(|command| drop(crew.bench.commit(command)));
    crew.run_ms(10_000);
    let part = &crew.bench.ledger.board().measures[&measure];
    assert!(part.stable.batch == LOST_BATCH && part.keepers.iter().all(|nodes| nodes.len() == 3), "{part:?}");
}

#[test]
fn every_generation_has_numbers_of_its_own_for_its_layouts() {
    let (mut crew, mut last) = (Crew::new(Cluster::of_size(3), 0), 0);
    for generation in [1, 100, 101, 429, 430, 431, u16::MAX - 1, u16::MAX] {
        crew.bench.commit(Command::Begin(generation));
        let MeasureId(first) = crew.bench.ledger.board().next_measure;
        assert!(first - last >= 50_000 && u32::MAX - first >= 50_000, "generation {generation} begins at {first}");
        last = first;
    }
}
