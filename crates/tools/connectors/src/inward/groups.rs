//! The updates of one request, with the places where they may be parted.

use std::ops::Deref;

use roundhouse_client::NamedUpdate;

/// Updates in groups, each of which must be in one batch: the transactions of Postgres, or the records of Kafka.
#[derive(Clone, Debug, Default)]
pub struct Groups {
    updates: Vec<NamedUpdate>,
    ends: Vec<usize>,
    size: usize,
}

impl Groups {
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

    /// How many of a request's updates they count for.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn each(&self) -> impl DoubleEndedIterator<Item = &[NamedUpdate]> {
        let start = |index: usize| index.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.ends.iter().enumerate().map(move |(index, &end)| &self.updates[start(index)..end])
    }
}

impl Deref for Groups {
    type Target = [NamedUpdate];

    fn deref(&self) -> &[NamedUpdate] {
        &self.updates
    }
}
