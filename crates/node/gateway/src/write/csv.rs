//! Updates as lines of an op and up to three numbers. Empty lines are skipped.

use roundhouse_model::{Op, Rules, Update, op_named};

use super::parse::{BAD_NUMBER, Fault, leading_decimal, written_weight};

pub(super) fn parse(rules: Rules, body: &[u8], mut sink: impl FnMut(Update)) -> Result<(), String> {
    let mut start = 0;
    for (index, end) in memchr::memchr_iter(b'\n', body).chain([body.len()]).enumerate() {
        let line = &body[start..end];
        start = end + 1;
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if !line.is_empty() {
            sink(parse_line(rules, line).map_err(|fault| format!("line {}: {fault}", index + 1))?);
        }
    }
    Ok(())
}

#[inline]
fn parse_line(rules: Rules, line: &[u8]) -> Result<Update, Fault> {
    let (name, mut rest) = line.split_at(line.iter().position(|&byte| byte == b',').unwrap_or(line.len()));
    let op = op_named(name)?;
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
    if !rest.is_empty() {
        return Err("there are too many fields");
    }
    rules.shape.update(op, src, second, third)
}
