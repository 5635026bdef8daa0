//! What becomes of the workers' checkpoints when the surviving log is older than they are.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};
use roundhouse_sim_machine::DiskCopy;
use serde_json::Value;

use super::{edges, isolate, log_of, publish, recover_from, send};
use crate::salvage::assert_salvage_keeps_as_much;

const KEPT: NodeId = NodeId(0);
const SECOND: Duration = Duration::from_secs(1);

fn start(cluster: Cluster) -> Simulation {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(200), ..cluster }, 1);
    sim.await_health();
    sim
}

/// Sends a request until it is served.
fn insist(sim: &mut Simulation, method: Method, route: &str, body: &str) -> Value {
    let mut last = None;
    for _ in 0..100 {
        let (status, answer) = last.insert(send(sim, method.clone(), &format!("/v1/{route}"), body));
        if *status < 300 {
            return serde_json::from_str(answer).unwrap();
        }
        sim.run_for(SECOND / 2);
    }
    panic!("{route} ends in {last:?}")
}

/// Adds 100 edges from `first` on to `graph`, leaves time for their checkpoint, and says how many edges it has then.
fn load(sim: &mut Simulation, graph: &str, first: u64) -> u64 {
    let body = String::from_iter((first..first + 100).map(|id| format!("insert,{id},{id}\n")));
    let batch = insist(sim, Method::POST, &format!("graphs/{graph}/updates"), &body)["batch"].clone();
    let summary = insist(sim, Method::GET, &format!("graphs/{graph}/matching?min_batch={batch}"), "");
    sim.run_for(5 * SECOND);
    summary["edges"].as_u64().unwrap()
}

