//! What is inside the measures' messages, checkpoints and summaries. The samples come from real jobs on a small grid.

use std::sync::Arc;

use bytes::Bytes;
use roundhouse_betweenness::{Betweenness, Effort};
use roundhouse_matching::{Exact, Filter, Matching};
use roundhouse_model::{Batch, CellId, Grid, Update, mix};
use roundhouse_plan::{BETWEENNESS, MATCHING};
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Cell, Change, Key, Lockstep, Measure, Moment, Setup, View};
use roundhouse_sim_machine::SimDisk;
use roundhouse_store::{History, checkpoint};
use roundhouse_workload::Workload;
use roundhouse_workload::routes::{Traffic, roads};

use super::disk::{contents, file_with};
use super::{choose, chosen};
use crate::Target;

/// The cell whose messages and checkpoints are damaged.
const VICTIM: CellId = CellId(0);

/// One job, as the victim saw it.
struct Job {
    /// Its checkpoint before the job.
    before: Vec<u8>,
    updates: Vec<Update>,
    inboxes: Vec<(Moment, Vec<Bytes>)>,
    summary: Bytes,
}

/// Whose jobs are damaged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Method {
    Auction,
    Filter,
    /// Its cells are too small for its passes, so it has sleepers, wide passes and singles.
    LaggingFilter,
    Exact,
    Betweenness,
}

/// A load, and then some changes.
fn record(method: Method) -> (Arc<dyn Measure>, Vec<Job>) {
    let grid = if method == Method::Exact { Grid::new(1, 1) } else { Grid::new(2, 2) };
    let setup = Setup { seed: 1, grid, cell_bytes_max: 47 << 20, epsilon_thousandths: 100 };
    let (measure, batches): (Arc<dyn Measure>, _) = match method {
        Method::Auction => {
            let mut graph = Workload::wide(1_000, 1);
            (
                Arc::new(Matching::new(setup)),
                vec![graph.load(usize::MAX), graph.stream(200), graph.stream(10), Vec::new()],
            )
        }
        Method::Filter | Method::Exact => {
            let (matching, switch_cost) = (Matching::new(setup).weighted(true).with_costs(None, 30), Some(30));
            // A graph that is solved whole passes no filter, so that one has many light edges too.
            let (matching, light_edges) = match method {
                Method::Filter => (matching.filtered(Filter { switch_cost }), 8_200),
                _ => (matching.solved_exactly(Exact { switch_cost, ..Exact::default() }), 0),
            };
            let light = (0..light_edges).map(|number| Update::weighted(100 + number / 91, 100 + number % 91, 1));
            let bid = |number| Update::weighted(mix(number) % 100, mix(!number) % 80, 1 + (mix(number) >> 54) as u32);
            let load = (0..300).map(bid).chain(light).chain([Update::capacity(0, 5)]).collect();
            let changes = (300..400).map(bid).chain([Update::claim(bid(0).src, bid(0).dst, 7)]).collect();
            (Arc::new(matching), vec![load, changes, (400..430).map(bid).collect(), Vec::new()])
        }
        Method::LaggingFilter => {
            let matching = Matching::new(Setup { cell_bytes_max: 1, ..setup }).weighted(true).with_costs(None, 30);
            let bid = |number, least| Update::weighted(number, number % 400, least + (mix(number) >> 58) as u32);
            let fleets = (0..400).map(|right| Update::capacity(right, 2));
            let load = (0..800).map(|it| bid(it, 100)).chain(fleets).collect();
            let rivals = (800..1600).map(|it| bid(it, 1_000)).chain([Update::claim(0, 0, 7)]).collect();
            (Arc::new(matching.filtered(Filter { switch_cost: Some(30) })), vec![load, rivals, Vec::new(), Vec::new()])
        }
        Method::Betweenness => {
            let mut graph = Traffic::new(roads(100, 1), 1);
            // The first two jobs take the two short ways of small graphs, and the others the long one.
            let measure = Betweenness::new(setup).with_effort(Effort { small_edges_max: 4, ..Effort::USUAL });
            (Arc::new(measure), vec![graph.load(1), graph.load(30), graph.load(usize::MAX), graph.stream(5)])
        }
    };
    let (mut grid, lanes) = (Lockstep::new(measure.clone()), measure.lanes_of(VICTIM));
    let run = |(batch, mut updates): (u64, Vec<Update>)| {
        let (before, mut inboxes) = (grid.reload(VICTIM), Vec::new());
        let report = grid.run_watched(Batch(batch), &updates, |cell, at, inbox| {
            inboxes.extend((cell == VICTIM).then(|| (at, inbox.to_vec())));
        });
        updates.retain(|update| lanes.contains(&measure.lane(update)));
        Job { before, updates, inboxes, summary: report.outcome.summary }
    };
    let jobs = (1..).zip(batches).map(run).collect();
    (measure, jobs)
}

