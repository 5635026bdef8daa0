//! Offers run out on time by themselves, whatever a minority's calendars say, through jumps of all, and after downtime.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Simulation};
use roundhouse_sim_machine::World;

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

fn get(sim: &mut Simulation, url: &str) -> String {
    let mut task = sim.machines.send_plain(NodeId(0), Method::GET, url, "".into()).unwrap();
    sim.machines.world.run_until(Duration::from_secs(9), |_| task.poll()).flatten().flatten().unwrap().2
}

#[derive(serde::Deserialize)]
struct Status {
    clock_offset_ms: Option<i64>,
    warnings: Vec<String>,
}

fn status(sim: &mut Simulation) -> Status {
    serde_json::from_str(&get(sim, "/v1/status")).unwrap()
}

fn set_all_clocks(sim: &mut Simulation, count: u32, error_ms: i64) {
    sim.machines.world.starting_clock_error_ms = error_ms;
    (0..count).for_each(|node| sim.machines.world.set_clock_error(NodeId(node), error_ms));
}

/// How far ahead of the true time a batch is that ends after so many seconds.
fn ahead_ms_after(sim: &mut Simulation, seconds: u64) -> i64 {
    sim.run_for(Duration::from_secs(seconds));
    sim.save(vec![Update::insert(1, 1)]);
    let true_ms = World::EPOCH_MS + sim.machines.world.now().as_millis() as u64;
    sim.run_for(Duration::from_secs(1));
    sim.summary_through(0).time_ms as i64 - true_ms as i64
}

/// A cluster whose log nodes have all started while their calendars were so far ahead, which are right again.
fn put_ahead(error_ms: i64) -> Simulation {
    let (mut sim, _) = healthy();
    (0..3).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    set_all_clocks(&mut sim, 3, error_ms);
    sim.machines.start_all();
    sim.await_health();
    assert!((ahead_ms_after(&mut sim, 1) - error_ms).abs() < 500);
    set_all_clocks(&mut sim, 3, 0);
    sim.run_for(Duration::from_secs(1));
    sim
}

#[test]
fn a_jump_of_all_calendars_ends_no_offer_and_is_shown_while_it_lasts() {
    for count in [1, 3] {
        let mut sim = Simulation::start(&Cluster::of_size(count), 1);
        sim.await_health();
        let since = offer(&mut sim, 50_000);
        for error_ms in [DAY_MS, 0] {
            set_all_clocks(&mut sim, count, error_ms);
            assert!(ahead_ms_after(&mut sim, 20).abs() < 500);
            let status = status(&mut sim);
            assert!((status.clock_offset_ms.unwrap() + error_ms).abs() < 500);
            assert_eq!(status.warnings.concat().contains("jumped 24 h ahead"), error_ms > 0, "{:?}", status.warnings);
            let metrics = get(&mut sim, "/metrics");
            let offset_s = metrics.lines().find_map(|line| line.strip_prefix("roundhouse_clock_offset_seconds "));
            assert!((1e3 * offset_s.unwrap().parse::<f64>().unwrap() + error_ms as f64).abs() < 500.0);
        }
        assert!((49_800..50_400).contains(&ends_after_ms(&mut sim, since)));
        sim.finish().unwrap();
    }
}

#[test]
fn a_jump_is_held_although_each_node_restarts_in_turn_within_it() {
    let (mut sim, _) = healthy();
    sim.run_for(Duration::from_secs(1));
    set_all_clocks(&mut sim, 3, DAY_MS);
    for node in (0..3).cycle().take(6).map(NodeId) {
        sim.machines.world.cut_power(node);
        assert!(ahead_ms_after(&mut sim, 4).abs() < 500);
        sim.machines.start_all();
        sim.await_health();
        assert!(ahead_ms_after(&mut sim, 1).abs() < 500);
    }
    sim.finish().unwrap();
}

