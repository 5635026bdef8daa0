//! `roundhouse connect from-kafka`.
//!
//! The offsets are kept in the cluster, and not in a consumer group. One connector reads all of a topic's partitions.
//!
//! A request changes one graph, so each graph has offsets of its own, and a crash may leave some ahead of others. Reading
//! begins at the least of them, and each graph passes over the records that it has had.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use futures::future::try_join_all;
use rdkafka::consumer::Consumer as _;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use roundhouse_client::{Body, NamedUpdate};
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::timeout;

use super::brokers::{
    BrokerFlags, COMMITTED, Consumer, first_contact, is_harmless, partition_count, partitions_at, positions, watermarks,
};
use super::expiries::{Due, Expiries};
use super::guard::{Guard, Reach, UNSOUND_KEYS, place_of, recall_table};
use super::key_meanings::{KeyReader, Meanings};
use super::moves::Placing;
use super::position::{Position, START_AFRESH, VERSION};
use super::tails::{SavedTails, Tails};
use super::tombstones::{SAVED_STEP_S, is_only_compacted, now_s};
use super::witness::{Probe, Witness};
use crate::graphs::Graph;
use crate::inward::keys::Keying;
use crate::inward::records::{Decoder, Flaw, Mapping, Routed};
use crate::inward::table::{Shown, Table};
use crate::inward::{Feed, Groups, IDLE_TICK, Place, RejectFlags, Rejects, Rewound};
use crate::sessions::{Lost, Retries, fatal, lost};
use crate::{Context, Metrics};

/// How long it waits for a further record before it sends those that it has.
const LINGER: Duration = Duration::from_millis(2);

/// The first [`Reader::patience`].
const STALL_MAX: Duration = Duration::from_secs(20);

/// The flags of `roundhouse connect from-kafka`.
#[derive(clap::Args)]
pub struct FromKafka {
    /// The graph to feed, or with --graph-field several.
    #[arg(long, default_value = "compat", value_delimiter = ',', value_name = "A,B,..")]
    graph: Vec<String>,
    /// The name under which the cluster keeps the offsets. [default: the topic's]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// Begins at the oldest records even if a graph has claims already. A delete or a release among them may end one.
    /// It also applies records of Debezium's that cannot be told from repeats, or whose snapshot the topic has discarded.
    // It lets a topic feed a graph that has claims but no position in it, as after some restores. It is off because that can
    // undo bookings. Turn it on if you will check the claims afterwards. There is no gain to measure. See
    // journal/bugs/replay-ends-restored-claims.md.
    #[arg(long)]
    replay: bool,
    /// Reads a topic that has several partitions, or is compacted, even if its keys do not seem to be the edges.
    // It is for keys that the connector cannot see through, such as a hash of the edge, and for producers that choose partitions
    // themselves. It is off because with other keys the graph would silently be wrong. Turn it on if each edge's updates are in
    // one partition, and none is compacted away by another edge's. There is no gain to measure. See journal/kafka-keys.md.
    #[arg(long)]
    trust_keys: bool,
    #[command(flatten)]
    rejects: RejectFlags,
    #[command(flatten)]
    brokers: BrokerFlags,
    #[command(flatten)]
    mapping: Mapping,
}

/// Where records are missing. A graph that has been further has had them, and lacks nothing.
#[derive(Debug, thiserror::Error)]
#[error("partition {partition} has a gap before offset {end}")]
struct Gap {
    partition: usize,
    end: i64,
}

impl Gap {
    fn lost(self, why: &str) -> Result<()> {
        Err(Lost(format!("{why}. {START_AFRESH}"))).context(self)
    }
}

/// What was read since the last chunk.
struct Chunk {
    /// For each graph.
    updates: Vec<Groups<Position>>,
    /// For each graph, its [`Share::awaited`].
    awaited: Vec<Option<u64>>,
    expiries: Vec<Expiries>,
    /// For each graph, its [`Decoder::reading`].
    readings: Vec<(u32, bool)>,
    /// For each graph, the checksum of its rows after those.
    row_sums: Vec<Option<u32>>,
    offsets: Vec<i64>,
    tails: Tails,
    newest_ms: i64,
    /// The last record of this session.
    latest: Option<Witness>,
    caught_up_s: u64,
    /// For each partition, an offset that no delete which overtook in an earlier session lies beyond.
    overtakers_ends: Vec<i64>,
    guard: Guard,
    keys: KeyReader,
    probe: Probe,
    /// How long [`Reader::check_topic`] last took.
    check_time: Duration,
    /// What is known of the topic, as [`watch_topic`] keeps it current.
    watched: Arc<Mutex<Watched>>,
}

