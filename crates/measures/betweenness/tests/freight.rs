//! All scores, closures, lone vertices, demand and what-ifs, on metered cells and against a plain reference.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use roundhouse_betweenness::{
    Betweenness, CLOSED_TABLE, DEMAND_TABLE, EDGE_SCORE_TABLES, Effort, Freight, Method, SCORE_TABLES, WhatIf,
};
use roundhouse_model::{Coin, Op, Update, mix};
use roundhouse_rounds::{Change, EDGES_TABLE, Key};
use roundhouse_workload::routes::{self, Tiers};

use crate::support::{Meter, Published, Rig, complete, cramped, inserts, measure, side_by_side};

type Scores = BTreeMap<[u64; 2], f64>;

/// The contract's rules, with no care for speed.
#[derive(Clone, Default)]
struct Reference {
    is_directed: bool,
    /// Each weight, and whether the edge is closed. A vertex that was inserted by itself is a closed loop.
    edges: BTreeMap<[u64; 2], (u32, bool)>,
    demand: Option<BTreeMap<[u64; 2], u32>>,
}

impl Reference {
    fn new(is_directed: bool, has_demand: bool) -> Self {
        Self { is_directed, demand: has_demand.then(BTreeMap::new), ..Self::default() }
    }

    fn fit(&self, measure: Betweenness) -> Betweenness {
        let measure = if self.is_directed { measure.directed() } else { measure };
        if self.demand.is_some() { measure.with_demand() } else { measure }
    }

    fn key(&self, [a, b]: [u64; 2]) -> [u64; 2] {
        if self.is_directed { [a, b] } else { [a.min(b), a.max(b)] }
    }

    fn apply(&mut self, updates: &[Update]) {
        for &Update { op, src, dst, weight, .. } in updates {
            let key = self.key([src, dst]);
            match op {
                Op::Insert => self.edges.entry(key).or_default().0 = weight,
                Op::InsertVertex => _ = self.edges.insert([src; 2], (1, true)),
                Op::Delete => _ = self.edges.remove(&key),
                Op::DeleteVertex => self.edges.retain(|ends, _| !ends.contains(&src)),
                Op::Demand if weight == 0 => _ = self.demand.as_mut().unwrap().remove(&[src, dst]),
                Op::Demand => _ = self.demand.as_mut().unwrap().insert([src, dst], weight),
                _ => self.edges.get_mut(&key).into_iter().for_each(|edge| edge.1 = op == Op::Close),
            }
        }
    }

    fn vertices(&self) -> BTreeSet<u64> {
        self.edges.keys().flatten().copied().collect()
    }

    fn edge_count(&self) -> u64 {
        self.edges.keys().filter(|[a, b]| a != b).count() as u64
    }

    fn digest(&self) -> u64 {
        let term = |a: u64, b, weight: u32| mix(mix(mix(a).wrapping_add(b)).wrapping_add(weight.into()));
        let edges = self.edges.iter().map(|(&[a, b], &(weight, is_closed))| match term(a, b, weight) {
            term if is_closed => mix(!term),
            term => term,
        });
        let demand = self.demand.iter().flatten().map(|(&[a, b], &amount)| term(!a, b, amount));
        edges.chain(demand).fold(0, u64::wrapping_add)
    }

