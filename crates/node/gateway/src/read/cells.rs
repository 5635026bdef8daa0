//! Asking the copies of a cell, any of which gives the same answer, so that one slow copy is not noticed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use roundhouse_environment::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_protocol::{Holding, LayoutPlacement, Lookup, Placement, ReadError, ScanPage};
use roundhouse_rounds::Key;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Error;
use crate::pool::Pool;

/// How long a copy has a lookup to itself before the next one is asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(10);
/// How long a copy that failed, or was overtaken, is asked last.
const SHUN_FOR: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// One reader's most calls at a time.
pub(super) const CALLS_AT_ONCE: usize = 16;

/// The places of some questions by whom they are for, up to `count_max` to a call.
pub(super) fn calls_for<K: Copy + Ord>(asked: impl Iterator<Item = K>, count_max: usize) -> Vec<(K, Vec<usize>)> {
    let mut places = BTreeMap::<K, Vec<usize>>::new();
    asked.enumerate().for_each(|(place, whom)| places.entry(whom).or_default().push(place));
    places.iter().flat_map(|(&whom, places)| places.chunks(count_max).map(move |some| (whom, some.to_vec()))).collect()
}

/// How long to keep trying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Patience(pub(super) Duration);

impl Patience {
    /// For a second choice, after the first has already cost time.
    pub const BRIEF: Self = Self(Duration::from_millis(200));
    /// Before a client is told 503.
    pub const USUAL: Self = Self(Duration::from_secs(3));
    /// Before a stream is cut off, which wastes all that it has sent.
    pub const LONG: Self = Self(Duration::from_secs(8));
}

/// The way to the cells' views.
pub(crate) struct Cells {
    pub(super) host: Host,
    placement: watch::Receiver<Option<Arc<Placement>>>,
    shunned_until: Mutex<BTreeMap<NodeId, Instant>>,
    first_entries: Pool<(Holding, Patience), Key, Result<ScanPage, Error>>,
}

impl Cells {
    pub fn new(host: Host, placement: watch::Receiver<Option<Arc<Placement>>>) -> Self {
        let first_entries = Pool::new(Lookup::STARTS_MAX, Duration::ZERO);
        Self { host, placement, shunned_until: Mutex::default(), first_entries }
    }

    /// The newest placement that this node has.
    pub fn placement(&self) -> Option<Arc<Placement>> {
        self.placement.borrow().clone()
    }

    /// Waits for a placement of which `holds` is true.
    pub async fn until(&self, holds: impl Fn(&Placement) -> bool) {
        let _or_stopping =
            self.placement.clone().wait_for(|placement| placement.as_deref().is_some_and(&holds)).await.is_ok();
    }

    /// A few entries of a view, as a page for each of the lookup's `starts`.
    pub async fn look_up(&self, lookup: &Lookup, patience: Patience) -> Result<Vec<ScanPage>, Error> {
        let (pages, ..) = self.ask(lookup.view, None, lookup, HEDGE_AFTER, patience).await?;
        let is_whole = pages.len() == lookup.starts.len();
        is_whole.then_some(pages).ok_or_else(|| Error::unavailable("a cell answered only part of a lookup"))
    }

    /// The first entry from `start` on that has its table and its id, as (second id, value).
    ///
    /// Those who ask one view at the same moment share a call, as all the claims of a result do.
    pub async fn first_entry(
        self: &Arc<Self>,
        view: Holding,
        mut start: Key,
        patience: Patience,
    ) -> Result<Option<(u64, u64)>, Error> {
        loop {
            let cells = self.clone();
            let call = move |starts| {
                let (cells, lookup) = (cells.clone(), Lookup { view, starts, entries_max: 1 });
                async move { cells.look_up(&lookup, patience).await }
            };
            let page = self.first_entries.try_ask((view, patience), start, call).await?;
            match (page.changes.iter().find_map(|it| Some((it.key.second, it.new?))), page.next) {
                // A page may end among the entries of other batches, before it has found any of this one.
                (None, Some(next)) => start = next,
                (entry, _) => return Ok(entry),
            }
        }
    }

