//! A slow graph's updates are carried to the log's end, and read back the same from a log that is cut past them.

use std::collections::BTreeMap;

use proptest::prelude::*;
use roundhouse_cluster_state::{Answer, Closing, Command, Mark, MigrationPlan};
use roundhouse_model::{Batch, Grid, LayoutId, Records};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{LogIndex, Request, SourceStep};

use crate::bench::{Bench, delete, from, report};

const LOG_BYTES_MAX: u64 = 2 << 20;

/// A cluster state beside the entries that it has not cut, while betweenness is in a job that does not end.
struct Stuck {
    bench: Bench,
    log: BTreeMap<u64, Command>,
    saved: Vec<Records>,
    /// The newest layout of betweenness.
    slow: LayoutId,
}

impl Stuck {
    fn new() -> Self {
        Self::within(Cluster::of_size(3))
    }

    fn within(cluster: Cluster) -> Self {
        let bench = Bench::new(Cluster { log_bytes_max: Some(LOG_BYTES_MAX), ..cluster });
        let mut stuck = Self { bench, log: BTreeMap::new(), saved: Vec::new(), slow: BETWEENNESS };
        assert!(stuck.write(10, 10));
        stuck.run_matching(vec![BETWEENNESS]);
        stuck.bench.pass_ms(31_000);
        stuck
    }

    fn commit(&mut self, command: Command) -> Answer {
        let answer = self.bench.commit(command.clone());
        self.log.insert(self.bench.cluster_state.stamp().committed, command);
        self.log = self.log.split_off(&(self.bench.cluster_state.cut() + 1));
        answer
    }

    /// Saves one entry with a request for each graph and a repeat. Says whether betweenness took its own.
    fn write(&mut self, slow_bytes: usize, matching_bytes: usize) -> bool {
        let seq = self.saved.len() as u64 + 1;
        let records = |len| Records::from(bytes::Bytes::from_iter(seq.to_le_bytes().into_iter().cycle().take(len)));
        let slow = from("p", seq, 0, Request { records: records(slow_bytes), ..delete(self.slow) });
        let mut requests = vec![Request { records: records(matching_bytes), ..delete(MATCHING) }];
        requests.extend(std::iter::repeat_n(slow, if slow_bytes > 0 { 2 } else { 0 }));
        let Answer::Saved(fates) = self.commit(Command::Save(requests)) else { panic!() };
        assert!(fates[0].is_ok(), "the matching is refused: {fates:?}");
        let is_taken = fates.get(1).is_some_and(Result::is_ok);
        self.saved.extend(is_taken.then(|| records(slow_bytes)));
        is_taken
    }

    fn run_matching(&mut self, joining: Vec<LayoutId>) -> Batch {
        let Answer::Closed(Ok(batch)) = self.commit(Command::Close(Closing { joining, ..Closing::default() })) else {
            panic!()
        };
        self.commit(Command::Publish(report(MATCHING, batch, 0)));
        self.commit(Command::Stabilize(MATCHING, batch));
        self.bench.pass_ms(1_000);
        batch
    }

    fn begin_move(&mut self) {
        let ((layout, policy), (placement, need)) = (self.bench.plan.shape(false, Grid::new(1, 1)), Default::default());
        let plan =
            MigrationPlan { from: self.slow, layout, policy, placement, need, saved_updates: 0, update_bytes: 0 };
        assert_eq!(self.commit(Command::MigrationPlan(Box::new(plan))), Answer::Noted);
        self.slow = self.bench.cluster_state.heir(self.slow).unwrap();
    }

    /// Writes twice the log's limit to the matching within 20 s, and a little to betweenness. Nothing may be refused.
    fn flood_matching(&mut self) {
        for _ in 0..20 {
            assert!(self.write(10, LOG_BYTES_MAX as usize / 10));
            self.run_matching(Vec::new());
            while let Some(carrier) = self.next_carrier() {
                assert_eq!(self.commit(carrier), Answer::Noted);
            }
        }
    }

    fn next_carrier(&self) -> Option<Command> {
        let mut plan = self.bench.cluster_state.carry_plan()?;
        plan.reads.clone().iter().all(|read| plan.take(read, self.entry(read.holder)));
        Some(plan.finish())
    }

    fn entry(&self, index: u64) -> &Command {
        assert!(index > self.bench.cluster_state.cut(), "entry {index} is cut");
        self.log.get(&index).unwrap_or(&Command::Tick)
    }

