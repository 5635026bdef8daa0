//! The loop of `backup --follow`. Twice a second it lists the batches that have ended, copies their updates, and stores a segment.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{
    BatchEnd, Bookmark, CloseForAll, GetPlacement, GraphEntry, ListBatches, ListedBatches, NotServed, NoteArchived,
    OfferFormat, Placement,
};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::base::{self, Taken};
use super::catalogue::{Base, Catalogue, Name, Point, Span, Track, TrackId};
use super::files::LEAD_MAX;
use super::round::{CALLS_AT_ONCE, Cut, Round};
use super::segment::{Item, Outcome, Piece, Segment};
use crate::{Archive, Missed, Source};

const ROUND_PAUSE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A segment that only says that nothing has happened is stored this often.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the last rounds may take, once the follower has been told to stop.
const PARTING: Duration = Duration::from_secs(5);
/// The first of the last rounds finds the updates that are waiting, the next closes their batch, and the third has their results.
const PARTING_ROUNDS: u32 = 3;
const GRAPHS_AT_ONCE: usize = 8;
/// A layout may go between the list and the feed, so the log is taken for cut only if it seems so in this many rounds.
const CUT_ROUNDS: u32 = 3;
/// A new base is due after so many bytes of updates, and so many more for each edge of the last.
const BASE_EVERY_BYTES: [u64; 2] = [1 << 30, 64];
/// It is also due after this long, if anything has changed, or after half of the time that is kept.
const BASE_EVERY: Duration = Duration::from_secs(6 * 3600);
const BASE_RETRY_PAUSE: Duration = Duration::from_secs(5);

/// Keeps the archive of a cluster.
pub struct Follower {
    /// The cluster.
    pub source: Source,
    /// The archive's place.
    pub archive: Archive,
    /// How far back moments must stay restorable. Without it, nothing is deleted.
    pub keep: Option<Duration>,
    /// Hears what an operator should know.
    pub tell: fn(&str),
}

/// A fault that trying again would not mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refusal(&'static str);

/// Whose results are wanted.
struct Watched {
    placement: Arc<Placement>,
    now_ms: u64,
    /// For each track: its newest layout, the last result that has been copied, and the newest.
    tracks: BTreeMap<TrackId, (LayoutId, Batch, Batch)>,
}

/// What the rounds share with the work that goes on beside them.
#[derive(Default)]
struct Shared {
    watched: RefCell<Option<Watched>>,
    outcomes: RefCell<Vec<(TrackId, Outcome)>>,
    /// The number of the first segment that is still needed.
    first_needed: watch::Sender<u64>,
}

/// A base that is being taken, or whose batch the segments have not come to.
struct Basing {
    name: Name,
    coming: oneshot::Receiver<Result<Taken>>,
    taken: Option<Taken>,
    /// The batches since it was begun, and the one before.
    batches: Vec<Point>,
}

struct Rounds<'a> {
    follower: &'a Follower,
    shared: &'a Shared,
    /// That of the last segment.
    catalogue: Catalogue,
    next: Name,
    first_number: u64,
    stored_at: Option<Instant>,
    turn: Cell<usize>,
    cut_count: u32,
    /// Whether the next round begins by closing a batch.
    wants_close: bool,
    /// The requests up to here have been given a batch.
    closed_through: Bookmark,
    basing: Option<Basing>,
    /// Each thread that takes a base has a clone.
    busy: mpsc::Sender<()>,
    may_base_at: Instant,
    /// Since when the newest batch cannot be restored, for want of a base.
    unbased_since: Option<Instant>,
}

