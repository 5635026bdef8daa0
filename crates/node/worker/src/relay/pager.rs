//! Cuts a diagonal's updates into pages for its cells. No I/O.
//!
//! A page ends at a count of bytes, at a usage probe or at a job's end, and never where a reply from the log happened to
//! end, so every copy of a relay cuts the same pages.

use bytes::Bytes;
use roundhouse_model::{Batch, FormatVersion, Lane, Position, RecordsBuilder};
use roundhouse_protocol::{FeedItem, Job, LogIndex, Page, Stage, Stamp};
use roundhouse_rounds::Setup;

/// The pages of one stamp hold about this much together.
const PAGES_BYTES: usize = 240 << 10;
/// The same for a graph of one cell, of which a node may have a hundred, each with a page in its relay and one in its cell.
const LONE_PAGE_BYTES: usize = 32 << 10;

/// Cells that may take this much are on large nodes. Their pages are four times as large, as each costs two threads a wake-up.
const LARGE_CELL_BYTES_MIN: u64 = 256 << 20;

/// One page for each cell.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Pages {
    pub(super) stamp: Stamp,
    pub(super) bodies: Vec<Bytes>,
}

pub(super) struct Pager {
    cells: Vec<RecordsBuilder>,
    /// For each lane, the places of the cells that listen to it.
    audiences: Vec<Vec<usize>>,
    all_cells: Vec<usize>,
    after: Batch,
    number: u32,
    /// That of the last update in the pages that are being filled.
    fence: u64,
    pending_bytes: usize,
    pages_bytes: usize,
    /// The entry of the next close that it is to take. It follows that job's last pages.
    pub(super) closed_at: Option<Position>,
}

impl Pager {
    /// A pager for cells that listen to `lanes`, starting with the job after `after`.
    pub(super) fn new(lanes: Vec<Vec<Lane>>, after: Batch) -> Self {
        let mut audiences = Vec::new();
        for (place, own) in lanes.iter().enumerate() {
            for lane in own.iter().filter(|&&lane| lane != Lane::ALL_CELLS).map(|lane| usize::from(lane.0)) {
                audiences.resize(audiences.len().max(lane + 1), Vec::new());
                audiences[lane].push(place);
                audiences[lane].dedup();
            }
        }
        let (all_cells, cells) = (0..lanes.len()).map(|place| (place, RecordsBuilder::default())).unzip();
        Self {
            cells,
            audiences,
            all_cells,
            after,
            number: 0,
            fence: 0,
            pending_bytes: 0,
            pages_bytes: PAGES_BYTES,
            closed_at: None,
        }
    }

    /// The same, with pages that suit the graph's grid and its cells.
    pub(super) fn suited_to(self, setup: Setup) -> Self {
        let pages_bytes = match setup.grid.cell_count() {
            1 => LONE_PAGE_BYTES,
            _ if setup.cell_bytes_max >= LARGE_CELL_BYTES_MIN => 4 * PAGES_BYTES,
            _ => PAGES_BYTES,
        };
        Self { pages_bytes, ..self }
    }

    /// The pages that `item` completes.
    pub(super) fn take(&mut self, item: FeedItem) -> Vec<Pages> {
        let (records, fence) = match item {
            FeedItem::Close(job, format) => return vec![self.cut(None, Some((job, format)))],
            FeedItem::Weigh(at) => return vec![self.cut(Some(at), None)],
            FeedItem::Updates(records, fence) => (records, fence),
        };
        let mut complete = Vec::new();
        for record in records.iter() {
            let audience = match record.lane {
                Lane::ALL_CELLS => &self.all_cells[..],
                Lane(lane) => self.audiences.get(usize::from(lane)).map_or(&[][..], Vec::as_slice),
            };
            for &place in audience {
                let page = &mut self.cells[place];
                self.pending_bytes -= page.len_bytes();
                page.push(record.lane, record.update);
                self.fence = fence;
                self.pending_bytes += page.len_bytes();
            }
            if self.pending_bytes >= self.pages_bytes {
                complete.push(self.cut(None, None));
            }
        }
        complete
    }

    fn cut(&mut self, weigh: Option<LogIndex>, close: Option<(Job, FormatVersion)>) -> Pages {
        let stamp = Stamp { after: self.after, stage: Stage::Page(self.number) };
        (self.after, self.number) = close.map_or((self.after, self.number + 1), |(job, _)| (job.batch, 0));
        self.pending_bytes = 0;
        // A relay that starts from a checkpoint knows of no earlier fence.
        let (fence, closed_at) = (std::mem::take(&mut self.fence), close.and(self.closed_at));
        let body = |records: &mut RecordsBuilder| {
            let page = Page { records: std::mem::take(records).finish(), fence, weigh, close };
            let bytes = closed_at.map_or_else(|| postcard::to_stdvec(&page), |at| postcard::to_stdvec(&(&page, at)));
            bytes.expect("a page is plain data").into_boxed_slice().into()
        };
        Pages { stamp, bodies: self.cells.iter_mut().map(body).collect() }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Update;

    use super::*;

    #[test]
    fn pages_keep_the_order_and_do_not_depend_on_how_the_feed_was_split() {
        let lane = |id: u64| Lane((id % 3) as u16);
        let ids: Vec<u64> = (0..40_000).collect();
        let pages = |split: usize| {
            let mut pager = Pager::new(vec![vec![Lane(0), Lane(2)], vec![Lane(1), Lane(2)]], Batch(7));
            let updates = ids.chunks(split).map(|chunk| {
                let mut records = RecordsBuilder::default();
                chunk.iter().for_each(|&id| records.push(lane(id), Update::insert(id, id)));
                FeedItem::Updates(records.finish(), 0)
            });
            let close = FeedItem::Close(Job { batch: Batch(9), checkpoint: None }, FormatVersion::NEWEST);
            updates.chain([close]).flat_map(|item| pager.take(item)).collect::<Vec<_>>()
        };
        assert!(pages(1).len() > 2 && pages(1) == pages(9_999));
        let second_cell = pages(100).into_iter().map(|pages| postcard::from_bytes::<Page>(&pages.bodies[1]).unwrap());
        let handed = second_cell.flat_map(|page| page.records.updates().map(|update| update.src).collect::<Vec<_>>());
        assert!(handed.eq(ids.iter().copied().filter(|&id| lane(id) != Lane(0))));
    }
}
