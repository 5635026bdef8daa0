//! What the log remembers of groups of claims, once the results that judged them have expired.

use roundhouse_model::{Batch, mix};
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Producer};

/// The first bits of a member's tag stand for its producer, and so many last ones tell it from that producer's other members.
pub const MEMBER_TAG_BITS: u32 = 24;
/// A full table of producers has some fifty records in each bucket.
pub const PRODUCER_BUCKET_BITS: u32 = 11;

/// The bits that stand for a producer in the tags of its members. They are the same under every tenant, as a repeat must be.
///
/// They lead to the log's records of that name: its bucket is in the low [`PRODUCER_BUCKET_BITS`], and the end of its key in the others.
pub fn producer_tag(name: &str) -> u64 {
    let [bucket, key] = [1, 2].map(|start| producer_hash(start, Producer::split_name(name).0));
    tag_of_record(bucket % (1 << PRODUCER_BUCKET_BITS), key)
}

/// The [`producer_tag`] of the name that has this `bucket` and `key` in the log.
pub fn tag_of_record(bucket: u64, key: u64) -> u64 {
    key >> (MEMBER_TAG_BITS + PRODUCER_BUCKET_BITS) << PRODUCER_BUCKET_BITS | bucket
}

/// One of several hashes of a name, by which the log keeps its producers.
pub fn producer_hash(start: u64, text: &str) -> u64 {
    text.bytes().fold(mix(start), |state, byte| mix(state ^ u64::from(byte)))
}

/// Asks the leader which groups were surely granted, of the latest request of a producer. That was judged in a published batch.
///
/// Each is named by the tag of its first member. It needs format 17, as groups do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WereGranted(pub Batch, pub Vec<u64>);
call!(161, WereGranted => FromLeader<Vec<bool>>);