    /// What a relay of betweenness is fed from the start.
    fn replay(&self) -> Vec<Records> {
        let (mut after, mut fed) = (LogIndex(0), Vec::new());
        while after.0 < self.bench.cluster_state.stamp().committed {
            let stretch = self.bench.cluster_state.stretch(BETWEENNESS, after).unwrap();
            for &(LogIndex(index), mark) in &stretch.marks {
                let Mark::Saved { skipped } = mark else { continue };
                let applied = self.entry(stretch.carriers.holder(index)).applied(index, skipped);
                fed.extend(applied.filter(|it| it.0 == BETWEENNESS).map(|(_, records)| records.clone()));
            }
            after = stretch.through;
        }
        fed
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Some carriers are committed late and a second time, as a deposed leader's may be.
    #[test]
    fn a_replay_reads_each_update_once_however_often_it_was_carried(
        steps in prop::collection::vec((prop_oneof![Just(0), 8..12_000_usize], 0..100_000_usize, 0..8), 300)
    ) {
        let (mut stuck, mut late) = (Stuck::new(), Vec::new());
        for (slow_bytes, matching_bytes, dice) in steps {
            stuck.write(slow_bytes, matching_bytes);
            stuck.run_matching(Vec::new());
            if let Some(carrier) = late.pop_if(|_| dice == 0) {
                stuck.commit(carrier);
            }
            while let Some(carrier) = stuck.next_carrier() {
                late.extend((dice == 1).then(|| carrier.clone()));
                prop_assert_eq!(stuck.commit(carrier), Answer::Noted);
                prop_assert!(stuck.replay() == stuck.saved);
            }
        }
        prop_assert!(stuck.replay() == stuck.saved && stuck.saved.len() > 50 && stuck.bench.cluster_state.cut() > 1_000);
    }
}

#[test]
fn only_the_slow_graph_waits_once_it_has_filled_a_quarter_of_the_log() {
    let mut stuck = Stuck::new();
    let taken_count = (0..100).take_while(|_| stuck.write(32 << 10, 0)).count() as u64;
    assert_eq!(taken_count, LOG_BYTES_MAX / 4 / (32 << 10));
    stuck.commit(Command::Publish(report(BETWEENNESS, Batch(1), 0)));
    assert!(stuck.write(10, 0));
}

#[test]
fn a_slow_graph_is_carried_under_manual_batches() {
    let mut stuck = Stuck::within(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    stuck.flood_matching();
    assert!(stuck.replay() == stuck.saved);
}

#[test]
fn a_graph_is_still_carried_after_its_old_layout_has_ended_the_long_job() {
    let mut stuck = Stuck::new();
    stuck.begin_move();
    stuck.commit(Command::Publish(report(BETWEENNESS, Batch(1), 0)));
    stuck.flood_matching();
}

#[test]
fn a_slow_graph_that_is_moving_may_fill_a_whole_quarter_of_the_log() {
    let mut stuck = Stuck::new();
    assert!((0..6).all(|_| stuck.write(32 << 10, 0)));
    stuck.begin_move();
    stuck.bench.pass_ms(31_000);
    let taken_count = (0..100).take_while(|_| stuck.write(32 << 10, 0)).count() as u64;
    assert_eq!(6 + taken_count, LOG_BYTES_MAX / 4 / (32 << 10));
}

#[test]
fn a_carrier_keeps_how_its_requests_have_moved_their_sources() {
    let mut stuck = Stuck::new();
    stuck.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
    let (name, position) = ("feed".into(), Some("7".into()));
    let step = SourceStep { name, version: 0, position, fingerprint: 7, is_unawaited: false };
    let [taken, refused] = [step.clone(), SourceStep { version: 99, ..step.clone() }]
        .map(|step| Request { source: Some(step), ..delete(BETWEENNESS) });
    stuck.commit(Command::Save(vec![taken, refused]));
    let index = stuck.bench.cluster_state.stamp().committed;
    for _ in 0..2 {
        let cut = stuck.bench.cluster_state.stamp().committed;
        stuck.flood_matching();
        let holder = stuck.bench.cluster_state.carriers().holder(index);
        assert!(holder > cut);
        assert_eq!(Vec::from_iter(stuck.entry(holder).steps(index, 0).unwrap()), [(BETWEENNESS, &step)]);
    }
}
