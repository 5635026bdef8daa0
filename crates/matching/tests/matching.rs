//! The matching against the plain sequential model, which `Checked` consults after every batch.

mod common;

use common::{Checked, ROOMY, TINY, inserts, setup};
use roundhouse_matching::{Matching, Side};
use roundhouse_model::{CellId, Coin, Op, Update};
use roundhouse_rounds::{Measure, Setup};
use roundhouse_workload::{Edge, Workload, adversarial};

const SHAPES: [(u16, u16); 6] = [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (6, 6)];

/// Up to `count` updates of every kind, among few enough vertices that they often undo each other.
fn chaos(coin: Coin, vertices: u64, count: u64, pairs: &[Edge]) -> Vec<Update> {
    let (count, deletes_in_100) = (coin.below(0, count) >> (2 * coin.below(1, 4)), coin.below(2, 90));
    let update = |coin: Coin| {
        let skewed = |item| coin.below(item, 1 + coin.below(item + 1, vertices));
        let (left, right) = (skewed(0), skewed(2));
        let pair = pairs.get(coin.below(4, pairs.len() as u64) as usize).copied().unwrap_or_default();
        match (coin.below(5, 100) < deletes_in_100, coin.below(6, 8)) {
            (false, 0) => Update::insert(pair.0, pair.1),
            (false, 1) => Update::insert(left, 0),
            (false, _) => Update::insert(left, right),
            (true, 0) => Update::on_vertex(Op::DeleteLeft, left),
            (true, 1) => Update::on_vertex(Op::DeleteRight, right),
            (true, 2 | 3) => Update::delete(left, right),
            (true, _) => Update::delete(pair.0, pair.1),
        }
    };
    (0..count).map(|at| update(coin.with(at))).collect()
}

#[test]
fn p4_holds_after_every_batch_of_any_updates() {
    let seeds = std::env::var("MATCHING_SEEDS").map_or(72, |seeds| seeds.parse().unwrap());
    for seed in (0..seeds).chain([1356]) {
        let room = [TINY, 600 << 10, TINY, ROOMY][seed as usize / SHAPES.len() % 4];
        let epsilon_thousandths = if seed % 5 == 0 { 0 } else { 100 };
        let mut grid = Checked::new(Setup { epsilon_thousandths, ..setup(seed, SHAPES[seed as usize % 6], room) });
        let coin = Coin::new(seed);
        let vertices = [12, 300, 3000][coin.below(0, 3) as usize];
        for batch in 0..40 {
            let pairs: Vec<_> = grid.pairs.iter().copied().collect();
            grid.run(&chaos(coin.with(batch), vertices, 2 * vertices, &pairs));
        }
        grid.rest();
        assert!(grid.quality() >= 0.95, "seed {seed}: {}", grid.quality());
    }
}

#[test]
fn p6_a_reloaded_cell_behaves_as_the_saved_one_would() {
    for (seed, shape) in (0..).zip(SHAPES) {
        let setup = setup(seed, shape, 300 << 10);
        let [mut calm, mut crashing] = [setup; 2].map(Checked::new);
        for batch in 0..40 {
            let pairs: Vec<_> = calm.pairs.iter().copied().collect();
            let updates = chaos(Coin::new(seed).with(batch), 2000, 5000, &pairs);
            assert_eq!(calm.run(&updates), crashing.run(&updates));
            assert_eq!(calm.pairs, crashing.pairs);
            setup.grid.cells().for_each(|cell| drop(crashing.grid.reload(cell)));
        }
        setup.grid.cells().for_each(|cell| assert_eq!(calm.grid.reload(cell), crashing.grid.reload(cell)));
    }
}

#[test]
fn a_damaged_checkpoint_is_an_error() {
    let setup = setup(1, (1, 2), TINY);
    let mut grid = Checked::new(setup);
    grid.run(&inserts(adversarial::nested(600, 1)));
    let (saved, measure) = (grid.grid.reload(CellId(0)), Matching::new(setup));
    for at in 0..saved.len() {
        let mut damaged = saved.clone();
        damaged[at] ^= 1 << (at % 8);
        assert!(measure.load_cell(CellId(0), &mut damaged.as_slice()).is_err(), "byte {at}");
        assert!(measure.load_cell(CellId(0), &mut &saved[..at]).is_err(), "{at} bytes");
    }
}

#[test]
fn a_mate_is_in_the_view_of_the_vertexs_home() {
    let setup = setup(3, (3, 5), ROOMY);
    let (mut grid, measure) = (Checked::new(setup), Matching::new(setup));
    grid.run(&inserts((0..500).map(|i| (i, u64::MAX - i))));
    assert_eq!(grid.summary.size, 500);
    for cell in setup.grid.cells() {
        let side = |table| if table == Side::Left.table() { Side::Left } else { Side::Right };
        assert!(grid.grid.view(cell).keys().all(|key| measure.home(side(key.table), key.id) == cell));
    }
}

#[test]
fn a_small_graph_is_solved_exactly_in_one_job() {
    for shape in SHAPES {
        for trap in [adversarial::half, adversarial::paths, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(1, shape, ROOMY));
            for piece in trap(6000, 1).chunks(1500) {
                let report = grid.run(&inserts(piece.iter().copied()));
                assert_eq!([grid.summary.size, grid.summary.upper_bound], [grid.maximum; 2], "{shape:?}");
                assert!(report.exchanges <= 5);
            }
        }
    }
}

