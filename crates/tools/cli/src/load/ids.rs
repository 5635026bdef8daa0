//! Text ids in a file: reading them, and telling whether a new graph needs them.

use std::borrow::Cow;

use anyhow::{Result, anyhow, bail, ensure};
use roundhouse_client::{Id, VertexId};
use roundhouse_model::checked_name;
use unicode_normalization::UnicodeNormalization;

use super::input::{Field, Table};
use super::layout::Layout;
use super::names::{Role, is_no_id_among_numbers, is_placeholder, is_total};
use super::numbers::{Padding, whole};
use super::preamble::is_numeric;
use super::second_header::{ensure_no_header, is_underline};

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

/// The name in a `column`, unless it has no quotes, and is likelier what a program has left of a number or of a missing value.
///
/// `has_only_numbers` is of the earlier rows, if there are any. Among numbers, `NA` is not Namibia.
pub fn name_in<'a>(
    role: &str,
    table: &'a dyn Table,
    column: Option<usize>,
    has_only_numbers: &mut Option<bool>,
) -> Result<Cow<'a, str>> {
    let quoted = column.and_then(|at| table.quoted(at));
    let field = quoted.or_else(|| table.field(column?)).unwrap_or(Field::Missing);
    let name = name(role, field)?;
    ensure!(
        quoted.is_some() || !is_arrow(&name),
        "{role} is {field}, which may stand between an edge's ends. Leave it out. If it is a name, put it in quotes, or add --verbatim-ids"
    );
    ensure!(
        quoted.is_some() || column != Some(0) || !is_total(name.as_bytes()),
        "{role} is {field}. If it is a name, put it in quotes, or add --verbatim-ids"
    );
    if quoted.is_none()
        && (is_doubtful(&name) || *has_only_numbers == Some(true) && is_no_id_among_numbers(name.as_bytes()))
    {
        bail!(
            "{role} is {field}, which may be a missing value or a number that has lost its spelling. If it is a name, put it in quotes, or add --verbatim-ids"
        );
    }
    *has_only_numbers = Some(*has_only_numbers != Some(false) && name.bytes().all(|byte| byte.is_ascii_digit()));
    Ok(name)
}

fn is_arrow(name: &str) -> bool {
    ["->", "<-", "<->", "--", "-->", "=>", "→"].contains(&name)
}

/// Whether it is like `#N/A`, `\N`, `17.0` or `1.23457E+11`.
fn is_doubtful(name: &str) -> bool {
    const MISSING: &[&str] =
        &["\\N", "NULL", "null", "None", "nan", "NaN", "<NA>", "N/A", "n/a", "#N/A", "#NV", "TBD", "-", "?"];
    let is_spreadsheets_error = matches!(name.as_bytes(), [b'#', b'A'..=b'Z', .., b'A'..=b'Z' | b'0', b'!' | b'?']);
    let is_float = || {
        let has_zeros = name.ends_with('0') && name.trim_end_matches('0').ends_with('.');
        (has_zeros || name.contains(['e', 'E']) && name.contains(['+', '.']))
            && name.replace(',', ".").parse::<f64>().is_ok()
    };
    MISSING.contains(&name) || is_spreadsheets_error || name.starts_with(|c: char| c.is_ascii_digit()) && is_float()
}

/// An edge's ends as two fields of CSV that a load reads back as the same vertices.
pub fn csv_ends(src: &Id, dst: &Id) -> String {
    let needs_quotes = |name: &str| {
        name.starts_with(['#', '%', '`', ' ', '\u{feff}'])
            || name.ends_with(' ')
            || is_doubtful(name)
            || is_arrow(name)
            || is_underline(name.as_bytes())
            || is_no_id_among_numbers(name.as_bytes())
            || name.parse::<f64>().is_ok() && !name.bytes().all(|byte| byte.is_ascii_digit())
    };
    let field = |id: &Id, is_first: bool| match id {
        Id::Text(name)
            if needs_quotes(name) || is_first && matches!(Role::of(name), Role::Src | Role::Dst | Role::Owner) =>
        {
            format!("\"{}\"", name.replace('"', "\"\""))
        }
        _ => id.to_csv(),
    };
    format!("{},{}", field(src, true), field(dst, false))
}

