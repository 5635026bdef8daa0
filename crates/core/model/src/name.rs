//! Text ids, or *names*: which texts are allowed, the numbers that stand for them, and how they travel and are written.
//!
//! In a graph with text ids every update still has numbers for its ends. It is preceded by [`Naming`]s, which say what
//! texts those numbers stand for. They are packed as updates, so the log, the relays and the exports need not know of them.

use std::borrow::Cow;

use crate::{Op, Update, mix};

/// The longest name.
pub const NAME_BYTES_MAX: usize = 128;
/// All [ids](candidate_id) that one name can have agree in these bits. A graph with text ids places its edges by them alone.
pub const PLACING_BITS: u64 = u32::MAX as u64;

/// So much of a text lies in one update: in three bytes of its weight, in `dst` and in `owner`.
const PIECE_BYTES: usize = 3 + 8 + 8;
/// The weight's last byte has these, the purpose in two bits, and no more.
const IS_RIGHT: u8 = 0x04;
const IS_FIRST: u8 = 0x08;
const IS_LAST: u8 = 0x10;
/// The piece is a whole UUID in its usual spelling, and `dst` and `owner` are its 16 bytes. That nearly halves their log.
const IS_UUID: u8 = 0x20;
/// It only helps to pack the update that follows.
const IS_DST: u8 = 0x40;
const UUID_TEXT_BYTES: usize = 36;
/// Where each group of a UUID's digits begins among them, and how many it has. Hyphens part them.
const UUID_GROUPS: [(usize, usize); 5] = [(0, 8), (8, 4), (12, 4), (16, 4), (20, 12)];

/// Whether the piece with this `weight` is of a name that the next update probably has as its `dst`.
#[inline]
pub(crate) fn is_of_dst(weight: u32) -> bool {
    weight.to_le_bytes()[3] & (IS_RIGHT | IS_DST) != 0
}

/// The bytes that `text` spells, if [`uuid_text`] makes just that of them.
#[inline]
fn uuid_bytes(text: &[u8]) -> Option<[u8; 16]> {
    let (text, mut digits) = (<&[u8; UUID_TEXT_BYTES]>::try_from(text).ok()?, [0; 32]);
    for (hyphens, (at, len)) in UUID_GROUPS.into_iter().enumerate() {
        digits[at..at + len].copy_from_slice(&text[at + hyphens..][..len]);
    }
    let values = digits.map(|digit| ((digit & 15) + 9 * (digit >> 6)) & 15);
    let bytes = std::array::from_fn(|at| values[2 * at] << 4 | values[2 * at + 1]);
    (uuid_text(&bytes) == *text).then_some(bytes)
}

#[inline]
fn uuid_text(bytes: &[u8; 16]) -> [u8; UUID_TEXT_BYTES] {
    let (mut values, mut text) = ([0; 32], [b'-'; UUID_TEXT_BYTES]);
    for (at, byte) in bytes.iter().enumerate() {
        (values[2 * at], values[2 * at + 1]) = (byte >> 4, byte & 15);
    }
    let digits = values.map(|value| value.wrapping_add(if value < 10 { b'0' } else { b'a' - 10 }));
    for (hyphens, (at, len)) in UUID_GROUPS.into_iter().enumerate() {
        text[at + hyphens..][..len].copy_from_slice(&digits[at..at + len]);
    }
    text
}

/// `text`, if it may be a name.
#[inline]
pub fn checked_name(text: &[u8]) -> Result<&str, &'static str> {
    const FAULT: &str = "an id of this graph is 1 to 128 bytes of UTF-8, without control characters";
    let name = str::from_utf8(text).ok().filter(|_| (1..=NAME_BYTES_MAX).contains(&text.len())).ok_or(FAULT)?;
    let is_plain = text.iter().fold(true, |is_plain, byte| is_plain & (b' '..=b'~').contains(byte));
    if is_plain || !name.chars().any(char::is_control) { Ok(name) } else { Err(FAULT) }
}

/// The 64-bit FNV-1a of a name, which stands for it in digests.
#[inline]
pub fn fnv(text: &[u8]) -> u64 {
    text.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3))
}

/// The id that a name gets if those of all earlier attempts belong to other names. That of attempt 0 is its [`fnv`].
pub fn candidate_id(text: &[u8], attempt: u32) -> u64 {
    let other_bits = || text.iter().fold(attempt.into(), |hash: u64, &byte| mix(hash) ^ u64::from(byte));
    if attempt == 0 { fnv(text) } else { (fnv(text) & PLACING_BITS) | (mix(other_bits()) & !PLACING_BITS) }
}

