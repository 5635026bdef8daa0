//! A header among the rows. If its order is another, it ends a load even with `--skip-bad-rows`, since later rows would be misread.

use anyhow::{Result, ensure};

use super::input::{Field, Heading, Table};
use super::layout::Layout;
use super::names::{Role, op_spelt};
use super::preamble::is_numeric;

pub fn is_underline(text: &[u8]) -> bool {
    text.iter().all(|byte| b"-=:_+".contains(byte))
}

/// Fails if the current row names columns, or underlines them. Text ids could be either.
pub fn ensure_no_header(table: &dyn Table, layout: &Layout) -> Result<()> {
    let names = if let Heading::Names(names) = table.heading() { &names[..] } else { &[] };
    let text = |column| match table.quoted(column).or(table.field(column)) {
        Some(Field::Text(text)) => text,
        _ => b"0",
    };
    let Some(ends) = layout.dst.or(layout.capacity).map(|other| [layout.src, other]) else { return Ok(()) };
    let texts = || ends.into_iter().chain(layout.weight).chain(layout.op).map(text);
    let quotes = ends.iter().filter(|&&end| table.quoted(end).is_some()).count();
    let is_repeat = texts().all(|text| names.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(text)));
    // Another export may have other words.
    let names_ends = || {
        let role = |end| Role::of(&String::from_utf8_lossy(text(end)));
        texts().all(|text| !text.iter().any(u8::is_ascii_digit) && op_spelt(text).is_err())
            && match role(ends[0]) {
                Role::Src => role(ends[1]) == Role::Dst,
                Role::Dst => role(ends[1]) == Role::Src,
                _ => false,
            }
    };
    // A program that quotes a header quotes all of it.
    let is_header = is_repeat && !(quotes == 1 && table.is_marked_as_names())
        || quotes == 0 && (texts().all(is_underline) || names_ends());
    ensure!(
        !is_header || table.is_graph_format(),
        "it is a second header, or a line under one: add --skip-bad-rows. If it is an edge, put only its first end in quotes"
    );
    Ok(())
}

/// Fails if the current row, which is bad, is the header of a further file whose columns are in another order.
pub fn ensure_same_order(table: &dyn Table, layout: &Layout) -> Result<()> {
    let names = if let Heading::Names(names) = table.heading() { &names[..] } else { &[] };
    let word = |column| match table.field(column)? {
        Field::Text(text) => str::from_utf8(text).ok().filter(|text| !is_numeric(text)),
        _ => None,
    };
    let is_moved = |column: usize| {
        let word = word(column).unwrap_or_default();
        let is_it = |name: &String| name.eq_ignore_ascii_case(word);
        let is_other_end = match Role::of(word) {
            Role::Src => Some(column) == layout.dst,
            Role::Dst => column == layout.src && layout.dst.is_some(),
            _ => false,
        };
        !names.get(column).is_some_and(is_it) && (is_other_end || names.iter().any(is_it))
    };
    ensure!(
        !(layout.columns().all(|column| word(column).is_some()) && layout.columns().any(is_moved)),
        "{}: a second header has the columns in another order: load the rows from there on as a file of their own",
        table.place()
    );
    Ok(())
}
