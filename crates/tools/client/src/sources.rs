//! Sources: a position in another system, saved in one step with the updates that were read there.

use serde::Deserialize;

use crate::call::{Call, Repeat};
use crate::{Body, Client, Error, Graph, Receipt, VertexId};

/// Where a source has got to.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Source {
    /// What its next request must name.
    pub version: u64,
    /// What its latest request said.
    pub position: String,
}

impl<I: VertexId> Client<I> {
    /// Where the source `name` of a graph has got to, if there is one.
    pub async fn source(&self, graph: Graph, name: &str) -> Result<Option<Source>, Error> {
        match self.json(Call::get(format!("/v1/graphs/{}/sources/{}", graph.name(), escaped(name)))).await {
            Err(Error::Refused { code, .. }) if code == "no_source" => Ok(None),
            answer => answer.map(Some),
        }
    }

    /// Saves `body`, which may be empty, together with the source's new `position`, if the source is still at `version`
    /// (0 for a new one). Otherwise it is refused with 409. The receipt's position is the next version.
    ///
    /// It is safe to call again with the same arguments, however much later.
    pub async fn advance_source(
        &self,
        graph: Graph,
        name: &str,
        version: u64,
        position: &str,
        body: Body,
    ) -> Result<Receipt, Error> {
        self.json(step(graph, name, version, position, body)).await
    }

    /// The same for a caller that will not wait for the receipt's batch. If `body` is empty, that gets no result for its sake.
    pub async fn advance_source_unawaited(
        &self,
        graph: Graph,
        name: &str,
        version: u64,
        position: &str,
        body: Body,
    ) -> Result<Receipt, Error> {
        let headers = &[("roundhouse-unawaited", "true")];
        self.json(Call { headers, ..step(graph, name, version, position, body) }).await
    }
}

fn step(graph: Graph, name: &str, version: u64, position: &str, body: Body) -> Call {
    let (graph, name, position) = (graph.name(), escaped(name), escaped(position));
    let target =
        format!("/v1/graphs/{graph}/updates?source={name}&source_version={version}&source_position={position}");
    Call::post(target, body.0, Repeat::Safe)
}

/// Commas are left alone, so that a long list of offsets still fits a request's head.
fn escaped(text: &str) -> String {
    const ESCAPED: &percent_encoding::AsciiSet = &percent_encoding::NON_ALPHANUMERIC.remove(b',').remove(b'-');
    percent_encoding::utf8_percent_encode(text, ESCAPED).to_string()
}
