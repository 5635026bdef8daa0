//! What keeps the jobs of a stream short, on graphs with hubs or with very many vertices.

use std::sync::Arc;

use super::common::{Checked, ROOMY, inserts, matching, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Summary, Table};
use roundhouse_model::{Batch, CellId, FormatVersion, Update};
use roundhouse_rounds::Lockstep;
use roundhouse_workload::{Edge, Workload};

const HUB: u64 = u64::MAX;
const HUB_EDGES: [fn(u64) -> Edge; 2] = [|i| (HUB, i), |i| (i, HUB)];

#[test]
fn a_hub_that_arrives_fast_costs_no_job_an_exchange() {
    side_by_side(HUB_EDGES, |edge| {
        let mut grid = Checked::new(setup(6, (3, 3), 3 << 20));
        grid.run(&inserts((0..80_000).map(|i| (i, i))));
        grid.rest();
        assert_eq!(grid.run(&inserts((0..4_900).map(|i| edge(100_000 + i)))).exchanges, 2);
        assert_eq!(grid.run(&inserts((0..4_900).map(|i| edge(200_000 + i)))).exchanges, 2);
    });
}

#[test]
fn a_skimmed_hub_that_is_free_finds_its_only_free_neighbour_in_a_stream() {
    side_by_side(HUB_EDGES, |edge| {
        let mut grid = Lockstep::new(Arc::new(matching(setup(7, (2, 2), ROOMY)).weighted(true)));
        let mut batches = (1..).map(Batch);
        let mut run = |updates: &[Update]| {
            Summary::decode(&grid.run(batches.next().unwrap(), updates).outcome.summary).unwrap().size
        };
        let light = |(left, right)| Update::weighted(left, right, 10);
        let (count, mut trickle) = (24_000, (0..).map(|id| light((2 * id, 2 * id + 1))));
        // Each of the hub's neighbours has two far heavier edges, so the hub stays free.
        let heavy = (0..2 * count).map(|i| if edge(0).0 == HUB { (i, i % count) } else { (i % count, i) });
        let heavy = heavy.map(|(left, right)| Update::weighted(left, right, 100));
        run(&Vec::from_iter(heavy.chain((0..count).map(edge).map(light))));
        for (left, right) in (1_000_000..1_000_008).map(edge) {
            assert_eq!(trickle.by_ref().take(4).map(|update| run(&[update])).last(), Some(count));
            run(&[light((left, right))]);
            assert_eq!(trickle.by_ref().take(3).map(|update| run(&[update])).last(), Some(count + 1));
            run(&[Update::delete(left, right)]);
        }
    });
}

#[test]
fn cells_that_are_loaded_again_skim_the_same_edges() {
    side_by_side(HUB_EDGES, |edge| {
        let [plain, reloaded] = [false, true].map(|reloads| {
            let mut grid = Lockstep::new(Arc::new(matching(setup(8, (2, 2), ROOMY))));
            let load = (0..40_000).filter(|i| i % 4 > 0).map(|i| (i, i)).chain((0..40_000).map(edge));
            grid.run(Batch(1), &inserts(load));
            Vec::from_iter((2..16).map(|batch| {
                (0..4).filter(|_| reloads).for_each(|cell| drop(grid.reload(CellId(cell))));
                let own = grid.entries(Table::PairsByLeft as u8).filter(|it| it.0 != it.1);
                let mut updates = Vec::from_iter(own.map(|(left, right, _)| Update::delete(left, right)));
                updates.push(Update::insert(100_000 + batch, 100_000 + batch));
                grid.run(Batch(batch), &updates).outcome.summary
            }))
        });
        assert_eq!(plain, reloaded);
    });
}

#[test]
fn a_stream_on_a_wide_graph_sends_a_tenth_less_than_with_sweeps_and_proves_as_much() {
    let [(old_bytes, old), (bytes, new)] = [17, 18].map(|format| {
        FormatVersion(format).applying_to(|| {
            let mut workload = Workload::wide(300_000, 9).with_hub(None);
            let mut grid = Lockstep::new(Arc::new(matching(setup(9, (2, 2), 12 << 20))));
            grid.run(Batch(1), &workload.load(usize::MAX));
            let reports = Vec::from_iter((2..42).map(|batch| grid.run(Batch(batch), &workload.stream(1500))));
            let last = Summary::decode(&reports[reports.len() - 1].outcome.summary).unwrap();
            (reports.iter().map(|it| it.sent_bytes).sum::<u64>(), last.weight as f64 / last.upper_bound as f64)
        })
    });
    assert!(bytes < old_bytes / 10 * 9 && new > old - 0.001, "{:?}", [(old_bytes, old), (bytes, new)]);
}
