//! Graphs with text ids in lockstep, against a model that knows only texts. Half of the names collide in FNV-1a.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_betweenness::{Effort, RANKING_TABLE};
use roundhouse_matching::{Batching, Summary, Table};
use roundhouse_model::{Batch, CellId, Coin, FormatVersion, Grid, Op, Round, Update, fnv, mix};
use roundhouse_node::{BetweennessKind, MatchingKind};
use roundhouse_plan::Cluster;
use roundhouse_rounds::{
    Change, Definition, Forecast, Key, Kind, Layout, Lockstep, Measure, Method, Moment, NAME_TABLES, Namer, Outcome,
    Setup, Step, View, ViewedNames,
};

/// They have the same FNV-1a, also with any one ending.
const TWINS: [&str; 2] = ["8yn0iYCKYHlIj4-BwPqk", "GReLUrM4wMqfg9yzV3KQ"];
const GRIDS: [(u16, u16); 4] = [(1, 1), (2, 3), (3, 2), (1, 4)];

/// An update and the names of its ends.
type Line = (Update, String, String);
type Pair = (String, String);

fn name(number: u64) -> String {
    match number % 4 {
        twin @ (0 | 1) => format!("{}{}", TWINS[twin as usize], number / 4),
        2 => number.to_string(),
        _ => format!("{number:é>60}"),
    }
}

fn measure(kind: &dyn Kind, grid: (u16, u16), seed: u64) -> Arc<dyn Measure> {
    measure_by(Way::default(), kind, grid, seed)
}

/// How a story departs from the auction in the newest format.
#[derive(Clone, Copy, Default)]
struct Way {
    /// Where it has one cell.
    is_exact: bool,
    has_blocks: bool,
    last_batch_of_format_17: u64,
}

fn measure_by(way: Way, kind: &dyn Kind, (rows, columns): (u16, u16), seed: u64) -> Arc<dyn Measure> {
    let setup = Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max: 40 << 20, epsilon_thousandths: 100 };
    let method = if way.is_exact && rows * columns == 1 { Method::Exact } else { Method::Distributed };
    let layout = Layout { method, has_blocks: way.has_blocks, ..Layout::alone(setup) };
    kind.build(&Definition { has_text_ids: true, ..Definition::new(kind.name(), true) }, &layout)
}

fn matching(batching: Batching) -> MatchingKind {
    MatchingKind::of(&Cluster { manual_batches: batching == Batching::Manual, ..Cluster::of_size(3) })
}

fn request(has_sides: bool, lines: &[Line]) -> Vec<Update> {
    let (mut namer, mut updates) = (Namer::new(has_sides, 100 * lines.len()), Vec::new());
    for (update, src, dst) in lines {
        namer.push(*update, [src.as_bytes(), dst.as_bytes()], &mut |update| updates.push(update)).unwrap();
    }
    updates
}

fn names(grid: &Lockstep, side: usize) -> BTreeMap<u64, String> {
    let (table, mut viewed) = (NAME_TABLES[side], ViewedNames::default());
    let whole = |(id, second, word)| {
        viewed.take(Key { table, id, second }, word).map(|(id, text)| (id, String::from_utf8(text.into()).unwrap()))
    };
    grid.entries(table).filter_map(whole).collect()
}

fn term(src: u64, dst: u64) -> u64 {
    mix(mix(src).wrapping_add(dst))
}

fn hash(name: &str) -> u64 {
    fnv(name.as_bytes())
}

#[derive(Default)]
struct Model {
    edges: BTreeMap<Pair, u32>,
    capacities: BTreeMap<String, u32>,
}

impl Model {
    fn apply(&mut self, (update, src, dst): &Line) {
        match update.op {
            Op::Insert => drop(self.edges.insert((src.clone(), dst.clone()), update.weight)),
            Op::Delete => drop(self.edges.remove(&(src.clone(), dst.clone()))),
            Op::DeleteLeft => self.edges.retain(|(left, _), _| left != src),
            Op::DeleteRight => self.edges.retain(|(_, right), _| right != src),
            Op::DeleteVertex => self.edges.retain(|(one, other), _| one != src && other != src),
            Op::Capacity => drop(self.capacities.insert(src.clone(), update.weight)),
            _ => {}
        }
        self.capacities.retain(|_, capacity| *capacity != 1);
    }

