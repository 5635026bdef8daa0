//! The hierarchy against a table of all distances.

use roundhouse_model::Coin;

use super::*;

const AMPLE: Limits = Limits { bytes: 64 << 20, steps: u64::MAX, tidy_degree_max: order::HUB_DEGREE };

/// The distance and the number of shortest paths between each two vertices, by Floyd and Warshall.
fn table(count: usize, hops: &[Edge]) -> Vec<Vec<(u64, f64)>> {
    let mut table = vec![vec![(UNREACHED, 0.0); count]; count];
    let offer = |known: &mut (u64, f64), (length, paths): (u64, f64)| match length.cmp(&known.0) {
        std::cmp::Ordering::Less => *known = (length, paths),
        std::cmp::Ordering::Equal => known.1 += paths,
        std::cmp::Ordering::Greater => {}
    };
    hops.iter().for_each(|it| offer(&mut table[it.ends[0] as usize][it.ends[1] as usize], (it.length, it.paths)));
    for via in 0..count {
        for (from, to) in (0..count * count).map(|at| (at / count, at % count)).filter(|(from, to)| from != to) {
            let (first, second) = (table[from][via], table[via][to]);
            offer(&mut table[from][to], (first.0 + second.0, first.1 * second.1));
        }
    }
    (0..count).for_each(|vertex| table[vertex][vertex] = (0, 1.0));
    table
}

#[test]
fn flows_and_costs_are_exact_with_ties_directions_parallel_edges_and_several_components() {
    for seed in 0..600 {
        let (coin, ways) = (Coin::new(seed), [Ways::Undirected, Ways::Directed][seed as usize % 2]);
        let (count, way) = (2 + coin.below(0, 24), Way::BOTH[seed as usize / 2 % 2]);
        let unit = [1, 1 << 40][coin.below(1, 2) as usize];
        let edge = |at| {
            let [a, step, length, paths] =
                [count, count - 1, 3, 2].map(|bound| coin.with(at).with(bound).below(at, bound));
            let ends = [a, (a + 1 + step) % count].map(|end| end as u32);
            Edge { ends, length: unit * (1 + length), paths: 1.0 + paths as f64 }
        };
        let edges = Vec::from_iter((0..coin.below(2, 4 * count)).map(edge));
        let both =
            |edge: Edge| [edge, Edge { ends: [edge.ends[1], edge.ends[0]], ..edge }].into_iter().take(3 - ways.count());
        let table = table(count as usize, &Vec::from_iter(edges.iter().copied().flat_map(both)));

        let (vertices, mut cost) = (Vec::from_iter(0..count as u32), 0);
        let amount = |from: u32, to: u32| 1 + coin.with(from.into()).below(to.into(), 4) as u32;
        let limits = Limits { tidy_degree_max: [u32::MAX, 0, 5][seed as usize % 3], ..AMPLE };
        let mut hierarchy = Hierarchy::<f64>::new(vertices.len(), edges.iter().copied(), ways, limits).unwrap();
        for group in vertices.chunks(7) {
            let mut destinations = hierarchy.aim(group, way).unwrap();
            let mut rest = &vertices[..];
            while !rest.is_empty() {
                let count = destinations.depart(rest.iter().map(|&origin| (origin, 1.0))).unwrap();
                let origins = rest.split_off(..count).unwrap();
                for (place, &to) in group.iter().enumerate() {
                    let of = |&origin: &u32| if way == Way::Forward { amount(origin, to) } else { amount(to, origin) };
                    // All origins send the same at once, and then each sends the rest of its amount.
                    destinations.send_from_all(place, 1);
                    for (lane, amount) in origins.iter().map(of).enumerate() {
                        cost += u64::from(amount) * destinations.send_from(lane, place, amount - 1).unwrap_or(0);
                    }
                }
            }
            destinations.deliver();
        }

        let (settled, between) = (hierarchy.settle(), |from: u32, to: u32| table[from as usize][to as usize]);
        let pairs = vertices.iter().flat_map(|&from| vertices.iter().map(move |&to| (from, to)));
        let pairs = Vec::from_iter(pairs.filter(|&(from, to)| from != to && between(from, to).0 < UNREACHED));
        assert_eq!(
            cost,
            pairs.iter().map(|&(from, to)| u64::from(amount(from, to)) * between(from, to).0).sum::<u64>()
        );
        let over = |Edge { ends: [a, b], length, paths }: Edge| {
            let share = |&(from, to): &(u32, u32)| {
                let (first, second, whole) = (between(from, a), between(b, to), between(from, to));
                let is_used = first.0 + length + second.0 == whole.0 && (length > 0 || (a != from && a != to));
                if is_used { f64::from(amount(from, to)) * first.1 * paths * second.1 / whole.1 } else { 0.0 }
            };
            pairs.iter().map(share).sum::<f64>()
        };
        let of_vertices =
            vertices.iter().map(|&it| (settled.vertex(it), over(Edge { ends: [it; 2], length: 0, paths: 1.0 })));
        for (found, truth) in of_vertices.chain(edges.iter().map(|&it| (settled.edge(it), both(it).map(over).sum()))) {
            assert!((found - truth).abs() <= 1e-12 * truth, "{found} for {truth} with seed {seed}");
        }
    }
}

