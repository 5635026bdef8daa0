//! How many decimals a new graph needs for a file's weights.

use roundhouse_model::{Decimal, Op, Rules};

use super::input::{Field, Table};
use super::layout::Layout;
use super::names::op_spelt;
use super::numbers::{DecimalMark, decimal};

/// If this many rows have no fraction, the rest of the file is not read twice to look for one.
const WHOLE_ROWS_MAX: u64 = 100_000;
/// A file of halves may be followed by one of cents.
const DECIMALS_MIN: u8 = 2;
/// If weights must be rounded anyway, later ones may be this many times as large.
const HEADROOM: f64 = 10.;

/// Enough decimals for all weights in `column` to be exact, as far as the largest allows. None if they are whole.
///
/// Bad rows are left for the load itself to name.
pub fn needed(table: &mut dyn Table, layout: &Layout, has_decimal_point: bool) -> Option<u8> {
    let columns = [Some(layout.weight?), layout.reverse_weight];
    let (mut places, mut largest, mut is_sure, mut count) = (0, 0f64, false, 0);
    let (mut has_point, mut has_comma) = (false, false);
    while (is_sure || count < WHOLE_ROWS_MAX) && table.advance().unwrap_or(false) {
        count += 1;
        if matches!(layout.op.and_then(|at| table.field(at)), Some(Field::Text(op)) if op_spelt(op) != Ok(Op::Insert)) {
            continue;
        }
        let fields = columns.into_iter().filter_map(|column| table.field(column?));
        for (field, weight) in fields.filter_map(|field| Some((field, decimal(field)?))) {
            if let Field::Text(text) = field {
                has_point |= text.contains(&b'.');
                has_comma |= text.contains(&b',');
            }
            if has_point && has_comma {
                return None;
            }
            (places, largest) = (places.max(places_meant(weight)), largest.max(weight.to_f64()));
            is_sure |= weight.places_needed() > 0 && (has_decimal_point || !may_be_thousands(field));
            is_sure |= has_comma;
        }
    }
    let fits = |places: u8, weight: f64| weight * 10f64.powi(places.into()) <= u32::MAX.into();
    let exact =
        [places.max(DECIMALS_MIN), places].into_iter().find(|&it| it <= Rules::DECIMALS_MAX && fits(it, largest));
    let rounded = (0..=Rules::DECIMALS_MAX).rfind(|&places| fits(places, HEADROOM * largest));
    // One stray large value must not cost all the others their cents. The load then fails at that one.
    is_sure.then(|| exact.unwrap_or(rounded.unwrap_or(0).max(DECIMALS_MIN)))
}

/// The mark that the first weights in `column` show to be decimal, so that `1.250` may come before `9.5`.
pub fn mark_in(table: &mut dyn Table, column: usize) -> DecimalMark {
    let mark = DecimalMark::default();
    for _ in 0..WHOLE_ROWS_MAX {
        if mark.is_point_in(None) || !table.advance().unwrap_or(false) || mark.check(table.field(column)).is_err() {
            break;
        }
    }
    mark
}

/// A sum of doubles gives 5.140000000000001, which is meant to have two.
fn places_meant(weight: Decimal) -> u8 {
    let (places, real) = (weight.places_needed(), weight.to_f64());
    let rounded = || weight.scaled(Rules::DECIMALS_MAX).map(|digits| Decimal::of(digits, Rules::DECIMALS_MAX));
    let meant = (places > Rules::DECIMALS_MAX).then(rounded).flatten();
    meant.filter(|it| (it.to_f64() - real).abs() <= 1e-14 * real).map_or(places, Decimal::places_needed)
}

/// Whether it is like `1.250`, which in many countries is a whole number.
pub fn may_be_thousands(field: Field) -> bool {
    matches!(field, Field::Text(text @ [b'1'..=b'9', .., b'.', _, _, _]) if text.len() <= 7)
}
