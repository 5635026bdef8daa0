//! Feeds the relays from this node's copy of the log.
//!
//! A call first waits until it is worth answering, and only then reads. So the many that are waiting hold no updates,
//! and the feed's memory does not grow with the number of relays.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{Fences, Mark, Stretch};
use roundhouse_consensus::Status;
use roundhouse_model::{Lane, Lineage, RecordsBuilder, Timeline};
use roundhouse_protocol::{
    Feed, FeedError, FeedItem, Follow, FollowEach, FollowThrough, LogIndex, Placement, SourceMoves,
};
use roundhouse_rounds::Measure;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::bells::Bells;
use crate::entries::Entries;
use crate::log_node::LogNode;
use crate::pipes::Pipes;

/// A feed ends with the entry that takes it past this size.
const FEED_BYTES: usize = 256 << 10;
/// It also ends once it has been read for this long, so that a relay which replays does not hold up the others.
const READ_TIME: Duration = Duration::from_millis(20);
/// The most feeds that are being read at once. Each may hold an entry of 2 MiB, and as much again of its own.
const READS_MAX: usize = 2;
/// A large worker reads one more at once for each of these that it has for the log, up to its cores.
const LOG_BYTES_PER_READ: u64 = 4 << 20;
/// Where there are several cores, another thread sifts more than this, as all of the node's messages would wait for it.
const INLINE_BYTES_MAX: u64 = 96 << 10;
/// A large worker sifts so much at once. In a flood, each way to another thread and back takes longer than sifting an entry does.
const LARGE_SIFT_BYTES: u64 = 1 << 20;
/// How long a few updates wait for more before they are sent without a close. No job waits for that: a close ends it.
const GATHER: Duration = Duration::from_millis(40);
/// Fewer updates than this wait for their close, as reading them takes less than a call does.
const GATHERED_UPDATES_MIN: u64 = 256;
/// How long a call waits while the log moves with nothing for it. The answer shows the relay that this node is alive.
const MOVING_WAIT: Duration = Duration::from_millis(200);
/// How long it waits while the log is still.
const STILL_WAIT: Duration = Duration::from_secs(1);
const UNBOUNDED: LogIndex = LogIndex(u64::MAX);

struct Feeder {
    log_node: Arc<LogNode>,
    entries: Entries,
    pipes: Pipes,
    bells: Arc<Bells>,
    reads: Semaphore,
    cores: usize,
    /// How much of the entries is gathered before it is sifted.
    sift_bytes: u64,
}

/// Adds some records to a feed.
type Pick = Box<dyn FnOnce(&mut RecordsBuilder) + Send>;

/// A feed's records, and those that are still to be picked out of entries.
#[derive(Default)]
struct Picking {
    picked: RecordsBuilder,
    waiting: Vec<Pick>,
    waiting_bytes: u64,
}

/// What goes with the updates and the jobs of a stretch. It is read from the same cluster state, which may go back after a disk error.
struct Terms {
    fences: Fences,
    placement: Arc<Placement>,
    timelines: Arc<Lineage>,
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let (cluster, id) = (log_node.plan.cluster(), log_node.host.id());
    let cores = cluster.node(id).map_or(1, |node| cluster.cores_of(node));
    let read_count = cores.min((log_node.plan.budget(id).log_bytes / LOG_BYTES_PER_READ) as usize);
    let read_count = if log_node.plan.roles(id).worker { read_count.max(READS_MAX) } else { READS_MAX };
    let (entries, reads) = (Entries::new(log_node), Semaphore::new(read_count));
    let sift_bytes = if read_count > READS_MAX { LARGE_SIFT_BYTES } else { 0 };
    let (pipes, bells) = (Pipes::default(), Arc::new(Bells::default()));
    tokio::spawn(bells.clone().ring(log_node.clone()));
    let feeder = Arc::new(Feeder { log_node: log_node.clone(), entries, pipes, bells, reads, cores, sift_bytes });
    let (bounded, divided) = (feeder.clone(), feeder.clone());
    log_node.serve_rare(|| Err(FeedError::Unable), move |call| divided.clone().follow_each(call));
    log_node.serve(|| Err(FeedError::Unable), move |call| feeder.clone().follow(call, UNBOUNDED));
    log_node.serve_rare(|| Err(FeedError::Unable), move |FollowThrough(call, last)| bounded.clone().follow(call, last));
}