impl Chunk {
    /// The reader's place, with what is a graph's own.
    fn position_of(&self, graph: usize, read: Position) -> Position {
        let (mapping, trims_ids) = self.readings[graph];
        Position {
            mapping: Some(mapping),
            trims_ids,
            row_sum: self.row_sums[graph],
            due: self.expiries[graph].all,
            ..read
        }
    }
}

/// One graph's part of a chunk.
struct Share {
    updates: Groups<Position>,
    position: Position,
    /// The [`Due::count`] of the last expiry whose batch they must not share.
    awaited: Option<u64>,
}

/// A share for each graph.
type Request = Vec<Share>;

#[derive(Default)]
struct Watched {
    /// It has more partitions, or has gone, or the brokers have. The next session finds out which.
    is_changed: bool,
    is_remade: bool,
    /// A record that is of this topic for sure. Later ones are, once it has been found again.
    trusted: Option<Witness>,
    /// A time, and where the partitions ended then. It is replaced once they have been read that far.
    ends: Option<(u64, Vec<i64>)>,
    /// Where they ended at the last look.
    latest_ends: Vec<i64>,
}

fn lock(watched: &Mutex<Watched>) -> MutexGuard<'_, Watched> {
    watched.lock().expect("nobody panics with it")
}

/// The half of the connector that talks to Kafka, on a thread of its own.
struct Reader {
    brokers: BrokerFlags,
    decoder: Decoder,
    rejects: Rejects,
    metrics: Metrics,
    trusts_keys: bool,
    /// The table as the last session left it, and the offsets that it had come to.
    kept_table: Option<(Table, Vec<i64>)>,
    reach: Reach,
    /// A consumer that is handed nothing for so long, although the topic has more, is replaced.
    patience: Duration,
}

impl FromKafka {
    pub(crate) async fn run(mut self, mut context: Context) -> Result<()> {
        context.lifted = self.trust_keys.then_some(UNSOUND_KEYS);
        self.graph.sort_unstable();
        self.graph.dedup();
        let graphs = try_join_all(self.graph.iter().map(|name| Graph::find(&context.client, name))).await?;
        let (decoder, rejects) = (Decoder::new(self.mapping, graphs.clone())?, self.rejects.open(&context.metrics)?);
        decoder.follows_table()?;
        let topic = self.brokers.topic.clone();
        let source = self.source.unwrap_or_else(|| topic.clone());
        let mut reader = Reader {
            kept_table: None,
            patience: STALL_MAX,
            reach: Reach::new(self.replay),
            brokers: self.brokers,
            decoder,
            rejects,
            metrics: context.metrics.clone(),
            trusts_keys: self.trust_keys,
        };

        let (first, ends) = block_in_place(|| reader.beginning())?;
        let (has_records, mut is_new) = (first.offsets != ends, true);
        // With --row-key, `recall_table` judges that. Compaction leaves each row's last record.
        let needs_start = reader.decoder.follows_table()? && !reader.decoder.has_row_key() && !self.replay;
        let lacks_rows = needs_start
            && first.offsets.iter().any(|&low| low > 0)
            && !block_in_place(|| is_only_compacted(&reader.brokers))?;
        for (index, graph) in graphs.iter().enumerate() {
            // The claims are counted first, so that none is on an edge from a second connector that has begun meanwhile.
            let is_at_risk = has_records && !self.replay && graph.has_claims(&context.client).await?;
            let saved = Feed::<Position>::peek(&context, graph, &source).await?;
            is_new &= saved.is_none();
            match saved {
                Some(saved) => saved.must_suit(&topic, reader.decoder.reading(index).0, &source)?,
                None if lacks_rows => bail!(
                    "{topic} has discarded its first records, so {} would lack the rows that have not changed since. Have \
                     Debezium fill a new topic. Or, if the graph has the table's rows already, give --replay. A topic that is \
                     only compacted will do, if this user has DescribeConfigs on it",
                    graph.name()
                ),
                None => ensure!(
                    !is_at_risk,
                    "{} has claims, and no offsets under the name {source}. If it has had the records of {topic} before, \
                     their deletes would end claims that were made since. To apply them all the same, give --replay",
                    graph.name()
                ),
            }
        }
        if is_new && has_records && !self.trust_keys {
            block_in_place(|| {
                let table = reader.table_at(&vec![first.clone(); graphs.len()], &first.offsets)?;
                let guard = Guard::new(first.keys, first.placing(first.offsets.len()), table);
                guard.survey(&reader.brokers, &mut reader.decoder, &first.offsets, &ends, reader.reach)
            })?;
        }
        let mut feeds = Feed::take_over(&context, &graphs, &source, Some(first)).await?;
        for (graph, saved) in feeds.iter().map(Feed::position).enumerate() {
            if saved.version == 0 || saved.trims_ids {
                reader.decoder.trim_ids(graph);
            }
        }
        let mut retries = Retries::new(&context.metrics);
        loop {
            let saved: Vec<Position> = feeds.iter().map(|feed| feed.position().clone()).collect();
            let ((chunks, queue), (progress, news)) = (mpsc::channel(1), watch::channel(None));
            let reading = spawn_blocking(move || (reader.read(&saved, &chunks, news), reader));
            let saving = match save(&mut feeds, queue, progress).await {
                Err(error) if !error.is::<Rewound>() => return Err(error),
                saving => saving,
            };
            let outcome;
            (outcome, reader) = reading.await?;
            let outcome = saving.and(outcome);
            let gap = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref::<Gap>);
            let is_affected = |saved: &Position| gap.is_none_or(|gap| saved.offset(gap.partition) < gap.end);
            let affected = feeds.iter_mut().filter(|feed| is_affected(feed.position()));
            try_join_all(affected.map(|feed| feed.conclude(&outcome))).await?;
            retries.outlast(outcome).await?;
        }
    }
}

