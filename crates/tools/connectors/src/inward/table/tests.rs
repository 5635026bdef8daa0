//! A model of a table, and of what Debezium sends for it.

use std::collections::BTreeSet;

use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;
use crate::inward::records::Flaw;
use crate::inward::records::tests::decoder;

pub const TRUSTED: &str = "--format debezium --trust-table";
pub const BY_ID: &str = "--format debezium --row-key id";
const UNWRAPPED: &str = "--format json --trust-table";

pub const LACKS: Doubt = "it may be a repeat";

pub type Edges = BTreeMap<(u64, u64), u32>;
/// An id, the ends and a weight.
pub type Row = [u64; 4];
pub type Record = (String, String);

pub fn record(op: &str, before: Option<Row>, after: Option<Row>, lsn: u64, time_ms: u64) -> Record {
    let row = |row: Option<Row>| {
        row.map(|[id, src, dst, weight]| json!({"id": id, "src": src, "dst": dst, "weight": weight}))
    };
    let source = json!({"table": "offers", "lsn": lsn, "ts_ms": time_ms});
    let value = json!({"op": op, "before": row(before), "after": row(after), "source": source});
    (json!({"id": after.or(before).unwrap()[0]}).to_string(), value.to_string())
}

/// The records of a change if the ends are their key. An empty value is a tombstone.
fn keyed_by_ends(
    flags: &str,
    op: &str,
    before: Option<Row>,
    after: Option<Row>,
    lsn: u64,
    time_ms: u64,
) -> Vec<Record> {
    if before.zip(after).is_some_and(|(old, new)| old[1..3] != new[1..3]) {
        let halves = [("d", before, None), ("c", None, after)];
        return halves.map(|(op, before, after)| keyed_by_ends(flags, op, before, after, lsn, time_ms)).concat();
    }
    let [_, src, dst, weight] = after.or(before).unwrap();
    let flat = json!({
        "src": src, "dst": dst, "weight": weight, "__deleted": (op == "d").to_string(), "__op": op, "__lsn": lsn, "__source_ts_ms": time_ms
    });
    let value = if flags == UNWRAPPED { flat.to_string() } else { record(op, before, after, lsn, time_ms).1 };
    let values = [value].into_iter().chain((op == "d").then(String::new));
    values.map(|value| (json!({"src": src, "dst": dst}).to_string(), value)).collect()
}

/// The record of an incremental snapshot for the row that this one leaves.
pub fn incremental((key, value): Record) -> Record {
    let mut value: Value = value.parse().unwrap();
    match value.get("source") {
        Some(_) => (value["source"]["snapshot"], value["op"]) = ("incremental".into(), "r".into()),
        None => value["__lsn"] = Value::Null,
    }
    (key, value.to_string())
}

/// A connector and its graph, on each of whose edges a claim is made at once.
pub struct Fed {
    decoder: Decoder,
    pub table: Table,
    pub edges: Edges,
    pub ended_claims: Vec<(u64, u64)>,
    /// Whether the next record is one that is set aside.
    pub expects_flaw: bool,
    is_only_partition: bool,
}

impl Fed {
    pub fn new(flags: &str) -> Self {
        Self::with(decoder(flags))
    }

    pub fn with(decoder: Decoder) -> Self {
        Self {
            table: Table::new(&decoder, RECENT_MAX),
            decoder,
            edges: Edges::new(),
            ended_claims: Vec::new(),
            expects_flaw: false,
            is_only_partition: true,
        }
    }

    pub fn take(&mut self, (key, value): &Record) -> Option<Doubt> {
        let (key, value, mut updates) =
            (Some(key.as_bytes()), Some(value.as_bytes()).filter(|it| !it.is_empty()), Vec::new());
        match self.decoder.decode(key, value, &mut updates) {
            Err(Flaw::Gap(why)) => return Some(why),
            outcome => assert_eq!(outcome.is_err(), self.expects_flaw, "{outcome:?}"),
        }
        let (spot, change) =
            (Spot { partition: 0, is_only_partition: self.is_only_partition }, self.decoder.change(key, value));
        let doubt = self.table.take(&self.decoder, spot, change, |_| true, &mut updates).unwrap();
        if self.table.lack.is_some() {
            return Some(LACKS);
        }
        for update in updates.iter().map(|(_, named)| named.update) {
            let edge = self.decoder.graphs()[0].definition.shape().ordered(update.src, update.dst);
            match update.op {
                Op::Insert => drop(self.edges.insert(edge, update.weight)),
                _ => self.ended_claims.extend(self.edges.remove(&edge).map(|_| edge)),
            }
        }
        doubt
    }
}

