//! Whether a record without a value deletes the edge that it seems to.
//!
//! Any text is a text id, so `offer:steel,Acme` reads as an edge, and `40,12` does with numbers too. Only records with a value show
//! what such keys stand for. So each of those is also read as if it had none, and the two edges are compared.

use anyhow::Result;
use rdkafka::Message;
use rdkafka::message::BorrowedMessage;
use serde::{Deserialize, Serialize};

use super::brokers::{BrokerFlags, watermarks};
use super::guard::place_of;
use crate::inward::records::{Decoder, Routed, is_json_key, unless_null};

/// So many records of its partition are read again before a delete, if none that was read has shown what the keys mean.
const LOOK_BACK: i64 = 10_000;

/// What the keys of one kind have shown.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Meaning {
    #[default]
    Unseen,
    /// Each that reads as an edge is its record's.
    Edge,
    Other,
}

/// That for plain keys, for those of JSON, and for those that CSV would trim or unquote. It is saved with the offsets.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Meanings([Meaning; 3]);

impl Meanings {
    pub fn is_unseen(&self) -> bool {
        *self == Self::default()
    }

    /// What both have shown.
    pub fn and(self, other: Self) -> Self {
        Self([0, 1, 2].map(|kind| self.0[kind].max(other.0[kind])))
    }

    fn of(&mut self, key: &[u8]) -> &mut Meaning {
        let is_altered = |field: &[u8]| field.trim_ascii() != field || field.contains(&b'"');
        let is_odd = || key.split(|&byte| byte == b',').any(is_altered);
        &mut self.0[if is_json_key(key) { 1 } else { 2 * usize::from(is_odd()) }]
    }

    /// One name with a space at its end says nothing against plain keys, but what those have shown goes for its key too.
    fn rule_out(&mut self, key: &[u8]) -> bool {
        *self.of(key) == Meaning::Other || (!is_json_key(key) && self.0[0] == Meaning::Other)
    }

    /// Learns from a record that has a value, with these `updates`.
    fn note(&mut self, decoder: &mut Decoder, key: &[u8], updates: &[Routed]) {
        let mut keyed = Vec::new();
        let mut on_edges = updates.iter().filter(|(_, named)| named.update.op.is_on_edge()).peekable();
        if on_edges.peek().is_none() || decoder.decode(Some(key), None, &mut keyed).is_err() {
            return;
        }
        let is_keyed = |(graph, named): &Routed| {
            let shape = decoder.graphs()[*graph].definition.shape();
            let edge = |[src, dst]: [_; 2]| shape.ordered(src, dst);
            matches!(&keyed[..], [(keyed_graph, keyed)] if keyed_graph == graph && edge(keyed.ends()) == edge(named.ends()))
        };
        let known = self.of(key);
        *known = (*known).max(if on_edges.any(is_keyed) { Meaning::Edge } else { Meaning::Other });
    }
}

/// Judges one session's records, in the order in which they are read.
pub struct KeyReader {
    pub meanings: Meanings,
    has_looked_back: bool,
}

impl KeyReader {
    pub fn new(meanings: Meanings) -> Self {
        Self { meanings, has_looked_back: false }
    }

    /// Says why `record` is bad, if it has no value and its `updates` may be of another edge than it means.
    ///
    /// Keys may have `had_dst_first` although they read as no edge, or only an earlier release has seen them.
    pub fn flaw(
        &mut self,
        brokers: &BrokerFlags,
        decoder: &mut Decoder,
        record: &BorrowedMessage,
        updates: &[Routed],
        had_dst_first: bool,
    ) -> Result<Option<String>> {
        let Some(key) = record.key().filter(|_| !updates.is_empty()) else { return Ok(None) };
        if unless_null(record.payload()).is_some() {
            self.meanings.note(decoder, key, updates);
            return Ok(None);
        }
        let reading = || {
            let [src, dst] = updates[0].1.ends();
            format!("its key `{:.80}` reads as the edge from `{src}` to `{dst}`", String::from_utf8_lossy(key))
        };
        let is_open = |meanings: &mut Meanings| *meanings.of(key) == Meaning::Unseen && !is_json_key(key);
        if is_open(&mut self.meanings) && !std::mem::replace(&mut self.has_looked_back, true) {
            self.look_back(brokers, decoder, record)?;
            if is_open(&mut self.meanings) {
                tracing::warn!("{} has no value, and {}. No earlier key confirms that", place_of(record), reading());
            }
        }
        if had_dst_first && self.meanings.is_unseen() && !is_json_key(key) {
            return Ok(Some(format!(
                "it has no value, and {}. But earlier keys had dst first. Use a new topic whose keys have src first. Only if \
                 all records without a value do, give --trust-keys",
                reading()
            )));
        }
        Ok(self.meanings.rule_out(key).then(|| {
            format!(
                "it has no value, and {}. But an earlier key, read so, was not its own record's edge. Key the records of a \
                 new topic as SRC,DST, with nothing around the ids, or give each delete a value",
                reading()
            )
        }))
    }

    /// Learns from the records before this one, which an earlier release may have read.
    fn look_back(&mut self, brokers: &BrokerFlags, decoder: &mut Decoder, record: &BorrowedMessage) -> Result<()> {
        let (partition, mut updates) = (record.partition() as usize, Vec::new());
        let (mut starts, mut ends) = (vec![0; partition + 1], vec![0; partition + 1]);
        let (low, _) = watermarks(&brokers.consumer(&[])?, &brokers.topic, partition + 1)?[partition];
        (starts[partition], ends[partition]) = (low.max(record.offset() - LOOK_BACK), record.offset());
        brokers.read_again(&starts, &ends, |earlier, _| {
            if let Some((key, value)) = earlier.key().zip(unless_null(earlier.payload()))
                && decoder.decode(Some(key), Some(value), &mut updates).is_ok()
            {
                self.meanings.note(decoder, key, &updates);
            }
            Ok(())
        })
    }
}
