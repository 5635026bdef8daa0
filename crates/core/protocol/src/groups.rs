//! What the log remembers of groups of claims, once the results that judged them have expired.

use roundhouse_model::Batch;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// The first bits of a member's tag stand for its producer, and so many last ones tell it from that producer's other members.
pub const MEMBER_TAG_BITS: u32 = 24;

/// Asks the leader which groups were surely granted, of the latest request of a producer. That was judged in a published batch.
///
/// Each is named by the tag of its first member. It needs format 17, as groups do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WereGranted(pub Batch, pub Vec<u64>);
call!(161, WereGranted => FromLeader<Vec<bool>>);
