//! From a field to a number, unless its spelling leaves a doubt about which.

use std::cell::Cell;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roundhouse_client::{Decimal, Op, REAL_EXACT_BELOW, Update, whole_number};
use roundhouse_model::Rules;

use super::decimals::may_be_thousands;
use super::input::Field;
use super::report::StartOver;
use super::vocabulary::{List, list};

static SIGNS: List = List::new(|| list("signs"));

/// From here on, a spreadsheet rounds a number when it writes it with an exponent.
const SPREADSHEET_EXACT_BELOW: u64 = 100_000_000_000;

/// No id is padded to more, and a message about padding spells its ids out.
const ID_BYTES_MAX: usize = 128;

/// The number in `field`, which an error calls `role`.
pub fn whole(role: &str, field: Field, has_decimal_point: bool) -> Result<u64> {
    // So few digits cannot overflow.
    if let Field::Text(text) = field
        && (1..20).contains(&text.len())
        && text.iter().all(u8::is_ascii_digit)
    {
        return Ok(text.iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0')));
    }
    let number = match field {
        Field::Missing => None,
        Field::Text(text) => whole_number(text),
        Field::Integer(integer) => integer.try_into().ok(),
        Field::Decimal(number) => number.whole(),
        Field::Real(real) => {
            (real.fract() == 0. && (0. ..REAL_EXACT_BELOW as f64).contains(&real)).then_some(real as u64)
        }
    };
    let number = number.with_context(|| {
        let (least, most) = match field {
            _ if role == "weight" => (1, u32::MAX.into()),
            _ if role == "capacity" => (0, Update::CAPACITY_MAX.into()),
            Field::Real(_) => (0, REAL_EXACT_BELOW - 1),
            Field::Text(text) if text.contains(&b'.') => (0, REAL_EXACT_BELOW - 1),
            _ => (0, u64::MAX),
        };
        format!("{role} is {field}, which is not a whole number from {least} to {most}")
    })?;
    let Field::Text(text) = field else { return Ok(number) };
    ensure!(
        has_decimal_point || !text.ends_with(b".000") || !(1..1000).contains(&number),
        "{role} is {field}, which may be {number} or {number}000. If it is {number}, add --decimal-point"
    );
    // R writes 1200000 as 1.2e+06, which is shorter. But 1.23457E+11 is what a spreadsheet has left of an id.
    if let Some(at) = memchr::memchr2(b'e', b'E', text).filter(|_| !matches!(role, "weight" | "capacity")) {
        let digits = text[..at].iter().filter(|byte| byte.is_ascii_digit()).count();
        ensure!(
            digits > number.max(1).ilog10() as usize || digits <= 2 && number < SPREADSHEET_EXACT_BELOW,
            "{role} is {field}, which may have been rounded: write ids with all their digits"
        );
    }
    Ok(number)
}

/// The number in `field`, with its fraction.
pub fn decimal(field: Field) -> Option<Decimal> {
    match field {
        Field::Missing => None,
        Field::Text(text) => Decimal::parse(text.strip_prefix(b"+").unwrap_or(text)).or_else(|| {
            // Before three digits, a comma may also stand between thousands.
            let comma = text
                .iter()
                .position(|&byte| byte == b',')
                .filter(|at| at + 4 != text.len() || text.starts_with(b"0,"))?;
            Decimal::parse(&[&text[..comma], b".", &text[comma + 1..]].concat())
        }),
        Field::Integer(integer) => Some(Decimal::of(integer, 0)),
        Field::Real(real) => Decimal::from_real(real),
        Field::Decimal(number) => Some(number),
    }
}

/// Whether `field` is a number below 0.
pub fn is_negative(field: Field) -> bool {
    match field {
        Field::Text([b'-', rest @ ..]) => decimal(Field::Text(rest)).is_some_and(|number| number.to_f64() > 0.),
        Field::Missing | Field::Text(_) => false,
        Field::Integer(integer) => integer < 0,
        Field::Real(real) => real < 0.,
        Field::Decimal(number) => number.to_f64() < 0.,
    }
}

/// The point or the comma that a column's numbers have. Beside `12,50`, the point of `1.250` stands between thousands.
#[derive(Clone, Default)]
pub struct DecimalMark {
    shown: Cell<Option<u8>>,
    /// Whether the user has said that this file has fractions.
    pub has_fractions: bool,
}

impl DecimalMark {
    /// Whether the user or a number such as `9.5` has shown that a point in `field` is decimal.
    pub fn is_point_in(&self, field: Option<Field>) -> bool {
        let is_whole = matches!(field, Some(Field::Text(text)) if text.ends_with(b".000"));
        self.shown.get().map_or(self.has_fractions && !is_whole, |mark| mark == b'.')
    }

    pub fn check(&self, field: Option<Field>) -> Result<()> {
        let Some(field @ Field::Text(text)) = field else { return Ok(()) };
        let Some(&mark) = text.iter().rfind(|byte| matches!(byte, b'.' | b',')) else { return Ok(()) };
        if self.shown.get().is_none()
            && decimal(field).is_some()
            && (!may_be_thousands(field) || self.is_point_in(Some(field)))
        {
            self.shown.set(Some(mark));
        }
        ensure!(
            self.shown.get().is_none_or(|first| first == mark),
            StartOver(format!(
                "weight is {field}, so the weights have both points and commas: remove the marks between thousands"
            ))
        );
        Ok(())
    }
}

/// Whether `field` is a weight that adds nothing to a matching's total. One that more decimals would keep is not.
pub fn is_worthless(rules: Rules, field: Field) -> bool {
    let may_be = !matches!(field, Field::Text([b'1'..=b'9', rest @ ..]) if !rest.contains(&b'-'));
    let finest = Rules { decimals: rules.decimals.and(Some(Rules::DECIMALS_MAX)), ..rules };
    may_be && rules.unmatched_cost.is_none() && decimal(field).and_then(|number| finest.amount(number)) == Some(0)
}

/// Fails, with the remedy, for the usual numbers that no graph takes.
fn ensure_plain(rules: Rules, field: Field) -> Result<()> {
    if matches!(field, Field::Text([b'1'..=b'9', .., b'0'..=b'9'] | [b'1'..=b'9'])) {
        return Ok(());
    }
    let remedy = match rules.unmatched_cost {
        Some(_) => "Add one amount to every cost, and to --unmatched-cost if you give it. That changes no pair",
        None if rules.shape.has_sides() => {
            "Write 0 for a pair that is not wanted, or load costs with --objective min_cost"
        }
        None => "If it stands for no edge, leave such rows out with --skip-bad-rows",
    };
    ensure!(!is_negative(field), "weight is {field}, and none may be negative. {remedy}");
    ensure!(
        rules.shape.has_sides() || decimal(field).is_none_or(|number| number.to_f64() > 0.),
        "weight is {field}, and a route's must be above 0. Give it the least length that the graph has, or join its two ends"
    );
    if let Field::Text(text) = field
        && let text = String::from_utf8_lossy(text)
        && text.contains(|c: char| c.is_ascii_digit())
        && let Some(sign) = SIGNS.iter().find(|sign| text.contains(**sign))
    {
        bail!("weight is `{text}`, with the sign {sign}: write only the number, as in 1234.5");
    }
    Ok(())
}

/// An insert's weight, in its graph's smallest unit.
pub fn weight(rules: Rules, field: Option<Field>, has_decimal_point: bool) -> Result<Option<u64>> {
    let Some(field) = field else { return rules.weight(Op::Insert, None).map_err(|fault| anyhow!(fault)) };
    ensure_plain(rules, field)?;
    if rules.decimals.is_none() {
        return match whole("weight", field, has_decimal_point) {
            Err(error) if decimal(field).is_some_and(|number| number.places_needed() > 0) => {
                bail!("{error}. For fractions, create the graph with --decimals")
            }
            number => rules
                .weight(Op::Insert, Some(number?.into()))
                .map_err(|fault| anyhow!("weight is {field}, and {fault}")),
        };
    }
    let advice = || format!("weight is {field}: write it like 1234.5, with no unit, sign or mark between thousands");
    ensure!(
        has_decimal_point || !may_be_thousands(field),
        "weight is {field}, whose point may stand between thousands. If it is a decimal point, add --decimal-point"
    );
    let written = decimal(field).with_context(advice)?;
    rules.weight(Op::Insert, Some(written)).map_err(|fault| anyhow!("weight is {field}, and {fault}"))
}

/// How the ids of one side are padded with zeros. If all are padded alike, no two spellings are one number.
#[derive(Default)]
pub struct Padding {
    /// The length of those with a leading zero, and one of them.
    padded: Option<(usize, u64)>,
    /// The least length of any, and one that has it.
    shortest: Option<(usize, u64)>,
    /// With text ids, whether all so far are digits.
    pub has_only_numbers: Option<bool>,
}

impl Padding {
    pub fn check(&mut self, field: Option<Field>, id: u64) -> Result<()> {
        let Some(Field::Text(text)) = field else { return Ok(()) };
        ensure!(text.len() <= ID_BYTES_MAX, "an id has over {ID_BYTES_MAX} characters");
        let this = (text.len(), id);
        let shortest = self.shortest.map_or(this, |shortest| shortest.min(this));
        let padded = self.padded.max(matches!(text, [b'0', b'0'..=b'9', ..]).then_some(this));
        if let Some(((long, one), (short, other))) = padded.zip(Some(shortest)) {
            ensure!(
                long == short,
                "the ids `{one:0long$}` and `{other:0short$}` are not padded alike, and as numbers `{one:0long$}` and \
                 `{one}` are one vertex. Remove the leading zeros, or number the vertices anew"
            );
        }
        (self.padded, self.shortest) = (padded, Some(shortest));
        Ok(())
    }
}
