//! Old and lost disks where standbys vote: the log can start without a voter that knows better, and a standby can know best.

use std::collections::BTreeSet;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation, Snapshot, What, When};

use super::histories::{SECOND, assert_waits, cutting, stop_all};
use super::timelines::{assert_goes_on_from, save_batches};
use crate::cases::side_by_side;
use crate::members::get;
use crate::salvage::Disks;

/// How a voter misses the run on old copies.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Away {
    Down,
    CutOff,
    Paused,
}

/// A cluster whose nodes but one have gone back to a snapshot, and have then gone another way.
struct Split {
    sim: Simulation,
    /// The disks at the end of the earlier side.
    earlier: Snapshot,
    /// The ids that each side has paired with themselves.
    ids: [Vec<u64>; 2],
}

fn restart(sim: &mut Simulation, nodes: &[NodeId], count: u64) {
    for _ in 0..count {
        nodes.iter().for_each(|&node| sim.machines.world.cut_power(node));
        nodes.iter().for_each(|&node| sim.machines.start(node));
        sim.run_for(13 * SECOND);
    }
}

impl Split {
    /// Each side restarts so many times, and then saves so many batches.
    fn of(cluster: &Cluster, node: NodeId, away: Away, [earlier_course, later_course]: [[u64; 2]; 2]) -> Self {
        let (mut sim, mut ids) = (Simulation::start(cluster, 1), Vec::new());
        sim.hold_batch_open();
        sim.await_health();
        save_batches(&mut sim, 0, 1, &mut ids);
        let (common, mut later_ids, all) = (sim.machines.snapshot(), ids.clone(), sim.machines.nodes());
        restart(&mut sim, &all, earlier_course[0]);
        save_batches(&mut sim, 1000, earlier_course[1], &mut ids);
        let (earlier, back) = (sim.machines.snapshot(), Vec::from_iter(all.into_iter().filter(|it| *it != node)));
        sim.machines.world.partition(&[node], &back);
        match away {
            Away::Down => sim.machines.world.cut_power(node),
            Away::Paused => sim.machines.world.set_paused(node, true),
            Away::CutOff => {}
        }
        back.iter().for_each(|&node| sim.machines.put_back(node, &common));
        sim.machines.world.lose_frames_in_flight();
        restart(&mut sim, &back, 1 + later_course[0]);
        save_batches(&mut sim, 2000, later_course[1], &mut later_ids);
        Self { sim, earlier, ids: [ids, later_ids] }
    }
}

fn assert_comes_back(away: Away) {
    let courses = [[[0, 1], [0, 3]], [[3, 1], [0, 3]], [[3, 3], [0, 1]], [[0, 3], [2, 1]]];
    let clusters = [(Cluster::of_size(4), 3), (cutting(4), 3), (cutting(4), 1), (cutting(6), 3)];
    let cases = clusters.iter().flat_map(|cluster| courses.map(|courses| (cluster, courses)));
    side_by_side(cases, |((cluster, node), courses)| {
        let node = NodeId(*node);
        let Split { mut sim, ids: [_, later_ids], .. } = Split::of(cluster, node, away, courses);
        sim.machines.mend();
        sim.run_for(40 * SECOND);
        let files = sim.machines.world.disk(node).copy().0;
        assert!(files.keys().any(|it| it.starts_with("quarantine/foreign/log-")), "its log is not kept");
        let (_, status) = get(&mut sim, 0, "/v1/status");
        assert!(status.contains("old copies"), "it goes on as if nothing were lost: {status}");
        sim.machines.force_recovery(&[]);
        assert_goes_on_from(&mut sim, later_ids);
    });
}

#[test]
fn a_voter_that_was_down_while_the_rest_ran_on_old_copies_is_outvoted_and_stops_the_cluster() {
    assert_comes_back(Away::Down);
}

#[test]
fn a_voter_that_was_only_cut_off_while_the_rest_ran_on_old_copies_is_outvoted_and_stops_the_cluster() {
    assert_comes_back(Away::CutOff);
}

