//! Files in, updates out. Parquet from real writers is loaded by the tests in `python/`.

mod accounts;
mod readings;

use std::io::Write;

use clap::Parser;
use flate2::write::GzEncoder;
use roundhouse_client::Body;

use super::*;

/// A file with these `bytes`, and its load.
fn command(flags: &str, bytes: &[u8]) -> (tempfile::NamedTempFile, Load) {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        load: Load,
    }
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let words = ["load", file.path().to_str().unwrap()].into_iter().chain(flags.split_whitespace());
    let load = Flags::parse_from(words).load;
    (file, load)
}

/// The updates as the API's lines with spaces between them, and then the error, if any.
fn read(flags: &str, bytes: &[u8]) -> String {
    let ((_file, load), mut updates) = (command(flags, bytes), Vec::new());
    let outcome = load.read(|update| updates.push(update));
    let lines = str::from_utf8(Body::named(&updates).as_ref()).unwrap().replace('\n', " ");
    (lines + &outcome.err().map(|error| format!("! {error:#}")).unwrap_or_default()).trim().into()
}

fn check(cases: &[(&str, &str, &str)]) {
    for (flags, text, expected) in cases {
        assert_eq!(read(flags, text.as_bytes()), *expected, "{flags} {text:?}");
    }
}

#[test]
fn columns_are_found_where_there_is_one_reading() {
    check(&[
        ("", "", ""),
        ("", "load,carrier\n", ""),
        ("", "1,2\n3,18446744073709551615", "insert,1,2 insert,3,18446744073709551615"),
        ("", "\u{feff}dst,note,src\r\n1,\"a,b\",\"2\"\r\n", "insert,2,1"),
        ("", "# From a survey.\n#\n1\t2\n\n3\t4\n", "insert,1,2 insert,3,4"),
        ("", "src;dst;weight\n1;2;9\n", "insert,1,2"),
        ("--src 1 --dst 2", "load;carrier;price, in euros\n1;2;3,5\n", "insert,1,2"),
        ("", "\"a;b;c\",d\n1,2\n", "insert,1,2"),
        ("", "load|carrier\n1|2\n", "insert,1,2"),
        ("", "% bip unweighted\n% 2 10 3\n  1   2 \r\n \n 10   3\n", "insert,1,2 insert,10,3"),
        ("", "1.0,2.0\n3,4.0\n", "insert,1,2 insert,3,4"),
        ("", "insert,1,2\ndelete_left,1\n", "insert,1,2 delete_left,1"),
        ("", "op,src,dst\ndelete_right,2,\ndelete,1,2\n", "delete_right,2 delete,1,2"),
        ("--graph berlin --create matching --weighted", "src,dst,weight\n1,1,30\n", "insert,1,1,30"),
        ("--graph berlin --create matching --weight eur", "src,dst,eur\n1,1,30\n", "insert,1,1,30"),
        ("--graph roads --create betweenness", "1 2 30\n", "insert,1,2,30"),
        ("--graph routes", "1 2 30\n", "insert,1,2,30"),
        ("--graph routes --delete", "1,2,30\n", "delete,1,2"),
        ("--graph routes --src b --dst 3 --weight km", "km,b,c\n7,1,2\n", "insert,1,2,7"),
        ("--header true --delimiter |", "0|1\n5|6\n", "insert,5,6"),
        ("--skip 2", "a,b\n1,2\nbad\n5,6\n", "insert,5,6"),
    ]);
}

#[test]
fn capacities_claims_and_releases_come_from_lines_or_from_columns() {
    check(&[
        ("", "capacity,40,3\nrelease,12,40,7\n", "capacity,40,3 release,12,40,7"),
        ("", "carrier,capacity\n40,3\n41,0\n", "capacity,40,3 capacity,41,0"),
        ("", "capacity,carrier\n3,40\n", "capacity,40,3"),
        ("--src id --capacity trucks", "name,id,trucks\nAcme,40,3\n", "capacity,40,3"),
        (
            "--src 1 --dst 2 --owner owner",
            "left,right,owner\n12,40,7\n13,40,\n",
            "claim,12,40,7 ! line 3: owner is missing",
        ),
        ("", "src,dst,capacity\n12,40,3\n", "insert,12,40"),
        ("", "clear_right,40\nexpire_left,12,500\nblock,12,40,9\n", "clear_right,40 expire_left,12,500 block,12,40,9"),
        (
            "",
            "op,src,dst,ttl_ms\ninsert,1,2,\nretire_left,12,,500\nblock,3,4,9\n",
            "insert,1,2 retire_left,12,500 block,3,4,9",
        ),
        ("", "op,src,dst,owner,capacity\ncapacity,40,,,3\nrelease,12,40,7,\n", "capacity,40,3 release,12,40,7"),
        ("", "carrier,capacity\n40,1000001\n", "! line 2: a capacity is from 0 to 1000000"),
    ]);
}