impl Feeder {
    async fn follow_each(self: Arc<Self>, FollowEach(mut call, ends): FollowEach) -> Result<Vec<Feed>, FeedError> {
        let (began, mut feeds, mut len_bytes) = (Instant::now(), Vec::new(), 0);
        while let Some(&next) = ends.iter().find(|&&end| end > call.after) {
            // One empty feed stands for all ends before the next entry that has anything.
            let stretch = self.log_node.read(|it| it.stretch(call.measure, call.after));
            let busy = stretch.map_or(next, |it| it.marks.first().map_or(LogIndex(it.through.0 + 1), |mark| mark.0));
            let bound = ends.iter().rfind(|&&end| end < busy).map_or(next, |&quiet| quiet.max(next));
            let feed = self.clone().follow(call.clone(), bound).await?;
            if feed.through <= call.after {
                break;
            }
            (call.after, len_bytes) = (feed.through, len_bytes + feed.len_bytes());
            feeds.push(feed);
            if len_bytes >= FEED_BYTES || began.elapsed() >= MOVING_WAIT {
                break;
            }
        }
        Ok(feeds)
    }

    async fn follow(self: Arc<Self>, mut call: Follow, last: LogIndex) -> Result<Feed, FeedError> {
        let (arrived, cursor) = (Instant::now(), self.pipes.cursor(call.pipe));
        let mut cursor = cursor.lock().await;
        call.after = call.after.max(cursor.through);
        let (mut stretch, terms) = self.wait(&call, last, arrived, cursor.is_behind).await?;
        stretch.marks.retain(|&(index, _)| index <= last);
        stretch.through = stretch.through.min(last);
        // No relay's call has a bound, and none needs these.
        let mut moves = (last != UNBOUNDED).then(SourceMoves::default);
        let (items, through) = self.read(&call, &stretch, &terms, &mut moves).await?;
        (cursor.through, cursor.is_behind) = (through, through < stretch.through);
        let is_closed = matches!(items.last(), Some(FeedItem::Close(_, format)) if *format >= Timeline::FORMAT);
        let closed_at = terms.timelines.at(through.0).filter(|_| is_closed);
        Ok(Feed { items, after: call.after, through, held_ms: arrived.elapsed().as_millis() as u32, closed_at, moves })
    }

    /// Waits until there is enough to answer with, or the call has waited long enough.
    async fn wait(
        &self,
        call: &Follow,
        last: LogIndex,
        arrived: Instant,
        is_behind: bool,
    ) -> Result<(Stretch, Terms), FeedError> {
        let began = Instant::now();
        loop {
            let (mut bell, mut has_few) = (self.bells.of(call.measure), false);
            let Status { is_recovered, is_stale, is_caught_up, .. } = *self.log_node.status.borrow();
            // A node that has not recovered feeds nobody. Its disk may be of another cluster, or of a history that a
            // forced recovery gave up.
            let (stretch, terms) = self.log_node.read(|cluster_state| {
                has_few = cluster_state.open_update_count(call.measure) < GATHERED_UPDATES_MIN;
                match (is_recovered || is_stale) && self.log_node.is_current(cluster_state) {
                    true => Ok((
                        cluster_state.stretch(call.measure, call.after)?,
                        Terms {
                            fences: cluster_state.fences().clone(),
                            placement: cluster_state.placement().clone(),
                            timelines: cluster_state.ancestry().timelines,
                        },
                    )),
                    false => Err(FeedError::Unable),
                }
            })?;
            let is_awaited = stretch.marks.iter().any(|(_, mark)| matches!(mark, Mark::Closed(_) | Mark::Weighed));
            let wait = match stretch.marks.len() {
                _ if stretch.through >= last => return Ok((stretch, terms)),
                1.. if is_awaited || is_behind || stretch.is_full() => return Ok((stretch, terms)),
                1.. if has_few => MOVING_WAIT,
                1.. => GATHER,
                0 if stretch.through > call.after => MOVING_WAIT,
                0 if is_caught_up => STILL_WAIT,
                // This node is behind the leader. An empty answer would keep the relay waiting here while another log
                // node has entries for it.
                0 => return Err(FeedError::Unable),
            };
            let (now, until) = (Instant::now(), (began + wait).min(arrived + STILL_WAIT));
            if until <= now {
                return Ok((stretch, terms));
            } else if now < began + MOVING_WAIT {
                let _or_waited = timeout_at(until.min(began + MOVING_WAIT), bell.changed()).await;
            } else {
                self.log_node.news().wait(until).await;
            }
        }
    }

