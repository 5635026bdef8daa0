//! What an archive holds, and what each moment needs of it. No I/O.

use std::ops::RangeInclusive;

use roundhouse_model::Batch;
use roundhouse_protocol::{Bookmark, GraphEntry, GraphNotes, LogIndex};
use serde::{Deserialize, Serialize};

use super::time_text;

/// Tells a [`Track`] from all others of its archive.
pub(super) type TrackId = u64;

/// A batch and its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Point {
    pub batch: Batch,
    pub time_ms: u64,
}

/// What a segment or a base is called. No two followers have the same `run`, and the one that began first has the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Name {
    pub number: u64,
    pub run: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Catalogue {
    /// The run of its first follower.
    pub id: u64,
    /// That of its cluster.
    pub history: u64,
    /// Stands for all that it has seen of that.
    pub seen: Bookmark,
    /// The numbers of the segments that each follower has added to the chain, and its run.
    pub writers: Vec<(RangeInclusive<u64>, u64)>,
    pub track_count: TrackId,
    /// Oldest first. Between two is a gap.
    pub spans: Vec<Span>,
}

/// A stretch of batches that has been followed without a gap.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    pub segments: RangeInclusive<u64>,
    /// The first batch that can be restored, once there is one.
    pub first: Option<Point>,
    /// The last batch, and the last time at which that was the newest.
    pub last: Point,
    /// The entry that has ended that batch.
    pub index: LogIndex,
    pub tracks: Vec<Track>,
    pub bases: Vec<Base>,
    /// The size of the updates since the last of those.
    pub unbased_bytes: u64,
    pub losses: Vec<Loss>,
}

/// Batches that may lack the last updates of some dropped graph, or all of a graph, as the cluster has not waited for the archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Loss {
    pub after: Point,
    /// Its time is when the loss was noticed.
    pub through: Point,
}

impl Loss {
    /// Whether such a graph may have gone on after `batch`.
    pub fn is_at(&self, batch: Batch) -> bool {
        (self.after.batch..self.through.batch).contains(&batch)
    }

    pub fn describe(&self) -> String {
        let (first, last) = (self.after.batch.next(), self.through.batch);
        format!("the archive may lack batches {first} to {last} of a graph that was dropped while it was behind")
    }
}

/// One graph in one span.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Track {
    pub id: TrackId,
    /// With the largest layout that it has had, but not the seed, which is secret.
    pub graph: GraphEntry,
    pub max_bytes: Option<u64>,
    pub lives: Vec<Life>,
    /// It has the updates after this batch.
    pub after: Batch,
    /// It has none after this one.
    pub end: Option<Batch>,
    /// If it has all updates since the graph was created: the first segment with any.
    pub whole_from: Option<u64>,
    /// Its last result.
    pub published: Batch,
}

/// A name that a graph has had.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Life {
    pub name: String,
    pub first: Batch,
    /// The batch in which it was dropped.
    pub dropped: Option<Batch>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Base {
    /// Its number is that of the first segment that may have later batches.
    pub name: Name,
    pub at: Point,
    /// That of the file which lists its others.
    pub checksum: u32,
    pub tracks: Vec<TrackId>,
    pub edges: u64,
}

/// What a graph is rebuilt from.
#[derive(Clone, Copy)]
pub(super) struct Start<'a> {
    pub batch: Batch,
    pub segment: u64,
    /// Without one, the graph begins empty.
    pub base: Option<&'a Base>,
}

impl Catalogue {
    /// The names of the segments that have some `numbers`.
    pub fn names(&self, numbers: RangeInclusive<u64>) -> Vec<Name> {
        let of_writer = |(own, run): &(RangeInclusive<u64>, u64)| {
            let (first, last, run) = (*own.start().max(numbers.start()), *own.end().min(numbers.end()), *run);
            (first..=last).map(move |number| Name { number, run })
        };
        self.writers.iter().flat_map(of_writer).collect()
    }

    /// The name of the segment that it is in.
    pub fn head(&self) -> Option<Name> {
        self.writers.last().map(|(numbers, run)| Name { number: *numbers.end(), run: *run })
    }

    /// Makes it that of the next segment.
    pub fn advance_to(&mut self, Name { number, run }: Name) {
        let first = self.writers.pop_if(|(_, last)| *last == run).map_or(number, |(numbers, _)| *numbers.start());
        self.writers.push((first..=number, run));
        self.spans.last_mut().into_iter().for_each(|span| span.segments = *span.segments.start()..=number);
    }

    /// The spans that anything can be restored from, each with its first batch.
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = (Point, &Span)> {
        self.spans.iter().filter_map(|span| Some((span.first?, span)))
    }

    /// The same in words.
    pub fn describe(&self) -> String {
        let words = |(first, Span { last, .. }): (Point, &Span)| {
            let [from, to] = [first, *last].map(|it| time_text(it.time_ms));
            format!("batches {} to {} ({from} to {to})", first.batch, last.batch)
        };
        let ranges = Vec::from_iter(self.ranges().map(words));
        if ranges.is_empty() { "no batch yet, as its first base is not whole".into() } else { ranges.join(", and ") }
    }

    /// Forgets what no moment from `oldest_ms` on needs. The newest moment always stays.
    pub fn prune(&mut self, oldest_ms: u64) {
        let newest = self.spans.iter().rposition(|span| span.first.is_some()).unwrap_or(0);
        self.spans.drain(..self.spans[..newest].iter().take_while(|span| span.last.time_ms < oldest_ms).count());
        let Some(span) = self.spans.first_mut() else { return };
        span.prune(oldest_ms);
        self.writers.retain(|(numbers, _)| numbers.end() >= span.segments.start());
    }
}

