//! Changes to a table in, a graph out.

use std::collections::BTreeMap;

use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;
use crate::inward::records::tests::{cost_decoder, decoder, text_decoder, undirected_decoder};

type Edges = BTreeMap<(u64, u64), u32>;

/// Follows changes such as `u 7:1:40:5 7:1:41:5 @9`: the op, the rows as `id:src:dst:weight:note`, and the place in the log.
/// A value is JSON with `~` for a colon. After the place may come the time, as in `@9/1500`. A `!` marks the op of a bad record.
fn follow(key: &[&str], changes: &str) -> Result<(Edges, Rows), Doubt> {
    follow_with(decoder(FLAGS), key, changes)
}

fn follow_with(mut decoder: Decoder, key: &[&str], changes: &str) -> Result<(Edges, Rows), Doubt> {
    let (mut rows, mut edges) = (Rows::new(1), Edges::new());
    let row = |text: &str| {
        let fields = ["id", "src", "dst", "weight", "note"].into_iter().zip(text.split(':'));
        let json = |text: &str| text.replace('~', ":").parse::<Value>().ok();
        let fields = fields.filter_map(|(name, text)| Some((name, json(text)?)));
        if text == "-" { Value::Null } else { fields.collect() }
    };
    for (number, change) in changes.split(", ").enumerate() {
        let (change, place) = change.split_once(" @").unwrap_or((change, ""));
        let (lsn, time_ms) = place.split_once('/').unwrap_or((place, "0"));
        let source = json!({ "lsn": lsn.parse().unwrap_or(1000 + number), "ts_ms": time_ms });
        let [op, before, after] = Vec::from_iter(change.split(' '))[..] else { panic!("{change}") };
        let (is_bad, op) = (op.ends_with('!'), &op[..1]);
        let named = row(if op == "d" { before } else { after });
        let key = Value::from_iter(key.iter().map(|&name| (name, named[name].clone()))).to_string();
        let value = json!({ "op": op, "before": row(before), "after": row(after), "source": source }).to_string();
        let (key, value, mut updates) = (Some(key.as_bytes()), Some(value.as_bytes()), Vec::new());
        assert_eq!(decoder.decode(key, value, &mut updates).is_err(), is_bad, "{change}");
        rows.take(&decoder, 0, key, value, |_| true, &mut updates).unwrap().map_or(Ok(()), Err)?;
        for routed in &updates {
            let update = routed.1.update;
            let ends = if decoder.is_reversed(routed) { (update.dst, update.src) } else { (update.src, update.dst) };
            match update.op {
                Op::Insert => edges.insert(ends, update.weight),
                _ => edges.remove(&ends),
            };
        }
    }
    Ok((edges, rows))
}

fn lines((edges, _): (Edges, Rows)) -> String {
    Vec::from_iter(edges.iter().map(|((src, dst), weight)| format!("{src},{dst},{weight}"))).join(" ")
}