    fn digest(&self, has_sides: bool) -> u64 {
        let edges = self.edges.iter().map(|((src, dst), &weight)| {
            let [a, b] = [hash(src), hash(dst)];
            mix(if has_sides { term(a, b) } else { term(a.min(b), a.max(b)) }.wrapping_add(weight.into()))
        });
        let capacities = self.capacities.iter().map(|(right, &capacity)| term(!hash(right), capacity.into()));
        edges.chain(capacities).fold(0, u64::wrapping_add)
    }
}

/// Runs 150 batches of `ops` on few names, with cells that are reloaded and moved, and has `check` look at each result.
fn churn(way: Way, kind: &dyn Kind, ops: &[Op], mut check: impl FnMut(&Model, &[Line], &Lockstep, &Outcome)) {
    let (has_sides, mut model) = (kind.is_bipartite(), Model::default());
    let mut grid = Lockstep::new(measure_by(way, kind, GRIDS[0], 0));
    for batch in 1..=150 {
        let coin = Coin::new(batch);
        let line = |number| {
            let [op, src, dst, weight] = [0, 1, 2, 3].map(|what| coin.with(what).toss(number));
            let (op, mut ends) = (ops[op as usize % ops.len()], [src, dst].map(|it| name(it % 14)));
            let weight = if matches!(op, Op::Insert | Op::Capacity) { 1 + weight as u32 % 3 } else { 1 };
            if !has_sides {
                ends.sort();
            }
            let ([src, dst], owner) = (ends, if op == Op::Claim { 100 * batch + number } else { 0 });
            (has_sides || src != dst).then(|| (Update { op, weight, owner, ..Update::insert(0, 0) }, src, dst))
        };
        let lines = Vec::from_iter((0..coin.below(0, 40)).filter_map(line));
        lines.iter().for_each(|line| model.apply(line));
        let updates = Vec::from_iter(lines.chunks(9).flat_map(|lines| request(has_sides, lines)));
        let format = if batch <= way.last_batch_of_format_17 { FormatVersion(17) } else { FormatVersion::NEWEST };
        let outcome = format.applying_to(|| grid.run(Batch(batch), &updates).outcome);
        let figures = kind.figures(&outcome.summary).unwrap();
        assert_eq!((figures.edges, figures.graph_digest), (model.edges.len() as u64, model.digest(has_sides)));
        check(&model, &lines, &grid, &outcome);
        format.applying_to(|| match batch % 10 {
            0 => grid = grid.migration_plan(measure_by(way, kind, GRIDS[batch as usize / 10 % 4], batch), Batch(batch)),
            3 => drop(grid.reload(CellId(0))),
            _ => {}
        });
    }
}

#[test]
fn a_matching_keeps_colliding_names_apart_in_its_pairs_claims_and_digests() {
    let ops = [[Op::Insert; 6], [Op::Delete, Op::DeleteLeft, Op::DeleteRight, Op::Capacity, Op::Claim, Op::Claim]];
    for case in 0..16 {
        let (manual_batches, [filter, is_exact, has_blocks]) = (case & 1 > 0, [1, 2, 3].map(|it| case / 4 == it));
        let way = Way { is_exact, has_blocks, last_batch_of_format_17: if case & 2 > 0 { 55 } else { 0 } };
        let kind = MatchingKind::of(&Cluster { manual_batches, filter, ..Cluster::of_size(3) });
        let (mut asked, mut granted_count) = (BTreeMap::new(), 0);
        churn(way, &kind, ops.as_flattened(), |model, lines, grid, outcome| {
            let [lefts, rights] = [0, 1].map(|side| names(grid, side));
            let named = |(left, right, value)| ((lefts[&left].clone(), rights[&right].clone()), value);
            let [pairs, claims] =
                [Table::PairsByLeft, Table::Claims].map(|it| BTreeMap::from_iter(grid.entries(it as u8).map(named)));
            assert!(pairs.iter().all(|(pair, &weight)| u64::from(model.edges[pair]) == weight));
            assert_eq!(BTreeSet::from_iter(pairs.keys().map(|pair| &pair.0)).len(), pairs.len());
            let digest = pairs.keys().map(|(left, right)| term(hash(left), hash(right))).fold(0, u64::wrapping_add);
            assert_eq!(Summary::decode(&outcome.summary).unwrap().matching_digest, digest);
            asked.extend(lines.iter().map(|(update, left, right)| (update.owner, (left.clone(), right.clone()))));
            assert!(claims.iter().all(|(pair, owner)| asked[owner] == *pair), "a claim has hit another vertex");
            granted_count += lines.iter().filter(|line| claims.values().any(|&owner| owner == line.0.owner)).count();
        });
        assert!(granted_count > 10, "case {case} granted {granted_count}");
    }
}

