//! Listing a ranking with text ids. The view has equal scores in the order of their numbers, and clients get them by name.
//!
//! Only some of the names are held at a time. So a long run of equal scores is named again for each part of it that is listed.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use futures::{Stream, stream};
use roundhouse_model::Batch;
use roundhouse_rounds::Side;
use tokio::sync::OwnedSemaphorePermit;

use super::betweenness::Listed;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::Patience;

/// How many are put in order at a time, which is enough for the usual thousand. They get their names the second number at a time.
const SORTED_AT_ONCE: usize = 1_024;
const NAMED_AT_ONCE: usize = 512;
const WRITTEN_AT_ONCE: usize = 64;

/// A vertex or an edge with its margin and its ids. A vertex has only the first.
#[derive(Clone)]
struct Entry<T>(T, Option<f64>, [Id; 2]);

impl<T: Listed> Entry<T> {
    fn order(&self, other: &Self) -> Ordering {
        other.0.parts().0.total_cmp(&self.0.parts().0).then_with(|| self.2.cmp(&other.2))
    }
}

/// The part of a ranking that is still to come.
pub(super) struct ByName<T> {
    result: (Arc<Gateway>, Arc<Graph>, Batch),
    /// With their margins, the best first.
    all: Vec<(T, Option<f64>)>,
    ranks: usize,
    listed: usize,
    /// The next ones, and the last of all that have been put in order.
    sorted: VecDeque<Entry<T>>,
    last: Option<Entry<T>>,
    _turn: OwnedSemaphorePermit,
}

impl<T: Listed> ByName<T> {
    /// The first so many `ranks` of `all`, which include those that tie with the last.
    pub fn new(
        result: (Arc<Gateway>, Arc<Graph>, Batch),
        all: Vec<(T, Option<f64>)>,
        ranks: usize,
        turn: OwnedSemaphorePermit,
    ) -> Self {
        Self { result, ranks: ranks.min(all.len()), all, listed: 0, sorted: VecDeque::new(), last: None, _turn: turn }
    }

    /// Its items in JSON, with commas between them.
    pub fn into_pieces(self) -> impl Stream<Item = Result<Vec<u8>, Error>> + Send {
        stream::try_unfold(self, |mut rest| async {
            if rest.sorted.is_empty() && rest.listed < rest.ranks {
                rest.sort_next().await?;
            }
            let mut text = Vec::new();
            for Entry(ranked, margin, ids) in rest.sorted.drain(..rest.sorted.len().min(WRITTEN_AT_ONCE)) {
                text.extend((rest.listed > 0).then_some(b','));
                serde_json::to_writer(&mut text, &ranked.shown(ids, margin)).expect("it is plain data");
                rest.listed += 1;
            }
            Ok((!text.is_empty()).then_some((text, rest)))
        })
    }

    async fn sort_next(&mut self) -> Result<(), Error> {
        let ((gateway, graph, batch), count) = (&self.result, SORTED_AT_ONCE.min(self.ranks - self.listed));
        let [highest, lowest] = [self.listed, self.listed + count - 1].map(|at| self.all[at].0.parts().0);
        let start = self.all.partition_point(|it| it.0.parts().0 > highest);
        let end = self.all.partition_point(|it| it.0.parts().0 >= lowest);
        let mut best = Vec::with_capacity((end - start).min(count + NAMED_AT_ONCE));
        for first in (start..end).step_by(NAMED_AT_ONCE) {
            let some = first..end.min(first + NAMED_AT_ONCE);
            let ends = self.all[some.clone()].iter().flat_map(|it| it.0.parts().1.into_iter().take(T::ENTRIES - 1));
            let numbers = Vec::from_iter(ends);
            let mut ids = gateway.names.at(graph, *batch, Patience::USUAL).ids(Side::Left, &numbers).await?.into_iter();
            for &(ranked, margin) in &self.all[some] {
                let mut ends =
                    [0, 1].map(|at| (at + 1 < T::ENTRIES).then(|| ids.next()).flatten().unwrap_or(Id::Number(0)));
                if T::ENTRIES > 2 && !graph.entry.definition.is_directed {
                    ends.sort_unstable();
                }
                let entry = Entry(ranked, margin, ends);
                best.extend(self.last.as_ref().is_none_or(|last| last.order(&entry).is_lt()).then_some(entry));
            }
            best.sort_by(Entry::order);
            best.truncate(count);
        }
        (self.last, self.sorted) = (best.last().cloned(), best.into());
        Ok(())
    }
}
