//! Clients that each create a graph, use it and drop it, again and again, and judge every answer as it comes.
//!
//! A tenant is the only writer of its graph, and reads only when its last write is settled. So it knows the graph at
//! every batch. A creation or a drop that got no answer may still be carried out long after, so such a name is not used again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::http::Method;
use fastrand::Rng;
use roundhouse_model::{Op, Update, mix};
use roundhouse_sim_machine::Task;
use serde_json::{Value, json};

use crate::pick::pick;
use crate::{Broken, Promise, Reply, Simulation, When};

const VERTICES: u64 = 30;

/// What a tenant asks.
#[derive(Clone, Debug)]
enum Step {
    Create,
    Write(Vec<Update>),
    Read(When),
    ReadPairs,
    Drop,
    /// A plain read of the graph that has been dropped.
    Miss,
}

pub(crate) struct Tenant {
    number: usize,
    rng: Rng,
    name: String,
    /// Whether a creation or a drop of this name may be on its way.
    is_name_in_doubt: bool,
    life: Life,
    /// The graphs that it has dropped.
    former_lives: Vec<Life>,
    seq: u64,
    step: Step,
    /// Whether an earlier attempt at this step has an unknown outcome.
    is_step_in_doubt: bool,
    flight: Option<(Option<Task<Reply>>, Duration)>,
    rests_until: Duration,
    /// The newest batch that has been shown, and the newest that a receipt has named, which may still be open.
    newest_batch: u64,
    saved_batch: u64,
    /// Once it is winding down: whether it has read its last write.
    is_done: Option<bool>,
}

/// One graph, from its creation to its drop.
#[derive(Default)]
struct Life {
    measure: &'static str,
    created: u64,
    saved: Vec<(u64, Vec<Update>)>,
    /// The first summary that was shown of each batch.
    shown: BTreeMap<u64, Value>,
}

impl Life {
    fn new(rng: &mut Rng) -> Self {
        Self { measure: pick(rng, &["matching", "matching", "matching", "betweenness", "degree"]), ..Self::default() }
    }

    fn is_matching(&self) -> bool {
        self.measure == "matching"
    }

    /// The two sides have different ids, and the left one is the lesser, so one rule serves every measure.
    fn edges_at(&self, batch: u64) -> BTreeSet<(u64, u64)> {
        let mut edges = BTreeSet::new();
        for update in self.saved.iter().filter(|(saved_in, _)| *saved_in <= batch).flat_map(|(_, updates)| updates) {
            match update.op {
                Op::Insert => drop(edges.insert((update.src, update.dst))),
                Op::Delete => drop(edges.remove(&(update.src, update.dst))),
                _ => edges.retain(|&(src, _)| src != update.src),
            }
        }
        edges
    }

    /// Its number of edges and its digest.
    fn figures_at(&self, batch: u64) -> Value {
        let edges = self.edges_at(batch);
        let term = |&(src, dst): &(u64, u64)| mix(mix(src).wrapping_add(dst));
        let terms =
            edges.iter().map(term).map(|term| if self.is_matching() { term } else { mix(term.wrapping_add(1)) });
        json!([edges.len(), format!("{:016x}", terms.fold(0, u64::wrapping_add))])
    }

    fn last_saved(&self) -> u64 {
        self.saved.last().map_or(self.created, |&(batch, _)| batch)
    }
}

macro_rules! require {
    ($promise:ident, $condition:expr, $($evidence:tt)+) => {
        if !$condition {
            return Err((Promise::$promise, format!($($evidence)+)));
        }
    };
}

impl Tenant {
    /// The first begins by dropping `compat`, and takes its name.
    pub(crate) fn new(number: usize, mut rng: Rng) -> Self {
        Self {
            number,
            name: if number == 0 { "compat".into() } else { format!("tenant-{number}") },
            is_name_in_doubt: false,
            life: Life::new(&mut rng),
            former_lives: Vec::new(),
            seq: 1,
            step: if number == 0 { Step::Drop } else { Step::Create },
            is_step_in_doubt: false,
            flight: None,
            rests_until: Duration::ZERO,
            newest_batch: 0,
            saved_batch: 0,
            is_done: None,
            rng,
        }
    }

    /// Has it do no more than to settle what it has begun, and to read its last write. Says whether it has.
    pub(crate) fn wind_down(&mut self) -> bool {
        *self.is_done.get_or_insert(false)
    }