/// Saves chunks until the reader has ended. `progress` is told the sum of the offsets that have been carried.
async fn save(
    feeds: &mut [Feed<Position>],
    mut queue: mpsc::Receiver<Request>,
    progress: watch::Sender<Option<i64>>,
) -> Result<()> {
    let (mut all_saved, mut is_first) = (Instant::now(), true);
    while let Some(shares) = next_request(feeds, &mut queue, is_first).await? {
        let offset_sum = shares[0].position.offsets.iter().sum();
        is_first = false;
        // A quiet graph's offsets move too, now and then, or the topic would discard the records that they point at.
        let is_for_all = all_saved.elapsed() >= IDLE_TICK;
        if is_for_all {
            all_saved = Instant::now();
        }
        let due = feeds.iter_mut().zip(shares).filter(|(_, share)| is_for_all || !share.updates.is_empty());
        try_join_all(due.map(async |(feed, Share { mut updates, mut position, awaited })| {
            let is_closed = |count| feed.closed().is_some_and(|closed| closed.due.count >= count);
            position.due.first_ms.take_if(|_| is_closed(position.due.count));
            if !awaited.is_none_or(is_closed) {
                feed.end_batch().await?;
            }
            let saved = feed.position();
            let stops = updates.stops.iter_mut().map(|(_, stop)| stop);
            stops.chain([&mut position]).for_each(|position| position.keep_up_with(saved));
            // Flags that have made no update yet may still be put right.
            if updates.is_empty() && !feed.has_backlog() {
                position.mapping = saved.mapping;
            }
            feed.save(&updates, position).await
        }))
        .await?;
        if !feeds.iter().any(Feed::has_backlog) {
            progress.send_replace(Some(offset_sum));
        }
    }
    Ok(())
}

/// The first may be long in coming, while the brokers are asked about the topic. A connector that is replaced meanwhile ends.
async fn next_request(
    feeds: &mut [Feed<Position>],
    queue: &mut mpsc::Receiver<Request>,
    is_first: bool,
) -> Result<Option<Request>> {
    if !is_first {
        return Ok(queue.recv().await);
    }
    loop {
        match timeout(IDLE_TICK / 4, queue.recv()).await {
            Ok(request) => return Ok(request),
            Err(_) => drop(try_join_all(feeds.iter_mut().map(Feed::confirm)).await?),
        }
    }
}

