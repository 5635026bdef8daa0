//! A whole grid in one process, with no faults: the reference for the runtime, and the bench for algorithms.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, LaneSet, Round, Update};

use crate::{
    Bookmark, Cell, Change, Keep, Key, Measure, Moment, Need, Outcome, Step, Stripes, View, Witness, Witnesses,
    import_order,
};

/// What one job came to, and what it cost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobReport {
    /// What all cells agreed on.
    pub outcome: Outcome,
    /// How many exchanges the cells had.
    pub exchanges: u32,
    /// The size of all messages together.
    pub sent_bytes: u64,
    /// The size of the largest inbox.
    pub inbox_bytes_max: u64,
}

/// Runs a measure's cells in turn, and panics if they break the rules of [`Cell`].
pub struct Lockstep {
    measure: Arc<dyn Measure>,
    seats: Vec<Seat>,
    wants_prices: Option<bool>,
}

struct Seat {
    cell: Box<dyn Cell>,
    lanes: LaneSet,
    peers: Vec<CellId>,
    view: CheckedView,
    /// What [`Lockstep::save_increment`] has written, oldest first.
    increments: Vec<Vec<u8>>,
    /// While the last of those is written in slices, with the work of each.
    slices: Option<(Bookmark, usize)>,
    witnesses: Witnesses<Vec<(u64, u64)>>,
}

impl Seat {
    fn next_stripes(&self, period: u32) -> Stripes {
        Stripes::in_turn(self.increments.len() as u8, if self.increments.is_empty() { 1 } else { period })
    }

    fn save_slice(&mut self) {
        let (Some((bookmark, work)), Some(saved)) = (&mut self.slices, self.increments.last_mut()) else { return };
        let cell = self.cell.incremental().expect("the cell is frozen");
        if cell.save_slice(bookmark, *work, saved).expect("writing to memory cannot fail") {
            self.slices = None;
        }
    }

    fn prices(&self) -> Vec<(u64, u64)> {
        let mut prices = Vec::new();
        self.cell.prices(&mut |right, amount| prices.push((right, amount)));
        prices
    }

    fn note_prices(&mut self, round: Round, is_done: bool, is_wanted: bool) {
        let proof = self.cell.proof();
        let copy = proof.needs_copy(is_done, is_wanted).then(|| self.prices());
        self.witnesses.note(round, is_done, proof.witness, copy);
    }
}

#[derive(Default)]
struct CheckedView(BTreeMap<Key, u64>);

impl View for CheckedView {
    fn record(&mut self, change: Change) {
        let old = match change.new {
            Some(new) => self.0.insert(change.key, new),
            None => self.0.remove(&change.key),
        };
        assert_eq!(old, change.old, "a change to {:?} names the wrong old value", change.key);
    }

    fn clear(&mut self, table: u8) {
        self.0.retain(|key, _| key.table != table);
    }
}

impl Lockstep {
    /// The measure's cells at batch 0.
    pub fn new(measure: Arc<dyn Measure>) -> Self {
        let seat = |id| Seat {
            cell: measure.new_cell(id),
            lanes: measure.lanes_of(id).into_iter().collect(),
            peers: measure.peers(id),
            view: CheckedView::default(),
            increments: Vec::new(),
            slices: None,
            witnesses: Witnesses::new(None),
        };
        Self { seats: measure.setup().grid.cells().map(seat).collect(), measure, wants_prices: None }
    }

    /// Has the coming jobs copy their prices: all of them if a reader `is_waiting`, and otherwise those that the cells ask for.
    pub fn watch_prices(&mut self, is_waiting: bool) {
        self.wants_prices = Some(is_waiting);
    }

    /// The prices above 0 that prove the latest result, as [`Tariff::price`](crate::Tariff::price) gives them, if all cells have theirs.
    pub fn prices(&self) -> Option<BTreeMap<u64, u128>> {
        let mut prices = BTreeMap::new();
        for seat in &self.seats {
            let (tariff, amounts) = match seat.cell.proof().witness {
                Witness::Standing(tariff) => (tariff, seat.prices()),
                _ => seat.witnesses.result()?.clone(),
            };
            for (right, price) in amounts.into_iter().map(|it| (it.0, tariff.price(it.1))).filter(|it| it.1 > 0) {
                prices.entry(right).and_modify(|known| *known = price.max(*known)).or_insert(price);
            }
        }
        Some(prices)
    }

