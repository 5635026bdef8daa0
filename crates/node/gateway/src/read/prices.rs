//! Finds a batch for which all cells have prices, and merges their lists, one column of the grid after another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_model::{Batch, CellId, NodeId};
use roundhouse_protocol::{FindPrices, Holding, PricePage, ReadError, ReadPrices};
use tokio::time::{Instant, sleep, timeout};

use super::{Cells, Patience, Wanted};
use crate::error::Error;
use crate::graphs::Graph;

/// How long a reader waits at least for a job that keeps its prices.
const JOB_WAIT: Duration = Duration::from_secs(10);
const LOOK_PAUSE: Duration = Duration::from_millis(100);
const HEDGE_AFTER: Duration = Duration::from_millis(500);
const CALLS_AT_ONCE: usize = 64;
/// A stream holds about so many prices, whatever the grid. The first figure is for numbers, and the second for text ids.
const PRICES_AT_ONCE: [usize; 2] = [1024, 256];

/// The prices of one result that are still to come.
pub(crate) struct Prices {
    pub batch: Batch,
    cells: Arc<Cells>,
    /// For each column, its cells' views and the nodes that have their prices.
    columns: VecDeque<Vec<(Holding, NodeId)>>,
    /// The vertex at which the first column goes on.
    start: u64,
    count_max: usize,
}

impl Prices {
    /// Those of a result that is at least as new as the one that `wanted` chooses. A busy graph makes them in a coming job.
    pub async fn find(cells: &Arc<Cells>, graph: &Graph, first: Batch, wanted: Wanted) -> Result<Self, Error> {
        let deadline = wanted.deadline().into_iter().fold(Instant::now() + JOB_WAIT, Instant::max);
        loop {
            let newest = graph.results.at_hand().map_or(first, |result| result.batch);
            if let Some(prices) = Self::look(cells, graph.readable(), first).await? {
                // Cells finish a job a moment before it is published.
                graph.results.choose(Wanted::AtLeast(prices.batch, deadline)).await?;
                if graph.results.readable(prices.batch).is_some() {
                    return Ok(prices);
                }
            }
            if Instant::now() >= deadline {
                return Err(Error::unavailable(
                    "the cells have no prices for the newest result, as after an upgrade: the next has them",
                ));
            }
            if timeout(LOOK_PAUSE, graph.results.after(newest)).await.is_ok_and(|next| next.is_none()) {
                graph.results.ending().map_or(Ok(()), Err)?;
                sleep(LOOK_PAUSE).await;
            }
        }
    }

    /// None at all, as of `batch`.
    pub fn none(cells: &Arc<Cells>, batch: Batch) -> Self {
        Self { batch, cells: cells.clone(), columns: VecDeque::new(), start: 0, count_max: 0 }
    }

    /// The newest that all cells of `layout` have now, from the batch `first` on.
    async fn look(cells: &Arc<Cells>, layout: &Graph, first: Batch) -> Result<Option<Self>, Error> {
        let grid = layout.measure.setup().grid;
        let view = |cell: CellId, batch| Holding { measure: layout.id, cell, batch };
        let ask = |cell| async move {
            let call = FindPrices(view(cell, first));
            cells.ask(call.0, None, &call, HEDGE_AFTER, Patience::USUAL).await.map(|answer| (cell, answer))
        };
        let mut answers = stream::iter(grid.cells()).map(ask).buffer_unordered(CALLS_AT_ONCE);
        let (mut common, mut servers) = (None::<BTreeSet<Batch>>, Vec::new());
        while let Some((cell, (batches, _, node))) = answers.try_next().await? {
            common =
                Some(batches.into_iter().filter(|it| common.as_ref().is_none_or(|all| all.contains(it))).collect());
            servers.push((cell, node));
        }
        let Some(&batch) = common.as_ref().and_then(BTreeSet::last) else { return Ok(None) };
        let mut columns = VecDeque::from(vec![Vec::new(); grid.columns.into()]);
        for (cell, node) in servers {
            columns[grid.column(cell).into()].push((view(cell, batch), node));
        }
        let count_max = PRICES_AT_ONCE[usize::from(layout.has_text_ids())];
        Ok(Some(Self { batch, cells: cells.clone(), columns, start: 0, count_max }))
    }

    pub fn is_finished(&self) -> bool {
        self.columns.is_empty()
    }

    /// The next right vertices whose price is above 0, with that as [`roundhouse_rounds::Tariff::price`] gives it.
    pub async fn next(&mut self) -> Result<BTreeMap<u64, u128>, Error> {
        let (mut prices, mut end) = (BTreeMap::<u64, u128>::new(), None::<u64>);
        let Some(column) = self.columns.front() else { return Ok(prices) };
        let (cells, start, count_max) = (&self.cells, self.start, self.count_max as u16);
        let ask = |(view, node)| async move {
            cells.ask_only(node, view, &ReadPrices { view, start, count_max }, Patience::LONG).await
        };
        let mut pages = stream::iter(column.clone()).map(ask).buffer_unordered(4);
        while let Some(PricePage { tariff, page }) = pages.try_next().await? {
            for (right, amount) in page.changes.iter().filter_map(|it| Some((it.key.id, it.new?))) {
                let price = prices.entry(right).or_default();
                *price = tariff.price(amount).max(*price);
            }
            // A price is known only once every cell's page has reached it.
            let beyond = [end, page.next.map(|key| key.id), prices.keys().nth(self.count_max).copied()];
            end = beyond.into_iter().flatten().min();
            end.inspect(|end| drop(prices.split_off(end)));
        }
        drop(pages);
        self.start = end.unwrap_or(0);
        if end.is_none() {
            self.columns.pop_front();
        }
        prices.retain(|_, price| *price > 0);
        Ok(prices)
    }
}

impl Cells {
    /// The answer of the one `node` that has the prices of `view`.
    async fn ask_only(
        &self,
        node: NodeId,
        view: Holding,
        call: &ReadPrices,
        Patience(patience): Patience,
    ) -> Result<PricePage, Error> {
        let (deadline, lost) = (Instant::now() + patience, "no longer has the prices of");
        loop {
            match self.host.call(node, call, patience).await {
                Ok(Ok(page)) => return Ok(page),
                Ok(Err(ReadError::Unable)) | Err(_) if Instant::now() < deadline => sleep(LOOK_PAUSE).await,
                _ => return Err(Error::unavailable(format!("node {node} {lost} batch {}", view.batch))),
            }
        }
    }
}
