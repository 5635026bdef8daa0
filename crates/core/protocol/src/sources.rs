//! A source's position: how far a client has read something else, such as a Kafka topic, saved with the updates that it read.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, LayoutId, Position, Since};
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Receipt};

/// The longest position.
pub const SOURCE_POSITION_BYTES_MAX: usize = 4096;

/// Moves a source on. The request that carries it is applied only if the source still has the expected version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceStep {
    /// The source's name, which is its own within the graph.
    pub name: String,
    /// The [`SourceState::version`] that the client last saw; 0 if it saw no such source.
    pub version: u64,
    /// Text that only the client understands. Without any, the source is forgotten.
    pub position: Option<String>,
    /// A hash of the body, to tell a retry from another request with the same version and position.
    pub fingerprint: u64,
    /// Whether its client says that nobody will wait for the receipt's batch, which then needs no result unless there are updates.
    #[serde(with = "Since::<18>")]
    pub is_unawaited: bool,
}

/// What the log remembers of a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// What its latest request said.
    pub position: String,
    /// That request's receipt.
    pub receipt: Receipt,
}

impl SourceState {
    /// No two requests have the same, so a source that is forgotten and made again never returns to an old version.
    pub fn version(&self) -> u64 {
        self.receipt.position
    }
}

/// Asks the leader for one of a graph's sources, by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSource(pub LayoutId, pub String);
call!(38, GetSource => FromLeader<Option<SourceState>>);

/// Asks the leader for the names of a graph's sources.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSources(pub LayoutId);
call!(39, ListSources => FromLeader<Vec<String>>);

/// The positions of a graph's sources, by their names.
pub type Positions = BTreeMap<String, String>;

/// Asks the leader where a graph's sources stood at the end of a batch.
///
/// It knows that of the batch of the latest [`CloseForAll`](crate::CloseForAll), of the graph's latest checkpoint, and of any
/// since which none has moved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PositionsAt(pub LayoutId, pub Batch);
call!(73, PositionsAt => FromLeader<Option<Positions>>);

/// What a checkpoint says of the requests that are in it. Only a forced recovery reads that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// Where the graph's sources stood.
    pub positions: Positions,
    /// A hash of all the graph's requests so far, in their order.
    pub fingerprint: u32,
    /// The number of the [last forced recovery before it](crate::Era::recovery_before). Whoever writes the file fills that in.
    #[serde(with = "Since::<16>")]
    pub recovery: u16,
    /// The latest requests of the graph's last producers, as the cluster state encodes them.
    #[serde(with = "Since::<16>")]
    pub writers: Vec<u8>,
    /// The entry that closed its job. Every cell fills that in.
    #[serde(with = "Since::<17>")]
    pub position: Option<Position>,
}

/// Asks any log node for the positions that belong in a layout's checkpoint, and the rest of its [`Provenance`].
///
/// All that answer say the same. Each knows them from the entry that orders that checkpoint, until it is stable or needless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointPositions(pub LayoutId, pub Batch);
call!(74, CheckpointPositions => Option<Provenance>);