#[test]
fn a_jump_is_held_although_most_nodes_restart_together_within_it_and_the_other_is_far_away() {
    for far in (0..3).map(NodeId) {
        let (mut sim, _) = healthy();
        sim.machines.world.set_distance(far, 100);
        sim.run_for(Duration::from_secs(2));
        set_all_clocks(&mut sim, 3, DAY_MS);
        for _ in 0..12 {
            sim.run_for(Duration::from_secs(2));
            (0..3).map(NodeId).filter(|&node| node != far).for_each(|node| sim.machines.world.cut_power(node));
            sim.machines.start_all();
            let true_ms = |sim: &Simulation| World::EPOCH_MS + sim.machines.world.now().as_millis() as u64;
            let began_ms = true_ms(&sim);
            sim.save(vec![Update::insert(2, 2)]);
            sim.await_health();
            sim.run_for(Duration::from_secs(5));
            let time_ms = sim.summary_through(0).time_ms;
            assert!((began_ms..true_ms(&sim)).contains(&time_ms), "{time_ms} is not soon after {began_ms}");
        }
    }
}

#[test]
fn a_setback_of_all_calendars_that_is_undone_within_its_hold_ends_no_offer_that_was_made_meanwhile() {
    for (error_ms, seconds) in [(-DAY_MS, 20), (-25_000, 12)] {
        let (mut sim, _) = healthy();
        ahead_ms_after(&mut sim, 1);
        set_all_clocks(&mut sim, 3, error_ms);
        ahead_ms_after(&mut sim, 1);
        sim.run_for(Duration::from_secs(seconds));
        let since = offer(&mut sim, 15_000);
        set_all_clocks(&mut sim, 3, 0);
        let lasted_ms = ends_after_ms(&mut sim, since);
        assert!((14_000..15_400).contains(&lasted_ms), "{lasted_ms} ms after a setback of {error_ms} ms");
    }
}

#[test]
fn a_step_of_all_calendars_that_lasts_is_followed() {
    let (mut sim, _) = healthy();
    sim.run_for(Duration::from_secs(1));
    set_all_clocks(&mut sim, 3, 40_000);
    assert!(ahead_ms_after(&mut sim, 37).abs() < 500);
    assert!((ahead_ms_after(&mut sim, 4) - 40_000).abs() < 500);
    assert_eq!(status(&mut sim).warnings, [""; 0]);
}

#[test]
fn downtime_counts_although_the_standbys_calendars_are_slow() {
    for (count, lost) in [(4, Some(2)), (6, None)] {
        let mut sim = Simulation::start(&Cluster::of_size(count), 1);
        sim.await_health();
        ahead_ms_after(&mut sim, 20);
        (0..count).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
        sim.run_for(Duration::from_secs(20));
        for node in (0..count).filter(|&node| Some(node) != lost) {
            sim.machines.world.starting_clock_error_ms = if node < 3 { 0 } else { -600_000 };
            sim.machines.start(NodeId(node));
        }
        let ahead_ms = ahead_ms_after(&mut sim, 5);
        assert!(ahead_ms.abs() < 500, "{ahead_ms} ms on {count} nodes");
        assert!(!status(&mut sim).warnings.concat().contains("clock of log node"));
    }
}

#[test]
fn the_status_names_a_log_node_whose_calendar_is_out() {
    let (mut sim, leader) = healthy();
    sim.machines.world.set_clock_error(leader, -600_000);
    sim.run_for(Duration::from_secs(2));
    let status = status(&mut sim);
    assert!(status.clock_offset_ms.unwrap().abs() < 500);
    let [warning] = &status.warnings[..] else { panic!("{:?}", status.warnings) };
    assert!(warning.contains(&format!("log node {leader} is 10 min behind")), "{warning}");
}

#[test]
fn a_time_that_is_ahead_stands_still_until_the_calendars_reach_it_if_nothing_is_to_run_out() {
    let mut sim = put_ahead(40_000);
    assert!(status(&mut sim).warnings.concat().contains("batch time is"));
    // For its hold, the setback may be a mistake.
    for seconds in [0, 38] {
        assert!((38_000..40_500).contains(&ahead_ms_after(&mut sim, seconds)));
    }
    assert!((15_000..20_000).contains(&ahead_ms_after(&mut sim, 20)));
    assert!(ahead_ms_after(&mut sim, 20).abs() < 500);
    assert_eq!(status(&mut sim).warnings, [""; 0]);
    sim.finish().unwrap();
}

