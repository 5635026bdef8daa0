//! Groups of claims, their conditions and `decline`, under the auction and the exact solver alike, against the contract's text.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_matching::{Exact, Matching, Reason, Summary, Table};
use roundhouse_model::{Batch, CellId, Coin, FormatVersion, Op, Update};
use roundhouse_rounds::{Lockstep, Measure, Tally};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Timetable;

use super::common::{ROOMY, inserts, matching, setup};
use crate::cases::side_by_side;

/// A claim, and the number of its group if it is in one.
type Listed = (Update, Option<u64>);

fn measures(seed: u64) -> [Matching; 4] {
    let on = |shape| matching(setup(seed, shape, ROOMY)).weighted(true);
    [on((1, 1)).solved_exactly(Exact::default()), on((1, 1)), on((2, 2)), on((3, 2))]
}

fn tag(group: u64) -> u64 {
    u64::MAX - group
}

/// That of a claim at this `place` that has a condition, and is in no group.
fn lone_tag(place: usize) -> u64 {
    u64::MAX / 2 - place as u64
}

/// The updates that a gateway makes of some claims.
fn packed(claims: &[Listed]) -> Vec<Update> {
    let (mut firsts, mut count) = (BTreeMap::new(), 0);
    let pack = |(place, &(claim, group)): (usize, &Listed)| match group {
        None if claim.has_condition() => claim.alone(lone_tag(place)).into(),
        None => vec![claim],
        Some(group) => {
            count += 1;
            claim.in_group(count - *firsts.entry(group).or_insert(count), tag(group)).into()
        }
    };
    claims.iter().enumerate().flat_map(pack).collect()
}

/// The same graph under both methods and on several grids, and a model that is told what they grant.
struct Markets {
    grids: Vec<Lockstep>,
    model: Timetable,
    batch: Batch,
    now_ms: u64,
    refusals: BTreeMap<Edge, Reason>,
}

impl Markets {
    fn new(seed: u64) -> Self {
        let grids = measures(seed).map(|measure| Lockstep::new(Arc::new(measure))).into();
        Self { grids, model: Timetable::weighted(), batch: Batch(0), now_ms: 1_000_000, refusals: BTreeMap::new() }
    }

    /// Runs a batch, checks it, and returns the claimed pairs.
    fn run(&mut self, after_ms: u64, updates: &[Update], claims: &[Listed]) -> Vec<Edge> {
        (self.batch, self.now_ms) = (self.batch.next(), self.now_ms + after_ms);
        self.model.batch(self.now_ms, updates);
        let sent = [&[Update::time(self.now_ms)], updates, &packed(claims)].concat();
        let shown = Vec::from_iter(self.grids.iter_mut().map(|grid| {
            let outcome = grid.run(self.batch, &sent).outcome;
            grid.reload(CellId(0));
            let table = |table: Table| BTreeMap::from_iter(grid.entries(table as u8).map(|(a, b, it)| ((a, b), it)));
            let [held, refusals, pairs, deadlines] =
                [Table::Claims, Table::Refusals, Table::PairsByLeft, Table::Deadlines].map(table);
            let summary = Summary::decode(&outcome.summary).unwrap();
            assert!(held.keys().all(|pair| pairs.contains_key(pair)));
            assert_eq!([summary.claimed, summary.size], [held.len(), pairs.len()].map(|it| it as u64));
            assert_eq!(summary.graph_digest, self.model.graph().digest(), "{}", self.batch);
            (held, refusals, deadlines)
        }));
        assert!(shown.iter().all(|it| *it == shown[0]), "{}: {shown:?}", self.batch);
        let (held, refusals, deadlines) = &shown[0];
        self.refusals = refusals.iter().map(|(&key, &code)| (key, Reason::ALL[code as usize])).collect();
        self.check(claims, held);
        assert_eq!(deadlines, self.model.offers(), "{}", self.batch);
        held.keys().copied().collect()
    }

