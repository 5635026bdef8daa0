//! Every target against its samples, its past findings, and seeded damage. `FUZZ_INPUTS` asks for more of that.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;

use fastrand::Rng;
use roundhouse_fuzz::{NAMES, Target, damage, inflate};

const INPUTS: usize = 3_000;
/// One input in this many is a megabyte long.
const INFLATED_EVERY: usize = 20;
const SHOWN_MAX: usize = 10;

/// One input for each kind of finding.
fn findings(name: &str) -> BTreeMap<String, Vec<u8>> {
    let (mut target, mut rng, mut findings) = (Target::named(name).unwrap(), Rng::with_seed(1), BTreeMap::new());
    let samples = target.samples().to_vec();
    for sample in &samples {
        // Otherwise the damage might never get near the decoder.
        let outcome = target.feed(sample);
        findings.extend((outcome != Ok(true)).then(|| (format!("a sample gives {outcome:?}"), sample.clone())));
    }
    let count = std::env::var("FUZZ_INPUTS").map_or(INPUTS, |count| count.parse().unwrap());
    let make = |number| if number < count { damage(&samples, &mut rng) } else { inflate(&samples, &mut rng) };
    for input in target.past_findings().to_vec().into_iter().chain((0..count + count / INFLATED_EVERY).map(make)) {
        if let Err(finding) = target.feed(&input) {
            findings.entry(finding).or_insert(input);
        }
    }
    findings
}

#[test]
fn no_decoder_panics_hangs_or_takes_much_memory() -> ExitCode {
    let runs = Vec::from_iter(NAMES.iter().map(|name| (name, std::thread::spawn(|| findings(name)))));
    let mut code = ExitCode::SUCCESS;
    for (name, run) in runs {
        for (number, (finding, input)) in run.join().unwrap().into_iter().enumerate().take(SHOWN_MAX) {
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{number}"));
            std::fs::write(&path, input).unwrap();
            println!("{name}: {finding}; the input is in {}", path.display());
            code = ExitCode::FAILURE;
        }
    }
    code
}
