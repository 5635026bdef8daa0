//! What the measures send, save and publish, also where graphs are too large to be solved whole.
//!
//! All programs that run a format must agree on that. Of an older format's jobs, only the facts must come out as they did.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::sync::Arc;

use roundhouse_betweenness::Effort;
use roundhouse_matching::{Summary, Table};
use roundhouse_model::{Batch, FormatVersion, Grid, Op, Update, mix};
use roundhouse_node::{BetweennessKind, kinds};
use roundhouse_plan::Cluster;
use roundhouse_rounds::{Definition, JobReport, Kind, Layout, Lockstep, Method, Namer, Setup};
use roundhouse_workload::routes::{self, Tiers, Traffic};
use xxhash_rust::xxh3::Xxh3;

use crate::{RELEASED, assert_golden, assert_golden_if_running, in_each};

/// They have one FNV-1a, also with any common ending.
const COLLIDING: [&str; 2] = ["8yn0iYCKYHlIj4-BwPqk", "GReLUrM4wMqfg9yzV3KQ"];

/// A graph, and a hash of all that its cells have sent, saved and published.
struct History {
    kind: Arc<dyn Kind>,
    definition: Definition,
    layout: Layout,
    cells: Lockstep,
    exchanges: Vec<u32>,
    hash: Xxh3,
    /// The same for each result's edges, digest, claims, refusals and next deadline.
    facts: Xxh3,
}

fn layout(grid: Grid) -> Layout {
    Layout::alone(Setup { seed: grid.rows.into(), grid, cell_bytes_max: 44 << 20, epsilon_thousandths: 100 })
}

impl History {
    fn new(kind: Arc<dyn Kind>, definition: Definition, layout: Layout) -> Self {
        let cells = Lockstep::new(kind.build(&definition, &layout));
        Self { kind, definition, layout, cells, exchanges: Vec::new(), hash: Xxh3::new(), facts: Xxh3::new() }
    }

    fn of_matching(definition: Definition, manual_batches: bool, layout: Layout) -> Self {
        let kinds = kinds(&Cluster { manual_batches, ..Cluster::of_size(1) });
        Self::new(kinds.get("matching").unwrap().clone(), definition, layout)
    }

    fn named(&self, updates: Vec<Update>) -> Vec<Update> {
        let (mut namer, mut named) = (Namer::new(self.kind.is_bipartite(), 1 << 16), Vec::new());
        let name = |id: u64| match id {
            ..40 => format!("{}{}", COLLIDING[id as usize % 2], id / 2),
            _ => format!("é{id}"),
        };
        for update in updates {
            let ends = [update.src, update.dst].map(name);
            match update.op {
                Op::Time => named.push(update),
                _ => namer.push(update, ends.each_ref().map(String::as_bytes), &mut |it| named.push(it)).unwrap(),
            }
        }
        named
    }

    /// After every third job the cells are saved, and go on from what they load.
    fn run(&mut self, updates: Vec<Update>) -> JobReport {
        let updates = if self.definition.has_text_ids { self.named(updates) } else { updates };
        let (batch, hash) = (self.exchanges.len() as u64 + 1, &mut self.hash);
        let report =
            self.cells.run_watched(Batch(batch), &updates, |_, _, inbox| inbox.iter().for_each(|it| hash.write(it)));
        hash.write(&FormatVersion::in_use().encode(&report.outcome));
        for cell in self.layout.setup.grid.cells() {
            hash.write(&FormatVersion::in_use().encode(self.cells.view(cell)));
            if batch % 3 == 0 && batch % 12 != 0 && self.kind.is_bipartite() && !self.definition.has_text_ids {
                hash.write(&self.cells.save_increment(cell, 4));
                self.cells.reload_increments(cell);
            } else if batch % 3 == 0 {
                hash.write(&self.cells.reload(cell));
            }
        }
        if let Some(Summary { edges, graph_digest, .. }) = Summary::decode(&report.outcome.summary) {
            let tables = [Table::Claims, Table::Refusals].map(|it| BTreeSet::from_iter(self.cells.entries(it as u8)));
            self.facts.write(format!("{:?}", (edges, graph_digest, tables, report.outcome.deadline_ms)).as_bytes());
        }
        self.exchanges.push(report.exchanges);
        report
    }