impl Reader {
    /// The oldest records that the topic has, and where its partitions end.
    fn beginning(&self) -> Result<(Position, Vec<i64>)> {
        let (consumer, topic) = (self.brokers.consumer(&[])?, &self.brokers.topic);
        let count = first_contact(&consumer, topic)?.with_context(|| format!("there is no topic {topic}"))?;
        let (offsets, ends): (Vec<i64>, Vec<i64>) = watermarks(&consumer, topic, count)?.into_iter().unzip();
        let placing = Some(Placing { began: offsets.iter().sum(), ..Placing::default() });
        let (topic, caught_up_s) = (topic.clone(), now_s());
        Ok((
            Position {
                version: VERSION,
                topic,
                mapping: None,
                trims_ids: false,
                witness: Witness::before(&offsets),
                offsets,
                tails: SavedTails::default(),
                newest_ms: 0,
                caught_up_s,
                is_overtaken: false,
                keys: Keying::default(),
                meanings: Meanings::default(),
                placing,
                table: None,
                due: Due::default(),
                row_sum: None,
                rows: None,
            },
            ends,
        ))
    }

    /// Reads until something fails, the topic gains partitions, or nobody takes the chunks. `saved` is for each graph.
    fn read(
        &mut self,
        saved: &[Position],
        chunks: &mpsc::Sender<Request>,
        progress: watch::Receiver<Option<i64>>,
    ) -> Result<()> {
        let (consumer, topic) = (Arc::new(self.brokers.consumer(&[])?), self.brokers.topic.clone());
        let count = first_contact(&consumer, &topic)?.with_context(|| format!("there is no topic {topic}"))?;
        let ends = watermarks(&consumer, &topic, count)?;
        let mut chunk = self.resume(saved, &ends)?;
        consumer.assign(&partitions_at(&topic, chunk.offsets.iter().copied().map(Offset::Offset))?)?;
        let start: i64 = chunk.offsets.iter().sum();
        self.metrics.note_lag(Some(lag(&ends, start)));
        let carried = move || progress.has_changed().ok().map(|_| progress.borrow().unwrap_or(start));
        watch_topic(consumer.clone(), Probe::new(&self.brokers)?, &chunk, carried, self.metrics.clone());
        let outcome = self.poll(&consumer, saved, &mut chunk, chunks);
        // After a failure it may have taken a record that the offsets lack.
        self.kept_table = chunk.guard.table.filter(|_| outcome.is_ok()).map(|table| (table, chunk.offsets));
        outcome
    }

    fn poll(
        &mut self,
        consumer: &Consumer,
        saved: &[Position],
        chunk: &mut Chunk,
        chunks: &mpsc::Sender<Request>,
    ) -> Result<()> {
        let topic = self.brokers.topic.clone();
        let (mut routed, mut sent, mut is_empty) = (Vec::new(), Instant::now(), true);
        let (mut passed, mut was_cut_off, mut stalled) = (sent, false, None);
        while !lock(&chunk.watched).is_changed && !chunks.is_closed() {
            if lock(&chunk.watched).is_remade {
                return made_anew(&topic);
            }
            let polled = consumer.poll(if is_empty { IDLE_TICK / 10 } else { LINGER });
            if matches!(polled, Some(Ok(_))) && std::mem::take(&mut was_cut_off) {
                self.check_tails(&chunk.tails, &watermarks(consumer, &topic, chunk.offsets.len())?)?;
            }
            was_cut_off |= matches!(polled, Some(Err(_)));
            let outcome = match &polled {
                Some(Ok(record)) => self.take(record, saved, &mut routed, chunk, chunks),
                Some(Err(error)) => outlast(error, &topic),
                None => Ok(()),
            };
            is_empty &= !matches!(polled, Some(Ok(_)));
            // Records gather for as long as the last chunk has not been taken. While more are at hand, the checks must not take
            // most of the time.
            let is_worth_a_check = polled.is_none() || sent.elapsed() >= IDLE_TICK.min(4 * chunk.check_time);
            let is_wanted = !is_empty && chunks.capacity() > 0 && is_worth_a_check;
            if outcome.is_err() || is_wanted || (polled.is_none() && sent.elapsed() >= IDLE_TICK) {
                // One partition may end in a marker while the others never rest.
                if outcome.is_ok() && (polled.is_none() || passed.elapsed() >= IDLE_TICK) {
                    self.pass_markers(consumer, chunk)?;
                    passed = Instant::now();
                }
                self.send(chunk, chunks)?;
                (sent, is_empty) = (Instant::now(), true);
            }
            outcome?;
            let is_stalled =
                !matches!(polled, Some(Ok(_))) && !has_reached(&chunk.offsets, &lock(&chunk.watched).latest_ends);
            stalled = is_stalled.then(|| stalled.unwrap_or_else(Instant::now));
            if stalled.is_some_and(|since| since.elapsed() >= self.patience) {
                // The offsets that are left may all have been compacted away.
                self.patience *= 2;
                bail!("{topic} has records that do not come");
            }
        }
        Ok(())
    }

