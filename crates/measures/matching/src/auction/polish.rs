//! When jobs without updates stop being worth the cells' whole time.
//!
//! Such a job reviews a part of all edges, so it costs what the graph's size makes it, and it can gain only the gap to the bound.
//! A large graph that is proved near its best therefore only *polishes*: it goes on, but with a pause before each such job.
//! See journal/polishing.md.

use roundhouse_rounds::Outcome;

/// A smaller graph comes to rest within moments anyway.
const ITEMS_MIN: u64 = 1_000_000;
/// The gap is at most one part in so many of the weight.
const GAP_SHARE: u64 = 1_000;
/// So many jobs follow an update at once, so that its loads do not wait for their pairs.
const PROMPT_JOBS: u32 = 4;

/// The [`Outcome::pause_ms`] of a graph of so many `items`, after so many `quiet_jobs` without an update.
///
/// One that `is_closing` looks for no more pairs. All that is left is to copy its prices, which the next update makes useless.
pub fn pause_ms(items: u64, weight: u64, gap: u64, quiet_jobs: u32, is_closing: bool) -> u32 {
    match quiet_jobs >= PROMPT_JOBS || is_closing {
        _ if items < ITEMS_MIN || gap > weight / GAP_SHARE => 0,
        true => Outcome::POLISH_PAUSE,
        false => Outcome::EARLY_POLISH_PAUSE,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_graph_near_its_bound_polishes_and_its_first_jobs_after_an_update_are_early_ones() {
        assert_eq!(pause_ms(1_000_000, 50_000, 50, 4, false), Outcome::POLISH_PAUSE);
        assert_eq!(pause_ms(999_999, 50_000, 50, 4, false), 0);
        assert_eq!(pause_ms(1_000_000, 50_000, 51, 4, false), 0);
        assert_eq!(pause_ms(1_000_000, 50_000, 50, 3, false), Outcome::EARLY_POLISH_PAUSE);
        assert_eq!(pause_ms(1_000_000, 50_000, 50, 1, true), Outcome::POLISH_PAUSE);
    }
}
