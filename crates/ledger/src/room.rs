//! Reserving memory before an insert is acknowledged.
//!
//! An acknowledged overflow would kill a cell, its twin and every replay. So each cell has a *claim*, which is never
//! less than any copy of it can take, and the claims of a node's cells always fit its room. A copy may be anywhere
//! between the stable checkpoint and the newest update, so the claim is the larger of the cell's past since that
//! checkpoint and its worst future.

use std::collections::VecDeque;

use roundhouse_model::CellId;
use roundhouse_protocol::Request;
use serde::{Deserialize, Serialize};

use crate::seats::Member;
use crate::{Duty, Ledger, Obstacle, Task};

/// For this long after a node took in a lost node's cell, its being full is put down to the fault.
const CROWDING_EXCUSE_MS: u64 = 60_000;

/// The memory that one measure's cells need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Needs {
    /// What any cell needs as of the newest result.
    pub settled_bytes: u64,
    /// The most that any cell needed in a published job since the stable checkpoint.
    peak_bytes: u64,
    /// The same since the newest published job that ended in a checkpoint.
    recent_peak_bytes: u64,
    /// Each cell's reservations in the open batch.
    open_bytes: Vec<u64>,
    /// Each cell's reservations in each job in flight.
    jobs_bytes: VecDeque<Vec<u64>>,
    /// Their sums.
    closed_bytes: Vec<u64>,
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
    pub fn new(cell_count: usize, empty_bytes: u64) -> Self {
        Self {
            settled_bytes: empty_bytes,
            peak_bytes: empty_bytes,
            recent_peak_bytes: empty_bytes,
            open_bytes: vec![0; cell_count],
            jobs_bytes: VecDeque::new(),
            closed_bytes: vec![0; cell_count],
        }
    }

    pub fn reserve(&mut self, reserve_bytes: &[(CellId, u64)]) {
        add_sparse(&mut self.open_bytes, reserve_bytes);
    }

    pub fn close(&mut self) {
        self.closed_bytes.iter_mut().zip(&self.open_bytes).for_each(|(closed, open)| *closed += open);
        self.jobs_bytes.push_back(self.open_bytes.clone());
        self.open_bytes.fill(0);
    }

    /// Hands back the oldest job's reservations, now that the cells have said what they really need.
    pub fn settle(&mut self, cell_bytes: u64, is_checkpoint: bool) {
        let job_bytes = self.jobs_bytes.pop_front().expect("a published job was closed");
        self.closed_bytes.iter_mut().zip(&job_bytes).for_each(|(closed, job)| *closed -= job);
        let during_bytes = cell_bytes.max(self.settled_bytes + job_bytes.iter().max().unwrap_or(&0));
        self.peak_bytes = self.peak_bytes.max(during_bytes);
        self.recent_peak_bytes = if is_checkpoint { cell_bytes } else { self.recent_peak_bytes.max(during_bytes) };
        self.settled_bytes = cell_bytes;
    }

    pub fn forget_before_checkpoint(&mut self) {
        self.peak_bytes = self.recent_peak_bytes;
    }

    /// Whether a checkpoint would free some room.
    pub fn has_larger_past(&self) -> bool {
        self.peak_bytes > self.settled_bytes
    }

    fn claim_bytes(&self, cell: usize, more_bytes: u64, depth: Depth) -> u64 {
        let counted = |part, bytes| if depth >= part { bytes } else { 0 };
        let reserved_bytes =
            counted(Depth::OpenBatch, self.open_bytes[cell]) + counted(Depth::InFlight, self.closed_bytes[cell]);
        (self.settled_bytes + reserved_bytes).saturating_add(more_bytes).max(counted(Depth::Past, self.peak_bytes))
    }
}

impl Ledger {
    /// What keeps the inserts of `request` out, if anything does.
    pub(crate) fn room_obstacle(&self, request: &Request, now_ms: u64) -> Option<Obstacle> {
        if request.reserve_bytes.is_empty() {
            return None;
        }
        let mut cell_bytes = vec![0; self.track(request.measure).policy.grid.cell_count()];
        add_sparse(&mut cell_bytes, &request.reserve_bytes);
        let more_bytes = |duty: Duty| if duty.measure == request.measure { cell_bytes[duty.index()] } else { 0 };
        let overflows = |member: &Member, depth| {
            let after_bytes = self.claims_bytes(member, depth, more_bytes);
            after_bytes > member.room_bytes() && after_bytes > self.claims_bytes(member, depth, |_| 0)
        };
        // Nothing but a client settles a manual batch, or starts the checkpoint that ends the past.
        let lasting = if self.is_manual { Depth::OpenBatch } else { Depth::Settled };
        let obstacle = |member: &Member| match member.crowded_since_ms() {
            Some(since_ms) if now_ms < since_ms + CROWDING_EXCUSE_MS => Obstacle::Crowded,
            _ if overflows(member, lasting) => Obstacle::Full,
            _ if overflows(member, Depth::InFlight) => Obstacle::Reservations,
            _ if self.is_manual && !self.is_checkpointing() => Obstacle::FullUntilCheckpoint,
            _ => Obstacle::Past,
        };
        self.seats.members.values().filter(|member| overflows(member, Depth::Past)).map(obstacle).max()
    }

    /// The sum of the claims on `member`.
    pub(crate) fn claimed_bytes(&self, member: &Member) -> u64 {
        self.claims_bytes(member, Depth::Past, |_| 0)
    }

    /// The share of its room that the fullest node has given out.
    pub fn fullness(&self) -> f64 {
        let share = |member| self.claimed_bytes(member) as f64 / member.room_bytes().max(1) as f64;
        self.seats.members.values().map(share).fold(0.0, f64::max)
    }

    fn claims_bytes(&self, member: &Member, depth: Depth, more_bytes: impl Fn(Duty) -> u64) -> u64 {
        let claim = |duty: Duty| self.track(duty.measure).needs.claim_bytes(duty.index(), more_bytes(duty), depth);
        member.tenants(Task::Run).map(claim).fold(0, u64::saturating_add)
    }
}

fn add_sparse(cell_bytes: &mut [u64], more_bytes: &[(CellId, u64)]) {
    for &(cell, more) in more_bytes {
        if let Some(bytes) = cell_bytes.get_mut(cell.index()) {
            *bytes = bytes.saturating_add(more);
        }
    }
}
