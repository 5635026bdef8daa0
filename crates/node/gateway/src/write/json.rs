//! Updates as JSON. They are handed on one by one, so that no list of them is ever built.

use std::borrow::Cow;
use std::fmt;

use roundhouse_model::{Fields, Rules, Update, op_named};
use roundhouse_rounds::Namer;
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::parse::{BAD_NUMBER, Fault, STAND_INS, decimal, written_weight};
use crate::id::WrittenId;

pub(super) fn parse(rules: Rules, body: &[u8], namer: Option<Namer>, sink: impl FnMut(Update)) -> Result<(), String> {
    let mut list = List { rules, namer, sink, current: None };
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
    namer: Option<Namer>,
    sink: F,
    /// Which update is being read, from 1.
    current: Option<usize>,
}

impl<F: FnMut(Update)> List<F> {
    fn take(&mut self, entry: &Entry) -> Result<(), Fault> {
        let Entry { src, dst, .. } = entry;
        let Some(namer) = &mut self.namer else {
            let dst = dst.as_ref().map(WrittenId::number).transpose()?;
            return entry.update(self.rules, src.number()?, dst).map(&mut self.sink);
        };
        let update = entry.update(self.rules, STAND_INS[0], dst.as_ref().map(|_| STAND_INS[1]))?;
        namer.push(update, [src.text()?, dst.as_ref().map_or(Ok(&[][..]), WrittenId::text)?], &mut self.sink)
    }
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
            self.take(&entry).map_err(A::Error::custom)?;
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
    #[serde(borrow)]
    src: WrittenId<'a>,
    #[serde(borrow)]
    dst: Option<WrittenId<'a>>,
    /// As it is written, since a double would have rounded it already.
    #[serde(borrow)]
    weight: Option<&'a RawValue>,
    capacity: Option<Number>,
    owner: Option<Number>,
    ttl_ms: Option<Number>,
    until_ms: Option<Number>,
}

impl Entry<'_> {
    fn update(&self, rules: Rules, src: u64, dst: Option<u64>) -> Result<Update, Fault> {
        let op = op_named(self.op.as_bytes())?;
        let written = self.weight.map(RawValue::get).map(|json| match json.starts_with('"') {
            true => written_weight(rules, serde_json::from_str::<String>(json).map_err(|_| BAD_NUMBER)?.as_bytes()),
            false => written_weight(rules, json.as_bytes()),
        });
        let weight = rules.weight(op, written.transpose()?)?;
        let [capacity, owner] = [self.capacity, self.owner].map(|field| field.map(|it| it.0));
        let [ttl_ms, until_ms] = [self.ttl_ms, self.until_ms].map(|field| field.map(|it| it.0));
        rules.shape.update_of(op, src, Fields { dst, weight, capacity, owner, ttl_ms, until_ms })
    }
}

/// A number, or a string of digits for the sake of languages whose numbers stop at 2^53.
#[derive(Clone, Copy)]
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