    fn rest(&mut self) {
        while self.run(Vec::new()).outcome.unfinished {}
    }

    /// The method stays, so the exact one moves to another single cell.
    fn move_to(&mut self, grid: Grid) {
        let Layout { method, has_blocks, has_real_charges, .. } = self.layout;
        let grid = if method == Method::Exact { Grid::new(1, 1) } else { grid };
        self.layout = Layout { method, has_blocks, has_real_charges, ..layout(grid) };
        let successor = self.kind.build(&self.definition, &self.layout);
        self.cells = self.cells.migration_plan(successor, Batch(self.exchanges.len() as u64));
    }

    fn pairs(&self) -> Vec<(u64, u64)> {
        self.cells.entries(Table::PairsByLeft as u8).map(|(left, right, _)| (left, right)).collect()
    }

    fn line(&self, name: &str) -> String {
        let (jobs, most) = (self.exchanges.len(), self.exchanges.iter().max().unwrap());
        format!("{name}: {jobs} jobs of up to {most} exchanges, hash {:016x}\n", self.hash.finish())
    }
}

/// A bulk load, streams, storms, claims and durations, a move to another grid, and rest.
///
/// If it `is_blind`, no update and no job depends on the pairs.
fn trade(history: &mut History, edges: u64, is_blind: bool) {
    const START_MS: u64 = 1_700_000_000_000;
    let (loads, carriers, definition) = (edges / 6, edges / 9, history.definition.clone());
    let time = if FormatVersion::in_use() == FormatVersion(15) { Update::time_in_format_15 } else { Update::time };
    let offer = |number: u64| {
        let [left, right, amount] = [0, 1, 2].map(|part| mix(3 * number + part));
        let amount = if definition.is_weighted { 1 + (amount % 1000) as u32 } else { 1 };
        let weight = definition.unmatched_cost.map_or(amount, |cost| cost - amount);
        Update::weighted(left % loads, right % if number.is_multiple_of(8) { 12 } else { carriers }, weight)
    };
    let fleets = (0..60).map(|right| Update::capacity(right, right as u32 % 5 * 6));
    history.run((0..edges).map(offer).chain(fleets).collect());
    (!is_blind).then(|| history.rest());
    for turn in 0..16 {
        let some_edges = || Vec::from_iter((0..loads).map(|it| offer(turn * loads + it)).map(|it| (it.src, it.dst)));
        let pairs = if is_blind { some_edges() } else { history.pairs() };
        let mut updates = vec![time(START_MS + 100 * turn)];
        let ending = pairs.iter().step_by(if turn % 5 == 2 { 2 } else { 97 });
        updates.extend(ending.map(|&(left, right)| Update::delete(left, right)));
        updates.extend((0..edges / if turn == 13 { 2 } else { 100 }).map(|it| offer((turn + 1) * edges + it)));
        for number in 0..36 {
            let (Update { src, dst, .. }, ms) = (offer(turn / 3 * 36 + number), 50 * (1 + number as u32 % 11));
            updates.push(match (number + turn * 5) % 18 {
                0 => Update::on_vertex(Op::ExpireLeft, src).lasting(ms),
                1 => Update::on_vertex(Op::ExpireRight, dst).lasting(ms),
                2 => Update::on_vertex(Op::RetireLeft, src).lasting(ms),
                3 => Update::on_vertex(Op::RetireRight, dst + 12).until(START_MS + 900),
                4 => Update::on_edge(Op::Block, src, dst).lasting(ms),
                5 => Update::on_vertex([Op::ClearLeft, Op::DeleteLeft][turn as usize % 2], src),
                6 => Update::on_vertex([Op::ClearRight, Op::DeleteRight][turn as usize % 2], dst + 12),
                7 => Update::capacity(dst % 60, turn as u32),
                8 => Update::release(src, dst, 7),
                9 | 16 => Update::renew(src, dst, 7),
                10..14 => Update::claim(src, dst, 7).lasting(ms),
                _ => Update::claim(src, dst, 7 + number % 2),
            });
        }
        history.run(updates);
        if turn == 9 {
            history.move_to(Grid::new(3, 2));
        }
    }
    history.run(vec![time(START_MS + 10_000)]);
    (!is_blind).then(|| history.rest());
}

