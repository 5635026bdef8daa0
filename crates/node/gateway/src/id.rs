//! A vertex as clients know it: by a number, or in a graph with text ids by a text.

use std::borrow::Cow;
use std::fmt;

use roundhouse_model::{checked_name, push_csv_field};
use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::error::Error;
use crate::graphs::Graph;
use crate::write::{Fault, decimal};

const NOT_TEXT: Fault = "the ids of this graph are strings";

/// A number, or a string if the graph has text ids.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(untagged)]
pub(crate) enum Id {
    Number(u64),
    #[schema(value_type = String)]
    Text(Box<str>),
}

impl Id {
    /// The vertex of `graph` that an address calls so.
    pub fn parse(graph: &Graph, written: &str) -> Result<Self, Error> {
        match graph.has_text_ids() {
            true => checked_name(written.as_bytes()).map(|text| Self::Text(text.into())),
            false => decimal(written.as_bytes())
                .map(Self::Number)
                .ok_or("an id is a decimal number below 2^64, unless the graph has text ids"),
        }
        .map_err(Error::bad_request)
    }

    pub fn push_csv(&self, line: &mut Vec<u8>) {
        match self {
            Self::Number(number) => line.extend_from_slice(itoa::Buffer::new().format(*number).as_bytes()),
            Self::Text(text) => push_csv_field(line, text),
        }
    }

    /// Its name, which is empty if it is a number.
    pub fn text(&self) -> &str {
        if let Self::Text(text) = self { text } else { "" }
    }
}

/// An id in JSON, before it is known what the graph makes of it.
pub(crate) enum WrittenId<'a> {
    Number(u64),
    String(Cow<'a, str>),
}

impl WrittenId<'_> {
    #[inline]
    pub fn number(&self) -> Result<u64, Fault> {
        match self {
            Self::Number(number) => Ok(*number),
            Self::String(digits) => decimal(digits.as_bytes()).ok_or(crate::write::BAD_NUMBER),
        }
    }

    pub fn text(&self) -> Result<&[u8], Fault> {
        if let Self::String(text) = self { Ok(text.as_bytes()) } else { Err(NOT_TEXT) }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for WrittenId<'a> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(IdVisitor)
    }
}

struct IdVisitor;

impl<'de> Visitor<'de> for IdVisitor {
    type Value = WrittenId<'de>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a whole number from 0 to 18446744073709551615, or a string")
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        Ok(WrittenId::Number(number))
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(WrittenId::String(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(WrittenId::String(text.to_owned().into()))
    }
}
