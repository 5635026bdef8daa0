//! Which entries since its stable checkpoint matter to a measure.
//!
//! An entry alone does not say whether its requests were applied, or which jobs it started. The trail does, so a
//! relay is fed without judging anything again, and a measure that has no updates needs nothing from the log at all.
//!
//! A manual batch may leave hundreds of thousands of marks in hundreds of trails. So they are kept encoded, mostly in a
//! byte or two, and become coarser when all trails together grow large.

use roundhouse_model::{Batch, LayoutId, Update};
use roundhouse_protocol::{FeedError, Job, LogIndex};
use serde::{Deserialize, Serialize};

use crate::Carriers;
use crate::retention::skips::Skips;

/// The most marks in a [`Stretch`].
const STRETCH_MARKS_MAX: usize = 128;
/// A run goes on over this many entries that have nothing for the measure, which its relays then read in vain.
const GAP_MAX: u64 = 8;
/// Each time that all trails have grown by this much beyond what exact ones may take, a run bridges one more entry.
/// The log has only so many entries, so runs then end ever more rarely, and take under half a MiB more.
const BYTES_PER_FURTHER_GAP: usize = 256;
/// A page is read from its start, and ends with the span that takes it past this size.
const PAGE_BYTES: usize = 1 << 10;

/// What one entry means to a measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// Its requests to the measure, if it has any, were applied.
    Saved {
        /// Except these, with a bit for each of the entry's requests, counted from the lowest.
        skipped: u64,
    },
    /// It asked for the updates so far to be weighed.
    Weighed,
    /// It ended a job's updates.
    Closed(Job),
}

/// Some consecutive marks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The marks, in order.
    pub marks: Vec<(LogIndex, Mark)>,
    /// No other entry up to this one has a mark.
    pub through: LogIndex,
    /// Earlier layouts of the measure's graph. Each was left in the given entry.
    pub formers: Vec<(LayoutId, u64)>,
    /// The entries before which the cells are to be told a batch's time, and that time.
    pub times: Vec<(u64, Update)>,
    /// Where to read the entries that have been carried. A later carrier may lack what the measure no longer needs by then.
    pub carriers: Carriers,
}

impl Stretch {
    /// The time that the cells are to be told before the entry `index`, if any.
    pub fn time_before(&self, index: LogIndex) -> Option<u64> {
        Some(self.telling_before(index)?.told_time().0)
    }

    /// The update that tells them.
    pub fn telling_before(&self, LogIndex(index): LogIndex) -> Option<Update> {
        self.times.iter().find(|&&(told, _)| told == index).map(|&(_, update)| update)
    }

    /// The layout that the graph's requests in the entry `index` name, if that is not its present one.
    ///
    /// Only that layout's requests may be taken from the entry. After a forced recovery the graph may have the number
    /// 5, which was another graph's when the entry was made.
    pub fn former_at(&self, LogIndex(index): LogIndex) -> Option<LayoutId> {
        former_at(&self.formers, index)
    }

    /// Whether waiting could not make it longer.
    pub fn is_full(&self) -> bool {
        self.marks.len() == STRETCH_MARKS_MAX
    }
}

fn former_at(formers: &[(LayoutId, u64)], index: u64) -> Option<LayoutId> {
    formers.iter().find(|&&(_, left_at)| index < left_at).map(|&(former, _)| former)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Marks up to here have been dropped.
    start: u64,
    pages: Vec<Page>,
    /// The last entry on the pages.
    packed_through: u64,
    len_bytes: usize,
    /// The run after the pages, which may still grow.
    running: Option<Span>,
    job_count: usize,
    first_needed: Option<u64>,
    formers: Vec<(LayoutId, u64)>,
}

/// Encoded spans. Each is twice its distance from the one before, plus one if its [`Kind`] follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Page {
    /// The last entry of the span before the first.
    after: u64,
    bytes: Vec<u8>,
}

/// Consecutive entries that mean the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    first: u64,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    /// A run of entries with requests, which has so many after its first.
    Run(u64),
    Weighed,
    Closed(Job),
}

impl Kind {
    /// A run of one entry. It is the commonest kind if many graphs take turns, so the encoding leaves it out.
    const LONE_ENTRY: Self = Self::Run(0);
}

impl Span {
    fn last(self) -> u64 {
        if let Kind::Run(more) = self.kind { self.first + more } else { self.first }
    }
}