/// Whether `text` is a number in some country's spelling, as `-1 250,5` and `$5` are, and `2024-001` and `1.2.3` are not.
fn is_amount(text: &str) -> bool {
    let digits = text.trim_matches(|c: char| "+-$€£¥%() ".contains(c));
    let groups = Vec::from_iter(digits.split(['.', ',', '\'', ' ', '\u{a0}', '\u{202f}']));
    let is_grouped = groups.iter().all(|group| group.bytes().all(|byte| byte.is_ascii_digit()))
        && groups.iter().skip(1).rev().skip(1).all(|group| group.len() == 3);
    is_numeric(text) && (text.parse::<f64>().is_ok() || is_grouped && text.parse::<std::net::Ipv4Addr>().is_err())
}

/// Whether `field` is more like a name than like a bad number.
pub fn is_word(field: Option<Field>) -> bool {
    matches!(field, Some(Field::Text(text)) if checked_name(text).is_ok_and(|it| !is_amount(it)) && !is_placeholder(text))
}

/// Whether a word is likelier a slip if it stands among numbers, as `40*`, `about 40`, `４０` and `Total:` are, and `#40` and `@40` are not.
fn is_stray(word: &str) -> bool {
    let word = String::from_iter(word.nfkc());
    let is_mark = |c: char| !c.is_alphanumeric();
    let bare = word.trim_end_matches(is_mark).trim_start_matches(|c| is_mark(c) && !"#@".contains(c));
    is_amount(bare)
        || bare.rsplit_once(' ').is_some_and(|(_, last)| is_amount(last))
        || !bare.is_empty() && is_no_id_among_numbers(bare.as_bytes())
}

/// One of the file's ids that a graph of numbers would not take, or would not keep apart from another.
///
/// What is only a bad number, such as `-1` or `TBD`, is left for the load itself to name. So is a header that is repeated.
/// So is `#1,2` among rows of numbers, which may be a row that was made a comment, and a [stray](is_stray) word in a column that has numbers.
pub fn first_name(table: &mut dyn Table, layout: &Layout) -> Option<String> {
    let (ends, mut sides) = ([Some(layout.src), layout.dst], <[Padding; 2]>::default());
    let (mut in_a_comment, mut has_plain_rows) = (None, false);
    let (mut strays, mut has_numbers) = ([None, None], [false; 2]);
    for _ in 0..ROWS_MAX {
        if !table.advance().ok()? {
            break;
        }
        if ensure_no_header(table, layout).is_err() {
            continue;
        }
        let may_be_comment = ends.contains(&Some(0)) && table.begins_like_a_comment();
        has_plain_rows |= !may_be_comment && table.check_width().is_ok();
        for (side, column) in ends.into_iter().enumerate().filter(|_| table.check_width().is_ok()) {
            let marked = column.and_then(|at| table.quoted(at)).filter(|_| table.is_marked_as_names());
            let Some((column, field @ Field::Text(bytes))) =
                column.and_then(|at| Some((at, marked.or(table.field(at))?)))
            else {
                continue;
            };
            let Ok(text) = checked_name(bytes) else { continue };
            let is_name = match whole("src", field, true) {
                _ if marked.is_some() && !text.contains(',') && !bytes.iter().all(u8::is_ascii_digit) => true,
                // A code such as `2E4`. Programs write an exponent with its sign.
                Ok(_) if text.contains(['e', 'E']) && !text.contains(['+', '-', '.']) => true,
                Ok(id) => sides[side * usize::from(layout.shape.has_sides())].check(Some(field), id).is_err(),
                Err(_) if bytes.iter().all(u8::is_ascii_digit) => true,
                Err(_) => {
                    let is_header = table.heading().name(column).eq_ignore_ascii_case(&format!("`{text}`"));
                    is_word(Some(field)) && !is_header
                }
            };
            has_numbers[side] |= bytes.iter().all(u8::is_ascii_digit);
            if is_name && may_be_comment {
                in_a_comment.get_or_insert_with(|| text.into());
            } else if is_name && marked.is_none() && is_word(Some(field)) && is_stray(text) {
                strays[side].get_or_insert_with(|| text.into());
            } else if is_name {
                return Some(text.into());
            }
        }
    }
    let stray = strays.into_iter().zip(has_numbers).find_map(|(stray, has_numbers)| stray.filter(|_| !has_numbers));
    stray.or(in_a_comment.filter(|_| !has_plain_rows))
}
