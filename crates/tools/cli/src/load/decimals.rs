//! How many decimals a new graph needs for a file's weights.

use anyhow::{Result, ensure};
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
/// Rounding that changes a weight by more than this part of it is coarse. Python has the same limits.
const ROUNDING_MAX: f64 = 1e-3;
/// Of the weights with fractions, so many may be rounded coarsely. In any large file, a few are near 0.
const COARSE_SHARE_MAX: f64 = 0.01;

/// Enough decimals for all weights in `column` to be exact, as far as the largest allows. None if they are whole.
///
/// It fails if a large weight, such as one that forbids a pair, leaves too few for the others. Bad rows are left for the load to name.
pub fn needed(table: &mut dyn Table, layout: &Layout, has_decimal_point: bool) -> Result<Option<u8>> {
    let Some(column) = layout.weight else { return Ok(None) };
    let columns = [Some(column), layout.reverse_weight];
    // How many weights each number of decimals short of the most would round coarsely.
    let (mut fraction_count, mut coarse_counts) = (0., [0.; Rules::DECIMALS_MAX as usize]);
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
                return Ok(None);
            }
            let real = weight.to_f64();
            fraction_count += f64::from(weight.places_needed() > 0);
            for (count, places) in coarse_counts.iter_mut().zip(0..) {
                let units = real * 10f64.powi(places);
                *count += f64::from((units.round() - units).abs() > ROUNDING_MAX * units);
            }
            (places, largest) = (places.max(places_meant(weight)), largest.max(real));
            is_sure |= weight.places_needed() > 0 && (has_decimal_point || !may_be_thousands(field));
            is_sure |= has_comma;
        }
    }
    let fits = |places: u8, weight: f64| weight * 10f64.powi(places.into()) <= u32::MAX.into();
    let exact =
        [places.max(DECIMALS_MIN), places].into_iter().find(|&it| it <= Rules::DECIMALS_MAX && fits(it, largest));
    let rounded = (0..=Rules::DECIMALS_MAX).rfind(|&places| fits(places, HEADROOM * largest));
    // One stray large value must not cost all the others their cents. The load then fails at that one.
    let chosen = exact.unwrap_or(rounded.unwrap_or(0).max(DECIMALS_MIN));
    ensure!(
        !is_sure || coarse_counts.get(usize::from(chosen)).is_none_or(|&it| it <= COARSE_SHARE_MAX * fraction_count),
        "the weight {largest} leaves room for only {chosen} decimals, which would blur the small ones. If it forbids a pair, \
         leave that row out, or write inf in a matrix. To round them all the same, add --decimals {chosen}"
    );
    Ok(is_sure.then_some(chosen))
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
