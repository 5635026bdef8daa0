//! The formats of a body of updates, and the choice of their parser.

use roundhouse_model::{Rules, Update};
use roundhouse_rounds::Namer;

use super::{csv, json};
use crate::arrow;

/// How a body is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// `text/csv`: a line for each update, and no header.
    Csv,
    /// `application/json`: `{"updates": [{"op", "src", "dst", "weight", "capacity", "owner", "ttl_ms", "until_ms"}]}`.
    Json,
    /// `application/vnd.apache.arrow.stream`: columns named as those fields. Without `op`, every row is an insert.
    Arrow,
}

impl Format {
    /// The format that a `Content-Type` names.
    pub fn of_content_type(content_type: &str) -> Option<Self> {
        let essence = content_type.split(';').next()?.trim();
        let known = [("text/csv", Self::Csv), ("application/json", Self::Json), (arrow::MEDIA_TYPE, Self::Arrow)];
        known.into_iter().find(|(name, _)| essence.eq_ignore_ascii_case(name)).map(|(_, format)| format)
    }
}

/// Hands each update of `body` to `sink`, in order, and stops with a message that names the first bad line.
///
/// With text ids, the updates that name their ends are among them.
pub fn parse_updates(
    format: Format,
    rules: impl Into<Rules>,
    body: &[u8],
    mut sink: impl FnMut(Update),
) -> Result<(), String> {
    let (rules, mut is_empty) = (rules.into(), true);
    let sink = |update| {
        is_empty = false;
        sink(update);
    };
    let namer = rules.has_text_ids.then(|| Namer::new(rules.shape.has_sides(), body.len()));
    match format {
        Format::Csv => csv::parse(rules, body, namer, sink)?,
        Format::Json => json::parse(rules, body, namer, sink)?,
        Format::Arrow => arrow::parse(rules, body, namer, sink)?,
    }
    if is_empty { Err("the body has no updates".into()) } else { Ok(()) }
}