#[test]
fn a_graph_that_the_log_has_no_checkpoint_of_goes_on_from_a_later_one() {
    for (graph, manual_batches, spread_from_bytes) in
        [("compat", false, None), ("new", false, None), ("new", true, None), ("new", false, Some(1))]
    {
        let mut sim = start(Cluster { manual_batches, spread_from_bytes, ..Cluster::of_size(9) });
        insist(&mut sim, Method::PUT, &format!("graphs/{graph}"), r#"{"measure": "matching"}"#);
        sim.run_for(SECOND);
        let old_log = log_of(&mut sim, KEPT);
        assert_eq!([0, 100].map(|first| load(&mut sim, graph, first)), [100, 200]);
        recover_from(&mut sim, KEPT, old_log);
        assert_eq!(load(&mut sim, graph, 200), 300, "{graph}");
        sim.await_health();
    }
}

/// The other two lose their logs. They are not named as lost, which would give up their checkpoints too.
fn recover_without_the_other_logs(sim: &mut Simulation) {
    for node in [1, 2].map(NodeId) {
        let mut files = sim.machines.world.disk(node).copy();
        files.0.retain(|name, _| !name.starts_with("log-"));
        sim.machines.world.disk(node).restore(&files);
    }
    sim.machines.force_recovery(&[]);
    assert_salvage_keeps_as_much(&mut sim.machines);
    sim.machines.start_all();
}

/// The survivor's whole disk is old, so it still has the checkpoint that its log names.
fn stopped_with_an_old_survivor() -> Simulation {
    let mut sim = start(Cluster::of_size(3));
    load(&mut sim, "compat", 0);
    let old_disk = sim.machines.world.disk(KEPT).copy();
    load(&mut sim, "compat", 100);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(KEPT).restore(&old_disk);
    sim
}

#[test]
fn a_graph_whose_old_checkpoint_is_still_there_goes_on_from_a_later_one() {
    let mut sim = stopped_with_an_old_survivor();
    recover_without_the_other_logs(&mut sim);
    assert_eq!(load(&mut sim, "compat", 200), 300);
}

/// What has ruined the others' logs may have reached their checkpoints too.
#[test]
fn a_later_checkpoint_displaces_a_sound_one_only_if_it_has_a_sound_copy() {
    for (damaged, edges) in [(&[1][..], 300), (&[1, 2], 200)] {
        let mut sim = stopped_with_an_old_survivor();
        damaged.iter().for_each(|&node| damage_checkpoints(&mut sim, NodeId(node)));
        recover_without_the_other_logs(&mut sim);
        assert_eq!(load(&mut sim, "compat", 200), edges);
    }
}

fn damage_checkpoints(sim: &mut Simulation, node: NodeId) {
    let mut files = sim.machines.world.disk(node).copy();
    files.0.iter_mut().filter(|(name, _)| name.ends_with(".checkpoint")).for_each(|(_, bytes)| bytes[50] ^= 1);
    sim.machines.world.disk(node).restore(&files);
}

/// Node 1 has the only checkpoint that can be loaded. The survivor has a later one, or the one that its log names.
fn recover_with_damage(has_later: bool) {
    let mut sim = start(Cluster::of_size(3));
    load(&mut sim, "compat", 0);
    let (old_disk, old_log) = (sim.machines.world.disk(KEPT).copy(), log_of(&mut sim, KEPT));
    load(&mut sim, "compat", 100);
    let middle_disk = sim.machines.world.disk(NodeId(1)).copy();
    load(&mut sim, "compat", 200);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(NodeId(1)).restore(&middle_disk);
    if !has_later {
        sim.machines.world.disk(KEPT).restore(&old_disk);
    }
    [KEPT, NodeId(2)].into_iter().for_each(|node| damage_checkpoints(&mut sim, node));
    recover_from(&mut sim, KEPT, old_log);
    assert_eq!(load(&mut sim, "compat", 300), 300);
}

#[test]
fn an_intact_checkpoint_on_a_node_that_was_given_up_comes_before_a_later_damaged_one() {
    recover_with_damage(true);
}

#[test]
fn an_intact_checkpoint_on_a_node_that_was_given_up_comes_before_the_logs_own_damaged_one() {
    recover_with_damage(false);
}

/// The cells say what the checkpoint takes, also while a manual batch stays open. If they cannot load it, others
/// do not wait for ever.
#[test]
fn other_graphs_take_inserts_again_whether_or_not_an_adopted_checkpoint_can_be_loaded() {
    for (manual_batches, is_damaged) in [(true, false), (true, true), (false, true)] {
        let mut sim = start(Cluster { manual_batches, ..Cluster::of_size(1) });
        load(&mut sim, "compat", 100);
        sim.hold_batch_open();
        insist(&mut sim, Method::POST, "graphs/routes/updates", "insert,1,2\n");
        insist(&mut sim, Method::PUT, "graphs/new", r#"{"measure": "matching"}"#);
        let old_log = log_of(&mut sim, KEPT);
        let body = String::from_iter((0..100).map(|id| format!("insert,{id},{id}\n")));
        insist(&mut sim, Method::POST, "graphs/compat/updates", &body);
        insist(&mut sim, Method::POST, "batches", "");
        sim.run_for(5 * SECOND);
        sim.machines.world.cut_power(KEPT);
        let mut files = sim.machines.world.disk(KEPT).copy();
        files.0.retain(|name, _| !name.ends_with(".checkpoint") || name.starts_with("0-"));
        sim.machines.world.disk(KEPT).restore(&files);
        is_damaged.then(|| damage_checkpoints(&mut sim, KEPT));
        recover_from(&mut sim, KEPT, old_log);
        sim.run_for(if is_damaged { 70 * SECOND } else { SECOND });
        insist(&mut sim, Method::POST, "graphs/new/updates", "insert,1,2\n");
        let status = send(&mut sim, Method::GET, "/v1/status", "").1;
        assert_eq!(status.contains("no checkpoint of graph compat"), is_damaged, "{status}");
    }
}

#[test]
fn the_recovery_waits_for_enough_workers_to_hide_no_checkpoint() {
    let mut sim = start(Cluster::of_size(9));
    let old_log = log_of(&mut sim, KEPT);
    let checkpoint_replicas =
        |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures[&MATCHING].checkpoint_replicas[0].clone();
    load(&mut sim, "compat", 0);
    let late = checkpoint_replicas(&sim);
    recover_from(&mut sim, KEPT, old_log);
    late.iter().for_each(|&node| sim.machines.world.cut_power(node));
    sim.run_for(80 * SECOND);
    sim.machines.start_all();
    assert_eq!(load(&mut sim, "compat", 100), 200);

    // Even one may hide some, so it must be named.
    sim.machines.destroy(NodeId(8));
    sim.machines.force_recovery(&[NodeId(8)]);
    assert_eq!(load(&mut sim, "compat", 200), 300);
}

#[test]
fn a_graph_that_the_lost_history_has_created_comes_back() {
    for (manual_batches, spread_from_bytes) in [(false, Some(1)), (true, None)] {
        let mut sim = start(Cluster { manual_batches, spread_from_bytes, ..Cluster::of_size(5) });
        load(&mut sim, "compat", 0);
        let old_log = log_of(&mut sim, KEPT);
        insist(&mut sim, Method::DELETE, "graphs/compat", "");
        for graph in ["new", "compat"] {
            insist(&mut sim, Method::PUT, &format!("graphs/{graph}"), r#"{"measure": "matching"}"#);
            assert_eq!([100, 200].map(|first| load(&mut sim, graph, first)), [100, 200]);
        }
        recover_from(&mut sim, KEPT, old_log);
        assert_eq!(["new", "compat"].map(|graph| load(&mut sim, graph, 300)), [300, 300]);
        sim.await_health();
    }
}

/// Putting all disks back makes the creation one that was never committed.
#[test]
fn a_graph_comes_back_although_the_log_has_given_its_number_to_another() {
    let (mut sim, definition) = (start(Cluster::of_size(9)), r#"{"measure": "matching"}"#);
    let early = Vec::from_iter(sim.machines.nodes().into_iter().map(|id| (id, sim.machines.world.disk(id).copy())));
    insist(&mut sim, Method::PUT, "graphs/late", definition);
    sim.run_for(SECOND);
    let log = log_of(&mut sim, KEPT);
    early.iter().for_each(|&(node, _)| sim.machines.world.cut_power(node));
    early.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
    sim.machines.start_all();
    insist(&mut sim, Method::PUT, "graphs/new", definition);
    load(&mut sim, "new", 0);
    recover_from(&mut sim, KEPT, log);
    assert_eq!(["new", "late"].map(|graph| load(&mut sim, graph, 100)), [200, 100]);
    sim.await_health();
}

/// The first recovery keeps the log with that creation, and finds no file of the other graph. The second keeps the other's log,
/// or the same again.
#[test]
fn a_graph_that_was_filled_between_two_recoveries_comes_back() {
    for is_same_log in [false, true] {
        let (mut sim, definition) = (start(Cluster::of_size(3)), r#"{"measure": "matching"}"#);
        let early = Vec::from_iter(sim.machines.nodes().into_iter().map(|id| (id, sim.machines.world.disk(id).copy())));
        let put_back = |sim: &mut Simulation| {
            let log = log_of(sim, KEPT);
            early.iter().for_each(|&(node, _)| sim.machines.world.cut_power(node));
            early.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
            log
        };
        insist(&mut sim, Method::PUT, "graphs/late", definition);
        sim.run_for(SECOND);
        let short_log = put_back(&mut sim);
        sim.machines.start_all();
        insist(&mut sim, Method::PUT, "graphs/new", definition);
        load(&mut sim, "new", 0);
        let long_log = put_back(&mut sim);
        recover_from(&mut sim, KEPT, short_log.clone());
        assert_eq!(load(&mut sim, "late", 0), 100);
        recover_from(&mut sim, KEPT, if is_same_log { short_log } else { long_log });
        assert_eq!(load(&mut sim, "late", 100), 200);
    }
}

/// Has the leader take in the `requests` while it is cut off. Returns it, and its log, whose end the others then overwrite.
fn log_with_uncommitted(sim: &mut Simulation, requests: &[(Method, &str, &str)]) -> (NodeId, DiskCopy) {
    let deposed = sim.await_health().leader.unwrap();
    isolate(sim, deposed);
    let mut unanswered = Vec::new();
    for (method, url, body) in requests {
        unanswered.push(sim.machines.send_plain(deposed, method.clone(), url, (*body).into()));
        sim.run_for(SECOND / 20);
    }
    sim.machines.world.cut_power(deposed);
    let log = log_of(sim, deposed);
    sim.machines.world.heal();
    sim.run_for(5 * SECOND);
    sim.machines.start(deposed);
    (deposed, log)
}

/// The log's last jobs run on the cells that the graph has moved to.
#[test]
fn a_close_that_was_never_committed_does_not_hide_a_move_from_before_it() {
    let mut sim = start(Cluster { manual_batches: true, spread_from_bytes: Some(1), ..Cluster::of_size(3) });
    load(&mut sim, "compat", 0);
    sim.hold_batch_open();
    sim.run_for(SECOND);
    let write = (Method::POST, "/v1/graphs/compat/updates", "insert,500,500\n");
    let (deposed, log) = log_with_uncommitted(&mut sim, &[write, (Method::POST, "/v1/batches", "")]);
    (0..4).for_each(|_| sim.make(Change::AddWorker));
    sim.run_for(20 * SECOND);
    assert!(!sim.machines.layouts.placement().unwrap().measures.contains_key(&MATCHING));
    recover_from(&mut sim, deposed, log);
    let summary = insist(&mut sim, Method::GET, "graphs/compat/matching", "");
    assert_eq!([&summary["edges"], &summary["size"]], [101, 101]);
    sim.await_health();
}

/// The log ends in a close and a write. The others have taken that write again, and one that undoes it, before they closed.
#[test]
fn a_write_that_was_never_committed_is_not_replayed_on_a_checkpoint_that_has_it() {
    for has_source in [false, true] {
        let mut sim = start(Cluster { manual_batches: true, ..Cluster::of_size(3) });
        load(&mut sim, "compat", 0);
        sim.hold_batch_open();
        let route = |seq: u64, version: &str| match has_source {
            true => format!("graphs/compat/updates?source=s&source_version={version}&source_position={seq}"),
            false => format!("graphs/compat/updates?producer=p&seq={seq}"),
        };
        let (first, source) = (format!("/v1/{}", route(1, "0")), "graphs/compat/sources/s");
        let end = [(Method::POST, "/v1/batches", ""), (Method::POST, &first, "insert,500,500\n")];
        let (deposed, log) = log_with_uncommitted(&mut sim, &end);
        insist(&mut sim, Method::POST, &route(1, "0"), "insert,500,500\n");
        let version = has_source.then(|| insist(&mut sim, Method::GET, source, "")["version"].to_string());
        let body = String::from_iter((100..200).map(|id| format!("insert,{id},{id}\n"))) + "delete,500,500\n";
        insist(&mut sim, Method::POST, &route(2, &version.unwrap_or_default()), &body);
        insist(&mut sim, Method::POST, "batches", "");
        sim.run_for(5 * SECOND);
        recover_from(&mut sim, deposed, log);
        insist(&mut sim, Method::POST, "batches", "");
        sim.run_for(5 * SECOND);
        assert_eq!(insist(&mut sim, Method::GET, "graphs/compat/matching", "")["edges"], 200, "{has_source}");
        has_source.then(|| assert_eq!(insist(&mut sim, Method::GET, source, "")["position"], "2"));
    }
}

/// The first recovery has kept a short log, and the second keeps the long one that the first had given up.
#[test]
fn no_result_is_read_from_the_checkpoint_of_a_history_that_never_had_it() {
    let mut sim = start(Cluster::of_size(9));
    load(&mut sim, "compat", 0);
    let early = Vec::from_iter(sim.machines.nodes().into_iter().map(|id| (id, sim.machines.world.disk(id).copy())));
    let shown = publish(&mut sim, vec![Update::insert(1000, 1000)]);
    sim.run_for(SECOND);
    let long_log = log_of(&mut sim, KEPT);
    for (node, disk) in &early {
        sim.machines.world.cut_power(*node);
        sim.machines.world.disk(*node).restore(disk);
    }
    sim.machines.force_recovery(&[]);
    assert_eq!(load(&mut sim, "compat", 100), 200);
    recover_from(&mut sim, KEPT, long_log);
    for _ in 0..100 {
        for when in [When::Exactly(shown.batch), When::AtLeast(0)] {
            if let Answer::Result(batch, Content::Left(mate)) = sim.ask(KEPT, Ask::Read(What::Left(1000), when)) {
                assert_eq!(mate.right, (batch == shown.batch).then_some(1000), "batch {batch}");
            }
        }
        sim.run_for(SECOND / 20);
    }
    assert_eq!(load(&mut sim, "compat", 200), 300);
}

/// The first recovery has kept a log from before the graph moved, and the second keeps the one that has forgotten its first layout.
#[test]
fn a_graph_goes_back_to_the_layout_that_the_cluster_began_with() {
    let mut sim = start(Cluster { spread_from_bytes: Some(1), ..Cluster::of_size(3) });
    load(&mut sim, "compat", 0);
    let has_first = |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures.contains_key(&MATCHING);
    let early = Vec::from_iter(sim.machines.nodes().into_iter().map(|id| (id, sim.machines.world.disk(id).copy())));
    assert!(has_first(&sim));
    let added = [3, 4, 5, 6].map(NodeId);
    added.iter().for_each(|_| sim.make(Change::AddWorker));
    sim.run_for(20 * SECOND);
    assert!(!has_first(&sim));
    let long_log = log_of(&mut sim, KEPT);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    early.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
    added.iter().for_each(|&node| sim.machines.world.disk(node).wipe());
    sim.machines.force_recovery(&added);
    early.iter().for_each(|&(node, _)| sim.machines.start(node));
    assert_eq!(load(&mut sim, "compat", 100), 200);
    recover_from(&mut sim, KEPT, long_log);
    assert_eq!(load(&mut sim, "compat", 200), 300);
}

#[test]
fn a_worker_that_the_lost_history_has_drained_leaves_again() {
    let mut sim = start(Cluster::of_size(5));
    publish(&mut sim, edges(0..10));
    let old_log = log_of(&mut sim, KEPT);
    sim.make(Change::Drain(NodeId(4)));
    sim.machines.mark_left();
    recover_from(&mut sim, KEPT, old_log);
    sim.run_for(30 * SECOND);
    sim.await_health();
    assert_eq!(insist(&mut sim, Method::GET, "status", "")["silent"].to_string(), "[]");
}

#[test]
fn a_note_of_layouts_that_cannot_be_read_holds_up_only_a_recovery_that_may_need_it() {
    for is_needed in [false, true] {
        let mut sim = start(Cluster::of_size(1));
        insist(&mut sim, Method::PUT, "graphs/new", r#"{"measure": "matching"}"#);
        load(&mut sim, "compat", 0);
        let early_log = log_of(&mut sim, KEPT);
        load(&mut sim, "new", 0);
        let log = if is_needed { early_log } else { log_of(&mut sim, KEPT) };
        let mut files = sim.machines.world.disk(KEPT).copy();
        files.0.entry("layouts".into()).or_insert(vec![0]);
        sim.machines.world.cut_power(KEPT);
        sim.machines.world.disk(KEPT).restore(&files);
        sim.machines.world.disk(KEPT).fail_reads(|name, _| name == "layouts");
        recover_from(&mut sim, KEPT, log);
        if is_needed {
            sim.run_for(80 * SECOND);
            let status = send(&mut sim, Method::GET, "/v1/status", "").1;
            assert!(status.contains("nodes {0} cannot read"), "{status}");
            sim.machines.world.disk(KEPT).fail_reads(|_, _| false);
        }
        assert_eq!(load(&mut sim, "new", 100), 200);
    }
}

/// Inserts edges into `graph` until the cluster is full, and says how many it has then.
fn fill(sim: &mut Simulation, graph: &str) -> u64 {
    let (route, mut count) = (format!("/v1/graphs/{graph}/updates"), 0);
    loop {
        let body = String::from_iter((count..count + 500).map(|id| format!("insert,{id},{id}\n")));
        match send(sim, Method::POST, &route, &body).0 {
            200 => count += 500,
            507 => break,
            _ => sim.run_for(SECOND),
        }
    }
    sim.run_for(5 * SECOND);
    count
}

/// In the lost history `compat` has grown into the room of a dropped graph, which the surviving disks still have.
#[test]
fn an_adopted_checkpoint_waits_for_room_and_says_so_and_goes_on_whole_once_there_is_some() {
    for size in [1, 3] {
        let mut sim = start(Cluster { quota_bytes_max: Some(8 << 20), ..Cluster::of_size(size) });
        insist(&mut sim, Method::PUT, "graphs/old", r#"{"measure": "matching"}"#);
        let old_count = fill(&mut sim, "old");
        let old_disks = Vec::from_iter(sim.machines.nodes().into_iter().map(|it| sim.machines.world.disk(it).copy()));
        assert_eq!(send(&mut sim, Method::DELETE, "/v1/graphs/old", "").0, 200);
        sim.run_for(5 * SECOND);
        let count = fill(&mut sim, "compat");
        for (node, mut files) in sim.machines.nodes().into_iter().zip(old_disks) {
            sim.machines.world.cut_power(node);
            let newer = sim.machines.world.disk(node).copy().0.into_iter();
            // A node that has a checkpoint also has the note of its layout, which is a new one if the graph has moved.
            files.0.extend(newer.filter(|(name, _)| name.ends_with(".checkpoint") || name == "layouts"));
            sim.machines.world.disk(node).restore(&files);
        }
        sim.machines.force_recovery(&[]);
        sim.run_for(20 * SECOND);
        let status = insist(&mut sim, Method::GET, "status", "");
        assert!(status["fullness"].as_f64().unwrap() <= 1.0, "it does not fit: {status}");
        assert!(status["problems"].to_string().contains("graph compat waits for room"), "{status}");
        assert_eq!(send(&mut sim, Method::GET, "/v1/graphs/compat/matching/left/1", "").0, 503);
        let batch = &insist(&mut sim, Method::POST, "graphs/old/updates", "delete,0,0")["batch"];
        let old = insist(&mut sim, Method::GET, &format!("graphs/old/matching?min_batch={batch}"), "");
        assert_eq!(old["edges"], old_count - 1);

        assert_eq!(send(&mut sim, Method::DELETE, "/v1/graphs/old", "").0, 200);
        assert_eq!(insist(&mut sim, Method::GET, "graphs/compat/matching", "")["edges"], count);
        sim.await_health();
    }
}

#[test]
fn a_graph_that_has_moved_before_its_lost_drop_goes_on_from_its_last_checkpoint() {
    let mut sim = start(Cluster { spread_from_bytes: Some(1), ..Cluster::of_size(9) });
    insist(&mut sim, Method::PUT, "graphs/new", r#"{"measure": "matching"}"#);
    let (old_log, move_count) = (log_of(&mut sim, KEPT), sim.machines.layouts.migrations.len());
    load(&mut sim, "new", 0);
    while sim.machines.layouts.migrations.len() == move_count {
        sim.step();
    }
    sim.run_for(10 * SECOND);
    load(&mut sim, "new", 100);
    insist(&mut sim, Method::DELETE, "graphs/new", "");
    sim.run_for(5 * SECOND);
    recover_from(&mut sim, KEPT, old_log);
    assert_eq!(load(&mut sim, "new", 200), 300);
}

#[test]
fn a_dropped_graph_that_the_log_never_knew_is_kept_without_taking_a_live_ones_room() {
    let mut sim = start(Cluster { quota_bytes_max: Some(8 << 20), ..Cluster::of_size(3) });
    let old_log = log_of(&mut sim, KEPT);
    insist(&mut sim, Method::PUT, "graphs/old", r#"{"measure": "matching"}"#);
    let old_count = fill(&mut sim, "old");
    insist(&mut sim, Method::DELETE, "graphs/old", "");
    sim.run_for(5 * SECOND);
    let count = fill(&mut sim, "compat");
    recover_from(&mut sim, KEPT, old_log);
    sim.run_for(10 * SECOND);
    for id in 0..20 {
        let batch = &insist(&mut sim, Method::POST, "graphs/compat/updates", &format!("delete,{id},{id}"))["batch"];
        let result = insist(&mut sim, Method::GET, &format!("graphs/compat/matching?min_batch={batch}"), "");
        assert_eq!(result["edges"], count - id - 1);
    }
    sim.run_for(100 * SECOND);
    sim.await_health();
    insist(&mut sim, Method::DELETE, "graphs/compat?purge=true", "");
    insist(&mut sim, Method::POST, "graphs/old/undrop", "");
    assert_eq!(insist(&mut sim, Method::GET, "graphs/old/matching", "")["edges"], old_count);
}

const CLAIMS: &str = "graphs/compat/matching/claims?producer=p&seq=1";
const CLAIM: &str = r#"{"left": 1, "right": 1, "owner": 7}"#;

#[test]
fn a_claim_that_only_a_checkpoint_has_kept_is_not_judged_again() {
    for (update, reason) in [("release,1,1,7", Some("not_held")), ("delete,2,2", None)] {
        let mut sim = start(Cluster::of_size(3));
        load(&mut sim, "compat", 0);
        let old_log = log_of(&mut sim, KEPT);
        assert_eq!(insist(&mut sim, Method::POST, CLAIMS, CLAIM)["granted"], true);
        insist(&mut sim, Method::POST, "graphs/compat/updates", update);
        load(&mut sim, "compat", 100);
        recover_from(&mut sim, KEPT, old_log);
        let again = insist(&mut sim, Method::POST, CLAIMS, CLAIM);
        assert_eq!((again["granted"].as_bool(), again["reason"].as_str()), (Some(reason.is_none()), reason));
    }
}

#[test]
fn a_claim_whose_batch_has_a_new_number_is_not_answered_from_an_earlier_one() {
    let mut sim = start(Cluster { manual_batches: true, round_delay_ms: 1000, ..Cluster::of_size(3) });
    sim.hold_batch_open();
    insist(&mut sim, Method::POST, "graphs/compat/updates", "insert,1,1");
    insist(&mut sim, Method::POST, "batches", "");
    let _unanswered = sim.machines.send_plain(KEPT, Method::POST, &format!("/v1/{CLAIMS}"), CLAIM.into());
    sim.run_for(SECOND / 2);
    sim.machines.force_recovery(&[]);
    sim.machines.start_all();
    insist(&mut sim, Method::GET, "graphs/compat/matching", "");
    let (status, early) = send(&mut sim, Method::POST, &format!("/v1/{CLAIMS}"), CLAIM);
    assert_eq!(status, 503, "it has not been judged: {early}");
    insist(&mut sim, Method::POST, "batches", "");
    assert_eq!(insist(&mut sim, Method::POST, CLAIMS, CLAIM)["granted"], true);
}

#[test]
fn a_repeat_of_a_write_whose_batch_has_a_new_number_gets_that_number() {
    for recovery_count in [1, 2] {
        let mut sim = start(Cluster { manual_batches: true, round_delay_ms: 1000, ..Cluster::of_size(3) });
        sim.hold_batch_open();
        insist(&mut sim, Method::POST, "graphs/compat/updates", "insert,1,1");
        insist(&mut sim, Method::POST, "batches", "");
        let write = |sim: &mut Simulation| {
            insist(sim, Method::POST, "graphs/compat/updates?producer=p&seq=1", "insert,2,2")["batch"].clone()
        };
        let mut batch = write(&mut sim);
        for _ in 0..recovery_count {
            sim.machines.force_recovery(&[]);
            batch = write(&mut sim);
        }
        assert_eq!(batch, insist(&mut sim, Method::POST, "batches", "")["batch"]);
    }
}
