//! P10, `exact`, and the proof by prices.

use super::named::{BOOKED, PAIRS, assert_breaks, call, claim, opening, result, save, sums_up, view};
use super::*;
use crate::reference::{Claim, Line};

/// Load 1 takes truck 7 from load 2, which gains 4.
const SWITCHED: [Pair; 3] = [(1, 7), (3, 8), (4, 8)];

/// A result without claims, with its pairs.
fn shown(batch: u64, pairs: &[Pair], switch_cost: f64, exact: bool) -> Vec<Event> {
    let summary = with(with(result(batch, pairs, 0), "switch_cost", switch_cost.into()), "exact", exact.into());
    let lines = String::from_iter(pairs.iter().map(|(left, right)| format!("{left},{right}\n")));
    vec![sums_up(with(summary, "upper_bound", 17.into())), view(View::Pairs, batch, lines)]
}

/// The same in batch 3, which ends the claim and has these further requests.
fn released(requests: &[&[Line]], pairs: &[Pair], switch_cost: f64, exact: bool) -> Vec<Event> {
    let writes = (11..).zip(requests).map(|(second, lines)| save(second, 3, lines));
    [save(10, 3, &[Line::Release(BOOKED)])]
        .into_iter()
        .chain(writes)
        .chain(shown(3, pairs, switch_cost, exact))
        .collect()
}

#[test]
fn p10_catches_a_change_that_gains_less_than_the_switch_cost() {
    assert_breaks(&[], &released(&[], &SWITCHED, 4.0, false));
    assert_breaks(&[P10Steady], &released(&[], &SWITCHED, 4.01, false));
    // One part's gain does not pay for another's loss.
    assert_breaks(&[P10Steady], &released(&[], &[(1, 7), (3, 8)], 0.01, false));
}

/// Whether P10 catches these `events` and all before them, in a graph that is defined with this `switch_cost`.
fn is_caught(switch_cost: Option<u32>, events: &[Event]) -> bool {
    let mut record = [&honest(), &opening(), events].concat();
    for event in &mut record {
        if let Event::Exchange(Exchange { request: Request::Named(graph, _), .. }) = event {
            graph.switch_cost = switch_cost;
        }
    }
    judge(&record).breaches.contains_key(&P10Steady)
}

#[test]
fn p10_lets_no_graph_with_a_switch_cost_change_for_a_loss_whatever_it_reports() {
    assert!(is_caught(Some(4), &released(&[], &[(1, 7), (3, 8)], 0.0, false)));
    assert!(!is_caught(Some(4), &released(&[], &SWITCHED, 4.0, false)));
    assert!(is_caught(Some(3), &released(&[], &SWITCHED, 4.0, false)));
}

#[test]
fn p10_catches_a_switch_cost_that_is_lower_than_p4_needs() {
    // The old pairs weigh 13, which is near enough to a bound of 27, and not to one of 28.
    let lowered = |bound: u64| {
        let mut events = released(&[], &SWITCHED, 4.0, false);
        let summary = with(with(result(3, &SWITCHED, 0), "switch_cost", 4.into()), "exact", false.into());
        events[1] = sums_up(with(summary, "upper_bound", bound.into()));
        events
    };
    assert!(is_caught(Some(5), &lowered(27)));
    assert!(!is_caught(Some(5), &lowered(28)));
    assert!(!is_caught(Some(4), &lowered(27)));
}

#[test]
fn p10_lets_no_filtered_job_change_for_a_loss() {
    assert_breaks(&[], &released(&[], &[(1, 7), (3, 8)], 0.0, false));
    let filter = Event::Settings(Settings { has_filter: true, ..Settings::default() });
    assert_breaks(&[P10Steady], &[vec![filter], released(&[], &[(1, 7), (3, 8)], 0.0, false)].concat());
}

#[test]
fn p10_leaves_out_a_pair_only_if_a_request_left_its_edge_absent() {
    let [gone, back] = [Delete(2, 7), Insert(2, 7, 6)].map(Line::Edges);
    assert_breaks(&[], &released(&[&[gone], &[back]], &SWITCHED, 9.0, false));
    assert_breaks(&[P10Steady], &released(&[&[gone, back]], &SWITCHED, 9.0, false));
}