/// Counts of edges, with a layout for each.
fn auctions() -> [(u64, Layout); 4] {
    let (one, four) = (layout(Grid::new(1, 1)), layout(Grid::new(2, 2)));
    let lean = Layout { is_lean: true, working_quota_bytes: 16 << 20, ..layout(Grid::new(1, 3)) };
    [(900, four), (12_000, one), (20_000, four), (60_000, lean)]
}

fn exact() -> Layout {
    Layout { method: Method::Exact, has_real_charges: true, ..layout(Grid::new(1, 1)) }
}

fn blocks(grid: Grid) -> Layout {
    Layout { has_blocks: true, has_real_charges: true, ..layout(grid) }
}

/// A line for each kind of matching at each of these `sizes`, once it has traded.
fn all_trades(sizes: &[(u64, Layout)], is_blind: bool, line: impl Fn(&History, &str) -> String) -> String {
    let weights = Definition::new("matching", true);
    let definitions = [
        ("counts", Definition::new("matching", false)),
        ("weights", weights.clone()),
        ("costs", Definition { unmatched_cost: Some(u32::MAX), ..weights.clone() }),
        ("switch cost", Definition { unmatched_cost: Some(1500), switch_cost: Some(40), ..weights.clone() }),
        ("text ids", Definition { has_text_ids: true, ..weights }),
    ];
    let mut text = String::new();
    for (name, definition) in &definitions {
        for &(edges, layout) in sizes {
            for (batches, is_manual) in [("timed", false), ("manual", true)] {
                let mut history = History::of_matching(definition.clone(), is_manual, layout);
                trade(&mut history, edges, is_blind);
                text += &line(&history, &format!("{name}, {edges} edges, {batches}"));
            }
        }
    }
    text
}

#[test]
fn the_matching_trades_as_its_format_has_it() {
    assert_golden_if_running("matching", || all_trades(&auctions(), false, History::line));
}

#[test]
fn the_exact_method_trades_as_its_format_has_it() {
    let sizes = [900, 12_000, 60_000].map(|edges| (edges, exact()));
    assert_golden_if_running("exact", || all_trades(&sizes, false, History::line));
}

#[test]
fn blocks_trade_as_their_format_has_it() {
    let sizes = [(900, blocks(Grid::new(1, 1))), (12_000, blocks(Grid::new(2, 2)))];
    assert_golden_if_running("blocks", || all_trades(&sizes, false, History::line));
}

/// Loads pay nearly the same at a few fleets, which fill, leave and return. So searches break many ties, and a stream's are cut off.
#[test]
fn fleets_are_solved_as_their_format_has_it() {
    let line = |name: &str, layout: Layout, loads: u64, switch_cost, is_manual| {
        let definition = Definition { switch_cost, ..Definition::new("matching", true) };
        let mut history = History::of_matching(definition, is_manual, layout);
        let offer = |load, right| Update::weighted(load, right, 100 + (mix(load) % 50 + mix(load + right) % 2) as u32);
        let fleet = |right| {
            let offers = (0..loads).map(move |load| offer(load, right));
            offers.chain([Update::capacity(right, loads as u32 / 5)])
        };
        let trucks = (0..loads).map(|load| offer(load, 3 + mix(load) % (loads / 4)));
        history.run((0..3).flat_map(fleet).chain(trucks).collect());
        for right in 0..3 {
            history.run(vec![Update::on_vertex(Op::DeleteRight, right)]);
            history.run(fleet(right).collect());
            history.run(vec![Update::capacity(right, loads as u32 / (3 + 4 * right as u32))]);
            history.run(Vec::new());
        }
        history.line(&format!("{name}, {loads} loads, switch cost {switch_cost:?}, manual {is_manual}"))
    };
    assert_golden_if_running("fleets", || {
        let mut text = String::new();
        for (name, layout, loads) in [("exact", exact(), 6_000), ("blocks", blocks(Grid::new(2, 2)), 1_000)] {
            for (switch_cost, is_manual) in [(None, false), (None, true), (Some(20), false), (Some(5_000), true)] {
                text += &line(name, layout, loads, switch_cost, is_manual);
            }
        }
        text
    });
}

