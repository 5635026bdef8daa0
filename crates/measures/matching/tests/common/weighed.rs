//! A grid whose cells are held to their room by a counting allocator.

use super::matching;
use allocation_counter::{measure, opt_out};
use bytes::Bytes;
use roundhouse_matching::{Exact, Matching};
use roundhouse_model::{Batch, CellId, Grid, LaneSet, Op, Round, Update, mix};
use roundhouse_rounds::{Cell, Change, Forecast, Measure, Moment, Need, Outcome, Setup, Step, View};

/// What the allocator itself spends on a block, at most.
const BLOCK_OVERHEAD_BYTES: i64 = 16;

struct NoView;

impl View for NoView {
    fn clear(&mut self, _: u8) {}

    fn record(&mut self, _: Change) {}
}

/// One cell's heap, and the room that the log would have set aside for it.
#[derive(Clone, Copy, Default)]
pub struct Account {
    pub held_bytes: i64,
    quota_bytes: u64,
    /// The most that it has held in this job.
    pub peak_bytes: i64,
}

impl Account {
    fn watch(&mut self, doing: &str, work: impl FnOnce()) {
        let counted = measure(work);
        let peak_bytes = self.held_bytes + counted.bytes_max as i64;
        self.held_bytes += counted.bytes_current + BLOCK_OVERHEAD_BYTES * counted.count_current;
        self.peak_bytes = self.peak_bytes.max(peak_bytes).max(self.held_bytes);
        assert!(
            peak_bytes.max(self.held_bytes) <= self.quota_bytes as i64,
            "{doing}: {peak_bytes} of {}",
            self.quota_bytes
        );
    }
}

pub struct Weighed {
    pub measure: Matching,
    pub cells: Vec<(Option<Box<dyn Cell>>, Account)>,
    batch: Batch,
    pub outcome: Outcome,
    /// What a usage probe found just before the last job.
    pub weighed_bytes: u64,
}

impl Weighed {
    pub fn new(rows: u16, columns: u16, cell_bytes_max: u64) -> Self {
        Self::with_weights(rows, columns, cell_bytes_max, false)
    }

    pub fn with_weights(rows: u16, columns: u16, cell_bytes_max: u64, is_weighted: bool) -> Self {
        let grid = Grid::new(rows, columns);
        let measure = matching(Setup { seed: 1, grid, cell_bytes_max, epsilon_thousandths: 100 }).weighted(is_weighted);
        Self::of(measure)
    }

    pub fn exact(is_weighted: bool) -> Self {
        Self::of(Self::with_weights(1, 1, 1 << 20, is_weighted).measure.solved_exactly(Exact::default()))
    }

    pub fn of(measure: Matching) -> Self {
        let cell = |id| {
            let (mut cell, mut account) =
                (None, Account { quota_bytes: measure.empty().cell_bytes, ..Account::default() });
            account.watch("starting", || cell = Some(measure.new_cell(id)));
            (cell, account)
        };
        Self {
            cells: measure.setup().grid.cells().map(cell).collect(),
            outcome: measure.empty(),
            measure,
            batch: Batch(0),
            weighed_bytes: 0,
        }
    }

    /// Runs one job, and returns the most room that a cell was given for it.
    pub fn run(&mut self, updates: &[Update]) -> u64 {
        let before = self.outcome.clone();
        let mut rooms = vec![before.cell_bytes; self.cells.len()];
        updates.chunks(4096).for_each(|request| self.measure.reserve(request, &mut rooms));
        let reserved_bytes = rooms.iter().max().unwrap() - before.cell_bytes;
        let ramp_bytes = before.need().reservation_bytes(reserved_bytes) - before.cell_bytes - reserved_bytes;
        rooms.iter_mut().for_each(|quota_bytes| *quota_bytes += ramp_bytes);
        self.run_within(updates, rooms)
    }

    /// Hands the graph to a `new` grid, whose cells get only the room of the forecast. Returns that.
    pub fn move_to(&self, new: &mut Self) -> u64 {
        let (contents, need) = self.contents_for(new);
        new.run_within(&contents, vec![need.reservation_bytes(0); new.cells.len()])
    }

    /// The same for a hurried import, after which the log keeps the forecast.
    pub fn hurry_to(&self, new: &mut Self) {
        let (contents, need) = self.contents_for(new);
        new.run_in(&contents, &vec![need.reservation_bytes(0); new.cells.len()]);
        (new.outcome.cell_bytes, new.outcome.ramp) = (need.cell_bytes, need.ramp);
    }

    fn contents_for(&self, new: &Self) -> (Vec<Update>, Need) {
        let cells = || self.cells.iter().map(|(cell, _)| cell.as_deref().unwrap());
        let forecast = cells().map(|cell| Forecast::of(cell, &new.measure)).fold(Forecast::default(), Forecast::plus);
        let contents = Vec::from_iter(cells().flat_map(|cell| cell.edges().chain(cell.results())));
        (contents, forecast.need(&new.measure).unwrap())
    }

