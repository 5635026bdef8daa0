//! A search for slow inputs. It counts the edges that the solver reads, as a clock would make it depend on its machine.

use std::cell::Cell;

use roundhouse_model::Coin;

use super::{Graph, Solver, Terms};
use crate::facts::Method;
use crate::layout::Side;
use crate::store::Slot;

#[derive(Default)]
struct Market {
    edges: [Vec<Vec<(Slot, u32)>>; 2],
    places: Vec<u32>,
    reads: Cell<u64>,
    /// A job that reads more has failed, and need not end.
    reads_max: u64,
}

impl Graph for Market {
    fn edges(&self, side: Side, vertex: Slot) -> impl Iterator<Item = (Slot, u32)> {
        assert!(self.reads.get() <= self.reads_max, "a job has read over {} edges", self.reads_max);
        self.edges[side][vertex as usize].iter().copied().inspect(|_| self.reads.set(self.reads.get() + 1))
    }

    fn degree(&self, side: Side, vertex: Slot) -> usize {
        self.edges[side][vertex as usize].len()
    }

    fn weight(&self, [load, carrier]: [Slot; 2]) -> Option<u32> {
        self.edges[Side::Left][load as usize].iter().find(|edge| edge.0 == carrier).map(|edge| edge.1)
    }

    fn claim(&self, _: Slot) -> Option<Slot> {
        None
    }

    fn places(&self, carrier: Slot) -> u32 {
        self.places[carrier as usize]
    }
}

impl Market {
    fn add_vertices(&mut self, solver: &mut Solver, counts: [u64; 2]) {
        for side in Side::BOTH {
            self.edges[side].resize(counts[side] as usize, Vec::new());
            (0..counts[side] as Slot).for_each(|slot| solver.add_vertex(side, slot));
        }
        self.places.resize(counts[Side::Right] as usize, 1);
    }

    fn add_edge(&mut self, solver: &mut Solver, edge: [Slot; 2], weight: u32) {
        for side in Side::BOTH {
            self.edges[side][edge[side] as usize].push((edge[side.other()], weight));
        }
        solver.note_edge(edge, Some(weight));
    }

    fn set_places(&mut self, solver: &mut Solver, carrier: u64, places: u32) {
        self.places[carrier as usize] = places;
        solver.note_vertex(Side::Right, carrier as Slot);
    }
}

/// What an order pays at a carrier.
#[derive(Clone, Copy, Debug)]
enum Pay {
    Equal,
    /// One of a few prices.
    Coarse,
    /// The same at all.
    ByOrder,
    /// The order's price and the carrier's.
    Additive,
    /// The same at each two neighbouring carriers.
    ByRegion,
    /// Less with their distance in a plane.
    Planar,
    Independent,
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    pay: Pay,
    fleets: u64,
    /// The fleets' places, for a hundred orders.
    places_percent: u64,
    /// Whether each order also has two of many single trucks, which come after the first batch.
    has_trucks: bool,
}

impl Shape {
    fn weight(self, order: u64, carrier: u64) -> u32 {
        let [of_order, of_carrier] = [(0, order), (1, carrier)].map(|(side, id)| Coin::new(side).with(id));
        let (price, coordinate) = (|coin: Coin| coin.below(0, 100_000), |coin: Coin, axis| coin.below(axis, 10_000));
        let apart = |axis| coordinate(of_order, axis).abs_diff(coordinate(of_carrier, axis)).pow(2);
        1 + match self.pay {
            Pay::Equal => 0,
            Pay::Coarse => of_order.with(carrier).below(0, 4),
            Pay::ByOrder => price(of_order),
            Pay::Additive => price(of_order) + price(of_carrier),
            Pay::ByRegion => price(of_order.with(carrier / 2)),
            Pay::Planar => 20_000 - (apart(1) + apart(2)).isqrt(),
            Pay::Independent => price(of_order.with(carrier)),
        } as u32
    }