    /// The scores of the vertices and of the edges, and what the demand comes to.
    fn solve(&self) -> ([Scores; 2], Freight) {
        let ids =
            Vec::from_iter(self.edges.keys().chain(self.demand.iter().flatten().map(|it| it.0)).flatten().copied());
        let ids = Vec::from_iter(BTreeSet::from_iter(ids));
        let (at, mut hops) = (|id| ids.binary_search(&id).unwrap(), vec![vec![]; ids.len()]);
        for (edge, (&[a, b], &(weight, _))) in self.edges.iter().enumerate().filter(|(_, (_, edge))| !edge.1) {
            hops[at(a)].push((at(b), u64::from(weight), edge));
            hops[at(b)].extend((!self.is_directed).then_some((at(a), u64::from(weight), edge)));
        }
        let (mut flows, mut freight) = ([vec![0.0; ids.len()], vec![0.0; self.edges.len()]], Freight::default());
        for origin in 0..ids.len() {
            let mut amounts = vec![u64::from(self.demand.is_none()); ids.len()];
            let own = self.demand.iter().flat_map(|all| all.range([ids[origin], 0]..=[ids[origin], u64::MAX]));
            own.for_each(|(&[_, to], &amount)| amounts[at(to)] = amount.into());
            amounts[origin] = 0;
            let demand: u64 = amounts.iter().sum();
            (freight.demand, freight.unserved) = (freight.demand + demand, freight.unserved + demand);
            let (mut distances, mut paths, mut order) = (vec![u64::MAX; ids.len()], vec![0.0; ids.len()], vec![]);
            let mut queue = BinaryHeap::from_iter((demand > 0).then_some(Reverse((0, origin))));
            while let Some(Reverse((distance, vertex))) = queue.pop() {
                if distances[vertex] == u64::MAX {
                    distances[vertex] = distance;
                    order.push(vertex);
                    let onward = hops[vertex].iter().filter(|hop| distances[hop.0] == u64::MAX);
                    queue.extend(onward.map(|&(to, weight, _)| Reverse((distance + weight, to))));
                }
            }
            let tight = |from: usize| {
                let distances = &distances;
                hops[from].iter().filter(move |hop| distances[from] + hop.1 == distances[hop.0])
            };
            paths[origin] = 1.0;
            order.iter().for_each(|&from| tight(from).for_each(|hop| paths[hop.0] += paths[from]));
            let mut beyond = vec![0.0; ids.len()];
            for &from in order.iter().rev() {
                for &(to, _, edge) in tight(from) {
                    let share = (beyond[to] + amounts[to] as f64) * paths[from] / paths[to];
                    (beyond[from], flows[1][edge]) = (beyond[from] + share, flows[1][edge] + share);
                }
                flows[0][from] += if from == origin { 0.0 } else { beyond[from] };
                freight.unserved -= amounts[from];
                freight.cost += u128::from(amounts[from]) * u128::from(distances[from]);
            }
        }
        let keys = [Vec::from_iter(ids.iter().map(|&id| [id, 0])), self.edges.keys().copied().collect()];
        let scores = |kind: usize| {
            let passed = keys[kind].iter().zip(&flows[kind]).filter(|(_, flow)| **flow > 0.0);
            passed.map(|(&key, flow)| (key, flow / freight.demand as f64)).collect()
        };
        ([0, 1].map(scores), freight)
    }

    /// Checks all that `rig` has published last.
    fn judge(&self, rig: &Rig, Published { summary, freight, .. }: &Published) {
        let (truth, true_freight) = self.solve();
        assert_eq!(
            (summary.vertices, summary.edges, summary.graph_digest),
            (self.vertices().len() as u64, self.edge_count(), self.digest())
        );
        assert_eq!(*freight, self.demand.as_ref().map(|_| true_freight));
        assert!(summary.has_all_edges() && (self.demand.is_none() || summary.method() == Method::Exact));
        for (found, truth) in [SCORE_TABLES, EDGE_SCORE_TABLES].map(|tables| rig.all_scores(tables)).iter().zip(&truth)
        {
            assert!(found.keys().all(|key| truth.contains_key(key)), "something scores that no path takes");
            for (key, score) in truth {
                let error = (found.get(key).unwrap_or(&0.0) - score).abs();
                assert!(error <= summary.error_bound + 1e-9 * score, "{key:?} is off by {error} in {summary:?}");
            }
        }
        if let Some((&[vertex, _], &score)) = rig.all_scores(SCORE_TABLES).first_key_value() {
            assert_eq!(rig.score(*summary, vertex), score);
        }
    }
}

