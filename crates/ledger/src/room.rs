//! Reserving memory before an insert is acknowledged.
//!
//! An acknowledged overflow would kill a cell, its twin and every replay. So each cell has a *claim*, which is never
//! less than any copy of it can take, and the claims of a node's cells always fit its room. A copy may be anywhere
//! between the stable checkpoint and the newest update, so the claim is the larger of the cell's past since that
//! checkpoint and its worst future.
//!
//! A result reports only the largest cell's need, which then counts for all. So a job is charged to every cell at its
//! largest cell's price: were each charged its own, one cell's report and another's reservations could add up to more
//! than either was allowed.

use std::collections::VecDeque;

use roundhouse_model::{CellId, MeasureId};
use roundhouse_protocol::Request;
use roundhouse_rounds::{Outcome, Ramp};
use serde::{Deserialize, Serialize};

use crate::seats::Member;
use crate::{Ledger, Obstacle, Precedence, Task};

/// For this long after a node took in a lost node's cell, its being full is put down to the fault.
const CROWDING_EXCUSE_MS: u64 = 60_000;

/// The memory that one measure's cells need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Needs {
    /// What any cell needs as of the newest result.
    pub settled_bytes: u64,
    /// What may come on top of the reservations, as of the same result.
    ramp: Ramp,
    /// The most that any cell needed in a published job since the stable checkpoint.
    peak_bytes: u64,
    /// The same since the newest published job that ended in a checkpoint.
    recent_peak_bytes: u64,
    /// Each cell's reservations in the open batch.
    open_bytes: Vec<u64>,
    /// The largest of those in each job in flight.
    jobs_bytes: VecDeque<u64>,
}

/// Which parts of a cell's claim are counted. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Settled,
    OpenBatch,
    InFlight,
    Past,
}

impl Needs {
    pub fn new(cell_count: usize, empty: &Outcome) -> Self {
        Self {
            ramp: empty.ramp,
            settled_bytes: empty.cell_bytes,
            peak_bytes: empty.cell_bytes,
            recent_peak_bytes: empty.cell_bytes,
            open_bytes: vec![0; cell_count],
            jobs_bytes: VecDeque::new(),
        }
    }

    pub fn reserve(&mut self, reserve_bytes: &[(CellId, u64)]) {
        add_sparse(&mut self.open_bytes, reserve_bytes);
    }

    pub fn close(&mut self) {
        self.jobs_bytes.push_back(self.open_bytes_max(&[]));
        self.open_bytes.fill(0);
    }

    /// Hands back the oldest job's reservations, now that the cells have said what they really need.
    pub fn settle(&mut self, &Outcome { cell_bytes, peak_bytes, ramp, .. }: &Outcome, is_checkpoint: bool) {
        let job_bytes = self.jobs_bytes.pop_front().expect("a published job was closed");
        let granted_bytes = self.ramp.claim_bytes(self.settled_bytes, job_bytes);
        let during_bytes = peak_bytes.map_or(granted_bytes, |bytes| bytes.min(granted_bytes)).max(cell_bytes);
        self.peak_bytes = self.peak_bytes.max(during_bytes);
        self.recent_peak_bytes = if is_checkpoint { cell_bytes } else { self.recent_peak_bytes.max(during_bytes) };
        (self.settled_bytes, self.ramp) = (cell_bytes, ramp);
    }

    pub fn forget_before_checkpoint(&mut self) {
        self.peak_bytes = self.recent_peak_bytes;
    }

    /// Whether a checkpoint would free some room.
    pub fn has_larger_past(&self) -> bool {
        self.peak_bytes > self.settled_bytes
    }

    /// The most that any cell has reserved in the open batch, with `more_bytes` added.
    fn open_bytes_max(&self, more_bytes: &[(CellId, u64)]) -> u64 {
        let mut open_bytes = self.open_bytes.clone();
        add_sparse(&mut open_bytes, more_bytes);
        open_bytes.into_iter().max().unwrap_or(0)
    }

    /// What is reserved in each cell, with `more_bytes` as well.
    fn reserved_bytes(&self, more_bytes: &[(CellId, u64)], depth: Depth) -> u64 {
        let open_bytes = match depth {
            Depth::Settled => more_bytes.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0),
            _ => self.open_bytes_max(more_bytes),
        };
        open_bytes.saturating_add(if depth >= Depth::InFlight { self.jobs_bytes.iter().sum() } else { 0 })
    }

    /// The claim of a cell in which `reserved_bytes` are reserved.
    fn claim_bytes(&self, reserved_bytes: u64, depth: Depth) -> u64 {
        let past_bytes = if depth >= Depth::Past { self.peak_bytes } else { 0 };
        self.ramp.claim_bytes(self.settled_bytes, reserved_bytes).max(past_bytes)
    }
}

