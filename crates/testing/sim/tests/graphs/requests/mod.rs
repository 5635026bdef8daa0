//! A request acts once, on the graph that it was meant for, however long a gateway is paused with it.

mod offers;
mod race;
mod what_if;

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::{Reply, Simulation};
use roundhouse_sim_machine::Task;
use serde_json::{Value, json};

const SECOND: Duration = Duration::from_secs(1);
const MATCHING: &str = r#"{"measure": "matching"}"#;

/// A cluster, and a gateway of it that stays well.
struct Story {
    sim: Simulation,
    live: NodeId,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut sim = Simulation::start(&Cluster::of_size(3), seed);
        let live = sim.await_health().leader.unwrap();
        Self { sim, live }
    }

    fn send(&self, gateway: NodeId, method: Method, path: &str, body: &str) -> Task<Reply> {
        self.sim.machines.send_plain(gateway, method, &format!("/v1/graphs/{path}"), body.into()).unwrap()
    }

    fn answer(&mut self, mut task: Task<Reply>) -> (u16, Value) {
        loop {
            self.sim.step();
            if let Some(reply) = task.poll() {
                let (status, _, body) = reply.flatten().unwrap();
                return (status, serde_json::from_str(&body).unwrap());
            }
        }
    }

    fn ask(&mut self, method: Method, path: &str, body: &str) -> (u16, Value) {
        self.answer(self.send(self.live, method, path, body))
    }

    /// The gateway that faults are done to.
    fn other(&self) -> NodeId {
        NodeId((self.live.0 + 1) % 3)
    }

    fn set_paused(&mut self, is_paused: bool) {
        let other = self.other();
        self.sim.machines.world.set_paused(other, is_paused);
    }

    fn replace_berlin(&mut self, definition: &str) {
        assert_eq!(self.ask(Method::DELETE, "berlin", "").0, 200);
        assert_eq!(self.ask(Method::PUT, "berlin", definition).0, 201);
    }
}

