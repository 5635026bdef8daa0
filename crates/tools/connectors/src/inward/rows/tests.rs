//! Changes to a table in, a graph out.

use std::collections::BTreeMap;

use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;
use crate::inward::records::tests::decoder;

type Edges = BTreeMap<(u64, u64), u32>;

/// Follows changes such as `u 7:1:40:5 7:1:41:5 @9`: the op, the rows as `id:src:dst:weight:note`, and the place in the log.
fn follow(key: &[&str], changes: &str) -> Result<(Edges, Rows), Doubt> {
    let (mut decoder, mut rows, mut edges) = (decoder("--format debezium"), Rows::new(1), Edges::new());
    let row = |text: &str| {
        let fields = ["id", "src", "dst", "weight", "note"].into_iter().zip(text.split(':'));
        let fields = fields.filter_map(|(name, text)| Some((name, text.parse::<u64>().ok()?)));
        if text == "-" { Value::Null } else { fields.collect() }
    };
    for (number, change) in changes.split(", ").enumerate() {
        let (change, lsn) =
            change.split_once(" @").map_or((change, 1000 + number), |(it, at)| (it, at.parse().unwrap()));
        let [op, before, after] = Vec::from_iter(change.split(' '))[..] else { panic!("{change}") };
        let named = row(if op == "d" { before } else { after });
        let key = Value::from_iter(key.iter().map(|&name| (name, named[name].clone()))).to_string();
        let value =
            json!({ "op": op, "before": row(before), "after": row(after), "source": { "lsn": lsn } }).to_string();
        let (key, value, mut updates) = (Some(key.as_bytes()), Some(value.as_bytes()), Vec::new());
        decoder.decode(key, value, &mut updates).unwrap();
        rows.take(&decoder, 0, key, value, |_| true, &mut updates).unwrap().map_or(Ok(()), Err)?;
        for update in updates.iter().map(|(_, named)| named.update) {
            match update.op {
                Op::Insert => edges.insert((update.src, update.dst), update.weight),
                _ => edges.remove(&(update.src, update.dst)),
            };
        }
    }
    Ok((edges, rows))
}

const ID: &[&str] = &["id"];
const ENDS: &[&str] = &["src", "dst"];

#[test]
fn the_graph_is_the_tables_or_the_feed_stops() {
    for (what, key, changes, expected) in [
        ("two rows", ID, "c - 1:1:40:5, c - 2:1:40:6, d 1:1:40:5 -", Ok("1,40,6")),
        ("the older stays", ENDS, "c - 1:1:40:5, c - 2:1:40:6, d 2:1:40:6 -", Ok("1,40,5")),
        ("a swap", ID, "c - 1:1:40, c - 2:1:41, u 1:1:40 1:1:41, u 2:1:41 2:1:40", Ok("1,40,1 1,41,1")),
        ("equal rows", ENDS, "c - :1:40, c - :1:41, d :1:40 -, c - :1:41, d :1:41 -, c - :1:40", Ok("1,40,1 1,41,1")),
        ("a repeat", ENDS, "c - 1:1:40 @1, c - 2:1:41 @2, c - 1:1:40 @1, c - 2:1:41 @2, d 1:1:40 -", Ok("1,41,1")),
        ("one of the last record", ID, "c - 1:1:40 @1, c - 1:1:40 @1, d 1:1:40 -", Ok("")),
        ("equal rows of a snapshot", ENDS, "r - :1:40 @1, r - :1:40 @1, d :1:40 -", Err(MAY_HAVE_TWIN)),
        ("or equal rows of a bulk insert", ENDS, "c - :1:40 @1, c - :1:40 @1, d :1:40 -", Err(MAY_HAVE_TWIN)),
        ("a repeated delete", ENDS, "c - 1:1:40, c - 2:1:40, d 3:1:40 - @1", Ok("1,40,1")),
        (
            "repeats of repeats",
            ENDS,
            "c - 1:1:40 @1, u 1:1:40 1:1:40 @2, c - 2:1:40 @3, u 1:1:40 1:1:40 @2, c - 2:1:40 @3, \
             c - 1:1:40 @1, u 1:1:40 1:1:40 @2, c - 2:1:40 @3, d 1:1:40 -, d 2:1:40 -",
            Ok(""),
        ),
        ("a new column", ENDS, "c - 1:1:40:5, d 1:1:40:5:9 -", Ok("")),
        ("a second snapshot", ENDS, "r - 1:1:40:5, r - 1:1:40:5, r - 1:1:40:5:9, d 1:1:40:5:9 -", Ok("")),
        ("two in a snapshot", ENDS, "r - 1:1:40 @1, r - 2:1:40 @1, d 2:1:40 -", Ok("1,40,1")),
        ("an insert that the snapshot has", ID, "r - 1:1:40, c - 1:1:40, d 1:1:40 -", Ok("")),
        ("or an equal row", ENDS, "r - :1:40, c - :1:40, d :1:40 -", Err(MAY_HAVE_TWIN)),
        ("two altered rows", ENDS, "c - 1:1:40:5, c - 2:1:40:5, d 1:1:40:5:9 -", Err(WHICH_ROW)),
        ("a new price", ENDS, "c - :1:40:5:8, c - :1:41:6:8, u - :1:40:6:9", Ok("1,40,6 1,41,6")),
        ("a hidden move", ENDS, "c - 1:1:40, u - 1:1:41", Err(MAY_HAVE_MOVED)),
        ("one to a live edge", ENDS, "c - 1:1:40, c - 2:1:41, u - 1:1:41", Err(MAY_HAVE_MOVED)),
        ("zeros", ENDS, "c - 7:1:40, d 7:0:0 -", Err(ZEROS)),
        ("zeros for one end", ENDS, "c - 7:1:40, d 7:1:0 -", Err(ZEROS)),
        ("zeros beside their edge", ENDS, "c - 3:0:0, c - 7:1:40, d 7:0:0 -", Err(ZEROS)),
        ("and an id of 0", ENDS, "c - 3:0:0, c - 0:1:40, d 0:0:0 -", Err(ZEROS)),
        ("true zeros", ENDS, "c - 7:0:0, d 7:0:0 - @1, d 7:0:0 - @1", Ok("")),
        ("zeros as the primary key", ENDS, "c - :0:0:5, d :0:0:0 -", Ok("")),
    ] {
        let lines = |(edges, _): (Edges, _)| {
            Vec::from_iter(edges.iter().map(|((src, dst), weight)| format!("{src},{dst},{weight}"))).join(" ")
        };
        assert_eq!(follow(key, changes).map(lines), expected.map(String::from), "{what}");
    }
}

