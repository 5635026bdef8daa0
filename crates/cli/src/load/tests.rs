//! Files in, updates out. Parquet from real writers is loaded by the tests in `python/`.

use std::io::Write;

use clap::Parser;
use flate2::write::GzEncoder;
use roundhouse_client::Body;

use super::*;

/// The updates as the API's lines with spaces between them, and then the error, if any.
fn read(flags: &str, bytes: &[u8]) -> String {
    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        load: Load,
    }
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let words = ["load", file.path().to_str().unwrap()].into_iter().chain(flags.split_whitespace());
    let mut updates = Vec::new();
    let outcome = Flags::parse_from(words).load.read(|update| updates.push(update));
    let lines = str::from_utf8(Body::new(&updates).as_ref()).unwrap().replace('\n', " ");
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
        ("", "op,src,dst,owner,capacity\ncapacity,40,,,3\nrelease,12,40,7,\n", "capacity,40,3 release,12,40,7"),
        ("", "carrier,capacity\n40,1000001\n", "! line 2: a capacity is from 0 to 1000000"),
    ]);
}

#[test]
fn other_files_are_refused_before_any_row() {
    check(&[
        ("", ",load,carrier\n0,1,2\n", "! choose columns with --src and --dst: it has ``, `load`, `carrier`"),
        ("", "0,1,2\n", "! choose columns with --src and --dst: it has no header, and the columns 1 to 3"),
        // Its second line gives the sizes, and would pass for an edge.
        ("", "%%MatrixMarket a b\n3 3 1\n", "! choose columns with --src and --dst: it has `%%MatrixMarket`, `a`, `b`"),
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
fn nor_are_they_if_those_are_in_capitals() {
    for header in ["DST,SRC", "Right,Left", "CARRIER,CAPACITY"] {
        let words = read("", format!("{header}\n1,2\n").as_bytes());
        assert!(words.starts_with("! choose columns with --src and --dst"), "{header}: {words}");
    }
    check(&[("", "SRC,DST\n1,2\n", "insert,1,2")]);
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
    for start in [&b"\xfd7zXZ\0\0"[..], b"PK\x03\x04", b"\xff\xfea\0"] {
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
        ("--graph routes", "1;2;3,5\n", "! line 1: weight is `3,5`, which is not a whole number from 1 to 4294967295"),
        ("--graph routes", "1 2 3\n4  6\n", "insert,1,2,3 ! line 2: it should have 3 fields, not 2"),
        ("--graph routes", "1,2\n3,3\n", "insert,1,2 ! line 2: the graph has no self-loops"),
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