#[test]
fn other_files_are_refused_before_any_row() {
    check(&[
        ("", ",a,b\n0,1,2\n", "! choose columns with --src and --dst: it has ``, `a`, `b`"),
        ("", "5,1,2\n", "! choose columns with --src and --dst: it has no header, and the columns 1 to 3"),
        ("", ",load\n0,12\n", "! choose columns with --src and --dst: it has ``, `load`"),
        ("--src a --dst 3", "a,b\n1,2\n", "! there is no column `3`: it has `a`, `b`"),
        ("--delete", "insert,1,2\n", "! its rows name their own ops, so --delete does not apply"),
        ("--skip 2", "1,2\n", "! it has only 1 rows to skip"),
    ]);
}

#[test]
fn two_columns_whose_names_say_otherwise_are_not_taken_for_the_ends() {
    for header in ["right,left", "dst,load", "carrier,src", "load,weight", "left,owner"] {
        let words = read("", format!("{header}\n1,2\n").as_bytes());
        assert!(words.starts_with("! choose columns with --src and --dst"), "{header}: {words}");
    }
    check(&[("", "left,right\n1,2\n", "insert,1,2"), ("--src left --dst right", "right,left\n1,2\n", "insert,2,1")]);
}

#[test]
fn two_columns_whose_names_say_otherwise_in_capitals_are_not_taken_for_the_ends() {
    for header in ["Carrier,Load", "Right,Left", "LOAD,PRICE", "Carrier,Trucks"] {
        let words = read("", format!("{header}\n1,2\n").as_bytes());
        assert!(words.starts_with("! choose columns with --src and --dst"), "{header}: {words}");
    }
    check(&[("", "SRC,DST\n1,2\n", "insert,1,2"), ("", "DST,SRC\n1,2\n", "insert,2,1")]);
}

#[test]
fn no_guess_makes_one_column_both_an_end_and_the_weight() {
    for (weight, text) in [("1", "900,1,40\n"), ("2", "1,900,40\n"), ("price", "load,price\n1,900\n")] {
        let words = read(&format!("--graph routes --weight {weight}"), text.as_bytes());
        assert!(words.starts_with("! choose columns with --src and --dst"), "{text}: {words}");
    }
    check(&[
        ("--graph routes --weight 1 --src 2 --dst 3", "900,1,40\n", "insert,1,40,900"),
        ("--graph routes --src 1 --dst 2", "load,weight\n1,40\n", "insert,1,40"),
    ]);
}

#[test]
fn a_name_that_two_columns_have_chooses_neither() {
    for (flags, header, name) in [
        ("", "src,dst,src,note", "src"),
        ("--src id --dst 4", "id,name,id,carrier", "id"),
        ("--graph routes", "src,dst,weight,weight", "weight"),
        ("", "src,dst,op,op", "op"),
    ] {
        let words = read(flags, format!("{header}\n1,2,3,4\n").as_bytes());
        assert!(words.starts_with(&format!("! several columns are named `{name}`")), "{header}: {words}");
    }
    check(&[
        ("--src 1 --dst 3", "id,name,id,name\n1,a,3,b\n", "insert,1,3"),
        ("--graph routes --weight 4", "src,dst,weight,weight\n1,2,3,4\n", "insert,1,2,4"),
        ("", "src,dst,weight,weight\n1,2,3,4\n", "insert,1,2"),
        ("", "id,id\n1,2\n", "insert,1,2"),
    ]);
}

#[test]
fn a_file_of_another_kind_gives_no_row() {
    for start in [&b"\xfd7zXZ\0\0"[..], b"PK\x03\x04", b"a\0"] {
        assert!(read("", &[start, b",b\n1,2\n"].concat()).starts_with("! it is not CSV"));
    }
}

#[test]
fn json_is_not_taken_for_a_header() {
    for text in [r#"{"src": 1, "dst": 2}"#, "[\n  [1, 2]\n]", "\u{feff}[[1,2]]"] {
        assert!(read("", text.as_bytes()).starts_with("! it looks like JSON"), "{text}");
    }
    check(&[("--header true", "[load],[carrier]\n1,2\n", "insert,1,2")]);
}

