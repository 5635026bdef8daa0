//! What makes an update valid, whatever it is written in.

use roundhouse_model::{Decimal, Rules};

/// What stands for the ends of an update by name, until the [`Namer`] has given them their ids.
pub(crate) const STAND_INS: [u64; 2] = [0, 1];

/// What is wrong with one update.
pub(crate) type Fault = &'static str;

pub(crate) const BAD_NUMBER: Fault = "ids and weights are whole decimal numbers from 0 to 18446744073709551615";

pub(crate) const BAD_WEIGHT: Fault = "a weight is a number such as 12.5, without a sign";

/// The weight that `text` spells. A graph without decimals takes only digits.
pub(crate) fn written_weight(rules: Rules, text: &[u8]) -> Result<Decimal, Fault> {
    match rules.decimals {
        Some(_) => Decimal::parse(text).ok_or(BAD_WEIGHT),
        None => decimal(text).map(Into::into).ok_or(BAD_NUMBER),
    }
}

/// The number that `digits` spell, and nothing but digits: `str::parse` would take a sign too.
#[inline]
pub(crate) fn decimal(digits: &[u8]) -> Option<u64> {
    leading_decimal(digits).filter(|(_, rest)| rest.is_empty()).map(|(number, _)| number)
}

/// The number that `text` starts with, and what follows it.
#[inline]
pub(super) fn leading_decimal(text: &[u8]) -> Option<(u64, &[u8])> {
    const POWERS: [u64; 9] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
    let (mut number, mut len) = (0u64, 0);
    // Ids are often 20 digits long, and where one ends cannot be predicted. So even its last few digits are taken at once.
    loop {
        let (value, count) = leading_digits(word_at(text, len));
        number = number.checked_mul(POWERS[count])?.checked_add(value)?;
        len += count;
        if count < 8 {
            return (len > 0).then(|| (number, &text[len..]));
        }
    }
}

/// The eight bytes of `text` from `start` on, with zeros beyond its end.
#[inline]
fn word_at(text: &[u8], start: usize) -> u64 {
    let rest = &text[start..];
    match (rest.first_chunk(), text.last_chunk()) {
        (Some(&eight), _) => u64::from_le_bytes(eight),
        (None, Some(&last)) => u64::from_le_bytes(last).unbounded_shr(8 * (8 - rest.len() as u32)),
        (None, None) => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// The number that the bytes of `word` start with, and how many of them it takes.
#[inline]
fn leading_digits(word: u64) -> (u64, usize) {
    const EACH_BYTE: u64 = u64::MAX / 0xff;
    let bytes = word ^ (EACH_BYTE * u64::from(b'0'));
    // A byte is below 16 both before and after 6 is added only if it is below 10.
    let count = ((bytes | bytes.wrapping_add(EACH_BYTE * 6)) & (EACH_BYTE * 0xf0)).trailing_zeros() / 8;
    let digits = bytes.unbounded_shl(8 * (8 - count));
    // Each step adds up neighbours, in lanes twice as wide.
    let twos = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (twos * 100 + (twos >> 16)) & 0x0000_ffff_0000_ffff;
    ((fours * 10_000 + (fours >> 32)) & 0xffff_ffff, count as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_ends_at_any_other_byte_in_any_place() {
        let longest =
            ["18446744073709551615", "18446744073709551616", "99999999999999999999", "0000000000000000000000012"];
        for digits in longest.into_iter().flat_map(|digits| (1..=digits.len()).map(|len| &digits[..len])) {
            for (place, byte) in (1..digits.len()).flat_map(|place| (0..=u8::MAX).map(move |byte| (place, byte))) {
                let mut text = digits.as_bytes().to_vec();
                text[place] = byte;
                let (number, rest) = text.split_at(if byte.is_ascii_digit() { text.len() } else { place });
                let expected = str::from_utf8(number).unwrap().parse().ok();
                assert_eq!(leading_decimal(&text), expected.map(|number| (number, rest)));
            }
        }
    }
}
