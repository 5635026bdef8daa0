//! What nodes store and send, held against the files in this folder.
//!
//! The encoding is positional, so a field that is added, moved or retyped makes old bytes mean something else.
//! Each format has a folder. Those of the released formats have what their releases did, and nothing rewrites them.

mod jobs;
mod schema;
mod verdicts;

use std::path::PathBuf;

use expect_test::expect_file;
use roundhouse_cluster_state::{ClusterState, Entry};
use roundhouse_environment::{Call, Notice};
use roundhouse_fuzz::Target;
use roundhouse_model::{FormatVersion, Lane, Op, RecordsBuilder, Update};
use roundhouse_protocol::*;

use self::schema::Schema;

const AFTER_A_PLANNED_CHANGE: &str = "\
A stored or sent format has changed, as the difference above shows. If that is planned, follow docs/formats.md, run

    UPDATE_EXPECT=1 cargo nextest run -p roundhouse-fuzz --test golden

and commit the newest format's folder. The same command settles a merge conflict in those files.";

/// The formats of releases 0.2.0 to 0.5.0.
const RELEASED: [FormatVersion; 4] = [FormatVersion(15), FormatVersion(16), FormatVersion(17), FormatVersion(18)];

/// The file of this `name` for the format in use.
fn path(name: &str) -> PathBuf {
    format!("{}/tests/golden/{}/{name}.txt", env!("CARGO_MANIFEST_DIR"), FormatVersion::in_use()).into()
}

fn golden(name: &str) -> String {
    std::fs::read_to_string(path(name)).unwrap()
}

/// Runs `check` with each of these formats in use.
fn in_each(formats: impl IntoIterator<Item = FormatVersion>, check: impl Fn() + Sync) {
    std::thread::scope(|scope| {
        for format in formats {
            let check = &check;
            scope.spawn(move || format.applying_to(check));
        }
    });
}

/// The formats in which this program runs a cluster, perhaps beside the nodes of a release.
fn running_formats() -> impl Iterator<Item = FormatVersion> {
    (FormatVersion::OLDEST.0..=FormatVersion::NEWEST.0).map(FormatVersion)
}

/// `text` must have every line of a released format's file, as variants may have been appended. Otherwise it must equal the file.
fn assert_golden(name: &str, text: &str) {
    let format = FormatVersion::in_use();
    if !RELEASED.contains(&format) {
        let compare = || expect_file![path(name)].assert_eq(text);
        return assert!(std::panic::catch_unwind(compare).is_ok(), "{AFTER_A_PLANNED_CHANGE}");
    }
    let beyond = |one: &str, other: &str| {
        Vec::from_iter(one.lines().filter(|line| !other.lines().any(|it| it == *line))).join("\n")
    };
    let released = golden(name);
    let (lost, new) = (beyond(&released, text), beyond(text, &released));
    assert!(
        !released.is_empty() && lost.is_empty(),
        "Format {format} is released, and must not change: see docs/formats.md. It had\n{lost}\nand now has\n{new}\n"
    );
}

/// For what only the nodes of one cluster must agree on.
fn assert_golden_if_running(name: &str, describe: impl Fn() -> String + Sync) {
    in_each(running_formats(), || assert_golden(name, &describe()));
}

/// Otherwise the upgrade stops all nodes, and withdraws every result.
#[test]
fn this_program_can_run_beside_the_last_release() {
    assert!(FormatVersion::OLDEST <= RELEASED[RELEASED.len() - 1], "keep the old methods for one release");
}

fn all_formats() -> impl Iterator<Item = FormatVersion> {
    (RELEASED[0].0..=FormatVersion::NEWEST.0).map(FormatVersion)
}

/// For what later programs must still read.
fn assert_golden_for_good(name: &str, describe: impl Fn() -> String + Sync) {
    in_each(all_formats(), || assert_golden(name, &describe()));
}

/// Returns the description of a schema, once it is seen to give no type of a released format another field.
fn without_new_fields(name: &str, text: String) -> String {
    if RELEASED.contains(&FormatVersion::in_use()) {
        let added = schema::added_fields(&golden(name), &text);
        assert_eq!(added, [""; 0], "a new field needs `Since`: see docs/formats.md");
    }
    text
}

fn stored_types() -> Schema {
    Schema::default().with::<Entry>().with::<ClusterState>().with::<NotedLayout>().with::<Provenance>()
}

#[test]
fn entries_and_snapshots_have_their_golden_schema() {
    let describe = || without_new_fields("stored", stored_types().describe_beyond(&Schema::default()));
    assert_golden_for_good("stored", describe);
}

#[test]
fn messages_have_their_golden_numbers_and_schema() {
    assert_golden_if_running("messages", || without_new_fields("messages", messages()));
}

