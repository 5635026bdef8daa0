//! The grids that a matching gets on large nodes, by the real measure's charges.

use std::num::NonZero;

use roundhouse_model::Grid;
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Demand, Plan, Room, Target};
use roundhouse_rounds::{Definition, Layout, Setup};

const GIB: u64 = 1 << 30;
const MILLION: u64 = 1_000_000;

/// A graph that has been loaded into an empty cluster.
struct Loaded {
    grid: Grid,
    copies: u64,
    fits: bool,
    /// What all its cells would really take, as a share of the nodes' memory.
    share: f64,
}

fn load((nodes, gib, cores): (u32, u64, usize), spare_room: bool, edges: u64, vertices: u64) -> Loaded {
    let (memory_bytes, cores, spare_room) = (gib * GIB, NonZero::new(cores), Some(spare_room));
    let plan = Plan::new(&Cluster { memory_bytes, cores, spare_room, ..Cluster::of_size(nodes) }).unwrap();
    let (kinds, definition) = (kinds(plan.cluster()), Definition::new("matching", true));
    let demand = Demand::new(&**kinds.get("matching").unwrap(), &definition, edges, [vertices / 2; 2]);
    let grid = plan.grid_after_loading(&demand);
    let free_bytes = vec![memory_bytes / 10 * 9; nodes as usize];
    let fits =
        plan.target_on(grid, &demand, &Room { free_bytes, is_sparing: spare_room == Some(true) }).capacity >= 1.0;
    // So small a cell is charged nothing for its slots.
    let (layout, policy) = plan.bounded_shape(grid);
    let real_bytes =
        demand.cell_bytes_on(&Layout { setup: Setup { cell_bytes_max: GIB / 4, ..layout.setup }, ..layout });
    let all_bytes = real_bytes * (grid.cell_count() * policy.copies) as u64;
    Loaded {
        grid,
        copies: policy.copies as u64,
        fits,
        share: all_bytes as f64 / (u64::from(nodes) * memory_bytes) as f64,
    }
}

#[test]
fn two_billion_priced_edges_have_two_replicas_and_a_cell_for_each_core_on_twelve_machines() {
    let Loaded { grid, copies, fits, share } = load((12, 32, 8), true, 2_000 * MILLION, 40 * MILLION);
    assert_eq!((grid, copies, fits), (Grid::new(6, 6), 2, true));
    assert!(share < 0.3, "{share}");
}

#[test]
fn two_and_a_half_times_the_graph_fits_two_and_a_half_times_the_memory() {
    assert!(load((4, 16, 8), true, 1_400 * MILLION, 28 * MILLION).fits);
    assert!(load((4, 44, 8), true, 3_500 * MILLION, 70 * MILLION).fits);
    assert!(load((12, 32, 8), true, 5_000 * MILLION, 100 * MILLION).fits);
}

#[test]
fn a_sparse_graph_is_full_only_when_it_really_takes_most_of_the_memory() {
    for cluster in [(1, 8, 1), (3, 2, 2), (3, 16, 2), (3, 64, 8), (7, 16, 1), (12, 32, 8)] {
        let sizes = std::iter::successors(Some(5 * MILLION), |edges| Some(edges + edges / 8));
        let loads = sizes.map(|edges| load(cluster, false, edges, 2 * edges));
        let Loaded { grid, share, .. } = loads.take_while(|it| it.fits).last().unwrap();
        assert!(share > 0.6, "{share} of {cluster:?} on {grid:?}");
    }
}

#[test]
fn what_a_cell_needs_tells_how_many_vertices_its_graph_has() {
    let plan = Plan::new(&Cluster { memory_bytes: 16 * GIB, ..Cluster::of_size(3) }).unwrap();
    let (kinds, definition) = (kinds(plan.cluster()), Definition::new("matching", false));
    let (kind, edges) = (&**kinds.get("matching").unwrap(), 20 * MILLION);
    for present in [plan.widest_shape(true).0, plan.bounded_shape(Grid::new(2, 2)).0] {
        for vertices in [MILLION / 10, MILLION, 15 * MILLION] {
            let (real, next) =
                (Demand::new(kind, &definition, edges, [vertices; 2]), plan.bounded_shape(Grid::new(5, 5)).0);
            let seen = Demand::seen(kind, &definition, edges, &present, real.cell_bytes_on(&present));
            let ratio = seen.cell_bytes_on(&next) as f64 / real.cell_bytes_on(&next) as f64;
            assert!((0.97..1.03).contains(&ratio), "{ratio} with {vertices} a side");
        }
    }
}

#[test]
fn a_graph_whose_cells_are_short_of_slots_has_more_cells_to_try_whatever_its_edges_say() {
    // One carrier's edges on two rows, and deadlines without any edge. The fullest cell has the given number of vertices.
    for (nodes, gib, grid, edges, slots) in
        [(3, 4, Grid::new(2, 3), 25 * MILLION, 13 * MILLION), (1, 6, Grid::new(1, 1), 0, 16 * MILLION)]
    {
        let cluster = Cluster { memory_bytes: gib * GIB, cores: NonZero::new(1), ..Cluster::of_size(nodes) };
        let (plan, definition) = (Plan::new(&cluster).unwrap(), Definition::new("matching", false));
        let (kinds, present) = (kinds(&cluster), plan.bounded_shape(grid));
        let room = Room { free_bytes: vec![gib * GIB / 10 * 8; nodes as usize], is_sparing: nodes > 1 };
        let (kind, allowance_bytes) = (&**kinds.get("matching").unwrap(), room.allowance_bytes(present));
        let seen = Demand::seen(kind, &definition, edges, &present.0, allowance_bytes);
        let targets = plan.roomier_targets(&seen, &room, present);
        // A vertex takes under 45 bytes while slots are not scarce.
        let fits = |it: &Target| 45 * slots * u64::from(grid.rows) / u64::from(it.grid.rows) < it.allowance_bytes;
        assert!(targets.iter().any(|it| it.grid.rows > grid.rows && fits(it)), "{nodes} nodes: {targets:?}");
        // A graph that really fills its cells must not fit another grid just as badly.
        let is_cut =
            |it: &Target| it.allowance_bytes < plan.target_on(it.grid, &seen, &room).allowance_bytes / 100 * 91;
        assert!(targets.iter().all(is_cut), "{nodes} nodes: {targets:?}");
    }
}