#[test]
fn betweenness_keeps_colliding_names_apart_also_at_the_two_ends_of_an_edge() {
    let ops = [Op::Insert, Op::Insert, Op::Insert, Op::Delete, Op::Delete, Op::DeleteVertex];
    churn(Way::default(), &BetweennessKind(Effort::USUAL), &ops, |model, _, grid, _| {
        let (known, ends) = (names(grid, 0), model.edges.keys().flat_map(|(src, dst)| [src, dst]));
        assert_eq!(BTreeSet::from_iter(known.values()), ends.collect());
        assert!(grid.table(RANKING_TABLE).step_by(2).all(|(_, vertex)| known.contains_key(&vertex)));
    });
}

#[test]
fn a_claim_finds_a_vertex_that_comes_later_in_its_batch_and_not_the_one_that_it_collides_with() {
    for (batching, grid) in [(Batching::Manual, (2, 3)), (Batching::Stream, (3, 2))] {
        let mut grid = Lockstep::new(measure(&matching(batching), grid, 1));
        let line = |update, left: &str, right: &str| (update, left.into(), right.into());
        let [claim, insert] = [Update::claim(0, 0, 7), Update::insert(0, 0)];
        let lines = [line(claim, "a", TWINS[1]), line(insert, "a", TWINS[0]), line(insert, "a", TWINS[1])];
        grid.run(Batch(1), &request(true, &lines));
        let claimed = Vec::from_iter(grid.entries(Table::Claims as u8).map(|it| names(&grid, 1)[&it.1].clone()));
        assert_eq!(claimed, [TWINS[1]]);
    }
}

#[test]
fn a_job_of_the_auction_takes_two_exchanges_with_names_and_claims_too() {
    let mut grid = Lockstep::new(measure(&matching(Batching::Stream), (2, 3), 1));
    let line = |update, number: u64| (update, format!("load {}", number / 4), format!("truck {}", mix(number) % 5000));
    let inserts = Vec::from_iter((0..20_000).map(|number| line(Update::insert(0, 0), number)));
    grid.run(Batch(1), &request(true, &inserts));
    for batch in 2..20 {
        let job = grid.run(Batch(batch), &request(true, &[line(Update::claim(0, 0, 7), 4 * batch)]));
        assert!(batch < 10 || job.exchanges == 2, "batch {batch}: {}", job.exchanges);
    }
}

#[test]
fn a_renewal_lends_its_ends_to_no_claim_beside_it() {
    for (batching, seed) in (0..8).flat_map(|seed| [(Batching::Manual, seed), (Batching::Stream, seed)]) {
        let mut grid = Lockstep::new(measure(&matching(batching), (3, 3), seed));
        // Both pairs lie in one cell, and the second has aliases.
        let lines = |updates: [Update; 2]| [0, 1].map(|at| (updates[at], TWINS[at].into(), TWINS[at].into()));
        grid.run(Batch(1), &request(true, &lines([Update::insert(0, 0); 2])));
        for (batch, owner) in [(2, 7), (3, 7), (4, 8)] {
            let updates = request(true, &lines([Update::renew(0, 0, 7), Update::claim(0, 0, owner)]));
            let summary = Summary::decode(&grid.run(Batch(batch), &updates).outcome.summary).unwrap();
            let rights = names(&grid, 1);
            let claims = Vec::from_iter(grid.entries(Table::Claims as u8).map(|it| (&*rights[&it.1], it.2)));
            assert_eq!((summary.claimed, claims), (1, vec![(TWINS[1], 7)]), "{batching:?} with seed {seed}");
        }
    }
}

