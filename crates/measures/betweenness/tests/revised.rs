//! Jobs of few changes revise the last job's pairs: cheaply, in their room, and alike on cells that were reloaded.

use roundhouse_betweenness::{Effort, Method};
use roundhouse_model::{Op, Update};
use roundhouse_workload::routes::{self, Tiers, Traffic};

use crate::support::{Published, Rig, complete, cramped, inserts, measure, side_by_side};

const FEW: Effort = Effort { samples: 0, visits_per_cell: 4_000_000, pairs_max: 6_000, ..Effort::USUAL };

/// Whether only one cell gathered the graph, where all did for `new`.
fn is_revision(result: &Published, new: &Published) -> bool {
    result.summary.method() == Method::Pairs && result.sent_bytes < new.sent_bytes / 2
}

#[test]
fn revisions_keep_every_room_and_come_out_the_same_on_reloaded_cells() {
    let routes = routes::tiered(40_000, Tiers::USUAL, 1);
    side_by_side([cramped(2, 2, 1), cramped(2, 3, 1).lean(), measure(2, 2, 1)], |measure| {
        let [mut steady, mut reloaded] = [(); 2].map(|()| Rig::new(measure.clone().with_effort(FEW)));
        let mut run = |updates: Vec<Update>| {
            let result = steady.run(&updates);
            assert!(result == reloaded.run(&updates));
            reloaded.reload();
            result
        };
        let mut traffic = Traffic::new(routes.clone(), 1);
        let first = run(traffic.load(usize::MAX));
        let lone_edges = inserts((0..300).map(|at| (2 * at, 2 * at + 1, 1)).collect());
        for updates in [traffic.stream(1), traffic.stream(30), lone_edges, traffic.stream(30)] {
            assert!(is_revision(&run(updates), &first));
        }
    });
}

#[test]
fn a_new_shortcut_that_most_pairs_take_has_new_pairs_drawn() {
    let routes = routes::tiered(30_000, Tiers::USUAL, 1);
    let mut rig = Rig::new(measure(2, 4, 1).with_effort(FEW));
    let first = rig.run(&inserts(routes));
    let result = rig.run(&inserts((0..20).map(|hub| (hub, 1 << 40, 1)).collect()));
    assert!(!is_revision(&result, &first) && result.top[0].vertex == 1 << 40, "{:?}", result.top[0]);
    assert!(is_revision(&rig.run(&[Update::on_vertex(Op::DeleteVertex, 29_000)]), &first));
}

/// The pairs that cross the link have outgrown their memory, and a few of them stand for all.
#[test]
fn the_port_of_a_remote_island_keeps_its_score_until_its_link_closes() {
    const PORT: u64 = 40_000;
    let island = complete(200, 1_000).into_iter().map(|(a, b, weight)| (PORT + a, PORT + b, weight));
    let mainland = routes::tiered(PORT as usize, Tiers::USUAL, 1);
    let mut rig = Rig::new(cramped(2, 2, 1).with_effort(Effort { sources_min: 8, ..FEW }));
    let first = rig.run(&inserts(mainland.into_iter().chain(island).chain([(100, PORT, 500_000)]).collect()));
    let score = rig.score(first.summary, PORT);
    let revised = rig.run(&[Update::weighted(1 << 40, PORT - 1, 9_000)]);
    assert!(is_revision(&revised, &first) && score > 0.005 && rig.score(revised.summary, PORT) == score);
    let closed = rig.run(&[Update::delete(100, PORT)]);
    assert!(rig.score(closed.summary, PORT) < score / 20.0);
}

/// A pair of two depots' customers took a few steps, and now crosses a whole town.
#[test]
fn roads_that_make_pairs_far_dearer_end_the_revision() {
    const DEPOTS: [u64; 2] = [10_000, 10_001];
    let customers = (0..14_000).map(|at| (DEPOTS[usize::from(at >= 12_000)], 20_000 + at, 10));
    let mut rig = Rig::new(measure(2, 2, 1).on_own_nodes().with_effort(Effort { pairs_max: 20_000, ..FEW }));
    let first = rig.run(&inserts(customers.chain(routes::grid(900, 1_000, 1)).collect()));
    let revised = rig.run(&[Update::weighted(DEPOTS[0], 40_000, 10)]);
    let joined = rig.run(&inserts(vec![(DEPOTS[0], 0, 100), (DEPOTS[1], 899, 100)]));
    let samples = [first, revised, joined].map(|result| result.summary.samples);
    assert!(samples[..2] == [20_000; 2] && samples[2] < 20_000, "{samples:?}");
}
