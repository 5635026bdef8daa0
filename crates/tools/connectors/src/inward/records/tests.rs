//! Records in, updates out. The tests in `python/tests/packaged` send each format through a broker.

use clap::Parser;
use proptest::prelude::*;
use roundhouse_client::{Definition, Ids, Objective, Update};

use super::*;

const DEBEZIUM: &str = r#"{"op":"u","before":{"src":1,"dst":2},"after":{"src":1,"dst":3,"weight":9}}"#;

pub fn decoder(flags: &str) -> Decoder {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        mapping: Mapping,
    }
    let graph = Graph { id: roundhouse_client::Graph::Compat, definition: Definition::matching(true) };
    Decoder::new(Flags::parse_from(["connect"].into_iter().chain(flags.split_whitespace())).mapping, vec![graph])
        .unwrap()
}

/// The updates as the API's lines with spaces between them, or else the flaw.
fn decode(flags: &str, key: Option<&str>, value: &str) -> String {
    let mut updates = Vec::new();
    let outcome = decoder(flags).decode(key.map(str::as_bytes), Some(value.as_bytes()), &mut updates);
    let lines = updates.iter().map(|(_, update)| update.to_string()).collect::<Vec<_>>().join(" ");
    match outcome {
        Ok(()) => lines,
        Err(Flaw::Bad(why)) => format!("! {why}"),
        Err(Flaw::HalfBad(why)) => format!("{lines} ! {why}"),
        Err(Flaw::Gap(NO_OLD_ROW)) => "! no old row".into(),
        Err(Flaw::Gap(NO_EDGE_IN_KEY)) => "! no edge in the key".into(),
        Err(Flaw::Undeclared) => "! undeclared".into(),
        Err(Flaw::Gap(_)) => "! truncation".into(),
    }
}