/// An upgrade runs an older release's last jobs with the present method.
#[test]
fn the_jobs_of_a_released_format_leave_the_edges_and_claims_that_they_did() {
    let line = |history: &History, name: &str| format!("{name}: hash {:016x}\n", history.facts.finish());
    in_each(RELEASED, || assert_golden("facts", &all_trades(&auctions(), true, line)));
}

/// Many loads bid for a few places, whose pairs are deleted, so that jobs stall.
#[test]
fn a_stalled_auction_ends_as_its_format_has_it() {
    let line = |(name, is_manual)| {
        let mut history = History::of_matching(Definition::new("matching", true), is_manual, layout(Grid::new(2, 2)));
        history.run((1 << 20..).take(50_000).map(|id| Update::insert(id, id)).collect());
        let bids = (0..40_000).map(|load| Update::weighted(load, load % 3, 90_000 + (mix(load) % 10_000) as u32));
        history.run(bids.chain((0..3).map(|right| Update::capacity(right, 2))).collect());
        let storm = |_| {
            history.rest();
            let pairs = history.pairs().into_iter().filter(|&(_, right)| right < 3);
            history.run(pairs.map(|(left, right)| Update::delete(left, right)).collect()).exchanges
        };
        let exchanges = Vec::from_iter((0..4).map(storm));
        history.line(&format!("{name}, storms of {exchanges:?} exchanges"))
    };
    assert_golden_if_running("stalls", || [("timed", false), ("manual", true)].map(line).concat());
}

#[test]
fn betweenness_samples_and_revises_as_its_format_has_it() {
    assert_golden_if_running("betweenness", rankings);
}

fn rankings() -> String {
    let plain = Effort { samples: 0, visits_per_cell: 4_000_000, pairs_max: 6_000, ..Effort::USUAL };
    let graphs = [
        ("town", routes::roads(2_500, 1), Effort::USUAL),
        ("roads", routes::roads(12_000, 1), Effort::of_samples(256)),
        ("airports", routes::roads_and_airports(6_000, 1), Effort { visits_per_cell: 4_000_000, ..Effort::USUAL }),
        ("grid", routes::grid(5_000, 1, 1), Effort { pairs_max: 0, ..plain }),
        ("tiers", routes::tiered(30_000, Tiers::USUAL, 1), plain),
    ];
    let mut text = String::new();
    for (name, routes, effort) in graphs.clone() {
        for variant in ["plain", "directed", "text ids"] {
            let (is_directed, has_text_ids) = (variant == "directed", variant == "text ids");
            let definition = Definition { is_directed, has_text_ids, ..Definition::new("betweenness", true) };
            let mut history = History::new(Arc::new(BetweennessKind(effort)), definition, layout(Grid::new(2, 2)));
            let routes = if is_directed { routes::one_way(&routes, 20, 1) } else { routes.clone() };
            let mut traffic = Traffic::new(routes, 1);
            let batches = [traffic.load(usize::MAX), traffic.stream(1), traffic.stream(30), traffic.stream(30)];
            let jobs = batches.map(|updates| {
                let report = history.run(updates);
                let method = roundhouse_betweenness::Summary::decode(&report.outcome.summary).unwrap().method();
                format!("{} in {} KiB", method.name(), report.sent_bytes >> 10)
            });
            history.move_to(Grid::new(1, 3));
            history.run(traffic.stream(1_000));
            text += &history.line(&format!("{name}, {variant}, {}", jobs.join(", ")));
        }
    }
    text
}