/// A mix of all ops among so many `vertices`.
fn mixed(count: u64, vertices: u64, has_demand: bool, coin: Coin) -> Vec<Update> {
    let update = |at| {
        let draw = |what, bound| coin.with(at).below(what, bound);
        let (a, step) = (draw(0, vertices), 1 + draw(1, 3));
        let [a, b] = if draw(2, 2) == 0 { [a, (a + step) % vertices] } else { [(a + step) % vertices, a] };
        match draw(3, 21) {
            20 => Update::on_vertex(Op::InsertVertex, (a + 5) % (vertices + 9)),
            0 => Update::on_vertex(Op::DeleteVertex, a),
            1 => Update::delete(a, b),
            2..6 => Update::on_edge(Op::Close, a, b),
            6 | 7 => Update::on_edge(Op::Open, a, b),
            8..12 if has_demand => Update::demand(
                a,
                (a + 1 + draw(4, vertices - 1)) % (vertices + 3),
                [0, 1, 7, u32::MAX][draw(5, 4) as usize],
            ),
            _ => Update::weighted(a, b, 1 + draw(6, 3) as u32),
        }
    };
    (0..count).map(update).filter(|it| !it.op.is_on_edge() || it.src != it.dst).collect()
}

const KINDS: [(bool, bool); 4] = [(false, false), (false, true), (true, false), (true, true)];

#[test]
fn any_mix_of_closures_and_demand_is_exact_also_after_a_checkpoint_or_a_move() {
    let cases =
        KINDS.into_iter().flat_map(|kind| [(1, 1, 6), (1, 3, 12), (2, 3, 400), (2, 2, 1_500)].map(|it| (kind, it)));
    side_by_side(cases, |((is_directed, has_demand), (rows, columns, vertices))| {
        let mut reference = Reference::new(is_directed, has_demand);
        let [mut steady, mut reloaded] = [(); 2].map(|()| Rig::new(reference.fit(cramped(rows, columns, 1))));
        for job in 0..if vertices < 100 { 60 } else { 4 } {
            let updates =
                mixed(if job == 0 { 6 * vertices } else { vertices / 2 }, vertices, has_demand, Coin::new(job));
            reference.apply(&updates);
            let result = steady.run(&updates);
            reference.judge(&steady, &result);
            assert!(result == reloaded.run(&updates));
            reloaded.reload();
        }
        let mut moved = Rig::new(reference.fit(measure(1, 2, 2)));
        let result = moved.run(&steady.contents());
        reference.judge(&moved, &result);
    });
}

#[test]
fn a_demand_outlasts_all_edges_and_then_goes_too() {
    let (mut reference, mut rig) = (Reference::new(false, true), Rig::new(measure(1, 2, 1).with_demand()));
    let (insert, gone) = (Update::weighted(1, 2, u32::MAX), Update::on_vertex(Op::DeleteVertex, 1));
    for update in [Update::demand(2, 1, u32::MAX), insert, gone, Update::demand(2, 1, 0), insert] {
        reference.apply(&[update]);
        let result = rig.run(&[update]);
        reference.judge(&rig, &result);
    }
}

