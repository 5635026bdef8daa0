//! How far a restore has come with a graph.
//!
//! Its producer's name has a mark for the backup and the stage, and the cluster keeps that of each graph's last updates. So a second
//! run can tell the work of the first from a graph that is in use, and knows where to go on.

use anyhow::Result;
use roundhouse_client::{Client, GraphState, Producer};
use roundhouse_model::mix;
use roundhouse_protocol::RESTORE_PREFIX;

use crate::{Contents, Manifest};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It sends edges, capacities and claims.
    Filling,
    /// Those have given the right digest, which cannot be checked again once anything has run out.
    Deadlines,
}

impl Stage {
    /// That of a graph whose last updates came from a restore of `contents`.
    pub fn of(contents: &Contents, manifest: &Manifest, state: &GraphState) -> Option<Self> {
        [Self::Filling, Self::Deadlines].into_iter().find(|it| Some(it.mark(contents, manifest)) == state.restore_mark)
    }

    /// A new producer for the updates of this stage.
    pub fn producer(self, contents: &Contents, manifest: &Manifest, client: &Client) -> Result<Producer> {
        let name = format!("{RESTORE_PREFIX}{}.{}", self.mark(contents, manifest), client.producer().name());
        let producer = client.resume_producer(&name, 1)?.taking_over();
        // A copy must not take the room that its cluster keeps spare.
        Ok(if manifest.is_copy { producer } else { producer.restoring() })
    }

    fn mark(self, contents: &Contents, manifest: &Manifest) -> u32 {
        let bytes = contents.graph_digest.bytes().chain([self as u8]);
        bytes.fold(mix(manifest.batch.0), |mark, byte| mix(mark ^ u64::from(byte))) as u32
    }
}