#[test]
fn a_voter_that_was_only_paused_while_the_rest_ran_on_old_copies_is_outvoted_and_stops_the_cluster() {
    assert_comes_back(Away::Paused);
}

#[test]
fn two_logs_against_two_wait_until_the_operator_names_either_side_as_lost() {
    let courses = [[[0, 2], [0, 2]], [[3, 1], [0, 2]]];
    let cases = courses.into_iter().flat_map(|courses| [(courses, 0), (courses, 1)]);
    side_by_side(cases, |(courses, kept)| {
        let Split { mut sim, earlier, ids } = Split::of(&cutting(4), NodeId(1), Away::Down, courses);
        stop_all(&mut sim);
        sim.machines.put_back(NodeId(2), &earlier);
        sim.machines.mend();
        sim.run_for(30 * SECOND);
        let (_, status) = get(&mut sim, 0, "/v1/status");
        assert!(status.contains("have different writes") && status.contains(r#""needs_operator":true"#), "{status}");
        sim.machines.force_recovery(&[[0, 3], [1, 2]][kept].map(NodeId));
        sim.machines.start_all();
        assert_goes_on_from(&mut sim, ids[kept].clone());
    });
}

/// On four nodes the fourth is the only witness, and the copied folders are the only reason to wait for it.
#[test]
fn voters_on_old_copies_wait_for_a_witness_although_they_could_do_without_the_fourth() {
    side_by_side([(4, true), (9, false)], |(node_count, is_copy)| {
        let (mut sim, mut ids) = (Simulation::start(&Cluster::of_size(node_count), 1), Vec::new());
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.disk(node).set_birth(SECOND));
        save_batches(&mut sim, 0, 1, &mut ids);
        let common = sim.machines.snapshot();
        save_batches(&mut sim, 1000, 2, &mut ids);
        sim.machines.world.cut_power(NodeId(3));
        for node in sim.machines.log_nodes() {
            sim.machines.put_back(node, &common);
            sim.machines.world.disk(node).set_birth(if is_copy { 2 * SECOND } else { SECOND });
        }
        sim.machines.log_nodes().into_iter().for_each(|node| sim.machines.start(node));
        assert_waits(&mut sim);
        sim.machines.start_all();
        assert_goes_on_from(&mut sim, ids);
    });
}

/// The last write is on the standby, and on the two log nodes that then lose their disks. The third has been down.
#[test]
fn a_forced_recovery_and_a_salvage_keep_what_only_a_standby_has() {
    let clusters = [Cluster::of_size(4), cutting(5), Cluster::of_size(9), Cluster::of_size(16)];
    let cases = clusters.iter().flat_map(|cluster| (0..6).map(move |seed| (cluster, seed)));
    side_by_side(cases, |(cluster, seed)| {
        let (mut sim, mut ids) = (Simulation::start(cluster, seed), Vec::new());
        let [late, emptied, gone] = [0, 1, 2].map(|step| NodeId((seed as u32 + step) % 3));
        sim.await_health();
        save_batches(&mut sim, 0, 1, &mut ids);
        sim.machines.world.cut_power(late);
        sim.save(vec![Update::insert(777, 777)]);
        ids.push(777);
        stop_all(&mut sim);
        [emptied, gone].into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
        assert_eq!(Disks::of(&mut sim.machines).salvage().graphs["compat"].edges, 51);

        let lost = if seed < 3 { vec![gone] } else { vec![emptied, gone] };
        sim.machines.force_recovery(&lost);
        sim.machines.start(emptied);
        sim.run_for(15 * SECOND);
        for gateway in BTreeSet::from([late, emptied]) {
            sim.change_producer();
            let write = sim.draft(vec![Update::insert(777, 777)]);
            let answer = sim.ask(gateway, write);
            assert!(matches!(answer, Answer::Saved(_)), "{answer:?} {:?}", get(&mut sim, gateway.0, "/v1/status"));
            let answer = sim.ask(gateway, Ask::Read(What::Summary, When::Newest));
            assert!(matches!(answer, Answer::Result(..)), "{answer:?}");
        }
        sim.machines.start_all();
        assert_goes_on_from(&mut sim, ids);
    });
}