    fn check(&mut self, claims: &[Listed], held: &BTreeMap<Edge, u64>) {
        let (before, graph, at) = (self.model.owners().clone(), self.model.graph().clone(), (self.batch, claims));
        let holds = |claim: &Update| held.get(&(claim.src, claim.dst)) == Some(&claim.owner);
        // If its owner has the pair in the result, this says whether its condition was false when its turn came.
        let is_barred = |place: usize| {
            let (claim, is_on) =
                (claims[place].0, |it: &Update, claim: Update| (it.src, it.dst) == (claim.src, claim.dst));
            let was_held = before.contains_key(&(claim.src, claim.dst))
                || claims[..place].iter().any(|(it, _)| it.op == Op::Claim && is_on(it, claim));
            claim.has_condition() && was_held == claim.is_if_unclaimed()
        };
        let has_passed = |place: usize| holds(&claims[place].0) && !is_barred(place);
        let places = |group| (0..claims.len()).filter(move |&place| claims[place].1 == group);
        let is_granted =
            |place: usize| has_passed(place) && claims[place].1.is_none_or(|it| places(Some(it)).all(has_passed));
        let count_on = |claims: &BTreeMap<Edge, u64>, right| claims.keys().filter(|it| it.1 == right).count() as u32;
        let is_taken = |left| held.keys().any(|it| it.0 == left);
        assert_eq!(BTreeSet::from_iter(held.keys().map(|it| it.0)).len(), held.len());
        for (place, &(claim, group)) in claims.iter().enumerate() {
            let (edge @ (left, right), earlier) = ((claim.src, claim.dst), &claims[..place]);
            let is_known = self.model.owners().contains_key(&edge);
            if holds(&claim) && claim.has_condition() {
                let has_refusal = self.refusals.contains_key(&(left, group.map_or(lone_tag(place), tag)));
                // The members of a group share a tag here.
                assert!(has_refusal == is_barred(place) || (has_refusal && group.is_some()), "{claim}: {at:?}");
            }
            if is_granted(place) {
                assert!(is_known || claim.op == Op::Claim, "{claim} renews nothing: {at:?}");
                let has_room = graph.contains(left, right) && count_on(held, right) <= graph.capacity(right);
                assert!(before.contains_key(&edge) || has_room, "{at:?}");
                self.model.grant(claim);
            }
            if claim.op == Op::Renew || is_taken(left) {
                continue;
            }
            let rivals = || earlier.iter().map(|it| it.0).filter(|it| it.op == Op::Claim);
            let wanted_count = count_on(&before, right) + rivals().filter(|it| it.dst == right).count() as u32;
            let is_second = rivals().any(|it| (it.src, it.dst) == edge);
            let is_true = match self.refusals[&edge] {
                Reason::NoEdge => !graph.contains(left, right),
                Reason::LeftTaken => false,
                Reason::RightFull => count_on(held, right) >= graph.capacity(right),
                Reason::Contended => rivals().any(|it| it.src == left) || wanted_count >= graph.capacity(right),
                Reason::Group => {
                    is_second || (group.is_some() && places(group).filter(|&it| !has_passed(it)).count() > 1)
                }
            };
            assert!(is_true, "{claim} is refused for {:?}: {at:?}", self.refusals[&edge]);
            assert!(!is_second || group.is_none_or(|group| self.refusals.contains_key(&(left, tag(group)))), "{at:?}");
        }
        // So a member of a refused group has won nothing.
        assert_eq!(self.model.owners(), held, "{at:?}");
        for group in BTreeSet::from_iter(claims.iter().filter_map(|it| it.1)) {
            let is_blameless = |place: usize| {
                let claim = &claims[place].0;
                let is_second = self.refusals.contains_key(&(claim.src, tag(group)));
                let reason = self.refusals.get(&(claim.src, claim.dst)).filter(|_| claim.op == Op::Claim && !is_second);
                has_passed(place) || reason == Some(&Reason::Group)
            };
            assert!(places(Some(group)).all(has_passed) || !places(Some(group)).all(is_blameless), "{group}: {at:?}");
        }
    }
}

fn group<const N: usize>(number: u64, pairs: [Edge; N]) -> Vec<Listed> {
    pairs.map(|(left, right)| (Update::claim(left, right, 7), Some(number))).into()
}

#[test]
fn a_group_is_granted_whole_or_not_at_all() {
    let mut markets = Markets::new(1);
    let edges = inserts((1..=8).map(|id| (id, 40 + id)));
    let claims = [group(0, [(1, 41), (2, 42)]), group(1, [(3, 43), (4, 99), (5, 45)])].concat();
    assert_eq!(markets.run(0, &edges, &claims), [(1, 41), (2, 42)]);
    let expected = [((3, 43), Reason::Group), ((4, 99), Reason::NoEdge), ((5, 45), Reason::Group)];
    assert_eq!(markets.refusals, expected.into());
}

