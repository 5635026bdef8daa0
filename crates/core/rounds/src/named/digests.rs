//! Putting the digests right while some vertices have aliases, which the measure has used in place of their FNV-1a.
//!
//! Only an edge's cell has the names of both ends, so that works out by how much the edge's term is off. Then the errors
//! are added up along the rows, and along the columns. In format 17, the homes of aliases first tell it of their pairs' changes.

use std::collections::BTreeMap;

use bytes::Bytes;
use roundhouse_model::{CellId, FormatVersion, Update};

use super::table::Table;
use super::{Named, SIDES};
use crate::{Cell, Change, Neighbour, Side, View};

/// From this format on, a cell looks its aliases' pairs up. The homes' messages had no bound.
pub(super) const HOMES_ARE_SILENT: FormatVersion = FormatVersion(18);

/// A pair that has begun or ended: its left, its right, the side whose home says so, and 1 or -1.
type PairChange = [u64; 4];

/// The errors of one cell.
pub(super) struct Errors<'a> {
    pub measure: &'a Named,
    pub tables: &'a [Table; 2],
}

impl Errors<'_> {
    fn is_alias(&self, end: Side, id: u64) -> bool {
        self.tables[self.measure.side(end) as usize].get(id).is_some_and(|entry| entry.is_alias())
    }

    /// What must be added to the measure's term for `update`.
    fn of(&self, update: Update) -> u64 {
        let digest_id = |end, id| self.tables[self.measure.side(end) as usize].digest_id(id);
        let src = digest_id(super::side_of(update.op.is_on_right()), update.src);
        let dst = if update.op.is_on_edge() { digest_id(Side::Right, update.dst) } else { update.dst };
        let term = |update| self.measure.inner.digest_term(&update);
        term(Update { src, dst, ..update }).wrapping_sub(term(update))
    }

    /// That of the edges of `cell`, and of the capacities whose home it is.
    pub fn of_graph(&self, here: CellId, cell: &dyn Cell) -> u64 {
        if !self.measure.is_bipartite {
            return cell.edges().map(|update| self.of(update)).fold(0, u64::wrapping_add);
        }
        let mut sum = 0u64;
        for left in self.tables[0].aliases() {
            let mut add = |it: Neighbour| sum = sum.wrapping_add(self.of(Update::weighted(left, it.id, it.weight)));
            cell.neighbours(Side::Left, left, &mut add);
        }
        for right in self.tables[1].aliases() {
            cell.neighbours(Side::Right, right, &mut |Neighbour { id, weight }| {
                if !self.is_alias(Side::Left, id) {
                    sum = sum.wrapping_add(self.of(Update::weighted(id, right, weight)));
                }
            });
            let capacity = cell.capacity(right).filter(|&it| it != 1 && self.measure.home(Side::Right, right) == here);
            sum = sum.wrapping_add(capacity.map_or(0, |capacity| self.of(Update::capacity(right, capacity))));
        }
        sum
    }

    /// That of the pairs among the edges of `cell`.
    pub fn of_matching(&self, cell: &dyn Cell) -> u64 {
        let mut sum = 0u64;
        let mut add = |left, right| sum = sum.wrapping_add(self.of(Update::pair(left, right)));
        self.tables[0].aliases().filter_map(|left| Some((left, cell.mate(left)?))).for_each(|it| add(it.0, it.1));
        for right in self.tables[1].aliases() {
            cell.neighbours(Side::Right, right, &mut |Neighbour { id, .. }| {
                if cell.mate(id) == Some(right) && !self.is_alias(Side::Left, id) {
                    add(id, right);
                }
            });
        }
        sum
    }

    /// That of the changes in a message of [`PairChanges::messages`].
    pub fn of_pairs(&self, message: &[u8]) -> u64 {
        let changes = message.chunks_exact(size_of::<PairChange>()).map(bytemuck::pod_read_unaligned::<PairChange>);
        // If both ends are aliases, both homes have spoken.
        let changes = changes.filter(|&[left, _, side, _]| side == 0 || !self.is_alias(Side::Left, left));
        changes
            .map(|[left, right, _, sign]| self.of(Update::pair(left, right)).wrapping_mul(sign))
            .fold(0, u64::wrapping_add)
    }
}

/// How one job has changed the pairs of the aliases whose home a cell is.
#[derive(Default)]
pub(super) struct PairChanges {
    /// The error of those whose edges it has itself.
    pub own_error: u64,
    /// The others, by the cell of the edge.
    others: BTreeMap<CellId, Vec<u8>>,
}

impl PairChanges {
    /// For each of `peers`, those of its edges.
    pub fn messages(mut self, peers: &[CellId]) -> Vec<Bytes> {
        peers.iter().map(|peer| self.others.remove(peer).unwrap_or_default().into_boxed_slice().into()).collect()
    }
}

/// A view that notes those changes on their way to the real one.
pub(super) struct WatchedView<'a> {
    pub view: &'a mut dyn View,
    pub here: CellId,
    pub errors: Errors<'a>,
    pub changes: &'a mut PairChanges,
}

#[deny(clippy::missing_trait_methods)]
impl View for WatchedView<'_> {
    fn record(&mut self, change: Change) {
        let (Change { key, old, new }, tables) = (change, self.errors.measure.inner.pair_tables());
        if let Some(side) = SIDES.into_iter().find(|&side| tables.is_some_and(|it| it[side as usize] == key.table))
            && old.is_some() != new.is_some()
            && self.errors.is_alias(side, key.id)
        {
            let [left, right] = if side == Side::Left { [key.id, key.second] } else { [key.second, key.id] };
            let change: PairChange = [left, right, side as u64, if new.is_some() { 1 } else { u64::MAX }];
            let (PairChanges { own_error, others }, change) = (&mut *self.changes, bytemuck::bytes_of(&change));
            match self.errors.measure.cell_of(left, right) {
                cell if cell == self.here => *own_error = own_error.wrapping_add(self.errors.of_pairs(change)),
                cell => others.entry(cell).or_default().extend(change),
            }
        }
        self.view.record(change);
    }

    fn clear(&mut self, table: u8) {
        self.view.clear(table);
    }
}
