//! Places in a history that can fork.
//!
//! If disks are put back from old copies, or a recovery is forced, the same numbers are given out again for other things. But each
//! leader draws a random [`Timeline`], so a number with its timeline means one thing, and stands for all that came before it.
//!
//! ```
//! use roundhouse_model::{Order, Position, Timeline, Lineage};
//!
//! let at = |timeline, index| Position { timeline: Timeline(timeline), index };
//! let mut timelines = Lineage::default();
//! timelines.note(at(7, 10));
//! timelines.note(at(9, 20));
//! let orders = [at(7, 19), at(7, 20), at(9, 31)].map(|position| timelines.order(position, 30));
//! assert_eq!(orders, [Order::Before, Order::Forked, Order::After]);
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{FormatVersion, mix};

/// Of a position from before so many leaders, nothing can be said.
const TIMELINES_MAX: usize = 256;

/// What one leader has added to a history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timeline(pub u32);

impl Timeline {
    /// That of all which came before any was drawn.
    pub const FIRST: Self = Self(0);
    /// The first format in which the log's entries and the checkpoints have one.
    pub const FORMAT: FormatVersion = FormatVersion(17);

    /// That of a leader in `term`, whose process has the random number `incarnation`.
    pub fn drawn(incarnation: u64, term: u64) -> Self {
        Self((mix(mix(incarnation) ^ term) as u32).max(1))
    }
}

/// One step of some history, such as an entry of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Who made it.
    pub timeline: Timeline,
    /// Its number.
    pub index: u64,
}

/// How a position stands to the end of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// The history has it.
    Before,
    /// The history is shorter, and may yet come to it.
    After,
    /// The history has gone another way.
    Forked,
    /// It is too old to tell.
    Forgotten,
}

impl Order {
    /// Whether the history surely lacks the position.
    pub fn is_lacking(self) -> bool {
        matches!(self, Self::After | Self::Forked)
    }
}

/// The timelines of one history, each by its first index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    marks: BTreeMap<u64, u32>,
}

impl Lineage {
    /// Notes that the history has come to `position`.
    pub fn note(&mut self, position: Position) {
        if self.at(position.index) != Some(position) {
            self.marks.insert(position.index, position.timeline.0);
        }
        if self.marks.len() > TIMELINES_MAX {
            self.marks.pop_first();
        }
    }

    /// The position that `index` has in this history, unless that is forgotten.
    pub fn at(&self, index: u64) -> Option<Position> {
        let noted = self.marks.range(..=index).next_back().map(|(_, &mark)| Timeline(mark));
        let timeline = noted.or((self.marks.len() < TIMELINES_MAX).then_some(Timeline::FIRST))?;
        Some(Position { timeline, index })
    }

    /// How `position` stands to this history, as far as that goes through the index `end`.
    pub fn order(&self, position: Position, end: u64) -> Order {
        let Some(own) = self.at(position.index.min(end)) else { return Order::Forgotten };
        let has_had =
            |timeline| timeline == Timeline::FIRST || self.marks.range(..=end).any(|(_, &it)| Timeline(it) == timeline);
        match (own.timeline == position.timeline, position.index <= end) {
            (true, true) => Order::Before,
            (false, true) => Order::Forked,
            (false, false) if has_had(position.timeline) => Order::Forked,
            (_, false) => Order::After,
        }
    }

    /// Goes on after the index `end` with other timelines, each given by its first position.
    pub fn continued(&self, end: u64, later: impl IntoIterator<Item = Position>) -> Self {
        let mut timelines = self.clone();
        // None is taken out, as a table that is not full says that it has forgotten nothing.
        let last = self.at(end).map(|it| it.timeline).unwrap_or_default();
        timelines.marks.range_mut(end + 1..).for_each(|(_, timeline)| *timeline = last.0);
        for Position { timeline, index } in later {
            timelines.marks.range_mut(index..).for_each(|(_, it)| *it = timeline.0);
            timelines.note(Position { timeline, index });
        }
        timelines
    }
}

/// A history up to some index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// Its timelines. Any that begin after its end do not count.
    pub timelines: Arc<Lineage>,
    /// Its last index.
    pub end: u64,
}

impl Ancestry {
    /// How `position` stands to it.
    pub fn order(&self, position: Position) -> Order {
        self.timelines.order(position, self.end)
    }

    /// The position of its end.
    pub fn last(&self) -> Option<Position> {
        self.timelines.at(self.end)
    }

    /// Whether each has something in the place of what the `other` has.
    pub fn is_forked_from(&self, other: &Self) -> bool {
        other.timelines.at(self.end.min(other.end)).is_some_and(|shared| self.order(shared) == Order::Forked)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A history with a step on each of these timelines.
    fn ancestry(steps: &[u32]) -> Ancestry {
        let mut timelines = Lineage::default();
        (1..).zip(steps).for_each(|(index, &it)| timelines.note(Position { timeline: Timeline(it), index }));
        Ancestry { timelines: timelines.into(), end: steps.len() as u64 }
    }

    /// Leaders from the number `first` on, each with so many steps.
    fn steps(first: u32, counts: &[usize]) -> Vec<u32> {
        (first..).zip(counts).flat_map(|(timeline, &count)| vec![timeline; count]).collect()
    }

    proptest! {
        #[test]
        fn two_histories_are_forked_just_if_neither_begins_the_other(
            one in prop::collection::vec(1..4_usize, 1..6),
            shared_count in 0..16_usize,
            later in prop::collection::vec(1..4_usize, 0..4),
        ) {
            let one = steps(0, &one);
            let shared = &one[..shared_count.min(one.len())];
            let other = [shared, &steps(100, &later)].concat();
            let is_forked = !one.starts_with(&other) && !other.starts_with(&one);
            prop_assert_eq!(ancestry(&one).is_forked_from(&ancestry(&other)), is_forked);
            let positions = || (1..).zip(&other).map(|(index, &it)| Position { timeline: Timeline(it), index });
            let continued = ancestry(&one).timelines.continued(shared.len() as u64, positions().skip(shared.len()));
            for position in positions() {
                let (order, own) = (ancestry(&one).order(position), &other[..position.index as usize]);
                prop_assert_eq!(order == Order::Before, one.starts_with(own));
                prop_assert!(order == Order::After || order == Order::Before || !own.starts_with(&one));
                prop_assert_eq!(continued.at(position.index), Some(position));
            }
        }
    }

    #[test]
    fn a_position_from_before_too_many_leaders_is_never_called_forked() {
        let long = ancestry(&Vec::from_iter(1..400));
        let order = |index| long.order(Position { timeline: Timeline(index), index: index.into() });
        assert_eq!([order(1), order(143), order(144)], [Order::Forgotten, Order::Forgotten, Order::Before]);
        assert_eq!(long.timelines.continued(300, []).at(1), None);
    }
}