    /// An empty chunk at the least of the `saved` offsets, unless the topic is not the one that they are of.
    fn resume(&mut self, saved: &[Position], watermarks: &[(i64, i64)]) -> Result<Chunk> {
        let (topic, probe) = (&self.brokers.topic, Probe::new(&self.brokers)?);
        if self.is_shorter_than(saved, watermarks)? {
            made_anew(topic)?;
        }
        let mut witnesses = BTreeSet::from_iter(saved.iter().filter_map(|saved| saved.witness));
        for &witness in witnesses.iter().filter(|witness| witness.partition() < watermarks.len()) {
            if probe.contradicts(witness)? {
                made_anew(topic)?;
            }
        }
        let least = |partition| saved.iter().map(|saved| saved.offset(partition)).min().unwrap_or(0);
        let offsets: Vec<i64> = (0..watermarks.len()).map(least).collect();
        // This stays true, and may be true of one graph only. So it is not saved.
        if offsets.iter().zip(watermarks).any(|(offset, (low, _))| offset < low) {
            fatal!("{}", lacks_next(topic));
        }
        let tails_before = |ends: &[i64]| {
            saved.iter().fold(Tails::unknown(ends.len()), |tails, saved| tails.and(&saved.tails(), ends))
        };
        self.check_tails(&tails_before(&vec![i64::MAX; offsets.len()]), watermarks)?;
        // A broker that lags behind the others says the same of a sound topic, so that proves nothing.
        ensure!(
            saved.iter().all(|saved| saved.offsets.len() <= watermarks.len()),
            "a broker says that {topic} has fewer partitions than were read. If it was made anew: {START_AFRESH}"
        );
        let table = self.table_at(saved, &lows(watermarks))?;
        Ok(Chunk {
            awaited: vec![None; saved.len()],
            readings: (0..saved.len()).map(|graph| self.decoder.reading(graph)).collect(),
            expiries: saved.iter().map(|saved| Expiries::after(saved.due)).collect(),
            row_sums: (0..saved.len()).map(|graph| table.as_ref()?.sum(graph)).collect(),
            tails: tails_before(&offsets),
            updates: vec![Groups::default(); saved.len()],
            offsets,
            newest_ms: saved.iter().map(|saved| saved.newest_ms).max().unwrap_or(0),
            latest: None,
            caught_up_s: saved.iter().map(|saved| saved.caught_up_s).min().unwrap_or(0),
            overtakers_ends: if saved.iter().any(Place::is_overtaken) { highs(watermarks) } else { Vec::new() },
            guard: Guard::new(
                saved.iter().map(Position::keys).fold(Keying::default(), Keying::and),
                saved.iter().map(|saved| saved.placing(watermarks.len())).reduce(Placing::and).unwrap_or_default(),
                table,
            ),
            keys: KeyReader::new(saved.iter().map(|saved| saved.meanings).fold(Meanings::default(), Meanings::and)),
            probe,
            check_time: Duration::ZERO,
            watched: Arc::new(Mutex::new(Watched {
                trusted: witnesses.pop_last(),
                latest_ends: highs(watermarks),
                ..Watched::default()
            })),
        })
    }

    /// Debezium's table at the `saved` positions, if the records are of one. The partitions begin at `lows`.
    fn table_at(&mut self, saved: &[Position], lows: &[i64]) -> Result<Option<Table>> {
        if !self.decoder.follows_table()? {
            return Ok(None);
        }
        let is_current = |(_, offsets): &(Table, Vec<i64>)| saved.iter().all(|saved| saved.offsets == *offsets);
        if let Some((table, _)) = self.kept_table.take().filter(is_current) {
            return Ok(Some(table));
        }
        let shown = saved.iter().map(|saved| saved.table.clone().unwrap_or_default()).reduce(Shown::and);
        let offsets = |saved: &Position| (0..lows.len()).map(|partition| saved.offset(partition)).collect();
        let saved = Vec::from_iter(saved.iter().map(|saved| (offsets(saved), saved.row_sum, saved.rows)));
        recall_table(&self.brokers, &mut self.decoder, lows, &saved, shown.unwrap_or_default(), self.reach).map(Some)
    }

