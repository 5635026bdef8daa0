//! Updates and pairs as Arrow streams, as `docs/http.md` describes them.

use std::fmt::Write as _;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use arrow_array::{
    Array, ArrayRef, Int32Array, Int64Array, LargeStringArray, RecordBatch, StringArray, UInt32Array, UInt64Array,
};
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::StreamWriter;

use super::http::fields;
use crate::reference::Update;

pub const ARROW: &str = "application/vnd.apache.arrow.stream";
/// Into how many record batches a wide stream is cut.
const WIDE_BATCHES: usize = 3;

/// One record batch, with each column in the narrowest type that holds it, and left out if it would say nothing.
pub fn narrow(updates: &[Update]) -> Vec<u8> {
    let (ops, numbers) = columns(updates);
    let mut needed = Vec::new();
    if ops.iter().any(|&op| op != "insert") {
        needed.push(("op", Arc::new(StringArray::from(ops)) as ArrayRef));
    }
    let numbers = numbers.into_iter().filter(|(_, values)| values.iter().any(Option::is_some));
    needed.extend(numbers.map(|(name, values)| (name, narrowest(values))));
    stream(needed, 1)
}

/// Several record batches, with every column in its widest type, and `op` last.
pub fn wide(updates: &[Update]) -> Vec<u8> {
    let (ops, numbers) = columns(updates);
    let mut all = Vec::from(numbers.map(|(name, values)| (name, Arc::new(UInt64Array::from(values)) as ArrayRef)));
    all.push(("op", Arc::new(LargeStringArray::from(ops))));
    stream(all, WIDE_BATCHES)
}

/// Any columns of signed numbers, for streams that have to be refused.
pub fn of_numbers(columns: &[(&'static str, &[Option<i64>])]) -> Vec<u8> {
    stream(columns.iter().map(|&(name, values)| (name, Arc::new(Int64Array::from(values.to_vec())) as _)).collect(), 1)
}

/// The CSV lines that say the same as a stream of pairs, so that the judge need not know Arrow.
pub fn pairs_as_csv(bytes: &[u8]) -> Result<String> {
    let mut csv = String::new();
    for batch in StreamReader::try_new(bytes, None)? {
        let batch = batch?;
        let column = |name| batch.column_by_name(name)?.as_primitive_opt::<UInt64Type>();
        let (lefts, rights) = column("left").zip(column("right")).context("no columns left and right of uint64")?;
        ensure!(lefts.null_count() + rights.null_count() == 0, "a vertex is null");
        lefts.values().iter().zip(rights.values()).try_for_each(|(left, right)| writeln!(csv, "{left},{right}"))?;
    }
    Ok(csv)
}

type Numbers = (&'static str, Vec<Option<u64>>);

fn columns(updates: &[Update]) -> (Vec<&'static str>, [Numbers; 3]) {
    let rows = updates.iter().map(|&update| fields(update));
    let (ops, src, dst, weight) =
        rows.map(|(op, src, dst, weight)| (op, Some(src), dst, weight.map(u64::from))).collect();
    (ops, [("src", src), ("dst", dst), ("weight", weight)])
}

fn narrowest(values: Vec<Option<u64>>) -> ArrayRef {
    fn fitted<T: TryFrom<u64>>(values: &[Option<u64>]) -> Option<Vec<Option<T>>> {
        values.iter().map(|value| value.map(T::try_from).transpose().ok()).collect()
    }
    if let Some(values) = fitted::<i32>(&values) {
        Arc::new(Int32Array::from(values))
    } else if let Some(values) = fitted::<u32>(&values) {
        Arc::new(UInt32Array::from(values))
    } else if let Some(values) = fitted::<i64>(&values) {
        Arc::new(Int64Array::from(values))
    } else {
        Arc::new(UInt64Array::from(values))
    }
}

fn stream(columns: Vec<(&str, ArrayRef)>, batches: usize) -> Vec<u8> {
    let write = || -> Result<Vec<u8>> {
        let table = RecordBatch::try_from_iter(columns)?;
        let mut writer = StreamWriter::try_new(Vec::new(), &table.schema())?;
        let edge = |batch: usize| table.num_rows() * batch / batches;
        for batch in 0..batches {
            writer.write(&table.slice(edge(batch), edge(batch + 1) - edge(batch)))?;
        }
        Ok(writer.into_inner()?)
    };
    write().expect("columns of one length can be written to memory")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_streams_of_unsigned_pairs_are_taken() {
        let column = |ids: [u64; 2]| Arc::new(UInt64Array::from(ids.to_vec())) as ArrayRef;
        let pairs = stream(vec![("left", column([1, u64::MAX])), ("right", column([2, 0]))], WIDE_BATCHES);
        assert_eq!(pairs_as_csv(&pairs).unwrap(), "1,2\n18446744073709551615,0\n");
        assert!(pairs_as_csv(&pairs[..pairs.len() - 20]).is_err());
        assert!(pairs_as_csv(&of_numbers(&[("left", &[Some(1)]), ("right", &[Some(2)])])).is_err());
    }
}