fn lattice(side: u32, paths: f64) -> Vec<Edge> {
    let steps = (0..side * side).flat_map(|at| [[at, at + 1], [at, at + side]]);
    let inner = steps.filter(|&[a, b]| b < side * side && (b - a == side || b % side > 0));
    inner.map(|ends| Edge { ends, length: 1, paths }).collect()
}

#[test]
fn it_keeps_to_any_memory_or_gives_up() {
    let (edges, vertices) = (lattice(30, 1.0), Vec::from_iter(0..900));
    let route = |bytes| {
        let mut hierarchy =
            Hierarchy::<Flow>::new(900, edges.iter().copied(), Ways::Directed, Limits { bytes, ..AMPLE })?;
        let origin = |_| (0, Flow { pairs: 1.0, ..Flow::default() });
        hierarchy.send_to_all((1, origin), (&vertices, |_| 1), Way::Forward, || Ok::<_, ()>(())).unwrap()?;
        let settled = hierarchy.settle();
        Some(settled.edge(edges[0]).pairs + settled.edge(edges[1]).pairs)
    };
    let outcomes = Vec::from_iter((0..100).map(|step| {
        let (bytes, mut outcome) = (step * 20_000, None);
        let used = allocation_counter::measure(|| outcome = route(bytes));
        assert!(used.bytes_max <= bytes as u64, "it took {} of {bytes} bytes", used.bytes_max);
        outcome
    }));
    assert!(outcomes[1].is_none() && outcomes[99].is_some());
    assert!(outcomes.into_iter().flatten().all(|leaving| (leaving - 899.0).abs() < 1e-9));
}

#[test]
fn it_gives_up_on_too_many_paths_or_too_much_work() {
    let is_made = |paths, steps| {
        Hierarchy::<f64>::new(900, lattice(30, paths).into_iter(), Ways::Undirected, Limits { steps, ..AMPLE })
            .is_some()
    };
    assert_eq!([is_made(1.0, u64::MAX), is_made(1e30, u64::MAX), is_made(1.0, 10_000)], [true, false, false]);
}

#[test]
fn the_customers_of_a_few_hubs_take_a_few_steps_each() {
    let spoke = |customer, hub| Edge { ends: [customer, hub], length: 1, paths: 1.0 };
    for hubs_per_customer in 1..=3 {
        let edges = (3..60_000).flat_map(|at| (at..at + hubs_per_customer).map(move |hub| spoke(at, hub % 3)));
        let limits = Limits { steps: 100 * 60_000, ..Limits::of(0, AMPLE.bytes) };
        assert!(Hierarchy::<f64>::new(60_000, edges, Ways::Undirected, limits).is_some());
    }
}
