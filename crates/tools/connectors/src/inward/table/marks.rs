//! How far each partition has got in the database's log. That tells when a repeat may reach back beyond what is remembered.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::inward::records::changes::{Change, Kind, Moment};

/// Why it is not known whether a change is a repeat.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    /// Too few rows are remembered.
    Rows,
    /// Too few records were read again.
    Records,
    /// The topic no longer has the records that would tell.
    Discarded,
    /// Its row has had just such a change at the same place in the log, where nothing orders changes.
    Order,
    /// Its record does not say where it is in the log.
    Place,
}

/// A bound on some changes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    /// The latest commit, and the greatest place of that time.
    newest: (u64, [u64; 3]),
    /// The greatest place of all. A change beyond it is new, even if the database's clock has gone back.
    place: [u64; 3],
}

impl Mark {
    fn covers(self, moment: Moment) -> bool {
        moment.is_known() && (moment.time_ms, moment.place) <= self.newest && moment.place <= self.place
    }
}

/// For each partition, a bound on the changes that it has had.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Marks(Vec<Mark>);

impl Marks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, partition: usize, moment: Moment) {
        if moment.is_known() {
            self.0.resize(self.0.len().max(partition + 1), Mark::default());
            let Mark { newest, place } = &mut self.0[partition];
            (*newest, *place) = ((moment.time_ms, moment.place).max(*newest), moment.place.max(*place));
        }
    }

    /// The lesser of each two.
    #[cfg(feature = "kafka")]
    pub fn and(self, other: Self) -> Self {
        Self(self.0.into_iter().zip(other.0).map(|(one, other)| one.min(other)).collect())
    }

    fn of(&self, partition: usize) -> Mark {
        self.0.get(partition).copied().unwrap_or_default()
    }
}

impl From<Marks> for String {
    fn from(marks: Marks) -> Self {
        let short = Vec::from_iter(
            marks.0.iter().map(|mark| (mark.newest, Some(mark.place).filter(|&it| it != mark.newest.1))),
        );
        BASE64_STANDARD_NO_PAD.encode(postcard::to_stdvec(&short).expect("a vector takes any numbers"))
    }
}

impl TryFrom<String> for Marks {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let short: Vec<((u64, _), Option<_>)> = postcard::from_bytes(&BASE64_STANDARD_NO_PAD.decode(text)?)?;
        Ok(Self(short.into_iter().map(|(newest, place)| Mark { newest, place: place.unwrap_or(newest.1) }).collect()))
    }
}

/// Bounds on the changes that have been applied, and are not remembered.
#[derive(Default)]
pub struct Horizons {
    /// The marks at the end of the older generation of rows, and at the end of the one before, which is forgotten.
    generations: [Marks; 2],
    /// For each partition that was not read again from its first record, why not, and a bound on what was left out.
    unread: BTreeMap<usize, (Lack, Option<Mark>)>,
}

impl Horizons {
    /// Notes that a generation of rows ends at `marks`.
    pub fn turn(&mut self, marks: &Marks) {
        self.generations = [marks.clone(), std::mem::take(&mut self.generations[0])];
    }

    /// Notes that a partition's first records will not be read again.
    pub fn leave_out(&mut self, partition: usize, lack: Lack) {
        self.unread.insert(partition, (lack, None));
    }

    /// Notes a change that is read again. Those that were left out are older than the first. The times of commits are only
    /// roughly in order, so each one that `is_early` raises that bound.
    pub fn recall(&mut self, partition: usize, change: &Change, is_early: bool) {
        let Some((_, bound)) = self.unread.get_mut(&partition) else { return };
        if change.kind == Kind::Listed {
            self.unread.remove(&partition);
        } else if change.moment.is_known() && (is_early || bound.is_none()) {
            let Moment { place: [high, middle, low], time_ms } = change.moment;
            let before = Mark { newest: (time_ms, [high, middle, low.saturating_sub(1)]), place: [u64::MAX; 3] };
            *bound = Some(before).max(*bound);
        }
    }

    /// Ends the reading. Where what was `recalled` falls short of what was `saved`, it may all have been repeats.
    pub fn end_recall(&mut self, recalled: &Marks, saved: &Marks) {
        for (&partition, (_, bound)) in &mut self.unread {
            let (recalled, saved) = (recalled.of(partition), saved.of(partition));
            if recalled.newest < saved.newest {
                *bound = Some(saved);
            }
        }
    }

    /// What is missing, if a change at this moment may repeat one that is not remembered.
    pub fn lack(&self, partition: usize, moment: Moment) -> Option<Lack> {
        let unread = self.unread.get(&partition).filter(|(_, bound)| bound.is_some_and(|bound| bound.covers(moment)));
        unread.map(|&(lack, _)| lack).or(self.generations[1].of(partition).covers(moment).then_some(Lack::Rows))
    }
}