impl Ledger {
    /// What keeps the inserts of `request` out, if anything does.
    pub(crate) fn room_obstacle(&self, request: &Request, now_ms: u64) -> Option<Obstacle> {
        if request.reserve_bytes.is_empty() {
            return None;
        }
        let depths = [Depth::Settled, Depth::OpenBatch, Depth::InFlight, Depth::Past];
        let claims = depths.map(|depth| [Some(request), None].map(|request| self.claims_bytes(depth, request)));
        let overflows = |member: &Member, depth: Depth| {
            let [after_bytes, before_bytes] = claims[depth as usize].each_ref().map(|claims| sum_on(member, claims));
            after_bytes > member.room_bytes() && after_bytes > before_bytes
        };
        // Nothing but a client settles a manual batch, or starts the checkpoint that ends the past.
        let lasting = if self.is_manual { Depth::OpenBatch } else { Depth::Settled };
        let is_freeing = !self.is_manual && self.track(request.measure).is_freeing();
        let obstacle = |member: &Member| match member.crowded_since_ms() {
            Some(since_ms) if now_ms < since_ms + CROWDING_EXCUSE_MS => Obstacle::Crowded,
            _ if overflows(member, lasting) && is_freeing => Obstacle::Freeing,
            _ if overflows(member, lasting) => Obstacle::Full,
            _ if overflows(member, Depth::InFlight) => Obstacle::Reservations,
            _ if self.is_manual && !self.is_checkpointing() => Obstacle::FullUntilCheckpoint,
            _ => Obstacle::Past,
        };
        self.seats.members.values().filter(|member| overflows(member, Depth::Past)).map(obstacle).max()
    }

    /// Whether `request` could keep `first` out, once the jobs that are in flight now have ended.
    ///
    /// The measures on a node get equal shares of what `first` would leave there. So neither waits for the other's jobs,
    /// and both together leave enough.
    pub(crate) fn is_in_the_way(&self, request: &Request, first: Precedence) -> bool {
        if request.reserve_bytes.is_empty() || first.reserve_bytes == 0 {
            return false;
        }
        let claim = |measure, more_bytes, depth| {
            let kept_bytes = if measure == first.measure { first.reserve_bytes } else { 0 };
            let needs = &self.track(measure).needs;
            needs.claim_bytes(needs.reserved_bytes(more_bytes, depth).saturating_add(kept_bytes), depth)
        };
        let least_bytes: Vec<u64> = self.measures().map(|measure| claim(measure, &[], Depth::Settled)).collect();
        let more_bytes =
            claim(request.measure, &request.reserve_bytes, Depth::Past) - least_bytes[request.measure.index()];
        let cells =
            |member: &Member, measure| member.tenants(Task::Run).filter(|it| it.measure == measure).count() as u64;
        let mut is_in_the_way = false;
        for member in self.seats.members.values().filter(|member| cells(member, first.measure) > 0) {
            // Then `first` is refused for good, and nobody has to wait for it.
            let Some(left_bytes) = member.room_bytes().checked_sub(sum_on(member, &least_bytes)) else { return false };
            let shares = self.measures().filter(|&measure| cells(member, measure) > 0).count() as u64;
            is_in_the_way |= more_bytes.saturating_mul(cells(member, request.measure)) > left_bytes / shares;
        }
        is_in_the_way
    }

    /// Whether the open batch has reserved more in a cell of `measure` than one of its nodes has yet to give out.
    pub(crate) fn has_reserved_more_than_is_left(&self, measure: MeasureId) -> bool {
        let (claims, reserved_bytes) =
            (self.claims_bytes(Depth::Past, None), self.track(measure).needs.open_bytes_max(&[]));
        let left_bytes = |member: &Member| member.room_bytes().saturating_sub(sum_on(member, &claims));
        let runs_it = |member: &&Member| member.tenants(Task::Run).any(|duty| duty.measure == measure);
        self.seats.members.values().filter(runs_it).any(|member| reserved_bytes > left_bytes(member))
    }

    /// The sum of the claims on `member`.
    pub(crate) fn claimed_bytes(&self, member: &Member) -> u64 {
        sum_on(member, &self.claims_bytes(Depth::Past, None))
    }

    /// The share of its room that the fullest node has given out.
    pub fn fullness(&self) -> f64 {
        let claims = self.claims_bytes(Depth::Past, None);
        let share = |member| sum_on(member, &claims) as f64 / member.room_bytes().max(1) as f64;
        self.seats.members.values().map(share).fold(0.0, f64::max)
    }

    /// For each measure, the claim of one of its cells once `request` is in.
    fn claims_bytes(&self, depth: Depth, request: Option<&Request>) -> Vec<u64> {
        let more_bytes = |measure| request.filter(|request| request.measure == measure).map(|it| &it.reserve_bytes[..]);
        let claim = |measure| {
            let needs = &self.track(measure).needs;
            needs.claim_bytes(needs.reserved_bytes(more_bytes(measure).unwrap_or_default(), depth), depth)
        };
        self.measures().map(claim).collect()
    }
}

fn sum_on(member: &Member, claims_bytes: &[u64]) -> u64 {
    member.tenants(Task::Run).map(|duty| claims_bytes[duty.measure.index()]).fold(0, u64::saturating_add)
}

fn add_sparse(cell_bytes: &mut [u64], more_bytes: &[(CellId, u64)]) {
    for &(cell, more) in more_bytes {
        if let Some(bytes) = cell_bytes.get_mut(cell.index()) {
            *bytes = bytes.saturating_add(more);
        }
    }
}
