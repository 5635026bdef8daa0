//! Reading a list of numbers that is known to be short. A number of one byte takes eight in memory, so a damaged list must not be long.

use std::fmt;

use serde::Deserializer;
use serde::de::{Error, SeqAccess, Visitor};

/// More than there can be cells in a grid, or jobs in flight.
const LEN_MAX: usize = 1 << 16;

struct Numbers;

impl<'de> Visitor<'de> for Numbers {
    type Value = Vec<u64>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "up to {LEN_MAX} numbers")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<u64>, A::Error> {
        let numbers: Vec<u64> = std::iter::from_fn(|| items.next_element::<u64>().transpose())
            .take(LEN_MAX + 1)
            .collect::<Result<_, _>>()?;
        if numbers.len() > LEN_MAX { Err(Error::invalid_length(numbers.len(), &self)) } else { Ok(numbers) }
    }
}

pub(crate) fn read<'de, D: Deserializer<'de>, L: From<Vec<u64>>>(deserializer: D) -> Result<L, D::Error> {
    deserializer.deserialize_seq(Numbers).map(L::from)
}