#[test]
fn a_carrier_whose_place_a_group_has_given_back_is_not_called_full() {
    let mut markets = Markets::new(2);
    let claims = [group(0, [(1, 40), (9, 9)]), vec![(Update::claim(2, 40, 8), None)]].concat();
    assert_eq!(markets.run(0, &inserts([(1, 40), (2, 40)]), &claims), []);
    assert_eq!(markets.refusals[&(2, 40)], Reason::Contended);
}

#[test]
fn a_refused_group_leaves_the_deadline_of_a_pair_that_its_owner_holds() {
    for (other, left) in [((9, 9), vec![]), ((2, 42), vec![(1, 41), (2, 42)])] {
        let mut markets = Markets::new(3);
        markets.run(0, &inserts([(1, 41), (2, 42)]), &[(Update::claim(1, 41, 7).lasting(500), None)]);
        markets.run(1, &[], &[vec![(Update::renew(1, 41, 7), Some(0))], group(0, [other])].concat());
        assert_eq!(markets.run(600, &[], &[]), left);
    }
}

#[test]
fn a_group_with_a_renewal_that_comes_before_its_offer_is_refused() {
    let mut markets = Markets::new(6);
    let late = [(Update::renew(1, 41, 7), Some(0)), (Update::claim(2, 42, 7), Some(0))];
    let claims = [&late[..], &[(Update::claim(1, 41, 7).lasting(500), None)]].concat();
    assert_eq!(markets.run(0, &inserts([(1, 41), (2, 42)]), &claims), [(1, 41)]);
    assert_eq!(markets.run(600, &[], &[]), []);
}

#[test]
fn an_offer_for_an_unclaimed_load_gives_no_booking_a_duration() {
    let mut markets = Markets::new(7);
    let offer = |left| (Update::claim(left, 40 + left, 7).lasting(500).if_unclaimed(), None);
    markets.run(0, &inserts([(1, 41), (2, 42), (3, 43)]), &[(Update::claim(1, 41, 7), None)]);
    assert_eq!(markets.run(1, &[], &[(Update::claim(2, 42, 7), None), offer(1), offer(2), offer(3)]).len(), 3);
    assert_eq!(markets.run(600, &[], &[]), [(1, 41), (2, 42)]);
}

#[test]
fn the_first_job_of_the_new_format_shows_the_deadlines_of_older_claims() {
    for measure in measures(8) {
        let mut grid = Lockstep::new(Arc::new(measure));
        let offer = [Update::time(1_000), Update::insert(1, 41), Update::claim(1, 41, 7).lasting(500)];
        FormatVersion(17).applying_to(|| grid.run(Batch(1), &offer));
        assert_eq!(grid.entries(Table::Deadlines as u8).count(), 0);
        grid.reload(CellId(0));
        grid.run(Batch(2), &[Update::time(1_001)]);
        assert_eq!(Vec::from_iter(grid.entries(Table::Deadlines as u8)), [(1, 41, 1_500)]);
    }
}

#[test]
fn a_decline_blocks_unless_another_owner_holds_the_pair() {
    let mut markets = Markets::new(4);
    let edges = inserts([(1, 41), (2, 42), (3, 43)]);
    markets.run(0, &edges, &[(Update::claim(1, 41, 7), None), (Update::claim(2, 42, 8), None)]);
    let declines = Vec::from_iter((1..=3).map(|left| Update::decline(left, 40 + left, 7, 500)));
    assert_eq!(markets.run(1, &[declines, edges.clone()].concat(), &[]), [(2, 42)]);
    assert_eq!(markets.model.graph().edge_count(), 1);
    markets.run(500, &edges, &[]);
    assert_eq!(markets.model.graph().edge_count(), 3);
}