    /// Applies the first `updates` of the coming job, and says what the cells need for all that they have of it.
    pub fn weigh(&mut self, updates: &[Update]) -> Need {
        self.apply(updates);
        let weights: Vec<Bytes> = self.seats.iter().map(|seat| seat.cell.weigh()).collect();
        self.measure.weighed(&weights).expect("a measure reads its cells' weights")
    }

    /// Applies `updates` and runs the job that publishes `batch`.
    pub fn run(&mut self, batch: Batch, updates: &[Update]) -> JobReport {
        self.run_watched(batch, updates, |_, _, _| {})
    }

    /// The same, and shows `watch` each cell's inbox before its step.
    pub fn run_watched(
        &mut self,
        batch: Batch,
        updates: &[Update],
        mut watch: impl FnMut(CellId, Moment, &[Bytes]),
    ) -> JobReport {
        self.apply(updates);
        let mut inboxes = vec![Vec::new(); self.seats.len()];
        let (mut sent_bytes, mut inbox_bytes_max) = (0, 0);
        let mut at = Moment { batch, round: Round(0) };
        loop {
            (0..).zip(&inboxes).for_each(|(cell, inbox)| watch(CellId(cell), at, inbox));
            self.seats.iter_mut().for_each(Seat::save_slice);
            let seats = self.seats.iter_mut().zip(inboxes);
            let steps: Vec<Step> = seats.map(|(seat, inbox)| seat.cell.step(at, inbox, &mut seat.view)).collect();
            if let Some(is_wanted) = self.wants_prices {
                let is_done = matches!(steps[0], Step::Done(_));
                self.seats.iter_mut().for_each(|seat| seat.note_prices(at.round, is_done, is_wanted));
            }
            if let Step::Done(outcome) = &steps[0] {
                assert!(steps.iter().all(|step| step == &steps[0]), "the cells disagree at {at:?}");
                return JobReport { outcome: outcome.clone(), exchanges: at.round.0, sent_bytes, inbox_bytes_max };
            }
            inboxes = self.deliver(steps);
            for inbox in &inboxes {
                let inbox_bytes = inbox.iter().map(|message| message.len() as u64).sum();
                sent_bytes += inbox_bytes;
                inbox_bytes_max = inbox_bytes_max.max(inbox_bytes);
            }
            at.round = at.round.next();
        }
    }

    /// One cell, for what readers ask it directly.
    pub fn cell(&self, cell: CellId) -> &dyn Cell {
        &*self.seats[cell.index()].cell
    }

    /// One cell's share of the latest result.
    pub fn view(&self, cell: CellId) -> &BTreeMap<Key, u64> {
        &self.seats[cell.index()].view.0
    }

    /// Every `(id, value)` of one table of the latest result, cell by cell.
    pub fn table(&self, table: u8) -> impl Iterator<Item = (u64, u64)> {
        self.entries(table).map(|(id, _, value)| (id, value))
    }

    /// The same as `(id, second, value)`.
    pub fn entries(&self, table: u8) -> impl Iterator<Item = (u64, u64, u64)> {
        let keys = Key::first(table, 0)..=Key { table, id: u64::MAX, second: u64::MAX };
        let entries = self.seats.iter().flat_map(move |seat| seat.view.0.range(keys.clone()));
        entries.map(|(key, &value)| (key.id, key.second, value))
    }

    /// What [`Cell::edges`] and then [`Cell::results`] yield in all cells: the updates that rebuild them on any grid.
    pub fn contents(&self) -> Vec<Update> {
        let cells = || self.seats.iter().map(|seat| &seat.cell);
        cells().flat_map(|cell| cell.edges()).chain(cells().flat_map(|cell| cell.results())).collect()
    }

    /// The cells of `successor` once they have taken over from these, whose last job was that of `batch`.
    #[must_use]
    pub fn migration_plan(&self, successor: Arc<dyn Measure>, batch: Batch) -> Self {
        let mut next = self.handed_to(successor);
        next.run(batch, &[]);
        next
    }

