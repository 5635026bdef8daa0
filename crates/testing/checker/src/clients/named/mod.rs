//! The load on graphs that the checker creates itself.
//!
//! Two are busy, one of them with weights: a writer changes edges and capacities while dispatchers race for a few
//! trucks. A third is quiet, so that its pairs have no reason to change. Tenants create and drop graphs of their own.
//! A graph of rides may join the busy ones. It also meets surges: storms with hubs, outbid pairs and cleared vertices.

mod caller;
mod lockstep;
mod straggler;
mod tenant;
mod wire;
mod workload;

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use super::http::Wire;
use super::session::ANSWER_TIMEOUT;
use super::{Session, Shape, vertex};
use crate::answers::pair;
use crate::numbered::numbered;
use crate::record::{At, Call, Named, Request, View};
use crate::reference::{Claim, Ids, Kind, Line, Pair, Side, Update};
pub use caller::Caller;
pub use lockstep::{Lockstep, saved_calls};
pub use straggler::Straggler;
use workload::{Market, OWNERS};

/// How many there are without the graph of rides.
pub const DISPATCHERS: usize = 12;
const TENANTS: usize = 2;

/// So many fit in a body even with the longest ids.
fn lines_a_write(graph: &Named) -> usize {
    if graph.ids == Ids::Texts { 3_000 } else { 10_000 }
}

/// A graph that lasts, as its clients share it.
struct Shared {
    graph: Named,
    market: Market,
    /// The highest batch on any receipt or outcome.
    saved: AtomicU64,
}

pub fn serve(session: &Session, _: Shape, mut rng: Rng) {
    if session.loads == 0 {
        return;
    }
    thread::scope(|scope| {
        let mut own = rng.fork();
        scope.spawn(move || {
            while session.rest(Duration::from_secs(1)) {
                session.exchange(
                    &session.any_gateway(&mut own),
                    Request::Nodes,
                    &Wire::get("/v1/nodes"),
                    ANSWER_TIMEOUT,
                );
            }
        });
        for tenant in 0..TENANTS {
            let caller = Caller::new(session, &mut rng);
            scope.spawn(move || {
                tenant::come_and_go(
                    caller,
                    tenant,
                    &[Kind::Weighted, Kind::Undirected, Kind::Unweighted, Kind::Directed],
                )
            });
        }
        let graphs = [
            ("bids", Kind::Weighted, DISPATCHERS / 2),
            ("loads", Kind::Unweighted, DISPATCHERS / 2),
            ("quiet", Kind::Weighted, 0),
        ];
        for (name, kind, dispatchers) in
            graphs.into_iter().chain(session.has_rides.then_some(("rides", Kind::Rides, DISPATCHERS / 2)))
        {
            let ids = if kind == Kind::Rides { Ids::Texts } else { session.ids };
            let graph = Named { name: name.to_owned(), generation: 0, kind, ids, switch_cost: session.switch_cost };
            let caller = Caller::new(session, &mut rng);
            let shared = Shared { graph, market: Market { kind, loads: session.loads }, saved: AtomicU64::new(0) };
            scope.spawn(move || shared.run(caller, dispatchers));
        }
        if session.has_freight {
            let caller = Caller::new(session, &mut rng);
            scope.spawn(move || tenant::come_and_go(caller, TENANTS, &[Kind::Freight]));
        }
    });
}

impl Shared {
    fn run(&self, mut caller: Caller, dispatchers: usize) {
        if caller.administer(&self.graph, &Call::Create).is_none_or(|(answer, _)| answer.status > 201) {
            return;
        }
        let opening = self.market.opening(&mut caller.rng);
        self.write(&mut caller, &opening);
        thread::scope(|scope| {
            for owner in (0..dispatchers as u64).map(|dispatcher| vertex(dispatcher % OWNERS)) {
                let dispatcher = Caller::new(caller.session, &mut caller.rng);
                scope.spawn(move || self.dispatch(dispatcher, owner));
            }
            let reader = Caller::new(caller.session, &mut caller.rng);
            scope.spawn(|| self.read(reader));
            let auditor = Caller::new(caller.session, &mut caller.rng.clone());
            scope.spawn(|| self.audit(auditor));
            if self.graph.kind == Kind::Rides {
                let surger = Caller::new(caller.session, &mut caller.rng);
                scope.spawn(|| self.surge(surger));
            }
            if dispatchers == 0 { self.keep_quiet(&mut caller) } else { self.churn(&mut caller) }
        });
        let saved = self.saved.load(Ordering::Relaxed);
        caller.await_published(&self.graph, saved);
        if let Some(batch) = caller.read(&self.graph, View::Summary, At::Plain).and_then(|answer| answer.batch) {
            read_whole(&mut caller, &self.graph, batch);
        }
    }

    fn write(&self, caller: &mut Caller, lines: &[Line]) {
        for lines in lines.chunks(lines_a_write(&self.graph)) {
            self.saved.fetch_max(caller.write(&self.graph, lines.to_vec()).unwrap_or(0), Ordering::Relaxed);
        }
    }

