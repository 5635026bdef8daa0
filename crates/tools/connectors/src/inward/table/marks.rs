//! How far each partition has got in the database's log. That tells when a repeat may reach back beyond what is remembered.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

use crate::inward::records::changes::{Change, Kind, Moment};

/// A position has room for the whole marks of so many partitions, if they take at most so many bytes.
const WHOLE_MAX: (usize, usize) = (64, 1_900);
/// It begins the text of marks that are not whole.
const SHORT: char = '~';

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
    /// If `newest` is only that of all partitions, the [`Mark::checksum`] of the true one.
    checksum: Option<[u8; 2]>,
}

impl Mark {
    fn checksum(self) -> [u8; 2] {
        let (time_ms, place) = self.newest;
        self.checksum.unwrap_or((place.iter().fold(mix(time_ms), |hash, part| mix(hash ^ part)) as u16).to_le_bytes())
    }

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
            let Mark { newest, place, checksum } = &mut self.0[partition];
            checksum.take_if(|_| (moment.time_ms, moment.place) > *newest);
            (*newest, *place) = ((moment.time_ms, moment.place).max(*newest), moment.place.max(*place));
        }
    }

    /// Makes them fit the position in a topic of `count` partitions. Each may become the greatest of all, with a checksum of its own.
    pub fn shorten(&mut self, count: usize) {
        let is_whole = self.0.iter().all(|mark| mark.checksum.is_none());
        if is_whole && count <= WHOLE_MAX.0 && String::from(self.clone()).len() <= WHOLE_MAX.1 {
            return;
        }
        let Mark { newest, place, .. } = self.greatest();
        self.0.iter_mut().for_each(|mark| *mark = Mark { newest, place, checksum: Some(mark.checksum()) });
    }

    /// Makes those whole again whose latest commit is among the `recalled` changes. The others stay bounds, though loose ones.
    pub fn restore(&mut self, recalled: &Self) {
        for (partition, mark) in self.0.iter_mut().enumerate() {
            if mark.checksum == Some(recalled.of(partition).checksum()) {
                *mark = Mark { place: mark.place, ..recalled.of(partition) };
            }
        }
    }

    fn greatest(&self) -> Mark {
        self.0.iter().fold(Mark::default(), |all, mark| Mark {
            newest: all.newest.max(mark.newest),
            place: all.place.max(mark.place),
            checksum: None,
        })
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
        if marks.0.iter().any(|mark| mark.checksum.is_some()) {
            let (all, checksums) = (marks.greatest(), Vec::from_iter(marks.0.iter().map(|mark| mark.checksum())));
            return format!("{SHORT}{}", packed(&(all.newest, all.place, checksums)));
        }
        let short = Vec::from_iter(
            marks.0.iter().map(|mark| (mark.newest, Some(mark.place).filter(|&it| it != mark.newest.1))),
        );
        packed(&short)
    }
}

fn packed(numbers: &impl Serialize) -> String {
    BASE64_STANDARD_NO_PAD.encode(postcard::to_stdvec(numbers).expect("a vector takes any numbers"))
}

impl TryFrom<String> for Marks {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let bytes = BASE64_STANDARD_NO_PAD.decode(text.trim_start_matches(SHORT))?;
        if text.starts_with(SHORT) {
            let (newest, place, checksums): (_, _, Vec<_>) = postcard::from_bytes(&bytes)?;
            return Ok(Self(checksums.into_iter().map(|sum| Mark { newest, place, checksum: Some(sum) }).collect()));
        }
        let short: Vec<((u64, _), Option<_>)> = postcard::from_bytes(&bytes)?;
        Ok(Self(
            short
                .into_iter()
                .map(|(newest, place)| Mark { newest, place: place.unwrap_or(newest.1), checksum: None })
                .collect(),
        ))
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
            let before =
                Mark { newest: (time_ms, [high, middle, low.saturating_sub(1)]), place: [u64::MAX; 3], checksum: None };
            *bound = Some(before).max(*bound);
        }
    }

    /// Ends the reading. Where what was `recalled` falls short of what was `saved`, it may all have been repeats.
    pub fn end_recall(&mut self, recalled: &Marks, saved: &Marks) {
        for (&partition, (_, bound)) in &mut self.unread {
            let (recalled, saved) = (recalled.of(partition), saved.of(partition));
            if recalled.newest < saved.newest || saved.checksum.is_some() {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// As long as one of SQL Server's.
    fn moment(number: usize) -> Moment {
        Moment { place: [1 << 30, 1 << 30, number as u64 + 1], time_ms: 1_790_000_000_000 + number as u64 }
    }

    fn up_to(count: usize) -> Marks {
        let mut marks = Marks::default();
        for partition in 0..count {
            marks.note(partition, Moment { place: [1 << 31; 3], time_ms: 1 });
            marks.note(partition, moment(10 * partition));
        }
        marks
    }

    fn saved(mut marks: Marks, count: usize) -> Marks {
        marks.shorten(count);
        let text = String::from(marks);
        assert!(text.len() <= if count > WHOLE_MAX.0 { 750 } else { WHOLE_MAX.1 }, "{count}: {text}");
        text.try_into().unwrap()
    }

    #[test]
    fn marks_that_would_not_fit_come_back_from_the_records_or_stay_bounds() {
        for count in [2, 64, 65, 250] {
            let mut recalled = up_to(count);
            recalled.0[0] = Mark::default();
            let (mut marks, mut horizons) = (saved(up_to(count), count), Horizons::default());
            marks.restore(&recalled);
            (0..count).for_each(|partition| horizons.leave_out(partition, Lack::Records));
            horizons.end_recall(&recalled, &marks);
            assert_eq!(horizons.lack(0, moment(0)), Some(Lack::Records));
            assert_eq!(horizons.lack(0, moment(10 * count)), None);
            assert_eq!(horizons.lack(1, moment(11)), None, "a partition that lags has no repeat");

            // A longer reading finds the rest, although a position was saved meanwhile.
            let mut marks = saved(marks, count);
            marks.restore(&up_to(count));
            assert!(marks.0.iter().map(|mark| mark.newest).eq(up_to(count).0.iter().map(|mark| mark.newest)));
        }
    }
}
