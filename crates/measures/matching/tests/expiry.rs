//! Clears, durations and renewals, against a sequential model of the contract's text.

use std::sync::Arc;

use roundhouse_matching::Exact;
use roundhouse_model::{Batch, CellId, Coin, Op, Update};
use roundhouse_rounds::JobReport;
use roundhouse_workload::reference::Timetable;

use super::common::{Checked, ROOMY, TINY, inserts, matching, setup};
use crate::cases::side_by_side;

const START_MS: u64 = 1_800_000_000_000;

/// A grid that is told the time, and whose every result is compared with the model.
struct Timed {
    checked: Checked,
    model: Timetable,
    now_ms: u64,
}

impl Timed {
    fn new(checked: Checked) -> Self {
        Self { checked, model: Timetable::default(), now_ms: START_MS }
    }

    fn on(shape: (u16, u16)) -> Self {
        Self::new(Checked::with_weights(setup(3, shape, ROOMY), true))
    }

    /// Runs one job for some batches, each of which comes so many milliseconds after the one before.
    fn run_all(&mut self, batches: &[(u64, &[Update])]) -> JobReport {
        let (mut sent, mut plain) = (Vec::new(), Vec::new());
        for &(after_ms, updates) in batches {
            self.now_ms += after_ms;
            sent.extend([Update::time(self.now_ms)].iter().chain(updates));
            plain.extend(self.model.batch(self.now_ms, updates));
        }
        let report = self.checked.run_as(&sent, &plain);
        let is_granted =
            |it: &&Update| it.op.is_claim() && self.checked.claims.get(&(it.src, it.dst)) == Some(&it.owner);
        sent.iter().filter(is_granted).for_each(|&claim| self.model.grant(claim));
        if let Some(due_ms) = self.model.first_due_ms() {
            assert!(report.outcome.deadline_ms.is_some_and(|wake_ms| wake_ms <= due_ms), "no job would come in time");
        }
        report
    }

    fn run(&mut self, after_ms: u64, updates: &[Update]) -> JobReport {
        self.run_all(&[(after_ms, updates)])
    }

    /// How many edges and claims there are after that.
    fn counts(&mut self, after_ms: u64, updates: &[Update]) -> [u64; 2] {
        self.run(after_ms, updates);
        [self.checked.summary.edges, self.checked.summary.claimed]
    }

    fn chaos(&self, coin: Coin, vertices: u64, has_claims: bool) -> Vec<Update> {
        let claims = Vec::from_iter(self.checked.claims.iter().map(|(&edge, &owner)| (edge, owner)));
        let timed = |(at, update): (u64, Update)| {
            let coin = coin.with(at).with(77);
            let (ttl_ms, [left, right]) = (1 + coin.below(0, 400) as u32, [1, 2].map(|at| coin.below(at, vertices)));
            let held = claims.get(coin.below(3, claims.len() as u64) as usize).copied().unwrap_or(((left, right), 0));
            let ((held_left, held_right), owner) = held;
            let (left, right) = if coin.below(4, 2) == 0 { held.0 } else { (left, right) };
            match (update.op, coin.below(5, 8)) {
                (Op::Claim, 0) => Update::renew(held_left, held_right, owner),
                (Op::Claim, 1) => Update::renew(left, right, owner).lasting(ttl_ms),
                (Op::Claim, 2) => Update::claim(held_left, held_right, owner),
                (Op::Claim, 3..7) => update.lasting(ttl_ms),
                (Op::DeleteLeft, 0..3) => Update::on_vertex(Op::ClearLeft, left),
                (Op::DeleteLeft, 3..6) => Update::on_vertex(Op::ExpireLeft, left).lasting(ttl_ms),
                (Op::DeleteLeft, 6) => Update::on_vertex(Op::RetireLeft, left).lasting(ttl_ms),
                (Op::DeleteRight, 0..3) => Update::on_vertex(Op::ClearRight, right),
                (Op::DeleteRight, 3..6) => Update::on_vertex(Op::ExpireRight, right).lasting(ttl_ms),
                (Op::DeleteRight, 6) => Update::on_vertex(Op::RetireRight, right).lasting(ttl_ms),
                (Op::Release, 0..4) => Update::decline(left, right, update.owner, ttl_ms),
                (Op::Delete, 0) => Update::on_edge(Op::Block, update.src, update.dst).lasting(ttl_ms),
                _ => update,
            }
        };
        let updates = (0..).zip(self.checked.chaos(coin, vertices, 200, true)).map(timed);
        updates.filter(|update| has_claims || !update.op.is_claim()).collect()
    }
}

