//! The outside checker's stories on real processes, cut short to fit CI. `docs/checker.md` describes them.

use std::path::Path;

use roundhouse_checker::stories::{Report, Run};

/// A failure prints the arguments that repeat it, and where its record is kept.
fn check(arguments: &str) -> Report {
    let (binary, folder) = (Path::new(env!("CARGO_BIN_EXE_roundhouse")), Path::new(env!("CARGO_TARGET_TMPDIR")));
    let report = Run::from_arguments(arguments).expect("valid arguments").check(binary, folder);
    assert!(report.passed(), "{report}");
    println!("{report}");
    report
}

#[test]
fn three_nodes_keep_their_promises_in_chaos() {
    check("chaos --nodes 3 --seconds 50 --seed 1 -- --checkpoint-every 256KiB");
}

#[test]
fn five_nodes_with_twins_keep_their_promises_in_chaos() {
    check("chaos --nodes 5 --seconds 35 --seed 2 -- --checkpoint-every 256KiB --twins on --round-delay 20ms");
}

/// Each has a loop and connections for every channel, and its replicas race.
#[test]
fn large_nodes_keep_their_promises_in_chaos() {
    check("chaos --nodes 4 --seconds 30 --seed 10 --depots 0 --loads 90 --spread-from 1000 -- --memory 2GiB --cores 2");
}

#[test]
fn an_old_disk_beside_a_stale_one_loses_nothing() {
    check("old-disk --nodes 3 --seconds 20 --seed 3 -- --checkpoint-every 256KiB");
}

#[test]
fn a_fault_in_every_batch_changes_no_result() {
    check("repeat --nodes 5 --seconds 14 --seed 4 -- --checkpoint-every 256KiB --twins off --round-delay 20ms");
}

#[test]
fn a_full_node_takes_deletes_and_then_inserts_again() {
    check("full --nodes 1 --seed 5");
}

/// Its program's pages alone would nearly fill it.
#[test]
fn the_smallest_full_node_takes_deletes_and_then_inserts_within_its_cap() {
    check("full --nodes 1 --seed 1665 -- --memory 24MiB");
}

#[test]
fn a_crowd_of_slow_clients_stays_within_the_memory_cap() {
    check("crowd --nodes 1 --seconds 5 --seed 6");
}

#[test]
fn subscribers_are_served_and_intruders_refused_over_tls() {
    check("calm --nodes 3 --seconds 3 --seed 7 --followers --keys");
}

#[test]
fn racing_dispatchers_keep_their_claims_while_graphs_move_and_zones_are_lost() {
    check("zones --nodes 6 --seconds 3 --seed 8 --depots 0 --loads 600 --spread-from 10000 -- --zones 3");
}

#[test]
fn graphs_of_every_kind_keep_their_promises_with_text_ids() {
    check("calm --nodes 3 --seconds 6 --seed 9 --depots 0 --loads 600 --text-ids --spread-from 10000");
}

#[test]
fn exact_results_and_ranked_freight_keep_their_promises() {
    let report = check("calm --nodes 3 --seconds 6 --seed 11 --loads 90 --freight");
    assert!(report.figure("consecutive results") > 0 && report.figure("exact results") > 0, "{report}");
}

/// So many tiny graphs on several cells each would fill the cluster in some runs if it kept spare room.
#[test]
fn graphs_that_are_too_large_to_be_solved_whole_keep_to_their_switch_cost() {
    let report = check(
        "calm --nodes 5 --seconds 8 --seed 3 --depots 0 --loads 6000 --spread-from 10000 --rides --switch-cost 40 \
         -- --spare-room off",
    );
    assert!(report.figure("switches") > 0, "{report}");
}

/// Run it on three cores, as under `taskset -c 0-2`.
#[test]
#[ignore = "it takes minutes, and shows little on a machine with more cores"]
fn a_large_betweenness_catches_up_in_time_after_chaos() {
    check("chaos --nodes 16 --seconds 40 --worlds 800000 --seed 1643 -- --checkpoint-every 1MiB");
}
