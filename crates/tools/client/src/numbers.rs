//! Whole numbers, in the spellings that files and databases use.

/// From here on, a double may be a different integer from the one that it was made of.
pub const REAL_EXACT_BELOW: u64 = 1 << f64::MANTISSA_DIGITS;

/// The whole number that `text` spells. One with a point or an exponent may have been a double, so it must be below 2⁵³.
///
/// ```
/// use roundhouse_client::whole_number;
///
/// for text in ["900", "900.00", "9e+02", "9.000000000000000000e+02"] {
///     assert_eq!(whole_number(text.as_bytes()), Some(900));
/// }
/// for text in ["900.5", "900.0000000000000000001", "9e-1", "-900.0", "1e16", "inf", ""] {
///     assert_eq!(whole_number(text.as_bytes()), None);
/// }
/// ```
pub fn whole_number(text: &[u8]) -> Option<u64> {
    let text = str::from_utf8(text).ok()?;
    text.parse().ok().or_else(|| {
        let real = text.parse().ok().filter(|real| (0. ..REAL_EXACT_BELOW as f64).contains(real))?;
        // The double has lost a small fraction, so it is the digits that must show none.
        let text = text.trim_start_matches(['+', '-']);
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (before, after) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let point = before.len().saturating_add_signed(exponent.parse().ok()?);
        before.bytes().chain(after.bytes()).skip(point).all(|digit| digit == b'0').then_some(real as u64)
    })
}
