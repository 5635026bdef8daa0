//! House rules that no compiler checks.

use std::fs;
use std::path::{Path, PathBuf};

/// The crates that are values and functions alone.
const PURE: &[&str] = &["betweenness", "ledger", "matching", "model", "plan", "rounds", "workload"];
/// The crates that reach the outside only through a `Host` and tokio's clock, so that the simulation can run them.
const HOSTED: &[&str] = &["consensus", "gateway", "host", "node", "protocol", "pulse", "sequencer", "store", "worker"];
/// The parts of those that the simulation does not run.
const REAL_ONLY: &[&str] = &["gateway/src/server"];

const OUTSIDE: &[&str] =
    &["std::fs", "std::net", "std::thread", "std::process", "std::env", "tokio::net", "tokio::fs", "SystemTime"];
/// Their order differs from run to run.
const UNSEEDED: &[&str] = &["RandomState", "collections::HashMap", "collections::HashSet", "thread_rng()"];
const FILE_LINES_MAX: usize = 800;

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// The Rust files under `path`, if it exists.
fn sources(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.extension().filter(|&ending| ending == "rs").map(|_| path.into())),
    }
}

/// Where the named crates use any of `words`, outside comments and tests.
fn uses(names: &[&str], words: &[&str]) -> Vec<String> {
    let files = names.iter().flat_map(|name| sources(&crates().join(name).join("src")));
    let mut found = Vec::new();
    for file in files.filter(|file| !REAL_ONLY.iter().any(|part| file.to_string_lossy().contains(part))) {
        let text = fs::read_to_string(&file).unwrap();
        let code =
            text.lines().take_while(|&line| line != "#[cfg(test)]").filter(|line| !line.trim().starts_with("//"));
        let guilty = code.filter(|line| words.iter().any(|word| line.contains(word)));
        found.extend(guilty.map(|line| format!("{}: {line}", file.display())));
    }
    found
}

#[test]
fn pure_crates_have_no_clock_socket_file_or_thread() {
    assert_eq!(uses(PURE, &[OUTSIDE, UNSEEDED, &["Instant", "tokio"]].concat()), [""; 0]);
}

#[test]
fn hosted_crates_reach_the_outside_only_through_their_host() {
    let clocks = ["std::time::Instant", "std::time::{Duration, Instant"];
    assert_eq!(uses(HOSTED, &[OUTSIDE, UNSEEDED, &clocks].concat()), [""; 0]);
}

#[test]
fn the_search_finds_what_is_there() {
    assert!(!uses(&["machine"], OUTSIDE).is_empty());
}

#[test]
fn every_file_says_what_it_is_for_and_is_short() {
    let is_untidy = |file: &PathBuf| {
        let text = fs::read_to_string(file).unwrap();
        !text.starts_with("//!") || text.lines().count() > FILE_LINES_MAX
    };
    assert_eq!(sources(crates()).into_iter().filter(is_untidy).collect::<Vec<_>>(), [] as [PathBuf; 0]);
}
