//! One target under libFuzzer. `guide.sh` builds and runs it.
#![no_main]

use std::cell::RefCell;
use std::path::Path;

use roundhouse_fuzz::Target;

thread_local!(static TARGET: RefCell<Target> = RefCell::new(start()));

/// Makes the target that `FUZZ_TARGET` names, and writes its samples into the folder `FUZZ_CORPUS`.
fn start() -> Target {
    let [name, corpus] = ["FUZZ_TARGET", "FUZZ_CORPUS"].map(|variable| std::env::var(variable).expect(variable));
    let target = Target::named(&name).expect("there is such a target");
    for (number, sample) in target.samples().iter().enumerate() {
        std::fs::write(Path::new(&corpus).join(format!("sample-{number}")), sample).expect("the corpus is a folder");
    }
    target
}

libfuzzer_sys::fuzz_target!(init: TARGET.with(|_| ()), |input: &[u8]| {
    if let Err(finding) = TARGET.with_borrow_mut(|target| target.feed(input)) {
        eprintln!("{finding}");
        std::process::abort();
    }
});