fn long_names(update: Update, numbers: impl Iterator<Item = u64>) -> Vec<Line> {
    numbers.map(|number| (update, format!("{number:<128}"), format!("{number:>128}"))).collect()
}

#[test]
fn names_give_their_memory_back_and_deleting_reserves_none() {
    let kinds: [(&dyn Kind, Op); 2] =
        [(&matching(Batching::Stream), Op::DeleteLeft), (&BetweennessKind(Effort::USUAL), Op::DeleteVertex)];
    for (kind, op) in kinds {
        let (measure, has_sides) = (measure(kind, (2, 2), 1), kind.is_bipartite());
        let (mut grid, mut batch) = (Lockstep::new(measure.clone()), Batch(0));
        let mut settled_bytes = |mut updates: &[Update]| loop {
            batch = batch.next();
            let outcome = grid.run(batch, std::mem::take(&mut updates)).outcome;
            if !outcome.unfinished {
                break (outcome.cell_bytes, names(&grid, 0).len() + names(&grid, 1).len());
            }
        };
        let (full_bytes, count) = settled_bytes(&request(has_sides, &long_names(Update::insert(0, 0), 0..20_000)));
        let deletes = request(has_sides, &long_names(Update::on_vertex(op, 0), 0..20_000));
        assert_eq!(roundhouse_rounds::charges(&*measure, deletes.iter().copied()), [0; 4]);
        let (empty_bytes, left_count) = settled_bytes(&deletes);
        assert_eq!((count, left_count), (40_000, 0));
        assert!(full_bytes - empty_bytes > 20_000 * 128, "{full_bytes} and then {empty_bytes}");
    }
}

#[test]
fn betweenness_keeps_no_name_that_one_request_inserts_and_deletes() {
    let mut grid = Lockstep::new(measure(&BetweennessKind(Effort::USUAL), (2, 2), 1));
    for batch in 1..=20 {
        let lines = [Update::insert(0, 0), Update::delete(0, 0)].map(|update| long_names(update, batch..=batch));
        grid.run(Batch(batch), &request(false, &lines.concat()));
        assert_eq!(names(&grid, 0).len(), 0);
    }
}

/// A matching that takes lines at a time, and says how many left names it has once it has settled.
fn counter_of_names() -> impl FnMut(u64, &[Line]) -> usize {
    let (mut grid, mut batch) = (Lockstep::new(measure(&matching(Batching::Stream), (2, 2), 1)), Batch(0));
    move |time_ms, lines| {
        let mut updates = [vec![Update::time(time_ms)], request(true, lines)].concat();
        loop {
            batch = batch.next();
            if !grid.run(batch, &updates).outcome.unfinished {
                break names(&grid, 0).len();
            }
            updates.truncate(1);
        }
    }
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "a name outlasts its last duration"]
fn the_names_of_a_shortened_block_go_when_it_runs_out() {
    let mut settled_count = counter_of_names();
    let block = |ms| long_names(Update { op: Op::Block, ..Update::delete(0, 0) }.lasting(ms), 0..1);
    assert_eq!([settled_count(1, &block(10_000)), settled_count(2, &block(100))], [1, 1]);
    assert_eq!(settled_count(200, &[]), 0, "a name outlasts its last duration");
}

#[test]
fn a_retired_name_is_kept_until_that_runs_out() {
    let mut settled_count = counter_of_names();
    let retirements = long_names(Update::on_vertex(Op::RetireLeft, 0).lasting(100), 0..1000);
    assert_eq!([settled_count(1, &retirements), settled_count(50, &[]), settled_count(200, &[])], [1000, 1000, 0]);
}

struct NoView;

impl View for NoView {
    fn clear(&mut self, _: u8) {}

    fn record(&mut self, _: Change) {}
}

#[test]
fn a_cell_with_names_of_128_bytes_stays_within_what_was_reserved_and_what_was_forecast() {
    stays_within_its_memory(Batching::Stream, 40, |batch| {
        let mut lines = long_names(Update::insert(0, 0), 3000 * batch..3000 * (batch + 1));
        lines.extend(long_names(Update::on_vertex(Op::DeleteLeft, 0), 1000 * batch..1000 * (batch + 1)));
        lines
    });
}

