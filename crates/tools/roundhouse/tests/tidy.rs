//! House rules that no compiler checks.

use std::fs;
use std::path::{Path, PathBuf};

/// The crates that are values and functions alone.
const PURE: &[&str] = &["betweenness", "degree", "cluster-state", "matching", "model", "plan", "rounds", "workload"];
/// The crates that reach the outside only through a `Host` and tokio's clock, so that the simulation can run them.
const HOSTED: &[&str] = &[
    "consensus",
    "conversion",
    "gateway",
    "environment",
    "node",
    "protocol",
    "heartbeat",
    "sequencer",
    "store",
    "worker",
];
/// Has clippy refuse what `clippy.toml` lists. The gateway's sockets *expect* that, so the lint fails if it goes blind.
const SWITCH: &str = "#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]";
const FILE_LINES_MAX: usize = 800;

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// The Rust files under `path`, if it exists.
fn sources(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().filter(|&ending| ending == "rs").map(|_| path.into())),
    }
}

fn text(name: &str, file: &str) -> String {
    let mut groups = fs::read_dir(crates()).unwrap();
    groups.find_map(|group| fs::read_to_string(group.unwrap().path().join(name).join(file)).ok()).unwrap()
}

#[test]
fn clippy_keeps_clocks_sockets_files_and_threads_out_of_the_simulated_crates() {
    for name in [PURE, HOSTED].concat() {
        assert!(text(name, "src/lib.rs").lines().any(|line| line == SWITCH), "{name} does not turn the lints on");
    }
}

#[test]
fn pure_crates_have_no_runtime() {
    let has_tokio = |name: &str| text(name, "Cargo.toml").lines().any(|line| line.starts_with("tokio"));
    assert!(has_tokio("worker") && !PURE.iter().any(|name| has_tokio(name)));
}

#[test]
fn every_file_says_what_it_is_for_and_is_short() {
    let is_untidy = |file: &PathBuf| {
        let text = fs::read_to_string(file).unwrap();
        !text.starts_with("//!") || text.lines().count() > FILE_LINES_MAX
    };
    assert_eq!(sources(crates()).into_iter().filter(is_untidy).collect::<Vec<_>>(), [] as [PathBuf; 0]);
}

/// Where there is a `tests/main.rs`, Cargo builds nothing else, so a file that it does not name would never run.
#[test]
fn every_file_of_tests_is_a_module_of_its_crates_test_program() {
    for main in sources(crates()).into_iter().filter(|file| file.ends_with("tests/main.rs")) {
        let (folder, modules) = (main.parent().unwrap(), fs::read_to_string(&main).unwrap());
        for file in sources(folder).into_iter().filter(|file| *file != main) {
            let top = Path::new(file.strip_prefix(folder).unwrap().iter().next().unwrap());
            let line = format!("mod {};", top.file_stem().unwrap().display());
            assert!(modules.contains(&line), "{} lacks `{line}`", main.display());
        }
    }
}