impl Follower {
    /// Follows until `stop`, and then stores what has been acknowledged. It outlasts any outage of the cluster or of the store.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let (busy, mut bases) = mpsc::channel(1);
        let ended = self.follow(stop, busy).await;
        bases.recv().await;
        ended
    }

    async fn follow(&self, stop: impl Future<Output = ()>, busy: mpsc::Sender<()>) -> Result<()> {
        let (shared, mut stop) = (Shared::default(), pin!(stop));
        let mut rounds = tokio::select! {
            rounds = self.open(&shared, busy) => rounds?,
            () = &mut stop => return Ok(()),
        };
        let is_stopping = Cell::new(false);
        let parting = async {
            stop.await;
            is_stopping.set(true);
            sleep(PARTING).await;
            (self.tell)("stopping without the last updates, which could not be stored in time");
        };
        tokio::select! {
            ended = rounds.run(&is_stopping) => ended,
            () = parting => Ok(()),
            never = self.copy_results(&shared) => match never {},
            never = self.delete_old_files(&shared) => match never {},
        }
    }

    async fn open<'a>(&'a self, shared: &'a Shared, busy: mpsc::Sender<()>) -> Result<Rounds<'a>> {
        ensure!(!self.archive.is_taken().await?, "there is a backup of one batch there: name another place");
        let placement = self.source.log.ask(&GetPlacement, self.source.patience).await?;
        let head = self.archive.head().await?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let run = now_ms << 20 | self.source.run >> 44;
        let catalogue = match (head.catalogue, head.fault) {
            (None, Some(fault)) => return Err(fault),
            (None, None) => {
                if !self.source.only.is_empty() {
                    self.source.choose(&placement, None)?;
                }
                Catalogue { id: run, history: placement.history, ..Catalogue::default() }
            }
            (Some(catalogue), fault) => {
                fault.inspect(|fault| (self.tell)(&format!("{fault:#}, so this goes on from an earlier file")));
                catalogue
            }
        };
        if let Some(name) = self.left_out(&catalogue, &placement) {
            bail!("the archive follows {name}, which --graph leaves out: name it too, or another place");
        }
        Ok(Rounds {
            follower: self,
            shared,
            catalogue,
            next: Name { number: head.next_number, run },
            first_number: head.next_number,
            stored_at: None,
            turn: Cell::new(0),
            cut_count: 0,
            wants_close: false,
            closed_through: Bookmark::default(),
            basing: None,
            busy,
            may_base_at: Instant::now(),
            unbased_since: None,
        })
    }

    /// A graph of the cluster that the archive has so far, and that would be taken for dropped from now on.
    fn left_out<'a>(&self, catalogue: &Catalogue, placement: &'a Placement) -> Option<&'a str> {
        let tracks = &catalogue.spans.last().filter(|_| catalogue.history == placement.history)?.tracks;
        let is_followed = |graph: &GraphEntry| {
            let has_name = |it: &Track| it.lives.last().is_some_and(|life| life.name == graph.name);
            !graph.is_dropped() && tracks.iter().any(|it| it.is_of(graph) && has_name(it))
        };
        let mut graphs = placement.measures.values().map(|part| &*part.graph);
        graphs.find(|graph| is_followed(graph) && !self.source.is_wanted(graph, None)).map(|graph| &*graph.name)
    }

    async fn copy_results(&self, shared: &Shared) -> Infallible {
        let mut copied = BTreeMap::<TrackId, Batch>::new();
        loop {
            sleep(RETRY_PAUSE).await;
            let Some(Watched { placement, now_ms, tracks }) = shared.watched.take() else { continue };
            copied = tracks.iter().map(|(id, &(_, stored, _))| (*id, *copied.get(id).unwrap_or(&stored))).collect();
            let due = tracks.iter().map(|(&id, &(layout, _, newest))| (id, layout, copied[&id], newest));
            let due = Vec::from_iter(due.filter(|&(.., since, newest)| since < newest));
            let copy =
                async |(id, layout, since, _)| (id, self.source.outcomes(&placement, layout, since, now_ms).await);
            let mut copies = stream::iter(due).map(copy).buffer_unordered(GRAPHS_AT_ONCE);
            while let Some((id, outcomes)) = copies.next().await {
                for outcome in outcomes.unwrap_or_default() {
                    copied.insert(id, outcome.at.batch);
                    shared.outcomes.borrow_mut().push((id, outcome));
                }
            }
        }
    }

    async fn delete_old_files(&self, shared: &Shared) -> Infallible {
        let mut first_needed = shared.first_needed.subscribe();
        loop {
            let _it_is_never_closed = first_needed.changed().await;
            let first = *first_needed.borrow_and_update();
            if let Err(error) = self.archive.delete_before(first).await {
                (self.tell)(&format!("cannot delete old files: {error:#}"));
            }
        }
    }
}

