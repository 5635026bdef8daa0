//! Updates as JSON. They are handed on one by one, so that no list of them is ever built.

use std::borrow::Cow;
use std::fmt;

use roundhouse_model::{Fields, Rules, Update, op_named};
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::parse::{BAD_NUMBER, Fault, decimal, written_weight};

pub(super) fn parse(rules: Rules, body: &[u8], sink: impl FnMut(Update)) -> Result<(), String> {
    let mut list = List { rules, sink, current: None };
    let body = super::json_bounds::shortened(body)?;
    let mut json = serde_json::Deserializer::from_slice(&body);
    json.deserialize_map(Document(&mut list)).and_then(|()| json.end()).map_err(|error| match list.current {
        // A JSON body is often one long line, so count its updates as well.
        Some(number) => format!("line {}, update {number}: {error}", error.line()),
        None => format!("line {}: {error}", error.line()),
    })
}

/// The object that holds `updates`. Fields whose names start with `_` are the client's own.
struct Document<'a, F>(&'a mut List<F>);

impl<'de, F: FnMut(Update)> Visitor<'de> for Document<'_, F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object with a list of `updates`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut is_seen = false;
        while let Some(key) = map.next_key::<Cow<str>>()? {
            if key.starts_with('_') {
                map.next_value::<IgnoredAny>()?;
            } else if key != "updates" {
                // If `"dry_run": true` were ignored, the request would really be applied.
                return Err(A::Error::unknown_field(&key, &["updates"]));
            } else if std::mem::replace(&mut is_seen, true) {
                return Err(A::Error::duplicate_field("updates"));
            } else {
                map.next_value_seed(&mut *self.0)?;
            }
        }
        if is_seen { Ok(()) } else { Err(A::Error::missing_field("updates")) }
    }
}

/// The list of updates.
struct List<F> {
    rules: Rules,
    sink: F,
    /// Which update is being read, from 1.
    current: Option<usize>,
}

impl<'de, F: FnMut(Update)> DeserializeSeed<'de> for &mut List<F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_seq(self)
    }
}

impl<'de, F: FnMut(Update)> Visitor<'de> for &mut List<F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a list of updates")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        for number in 1.. {
            self.current = Some(number);
            let Some(entry) = entries.next_element::<Entry>()? else { break };
            (self.sink)(entry.update(self.rules).map_err(A::Error::custom)?);
        }
        self.current = None;
        Ok(())
    }
}

/// Unknown fields are refused, or a misspelt `weight` would silently become 1.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry<'a> {
    #[serde(borrow)]
    op: Cow<'a, str>,
    src: Number,
    dst: Option<Number>,
    /// As it is written, since a double would have rounded it already.
    #[serde(borrow)]
    weight: Option<&'a RawValue>,
    capacity: Option<Number>,
    owner: Option<Number>,
}

impl Entry<'_> {
    fn update(self, rules: Rules) -> Result<Update, Fault> {
        let op = op_named(self.op.as_bytes())?;
        let written = self.weight.map(RawValue::get).map(|json| match json.starts_with('"') {
            true => written_weight(rules, serde_json::from_str::<String>(json).map_err(|_| BAD_NUMBER)?.as_bytes()),
            false => written_weight(rules, json.as_bytes()),
        });
        let weight = rules.weight(op, written.transpose()?)?;
        let [dst, capacity, owner] = [self.dst, self.capacity, self.owner].map(|field| field.map(|it| it.0));
        rules.shape.update_of(op, self.src.0, Fields { dst, weight, capacity, owner })
    }
}

/// A number, or a string of digits for the sake of languages whose numbers stop at 2^53.
pub(crate) struct Number(pub u64);

impl<'de> Deserialize<'de> for Number {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(NumberVisitor).map(Self)
    }
}

struct NumberVisitor;

impl Visitor<'_> for NumberVisitor {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a whole number from 0 to 18446744073709551615")
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<u64, E> {
        Ok(number)
    }

    fn visit_str<E: Error>(self, digits: &str) -> Result<u64, E> {
        decimal(digits.as_bytes()).ok_or_else(|| E::custom(BAD_NUMBER))
    }
}
