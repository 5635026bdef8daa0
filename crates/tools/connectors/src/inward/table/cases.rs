//! Short histories of a table, each with the graph or the stop that it must lead to.

use proptest::prelude::*;
use serde_json::{Value, json};

use super::tests::{BY_ID, Edges, Fed, TRUSTED};
use super::*;
use crate::inward::records::tests::{decoder, text_decoder, undirected, undirected_decoder};

const ID: &[&str] = &["id"];
const PLACEHOLDER: &str = "__debezium_unavailable_value";
const ENDS: &[&str] = &["src", "dst"];

/// Follows changes such as `u 7:1:40:5 7:1:41:5 @9`: the op, the rows as `id:src:dst:weight:note`, and the place in the log.
/// A value is JSON with `~` for a colon. The place is the time too, unless that follows, as in `@9/1500`.
/// When Debezium made the record may come last, as in `@9>1600`.
/// The op `i` is a row of an incremental snapshot, and a `!` marks that of a bad record.
fn follow(decoder: Decoder, key: &[&str], changes: &str) -> Result<Edges, Doubt> {
    let mut fed = Fed::with(decoder);
    let row = |text: &str| {
        let fields = ["id", "src", "dst", "weight", "note"].into_iter().zip(text.split(':'));
        let fields = fields.filter_map(|(name, text)| Some((name, text.replace('~', ":").parse::<Value>().ok()?)));
        if text == "-" { Value::Null } else { fields.collect() }
    };
    for (number, change) in (1000..).zip(changes.split(", ")) {
        let number = number.to_string();
        let (change, place) = change.split_once(" @").unwrap_or((change, &number));
        let (place, made_ms) = place.split_once('>').map_or((place, None), |(place, ms)| (place, Some(ms)));
        let (lsn, time_ms) = place.split_once('/').unwrap_or((place, place));
        let [op, before, after] = Vec::from_iter(change.split(' '))[..] else { panic!("{change}") };
        fed.expects_flaw = op.ends_with('!');
        let source = json!({ "lsn": lsn, "ts_ms": time_ms, "snapshot": (op == "i").then_some("incremental") });
        let (op, named) = (op[..1].replace('i', "r"), row(if after == "-" { before } else { after }));
        let key = Value::from_iter(key.iter().map(|&name| (name, named[name].clone())));
        let value = json!({ "op": op, "before": row(before), "after": row(after), "source": source, "ts_ms": made_ms });
        fed.take(&(key.to_string(), value.to_string())).map_or(Ok(()), Err)?;
    }
    Ok(fed.edges)
}

fn lines(edges: Edges) -> String {
    Vec::from_iter(edges.into_iter().map(|((src, dst), weight)| format!("{src},{dst},{weight}"))).join(" ")
}

/// The outcome must be the same whether the records' key is the id or the ends.
fn check(decoder: impl Fn() -> Decoder, cases: &[(&str, Result<&str, Doubt>)]) {
    for (changes, expected) in cases {
        for key in [ID, ENDS] {
            assert_eq!(follow(decoder(), key, changes).map(lines), expected.map(String::from), "{key:?} {changes}");
        }
    }
}

#[test]
fn an_edge_goes_with_its_last_row() {
    let cases = [
        ("c - 1:1:40:5, c - 2:1:40:6, d 1:1:40:5 -", Ok("1,40,6")),
        ("c - 1:1:40:5, c - 2:1:40:6, d 2:1:40:6:9 -", Ok("1,40,5")),
        ("c - 1:1:40, c - 2:1:41, u 1:1:40 1:1:41, u 2:1:41 2:1:40", Ok("1,40,1 1,41,1")),
        ("c - 1:1:40, c - 2:1:41, u - 1:1:41", Ok("1,41,1")),
        ("c - 1:1:40:5 @1, c - 1:1:40:5:9 @1, d 1:1:40:5:9 -", Ok("")),
        ("r - 1:1:40 @1, r - 2:1:40 @1, d 2:1:40 -", Ok("1,40,1")),
        ("r - 1:1:40 @5, c - 1:1:40 @4, d 1:1:40 -", Ok("")),
        ("r - 1:1:40:5 @5, u 2:1:40:5 2:1:40:6 @3, d 2:1:40:6 - @4", Ok("1,40,5")),
    ];
    check(|| decoder(BY_ID), &cases);
}

