//! Text ids in a file: reading them, and telling whether a new graph needs them.

use std::borrow::Cow;

use anyhow::{Result, anyhow, bail};
use roundhouse_client::{Id, VertexId};
use roundhouse_model::checked_name;

use super::input::{Field, Table};
use super::layout::Layout;
use super::names::is_placeholder;
use super::numbers::{Padding, whole};
use super::preamble::is_numeric;
use super::second_header::ensure_no_header;

/// If this many rows have only numbers, the rest of the file is not read twice to look for a name.
const ROWS_MAX: u64 = 100_000;

/// The name in `field`, which an error calls `role`.
pub fn name<'a>(role: &str, field: Field<'a>) -> Result<Cow<'a, str>> {
    match field {
        Field::Text(text) => Ok(checked_name(text).map_err(|fault| anyhow!("{role} is {field}, and {fault}"))?.into()),
        Field::Integer(integer) => Ok(integer.to_string().into()),
        Field::Missing => bail!("{role} is missing"),
        Field::Real(_) | Field::Decimal(_) => Ok(whole(role, field, true)?.to_string().into()),
    }
}

/// The same, unless it is likelier what a program has left of a number or of a missing value.
pub fn unquoted_name<'a>(role: &str, field: Field<'a>) -> Result<Cow<'a, str>> {
    let name = name(role, field)?;
    if is_doubtful(&name) {
        bail!(
            "{role} is {field}, which may be a missing value or a number that has lost its spelling. If it is a name, put it in quotes"
        );
    }
    Ok(name)
}

/// Whether it is like `#N/A`, `\N`, `17.0` or `1.23457E+11`.
fn is_doubtful(name: &str) -> bool {
    const MISSING: &[&str] = &["\\N", "NULL", "#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"];
    MISSING.contains(&name)
        || (name.ends_with(".0") || name.contains("E+") || name.contains("e+")) && name.parse::<f64>().is_ok()
}

/// `id` as a field of CSV that a load reads back as the same vertex.
pub fn csv_field(id: &Id) -> String {
    match id {
        Id::Text(name)
            if name.starts_with(['#', '%', '`', ' ', '\u{feff}']) || name.ends_with(' ') || is_doubtful(name) =>
        {
            format!("\"{}\"", name.replace('"', "\"\""))
        }
        _ => id.to_csv(),
    }
}

/// Whether `field` is more like a name than like a bad number.
pub fn is_word(field: Option<Field>) -> bool {
    matches!(field, Some(Field::Text(text)) if checked_name(text).is_ok_and(|it| !is_numeric(it)) && !is_placeholder(text))
}

/// One of the file's ids that a graph of numbers would not take, or would not keep apart from another.
///
/// What is only a bad number, such as `-1` or `TBD`, is left for the load itself to name. So is a header that is repeated.
pub fn first_name(table: &mut dyn Table, layout: &Layout) -> Option<String> {
    let (ends, mut sides) = ([Some(layout.src), layout.dst], <[Padding; 2]>::default());
    for _ in 0..ROWS_MAX {
        if !table.advance().ok()? {
            break;
        }
        if ensure_no_header(table, layout).is_err() {
            continue;
        }
        for (side, column) in ends.into_iter().enumerate().filter(|_| table.check_width().is_ok()) {
            let Some((column, field @ Field::Text(bytes))) = column.and_then(|at| Some((at, table.field(at)?))) else {
                continue;
            };
            let Ok(text) = checked_name(bytes) else { continue };
            let is_name = match whole("src", field, true) {
                // A code such as `2E4`. Programs write an exponent with its sign.
                Ok(_) if text.contains(['e', 'E']) && !text.contains(['+', '-', '.']) => true,
                Ok(id) => sides[side * usize::from(layout.shape.has_sides())].check(Some(field), id).is_err(),
                Err(_) if bytes.iter().all(u8::is_ascii_digit) => true,
                // An order number such as `2024-001`, or an IP address.
                Err(_)
                    if bytes[0].is_ascii_digit()
                        && text.parse::<f64>().is_err()
                        && text.contains(['-', '/', ':', '_']) =>
                {
                    true
                }
                Err(_) if text.parse::<std::net::Ipv4Addr>().is_ok() => true,
                Err(_) => {
                    let is_header = table.heading().name(column).eq_ignore_ascii_case(&format!("`{text}`"));
                    is_word(Some(field)) && !is_header
                }
            };
            if is_name {
                return Some(text.into());
            }
        }
    }
    None
}
