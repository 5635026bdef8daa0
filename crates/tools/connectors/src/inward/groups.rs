//! The updates of one request, with the places where they may be parted.

use std::ops::Deref;

use roundhouse_client::NamedUpdate;

/// A request can be parted about this often. Each such place costs a copy of the position.
pub const STOP_EVERY: usize = 128;

/// Updates in groups, each of which must be in one batch: the transactions of Postgres, or the records of Kafka.
#[derive(Clone, Debug)]
pub struct Groups<P> {
    updates: Vec<NamedUpdate>,
    ends: Vec<usize>,
    size: usize,
    /// Some of the groups' ends, each with the source's position there.
    pub stops: Vec<(usize, P)>,
}

impl<P> Default for Groups<P> {
    fn default() -> Self {
        Self { updates: Vec::new(), ends: Vec::new(), size: 0, stops: Vec::new() }
    }
}

impl<P> Groups<P> {
    pub fn of(group: impl IntoIterator<Item = NamedUpdate>) -> Self {
        let mut groups = Self::default();
        groups.push(group);
        groups
    }

    pub fn push(&mut self, group: impl IntoIterator<Item = NamedUpdate>) {
        let start = self.updates.len();
        self.updates.extend(group);
        self.size += NamedUpdate::size_of(&self.updates[start..]);
        self.ends.extend(Some(self.updates.len()).filter(|&end| end > start));
    }

    pub fn wants_stop(&self) -> bool {
        self.updates.len() >= self.stops.last().map_or(0, |stop| stop.0) + STOP_EVERY
    }

    /// Notes the position after the last group.
    pub fn stop_at(&mut self, position: P) {
        self.stops.push((self.updates.len(), position));
    }

    /// Each must keep its size.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut NamedUpdate> {
        self.updates.iter_mut()
    }

    /// How many of a request's updates they count for.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn each(&self) -> impl DoubleEndedIterator<Item = &[NamedUpdate]> {
        let start = |index: usize| index.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.ends.iter().enumerate().map(move |(index, &end)| &self.updates[start(index)..end])
    }
}

impl<P> Deref for Groups<P> {
    type Target = [NamedUpdate];

    fn deref(&self) -> &[NamedUpdate] {
        &self.updates
    }
}