    /// Fails for good if the topic has other records in the place of those that were read last.
    fn check_tails(&self, tails: &Tails, watermarks: &[(i64, i64)]) -> Result<()> {
        if tails.are_replaced(&self.brokers, &lows(watermarks))? {
            made_anew(&self.brokers.topic)?;
        }
        Ok(())
    }

    /// Whether a partition ends before one of the `saved` offsets.
    ///
    /// A broker may understate a partition's end when it is asked for it, so only reading up to that end proves it.
    fn is_shorter_than(&self, saved: &[Position], watermarks: &[(i64, i64)]) -> Result<bool> {
        let reaches =
            |ends: &[i64]| saved.iter().all(|saved| ends.iter().zip(&saved.offsets).all(|(end, offset)| end >= offset));
        let mut ends = highs(watermarks);
        if !reaches(&ends) {
            let starts = ends.iter().copied().map(Offset::Offset).enumerate();
            let consumer = self.brokers.read_while(COMMITTED, starts, |record| {
                Ok(saved.iter().any(|saved| record.offset() < saved.offset(record.partition() as usize)))
            })?;
            for (partition, next) in positions(&consumer) {
                ends[partition] = next.max(ends[partition]);
            }
        }
        Ok(!reaches(&ends))
    }

    /// Fails for good if a gap in the offsets may be a delete that has expired.
    fn check_gap(&self, chunk: &mut Chunk, partition: usize, gap: Range<i64>) -> Result<()> {
        if !chunk.guard.retention.has_passed(chunk.caught_up_s, &self.brokers)? {
            return Ok(());
        }
        if chunk.guard.gaps.has_lost_records(&self.brokers, partition, gap.clone())? {
            let topic = &self.brokers.topic;
            let why =
                format!("{topic} was left unread for longer than its delete.retention.ms, and may have lost deletes");
            return Gap { partition, end: gap.end }.lost(&why);
        }
        Ok(())
    }

    /// Moves the offsets past what the library has left out: the markers of transactions, and aborted records.
    fn pass_markers(&self, consumer: &Consumer, chunk: &mut Chunk) -> Result<()> {
        for (partition, next) in positions(consumer) {
            let offset = chunk.offsets[partition];
            // More than the one marker may be a gap that compaction has left. A record that follows must learn of that.
            if next > offset + 1 {
                if next < lock(&chunk.watched).latest_ends[partition] {
                    continue;
                }
                self.check_gap(chunk, partition, offset..next)?;
            }
            chunk.offsets[partition] = next.max(offset);
        }
        Ok(())
    }

