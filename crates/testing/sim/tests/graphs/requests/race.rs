//! Creations, drops, imports and releases under one name, against gateways that pause and attempts that come again at any time.

use std::time::Duration;

use axum::http::Method;
use fastrand::Rng;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use serde_json::Value;

use super::{MATCHING, SECOND};
use crate::cases::side_by_side;

/// A request as it was sent: its ticket, method, path and body.
type Attempt = (u64, Method, String, String);

/// A client that keeps the rules of the project's own, and the faults that it meets.
struct Racer {
    sim: Simulation,
    rng: Rng,
    ticket: u64,
    seq: u64,
    sent: Vec<Attempt>,
}

impl Racer {
    fn send(&mut self, (ticket, method, path, body): Attempt) -> roundhouse_sim_machine::Task<roundhouse_sim::Reply> {
        let (gateway, url) = (self.rng.choice(self.sim.machines.gateways()).unwrap(), format!("/v1/graphs/{path}"));
        self.sim.machines.send_showing(Some(ticket.to_string()), gateway, method, &url, body).unwrap()
    }

    /// Perhaps pauses another node, delivers an old attempt once more, and keeps a second matching busy.
    fn meddle(&mut self) {
        if self.rng.u8(..6) == 0 {
            self.sim.machines.mend();
            let node = self.rng.choice(self.sim.machines.nodes()).unwrap();
            self.sim.machines.world.set_paused(node, self.rng.bool());
        }
        if !self.sent.is_empty() {
            let old = self.sent[self.rng.usize(..self.sent.len())].clone();
            self.send(old);
        }
        self.send((self.ticket, Method::POST, "compat/updates".into(), "insert,1,1".into()));
        self.sim.run_for(Duration::from_millis(self.rng.u64(..150)));
    }

    /// Makes attempts until one has an answer that is final.
    fn call(&mut self, method: Method, path: &str, body: &str) -> (u16, Value) {
        for _ in 0..500 {
            self.meddle();
            let attempt = (self.ticket, method.clone(), path.to_owned(), body.to_owned());
            self.sent.extend((method != Method::GET).then(|| attempt.clone()));
            let mut task = self.send(attempt);
            match self.sim.machines.world.run_until(2 * SECOND, |_| task.poll()).flatten().flatten() {
                Some((412, ticket, _)) => self.ticket = ticket.unwrap(),
                None | Some((429 | 503, ..)) => {}
                Some((status, _, body)) => return (status, serde_json::from_str(&body).unwrap()),
            }
        }
        panic!("{method} {path} has no answer");
    }

    fn write(&mut self, route: &str, lines: &str) -> u64 {
        self.seq += 1;
        let (status, receipt) = self.call(Method::POST, &format!("berlin/{route}?producer=p&seq={}", self.seq), lines);
        assert_eq!(status, 200, "{receipt}");
        receipt["batch"].as_u64().unwrap()
    }

    fn live_once(&mut self) {
        // This is refused for good, and leaves its `seq` to the next write.
        let refused = format!("berlin/updates?producer=p&seq={}", self.seq + 1);
        assert_eq!(self.call(Method::POST, &refused, "insert,9,9").0, 404);
        assert!([200, 201].contains(&self.call(Method::PUT, "berlin", MATCHING).0));
        self.write("updates", "insert,1,1\ninsert,2,2");
        self.write("matching/claims/import", "1,1,7\n2,2,7");
        let imported = self.write("matching/claims/import", "3,3,7");
        let released = self.write("updates", "release,1,1,7\ninsert,3,3");
        let summary = self.call(Method::GET, &format!("berlin/matching?min_batch={released}&wait_ms=1000"), "").1;
        assert!(released == imported || summary["claimed"] == 1, "{summary}");
        let state = self.call(Method::GET, "berlin/state", "").1;
        assert_eq!(state["saved_updates"], 7, "{state}");
        self.call(Method::DELETE, &format!("berlin?graph_id={}", state["id"]), "");
        assert_eq!(self.call(Method::GET, "berlin/state", "").0, 404);
    }
}

#[test]
fn every_request_acts_once_and_in_order_on_the_graph_that_it_was_meant_for() {
    side_by_side(0..8, |seed| {
        let mut sim = Simulation::start(&Cluster { round_delay_ms: seed % 2 * 100, ..Cluster::of_size(3) }, seed);
        sim.await_health();
        let mut racer = Racer { sim, rng: Rng::with_seed(seed), ticket: 0, seq: 0, sent: Vec::new() };
        (0..12).for_each(|_| racer.live_once());
    });
}
