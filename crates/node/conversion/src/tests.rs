//! A grid of converting cells, against the rules of 0.1.0 on a whole graph.

use std::collections::BTreeMap;

use fastrand::Rng;
use roundhouse_model::{Op, Update};
use roundhouse_sim_machine::SimDisk;

use crate::{Judge, OVERBOOKED_CAPACITY, Replay};

const ROWS: u64 = 2;
const COLUMNS: u64 = 3;

#[derive(Debug, Default, PartialEq)]
struct Graph {
    edges: BTreeMap<(u64, u64), u32>,
    capacities: BTreeMap<u64, u32>,
    owners: BTreeMap<(u64, u64), u64>,
}

impl Graph {
    fn room(&self, right: u64) -> usize {
        let claim_count = self.owners.keys().filter(|it| it.1 == right).count();
        self.capacities.get(&right).map_or(1, |&it| it as usize).saturating_sub(claim_count)
    }

    fn run(&mut self, job: &[Update]) {
        for &Update { op, src, dst, weight, owner } in job {
            match op {
                Op::Insert => _ = self.edges.insert((src, dst), weight),
                Op::Delete => _ = self.edges.remove(&(src, dst)),
                Op::DeleteLeft => self.edges.retain(|edge, _| edge.0 != src),
                Op::DeleteRight => self.edges.retain(|edge, _| edge.1 != src),
                Op::Capacity if [1, OVERBOOKED_CAPACITY].contains(&weight) => _ = self.capacities.remove(&src),
                Op::Capacity => _ = self.capacities.insert(src, weight),
                Op::Release => self.owners.retain(|&pair, held| (pair, *held) != ((src, dst), owner)),
                Op::ClaimedPair => _ = self.owners.insert((src, dst), owner),
                _ => {}
            }
            self.owners.retain(|pair, _| self.edges.contains_key(pair));
        }
        let mut firsts: Vec<&Update> = Vec::new();
        for claim in job.iter().filter(|it| it.op == Op::Claim && self.edges.contains_key(&(it.src, it.dst))) {
            let mut taken = self.owners.keys().map(|it| it.0).chain(firsts.iter().map(|it| it.src));
            if self.room(claim.dst) > 0 && taken.all(|left| left != claim.src) {
                firsts.push(claim);
            }
        }
        for claim in firsts {
            if self.room(claim.dst) > 0 {
                self.owners.insert((claim.src, claim.dst), claim.owner);
            }
        }
    }
}

fn any_update(rng: &mut Rng) -> Update {
    let (left, right, owner) = (rng.u64(..12), rng.u64(..5), rng.u64(1..3));
    match rng.u8(..40) {
        0 => Update::on_vertex(Op::DeleteLeft, left),
        1 if rng.bool() => Update::on_vertex(Op::DeleteRight, right),
        1..4 => Update::delete(left, right),
        4..7 => Update::capacity(right, rng.u32(..5)),
        7..13 => Update::release(left, right, owner),
        13..26 => Update::claim(left, right, owner),
        _ => Update::weighted(left, right, rng.u32(1..9)),
    }
}

fn hears((row, column): (u64, u64), update: &Update) -> bool {
    match update.op {
        Op::DeleteLeft => update.src % ROWS == row,
        Op::DeleteRight | Op::Capacity => update.src % COLUMNS == column,
        Op::Claim => update.src % ROWS == row || update.dst % COLUMNS == column,
        _ => update.src % ROWS == row && update.dst % COLUMNS == column,
    }
}

/// What all cells together are to import after `jobs`, of which the first is a checkpoint.
fn convert(jobs: &[Vec<Update>], is_bipartite: bool, room_bytes: u64, cells: &[Option<(u64, u64)>]) -> Vec<Update> {
    let settle = |&cell: &Option<_>| {
        let mut replay = Replay::new(SimDisk::new(0).mount(), is_bipartite).unwrap();
        for job in jobs {
            job.iter().filter(|it| cell.is_none_or(|cell| hears(cell, it))).for_each(|&it| replay.push(it).unwrap());
            replay.end_job().unwrap();
        }
        replay.settle(room_bytes).unwrap()
    };
    let (mut judges, mut sent) = (Vec::from_iter(cells.iter().map(settle)), Vec::new());
    while sent.first() != Some(&None) {
        let step = |(judge, cell): (&mut Judge, &Option<(u64, u64)>)| {
            let is_peer = |other: Option<(u64, u64)>| cell.zip(other).is_none_or(|(a, b)| a.0 == b.0 || a.1 == b.1);
            let inbox = sent.iter().zip(cells).filter(|it| is_peer(*it.1)).map(|it| Option::clone(it.0).unwrap());
            judge.step(&Vec::from_iter(inbox)).unwrap()
        };
        sent = judges.iter_mut().zip(cells).map(step).collect();
    }
    assert!(sent.iter().all(Option::is_none), "all cells end in the same round");
    let runs = judges.into_iter().flat_map(|judge| Vec::from_iter(judge.finish().unwrap().iter()));
    runs.flat_map(|run| Vec::from_iter(run.unwrap().updates())).collect()
}

#[test]
fn converted_cells_have_the_whole_graphs_edges_and_claims_and_a_valid_matching() {
    let cells = Vec::from_iter((0..ROWS * COLUMNS).map(|cell| Some((cell / COLUMNS, cell % COLUMNS))));
    let (mut claim_count, mut pair_count, mut overbooked_count) = (0, 0, 0);
    for seed in 0..1_000 {
        let rng = &mut Rng::with_seed(seed);
        let pairs = (0..6).flat_map(|left| [Update::pair(left, left % 5), Update::insert(left, left % 5)]);
        let mut jobs = vec![Vec::from_iter(pairs.chain([Update::capacity(0, 2)]))];
        jobs.extend((0..rng.u8(..12)).map(|_| (0..rng.u8(..60)).map(|_| any_update(rng)).collect()));
        let (imported, mut expected, mut found) =
            (convert(&jobs, true, 100 << rng.u8(..12), &cells), Graph::default(), Graph::default());
        jobs.iter().for_each(|job| expected.run(job));
        found.run(&imported);
        assert_eq!(found, expected, "seed {seed}");

        for pair in imported.iter().filter(|it| it.op == Op::Pair) {
            assert!(found.edges.contains_key(&(pair.src, pair.dst)), "seed {seed}");
            assert!(found.room(pair.dst) > 0 && found.owners.keys().all(|it| it.0 != pair.src), "seed {seed}");
            found.owners.insert((pair.src, pair.dst), 0);
            pair_count += 1;
        }
        let has_several = |&right: &u64| expected.owners.keys().filter(|it| it.1 == right).count() > 1;
        for right in (0..5).filter(has_several).filter(|right| !expected.capacities.contains_key(right)) {
            assert!(imported.contains(&Update::capacity(right, OVERBOOKED_CAPACITY)), "seed {seed}");
            overbooked_count += 1;
        }
        claim_count += expected.owners.len();
    }
    assert!(claim_count > 1_000 && pair_count > 100 && overbooked_count > 10);
}

#[test]
fn an_undirected_edge_is_the_same_from_either_end() {
    let checkpoint = [(1, 2), (3, 4), (5, 6), (6, 7)].map(|(src, dst)| Update::insert(src, dst));
    let job = [Update::delete(2, 1), Update::weighted(4, 3, 9), Update::on_vertex(Op::DeleteVertex, 6)];
    assert_eq!(convert(&[checkpoint.into(), job.into()], false, 1 << 20, &[None]), [Update::weighted(3, 4, 9)]);
}