    /// The same for many keys, each in its own view.
    pub async fn first_entries(
        self: &Arc<Self>,
        starts: &[(Holding, Key)],
        patience: Patience,
    ) -> Result<Vec<Option<(u64, u64)>>, Error> {
        if let &[(view, start)] = starts {
            return Ok(vec![self.first_entry(view, start, patience).await?]);
        }
        let ask = |(view, places): (Holding, Vec<usize>)| async move {
            let lookup = Lookup { view, starts: places.iter().map(|&at| starts[at].1).collect(), entries_max: 1 };
            Ok::<_, Error>((self.look_up(&lookup, patience).await?, view, places))
        };
        let calls = calls_for(starts.iter().map(|it| it.0), Lookup::STARTS_MAX);
        let (mut answers, mut entries) =
            (stream::iter(calls).map(ask).buffer_unordered(CALLS_AT_ONCE), vec![None; starts.len()]);
        let mut unfinished = Vec::new();
        while let Some((pages, view, places)) = answers.try_next().await? {
            for (page, place) in pages.into_iter().zip(places) {
                entries[place] = page.changes.iter().find_map(|it| Some((it.key.second, it.new?)));
                unfinished.extend(page.next.filter(|_| entries[place].is_none()).map(|next| (place, view, next)));
            }
        }
        for (place, view, next) in unfinished {
            entries[place] = self.first_entry(view, next, patience).await?;
        }
        Ok(entries)
    }

    /// The answer to `call` from some copy of `view`'s cell, how long that copy took, and its node.
    ///
    /// The node that served a stream's `last` page is asked even if it no longer runs the cell, as it has pinned the batch.
    pub(super) async fn ask<C, T>(
        &self,
        view: Holding,
        last: Option<NodeId>,
        call: &C,
        hedge_after: Duration,
        Patience(patience): Patience,
    ) -> Result<(T, Duration, NodeId), Error>
    where
        C: Call<Reply = Result<T, ReadError>>,
    {
        let attempts = async {
            loop {
                let mut copies = self.copies(view);
                copies.extend(last.filter(|node| !copies.contains(node)));
                if let Some(answer) = self.ask_copies(&copies, call, hedge_after).await {
                    return answer;
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        timeout(patience, attempts).await.map_err(|_| {
            Error::unavailable(format!("no node within reach can serve cell {} at batch {}", view.cell, view.batch))
        })
    }

    /// The nodes that run a cell, best first. Gateways start at different copies, to share out the work.
    fn copies(&self, view: Holding) -> Vec<NodeId> {
        let placement = self.placement();
        // A cell that was stopped to make room for the next layout has left its view on its nodes, which hold its checkpoints too.
        let holders = |part: &LayoutPlacement| {
            part.replica_nodes.get(view.cell.index()).or(part.checkpoint_replicas.get(view.cell.index())).cloned()
        };
        let mut copies =
            placement.and_then(|placement| holders(placement.measures.get(&view.measure)?)).unwrap_or_default();
        let first = self.host.id().index() % copies.len().max(1);
        copies.rotate_left(first);
        let (shunned_until, now) = (self.shunned_until.lock(), Instant::now());
        copies.sort_by_key(|node| (shunned_until.get(node).is_some_and(|&until| until > now), *node != self.host.id()));
        copies
    }

    /// Asks each copy at most once, and the next as soon as the one before has failed or is late.
    async fn ask_copies<C, T>(
        &self,
        copies: &[NodeId],
        call: &C,
        hedge_after: Duration,
    ) -> Option<(T, Duration, NodeId)>
    where
        C: Call<Reply = Result<T, ReadError>>,
    {
        let mut calls = FuturesUnordered::new();
        let mut asked = 0;
        loop {
            if let Some(&node) = copies.get(asked) {
                calls.push(async move { (asked, Instant::now(), self.host.call(node, call, CALL_TIMEOUT).await) });
                asked += 1;
            }
            tokio::select! {
                biased;
                reply = calls.next() => if let (winner, began, Ok(Ok(answer))) = reply? {
                    let until = Instant::now() + SHUN_FOR;
                    self.shunned_until.lock().extend(copies[..winner].iter().map(|&loser| (loser, until)));
                    return Some((answer, began.elapsed(), copies[winner]));
                },
                () = sleep(hedge_after), if asked < copies.len() => {}
            }
        }
    }
}
