//! What a client calls vertices by: numbers, texts, or whichever the graph has.

use std::fmt::{self, Debug, Display};
use std::hash::Hash;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use roundhouse_model::{Op, Update, fnv, push_csv_field};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Body, Ids};

/// The type of a vertex's id: `u64`, `String` for a graph with text ids, or [`Id`] for either.
pub trait VertexId:
    Clone + Debug + Display + Ord + Hash + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// The one that a graph with such `ids` has written so.
    fn from_written(text: &str, ids: Ids) -> Option<Self>;

    /// What stands for it in digests.
    fn digest_id(&self) -> u64;

    /// It as a field of CSV.
    fn to_csv(&self) -> String {
        let mut field = Vec::new();
        push_csv_field(&mut field, &self.to_string());
        String::from_utf8(field).expect("it was text")
    }
}

impl VertexId for u64 {
    fn from_written(text: &str, ids: Ids) -> Option<Self> {
        text.parse().ok().filter(|_| ids.is_number())
    }

    fn digest_id(&self) -> u64 {
        *self
    }
}

impl VertexId for String {
    fn from_written(text: &str, ids: Ids) -> Option<Self> {
        (ids == Ids::Text).then(|| text.into())
    }

    fn digest_id(&self) -> u64 {
        fnv(self.as_bytes())
    }
}

/// A vertex of any graph. Answers have the graph's own kind. In a request, a graph of numbers also takes their digits as text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "each is what it says")]
pub enum Id {
    Number(u64),
    Text(String),
}

impl VertexId for Id {
    fn from_written(text: &str, ids: Ids) -> Option<Self> {
        if ids.is_number() { text.parse().ok().map(Self::Number) } else { Some(Self::Text(text.into())) }
    }

    fn to_csv(&self) -> String {
        match self {
            Self::Number(number) => itoa::Buffer::new().format(*number).into(),
            Self::Text(text) => text.to_csv(),
        }
    }

    fn digest_id(&self) -> u64 {
        match self {
            Self::Number(number) => *number,
            Self::Text(text) => text.digest_id(),
        }
    }
}

impl Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => Display::fmt(number, f),
            Self::Text(text) => Display::fmt(text, f),
        }
    }
}

impl From<&str> for Id {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

/// `id` as part of an address.
pub(crate) fn encoded(id: &impl VertexId) -> String {
    utf8_percent_encode(&id.to_string(), NON_ALPHANUMERIC).to_string()
}

/// `id` as the end of a path, and the start of a query. Dots there would be taken for steps, however they are encoded.
pub(crate) fn last_segment(id: &impl VertexId) -> String {
    match &*id.to_string() {
        dots @ ("." | "..") => format!("-?vertex={dots}&"),
        _ => encoded(id) + "?",
    }
}

/// An update whose ends may be texts.
///
/// ```
/// use roundhouse_client::{Body, NamedUpdate, Op, Update};
///
/// let updates = [NamedUpdate::weighted("steel", "Acme, Inc.", 950), NamedUpdate::on_vertex(Op::DeleteLeft, "grain")];
/// assert_eq!(Body::named(&updates).as_ref(), b"insert,steel,\"Acme, Inc.\",950\ndelete_left,grain\n");
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedUpdate {
    /// What it does. If it has names, its ends here are their FNV-1a, which two names may share.
    pub update: Update,
    /// Both in one piece, and where the second begins.
    names: Option<(Box<str>, usize)>,
}

impl From<Update> for NamedUpdate {
    fn from(update: Update) -> Self {
        Self { update, names: None }
    }
}

impl Display for NamedUpdate {
    /// As its line of CSV.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(String::from_utf8_lossy(Body::named(std::slice::from_ref(self)).as_ref()).trim_end_matches('\n'))
    }
}

impl NamedUpdate {
    /// `update` with these ends in place of its own. An operation on a vertex has no `dst`.
    pub fn new(update: Update, src: &str, dst: &str) -> Self {
        let (dst, dst_id) = if update.op.is_on_edge() { (dst, fnv(dst.as_bytes())) } else { ("", 0) };
        let update = Update { src: fnv(src.as_bytes()), dst: dst_id, ..update };
        Self { update, names: Some(([src, dst].concat().into(), src.len())) }
    }

    /// As [`Update::insert`].
    pub fn insert(src: &str, dst: &str) -> Self {
        Self::weighted(src, dst, 1)
    }

    /// As [`Update::weighted`].
    pub fn weighted(src: &str, dst: &str, weight: u32) -> Self {
        Self::new(Update::weighted(0, 0, weight), src, dst)
    }

    /// As [`Update::delete`].
    pub fn delete(src: &str, dst: &str) -> Self {
        Self::new(Update::delete(0, 0), src, dst)
    }

    /// As [`Update::on_vertex`].
    pub fn on_vertex(op: Op, vertex: &str) -> Self {
        Self::new(Update::on_vertex(op, 0), vertex, "")
    }

    /// As [`Update::capacity`].
    pub fn capacity(right: &str, capacity: u32) -> Self {
        Self::new(Update::capacity(0, capacity), right, "")
    }

    /// Those of `src` and `dst`, if it has any.
    pub fn names(&self) -> Option<[&str; 2]> {
        self.names.as_ref().map(|(both, at)| both.split_at(*at).into())
    }

    /// Its `src` and its `dst`.
    pub fn ends(&self) -> [Id; 2] {
        self.names().map_or([self.update.src, self.update.dst].map(Id::Number), |names| names.map(Id::from))
    }

    /// How many of a request's [`Body::UPDATES_MAX`] it counts for. Names are longer than numbers.
    pub fn size(&self) -> usize {
        let field_bytes = |name: &str| name.len() + name.bytes().filter(|&byte| byte == b'"').count() + 2;
        // The line of two numbers has 40 digits.
        let more_bytes = self.names().map_or(0, |[src, dst]| (field_bytes(src) + field_bytes(dst)).saturating_sub(40));
        1 + more_bytes.div_ceil(Body::LINE_BYTES_MAX)
    }

    /// The sizes of `updates` together.
    pub fn size_of<'a>(updates: impl IntoIterator<Item = &'a Self>) -> usize {
        updates.into_iter().map(Self::size).sum()
    }

    /// The most that [`NamedUpdate::size`] is, for names that a graph takes.
    pub const SIZE_MAX: usize = 8;
}
