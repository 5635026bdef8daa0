//! Which requests reached the log and were not applied: repeats that overtook their first answer, and late refusals.
//!
//! They are kept once for all graphs, and apart from the trails, whose runs they would otherwise break.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::SKIPS_BYTES_MAX;

/// So that an entry's place on its page is one byte.
const ENTRIES_PER_PAGE: u64 = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Skips {
    /// Each is one encoded pair after another: an entry's place, and a bit for each of its requests.
    pages: BTreeMap<u64, Bytes>,
    len_bytes: usize,
}

impl Skips {
    /// Notes that the requests `skipped` of the entry `index` were not applied.
    pub fn note(&mut self, index: u64, skipped: u64) {
        let page = self.pages.entry(index / ENTRIES_PER_PAGE).or_default();
        let more = postcard::to_stdvec(&((index % ENTRIES_PER_PAGE) as u8, skipped)).expect("it is plain data");
        *page = [&page[..], &more].concat().into();
        self.len_bytes += more.len();
    }

    /// The requests of the entry `index` that were not applied, with a bit for each.
    pub fn of(&self, index: u64) -> u64 {
        let mut rest = self.pages.get(&(index / ENTRIES_PER_PAGE)).map_or(&[][..], |page| page);
        while let Ok(((place, skipped), after)) = postcard::take_from_bytes::<(u8, u64)>(rest) {
            if u64::from(place) == index % ENTRIES_PER_PAGE {
                return skipped;
            }
            rest = after;
        }
        0
    }

    pub fn is_full(&self) -> bool {
        self.len_bytes >= SKIPS_BYTES_MAX
    }

    /// Forgets nearly all that is before the entry `first_needed`.
    pub fn drop_before(&mut self, first_needed: u64) {
        while let Some(page) = self.pages.first_entry().filter(|page| *page.key() < first_needed / ENTRIES_PER_PAGE) {
            self.len_bytes -= page.remove().len();
        }
    }
}
