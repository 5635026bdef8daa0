//! At any moment of a run with faults, a salvage gives the graphs and the claims that a restart of all nodes would.

use std::time::Duration;

use roundhouse_model::Update;
use roundhouse_sim::{Answer, Ask, Content, Scenario, Simulation, What, When};

use super::Disks;
use crate::cases::side_by_side;

/// The time between two crashes, beside those at each stage of a move.
const GAP_S: u64 = 7;

/// The disks at some moments of a run.
fn crashes(scenario: &Scenario) -> Vec<Disks> {
    let (mut crashes, mut last_stage) = (Vec::new(), (0, Vec::new()));
    let watch = |sim: &mut Simulation| {
        let Some(placement) = sim.machines.layouts.placement() else { return };
        let moves = Vec::from_iter(placement.migrations.iter().map(|&it| (it, placement.runs_old_cells(it))));
        let stage = (sim.machines.world.now().as_secs() / GAP_S, moves);
        if stage != last_stage {
            last_stage = stage;
            crashes.push(Disks::of(&mut sim.machines));
        }
    };
    scenario.run_watched(|_| {}, watch).unwrap();
    crashes
}

fn insist(sim: &mut Simulation, ask: Ask) -> Answer {
    let gateway = sim.machines.gateways()[0];
    let mut answers = (0..200).map(|_| {
        sim.run_for(Duration::from_millis(300));
        sim.ask(gateway, ask)
    });
    answers.find(|it| matches!(it, Answer::Result(..) | Answer::Top(_))).expect("there is no result")
}

/// Compares the two at each crash, and says how many claims that has covered.
fn compare(scenario: &Scenario) -> usize {
    let compare = |disks: Disks| {
        let (salvaged, mut sim) = (disks.salvage(), disks.start());
        let (compat, routes) = (&salvaged.graphs["compat"], &salvaged.graphs["routes"]);
        // These change nothing, and bring a result of all that is in the log.
        let nothing = vec![Update::delete(1 << 40, 1 << 41)];
        let write = sim.draft_routes(nothing.clone());
        let [routes_batch, batch] = [sim.resend(write).batch, sim.save(nothing).batch];
        let summary = sim.summary_through(batch);
        assert_eq!((compat.edges, &compat.digest), (summary.edges, &summary.graph_digest), "{:?}", salvaged.losses);
        let claims = insist(&mut sim, Ask::Read(What::Claims, When::AtLeast(batch)));
        assert!(
            matches!(&claims, Answer::Result(_, Content::Claims(it)) if *it == compat.claims),
            "{claims:?} {compat:?}"
        );
        let top = insist(&mut sim, Ask::Top(When::AtLeast(routes_batch)));
        assert!(matches!(&top, Answer::Top(top) if top.graph_digest == routes.digest), "{top:?} {routes:?}");
        compat.claims.len()
    };
    crashes(scenario).into_iter().map(compare).sum()
}

fn compare_seeds(scenario: fn(u64) -> Scenario, count: u64) {
    assert!(side_by_side(0..count, |seed| compare(&scenario(seed))).iter().sum::<usize>() > 0, "no crash had a claim");
}

#[test]
fn a_salvage_gives_the_graphs_and_claims_that_a_restart_would() {
    compare_seeds(Scenario::with_dispatchers, 8);
}

#[test]
fn a_salvage_at_any_stage_of_a_move_gives_what_a_restart_would() {
    compare_seeds(Scenario::with_dispatchers_and_growth, 3);
}

#[test]
#[ignore = "takes some minutes"]
fn a_salvage_gives_what_a_restart_would_for_many_seeds() {
    compare_seeds(Scenario::with_dispatchers, 80);
    compare_seeds(Scenario::with_dispatchers_and_growth, 40);
}