#[test]
fn only_a_delete_that_logs_the_ends_alone_shows_that_they_are_the_key() {
    for (changes, is_keyed) in
        [("c - :1:40:5, d :1:40:0 -", true), ("c - :1:40:5, d :1:40:5 -", false), ("c - :1:40, d :1:40 -", false)]
    {
        assert_eq!(follow(ENDS, changes).unwrap().1.is_keyed(), is_keyed, "{changes}");
    }
}

#[test]
fn the_checksum_tells_whether_a_shorter_topic_has_all_the_live_rows() {
    let summary = |changes| follow(ID, changes).unwrap().1.summary(0);
    let whole = summary("c - 1:1:40, c - 2:1:40, d 1:1:40 -");
    assert!(whole == summary("c - 2:1:40, d 1:1:40 -"));
    assert!(whole != summary("d 1:1:40 -"));
}

proptest! {
    #[test]
    fn a_table_with_many_rows_for_an_edge_is_followed_although_debezium_repeats_records(
        steps in prop::collection::vec((1..5_u64, prop::option::of((0..3_u64, 1..3_u32)), 0..24_usize), 1..30),
        key in prop::sample::select(vec![ID, ENDS]),
    ) {
        let (mut table, mut log, mut sent) = (BTreeMap::new(), Vec::new(), vec!["c - 9:9:9".to_owned()]);
        for (lsn, (id, new, repeat_count)) in (1..).zip(steps) {
            let old = match new { Some(new) => table.insert(id, new), None => table.remove(&id) };
            let op = match (old, new) { (None, None) => continue, (None, _) => "c", (_, None) => "d", _ => "u" };
            let [old, new] = [old, new].map(|row| row.map_or("-".into(), |(dst, weight)| format!("{id}:1:{dst}:{weight}")));
            log.push(format!("{op} {old} {new} @{lsn}"));
            sent.extend(log.last().cloned());
            sent.extend_from_slice(&log[log.len().saturating_sub(repeat_count.saturating_sub(16))..]);
        }
        let outcome = follow(key, &sent.join(", "));
        let may_have_twins = key == ENDS && sent.windows(2).any(|two| two[0] == two[1] && two[0].starts_with('c'));
        if may_have_twins && matches!(outcome, Err(MAY_HAVE_TWIN)) {
            return Ok(());
        }
        let (mut edges, _) = outcome.map_err(|doubt| TestCaseError::fail(format!("{doubt}: {sent:?}")))?;
        edges.remove(&(9, 9));
        prop_assert!(table.values().all(|&(dst, _)| edges.contains_key(&(1, dst))), "{sent:?}");
        prop_assert!(edges.iter().all(|(&(_, dst), &weight)| table.values().any(|&row| row == (dst, weight))), "{sent:?}");
    }
}
