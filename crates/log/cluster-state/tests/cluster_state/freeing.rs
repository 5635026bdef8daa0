//! An insert waits for the room of deletes for as long as that really comes back.

use roundhouse_cluster_state::leader::FreeingWaits;
use roundhouse_cluster_state::{Command, Obstacle, Verdict};
use roundhouse_model::LayoutId;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};

use crate::bench::{Bench, delete, insert, report};

/// A node that the matching has filled, and its leader.
struct Full(Bench, FreeingWaits);

impl Full {
    fn new() -> Self {
        let mut bench = Bench::upgraded(Cluster { quota_bytes_max: Some(100_000), ..Cluster::of_size(1) });
        bench.save(insert(MATCHING, 90_000)).unwrap();
        bench.run(false, [90_000, 0]);
        Self(bench, FreeingWaits::default())
    }

    /// Publishes a delete half a second later. The matching then needs `cell_bytes`, and has work left.
    fn shrink_to(&mut self, cell_bytes: u64) {
        self.0.pass_ms(500);
        self.0.save(delete(MATCHING)).unwrap();
        let mut tidying = report(MATCHING, self.0.try_close(false).unwrap(), cell_bytes);
        tidying.outcome.unfinished = true;
        self.0.commit(Command::Publish(tidying));
    }

    fn obstacle(&mut self, measure: LayoutId) -> Obstacle {
        let (Bench { cluster_state, now_ms, .. }, request) = (&self.0, insert(measure, 50_000));
        let verdict = self.1.review(cluster_state, &request, cluster_state.judge(&request, *now_ms), *now_ms);
        let Verdict::Refuse(obstacle) = verdict else { panic!("it does not fit") };
        obstacle
    }

    fn obstacles(&mut self, needs: impl IntoIterator<Item = u64>) -> Vec<Obstacle> {
        Vec::from_iter(needs.into_iter().map(|cell_bytes| {
            self.shrink_to(cell_bytes);
            self.obstacle(MATCHING)
        }))
    }
}

#[test]
fn a_trickle_of_deletes_puts_the_507_off_for_two_seconds_and_a_great_deletion_until_it_is_over() {
    for (quota, refusal) in [(None, Obstacle::Full), (Some(95_000), Obstacle::Quota { max_bytes: 95_000 })] {
        let mut full = Full::new();
        full.0.commit(Command::SetQuota("compat".into(), quota));
        assert_eq!(full.obstacles((0..4).map(|at| 90_000 - at)), [Obstacle::Freeing; 4]);
        assert_eq!(full.obstacles((1..=100).map(|at| 90_000 - 10 * at)), [refusal; 100]);
        assert_eq!(full.obstacles((1..=20).map(|at| 89_000 - 1_000 * at)), [Obstacle::Freeing; 20]);
        assert_eq!(full.obstacles([69_000; 4]).pop(), Some(refusal));
    }
}

#[test]
fn no_507_comes_while_the_cells_that_are_freeing_publish_nothing() {
    let mut full = Full::new();
    assert_eq!(full.obstacles([90_000]), [Obstacle::Freeing]);
    full.0.pass_ms(20_000);
    assert_eq!(full.obstacle(MATCHING), Obstacle::Freeing);
}

#[test]
fn the_room_of_deletes_is_waited_for_by_neighbours_too_and_after_a_small_insert() {
    let mut full = Full::new();
    full.shrink_to(80_000);
    full.0.save(insert(MATCHING, 1)).unwrap();
    assert_eq!([MATCHING, BETWEENNESS].map(|measure| full.obstacle(measure)), [Obstacle::Freeing; 2]);
}