/// The rows are in the order in which they were written.
pub fn edges_of(rows: &[Row]) -> Edges {
    let mut edges = Edges::new();
    edges.extend(rows.iter().map(|&[_, src, dst, weight]| ((src, dst), weight as u32)));
    edges
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8000))]
    #[test]
    fn edges_and_claims_are_the_tables_whatever_is_repeated(
        steps in prop::collection::vec(([1..5_u64, 1..3, 1..3, 1..9], any::<[bool; 2]>(), prop::option::weighted(0.3, 1..12_usize)), 0..40),
        (flags, is_full, has_key_of_ends) in prop::sample::select(vec![
            (TRUSTED, true, false), (BY_ID, true, false), (BY_ID, false, false),
            (TRUSTED, true, true), (BY_ID, true, true), (UNWRAPPED, true, true),
        ]),
        // The changes before it are of transactions that were open then.
        (snapshot_lsn, snapshot_ms) in prop_oneof![Just((1, 1)), (1..40_u64, 1..12_u64)],
        waits in any::<[bool; 42]>(),
        lists in prop_oneof![Just([false; 42]), any::<[bool; 42]>()],
    ) {
        let (mut fed, mut rows, mut log, mut time_ms) = (Fed::new(flags), vec![[1, 1, 1, 1]], Vec::new(), 2);
        let records = |op, before, after, lsn, time_ms| match has_key_of_ends {
            true => keyed_by_ends(flags, op, before, after, lsn, time_ms),
            false => vec![record(op, before, after, lsn, time_ms)],
        };
        prop_assert_eq!(fed.take(&records("r", None, Some(rows[0]), snapshot_lsn, snapshot_ms)[0]), None);
        let mut last_op = "r";
        for (step, (new, [deletes, is_later], repeat_count)) in (2..).zip(steps) {
            let (had, old) = (edges_of(&rows), rows.iter().copied().find(|row| row[0] == new[0]));
            if flags != BY_ID && rows.iter().any(|row| row[0] != new[0] && row[1..3] == new[1..3]) {
                continue;
            }
            time_ms += u64::from(is_later);
            let (op, before, after) = match old {
                None => ("c", None, Some(new)),
                Some(old) if deletes => ("d", Some(if is_full { old } else { [old[0], 0, 0, 0] }), None),
                Some(old) => ("u", is_full.then_some(old), Some(new)),
            };
            rows.retain(|row| row[0] != new[0]);
            rows.extend(after);
            // It is logged before the delete, and waits for that at the unique index.
            let has_waited = std::mem::replace(&mut last_op, op) == "d" && op == "c" && waits[step as usize];
            log.push(records(op, before, after, 2 * step - 3 * u64::from(has_waited), time_ms));
            fed.ended_claims.clear();
            for each in log.last().unwrap() {
                prop_assert_eq!(fed.take(each), None);
            }
            let has = edges_of(&rows);
            let gone = BTreeSet::from_iter(had.keys().filter(|edge| !has.contains_key(edge)));
            prop_assert_eq!(BTreeSet::from_iter(&fed.ended_claims), gone);
            for &row in rows.iter().filter(|_| lists[step as usize]) {
                prop_assert_eq!(fed.take(&incremental(records("r", None, Some(row), 0, time_ms).remove(0))), None);
            }
            for repeat in log[log.len().saturating_sub(repeat_count.unwrap_or(0))..].iter().flatten() {
                prop_assert_eq!(fed.take(repeat), None);
            }
            prop_assert!(fed.ended_claims.iter().all(|edge| !has.contains_key(edge)));
            prop_assert_eq!(&fed.edges, &has);
        }
    }
}

#[test]
fn a_lesser_place_alone_makes_no_repeat() {
    let (first, second) = (Some([1, 12, 40, 5]), Some([2, 12, 40, 7]));
    let mut fed = Fed::new(TRUSTED);
    // The second insert has waited for the unique index.
    for each in [record("c", None, first, 100, 9), record("d", first, None, 300, 9), record("c", None, second, 200, 9)]
    {
        assert_eq!(fed.take(&each), None);
    }
    assert_eq!(fed.edges, Edges::from([((12, 40), 7)]));
    // A new server.
    assert_eq!(fed.take(&record("d", second, None, 5, 10)), None);
    assert_eq!(fed.edges, Edges::new());
}