impl Page {
    fn spans(&self) -> impl Iterator<Item = Span> {
        let (mut rest, mut after) = (&self.bytes[..], self.after);
        std::iter::from_fn(move || {
            let (head, mut kind);
            ((head, rest), kind) = (postcard::take_from_bytes::<u64>(rest).ok()?, Kind::LONE_ENTRY);
            if head % 2 == 1 {
                (kind, rest) = postcard::take_from_bytes(rest).ok()?;
            }
            Some(Span { first: after + head / 2, kind }).inspect(|span| after = span.last())
        })
    }
}

impl Trail {
    /// Notes that the entry `index` has requests that were applied to the measure. All trails take `excess_bytes` more
    /// than exact ones may.
    pub fn save(&mut self, index: u64, excess_bytes: usize) {
        let gap_max = GAP_MAX + (excess_bytes / BYTES_PER_FURTHER_GAP) as u64;
        match &mut self.running {
            Some(run) if index - run.last() <= gap_max + 1 => run.kind = Kind::Run(index - run.first),
            _ => {
                self.end_run();
                self.running = Some(Span { first: index, kind: Kind::LONE_ENTRY });
                self.first_needed.get_or_insert(index);
            }
        }
    }

    /// Keeps the entry that is being applied out of every run.
    pub fn end_run(&mut self) {
        if let Some(run) = self.running.take() {
            self.pack(run);
        }
    }

    pub fn close(&mut self, index: u64, job: Job) {
        self.end_run();
        self.pack(Span { first: index, kind: Kind::Closed(job) });
    }

    pub fn weigh(&mut self, index: u64) {
        self.end_run();
        self.pack(Span { first: index, kind: Kind::Weighed });
    }

    /// The trail of the graph's next layout, and the entry after which it begins.
    ///
    /// It has the `import` in place of this one's last job, and then the requests of the open batch, which name `former`.
    pub fn successor(&self, import: Option<Job>, former: (LayoutId, u64)) -> (Self, LogIndex) {
        let closed_at = self.closes().last().map_or(self.start, |(index, _)| index);
        let runs = self.spans_after(closed_at).filter(|span| matches!(span.kind, Kind::Run(_)));
        let close = import.map(|job| Span { first: closed_at, kind: Kind::Closed(job) });
        let mut trail = Self::of(closed_at - u64::from(import.is_some()), close.into_iter().chain(runs));
        if trail.first_needed.is_some() {
            trail.formers = self.formers.iter().copied().chain([former]).collect();
        }
        let start = LogIndex(trail.start);
        (trail, start)
    }

    /// The trail of [`LayoutState::relaid`](crate::graphs::layout_state::LayoutState::relaid).
    pub fn relaid(&self, left: Option<(LayoutId, &Self)>, stable: Option<Batch>) -> Self {
        let (start, mut after) = (left.map_or(self.start, |(_, left)| left.start), self.start);
        let plain = |batch| Kind::Closed(Job { batch, checkpoint: None });
        let (mut spans, mut formers) =
            (Vec::from_iter(stable.map(|it| Span { first: start, kind: plain(it) })), vec![]);
        if let Some((id, left)) = left {
            // The import has the entry of the old layout's last close.
            after += 1;
            spans.extend(left.spans_after(start).take_while(|span| span.first <= after));
            formers.extend(left.formers.iter().copied().chain([(id, after + 1)]));
        }
        let spans = spans.into_iter().chain(self.spans_after(after)).filter_map(|span| match span.kind {
            Kind::Run(_) => Some(span),
            Kind::Weighed => None,
            Kind::Closed(job) => Some(Span { kind: plain(job.batch), ..span }),
        });
        formers.extend(&self.formers);
        Self { formers, ..Self::of(start - u64::from(stable.is_some()), spans) }
    }

    /// Has the requests before an entry that name `former` count as its own.
    pub fn inherit(&mut self, former: (LayoutId, u64)) {
        self.formers.push(former);
    }

    /// Changes every job.
    pub fn edit_jobs(&mut self, edit: impl Fn(&mut Job)) {
        let edited = |mut span: Span| {
            if let Kind::Closed(job) = &mut span.kind {
                edit(job);
            }
            span
        };
        let formers = std::mem::take(&mut self.formers);
        *self = Self { formers, ..Self::of(self.start, self.spans_after(self.start).map(edited)) };
    }

    pub fn job_count(&self) -> usize {
        self.job_count
    }

    /// What its marks take.
    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    /// The oldest entry whose updates a replay would read.
    pub fn first_needed(&self) -> Option<u64> {
        self.first_needed
    }

