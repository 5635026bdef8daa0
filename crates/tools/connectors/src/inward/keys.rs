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
use roundhouse_model::Shape;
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

/// The habits by which a producer may write one key in several ways. Each has a bit for each way, and one of those must explain all keys.
///
/// The first two are the width to which a number is padded with zeros. The others have two ways each.
const WIDTHS: [u64; 2] = [0x1f_ffff, 0x1f_ffff << 21];
const SIGN: u64 = 3 << 42;
const QUOTES: [u64; 3] = [3 << 44, 3 << 46, 3 << 48];
/// One for each kind of character that writers of JSON choose to escape or not. Kafka Connect's escapes only emoji and the like.
const ESCAPES: [u64; 5] = [3 << 50, 3 << 52, 3 << 54, 3 << 56, 3 << 58];
const CAPITAL_DIGITS: u64 = 3 << 60;
/// Which end comes first. With both ways, one key is of two edges.
const ORDER: u64 = 3 << 62;

/// The way of a habit that a key rules out, by having or lacking a trait.
fn other_way(habit: u64, has_trait: bool) -> u64 {
    1 << (habit.trailing_zeros() + u32::from(has_trait))
}

/// The ways of escaping that a piece of JSON rules out.
fn escaping(mut rest: &str) -> u64 {
    let mut ruled_out = 0;
    while let Some(first) = rest.chars().next() {
        let digits = rest.strip_prefix("\\u").and_then(|after| after.get(..4));
        let (code, length) = match (digits, rest.as_bytes()) {
            (Some(digits), _) => (u32::from_str_radix(digits, 16).unwrap_or(0), 6),
            (_, [b'\\', next @ ..0x80, ..]) => (u32::from(*next), 2),
            _ => (first.into(), first.len_utf8()),
        };
        let kind = match char::from_u32(code) {
            // Half of a surrogate pair is no character.
            None | Some('\u{10000}'..) => Some(0),
            Some('\u{2028}' | '\u{2029}') => None,
            Some('\u{a0}'..) => Some(1),
            Some('&' | '<' | '>') => Some(2),
            Some('/') => Some(3),
            Some('\'') => Some(4),
            _ => None,
        };
        ruled_out |= kind.map_or(0, |kind| other_way(ESCAPES[kind], first == '\\'));
        for letter in digits.unwrap_or_default().bytes().filter(u8::is_ascii_alphabetic) {
            ruled_out |= other_way(CAPITAL_DIGITS, letter.is_ascii_uppercase());
        }
        rest = &rest[length..];
    }
    ruled_out
}

/// One record's key.
pub struct Key<'a> {
    /// If it is a JSON object, the text before, between and after its values.
    layout: Vec<&'a [u8]>,
    /// Its text, without the names of JSON's fields. There is none if those names show that it is not made of the edge.
    pub values: Option<String>,
    /// The ways of quoting and escaping that it rules out.
    ruled_out: u64,
}

impl<'a> Key<'a> {
    /// One that is a JSON object, whose values are `written` so.
    pub fn json(written: impl Iterator<Item = &'a str>, layout: Vec<&'a [u8]>, values: Option<String>) -> Self {
        Self { layout, values, ruled_out: written.fold(0, |ruled_out, value| ruled_out | escaping(value)) }
    }

    /// One that is any other text. Its fields lose their quotes, as in CSV.
    pub fn plain(text: Option<&str>) -> Self {
        let (mut is_within, mut ruled_out, mut habits) = (false, 0, QUOTES.into_iter());
        let parts_fields = |c| {
            is_within ^= c == '"';
            c == ',' && !is_within
        };
        let unquote = |field: &str| {
            let inner = field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
            // Some writers quote a field for its spaces.
            if let Some(habit) = habits.next().filter(|_| !inner.unwrap_or(field).contains([',', '"', ' '])) {
                ruled_out |= other_way(habit, inner.is_some());
            }
            inner.map_or(field.into(), |inner| inner.replace("\"\"", "\""))
        };
        let values = text.map(|text| Vec::from_iter(text.split(parts_fields).map(unquote)).join(","));
        Self { layout: Vec::new(), values, ruled_out }
    }

    /// The ways of writing a key that this one rules out.
    fn spelling(&self, graph: &Graph, named: &NamedUpdate) -> u64 {
        let (mut ruled_out, ends) = (self.ruled_out, [named.update.src, named.update.dst]);
        let runs = self.readings(graph, named).into_iter().min_by_key(|runs| runs.len() > WIDTHS.len());
        for ((number, width), habit) in runs.into_iter().flatten().zip(WIDTHS) {
            let exactly = 1 << (habit.trailing_zeros() + width.min(habit.count_ones()) - 1);
            let is_padded = width > number.checked_ilog10().unwrap_or(0) + 1;
            ruled_out |= habit & !if is_padded { exactly } else { 2 * exactly - 1 };
            if ends.iter().any(|&end| end > 1 << 63 && spell(&[number], &[end])) && ends[0] != ends[1].wrapping_neg() {
                ruled_out |= other_way(SIGN, ends.contains(&number));
            }
        }
        ruled_out
    }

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