#[test]
fn the_delete_that_an_insert_waited_for_in_one_millisecond_is_not_applied_twice() {
    let row = Some([1, 12, 40, 5]);
    let tail = [record("d", row, None, 300, 9), record("c", None, row, 200, 9)];
    for (flags, op) in [(TRUSTED, "c"), (TRUSTED, "r"), (BY_ID, "c"), (BY_ID, "r")] {
        let mut fed = Fed::new(flags);
        for each in [record(op, None, row, 100, 9)].iter().chain(&tail).chain(&tail) {
            assert_eq!(fed.take(each), None);
        }
        assert_eq!((fed.edges.len(), fed.ended_claims.len()), (1, 1));
    }
}

#[test]
fn an_unwrapped_insert_outlasts_the_repeat_of_a_delete_that_was_compacted_away() {
    let (mut fed, row) = (Fed::new(UNWRAPPED), Some([1, 12, 40, 5]));
    assert_eq!(fed.take(&keyed_by_ends(UNWRAPPED, "c", None, row, 300, 3)[0]), None);
    keyed_by_ends(UNWRAPPED, "d", row, None, 200, 2).iter().for_each(|each| assert_eq!(fed.take(each), None));
    assert_eq!((fed.edges.len(), fed.ended_claims.len()), (1, 0));
}

#[test]
fn two_inserts_that_wait_in_one_millisecond_keep_their_claims() {
    let row = Some([1, 12, 40, 5]);
    let (insert, delete) = (|lsn| record("c", None, row, lsn, 9), |lsn| record("d", row, None, lsn, 9));
    for (flags, first, second) in [(TRUSTED, 200, 250), (TRUSTED, 250, 200), (BY_ID, 200, 250), (BY_ID, 250, 50)] {
        let log = [insert(100), delete(300), insert(first), delete(400), insert(second)];
        for start in 0..log.len() {
            let mut fed = Fed::new(flags);
            log.iter().chain(&log[start..]).for_each(|each| assert_eq!(fed.take(each), None));
            assert_eq!(fed.edges.len(), 1);
            assert_eq!(fed.ended_claims.len(), 2, "the repeat has ended a claim");
        }
    }
}

/// The insert may have waited for the delete, or have come before it and been sent again.
#[test]
fn a_delete_stops_the_feed_if_only_a_missing_record_would_tell_that_it_is_a_repeat() {
    let (mut fed, row) = (Fed::new(TRUSTED), Some([1, 12, 40, 5]));
    let (delete, insert) = (record("d", row, None, 300, 9), record("c", None, row, 200, 9));
    fed.table.note_gap(0);
    assert_eq!([fed.take(&delete), fed.take(&insert), fed.take(&delete)], [None, None, Some(LACKS)]);
    assert_eq!(fed.table.lack, Some(Lack::Discarded));
}

#[test]
fn a_repeat_that_reaches_back_beyond_the_remembered_rows_ends_no_claim() {
    let row = Some([1, 12, 40, 5]);
    let others = (3..40).map(|id| record("c", None, Some([id, id, 0, 1]), 100 * id, id));
    let log =
        Vec::from_iter([record("d", row, None, 100, 1), record("c", None, row, 200, 2)].into_iter().chain(others));
    for (flags, row_count) in [(TRUSTED, 10), (BY_ID, 10), (TRUSTED, 40), (BY_ID, 40)] {
        let mut fed = Fed::new(flags);
        fed.table = Table::new(&fed.decoder, row_count);
        log.iter().for_each(|each| assert_eq!(fed.take(each), None));
        // Neither a long transaction nor a clock that has gone back looks like a repeat.
        assert_eq!(fed.take(&record("c", None, Some([50, 50, 0, 1]), 150, 40)), None);
        assert_eq!(fed.take(&record("c", None, Some([51, 51, 0, 1]), 9000, 1)), None);
        assert_eq!(log.iter().find_map(|each| fed.take(each)), (row_count == 10).then_some(LACKS));
        assert_eq!(fed.table.lack, (row_count == 10).then_some(Lack::Rows));
        assert!(fed.ended_claims.is_empty(), "the repeat has ended a claim");
        assert_eq!((fed.edges.len(), fed.edges.contains_key(&(12, 40))), (40, true));
    }
}