#[test]
fn the_search_escapes_traps_that_are_too_large_to_gather() {
    for shape in [(1, 1), (1, 3), (4, 4)] {
        for trap in [adversarial::half, adversarial::paths, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(2, shape, 6 << 20));
            trap(60_000, 2).chunks(6000).for_each(|piece| drop(grid.run(&inserts(piece.iter().copied()))));
            grid.rest();
            assert!(grid.quality() >= 0.97, "{shape:?}: {}", grid.quality());
        }
    }
}

#[test]
fn a_residual_graph_ten_times_a_solvers_cap_is_shared_among_several() {
    // A solver takes one line: an eighth of the working memory, which is a sixth of the cell.
    let (line_bytes, edge_bytes) = (32 << 10, 19);
    let solver_edges_max = line_bytes / edge_bytes;
    let mut grid = Checked::new(setup(4, (12, 12), 48 * line_bytes));
    let report = grid.run(&inserts((0..10 * solver_edges_max).map(|i| (i / 2, i.div_ceil(2)))));
    assert_eq!(report.exchanges, 5, "one pass is enough");
    assert!(grid.summary.size > 3 * solver_edges_max, "no three solvers could have found {:?}", grid.summary);
    assert!(report.inbox_bytes_max <= 4 * line_bytes);
}

#[test]
fn a_hub_on_either_side_arrives_is_freed_is_deleted_and_returns() {
    for (deletion, edge) in [(Op::DeleteLeft, (|i| (0, i)) as fn(u64) -> Edge), (Op::DeleteRight, |i| (i, 0))] {
        let mut grid = Checked::new(setup(6, (3, 3), 1 << 20));
        grid.run(&inserts((1..2000).map(|i| (i, i))));
        grid.rest();
        for _ in 0..2 {
            let arrival = grid.run(&inserts((1..30_000).map(edge)));
            grid.rest();
            let &(left, right) = grid.pairs.iter().find(|&&(left, right)| left == 0 || right == 0).unwrap();
            let freeing = grid.run(&[Update::delete(left, right)]);
            assert_eq!(grid.summary.size, 2000, "the hub has a new mate at once");
            let departure = grid.run(&[Update::on_vertex(deletion, 0)]);
            assert!([arrival, freeing, departure].iter().all(|job| job.exchanges <= 5));
        }
    }
}

#[test]
fn quality_holds_while_clients_book_the_published_pairs() {
    let (mut grid, mut workload) = (Checked::new(setup(7, (3, 3), 12 << 20)), Workload::dense(100_000, 7));
    let load = workload.load(usize::MAX);
    grid.run_for(&mut workload, &load);
    for job in 0..60 {
        let updates = workload.stream(200);
        grid.run_for(&mut workload, &updates);
        assert!(job < 20 || grid.quality() >= 0.98, "job {job}: {}", grid.quality());
    }
}

#[test]
fn steered_walks_keep_up_with_large_jobs() {
    let (mut grid, mut workload) = (Checked::new(setup(7, (3, 3), 12 << 20)), Workload::dense(400_000, 7));
    let load = workload.load(usize::MAX);
    grid.run_for(&mut workload, &load);
    grid.rest();
    for job in 0..40 {
        let updates = workload.stream(3000);
        grid.run_for(&mut workload, &updates);
        // No forest runs above 0.967. Without prices this fails.
        assert!(grid.quality() >= 0.985, "job {job}: {}", grid.quality());
    }
}

/// One block has three loads to a carrier and the other three carriers to a load, so counting either side proves little.
#[test]
fn prices_keep_the_bound_tight_and_true_under_a_stream() {
    const SCARCE: u64 = 1000;
    let (setup, coin) = (setup(9, (2, 3), 6 << 20), Coin::new(9));
    let mut grid = Checked::new(setup);
    let of_block = |i: u64| (i % (3 * SCARCE), coin.below(i, SCARCE));
    let mirrored = |(left, right): Edge| (3 * SCARCE + right, SCARCE + left);
    let edges = |range: std::ops::Range<u64>| inserts(range.map(of_block).flat_map(|edge| [edge, mirrored(edge)]));
    grid.run(&edges(0..20_000));
    grid.rest();
    for job in 0..40 {
        let mut updates: Vec<_> = grid.pairs.iter().step_by(50).map(|&(l, r)| Update::delete(l, r)).collect();
        updates.extend(edges(20_000 + 20 * job..20_020 + 20 * job));
        // Each of these joins two vertices that are in surplus, and so raises the maximum.
        updates.extend(inserts((10 * job..10 * job + 10).map(|i| (i, SCARCE + i))));
        grid.run(&updates);
        // The load was solved exactly, so prices are learnt only once the stream begins.
        assert!(job < 15 || grid.summary.upper_bound <= grid.maximum * 41 / 40, "job {job}: {:?}", grid.summary);
        setup.grid.cells().for_each(|cell| drop(grid.grid.reload(cell)));
    }
}

#[test]
fn a_job_with_nothing_to_repair_takes_three_exchanges_and_asks_for_no_other() {
    let mut grid = Checked::new(setup(8, (2, 2), ROOMY));
    grid.run(&inserts((0..20_000).flat_map(|i| [(i, i), (i, i + 1)])));
    grid.rest();
    let report = grid.run(&[]);
    assert_eq!((report.exchanges, report.outcome.unfinished), (3, false));
}