impl Job {
    fn load(&self, measure: &dyn Measure) -> Box<dyn Cell> {
        measure.load_cell(VICTIM, &mut &self.before[..]).expect("a cell loads what it saved")
    }

    /// Replays the job up to `round`, and has `message` arrive then in place of the one from `sender`.
    fn replay(&self, measure: &dyn Measure, round: usize, sender: usize, message: &[u8]) -> Option<()> {
        let (at, mut inbox) = self.inboxes.get(round)?.clone();
        *inbox.get_mut(sender)? = Bytes::copy_from_slice(message);
        let (mut cell, mut view) = (self.load(measure), Vec::new());
        cell.apply(&self.updates);
        for (at, inbox) in self.inboxes[..round].iter().cloned().chain([(at, inbox)]) {
            cell.step(at, inbox, &mut view);
        }
        Some(())
    }
}

/// An input is a job, a round and a sender, a byte each, and then that message.
///
/// A cell may stop at a message that contradicts what it knows. Such a message has passed two checksums and comes from a
/// node of this cluster, so it shows a bug, and going on could publish a wrong result.
pub(super) fn messages(method: Method) -> Target {
    let ((measure, jobs), mut samples) = (record(method), Vec::new());
    for (number, job) in jobs.iter().enumerate() {
        for (round, (_, inbox)) in job.inboxes.iter().enumerate() {
            let messages = inbox.iter().enumerate();
            samples.extend(messages.map(|(sender, message)| chosen(number, &chosen(round, &chosen(sender, message)))));
        }
    }
    let target = Target::new(samples, move |input| match choose(&jobs, input) {
        Some((job, &[round, sender, ref message @ ..])) => {
            job.replay(&*measure, round.into(), sender.into(), message).is_some()
        }
        _ => false,
    });
    Target { may_stop: |file| !file.starts_with("crates/testing/fuzz"), ..target }
}

/// An input is a checkpoint's file without its checksum, which is added, so that the damage gets past it.
pub(super) fn checkpoints(method: Method) -> Target {
    let ((measure, jobs), disk) = (record(method), SimDisk::new(0).mount());
    let id = if method == Method::Betweenness { BETWEENNESS } else { MATCHING };
    let (which, key) = (Holding { measure: id, cell: VICTIM, batch: Batch(1) }, Key::first(0, 0));
    let mut history = History::new(disk.clone());
    history.begin(which.batch);
    (0..3).for_each(|id| history.record(Change { key: Key { id, ..key }, old: None, new: Some(id) }));
    history.commit().expect("the disk works");
    let sample = |job: &Job| {
        let draft = checkpoint::Draft::begin(
            None,
            file_with(&*disk, &[]),
            which,
            &mut *job.load(&*measure),
            &history,
            Default::default(),
        );
        let file = draft.and_then(|draft| draft.finish(&Default::default())).expect("the disk works");
        contents(&*file).split_last_chunk::<4>().expect("it has a checksum").0.to_vec()
    };
    Target::new(Vec::from_iter(jobs.iter().map(sample)), move |input| {
        let file = file_with(&*disk, &[input, &crc32fast::hash(input).to_le_bytes()].concat());
        let Ok((_, history, _)) = checkpoint::read(&file, which, &*measure, disk.clone()) else { return false };
        let results = history.results();
        results.remembers(which.batch) && results.scan(Batch(0), which.batch, key, usize::MAX).is_ok()
    })
}

/// A summary that decodes must encode to the same bytes.
pub(super) fn summaries(methods: [Method; 2]) -> Target {
    let samples = methods.into_iter().flat_map(|it| record(it).1).map(|job| job.summary);
    Target::new(samples, |input| {
        let exactness = roundhouse_matching::Exactness::decode(input);
        let matching = roundhouse_matching::Summary::decode(input)
            .map(|summary| exactness.map_or_else(|| summary.encode(), |it| it.encode_after(&summary)));
        let freight = roundhouse_betweenness::Freight::decode(input);
        let betweenness = roundhouse_betweenness::Summary::decode(input).map(|summary| summary.encode_with(freight));
        matching.into_iter().chain(betweenness).inspect(|encoded| assert_eq!(encoded, input)).count() > 0
    })
}