#[test]
fn a_bad_row_is_reported_with_its_line() {
    let not_whole = "which is not a whole number from 0 to 18446744073709551615";
    check(&[
        ("", "-1,2\n", &format!("! line 1: src is `-1`, {not_whole}")),
        ("", "# x\na,b\r\n1,2\r\n\r\n\n#N/A,4\r\n5,6", &format!("insert,1,2 ! line 6: src is `#N/A`, {not_whole}")),
        (
            "",
            "9007199254740992.0,2\n",
            "! line 1: src is `9007199254740992.0`, which is not a whole number from 0 to 9007199254740991",
        ),
        ("", "1,2\n3,", "insert,1,2 ! line 2: dst is missing"),
        ("", "1,2\n3,4,5\n", "insert,1,2 ! line 2: it should have 2 fields, not 3"),
        ("", "src,dst,note\n1,2,\"a\nb\"\n,4,\"c\nd\"\n", "insert,1,2 ! line 4: src is missing"),
        ("", "src,dst,note\n1,2,x\n3,4,\"y\n5,6,z\n", "insert,1,2 ! line 3: a quote is never closed"),
        ("", "insert,1,2,5\n", "! line 1: this graph has no weights other than 1"),
        (
            "--graph routes",
            "1;2;3,5\n",
            "! line 1: weight is `3,5`, which is not a whole number from 1 to 4294967295. For fractions, create the graph with --decimals",
        ),
        ("--graph routes", "1 2 3\n4  6\n", "insert,1,2,3 ! line 2: it should have 3 fields, not 2"),
        (
            "--graph routes",
            "1,2,5\n3,4,0\n",
            "insert,1,2,5 ! line 2: weight is `0`, and a route's must be above 0. Give it the least length that the graph has, or join its two ends",
        ),
    ]);
}

#[test]
fn bad_rows_are_left_out_on_request_but_a_damaged_file_still_ends_the_load() {
    check(&[
        ("--skip-bad-rows", "a,b\n1,2\n,\n3,4,5\n6,7\nTotal,2\n", "insert,1,2 insert,6,7"),
        ("--skip-bad-rows --skip 2", "1,2\nx,y\n3,4\n", "insert,3,4"),
        ("--skip-bad-rows", "1,2\n3,\"4\n5,6\n", "insert,1,2 ! line 2: a quote is never closed"),
    ]);
}

#[test]
fn a_truncated_gzip_never_yields_half_a_row() {
    let text: String = (1000..1200).map(|id| format!("{id},{id}\n")).collect();
    let mut encoder = GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(text.as_bytes()).unwrap();
    let (zipped, whole) = (encoder.finish().unwrap(), read("", text.as_bytes()));
    assert_eq!(read("", &zipped), whole);
    for length in 2..zipped.len() {
        let outcome = read("", &zipped[..length]);
        let (updates, _) = outcome.split_once('!').expect("it fails");
        assert!(format!("{whole} ").starts_with(updates), "{outcome}");
    }
}

#[test]
fn chosen_columns_change_neither_the_weights_nor_the_ops_of_updates() {
    check(&[
        ("--graph routes --src 2 --dst 3", "insert,1,2,30\n", "insert,1,2,30"),
        (
            "--src src --dst dst --owner owner",
            "op,src,dst,owner\nrelease,12,40,7\n",
            "! its rows name their own ops, so --owner cannot make claims of them",
        ),
    ]);
}

const BIDS: &str = "--graph bids --create matching --weighted";
const ROUTES: &str = "--graph routes";

/// Each case has the start of its outcome.
fn check_starts(cases: &[(&str, &str, &str)]) {
    for (flags, text, start) in cases {
        let outcome = read(flags, text.as_bytes());
        assert!(outcome.starts_with(start), "{flags} {text:?}: {outcome}");
    }
}

#[test]
fn a_file_as_people_save_it_gives_the_rows_of_a_clean_one() {
    let clean = "src,dst,weight\n1,40,5\n2,40,900\n";
    let utf_16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read(BIDS, &utf_16), "insert,1,40,5 insert,2,40,900");
    for text in [
        &clean.replace('\n', "\r"),
        &clean.replace('\n', ",\r\n"),
        "WEIGHT,Target,Source\n5,40,1\n900,40,2\n",
        ",Load ID,carrierId,Price (EUR),day,note\n0,1,40,5,2024-05-01,\n1,2,40,900,2024-05-02,late\n",
        "Offers of the week,,\nExported by,Ann,\n,,\nsrc,dst,weight\n1,40,5\n,,\n2,40,900\n,,\n",
        "Trips from Kiel to Oslo\nsep=;\nload;carrier;price\n1;40;5\n2;40;900\n",
        "\u{feff}#offers\n1 40 5\n# the \"late one\n2 40 900\n#end\n",
        "# weight dst src\n5.000000000000000000e+00 4.0e+01 1.00\n9e+02 40 2\n",
        "sep=;\nOffers;;\n1;40;5\n2;40;900\n",
        "u,v,weight\n1,40,5\n2,40,900\n",
        "#,load,carrier,price\n1,1,40,5\n2,2,40,900\n",
        "note,src,dst,weight\n# 5 is late,1,40,5\n#urgent,2,40,900\n",
        "src,dst,weight\n001,040,5\n002,040,900\n",
        "%%MatrixMarket matrix coordinate integer general\n% bids\n2 40 2\n1 40 5\n2 40 900\n",
        "c bids\np sp 40 2\na 1 40 5\nc more\na 2 40 900\n",
        "1 40 {'weight': 5}\n2 40 {'day': 3, 'weight': 900.0}\n",
    ] {
        check(&[(BIDS, text, "insert,1,40,5 insert,2,40,900")]);
    }
    for text in
        ["Weekly offers\n\na,b\n1,2\n", "1,2,\n", "1 2 {}\n", "# FromNodeId\tToNodeId\n1\t2\n", "p edge 2 1\ne 1 2\n"]
    {
        check(&[("", text, "insert,1,2")]);
    }
}