const FLAGS: &str = "--format debezium";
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
        (
            "a doubt that repeats must not end",
            ENDS,
            "c - 1:1:40 @1, d 1:1:40 - @2, c - 1:1:40 @3, c - 1:1:40 @3, u 1:1:40 1:1:40:5 @4, \
             d 1:1:40 - @2, c - 1:1:40 @3, u 1:1:40 1:1:40:5 @4, d 1:1:40:5 -",
            Err(MAY_HAVE_TWIN),
        ),
        ("a new column", ENDS, "c - 1:1:40:5, d 1:1:40:5:9 -", Ok("")),
        ("a second snapshot", ENDS, "r - 1:1:40:5, r - 1:1:40:5, r - 1:1:40:5:9, d 1:1:40:5:9 -", Ok("")),
        ("two in a snapshot", ENDS, "r - 1:1:40 @1, r - 2:1:40 @1, d 2:1:40 -", Ok("1,40,1")),
        ("an insert that the snapshot has", ID, "r - 1:1:40, c - 1:1:40, d 1:1:40 -", Ok("")),
        ("or an equal row", ENDS, "r - :1:40, c - :1:40, d :1:40 -", Err(MAY_HAVE_TWIN)),
        ("two rows with a new column", ENDS, "c - 1:1:40:5, c - 2:1:40:6, d 2:1:40:6:9 -", Ok("1,40,5")),
        ("two altered rows", ENDS, "c - 1:1:40, c - 2:1:40, d 1:1:40:5:9 -", Err(WHICH_ROW)),
        ("one is listed again", ENDS, "c - 1:1:40, c - 2:1:40, r - 1:1:40:5:9 @0, d 2:1:40:5:9 -", Err(WHICH_ROW)),
        ("a delete that the snapshot has", ENDS, "r - 1:1:40 @5, d 2:1:40 - @4", Err(WHICH_ROW)),
        ("and an update before it", ENDS, "r - 1:1:40:5 @5, u 2:1:40:5 2:1:40:6 @3, d 2:1:40:6 - @4", Err(WHICH_ROW)),
        ("an update that the snapshot has", ENDS, "r - 1:1:40:6 @5, u 1:1:40:5 1:1:40:6 @4", Ok("1,40,6")),
        ("a twin that is not listed yet", ENDS, "r - 1:1:40 @0, d 2:1:40 -", Err(WHICH_ROW)),
        ("and has a new column", ENDS, "r - 1:1:40:5 @0, d 2:1:40:5:9 -", Err(WHICH_ROW)),
        ("equal rows with a new type", ENDS, r#"c - :1:40:5:9, c - :1:40:5:9, d :1:40:5:"9" -"#, Err(WHICH_ROW)),
        ("those of a snapshot", ENDS, r#"r - :1:40:5:9 @1, r - :1:40:5:9 @1, d :1:40:5:"9" -"#, Err(WHICH_ROW)),
        ("an equal row that went before the snapshot", ENDS, "r - :1:40:5 @5, d :1:40:5 - @4", Err(WHICH_ROW)),
        ("a default for an end", ENDS, "c - :1:40, d :1:99 -", Err(NO_ROW)),
        ("a key that is given up", ENDS, "c - 3:2:41, d 0:2:41 -, c - 1:1:40, c - 2:1:40, d 2:1:40 -", Err(LOGS_MORE)),
        ("a new price", ENDS, "c - :1:40:5:8, c - :1:41:6:8, u - :1:40:6:9", Ok("1,40,6 1,41,6")),
        ("a hidden move", ENDS, "c - 1:1:40, u - 1:1:41", Err(MAY_HAVE_MOVED)),
        ("one to a live edge", ENDS, "c - 1:1:40, c - 2:1:41, u - 1:1:41", Err(MAY_HAVE_MOVED)),
        ("zeros", ENDS, "c - 7:1:40, d 7:0:0 -", Err(ZEROS)),
        ("zeros for one end", ENDS, "c - 7:1:40, d 7:1:0 -", Err(ZEROS)),
        ("zeros beside their edge", ENDS, "c - 3:0:0, c - 7:1:40, d 7:0:0 -", Err(ZEROS)),
        ("and an id of 0", ENDS, "c - 3:0:0, c - 0:1:40, d 0:0:0 -", Err(ZEROS)),
        ("true zeros", ENDS, "c - 7:0:0, d 7:0:0 - @1, d 7:0:0 - @1", Ok("")),
        ("zeros as the primary key", ENDS, "c - :0:0:5, d :0:0:0 -", Ok("")),
        ("a weight in base64", ID, r#"c - 1:1:40:{"scale"~0,"value"~"A4Q="}"#, Ok("1,40,900")),
        (
            "and its delete",
            ID,
            r#"c - 1:1:40:{"scale"~0,"value"~"BQ=="}, d 1:1:40:{"scale"~0,"value"~"BQ=="} -"#,
            Ok(""),
        ),
        ("a repeat with a new column", ENDS, "c - 1:1:40:5 @1, c - 1:1:40:5:9 @1, d 1:1:40:5:9 -", Ok("")),
        ("a new server's log", ENDS, "c - :1:40:5:8 @900/1, d :1:40:0:7 - @3/2", Ok("")),
        ("an incremental snapshot", ENDS, "c - 1:1:40, r - 1:1:40 @0, r - 1:1:40:1:9 @0, d 1:1:40:1:9 -", Ok("")),
        ("one that lacks a new row", ENDS, "c - 2:1:40, r - 1:1:40 @0, d 1:1:40 -", Err(MAY_HAVE_TWIN)),
        ("two that differ", ENDS, "r - 1:1:40:5 @0, r - 1:1:40:6 @0, d 1:1:40:6 -", Err(MAY_HAVE_TWIN)),
        (
            "a crash during one",
            ENDS,
            "c - 1:1:40 @1, r - 1:1:40 @0, c - 1:1:40 @1, r - 1:1:40 @0, d 1:1:40 -",
            Err(MAY_HAVE_TWIN),
        ),
        (
            "one time for two rows",
            ENDS,
            "c - :1:40:5:1, c - :1:41:5:2, u - :1:40:5:3, u - :1:41:5:3",
            Ok("1,40,5 1,41,5"),
        ),
        ("a move beside a new time", ENDS, "c - 1:1:40:5:1, c - 2:1:41:5:2, u - 1:1:41:5:3", Err(MAY_HAVE_MOVED)),
        ("a move that is read too early", ENDS, "c - 2:1:41 @2, u - 1:1:41 @3, c - 1:1:40 @1", Err(MAY_HAVE_MOVED)),
        ("a repeat where the ends are the key", ENDS, "c - :1:40:5 @1, c - :1:40:5 @1, d :1:40:0 -", Ok("")),
    ] {
        assert_eq!(follow(key, changes).map(lines), expected.map(String::from), "{what}");
    }
}

#[test]
fn zeros_for_both_ends_are_believed_after_their_insert_or_as_the_primary_key() {
    for (changes, doubt) in [
        ("d 7:0:0 -", Some(ZEROS)),
        ("c - 7:1:40, d 7:0:0 -", Some(ZEROS)),
        ("c - 7:0:0, d 7:0:0 -", None),
        ("c - :0:0:5, d :0:0:0 -", None),
    ] {
        let uuid = r#""00000000-0000-0000-0000-000000000000""#;
        for (decoder, zero) in [(decoder(FLAGS), "0"), (text_decoder(FLAGS), "0"), (text_decoder(FLAGS), uuid)] {
            let changes = changes.replace(":0:0", &format!(":{zero}:{zero}"));
            assert_eq!(follow_with(decoder, ENDS, &changes).err(), doubt, "{changes}");
        }
    }
}

#[test]
fn an_undirected_edge_does_not_go_with_one_of_its_two_directions() {
    for (changes, expected) in [
        ("r - :1:2:5 @1, r - :3:4:5 @1, r - :4:3:5 @1, d :1:2:0 -, u - :4:3:6, d :4:3:0 -", Ok("3,4,5")),
        ("c - :1:2:5, d :1:2:0 -, c - :3:4:5, c - :4:3:5", Err(MAY_HAVE_REVERSE)),
    ] {
        assert_eq!(follow_with(undirected_decoder(FLAGS), ENDS, changes).map(lines), expected.map(String::from));
    }
}

#[test]
fn a_row_that_is_set_aside_neither_keeps_its_edge_nor_takes_it_along() {
    for (changes, expected) in [
        ("c - 1:1:40:5, c! - 2:1:40:0, d 2:1:40:0 -", "1,40,5"),
        ("c - 1:1:40:5, c! - 2:1:40:0, d 1:1:40:5 -", ""),
        ("c - 1:1:40:5, u! 1:1:40:5 1:1:40:0", ""),
        ("c! - :1:40:0, u - :1:40:5", "1,40,5"),
    ] {
        assert_eq!(follow(ENDS, changes).map(lines).as_deref(), Ok(expected), "{changes}");
    }
}

#[test]
fn an_edge_whose_rows_have_long_gone_takes_no_room() {
    let story = |at| format!("c - 1:{at}:40, c - 2:{at}:40, d 1:{at}:40 -, d 2:{at}:40 -");
    let (_, mut rows) = follow(ID, &Vec::from_iter((1..=EMPTIED_MAX + 1).map(story)).join(", ")).unwrap();
    let hash = decoder(FLAGS).edge_hash(&(0, roundhouse_client::Update::weighted(1, 40, 1).into()));
    assert!(*rows.edges.entry(hash).unwrap() == Edge::default());
}

#[test]
fn what_debezium_puts_for_a_column_that_was_not_logged_is_blank_in_each_type() {
    for blank in ["1970-01-01T00~00~00.000000Z", "00000000-0000-0000-0000-000000000000", "0.00", "AA==", "{}"] {
        assert!(follow(ENDS, &format!(r#"c - :1:40:5:"x", d :1:40:0:"{blank}" -"#)).unwrap().1.is_keyed(), "{blank}");
    }
}

#[test]
fn only_a_delete_that_logs_the_ends_alone_shows_that_they_are_the_key() {
    for (changes, is_keyed) in [
        ("c - :1:40:5, d :1:40:0 -", true),
        ("c - :1:40:5, d :1:40:5 -", false),
        ("c - :1:40, d :1:40 -", false),
        ("c - 1:1:40, c - 2:1:40, d 2:1:40 -, c - 3:2:41, d 0:2:41 -", false),
        ("c - :1:40:null, c - :1:40:5, d :1:40:null -, c - :2:41:5, d :2:41:null -", false),
        ("c - :1:40:null @1, u :1:40:null :1:40:5 @2, u :1:40:null :1:40:5 @2", false),
        ("c - :1:40:null @1/1, d :1:40:null - @3/2, c - :1:40:5 @2/3, d :1:40:null - @3/2", false),
    ] {
        assert_eq!(follow(ENDS, changes).unwrap().1.is_keyed(), is_keyed, "{changes}");
    }
}

#[test]
fn a_cost_is_no_part_of_the_primary_key() {
    let change = cost_decoder(FLAGS).change(None, Some(br#"{"op":"c","after":{"src":1,"dst":2,"cost":5}}"#));
    assert!(!change.unwrap().new.unwrap().columns.unwrap()[0].may_be_key);
}

#[test]
fn the_checksum_tells_whether_a_shorter_topic_has_all_the_live_rows() {
    let summary = |changes| follow(ID, changes).unwrap().1.summary(0);
    let whole = summary("c - 1:1:40, c - 2:1:40, d 1:1:40 -");
    assert!(whole == summary("c - 2:1:40, d 1:1:40 -"));
    assert!(whole != summary("d 1:1:40 -"));
}

proptest! {
    /// Its last column has the time of each write. A delete has that column's default, which need not be blank.
    #[test]
    fn a_table_whose_key_is_the_ends_is_followed_although_debezium_repeats_records(
        steps in prop::collection::vec((1..4_u64, prop::option::weighted(0.8, 1..4_u32), 0..24_usize), 1..30),
        default in prop::sample::select(vec![0, 99]),
    ) {
        let (mut table, mut log, mut sent) = (Edges::from([((9, 9), 1)]), Vec::new(), vec!["c - :9:9".to_owned()]);
        for (lsn, (dst, weight, repeat_count)) in (1..).zip(steps) {
            log.push(match weight {
                Some(weight) => {
                    let op = if table.insert((1, dst), weight).is_some() { "u" } else { "c" };
                    format!("{op} - :1:{dst}:{weight}:{lsn} @{lsn}")
                }
                None if table.remove(&(1, dst)).is_some() => format!("d :1:{dst}:0:{default} - @{lsn}"),
                None => continue,
            });
            sent.extend(log.last().cloned());
            sent.extend_from_slice(&log[log.len().saturating_sub(repeat_count.saturating_sub(16))..]);
        }
        prop_assert_eq!(follow(ENDS, &sent.join(", ")).map(|it| it.0), Ok(table), "{:?}", sent);
    }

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
