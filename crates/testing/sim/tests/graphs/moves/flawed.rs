//! The measure of degrees, with a bug that the runtime must cope with.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use roundhouse_environment::FRAME_BYTES_MAX;
use roundhouse_model::{CellId, Lane, Update, mix};
use roundhouse_plan::Cluster;
use roundhouse_rounds::{
    Cell, Definition, Figures, Key, Kind, Kinds, Layout, Measure, Moment, Need, Outcome, Setup, Step, View,
};
use roundhouse_sim::Simulation;

use super::{Story, clique};

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    /// No two copies of a cell list their edges in the same order.
    ExportsInAnotherOrder,
    /// The first edges that cells of a new layout are handed are dropped.
    LosesImportedEdges,
    /// All of them are.
    AlwaysLosesImportedEdges,
    /// Every message is padded to more than a frame holds.
    SendsLongMessages,
}

/// The program's kinds of measure, with `flaw` in that of degrees.
pub fn with_flaw(cluster: &Cluster, flaw: Flaw) -> Kinds {
    let kinds = roundhouse_node::kinds(cluster);
    let sound = kinds.get("degree").unwrap().clone();
    kinds.with(Flawed { sound, bug: Bug { flaw, is_first_layout: true, count: Arc::default() } })
}

/// A kind, a measure or a cell.
struct Flawed<T> {
    sound: T,
    bug: Bug,
}

#[derive(Clone)]
struct Bug {
    flaw: Flaw,
    is_first_layout: bool,
    /// How often it has struck, on all nodes together.
    count: Arc<AtomicUsize>,
}

impl Kind for Flawed<Arc<dyn Kind>> {
    fn name(&self) -> &'static str {
        self.sound.name()
    }

    fn is_bipartite(&self) -> bool {
        self.sound.is_bipartite()
    }

    fn is_weighted(&self) -> Option<bool> {
        self.sound.is_weighted()
    }

    fn is_urgent(&self) -> bool {
        self.sound.is_urgent()
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        let bug = Bug { is_first_layout: layout.setup.grid.cell_count() <= 3, ..self.bug.clone() };
        Arc::new(Flawed { sound: self.sound.build(definition, layout), bug })
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        self.sound.figures(summary)
    }

    fn ranks_vertices(&self) -> bool {
        self.sound.ranks_vertices()
    }
}

impl Measure for Flawed<Arc<dyn Measure>> {
    fn setup(&self) -> Setup {
        self.sound.setup()
    }

    fn lane(&self, update: &Update) -> Lane {
        self.sound.lane(update)
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        self.sound.lanes_of(cell)
    }

    fn peers(&self, cell: CellId) -> Vec<CellId> {
        self.sound.peers(cell)
    }

    fn home_of(&self, key: Key) -> CellId {
        self.sound.home_of(key)
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        self.sound.reserve(request, cell_bytes);
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        self.sound.weighed(weights)
    }

    fn empty(&self) -> Outcome {
        self.sound.empty()
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(Flawed { sound: self.sound.new_cell(cell), bug: self.bug.clone() })
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(Flawed { sound: self.sound.load_cell(cell, saved)?, bug: self.bug.clone() }))
    }
}

impl Cell for Flawed<Box<dyn Cell>> {
    fn apply(&mut self, updates: &[Update]) {
        let Bug { flaw, is_first_layout, count } = &self.bug;
        let strikes = match flaw {
            Flaw::LosesImportedEdges => !is_first_layout && count.fetch_add(1, Ordering::Relaxed) < 40,
            Flaw::AlwaysLosesImportedEdges => !is_first_layout,
            _ => false,
        };
        self.sound.apply(if strikes { &[] } else { updates });
    }

    fn weigh(&self) -> Bytes {
        self.sound.weigh()
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        match self.sound.step(at, inbox, view) {
            Step::Send(bodies) if self.bug.flaw == Flaw::SendsLongMessages => {
                let padding = Vec::from_iter((0..FRAME_BYTES_MAX as u64 / 8).flat_map(|at| mix(at).to_le_bytes()));
                Step::Send(bodies.into_iter().map(|body| [&body[..], &padding].concat().into()).collect())
            }
            step => step,
        }
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.sound.save(out)
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        let mut edges = Vec::from_iter(self.sound.edges());
        if self.bug.flaw == Flaw::ExportsInAnotherOrder {
            let order = self.bug.count.fetch_add(1, Ordering::Relaxed) as u64;
            edges.sort_by_cached_key(|edge| mix(mix(edge.src ^ order) ^ edge.dst));
        }
        Box::new(edges.into_iter())
    }
}

#[test]
fn a_message_that_no_frame_holds_still_arrives() {
    let cluster = Cluster { seed: Some(1), manual_batches: true, ..Cluster::of_size(3) };
    let mut sim = Simulation::start(&cluster, 1);
    sim.machines.kinds = Some(with_flaw(&cluster, Flaw::SendsLongMessages));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
    sim.machines.start_all();
    let mut story = Story::within(sim, "degree");
    assert!(story.layout().1.replica_nodes.len() > 1);
    for edge in clique().take(2) {
        assert!(story.write(&[edge]));
        story.publish();
    }
}