/// Each name has the FNV-1a of one other.
fn twins(update: Update, count: usize) -> Vec<Line> {
    let name = |number: usize| format!("{}{}", TWINS[number % 2], number / 2);
    (0..count).map(|number| (update, name(number), name(number))).collect()
}

#[test]
fn a_cell_with_colliding_names_stays_within_what_was_reserved_and_what_was_forecast() {
    stays_within_its_memory(Batching::Manual, 1, |_| twins(Update::insert(0, 0), 100_000));
}

#[test]
fn colliding_names_are_charged_as_much_as_others() {
    let (measure, colliding) = (measure(&matching(Batching::Stream), (1, 1), 1), twins(Update::insert(0, 0), 100));
    let backward = |name: &String| name.chars().rev().collect();
    let others = Vec::from_iter(colliding.iter().map(|(update, src, dst)| (*update, backward(src), backward(dst))));
    let [colliding, others] =
        [colliding, others].map(|it| roundhouse_rounds::charges(&*measure, request(true, &it).into_iter()));
    assert_eq!(colliding, others);
}

#[test]
fn a_request_with_more_colliding_names_than_its_namer_remembers_keeps_them_apart() {
    for kind in [&matching(Batching::Manual) as &dyn Kind, &BetweennessKind(Effort::USUAL)] {
        let (mut grid, mut model) = (Lockstep::new(measure(kind, (1, 2), 1)), Model::default());
        let line = |number: u64| {
            // Names come back both soon and late, and some edges' ends share a slot.
            let mut ends = [mix(number / 3) % 6_000, 6_000 + mix(!number) % 6_000].map(name);
            ends.sort();
            let [src, dst] = ends;
            (if mix(number).is_multiple_of(5) { Update::delete(0, 0) } else { Update::insert(0, 0) }, src, dst)
        };
        let lines = Vec::from_iter((0..60_000).map(line));
        lines.iter().for_each(|line| model.apply(line));
        let outcome = grid.run(Batch(1), &request(kind.is_bipartite(), &lines)).outcome;
        assert_eq!(kind.figures(&outcome.summary).unwrap().graph_digest, model.digest(kind.is_bipartite()));
    }
}

/// The most that all cells of a `grid` take together in one job of `lines`, and what is reserved for them.
fn peak_and_reservation(grid: (u16, u16), lines: &[Line]) -> [u64; 2] {
    let (measure, updates) = (measure(&matching(Batching::Manual), grid, 1), request(true, lines));
    let ids = Vec::from_iter(measure.setup().grid.cells());
    let pages =
        Vec::from_iter(ids.iter().map(|&id| measure.lanes_of(id)).map(|lanes| {
            Vec::from_iter(updates.iter().copied().filter(|update| lanes.contains(&measure.lane(update))))
        }));
    let used = allocation_counter::measure(|| {
        let mut cells = Vec::from_iter(ids.iter().map(|&id| measure.new_cell(id)));
        cells.iter_mut().zip(&pages).for_each(|(cell, page)| cell.apply(page));
        let (mut at, mut inboxes) = (Moment { batch: Batch(1), round: Round(0) }, vec![Vec::new(); ids.len()]);
        while at.round == Round(0) || !inboxes[0].is_empty() {
            for (&id, inbox) in ids.iter().zip(std::mem::replace(&mut inboxes, vec![Vec::new(); ids.len()])) {
                if let Step::Send(messages) = cells[id.index()].step(at, inbox, &mut NoView) {
                    measure.peers(id).iter().zip(messages).for_each(|(peer, it)| inboxes[peer.index()].push(it));
                }
            }
            at.round = at.round.next();
        }
    });
    let charges = roundhouse_rounds::charges(&*measure, updates.into_iter());
    [used.bytes_max, charges.into_iter().map(|bytes| measure.empty().need().reservation_bytes(bytes)).sum()]
}