#[test]
fn any_mix_of_durations_is_kept_through_checkpoints_and_moves() {
    let shapes = [(1, 1), (1, 3), (2, 2), (3, 2)];
    side_by_side(0..24, |seed: u64| {
        let (coin, is_weighted) = (Coin::new(seed), !seed.is_multiple_of(3));
        let setup_at =
            |turn: u64| setup(seed + turn, shapes[(seed + turn) as usize % 4], [ROOMY, TINY][seed as usize / 12]);
        let mut grid = Timed::new(Checked::with_weights(setup_at(0), is_weighted));
        for job in 1..=90 {
            let (coin, vertices) = (coin.with(job), [6, 25, 120][seed as usize / 4 % 3]);
            // Only a job's last batch has claims.
            let [first, last] = [0, 1].map(|at| grid.chaos(coin.with(1000 + at), vertices, at == 1));
            let batches = [(coin.below(0, 60), &first[..]), (coin.below(1, 60), &last[..])];
            grid.run_all(&batches[usize::from(job % 4 > 0)..]);
            grid.checked.grid.reload(CellId(0));
            let last_cell = setup_at((job - 1) / 30).grid.cells().last().unwrap();
            grid.checked.grid.save_increment(last_cell, 4);
            grid.checked.grid.reload_increments(last_cell);
            if job % 30 == 0 {
                let successor = matching(setup_at(job / 30)).weighted(is_weighted);
                grid.checked.grid = grid.checked.grid.migration_plan(Arc::new(successor.clone()), Batch(job));
                grid.checked.measure = successor;
            }
        }
    });
}

#[test]
fn any_mix_of_durations_is_kept_by_the_exact_solver_and_between_it_and_the_auction() {
    side_by_side(0..36, |seed: u64| {
        let (coin, is_weighted) = (Coin::new(seed), !seed.is_multiple_of(4));
        let alone = Checked::with_weights(setup(seed, (1, 1), ROOMY), is_weighted).solved_exactly(Exact::default());
        let measures = [alone.measure.clone(), matching(setup(seed, (2, 2), ROOMY)).weighted(is_weighted)];
        let mut grid = Timed::new(alone);
        for job in 1..120 {
            let (coin, vertices) = (coin.with(job), [6, 25, 120][seed as usize % 3]);
            let [first, last] = [0, 1].map(|at| grid.chaos(coin.with(1000 + at), vertices, at == 1));
            let batches = [(coin.below(0, 60), &first[..]), (coin.below(1, 60), &last[..])];
            grid.run_all(&batches[usize::from(job % 4 > 0)..]);
            grid.checked.grid.save_increment(CellId(0), 4);
            grid.checked.grid.reload_increments(CellId(0));
            if job % 40 == 0 {
                grid.checked.measure = measures[job as usize / 40 % 2].clone();
                grid.checked.grid =
                    grid.checked.grid.migration_plan(Arc::new(grid.checked.measure.clone()), Batch(job));
            }
        }
    });
}

#[test]
fn exactly_one_of_a_confirmation_and_the_expiry_wins() {
    for (after_ms, claimed) in [(499, 1), (500, 0)] {
        let mut grid = Timed::on((2, 2));
        assert_eq!(grid.counts(0, &[Update::insert(12, 40), Update::claim(12, 40, 7).lasting(500)]), [1, 1]);
        assert_eq!(grid.counts(after_ms, &[Update::renew(12, 40, 7)]), [1, claimed]);
        assert_eq!(grid.counts(10_000, &[]), [1, claimed]);
    }
}