#[test]
fn every_way_of_searching_lists_all_edges_and_keeps_paths_off_the_closed_ones() {
    let pairs = Effort { samples: 0, visits_per_cell: 8_000_000, pairs_max: 20_000, ..Effort::USUAL };
    let sources = Effort { samples: 0, visits_per_cell: 2_000_000, pairs_max: 0, ..Effort::USUAL };
    let cases = [
        (complete(170, 4), Effort::USUAL, false, Method::Exact),
        (routes::roads(9_000, 1), Effort::of_samples(1_024), false, Method::Contraction),
        (routes::one_way(&routes::roads(5_000, 2), 10, 1), Effort::of_samples(512), true, Method::Contraction),
        (routes::tiered(8_000, Tiers::USUAL, 1), pairs, false, Method::Pairs),
        (routes::grid(6_000, 3, 1), sources, false, Method::Sources),
    ];
    side_by_side(cases, |(routes, effort, is_directed, method)| {
        let mut reference = Reference::new(is_directed, false);
        let mut rig = Rig::new(reference.fit(measure(2, 2, 1).with_effort(effort)));
        let mut run = |updates: Vec<Update>| {
            reference.apply(&updates);
            let result = rig.run(&updates);
            assert_eq!(result.summary.method(), method);
            reference.judge(&rig, &result);
            rig.reload();
            result
        };
        // All edges of some vertices are closed from the start.
        let lonely = Vec::from_iter(routes.iter().step_by(routes.len() / 20).map(|route| route.0));
        let around = routes.iter().filter(|(a, b, _)| lonely.contains(a) || lonely.contains(b));
        let all = |op| Vec::from_iter(around.clone().map(|&(a, b, _)| Update::on_edge(op, a, b)));
        let first = run([inserts(routes.clone()), all(Op::Close)].concat());
        run(Vec::from_iter(first.top_edges[..3].iter().map(|it| Update::on_edge(Op::Close, it.ends[0], it.ends[1]))));
        run(all(Op::Open)[..8].to_vec());
        // Vertices are inserted by themselves, some of which have edges, and then a few are deleted.
        let on = |op, count| {
            Vec::from_iter(
                (0..count).map(|at| Update::on_vertex(op, if at % 9 == 8 { routes[at as usize].0 } else { !at })),
            )
        };
        run(on(Op::InsertVertex, 10));
        if method != Method::Exact {
            run(on(Op::InsertVertex, 2_000));
        }
        run(on(Op::DeleteVertex, 10));
    });
}

#[test]
fn pairs_are_drawn_among_vertices_whose_edges_are_all_closed() {
    let effort = Effort { samples: 0, visits_per_cell: 2_000_000, pairs_max: 5_000, ..Effort::USUAL };
    let islands =
        (0..2_000).flat_map(|at| [Update::insert(!at, !at - 9_000), Update::on_edge(Op::Close, !at, !at - 9_000)]);
    let updates = Vec::from_iter(inserts(routes::tiered(5_000, Tiers::USUAL, 1)).into_iter().chain(islands));
    side_by_side([measure(1, 2, 1), measure(1, 2, 1).directed()], |measure| {
        let result = Rig::new(measure.with_effort(effort)).run(&updates);
        assert!(result.summary.method() == Method::Pairs && result.summary.vertices > 8_000, "{:?}", result.summary);
        assert!(!result.top.is_empty() && result.top.iter().all(|it| it.vertex < 1 << 63));
    });
}

#[test]
fn the_demand_of_a_large_graph_is_exact_in_the_least_room() {
    side_by_side([cramped(2, 2, 1), cramped(2, 3, 1).lean(), cramped(1, 1, 1)], |measure| {
        let (routes, coin) = (routes::roads(14_000, 1), Coin::new(1));
        let depot = |at| routes[coin.below(at, routes.len() as u64) as usize].0;
        let demand = (0..30_000).map(|at| Update::demand(depot(at % 30), depot(at / 3), 1 + at as u32));
        let updates = Vec::from_iter(inserts(routes.clone()).into_iter().chain(demand).filter(|it| it.src != it.dst));
        let (mut reference, mut rig) = (Reference::new(false, true), Rig::new(measure.with_demand()));
        reference.apply(&updates);
        let result = rig.run(&updates);
        reference.judge(&rig, &result);
    });
}