#[test]
fn the_vertices_that_a_file_announces_count_in_betweenness() {
    let (dimacs, market) = ("p sp 4 1\na 1 3 5\n", "%%MatrixMarket matrix coordinate pattern general\n3 3 1\n0 2\n");
    check(&[
        ("--graph routes", dimacs, "insert,1,3,5 insert_vertex,2 insert_vertex,4"),
        ("--graph routes --skip 2", dimacs, "insert_vertex,4"),
        ("--graph routes", market, "insert,0,2 insert_vertex,1"),
        ("--graph routes --delete", market, "delete,0,2"),
    ]);
}

#[test]
fn the_ends_of_a_route_are_not_taken_for_those_of_a_matching() {
    let text = "shipment,truck,origin,destination\n1,2,3,4\n";
    check_starts(&[("", text, "! choose columns"), ("--graph routes --delete", text, "delete,3,4")]);
}

#[test]
fn no_delete_is_saved_as_an_insert() {
    check_starts(&[
        ("", "Op,src,dst\nInsert,1,40\nDELETE,1,40\n", "insert,1,40 delete,1,40"),
        ("", "load,carrier,action\n1,40,remove\n", "delete,1,40"),
        ("", "src,dst,kind\n1,40,insert\n1,40,delete\n", "! `kind` seems to hold ops"),
        ("--ignore kind", "src,dst,kind\n1,40,release\n", "insert,1,40"),
    ]);
}

#[test]
fn no_weight_becomes_one_unasked() {
    check_starts(&[
        (ROUTES, "from,to,minutes\n1,2,10\n1,3,\n", "insert,1,2,10 ! line 3: weight is missing"),
        (ROUTES, "1,2,\n1,3,10\n", "! line 1: weight is missing"),
        (ROUTES, "insert,1,2\ninsert,1,3,\n", "insert,1,2 ! line 2: weight is missing"),
        (ROUTES, "op,src,dst,weight\ndelete,1,2,\ninsert,1,3\n", "delete,1,2 ! line 3: weight is missing"),
        (ROUTES, "src,dst,km,minutes\n1,2,3,4\n", "! the graph has weights, which may be in `km` or `minutes`"),
        (ROUTES, "1 2 {'length': 5}\n", "! line 1: the edge has attributes, and none is `weight`"),
        ("--graph routes --src 1 --dst 2", "1,2,1700000000\n", "! the graph has weights, which may be in column 3"),
        (BIDS, "src,dst,cost\n1,2,3\n", "! the graph has weights, which may be in `cost`"),
        (BIDS, "src,dst,eur\n1,2,\n", "! the graph has weights, which may be in `eur`"),
    ]);
    check(&[("--graph routes --ignore km,4", "src,dst,km,minutes\n1,2,3,4\n", "insert,1,2")]);
}

#[test]
fn no_capacity_is_saved_as_an_edge() {
    check_starts(&[
        ("", "carrier,max_capacity\n40,2\n", "capacity,40,2"),
        ("", "city,carrier,capacity\nKiel,40,2\n", "capacity,40,2"),
        ("", "CARRIER,CAPACITY\n40,2\n", "capacity,40,2"),
        ("", "# id,capacity\n40,2\n", "capacity,40,2"),
        ("--src Carrier --dst Capacity", "Carrier,Capacity\n40,2\n", "! `Capacity` is no end of an edge"),
    ]);
}

#[test]
fn no_row_goes_missing_unnoticed() {
    let quoted = "src\tdst\tnote\n1\t40\t\"urgent\n2\t41\tnone\n3\t42\t\"fragile\n";
    check_starts(&[
        ("", quoted, "! line 2: a quote is closed only in line 4"),
        ("--quotes false", quoted, "insert,1,40 insert,2,41 insert,3,42"),
        ("", "note,src,dst\n\",1,40\n\",2,41\n", "! line 2: a quote is closed only in line 3"),
        ("", "a,b\nx,y\n1,2\n", "! line 2: src is `x`"),
        ("", "1 000;2 000\n3;4\n", "! line 1: src is `1 000`"),
        ("", "#N/A,#N/A\n#12,40\n", "! line 1 has no numbers"),
        ("", "a,b\n#12,40\n", "! line 2: src is `#12`"),
        ("", "p edge 3 2\ne 1 2\n", "insert,1,2 ! it announces 2 rows, and has 1"),
        (
            "",
            "%%MatrixMarket matrix coordinate pattern symmetric\n2 2 1\n2 1\n",
            "! a symmetric matrix lists only half",
        ),
        // Its second line gives the sizes, and would pass for an edge.
        ("", "%%MatrixMarket a b\n3 3 1\n", "! of Matrix Market, only"),
        ("--skip-bad-rows", "a,b\nx,y\n", "! every row is bad"),
    ]);
}

