//! The two traits that a measure implements.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, Grid, Lane, Round, Update};
use serde::{Deserialize, Serialize};

use crate::View;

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
/// [`Ramp::claim_bytes`] adds it up, and holds it under the ramp's ceiling if there is one.
pub trait Measure: Send + Sync {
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

    /// Whether readers count the milliseconds. If not, its cells give way to other work on their machines.
    fn is_urgent(&self) -> bool {
        true
    }

    /// Adds to `cell_bytes[c]` the most that one request can make cell `c` grow, whatever the graph holds already.
    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]);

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

    /// Does one round's work. `inbox` has a message from each of [`Measure::peers`], in that order; in round 0 it is
    /// empty, and all the job's updates have been applied.
    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step;

    /// Writes the cell out between two jobs, as a [`Saver`](crate::Saver)'s stream. Equal histories give equal bytes.
    fn save(&self, out: &mut dyn Write) -> io::Result<()>;

    /// The inserts that would make its share of the graph again, between two jobs. Backups are made of them.
    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_>;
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
    /// The most that any one cell can have taken during this job, if that is known. It is held for a replay until the next
    /// checkpoint. Otherwise all that was reserved is.
    pub peak_bytes: Option<u64>,
    /// How much more than was reserved a later job may take, and its outcome ask for.
    pub ramp: Ramp,
    /// Whether a further job would do useful work even with no updates. It must turn false in the end.
    pub unfinished: bool,
}

/// Room that grows steeply while a graph is small, and then stops.
///
/// [`Measure::reserve`] cannot charge for it: knowing nothing of the graph, it would go on charging after the growth has
/// stopped. So the log adds it to the reservations itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ramp {
    /// The growth for each byte that is reserved in the busiest cell.
    pub steepness: u64,
    /// All the growth that is still to come.
    pub bytes_max: u64,
    /// For a measure whose charges include optional memory, which ends somewhere: no cell passes the higher of these.
    pub ceiling: Option<[Slope; 2]>,
}

impl Ramp {
    /// The most that a cell can take whose outcome asked for `cell_bytes`, and in which `reserved_bytes` are reserved.
    pub fn claim_bytes(self, cell_bytes: u64, reserved_bytes: u64) -> u64 {
        let steep_bytes = reserved_bytes.saturating_mul(self.steepness).min(self.bytes_max);
        let highest_bytes = |[a, b]: [Slope; 2]| a.bytes(reserved_bytes).max(b.bytes(reserved_bytes));
        (cell_bytes + steep_bytes).saturating_add(reserved_bytes).min(self.ceiling.map_or(u64::MAX, highest_bytes))
    }
}

/// A size that grows by a share of what is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slope {
    /// What it is with nothing reserved.
    pub start_bytes: u64,
    /// Its growth for every thousand bytes that are.
    pub thousandths: u64,
}

impl Slope {
    fn bytes(self, reserved_bytes: u64) -> u64 {
        self.start_bytes.saturating_add(reserved_bytes.saturating_mul(self.thousandths) / 1000)
    }
}
