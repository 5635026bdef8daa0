//! Adding up the cells' [reservations](super::room) on a node, as they are or as they would be after some change.

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;
use roundhouse_protocol::Migration;

use crate::placement::member::{Member, Task};

/// A node's last 3%, which is one part in so many, is its *margin*. Inserts stop once that is reached, unless they are a restore's.
pub(crate) const MARGIN_PARTS: u64 = 32;

/// For each measure, the reservation of one of its cells.
#[derive(Clone)]
pub(crate) struct Reservations {
    cell_bytes: BTreeMap<LayoutId, u64>,
    /// Old and new layouts that a node never runs at the same time.
    exclusive: Vec<[LayoutId; 2]>,
    /// Whether each node's margin counts as taken.
    has_margin: bool,
}

impl Reservations {
    pub fn new(cell_bytes: BTreeMap<LayoutId, u64>) -> Self {
        Self { cell_bytes, exclusive: Vec::new(), has_margin: false }
    }

    pub fn of(&self, measure: LayoutId) -> u64 {
        self.cell_bytes[&measure]
    }

    /// The same with another reservation for `measure`, which need not exist yet.
    pub fn with(mut self, measure: LayoutId, cell_bytes: u64) -> Self {
        self.cell_bytes.insert(measure, cell_bytes);
        self
    }

    /// The same with every cell's larger by one part in so many.
    pub fn grown_by_one_in(self, parts: u64) -> Self {
        self.grown_by(|_, bytes| bytes / parts)
    }

    /// The same with every cell's larger by what `more_bytes` gives for its measure and its present one.
    pub fn grown_by(mut self, more_bytes: impl Fn(LayoutId, u64) -> u64) -> Self {
        self.cell_bytes.iter_mut().for_each(|(&id, bytes)| *bytes = bytes.saturating_add(more_bytes(id, *bytes)));
        self
    }

    /// The same if no node ever ran both layouts of `migration` at once.
    pub fn in_turns(mut self, migration: Migration) -> Self {
        self.exclusive.push([migration.from, migration.to]);
        self
    }

    /// The same with each node's [margin](MARGIN_PARTS) taken, so that whatever fits beside them can still take inserts.
    pub fn with_margin(self) -> Self {
        Self { has_margin: true, ..self }
    }

    /// By how much those on `member` exceed its room.
    pub fn excess_bytes(&self, member: &Member) -> u64 {
        self.on(member).saturating_sub(member.quota_bytes())
    }

    /// The sum of the reservations on `member`.
    pub fn on(&self, member: &Member) -> u64 {
        let cells = || member.tenants(Task::Run).map(|assignment| assignment.measure);
        let sum = |measure| self.of(measure).saturating_mul(cells().filter(|&id| id == measure).count() as u64);
        let spared_bytes: u64 = self.exclusive.iter().map(|&[old, new]| sum(old).min(sum(new))).sum();
        let margin_bytes = if self.has_margin { member.quota_bytes() / MARGIN_PARTS } else { 0 };
        cells().map(|measure| self.of(measure)).fold(member.dropped_bytes() + margin_bytes, u64::saturating_add)
            - spared_bytes
    }
}
