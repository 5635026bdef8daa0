//! Whether a topic's keys keep each edge's updates whole and in order.
//!
//! Kafka keeps order only within a partition, which the key chooses. If an offer is deleted under the key 1 and made again
//! under the key 3, the insert may be read first, and the edge is then lost. So with several partitions, the key must follow
//! from the edge. Compaction needs the converse: it keeps a key's last record, so the edge must follow from the key.
//!
//! No edge is remembered. Each record only rules out some of the ways in which a key can be made of an edge.

use std::borrow::Cow;
use std::cmp::Reverse;

use roundhouse_client::{Id, NamedUpdate, Op, Update, VertexId};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::graphs::Graph;

/// What the keys may be made of. Around those ids and the graph's name, they all have the same text.
#[derive(Clone, Copy)]
enum Scheme {
    Src,
    Dst,
    SrcDst,
    DstSrc,
    Graph,
    /// Anything, or nothing: the records are all inserts without weights, whose order does not matter.
    Any,
}

const SCHEMES: [Scheme; 6] = [Scheme::Src, Scheme::Dst, Scheme::SrcDst, Scheme::DstSrc, Scheme::Graph, Scheme::Any];

/// The bits of [`Keying`] for all the schemes.
const NO_SCHEME: u8 = (1 << SCHEMES.len()) - 1;
/// Its bit for a key that was seen in two partitions.
#[cfg(feature = "kafka")]
const MOVED_KEY: u8 = 1 << SCHEMES.len();

/// One record's key.
pub struct Key<'a> {
    /// If it is a JSON object, the text before, between and after its values.
    pub layout: Vec<&'a [u8]>,
    /// Its text, without the names of JSON's fields. There is none if those names show that it is not made of the edge.
    pub values: Option<String>,
}

impl Key<'_> {
    /// Its values, with the numbers of `update` in place of its names, where those stand as whole words.
    fn by_number(&self, update: &NamedUpdate) -> Option<Cow<'_, str>> {
        let (values, Some(names)) = (self.values.as_deref()?, update.names()) else {
            return self.values.as_deref().map(Cow::from);
        };
        let mut names = [(names[0], update.update.src), (names[1], update.update.dst)];
        names.sort_by_key(|(name, _)| Reverse(name.len()));
        let (mut numbered, mut rest) = (String::new(), values);
        while let Some(next) = rest.chars().next() {
            let is_word =
                |after: &&str| !numbered.ends_with(char::is_alphanumeric) && !after.starts_with(char::is_alphanumeric);
            let mut names = names.iter().filter(|(name, _)| !name.is_empty());
            let found = names.find_map(|(name, id)| Some((id.to_string(), rest.strip_prefix(name).filter(is_word)?)));
            let (text, after) = found.unwrap_or((next.into(), &rest[next.len_utf8()..]));
            (numbered, rest) = (numbered + &text, after);
        }
        Some(numbered.into())
    }

    /// The numbers in it, apart from any in the graph's name.
    fn numbers(&self, graph: &Graph, update: &NamedUpdate) -> Option<Vec<u64>> {
        let values = self.by_number(update)?.replacen(graph.name(), " ", 1);
        values.split(|c: char| !c.is_ascii_digit()).filter(|run| !run.is_empty()).map(|run| run.parse().ok()).collect()
    }

    /// A checksum of all but its numbers and the graph's name. A partitioner hashes the bytes, so their order counts too.
    /// It tells `insert:12:40` from `delete:12:40`, and `{"a":1,"b":2}` from `{"b":2,"a":1}`.
    fn frame(&self, graph: &Graph, update: &NamedUpdate) -> u16 {
        let (mut values, name) = (self.by_number(update).unwrap_or_default().into_owned(), graph.name());
        let is_within_word = |&start: &usize| {
            values[..start].ends_with(char::is_alphanumeric)
                || values[start + name.len()..].starts_with(char::is_alphanumeric)
        };
        if let Some(start) = values.match_indices(name).map(|(start, _)| start).min_by_key(is_within_word) {
            values.replace_range(start..start + name.len(), "0");
        }
        let mut text = values.into_bytes();
        text.iter_mut().filter(|byte| byte.is_ascii_digit() || **byte == b'-').for_each(|byte| *byte = b'0');
        text.dedup_by(|next, last| [*last, *next] == *b"00");
        let hash = self.layout.iter().fold(Sha256::new_with_prefix(text), Digest::chain_update).finalize();
        u16::from_le_bytes([hash[0], hash[1]])
    }

    /// Whether it names all that `update` sets, so that a later record with this key makes that needless.
    pub fn identifies(&self, graph: &Graph, named: &NamedUpdate, is_one_of_many: bool) -> bool {
        let (Some(numbers), update) = (self.numbers(graph, named), named.update) else { return false };
        let has = |ids: &[u64]| numbers.windows(ids.len()).any(|numbers| spell(numbers, ids));
        let has_graph = !is_one_of_many || self.values.as_ref().is_some_and(|values| values.contains(graph.name()));
        has_graph
            && match update.op {
                Op::Insert | Op::Delete => has(&[update.src, update.dst]) || has(&[update.dst, update.src]),
                Op::Capacity => spell(&numbers, &[update.src]),
                _ => false,
            }
    }
}

