//! What all clients of one run share: the gateways, the clock, the record, and the batches seen so far.

use std::fs::File;
use std::io::{self, BufWriter, Write as _};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use fastrand::Rng;
use parking_lot::Mutex;

use super::Clients;
use super::http::{CSV, Link, Wire};
use super::keys::Keys;
use crate::answers::{Closed, Content, Receipt};
use crate::record::{Answer, At, Event, Exchange, Goal, Graph, NodeId, Request, Route, Trespass, Waited, Write};
use crate::reference::Ids;

/// How long a client waits for an answer. Pauses and cuts last longer, so that many outcomes are unknown.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits for a whole matching, which may have a million pairs.
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause between two looks at something that is awaited, and between two attempts to write.
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A node that serves clients.
#[derive(Clone, Debug)]
pub struct Gateway {
    pub node: NodeId,
    pub address: String,
}

pub struct Session {
    /// How long the cluster is given for anything that has to happen once nothing stands in its way.
    pub patience: Duration,
    /// The graphs that are loaded and checked.
    pub graphs: Vec<Graph>,
    /// How long a client waits for a whole matching, or for its changes.
    pub stream_timeout: Duration,
    /// The clients that subscribe while the load is on.
    pub followers: &'static [Clients],
    /// Whether some writes are sent, and some pairs asked for, as Arrow.
    pub speaks_arrow: bool,
    /// How many loads each named graph has, or 0 if there are none.
    pub loads: u64,
    /// Whether a graph of rides is among those.
    pub has_rides: bool,
    /// The `switch_cost` of those that last.
    pub switch_cost: Option<u32>,
    /// Whether graphs of freight come and go too.
    pub has_freight: bool,
    /// What the vertices of the other named graphs are called by.
    pub ids: Ids,
    /// How many claims have been answered.
    pub(super) claims: AtomicU64,
    gateways: Mutex<Vec<Gateway>>,
    pub(super) link: Link,
    epoch: Instant,
    pub(crate) epoch_unix_us: u64,
    /// The record, or the first error in writing it.
    record: Mutex<io::Result<BufWriter<File>>>,
    load_stopped: Mutex<Option<Instant>>,
    /// For each graph, when each batch was first seen, in ascending order.
    seen: [Mutex<Vec<(Instant, u64)>>; 2],
    /// For each graph, the highest batch on a receipt.
    saved: [AtomicU64; 2],
    /// How often all pairs have been asked for.
    streams: AtomicU64,
}

impl Session {
    pub fn new(gateways: Vec<Gateway>, graphs: Vec<Graph>, patience: Duration, record: &Path) -> Result<Self> {
        let file = File::create(record).with_context(|| format!("creating {}", record.display()))?;
        let epoch = Instant::now();
        Ok(Session {
            patience,
            graphs,
            stream_timeout: STREAM_TIMEOUT,
            followers: &[],
            speaks_arrow: false,
            loads: 0,
            has_rides: false,
            switch_cost: None,
            has_freight: false,
            ids: Ids::Numbers,
            claims: AtomicU64::new(0),
            gateways: Mutex::new(gateways),
            link: Link::new(None),
            epoch,
            epoch_unix_us: SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64,
            record: Mutex::new(Ok(BufWriter::new(file))),
            load_stopped: Mutex::new(None),
            seen: [(); 2].map(|()| Mutex::new(vec![(epoch, 0)])),
            saved: Default::default(),
            streams: AtomicU64::new(0),
        })
    }

    /// Has clients speak TLS and show tokens, with the files that `roundhouse keys` left in this folder.
    pub fn use_keys(&mut self, folder: &Path) -> Result<()> {
        self.link = Link::new(Some(Keys::load(folder)?));
        Ok(())
    }

    /// Has clients read this graph in place of `compat`, under whose name the record has it.
    pub fn use_matching(&mut self, name: &'static str) {
        self.link.matching = name;
    }

    /// Completes the record.
    pub fn finish(self) -> Result<()> {
        self.record.into_inner().and_then(|mut file| file.flush()).context("writing the record")
    }

    pub fn now_us(&self) -> u64 {
        self.epoch.elapsed().as_micros() as u64
    }

    /// What the record's clock showed at a time of the wall clock.
    pub fn clock_us_at(&self, unix_us: u64) -> u64 {
        unix_us.saturating_sub(self.epoch_unix_us)
    }

    pub fn note(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("an event is plain data");
        let mut record = self.record.lock();
        if let Ok(Err(error)) = record.as_mut().map(|file| writeln!(file, "{line}")) {
            *record = Err(error);
        }
    }

    /// Records an attempt at something that has to be refused.
    pub fn note_trespass(&self, what: &str, got_in: bool) {
        self.note(&Event::Trespass(Trespass { what: what.to_owned(), at_us: self.now_us(), got_in }));
    }

    pub fn gateways(&self) -> Vec<Gateway> {
        self.gateways.lock().clone()
    }

    pub fn any_gateway(&self, rng: &mut Rng) -> Gateway {
        rng.choice(self.gateways()).expect("a cluster has gateways")
    }

    /// Has clients ask these gateways from now on.
    pub fn set_gateways(&self, gateways: Vec<Gateway>) {
        *self.gateways.lock() = gateways;
    }

    pub fn stop_load(&self) {
        self.load_stopped.lock().get_or_insert_with(Instant::now);
    }

    /// Makes ready for another load, on a cluster that has lost all batches after this one.
    pub fn rewind(&self, batch: u64) {
        *self.load_stopped.lock() = None;
        self.seen.iter().for_each(|seen| seen.lock().retain(|&(_, seen)| seen <= batch));
        self.saved.iter().for_each(|saved| saved.store(0, Ordering::Relaxed));
    }

