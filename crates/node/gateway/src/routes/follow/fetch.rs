//! One vertex's rows, straight from the cells: its snapshot, or its changes in a batch that has many.
//!
//! Between two pages only a cursor is kept, so a slow client costs no memory.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_matching::{Side, Table};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{Holding, Lookup, Scan};
use roundhouse_rounds::{Change, Key};

use super::{Interest, Row};
use crate::error::Error;
use crate::read::Patience;
use crate::routes::diff::Only;
use crate::routes::matching::figures;
use crate::routes::partners::first_entry;

const PAIRS_PER_PAGE: u16 = Lookup::STARTS_MAX as u16;
const LOOKUPS_AT_ONCE: usize = 8;
const CLAIMS_PER_PAGE: u16 = 256;

/// What is left of the rows that lead from the batch `since`, or from nothing, to `batch`.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    since: Option<Batch>,
    pub batch: Batch,
    /// `None` until the vertex's number is known.
    start: Option<Key>,
    number: u64,
    /// Claims lie with their left vertices, so the changes of a right one's are sought in every cell of one layout.
    claims_in: Option<(LayoutId, CellId)>,
}

impl Cursor {
    /// `since` is the result just before `batch`, so a name has not had two numbers in them.
    pub fn new(since: Option<Batch>, batch: Batch) -> Self {
        Self { since, batch, start: None, number: 0, claims_in: None }
    }

    pub fn batches(&self) -> [Batch; 2] {
        [self.since.unwrap_or_default(), self.batch]
    }

    /// Whether it has had a page of pairs, and has more.
    pub fn is_long(&self) -> bool {
        self.start.is_some() && self.claims_in.is_none()
    }

    /// The next rows, and what is left after them.
    pub async fn fetch(self, interest: &Interest) -> Result<(Vec<Row>, Option<Self>), Error> {
        let Interest { gateway, graph, vertex: (side, id), .. } = interest;
        match (self.start, self.claims_in) {
            (Some(start), Some(place)) => return self.fetch_claims(interest, start, place).await,
            (Some(start), None) => return self.fetch_pairs(interest, start).await,
            (None, _) => {}
        }
        for batch in [self.batch].into_iter().chain(self.since) {
            if let Some(number) = gateway.names.at(graph, batch, Patience::LONG).number(*side, id).await? {
                let start = Key::first([Table::PairsByLeft, Table::PairsByRight][*side] as u8, number);
                return Self { number, ..self }.fetch_pairs(interest, start).await;
            }
        }
        Ok((Vec::new(), None))
    }

    async fn fetch_pairs(self, interest: &Interest, start: Key) -> Result<(Vec<Row>, Option<Self>), Error> {
        let (Self { since, batch, number: id, .. }, side) = (self, interest.vertex.0);
        let (Interest { graph, wants_claims, .. }, summary) = (interest, figures(&interest.result(batch)?)?);
        let layout = graph.readable();
        let view = Holding { measure: layout.id, cell: layout.matching()?.home(side, id), batch };
        let page = match since {
            Some(since) => {
                graph.pager.fetch(Scan { view, since, start, changes_max: PAIRS_PER_PAGE }, Patience::LONG).await?
            }
            None if summary.size == 0 => return Ok((Vec::new(), None)),
            None => {
                let lookup = Lookup { view, starts: vec![start], entries_max: PAIRS_PER_PAGE };
                graph.pager.look_up(&lookup, Patience::LONG).await?.remove(0)
            }
        };
        // A pair that has stayed, with another weight, is the same row.
        let changes = page.changes.iter().filter(|it| it.key.id == id && it.old.is_some() != it.new.is_some());
        let mut rows = Vec::from_iter(changes.map(|Change { key, new, .. }| {
            let ends = if side == Side::Left { [id, key.second] } else { [key.second, id] };
            Row::new(if new.is_some() { Only::Newer } else { Only::Older }, &ends)
        }));
        if *wants_claims && since.is_none() && summary.claimed > 0 {
            rows.extend(claims_of(interest, batch, &rows).await?);
        }
        let more_pairs = page.next.filter(|next| next.id == id).map(|start| Self { start: Some(start), ..self });
        let claims = (*wants_claims && since.is_some()).then(|| self.to_claims_in(layout.id, CellId(0)));
        Ok((rows, more_pairs.or(claims)))
    }

    fn to_claims_in(self, layout: LayoutId, cell: CellId) -> Self {
        Self { start: Some(Key::first(Table::Claims as u8, 0)), claims_in: Some((layout, cell)), ..self }
    }

    async fn fetch_claims(
        self,
        Interest { graph, vertex: (side, _), .. }: &Interest,
        start: Key,
        (measure, cell): (LayoutId, CellId),
    ) -> Result<(Vec<Row>, Option<Self>), Error> {
        let layout = Some(graph.readable()).filter(|layout| layout.id == measure);
        let layout = layout.ok_or_else(|| Error::unavailable("the graph has just moved: resume"))?;
        let (view, since) = (Holding { measure, cell, batch: self.batch }, self.since.unwrap_or_default());
        let scan = Scan { view, since, start, changes_max: CLAIMS_PER_PAGE };
        let (page, mut rows) = (graph.pager.fetch(scan, Patience::LONG).await?, Vec::new());
        for Change { key, old, new } in
            page.changes.iter().filter(|it| [it.key.id, it.key.second][*side] == self.number)
        {
            rows.extend(old.map(|owner| Row::new(Only::Older, &[key.id, key.second, owner])));
            rows.extend(new.map(|owner| Row::new(Only::Newer, &[key.id, key.second, owner])));
        }
        let next_cell = layout.measure.setup().grid.cells().nth(cell.index() + 1);
        let rest = page.next.map(|start| Self { start: Some(start), ..self });
        Ok((rows, rest.or(next_cell.map(|cell| self.to_claims_in(measure, cell)))))
    }
}

/// The claims on a page of `pairs`, with one call to each cell that may have any.
async fn claims_of(Interest { gateway, graph, .. }: &Interest, batch: Batch, pairs: &[Row]) -> Result<Vec<Row>, Error> {
    let (layout, mut by_home) = (graph.readable(), BTreeMap::<CellId, Vec<Key>>::new());
    for &Row { fields: [left, ..], .. } in pairs {
        by_home
            .entry(layout.matching()?.home(Side::Left, left))
            .or_default()
            .push(Key::first(Table::Claims as u8, left));
    }
    let of_cell = |(cell, starts)| async move {
        let lookup = Lookup { view: Holding { measure: layout.id, cell, batch }, starts, entries_max: 1 };
        let (pages, mut rows) = (gateway.cells.look_up(&lookup, Patience::LONG).await?, Vec::new());
        for (start, page) in lookup.starts.into_iter().zip(pages) {
            let claim = match (page.changes.iter().find_map(|it| Some((it.key.second, it.new?))), page.next) {
                (None, Some(next)) => Box::pin(first_entry(gateway, graph, batch, next, Patience::LONG)).await?,
                (claim, _) => claim,
            };
            rows.extend(claim.map(|(right, owner)| Row::new(Only::Newer, &[start.id, right, owner])));
        }
        Ok(rows)
    };
    stream::iter(by_home).map(of_cell).buffered(LOOKUPS_AT_ONCE).try_concat().await
}
