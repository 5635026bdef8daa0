//! The two parsers: what is written is read back, what is wrong names its line, and no bytes make them panic.

use proptest::prelude::*;
use roundhouse_gateway::{Format, parse_updates};
use roundhouse_model::{Op, Shape, Update};
use serde_json::json;

const NAMES: [&str; 5] = ["insert", "delete", "delete_left", "delete_right", "delete_vertex"];

fn parse(format: Format, shape: Shape, body: impl AsRef<[u8]>) -> Result<Vec<Update>, String> {
    let mut updates = Vec::new();
    parse_updates(format, shape, body.as_ref(), |update| updates.push(update)).map(|()| updates)
}

fn valid_updates() -> impl Strategy<Value = (Shape, Vec<Update>)> {
    let id = || prop_oneof![0..20u64, any::<u64>(), Just(u64::MAX)];
    let fields = (0..4usize, id(), id(), prop_oneof![Just(1), 1..=u32::MAX]);
    (any::<bool>(), prop::collection::vec(fields, 1..30)).prop_map(|(is_bipartite, list)| {
        let update = |(kind, src, dst, weight): (usize, u64, u64, u32)| match (is_bipartite, kind) {
            (true, 0) => Update::insert(src, dst),
            (true, 1) => Update::delete(src, dst),
            (true, _) => Update::on_vertex(Op::ALL[kind], src),
            (false, 0 | 1) if src != dst => Update { weight, ..Update::insert(src, dst) },
            (false, 2) if src != dst => Update::delete(src, dst),
            (false, _) => Update::on_vertex(Op::DeleteVertex, src),
        };
        (if is_bipartite { Shape::Bipartite } else { Shape::Undirected }, list.into_iter().map(update).collect())
    })
}

fn line(&Update { op, src, dst, weight, .. }: &Update) -> String {
    let name = NAMES[op as usize];
    match (op.is_on_edge(), weight) {
        (false, _) => format!("{name},{src}"),
        (true, 1) => format!("{name},{src},{dst}"),
        (true, _) => format!("{name},{src},{dst},{weight}"),
    }
}

fn document(updates: &[Update], ids_are_strings: bool) -> serde_json::Value {
    let id = |id: u64| if ids_are_strings { json!(id.to_string()) } else { json!(id) };
    let entry = |update: &Update| match update.op.is_on_edge() {
        true => {
            json!({"op": NAMES[update.op as usize], "src": id(update.src), "dst": id(update.dst), "weight": update.weight})
        }
        false => json!({"op": NAMES[update.op as usize], "src": id(update.src)}),
    };
    json!({"_note": [{}], "updates": updates.iter().map(entry).collect::<Vec<_>>()})
}

proptest! {
    #[test]
    fn csv_is_read_back((shape, updates) in valid_updates(), newline in "\r?\n", is_ended: bool) {
        let body = updates.iter().map(line).collect::<Vec<_>>().join(&newline) + if is_ended { &newline } else { "" };
        prop_assert_eq!(parse(Format::Csv, shape, body), Ok(updates));
    }

    #[test]
    fn json_is_read_back((shape, updates) in valid_updates(), ids_are_strings: bool) {
        let body = document(&updates, ids_are_strings).to_string();
        prop_assert_eq!(parse(Format::Json, shape, body), Ok(updates));
    }

    #[test]
    fn a_stray_byte_names_its_line((shape, updates) in valid_updates(), at: prop::sample::Index, stray in "[ +.;xé\t-]") {
        let mut body = updates.iter().map(line).collect::<Vec<_>>().join("\n");
        let at = at.index(body.len() + 1);
        body.insert_str(at, &stray);
        let named = format!("line {}: ", body[..at].matches('\n').count() + 1);
        prop_assert!(parse(Format::Csv, shape, body).unwrap_err().starts_with(&named));
    }

    #[test]
    fn damaged_bodies_do_not_panic((shape, updates) in valid_updates(), damage: Vec<(prop::sample::Index, u8)>) {
        let csv = updates.iter().map(line).collect::<Vec<_>>().join("\n");
        for (format, body) in [(Format::Csv, csv), (Format::Json, document(&updates, false).to_string())] {
            let mut body = body.into_bytes();
            for (at, byte) in damage.iter().take(3) {
                *at.get_mut(&mut body) = *byte;
            }
            let _ = parse(format, shape, body);
        }
    }
}