#[test]
fn a_number_that_may_be_another_is_a_bad_row() {
    check_starts(&[
        ("", "007,40\n7,41\n", "insert,7,40 ! line 2: the ids `007` and `7` are not padded alike"),
        ("", "7,40\n07,41\n", "insert,7,40 ! line 2: the ids `07` and `7` are not padded alike"),
        (ROUTES, "007,7\n", "! line 1: the ids `007` and `7`"),
        ("", "1e+05,1\n1.23457E+11,1\n", "insert,100000,1 ! line 2: src is `1.23457E+11`, which may have been rounded"),
        (BIDS, "1;40;5.000\n", "! line 1: weight is `5.000`, which may be 5 or 5000"),
        ("--graph routes --decimal-point", "1;40;5.000\n2;40;6\n", "insert,1,40,5 insert"),
    ]);
}

#[test]
fn an_edge_with_two_weights_needs_a_rule() {
    let trips = "1,2,20\n2,2,1\n2,1,10\n1,2,30\n";
    check_starts(&[
        (ROUTES, trips, "insert,1,2,20 ! line 3: the edge 2,1 has the weight 10 here, and 20 in an earlier row"),
        (BIDS, trips, "insert,1,2,20 insert,2,2 insert,2,1,10 ! line 4: the edge 1,2"),
    ]);
    check(&[
        (ROUTES, "1,2,20\n2,1,20\n", "insert,1,2,20 insert,2,1,20"),
        (ROUTES, "insert,1,2,20\ninsert,1,2,30\n", "insert,1,2,20 insert,1,2,30"),
    ]);
    for (rule, weight) in [("min", 10), ("max", 30), ("sum", 60), ("first", 20), ("last", 30)] {
        check(&[(&format!("{ROUTES} --skip 3 --repeats {rule}"), trips, &format!("insert,1,2,{weight}"))]);
    }
}

#[test]
fn a_new_graph_gets_the_decimals_that_its_file_needs() {
    let new = "--graph g --create betweenness";
    let two = &*format!("{new} --decimals 2");
    check(&[
        (new, "1,2,5\n2,3,7.0\n", "insert,1,2,5 insert,2,3,7"),
        (new, "1,2,5\n2,3,7.5\n", "insert,1,2,500 insert,2,3,750"),
        (new, "1,2,5.140000000000001\n", "insert,1,2,514"),
        (new, "1,2,0.125\n2,3,1.250\n", "insert,1,2,125 insert,2,3,1250"),
        (new, "1,2,81.1234567\n2,3,5000\n", "insert,1,2,811235 insert,2,3,50000000"),
        (two, "1,2,2.675\n2,3,2.665\n", "insert,1,2,268 insert,2,3,266"),
        (new, "1;2;12,50\n2;3;7\n", "insert,1,2,1250 insert,2,3,700"),
        (two, "1,2\n", "insert,1,2,100"),
    ]);
    for (flags, text, cause) in [
        (new, "1;2;1.250\n2;3;950\n", "create the graph with --decimals"),
        (new, "1,2,9999999999\n2,3,9.55\n", "to the power of the graph's decimals"),
        (two, "1;2;1,250\n", "between thousands"),
        (new, "1;2;1.250\n2;3;12,50\n", "not a whole number"),
        (two, "1,2,0.004\n", "rounds to 0"),
    ] {
        let outcome = read(flags, text.as_bytes());
        assert!(outcome.starts_with("! line 1") && outcome.contains(cause), "{outcome}");
    }
}

#[test]
fn a_point_after_decimal_commas_is_a_bad_row() {
    let outcome = read("--graph g --create matching --decimals 2", b"1;2;12,50\n2;3;1.250\n");
    assert!(outcome.starts_with("insert,1,2,1250 ! line 2") && outcome.contains("points and commas"), "{outcome}");
}

#[test]
fn graph_formats_that_are_not_read_are_named() {
    for text in ["<?xml version='1.0'?>\n<graphml>\n", "graph [\n  node [\n", "*Vertices 3\n1 2\n"] {
        assert!(read("", text.as_bytes()).starts_with("! it looks like GraphML, GML or Pajek"), "{text}");
    }
}

