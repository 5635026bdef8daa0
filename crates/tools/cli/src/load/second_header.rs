//! A header among the rows. If its order is another, it ends a load even with `--skip-bad-rows`, since later rows would be misread.

use anyhow::{Result, ensure};

use super::input::{Field, Heading, Table};
use super::layout::Layout;
use super::names::Role;
use super::preamble::is_numeric;

pub fn is_underline(text: &[u8]) -> bool {
    text.iter().all(|byte| b"-=:_".contains(byte))
}

/// Fails if the current row's ends repeat names of the header, or underline them. Text ids could be either.
pub fn ensure_no_header(table: &dyn Table, layout: &Layout) -> Result<()> {
    let Heading::Names(names) = table.heading() else { return Ok(()) };
    let is_of_header = |column| match table.field(column) {
        Some(Field::Text(text)) => {
            let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
            names.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(text)) || is_underline(text)
        }
        _ => false,
    };
    ensure!(
        table.is_marked_as_names()
            || ![layout.src].into_iter().chain(layout.dst.or(layout.capacity)).chain(layout.weight).all(is_of_header),
        "it is a second header, or a line under one: add --skip-bad-rows. If it is an edge, put its ends in quotes, and the header in none"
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
        let word = word(column).unwrap_or_default().trim_start_matches('\u{feff}');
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