    /// How long ago the load was told to stop.
    pub fn overtime(&self) -> Option<Duration> {
        self.load_stopped.lock().map(|stopped| stopped.elapsed())
    }

    /// Sleeps, unless the load is stopped first. Says whether the load goes on.
    pub fn rest(&self, duration: Duration) -> bool {
        let until = Instant::now() + duration;
        while self.overtime().is_none() && Instant::now() < until {
            thread::sleep(until.saturating_duration_since(Instant::now()).min(RETRY_PAUSE));
        }
        self.overtime().is_none()
    }

    /// Tries until `attempt` succeeds or the patience is used up, and records which of the two it was.
    pub fn insist(&self, goal: Goal, patience: Duration, mut attempt: impl FnMut() -> bool) -> bool {
        let (began, began_us) = (Instant::now(), self.now_us());
        let met = loop {
            let met = attempt();
            if met || began.elapsed() > patience {
                break met;
            }
            thread::sleep(RETRY_PAUSE);
        };
        self.note(&Event::Waited(Waited { goal, met, began_us, done_us: self.now_us() }));
        met
    }

    /// The newest batch that any client has seen.
    pub fn newest(&self, graph: Graph) -> u64 {
        self.seen_ago(graph, Duration::ZERO)
    }

    /// The newest batch that any client had seen a while ago.
    pub fn seen_ago(&self, graph: Graph, age: Duration) -> u64 {
        let seen = self.seen[graph as usize].lock();
        seen.iter().rev().find(|(when, _)| when.elapsed() >= age).map_or(0, |&(_, batch)| batch)
    }

    /// The highest batch on any client's receipt.
    pub fn saved(&self, graph: Graph) -> u64 {
        self.saved[graph as usize].load(Ordering::Relaxed)
    }

    /// Takes note of a receipt's batch.
    pub fn learn_saved(&self, graph: Graph, batch: u64) {
        self.saved[graph as usize].fetch_max(batch, Ordering::Relaxed);
    }

    /// Makes and records one round trip. `None` means that the connection was refused.
    pub fn exchange(&self, gateway: &Gateway, request: Request, wire: &Wire, timeout: Duration) -> Option<Exchange> {
        let sent_us = self.now_us();
        let outcome = self.link.round_trip(&gateway.address, wire, timeout)?;
        let event =
            Event::Exchange(Exchange { gateway: gateway.node, sent_us, done_us: self.now_us(), request, outcome });
        self.note(&event);
        if let Event::Exchange(exchange) = event { Some(exchange) } else { None }
    }

    /// A GET, or a POST of CSV, that the first gateway gets and the judge is not told of.
    pub fn unrecorded(&self, path: &str, body: Option<String>) -> Option<Answer> {
        let wire = body.map_or_else(|| Wire::get(path), |body| Wire::post(path, CSV, body));
        self.link.round_trip(&self.gateways().first()?.address, &wire, self.patience)?.ok()
    }

    pub fn write(&self, gateway: &Gateway, write: &Write, timeout: Duration) -> Option<Exchange> {
        let exchange = self.exchange(gateway, Request::Write(write.clone()), &Wire::write(write), timeout)?;
        if let Some(Ok(Receipt { batch, .. })) = exchange.success().map(Answer::json) {
            self.learn_saved(write.graph, batch);
        }
        Some(exchange)
    }

    /// A read's answer, whatever its status.
    pub fn ask(&self, gateway: &Gateway, route: Route, at: At) -> Option<Answer> {
        let timeout =
            if matches!(route, Route::Pairs | Route::Changes(_)) { self.stream_timeout } else { ANSWER_TIMEOUT };
        let is_arrows_turn = route == Route::Pairs && self.streams.fetch_add(1, Ordering::Relaxed).is_multiple_of(2);
        let wire = Wire { wants_arrow: self.speaks_arrow && is_arrows_turn, ..Wire::read(route, at) };
        let answer = self.exchange(gateway, Request::Read(route, at), &wire, timeout)?.outcome.ok()?;
        let mut seen = self.seen[route.graph() as usize].lock();
        let is_news = |batch: &u64| answer.status == 200 && seen.last().is_none_or(|(_, newest)| batch > newest);
        if let Some(batch) = answer.batch.filter(is_news) {
            seen.push((Instant::now(), batch));
        }
        Some(answer)
    }

    /// A read's label and content, if it succeeded.
    pub fn read(&self, gateway: &Gateway, route: Route, at: At) -> Option<(u64, Content)> {
        Content::parse(route, &self.ask(gateway, route, at).filter(|answer| answer.status == 200)?).ok()
    }

    pub fn is_healthy(&self, gateway: &Gateway) -> bool {
        self.status(gateway).is_some_and(|it| it.says_healthy())
    }

    pub fn status(&self, gateway: &Gateway) -> Option<Exchange> {
        self.exchange(gateway, Request::Status, &Wire::get("/v1/status"), ANSWER_TIMEOUT)
    }

    pub fn has_caught_up(&self, gateway: &Gateway) -> bool {
        let exchange = self.exchange(gateway, Request::CaughtUp, &Wire::get("/healthz"), ANSWER_TIMEOUT);
        exchange.is_some_and(|exchange| exchange.success().is_some())
    }

    /// Closes a manual batch, and gives its number.
    pub fn close_batch(&self, gateway: &Gateway) -> Option<u64> {
        let exchange =
            self.exchange(gateway, Request::CloseBatch, &Wire::post("/v1/batches", CSV, ""), self.patience)?;
        exchange.success()?.json().ok().map(|Closed { batch }| batch)
    }
}
