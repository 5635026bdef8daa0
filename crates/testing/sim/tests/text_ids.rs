//! Graphs with text ids, on every route, while nodes fail and the graphs move. Half of the names collide in FNV-1a.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use axum::http::Method;
use fastrand::Rng;
use roundhouse_model::{NodeId, fnv, mix};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Change, Simulation};
use serde_json::{Value, json};

use crate::cases::side_by_side;

/// They have the same FNV-1a, also with any one ending.
const TWINS: [&str; 2] = ["8yn0iYCKYHlIj4-BwPqk", "GReLUrM4wMqfg9yzV3KQ"];
const NAME_COUNT: u64 = 12;
const WEEK_MS: u64 = 604_800_000;
const PATIENCE: Duration = Duration::from_secs(120);

type Pair = (String, String);

fn name(number: u64) -> String {
    match number % 4 {
        twin @ (0 | 1) => format!("{}{}", TWINS[twin as usize], number / 4),
        2 if number > 4 => format!("{number:08x}-89ab-cdef-0123-456789abcdef"),
        2 => format!(r#" "é", /%+?{number}"#),
        _ => format!("{number:x>128}"),
    }
}

fn field(name: &str) -> String {
    if name.contains([',', '"']) { format!(r#""{}""#, name.replace('"', r#""""#)) } else { name.into() }
}

fn line((left, right): &Pair) -> String {
    format!("{},{}", field(left), field(right))
}

fn encoded(name: &str) -> String {
    name.bytes().map(|byte| format!("%{byte:02X}")).collect()
}

fn term((src, dst): &Pair) -> u64 {
    mix(mix(fnv(src.as_bytes())).wrapping_add(fnv(dst.as_bytes())))
}

fn digest(terms: impl Iterator<Item = u64>) -> String {
    format!("{:016x}", terms.fold(0, u64::wrapping_add))
}

/// A cluster with the graph `g`, and what that should have.
struct Story {
    sim: Simulation,
    rng: Rng,
    has_sides: bool,
    seq: u64,
    edges: BTreeMap<Pair, u64>,
    claims: BTreeMap<Pair, u64>,
    /// The edges that are blocked, or whose load is retired, for the rest of the story.
    barred: BTreeSet<Pair>,
    /// The batches that were checked last, with their pairs.
    past: Vec<(u64, BTreeSet<Pair>)>,
}

impl Story {
    fn new(seed: u64, measure: &str) -> Self {
        let cluster = Cluster { seed: Some(seed), spread_from_bytes: Some(1), ..Cluster::of_size(4) };
        Self::within(&cluster, seed, measure)
    }

    fn within(cluster: &Cluster, seed: u64, measure: &str) -> Self {
        let (sim, rng, (edges, claims, barred, past)) =
            (Simulation::start(cluster, seed), Rng::with_seed(seed), Default::default());
        let mut story = Self { sim, rng, has_sides: measure == "matching", seq: 0, edges, claims, barred, past };
        story.sim.await_health();
        story.ask(Method::PUT, "", json!({ "measure": measure, "weighted": true, "ids": "text" }).to_string());
        story
    }

    /// Asks any gateway until it has an answer, which must be good. It is `None` for a batch that has expired.
    fn try_ask(&mut self, method: Method, path: &str, body: String) -> Option<String> {
        let deadline = self.sim.machines.world.now() + PATIENCE;
        loop {
            let (gateway, url) = (NodeId(self.rng.u32(..3)), format!("/v1/graphs/g{path}"));
            let mut task = self.sim.machines.send_plain(gateway, method.clone(), &url, body.clone());
            let reply = loop {
                self.sim.step();
                if let Some(reply) = task.as_mut().map_or(Some(None), |task| task.poll()) {
                    break reply.flatten();
                }
            };
            match reply {
                Some((200 | 201, _, body)) => return Some(body),
                Some((410, ..)) => return None,
                None | Some((429 | 503, ..)) if self.sim.machines.world.now() < deadline => {}
                other => panic!("{path}: {other:?}"),
            }
            self.sim.run_for(Duration::from_millis(100));
        }
    }

    fn ask(&mut self, method: Method, path: &str, body: String) -> Value {
        serde_json::from_str(&self.try_ask(method, path, body).unwrap()).unwrap()
    }

    fn get(&mut self, path: &str) -> Value {
        self.ask(Method::GET, path, String::new())
    }

    fn post(&mut self, route: &str, body: String) -> Value {
        self.seq += 1;
        self.ask(Method::POST, &format!("/{route}?producer=story&seq={}", self.seq), body)
    }

    fn lines(&mut self, path: &str) -> Option<Vec<String>> {
        let mut lines = Vec::from_iter(self.try_ask(Method::GET, path, String::new())?.lines().map(String::from));
        lines.sort();
        Some(lines)
    }

    fn any_pair(&mut self) -> Pair {
        let mut ends = [(); 2].map(|()| name(self.rng.u64(..NAME_COUNT)));
        if !self.has_sides {
            ends.sort();
        }
        ends.into()
    }

    /// Saves some updates, and returns their batch.
    fn write(&mut self) -> u64 {
        let mut body = String::from("delete,no,edge\n");
        for _ in 0..self.rng.u64(1..20) {
            let ref pair @ (ref src, ref dst) = self.any_pair();
            body += &match (self.rng.u8(..7), self.has_sides) {
                (_, false) if src == dst => continue,
                (0 | 1, false) => {
                    self.edges.retain(|(one, other), _| one != src && other != src);
                    format!("delete_vertex,{}\n", field(src))
                }
                (0, true) => {
                    self.edges.retain(|(left, _), _| left != src);
                    format!("delete_left,{}\n", field(src))
                }
                (1, true) => {
                    self.edges.retain(|(_, right), _| right != dst);
                    format!("delete_right,{}\n", field(dst))
                }
                (2, true) if self.rng.u8(..12) == 0 => {
                    self.barred.extend((0..NAME_COUNT).map(|right| (src.clone(), name(right))));
                    format!("retire_left,{},{WEEK_MS}\n", field(src))
                }
                (2, true) if self.rng.bool() => {
                    self.barred.insert(pair.clone());
                    format!("block,{},{WEEK_MS}\n", line(pair))
                }
                (2, _) => {
                    self.edges.remove(pair);
                    format!("delete,{}\n", line(pair))
                }
                (kind, _) => {
                    self.edges.insert(pair.clone(), 1 + u64::from(kind / 6));
                    format!("insert,{},{}\n", line(pair), self.edges[pair])
                }
            };
            self.edges.retain(|pair, _| !self.barred.contains(pair));
            self.claims.retain(|pair, _| self.edges.contains_key(pair));
        }
        self.post("updates", body)["batch"].as_u64().unwrap()
    }

    /// Claims a pair, which gets the one true answer. Returns its batch.
    fn claim(&mut self) -> u64 {
        let (pair, owner) = (self.any_pair(), self.seq);
        let outcome =
            self.post("matching/claims", json!({ "left": pair.0, "right": pair.1, "owner": owner }).to_string());
        let is_true = match outcome["reason"].as_str() {
            Some("no_edge") => !self.edges.contains_key(&pair),
            Some("left_taken") => self.claims.keys().any(|held| held.0 == pair.0),
            Some("right_full") => self.claims.keys().any(|held| held.1 == pair.1),
            _ => {
                let is_free = self.claims.keys().all(|held| held.0 != pair.0 && held.1 != pair.1);
                self.claims.insert(pair.clone(), owner);
                outcome["granted"] == true && is_free && self.edges.contains_key(&pair)
            }
        };
        assert!(is_true, "{pair:?}: {outcome}");
        outcome["batch"].as_u64().unwrap()
    }

    fn check_edges(&mut self, parameter: &str, vertex: &str) {
        let own = self.edges.iter().filter_map(|((src, dst), &weight)| match parameter {
            "left" | "vertex" if src == vertex => Some((Reverse(weight), dst)),
            "right" | "vertex" if dst == vertex => Some((Reverse(weight), src)),
            _ => None,
        });
        let edge = |&(Reverse(weight), far): &_| match parameter {
            "right" => json!({ "src": far, "dst": vertex, "weight": weight }),
            _ => json!({ "src": vertex, "dst": far, "weight": weight }),
        };
        let own = BTreeSet::from_iter(own);
        let expected = json!([own.len(), Vec::from_iter(own.iter().take(2).map(edge))]);
        let found = self.get(&format!("/edges?{parameter}={}&limit=2", encoded(vertex)));
        assert_eq!(json!([found["degree"], found["edges"]]), expected);
    }

    fn check_matching(&mut self, through: u64) {
        let summary = self.get(&format!("/matching?min_batch={through}&wait_ms=2000"));
        let (batch, mut pairs) = (summary["batch"].as_u64().unwrap(), BTreeSet::new());
        assert_eq!(
            summary["graph_digest"],
            digest(self.edges.iter().map(|(pair, weight)| mix(term(pair).wrapping_add(*weight))))
        );
        for left in (0..NAME_COUNT).map(name) {
            let found = self.get(&format!("/matching/left/{}?batch={batch}", encoded(&left)));
            let pair = found["right"].as_str().map(|right| (left.clone(), right.to_owned()));
            let [weight, owner] = [&self.edges, &self.claims].map(|all| pair.as_ref().and_then(|pair| all.get(pair)));
            assert_eq!(json!([found["left"], found["weight"], found["owner"]]), json!([left, weight, owner]));
            pairs.extend(pair);
        }
        assert_eq!(summary["matching_digest"], digest(pairs.iter().map(term)));
        let sorted = |lines: Vec<String>| Vec::from_iter(BTreeSet::from_iter(lines));
        assert_eq!(
            self.lines(&format!("/matching/pairs?batch={batch}")),
            Some(sorted(pairs.iter().map(line).collect()))
        );
        let claims = sorted(self.claims.iter().map(|(pair, owner)| format!("{},{owner}", line(pair))).collect());
        assert_eq!(self.lines(&format!("/matching/claims?batch={batch}")), Some(claims));
        for (from, old) in self.past.clone() {
            let changes = old.difference(&pairs).map(|it| ('-', it)).chain(pairs.difference(&old).map(|it| ('+', it)));
            let expected = sorted(changes.map(|(sign, pair)| format!("{sign},{}", line(pair))).collect());
            let found = self.lines(&format!("/matching/changes?from={from}&batch={batch}"));
            assert!(found.as_ref().is_none_or(|found| *found == expected), "from {from}: {found:?} {expected:?}");
        }
        let (left, right) = self.any_pair();
        let lefts = Vec::from_iter(pairs.iter().filter(|pair| pair.1 == right).map(|pair| &pair.0));
        assert_eq!(self.get(&format!("/matching/right/{}?batch={batch}", encoded(&right)))["lefts"], json!(lefts));
        self.check_edges("left", &left);
        self.check_edges("right", &right);
        self.past.push((batch, pairs));
        self.past.drain(..self.past.len().saturating_sub(5));
    }

    fn check_betweenness(&mut self, through: u64) {
        let result = self.get(&format!("/betweenness?min_batch={through}&wait_ms=2000"));
        let edge_term = |((a, b), weight): (&Pair, &u64)| {
            let ends =
                if fnv(a.as_bytes()) < fnv(b.as_bytes()) { (a.clone(), b.clone()) } else { (b.clone(), a.clone()) };
            mix(term(&ends).wrapping_add(*weight))
        };
        assert_eq!(result["graph_digest"], digest(self.edges.iter().map(edge_term)));
        let (batch, vertex) = (&result["batch"], self.any_pair().0);
        let edges = self.get(&format!("/betweenness/edges?batch={batch}"));
        for (route, all) in [("betweenness", &result["top"]), ("betweenness/edges", &edges["top"])] {
            let all = all.as_array().unwrap();
            let rank = |it: &Value| {
                (-it["score"].as_f64().unwrap(), ["vertex", "src", "dst"].map(|end| it[end].as_str().map(String::from)))
            };
            assert!(all.is_sorted_by_key(rank), "{all:?}");
            assert_eq!(self.get(&format!("/{route}?k=3&batch={batch}"))["top"], json!(all[..all.len().min(3)]));
        }
        let ends = |edge: &Value| ["src", "dst"].map(|end| edge[end].as_str().unwrap().to_owned()).into();
        assert!(edges["top"].as_array().unwrap().iter().all(|edge| self.edges.contains_key::<Pair>(&ends(edge))));
        let ranked = result["top"].as_array().unwrap().iter().find(|it| it["vertex"] == *vertex);
        let found = self.get(&format!("/betweenness/vertex/{}?batch={batch}", encoded(&vertex)));
        assert_eq!(found["score"], ranked.map_or(json!(0.0), |it| it["score"].clone()));
        self.check_edges("vertex", &vertex);
    }

    /// Each step writes, has a node fail or the cluster grow, and checks every route.
    fn run(mut self, has_jumps: bool) {
        let mut layouts = BTreeSet::new();
        for step in 0..30 {
            if has_jumps && matches!(step % 10, 1 | 4 | 7) {
                let path = format!("batches/skip?past={}", self.write() + 10u64.pow(12) + self.rng.u64(..1 << 32));
                crate::graphs::ask(&mut self.sim, 0, Method::POST, &path, "");
            }
            let (batch, node) = (self.write(), NodeId(self.rng.u32(..4)));
            let world = &mut self.sim.machines.world;
            match step % 10 {
                2 => world.kill(node),
                5 => world.cut_power(node),
                8 if !self.sim.is_operating() => self.sim.begin(Change::AddWorker),
                3 | 6 => self.sim.machines.mend(),
                _ => {}
            }
            if self.has_sides {
                let batch = self.claim().max(batch);
                self.check_matching(batch);
            } else {
                self.check_betweenness(batch);
            }
            let placement = self.sim.machines.layouts.placement().unwrap();
            layouts.extend(placement.measures.iter().filter(|(_, part)| part.graph.name == "g").map(|(&id, _)| id));
            self.sim.run_for(Duration::from_secs(1));
        }
        assert!(layouts.len() > 1, "the graph has never moved");
        assert!(!has_jumps || self.write() > 5 * 10u64.pow(12), "the batches have hardly jumped");
    }
}

#[test]
fn every_answer_has_the_true_names_through_faults_and_moves() {
    let cases = [(1, "matching"), (2, "matching"), (3, "matching"), (4, "betweenness")];
    side_by_side(cases, |(seed, measure)| Story::new(seed, measure).run(false));
}

#[test]
fn every_answer_has_the_true_names_while_batch_numbers_jump() {
    let cases = [(5, "matching"), (6, "matching"), (7, "betweenness")];
    side_by_side(cases, |(seed, measure)| Story::new(seed, measure).run(true));
}

#[test]
fn a_whole_mebibyte_of_short_names_is_saved() {
    side_by_side([("matching", "block", ",1"), ("betweenness", "delete", "")], |(measure, op, rest)| {
        let mut story = Story::new(1, measure);
        for len in [1, 2, 4, 12, 20] {
            let mut name = |first: RangeInclusive<char>| {
                String::from_iter(
                    (0..len).map(|at| if at == 0 { story.rng.char(first.clone()) } else { story.rng.alphanumeric() }),
                )
            };
            let mut line = || format!("{op},{},{}{rest}\n", name('A'..='Z'), name('a'..='z'));
            let body = String::from_iter((0..(1 << 20) / line().len()).map(|_| line()));
            story.post("updates", body);
        }
    });
}

#[test]
fn a_hubs_edges_can_be_read_however_many_the_open_batch_changes() {
    let mut story = Story::within(&Cluster { manual_batches: true, ..Cluster::of_size(3) }, 1, "matching");
    story.sim.hold_batch_open();
    let lines = |op: &str, loads: Range<u32>| String::from_iter(loads.map(|load| format!("{op},{load},hub\n")));
    story.post("updates", lines("insert", 90_000..90_200));
    crate::graphs::ask(&mut story.sim, 0, Method::POST, "batches", "");
    story.sim.run_for(Duration::from_secs(2));
    for first in [0, 20_000, 40_000] {
        story.post("updates", lines("insert", first..first + 20_000) + &lines("delete", 90_000..90_001));
    }
    story.sim.run_for(Duration::from_secs(2));
    let found = story.get("/edges?right=hub&limit=2");
    assert_eq!(
        json!([found["degree"], found["edges"][0]["src"], found["edges"][1]["src"]]),
        json!([200, "90000", "90001"])
    );
}
