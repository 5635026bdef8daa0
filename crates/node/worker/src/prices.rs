//! Keeps the prices that prove a cell's results, and serves them to gateways.
//!
//! A cell has its prices copied when it may be about to rest. In a busy stream that would be wasted, so there a reader asks
//! first, and gets those of one of the next jobs.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::Disk;
use roundhouse_model::{Batch, Round};
use roundhouse_protocol::{ExportPart, PricePage, ReadError, ReadPrices};
use roundhouse_rounds::{Cell, Tariff, Witness, Witnesses};
use roundhouse_store::{PriceList, SortedPrices, export};
use tokio::time::Instant;

use crate::edges::Failure;
use crate::handle::CopyHandle;
use crate::pins::{Pins, expire_in_time};

/// So many jobs after a reader's question copy their prices. Cells hear it a little apart, and need one job in common.
const JOBS_AWAITED: u32 = 3;
/// The most lists that a copy keeps for readers. At the cap, those that nobody has begun to read go first.
const LISTS_MAX: usize = 8;
/// A stream that has not been back for this long is taken to have ended.
const LEASE: Duration = Duration::from_secs(60);
/// A step that takes longer will bring newer prices anyway.
const LOCK_TIMEOUT: Duration = Duration::from_millis(50);

/// The side of the cell that computes.
pub(crate) struct Prover {
    disk: Arc<dyn Disk>,
    witnesses: Witnesses<PriceList>,
    /// Whether all replicas have the prices of the last result.
    is_kept: bool,
    /// During an import: those that the old cells had for the batch that it runs again.
    inherited: Option<(Tariff, PriceList)>,
    /// Whether the last result's prices are such.
    has_inherited: bool,
    /// Whether a reader was waiting when the job began.
    is_awaited: bool,
    /// Whether the cell is still as its last job left it.
    pub(crate) is_untouched: bool,
}

impl Prover {
    /// That of a cell whose checkpoint had these prices, which it `has_inherited` or not.
    pub(crate) fn new(disk: Arc<dyn Disk>, saved: Option<(Tariff, PriceList)>, has_inherited: bool) -> Self {
        let (is_kept, witnesses) = (saved.is_some(), Witnesses::new(saved));
        Self { disk, witnesses, is_kept, inherited: None, has_inherited, is_awaited: false, is_untouched: true }
    }

    /// Takes over the prices in a `part` of an old cell's export.
    pub(crate) fn import(&mut self, part: &ExportPart) -> io::Result<()> {
        export::import_prices(part, &*self.disk, &mut self.inherited)
    }

    /// Ends the first job on a new grid. Readers keep the old cells' result, so they get the old cells' prices too.
    pub(crate) fn inherit(&mut self) {
        *self = Self::new(self.disk.clone(), self.inherited.take(), true);
    }

    /// The prices that go into the export of `cell`.
    pub(crate) fn exported(&self, cell: &dyn Cell) -> io::Result<Option<(Tariff, PriceList)>> {
        self.kept().map_or_else(|| self.standing(cell), |kept| Ok(Some(kept)))
    }

    /// Those that `cell` itself has for its last result, if it has any.
    fn standing(&self, cell: &dyn Cell) -> io::Result<Option<(Tariff, PriceList)>> {
        match cell.proof().witness {
            Witness::Standing(tariff) if self.is_untouched && !self.has_inherited => {
                Ok(Some((tariff, PriceList::of(cell, &*self.disk)?)))
            }
            _ => Ok(None),
        }
    }

    /// Follows a step of `cell`. After an error the cell must be dropped, as its checkpoints would lack the prices.
    pub(crate) fn note(&mut self, cell: &dyn Cell, round: Round, is_last: bool, shelf: &Shelf) -> io::Result<()> {
        if round == Round(0) {
            self.is_awaited = shelf.take_turn();
            if std::mem::take(&mut self.has_inherited) {
                self.witnesses = Witnesses::new(None);
            }
        }
        let proof = cell.proof();
        let copy = proof.needs_copy(is_last, self.is_awaited).then(|| PriceList::of(cell, &*self.disk)).transpose()?;
        self.witnesses.note(round, is_last, proof.witness, copy);
        (self.is_untouched, self.is_kept) = (is_last, proof.is_kept);
        Ok(())
    }

    /// The prices that go into a checkpoint, which all replicas have.
    pub(crate) fn kept(&self) -> Option<(Tariff, PriceList)> {
        self.witnesses.result().filter(|_| self.is_kept).cloned()
    }

    /// Shows readers the prices of the job of `batch`, which was the last.
    pub(crate) fn show(&self, batch: Batch, handle: &CopyHandle) {
        let list = self.witnesses.result();
        handle.prices.replace(list.map(|(tariff, list)| List::new(batch, *tariff, list.clone())), self.is_awaited);
    }
}

/// The readers' side.
#[derive(Default)]
pub(crate) struct Shelf(Mutex<Shelved>);