/// Why a name is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// For updates that do nothing to an unknown vertex. It takes no room.
    Mention,
    /// For updates that may make the vertex.
    Admit,
    /// To move a vertex to other cells, with the id that it has.
    Import,
}

/// Says that `id` stands for `text` in the updates that follow, until it is named again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Naming<'a> {
    /// Whether it is a right vertex of a bipartite graph.
    pub is_right: bool,
    /// What it is for.
    pub purpose: Purpose,
    /// One of the text's [candidates](candidate_id).
    pub id: u64,
    /// The name.
    pub text: &'a [u8],
}

impl Naming<'_> {
    /// Its [updates](Self::updates), for an edge that comes next. It `is_dst` of that, or else its `src`.
    #[inline]
    pub fn updates_as_end(self, is_dst: bool) -> impl Iterator<Item = Update> {
        let hint = u32::from(IS_DST * u8::from(is_dst)) << 24;
        self.updates().map(move |update| Update { weight: update.weight | hint, ..update })
    }

    /// The updates that carry it. They must stay together.
    #[inline]
    pub fn updates(self) -> impl Iterator<Item = Update> {
        let uuid = uuid_bytes(self.text);
        let last = if uuid.is_some() { 0 } else { (self.text.len() - 1) / PIECE_BYTES };
        self.text.chunks(PIECE_BYTES).take(last + 1).enumerate().map(move |(number, piece)| {
            let mut bytes = [0; PIECE_BYTES];
            match &uuid {
                Some(uuid) => bytes[3..].copy_from_slice(uuid),
                None => bytes[..piece.len()].copy_from_slice(piece),
            }
            let flags = [
                (self.is_right, IS_RIGHT),
                (number == 0, IS_FIRST),
                (number == last, IS_LAST),
                (uuid.is_some(), IS_UUID),
            ];
            let flags = flags.iter().fold(self.purpose as u8, |all, &(is_set, flag)| all | (flag * u8::from(is_set)));
            let word = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("a piece has two words"));
            let weight = u32::from_le_bytes([bytes[0], bytes[1], bytes[2], flags]);
            Update { dst: word(3), weight, owner: word(11), ..Update::on_vertex(Op::Name, self.id) }
        })
    }
}

/// What one of the updates of a [`Naming`] says by itself.
#[derive(Clone, Copy, Debug)]
pub struct NamePiece {
    bytes: [u8; PIECE_BYTES],
    flags: u8,
}

impl NamePiece {
    /// That of `update`, if it is part of a naming.
    #[inline]
    pub fn of(update: &Update) -> Option<Self> {
        (update.op == Op::Name).then(|| {
            let ([a, b, c, flags], mut bytes) = (update.weight.to_le_bytes(), [0; PIECE_BYTES]);
            bytes[..3].copy_from_slice(&[a, b, c]);
            bytes[3..11].copy_from_slice(&update.dst.to_le_bytes());
            bytes[11..].copy_from_slice(&update.owner.to_le_bytes());
            Self { bytes, flags }
        })
    }

    /// As [`Naming::is_right`].
    #[inline]
    pub fn is_right(&self) -> bool {
        self.flags & IS_RIGHT != 0
    }

    /// Whether the name begins with it.
    #[inline]
    pub fn is_first(&self) -> bool {
        self.flags & IS_FIRST != 0
    }

    /// As [`Naming::purpose`].
    #[inline]
    pub fn purpose(&self) -> Purpose {
        [Purpose::Mention, Purpose::Admit, Purpose::Import, Purpose::Mention][usize::from(self.flags & 3)]
    }

    /// How much of the text it has. No name has a zero byte.
    #[inline]
    pub fn len_bytes(&self) -> usize {
        if self.flags & IS_UUID != 0 {
            return UUID_TEXT_BYTES;
        }
        let word = |at: usize| u64::from_le_bytes(*self.bytes[at..].first_chunk().expect("a piece has two words"));
        let end = |at: usize| at + 8 - word(at).leading_zeros() as usize / 8;
        [11, 3].into_iter().find(|&at| word(at) != 0).map_or(end(0), end)
    }
}

/// Puts [`Naming`]s together again.
#[derive(Clone, Debug)]
pub struct NameReader {
    text: [u8; NAME_BYTES_MAX + UUID_TEXT_BYTES],
    len: usize,
}

impl Default for NameReader {
    fn default() -> Self {
        Self { text: [0; _], len: 0 }
    }
}

