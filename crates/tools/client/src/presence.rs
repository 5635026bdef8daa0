//! Whether a graph has certain edges, for writers whose updates depend on that.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};

use crate::{At, Client, Decimal, Error, Graph, Id, NamedUpdate, Vertex};

const LOOKUPS_AT_ONCE: usize = 8;
const LISTED_MAX: usize = 10_000;

/// What a result says of an edge.
#[derive(Clone, Copy, Debug)]
pub enum Presence {
    /// It is there, with this weight.
    Present(Decimal),
    /// It is not.
    Absent,
    /// Its `src` has more edges than can be listed.
    Unknown,
}

impl Client {
    /// Waits until a result shows all that `graph` has saved by now. It says no if the graph is dropped first.
    #[doc(hidden)]
    pub async fn shows_all_saved(&self, graph: Graph) -> Result<bool, Error> {
        let mut first = None;
        while let Some(state) = self.graph_state(graph).await? {
            let (id, saved) = *first.get_or_insert((state.id, state.saved_updates));
            if state.id != id || state.saved_updates >= saved + state.unpublished_updates {
                return Ok(state.id == id);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(false)
    }

    /// What the newest result of `graph` says of the edge of each update. It takes a request for each `src`.
    #[doc(hidden)]
    pub async fn presences(
        &self,
        graph: Graph,
        is_matching: bool,
        updates: &[NamedUpdate],
    ) -> Result<Vec<Presence>, Error> {
        let (client, mut asked) = (&self.with_ids().on(graph), BTreeMap::<Id, Vec<_>>::new());
        for (at, [src, dst]) in updates.iter().map(NamedUpdate::ends).enumerate() {
            asked.entry(src).or_default().push((at, dst));
        }
        let look_up = |(src, ends): (Id, Vec<(usize, Id)>)| async move {
            let vertex = if is_matching { Vertex::Left(src) } else { Vertex::Src(src) };
            let listed = client.edges(vertex, LISTED_MAX, At::Latest).await?;
            let otherwise =
                if listed.degree > listed.edges.len() as u64 { Presence::Unknown } else { Presence::Absent };
            let found = BTreeMap::from_iter(listed.edges.into_iter().map(|it| (it.dst, Presence::Present(it.weight))));
            let presence = move |(at, dst)| (at, found.get(&dst).copied().unwrap_or(otherwise));
            Ok::<_, Error>(Vec::from_iter(ends.into_iter().map(presence)))
        };
        let mut all = stream::iter(asked).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE).try_concat().await?;
        all.sort_unstable_by_key(|&(at, _)| at);
        Ok(all.into_iter().map(|(_, presence)| presence).collect())
    }
}