    /// Whether the numbers in it, apart from any in the graph's name, pass a `test`.
    fn has_numbers(&self, graph: &Graph, update: &NamedUpdate, test: impl Fn(&[u64]) -> bool) -> bool {
        self.readings(graph, update).iter().any(|runs| test(&Vec::from_iter(runs.iter().map(|run| run.0))))
    }

    /// Those numbers, each with the count of its digits. If the graph's name is one, it may be any that is written so, or none.
    fn readings(&self, graph: &Graph, update: &NamedUpdate) -> Vec<Vec<(u64, u32)>> {
        let (Some(values), name) = (self.by_number(update), graph.name()) else { return Vec::new() };
        let is_number = name.bytes().all(|byte| byte.is_ascii_digit());
        let values = values.replacen(name, " ", usize::from(!is_number));
        let runs = Vec::from_iter(values.split(|c: char| !c.is_ascii_digit()).filter(|run| !run.is_empty()));
        let without = |left_out: Option<usize>| {
            let kept = runs.iter().enumerate().filter(|&(place, _)| Some(place) != left_out);
            kept.map(|(_, run)| Some((run.parse().ok()?, run.len() as u32))).collect()
        };
        let places = (0..runs.len()).filter(|&place| runs[place] == name).map(Some);
        [None].into_iter().chain(places).filter_map(without).collect()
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
    pub fn identifies(&self, known: &mut Keying, graph: &Graph, named: &NamedUpdate, is_one_of_many: bool) -> bool {
        let update = named.update;
        let has = |ids: &[u64]| self.has_numbers(graph, named, |all| all.windows(ids.len()).any(|it| spell(it, ids)));
        let has_graph = !is_one_of_many || self.values.as_ref().is_some_and(|values| values.contains(graph.name()));
        has_graph
            && match update.op {
                Op::Insert | Op::Delete => {
                    let (is_forward, is_backward) = (has(&[update.src, update.dst]), has(&[update.dst, update.src]));
                    if is_forward != is_backward && graph.definition.shape() != Shape::Undirected {
                        known.2 |= other_way(ORDER, is_forward);
                    }
                    (is_forward || is_backward) && known.2 & ORDER != ORDER
                }
                Op::Capacity => self.has_numbers(graph, named, |numbers| spell(numbers, &[update.src])),
                _ => false,
            }
    }
}

/// An id from 2⁶³ up may be written as the negative number with its bits.
fn spell(numbers: &[u64], ids: &[u64]) -> bool {
    numbers.len() == ids.len()
        && numbers.iter().zip(ids).all(|(&number, &id)| number == id || number == id.wrapping_neg())
}

/// What a topic's keys have shown so far: a bit for each scheme that is ruled out, one for a key that moved, the first key's frame,
/// and the ways of writing a key that are ruled out.
///
/// It is saved with the offsets, or a restart would let through the record that was refused.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Keying(u8, Option<u16>, #[serde(default)] u64);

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

    /// Whether a key has had its edge's `dst` before its `src`.
    #[cfg(feature = "kafka")]
    pub fn has_had_dst_first(self) -> bool {
        self.2 & other_way(ORDER, false) != 0
    }

    /// Notes whether a record's key was last in another partition, and says whether any has been.
    #[cfg(feature = "kafka")]
    pub fn note_move(&mut self, has_moved: bool) -> bool {
        self.0 |= if has_moved { MOVED_KEY } else { 0 };
        self.0 & MOVED_KEY != 0
    }

    /// What both have shown.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0, self.1.or(other.1), self.2 | other.2)
    }

    /// The same with no frame, which the next key then sets.
    #[cfg(feature = "kafka")]
    pub fn without_frame(self) -> Self {
        Self(self.0, None, self.2)
    }

    /// What is known after one more update, unless it may be in another partition than one whose order with it matters.
    pub fn after(self, key: Option<&Key>, graph: &Graph, named: &NamedUpdate) -> Option<Self> {
        let (update, frame) = (named.update, key.map(|key| key.frame(graph, named)));
        let spells = |ids: &[u64]| key.is_some_and(|key| key.has_numbers(graph, named, |numbers| spell(numbers, ids)));
        // A capacity needs an order only with the other capacities of its vertex.
        if update.op == Op::Capacity && spells(&[update.src]) {
            return Some(self);
        }
        let spelling = self.2 | key.map_or(0, |key| key.spelling(graph, named));
        let is_spelt_alike = WIDTHS
            .iter()
            .chain(&QUOTES)
            .chain(&ESCAPES)
            .chain(&[SIGN, CAPITAL_DIGITS])
            .all(|habit| spelling & habit != *habit);
        let is_alike = is_spelt_alike && self.1.or(frame) == frame;
        let is = |ids: &[u64]| is_alike && spells(ids);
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
        Some(self.and(Self(ruled_out, frame, spelling))).filter(|known| known.0 & NO_SCHEME != NO_SCHEME)
    }
}