impl Span {
    /// The newest start from which `track` can be brought to `batch`.
    pub fn start_of(&self, track: &Track, batch: Batch) -> Option<Start<'_>> {
        let base = self.bases.iter().rfind(|base| base.at.batch <= batch && self.has(base, track));
        let based = base.map(|it| Start { batch: it.at.batch, segment: it.name.number, base });
        let empty = track.whole_from.map(|segment| Start { batch: track.after, segment, base: None });
        based.or(empty).filter(|_| track.end.is_none_or(|end| batch <= end))
    }

    /// Whether `base` surely has the graph of `track`. Release 0.4.0 gave a base to each graph that had the name at its batch.
    fn has(&self, base: &Base, track: &Track) -> bool {
        let batch = base.at.batch;
        let at_its_edge = track.life_at(batch).filter(|it| it.first == batch || it.dropped == Some(batch.next()));
        let has_namesake = |life: &Life| {
            let is_namesake = |it: &&Track| it.life_at(batch).is_some_and(|other| other.name == life.name);
            self.tracks
                .iter()
                .filter(is_namesake)
                .any(|it| it.graph.id != track.graph.id && base.tracks.contains(&it.id))
        };
        base.tracks.contains(&track.id) && !at_its_edge.is_some_and(has_namesake)
    }

    /// Notes that the cluster no longer has some graph's updates up to a batch.
    pub fn note_loss(&mut self, through: Point) {
        let known = self.losses.iter().map(|loss| loss.through.batch).fold(self.last.batch, Batch::max);
        self.losses.extend((through.batch > known).then_some(Loss { after: self.last, through }));
    }

    /// What an error adds about those of its losses that `matter`.
    pub fn doubts(&self, matter: impl Fn(&&Loss) -> bool) -> String {
        self.losses.iter().rfind(matter).map(|loss| format!(", but {}", loss.describe())).unwrap_or_default()
    }

    /// Whether some graph cannot be restored as it is now.
    pub fn lacks_base(&self) -> bool {
        let is_live = |it: &&Track| it.life_at(self.last.batch).is_some_and(|life| life.dropped.is_none());
        let mut tracks = self.tracks.iter().filter(|it| it.end.is_none()).filter(is_live);
        tracks.any(|track| self.start_of(track, self.last.batch).is_none())
    }

    fn prune(&mut self, oldest_ms: u64) {
        // A graph that was dropped at a base and brought back later needs an earlier one.
        let suffices = |base: &Base| {
            let is_served = |track: &Track| self.has(base, track) || track.after >= base.at.batch;
            self.tracks.iter().all(|track| is_served(track) || track.is_gone_by(base.at.batch))
        };
        let Some(place) = self.bases.iter().rposition(|base| base.at.time_ms <= oldest_ms && suffices(base)) else {
            return;
        };
        self.bases.drain(..place);
        let Base { name, at, .. } = self.bases[0];
        self.tracks.retain(|track| !track.is_gone_by(at.batch));
        self.losses.retain(|loss| loss.through.batch >= at.batch);
        // A graph may have been seen before the batch of its creation was, but had no updates by then.
        for track in &mut self.tracks {
            track.whole_from = track.whole_from.filter(|_| track.after >= at.batch).map(|it| it.max(name.number));
        }
        (self.first, self.segments) = (Some(at), name.number..=*self.segments.end());
    }
}

impl Track {
    /// Whether it is of the graph that has this `entry` now. The first two graphs share an id.
    pub fn is_of(&self, entry: &GraphEntry) -> bool {
        self.end.is_none() && (self.graph.id, &self.graph.definition) == (entry.id, &entry.definition)
    }

    pub fn life_at(&self, batch: Batch) -> Option<&Life> {
        self.lives.iter().find(|life| life.first <= batch && life.dropped.is_none_or(|dropped| batch < dropped))
    }

    fn is_gone_by(&self, batch: Batch) -> bool {
        self.lives.iter().all(|life| life.dropped.is_some_and(|dropped| dropped < batch))
    }

    /// Takes in what the cluster says of its graph now.
    pub fn learn(&mut self, entry: &GraphEntry, notes: &GraphNotes) {
        let size = |it: &GraphEntry| (it.layout.setup.grid.cell_count(), it.layout.setup.cell_bytes_max);
        if size(entry) > size(&self.graph) {
            self.graph.layout = entry.layout;
        }
        (self.graph.layout.setup.seed, self.max_bytes) = (0, notes.max_bytes);
        let past = notes.drops.iter().map(|(name, next, dropped)| (name, Batch(next.0 - 1), Some(*dropped)));
        let present = (!entry.is_dropped()).then(|| (&entry.name, entry.created.max(entry.life.0), None));
        for (name, first, dropped) in past.chain(present) {
            self.lives.retain(|life| life.first != first);
            // The cluster lists only the last drops.
            for unended in self.lives.iter_mut().filter(|life| life.first < first && life.dropped.is_none()) {
                unended.dropped = Some(first);
            }
            self.lives.push(Life { name: name.clone(), first, dropped });
        }
    }

    /// Ends it with `batch`, as the cluster has no more of it.
    pub fn end_with(&mut self, batch: Batch) {
        self.end = Some(batch);
        self.lives.iter_mut().for_each(|life| life.dropped = life.dropped.or(Some(batch.next())));
    }
}