    /// The most edges that one of several great batches reads, for each edge of the graph.
    fn reads_per_edge(self, orders: u64, reads_per_edge_max: u64) -> u64 {
        let (mut market, mut solver, mut most) = (Market::default(), Solver::default(), 0);
        let trucks = if self.has_trucks { orders / 4 } else { 0 };
        let places = (orders * self.places_percent / 100 / self.fleets) as u32;
        market.add_vertices(&mut solver, [orders, self.fleets + trucks]);
        let choices = |order, first: u64, among: u64, count: u64| {
            let (start, coin) = (Coin::new(2).with(first).below(order, among.max(1)), Coin::new(3).with(order));
            let (count, stride) = (count.min(among), among / count.min(among).max(1));
            (0..count).map(move |at| (order, first + (start + at * stride + coin.below(at, stride)) % among))
        };
        let of_fleets = |orders: std::ops::Range<u64>| orders.flat_map(|it| choices(it, 0, self.fleets, 4)).collect();
        let batches: [(Vec<_>, Vec<_>); 6] = [
            (of_fleets(0..orders - orders / 50), (0..self.fleets).map(|fleet| (fleet, places)).collect()),
            (of_fleets(orders - orders / 50..orders), Vec::new()),
            ((0..orders).flat_map(|it| choices(it, self.fleets, trucks, 2)).collect(), Vec::new()),
            (Vec::new(), vec![(0, 0)]),
            (Vec::new(), vec![(0, places)]),
            (Vec::new(), vec![(1, places + places / 8)]),
        ];
        let mut edge_count = 0;
        for (edges, capacities) in batches {
            edge_count += edges.len() as u64;
            for (order, carrier) in edges {
                market.add_edge(&mut solver, [order as Slot, carrier as Slot], self.weight(order, carrier));
            }
            capacities.into_iter().for_each(|(fleet, places)| market.set_places(&mut solver, fleet, places));
            (market.reads, market.reads_max) = (Cell::new(0), reads_per_edge_max * edge_count);
            let proof = solver.solve(&market, Terms::new(0, u64::MAX, 100).with_scaling(edge_count), &mut |_, _| {});
            most = most.max(market.reads.get() / edge_count);
            assert!(proof.is_exact && proof.upper_bound == solver.weight, "{self:?}");
        }
        most
    }
}

/// With eight times the orders, work that grows as n log n rises by a third for each edge, and quadratic work eightfold.
///
/// A small graph may be done before scaling has its turn. The searches and that take about 200 reads an edge, which any graph may have.
fn assert_no_shape_is_slow(pay: Pay) {
    for fleets in [2, 10, 100] {
        for (places_percent, has_trucks) in [(50, false), (100, false), (90, true)] {
            let shape = Shape { pay, fleets, places_percent, has_trucks };
            let small = shape.reads_per_edge(4_000, 1000);
            shape.reads_per_edge(32_000, small.max(200) * 4 / 3);
        }
    }
}

#[test]
fn work_grows_no_faster_than_n_log_n_where_all_fleets_tie() {
    [Pay::Equal, Pay::ByOrder, Pay::Additive].into_iter().for_each(assert_no_shape_is_slow);
}

#[test]
fn work_grows_no_faster_than_n_log_n_where_some_fleets_tie() {
    [Pay::Coarse, Pay::ByRegion].into_iter().for_each(assert_no_shape_is_slow);
}

#[test]
fn work_grows_no_faster_than_n_log_n_where_fleets_seldom_tie() {
    [Pay::Planar, Pay::Independent].into_iter().for_each(assert_no_shape_is_slow);
}

/// Scaling alone solves each batch. Without defects, the rules prove its matching the best.
#[test]
fn scaling_finds_the_best_matching_and_keeps_the_rules() {
    for seed in 0..600 {
        let (coin, mut market, mut solver) = (Coin::new(seed), Market::default(), Solver::default());
        let counts = [0, 1].map(|side| 1 + coin.below(side, [5, 40, 200][seed as usize % 3]));
        let weight_max = [1, 4, 1000, u64::from(u32::MAX)][coin.below(2, 4) as usize];
        let switch_cost = [0, 1, 100, 25 * weight_max as i64][coin.below(3, 4) as usize];
        market.reads_max = u64::MAX;
        market.add_vertices(&mut solver, counts);
        for coin in (0..6).map(|batch| coin.with(batch)) {
            for coin in (0..coin.below(0, 3 * counts[0])).map(|at| coin.with(at)) {
                let edge =
                    [0, 1].map(|side| coin.below(side as u64, 1 + coin.below(2 + side as u64, counts[side])) as Slot);
                if market.weight(edge).is_none() {
                    market.add_edge(&mut solver, edge, 1 + coin.below(4, weight_max) as u32);
                }
            }
            market.set_places(&mut solver, coin.below(1, counts[1].min(4)), [0, 1, 3, 50][coin.below(2, 4) as usize]);
            let terms = Terms { fleet_looks_max: 0, scaling_looks_max: 1, ..Terms::new(switch_cost, u64::MAX, 100) };
            assert!(solver.solve(&market, terms, &mut |_, _| {}).is_exact, "seed {seed}");
            for (load, edges) in (0..).zip(&market.edges[Side::Left]) {
                for (edge, weight) in edges.iter().map(|&(carrier, weight)| ([load, carrier], weight)) {
                    let excess = solver.value(edge, weight)
                        - Side::BOTH.map(|it| solver.price(it, edge[it])).iter().sum::<i64>();
                    assert!(if solver.is_working(edge) { excess >= 0 } else { excess <= 0 }, "seed {seed}: {edge:?}");
                }
            }
            assert!(solver.vertices.iter().flatten().all(|it| it.pairs <= it.places), "seed {seed}");
        }
    }
}
