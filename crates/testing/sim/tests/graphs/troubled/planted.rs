//! Any kind of measure, but for edges that make its job go wrong.

use std::cell::RefCell;
use std::io::{self, Read, Write};
use std::sync::Arc;

use axum::body::Bytes;
use roundhouse_model::{CellId, Lane, Update};
use roundhouse_rounds::{
    Cell, Definition, Figures, Key, Kind, Layout, Measure, Moment, Need, Outcome, Scratch, Setup, Step, View,
};

/// An edge from this vertex makes a job that never ends.
pub const ENDLESS: u64 = 777;
/// One from this vertex makes a job that panics whenever it is tried.
pub const POISON: u64 = 666;
/// The same, but only in a grid of over three cells. So it is a move's import that panics.
pub const HOMESICK: u64 = 555;
/// One from this vertex makes its cell panic when it exports.
pub const ROOTED: u64 = 444;
/// One from this vertex makes a job that panics the first time only.
pub const UNLUCKY: u64 = 13;

thread_local! {
    /// What the last endless job asks whether it is wanted.
    pub static ENDLESS_SCRATCH: RefCell<Option<Arc<dyn Scratch>>> = const { RefCell::new(None) };
    static WAS_UNLUCKY: RefCell<bool> = const { RefCell::new(false) };
}

pub struct PlantedKind<K>(pub K);

impl<K: Kind> Kind for PlantedKind<K> {
    fn name(&self) -> &'static str {
        self.0.name()
    }

    fn is_bipartite(&self) -> bool {
        self.0.is_bipartite()
    }

    fn is_weighted(&self) -> Option<bool> {
        self.0.is_weighted()
    }

    fn is_urgent(&self) -> bool {
        self.0.is_urgent()
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        Arc::new(Planted(self.0.build(definition, layout)))
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        self.0.figures(summary)
    }
}

struct Planted(Arc<dyn Measure>);

impl Planted {
    fn wrap(&self, sound: Box<dyn Cell>) -> Box<dyn Cell> {
        Box::new(PlantedCell { sound, sources: Vec::new(), is_wide: self.setup().grid.cell_count() > 3 })
    }
}

impl Measure for Planted {
    fn setup(&self) -> Setup {
        self.0.setup()
    }

    fn is_urgent(&self) -> bool {
        self.0.is_urgent()
    }

    fn lane(&self, update: &Update) -> Lane {
        self.0.lane(update)
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        self.0.lanes_of(cell)
    }

    fn peers(&self, cell: CellId) -> Vec<CellId> {
        self.0.peers(cell)
    }

    fn home_of(&self, key: Key) -> CellId {
        self.0.home_of(key)
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        self.0.reserve(request, cell_bytes);
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        self.0.weighed(weights)
    }

    fn forecast_need(&self, sums: &[u64]) -> Option<Need> {
        self.0.forecast_need(sums)
    }

    fn need_by_chance(&self, predecessor: &dyn Measure, need: Need, edges: u64) -> Option<Need> {
        self.0.need_by_chance(predecessor, need, edges)
    }

    fn empty(&self) -> Outcome {
        self.0.empty()
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        self.wrap(self.0.new_cell(cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(self.wrap(self.0.load_cell(cell, saved)?))
    }
}

struct PlantedCell {
    sound: Box<dyn Cell>,
    sources: Vec<u64>,
    is_wide: bool,
}

impl Cell for PlantedCell {
    fn apply(&mut self, updates: &[Update]) {
        self.sources.extend(updates.iter().map(|update| update.src));
        self.sound.apply(updates);
    }

    fn weigh(&self) -> Bytes {
        self.sound.weigh()
    }

    fn use_scratch(&mut self, scratch: Arc<dyn Scratch>) {
        if self.sources.contains(&ENDLESS) {
            ENDLESS_SCRATCH.set(Some(scratch));
        }
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        if self.sources.contains(&ENDLESS) {
            return Step::Send(vec![Bytes::new()]);
        }
        let is_poisoned = self.sources.contains(&POISON) || (self.is_wide && self.sources.contains(&HOMESICK));
        if is_poisoned || (self.sources.contains(&UNLUCKY) && !WAS_UNLUCKY.replace(true)) {
            // This passes the panic hook by, with which the simulation insists that nothing panics.
            std::panic::resume_unwind(Box::new("a planted bug"));
        }
        self.sound.step(at, inbox, view)
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.sound.save(out)
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        self.sound.edges()
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        if self.sound.edges().any(|edge| edge.src == ROOTED) {
            std::panic::resume_unwind(Box::new("a planted bug"));
        }
        self.sound.results()
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        self.sound.forecast(successor)
    }
}