    fn run_within(&mut self, updates: &[Update], rooms: Vec<u64>) -> u64 {
        self.run_in(updates, &rooms);
        let quota_bytes = rooms.into_iter().max().unwrap();
        assert!(self.outcome.cell_bytes <= quota_bytes, "{:?} asks for room that was not reserved", self.outcome);
        quota_bytes
    }

    fn run_in(&mut self, updates: &[Update], rooms: &[u64]) {
        for (id, (cell, account)) in (0..).map(CellId).zip(&mut self.cells) {
            let lanes = LaneSet::from_iter(self.measure.lanes_of(id));
            let own: Vec<_> = updates.iter().copied().filter(|u| lanes.contains(self.measure.lane(u))).collect();
            (account.quota_bytes, account.peak_bytes) = (rooms[id.index()], 0);
            account.watch("applying", || cell.as_mut().unwrap().apply(&own));
        }
        let weights: Vec<Bytes> = self.cells.iter().map(|(cell, _)| cell.as_ref().unwrap().weigh()).collect();
        self.weighed_bytes = self.measure.weighed(&weights).unwrap().cell_bytes;
        self.batch = self.batch.next();
        let (mut inboxes, mut round) = (vec![Vec::new(); self.cells.len()], Round(0));
        while let Some(next) = self.step(Moment { batch: self.batch, round }, &inboxes) {
            (inboxes, round) = (next, round.next());
        }
        let peak_bytes = self.cells.iter().map(|(_, account)| account.peak_bytes as u64).max().unwrap();
        assert!(peak_bytes <= self.outcome.peak_bytes, "a cell took {peak_bytes} bytes in {:?}", self.outcome);
        assert!(peak_bytes.max(self.outcome.cell_bytes) <= self.weighed_bytes, "the weighing found too little");
    }

    /// Charges each cell for its own copy of its inbox, held to the end of the step, and for its outbox.
    fn step(&mut self, at: Moment, inboxes: &[Vec<Vec<u8>>]) -> Option<Vec<Vec<Vec<u8>>>> {
        let mut next = vec![Vec::new(); inboxes.len()];
        for (id, (cell, account)) in (0..).map(CellId).zip(&mut self.cells) {
            account.watch(&format!("{at:?}"), || {
                let inbox: Vec<Bytes> = inboxes[id.index()].iter().map(|sent| Bytes::copy_from_slice(sent)).collect();
                let step = cell.as_mut().unwrap().step(at, inbox.clone(), &mut NoView);
                opt_out(|| match &step {
                    Step::Send(outbox) => {
                        let peers = self.measure.peers(id);
                        peers.iter().zip(outbox).for_each(|(peer, message)| next[peer.index()].push(message.to_vec()));
                    }
                    Step::Done(done) => self.outcome = Outcome { summary: Bytes::new(), ..done.clone() },
                });
            });
        }
        (!next[0].is_empty()).then_some(next)
    }

    pub fn rest(&mut self) {
        while self.outcome.unfinished {
            self.run(&[]);
        }
    }

    pub fn reload(&mut self) {
        for (id, (cell, account)) in (0..).map(CellId).zip(&mut self.cells) {
            account.quota_bytes = self.outcome.cell_bytes;
            account.watch("saving", || cell.as_ref().unwrap().save(&mut std::io::sink()).unwrap());
            let mut saved = Vec::new();
            cell.as_ref().unwrap().save(&mut saved).unwrap();
            account.watch("dropping", || *cell = None);
            account.watch("loading", || *cell = Some(self.measure.load_cell(id, &mut saved.as_slice()).unwrap()));
        }
    }
}

pub type Shape = fn(u64) -> (u64, u64);

pub const SHAPES: [Shape; 6] = [
    |i| (i, i),
    |i| (0, i),
    |i| (i, i % 3),
    |i| (i / 200, i % 200),
    |i| (i / 2, i.div_ceil(2)),
    |i| (mix(i) % 20_000, mix(!i) % (1 + mix(i + 1) % 20_000)),
];

pub fn each(op: fn(u64, u64) -> Update, edges: impl Iterator<Item = (u64, u64)>) -> Vec<Update> {
    edges.map(|(left, right)| op(left, right)).collect()
}

/// Fills a grid in two batches, thins it out, empties it, and sees that the room comes back.
pub fn fill_and_drain(mut grid: Weighed, edges: &[(u64, u64)]) {
    for half in edges.chunks(edges.len() / 2) {
        grid.run(&each(Update::insert, half.iter().copied()));
        grid.reload();
    }
    grid.rest();
    let thinned = edges.iter().copied().filter(|&(left, right)| mix(left ^ mix(right)) % 5 < 3);
    grid.run(&each(Update::delete, thinned));
    grid.reload();
    grid.run(&edges.iter().map(|&(left, _)| Update::on_vertex(Op::DeleteLeft, left)).collect::<Vec<_>>());
    grid.rest();
    assert!(grid.outcome.cell_bytes <= grid.measure.empty().cell_bytes + 1024, "{:?}", grid.outcome);
}
