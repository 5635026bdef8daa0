//! The two traits that a measure implements.

use std::any::Any;
use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, Grid, Lane, Round, Since, Update};
use serde::{Deserialize, Serialize};

use crate::{
    EdgeChange, EdgeSource, Incremental, Key, NameTables, Need, Neighbour, Proof, Ramp, Scratch, Side, Tally, View,
};

/// All of the cluster's configuration that a measure's results may depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    /// The cluster's seed.
    pub seed: u64,
    /// The shape of the measure's cells.
    pub grid: Grid,
    /// The most room that one cell will ever be given. A measure sizes its caps from this.
    pub cell_bytes_max: u64,
    /// The slack in the measure's guarantee, in thousandths: 100 is ε = 0.1.
    pub epsilon_thousandths: u32,
}

/// A measure as a whole: how its graph is shared among cells, and what they may cost.
///
/// # Room
///
/// An acknowledged update can never be refused, and a cell that outgrew its node would do so again on every replay. So
/// the log reserves room before it acknowledges, and the measure promises this: at every moment, a cell's heap, with
/// its inbox and its outbox, is at most the last [`Outcome::cell_bytes`] (at first [`Measure::empty`]'s) plus what
/// [`Measure::reserve`] has charged that cell since, plus the [`Ramp`] on the busiest cell's charges. Deletions are
/// charged nothing, so that a full cluster takes them. The next outcome asks for no more than that either.
/// [`Need::reservation_bytes`] adds it up, and holds it under the ramp's ceiling if there is one.
///
/// Charges are for the worst case, and most are handed back when the job ends. If the log cannot wait for that, it has
/// the cells [weigh](Cell::weigh) what they have applied so far. The promise then holds from the [`Need`] that they find.
pub trait Measure: Any + Send + Sync {
    /// What it was built from.
    fn setup(&self) -> Setup;

    /// The audience of `update`.
    fn lane(&self, update: &Update) -> Lane;

    /// The lanes whose updates `cell` is handed.
    fn lanes_of(&self, cell: CellId) -> Vec<Lane>;

    /// The cells that `cell` exchanges a message with in every round, itself included, in order. It is symmetric.
    fn peers(&self, cell: CellId) -> Vec<CellId> {
        self.setup().grid.cross(cell)
    }

    /// The cell whose view has `key`. A graph that moves to another grid takes the past of its views along by this.
    fn home_of(&self, key: Key) -> CellId;

    /// Whether its cells are so large that one with more memory would hold no more vertices, and only more edges among them.
    fn has_most_vertices(&self) -> bool {
        false
    }

    /// Whether readers count the milliseconds. If not, its cells give way to other work on their machines.
    fn is_urgent(&self) -> bool {
        true
    }

    /// How readers get a vertex's edges, if they can. They ask the cells that would hear of the vertex's deletion.
    fn edge_source(&self) -> Option<EdgeSource> {
        None
    }

    /// Adds to `cell_bytes[c]` the most that one request can make cell `c` grow, whatever the graph holds already.
    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]);

    /// What the cells need for the coming job, by their `weights` in order, which all took after the same updates.
    ///
    /// It covers every moment since the last job too. `None` if the weights are not this measure's.
    fn weighed(&self, weights: &[Bytes]) -> Option<Need>;

    /// The most that a cell needs for a first job that is handed a whole graph, by the `sums` of the
    /// [forecasts](Cell::forecast) of all cells of another layout. `None` if they are not this measure's.
    fn forecast_need(&self, sums: &[u64]) -> Option<Need> {
        Some(self.empty().need().after(*sums.iter().max()?))
    }

    /// The same without a count, if a seed that nobody could foresee gives all cells nearly equal shares of *any* graph. It
    /// does not if a vertex's edges stay together, as two hubs may then meet.
    ///
    /// The graph has up to `edges`, and a cell of `predecessor`, the same kind of measure with another layout, has `need`.
    fn need_by_chance(&self, _predecessor: &dyn Measure, _need: Need, _edges: u64) -> Option<Need> {
        None
    }

    /// About what the fullest cell needs, if so many `edges` lie at random among so many left and right `vertices`.
    ///
    /// It is for sizing a cluster, and promises nothing.
    fn typical_need(&self, _edges: u64, _vertices: [u64; 2]) -> Option<Need> {
        None
    }

    /// The outcome of batch 0, the empty graph.
    fn empty(&self) -> Outcome;

    /// A cell of the empty graph.
    fn new_cell(&self, cell: CellId) -> Box<dyn Cell>;

    /// The cell that [`Cell::save`] wrote. It must behave exactly as the saved one would have, in no more room.
    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>>;
}

