//! Many runs, a few at a time.

use std::path::Path;
use std::thread;

use parking_lot::Mutex;

use super::{Report, Run, Story};

/// Every story, on clusters of 1 to 16 nodes, with and without twins and a slow network. The longest come first.
/// Chaos on five nodes lasts long enough for batches to expire.
const CAMPAIGN: [(Story, usize, u64, &str); 16] = [
    (Story::Chaos, 5, 110, "--checkpoint-every 256KiB"),
    (Story::Full, 3, 0, ""),
    (Story::Chaos, 3, 80, "--checkpoint-every 256KiB --twins off"),
    (Story::Chaos, 16, 70, "--checkpoint-every 1MiB --twins on"),
    (Story::Chaos, 9, 70, "--checkpoint-every 256KiB --twins off --round-delay 30ms"),
    (Story::LostForGood, 9, 20, "--checkpoint-every 256KiB"),
    (Story::Chaos, 3, 60, "--twins on --round-delay 150ms"),
    (Story::Repeat, 9, 30, "--checkpoint-every 256KiB --twins off --round-delay 20ms"),
    (Story::Repeat, 5, 30, "--twins on --round-delay 20ms"),
    (Story::OldDisk, 3, 60, "--checkpoint-every 256KiB"),
    (Story::OldDisk, 16, 20, ""),
    (Story::Full, 1, 0, ""),
    (Story::Hub, 5, 0, ""),
    (Story::Crowd, 3, 20, ""),
    (Story::Chaos, 1, 30, "--checkpoint-every 256KiB"),
    (Story::Crowd, 1, 10, ""),
];

/// The runs of the whole campaign. Each has its own seed, made from this one.
pub fn campaign(seed: u64) -> Vec<Run> {
    let seeds = (0..).map(|place| seed.wrapping_mul(100).wrapping_add(place));
    let run = |((story, nodes, seconds, flags), seed)| Run::new(story, nodes, seconds, seed, flags);
    CAMPAIGN.into_iter().zip(seeds).map(run).collect()
}

/// Does `jobs` runs at a time, prints each report as it comes, and gives those that failed.
pub fn run_all(runs: &[Run], jobs: usize, binary: &Path, folder: &Path) -> Vec<Report> {
    let (waiting, failed) = (Mutex::new(runs.iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().next();
    thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(run) = next() {
                    let report = run.check(binary, folder);
                    print!("{report}");
                    failed.lock().extend((!report.passed()).then_some(report));
                }
            });
        }
    });
    failed.into_inner()
}
