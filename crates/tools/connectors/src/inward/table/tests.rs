//! A model of a table, and of what Debezium sends for it.

use std::collections::BTreeSet;

use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;
use crate::inward::records::tests::decoder;

const TRUSTED: &str = "--format debezium --trust-table";
const BY_ID: &str = "--format debezium --row-key id";

type Edges = BTreeMap<(u64, u64), u32>;
/// An id, the ends and a weight.
type Row = [u64; 4];
type Record = (String, String);

fn record(op: &str, before: Option<Row>, after: Option<Row>, lsn: u64, time_ms: u64) -> Record {
    let row = |row: Option<Row>| {
        row.map(|[id, src, dst, weight]| json!({"id": id, "src": src, "dst": dst, "weight": weight}))
    };
    let source = json!({"table": "offers", "lsn": lsn, "ts_ms": time_ms});
    let value = json!({"op": op, "before": row(before), "after": row(after), "source": source});
    (json!({"id": after.or(before).unwrap()[0]}).to_string(), value.to_string())
}

/// A connector and its graph, on each of whose edges a claim is made at once.
struct Fed {
    decoder: Decoder,
    table: Table,
    edges: Edges,
    ended_claims: Vec<(u64, u64)>,
}

impl Fed {
    fn new(flags: &str) -> Self {
        let decoder = decoder(flags);
        Self { table: Table::new(&decoder), decoder, edges: Edges::new(), ended_claims: Vec::new() }
    }

    fn take(&mut self, (key, value): &Record) -> Option<Doubt> {
        let (key, value, mut updates) = (Some(key.as_bytes()), Some(value.as_bytes()), Vec::new());
        self.decoder.decode(key, value, &mut updates).unwrap();
        let (spot, change) = (Spot { partition: 0, is_only_partition: true }, self.decoder.change(key, value));
        let doubt = self.table.take(&self.decoder, spot, change, |_| true, &mut updates).unwrap();
        for update in updates.iter().map(|(_, named)| named.update) {
            let edge = (update.src, update.dst);
            match update.op {
                Op::Insert => drop(self.edges.insert(edge, update.weight)),
                _ => self.ended_claims.extend(self.edges.remove(&edge).map(|_| edge)),
            }
        }
        doubt
    }
}

/// The rows are in the order in which they were written.
fn edges_of(rows: &[Row]) -> Edges {
    let mut edges = Edges::new();
    edges.extend(rows.iter().map(|&[_, src, dst, weight]| ((src, dst), weight as u32)));
    edges
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn edges_and_claims_are_the_tables_whatever_is_repeated(
        steps in prop::collection::vec(([1..5_u64, 1..3, 1..3, 1..9], any::<[bool; 2]>(), prop::option::weighted(0.3, 1..12_usize)), 0..40),
        (flags, is_full) in prop::sample::select(vec![(TRUSTED, true), (BY_ID, true), (BY_ID, false)]),
    ) {
        let (mut fed, mut rows, mut log, mut time_ms) = (Fed::new(flags), vec![[1, 1, 1, 1]], Vec::new(), 2);
        prop_assert_eq!(fed.take(&record("r", None, Some(rows[0]), 1, 1)), None);
        for (lsn, (new, [deletes, is_later], repeat_count)) in (2..).zip(steps) {
            let (had, old) = (edges_of(&rows), rows.iter().copied().find(|row| row[0] == new[0]));
            if flags == TRUSTED && rows.iter().any(|row| row[0] != new[0] && row[1..3] == new[1..3]) {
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
            log.push(record(op, before, after, lsn, time_ms));
            fed.ended_claims.clear();
            prop_assert_eq!(fed.take(log.last().unwrap()), None);
            let has = edges_of(&rows);
            let gone = BTreeSet::from_iter(had.keys().filter(|edge| !has.contains_key(edge)));
            prop_assert_eq!(BTreeSet::from_iter(&fed.ended_claims), gone);
            for repeat in &log[log.len().saturating_sub(repeat_count.unwrap_or(0))..] {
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
fn a_gap_may_have_had_the_delete_between_two_inserts() {
    let mut fed = Fed::new(TRUSTED);
    fed.take(&record("c", None, Some([1, 12, 40, 5]), 100, 1));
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