/// One share of a graph, and the algorithm that runs on it.
pub trait Cell: Send {
    /// Takes the next piece of the coming job's updates, in order. Where the pieces end must not matter.
    fn apply(&mut self, updates: &[Update]);

    /// The same, and reports each edge that it changes, if the cell lists its [`neighbours`](Cell::neighbours).
    fn apply_and_report(&mut self, updates: &[Update], _report: &mut dyn FnMut(EdgeChange)) {
        self.apply(updates);
    }

    /// Visits this cell's edges of one vertex, in any order, as the changes reported so far have left them.
    ///
    /// It may be called between any two other calls, also within a job, and must not allocate.
    fn neighbours(&self, _side: Side, _vertex: u64, _visit: &mut dyn FnMut(Neighbour)) {}

    /// Whether it has an edge of the vertex, or anything else that its id must not be reused for, if it lists its neighbours.
    fn has_vertex(&self, _side: Side, _vertex: u64) -> bool {
        true
    }

    /// The names that it has, if its graph has text ids.
    fn names(&self) -> Option<NameTables> {
        None
    }

    /// A vertex's price in units of weight, as this cell last knew it, if the measure has prices.
    fn price(&self, _side: Side, _vertex: u64) -> Option<f64> {
        None
    }

    /// What a matching with costs would lose without one place of a vertex, if this cell can soon tell that for sure.
    fn loss(&self, _side: Side, _vertex: u64) -> Option<crate::Loss> {
        None
    }

    /// Which prices prove the bound of the job that has just had a step.
    fn proof(&self) -> Proof {
        Proof::default()
    }

    /// Visits right vertices with the amounts of their prices, in the same order in every replica. It must not allocate.
    ///
    /// A vertex's price comes from the greatest amount that any cell of its column gives, and is 0 if none does.
    fn prices(&self, _visit: &mut dyn FnMut(u64, u64)) {}

    /// The right vertex that readers have as the partner of `left`, if this cell has that edge. It is asked once a job is done.
    fn mate(&self, _left: u64) -> Option<u64> {
        None
    }

    /// How many pairs a right vertex may be in, if this cell knows.
    fn capacity(&self, _right: u64) -> Option<u32> {
        None
    }

    /// A vertex's tally now. [`Cell::apply_and_report`] reports each change of it.
    fn tally(&self, _tally: Tally, _vertex: u64) -> i64 {
        0
    }

    /// Visits each edge that the coming job's updates have changed, for an [`EdgeSource::View`]: its ends, whether the
    /// last job had it, and its weight or 0. It is called just before the first step, which it must not affect.
    fn changed_edges(&mut self, _visit: &mut dyn FnMut([u64; 2], bool, u32)) {}

    /// Tells [`Measure::weighed`] what the updates since the last job have really added. It takes under 512 KiB.
    fn weigh(&self) -> Bytes;

    /// About how many bytes the views could gain from this cell's share without a further edge, as when a capacity pairs its loads.
    ///
    /// Inserts leave the disks that much. It is asked between two jobs, must be quick, and affects no result.
    fn latent_view_bytes(&self) -> u64 {
        0
    }

    /// Shows a new cell the names of its vertices, if its graph has text ids. It may read them during its steps.
    fn use_names(&mut self, _names: NameTables) {}

    /// Gives it a disk for the working data of its coming job. A cell that is given none keeps all of that in memory.
    fn use_scratch(&mut self, _scratch: Arc<dyn Scratch>) {}

