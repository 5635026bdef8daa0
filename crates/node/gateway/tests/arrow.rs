//! Updates in Arrow, as the Arrow library writes them.

use std::sync::Arc;

use arrow_array::{
    ArrayRef, Decimal128Array, Float64Array, Int32Array, Int64Array, LargeStringArray, RecordBatch, StringArray,
    StringViewArray, UInt64Array,
};
use arrow_ipc::writer::StreamWriter;
use proptest::prelude::*;
use roundhouse_gateway::{Format, parse_updates};
use roundhouse_model::{Op, Shape, Update};

/// A stream of the columns, in batches of two rows.
fn stream<const N: usize>(columns: [(&str, ArrayRef); N]) -> Vec<u8> {
    let table = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = StreamWriter::try_new(Vec::new(), &table.schema()).unwrap();
    for start in (0..table.num_rows()).step_by(2) {
        writer.write(&table.slice(start, 2.min(table.num_rows() - start))).unwrap();
    }
    writer.into_inner().unwrap()
}

fn parse(body: &[u8]) -> Result<Vec<Update>, String> {
    let mut updates = Vec::new();
    parse_updates(Format::Arrow, Shape::Undirected, body, |update| updates.push(update)).map(|()| updates)
}

fn ids(ids: &[i64]) -> ArrayRef {
    Arc::new(Int64Array::from(ids.to_vec()))
}

fn all_columns(is_large: bool) -> Vec<u8> {
    let ops = vec!["insert", "delete_vertex", "delete"];
    stream([
        ("weight", Arc::new(Int32Array::from(vec![Some(250), None, None]))),
        ("op", if is_large { Arc::new(LargeStringArray::from(ops)) } else { Arc::new(StringArray::from(ops)) }),
        ("src", Arc::new(UInt64Array::from(vec![u64::MAX, 7, 1]))),
        ("dst", Arc::new(Int64Array::from(vec![Some(9), None, Some(2)]))),
    ])
}

#[test]
fn columns_are_read_in_any_order_and_only_the_needed_ones_must_be_there() {
    let heavy = Update { weight: 250, ..Update::insert(u64::MAX, 9) };
    for is_large in [false, true] {
        assert_eq!(
            parse(&all_columns(is_large)),
            Ok(vec![heavy, Update::on_vertex(Op::DeleteVertex, 7), Update::delete(1, 2)])
        );
    }
    assert_eq!(parse(&stream([("src", ids(&[1])), ("dst", ids(&[2]))])), Ok(vec![Update::insert(1, 2)]));
}

#[test]
fn capacities_and_owners_have_columns_and_numbers_may_be_strings() {
    let body = stream([
        ("op", Arc::new(StringArray::from(vec!["insert", "capacity", "release"]))),
        ("src", ids(&[12, 40, 12])),
        ("dst", Arc::new(Int64Array::from(vec![Some(40), None, Some(40)]))),
        ("weight", Arc::new(Int32Array::from(vec![Some(950), None, None]))),
        ("capacity", Arc::new(Int32Array::from(vec![None, Some(3), None]))),
        ("owner", Arc::new(StringArray::from(vec![None, None, Some("18446744073709551615")]))),
    ]);
    let mut updates = Vec::new();
    parse_updates(Format::Arrow, Shape::WeightedBipartite, &body, |update| updates.push(update)).unwrap();
    assert_eq!(updates, [Update::weighted(12, 40, 950), Update::capacity(40, 3), Update::release(12, 40, u64::MAX)]);
}

fn views_and_decimals(cents: i128) -> Vec<u8> {
    stream([
        ("op", Arc::new(StringViewArray::from(vec!["insert", "delete_vertex", "insert"]))),
        ("src", Arc::new(StringViewArray::from(vec!["18446744073709551615", "7", "1"]))),
        ("dst", Arc::new(StringViewArray::from(vec![Some("9"), None, Some("2")]))),
        (
            "weight",
            Arc::new(Decimal128Array::from(vec![Some(cents), None, None]).with_precision_and_scale(38, 2).unwrap()),
        ),
    ])
}

#[test]
fn string_views_and_whole_decimals_are_read() {
    let updates = [Update::weighted(u64::MAX, 9, 900), Update::on_vertex(Op::DeleteVertex, 7), Update::insert(1, 2)];
    assert_eq!(parse(&views_and_decimals(90_000)), Ok(updates.into()));
    for cents in [90_050, -100] {
        assert!(parse(&views_and_decimals(cents)).unwrap_err().starts_with("row 1: "));
    }
}

#[test]
fn a_bad_arrow_stream_is_refused_with_what_is_wrong() {
    let whole = all_columns(false);
    for (body, named) in [
        (stream([("src", ids(&[1, 2, -3])), ("dst", ids(&[4, 5, 6]))]), "row 3: a number is negative"),
        (stream([("src", ids(&[1]))]), "row 1: dst is missing"),
        (stream([("src", ids(&[1])), ("to", ids(&[2]))]), "the columns are"),
        (stream([("src", ids(&[1])), ("src", ids(&[2]))]), "the same name"),
        (stream([("src", Arc::new(Float64Array::from(vec![1.0])))]), "integers of 32 or 64 bits"),
        (stream([("src", ids(&[])), ("dst", ids(&[]))]), "no updates"),
        (whole[..whole.len() - 20].to_vec(), "not a whole"),
        ([&whole[..], &whole].concat(), "not a whole"),
    ] {
        assert!(parse(&body).unwrap_err().contains(named), "{named}: {:?}", parse(&body));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]
    #[test]
    fn damaged_streams_do_not_panic(
        is_large: bool,
        damage in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), Just(0), Just(0x7f), Just(0xff)]), 1..5),
    ) {
        for mut body in [all_columns(is_large), views_and_decimals(100)] {
            for (at, byte) in &damage {
                *at.get_mut(&mut body) = *byte;
            }
            let _ = parse(&body);
        }
    }
}

#[test]
fn the_offsets_of_a_null_may_not_go_back() {
    let weights = Arc::new(StringArray::from(vec![Some("1234567"), None]));
    let mut body = stream([("src", ids(&[1, 2])), ("dst", ids(&[3, 4])), ("weight", weights)]);
    assert!(parse(&body).is_ok());
    let offsets = body.windows(12).position(|bytes| bytes == [0, 0, 0, 0, 7, 0, 0, 0, 7, 0, 0, 0]).unwrap();
    body[offsets + 8] = 0;
    assert!(parse(&body).is_err());
}