#[test]
fn a_second_row_stops_a_trusted_table_within_a_snapshot_or_a_transaction_too() {
    let cases = [
        ("r - 1:3:4 @1, r - 2:4:3 @1", Err(SECOND_ROW)),
        ("c - 1:3:4 @1/9, c - 2:4:3 @2/9", Err(SECOND_ROW)),
        ("c - 1:3:4, c - 2:4:3", Err(SECOND_ROW)),
        ("r - 1:4:3 @1, r - 1:4:3 @1", Ok("3,4,1")),
        ("c - 1:3:4 @1/9, d 1:3:4 - @2/9, c - 2:4:3 @3/9, c - 1:3:4 @1/9, d 1:3:4 - @2/9", Ok("3,4,1")),
    ];
    check(|| undirected_decoder(TRUSTED), &cases);
    for (changes, expected) in cases {
        assert_eq!(follow(undirected_decoder(TRUSTED), &[], changes).err(), expected.err(), "{changes}");
        assert_eq!(follow(decoder(TRUSTED), ID, &changes.replace("4:3", "3:4")).err(), expected.err(), "{changes}");
    }
}

#[test]
fn an_undirected_edge_does_not_go_with_one_of_its_two_directions() {
    let cases = [
        ("r - 1:3:4:5 @1, r - 2:4:3:5 @1, u - 2:4:3:6, d 2:4:3:0 -", Ok("3,4,5")),
        ("c - 1:3:4:5, c - 2:4:3:6, d 1:3:4:5 -", Ok("3,4,6")),
        ("c - 1:3:4:5, c - 2:4:3:6, d 1:3:4:5 -, d 2:4:3:6 -", Ok("")),
    ];
    check(|| undirected_decoder(BY_ID), &cases);
}

#[test]
fn a_row_that_is_set_aside_neither_keeps_its_edge_nor_takes_it_along() {
    let cases = [
        ("c - 1:1:40:5, c! - 2:1:40:0, d 2:1:40:0 -", Ok("1,40,5")),
        ("c - 1:1:40:5, c! - 2:1:40:0, d 1:1:40:5 -", Ok("")),
        ("c - 1:1:40:5, u! 1:1:40:5 1:1:40:0", Ok("")),
        ("r! - 1:1:40:0, u 1:1:40:0 1:1:40:5", Ok("1,40,5")),
        ("r! - 1:1:40:0, d 1:1:40:0 -", Ok("")),
    ];
    check(|| decoder(BY_ID), &cases);
    check(|| decoder(TRUSTED), &cases[2..]);
}

#[test]
fn an_incremental_snapshot_adds_no_second_row_and_takes_none_away() {
    let cases = [
        ("c - 2:1:40, i - 1:1:40, d 1:1:40 -", Ok("1,40,1")),
        ("i - 1:1:40, d 2:1:40 -", Ok("1,40,1")),
        ("c - 1:1:40, i - 1:1:40, i - 1:1:40:1:9, d 1:1:40:1:9 -", Ok("")),
        ("r - 1:1:40:5, i - 1:1:40:6, i - 2:1:41:7", Ok("1,40,6 1,41,7")),
        ("c - 1:1:40 @1, i - 1:1:40, c - 1:1:40 @1, i - 1:1:40, d 1:1:40 -", Ok("")),
        ("c - 1:1:40 @1, i - 1:1:40, d 1:1:40 - @2, i - 1:1:40, d 1:1:40 - @2", Ok("")),
        ("c - 1:1:40:5 @1, i - 1:1:40:5, u 1:1:40:5 1:1:40:6 @2, i - 1:1:40:5, u 1:1:40:5 1:1:40:6 @2", Ok("1,40,6")),
        ("i - 1:1:40, c - 1:1:40, d 1:1:40 -", Ok("")),
        ("c - 1:1:40, d 1:1:40 -, i - 1:1:40:7, c - 1:1:40:7", Ok("1,40,7")),
    ];
    check(|| decoder(BY_ID), &cases);
    check(|| decoder(TRUSTED), &cases[2..]);
}

#[test]
fn zeros_for_both_ends_are_believed_only_after_their_insert() {
    for (changes, doubt) in [
        ("d 7:0:0 -", Some(NO_ROW)),
        ("c - 7:1:40, d 7:0:0 -", Some(NO_ROW)),
        ("c - 7:0:0, d 7:0:0 - @2000, d 7:0:0 - @2000", None),
        ("c - :0:0:5, d :0:0:0 -", None),
    ] {
        let uuid = r#""00000000-0000-0000-0000-000000000000""#;
        for (decoder, zero) in [(decoder(TRUSTED), "0"), (text_decoder(TRUSTED), "0"), (text_decoder(TRUSTED), uuid)] {
            let changes = changes.replace(":0:0", &format!(":{zero}:{zero}"));
            assert_eq!(follow(decoder, ENDS, &changes).err(), doubt, "{changes}");
        }
    }
}

