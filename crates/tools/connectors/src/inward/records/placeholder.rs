//! The text that Debezium writes in place of a value which an update has not changed, and which Postgres stores out of line.

use base64::prelude::{BASE64_STANDARD, Engine};

use super::{Entry, Object, is_blank, unescaped};

/// Its spellings: as it is for a column of text, and in base64 or hexadecimal for one of bytes.
pub struct Placeholder([String; 3]);

impl Placeholder {
    pub fn new(text: &str) -> Self {
        Self([text.into(), BASE64_STANDARD.encode(text), text.bytes().map(|byte| format!("{byte:02x}")).collect()])
    }

    pub fn is(&self, name: &[u8]) -> bool {
        self.0.iter().any(|spelling| spelling.as_bytes() == name)
    }

    /// A spelling for each end, so that two placeholders are not taken for a self-loop.
    pub(super) fn for_end(&self, is_dst: bool) -> &[u8] {
        self.0[1 + usize::from(is_dst)].as_bytes()
    }

    /// Whether it is in a field of JSON.
    pub(super) fn fills(&self, entry: Entry) -> bool {
        entry.flatten().is_some_and(|text| self.is(&unescaped(text)))
    }

    /// A field of a row. If it stands there, and the `old` row has the value, that takes its place.
    pub(super) fn entry<'a>(&self, row: &Object<'a>, old: Option<&Object<'a>>, name: &str) -> Entry<'a> {
        let entry = row.entry(name);
        let old = old.filter(|old| self.fills(entry) && old.raw(name).is_some_and(|value| !is_blank(value)));
        old.map_or(entry, |old| old.entry(name))
    }
}
