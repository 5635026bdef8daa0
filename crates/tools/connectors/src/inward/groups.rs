//! The updates of one request, with the places where they may be parted.

use std::ops::Deref;

use roundhouse_client::Update;

/// Updates in groups, each of which must be in one batch: the transactions of Postgres, or the records of Kafka.
#[derive(Clone, Debug, Default)]
pub struct Groups {
    updates: Vec<Update>,
    ends: Vec<usize>,
}

impl Groups {
    pub fn of(group: impl IntoIterator<Item = Update>) -> Self {
        let mut groups = Self::default();
        groups.push(group);
        groups
    }

    pub fn push(&mut self, group: impl IntoIterator<Item = Update>) {
        let start = self.updates.len();
        self.updates.extend(group);
        self.ends.extend(Some(self.updates.len()).filter(|&end| end > start));
    }

    pub fn each(&self) -> impl DoubleEndedIterator<Item = &[Update]> {
        let start = |index: usize| index.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.ends.iter().enumerate().map(move |(index, &end)| &self.updates[start(index)..end])
    }
}

impl Deref for Groups {
    type Target = [Update];

    fn deref(&self) -> &[Update] {
        &self.updates
    }
}