#[test]
fn a_start_within_a_repeat_goes_by_the_saved_marks() {
    let (mut fed, mut saved) = (Fed::new(TRUSTED), Marks::default());
    saved.note(0, Moment { place: [0, 0, 900], time_ms: 9 });
    let repeat = record("c", None, Some([1, 12, 40, 5]), 100, 1);
    fed.table.horizons.leave_out(0, Lack::Records);
    fed.table.horizons.recall(0, &fed.decoder.change(None, Some(repeat.1.as_bytes())).unwrap(), true);
    assert_eq!(fed.take(&repeat), None);
    fed.table.horizons.end_recall(&fed.table.shown.marks, &String::from(saved).try_into().unwrap());
    for (lsn, doubt) in [(900, Some(LACKS)), (901, None)] {
        assert_eq!(fed.take(&record("d", Some([2, 13, 41, 5]), None, lsn, 9)), doubt);
    }
}

#[test]
fn the_places_of_a_former_server_make_no_repeat_of_the_rest_of_a_transaction() {
    let (mut fed, mut saved, row) = (Fed::new(TRUSTED), Marks::default(), Some([1, 12, 40, 5]));
    for (lsn, time_ms) in [(900, 1), (100, 9)] {
        saved.note(0, Moment { place: [0, 0, lsn], time_ms });
    }
    fed.table.horizons.leave_out(0, Lack::Discarded);
    fed.table.horizons.end_recall(&Marks::default(), &String::from(saved).try_into().unwrap());
    assert_eq!(fed.take(&record("d", row, None, 101, 9)), None);
}

#[test]
fn records_that_belie_the_operator_or_hide_deletes_stop_the_feed() {
    let (row, other) = (Some([1, 12, 40, 5]), Some([2, 13, 41, 5]));
    let edited = |(key, value): Record, name: &str, text: &str| {
        let mut value: Value = value.parse().unwrap();
        value["source"][name] = text.into();
        (key, value.to_string())
    };
    for (next, doubt) in [
        (record("r", None, other, 100, 1), None),
        (record("r", None, other, 900, 2), Some(SECOND_SNAPSHOT)),
        (edited(record("r", None, other, 900, 2), "snapshot", "incremental"), None),
        (edited(record("c", None, other, 900, 2), "table", "bids"), Some(OTHER_TABLE)),
        (record("c", None, row, 200, 2), Some(SECOND_ROW)),
        (record("c", None, row, 90, 1), None),
        (record("d", other, None, 200, 2), Some(NO_ROW)),
        (record("d", other, None, 90, 1), None),
    ] {
        for flags in [TRUSTED, BY_ID] {
            let mut fed = Fed::new(flags);
            assert_eq!(fed.take(&record("r", None, row, 100, 1)), None);
            assert_eq!(fed.take(&next), doubt, "{flags} {next:?}");
        }
    }
}

#[test]
fn a_second_whole_snapshot_of_unwrapped_rows_stops_the_feed() {
    let listed = |src, lsn| keyed_by_ends(UNWRAPPED, "r", None, Some([1, src, 40, 5]), lsn, lsn).remove(0);
    for (next, doubt) in
        [(listed(13, 100), None), (listed(13, 900), Some(SECOND_SNAPSHOT)), (incremental(listed(13, 900)), None)]
    {
        let mut fed = Fed::new(UNWRAPPED);
        assert_eq!([fed.take(&listed(12, 100)), fed.take(&next)], [None, doubt]);
    }
}

