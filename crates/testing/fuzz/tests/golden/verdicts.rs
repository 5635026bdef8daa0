//! The cluster state applies the entries of each release as that release did.
//!
//! `verdicts-0.1.0.zst` was recorded in `ClusterState::apply`, while that release ran its own tests of the cluster state. It has the 120 runs with
//! the most kinds of refusal, and is never made again. `15/verdicts.zst` is the same for 0.2.0, and has runs of its simulation too.
//! `17/verdicts.zst` is the same for 0.4.0.

use roundhouse_cluster_state::{Answer, ClusterState, Entry};
use roundhouse_model::{FormatVersion, fnv};

/// The name of a test, a saved cluster state, and its next entries, each with its index and its [`effects`].
type Run<'a> = (&'a str, &'a [u8], Vec<(&'a [u8], Vec<u64>)>);

/// What clients and cells can tell of an entry: each request's position or 0, the open batch, and each graph's jobs.
fn effects(cluster_state: &mut ClusterState, (index, entry): (u64, Entry)) -> Vec<u64> {
    let mut effects = match cluster_state.apply(index, &entry) {
        Answer::Saved(fates) => Vec::from_iter(fates.into_iter().map(|fate| fate.map_or(0, |it| it.position))),
        _ => Vec::new(),
    };
    effects.push(cluster_state.open_batch().0);
    effects.extend(
        cluster_state.graphs().flat_map(|id| [id.0.into(), cluster_state.newest_job(id).0, cluster_state.newest(id).0]),
    );
    effects
}

#[test]
fn a_released_log_gets_the_verdicts_that_its_clients_were_told() {
    let bytes = zstd::decode_all(&include_bytes!("verdicts-0.1.0.zst")[..]).unwrap();
    let runs: Vec<Run> = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(runs.len(), 120);
    for (test, saved, entries) in runs {
        let mut cluster_state = FormatVersion::decode(saved).expect("a new field needs `Since`: see docs/formats.md");
        for (place, (entry, expected)) in entries.into_iter().enumerate() {
            assert_eq!(
                effects(&mut cluster_state, FormatVersion::decode(entry).unwrap()),
                expected,
                "entry {place} of {test} has another effect, so an upgrade could lose an acknowledged write. \
                 Apply the new rule only if `Ledger::format()` is above `FormatVersion::FIRST`"
            );
        }
    }
}

/// Here an entry's effects are a short hash of the whole state after it, and then each request's position or 0.
fn assert_replays(format: FormatVersion, recording: &[u8], run_count: usize) {
    let bytes = zstd::decode_all(recording).unwrap();
    let runs: Vec<Run> = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(runs.len(), run_count);
    for (test, saved, entries) in runs {
        let mut cluster_state: ClusterState = FormatVersion::decode(saved).unwrap();
        for (entry, expected) in entries {
            let (index, entry) = FormatVersion::decode(entry).unwrap();
            let answer = cluster_state.apply(index, &entry);
            let mut effects = vec![fnv(&format.encode(&cluster_state)) % 127];
            if let Answer::Saved(fates) = answer {
                effects.extend(fates.into_iter().map(|fate| fate.map_or(0, |it| it.position)));
            }
            assert_eq!(
                effects, expected,
                "entry {index} of {test} has another effect: {entry:?}. \
                 Apply the new rule only if `ClusterState::format()` is above {format}"
            );
        }
    }
}

#[test]
fn a_log_of_format_15_gets_its_verdicts_and_leads_to_its_snapshots() {
    assert_replays(FormatVersion(15), include_bytes!("15/verdicts.zst"), 238);
}

#[test]
fn a_log_of_format_17_gets_its_verdicts_and_leads_to_its_snapshots() {
    assert_replays(FormatVersion(17), include_bytes!("17/verdicts.zst"), 63);
}