#[test]
fn a_column_that_may_mark_deleted_rows_is_refused_before_any_row() {
    for (name, first, second) in [
        ("kind", "upsert", "DELETED"),
        ("deleted", "false", "true"),
        ("__deleted", "0", "1"),
        ("deleted_at", "NULL", "2024-05-01"),
        ("change", "I", "D"),
        ("sign", "+", "-"),
        ("active", "true", "false"),
        ("status", "open", "cancelled"),
        ("status_id", "10", "90"),
        ("end_date", "9999-12-31", "2024-05-01"),
        ("price_valid", "yes", "no"),
    ] {
        let text = &format!("load,carrier,{name}\n1,2,{first}\n1,3,{second}\n");
        for flags in ["", "--skip-bad-rows", "--src load --dst carrier"] {
            check_starts(&[(flags, text, &format!("! `{name}` may mark rows as deleted"))]);
        }
        check_starts(&[(BIDS, text, "! ")]);
        for flags in ["--ignore 3", &format!("--ignore {name}"), "--ignore-rest"] {
            check(&[(flags, text, "insert,1,2 insert,1,3")]);
        }
    }
    check_starts(&[
        ("--src 2 --dst 3", "-,1,2\n", "! column 1 may mark"),
        ("--src 1 --capacity 2", "truck,slots,retired\n40,2,yes\n", "! `retired` may mark"),
        ("--src 1 --dst 2 --owner 3", "a,b,c,released\n1,2,3,yes\n", "! `released` may mark"),
        ("", "1,2,\n1,3,x\n", "insert,1,2 ! line 2: column 3 is not empty"),
    ]);
    check(&[("", "id,load,carrier,Name,km,created_at\n9,1,2,Acme,30,2024-05-01\n", "insert,1,2")]);
}

#[test]
fn other_columns_are_passed_over_only_if_they_are_known_or_named() {
    check(&[
        ("", "Load,Carrier,lane,tonnes\n1,2,north,9\n", "insert,1,2"),
        ("--src a --dst b --ignore hazmat", "a,b,hazmat\n1,2,true\n", "insert,1,2"),
    ]);
    check_starts(&[
        ("", "src,dst,op_name\n1,2,I\n1,2,D\n", "! `op_name` may mark"),
        ("--src a --dst b", "a,b,hazmat\n1,2,true\n", "! `hazmat` may mark"),
        ("", "src,dst,diff\n1,2,\n1,3,+\n1,2,-\n", "! `diff` may mark"),
        ("", "src,dst,remark\n1,2,\n1,3,+\n1,2,-\n", "insert,1,2 insert,1,3 ! line 4: `remark` marks"),
        ("", "src,dst,zone,dock\n1,2,B,x\n1,3,D,-\n", "insert,1,2 insert,1,3"),
        (BIDS, "src,dst,eur\n1,2,call\n1,3,900\n", "! `eur` may"),
        ("--skip-bad-rows", "src,dst,kind\n1,2,new\n1,3,DELETED\n", "! `kind` may mark"),
        ("--skip-bad-rows", "src,dst,note\n1,2,new\n1,3,DELETED\n", "insert,1,2 ! line 3: `note` marks the row"),
    ]);
    check_starts(&[
        ("", "src,dst,status\n1,2,7\n", "! `status` may mark"),
        (BIDS, "src,dst,eur\n1,2,TBD\n", "! `eur` may"),
    ]);
}

#[test]
fn two_columns_are_taken_for_the_ends_only_if_both_are_named_like_vertices() {
    for header in ["truck,slots", "Lkw,Plätze", "load,tonnes", "slots,carrier", "driver_id,loads"] {
        let text = &format!("{header}\n40,2\n");
        check_starts(&[("", text, "! the names "), (ROUTES, text, "! the names ")]);
        check(&[("--src 1 --dst 2", text, "insert,40,2"), ("--src 1 --capacity 2", text, "capacity,40,2")]);
    }
    check_starts(&[(BIDS, "truck,slots,price\n40,2,900\n", "! the names ")]);
    for header in ["shipment,truck", "userId,movieId", "person_a,person_b", "protein1,protein2", "i,j"] {
        check(&[("", &format!("{header}\n1,2\n"), "insert,1,2")]);
    }
}

#[test]
fn weights_that_begin_with_text_are_not_passed_over() {
    let text = "src,dst,rate\n1,2,TBD\n1,3,900\n";
    check_starts(&[(BIDS, text, "! `rate` may mark rows as deleted, or hold the weights, which --weight")]);
    check(&[
        (&format!("{BIDS} --weight 3 --skip-bad-rows"), text, "insert,1,3,900"),
        ("--ignore rate", text, "insert,1,2 insert,1,3"),
        (BIDS, "src,dst,day\n1,2,TBD\n1,3,2024-05-01\n", "insert,1,2 insert,1,3"),
    ]);
}