    /// What `call` wants from the start of `stretch`, and the last entry that this covers.
    async fn read(
        &self,
        call: &Follow,
        stretch: &Stretch,
        terms: &Terms,
        moves: &mut Option<SourceMoves>,
    ) -> Result<(Vec<FeedItem>, LogIndex), FeedError> {
        if stretch.marks.is_empty() {
            return Ok((Vec::new(), stretch.through));
        }
        let _turn = self.reads.acquire().await;
        let (began, mut picking) = (Instant::now(), Picking::default());
        let (mut through, mut end) = (stretch.through, None);
        let inherited = self.inherited(call, stretch)?;
        let fence = terms.fences.at(stretch.marks[0].0);
        for &(index, mark) in &stretch.marks {
            if terms.fences.at(index) != fence {
                through = LogIndex(index.0 - 1);
                break;
            }
            if let Some(time) = stretch.telling_before(index) {
                picking.waiting.push(Box::new(move |picked| picked.push(Lane::ALL_CELLS, time)));
            }
            match mark {
                Mark::Closed(job) => end = Some(FeedItem::Close(job, terms.placement.format_at(job.batch))),
                Mark::Weighed => end = Some(FeedItem::Weigh(index)),
                Mark::Saved { skipped } => {
                    self.pick(call, stretch, &inherited, (index, skipped), &mut picking, moves).await?
                }
            }
            if picking.waiting_bytes >= self.sift_bytes {
                picking.picked = self.sift(std::mem::take(&mut picking)).await;
            }
            if end.is_some() || picking.picked.len_bytes() >= FEED_BYTES || began.elapsed() >= READ_TIME {
                through = index;
                break;
            }
        }
        let picked = self.sift(picking).await;
        let updates = (picked.len_bytes() > 0).then(|| FeedItem::Updates(picked.finish(), fence));
        Ok((updates.into_iter().chain(end).collect(), through))
    }

    /// The new layout's measure, if `stretch` has requests that were saved for an earlier layout. Their lanes name the
    /// old cells, so it must tag them anew.
    fn inherited(&self, call: &Follow, stretch: &Stretch) -> Result<Option<Arc<dyn Measure>>, FeedError> {
        if stretch.formers.is_empty() {
            return Ok(None);
        }
        let graph = self
            .log_node
            .read(|cluster_state| Some(cluster_state.placement().measures.get(&call.measure)?.graph.clone()));
        let measure = graph.and_then(|graph| graph.measure(&self.log_node.kinds)).ok_or(FeedError::Unable)?;
        Ok(Some(measure))
    }

    /// Adds to `picking` the records that `call` wants from the applied requests of one entry.
    async fn pick(
        &self,
        call: &Follow,
        stretch: &Stretch,
        inherited: &Option<Arc<dyn Measure>>,
        (index, skipped): (LogIndex, u64),
        picking: &mut Picking,
        moves: &mut Option<SourceMoves>,
    ) -> Result<(), FeedError> {
        let holder = stretch.carriers.holder(index.0);
        // They may have been carried on since the stretch was read, and the next call will find them.
        let has_moved = || self.log_node.read(|cluster_state| cluster_state.carriers().holder(index.0)) > holder;
        let entry = self.entries.get(&self.log_node, holder).await;
        let entry = entry.map_err(|error| if has_moved() { FeedError::Unable } else { error })?;
        let Some(entry) = entry else { return Ok(()) };
        let former = stretch.former_at(index).zip(inherited.clone());
        if let Some(moves) = moves {
            let layout = former.as_ref().map_or(call.measure, |(id, _)| *id);
            let steps = entry.command.steps(index.0, skipped);
            moves.is_partial |= steps.is_none();
            for (_, step) in steps.into_iter().flatten().filter(|&(of, _)| of == layout) {
                moves.positions.insert(step.name.clone(), step.position.clone());
                moves.created.extend((step.version == 0).then(|| step.name.clone()));
            }
        }
        let call = call.clone();
        picking.waiting_bytes += entry.command.weight_bytes();
        picking.waiting.push(Box::new(move |sifted| {
            for (layout, records) in entry.command.applied(index.0, skipped) {
                if former.is_none() && layout == call.measure {
                    sifted.copy_for(&call.lanes, records);
                } else if let Some((_, measure)) = former.as_ref().filter(|(id, _)| *id == layout) {
                    let tagged = records.updates().map(|update| (measure.lane(&update), update));
                    tagged.filter(|&(lane, _)| call.lanes.contains(lane)).for_each(|(lane, it)| sifted.push(lane, it));
                }
            }
        }));
        Ok(())
    }

    /// All of the records of `picking`.
    async fn sift(&self, Picking { mut picked, waiting, waiting_bytes }: Picking) -> RecordsBuilder {
        let sift = move || {
            waiting.into_iter().for_each(|pick| pick(&mut picked));
            picked
        };
        if self.cores > 1 && waiting_bytes > INLINE_BYTES_MAX {
            self.log_node.host.blocking(sift).await
        } else {
            sift()
        }
    }
}
