//! Numbers with a decimal point.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A text's further digits only say whether anything follows these.
const DIGITS_MAX: i128 = 10i128.pow(30);
const PLACES_MAX: u8 = 38;

/// A number such as 9.50. It equals 9.5, and is written with the places that it was given.
///
/// ```
/// use roundhouse_model::Decimal;
///
/// let cents = |text: &str| Decimal::parse(text.as_bytes())?.scaled(2);
/// assert_eq!(["2.675", "2.665", "2.66501", "1e3"].map(cents), [268, 266, 267, 100_000].map(Some));
/// assert_eq!(Decimal::of(950u32, 2).to_string(), "9.50");
/// ```
#[derive(Clone, Copy, Default)]
pub struct Decimal {
    digits: i128,
    places: u8,
}

impl Decimal {
    /// `scaled` divided by 10 to the power of `places`, of which 38 are the most.
    pub fn of(scaled: impl Into<i128>, places: u8) -> Self {
        Self { digits: scaled.into(), places: places.min(PLACES_MAX) }
    }

    /// The same number with no more places than it needs.
    #[must_use]
    pub fn trimmed(self) -> Self {
        let (digits, places) = self.shortest();
        Self { digits, places }
    }

    /// It divided by 10 to the power of so many more `places`.
    #[must_use]
    pub fn shifted(self, places: u8) -> Self {
        Self::of(self.digits, self.places + places)
    }

    /// The one whose digits are a signed integer in `bytes`, the highest first, as Parquet and Kafka Connect keep them.
    pub fn from_be_bytes(bytes: impl IntoIterator<Item = u8>, places: u8) -> Option<Self> {
        let mut bytes = bytes.into_iter();
        let first = i128::from(bytes.next()?.cast_signed());
        let digits = bytes.try_fold(first, |high, byte| Some(high.checked_mul(256)? + i128::from(byte)))?;
        (places <= PLACES_MAX).then_some(Self { digits, places })
    }

    /// The number that `text` spells, with a point, an exponent or neither. It has no sign.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let (mantissa, exponent) = match text.iter().position(|byte| matches!(byte, b'e' | b'E')) {
            Some(at) => (&text[..at], str::from_utf8(&text[at + 1..]).ok()?.parse::<i16>().ok()?),
            None => (text, 0),
        };
        let (mut digits, mut places, mut has_point, mut has_more) = (0, -i64::from(exponent), false, false);
        for &byte in mantissa {
            match byte {
                b'.' if !has_point => has_point = true,
                b'0'..=b'9' if digits < DIGITS_MAX => {
                    digits = digits * 10 + i128::from(byte - b'0');
                    places += i64::from(has_point);
                }
                b'0'..=b'9' => {
                    has_more |= byte != b'0';
                    places -= i64::from(!has_point);
                }
                _ => return None,
            }
        }
        digits |= i128::from(has_more);
        // Places beyond the last are like further digits.
        while places > PLACES_MAX.into() {
            (digits, places) = ((digits / 10) | i128::from(digits % 10 != 0), places - 1);
            places = if digits <= 1 { places.min(PLACES_MAX.into()) } else { places };
        }
        match u8::try_from(places) {
            _ if mantissa.len() == usize::from(has_point) => None,
            Ok(places @ ..=PLACES_MAX) => Some(Self { digits, places }),
            _ => Some(Self::of(digits.checked_mul(10i128.checked_pow((-places).try_into().ok()?)?)?, 0)),
        }
    }

    /// The shortest number that gives this float. So 2.675 is a half, although the float is a little less.
    pub fn from_real(real: impl ryu::Float) -> Option<Self> {
        Self::parse(ryu::Buffer::new().format(real).as_bytes())
    }

    /// It times 10 to the power of `places`, rounded with halves to even, unless that is negative or too large.
    pub fn scaled(self, places: u8) -> Option<u64> {
        let digits = u128::try_from(self.digits).ok()?;
        let unit = 10u128.checked_pow(self.places.abs_diff(places).into())?;
        if self.places <= places {
            return digits.checked_mul(unit)?.try_into().ok();
        }
        let below = digits / unit;
        let step = match (2 * (digits - below * unit)).cmp(&unit) {
            Ordering::Less => 0,
            Ordering::Equal => below % 2,
            Ordering::Greater => 1,
        };
        (below + step).try_into().ok()
    }

    /// It, if it is a whole number that fits.
    pub fn whole(self) -> Option<u64> {
        let (digits, places) = self.shortest();
        digits.try_into().ok().filter(|_| places == 0)
    }

    /// A double that is near it.
    pub fn to_f64(self) -> f64 {
        self.digits as f64 / 10i128.pow(self.places.into()) as f64
    }

    /// How many places it takes to write it exactly.
    pub fn places_needed(self) -> u8 {
        self.shortest().1
    }

    fn shortest(self) -> (i128, u8) {
        let Self { mut digits, mut places } = self;
        while places > 0 && digits % 10 == 0 {
            (digits, places) = (digits / 10, places - 1);
        }
        (digits, places)
    }
}