#[test]
fn a_time_that_is_ahead_runs_for_each_offer_and_holds_another_jump() {
    let mut sim = put_ahead(DAY_MS);
    for (rest_s, error_ms) in [(5, 0), (300, 3_600_000)] {
        sim.run_for(Duration::from_secs(rest_s));
        let since = offer(&mut sim, 10_000);
        set_all_clocks(&mut sim, 3, error_ms);
        sim.run_for(Duration::from_secs(1));
        let lasted_ms = ends_after_ms(&mut sim, since);
        assert!((9_800..10_700).contains(&lasted_ms), "{lasted_ms} ms after a jump of {error_ms} ms");
    }
    sim.finish().unwrap();
}

#[test]
fn after_a_setback_of_all_calendars_a_ticket_comes_with_the_time_that_they_would_show() {
    let (mut sim, _) = healthy();
    let ticket_time_ms = |sim: &mut Simulation| {
        let (url, ticket) = ("/v1/graphs/compat/matching/claims?producer=p&seq=1", Some("0".into()));
        let claim = r#"{"left": 1, "right": 1, "owner": 1}"#.into();
        let mut task = sim.machines.send_whole(ticket, NodeId(0), Method::POST, url, claim).unwrap();
        let reply = sim.machines.world.run_until(Duration::from_secs(9), |_| task.poll()).flatten().flatten().unwrap();
        assert_eq!(reply.0, 412);
        reply.1.get("roundhouse-time").map(|time| time.to_str().unwrap().parse::<u64>().unwrap())
    };
    assert_eq!(ticket_time_ms(&mut sim), None);
    set_all_clocks(&mut sim, 3, -DAY_MS);
    sim.run_for(Duration::from_secs(1));
    ahead_ms_after(&mut sim, 1);
    (0..3).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.machines.start_all();
    sim.await_health();
    ahead_ms_after(&mut sim, 120);
    let true_ms = World::EPOCH_MS + sim.machines.world.now().as_millis() as u64;
    assert!(ticket_time_ms(&mut sim).unwrap().abs_diff(true_ms) < 20_000);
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

/// Expected to fail: see journal/clock-steps.md.
#[test]
#[should_panic = "the offer has ended early"]
fn an_offer_keeps_its_duration_when_a_jump_of_all_calendars_outlasts_its_hold() {
    let (mut sim, _) = healthy();
    sim.run_for(Duration::from_secs(1));
    let since = offer(&mut sim, 55_000);
    set_all_clocks(&mut sim, 3, 40_000);
    assert!(ends_after_ms(&mut sim, since) > 54_000, "the offer has ended early");
}

/// Expected to fail: see journal/clock-steps.md.
#[test]
#[should_panic = "the offer has ended early"]
fn an_offer_keeps_its_duration_when_all_log_nodes_start_during_a_jump() {
    let (mut sim, _) = healthy();
    let since = offer(&mut sim, 50_000);
    (0..3).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    set_all_clocks(&mut sim, 3, DAY_MS);
    sim.machines.start_all();
    sim.await_health();
    assert!(ends_after_ms(&mut sim, since) > 49_000, "the offer has ended early");
}

/// Expected to fail: see journal/bugs/undone-setback-ends-offers.md.
#[test]
#[should_panic = "the offer has ended early"]
fn a_setback_of_all_calendars_that_is_undone_after_its_hold_ends_no_offer_that_was_made_meanwhile() {
    let (mut sim, _) = healthy();
    ahead_ms_after(&mut sim, 1);
    set_all_clocks(&mut sim, 3, -25_000);
    ahead_ms_after(&mut sim, 1);
    ahead_ms_after(&mut sim, 60);
    let since = offer(&mut sim, 15_000);
    set_all_clocks(&mut sim, 3, 0);
    assert!(ends_after_ms(&mut sim, since) > 14_000, "the offer has ended early");
}