fn messages() -> String {
    let (mut schema, mut text) = (Schema::default(), String::new());
    macro_rules! calls {
        ($($call:ty),*) => {$(
            schema = schema.with::<$call>().with::<<$call as Call>::Reply>();
            let reply = schema::name_of::<<$call as Call>::Reply>();
            text += &format!("call {}: {} -> {reply}\n", <$call>::KIND, stringify!($call));
        )*};
    }
    calls![Submit, CloseBatch, CloseForAll, Follow, Finished, Weigh, Heartbeats, Holders, Newest, GetStatus, GetVitals];
    calls![MayStop, RenewBookmark, GetHttpAddress];
    calls![CompareClocks, GetBatchTime, HasLost, SubmitEach, CloseIfAwaited, IsCloseAwaited];
    calls![ShowPosition, NoteQuarantine];
    calls![AskWitness, ListCheckpoints, Recheck, WhoLeads, Admin, Lookup, Scan, Resend, FetchPiece, FetchExport];
    calls![Forward<Resend>, Forward<FetchPiece>, Forward<FetchExport>, CreateGraph, DropGraph, GetGraph, Watch];
    calls![ReadEdges, ReadNames, FindNames, Probe, CountFor, GetPlacement, Lease, HoldLog];
    calls![SkipPast, DropAndKeep, ListDropped, Undrop, PurgeWithTicket, SetQuotaWithTicket];
    calls![FindPrices, ReadPrices];
    calls![roundhouse_protocol::MeasureExport];
    calls![FindFormer, GetPublished, FindTaker];
    calls![GetStalePlacement, WatchStale];
    calls![GetSource, ListSources, PositionsAt, CheckpointPositions, GetLogObstacle, WeighCheckpoint];
    calls![FollowThrough, EndOfBatch, ListBatches, ListResults, NoteArchived, WereGranted];
    calls![ForgetArchive, ListAddresses, OfferFormat, roundhouse_protocol::FollowEach, ShowFormat];
    text += &format!("notices: Post {}, Posted {}, BoardNews {}\n", Post::KIND, Posted::KIND, PlacementNews::KIND);
    let schema = schema.with::<Post>().with::<Posted>().with::<PlacementNews>().with::<Page>();
    text + &schema.describe_beyond(&stored_types())
}

/// This covers what is packed by hand. A replay must come to the same messages and checkpoints as the first run, so
/// it also fails if a measure computes anything differently.
#[test]
fn log_files_checkpoints_and_the_messages_of_cells_have_their_golden_bytes() {
    let line = |name| {
        let bytes = Target::named(name).unwrap().samples().concat();
        format!("{name}: {} bytes, hash {:016x}\n", bytes.len(), xxhash_rust::xxh3::xxh3_64(&bytes))
    };
    in_each(all_formats().filter(|&it| it < FormatVersion(17)), || assert_golden("bytes", &line("log_files")));
    in_each(all_formats().filter(|&it| it >= FormatVersion(17)), || assert_golden("log_files", &line("log_files")));
    let others = [
        "identity",
        "summaries",
        "matching_checkpoints",
        "matching_letters",
        "betweenness_checkpoints",
        "betweenness_letters",
    ];
    assert_golden_if_running("bytes", || others.map(line).concat());
}

/// These types are private, and partly a library's. So this notes how much of many seeded inputs each decoder needs.
#[test]
fn the_messages_of_consensus_decode_as_the_golden_ones_did() {
    let line = |(place, decodes): (usize, fn(&[u8]) -> bool)| {
        let mut rng = fastrand::Rng::with_seed(1);
        let inputs = (0..20_000).map(|_| Vec::from_iter((0..80).map(|_| rng.u8(..3))));
        let needed = |input: Vec<u8>| decodes(&input).then(|| (0..).find(|&len| decodes(&input[..len]))).flatten();
        let lengths = Vec::from_iter(inputs.map(|input| needed(input).map_or(u8::MAX, |len| len as u8)));
        format!("decoder {place}: {:016x}\n", xxhash_rust::xxh3::xxh3_64(&lengths))
    };
    let lines = roundhouse_consensus::decoders().into_iter().enumerate().map(line);
    assert_golden_for_good("consensus", || String::from_iter(lines.clone()));
}

#[test]
fn every_operation_packs_to_its_golden_bytes() {
    let line = |op| {
        let (mut records, update) = (RecordsBuilder::default(), Update { op, src: 1, dst: 2, weight: 3, owner: 4 });
        records.push(Lane(5), update);
        records.push(Lane(6), Update { weight: 1, owner: 0, ..update });
        format!("{op:?}: {:02x?}\n", records.finish().as_bytes()).replace(", ", "")
    };
    assert_golden_for_good("updates", || String::from_iter(Op::ALL.map(line)));
}