fn any_update(coin: Coin, vertices: u64) -> Update {
    let ([left, right], ttl_ms) = ([0, 1].map(|at| coin.below(at, vertices)), 1 + coin.below(2, 300) as u32);
    match coin.below(3, 24) {
        0 => Update::capacity(right, coin.below(4, 4) as u32),
        1 => Update::on_vertex(Op::DeleteLeft, left),
        2 => Update::on_vertex(Op::RetireLeft, left).lasting(ttl_ms / 4 + 1),
        3 => Update::on_vertex(Op::ExpireRight, right).lasting(ttl_ms),
        4 => Update::on_edge(Op::Block, left, right).until(1_000_000 + coin.below(4, 4_000)),
        5..8 => Update::decline(left, right, coin.below(4, 2), ttl_ms),
        8..11 => Update::release(left, right, coin.below(4, 2)),
        _ => Update::weighted(left, right, 1 + coin.below(4, 50) as u32),
    }
}

#[test]
fn any_mix_of_groups_declines_and_durations_is_judged_alike_and_by_the_rules_through_checkpoints_and_moves() {
    judge_any_mix(false);
}

#[test]
fn so_is_one_with_claims_for_unclaimed_loads() {
    judge_any_mix(true);
}

fn judge_any_mix(has_if_unclaimed: bool) {
    side_by_side(0..18, |seed: u64| {
        let (mut markets, vertices) = (Markets::new(seed), [4, 10, 40][seed as usize % 3]);
        let mut reasons = BTreeSet::new();
        for job in 1..=120 {
            let coin = Coin::new(seed).with(job);
            let updates = Vec::from_iter((0..2 * vertices).map(|at| any_update(coin.with(at), vertices)));
            let mut edges = Vec::from_iter(markets.model.graph().edges().chain([(0, 0)]));
            edges.sort_unstable();
            let held = Vec::from_iter(markets.model.owners().keys().copied().chain([(0, 0)]));
            let count = 1 + coin.below(0, vertices);
            let claim = |coin: Coin| {
                let among = if coin.below(0, 4) == 0 { &held } else { &edges };
                let (left, right) = among[coin.below(1, among.len() as u64) as usize];
                let ask = if coin.below(2, 8) == 0 { Update::renew } else { Update::claim };
                let claim = ask(left, right, coin.below(3, 2));
                let claim = if coin.below(4, 6) > 0 { claim.lasting(1 + coin.below(5, 150) as u32) } else { claim };
                let is_if_unclaimed = has_if_unclaimed && claim.op == Op::Claim && coin.below(8, 3) == 0;
                let claim = if is_if_unclaimed { claim.if_unclaimed() } else { claim };
                (claim, (coin.below(6, 4) > 0).then(|| coin.below(7, count.div_ceil(3))))
            };
            markets.run(coin.below(1, 60), &updates, &Vec::from_iter((0..count).map(|at| claim(coin.with(999 + at)))));
            reasons.extend(markets.refusals.values().map(|&reason| reason as u8));
            if job % 40 == 0 {
                let successors = measures(seed + job).into_iter().cycle().skip(job as usize / 40);
                for (grid, successor) in markets.grids.iter_mut().zip(successors) {
                    *grid = grid.migration_plan(Arc::new(successor), markets.batch);
                }
            }
        }
        assert_eq!(reasons.len(), Reason::ALL.len());
    });
}

#[test]
fn a_cell_reports_every_change_of_a_capacity_a_retirement_and_a_block() {
    for measure in measures(5).into_iter().take(2) {
        let (mut cell, mut model, mut sums) = (measure.new_cell(CellId(0)), Timetable::default(), BTreeMap::new());
        for batch in 0..300 {
            let updates = Vec::from_iter((0..9).map(|at| any_update(Coin::new(batch).with(at), 5)));
            model.batch(1_000_000 + 20 * batch, &updates);
            cell.apply_and_report(&[vec![Update::time(1_000_000 + 20 * batch)], updates].concat(), &mut |change| {
                change
                    .tally()
                    .into_iter()
                    .for_each(|(tally, id, by)| *sums.entry((tally as u8, id)).or_insert(0) += by);
            });
            for id in 0..5 {
                let [retirements, blocks] = [Op::RetireLeft, Op::Block].map(|op| model.running_count(op, id) as i64);
                let capacity = i64::from(model.graph().capacity(id));
                for (tally, first, now) in
                    [(Tally::Capacity, 1, capacity), (Tally::Retirements, 0, retirements), (Tally::Blocks, 0, blocks)]
                {
                    let reported = first + sums.get(&(tally as u8, id)).unwrap_or(&0);
                    assert_eq!([cell.tally(tally, id), reported], [now; 2], "{tally:?} of {id} in batch {batch}");
                }
            }
        }
    }
}