    /// The same before their first job.
    #[must_use]
    pub fn handed_to(&self, successor: Arc<dyn Measure>) -> Self {
        let mut next = Self { wants_prices: self.wants_prices, ..Self::new(successor.clone()) };
        for (id, seat) in (0..).map(CellId).zip(&mut next.seats) {
            for old in import_order(id, self.seats.len()).map(|source| &self.seats[source.index()].cell) {
                let own = old.edges().chain(old.results()).filter(|update| seat.lanes.contains(successor.lane(update)));
                seat.cell.apply(&own.collect::<Vec<_>>());
            }
        }
        next
    }

    /// Replaces a cell by what its checkpoint loads as, like a crash between two jobs. Returns the checkpoint.
    pub fn reload(&mut self, id: CellId) -> Vec<u8> {
        let seat = &mut self.seats[id.index()];
        let mut saved = Vec::new();
        seat.cell.save(&mut saved).expect("writing to memory cannot fail");
        seat.cell = self.measure.load_cell(id, &mut saved.as_slice()).expect("a cell loads what it saved");
        seat.increments.clear();
        saved
    }

    /// Has an [`Incremental`](crate::Incremental) cell save its changes, and each stripe once in `period`. Returns that increment.
    pub fn save_increment(&mut self, id: CellId, period: u32) -> Vec<u8> {
        let stripes = self.seats[id.index()].next_stripes(period);
        let Seat { cell, increments, .. } = &mut self.seats[id.index()];
        let (cell, mut saved) = (cell.incremental().expect("the cell saves increments"), Vec::new());
        cell.save_increment(stripes, &mut saved).expect("writing to memory cannot fail");
        cell.forget_changes();
        increments.push(saved.clone());
        saved
    }

    /// Has it begin the same in slices of so much `work`, one before each of its coming steps. Says whether `keep` had enough for that.
    pub fn begin_slices(&mut self, id: CellId, period: u32, keep: &Keep, work: usize) -> bool {
        let seat = &mut self.seats[id.index()];
        let stripes = seat.next_stripes(period);
        let bookmark = seat.cell.incremental().expect("the cell saves increments").freeze(stripes, keep);
        seat.increments.extend(bookmark.is_some().then(Vec::new));
        seat.slices = bookmark.map(|bookmark| (bookmark, work));
        seat.slices.is_some()
    }

    /// Takes the slices that are left, and returns their increment.
    pub fn finish_slices(&mut self, id: CellId) -> Vec<u8> {
        let seat = &mut self.seats[id.index()];
        while seat.slices.is_some() {
            seat.save_slice();
        }
        seat.increments.last().cloned().unwrap_or_default()
    }

    /// Replaces a cell that has just saved an increment by what its increments load as.
    pub fn reload_increments(&mut self, id: CellId) {
        let (Seat { cell, increments, .. }, mut saved) = (&mut self.seats[id.index()], Vec::new());
        cell.incremental().expect("the cell saves increments").save_head(&mut saved).expect("it is in memory");
        saved.extend(increments.iter().rev().flatten());
        *cell = self.measure.load_cell(id, &mut saved.as_slice()).expect("a cell loads what it saved");
    }

    fn apply(&mut self, updates: &[Update]) {
        let lanes: Vec<_> = updates.iter().map(|update| self.measure.lane(update)).collect();
        for seat in &mut self.seats {
            let own = updates.iter().zip(&lanes).filter(|&(_, &lane)| seat.lanes.contains(lane));
            seat.cell.apply(&own.map(|(&update, _)| update).collect::<Vec<_>>());
        }
    }

    fn deliver(&self, steps: Vec<Step>) -> Vec<Vec<Bytes>> {
        let mut inboxes = vec![Vec::new(); self.seats.len()];
        for (seat, step) in self.seats.iter().zip(steps) {
            let Step::Send(outbox) = step else { panic!("one cell is done before the first is") };
            assert_eq!(outbox.len(), seat.peers.len(), "a cell sends one message to each peer");
            for (peer, message) in seat.peers.iter().zip(outbox) {
                inboxes[peer.index()].push(message);
            }
        }
        inboxes
    }
}
