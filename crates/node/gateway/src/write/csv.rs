//! Updates as lines of an op and up to four fields. Empty lines are skipped.

use std::borrow::Cow;

use roundhouse_model::{Fields, Op, Rules, Update, leading_csv_field, op_named};
use roundhouse_rounds::Namer;

use super::parse::{BAD_NUMBER, Fault, STAND_INS, decimal, leading_decimal, written_weight};

/// Well above any update's, with every byte of its names a quote. Such a line is copied.
const NAMED_LINE_BYTES_MAX: usize = 1024;

pub(super) fn parse(
    rules: Rules,
    body: &[u8],
    namer: Option<Namer>,
    mut sink: impl FnMut(Update),
) -> Result<(), String> {
    let Some(mut namer) = namer else { return for_each_line(body, |line| parse_line(rules, line).map(&mut sink)) };
    let mut numbered = Vec::new();
    for_each_line(body, |line| {
        let [src, dst] = take_names(line, &mut numbered)?;
        namer.push(parse_line(rules, &numbered)?, [&src, &dst], &mut sink)
    })
}

/// The names in `line`. It writes the same line to `numbered`, with stand-ins for those.
#[inline]
fn take_names<'a>(line: &'a [u8], numbered: &mut Vec<u8>) -> Result<[Cow<'a, [u8]>; 2], Fault> {
    if line.len() > NAMED_LINE_BYTES_MAX {
        return Err("the line is too long, and an id has at most 128 bytes");
    }
    let (op, mut rest) = leading_csv_field(line)?;
    let (count, mut names) = (1 + usize::from(op_named(&op)?.is_on_edge()), [Cow::default(), Cow::default()]);
    numbered.clear();
    numbered.extend_from_slice(&op);
    for (name, stand_in) in names.iter_mut().zip(STAND_INS).take(count) {
        let Some(field) = rest.strip_prefix(b",") else { break };
        (*name, rest) = leading_csv_field(field)?;
        numbered.extend([b',', b'0' + stand_in as u8]);
    }
    // Some programs quote every field.
    numbered.extend(rest.iter().filter(|&&byte| byte != b'"'));
    Ok(names)
}

#[inline]
fn for_each_line(body: &[u8], mut take: impl FnMut(&[u8]) -> Result<(), Fault>) -> Result<(), String> {
    let mut start = 0;
    for (index, end) in memchr::memchr_iter(b'\n', body).chain([body.len()]).enumerate() {
        let line = &body[start..end];
        start = end + 1;
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if !line.is_empty() {
            take(line).map_err(|fault| format!("line {}: {fault}", index + 1))?;
        }
    }
    Ok(())
}

#[inline]
fn parse_line(rules: Rules, line: &[u8]) -> Result<Update, Fault> {
    let (name, mut rest) = line.split_at(line.iter().position(|&byte| byte == b',').unwrap_or(line.len()));
    let op = op_named(name)?;
    let mut until_ms = None;
    if op.needs_term()
        && let Some(at) = memchr::memmem::rfind(rest, b",@")
    {
        (until_ms, rest) = (Some(decimal(&rest[at + 2..]).ok_or(BAD_NUMBER)?), &rest[..at]);
    }
    let mut next_number = || {
        let Some(field) = rest.strip_prefix(b",") else { return Ok(None) };
        let number;
        (number, rest) = leading_decimal(field).ok_or(BAD_NUMBER)?;
        if matches!(rest, [] | [b',', ..]) { Ok(Some(number)) } else { Err(BAD_NUMBER) }
    };
    let (src, second) = (next_number()?.ok_or("src is missing")?, next_number()?);
    if !rules.is_plain() && op == Op::Insert {
        let written = rest.strip_prefix(b",").map(|text| written_weight(rules, text)).transpose()?;
        return rules.shape.update(op, src, second, rules.weight(op, written)?);
    }
    let third = next_number()?;
    let ttl_ms = if op == Op::Decline { next_number()? } else { None };
    if !rest.is_empty() || (until_ms.is_some() && third.is_some() && op != Op::Decline) {
        return Err("there are too many fields");
    }
    if op == Op::Decline {
        let fields = Fields { dst: second, owner: third, ttl_ms, until_ms, ..Fields::default() };
        return rules.shape.update_of(op, src, fields);
    }
    if until_ms.is_some() {
        return rules.shape.update_of(op, src, Fields { dst: second, until_ms, ..Fields::default() });
    }
    rules.shape.update(op, src, second, third)
}
