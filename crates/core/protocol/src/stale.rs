//! What a node that has started asks of any log node while the log has no leader, so that it can serve stale reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId};
use serde::{Deserialize, Serialize};

use crate::{Placement, Watch, Watched};

/// Asks for a committed placement that is later than this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStalePlacement(pub u64);
call!(88, GetStalePlacement => StaleAnswer);

/// The answer to [`GetStalePlacement`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StaleAnswer {
    /// The log has a leader, whose placement the heartbeats will bring.
    HasLeader,
    /// This node has no such placement.
    Nothing,
    /// It has.
    Found(StalePlacement),
}

/// A placement that was committed, and may be far from the newest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StalePlacement {
    /// The placement.
    #[serde(rename = "board")]
    pub placement: Arc<Placement>,
    /// The same with other nodes for the work of the log node that is being waited for, if that is just one.
    pub with_stand_ins: Option<Arc<Placement>>,
    /// What each measure had published by then.
    pub published: BTreeMap<LayoutId, Batch>,
}

/// Asks at once for what a [`Watch`] would bring, as far as the node knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchStale(pub Watch);
call!(89, WatchStale => Option<Watched>);