#[derive(Default)]
struct Shelved {
    latest: Option<Arc<List>>,
    /// Those that a reader has been told of or has waited for, with the time of their last use.
    held: Vec<(Arc<List>, Instant)>,
    /// Those that jobs have made for a waiting reader since it last asked.
    awaited: Vec<Arc<List>>,
    awaited_jobs: u32,
}

/// The prices of one result.
pub(crate) struct List {
    batch: Batch,
    tariff: Tariff,
    unsorted: PriceList,
    sorted: Mutex<Option<SortedPrices>>,
}

impl List {
    fn new(batch: Batch, tariff: Tariff, unsorted: PriceList) -> Arc<Self> {
        Arc::new(Self { batch, tariff, unsorted, sorted: Mutex::default() })
    }

    fn is_being_read(&self) -> bool {
        self.sorted.try_lock().is_none_or(|sorted| sorted.is_some())
    }

    /// The page that `call` asks for. It may block for long.
    pub(crate) fn page(&self, call: &ReadPrices, disk: Arc<dyn Disk>) -> Result<PricePage, Failure> {
        let mut place = self.sorted.try_lock().ok_or(Failure::Declined(ReadError::Unable))?;
        let sorted = match &*place {
            Some(sorted) => sorted.clone(),
            None => place.insert(self.unsorted.sorted(disk).map_err(Failure::Disk)?).clone(),
        };
        drop(place);
        let page = sorted.page(call.start, call.count_max.into()).map_err(Failure::Disk)?;
        Ok(PricePage { tariff: self.tariff, page })
    }
}

impl Shelf {
    fn take_turn(&self) -> bool {
        let jobs = &mut self.0.lock().awaited_jobs;
        std::mem::replace(jobs, jobs.saturating_sub(1)) > 0
    }

    fn replace(&self, latest: Option<Arc<List>>, is_awaited: bool) {
        let mut shelved = self.0.lock();
        let awaited = latest.clone().filter(|_| is_awaited);
        shelved.awaited.extend(awaited);
        shelved.latest = latest;
    }

    /// Drops what readers have left behind.
    pub(crate) fn expire(&self, now: Instant) {
        self.0.lock().held.retain(|(_, used_at)| now < *used_at + LEASE);
    }

    /// The batches from `first` on that it has prices for, and will keep for a while.
    pub(crate) fn offer(&self, first: Batch, now: Instant) -> Vec<Batch> {
        let Shelved { latest, held, awaited, awaited_jobs } = &mut *self.0.lock();
        *awaited_jobs = JOBS_AWAITED;
        for list in awaited.drain(..).chain(latest.clone()).filter(|list| list.batch >= first) {
            match held.iter_mut().find(|(other, _)| other.batch == list.batch) {
                Some((_, used_at)) => *used_at = now,
                None => held.push((list, now)),
            }
        }
        // The newest always stay, or abandoned streams would shut all others out.
        while held.len() > LISTS_MAX {
            let older = held[..held.len() - JOBS_AWAITED as usize].iter().zip(0..);
            let least = older.min_by_key(|((list, used_at), _)| (list.is_being_read(), *used_at));
            held.remove(least.map_or(0, |(_, at)| at));
        }
        held.iter().map(|(list, _)| list.batch).filter(|&batch| batch >= first).collect()
    }

    /// The list of `batch`, if a reader has been told of it.
    pub(crate) fn renew(&self, batch: Batch, now: Instant) -> Option<Arc<List>> {
        let mut shelved = self.0.lock();
        let (list, used_at) = shelved.held.iter_mut().find(|(list, _)| list.batch == batch)?;
        *used_at = now;
        Some(list.clone())
    }

    /// The lists that readers have used last, as pins that outlast the copy. No other copy need ever have had them.
    pub(crate) fn pins(&self) -> Arc<Mutex<Pins<Arc<List>>>> {
        let (mut held, pins) = (self.0.lock().held.clone(), Arc::new(Mutex::new(Pins::new())));
        held.sort_by_key(|(list, used_at)| Reverse((*used_at, list.batch)));
        held.iter().for_each(|(list, used_at)| pins.lock().note(list.batch, list, true, *used_at));
        expire_in_time(&pins);
        pins
    }
}

/// Copies the prices of a cell that still has those of its last job, unless that has been done. It blocks.
pub(crate) fn copy_standing(handle: &CopyHandle) -> io::Result<()> {
    let state = handle.edges.state.lock().upgrade().filter(|_| handle.prices.0.lock().latest.is_none());
    let Some(state) = state.as_ref().and_then(|state| state.try_lock_for(LOCK_TIMEOUT)) else { return Ok(()) };
    let batch = state.history.results().through();
    // A cell whose work has panicked has no undo log.
    if state.undo.is_some()
        && let Some((tariff, list)) = state.prover.standing(&*state.cell)?
    {
        handle.prices.replace(Some(List::new(batch, tariff, list)), false);
    }
    Ok(())
}
