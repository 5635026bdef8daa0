//! More updates at once than a batch takes, or than the cells can do.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use axum::http::Method;
use roundhouse_cluster_state::DIAGONAL_UPDATES_MAX;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Reply, Simulation};
use roundhouse_sim_machine::Task;
use serde_json::Value;

use crate::cases::side_by_side;
use crate::graphs::ask;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn requests_that_overfill_a_batch_together_wait_for_the_next_and_get_no_429() {
    let mut sim = Simulation::start(&Cluster { memory_bytes: 4 << 30, ..Cluster::of_size(3) }, 1);
    sim.await_health();
    // Every diagonal is handed each of these, and four such requests fill a batch.
    let body = "delete_left,1\n".repeat(DIAGONAL_UPDATES_MAX as usize / 4);
    let send = |_| sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/compat/updates", body.clone());
    let (mut waiting, mut batches) = (Vec::from_iter((0..10).map(send).map(Option::unwrap)), BTreeSet::new());
    while let Some(task) = waiting.last_mut() {
        sim.step();
        if let Some(reply) = task.poll() {
            let (status, _, receipt) = reply.flatten().unwrap();
            assert_eq!(status, 200, "{receipt}");
            batches.insert(serde_json::from_str::<Value>(&receipt).unwrap()["batch"].as_u64().unwrap());
            waiting.pop();
        }
    }
    assert!(batches.len() >= 3, "{batches:?}");
}

#[test]
fn a_load_that_outruns_the_count_for_a_split_waits_for_it_and_gets_no_429() {
    let (cores, spread_from_bytes) = (NonZero::new(16), Some(1 << 10));
    let mut sim =
        Simulation::start(&Cluster { memory_bytes: 4 << 30, cores, spread_from_bytes, ..Cluster::of_size(3) }, 1);
    sim.await_health();
    let body =
        |left| String::from_iter((0..20_000).map(|at| format!("insert,{},{}\n", 100 * left + at / 200, at % 200)));
    let (mut unsent, mut waiting) = (0..100_u32, Vec::new());
    let is_split = |sim: &Simulation| {
        sim.machines.layouts.placement().unwrap().measures.values().any(|part| part.replica_nodes.len() > 3)
    };
    while !unsent.is_empty() || !waiting.is_empty() {
        // With most seeds, a hundred requests are saved before the leader first looks at the graph.
        if unsent.len() < 9 && unsent.end < 400 && !is_split(&sim) {
            unsent.end += 20;
        }
        for number in unsent.by_ref().take(9 - waiting.len()) {
            let path = "/v1/graphs/compat/updates";
            waiting.push(sim.machines.send_plain(NodeId(number % 3), Method::POST, path, body(number)).unwrap());
        }
        sim.step();
        waiting.retain_mut(|task| {
            let Some(reply) = task.poll() else { return true };
            let (status, _, answer) = reply.flatten().unwrap();
            assert_eq!(status, 200, "{answer}");
            false
        });
    }
    assert!(is_split(&sim));
}

/// Clients that each send one request after another.
struct Senders<'a> {
    path: &'a str,
    body: String,
    sent: Vec<Option<(Duration, Task<Reply>)>>,
    /// The status of each answer, and how long it took.
    answers: Vec<(u16, Duration)>,
}

impl<'a> Senders<'a> {
    fn new(count: usize, path: &'a str, body: String) -> Self {
        Self { path, body, sent: Vec::from_iter((0..count).map(|_| None)), answers: Vec::new() }
    }

    fn look(&mut self, sim: &Simulation) {
        let now = sim.machines.world.now();
        for (gateway, slot) in (0..3).cycle().zip(&mut self.sent) {
            let send = || sim.machines.send_plain(NodeId(gateway), Method::POST, self.path, self.body.clone());
            let (sent_at, task) = slot.get_or_insert_with(|| (now, send().unwrap()));
            if let Some(reply) = task.poll() {
                self.answers.push((reply.flatten().unwrap().0, now - *sent_at));
                *slot = None;
            }
        }
    }

    fn longest_wait(&self) -> Duration {
        assert!(self.answers.len() >= 10 && self.answers.iter().all(|it| it.0 == 200), "{:?}", self.answers);
        self.answers.iter().map(|it| it.1).max().unwrap()
    }
}