    /// What it is waiting for, in words.
    pub(crate) fn describe(&self) -> String {
        format!("{:?} of {}", self.step, self.name)
    }

    /// Judges the answer that has come, or sends the request that is due.
    pub(crate) fn poll(&mut self, sim: &mut Simulation) -> Result<(), Broken> {
        let now = sim.machines.world.now();
        let Some((task, deadline)) = &mut self.flight else {
            if self.rests_until <= now && self.is_done != Some(true) {
                self.flight = Some((self.send(sim), now + Duration::from_millis(self.rng.u64(400..9_000))));
            }
            return Ok(());
        };
        let reply = match task.as_mut().map_or(Some(None), Task::poll) {
            None if now < *deadline => return Ok(()),
            ended => ended.flatten().flatten(),
        };
        tracing::debug!(ms = now.as_millis(), "{}: {reply:?}", self.describe());
        // Now and then it rests for long enough that its graph goes idle.
        let rest_ms = if self.rng.u8(..60) == 0 && self.is_done.is_none() { 12_000 } else { self.rng.u64(..100) };
        (self.flight, self.rests_until) = (None, now + Duration::from_millis(rest_ms));
        let asked = self.describe();
        let judged = self.hear(&reply, sim.machines.plan.cluster().manual_batches);
        sim.clients.shared.saved_batch = sim.clients.shared.saved_batch.max(self.life.last_saved());
        judged
            .map_err(|(promise, why)| Broken { promise, evidence: format!("{why}: {asked} got {reply:?} at {now:?}") })
    }

    fn send(&mut self, sim: &Simulation) -> Option<Task<Reply>> {
        let (graph, measure) = (format!("/v1/graphs/{}", self.name), self.life.measure);
        let (method, url, body) = match &self.step {
            Step::Create => (Method::PUT, graph, json!({ "measure": measure }).to_string()),
            Step::Drop => (Method::DELETE, graph, String::new()),
            Step::Write(updates) => {
                let url = format!("{graph}/updates?producer=tenant{}&seq={}", self.number, self.seq);
                (Method::POST, url, updates.iter().map(|update| format!("{update}\n")).collect())
            }
            Step::Read(When::Newest) | Step::Miss => (Method::GET, format!("{graph}/{measure}"), String::new()),
            Step::Read(When::AtLeast(batch)) => {
                (Method::GET, format!("{graph}/{measure}?min_batch={batch}&wait_ms=700"), String::new())
            }
            Step::Read(When::Exactly(batch)) => {
                (Method::GET, format!("{graph}/{measure}?batch={batch}"), String::new())
            }
            Step::ReadPairs => (Method::GET, format!("{graph}/matching/pairs"), String::new()),
        };
        sim.machines.send_plain(pick(&mut self.rng, &sim.machines.gateways()), method, &url, body)
    }

    fn hear(&mut self, reply: &Reply, is_manual: bool) -> Result<(), (Promise, String)> {
        let is_change = matches!(self.step, Step::Create | Step::Drop);
        let Some((status, label, body)) = reply.as_ref().filter(|(status, ..)| *status != 503) else {
            self.is_step_in_doubt = true;
            self.is_name_in_doubt |= is_change;
            if matches!(self.step, Step::Read(_) | Step::ReadPairs) {
                self.go_on();
            }
            return Ok(());
        };
        let answer: Value = serde_json::from_str(body).unwrap_or_default();
        let batch = answer["batch"].as_u64().or(*label).unwrap_or_default();
        match (self.step.clone(), status) {
            (Step::Create | Step::Write(_), 429 | 507) => return Ok(()),
            (Step::Create, 200 | 201) => {
                require!(Saved, *status == 201 || self.is_step_in_doubt, "the graph had been dropped");
                require!(
                    Forward,
                    batch + u64::from(is_manual) > self.newest_batch,
                    "batch {} was shown",
                    self.newest_batch
                );
                // A manual batch stays open through a creation.
                let is_later = batch + u64::from(is_manual) >= self.saved_batch;
                require!(Forward, is_later, "a receipt has named batch {}", self.saved_batch);
                self.life.created = batch;
            }
            (Step::Write(updates), 200) => {
                let shown = self.life.shown.keys().max().unwrap_or(&self.life.created);
                require!(Saved, batch > *shown, "batch {shown} had been published");
                self.life.saved.push((batch, updates));
                (self.seq, self.saved_batch) = (self.seq + 1, batch);
            }
            (Step::Read(when), 200) => self.check_summary(when, batch, answer, is_manual)?,
            (Step::ReadPairs, 200) => self.check_pairs(batch, body)?,
            (Step::Read(When::Exactly(_)), 410) => {}
            (Step::Drop, 200) | (Step::Miss, 404) => {}
            (Step::Drop, 404) => require!(Saved, self.is_step_in_doubt, "the graph had been created"),
            _ => return Err((Promise::Saved, "that is no answer to this".into())),
        }
        if !matches!(self.step, Step::Write(_)) {
            self.newest_batch = self.newest_batch.max(batch);
        }
        self.go_on();
        Ok(())
    }

