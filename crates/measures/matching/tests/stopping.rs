//! A job whose cell has been stopped ends within its step, whichever method it has.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use roundhouse_matching::{Blocks, Exact, Matching};
use roundhouse_model::{Batch, Coin, Update};
use roundhouse_rounds::{Lockstep, Scratch, ScratchFailed, ScratchFile, while_wanted};

use super::common::{ROOMY, matching, setup};

/// Its job is wanted until it has asked so many times.
struct Patience {
    asked: AtomicU64,
    most: u64,
}

impl Scratch for Patience {
    fn create(&self, _: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        Err(ScratchFailed)
    }

    fn ensure_wanted(&self) -> Result<(), ScratchFailed> {
        if self.asked.fetch_add(1, Ordering::Relaxed) < self.most { Ok(()) } else { Err(ScratchFailed) }
    }
}

/// Whether the job that loads a graph has ended with a result, and how often it has asked.
fn load(measure: &Matching, most: u64) -> (bool, u64) {
    let edge = |at: u64| Update::weighted(at / 4, Coin::new(1).below(at, 1500), 1 + Coin::new(2).below(at, 999) as u32);
    let (patience, updates) =
        (Arc::new(Patience { asked: AtomicU64::new(0), most }), Vec::from_iter((0..8000).map(edge)));
    let report = while_wanted(patience.clone(), || Lockstep::new(Arc::new(measure.clone())).run(Batch(1), &updates));
    (report.is_some(), patience.asked.load(Ordering::Relaxed))
}

#[test]
fn every_method_asks_often_whether_its_job_is_wanted_and_ends_at_the_first_no() {
    let auction = matching(setup(1, (1, 1), ROOMY)).weighted(true);
    let others =
        [auction.clone().solved_exactly(Exact::default()), auction.clone().solved_in_blocks(Blocks::default())];
    for measure in others.iter().chain([&auction]) {
        let (has_result, asked) = load(measure, u64::MAX);
        assert!(has_result && asked >= 1000, "it has asked {asked} times");
        assert_eq!(load(measure, asked / 2), (false, asked / 2 + 1));
    }
}