    /// Adds a record to `chunk`, which is sent first if the record does not fit.
    fn take(
        &mut self,
        record: &BorrowedMessage,
        saved: &[Position],
        routed: &mut Vec<Routed>,
        chunk: &mut Chunk,
        chunks: &mpsc::Sender<Request>,
    ) -> Result<()> {
        let (partition, offset) = (record.partition() as usize, record.offset());
        if offset < chunk.offsets[partition] {
            return Ok(());
        }
        let follows_gap = offset > chunk.offsets[partition];
        if follows_gap {
            self.check_gap(chunk, partition, chunk.offsets[partition]..offset)?;
        }
        let place = || place_of(record);
        let mut flaw = self.decoder.decode(record.key(), record.payload(), routed).err();
        // Debezium's keys have the names of the table's columns, and are checked by those.
        if flaw.is_none() && chunk.guard.table.is_none() {
            let had_dst_first = !self.trusts_keys && chunk.guard.keying.has_had_dst_first();
            flaw = chunk.keys.flaw(&self.brokers, &mut self.decoder, record, routed, had_dst_first)?.map(Flaw::Bad);
        }
        if let Some(flaw) = flaw {
            let why = match flaw {
                // Compaction may take the record away, and the edges would still be there.
                Flaw::Gap(why) => lost!("{} {why}. {START_AFRESH}", place()),
                Flaw::Undeclared => fatal!("{}", self.decoder.how_to_declare()),
                Flaw::HalfBad(why) => why,
                Flaw::Bad(why) => {
                    routed.clear();
                    why
                }
            };
            let [key, value] = [record.key(), record.payload()].map(|bytes| bytes.map(String::from_utf8_lossy));
            self.rejects.reject(&place(), &why, json!({ "key": key, "value": value }))?;
        }
        if follows_gap {
            self.decoder.fill_gap(record.key(), record.payload(), routed);
        }
        if !self.trusts_keys
            && let Some(loss) =
                chunk.guard.check(&self.brokers, &self.decoder, record, routed, &chunk.offsets, chunk.newest_ms)?
        {
            return Gap { partition, end: offset }.lost(&loss);
        }
        let is_due = |graph: usize| offset >= saved[graph].offset(partition);
        if let Some(doubt) =
            chunk.guard.follow_table(&self.brokers, &self.decoder, record, &chunk.offsets, is_due, routed)?
        {
            return Gap { partition, end: offset + 1 }.lost(&doubt);
        }
        if let Some(lack) = chunk.guard.table.as_ref().and_then(|table| table.lack) {
            self.reach.make_up_for(lack, &place())?;
        }
        let size = NamedUpdate::size_of(routed.iter().map(|(_, update)| update));
        let written_ms = record.timestamp().to_millis().map_or(u64::MAX, |ms| ms as u64);
        routed.retain(|&(graph, _)| is_due(graph));
        routed.sort_by_key(|&(graph, _)| graph);
        let groups = routed.chunk_by(|one, next| one.0 == next.0);
        let awaited = Vec::from_iter(groups.clone().filter_map(|group| {
            Some((group[0].0, chunk.expiries[group[0].0].awaited(group.iter().map(|it| it.1.update), written_ms)?))
        }));
        if !awaited.is_empty() || chunk.updates.iter().any(|updates| updates.size() + size > Body::UPDATES_MAX) {
            self.send(chunk, chunks)?;
            awaited.into_iter().for_each(|(graph, count)| chunk.awaited[graph] = Some(count));
        }
        for group in groups {
            group.iter().for_each(|(graph, named)| chunk.expiries[*graph].note(named.update));
            chunk.updates[group[0].0].push(group.iter().map(|(_, update)| update.clone()));
            chunk.row_sums[group[0].0] = chunk.guard.table.as_ref().and_then(|table| table.sum(group[0].0));
        }
        chunk.offsets[partition] = offset + 1;
        chunk.tails.note(record);
        if chunk.latest.is_none() {
            lock(&chunk.watched).trusted.get_or_insert(Witness::of(record, chunk.newest_ms));
        }
        chunk.newest_ms = chunk.latest.insert(Witness::of(record, chunk.newest_ms)).newest_ms;
        for (graph, _) in routed.drain(..) {
            if chunk.updates[graph].wants_stop() {
                let read = self.position(chunk);
                let position = chunk.position_of(graph, read);
                chunk.updates[graph].stop_at(position);
            }
        }
        Ok(())
    }

    /// Fails if the records since the last call may be of a new topic, or were judged by too few partitions.
    fn check_topic(&self, chunk: &Chunk) -> Result<()> {
        let trusted = lock(&chunk.watched).trusted;
        if let Some((trusted, latest)) = trusted.zip(chunk.latest).filter(|(trusted, latest)| trusted != latest) {
            if chunk.probe.contradicts(trusted)? {
                return made_anew(&self.brokers.topic);
            }
            chunk.probe.ensure_partitions(chunk.offsets.len())?;
            lock(&chunk.watched).trusted = Some(latest);
        }
        Ok(())
    }

    fn send(&mut self, chunk: &mut Chunk, chunks: &mpsc::Sender<Request>) -> Result<()> {
        let began = Instant::now();
        self.check_topic(chunk)?;
        chunk.check_time = began.elapsed();
        self.rejects.sync()?;
        let read = self.position(chunk);
        let shares = (0..chunk.updates.len()).map(|graph| Share {
            updates: std::mem::take(&mut chunk.updates[graph]),
            position: chunk.position_of(graph, read.clone()),
            awaited: chunk.awaited[graph].take(),
        });
        chunks.blocking_send(shares.collect()).ok().context("nothing is saved any more")
    }

