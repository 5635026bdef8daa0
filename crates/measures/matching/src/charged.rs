//! Which cells a request has been charged a record for, for each of its vertices.
//!
//! A gateway does this for every insert. An index that grew as it went took longer than all the rest of its work.

use std::hash::BuildHasher;

use roundhouse_model::mix;

/// A table of ids, each with a set of positions in its line. A place with no position is free.
pub struct Charged {
    /// So that nobody can choose ids that crowd one place. No result depends on it.
    secret: u64,
    places: Vec<(u64, u32)>,
}

impl Charged {
    /// A table for at most `count` ids.
    #[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "see `secret`")]
    pub fn with_room(count: usize) -> Self {
        let secret = std::hash::RandomState::new().hash_one(0);
        Self { secret, places: vec![(0, 0); (2 * count).next_power_of_two()] }
    }

    /// The positions of `id`. The caller must leave at least one.
    #[inline]
    pub fn positions(&mut self, id: u64) -> &mut u32 {
        let mask = self.places.len() - 1;
        let mut at = mix(id ^ self.secret) as usize & mask;
        while self.places[at].1 != 0 && self.places[at].0 != id {
            at = (at + 1) & mask;
        }
        self.places[at].0 = id;
        &mut self.places[at].1
    }
}