#[test]
fn an_edge_that_is_claimed_when_its_vertex_expires_goes_when_the_claim_ends() {
    let mut grid = Timed::on((2, 2));
    let expiry = Update::on_vertex(Op::ExpireRight, 40).lasting(100);
    grid.run(0, &[inserts((0..9).map(|left| (left, 40))), vec![expiry, Update::claim(3, 40, 7)]].concat());
    assert_eq!(grid.counts(99, &[]), [9, 1]);
    assert_eq!(grid.counts(1, &[Update::weighted(3, 40, 5)]), [1, 1]);
    assert_eq!(grid.counts(1, &[Update::release(3, 40, 7), Update::claim(3, 40, 8)]), [0, 0]);
}

#[test]
fn a_fleet_with_more_edges_than_are_cleared_at_once_keeps_only_its_claims() {
    let mut grid = Timed::on((1, 1));
    let claims = (0..5).map(|left| Update::claim(1000 * left, 40, 7)).collect();
    grid.run(0, &[inserts((0..5000).map(|left| (left, 40))), vec![Update::capacity(40, 9)], claims].concat());
    assert_eq!(grid.counts(0, &[Update::on_vertex(Op::ClearRight, 40)]), [5, 5]);
}

#[test]
fn trucks_that_are_refreshed_with_the_same_options_keep_their_pairs() {
    let mut grid = Timed::on((2, 2));
    let options = |right: u64| (0..30).map(move |at| Update::weighted((7 * right + at * at) % 400, right, 500));
    grid.run(0, &Vec::from_iter((0..400).flat_map(options)));
    grid.checked.rest();
    let before = grid.checked.pairs.clone();
    let refresh = |right| [Update::on_vertex(Op::ClearRight, right)].into_iter().chain(options(right));
    grid.run(0, &Vec::from_iter((0..400).flat_map(refresh)));
    assert_eq!(grid.checked.pairs, before);
}

#[test]
fn time_that_passes_keeps_no_grid_from_resting_and_the_last_deadline_ends_its_telling() {
    let mut grid = Timed::on((2, 2));
    let block = Update::on_edge(Op::Block, 1, 1).lasting(60_000);
    grid.run(0, &[inserts((0..90).map(|at| (at % 13, at % 7))), vec![block]].concat());
    let rest = (0..300).map(|_| grid.run(1, &[]).outcome).find(|outcome| !outcome.unfinished);
    assert_eq!(rest.expect("it never rests").deadline_ms, Some(START_MS + 60_000));
    assert_eq!(grid.run(60_000, &[]).outcome.deadline_ms, None);
}

#[test]
fn a_claim_outlives_the_expire_claim_of_its_batch_whatever_other_deadlines_there_are() {
    for others in [vec![], vec![Update::on_edge(Op::Block, 8, 9).lasting(60_000)]] {
        let (mut grid, claim) = (Timed::on((1, 1)), Update::claim(12, 40, 7));
        grid.run(0, &[vec![Update::insert(12, 40), claim], others].concat());
        grid.run(1, &[claim, Update::on_edge(Op::ExpireClaim, 12, 40).lasting(100)]);
        assert_eq!(grid.counts(500, &[]), [1, 1]);
    }
}

#[test]
fn a_bar_whose_fixed_time_has_passed_deletes_and_replaces_but_swallows_no_insert() {
    for bar in
        [Update::on_edge(Op::Block, 1, 2), Update::on_vertex(Op::RetireLeft, 1), Update::on_vertex(Op::RetireRight, 2)]
    {
        let (mut grid, past, insert) = (Timed::on((2, 2)), bar.until(START_MS), Update::insert(1, 2));
        assert_eq!(grid.counts(0, &[past, insert]), [1, 0]);
        assert_eq!(grid.counts(1, &[past]), [0, 0]);
        assert_eq!(grid.counts(1, &[bar.lasting(9_000), insert]), [0, 0]);
        assert_eq!(grid.counts(1, &[past, insert]), [1, 0]);
    }
}
