//! A dropped graph comes back whole.

use axum::http::Method;
use roundhouse_model::{Grid, NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use serde_json::{Value, json};

use super::{SECOND, ask};

struct Story {
    sim: Simulation,
    is_manual: bool,
}

impl Story {
    /// Drops a graph just after it has been given edges, a capacity, a source and claims, none of which is in a checkpoint.
    fn with_berlin_dropped(node_count: usize, is_manual: bool) -> Self {
        Self::with_berlin_dropped_in(Cluster { manual_batches: is_manual, ..Cluster::of_size(node_count as _) })
    }

    fn with_berlin_dropped_in(cluster: Cluster) -> Self {
        let (is_manual, cluster) = (cluster.manual_batches, Cluster { round_delay_ms: 50, ..cluster });
        let mut story = Self { sim: Simulation::start(&cluster, 1), is_manual };
        story.sim.hold_batch_open();
        story.sim.await_health();
        story.create_with("insert,1,40,5\ninsert,2,40,6\ninsert,3,41,7");
        story.write(
            "graphs/berlin/updates?source=feed&source_version=0&source_position=p",
            "capacity,40,2\ndelete,3,41",
        );
        story.write("graphs/berlin/matching/claims/import", "1,40,7\n2,40,8");
        story.insist(Method::DELETE, "graphs/berlin", "");
        assert_eq!(story.status(Method::GET, "graphs/berlin/matching"), 404);
        story
    }

    fn status(&mut self, method: Method, path: &str) -> u16 {
        ask(&mut self.sim, 0, method, path, "").0
    }

    fn insist(&mut self, method: Method, path: &str, body: &str) -> Value {
        for _ in 0..100 {
            match ask(&mut self.sim, 0, method.clone(), path, body) {
                (200 | 201, answer) => return answer,
                (429 | 503, _) => self.sim.run_for(SECOND / 2),
                refusal => panic!("{path} gets {refusal:?}"),
            }
        }
        panic!("{path} gets no answer")
    }

    fn write(&mut self, path: &str, body: &str) -> Value {
        self.insist(Method::POST, path, body)
    }

    fn read(&mut self, path: &str) -> Value {
        self.insist(Method::GET, path, "")
    }

    fn publish(&mut self, graph: &str, updates: &str) -> Value {
        let batch = self.write(&format!("graphs/{graph}/updates"), updates)["batch"].clone();
        if self.is_manual {
            self.write("batches", "");
        }
        self.read(&format!("graphs/{graph}/matching?min_batch={batch}"))
    }

    fn create_with(&mut self, updates: &str) -> Value {
        self.insist(Method::PUT, "graphs/berlin", r#"{"measure": "matching", "weighted": true}"#);
        self.publish("berlin", updates)
    }

    fn power_off(&mut self) {
        self.sim.machines.nodes().into_iter().for_each(|node| self.sim.machines.world.cut_power(node));
    }

    /// Returns the first batch that it has shown.
    fn assert_whole(&mut self, name: &str) -> Option<u64> {
        let summary = self.read(&format!("graphs/{name}/matching"));
        assert_eq!(json!([summary["edges"], summary["weight"], summary["claimed"]]), json!([2, 11, 2]));
        assert_eq!(self.read(&format!("graphs/{name}/matching/left/2"))["owner"], 8);
        assert_eq!(self.read(&format!("graphs/{name}/edges?right=40"))["degree"], 2);
        assert_eq!(self.read(&format!("graphs/{name}/sources/feed"))["position"], "p");
        assert_eq!(self.publish(name, "insert,9,9,100")["weight"], 111);
        self.sim.await_health();
        summary["batch"].as_u64()
    }
}

#[test]
fn a_dropped_graph_comes_back_however_far_its_last_checkpoint_has_come() {
    for (is_manual, tenths) in [false, true].into_iter().flat_map(|it| [0, 3, 8, 50].map(|tenths| (it, tenths))) {
        let mut story = Story::with_berlin_dropped(8, is_manual);
        story.sim.run_for(SECOND / 10 * tenths);
        story.write("graphs/berlin/undrop", "");
        story.assert_whole("berlin");
    }
}

#[test]
fn an_undrop_publishes_no_half_of_a_manual_batch_and_goes_at_its_close() {
    let mut story = Story::with_berlin_dropped(3, true);
    let batch = story.write("graphs/compat/updates", "insert,1,1")["batch"].clone();
    let send =
        |story: &Story| story.sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/berlin/undrop", "".into());
    let mut early = send(&story).unwrap();
    story.sim.run_for(30 * SECOND);
    let (status, _, why) = early.poll().flatten().flatten().unwrap();
    assert!(status == 503 && why.contains("POST /v1/batches"), "{status}: {why}");
    assert_eq!(story.read("graphs/compat/matching")["edges"], 0);

    let mut waiting = send(&story).unwrap();
    story.sim.run_for(SECOND);
    assert_eq!(story.write("graphs/compat/updates", "insert,2,2")["batch"], batch);
    assert_eq!(story.write("batches", "")["batch"], batch);
    story.sim.run_for(5 * SECOND);
    assert_eq!(waiting.poll().flatten().flatten().unwrap().0, 200);
    assert_eq!(story.read(&format!("graphs/compat/matching?batch={batch}"))["edges"], 2);
    story.assert_whole("berlin");
}

/// Expected to fail: see journal/bugs/undrop-closes-a-manual-batch.md.
#[test]
#[should_panic = "the undrop has closed the batch"]
fn an_undrop_leaves_a_manual_batch_with_the_graphs_own_updates_open() {
    let mut story = Story::with_berlin_dropped(3, true);
    let open = story.read("status")["open_batch"].as_u64().unwrap();
    story.status(Method::POST, "graphs/berlin/undrop");
    assert_eq!(story.read("status")["open_batch"], open, "the undrop has closed the batch");
}

#[test]
fn a_dropped_graph_outlives_a_power_cut_and_the_loss_of_every_disk_in_turn() {
    for (node_count, is_manual) in [(3, true), (5, false)] {
        let mut story = Story::with_berlin_dropped(node_count, is_manual);
        story.power_off();
        for node in story.sim.machines.nodes() {
            story.sim.machines.world.cut_power(node);
            story.sim.machines.world.disk(node).wipe();
            story.sim.machines.start_all();
            story.sim.run_for(5 * SECOND);
            story.sim.await_health();
        }
        story.write("graphs/berlin/undrop", "");
        story.assert_whole("berlin");
    }
}

#[test]
fn a_dropped_graph_outlives_a_forced_recovery() {
    for (is_manual, seconds) in [(false, 0), (false, 5), (true, 0), (true, 5)] {
        let mut story = Story::with_berlin_dropped(3, is_manual);
        story.sim.run_for(seconds * SECOND);
        story.power_off();
        story.sim.machines.force_recovery(&[NodeId(2)]);
        story.sim.machines.start_all();
        story.sim.await_health();
        story.write("graphs/berlin/undrop", "");
        story.assert_whole("berlin");
    }
}

#[test]
fn a_dropped_graph_comes_back_beside_its_namesake_or_after_it_with_later_batches() {
    for is_manual in [false, true] {
        let mut story = Story::with_berlin_dropped(3, is_manual);
        story.create_with("insert,7,7,1");
        story.sim.run_for(5 * SECOND);
        let shown = story.publish("berlin", "insert,8,8,1")["batch"].as_u64();
        assert_eq!(story.status(Method::POST, "graphs/berlin/undrop"), 409);
        story.insist(Method::DELETE, "graphs/berlin", "");
        let undrop = format!("graphs/berlin/undrop?graph_id={}", story.read("dropped")["graphs"][1]["id"]);
        assert_eq!([(); 2].map(|()| story.status(Method::POST, &undrop)), [200; 2]);
        assert!(story.assert_whole("berlin") > shown);
        story.write("graphs/berlin/undrop?as=second", "");
        assert_eq!(story.read("graphs/second/matching")["weight"], 2);
        assert_eq!(story.status(Method::POST, "graphs/berlin/purge"), 404);
    }
}

#[test]
fn a_dropped_graph_whose_cells_could_make_no_last_checkpoint_comes_back_from_the_log() {
    let mut story = Story::with_berlin_dropped(16, false);
    (3..16).for_each(|node| story.sim.machines.world.cut_power(NodeId(node)));
    story.sim.run_for(100 * SECOND);
    story.sim.machines.start_all();
    story.sim.await_health();
    story.write("graphs/berlin/undrop", "");
    story.assert_whole("berlin");
}

#[test]
fn a_graph_that_was_dropped_during_an_outage_outlives_many_logs_of_other_graphs_writes() {
    let deletes = String::from_iter((0..4_000_u64).map(|id| format!("delete,{},{}\n", mix(id), mix(!id))));
    for manual_batches in [false, true] {
        let cluster = Cluster { manual_batches, log_bytes_max: Some(1 << 20), ..Cluster::of_size(16) };
        let mut story = Story::with_berlin_dropped_in(cluster);
        (3..16).for_each(|node| story.sim.machines.world.cut_power(NodeId(node)));
        story.sim.run_for(100 * SECOND);
        // While one stays away, the graph's cells are not started again.
        (3..15).for_each(|node| story.sim.machines.start(NodeId(node)));
        story.sim.run_for(30 * SECOND);
        for _ in 0..50 {
            story.publish("compat", &deletes);
        }
        story.sim.machines.start_all();
        story.write("graphs/berlin/undrop", "");
        story.assert_whole("berlin");
    }
}

#[test]
fn a_dropped_graphs_offer_counts_from_the_close_of_its_manual_batch_however_late_that_is() {
    for (open_s, closed_s) in [(55, 30), (89, 30), (300, 0), (300, 30)] {
        let cluster = Cluster { manual_batches: true, ..Cluster::of_size(3) };
        let mut story = Story { sim: Simulation::start(&cluster, 1), is_manual: true };
        story.sim.hold_batch_open();
        story.sim.await_health();
        story.create_with("insert,1,40,5");
        story.publish("compat", "insert,1,40");
        let path = |graph| format!("graphs/{graph}/matching/claims?producer={graph}&seq=1");
        let offer = r#"{"left":1,"right":40,"owner":7,"ttl_ms":600000}"#;
        for graph in ["berlin", "compat"] {
            drop(story.sim.machines.send_plain(NodeId(0), Method::POST, &format!("/v1/{}", path(graph)), offer.into()));
            while story.read(&format!("graphs/{graph}/state"))["saved_updates"] != 2 {}
        }
        story.insist(Method::DELETE, "graphs/berlin", "");
        story.sim.run_for(open_s * SECOND);
        story.write("batches", "");
        story.sim.run_for(closed_s * SECOND);
        if closed_s > 0 {
            assert_eq!(story.write(&path("berlin"), offer)["granted"], true, "after {open_s} s");
        }
        story.write("graphs/berlin/undrop", "");
        let [own, other] = ["berlin", "compat"].map(|graph| story.read(&format!("graphs/{graph}/matching/left/1")));
        assert!(own["until_ms"].is_u64() && own["until_ms"] == other["until_ms"], "after {open_s} s: {own} {other}");
    }
}

#[test]
fn a_repeated_claim_is_answered_after_its_graph_was_dropped_during_an_outage() {
    let mut story = Story { sim: Simulation::start(&Cluster::of_size(16), 1), is_manual: false };
    story.sim.await_health();
    story.create_with("insert,1,40");
    let (path, claim) = ("graphs/berlin/matching/claims?producer=p&seq=1", r#"{"left":1,"right":40,"owner":7}"#);
    assert_eq!(story.write(path, claim)["granted"], true);
    (3..16).for_each(|node| story.sim.machines.world.cut_power(NodeId(node)));
    story.insist(Method::DELETE, "graphs/berlin", "");
    story.sim.run_for(100 * SECOND);
    story.sim.machines.start_all();
    story.sim.await_health();
    story.sim.run_for(30 * SECOND);
    let (status, repeat) = ask(&mut story.sim, 0, Method::POST, path, claim);
    assert!(status == 200 && repeat["granted"] == true, "{repeat}");
    let placement = story.sim.machines.layouts.placement().unwrap();
    assert!(placement.measures.values().all(|part| part.graph.is_dropped() == part.replica_nodes.is_empty()));
    story.write("graphs/berlin/undrop", "");
    assert_eq!(story.read("graphs/berlin/matching")["claimed"], 1);
}

/// A cluster whose `berlin` has text ids and one edge, and a gateway that is not the leader, nor that of the story.
fn with_a_follower() -> (Story, NodeId) {
    let cluster = Cluster { round_delay_ms: 50, ..Cluster::of_size(3) };
    let mut story = Story { sim: Simulation::start(&cluster, 1), is_manual: false };
    let leader = story.sim.await_health().leader;
    story.insist(Method::PUT, "graphs/berlin", r#"{"measure": "matching", "ids": "text"}"#);
    story.publish("berlin", "insert,1,40");
    story.sim.run_for(SECOND);
    (story, NodeId(if leader == Some(NodeId(2)) { 1 } else { 2 }))
}

#[test]
fn a_gateway_that_missed_an_undrop_neither_writes_nor_reads_the_graph_by_its_old_name() {
    let (mut story, stale) = with_a_follower();
    story.sim.machines.world.partition(&[stale], &story.sim.machines.nodes());
    story.insist(Method::DELETE, "graphs/berlin", "");
    story.insist(Method::PUT, "graphs/berlin", r#"{"measure": "matching"}"#);
    story.write("graphs/berlin/undrop?as=old", "");
    let requests = [
        (Method::POST, "updates?producer=a&seq=1", "insert,2,41"),
        (Method::POST, "updates?source=s&source_version=0&source_position=p", ""),
        (Method::POST, "matching/claims/import?producer=b&seq=1", "1,40,7"),
        (Method::GET, "matching?min_batch=NEXT&wait_ms=10000", ""),
    ];
    let next = story.read("graphs/old/matching")["batch"].to_string();
    let tasks = requests.map(|(method, path, body)| {
        let url = format!("/v1/graphs/berlin/{}", path.replace("NEXT", &next));
        story.sim.machines.send_plain(stale, method, &url, body.into()).unwrap()
    });
    story.sim.machines.world.heal();
    story.sim.run_for(12 * SECOND);
    let statuses = tasks.map(|mut task| task.poll().flatten().flatten().unwrap().0);
    assert!(statuses.iter().all(|status| [429, 503].contains(status)), "{statuses:?}");
    let old = story.read("graphs/old/state");
    assert_eq!(json!([old["saved_updates"], old["sources"]]), json!([1, 0]));
    assert_eq!(ask(&mut story.sim, stale.0, Method::POST, "graphs/old/updates", "insert,2,41").0, 200);
}

impl Story {
    fn showing(&mut self, ticket: &str, method: &Method, path: &str) -> (u16, Option<u64>) {
        let (url, ticket) = (format!("/v1/graphs/berlin{path}"), Some(ticket.into()));
        let mut task = self.sim.machines.send_showing(ticket, NodeId(0), method.clone(), &url, "".into()).unwrap();
        self.sim.run_for(8 * SECOND);
        let (status, ticket, _) = task.poll().flatten().flatten().unwrap();
        (status, ticket)
    }
}

#[test]
fn a_late_copy_of_a_drop_an_undrop_a_purge_or_a_quota_changes_nothing() {
    let (mut story, _) = with_a_follower();
    let id = story.read("graphs/berlin/state")["id"].clone();
    let calls = [
        (Method::PUT, "/quota?max_bytes=9000000".to_owned(), (Method::DELETE, "graphs/berlin/quota")),
        (Method::DELETE, format!("?graph_id={id}"), (Method::POST, "graphs/berlin/undrop")),
        (Method::POST, format!("/undrop?graph_id={id}"), (Method::DELETE, "graphs/berlin")),
    ];
    let mut ticket = String::new();
    for (method, path, (undoing_method, undoing_path)) in calls {
        if method == Method::POST {
            story.insist(Method::DELETE, "graphs/berlin", "");
        }
        ticket = story.showing("0", &method, &path).1.unwrap().to_string();
        assert_eq!(story.showing(&ticket, &method, &path).0, 200, "{path}");
        story.insist(undoing_method, undoing_path, "");
        assert_eq!(story.showing(&ticket, &method, &path).0, 412, "{path}");
    }
    assert_eq!(story.showing(&ticket, &Method::POST, &format!("/purge?graph_id={id}")).0, 412);
    story.write("graphs/berlin/undrop", "");
    assert_eq!(story.read("graphs/berlin/state")["max_bytes"], Value::Null);
}

/// The status that a second copy of a drop gets, when the first has been followed by the `undrop`.
fn late_drop_after(undrop: impl Fn(&mut Story, &Value)) -> (Story, Value, u16) {
    let (mut story, _) = with_a_follower();
    let id = story.read("graphs/berlin/state")["id"].clone();
    let drop = format!("graphs/berlin?graph_id={id}");
    story.insist(Method::DELETE, &drop, "");
    undrop(&mut story, &id);
    story.read("graphs/berlin/matching");
    let status = story.status(Method::DELETE, &drop);
    (story, id, status)
}

#[test]
fn a_late_drop_or_purge_that_has_only_an_id_spares_a_graph_that_was_brought_back() {
    let by_a_client = |story: &mut Story, id: &Value| {
        let undrop = format!("/undrop?graph_id={id}");
        let ticket = story.showing("0", &Method::POST, &undrop).1.unwrap().to_string();
        assert_eq!(story.showing(&ticket, &Method::POST, &undrop).0, 200);
        assert_eq!(story.showing(&ticket, &Method::POST, &undrop).0, 200, "a repeat");
    };
    assert_eq!(late_drop_after(by_a_client).2, 404);
    let (mut story, old_id, status) = late_drop_after(|story, _| drop(story.write("graphs/berlin/undrop", "")));
    assert_eq!(status, 404);

    story.write(&format!("graphs/berlin/updates?graph_id={old_id}"), "delete,8,9");
    let id = story.read("graphs/berlin/state")["id"].clone();
    story.insist(Method::DELETE, &format!("graphs/berlin?graph_id={id}"), "");
    assert_eq!(story.status(Method::POST, &format!("graphs/berlin/purge?graph_id={old_id}")), 404);
    assert_eq!(story.read("dropped")["graphs"][0]["id"], id);
    story.write(&format!("graphs/berlin/purge?graph_id={id}"), "");
}

#[test]
fn a_program_that_brings_a_graph_back_by_its_id_can_drop_it_by_that_again() {
    let by_id = |story: &mut Story, id: &Value| drop(story.write(&format!("graphs/berlin/undrop?graph_id={id}"), ""));
    assert_eq!(late_drop_after(by_id).2, 200);
}

/// Expected to fail, as the cluster gets the same bytes as in the last test: see journal/bugs/late-plain-request.md.
#[test]
#[should_panic = "the late copy has dropped it again"]
fn a_late_drop_spares_a_graph_that_a_program_without_tickets_has_brought_back_by_its_id() {
    let by_id = |story: &mut Story, id: &Value| drop(story.write(&format!("graphs/berlin/undrop?graph_id={id}"), ""));
    assert_eq!(late_drop_after(by_id).2, 404, "the late copy has dropped it again");
}

/// Expected to fail: see journal/bugs/changes-across-a-replaced-graph.md.
#[test]
#[should_panic = "the old graph's pairs stay in the mirror"]
fn changes_from_the_last_manual_batch_of_a_replaced_graph_are_refused() {
    let mut story = Story::of_three(true);
    let from = story.read("graphs/berlin/matching")["batch"].clone();
    story.insist(Method::DELETE, "graphs/berlin", "");
    story.create_with("insert,9,40,5");
    let path = format!("/v1/graphs/berlin/matching/changes?from={from}");
    let mut task = story.sim.machines.read_whole(NodeId(0), &path).unwrap();
    let reply = story.sim.machines.world.run_until(30 * SECOND, |_| task.poll()).flatten().flatten().unwrap();
    assert_eq!(reply.0, 410, "the old graph's pairs stay in the mirror");
}

/// See docs/known-issues.md.
#[test]
#[should_panic = "the late copy has dropped the new graph"]
fn a_plain_drop_that_a_proxy_has_held_back_spares_a_newer_graph() {
    let mut story = Story::with_berlin_dropped(3, false);
    story.create_with("insert,1,40,5");
    assert_ne!(story.status(Method::DELETE, "graphs/berlin"), 200, "the late copy has dropped the new graph");
}

#[test]
fn a_read_that_races_a_drop_is_stamped_from_the_graph_that_it_read() {
    let (mut story, gateway) = with_a_follower();
    let mut reads = Vec::new();
    for step in 0..200 {
        if step == 20 {
            drop(story.sim.machines.send_plain(NodeId(0), Method::DELETE, "/v1/graphs/berlin", "".into()));
        }
        for url in ["/v1/graphs/berlin/matching/left/1", "/v1/graphs/%62erlin/matching/left/1"] {
            reads.extend(story.sim.machines.read_whole(gateway, url));
        }
        story.sim.step();
    }
    story.sim.run_for(10 * SECOND);
    let mut answers = Vec::from_iter(reads.iter_mut().map(|read| read.poll().flatten().flatten().unwrap()));
    answers.retain(|answer| answer.0 == 200);
    assert!((20..reads.len()).contains(&answers.len()));
    for name in ["roundhouse-ids", "roundhouse-result", "roundhouse-time", "roundhouse-bookmark"] {
        assert!(answers.iter().all(|(_, headers, _)| headers.contains_key(name)), "{name}");
    }
}

#[test]
fn a_repeated_import_gets_its_receipt_from_a_namesake_with_other_ids() {
    let (mut story, _) = with_a_follower();
    let path = "graphs/berlin/matching/claims/import?producer=a&seq=1";
    let receipt = story.write(path, "1,40,7");
    story.insist(Method::DELETE, "graphs/berlin", "");
    story.create_with("insert,1,40,5");
    assert_eq!(story.write(path, "1,40,7"), receipt);
}

#[test]
fn a_repeated_claim_is_told_what_its_dropped_graph_holds() {
    for (ids, manual_batches) in [("text", false), ("number", false), ("number", true)] {
        let cluster = Cluster { round_delay_ms: 150, manual_batches, ..Cluster::of_size(3) };
        let mut story = Story { sim: Simulation::start(&cluster, 1), is_manual: manual_batches };
        story.sim.await_health();
        let definition = json!({"measure": "matching", "ids": ids}).to_string();
        story.insist(Method::PUT, "graphs/berlin", &definition);
        story.publish("berlin", "insert,1,40");
        let claims = [(2, false), (1, true)].map(|(left, is_granted)| {
            let body = json!({"left": left.to_string(), "right": "40", "owner": 7}).to_string();
            (format!("graphs/berlin/matching/claims?producer=p{left}&seq=1"), body, is_granted)
        });
        for (path, body, _) in &claims {
            drop(story.sim.machines.send_plain(NodeId(0), Method::POST, &format!("/v1/{path}"), body.clone()));
        }
        while story.read("graphs/berlin/state")["saved_updates"] != 3 {}
        for (method, path, body) in [
            (Method::DELETE, "graphs/berlin", ""),
            (Method::PUT, "graphs/berlin", &*definition),
            (Method::POST, "graphs/berlin/undrop?as=old", ""),
            (Method::DELETE, "graphs/old", ""),
        ] {
            story.insist(method, path, body);
            for (claim, body, is_granted) in claims.iter().cycle().take(4) {
                assert_eq!(story.write(claim, body)["granted"], *is_granted, "{ids}, after {path}");
                story.sim.run_for(6 * SECOND);
            }
        }
        story.write("graphs/old/purge", "");
        assert_eq!(story.write(&claims[0].0, &claims[0].1)["reason"], "not_held");
    }
}

#[test]
fn a_late_repeat_of_a_granted_group_says_so_beside_a_refused_one() {
    for matching_grid in [None, Some(Grid::new(2, 2))] {
        let cluster = Cluster { matching_grid, ..Cluster::of_size(4) };
        let mut story = Story { sim: Simulation::start(&cluster, 1), is_manual: false };
        story.sim.await_health();
        story.publish("compat", "insert,1,41\ninsert,2,42\ninsert,3,43");
        let claim = |left: u64| json!({"left": left, "right": 40 + left, "owner": 7, "group": left % 2});
        let list = json!({"claims": ([1, 2, 3, 4].map(claim))}).to_string();
        let granted = |story: &mut Story| {
            let answer = story.write("graphs/compat/matching/claims?producer=p&seq=1", &list);
            [0, 1, 2, 3].map(|place| answer["outcomes"][place]["granted"] == true)
        };
        assert_eq!(granted(&mut story), [true, false, true, false]);
        story.publish("compat", "insert,4,44");
        story.write("graphs/compat/matching/claims/import", "2,42,7\n4,44,7");
        assert_eq!(story.publish("compat", "insert,8,48")["claimed"], 4);
        story.sim.run_for(150 * SECOND);
        assert_eq!(granted(&mut story), [true, false, true, false]);
    }
}

#[test]
fn a_late_repeat_never_says_that_a_refused_group_was_granted() {
    let mut story = Story { sim: Simulation::start(&Cluster::of_size(3), 1), is_manual: false };
    story.sim.await_health();
    story.create_with("insert,1,40,5\ninsert,3,43,5");
    let claim = |left, right, group: Option<u64>| json!({"left": left, "right": right, "owner": 7, "group": group});
    let list = json!({"claims": [claim(1, 40, Some(1)), claim(2, 41, Some(1)), claim(3, 43, None)]}).to_string();
    let ask =
        |story: &mut Story| story.write("graphs/berlin/matching/claims?producer=p&seq=1", &list)["outcomes"].take();
    let first = ask(&mut story);
    assert_eq!(json!([first[0]["reason"], first[1]["reason"]]), json!(["group", "no_edge"]));

    story.publish("berlin", "insert,2,41,5");
    story.write("graphs/berlin/matching/claims/import", "1,40,7\n2,41,7");
    assert_eq!(story.publish("berlin", "insert,8,48,5")["claimed"], 3);
    assert_eq!(ask(&mut story), first);
    story.sim.run_for(150 * SECOND);
    story.publish("berlin", "insert,9,49,5");
    let unknown = json!({"granted": false, "reason": "unknown", "held": true});
    let expected = json!([unknown, unknown, {"granted": true}]);
    assert_eq!(ask(&mut story), expected);
    for (method, path) in [(Method::DELETE, "graphs/berlin"), (Method::POST, "graphs/berlin/undrop?as=old")] {
        story.insist(method, path, "");
        assert_eq!(ask(&mut story), expected, "after {path}");
    }
}

impl Story {
    fn of_three(is_manual: bool) -> Self {
        let cluster = Cluster { manual_batches: is_manual, ..Cluster::of_size(3) };
        let mut story = Self { sim: Simulation::start(&cluster, 1), is_manual };
        story.sim.hold_batch_open();
        story.sim.await_health();
        story.create_with("insert,1,40");
        story
    }

    /// The answer to the first request of the producer `p{left}`, which claims that load for the owner 7.
    fn claim(&mut self, left: u64) -> Value {
        let body = json!({"left": left, "right": 39 + left, "owner": 7}).to_string();
        self.write(&format!("graphs/berlin/matching/claims?producer=p{left}&seq=1"), &body)
    }
}

#[test]
fn a_repeated_claim_is_told_the_truth_however_often_its_graph_has_been_dropped() {
    let mut story = Story::of_three(false);
    assert_eq!(story.claim(1)["granted"], true);
    for _ in 0..10 {
        story.insist(Method::DELETE, "graphs/berlin", "");
        assert_eq!(story.claim(1)["granted"], true);
        story.write("graphs/berlin/undrop", "");
    }
}

#[test]
fn no_namesake_answers_for_a_claim_that_was_in_its_first_manual_batch() {
    let mut story = Story::of_three(true);
    let (path, body) = ("/v1/graphs/berlin/matching/claims?producer=p1&seq=1", r#"{"left":1,"right":40,"owner":7}"#);
    drop(story.sim.machines.send_plain(NodeId(0), Method::POST, path, body.into()));
    while story.read("graphs/berlin/state")["saved_updates"] != 2 {}
    story.insist(Method::DELETE, "graphs/berlin", "");
    story.create_with("insert,2,41");
    story.insist(Method::DELETE, "graphs/berlin", "");
    assert_eq!(story.claim(1)["granted"], true);
}

#[test]
fn a_repeat_for_a_graph_that_is_gone_is_not_granted_by_a_namesake() {
    let mut story = Story::of_three(false);
    assert_eq!(story.claim(1)["granted"], true);
    story.insist(Method::DELETE, "graphs/berlin?purge=true", "");
    story.create_with("insert,1,40");
    assert_eq!(story.write("graphs/berlin/matching/claims", r#"{"left":1,"right":40,"owner":7}"#)["granted"], true);
    assert_eq!(story.claim(1)["reason"], "not_held");
}

#[test]
fn an_answer_from_a_former_graph_names_the_batch_that_it_is_true_of_and_no_reader_goes_back() {
    let mut story = Story::of_three(false);
    let first = story.claim(1);
    let released = story.publish("berlin", "release,1,40,7")["batch"].as_u64();
    let id = story.read("graphs/berlin/state")["id"].clone();
    story.insist(Method::DELETE, "graphs/berlin", "");
    let repeat = story.claim(1);
    assert_eq!(json!([first["granted"], repeat["granted"]]), json!([true, false]));
    assert!(repeat["batch"].as_u64() >= released, "{repeat}");

    story.create_with("insert,5,5");
    story.write(&format!("graphs/berlin/undrop?graph_id={id}&as=old"), "");
    let claimed_again = story.write("graphs/old/matching/claims", r#"{"left":1,"right":40,"owner":7}"#);
    let repeat = story.claim(1);
    assert!(repeat["granted"] == true && repeat["batch"].as_u64() >= claimed_again["batch"].as_u64(), "{repeat}");
    assert!(story.read("graphs/berlin/matching")["batch"].as_u64() >= repeat["batch"].as_u64());
}

#[test]
fn a_close_for_one_graph_publishes_no_update_of_another() {
    let mut story = Story::of_three(true);
    let batch = story.write("graphs/compat/updates", "insert,1,1")["batch"].clone();
    story.write("graphs/berlin/updates", "insert,2,41");
    assert_eq!(story.status(Method::POST, "batches?only_for=berlin"), 429);
    assert_eq!(story.write("batches", "")["batch"], batch);
    story.write("graphs/compat/updates", "insert,2,2");
    assert_eq!(story.write("batches?only_for=berlin", "")["batch"], batch);
    story.sim.run_for(SECOND);
    assert_eq!(story.read("graphs/compat/matching")["edges"], 1);
    assert!(story.write("batches?only_for=berlin,compat", "")["batch"].as_u64() > batch.as_u64());
}

#[test]
fn the_batch_of_a_request_that_only_moves_a_source_is_published() {
    let mut story = Story::of_three(false);
    story.sim.run_for(60 * SECOND);
    for (graph, measure) in [("berlin", "matching"), ("routes", "betweenness")] {
        let path = format!("graphs/{graph}/updates?source=feed&source_version=0&source_position=");
        assert_eq!(story.status(Method::POST, &format!("{path}m%FCller")), 400);
        let batch = story.write(&format!("{path}m%C3%BCller"), "")["batch"].clone();
        assert_eq!(story.status(Method::GET, &format!("graphs/{graph}/{measure}?min_batch={batch}&wait_ms=3000")), 200);
    }
}

#[test]
fn every_change_of_a_graph_is_answered_with_a_bookmark_that_stands_for_it() {
    let (mut story, gateway) = with_a_follower();
    let mut last = None;
    for (method, path, body) in [
        (Method::GET, "/v1/graphs/berlin/matching", ""),
        (Method::PUT, "/v1/graphs/paris", r#"{"measure": "matching"}"#),
        (Method::PUT, "/v1/graphs/berlin/quota?max_bytes=9999999", ""),
        (Method::DELETE, "/v1/graphs/berlin", ""),
        (Method::POST, "/v1/graphs/berlin/undrop?as=old", ""),
        (Method::DELETE, "/v1/graphs/paris?purge=true", ""),
    ] {
        let mut task = story.sim.machines.send_whole(None, gateway, method, path, body.into()).unwrap();
        let reply = story.sim.machines.world.run_until(30 * SECOND, |_| task.poll()).flatten().flatten().unwrap();
        let bookmark = Some(reply.1["roundhouse-bookmark"].clone());
        // A history that lacks the change ends before that bookmark.
        assert!(bookmark > last, "{path}");
        last = bookmark;
    }
}