#[test]
fn a_rows_first_change_need_not_fit_a_snapshot_that_was_read_after_it() {
    let (row, other, late_ms) = (Some([1, 12, 40, 5]), Some([2, 13, 41, 5]), 90_000 + CLOCK_LEAD_MS_MAX + 1);
    let (key, value) = record("r", None, row, 100, 1);
    let listed = (key, value.replacen('{', r#"{"ts_ms":90000,"#, 1));
    for (changes, expected) in [
        (vec![record("c", None, row, 200, 80_000)], Ok(1)),
        (vec![record("d", other, None, 200, 80_000)], Ok(1)),
        (vec![record("u", other, other, 200, 2), record("d", other, None, 300, 3)], Ok(1)),
        (vec![record("c", None, row, 200, 2), record("d", row, None, 300, 3)], Ok(0)),
        (vec![record("c", None, row, 200, 2), record("c", None, row, 300, 3)], Err(SECOND_ROW)),
        (vec![record("c", None, row, 200, late_ms)], Err(SECOND_ROW)),
        (vec![record("d", other, None, 200, late_ms)], Err(NO_ROW)),
    ] {
        for (flags, is_only_partition) in [(TRUSTED, true), (BY_ID, true), (BY_ID, false)] {
            let mut fed = Fed { is_only_partition, ..Fed::new(flags) };
            let doubt = [&listed].into_iter().chain(&changes).find_map(|each| fed.take(each));
            assert_eq!(doubt.map_or(Ok(fed.edges.len()), Err), expected, "{flags} {changes:?}");
        }
    }
}

#[test]
fn a_record_must_say_where_it_is_in_the_log_unless_its_snapshot_has_no_place() {
    for (flags, fields, is_taken) in [
        (TRUSTED, r#""op":"c","source":{"lsn":5,"ts_ms":5}"#, true),
        (TRUSTED, r#""op":"c","source":{"lsn":5}"#, false),
        (TRUSTED, r#""op":"r","source":{"ts_ms":5}"#, false),
        (BY_ID, r#""op":"c""#, false),
        (TRUSTED, r#""op":"c","source":{"file":"binlog.1","pos":-40,"row":0,"ts_ms":5}"#, false),
        (TRUSTED, r#""op":"r","source":{"snapshot":"incremental","lsn":null,"ts_ms":5}"#, true),
        (TRUSTED, r#""op":"r","source":{"change_lsn":null,"commit_lsn":"27:758:5","ts_ms":5}"#, true),
        (UNWRAPPED, r#""__op":"c","__lsn":5,"__source_ts_ms":5"#, true),
        (UNWRAPPED, r#""__op":"r","__lsn":null,"__source_ts_ms":5"#, true),
        (UNWRAPPED, r#""__lsn":5,"__source_ts_ms":5"#, false),
        (UNWRAPPED, r#""__op":"r""#, false),
    ] {
        let (mut fed, ends) = (Fed::new(flags), r#""src":1,"dst":2"#);
        let value = format!(r#"{{{fields},{ends},"__deleted":"false","after":{{"id":1,{ends}}}}}"#);
        fed.take(&(format!("{{{ends}}}"), value));
        assert_eq!(fed.table.lack, (!is_taken).then_some(Lack::Place), "{fields}");
    }
}

#[test]
fn only_unwrapped_rows_that_say_whether_they_are_deleted_show_that_deletes_are_kept() {
    for (value, may_lack) in [
        (r#"{"src":1,"dst":2,"__op":"c","__deleted":"false"}"#, false),
        (r#"{"src":1,"dst":2,"__op":"c"}"#, true),
        (r#"{"src":1,"dst":2}"#, true),
        ("null", false),
    ] {
        let (mut decoder, mut updates) = (decoder(UNWRAPPED), Vec::new());
        let (key, value) = (Some(&br#"{"src":1,"dst":2}"#[..]), Some(value.as_bytes()));
        decoder.decode(key, value, &mut updates).unwrap();
        assert_eq!(decoder.may_lack_deletes(value, decoder.change(key, value).as_ref(), &updates), may_lack);
    }
}

#[test]
fn a_gap_may_have_had_the_delete_between_two_inserts() {
    let mut fed = Fed::new(TRUSTED);
    assert_eq!(fed.take(&record("c", None, Some([1, 12, 40, 5]), 100, 1)), None);
    fed.table.note_gap(0);
    assert_eq!(fed.take(&record("c", None, Some([2, 12, 40, 5]), 300, 3)), None);
}

#[test]
fn the_checksum_is_of_the_live_rows_alone() {
    let (mut fed, gone) = (Fed::new(BY_ID), Some([2, 12, 40, 7]));
    let records =
        [record("c", None, Some([1, 12, 40, 5]), 1, 1), record("c", None, gone, 2, 2), record("d", gone, None, 3, 3)];
    let [one, two, left] = records.map(|each| (fed.take(&each), fed.table.sum(0)));
    assert!(one != two && one == left);
}