#[test]
fn a_first_line_that_may_be_labels_or_counts_is_not_taken_for_an_edge() {
    let (labelled, counted, weighted) = ("0,1\n12,40\n13,41\n", "3 2\n0 1\n1 2\n", "3 2\n1 2 5\n2 3 6\n");
    check_starts(&[
        ("", labelled, "! line 1 looks like the numbers that pandas"),
        (BIDS, "0,1,2\n1,2,50\n3,4,60\n", "! line 1 looks like the numbers that pandas"),
        ("--src 2 --dst 3", ",0,1\n0,1,2\n", "! line 1 looks like the numbers that pandas"),
        ("", "0,1\n1,2\n3,4\n", "! line 1 looks like the numbers that pandas"),
        ("--no-final-newline", "0 1\n", "! line 1 looks like the numbers that pandas"),
        (ROUTES, "0,1,2\n1,2,7\n2,3,30\n", "! line 1 looks like the numbers that pandas"),
        (ROUTES, &counted.replace(' ', ","), "! line 1 looks like the counts"),
        (ROUTES, &weighted.replace(' ', "\t"), "! line 1 looks like the counts"),
        ("", &format!("9 5000000\n{}", "1 2\n".repeat(1_000_001)), "! line 1 looks like the counts"),
        (ROUTES, counted, "! line 1 looks like the counts"),
        (ROUTES, weighted, "! line 1 looks like the counts"),
    ]);
    check(&[
        ("--header true --src 0 --dst 1", labelled, "insert,12,40 insert,13,41"),
        ("--header false", labelled, "insert,0,1 insert,12,40 insert,13,41"),
        ("--header true", counted, "insert,0,1 insert,1,2"),
        ("--graph routes --header true", weighted, "insert,1,2,5 insert,2,3,6"),
        ("", "# Nodes: 3\n0\t1\n1\t2\n", "insert,0,1 insert,1,2"),
        ("", "3 2\n0 1\n1 4\n", "insert,3,2 insert,0,1 insert,1,4"),
    ]);
}

#[test]
fn a_timetable_gives_the_fastest_time_between_stops_that_follow_each_other() {
    let head = "trip_id,arrival_time,departure_time,stop_id,stop_sequence,pickup_type\n";
    let night = "n,24:05:00,24:05:00,Zoo,10,0\nn,23:50:00,23:55:00,Port,1,0\nn,,,Mill,2,0\n";
    let day = "d,8:00:00,8:00:00,Mill,1,0\nd,8:02:00,8:03:00,Port,2,0\nd,8:03:00,8:03:00,Quay,3,0\n";
    let (new, text) = ("--graph g --create betweenness", &format!("{head}{night}{day}"));
    check(&[
        (new, text, "insert,Mill,Port,120 insert,Mill,Zoo,300 insert,Port,Quay"),
        (
            &format!("{new} --directed"),
            text,
            "insert,Mill,Port,120 insert,Mill,Zoo,300 insert,Port,Mill,300 insert,Port,Quay",
        ),
        (new, &text.replace("24:05", "00:05"), "! the trip `n`: it reaches a stop before it has left the last"),
        (new, &text.replace("8:02:00", "8:02"), "! line 6: `8:02` is no time like 08:30:00"),
    ]);
}

#[test]
fn a_vertex_with_two_capacities_needs_a_rule() {
    let text = "carrier,capacity\n1,0\n2,3\n1,5\n";
    check_starts(&[("", text, "capacity,1,0 capacity,2,3 ! line 4: the vertex 1 has the capacity 5 here, and 0 in")]);
    check(&[("--repeats min", text, "capacity,1,0 capacity,2,3 capacity,1,0")]);
}

#[test]
fn a_second_header_is_skipped_as_a_bad_row_only_if_its_order_is_the_same() {
    for header in ["dst,src", "To,From"] {
        let text = format!("src,dst\n1,2\n{header}\n3,7\n");
        check_starts(&[("--skip-bad-rows", &text, "insert,1,2 ! line 3: a second header")]);
    }
    check(&[("--skip-bad-rows", "src,dst\n1,2\nSRC,DST\n3,7\n", "insert,1,2 insert,3,7")]);
}

#[test]
fn a_stray_quote_before_a_comma_hides_no_row() {
    check_starts(&[("", "note,src,dst\n\"a, b,1,2\nb\",3,4\n", "! line 2: a quote is closed only in line 3")]);
}

#[test]
fn a_small_matrix_is_not_taken_for_a_list_of_edges() {
    let square = "4,1,3\n2,7,5\n3,2,2\n";
    check_starts(&[(BIDS, square, "! it may be a matrix"), ("", "1 0\n1 1\n0 1\n", "! it may be a matrix")]);
    for flags in ["--header false", "--src 1 --dst 2 --weight 3"] {
        check(&[(&format!("{BIDS} {flags}"), square, "insert,4,1,3 insert,2,7,5 insert,3,2,2")]);
    }
}

#[test]
fn a_first_row_without_numbers_is_not_taken_for_the_header() {
    for row in ["TBD,TBD", "A1,B2", "L17,L23", "n/a,Acme"] {
        check_starts(&[("", &format!("{row}\n1,2\n"), "! line 1 has no numbers")]);
        check(&[("--header true --src 1 --dst 2", &format!("{row}\n1,2\n"), "insert,1,2")]);
    }
    for header in ["V1,V2", "node1,node2", "src,dst,unknown"] {
        let row = if header.ends_with('2') { "1,2" } else { "1,2,x" };
        check(&[("--ignore-rest", &format!("{header}\n{row}\n"), "insert,1,2")]);
    }
}