impl Rounds<'_> {
    async fn run(&mut self, is_stopping: &Cell<bool>) -> Result<()> {
        let (mut last_words, mut parting_count) = (String::new(), 0);
        loop {
            let (began, is_last) = (Instant::now(), is_stopping.get());
            match self.round(is_last).await {
                Ok(false) => {}
                Ok(true) => {
                    last_words.clear();
                    parting_count += u32::from(is_last);
                    if parting_count == PARTING_ROUNDS {
                        return Ok(());
                    }
                    sleep_until(began + if is_last { 2 * RETRY_PAUSE } else { ROUND_PAUSE }).await;
                }
                Err(error) if error.is::<Refusal>() => return Err(error),
                Err(error) => {
                    self.cut_count += u32::from(error.is::<Cut>());
                    let words = format!("{error:#}: trying again");
                    if !error.is::<Cut>() && std::mem::replace(&mut last_words, words.clone()) != words {
                        (self.follower.tell)(&words);
                    }
                    if error.is::<NotServed>() {
                        self.follower.source.learn_addresses().await;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Says whether it has come to the newest batch. If it fails, the catalogue is as it was.
    async fn round(&mut self, is_last: bool) -> Result<bool> {
        let (listed, is_new_span) = self.list().await?;
        let (listed_at, mut catalogue) = (Instant::now(), self.catalogue.clone());
        let mut ends = &listed.ends.as_ref().ok_or(Missed("a batch".into()))?[..];
        if is_new_span {
            let &BatchEnd { batch, time_ms, index } = ends.last().ok_or(Missed("a batch".into()))?;
            // The end of a batch of an older format is not known.
            self.wants_close = index.0 == 0 && batch > Batch(0);
            ensure!(!self.wants_close, Missed("a batch that was closed since the upgrade".into()));
            let (segments, last) = (self.next.number..=self.next.number, Point { batch, time_ms });
            let (tracks, bases, losses) = Default::default();
            catalogue.spans.push(Span { segments, first: None, last, index, tracks, bases, unbased_bytes: 0, losses });
            ends = &[];
        }
        let layouts = self.learn_graphs(&mut catalogue, &listed);
        let span = catalogue.spans.last_mut().expect("one has been begun");
        if is_new_span && !span.lacks_base() {
            span.first = Some(span.last);
        }
        span.note_loss(Point { batch: listed.purged_through, time_ms: listed.now_ms() });
        let mut pieces = self.copy_updates(span, &listed, ends, &layouts).await?;
        self.cut_count = 0;
        let batches = Vec::from_iter(ends.iter().map(|end| Point { batch: end.batch, time_ms: end.time_ms }));
        if let Some(end) = ends.last() {
            (span.last.batch, span.last.time_ms, span.index) = (end.batch, end.time_ms, end.index);
        }
        span.last.time_ms = span.last.time_ms.max(listed.next_ms.saturating_sub(1));
        let has_base = self.take_base_in(span, &batches, is_new_span).await;
        let has_results = self.take_results_in(span, &listed, &layouts, &mut pieces);
        self.plan_close(&listed, &pieces, ends.is_empty() || is_last);

        let (last, is_due) = (span.last, self.stored_at.is_none_or(|at| at.elapsed() >= IDLE_PAUSE));
        let has_news = !ends.is_empty() || is_new_span || has_base || has_results;
        self.unbased_since = span.lacks_base().then(|| self.unbased_since.unwrap_or(listed_at));
        let ended_through = ended_through(span, &listed, &layouts);
        if has_news || is_due || is_last {
            catalogue.seen = listed.bookmark;
            if let Some(keep) = self.follower.keep {
                catalogue.prune(last.time_ms.saturating_sub(keep.as_millis() as u64));
            }
            catalogue.advance_to(self.next);
            self.store(Segment { catalogue, batches, pieces }).await?;
            self.begin_base_if_due(ends.last().map_or(last, |end| Point { time_ms: end.time_ms, ..last }));
        }
        self.note(last.batch, ended_through, listed.behind_ms + listed_at.elapsed().as_millis() as u64);
        Ok(ends.len() < ListBatches::BATCHES_MAX)
    }

    /// The batches since the last. If there is no going on from that, it is only the newest, with which a new span begins.
    async fn list(&mut self) -> Result<(ListedBatches, bool)> {
        let (Source { log, host, .. }, seen) = (&self.follower.source, self.catalogue.seen);
        let close = CloseForAll { graphs: Vec::new(), with_checkpoints: false };
        let through = match std::mem::take(&mut self.wants_close) {
            true => log.ask(&close, ASK_TIMEOUT).await?.ok(),
            false => None,
        };
        let after = self.catalogue.spans.last().map(|span| span.last.batch);
        let listed = log.ask(&ListBatches { after, through, seen }, ASK_TIMEOUT).await?;
        let is_own = listed.placement.history == self.catalogue.history;
        ensure!(is_own, Refusal("the archive there is of another cluster: name another place"));
        ensure!(
            !listed.has_lost,
            Refusal(
                "the archive has batches that this cluster has not had, as its disks are copies: name another place"
            )
        );
        listed.placement.nodes.iter().for_each(|node| host.net().assume(node.id, &node.address));
        log.set_log_nodes(listed.placement.nodes.iter().filter(|node| node.roles.log).map(|node| node.id).collect());
        let Some(after) = after else { return Ok((listed, true)) };
        if listed.ends.is_some() && self.cut_count < CUT_ROUNDS && listed.bookmark.recoveries == seen.recoveries {
            return Ok((listed, false));
        }
        let newest = log.ask(&ListBatches { after: None, through: None, seen }, ASK_TIMEOUT).await?;
        (self.follower.tell)(&format!(
            "the cluster no longer has all updates after batch {after}, so the archive has a gap there"
        ));
        Ok((newest, true))
    }

    /// Brings the tracks of the last span up to date, and says which layout each has that goes on.
    fn learn_graphs(&self, catalogue: &mut Catalogue, listed: &ListedBatches) -> BTreeMap<TrackId, LayoutId> {
        let (Catalogue { spans, track_count, .. }, only) = (catalogue, &self.follower.source.only);
        let (span, mut layouts) = (spans.last_mut().expect("one has been begun"), BTreeMap::new());
        for (&layout, notes) in &listed.graphs {
            let entry = &*listed.placement.measures[&layout].graph;
            if !only.is_empty() && only.iter().all(|graph| graph.name() != entry.former_name()) {
                continue;
            }
            if let Some(&(_, next, _)) = notes.drops.first().filter(|oldest| oldest.1 > entry.created.next()) {
                // It has had earlier names, which the cluster has forgotten.
                span.note_loss(Point { batch: Batch(next.0 - 1), time_ms: listed.now_ms() });
            }
            let is_new = entry.created >= span.last.batch;
            // It may have been created or brought back, and dropped again, since the last round.
            let was_missed = notes.drops.last().is_some_and(|&(_, first, dropped)| {
                let knows_it = |it: &Track| it.lives.iter().any(|life| life.dropped == Some(dropped));
                first > span.last.batch && !span.tracks.iter().any(|it| it.graph.id == entry.id && knows_it(it))
            });
            if !span.tracks.iter().any(|it| it.is_of(entry)) && (!entry.is_dropped() || was_missed) {
                *track_count += 1;
                span.tracks.push(Track {
                    id: *track_count,
                    graph: entry.clone(),
                    max_bytes: None,
                    lives: Vec::new(),
                    after: span.last.batch.max(entry.created),
                    end: None,
                    whole_from: is_new.then_some(self.next.number),
                    published: if is_new { entry.created } else { notes.published },
                });
            }
            if let Some(track) = span.tracks.iter_mut().find(|track| track.is_of(entry)) {
                track.learn(entry, notes);
                layouts.insert(track.id, layout);
            }
        }
        let gone = span.tracks.iter_mut().filter(|track| track.end.is_none() && !layouts.contains_key(&track.id));
        gone.for_each(|track| track.end_with(span.last.batch));
        layouts
    }

    async fn copy_updates(
        &self,
        span: &mut Span,
        listed: &ListedBatches,
        ends: &[BatchEnd],
        layouts: &BTreeMap<TrackId, LayoutId>,
    ) -> Result<BTreeMap<TrackId, Piece>> {
        let (source, placement, mut pieces) = (&self.follower.source, &*listed.placement, BTreeMap::new());
        let round = Round {
            source,
            placement,
            after: span.index,
            ends,
            turn: &self.turn,
            calls: Semaphore::new(CALLS_AT_ONCE),
        };
        let copy = async |(&id, &layout)| (id, layout, round.copy(layout).await);
        let mut copies = stream::iter(layouts).map(copy).buffer_unordered(CALLS_AT_ONCE);
        while let Some((id, layout, items)) = copies.next().await {
            let mut items = match items {
                // That is no reason to give up the other graphs.
                Err(error) if error.is::<Cut>() && placement.measures[&layout].graph.is_dropped() => {
                    span.tracks.iter_mut().filter(|it| it.id == id).for_each(|it| it.end_with(span.last.batch));
                    span.note_loss(Point { batch: listed.graphs[&layout].last_drop(), time_ms: listed.now_ms() });
                    continue;
                }
                items => items?,
            };
            for (_, item) in &items {
                span.unbased_bytes +=
                    if let Item::Updates(records) = item { records.as_bytes().len() as u64 } else { 0 };
            }
            items.extend(listed.graphs[&layout].turns.iter().map(|(batch, it)| (*batch, Item::Moves(it.clone()))));
            let positions = Some(listed.graphs[&layout].positions.clone());
            let positions = positions.filter(|it| !it.as_ref().is_ok_and(BTreeMap::is_empty));
            pieces.insert(id, Piece { items, results: Vec::new(), positions });
        }
        Ok(pieces)
    }

    /// Adds the results that have been copied, says whether there were any, and asks for the next.
    fn take_results_in(
        &self,
        span: &mut Span,
        listed: &ListedBatches,
        layouts: &BTreeMap<TrackId, LayoutId>,
        pieces: &mut BTreeMap<TrackId, Piece>,
    ) -> bool {
        for (id, outcome) in self.shared.outcomes.take() {
            if let Some(track) = span.tracks.iter_mut().find(|track| track.id == id) {
                track.published = outcome.at.batch;
                pieces.entry(id).or_default().results.push(outcome);
            }
        }
        let watched = span.tracks.iter().filter_map(|track| {
            let layout = *layouts.get(&track.id)?;
            Some((track.id, (layout, track.published, listed.graphs[&layout].published)))
        });
        let (placement, now_ms) = (listed.placement.clone(), listed.now_ms());
        self.shared.watched.replace(Some(Watched { placement, now_ms, tracks: watched.collect() }));
        pieces.values().any(|piece| !piece.results.is_empty())
    }

    /// A graph that is in no hurry may leave its updates in the open batch for long. And the positions of busy sources are known only
    /// for a batch that was closed for a backup.
    fn plan_close(&mut self, listed: &ListedBatches, pieces: &BTreeMap<TrackId, Piece>, is_still: bool) {
        let has_sources = pieces.values().any(|piece| piece.positions.is_some());
        let is_needed = has_sources || (is_still && listed.has_waiting_updates);
        self.wants_close = is_needed && std::mem::replace(&mut self.closed_through, listed.bookmark) != listed.bookmark;
    }

    /// Adds the base that is under way to `span`, if that has come to it, and says whether it has.
    async fn take_base_in(&mut self, span: &mut Span, batches: &[Point], is_new_span: bool) -> bool {
        let Some(basing) = &mut self.basing else { return false };
        if is_new_span {
            basing.batches = vec![span.last];
        }
        basing.batches.extend(batches);
        let fault = match basing.coming.try_recv() {
            Ok(Ok(taken)) => {
                basing.taken = Some(taken);
                None
            }
            Ok(Err(error)) => Some(format!("{error:#}")),
            Err(oneshot::error::TryRecvError::Closed) if basing.taken.is_none() => Some("it has failed".into()),
            Err(_) => None,
        };
        if fault.is_none() && basing.taken.as_ref().is_none_or(|taken| taken.batch > span.last.batch) {
            return false;
        }
        let Some(Basing { name, taken, batches, .. }) = self.basing.take() else { return false };
        let found = taken.and_then(|it| Some((*batches.iter().find(|point| point.batch == it.batch)?, it)));
        let Some((at, Taken { graphs, checksum, .. })) = found.filter(|_| name.number >= *span.segments.start()) else {
            if let Some(fault) = fault {
                (self.follower.tell)(&format!("cannot take a base, and will try again: {fault}"));
                self.may_base_at = Instant::now() + BASE_RETRY_PAUSE;
            }
            let _or_with_the_old_files = timeout(ASK_TIMEOUT, self.follower.archive.delete_base(name)).await;
            return false;
        };
        let is_in = |track: &&Track| {
            // Under manual batches, a dropped graph and a new one of its name are alive at the same batch.
            let is_named =
                |name: &String| graphs.iter().any(|it| it.id == Some(track.graph.id) && it.graph.name() == name);
            track.after <= at.batch && track.life_at(at.batch).is_some_and(|life| is_named(&life.name))
        };
        let tracks = span.tracks.iter().filter(is_in).map(|track| track.id).collect();
        span.bases.push(Base { name, at, checksum, tracks, edges: graphs.iter().map(|graph| graph.edges).sum() });
        (span.first, span.unbased_bytes) = (span.first.or(Some(at)), 0);
        (self.follower.tell)(&format!("the archive has a base at batch {}", at.batch));
        true
    }

    fn begin_base_if_due(&mut self, last: Point) {
        let (Follower { source, archive, keep, .. }, Some(span)) = (self.follower, self.catalogue.spans.last()) else {
            return;
        };
        let (base, [bytes_min, edge_bytes]) = (span.bases.last(), BASE_EVERY_BYTES);
        let based_ms = base.map(|base| base.at).or(span.first).map_or(0, |point| point.time_ms);
        let age = Duration::from_millis(span.last.time_ms.saturating_sub(based_ms));
        let is_due = span.lacks_base()
            || span.first.is_none()
            || span.unbased_bytes >= bytes_min + edge_bytes * base.map_or(0, |base| base.edges)
            || (age >= BASE_EVERY && span.unbased_bytes > 0)
            || keep.is_some_and(|keep| age >= (keep / 2).max(IDLE_PAUSE));
        let has_graphs = span.tracks.iter().any(|track| track.life_at(last.batch).is_some());
        if is_due && has_graphs && self.basing.is_none() && Instant::now() >= self.may_base_at {
            let name = Name { number: self.next.number - 1, ..self.next };
            let is_live = |graph: &roundhouse_client::Graph| {
                span.tracks.iter().any(|it| it.life_at(last.batch).is_some_and(|life| life.name == graph.name()))
            };
            let source = Source { only: source.only.iter().copied().filter(is_live).collect(), ..source.clone() };
            let coming = base::take(source, archive.base(name), self.busy.clone());
            self.basing = Some(Basing { name, coming, taken: None, batches: vec![last] });
        }
    }

    /// Returns once the store has it, however long that takes.
    async fn store(&mut self, segment: Segment) -> Result<()> {
        let (packed, catalogue) = spawn_blocking(move || (segment.pack(), segment.catalogue)).await?;
        let (packed, mut has_told) = (packed?, false);
        loop {
            match self.follower.archive.append(self.next, &packed, self.first_number).await {
                Ok(true) => break,
                Ok(false) => bail!(Refusal("another follower is writing to this archive")),
                Err(error) if self.stored_at.is_none() => bail!(error.context(Refusal("cannot write to the archive"))),
                Err(error) if !std::mem::replace(&mut has_told, true) => {
                    (self.follower.tell)(&format!("cannot write to the archive, and will try again: {error:#}"));
                }
                Err(_) => sleep(ROUND_PAUSE).await,
            }
        }
        // By now it would have seen a follower that was there first.
        if self.follower.keep.is_some() && self.next.number > self.first_number + LEAD_MAX {
            let first = catalogue.spans.first().map_or(0, |span| *span.segments.start());
            self.shared.first_needed.send_if_modified(|known| std::mem::replace(known, first) != first);
        }
        (self.catalogue, self.stored_at) = (catalogue, Some(Instant::now()));
        self.next.number += 1;
        Ok(())
    }

    /// Lets the cluster cut its log through that batch.
    fn note(&self, through: Batch, ended_through: Batch, lag_ms: u64) {
        let (source @ Source { host, log, .. }, archive) = (&self.follower.source, self.catalogue.id);
        let unbased_ms = self.unbased_since.map_or(0, |since| since.elapsed().as_millis() as u64);
        for node in source.with_leader(log.log_nodes()) {
            let (host, note) = (host.clone(), NoteArchived { archive, through, ended_through, lag_ms, unbased_ms });
            let offer = OfferFormat { archive, format: FormatVersion::NEWEST };
            if host.format() < offer.format {
                let host = host.clone();
                tokio::spawn(async move { host.call(node, &offer, ASK_TIMEOUT).await });
            }
            tokio::spawn(async move { host.call(node, &note, ASK_TIMEOUT).await });
        }
    }
}

/// The batch up to which `span` has the last updates and results of each graph that was dropped.
fn ended_through(span: &Span, listed: &ListedBatches, layouts: &BTreeMap<TrackId, LayoutId>) -> Batch {
    let unfinished = span.tracks.iter().filter(|track| track.end.is_none()).filter_map(|track| {
        let notes = &listed.graphs[layouts.get(&track.id)?];
        (notes.awaited > Some(track.published)).then(|| Batch(notes.last_drop().0.saturating_sub(1)))
    });
    unfinished.fold(span.last.batch, Batch::min)
}
