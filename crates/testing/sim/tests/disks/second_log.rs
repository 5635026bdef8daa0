//! A first node's second log overrules nothing, wherever it is damaged.

use std::ops::Range;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};
use roundhouse_sim_machine::DiskCopy;

use super::histories::{SECOND, publish, stop_all};
use crate::cases::side_by_side;

const FIRST: NodeId = NodeId(0);
/// What precedes each entry in a file. Its length is at [`LENGTH_AT`].
const HEAD_BYTES: usize = 24;
const LENGTH_AT: Range<usize> = 12..16;

/// The file and the middle byte of each entry of a log.
fn entries(files: &DiskCopy) -> Vec<(String, usize)> {
    let mut found = Vec::new();
    for (name, bytes) in files.0.iter().filter(|(name, _)| name.starts_with("log-entries")) {
        let mut at = 0;
        while let Some(head) = bytes.get(at..at + HEAD_BYTES) {
            let len_bytes = u32::from_le_bytes(head[LENGTH_AT].try_into().unwrap()) as usize;
            found.extend((len_bytes > 0).then(|| (name.clone(), at + HEAD_BYTES + len_bytes / 2)));
            at += HEAD_BYTES + len_bytes;
        }
    }
    found
}

/// Flips a bit in an entry of the first node's log, if it has one at that place.
fn damage(sim: &mut Simulation, place: usize) -> bool {
    let mut files = sim.machines.world.disk(FIRST).copy();
    let Some((name, at)) = entries(&files).into_iter().nth(place) else { return false };
    files.0.get_mut(&name).unwrap()[at] ^= 1;
    sim.machines.world.disk(FIRST).restore(&files);
    true
}

/// A stopped cluster that has grown from one node and has 300 edges. The first has then been started `start_count` times as it was alone.
///
/// With it comes the number of entries that the node had before it grew.
fn grown(added_count: usize, start_count: usize) -> (Simulation, usize) {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, 0..1);
    stop_all(&mut sim);
    let (old_disk, old_file) = (sim.machines.world.disk(FIRST).copy(), sim.machines.plan.clone());
    sim.machines.start_all();
    sim.await_health();
    (0..added_count).for_each(|_| sim.make(Change::AddWorker));
    publish(&mut sim, 1..6);
    stop_all(&mut sim);
    let newest = std::mem::replace(&mut sim.machines.plan, old_file);
    if start_count > 0 {
        sim.machines.world.disk(FIRST).restore(&old_disk);
    }
    for _ in 0..start_count {
        sim.machines.start(FIRST);
        sim.run_for(3 * SECOND);
        for id in 0..8 {
            let _reply =
                sim.machines.send_plain(FIRST, Method::POST, "/v1/graphs/compat/updates", format!("insert,9999,{id}"));
            sim.run_for(SECOND);
        }
        sim.machines.world.cut_power(FIRST);
    }
    sim.machines.plan = newest;
    (sim, entries(&old_disk).len())
}

fn assert_all_show_the_saved_pairs(sim: &mut Simulation) {
    let expected = Vec::from_iter((0..300).map(|id| (id, id)));
    sim.run_for(20 * SECOND);
    sim.await_health();
    for gateway in sim.machines.gateways() {
        let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::Newest));
        assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(pairs)) if *pairs == expected), "{pairs:?}");
    }
}

fn has_set_a_log_aside(sim: &mut Simulation) -> bool {
    sim.machines.world.disk(FIRST).copy().0.keys().any(|name| name.starts_with("quarantine/foreign/log"))
}

#[test]
fn a_second_log_is_set_aside_wherever_it_is_damaged() {
    let cases =
        [(2, 1), (2, 4), (1, 1)].into_iter().flat_map(|case| (0..40).step_by(3).map(move |place| (case, place)));
    side_by_side(cases, |((added_count, start_count), place)| {
        let (mut sim, fork) = grown(added_count, start_count);
        let last = entries(&sim.machines.world.disk(FIRST).copy()).len() - 1;
        assert!(damage(&mut sim, (fork - 2 + place).min(last)));
        sim.machines.start_all();
        sim.run_for(30 * SECOND);
        assert!(has_set_a_log_aside(&mut sim), "it goes on: {added_count} {start_count} {place}");
        if added_count == 2 {
            assert_all_show_the_saved_pairs(&mut sim);
        }
        let last = publish(&mut sim, 6..7);
        assert_eq!(sim.summary_through(last).edges, 350);
    });
}

#[test]
fn a_damaged_second_log_is_set_aside_when_it_returns_to_a_leader() {
    side_by_side(0..5, |case| {
        let (mut sim, fork) = grown(2, 1);
        let last = entries(&sim.machines.world.disk(FIRST).copy()).len() - 1;
        assert!(damage(&mut sim, [fork, fork + 5, fork + 20, last - 10, last][case]));
        let second_log = sim.machines.world.disk(FIRST).copy();
        sim.machines.world.disk(FIRST).wipe();
        sim.machines.start_all();
        sim.await_health();
        sim.machines.world.cut_power(FIRST);
        sim.run_for(5 * SECOND);
        sim.machines.world.disk(FIRST).restore(&second_log);
        sim.machines.start(FIRST);
        assert_all_show_the_saved_pairs(&mut sim);
        assert!(has_set_a_log_aside(&mut sim));
    });
}

#[test]
fn the_groups_own_log_is_mended_and_kept_if_it_is_damaged_before_the_growth() {
    let (mut sim, fork) = grown(2, 0);
    assert!(damage(&mut sim, fork - 2));
    sim.machines.start_all();
    assert_all_show_the_saved_pairs(&mut sim);
    assert!(!has_set_a_log_aside(&mut sim));
}
