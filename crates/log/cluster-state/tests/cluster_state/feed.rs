//! What a new relay is fed, through moves, refused imports, cuts and restarts, and on trails of many pages.

use std::collections::BTreeMap;

use roundhouse_cluster_state::{Answer, Closing, Command, Mark, MigrationPlan, Task};
use roundhouse_model::{Batch, Coin, Grid, LayoutId, NodeId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_rounds::Need;

use crate::bench::{Bench, delete, from, report};

/// An entry, and a slot among its requests.
type Place = (u64, usize);

/// A cluster state, and all that it was sent.
struct Story {
    bench: Bench,
    /// The measures that each entry's requests name.
    named: BTreeMap<u64, Vec<LayoutId>>,
    /// The measure, the entry, the slot and the batch of every applied request.
    applied: Vec<(LayoutId, u64, usize, Batch)>,
    /// The batch of the jobs that each measure has reported.
    reported: BTreeMap<LayoutId, Batch>,
}

impl Story {
    /// Commits an entry with repeats, conflicts, and requests for layouts that have ended or are yet to come.
    fn save(&mut self, coin: Coin) {
        let (heir, next) =
            (self.bench.cluster_state.heir(MATCHING).unwrap(), self.bench.cluster_state.placement().next_measure);
        let measure = |coin: Coin| match coin.below(0, 30) {
            0 => LayoutId(coin.below(1, u64::from(next.0) + 1) as u32),
            1 | 2 => BETWEENNESS,
            _ => heir,
        };
        let count = 1 + coin.below(2, 1 << (2 * coin.below(3, 4)));
        let measures = Vec::from_iter((0..count).map(|slot| measure(coin.with(slot))));
        let mut position = self.applied.len() as u64;
        let requests = (0..).zip(&measures).scan(position, |seq, (slot, &measure)| {
            *seq += u64::from(coin.with(slot).below(4, 4) > 0);
            Some(from("p", *seq, 0, delete(measure)))
        });
        let Answer::Saved(fates) = self.bench.commit(Command::Save(requests.collect())) else { panic!() };
        let index = self.bench.cluster_state.stamp().committed;
        for (slot, receipt) in fates.into_iter().enumerate().filter_map(|(slot, fate)| Some((slot, fate.ok()?))) {
            if receipt.position > std::mem::replace(&mut position, receipt.position) {
                self.applied.push((measures[slot], index, slot, receipt.batch));
            }
        }
        self.named.insert(index, measures);
        (0..coin.below(5, 14)).for_each(|_| self.bench.pass_ms(10));
    }

    fn migration_plan(&mut self) {
        let (layout, policy) = self.bench.plan.shape(true, Grid::new(1, 1));
        let placement = [Task::Run, Task::Relay].map(|task| (NodeId(0), task, 0)).into();
        let (from, need) = (self.bench.cluster_state.heir(MATCHING).unwrap(), Need::default());
        let migration_plan = MigrationPlan { from, layout, policy, placement, need, saved_updates: 0, update_bytes: 0 };
        self.bench.commit(Command::MigrationPlan(Box::new(migration_plan)));
    }

    /// Reports the next job of `measure`. An import waits for the old cells, as it needs their export.
    fn publish(&mut self, measure: LayoutId) {
        let (cluster_state, reported) = (&self.bench.cluster_state, self.reported.get(&measure).copied());
        let is_early = cluster_state.newest(measure) < cluster_state.placement().measures[&measure].graph.since;
        let next = self.feed(measure).1.into_iter().map(|(_, batch)| batch).find(|&batch| Some(batch) > reported);
        if let Some(batch) = next.filter(|_| !is_early) {
            self.bench.commit(Command::Publish(report(measure, batch, 0)));
            self.reported.insert(measure, batch);
        }
    }

    /// The requests that a new relay of `measure` is fed, as the log's nodes pick them, and its jobs.
    fn feed(&self, measure: LayoutId) -> (Vec<Place>, Vec<(u64, Batch)>) {
        let (cluster_state, mut fed, mut jobs) = (&self.bench.cluster_state, Vec::new(), Vec::new());
        let mut after = cluster_state.placement().measures[&measure].stable.closed_at;
        while after.0 < cluster_state.stamp().committed {
            let stretch = cluster_state.stretch(measure, after).unwrap();
            for &(index, mark) in &stretch.marks {
                let is_own = |of| of == stretch.former_at(index).unwrap_or(measure);
                match mark {
                    Mark::Closed(job) => jobs.push((index.0, job.batch)),
                    Mark::Weighed => {}
                    Mark::Saved { skipped } => {
                        assert!(index.0 > cluster_state.cut());
                        let slots = self.named.get(&index.0).into_iter().flatten().enumerate();
                        let picked = slots.filter(|&(slot, &of)| is_own(of) && skipped >> slot & 1 == 0);
                        fed.extend(picked.map(|(slot, _)| (index.0, slot)));
                    }
                }
            }
            after = stretch.through;
        }
        (fed, jobs)
    }

    fn check(&self, measure: LayoutId) {
        let (part, (fed, jobs)) = (&self.bench.cluster_state.placement().measures[&measure], self.feed(measure));
        let is_own = |of| of == measure || part.graph.former_ids.contains(&of);
        let owed = self.applied.iter().filter(|it| is_own(it.0) && it.3 > part.stable.batch.max(part.graph.since));
        assert!(owed.clone().map(|&(_, index, slot, _)| (index, slot)).eq(fed));
        assert!(
            owed.into_iter().all(|&(_, index, _, batch)| jobs.iter().all(|job| (index < job.0) == (batch <= job.1)))
        );
    }
}

#[test]
fn every_layout_is_fed_each_applied_request_once_and_no_other() {
    let mut layout_count = 0;
    for seed in 0..24 {
        let cluster =
            Cluster { manual_batches: seed % 2 == 0, checkpoint_every_bytes: Some(9_000), ..Cluster::of_size(1) };
        let (named, applied, reported) = Default::default();
        let mut story = Story { bench: Bench::new(cluster), named, applied, reported };
        for coin in (0..300).map(|step| Coin::new(seed).with(step)) {
            let measures = Vec::from_iter(story.bench.cluster_state.measures());
            let measure = measures[coin.below(0, measures.len() as u64) as usize];
            let pending = story.bench.cluster_state.placement().measures[&measure].pending;
            let closing = Closing { joining: story.bench.cluster_state.graphs().collect(), ..Closing::default() };
            match coin.below(1, 100) {
                0 => (0..2_000).for_each(|entry| story.save(coin.with(entry))),
                1..25 => story.save(coin.with(0)),
                25..35 => drop(story.bench.commit(Command::Close(closing))),
                35..70 => story.publish(measure),
                70..88 => drop(pending.map(|batch| story.bench.commit(Command::Stabilize(measure, batch)))),
                88..93 => story.migration_plan(),
                93..96 => drop(story.bench.commit(Command::Reimport(measure))),
                _ => {
                    story.bench.cluster_state =
                        postcard::from_bytes(&postcard::to_stdvec(&story.bench.cluster_state).unwrap()).unwrap()
                }
            }
            story.bench.cluster_state.graphs().for_each(|measure| story.check(measure));
        }
        assert!(story.bench.cluster_state.cut() > 0 && story.applied.len() > 100, "seed {seed}");
        layout_count += story.bench.cluster_state.placement().next_measure.0;
    }
    assert!(layout_count > 150, "{layout_count}");
}
