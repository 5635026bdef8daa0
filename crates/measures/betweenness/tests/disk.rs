//! A job's temporary files follow the size of the graph, and not the number of pairs or the length of their paths.

use roundhouse_betweenness::{Effort, Method};

use crate::support::{Rig, cramped, inserts, measure, side_by_side, tail};

/// The views have the rest of the 150 that are promised.
const EDGE_BYTES_MAX: u64 = 120;

#[test]
fn many_long_paths_take_little_of_the_disk_and_give_every_edge_its_score() {
    const DEPOTS: u64 = 40;
    let effort = Effort { samples: 0, pairs_max: 200_000, visits_per_cell: 15_000_000, ..Effort::USUAL };
    let cases = [(measure(1, 1, 1), 1, 10_000), (cramped(1, 1, 1), 1, 10_000), (cramped(3, 3, 1).lean(), 9, 60_000)];
    side_by_side(cases, |(measure, cells, customers)| {
        let routes = tail(1, DEPOTS - 1).chain((0..customers).map(|at| (at % DEPOTS, DEPOTS + at, 1)));
        let mut rig = Rig::new(measure.with_effort(effort));
        let result = rig.run(&inserts(routes.collect()));
        let edge_bytes = rig.disk_peak_bytes() / cells / result.summary.edges;
        assert_eq!(result.summary.method(), Method::Pairs);
        assert!(edge_bytes <= EDGE_BYTES_MAX, "{edge_bytes} bytes an edge on each of {cells} cells");
        for edge in &result.top_edges[..DEPOTS as usize - 1] {
            let before = edge.ends[1] as f64 / DEPOTS as f64;
            assert!((edge.score - 2.0 * before * (1.0 - before)).abs() < result.summary.error_bound, "{edge:?}");
        }
    });
}