#[test]
fn each_kind_of_bad_line_is_refused() {
    let on_both = [
        "upsert,1,2",
        "INSERT,1,2",
        "insert",
        "insert,1",
        "insert,1,",
        "insert,,2",
        "insert,1,2,",
        "insert,1,2,0",
        "insert,1,2,1,1",
        "insert,-1,2",
        "insert,18446744073709551616,2",
        "insert,1,2,4294967296",
        "insert,1,2,4294967297",
        "delete,1",
        "delete,1,2,3",
        "op,src,dst",
        "capacity,1",
        "capacity,1,1000001",
        "capacity,1,4294967297",
        "capacity,1,2,1",
        "release,1,2",
        "claim,1,2,3",
        "pair,1,2",
        "claimed_pair,1,2,3",
    ];
    let bipartite =
        ["insert,1,2,2", "delete_vertex,1", "delete_left", "delete_left,1,2"].map(|line| (Shape::Bipartite, line));
    let undirected = ["insert,7,7", "delete_left,1", "delete_right,1", "capacity,1,2", "release,1,2,3"]
        .map(|line| (Shape::Undirected, line));
    let cases = on_both.into_iter().flat_map(|line| [(Shape::Bipartite, line), (Shape::Undirected, line)]);
    for (shape, line) in cases.chain(bipartite).chain(undirected) {
        let error = parse(Format::Csv, shape, format!("insert,1,2,1\r\n\n{line}\ninsert,3,4")).expect_err(line);
        assert!(error.starts_with("line 3: "), "{line}: {error}");
    }
}

#[test]
fn each_kind_of_bad_document_is_refused() {
    let good = r#"{"op": "insert", "src": 1, "dst": 2}"#;
    for entry in [
        r#"{"op": "insert", "src": 1}"#,
        r#"{"op": "insert", "src": 1.5, "dst": 2}"#,
        r#"{"op": "insert", "src": -1, "dst": 2}"#,
        r#"{"op": "insert", "src": "+1", "dst": 2}"#,
        r#"{"op": "insert", "src": 18446744073709551616, "dst": 2}"#,
        r#"{"op": "insert", "src": 1, "dst": 2, "wieght": 3}"#,
        r#"{"op": "insert", "src": 1, "dst": 2, "capacity": 3}"#,
        r#"{"op": "delete", "src": 1, "dst": 2, "owner": 3}"#,
        r#"{"src": 1, "dst": 2}"#,
        "7",
    ] {
        let error =
            parse(Format::Json, Shape::Undirected, format!("{{\"updates\": [{good},\n{entry}]}}")).expect_err(entry);
        assert!(error.starts_with("line 2, update 2: "), "{entry}: {error}");
    }
    let (twice, trailing) =
        (format!(r#"{{"updates": [{good}], "updates": []}}"#), format!(r#"{{"updates": [{good}]}} x"#));
    for body in ["", "{}", "[]", r#"{"updates": []}"#, &twice, &trailing, &format!(r#"{{"a": {}"#, "[".repeat(500_000))]
    {
        assert!(parse(Format::Json, Shape::Bipartite, body).is_err());
    }
}

#[test]
fn a_field_that_json_does_not_know_is_refused_and_not_ignored() {
    let body = r#"{"updates": [{"op": "delete", "src": 1, "dst": 2}], "dry_run": true}"#;
    assert!(parse(Format::Json, Shape::Bipartite, body).unwrap_err().contains("unknown field `dry_run`"));
}

#[test]
fn p7_a_long_string_costs_little_wherever_it_stands() {
    let long = format!("\"\\n{}\"", "\x7f".repeat(1_000_000));
    let entry = r#"{"op": "insert", "src": 1, "dst": 2}"#;
    for (shape, is_sound) in [
        ("LONG", false),
        (r#"{"updates": LONG}"#, false),
        (r#"{"updates": [LONG]}"#, false),
        (r#"{"updates": [{LONG: 1}]}"#, false),
        (r#"{"updates": [{"op": LONG, "src": 1}]}"#, false),
        (r#"{"updates": [{"op": "delete_left", "src": LONG}]}"#, false),
        (r#"{"updates": [ENTRY], "_note": "\"", "_more": [LONG]}"#, true),
        (r#"{LONG: 1, "updates": [ENTRY]}"#, false),
    ] {
        let whole = shape.replace("ENTRY", entry).replace("LONG", &long);
        for (body, is_sound) in [(&whole[..], is_sound), (&whole[..900_000], false)] {
            let heap = allocation_counter::measure(|| {
                assert_eq!(parse(Format::Json, Shape::Bipartite, body).is_ok(), is_sound, "{shape}");
            });
            assert!(heap.bytes_max < 4096, "{shape}");
        }
    }
}

#[test]
fn a_matching_takes_weights_capacities_and_releases() {
    let updates = [
        Update::weighted(12, 40, u32::MAX),
        Update::capacity(40, 0),
        Update::capacity(41, 1_000_000),
        Update::release(12, 40, u64::MAX),
    ];
    let csv = "insert,12,40,4294967295\ncapacity,40,0\ncapacity,41,1000000\nrelease,12,40,18446744073709551615";
    let json = json!({"updates": [
        {"op": "insert", "src": 12, "dst": 40, "weight": "4294967295"},
        {"op": "capacity", "src": 40, "capacity": 0},
        {"op": "capacity", "src": "41", "capacity": "1000000"},
        {"op": "release", "src": 12, "dst": 40, "owner": "18446744073709551615"},
    ]});
    assert_eq!(updates.map(|update| update.to_string()).join("\n"), csv);
    assert_eq!(parse(Format::Csv, Shape::WeightedBipartite, csv), Ok(updates.to_vec()));
    assert_eq!(parse(Format::Json, Shape::WeightedBipartite, json.to_string()), Ok(updates.to_vec()));
}
