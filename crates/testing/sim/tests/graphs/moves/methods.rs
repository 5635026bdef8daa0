//! A matching is solved exactly while one cell can hold it and keep up, and otherwise on a grid.

use axum::http::Method as Verb;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_rounds::Method;

use super::{Story, clique};
use crate::cases::side_by_side;
use crate::graphs::SECOND;

fn story(node_count: u32, memory_bytes: u64) -> Story {
    Story::new(&Cluster { memory_bytes, ..Cluster::of_size(node_count) }, 1, "matching")
}

impl Story {
    fn method(&self) -> Method {
        self.layout().1.graph.layout.method
    }

    fn await_method(&mut self, method: Method) {
        self.await_that("it has that method", |story| story.method() == method && story.migration().is_none());
        self.publish();
    }

    /// Gives so many lone edges this weight.
    fn set_lone_edges(&mut self, ids: std::ops::Range<u64>, weight: u32) {
        Vec::from_iter(ids.map(|id| ((id, id), weight))).chunks(2000).for_each(|request| assert!(self.write(request)));
        self.publish();
    }

    fn summary(&mut self) -> serde_json::Value {
        self.insist(Verb::GET, "graphs/g/matching", "").1
    }
}

#[test]
fn a_graph_outgrows_the_exact_method_and_returns_to_it_with_its_claims() {
    side_by_side([1, 3, 9], |node_count| {
        let mut story = story(node_count, 64 * MIB);
        story.set_lone_edges(0..1000, 5);
        let claim = r#"{"left": 7, "right": 7, "owner": 1}"#;
        assert_eq!(story.insist(Verb::POST, "graphs/g/matching/claims", claim).1["granted"], true);
        assert_eq!(story.method(), Method::Exact);
        story.set_lone_edges(1000..90_000, 5);
        story.await_method(Method::Distributed);
        story.set_lone_edges(1000..90_000, 0);
        story.await_method(Method::Exact);
        story.sim.run_for(SECOND);
        assert_eq!(story.summary()["exact"], true);
        story.set_lone_edges(1000..1001, 5);
        let summary = story.summary();
        assert_eq!([&summary["size"], &summary["claimed"]], [1001, 1], "on {node_count} nodes");
    });
}

#[test]
fn a_list_of_claims_is_repeated_truly_on_a_layout_that_takes_none_so_long() {
    let mut story = story(3, 64 * MIB);
    story.set_lone_edges(0..200_000, 5);
    story.await_that("it has spread", |story| story.layout().1.graph.layout.setup.grid.cell_count() > 1);
    story.await_method(Method::Distributed);
    let claims = Vec::from_iter((0..1_100).map(|id| serde_json::json!({"left": id, "right": id, "owner": 7})));
    let list = serde_json::json!({ "claims": claims }).to_string();
    let send = |story: &mut Story, seq| {
        story.insist(Verb::POST, &format!("graphs/g/matching/claims?producer=p&seq={seq}"), &list)
    };
    let (status, first) = send(&mut story, 1);
    assert_eq!(status, 200, "{first}");
    assert!(first["outcomes"].as_array().unwrap().iter().all(|it| it["granted"] == true));
    story.set_lone_edges(1_100..200_000, 0);
    story.await_method(Method::Exact);
    assert_eq!(send(&mut story, 2).0, 413);
    assert!(send(&mut story, 1).1["outcomes"] == first["outcomes"]);
}

#[test]
fn a_city_stays_exact_although_there_are_nodes_and_cores_to_spread_to() {
    side_by_side([(64 * MIB, 100_000), (1024 * MIB, 600_000)], |(memory_bytes, count)| {
        let cluster = Cluster { memory_bytes, cores: 4.try_into().ok(), ..Cluster::of_size(3) };
        let mut story = Story::new(&cluster, 1, "matching");
        let first = story.layout().0;
        (0..3).for_each(|node| story.sim.machines.world.set_slowness(NodeId(node), 20));
        Vec::from_iter(clique().take(count)).chunks(10_000).for_each(|request| assert!(story.write(request)));
        story.publish();
        story.sim.run_for(20 * SECOND);
        assert_eq!((story.layout().0, story.method()), (first, Method::Exact));
        let summary = story.summary();
        assert_eq!(summary["weight"], summary["upper_bound"]);
    });
}