#[test]
fn cells_that_tell_each_other_of_their_aliases_pairs_stay_within_what_was_reserved() {
    for grid in [(1, 2), (1, 3), (2, 2), (3, 3)] {
        let [peak_bytes, reserved_bytes] = peak_and_reservation(grid, &twins(Update::insert(0, 0), 100_000));
        println!("{grid:?}: {peak_bytes} of {reserved_bytes}");
        assert!(peak_bytes <= reserved_bytes);
    }
}

/// That is a sixth of a cell, and no message may take over a quarter of it.
#[test]
fn the_pairs_of_a_fleet_with_a_colliding_name_need_no_message_beyond_the_working_memory() {
    let mut grid = Lockstep::new(measure(&matching(Batching::Manual), (2, 1), 1));
    let fleets = TWINS.map(|name| (Update::capacity(0, 400_000), name.to_owned(), String::new()));
    let edges = (0..400_000).map(|load| (Update::insert(0, 0), load.to_string(), TWINS[1].to_owned()));
    let (updates, mut most_bytes) = (request(true, &Vec::from_iter(fleets.into_iter().chain(edges))), 0);
    let job = grid.run_watched(Batch(1), &updates, |_, _, inbox| {
        most_bytes = inbox.iter().map(|message| message.len()).fold(most_bytes, usize::max);
    });
    let summary = Summary::decode(&job.outcome.summary).unwrap();
    let digest = (0..400_000).map(|load| term(hash(&load.to_string()), hash(TWINS[1]))).fold(0, u64::wrapping_add);
    assert_eq!(summary.matching_digest, digest);
    assert!(most_bytes <= (40 << 20) / 6 / 4, "{most_bytes} bytes");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "one cell has all"]
fn chosen_names_are_spread_over_the_grid() {
    // Either block of each pair leads FNV-1a to the same state.
    const BLOCKS: [[&str; 2]; 3] = [
        ["WXVn9786Rz1INMWn", "RX0vf7QupHYMKBel"],
        ["WDJIT2ZuPQ2TJCVo", "XD83W232rwZHGDPm"],
        ["W72eY18IjhA8NPD9", "P1PsDQo08ZITI1F7"],
    ];
    let name = |number: usize| String::from_iter((0..3).map(|at| BLOCKS[at][number >> at & 1]));
    let lines = Vec::from_iter((0..64).map(|number| (Update::insert(0, 0), name(number), name(number / 8))));
    let measure = measure(&matching(Batching::Stream), (3, 3), 1);
    let inserts = request(true, &lines).into_iter().filter(|update| update.op == Op::Insert);
    assert!(BTreeSet::from_iter(inserts.map(|insert| measure.lane(&insert).0)).len() > 1, "one cell has all edges");
}

fn stays_within_its_memory(batching: Batching, batch_count: u64, lines_of: impl Fn(u64) -> Vec<Line>) {
    let measure = measure(&matching(batching), (1, 1), 1);
    let (mut cell, mut outcome) = (None, measure.empty());
    let mut held_bytes = allocation_counter::measure(|| cell = Some(measure.new_cell(CellId(0)))).bytes_current;
    let mut cell = cell.unwrap();
    for batch in 1..=batch_count {
        let updates = request(true, &lines_of(batch));
        let reserved_bytes = roundhouse_rounds::charges(&*measure, updates.iter().copied())[0];
        let quota_bytes = outcome.need().reservation_bytes(reserved_bytes);
        let used = allocation_counter::measure(|| {
            cell.apply(&updates);
            let (mut at, mut inbox) = (Moment { batch: Batch(batch), round: Round(0) }, Vec::new());
            outcome = loop {
                match cell.step(at, inbox, &mut NoView) {
                    Step::Send(messages) => (inbox, at.round) = (messages, at.round.next()),
                    Step::Done(outcome) => break outcome,
                }
            };
        });
        let peak_bytes = held_bytes as u64 + used.bytes_max;
        held_bytes += used.bytes_current;
        assert!(peak_bytes.max(outcome.cell_bytes) <= quota_bytes && held_bytes as u64 <= outcome.cell_bytes);
    }
    let forecast_bytes = Forecast::of(&*cell, &*measure).need(&*measure).unwrap().reservation_bytes(0);
    assert!((held_bytes as u64..2 * held_bytes as u64).contains(&forecast_bytes), "{held_bytes} of {forecast_bytes}");
}
