//! Offers run out on time by themselves, whatever a minority's calendars say, and after downtime.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Simulation};

const DAY_MS: i64 = 86_400_000;

/// Has an offer of `ttl_ms` granted, and returns the true time of its answer.
fn offer(sim: &mut Simulation, ttl_ms: u32) -> Duration {
    sim.save(vec![Update::insert(12, 40)]);
    let write = sim.draft(vec![Update::claim(12, 40, 7).lasting(ttl_ms)]);
    assert!(matches!(sim.ask(NodeId(0), write), Answer::Judged(_, outcome) if outcome.granted));
    sim.machines.world.now()
}

/// How many milliseconds after `since` readers see that it has run out.
fn ends_after_ms(sim: &mut Simulation, since: Duration) -> u128 {
    while sim.summary_through(0).claimed > 0 {
        assert!(sim.machines.world.now() < since + Duration::from_secs(60), "it never runs out");
        sim.run_for(Duration::from_millis(20));
    }
    (sim.machines.world.now() - since).as_millis()
}

fn healthy() -> (Simulation, NodeId) {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    let leader = sim.await_health().leader.unwrap();
    (sim, leader)
}

#[test]
fn a_leader_whose_calendar_is_a_day_out_ends_no_offer_early_or_late() {
    for error_ms in [DAY_MS, -DAY_MS] {
        let (mut sim, leader) = healthy();
        let since = offer(&mut sim, 3_000);
        sim.machines.world.set_clock_error(leader, error_ms);
        assert!((2_800..3_300).contains(&ends_after_ms(&mut sim, since)));
        sim.finish().unwrap();
    }
}

#[test]
fn durations_keep_about_their_pace_after_all_calendars_were_a_day_ahead() {
    let (mut sim, _) = healthy();
    for error_ms in [DAY_MS, 0] {
        (0..3).for_each(|node| sim.machines.world.set_clock_error(NodeId(node), error_ms));
        sim.run_for(Duration::from_secs(1));
        let since = offer(&mut sim, 10_000);
        assert!((9_800..10_700).contains(&ends_after_ms(&mut sim, since)));
    }
    sim.finish().unwrap();
}

#[test]
fn downtime_counts_toward_the_end_of_an_offer() {
    let (mut sim, _) = healthy();
    let since = offer(&mut sim, 20_000);
    (0..3).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.run_for(Duration::from_secs(12));
    sim.machines.start_all();
    assert!((19_800..20_400).contains(&ends_after_ms(&mut sim, since)));
    sim.finish().unwrap();
}

#[test]
fn an_offer_in_a_graph_that_has_gone_idle_runs_out_on_time() {
    let (mut sim, _) = healthy();
    let call = |sim: &mut Simulation, method, route: &str, body: &str| {
        let url = format!("/v1/graphs/offers{route}");
        let mut task = sim.machines.send_plain(NodeId(0), method, &url, body.into()).unwrap();
        let reply = sim.machines.world.run_until(Duration::from_secs(9), |_| task.poll());
        serde_json::from_str::<serde_json::Value>(&reply.flatten().flatten().unwrap().2).unwrap()
    };
    call(&mut sim, Method::PUT, "", r#"{"measure": "matching"}"#);
    call(&mut sim, Method::POST, "/updates", "insert,12,40");
    call(&mut sim, Method::POST, "/matching/claims", r#"{"left": 12, "right": 40, "owner": 7, "ttl_ms": 45000}"#);
    for (after_ms, claimed) in [(44_600, 1), (700, 0)] {
        sim.run_for(Duration::from_millis(after_ms));
        assert_eq!(call(&mut sim, Method::GET, "/matching", "")["claimed"], claimed);
    }
}

#[test]
fn a_slow_calendar_that_steps_while_a_right_one_is_away_ends_no_offer_early() {
    let (mut sim, leader) = healthy();
    let away = NodeId(if leader == NodeId(1) { 2 } else { 1 });
    let since = offer(&mut sim, 20_000);
    sim.machines.world.cut_power(away);
    for error_ms in [-2 * DAY_MS, -DAY_MS] {
        sim.machines.world.set_clock_error(NodeId(0), error_ms);
        sim.run_for(Duration::from_secs(3));
        sim.save(vec![Update::insert(1, 1)]);
        sim.run_for(Duration::from_secs(1));
    }
    sim.machines.start_all();
    assert!((19_800..20_400).contains(&ends_after_ms(&mut sim, since)));
    sim.finish().unwrap();
}

#[test]
fn a_leader_whose_clock_runs_fast_keeps_results_readable_for_their_minute() {
    let (mut sim, leader) = healthy();
    sim.machines.world.set_clock_rate(leader, 2);
    sim.run_for(Duration::from_secs(10));
    let mut publish = |load| {
        sim.save(vec![Update::insert(load, load)]);
        sim.run_for(Duration::from_secs(1));
        sim.summary_through(0).batch
    };
    let (url, _) = (format!("/v1/graphs/compat/matching?batch={}", publish(1)), publish(2));
    for (after_s, is_readable) in [(58, true), (10, false)] {
        sim.run_for(Duration::from_secs(after_s));
        let mut task = sim.machines.send_plain(leader, Method::GET, &url, "".into()).unwrap();
        let body = sim.machines.world.run_until(Duration::from_secs(9), |_| task.poll()).flatten().flatten().unwrap().2;
        assert_eq!(body.contains("graph_digest"), is_readable, "{body}");
    }
}