    /// The same for a replay from the checkpoint of `batch`.
    pub fn first_needed_after(&self, batch: Batch) -> Option<u64> {
        let closed_at = self.closes().take_while(|(_, job)| job.batch <= batch).last().map_or(self.start, |it| it.0);
        self.spans_after(closed_at).find(|span| matches!(span.kind, Kind::Run(_))).map(|span| span.first)
    }

    /// The entries after `after` that a replay would read, each with its [`Stretch::former_at`].
    pub fn saved_after(&self, after: u64) -> impl Iterator<Item = (u64, Option<LayoutId>)> {
        let runs = self.spans_after(after).filter(|span| matches!(span.kind, Kind::Run(_)));
        let indexes = runs.flat_map(move |run| run.first.max(after + 1)..=run.last());
        indexes.map(|index| (index, former_at(&self.formers, index)))
    }

    /// Whether it has the job of `batch`, or an earlier one.
    pub fn reaches_back_to(&self, batch: Batch) -> bool {
        self.closes().next().is_some_and(|(_, job)| job.batch <= batch)
    }

    /// Drops everything through the job of `batch`, and returns the entry that closed it.
    pub fn drop_through(&mut self, batch: Batch) -> LogIndex {
        let dropped = self.closes().take_while(|(_, job)| job.batch <= batch);
        let (start, _) = dropped.last().expect("a pending checkpoint has a job");
        let formers = self.formers.iter().copied().filter(|&(_, index)| index > start).collect();
        *self = Self { formers, ..Self::of(start, self.spans_after(start)) };
        LogIndex(start)
    }

    /// The first marks after an entry, in a cluster state that has applied the log through `applied`.
    pub fn stretch(&self, LogIndex(after): LogIndex, applied: u64, skips: &Skips) -> Result<Stretch, FeedError> {
        if after < self.start {
            return Err(FeedError::Cut);
        }
        let mark = |kind, index| match kind {
            Kind::Run(_) => Mark::Saved { skipped: skips.of(index) },
            Kind::Weighed => Mark::Weighed,
            Kind::Closed(job) => Mark::Closed(job),
        };
        let marks = self.spans_after(after).flat_map(|span| {
            (span.first.max(after + 1)..=span.last()).map(move |index| (LogIndex(index), mark(span.kind, index)))
        });
        let marks = Vec::from_iter(marks.take(STRETCH_MARKS_MAX));
        let through = marks.get(STRETCH_MARKS_MAX - 1).map_or(LogIndex(applied.max(after)), |&(index, _)| index);
        Ok(Stretch { marks, through, formers: self.formers.clone(), times: Vec::new(), carriers: Carriers::default() })
    }

    fn of(start: u64, spans: impl Iterator<Item = Span>) -> Self {
        let mut trail = Self { start, ..Self::default() };
        spans.for_each(|span| trail.pack(span));
        trail
    }

    fn pack(&mut self, span: Span) {
        match span.kind {
            Kind::Run(_) => self.first_needed = self.first_needed.or(Some(span.first)),
            Kind::Closed(_) => self.job_count += 1,
            Kind::Weighed => {}
        }
        let head = 2 * (span.first - self.packed_through);
        let packed = match span.kind {
            Kind::LONE_ENTRY => postcard::to_stdvec(&head),
            kind => postcard::to_stdvec(&(head + 1, kind)),
        };
        let packed = packed.expect("it is plain data");
        self.len_bytes += packed.len();
        match self.pages.last_mut().filter(|page| page.bytes.len() < PAGE_BYTES) {
            Some(page) => {
                page.bytes.reserve_exact(packed.len());
                page.bytes.extend(packed);
            }
            None => self.pages.push(Page { after: self.packed_through, bytes: packed }),
        }
        self.packed_through = span.last();
    }

    /// The spans that end after the entry `after`.
    fn spans_after(&self, after: u64) -> impl Iterator<Item = Span> {
        let first_page = self.pages.partition_point(|page| page.after <= after).saturating_sub(1);
        let pages = if after < self.packed_through { &self.pages[first_page..] } else { &[] };
        pages.iter().flat_map(Page::spans).chain(self.running).filter(move |span| span.last() > after)
    }

    fn closes(&self) -> impl Iterator<Item = (u64, Job)> {
        let close = |span: Span| if let Kind::Closed(job) = span.kind { Some((span.first, job)) } else { None };
        self.spans_after(self.start).filter_map(close)
    }
}