#[test]
fn p10_judges_two_results_only_if_none_came_between() {
    let later = [vec![save(10, 3, &[Line::Release(BOOKED)])], shown(4, &SWITCHED, 9.0, false)].concat();
    let denied = call(21, Call::Read(View::Summary, At::Exact(3)), error(404));
    let again = call(22, Call::Read(View::Claims, At::Exact(2)), ok(Some(2), "2,7,5\n"));
    assert_breaks(&[], &later);
    assert_breaks(&[P10Steady], &[later, vec![denied, again]].concat());
}

#[test]
fn p10_exempts_new_claims_lowered_capacities_and_a_surplus_of_claims() {
    let bare = |batch, pairs: &[Pair], capacity: u64, claimed: u64| {
        let mut events = shown(batch, pairs, 9.0, false);
        let summary = with(with(result(batch, pairs, claimed), "switch_cost", 9.into()), "exact", false.into());
        let term = |capacity| if capacity == 1 { 0 } else { mix(mix(!8).wrapping_add(capacity)) };
        let digest = u64::from_str_radix(summary["graph_digest"].as_str().unwrap(), 16).unwrap();
        let digest = format!("{:016x}", digest.wrapping_sub(term(2)).wrapping_add(term(capacity)));
        events[0] = sums_up(with(with(summary, "graph_digest", digest.into()), "upper_bound", 17.into()));
        events
    };
    let (fewer, lower) = (&PAIRS[..2], |second, batch| save(second, batch, &[Line::Capacity(8, 1)]));
    assert_breaks(&[], &[vec![lower(10, 3)], bare(3, fewer, 1, 1)].concat());
    assert_breaks(&[P10Steady], &[vec![save(10, 3, &[Line::Capacity(8, 3)])], bare(3, fewer, 3, 1)].concat());
    let rebooked = vec![save(9, 3, &[Line::Release(BOOKED)]), claim(11, [1, 7, 6], "")];
    assert_breaks(&[], &[rebooked, bare(3, &SWITCHED, 2, 1)].concat());

    let booked = vec![claim(11, [3, 8, 6], ""), claim(12, [4, 8, 6], "")];
    let ended = vec![save(14, 5, &[Line::Release(Claim { left: 4, right: 8, owner: 6 })])];
    let overfull = [booked.clone(), vec![lower(13, 4)], bare(4, &PAIRS, 1, 3), ended.clone(), bare(5, fewer, 1, 2)];
    assert_breaks(&[], &overfull.concat());
    assert_breaks(&[P10Steady], &[booked, bare(4, &PAIRS, 2, 3), ended, bare(5, fewer, 2, 2)].concat());
}

#[test]
fn an_exact_result_has_no_better_rival_and_a_bound_that_is_near() {
    assert_breaks(&[], &released(&[], &PAIRS, 4.0, true));
    assert_breaks(&[], &released(&[], &PAIRS, 3.99, false));
    assert_breaks(&[Exact], &released(&[], &PAIRS, 3.99, true));
    // Without the pairs, only the bound shows it.
    assert_breaks(&[], &released(&[], &PAIRS, 1.34, true)[..2]);
    assert_breaks(&[Exact], &released(&[], &PAIRS, 1.33, true)[..2]);
}

#[test]
fn prices_must_prove_the_bound() {
    // The claim weighs 6 and takes truck 7 out. Truck 8 has two places, for loads of 4 and 3. The bound is 14.
    for prices in ["", "8,3\n7,1000\n", "8,4.49999999999999999999\n"] {
        assert_breaks(&[], &[view(View::Prices, 2, prices)]);
    }
    for prices in ["8,4.5\n", "9,2\n"] {
        assert_breaks(&[Exact], &[view(View::Prices, 2, prices)]);
    }
    for prices in ["8,0\n", "8,-1\n", "8,1\n8,2\n", "8,1e0\n"] {
        assert_breaks(&[Form], &[view(View::Prices, 2, prices)]);
    }
    assert_breaks(&[P2Labelled], &[view(View::Prices, 2, "8,1\n"), view(View::Prices, 2, "8,2\n")]);
}