/// An id from 2⁶³ up may be written as the negative number with its bits.
fn spell(numbers: &[u64], ids: &[u64]) -> bool {
    numbers.len() == ids.len()
        && numbers.iter().zip(ids).all(|(&number, &id)| number == id || number == id.wrapping_neg())
}

/// What a topic's keys have shown so far: a bit for each scheme that is ruled out, one for a key that moved, and the first key's frame.
///
/// It is saved with the offsets, or a restart would let through the record that was refused.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Keying(u8, Option<u16>);

impl Keying {
    #[cfg(feature = "kafka")]
    pub fn is_unknown(&self) -> bool {
        *self == Self::default()
    }

    /// Whether the edges' records so far give the same graph in any order.
    #[cfg(feature = "kafka")]
    pub fn needs_no_order(self) -> bool {
        self.0 & (1 << Scheme::Any as u8) == 0
    }

    /// Notes whether a record's key was last in another partition, and says whether any has been.
    #[cfg(feature = "kafka")]
    pub fn note_move(&mut self, has_moved: bool) -> bool {
        self.0 |= if has_moved { MOVED_KEY } else { 0 };
        self.0 & MOVED_KEY != 0
    }

    /// What both have shown.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0, self.1.or(other.1))
    }

    /// What is known after one more update, unless it may be in another partition than one whose order with it matters.
    pub fn after(self, key: Option<&Key>, graph: &Graph, named: &NamedUpdate) -> Option<Self> {
        let (numbers, frame) = (key.and_then(|key| key.numbers(graph, named)), key.map(|key| key.frame(graph, named)));
        let update = named.update;
        // A capacity needs an order only with the other capacities of its vertex.
        if update.op == Op::Capacity && numbers.as_ref().is_some_and(|numbers| spell(numbers, &[update.src])) {
            return Some(self);
        }
        let is = |ids: &[u64]| self.1.or(frame) == frame && numbers.as_ref().is_some_and(|numbers| spell(numbers, ids));
        let (Update { op, .. }, [src, dst]) = (update, named.ends());
        let [src, dst] = <[Id; 2]>::from(graph.definition.shape().ordered(src, dst)).map(|id| id.digest_id());
        let is_on_edge = op.is_on_edge();
        let fits = |scheme| match scheme {
            Scheme::Src => (is_on_edge || op.is_on_left()) && is(&[src]),
            Scheme::Dst => is_on_edge && is(&[dst]) || op.is_on_right() && op != Op::Capacity && is(&[src]),
            Scheme::SrcDst => is_on_edge && is(&[src, dst]),
            Scheme::DstSrc => is_on_edge && is(&[dst, src]),
            Scheme::Graph => is(&[]),
            Scheme::Any => op == Op::Insert && !graph.is_weighted(),
        };
        let ruled_out = SCHEMES.into_iter().filter(|&scheme| !fits(scheme)).map(|scheme| 1 << scheme as u8).sum();
        Some(self.and(Self(ruled_out, frame))).filter(|known| known.0 & NO_SCHEME != NO_SCHEME)
    }
}