#[test]
fn a_what_if_equals_making_the_change_and_keeps_to_its_memory() {
    const BYTES: usize = 1 << 20;
    let cases = KINDS.into_iter().flat_map(|kind| [5, 9, 20, 900].map(|vertices| (kind, vertices)));
    side_by_side(cases.chain([((false, true), 30_000)]), |((is_directed, has_demand), vertices)| {
        let mut before = Reference::new(is_directed, has_demand);
        let (measure, mut load) = (
            before.fit(measure(2, 2, 1)),
            mixed(8 * vertices.min(900), vertices.min(900), has_demand, Coin::new(vertices)),
        );
        load.extend((900..vertices).map(|vertex| Update::weighted(vertex, mix(vertex) % vertex, 2)));
        let mut rig = Rig::new(measure.clone());
        before.apply(&load);
        rig.run(&load);
        let entry =
            |table, [id, second]: [u64; 2], new| Change { key: Key { table, id, second }, old: None, new: Some(new) };
        let ways = before.edges.iter().filter(|([a, b], _)| a != b).flat_map(|(&[a, b], edge)| {
            [([a, b], edge.0), ([b, a], edge.0)].into_iter().take(2 - usize::from(is_directed))
        });
        let mut entries = Vec::from_iter(ways.map(|(ends, weight)| entry(EDGES_TABLE, ends, weight.into())));
        for table in [CLOSED_TABLE, DEMAND_TABLE] {
            entries.extend(
                rig.all_scores([table; 2]).into_iter().map(|(ends, value)| entry(table, ends, value.to_bits())),
            );
        }
        for question in 0..if vertices < 100 { 40 } else { 1 } {
            let updates = mixed(vertices.min(1_000), vertices.min(900) + 2, has_demand, Coin::new(question).with(1));
            let mut after = before.clone();
            after.apply(&updates);
            entries.reverse();
            let (scratch, mut answer) = (Arc::new(Meter::default()), None);
            let used = allocation_counter::measure(|| {
                let mut what_if = WhatIf::new(&measure, updates.clone(), scratch, BYTES).unwrap();
                answer = what_if.take(&entries).and_then(|()| what_if.compare(300)).ok();
            });
            assert!(used.bytes_max <= BYTES as u64, "it took {} bytes", used.bytes_max);
            let (answer, truths) = (answer.unwrap(), [&before, &after].map(Reference::solve));
            for ((version, reference), (_, freight)) in answer.versions.iter().zip([&before, &after]).zip(&truths) {
                assert_eq!(
                    (version.vertices, version.edges),
                    (reference.vertices().len() as u64, reference.edge_count())
                );
                assert_eq!(version.freight, has_demand.then_some(*freight));
            }
            let scores = |ends| truths.each_ref().map(|([_, edges], _)| edges.get(&ends).copied().unwrap_or(0.0));
            let all = BTreeSet::from_iter(before.edges.keys().chain(after.edges.keys()).copied());
            for (shifts, sign) in answer.shifts.iter().zip([1.0, -1.0]) {
                let change = |[before, after]: [f64; 2]| sign * (after - before);
                let mut changes = Vec::from_iter(all.iter().map(|&ends| change(scores(ends))).filter(|&it| it > 1e-9));
                changes.sort_by(|a, b| b.total_cmp(a));
                assert!(shifts.len() >= changes.len().min(300));
                for (shift, expected) in shifts.iter().zip(changes.into_iter().chain([0.0; 300])) {
                    assert!(
                        shift.scores.iter().zip(scores(shift.ends)).all(|(a, b)| (a - b).abs() < 1e-9),
                        "{shift:?}"
                    );
                    assert!(change(shift.scores) > 0.0 && (change(shift.scores) - expected).abs() < 2e-9, "{shift:?}");
                }
            }
        }
    });
}

