//! The memory that one measure's cells have needed, need now, and may come to need.
//!
//! A result reports only the largest cell's need, and that counts for every cell. So each job is also charged to every
//! cell, at what it reserves in the cell that gets most. Say that each cell were charged only its own part, and two
//! jobs reserved 10 MiB, one in cell A and one in cell B. Once A has reported its 10, that counts for B too, which
//! would stand at 20 on a node that had granted 10.

use std::collections::VecDeque;

use roundhouse_model::CellId;
use roundhouse_protocol::Request;
use roundhouse_rounds::{Need, Outcome};
use serde::{Deserialize, Serialize};

/// The reservation of a cell whose need is not known. No node has that much room, and sums of it do not overflow.
const UNKNOWN_RESERVATION_BYTES: u64 = 1 << 46;

/// Which parts of a cell's reservation are counted. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Depth {
    /// What the cells have said that they need.
    Settled,
    /// What is reserved on top of that.
    Reserved,
    /// What a replay from the stable checkpoint would take again.
    Past,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Needs {
    /// As of the newest result, or of a usage probe since.
    settled: Need,
    /// The most that a usage probe has found, unless something may have been deleted since its batch was opened.
    ///
    /// A usage probe errs a little on the safe side. Were that handed back with the result, an insert that got 507 in an
    /// open batch might be taken after the close. So full stays full until something is deleted.
    floor: Option<Box<Need>>,
    /// The least reservation of a cell whose graph is being restored: what it needed in the cluster that it came from.
    pub promised_bytes: u64,
    /// The most that any cell needed in a published job since the stable checkpoint.
    peak_bytes: u64,
    /// The same since the newest published job that has a checkpoint.
    recent_peak_bytes: u64,
    /// The largest cell's reservations in each job in flight.
    #[serde(deserialize_with = "crate::memory::short_list::read")]
    jobs_bytes: VecDeque<u64>,
    /// The same for the part of the open batch that is being weighed.
    usage_probe: Option<UsageProbe>,
    /// Each cell's reservations in the rest of the open batch.
    #[serde(deserialize_with = "crate::memory::short_list::read")]
    open_bytes: Vec<u64>,
    has_open_deletes: bool,
    /// Whether `settled` also covers updates that were saved for an earlier layout, and come after the import.
    covers_inherited: bool,
    /// Whether the cells start from a checkpoint of a lost history, and have not said yet what they need with it.
    pub is_guess: bool,
    /// What a cell had been granted before the offers and retirements that have come since the last insert or change of quota.
    #[serde(with = "roundhouse_model::Since::<16>")]
    pub before_reserve_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct UsageProbe {
    /// The entry that asked for it.
    index: u64,
    reserved_bytes: u64,
}

impl Needs {
    pub fn new(cell_count: usize, empty: &Outcome) -> Self {
        Self {
            settled: empty.need(),
            floor: None,
            promised_bytes: 0,
            peak_bytes: empty.cell_bytes,
            recent_peak_bytes: empty.cell_bytes,
            jobs_bytes: VecDeque::new(),
            usage_probe: None,
            open_bytes: vec![0; cell_count],
            has_open_deletes: false,
            covers_inherited: false,
            is_guess: false,
            before_reserve_bytes: None,
        }
    }

    /// The needs of the graph's next layout. Its `need` covers the import, and any updates of the open batch.
    pub fn inherited(&self, cell_count: usize, need: Need, has_import: bool, has_open_updates: bool) -> Self {
        let first = Outcome { cell_bytes: need.reservation_bytes(0), ..Outcome::default() };
        let jobs_bytes = has_import.then_some(0).into_iter().collect();
        let (has_open_deletes, covers_inherited) = (self.has_open_deletes, has_open_updates);
        Self { settled: need, jobs_bytes, has_open_deletes, covers_inherited, ..Self::new(cell_count, &first) }
    }

    /// The same on `cell_count` cells, with `job_count` jobs in flight. What this and the `next` layout's have reserved
    /// stays so until all of those have ended.
    pub fn relaid(&self, next: Option<&Self>, cell_count: usize, job_count: usize) -> Self {
        let reserved = [self].into_iter().chain(next).map(|needs| needs.reserved_bytes(&[], Depth::Reserved));
        let open_bytes = vec![reserved.fold(0, u64::saturating_add); cell_count];
        let (jobs_bytes, has_open_deletes) = (vec![0; job_count].into(), next.unwrap_or(self).has_open_deletes);
        Self { jobs_bytes, usage_probe: None, open_bytes, has_open_deletes, covers_inherited: false, ..self.clone() }
    }

    /// Takes what an adopted checkpoint was `found` to need in place of the guess, or notes that it could not be loaded.
    pub fn start_from(&mut self, found: Option<Need>) {
        (self.settled, self.floor) = (found.unwrap_or(self.settled), None);
        self.recent_peak_bytes = self.settled.cell_bytes;
        self.peak_bytes = found.map_or(UNKNOWN_RESERVATION_BYTES, |need| need.cell_bytes);
    }

    /// Whether the cells start from a checkpoint that could not be measured.
    pub fn is_unknown(&self) -> bool {
        self.peak_bytes == UNKNOWN_RESERVATION_BYTES
    }

    /// Takes the outcome of the import in place of the estimate, unless that covers more, or is closer than that of an import which `is_hurried`.
    pub fn end_import(&mut self, outcome: &Outcome, is_hurried: bool) {
        match self.covers_inherited || is_hurried {
            true => drop(self.jobs_bytes.pop_front()),
            false => self.settle(outcome, true),
        }
    }

    /// What any cell needs, if all that is reserved down to `depth` is used.
    pub fn need(&self, depth: Depth) -> Need {
        self.settled.after(self.reserved_bytes(&[], depth))
    }

    /// What any cell needs, if no reservation is used.
    pub fn settled_bytes(&self) -> u64 {
        self.reservation_bytes(0, Depth::Settled)
    }

    pub fn reserve(&mut self, request: &Request) {
        add_sparse(&mut self.open_bytes, &request.reserve_bytes);
        // A delete ends the floor. So does a restore, which needs every byte and closes its batch to get the probe's
        // margin back.
        if request.has_deletes || request.is_restore() {
            (self.has_open_deletes, self.floor) = (true, None);
        }
    }

    /// Makes the open batch's reservations a job's. A usage probe is then of no more use.
    pub fn close(&mut self) {
        let job_bytes =
            self.take_open_bytes() + self.usage_probe.take().map_or(0, |usage_probe| usage_probe.reserved_bytes);
        self.jobs_bytes.push_back(job_bytes);
        self.has_open_deletes = false;
    }

    /// Hands back the oldest job's reservations, now that the cells have said what they really need.
    pub fn settle(&mut self, outcome: &Outcome, is_checkpoint: bool) {
        let granted_bytes =
            self.settled.reservation_bytes(self.jobs_bytes.pop_front().expect("a published job was closed"));
        let during_bytes = outcome.peak_bytes.min(granted_bytes).max(outcome.cell_bytes);
        self.peak_bytes = self.peak_bytes.max(during_bytes);
        self.recent_peak_bytes =
            if is_checkpoint { outcome.cell_bytes } else { self.recent_peak_bytes.max(during_bytes) };
        (self.settled, self.is_guess) = (outcome.need(), false);
    }

    /// Takes the oldest job's reservations for used, as no cell will say.
    pub fn skip_job(&mut self) {
        self.settled = self.settled.after(self.jobs_bytes.pop_front().expect("a skipped job was closed"));
    }

    /// Whether a usage probe could start now, and might hand something back or end a guess. The cells must be through with earlier jobs.
    pub fn can_weigh(&self) -> bool {
        self.jobs_bytes.is_empty() && self.usage_probe.is_none() && (self.open_bytes_max(&[]) > 0 || self.is_guess)
    }

    /// The most that is reserved in a cell for the open batch, and has not been weighed yet.
    pub fn unweighed_bytes(&self) -> u64 {
        self.open_bytes_max(&[]) + self.usage_probe.map_or(0, |probe| probe.reserved_bytes)
    }

    /// The entry that asked for the usage probe that is under way.
    pub fn usage_probe(&self) -> Option<u64> {
        self.usage_probe.map(|usage_probe| usage_probe.index)
    }

    pub fn begin_usage_probe(&mut self, index: u64) {
        self.usage_probe = Some(UsageProbe { index, reserved_bytes: self.take_open_bytes() });
    }

    /// Hands back the reservations before the entry `index`, if that is the usage probe under way.
    pub fn end_usage_probe(&mut self, index: u64, mut found: Need) {
        let Some(UsageProbe { reserved_bytes, .. }) = self.usage_probe.take_if(|it| it.index == index) else { return };
        // A replay of the open batch starts from the last result's need, and no checkpoint can come between the two.
        found.cell_bytes = found.cell_bytes.max(self.settled.reservation_bytes(0));
        // The probe's figure and the reservation both bound the cells, so the lower one is taken. The probe's can be
        // the higher, by its margin, and the node may have no room for that. Only a guess is always replaced.
        let (granted, open_bytes) = (self.settled.after(reserved_bytes), self.open_bytes_max(&[]));
        let is_closer = std::mem::take(&mut self.is_guess)
            || found.reservation_bytes(open_bytes) <= granted.reservation_bytes(open_bytes);
        self.settled = if is_closer { found } else { granted };
        // A later probe of fewer updates has a smaller margin, and must not lower the floor.
        let highest = self
            .floor
            .as_deref()
            .copied()
            .into_iter()
            .chain([self.settled])
            .max_by_key(|need| need.reservation_bytes(0));
        self.floor = highest.filter(|_| !self.has_open_deletes).map(Box::new);
    }

    /// Notes that the newest published job gets a checkpoint after all.
    pub fn checkpoint_newest(&mut self) {
        self.recent_peak_bytes = self.recent_peak_bytes.min(self.settled.reservation_bytes(0));
    }

    pub fn forget_before_checkpoint(&mut self) {
        self.peak_bytes = self.recent_peak_bytes;
    }

    /// Whether the cells have yet to grow into the room that is promised to them.
    pub fn is_short_of_promise(&self) -> bool {
        self.promised_bytes > self.settled.reservation_bytes(0)
    }

    /// Whether a checkpoint would free some room.
    pub fn has_larger_past(&self) -> bool {
        self.peak_bytes > self.own_reservation_bytes(0, Depth::Settled)
    }

    /// What is reserved in each cell, with `more_bytes` as well.
    pub fn reserved_bytes(&self, more_bytes: &[(CellId, u64)], depth: Depth) -> u64 {
        if depth == Depth::Settled {
            return more_bytes.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        }
        let earlier_bytes = self.jobs_bytes.iter().copied().chain(self.usage_probe.map(|it| it.reserved_bytes));
        earlier_bytes.fold(self.open_bytes_max(more_bytes), u64::saturating_add)
    }

    /// The reservation of a cell in which `reserved_bytes` are reserved.
    pub fn reservation_bytes(&self, reserved_bytes: u64, depth: Depth) -> u64 {
        self.own_reservation_bytes(reserved_bytes, depth).max(self.promised_bytes)
    }

    /// As [`Self::reservation_bytes`], without the room that is promised to a restore.
    pub fn own_reservation_bytes(&self, reserved_bytes: u64, depth: Depth) -> u64 {
        let past_bytes = if depth == Depth::Past { self.peak_bytes } else { 0 };
        let needs = self.floor.as_deref().copied().into_iter().chain([self.settled]);
        needs.map(|need| need.reservation_bytes(reserved_bytes)).fold(past_bytes, u64::max)
    }

    /// Where the reserve for offers and retirements begins, in a cell that is over its graph's quota.
    pub fn reserve_start_bytes(&self) -> u64 {
        let granted_bytes = || self.own_reservation_bytes(self.reserved_bytes(&[], Depth::Reserved), Depth::Reserved);
        self.before_reserve_bytes.unwrap_or_else(granted_bytes)
    }

    /// The most that any cell has reserved in the open batch, with `more_bytes` added.
    fn open_bytes_max(&self, more_bytes: &[(CellId, u64)]) -> u64 {
        let mut open_bytes = self.open_bytes.clone();
        add_sparse(&mut open_bytes, more_bytes);
        open_bytes.into_iter().max().unwrap_or(0)
    }

    fn take_open_bytes(&mut self) -> u64 {
        self.open_bytes.iter_mut().map(std::mem::take).max().unwrap_or(0)
    }
}

fn add_sparse(cell_bytes: &mut [u64], more_bytes: &[(CellId, u64)]) {
    for &(cell, more) in more_bytes {
        if let Some(bytes) = cell_bytes.get_mut(cell.index()) {
            *bytes = bytes.saturating_add(more);
        }
    }
}