    /// Does one round's work. `inbox` has a message from each of [`Measure::peers`], in that order; in round 0 it is
    /// empty, and all the job's updates have been applied.
    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step;

    /// Writes the cell out between two jobs, as a [`Saver`](crate::Saver)'s stream. Equal histories give equal bytes.
    fn save(&self, out: &mut dyn Write) -> io::Result<()>;

    /// The cell, if it can save just its changes. Otherwise every checkpoint has all of it.
    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        None
    }

    /// If it is a layer around another cell, that one. [`Cell::save`] then writes [`Cell::save_layer`], and that cell's own bytes.
    fn wrapped(&mut self) -> Option<&mut dyn Cell> {
        None
    }

    /// Writes what it has beside the [wrapped](Cell::wrapped) cell.
    fn save_layer(&self, _out: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }

    /// The inserts and capacities that would make its share of the graph again, outside a job. Backups are made of them.
    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_>;

    /// The updates that would make its share of the result again, where that does not follow from the graph alone, and its deadlines.
    ///
    /// Fresh cells of any grid keep all of it if one job gives them these, in their order, before or after [`Cell::edges`].
    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(std::iter::empty())
    }

    /// Counts what its [`Cell::edges`] and [`Cell::results`] would bring to the cells of `successor`: equally many figures
    /// for each, in order, which add up over the present cells. It may be called between the pieces of a job's updates.
    ///
    /// The default is what would be reserved for them, which is safe for any measure. One whose charges are far above its
    /// needs should count more closely, and read its figures in [`Measure::forecast_need`].
    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        crate::charges(successor, self.edges().chain(self.results()))
    }
}

/// Which step of which job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment {
    /// The batch that the job will publish.
    pub batch: Batch,
    /// How many exchanges the job has had.
    pub round: Round,
}

/// What a step leads to.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// One message for each of [`Measure::peers`], in that order. Empty ones are cheap, and clones share their bytes.
    Send(Vec<Bytes>),
    /// The job is over. Every cell must say so in the same round and with the same outcome, so any one can report it.
    Done(Outcome),
}

/// What a job came to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The result's headline figures, in the measure's own encoding and in at most 256 bytes.
    pub summary: Bytes,
    /// The most room that any one cell can need from now on if nothing more is inserted, working memory included.
    pub cell_bytes: u64,
    /// The most that any one cell can have taken during this job. It is held for a replay until the next checkpoint.
    pub peak_bytes: u64,
    /// How much more than was reserved a later job may take, and its outcome ask for.
    pub ramp: Ramp,
    /// Whether a further job would do useful work even with no updates. It must turn false in the end.
    pub unfinished: bool,
    /// If anything in the cells runs out: a batch time before which nothing does. They get a job when that has come.
    ///
    /// From a request with a duration until an outcome has none of this, each batch's updates follow its
    /// [`Op::Time`](roundhouse_model::Op::Time), and so does each job.
    #[serde(with = "Since::<15>")]
    pub deadline_ms: Option<u64>,
    /// How many more edges the graph may get, if something else than memory limits that. The log refuses inserts beyond it.
    #[serde(with = "Since::<15>")]
    pub edges_left: Option<u64>,
    /// How long the further job of an [unfinished](Self::unfinished) one should wait, unless updates come.
    #[serde(with = "Since::<17>")]
    pub pause_ms: u32,
    /// The tag of the first member of each [group](roundhouse_model::Update::in_group) that this job has refused.
    ///
    /// A late repeat of any other group may be told that it was granted.
    #[serde(with = "Since::<17>")]
    pub refused_groups: Vec<u64>,
}

impl Outcome {
    /// As [`Self::pause_ms`]: further jobs can gain so little that they wait as long as the operator allows.
    pub const POLISH_PAUSE: u32 = u32::MAX;
    /// The same, but the next may still serve a recent update. So it waits only if the operator has asked for that too.
    pub const EARLY_POLISH_PAUSE: u32 = u32::MAX - 1;

    /// What the cells need from now on.
    pub fn need(&self) -> Need {
        Need { cell_bytes: self.cell_bytes, ramp: self.ramp }
    }
}