#[test]
fn what_debezium_puts_for_a_column_that_was_not_logged_is_blank_in_each_type() {
    for blank in ["1970-01-01T00~00~00.000000Z", "00000000-0000-0000-0000-000000000000", "0.00", "AA==", "{}", ""] {
        let changes = format!(r#"c - 3:0:0:5, c - 7:1:40:5:"x", d 7:0:0:0:"{blank}" -"#);
        assert!(follow(decoder(TRUSTED), ID, &changes).unwrap_err().contains("which edge went"), "{blank}");
        assert_eq!(follow(decoder(BY_ID), ID, &changes).map(lines).as_deref(), Ok("0,0,5"));
    }
}

/// The same with text ids, for changes in which `?` is Debezium's placeholder.
fn follow_texts(flags: &str, placeholder: &str, changes: &str) -> Result<Edges, Doubt> {
    follow(text_decoder(flags), ID, &changes.replace('?', &format!("{placeholder:?}")))
}

#[test]
fn the_placeholder_for_an_unchanged_end_stands_for_that_end() {
    let in_bytes = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
    for (flags, changes, wanted) in [
        (BY_ID, "r - 1:1:40:5 @1, r - 2:2:41:5 @1, u - 1:1:?:6, u - 2:3:?:7", "c - 1:1:40:6, c - 2:3:41:7"),
        (BY_ID, "c - 1:1:40:5, u - 1:?:?:6 @2000, u - 1:?:?:6 @2000", "c - 1:1:40:6"),
        (BY_ID, "c - 1:1:40:5, u 1:7:77:0 ?:1:?:6", "c - 1:1:40:6"),
        (BY_ID, "c - 1:1:40:5, u - 1:1:?:6, d 1 -", "c - 1:1:40, d 1 -"),
        (BY_ID, "c - 1:1:40:5 @1, d 1 - @2, c - 2:1:?:6 @2, d 1 - @2, c - 2:1:?:6 @2", "c - 2:1:40:6"),
        (TRUSTED, "c - 1:1:40:5, u 1:1:40:5 1:2:?:6", "c - 1:2:40:6"),
    ] {
        for (placeholder, flag) in [(PLACEHOLDER, ""), (in_bytes, ""), ("same", " --unavailable-value same")] {
            let found = follow_texts(&format!("{flags}{flag}"), placeholder, changes);
            assert_eq!(found, Ok(follow_texts(flags, "", wanted).unwrap()), "{placeholder} {changes}");
        }
    }
}

#[test]
fn a_row_that_takes_another_key_takes_no_end_from_a_later_row_that_the_snapshot_has_under_its_old_one() {
    let follow = |changes: &str| follow_texts(BY_ID, PLACEHOLDER, changes);
    let moved = "d 1 - @2, c - 2:1:?:5 @2, c - 1:3:41:6 @3";
    assert_eq!(follow(&format!("r - 1:3:41:6 @1>9, r - 2:1:40:5 @1>9, {moved}")), follow("c - 1:3:41:6, c - 2:1:40:5"));
    assert_eq!(follow(&format!("r - 1:3:41:6 @1>9, {moved}, d 2 - @4")), Err(NO_END));
    assert_eq!(follow("r - 1:1:40:5 @1>9, d 1 - @99000, c - 2:1:?:5 @99000"), follow("c - 2:1:40:5"));
}

#[test]
fn two_placeholders_are_no_self_loop() {
    let routes =
        |changes: &str| follow(undirected(text_decoder(BY_ID)), ID, &changes.replace('?', &format!("{PLACEHOLDER:?}")));
    assert_eq!(routes("c - 1:4:3:5, u - 1:?:?:6"), Ok(routes("c - 1:4:3:6").unwrap()));
    assert_eq!(routes("c - 1:4:3:5, u - 1:3:?:6"), Err(NO_END));
}

#[test]
fn a_placeholder_whose_value_no_record_has_stops_the_feed() {
    for (flags, changes) in [
        (BY_ID, "u - 1:1:?:6"),
        (BY_ID, "c! - 1:1:40:0, u - 1:1:?:6"),
        (BY_ID, "c - 1:1:40:5, d 1 -, c - 2:1:?:6"),
        (TRUSTED, "c - 1:1:40:5, c - 2:2:?:6"),
        (TRUSTED, "c - 1:1:40:5, d 1:1:?:5 -"),
        (&format!("{BY_ID} --graph-field note"), r#"c - 1:1:40:5:"compat", u - 1:1:40:6:?"#),
    ] {
        assert!(follow_texts(flags, PLACEHOLDER, changes).unwrap_err().contains("REPLICA IDENTITY FULL"), "{changes}");
    }
}

proptest! {
    /// Its last column has the time of each write. A delete has that column's default, which need not be blank.
    #[test]
    fn a_table_whose_key_is_the_ends_is_followed_without_its_old_rows(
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
        prop_assert_eq!(follow(decoder(TRUSTED), ENDS, &sent.join(", ")), Ok(table), "{:?}", sent);
    }
}