#[test]
fn claims_and_small_writes_go_before_a_load_that_outruns_the_cells_and_results_stay_fresh() {
    side_by_side([(64 << 20, 2), (1 << 30, 2), (1 << 30, 24)], |(memory_bytes, loader_count)| {
        let mut sim = Simulation::start(&Cluster { memory_bytes, ..Cluster::of_size(3) }, 1);
        sim.await_health();
        assert_eq!(ask(&mut sim, 0, Method::PUT, "graphs/g", r#"{"measure": "matching"}"#).0, 201);
        assert_eq!(ask(&mut sim, 0, Method::POST, "graphs/g/updates", "insert,0,0").0, 200);
        (0..3).for_each(|node| sim.machines.world.set_slowness(NodeId(node), 4));
        let deletes = String::from_iter((1..=5_000).map(|id| format!("delete,{},{}\n", mix(id), mix(!id))));
        let mut load = Senders::new(loader_count, "/v1/graphs/g/updates", deletes);
        let mut small = Senders::new(1, "/v1/graphs/g/updates", "insert,1,1".into());
        let mut claims = Senders::new(1, "/v1/graphs/g/matching/claims", r#"{"left":0,"right":0,"owner":1}"#.into());
        let (began, mut freshness_ms) = (sim.machines.world.now(), 0);
        while sim.machines.world.now() < began + 20 * SECOND {
            load.look(&sim);
            small.look(&sim);
            claims.look(&sim);
            if sim.machines.world.now().subsec_millis().is_multiple_of(250) {
                let status = ask(&mut sim, 0, Method::GET, "status", "").1;
                freshness_ms = freshness_ms.max(status["freshness_ms"]["g"].as_u64().unwrap());
            }
            sim.step();
        }
        let waits = [claims.longest_wait(), small.longest_wait()];
        assert!(waits[0] < 2 * SECOND && waits[1] < SECOND / 3 && freshness_ms < 2_000, "{waits:?}, {freshness_ms} ms");
        // A simulated node has no CPU time, so a busy one seems starved. Its cell moves once, which holds up two claims.
        assert!(claims.answers.iter().filter(|it| it.1 >= SECOND).count() <= 2, "{:?}", claims.answers);
    });
}

/// How many requests `count` writers get saved in ten seconds, once they have waited for four, and how many are refused.
///
/// There is room for only one or two at a time. A writer that is refused sleeps a second, as it is told to.
fn saved_by_writers_that_wait_for_room(count: u64) -> (usize, usize) {
    let mut sim = Simulation::start(&Cluster { quota_bytes_max: Some(2 << 20), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    let (began, mut saved_count, mut refused_count) = (sim.machines.world.now(), 0, 0);
    let mut writers = Vec::from_iter((0..count).map(|_| (began, None::<Task<Reply>>)));
    while sim.machines.world.now() < began + 14 * SECOND {
        let now = sim.machines.world.now();
        for (number, (due, sent)) in writers.iter_mut().enumerate().filter(|(_, (due, _))| *due <= now) {
            let (gateway, body) = (NodeId(number as u32 % 3), || "insert,1,1\n".repeat(1_000 + number));
            let send = || sim.machines.send_plain(gateway, Method::POST, "/v1/graphs/compat/updates", body()).unwrap();
            let Some(reply) = sent.get_or_insert_with(send).poll() else { continue };
            *sent = None;
            match reply.flatten().unwrap() {
                (200, ..) => saved_count += usize::from(now >= began + 4 * SECOND),
                (429, ..) => (*due, refused_count) = (now + SECOND, refused_count + 1),
                (status, _, body) => panic!("{status}: {body}"),
            }
        }
        sim.step();
    }
    (saved_count, refused_count)
}

#[test]
fn a_crowd_that_waits_for_room_gets_as_much_saved_as_one_writer() {
    let [(alone, _), (together, refused_count)] = [1, 100].map(saved_by_writers_that_wait_for_room);
    assert!(refused_count > 100 && 10 * together >= 9 * alone, "{together} for {alone}, and {refused_count} refused");
}