#[test]
fn records_become_their_updates_or_are_refused_whole() {
    let (csv, debezium) = ("--format csv", "--format debezium");
    for (flags, value, expected) in [
        ("", r#"{"src": 9007199254740993, "dst": "2", "weight": 7}"#, "insert,9007199254740993,2,7"),
        ("", r#"{"op": "delete", "src": 1, "dst": 2, "weight": 7}"#, "delete,1,2"),
        ("", r#"{"op": "capacity", "src": 40, "capacity": 3}"#, "capacity,40,3"),
        ("", r#"{"op": "capacity", "src": 40, "dst": 3}"#, "! capacity is missing"),
        ("", r#"{"op": "release", "src": 1, "dst": 2, "owner": 7}"#, "release,1,2,7"),
        ("", r#"{"src": 1, "dst": 2, "weight": 0}"#, "! a weight is from 1 to 4294967295"),
        ("--weight price", r#"{"src": 1, "dst": 2, "price": null}"#, "! price is missing"),
        ("--op kind", r#"{"src": 1, "dst": 2}"#, "! kind is missing"),
        ("--graph-field in", r#"{"src": 1, "dst": 2, "in": "paris"}"#, "! its graph, paris, is none of --graph"),
        (csv, "insert,1,2,5\ncapacity,2,3\nrelease,1,2,7", "insert,1,2,5 capacity,2,3 release,1,2,7"),
        (csv, "insert,1,2\ninsert,1,2,3,4", "! a line has more fields than op,src,dst,weight"),
        (debezium, DEBEZIUM, "delete,1,2 insert,1,3,9"),
        (debezium, &DEBEZIUM.replace('3', "2"), "insert,1,2,9"),
        (debezium, r#"{"op":"d","before":{"id":5,"src":null,"dst":null}}"#, "! no old row"),
        (debezium, r#"{"op":"t"}"#, "! truncation"),
    ] {
        assert_eq!(decode(flags, None, value), expected, "{flags} {value}");
    }
}

#[test]
fn a_change_of_debezium_says_which_edge_went_or_is_refused() {
    let (id, ends) = (Some(r#"{"id":5}"#), Some(r#"{"schema":{},"payload":{"src":1,"dst":3}}"#));
    let (old, new) = (r#"{"id":5,"src":1,"dst":2}"#, r#"{"id":5,"src":1,"dst":3}"#);
    for (key, op, before, after, expected) in [
        (id, "u", "null", new, "! no old row"),
        (None, "u", "null", new, "! no old row"),
        (ends, "u", "null", new, "insert,1,3"),
        (id, "u", old, new, "delete,1,2 insert,1,3"),
        (id, "u", old, r#"{"src":1,"dst":null}"#, "delete,1,2 ! dst is missing"),
        (id, "u", r#"{"src":1,"dst":null}"#, new, "insert,1,3 ! dst is missing"),
        (id, "d", "null", "null", "! no old row"),
        (ends, "d", r#"{"id":5,"src":null}"#, "null", "delete,1,3"),
        (id, "d", r#"{"id":5,"src":0,"dst":0,"note":""}"#, "null", "! no old row"),
        (id, "d", r#"{"id":5,"src":0,"dst":0,"note":"real"}"#, "null", "delete,0,0"),
        (Some(r#"{"src":0,"dst":0}"#), "d", r#"{"src":0,"dst":0}"#, "null", "delete,0,0"),
    ] {
        let value = format!(r#"{{"op":"{op}","before":{before},"after":{after}}}"#);
        assert_eq!(decode("--format debezium", key, &value), expected, "{key:?} {value}");
    }
}

#[test]
fn either_form_of_tombstone_stands_for_a_delete_that_was_compacted_away() {
    for (value, count) in [(None, 1), (Some("null"), 1), (Some(DEBEZIUM), 0)] {
        let mut updates = Vec::new();
        decoder("--format debezium").fill_gap(Some(br#"{"src":1,"dst":2}"#), value.map(str::as_bytes), &mut updates);
        assert_eq!(Vec::from_iter(updates.iter().map(|(_, update)| update.to_string())), vec!["delete,1,2"; count]);
    }
}

#[test]
fn an_op_on_a_right_vertex_is_refused_if_the_record_has_both_ends() {
    let (json, csv) = ("--src load --dst carrier", "--format csv --columns op,src,dst,capacity");
    let refusal = |src, dst| format!("! this op takes its right vertex from {src}, so it must have no {dst}");
    for (flags, value, expected) in [
        (json, r#"{"op": "delete_right", "load": 12, "carrier": 40}"#, refusal("load", "carrier")),
        (json, r#"{"op": "capacity", "load": 12, "carrier": 40, "capacity": 3}"#, refusal("load", "carrier")),
        (json, r#"{"op": "delete_right", "load": 40, "carrier": null}"#, "delete_right,40".into()),
        (json, r#"{"op": "delete_left", "load": 12, "carrier": 40}"#, "delete_left,12".into()),
        ("--format csv --columns op,src,capacity --dst capacity", "capacity,40,3", "capacity,40,3".into()),
        (csv, "delete_right,12,40", refusal("src", "dst")),
        (csv, "capacity,12,40,3", refusal("src", "dst")),
        (csv, "capacity,40,3\ncapacity,41,,3\ndelete_right,40,,", "capacity,40,3 capacity,41,3 delete_right,40".into()),
    ] {
        assert_eq!(decode(flags, None, value), expected, "{value}");
    }
}

#[test]
fn fields_are_read_as_other_programs_write_them() {
    let key = Some(r#"{"src": 1, "dst": 2}"#);
    for (value, expected) in [
        (r#"{"Op": "delete", "src": 1, "dst": 2}"#, "delete,1,2"),
        (r#"{"src": 1, "dst": 2, "Weight": 900.0}"#, "insert,1,2,900"),
        (r#"{"src": 1, "dst": 2, "weight": "900.00", "__deleted": "false"}"#, "insert,1,2,900"),
        (r#"{"src": 1, "dst": 2, "__deleted": "true"}"#, "delete,1,2"),
        (r#"{"src": 1, "dst": 2, "weight": 5, "op": "delete", "__deleted": "false"}"#, "insert,1,2,5"),
        ("null", "delete,1,2"),
    ] {
        assert_eq!(decode("--trust-table", key, value), expected, "{value}");
    }
}

#[test]
fn a_tombstone_deletes_its_edge_whichever_way_its_key_is_written() {
    for flags in ["--format json", "--format csv", "--src load.id --dst carrier"] {
        for (key, expected) in [
            (r#"{"src": "a\\b", "dst": "c"}"#, Some(["a\\b", "c"])),
            ("a\\b,c", Some(["a\\b", "c"])),
            ("{a},{b}", Some(["{a}", "{b}"])),
            ("berlin,a,b", None),
            ("a", None),
        ] {
            let mut updates = Vec::new();
            let outcome = text_decoder(flags).decode(Some(key.as_bytes()), None, &mut updates);
            let found = outcome.ok().map(|()| (updates[0].1.update.op, updates[0].1.names().unwrap()));
            assert_eq!(found, expected.map(|names| (Op::Delete, names)), "{flags} {key}");
        }
    }
}

/// Records as `KEY=LINE`, with spaces between them.
fn keyed<'a>(decoder: &mut Decoder, records: &'a str) -> Vec<(Option<&'a [u8]>, Vec<Routed>)> {
    let decoded = |(key, value): (&'a str, &str)| {
        let (key, mut updates) = (Some(key.as_bytes()).filter(|key| !key.is_empty()), Vec::new());
        decoder.decode(key, Some(value.as_bytes()), &mut updates).unwrap();
        (key, updates)
    };
    records.split(' ').map(|record| record.split_once('=').unwrap()).map(decoded).collect()
}

fn suit_partitions(decoder: &mut Decoder, records: &str) -> bool {
    let mut records = keyed(decoder, records).into_iter();
    records.try_fold(Keying::default(), |known, (key, updates)| decoder.keying_after(known, key, &updates)).is_some()
}

#[test]
fn several_partitions_need_keys_that_follow_from_the_edge() {
    let (plain, weighted) = (Definition::matching(false), Definition::matching(true));
    let routes = roundhouse_client::Graph::Routes.first_definition().unwrap();
    for (definition, records, is_taken) in [
        (&weighted, "12,40=insert,12,40,5 7,7=delete,7,7 13,41=release,13,41,9 40=capacity,40,2", true),
        (&weighted, r#"{"src":12,"dst":40}=insert,12,40 {"src":1,"dst":2}=delete,1,2"#, true),
        (&weighted, "load-12=insert,12,40 load-13=delete_left,13", true),
        (&weighted, "40=insert,12,40 41=delete_right,41", true),
        (&weighted, "compat=insert,12,40 compat=delete_right,41 compat=capacity,41,2", true),
        (&plain, "=insert,12,40 99=insert,13,41", true),
        (&routes, "1,2=insert,1,2 1,2=delete,2,1", true),
        (&routes, "1,2=insert,1,2 2,1=delete,2,1", false),
        (&plain, "=insert,12,40 12,40=delete,12,40", false),
        (&plain, "12,40=delete,12,40 =insert,12,40", false),
        (&weighted, "=insert,12,40,5", false),
        (&weighted, "1=insert,1,40 40=delete,1,40", false),
        (&weighted, "insert:1:40=insert,1,40 delete:1:40=delete,1,40", false),
        (&weighted, r#"{"src":1,"dst":2}=insert,1,2 {"dst":2,"src":1}=delete,1,2"#, false),
        (&weighted, r#"{"v1":1,"v2":2}=insert,1,2 {"v2":2,"v1":1}=delete,1,2"#, false),
        (&weighted, "e:1:2=insert,1,2 1:2:e=delete,1,2", false),
        (&weighted, "12,40=insert,12,40 12=delete_left,12", false),
        (&weighted, "12,40=insert,12,40\ninsert,12,41", false),
    ] {
        let mut decoder = decoder("--format csv");
        decoder.graphs[0].definition = definition.clone();
        assert_eq!(suit_partitions(&mut decoder, records), is_taken, "{records}");
    }
}

#[test]
fn compaction_needs_keys_that_name_what_their_records_set() {
    for (records, is_safe) in [
        ("12,40=insert,12,40 v2/40/12=delete,12,40 40=capacity,40,2", true),
        ("12=insert,12,40 7=insert,7,7 12,40=release,12,40,7 12=delete_left,12 1,2=delete,1,2\ninsert,1,3", false),
    ] {
        let mut decoder = decoder("--format csv");
        for (key, updates) in keyed(&mut decoder, records) {
            assert_eq!(decoder.may_be_compacted(&mut Keying::default(), key, &updates), is_safe, "{updates:?}");
        }
    }
}

#[test]
fn compaction_needs_one_order_of_the_ends_unless_the_graph_is_undirected() {
    for (mut decoder, is_safe) in [(decoder("--format csv"), false), (undirected_decoder("--format csv"), true)] {
        let (records, mut known) = (keyed(&mut decoder, "1,2=insert,1,2 1,2=insert,2,1"), Keying::default());
        assert_eq!(records.iter().all(|(key, updates)| decoder.may_be_compacted(&mut known, *key, updates)), is_safe);
    }
}

#[test]
fn one_edge_has_one_spelling_of_its_key() {
    for (has_names, records, is_taken) in [
        (false, "0012,040=insert,12,40 12345,100=insert,12345,100 0012,040=delete,12,40", true),
        (false, "12,40=insert,12,40 0012,40=delete,12,40", false),
        (false, "012,40=insert,12,40 0012,40=delete,12,40", false),
        (false, "-1,40=insert,-1,40 18446744073709551615,40=delete,-1,40", false),
        (true, r#"a,b=insert,a,b "c,""d",e=insert,"c,""d",e"#, true),
        (true, r#""a","b"=insert,a,b "c,d","e"=insert,"c,d",e"#, true),
        (true, r#"a,b=insert,a,b "a",b=delete,a,b"#, false),
        (true, r#"{"src":"ü"}=insert,ü,b {"src":"\u00fc"}=delete,ü,b"#, false),
        (true, r#"{"src":"ü"}=insert,ü,b {"src":"\uD83D\uDE9A"}=delete,🚚,b"#, true),
        (true, r#"{"src":"ü🚚"}=insert,ü🚚,b {"src":"ü\uD83D\uDE9A"}=delete,ü🚚,b"#, false),
        (true, r#"{"src":"\u00FC"}=insert,ü,b {"src":"\u00fc"}=delete,ü,b"#, false),
        (true, r#"{"src":"A&B"}=insert,A&B,b {"src":"A\u0026B"}=delete,A&B,b"#, false),
        (true, r#"{"src":"A/B"}=insert,A/B,b {"src":"A\/B"}=delete,A/B,b"#, false),
        (true, r#"{"src":"A/B'"}=insert,A/B',b {"src":"A\u0026B"}=delete,A&B,b {"src":"\\/"}=delete,\/,b"#, true),
    ] {
        let mut decoder = if has_names { text_decoder } else { decoder }("--format csv --signed-ids");
        assert_eq!(suit_partitions(&mut decoder, records), is_taken, "{records}");
    }
}

#[test]
fn unwrapped_rows_need_a_trusted_table_and_a_key_of_the_edge() {
    let wrapped = |row: &str| format!(r#"{{"schema":{{}},"payload":{row}}}"#);
    let (ends, gone) = (r#"{"src":1,"dst":2}"#, r#"{"id":5,"src":1,"dst":2,"__deleted":"true"}"#);
    for (flags, key, value, expected) in [
        ("", ends, gone, "! undeclared"),
        ("--trust-table", r#"{"id":5}"#, gone, "! no edge in the key"),
        ("", r#"{"id":5}"#, "null", "! no edge in the key"),
        ("--trust-table", ends, r#"{"src":1,"dst":2,"__op":"d"}"#, "delete,1,2"),
        ("--trust-table", &wrapped(ends), &wrapped(gone), "delete,1,2"),
        ("--trust-table --src payload.src --dst payload.dst", &wrapped(ends), &wrapped(gone), "delete,1,2"),
    ] {
        assert_eq!(decode(flags, Some(key), value), expected, "{flags} {key} {value}");
    }
}

#[test]
fn no_field_is_missed_or_taken_for_another() {
    let csv = |columns| format!("--format csv --columns {columns}");
    for (flags, value, expected) in [
        (csv("Op,SRC,Dst,Weight"), "delete,1,2\ninsert,1,3,9", "delete,1,2 insert,1,3,9"),
        (
            csv("op,src,dst,weight"),
            "retire_right,12,40,60000",
            "! this op takes its ttl_ms from dst, so it must have no weight",
        ),
        (
            csv("op,src,dst,price"),
            "capacity,13,41,0",
            "! this op takes its capacity from dst, so it must have no price",
        ),
        (
            csv("op,src,dst,until_ms"),
            "retire_right,12,40,9",
            "! this op takes its right vertex from src, so it must have no dst",
        ),
        (csv("src,dst,op"), "41,3,capacity", "capacity,41,3"),
        ("--src e.a --dst e.b".into(), r#"{"e":{"op":"delete","a":1,"b":2}}"#, "delete,1,2"),
        ("--src load.id".into(), r#"{"load":{"id":1,"weight":900},"dst":2}"#, "insert,1,2"),
    ] {
        assert_eq!(decode(&flags, None, value), expected, "{flags} {value}");
    }
}

proptest! {
    #[test]
    fn a_damaged_record_causes_no_panic_and_spoils_no_later_one(
        (format, sample) in prop::sample::select(vec![
            ("json", r#"{"src":1,"dst":"2"} {"op":"delete_left","src":1}"#),
            ("csv", "insert,\"1\",2,3\r\ndelete_left,1\n"),
            ("debezium", DEBEZIUM),
        ]),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..4),
        length: prop::sample::Index,
    ) {
        let mut bytes = sample.as_bytes().to_vec();
        damage.into_iter().for_each(|(place, byte)| *place.get_mut(&mut bytes) = byte);
        let (mut decoder, mut updates) = (decoder(&format!("--format {format}")), Vec::new());
        for bytes in [&bytes[..], &bytes[..length.index(bytes.len())]] {
            let _ = [decoder.decode(None, Some(bytes), &mut updates), decoder.decode(Some(bytes), None, &mut updates)];
        }
        prop_assert_eq!(decoder.decode(None, Some(sample.as_bytes()), &mut updates), Ok(()));
        prop_assert_eq!(updates.len(), 2);
    }
}

#[test]
fn a_numeric_price_is_read_in_each_of_debeziums_forms_that_says_its_scale() {
    let change =
        |weight: &str| format!(r#"{{"op":"c","after":{{"src":18446744073709551615,"dst":2,"weight":{weight}}}}}"#);
    let column = r#"{"field":"weight","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"}}"#;
    let schema = format!(r#"{{"fields":[{{"field":"after","fields":[{column}]}}]}}"#);
    let with_schema = format!(r#"{{"schema":{schema},"payload":{}}}"#, change(r#""AV+Q""#));
    for value in ["900.0", r#""900.00""#, r#"{"scale":2,"value":"AV+Q"}"#].map(change).into_iter().chain([with_schema])
    {
        assert_eq!(decode("--format debezium", None, &value), "insert,18446744073709551615,2,900", "{value}");
    }
    assert!(decode("--format debezium", None, &change(r#""AV+Q""#)).contains("decimal.handling.mode=string"));
}

#[test]
fn a_graph_with_decimals_gets_weights_in_its_smallest_unit() {
    let (mut decoder, mut updates) = (decoder(""), Vec::new());
    decoder.graphs[0].definition.decimals = Some(2);
    decoder.decode(None, Some(br#"{"src":1,"dst":2,"weight":9.505} {"src":1,"dst":3}"#), &mut updates).unwrap();
    assert_eq!(updates, [(0, Update::weighted(1, 2, 950).into()), (0, Update::weighted(1, 3, 100).into())]);
}

#[test]
fn a_graph_with_costs_takes_a_cost_before_a_weight() {
    let (mut decoder, mut updates) = (cost_decoder(""), Vec::new());
    let records = br#"{"src":1,"dst":2,"weight":90,"cost":1} {"src":1,"dst":3,"weight":5}"#;
    decoder.decode(None, Some(records), &mut updates).unwrap();
    assert_eq!(updates, [(0, Update::weighted(1, 2, 99).into()), (0, Update::weighted(1, 3, 95).into())]);
    assert!(decoder.decode(None, Some(br#"{"src":1,"dst":2,"weight":3,"cost":null}"#), &mut updates).is_err());
    assert!(
        cost_decoder("--format csv --columns src,dst,weight,cost").decode(None, Some(b"1,2,3,"), &mut updates).is_err()
    );
}

pub fn undirected_decoder(flags: &str) -> Decoder {
    undirected(decoder(flags))
}

pub fn undirected(mut decoder: Decoder) -> Decoder {
    decoder.graphs[0].definition.measure = "betweenness".into();
    decoder
}

pub fn cost_decoder(flags: &str) -> Decoder {
    let mut decoder = decoder(flags);
    let definition = &mut decoder.graphs[0].definition;
    (definition.objective, definition.unmatched_cost) = (Objective::MinCost, Some(100.into()));
    decoder
}

pub fn text_decoder(flags: &str) -> Decoder {
    let mut decoder = decoder(flags);
    decoder.graphs[0].definition.ids = Ids::Text;
    decoder
}

#[test]
fn text_ids_come_as_they_are_meant_in_each_format() {
    for (flags, value, expected) in [
        ("", r#"{"src": "Z\u00fcrich \"A\"", "dst": 40, "weight": 7}"#, Some(r#"insert,"Zürich ""A""",40,7"#)),
        ("--format csv", "insert,\"a,b\",c\\d,7\ncapacity,c,3", Some("insert,\"a,b\",c\\d,7 capacity,c,3")),
        ("--format csv", "insert,\"A-7 \",b, 7", Some("insert,A-7 ,b,7")),
        (
            "--format debezium",
            r#"{"op":"d","before":{"src":{"scale":0,"value":"BQ=="},"dst":"b"}}"#,
            Some("delete,5,b"),
        ),
        (
            "",
            r#"{"src": 1.50, "dst": 123456789012345678901234, "weight": {"scale":0,"value":"BQ=="}}"#,
            Some("insert,1.50,123456789012345678901234,5"),
        ),
        ("--format debezium", DEBEZIUM, Some("delete,1,2 insert,1,3,9")),
        ("", r#"{"src": "a\tb", "dst": "c"}"#, None),
        ("", r#"{"src": "", "dst": "c"}"#, None),
    ] {
        let mut updates = Vec::new();
        let outcome = text_decoder(flags).decode(None, Some(value.as_bytes()), &mut updates);
        let lines = Vec::from_iter(updates.iter().map(|(_, update)| update.to_string())).join(" ");
        assert_eq!(outcome.ok().map(|()| &*lines), expected);
    }
}

#[test]
fn keys_must_be_made_of_the_names_of_their_edges() {
    let is_sound = |keys: [&str; 3]| {
        let (mut decoder, mut updates) = (text_decoder("--format csv"), Vec::new());
        let mut records = keys.iter().zip(["insert,load-1,Acme,5", "insert,load-12,Baltic 2,6", "delete,load-1,Acme"]);
        let known = records.try_fold(Keying::default(), |known, (key, value)| {
            decoder.decode(Some(key.as_bytes()), Some(value.as_bytes()), &mut updates).unwrap();
            decoder.keying_after(known, Some(key.as_bytes()), &updates)
        });
        known.is_some()
    };
    assert!(is_sound(["load-1,Acme", "load-12,Baltic 2", "load-1,Acme"]));
    assert!(is_sound([r#"{"src":"load-1"}"#, r#"{"src":"load-12"}"#, r#"{"src":"load-1"}"#]));
    let (first, second) = (r#"{"src":"load-1","dst":"Acme"}"#, r#"{"src":"load-12","dst":"Baltic 2"}"#);
    assert!(is_sound([first, second, first]));
    assert!(!is_sound([first, second, r#"{"dst":"Acme","src":"load-1"}"#]));
    assert!(!is_sound([first, second, r#"{"src": "load-1", "dst": "Acme"}"#]));
    assert!(!is_sound(["offer-a", "offer-b", "offer-c"]));
    assert!(!is_sound(["new:load-1,Acme", "new:load-12,Baltic 2", "gone:load-1,Acme"]));
}

#[test]
fn only_spaces_within_quotes_are_part_of_a_text_id() {
    let (lines, mut updates) = (b"L1 , Acme\r\n\n\" L1\",\"Acme \"", Vec::new());
    text_decoder("--format csv --columns src,dst").decode(None, Some(lines), &mut updates).unwrap();
    let names = Vec::from_iter(updates.iter().filter_map(|(_, update)| update.names()));
    assert_eq!(names, [["L1", "Acme"], [" L1", "Acme "]]);
}
