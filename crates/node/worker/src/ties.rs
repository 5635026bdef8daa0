//! Picks the first few by name among a vertex's edges of one weight, in bounded memory however many have changed.
//!
//! The edges of a past batch are the present ones, plus each later change's old edge, less its new one. A *pass* adds that up for a
//! window of names. If too few are left, the next pass goes on behind the window. It skips most of those that came after the batch,
//! as the first pass has also added up all edges in buckets by id, and a bucket whose sum is 0 has none of the batch's.

use roundhouse_model::mix;
use roundhouse_protocol::{ReadEdges, ReadError};

use crate::edges::Failure;

const WINDOW_MAX: usize = 12 << 10;
const BUCKETS: usize = 1 << 15;

/// A far end's name, and its id. One without a name comes first.
type Far<'a> = (Option<&'a [u8]>, u64);

/// The sums of the first far ends.
struct Window<'a> {
    len: usize,
    sums: Vec<(Far<'a>, i32)>,
    /// Its last, once it has had to leave any out.
    last: Option<Far<'a>>,
}

impl<'a> Window<'a> {
    fn add(&mut self, far: Far<'a>, sign: i32) {
        if self.last.is_none_or(|last| far <= last) {
            self.sums.push((far, sign));
            if self.sums.len() == 2 * self.len {
                self.settle();
            }
        }
    }

    fn settle(&mut self) {
        self.sums.sort_unstable();
        self.sums.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 += next.1).is_some());
        self.sums.retain(|&(_, sum)| sum != 0);
        if self.sums.len() > self.len {
            self.sums.truncate(self.len);
            self.last = self.sums.last().map(|&(far, _)| far);
        }
    }
}

/// The first `count` of the ids whose signs in `list` add up to 1. Those of all others must add up to 0.
///
/// It cannot place one whose `name` has been freed since the batch, so it returns all those too. A later batch will do better
/// if they are too many.
pub(crate) fn first_by_name<'a>(
    count: usize,
    name: impl Fn(u64) -> Option<&'a [u8]>,
    mut list: impl FnMut(&mut dyn FnMut(u64, i32)) -> Result<(), Failure>,
) -> Result<Vec<u64>, Failure> {
    let (mut buckets, mut after) = (vec![[0i32; 2]; BUCKETS], None);
    let (mut named, mut unnamed) = (Vec::new(), Vec::new());
    loop {
        let len = if after.is_none() { count + 64 } else { WINDOW_MAX };
        let mut window = Window { len, sums: Vec::with_capacity(2 * len), last: None };
        list(&mut |id, sign| {
            let bucket = &mut buckets[mix(id) as usize % BUCKETS];
            if after.is_some() && *bucket == [0; 2] {
                return;
            }
            let far = (name(id), id);
            let sum = &mut bucket[usize::from(far.0.is_some())];
            match after {
                None => *sum += sign,
                Some(after) if *sum == 0 || far <= after => return,
                Some(_) => {}
            }
            window.add(far, sign);
        })?;
        window.settle();
        for ((text, id), _) in window.sums {
            if text.is_some() { &mut named } else { &mut unnamed }.push(id);
        }
        if unnamed.len() > ReadEdges::LIMIT_MAX.into() {
            return Err(Failure::Declined(ReadError::Forgotten));
        }
        after = window.last;
        if after.is_none() || named.len() >= count {
            unnamed.extend(named.into_iter().take(count));
            return Ok(unnamed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_the_first_of_a_past_batch_in_a_few_passes_among_any_changes() {
        let texts = Vec::from_iter((0..300_000).map(|id| mix(!id).to_string()));
        for (old_count, count) in [(200, 10), (200, 199), (20_000, 10_000), (150_000, 1), (300_000, 100)] {
            // A few old names have been freed, and half of the new ones were not there yet.
            let has_name = |id: u64| !id.is_multiple_of(if id < old_count { 97 } else { 2 });
            let name = |id| has_name(id).then(|| texts[id as usize].as_bytes());
            let mut pass_count = 0;
            let found = first_by_name(count, name, |add| {
                pass_count += 1;
                (0..300_000).for_each(|id| add(id, 1));
                (old_count..300_000).for_each(|id| add(id, -1));
                Ok(())
            });
            let mut expected = Vec::from_iter(0..old_count);
            expected.sort_by_key(|&id| name(id));
            expected.truncate(old_count.div_ceil(97) as usize + count);
            assert!(found.ok() == Some(expected) && pass_count <= 8, "{count} of {old_count} in {pass_count} passes");
        }
    }
}