impl NameReader {
    /// The naming that `update` completes, if it does.
    #[inline]
    pub fn take(&mut self, update: &Update) -> Option<Naming<'_>> {
        let piece = NamePiece::of(update)?;
        let start = if piece.is_first() { 0 } else { self.len };
        match piece.bytes.last_chunk().filter(|_| piece.flags & IS_UUID != 0) {
            Some(uuid) => self.text[start..start + UUID_TEXT_BYTES].copy_from_slice(&uuid_text(uuid)),
            None => self.text[start..start + PIECE_BYTES].copy_from_slice(&piece.bytes),
        }
        self.len = (start + piece.len_bytes()).min(NAME_BYTES_MAX);
        (piece.flags & IS_LAST != 0 && self.len > 0).then(|| Naming {
            is_right: piece.is_right(),
            purpose: piece.purpose(),
            id: update.src,
            text: &self.text[..self.len],
        })
    }
}

/// Adds `name` to a line of CSV, in quotes if RFC 4180 asks for them.
#[inline]
pub fn push_csv_field(line: &mut Vec<u8>, name: &str) {
    if name.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\r' | b'\n')) {
        line.extend([b"\"", name.replace('"', "\"\"").as_bytes(), b"\""].into_iter().flatten());
    } else {
        line.extend_from_slice(name.as_bytes());
    }
}

/// The field that a `line` of CSV starts with, and the rest of the line from the comma on.
#[inline]
pub fn leading_csv_field(line: &[u8]) -> Result<(Cow<'_, [u8]>, &[u8]), &'static str> {
    const FAULT: &str = "a field with a quote is in quotes as a whole, and has each of its own twice";
    let Some(mut rest) = line.strip_prefix(b"\"") else {
        let (field, rest) = line.split_at(memchr::memchr2(b',', b'"', line).unwrap_or(line.len()));
        return if rest.starts_with(b"\"") { Err(FAULT) } else { Ok((field.into(), rest)) };
    };
    let mut field = Vec::new();
    loop {
        let (text, after) = rest.split_at(memchr::memchr(b'"', rest).ok_or(FAULT)?);
        field.extend_from_slice(text);
        match &after[1..] {
            [b'"', more @ ..] => rest = more,
            end @ ([] | [b',', ..]) => return Ok((field.into(), end)),
            _ => return Err(FAULT),
        }
        field.push(b'"');
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Lane, RecordsBuilder};

    #[test]
    fn fnv_gives_the_published_values() {
        assert_eq!([fnv(b"a"), fnv(b"foobar")], [0xaf63_dc4c_8601_ec8c, 0x8594_4171_f739_67e8]);
    }

    #[test]
    fn a_name_is_short_utf8_without_control_characters() {
        for good in ["7", " a, \"b\" ", "Zürich", &"é".repeat(64)] {
            assert_eq!(checked_name(good.as_bytes()), Ok(good));
        }
        for bad in [b"", &[b'x'; 129][..], b"a\tb", b"\x7f", b"\0", "\u{85}".as_bytes(), b"\xc3"] {
            assert!(checked_name(bad).is_err(), "{bad:?}");
        }
    }

    #[test]
    fn a_stray_quote_is_refused() {
        assert!([r#"a"b"#, r#""a"b"#, r#""a"#, r#""a"""#].iter().all(|it| leading_csv_field(it.as_bytes()).is_err()));
    }

    const UUID_OR_NEARLY: &str = "[0-9a-f]{7}[0-9a-gA-F:`/][-_]([0-9a-f]{4}-){3}[0-9a-f]{12}";

    #[test]
    fn an_edge_to_another_uuid_takes_35_bytes() {
        let (text, mut records) = (b"01234567-89ab-cdef-0123-456789abcdef", RecordsBuilder::default());
        let naming = Naming { is_right: true, purpose: Purpose::Admit, id: 7, text };
        naming.updates().chain([Update::insert(0, 7)]).for_each(|update| records.push(Lane(0), update));
        assert_eq!(records.len_bytes(), 35);
    }

    proptest! {
        #[test]
        fn a_name_comes_through_records_and_through_csv(name in prop_oneof!["[ -~]{1,128}|[ -~]{1,12}|[é,\"]{1,64}", UUID_OR_NEARLY], is_right: bool, id: Option<u64>) {
            let id = id.unwrap_or(fnv(name.as_bytes()));
            let naming = Naming { is_right, purpose: Purpose::Admit, id, text: name.as_bytes() };
            let (mut records, mut reader) = (RecordsBuilder::default(), NameReader::default());
            naming.updates().for_each(|update| records.push(Lane(0), update));
            let updates = Vec::from_iter(records.finish().updates());
            for (number, update) in (1..).zip(&updates) {
                prop_assert_eq!(reader.take(update), (number == updates.len()).then_some(naming));
            }
            let mut line = Vec::new();
            push_csv_field(&mut line, &name);
            line.extend(b",5");
            prop_assert_eq!(leading_csv_field(&line), Ok((name.as_bytes().into(), &b",5"[..])));
        }
    }
}