    fn check_summary(
        &mut self,
        when: When,
        batch: u64,
        answer: Value,
        is_manual: bool,
    ) -> Result<(), (Promise, String)> {
        let life = &mut self.life;
        let allowed = match when {
            When::Newest => *life.shown.keys().max().unwrap_or(&life.created)..=u64::MAX,
            When::AtLeast(least) => least..=u64::MAX,
            When::Exactly(exact) => exact..=exact,
        };
        require!(Forward, allowed.contains(&batch), "the label must be in {allowed:?}");
        let (figures, expected) = (json!([answer["edges"], answer["graph_digest"]]), life.figures_at(batch));
        // A manual batch is also the last of the old graph of this name, which a gateway that was cut off may still show.
        let may_be_former = is_manual && batch == life.created && when != When::Newest;
        if may_be_former && self.former_lives.iter().any(|former| former.figures_at(batch) == figures) {
            return Ok(());
        }
        require!(Labelled, figures == expected, "the graph has {expected}");
        let first = life.shown.entry(batch).or_insert_with(|| answer.clone());
        require!(Labelled, *first == answer, "it was first shown as {first}");
        if self.is_done.is_some() {
            self.is_done = Some(batch >= life.last_saved());
        }
        Ok(())
    }

    fn check_pairs(&self, batch: u64, lines: &str) -> Result<(), (Promise, String)> {
        let (edges, mut used) = (self.life.edges_at(batch), BTreeSet::new());
        for line in lines.lines() {
            let (left, right) = serde_json::from_str(&format!("[{line}]")).expect("a line is a pair");
            require!(
                Good,
                edges.contains(&(left, right)) && used.insert(left) && used.insert(right),
                "{line} is no pair"
            );
        }
        Ok(())
    }

    /// Chooses the next step.
    fn go_on(&mut self) {
        let Self { rng, life, .. } = self;
        self.is_step_in_doubt = false;
        self.step = match (&self.step, rng.u8(..40)) {
            (Step::Drop, _) if !self.is_name_in_doubt => Step::Miss,
            (Step::Drop | Step::Miss, _) => {
                if std::mem::take(&mut self.is_name_in_doubt) {
                    self.name = format!("tenant-{}-{}", self.number, rng.u32(..));
                }
                self.former_lives.push(std::mem::replace(life, Life::new(rng)));
                Step::Create
            }
            _ if self.is_done.is_some() && life.saved.is_empty() => Step::Read(When::Newest),
            _ if self.is_done.is_some() => Step::Read(When::AtLeast(life.last_saved())),
            (_, 0) => Step::Drop,
            (_, 1..6) => Step::Read(When::Newest),
            (_, 6..14) => Step::Read(When::AtLeast(life.last_saved())),
            (_, 14..17) => {
                Step::Read(When::Exactly(*rng.choice(Vec::from_iter(life.shown.keys())).unwrap_or(&life.created)))
            }
            (_, 17..20) if life.is_matching() => Step::ReadPairs,
            _ => {
                let on_vertex = if life.is_matching() { Op::DeleteLeft } else { Op::DeleteVertex };
                let count = rng.usize(1..20);
                let update = |_| match (rng.u64(..VERTICES), VERTICES + rng.u64(..VERTICES), rng.u8(..20)) {
                    (src, _, 0) => Update::on_vertex(on_vertex, src),
                    (src, dst, 1..7) => Update::delete(src, dst),
                    (src, dst, _) => Update::insert(src, dst),
                };
                Step::Write((0..count).map(update).collect())
            }
        };
    }
}
