//! What a salvage makes of disks that are missing, damaged, old or foreign, and what it says of that.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;

use super::Disks;
use crate::disks::increments;

/// Adds an edge for each of `ids`, and leaves time for a checkpoint.
fn load(sim: &mut Simulation, ids: std::ops::Range<u64>) {
    sim.save(ids.map(|id| Update::insert(id, id)).collect());
    sim.run_for(Duration::from_secs(3));
}

/// Three nodes with 1,000 edges and a claim in their checkpoints, and 10 edges and another claim in the log after those.
fn filled(seed: u64) -> Simulation {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(4000), ..Cluster::of_size(3) }, seed);
    load(&mut sim, 0..10);
    sim.save(vec![Update::delete(1, 2)]);
    for (ids, left) in [(10..1000, 1), (1000..1010, 2)] {
        let claim = sim.draft(vec![Update::claim(left, left, 7)]);
        sim.ask(NodeId(0), claim);
        load(&mut sim, ids);
    }
    sim
}

impl Disks {
    /// The numbers of edges and of claims that are salvaged of `compat`, and what is said to be lost.
    fn outcome(&self) -> (u64, usize, String) {
        let salvaged = self.salvage();
        (salvaged.graphs["compat"].edges, salvaged.graphs["compat"].claims.len(), salvaged.losses.join("; "))
    }
}

#[test]
fn a_salvage_warns_once_most_logs_are_missing() {
    let disks = Disks::of(&mut filled(1).machines).without(&[0], |_| true);
    assert_eq!(disks.outcome(), (1010, 2, String::new()));
    let (edges, claims, losses) = disks.without(&[2], |_| true).outcome();
    assert!((edges, claims) == (1010, 2) && losses.starts_with("the logs of nodes [0, 2] are missing"), "{losses}");
}

#[test]
fn without_any_log_a_salvage_gives_the_checkpoints() {
    let (edges, claims, losses) =
        Disks::of(&mut filled(1).machines).without(&[0, 1, 2], |name| name.starts_with("log-")).outcome();
    assert_eq!((edges, claims), (1000, 1));
    assert!(losses.starts_with("no log is left; compat ends with its checkpoint of batch"), "{losses}");
}

#[test]
fn a_salvage_joins_logs_and_checkpoints_that_are_each_damaged_in_another_place() {
    let mut disks = Disks::of(&mut filled(1).machines);
    for (place, files) in disks.0.values_mut().enumerate() {
        let (_, newest) = files.0.iter_mut().rfind(|(name, _)| name.starts_with("log-entries-")).unwrap();
        let at = newest.len() - 100 - 250 * place;
        newest[at] ^= 1;
        let is_hit = |name: &str| name.ends_with(".checkpoint") && !name.starts_with(&format!("0-{place}-"));
        files.0.iter_mut().filter(|(name, _)| is_hit(name)).for_each(|(_, bytes)| bytes[50] ^= 1);
    }
    let (edges, claims, _) = disks.outcome();
    assert_eq!((edges, claims), (1010, 2));
}

#[test]
fn a_graph_that_lacks_one_cell_is_named_and_left_out_or_taken_from_an_older_disk() {
    let mut sim = filled(1);
    let old_disk = sim.machines.world.disk(NodeId(0)).copy();
    (2..5).for_each(|step| load(&mut sim, 1000 * step..1000 * step + 1000));
    let mut disks = Disks::of(&mut sim.machines).without(&[0, 1, 2], |name| name.starts_with("0-0-"));
    let salvaged = disks.salvage();
    assert_eq!(Vec::from_iter(salvaged.graphs.keys()), ["routes"]);
    assert_eq!(salvaged.losses, ["compat has no whole checkpoint, and is left out"]);
    disks.0.insert(NodeId(0), old_disk);
    let (edges, _, losses) = disks.outcome();
    assert!(edges == 1000 && losses.contains("compat ends with its checkpoint"), "{edges}: {losses}");
}

#[test]
fn a_salvage_gives_up_nothing_whose_read_fails() {
    let disks = Disks::of(&mut filled(1).machines);
    for file in ["log-entries-", "log-cut", ".checkpoint", "layouts"] {
        let failing = disks.try_salvage(None, |disk| disk.fail_reads(move |name, _| name.contains(file)));
        assert!(failing.unwrap_err().to_string().starts_with("cannot read node-0"), "{file}");
    }
}

#[test]
fn a_salvage_of_disks_from_two_starts_of_a_cluster_has_the_operator_choose() {
    let (mut disks, mut other) = (Disks::of(&mut filled(1).machines), filled(2));
    load(&mut other, 5000..5001);
    disks.0.insert(NodeId(0), other.machines.world.disk(NodeId(0)).copy());
    let error = disks.try_salvage(None, |_| {}).unwrap_err().to_string();
    let edges_by = |words: &str| {
        let hex = error.lines().find(|line| line.contains(words)).unwrap().split_whitespace().nth(1).unwrap();
        disks.try_salvage(u64::from_str_radix(hex, 16).ok(), |_| {}).unwrap().graphs["compat"].edges
    };
    assert_eq!(["has 2 logs", "has 1 logs"].map(edges_by), [1010, 1011]);
}

#[test]
fn a_log_of_which_only_the_cut_is_left_still_lists_the_graphs_without_checkpoints() {
    let is_gone = |name: &str| name.starts_with("log-") && name != "log-cut";
    let salvaged = Disks::of(&mut filled(1).machines).without(&[0, 1, 2], is_gone).salvage();
    assert_eq!(["compat", "routes"].map(|name| salvaged.graphs[name].edges), [1000, 0]);
    assert!(salvaged.losses[0].starts_with("the logs of nodes [0, 1, 2] are missing or damaged"), "{salvaged:?}");
}

#[test]
fn a_salvage_reads_a_chain_of_increments_from_the_disk_that_has_all_of_it() {
    let mut sim = increments::start();
    increments::trickle(&mut sim, 0..20);
    let disks = Disks::of(&mut sim.machines).without(&[0, 1], |name| name.contains(".earlier"));
    assert_eq!(disks.outcome(), (30_000, 0, String::new()));
    let salvaged = disks.without(&[2], |name| name.contains(".earlier")).salvage();
    assert_eq!(salvaged.losses, ["compat has no whole checkpoint, and is left out"]);
}

#[test]
fn logs_that_end_before_what_a_witness_has_seen_are_a_loss() {
    let mut sim = filled(3);
    let mut old = Disks::of(&mut sim.machines);
    sim.save(vec![Update::insert(5_000, 5_000)]);
    sim.run_for(Duration::from_secs(5));
    assert_eq!(old.outcome().2, "");
    for (files, new) in old.0.values_mut().zip(Disks::of(&mut sim.machines).0.into_values()) {
        files.0.extend(new.0.into_iter().filter(|(name, _)| name.starts_with("witnessed")));
    }
    assert!(old.outcome().2.contains("has seen the log go further"));
}

#[test]
fn a_salvage_counts_the_standby_that_had_a_vote() {
    let (mut sim, standby) = crate::dead_log_node::with_a_lent_vote(&Cluster::of_size(5));
    let losses = Disks::of(&mut sim.machines).without(&[1, standby.0], |_| true).salvage().losses;
    assert!(losses[0].starts_with(&format!("the logs of nodes [1, {standby}] are missing")), "{losses:?}");
}