    /// Where the reading has got to.
    fn position(&self, chunk: &mut Chunk) -> Position {
        let witness = {
            let mut watched = lock(&chunk.watched);
            let is_read = |(_, ends): &mut (u64, Vec<i64>)| has_reached(&chunk.offsets, ends);
            chunk.caught_up_s = watched.ends.take_if(is_read).map_or(chunk.caught_up_s, |(time_s, _)| time_s);
            chunk.latest.or(watched.trusted)
        };
        let (topic, offsets) = (self.brokers.topic.clone(), chunk.offsets.clone());
        let caught_up_s = chunk.caught_up_s - chunk.caught_up_s % SAVED_STEP_S;
        let is_overtaken = offsets.iter().zip(&chunk.overtakers_ends).any(|(offset, end)| offset < end);
        let mut table = chunk.guard.table.as_ref().map(|table| table.shown.clone());
        table.iter_mut().for_each(|shown| shown.marks.shorten(offsets.len()));
        Position {
            version: VERSION,
            topic,
            mapping: None,
            trims_ids: false,
            tails: chunk.tails.saved(&offsets),
            offsets,
            newest_ms: chunk.newest_ms,
            witness,
            caught_up_s,
            is_overtaken,
            keys: chunk.guard.keying,
            meanings: chunk.keys.meanings,
            placing: (!self.trusts_keys).then_some(chunk.guard.moves.placing),
            table,
            due: Due::default(),
            row_sum: None,
            rows: None,
        }
    }
}

fn made_anew(topic: &str) -> Result<()> {
    lost!(
        "{topic} does not have the records that were read from it, so it was made anew, or has lost its last ones. {START_AFRESH}"
    )
}

fn lacks_next(topic: &str) -> String {
    format!("{topic} no longer has the records that come next, so the graph would lack updates. {START_AFRESH}")
}

/// Lets the library deal with a lost connection. Any other error ends the session.
fn outlast(error: &KafkaError, topic: &str) -> Result<()> {
    use RDKafkaErrorCode::{AutoOffsetReset, OffsetOutOfRange};
    match error.rdkafka_error_code() {
        _ if is_harmless(error) => Ok(()),
        Some(AutoOffsetReset | OffsetOutOfRange) => lost!("{}", lacks_next(topic)),
        _ => Err(error.clone().into()),
    }
}

fn has_reached(offsets: &[i64], ends: &[i64]) -> bool {
    offsets.iter().zip(ends).all(|(next, end)| next >= end)
}

fn lows(watermarks: &[(i64, i64)]) -> Vec<i64> {
    watermarks.iter().map(|&(low, _)| low).collect()
}

fn highs(watermarks: &[(i64, i64)]) -> Vec<i64> {
    watermarks.iter().map(|&(_, high)| high).collect()
}

/// How many records come after those whose offsets add up to `carried`.
fn lag(watermarks: &[(i64, i64)], carried: i64) -> i64 {
    (watermarks.iter().map(|(_, high)| high).sum::<i64>() - carried).max(0)
}

/// Keeps the lag and [`Chunk::watched`] current, until the session ends and `carried` gives nothing.
fn watch_topic(
    consumer: Arc<Consumer>,
    probe: Probe,
    chunk: &Chunk,
    carried: impl Fn() -> Option<i64> + Send + 'static,
    metrics: Metrics,
) {
    let (count, watched) = (chunk.offsets.len(), chunk.watched.clone());
    std::thread::spawn(move || {
        while carried().is_some() {
            std::thread::sleep(IDLE_TICK);
            let found = partition_count(&consumer, &probe.topic);
            if let Err(error) = &found {
                tracing::warn!("{error:#}; connecting anew");
            }
            let is_changed = found.ok().flatten() != Some(count);
            lock(&watched).is_changed |= is_changed;
            let asked_s = now_s();
            let ends = watermarks(&consumer, &probe.topic, count).ok();
            let Some(carried) = carried() else { return };
            metrics.note_lag(ends.as_ref().map(|ends| lag(ends, carried)));
            if let Some(ends) = ends {
                let mut watched = lock(&watched);
                watched.ends.get_or_insert((asked_s, highs(&ends)));
                watched.latest_ends = highs(&ends);
            }
            let trusted = lock(&watched).trusted;
            if trusted.is_some_and(|trusted| probe.contradicts(trusted).unwrap_or(false)) {
                return lock(&watched).is_remade = true;
            }
        }
    });
}