#[test]
fn a_sampled_what_if_moves_nothing_without_a_change_and_finds_a_closure() {
    let routes = routes::grid(6_400, 9, 1);
    let mut reference = Reference::new(true, false);
    reference.apply(&inserts(routes::one_way(&routes, 0, 1)));
    let entry = |(&[id, second], edge): (&[u64; 2], &(u32, bool))| Change {
        key: Key { table: EDGES_TABLE, id, second },
        old: None,
        new: Some(edge.0.into()),
    };
    let measure = measure(1, 1, 1).directed().with_effort(Effort { visits_per_cell: 30_000_000, ..Effort::USUAL });
    let ask = |update| {
        let mut what_if = WhatIf::new(&measure, vec![update], Arc::new(Meter::default()), 8 << 20).unwrap();
        what_if.take(&Vec::from_iter(reference.edges.iter().map(entry))).unwrap();
        what_if.compare(10).unwrap()
    };
    let [_, edges] = reference.solve().0;
    let (&ends, &score) = edges.iter().max_by(|a, b| a.1.total_cmp(b.1)).unwrap();
    let [idle, closure] = [Op::Open, Op::Close].map(|op| ask(Update::on_edge(op, ends[0], ends[1])));
    assert!(idle.method == Method::Sources && idle.shifts.iter().all(Vec::is_empty));
    let worst = closure.shifts[1][0];
    assert!(worst.ends == ends && worst.scores[1] == 0.0 && (worst.scores[0] / score - 1.0).abs() < 0.15, "{worst:?}");
}

/// A search from each origin would ask whether it is wanted once for each. A hierarchy takes sixteen at a time.
#[test]
fn the_demand_of_a_map_or_of_hubs_goes_over_a_hierarchy_in_the_room_of_any_grid() {
    let hubs = Vec::from_iter((1..60_000).map(|id| (id, id.min(3) - 1 - if id > 2 { id % 3 } else { 0 }, 5)));
    let graphs = [routes::roads(40_000, 1), routes::grid(20_000, 100, 1), hubs];
    let cases = graphs.iter().flat_map(|routes| [(1, 1), (1, 3), (3, 3)].map(|grid| (routes, grid)));
    side_by_side(cases, |(routes, (rows, columns))| {
        let measure = measure(rows, columns, 1).on_shared_nodes(1 << 30, 0).with_demand().with_room_for_demand();
        let depot = |at: u64| routes[mix(at % 2_000) as usize % routes.len()].0;
        let demand = (0..2_000).map(|at| Update::demand(depot(at), depot(at + 1), 7)).filter(|it| it.src != it.dst);
        let mut rig = Rig::new(measure);
        rig.run(&inserts(routes.clone()).into_iter().chain(demand).collect::<Vec<_>>());
        let polls = rig.meter.polls.load(std::sync::atomic::Ordering::Relaxed);
        assert!(polls < 1_000, "{polls} for {} edges in {rows} rows of {columns}", routes.len());
    });
}

/// Such searches clear only what they have touched.
#[test]
fn demand_between_neighbours_and_to_islands_is_exact_without_a_hierarchy() {
    let routes = routes::roads(6_000, 1);
    let near = routes.iter().step_by(7).flat_map(|&(a, b, _)| {
        [Update::demand(a, b, 3), Update::insert(!a, !a - 9_000), Update::demand(!a, b, 1), Update::demand(!a, !b, 2)]
    });
    let updates = Vec::from_iter(inserts(routes.clone()).into_iter().chain(near));
    let (mut reference, mut rig) = (Reference::new(false, true), Rig::new(cramped(2, 2, 1).with_demand()));
    reference.apply(&updates);
    let result = rig.run(&updates);
    assert!(rig.meter.polls.load(std::sync::atomic::Ordering::Relaxed) > 1_000);
    reference.judge(&rig, &result);
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "a search from each origin"]
fn the_demand_of_a_map_goes_over_a_hierarchy_in_the_least_room() {
    let routes = routes::roads(20_000, 1);
    let demand = routes.iter().step_by(10).map(|&(a, b, _)| Update::demand(a, b, 7));
    let mut rig = Rig::new(cramped(2, 2, 1).with_demand().with_room_for_demand());
    rig.run(&Vec::from_iter(inserts(routes.clone()).into_iter().chain(demand)));
    assert!(rig.meter.polls.load(std::sync::atomic::Ordering::Relaxed) < 1_000, "a search from each origin");
}