    fn surge(&self, mut caller: Caller) {
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..6000))) {
            let pairs = read_pairs(&mut caller, &self.graph, At::Plain);
            let lines = self.market.surge(&pairs, &mut caller.rng);
            self.write(&mut caller, &lines);
            let at = At::Min { batch: self.saved.load(Ordering::Relaxed), wait_ms: 1000 };
            if let Some(batch) = caller.read(&self.graph, View::Summary, at).and_then(|answer| answer.batch) {
                read_whole(&mut caller, &self.graph, batch);
            }
        }
    }

    fn churn(&self, caller: &mut Caller) {
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..120))) {
            let lines = self.market.lines(&mut caller.rng);
            self.write(caller, &lines);
        }
    }

    /// Books some pairs, and from then on writes only what changes nothing.
    fn keep_quiet(&self, caller: &mut Caller) {
        for _ in 0..10 {
            let claim = self.market.claim(0, &mut caller.rng);
            caller.claim(&self.graph, claim);
        }
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..600))) {
            let stranger = self.market.claim(1, &mut caller.rng);
            self.write(caller, &[Line::Release(stranger), Line::Edges(Update::Delete(stranger.left, 1))]);
        }
    }

    /// Claims pairs, holds a few, and ends them in every way that there is.
    fn dispatch(&self, mut caller: Caller, owner: u64) {
        let mut held: Vec<Claim> = Vec::new();
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..40))) {
            let again = caller.rng.choice(held.iter().copied()).filter(|_| caller.rng.u8(..10) == 0);
            let claim = again.unwrap_or_else(|| self.market.claim(owner, &mut caller.rng));
            let Some(outcome) = caller.claim(&self.graph, claim) else { continue };
            caller.session.claims.fetch_add(1, Ordering::Relaxed);
            self.saved.fetch_max(outcome.batch, Ordering::Relaxed);
            held.extend((outcome.granted && again.is_none()).then_some(claim));
            match caller.rng.u8(..10) {
                0 => caller.repeat(),
                // By then another client may have ended the claim, and the repeat must not bring it back.
                1 if caller.session.rest(Duration::from_millis(400)) => caller.repeat(),
                2 => drop(caller.read(&self.graph, View::Claims, At::Exact(outcome.batch))),
                3 => drop(caller.read(&self.graph, View::Partners(Side::Left, claim.left), At::Plain)),
                _ => {}
            }
            if !held.is_empty() && caller.rng.usize(..5) < held.len() {
                let ended @ Claim { left, right, .. } = held.swap_remove(caller.rng.usize(..held.len()));
                let back = Line::Edges(Update::Insert(left, right, 1));
                let lines = match caller.rng.u8(..8) {
                    0 => vec![Line::Edges(Update::DeleteLeft(left)), back],
                    1 => vec![Line::Edges(Update::Delete(left, right)), back],
                    _ => vec![Line::Release(ended)],
                };
                self.write(&mut caller, &lines);
            }
        }
    }

    /// Reads prices, with the result that they prove and the one before it.
    fn audit(&self, mut caller: Caller) {
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..300 + self.market.loads / 5))) {
            if let Some(batch) = caller.read(&self.graph, View::Prices, At::Plain).and_then(|answer| answer.batch) {
                read_whole(&mut caller, &self.graph, batch);
                read_previous(&mut caller, &self.graph, batch);
            }
        }
    }

    /// A large graph is read whole less often, so that the record stays small.
    fn read(&self, mut caller: Caller) {
        let (graph, mut seen) = (&self.graph, Vec::new());
        while caller.session.rest(Duration::from_millis(caller.rng.u64(..60))) {
            let (rng, saved) = (&mut caller.rng, self.saved.load(Ordering::Relaxed));
            let (Claim { left, right, .. }, limit) = (self.market.claim(0, rng), [1, 3, 100, 10_000][rng.usize(..4)]);
            let (side, id) = if rng.bool() { (Side::Left, left) } else { (Side::Right, right) };
            let newest = seen.last().copied().unwrap_or(saved);
            let at = [At::Plain, At::Min { batch: newest, wait_ms: 0 }, At::Min { batch: saved, wait_ms: 500 }]
                [rng.usize(..3)];
            let (is_whole, earlier) = (rng.u64(..3 + self.market.loads / 1000) == 0, rng.choice(seen.iter().copied()));
            caller.read(graph, View::Edges(side, id, limit), at);
            let Some(batch) = caller.read(graph, View::Summary, at).and_then(|answer| answer.batch) else { continue };
            caller.read(graph, View::Partners(side, id), At::Exact(batch));
            if is_whole {
                read_whole(&mut caller, graph, batch);
                if let Some(earlier) = earlier.filter(|&earlier| earlier <= batch) {
                    caller.read(graph, View::Summary, At::Exact(earlier));
                    caller.read(graph, View::Changes(earlier), At::Exact(batch));
                }
                seen.push(batch);
            }
        }
    }
}

/// Reads all of one result, and looks one of its pairs up from both ends.
fn read_whole(caller: &mut Caller, graph: &Named, batch: u64) {
    let at = At::Exact(batch);
    caller.read(graph, View::Summary, at);
    caller.read(graph, View::Claims, at);
    let pairs = read_pairs(caller, graph, at);
    if let Some((left, right)) = caller.rng.choice(pairs) {
        caller.read(graph, View::Partners(Side::Left, left), at);
        caller.read(graph, View::Partners(Side::Right, right), at);
    }
}

/// Reads the result before that of `batch`, unless the graph has skipped many batches.
fn read_previous(caller: &mut Caller, graph: &Named, batch: u64) {
    const SKIPPED_MAX: u64 = 8;
    let mut earlier = (batch.saturating_sub(1 + SKIPPED_MAX)..batch).rev();
    if let Some(earlier) = earlier.find(|&it| caller.read(graph, View::Summary, At::Exact(it)).is_some()) {
        caller.read(graph, View::Claims, At::Exact(earlier));
        caller.read(graph, View::Pairs, At::Exact(earlier));
    }
}

/// The pairs that can be read. Whatever is wrong with the answer is left to the judge.
fn read_pairs(caller: &mut Caller, graph: &Named, at: At) -> Vec<Pair> {
    let answer = caller.read(graph, View::Pairs, at).unwrap_or_default();
    let answer = numbered(graph, &answer, true).unwrap_or_default();
    answer.body.lines().flat_map(pair).collect()
}