impl PartialEq for Decimal {
    fn eq(&self, other: &Self) -> bool {
        self.shortest() == other.shortest()
    }
}

impl Eq for Decimal {}

impl PartialEq<u64> for Decimal {
    fn eq(&self, other: &u64) -> bool {
        self.whole() == Some(*other)
    }
}

impl From<u64> for Decimal {
    fn from(whole: u64) -> Self {
        Self::of(whole, 0)
    }
}

/// As a number of JSON. One with places keeps 15 digits.
impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self.whole() {
            Some(whole) if self.places == 0 => out.serialize_u64(whole),
            _ => out.serialize_f64(self.to_f64()),
        }
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Number {
            Whole(u64),
            Real(f64),
        }
        match Number::deserialize(json)? {
            Number::Whole(whole) => Ok(whole.into()),
            Number::Real(real) => Self::from_real(real).ok_or_else(|| serde::de::Error::custom("it is out of range")),
        }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = usize::from(self.places);
        // A load writes millions of these.
        if let (Ok(digits), 1..=18, None) = (u64::try_from(self.digits), places, f.width()) {
            let unit = 10u64.pow(self.places.into());
            return write!(f, "{}.{:0places$}", digits / unit, digits % unit);
        }
        let mut text = format!("{:01$}", self.digits.unsigned_abs(), places + 1);
        if places > 0 {
            text.insert(text.len() - places, '.');
        }
        f.pad_integral(self.digits >= 0, "", &text)
    }
}

impl fmt::Debug for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn scaled(text: &str, places: u8) -> Option<u64> {
        Decimal::parse(text.as_bytes())?.scaled(places)
    }

    #[test]
    fn a_half_goes_to_the_even_neighbour_and_any_later_digit_ends_the_tie() {
        let long = format!("0.125{}1", "0".repeat(60));
        for (text, cents) in [("0.125", 12), ("0.135", 14), (&long, 13), ("0.005", 0), (".5", 50), ("125E-3", 12)] {
            assert_eq!(scaled(text, 2), Some(cents), "{text}");
        }
        assert_eq!(Decimal::from_real(2.675).unwrap().scaled(2), Some(268));
    }

    #[test]
    fn a_number_with_any_number_of_places_is_rounded() {
        let long = format!("0.{}7", "0".repeat(90));
        for text in ["4.930380657631324e-32", "1e-39", "5e-324", "0e-400", "1e-30000", &long] {
            assert_eq!(scaled(text, 6), Some(0), "{text}");
        }
        assert_eq!(Decimal::from_real(f64::EPSILON.powi(2)).unwrap().scaled(0), Some(0));
        assert_ne!(Decimal::parse(b"1e-60"), Decimal::parse(b"0"));
    }

    #[test]
    fn text_that_is_no_plain_number_or_too_large_is_refused() {
        for text in ["", ".", "e3", "1e", "-1", "+1", "1.2.3", "1,5", " 1", "inf", "NaN", "1e18", "1e999", "1e99999"] {
            assert_eq!(scaled(text, 2), None, "{text}");
        }
    }

    proptest! {
        #[test]
        fn what_is_written_is_read_back(number: u64, places in 0..=6u8) {
            prop_assert_eq!(scaled(&Decimal::of(number, places).to_string(), places), Some(number));
        }
    }
}
