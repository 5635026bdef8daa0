//! The format waits for an archive's follower of 0.4.0, which offers none and reports only to the log nodes.

use axum::http::Method;
use roundhouse_model::{Batch, FormatVersion, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_protocol::{NoteArchived, OfferFormat};
use roundhouse_sim::Simulation;

use super::SECOND;
use super::late::{OLD, get, restart};

const STANDBY: NodeId = NodeId(3);

fn start() -> Simulation {
    let mut sim = Simulation::start(&Cluster::of_size(4), 1);
    restart(&mut sim, OLD);
    sim
}

/// Reports as that follower does for some seconds, and returns the cluster's format.
fn follow(sim: &mut Simulation, seconds: u32, lag_ms: u64) -> FormatVersion {
    let note = NoteArchived { archive: 1, through: Batch(0), lag_ms, ..NoteArchived::default() };
    for _ in 0..seconds {
        for node in sim.machines.log_nodes() {
            sim.machines.world.run(node, |host| async move { host.call(node, &note, SECOND).await.unwrap() });
        }
        sim.run_for(SECOND);
    }
    FormatVersion(get(sim, "status")["format"].as_u64().unwrap() as u8)
}

fn upgrade(sim: &mut Simulation, nodes: &[NodeId]) {
    sim.machines.world.newest_format = FormatVersion::NEWEST;
    nodes.iter().for_each(|&node| sim.machines.world.kill(node));
    sim.run_for(2 * SECOND);
    sim.machines.start_all();
}

/// Only it gets the leader's last entry, so no other can win.
fn have_the_standby_lead(sim: &mut Simulation) {
    for _ in 0..10 {
        let leader = sim.await_health().leader.unwrap();
        if leader == STANDBY {
            return;
        }
        let others = Vec::from_iter(sim.machines.log_nodes().into_iter().filter(|&node| node != leader));
        sim.machines.world.partition(&[leader], &others);
        let _write = sim.machines.send_plain(leader, Method::POST, "/v1/graphs/compat/updates", "insert,1,2".into());
        sim.run_for(SECOND / 10);
        upgrade(sim, &[leader]);
        sim.machines.world.heal();
        follow(sim, 3, 0);
    }
    panic!("the standby never leads");
}

#[test]
fn a_standby_that_leads_hears_of_an_old_follower_and_keeps_the_format_until_that_offers_another() {
    let sim = &mut start();
    follow(sim, 3, 0);
    for node in sim.machines.nodes() {
        upgrade(sim, &[node]);
        follow(sim, 3, 0);
    }
    have_the_standby_lead(sim);
    assert_eq!(follow(sim, 60, 0), OLD);
    let status = get(sim, "status");
    assert!(status["archive_lag_ms"].as_u64().unwrap() < 5_000, "{status}");
    assert!(status["warnings"].to_string().contains("runs an older program"), "{status}");

    let offer = OfferFormat { archive: 1, format: FormatVersion::NEWEST };
    sim.machines.world.run(STANDBY, |host| async move { host.call(STANDBY, &offer, SECOND).await.unwrap() });
    assert_eq!(follow(sim, 3, 0), FormatVersion::NEWEST);
}

/// A standby of 0.4.0 that leads has the log note that no archive follows.
#[test]
fn a_new_leader_listens_for_a_follower_that_the_log_lacks_and_waits_for_it_however_far_it_lags() {
    let sim = &mut start();
    upgrade(sim, &sim.machines.nodes());
    sim.await_health();
    sim.run_for(SECOND);
    assert_eq!(follow(sim, 60, 100_000), OLD);
    sim.run_for(35 * SECOND);
    assert_eq!(get(sim, "status")["format"], FormatVersion::NEWEST.0);
}