#[test]
fn a_repeat_gets_its_receipt_whatever_has_the_name_by_then() {
    let mut story = Story::new(1);
    assert_eq!(story.ask(Method::PUT, "berlin", r#"{"measure": "matching", "weighted": true}"#).0, 201);
    let write = |story: &mut Story, seq| {
        story.ask(Method::POST, &format!("berlin/updates?producer=p&seq={seq}"), "insert,1,2,950\ndelete_left,7")
    };
    let first = write(&mut story, 1);
    for definition in [MATCHING, r#"{"measure": "betweenness"}"#] {
        story.replace_berlin(definition);
        assert_eq!((first.0, write(&mut story, 1), write(&mut story, 2).0), (200, first.clone(), 400));
    }
}

#[test]
fn a_gateway_that_was_paused_denies_no_source() {
    for (path, field, expected) in [("sources/s", "position", json!("p")), ("sources", "sources", json!(["s"]))] {
        let mut story = Story::new(1);
        assert_eq!(story.ask(Method::PUT, "berlin", MATCHING).0, 201);
        story.set_paused(true);
        story.sim.run_for(SECOND);
        story.replace_berlin(MATCHING);
        assert_eq!(story.ask(Method::POST, "berlin/updates?source=s&source_version=0&source_position=p", "").0, 200);
        let read = story.send(story.other(), Method::GET, &format!("berlin/{path}"), "");
        story.set_paused(false);
        assert_eq!(story.answer(read).1[field], expected);
    }
}

/// Has a plain request wait at a gateway that is paused or cut off, while its client goes on with `meanwhile`.
fn come_late(story: &mut Story, is_cut_off: bool, late: (Method, &str, &str), meanwhile: impl FnOnce(&mut Story)) {
    let (other, nodes) = (story.other(), story.sim.machines.nodes());
    match is_cut_off {
        true => story.sim.machines.world.partition(&[other], &nodes),
        false => story.set_paused(true),
    }
    let late = story.send(other, late.0, late.1, late.2);
    meanwhile(story);
    story.sim.machines.mend();
    story.answer(late);
    story.sim.run_for(2 * SECOND);
}

#[test]
fn a_plain_drop_or_creation_that_has_waited_at_a_gateway_undoes_nothing() {
    for (seed, is_cut_off) in (1..=6).zip([false, true].into_iter().cycle()) {
        let mut story = Story::new(seed);
        assert_eq!(story.ask(Method::PUT, "berlin", MATCHING).0, 201);
        come_late(&mut story, is_cut_off, (Method::DELETE, "berlin", ""), |story| story.replace_berlin(MATCHING));
        assert_eq!(story.ask(Method::GET, "berlin/state", "").0, 200, "seed {seed}");

        come_late(&mut story, is_cut_off, (Method::PUT, "paris", MATCHING), |story| {
            assert_eq!(story.ask(Method::PUT, "paris", MATCHING).0, 201);
            assert_eq!(story.ask(Method::DELETE, "paris", "").0, 200);
        });
        assert_eq!(story.ask(Method::GET, "paris/state", "").0, 404, "seed {seed}");
        // Fresh ones work as ever.
        assert_eq!(story.answer(story.send(story.other(), Method::PUT, "paris", MATCHING)).0, 201);
        assert_eq!(story.answer(story.send(story.other(), Method::DELETE, "berlin", "")).0, 200);
    }
}

#[test]
fn a_plain_write_that_has_waited_until_its_producer_is_forgotten_is_not_applied_again() {
    let (mut story, path) = (Story::new(1), "compat/updates?producer=p&seq=1");
    come_late(&mut story, false, (Method::POST, path, "insert,1,2"), |story| {
        assert_eq!(story.ask(Method::POST, path, "insert,1,2").0, 200);
        story.sim.run_for(73 * 60 * SECOND);
        assert_eq!(story.ask(Method::POST, "compat/updates?producer=p&seq=2", "delete,1,2").0, 409);
    });
    assert_eq!(story.ask(Method::GET, "compat/state", "").1["saved_updates"], 1);
}

#[test]
fn a_repeat_that_finds_the_leader_without_memory_keeps_its_producer_remembered() {
    let mut story = Story::new(1);
    // Packed, they need all the memory that the leader has for requests.
    let lines = "delete,1,1\ndelete,2,2\n".repeat(47_000);
    let first = story.ask(Method::POST, "compat/updates?producer=p&seq=1", &lines);
    story.sim.run_for(69 * 60 * SECOND);
    let (live, nodes) = (story.live, story.sim.machines.nodes());
    nodes.iter().filter(|&&node| node != live).for_each(|&node| story.sim.machines.world.set_slowness(node, 300));
    let _others = [(); 8].map(|()| story.send(live, Method::POST, "compat/updates", "delete,3,3"));
    assert_eq!((first.0, story.ask(Method::POST, "compat/updates?producer=p&seq=1", &lines)), (200, first));
    story.sim.machines.mend();
    story.sim.run_for(4 * 60 * SECOND);
    assert_eq!(story.ask(Method::POST, "compat/updates?producer=p&seq=2", "delete,1,1").0, 200);
}

#[test]
fn a_stream_of_loads_does_not_keep_a_slow_client_from_writing() {
    let (mut story, mut ticket, mut saved_count) = (Story::new(1), 0, 0);
    let send = |story: &Story, ticket: String| {
        let (url, lines) = ("/v1/graphs/compat/updates", "insert,1,2".into());
        story.sim.machines.send_showing(Some(ticket), story.live, Method::POST, url, lines).unwrap()
    };
    for _ in 0..40 {
        // Its request takes as long to arrive as ten loads take to begin.
        for _ in 0..10 {
            send(&story, "renew".into());
            story.sim.run_for(SECOND / 100);
        }
        let mut write = send(&story, ticket.to_string());
        match story.sim.machines.world.run_until(SECOND, |_| write.poll()).flatten().flatten().unwrap() {
            (412, next, _) => ticket = next.unwrap(),
            (status, ..) => saved_count += u32::from(status == 200),
        }
    }
    assert!(saved_count >= 10, "only {saved_count} of its attempts were saved");
}

#[test]
fn a_stream_of_releases_does_not_keep_out_clients_whose_requests_take_seconds() {
    let mut story = Story::new(1);
    let send = |story: &Story, ticket: String, query: &str| {
        let url = format!("/v1/graphs/compat/updates?{query}");
        story.sim.machines.send_showing(Some(ticket), story.live, Method::POST, &url, "insert,1,2".into()).unwrap()
    };
    // For each writer: the tenths of a second that a request takes to arrive, its ticket, and its seq.
    let (mut writers, mut renewals) = ([(7, 0, 1), (11, 0, 1), (30, 0, 1)], Vec::new());
    for tenth in 1..=600 {
        renewals.push(send(&story, "renew".into(), ""));
        story.sim.run_for(SECOND / 10);
        for (tenths, ticket, seq) in writers.iter_mut().filter(|(tenths, ..)| tenth % tenths == 0) {
            let mut write = send(&story, ticket.to_string(), &format!("producer=p{tenths}&seq={seq}"));
            match story.sim.machines.world.run_until(SECOND, |_| write.poll()).flatten().flatten().unwrap() {
                (412, next, _) => *ticket = next.unwrap(),
                (status, ..) => *seq += u32::from(status == 200),
            }
        }
    }
    assert!(writers.iter().all(|&(.., seq)| seq > 3), "too few were saved: {writers:?}");
    story.sim.run_for(10 * SECOND);
    let mut statuses = renewals.iter_mut().map(|renewal| renewal.poll().flatten().flatten().unwrap().0);
    assert!(statuses.all(|status| status == 412), "a renewal has not had its turn");
}
