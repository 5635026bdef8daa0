//! What a client has been shown, by which it notices a cluster that has gone back or been replaced.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use roundhouse_model::Batch;

use crate::{Error, Graph, Matching};

/// How many of a graph's results are remembered. A cluster keeps no more readable.
const RESULTS_MAX: usize = 4_096;
pub(crate) const BOOKMARK: &str = "roundhouse-bookmark";

#[derive(Default)]
pub(crate) struct Seen {
    /// Which founding of a cluster has answered.
    history: Option<HeaderValue>,
    /// The latest that an answer has had. It goes back with each request, and the cluster says if it has lost that.
    pub bookmark: Option<HeaderValue>,
    newest: BTreeMap<Graph, Batch>,
    /// The hashes of the newest results' fingerprints.
    results: BTreeMap<Graph, BTreeMap<Batch, u64>>,
    hasher: RandomState,
    /// What was noticed. It is kept, or a caller that tried again would get through once the cluster had caught up.
    contradiction: Option<String>,
}

/// What a request was about.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub graph: Graph,
    /// The oldest batch that may answer.
    pub floor: Batch,
    /// The batch that it asks for changes from.
    pub from: Option<Batch>,
}

impl Seen {
    pub fn newest(&self, graph: Graph) -> Batch {
        self.newest.get(&graph).copied().unwrap_or_default()
    }

    pub fn note(&mut self, graph: Graph, batch: Batch) {
        self.newest.insert(graph, batch.max(self.newest(graph)));
    }

    /// Notes an answer that is labelled `batch`, and fails if that or an earlier one has contradicted those before it.
    pub fn check(&mut self, asked: Asked, batch: Batch, headers: &HeaderMap) -> Result<(), Error> {
        if self.contradiction.is_none() {
            self.contradiction = self.compare(asked, batch, headers).err();
        }
        self.ensure_same()?;
        // A gateway gives no fingerprint for the batch at which a graph was created, which an earlier one may share.
        let was_seen = |from: &Batch| self.results.get(&asked.graph).is_some_and(|it| it.contains_key(from));
        match asked.from.filter(was_seen).filter(|_| !headers.contains_key("roundhouse-from-result")) {
            Some(from) => {
                let message = format!("batch {from} was read of a graph that has been dropped");
                Err(Error::Refused { status: 410, code: "gone".into(), message })
            }
            None => Ok(()),
        }
    }

    /// The same for the answer to a write. A receipt's batch is not noted, as it may not be published yet.
    pub fn check_write(&mut self, asked: Asked, batch: Batch, headers: &HeaderMap) -> Result<(), Error> {
        if headers.contains_key("roundhouse-result") {
            return self.check(asked, batch, headers);
        }
        if self.contradiction.is_none() {
            self.contradiction = self.compare_place(asked, batch, headers).err();
        }
        self.ensure_same()
    }

    /// Keeps it if it is the latest.
    pub fn note_bookmark(&mut self, bookmark: &[u8]) {
        if bookmark > self.bookmark.as_ref().map_or(&[][..], HeaderValue::as_bytes) {
            self.bookmark = HeaderValue::from_bytes(bookmark).ok();
        }
    }

    /// Notes that the cluster has refused the bookmark.
    pub fn contradict(&mut self, why: &str) -> Error {
        Error::HistoryChanged(self.contradiction.get_or_insert_with(|| why.into()).clone())
    }

    /// Fails if any answer has contradicted those before it.
    pub fn ensure_same(&self) -> Result<(), Error> {
        self.contradiction.clone().map_or(Ok(()), |what| Err(Error::HistoryChanged(what)))
    }

    /// The same for a batch of a subscription. A new graph may be empty at its namesake's last batch.
    pub fn check_event(&mut self, graph: Graph, summary: &Matching) -> Result<(), Error> {
        let Matching { batch, edges, graph_digest, matching_digest, claimed, .. } = *summary;
        let fingerprint = HeaderValue::try_from(format!("{graph_digest:016x},{matching_digest:016x},{claimed}"));
        let header =
            fingerprint.ok().filter(|_| edges > 0).map(|it| (HeaderName::from_static("roundhouse-result"), it));
        self.check(Asked { graph, floor: Batch(0), from: None }, batch, &HeaderMap::from_iter(header))
    }

    fn compare_place(
        &mut self,
        Asked { graph, floor, .. }: Asked,
        batch: Batch,
        headers: &HeaderMap,
    ) -> Result<(), String> {
        if headers.get("roundhouse-history").is_some_and(|it| it != self.history.get_or_insert_with(|| it.clone())) {
            return Err("another cluster answers at these addresses".into());
        }
        if batch < floor {
            return Err(format!("{graph} has gone back from batch {floor} to {batch}"));
        }
        headers.get(BOOKMARK).into_iter().for_each(|bookmark| self.note_bookmark(bookmark.as_bytes()));
        Ok(())
    }

    fn compare(&mut self, asked: Asked, batch: Batch, headers: &HeaderMap) -> Result<(), String> {
        self.compare_place(asked, batch, headers)?;
        let Asked { graph, from, .. } = asked;
        let results = self.results.entry(graph).or_default();
        for (batch, name) in [(from, "roundhouse-from-result"), (Some(batch), "roundhouse-result")] {
            let Some((batch, hash)) = batch.zip(headers.get(name).map(|it| self.hasher.hash_one(it))) else { continue };
            if *results.entry(batch).or_insert(hash) != hash {
                return Err(format!("batch {batch} of {graph} now has another result"));
            }
        }
        while results.len() > RESULTS_MAX {
            results.pop_first();
        }
        self.note(graph, batch);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_taken(seen: &mut Seen, (floor, from, batch): (u64, u64, u64), values: [&str; 3]) -> bool {
        let names = ["roundhouse-history", "roundhouse-from-result", "roundhouse-result"];
        let headers = names.iter().zip(values).map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let asked = Asked { graph: Graph::Compat, floor: Batch(floor), from: Some(Batch(from)) };
        seen.check(asked, Batch(batch), &headers.collect()).is_ok()
    }

    #[test]
    fn an_answer_that_contradicts_an_earlier_one_fails_and_so_do_all_after_it() {
        let first = ((0, 4, 5), ["h", "a", "b"]);
        for (batches, values, fits) in [
            ((5, 5, 9), ["h", "b", "c"], true),
            ((0, 3, 4), ["h", "z", "a"], true),
            ((5, 5, 9), ["other", "b", "c"], false),
            ((5, 3, 4), ["h", "z", "a"], false),
            ((5, 4, 5), ["h", "a", "other"], false),
            ((5, 5, 9), ["h", "other", "c"], false),
        ] {
            let seen = &mut Seen::default();
            let taken = [first, (batches, values), first].map(|(batches, values)| is_taken(seen, batches, values));
            assert_eq!(taken, [true, fits, fits], "{batches:?} {values:?}");
        }
    }
}