#[test]
fn a_graph_whose_cell_is_slow_for_long_leaves_the_exact_method_until_it_has_fewer_updates() {
    let mut story = story(3, 256 * MIB);
    let stream = |story: &mut Story, seconds: u32| {
        for step in 0..5 * seconds {
            assert!(story.write(&Vec::from_iter((0..200).map(|id| ((id, id), 1 + step)))));
            story.sim.run_for(SECOND / 5);
        }
    };
    (0..3).for_each(|node| story.sim.machines.world.set_slowness(NodeId(node), 150));
    stream(&mut story, 40);
    (0..3).for_each(|node| story.sim.machines.world.set_slowness(NodeId(node), 0));
    story.await_method(Method::Distributed);
    let layout = story.layout().0;
    stream(&mut story, 30);
    assert_eq!(story.layout().0, layout, "it has returned under the same updates");
    story.await_method(Method::Exact);
}

#[test]
fn exact_graphs_give_up_their_method_before_another_is_full() {
    let count = |spread_from_bytes| {
        let cluster = Cluster { spread_from_bytes, ..Cluster::of_size(1) };
        let mut story = Story::new(&cluster, 1, "matching");
        story.set_lone_edges(0..20_000, 5);
        assert_eq!(story.insist(Verb::PUT, "graphs/other", r#"{"measure": "matching"}"#).0, 201);
        let body =
            |step: u64| String::from_iter((2000 * step..2000 * (step + 1)).map(|id| format!("insert,{id},{id}\n")));
        (0..).take_while(|&step| story.insist(Verb::POST, "graphs/other/updates", &body(step)).0 == 200).count()
    };
    let (beside_exact, beside_distributed) = (count(None), count(Some(8 * MIB)));
    assert!(beside_exact + 1 >= beside_distributed, "{beside_exact} requests of {beside_distributed}");
}

#[test]
fn p6_manual_batches_outgrow_the_exact_method_alike_however_they_are_cut_into_requests() {
    let results = |request_len: usize| {
        let cluster = Cluster { manual_batches: true, ..Cluster::of_size(3) };
        let mut story = Story::new(&cluster, request_len as u64, "matching");
        let results = Vec::from_iter((0..10).map(|batch| {
            let edge = |at: u64| ((mix(at) % 40_000, mix(!at) % 40_000), 1 + (mix(at + 7) % 1000) as u32);
            let edges = Vec::from_iter((10_000 * batch..10_000 * (batch + 1)).map(edge));
            edges.chunks(request_len).for_each(|request| assert!(story.write(request)));
            story.publish();
            (story.method(), story.summary()["matching_digest"].take())
        }));
        assert_eq!([results[0].0, results[9].0], [Method::Exact, Method::Distributed]);
        results
    };
    let first = results(10_000);
    [250, 1000, 3333].into_iter().for_each(|request_len| assert_eq!(results(request_len), first, "{request_len}"));
}

#[test]
fn a_graph_leaves_the_exact_method_at_once_although_a_node_has_just_died() {
    let mut story = story(3, 64 * MIB);
    story.set_lone_edges(0..10, 5);
    let replica_nodes = story.layout().1.replica_nodes.concat();
    story.sim.machines.world.kill((1..3).map(NodeId).find(|node| !replica_nodes.contains(node)).unwrap());
    let began = story.sim.machines.world.now();
    story.set_lone_edges(10..100_000, 5);
    assert!(story.method() == Method::Distributed && story.sim.machines.world.now() < began + 15 * SECOND);
}

#[test]
fn a_quota_holds_as_many_edges_as_without_the_exact_method() {
    let count = |spread_from_bytes| {
        let mut story = Story::new(&Cluster { spread_from_bytes, ..Cluster::of_size(3) }, 1, "matching");
        assert_eq!(story.insist(Verb::PUT, "graphs/g/quota?max_bytes=8000000", "").0, 200);
        let request = |step: u64| Vec::from_iter((1000 * step..1000 * (step + 1)).map(|id| ((id, id), 5)));
        (0..).take_while(|&step| story.write(&request(step))).count()
    };
    let (from_exact, from_distributed) = (count(None), count(Some(8 * MIB)));
    assert!(from_exact + 1 >= from_distributed, "{from_exact} requests of {from_distributed}");
}

#[test]
fn a_graph_returns_to_the_exact_method_only_if_that_leaves_most_of_its_quota() {
    let mut story = story(3, 64 * MIB);
    story.set_lone_edges(0..90_000, 5);
    story.await_method(Method::Distributed);
    assert_eq!(story.insist(Verb::PUT, "graphs/g/quota?max_bytes=8000000", "").0, 200);
    story.set_lone_edges(6000..90_000, 0);
    story.sim.run_for(30 * SECOND);
    assert_eq!(story.method(), Method::Distributed);
    story.set_lone_edges(1000..6000, 0);
    story.await_method(Method::Exact);
}

#[test]
fn a_full_graph_leaves_the_exact_method_without_waiting_for_a_dead_node() {
    side_by_side([1, 2], |node| {
        let mut story = story(3, 64 * MIB);
        story.set_lone_edges(0..1000, 5);
        story.sim.machines.world.kill(NodeId(node));
        let killed = story.sim.machines.world.now();
        story.set_lone_edges(1000..90_000, 5);
        let taken = story.sim.machines.world.now() - killed;
        assert!(taken < 30 * SECOND, "it took {taken:?} without node {node}");
    });
}

#[test]
fn a_cluster_holds_about_as_many_middling_graphs_as_without_the_exact_method() {
    side_by_side([1, 3], |node_count| {
        let count = |spread_from_bytes| {
            let mut story = Story::new(&Cluster { spread_from_bytes, ..Cluster::of_size(node_count) }, 1, "matching");
            let is_taken = |&step: &u64| {
                let (graph, first) = (format!("graphs/g{}", step / 10), 2000 * (step % 10));
                let body = String::from_iter((first..first + 2000).map(|id| format!("insert,{id},{id}\n")));
                story.insist(Verb::PUT, &graph, r#"{"measure": "matching"}"#).0 != 507
                    && story.insist(Verb::POST, &format!("{graph}/updates"), &body).0 == 200
            };
            (0..).take_while(is_taken).count()
        };
        let (from_exact, from_distributed) = (count(None), count(Some(8 * MIB)));
        assert!(10 * from_exact >= 9 * from_distributed, "{from_exact} of {from_distributed} on {node_count} nodes");
    });
}

#[test]
fn p6_a_matching_under_manual_batches_spreads_alike_however_long_its_client_pauses() {
    let results = |pause| {
        let cluster = Cluster { manual_batches: true, quota_bytes_max: Some(8 * MIB), ..Cluster::of_size(5) };
        let mut story = Story::new(&cluster, 1, "matching");
        // Only the first few graphs start on the widest grid.
        for name in ["a", "b", "c", "d"] {
            story.insist(Verb::PUT, &format!("graphs/{name}"), r#"{"measure": "matching"}"#);
        }
        story.insist(Verb::DELETE, "graphs/g", "");
        story.insist(Verb::PUT, "graphs/g", r#"{"measure": "matching", "weighted": true}"#);
        Vec::from_iter((0..16).map(|batch| {
            let edge = |at: u64| ((mix(at) % 15_000, mix(!at) % 15_000), 1 + (mix(at + 7) % 1000) as u32);
            assert!(story.write(&Vec::from_iter((10_000 * batch..10_000 * (batch + 1)).map(edge))));
            story.publish();
            let cell_count = story.layout().1.replica_nodes.len();
            story.sim.run_for(pause);
            (cell_count, story.summary()["matching_digest"].take())
        }))
    };
    let paused = results(3 * SECOND);
    assert!(paused[0].0 < paused[14].0, "it never spreads");
    assert_eq!(paused, results(std::time::Duration::ZERO), "the time has decided a result");
}
