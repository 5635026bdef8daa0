//! What cells say to each other about copies and claims. The auction has its own messages too.

use crate::mail::Topic;
use crate::store::Usage;
use crate::word::packed;

/// To a vertex's home: this cell has a new copy, and needs its state.
pub const JOINS: Topic<u64> = Topic::new(2);
/// To a vertex's home: this cell has dropped its copy.
pub const LEAVES: Topic<u64> = Topic::new(3);
/// The rest of the answer to a join, for each fleet among them.
pub const USAGES: Topic<Usage> = Topic::new(5);
/// To the load's home.
pub const REFUSALS: Topic<Refusal> = Topic::new(16);

packed! {
    Claim {
        pair: ClaimedPair,
        /// Its places among the job's claims in its row, and in its column.
        ranks: [u16; 2],
    }
}

packed! {
    /// The job's member with this `number` holds its pair already, or will if the first claim on that edge is granted.
    Voucher { left: u64, number: u32, right: u64, basis: u8 }
}

packed! {
    Refusal { left: u64, right: u64, reason: u8 }
}

packed! {
    ClaimedPair { left: u64, right: u64, weight: u32, owner: u64 }
}
