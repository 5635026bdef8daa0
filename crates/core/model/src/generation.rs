//! The histories that a cluster has had.

use serde::{Deserialize, Serialize};

use crate::{Batch, NodeId};

/// Round, so that an operator can read the generation off a batch's number.
const BATCHES_PER_GENERATION: u64 = 1_000_000_000_000;

/// One unbroken history of the log. Every forced recovery begins the next.
///
/// What was lost may live on in clients' notes and workers' checkpoints, under the numbers of its batches. So no two
/// generations share a number that either may have used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Generation {
    /// How many recoveries have been forced.
    pub number: u16,
    /// The nodes that it begins without. If they return, they give up their logs of earlier generations.
    pub lost: Vec<NodeId>,
    /// A batch that its numbers must pass, although no disk may show that it was ever reached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub above: Option<Batch>,
}

impl Generation {
    /// Whether no recovery has ever been forced.
    pub fn is_first(&self) -> bool {
        self.number == 0
    }
}

impl Batch {
    /// Within a generation, only a restore leads to this number or beyond.
    pub const RESTORED_FROM: u64 = 100_000_000_000;

    /// The number of the generation that gave this batch its number.
    pub fn generation(self) -> u16 {
        (self.0 / BATCHES_PER_GENERATION) as u16
    }

    /// The number that this batch takes in another generation.
    pub fn in_generation(self, number: u16) -> Self {
        Self(u64::from(number) * BATCHES_PER_GENERATION + self.0 % BATCHES_PER_GENERATION)
    }
}