#[test]
fn costs_are_read_as_written_and_stored_as_weights() {
    let flags = "--graph g --create matching --objective min_cost --unmatched-cost 100";
    check(&[
        (flags, "load,carrier,minutes\n1,2,0\n1,3,30\n", "insert,1,2,100 insert,1,3,70"),
        (flags, "load,carrier,weight,cost\n1,2,90,30\n", "insert,1,2,70"),
        (flags, "1,2,0.5\n", "insert,1,2,9950"),
        (&format!("{flags} --repeats min"), "1,2,30\n1,2,40\n", "insert,1,2,70 insert,1,2,70"),
        (&format!("{flags} --repeats sum"), "1,2,30\n1,2,40\n", "insert,1,2,70 insert,1,2,30"),
        (flags, "carrier,capacity\n40,3\n", "capacity,40,3"),
    ]);
    check_starts(&[
        (flags, "1,2\n", "! the graph has costs, so choose their column"),
        (flags, "src,dst,price\n1,2,3\n", "! the graph has costs, so choose their column"),
        (flags, "insert,1,2\n", "! line 1: the cost is missing"),
        (flags, "1,2,100\n", "! line 1: weight is `100`, and a cost is at least 0 and less than"),
    ]);
}

#[test]
fn a_new_graph_gets_text_ids_if_the_file_has_names() {
    const NEW: &str = "--graph g --create matching";
    const ROUTES: &str = "--graph g --create betweenness";
    check(&[
        (
            NEW,
            "load,carrier\n1,2\nsteel,\"Acme, \"\"A\"\"\"\n#x,NA\n",
            r#"insert,1,2 insert,steel,"Acme, ""A""" insert,#x,NA"#,
        ),
        (NEW, "load,carrier\n007,1\n7,1\n", "insert,007,1 insert,7,1"),
        (NEW, "load,carrier\n007,1\n008,1\n", "insert,7,1 insert,8,1"),
        (NEW, "truck,capacity\nAcme,3\n", "capacity,Acme,3"),
        (NEW, "insert,a,b\ndelete_left,a\ncapacity,b,2\n", "insert,a,b delete_left,a capacity,b,2"),
        (ROUTES, "JFK,LAX,330\nLAX,LAX,5\nLAX,JFK,330\n", "insert,JFK,LAX,330 insert,LAX,JFK,330"),
        (&format!("{ROUTES} --repeats min"), "JFK,LAX,330\nLAX,JFK,350\n", "insert,JFK,LAX,330 insert,LAX,JFK,330"),
        (&format!("{NEW} --ids text"), "load,carrier\n007,1\n", "insert,007,1"),
        (&format!("{NEW} --header false"), "ann,bob\ncy,di\n", "insert,ann,bob insert,cy,di"),
    ]);
    for (flags, text, advice) in [
        (NEW, "ann,bob\ncy,di\n", "add --header true or --header false"),
        (NEW, "load,carrier\n1,2\n3,#REF!\n", "not a whole number"),
        (NEW, "load,carrier\n1,2\nTBD,3\n", "not a whole number"),
        ("", "load,carrier\nsteel,Acme\n", "create the graph with --ids text"),
        (ROUTES, "JFK,LAX,330\nLAX,JFK,350\n", "the edge LAX,JFK has the weight 350"),
    ] {
        let outcome = read(flags, text.as_bytes());
        assert!(outcome.contains(advice), "{outcome}");
    }
}

#[test]
fn a_history_in_any_language_is_refused_before_any_row() {
    let history = "load,carrier,Zustand\n1,40,neu\n2,40,neu\n1,40,weg\n";
    check_starts(&[
        ("", history, "! `Zustand` may mark"),
        ("--skip 2 --skip-bad-rows", history, "! `Zustand` may mark"),
        ("--repeats last", history, "! `Zustand` may mark"),
        ("", "load,carrier,storniert\n1,40,\n1,40,2024-05-01\n", "! `storniert` may mark"),
    ]);
    check(&[("--ignore 3", history, "insert,1,40 insert,2,40 insert,1,40")]);
}

#[test]
fn counts_are_noticed_although_they_are_wrong_or_cannot_be_checked() {
    let (wrong, unchecked) = ("4 5\n1 2\n2 3\n", "--no-final-newline");
    for flags in ["", unchecked] {
        check_starts(&[(flags, wrong, "! line 1 looks like the counts")]);
        check(&[
            (&format!("{flags} --header true"), wrong, "insert,1,2 insert,2,3"),
            (&format!("{flags} --header false"), wrong, "insert,4,5 insert,1,2 insert,2,3"),
            (flags, "2 40\n1 2\n", "insert,2,40 insert,1,2"),
            (flags, "# Edges\n4 5\n1 2\n", "insert,4,5 insert,1,2"),
        ]);
    }
}
