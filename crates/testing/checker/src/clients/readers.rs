//! The clients that read.

use std::thread;
use std::time::Duration;

use fastrand::Rng;

use super::{Session, Shape, vertex};
use crate::answers::Content;
use crate::record::{At, Graph, Route};

/// The pause after reading this many pairs, which keeps a reader's share of the record under 1 MB a second.
pub fn pause_for(pairs: usize) -> Duration {
    Duration::from_micros(50 * pairs as u64)
}

/// The cheapest route that shows a graph's digest.
pub fn headline(graph: Graph) -> Route {
    if graph == Graph::Compat { Route::Summary } else { Route::Top(10) }
}

fn any_newest(session: &Session, graph: Graph, rng: &mut Rng) -> At {
    let newest = session.newest(graph);
    match rng.u8(..10) {
        0..5 => At::Plain,
        5 | 6 => At::Min { batch: newest, wait_ms: 0 },
        7 => At::Min { batch: newest + 1, wait_ms: rng.u64(..500) },
        _ => At::Min { batch: 0, wait_ms: 0 },
    }
}

fn any_lookup(shape: Shape, rng: &mut Rng) -> Route {
    let id = vertex(rng.u64(..shape.side));
    if rng.bool() { Route::Left(id) } else { Route::Right(id) }
}

fn any_ranking(rng: &mut Rng) -> Route {
    Route::Top([1, 10, 10, 100, 1000, 10_000][rng.usize(..6)])
}

/// Reads one batch on every route, each on another node, so that the answers can be held against each other.
pub fn tour(session: &Session, shape: Shape, mut rng: Rng) {
    let mut previous = 0;
    while session.rest(Duration::from_millis(rng.u64(50..400))) {
        let read = |route, at, rng: &mut Rng| {
            let (batch, content) = session.read(&session.any_gateway(rng), route, at)?;
            let pairs = match content {
                Content::Pairs(pairs) => pairs.len(),
                Content::Changes(changes) => changes.added.len() + changes.removed.len(),
                _ => 0,
            };
            Some((batch, pause_for(pairs)))
        };
        let mut routes = vec![Route::Summary, Route::Summary, Route::Pairs, Route::Changes(previous)];
        routes.extend((0..4).map(|_| any_lookup(shape, &mut rng)));
        rng.shuffle(&mut routes);
        let first = if rng.bool() { At::Plain } else { At::Min { batch: previous, wait_ms: 100 } };
        let Some((batch, mut pause)) = read(routes[0], first, &mut rng) else {
            // `previous` may have expired during a long outage.
            previous = session.newest(Graph::Compat);
            continue;
        };
        for &route in &routes[1..] {
            pause += read(route, At::Exact(batch), &mut rng).map_or(Duration::ZERO, |(_, pause)| pause);
        }
        previous = batch;
        if session.graphs.contains(&Graph::Routes)
            && let Some((batch, _)) = read(any_ranking(&mut rng), At::Plain, &mut rng)
        {
            read(any_ranking(&mut rng), At::Exact(batch), &mut rng);
        }
        session.rest(pause);
    }
}

/// Small reads in quick succession, one thread for each gateway, so that a paused node does not hold up the others.
pub fn glance(session: &Session, shape: Shape, mut rng: Rng) {
    thread::scope(|scope| {
        for (gateway, mut rng) in session.gateways().into_iter().map(|gateway| (gateway, rng.fork())) {
            let pause_ms_max = 20 * session.gateways().len() as u64;
            scope.spawn(move || {
                while session.rest(Duration::from_millis(rng.u64(..pause_ms_max))) {
                    let graph = session.graphs[rng.usize(..session.graphs.len())];
                    let route = if rng.u8(..4) == 0 { any_lookup(shape, &mut rng) } else { headline(graph) };
                    session.ask(&gateway, route, any_newest(session, route.graph(), &mut rng));
                }
            });
        }
    });
}

/// Asks for batches from up to 100 s ago, for ones that may have been skipped, and for ones yet to come.
pub fn look_back(session: &Session, shape: Shape, mut rng: Rng) {
    while session.rest(Duration::from_millis(rng.u64(..100))) {
        let graph = session.graphs[rng.usize(..session.graphs.len())];
        let old = session
            .seen_ago(graph, Duration::from_millis(rng.u64(..100_000).min(rng.u64(..session.now_us() / 800 + 1))));
        let batch = match rng.u8(..10) {
            0 => old + 1,
            1 => session.newest(graph) + rng.u64(1..1000),
            _ => old,
        };
        let (route, at) = match (graph, rng.u8(..20)) {
            (Graph::Compat, 0) => (Route::Pairs, At::Exact(batch)),
            (Graph::Compat, 1) => (Route::Changes(old), At::Plain),
            (Graph::Compat, 2..6) => (any_lookup(shape, &mut rng), At::Exact(batch)),
            _ => (headline(graph), At::Exact(batch)),
        };
        let answer = session.ask(&session.any_gateway(&mut rng), route, at);
        session.rest(pause_for(answer.map_or(0, |answer| answer.body.lines().count())));
    }
}

pub fn watch_status(session: &Session, _: Shape, mut rng: Rng) {
    while session.rest(Duration::from_millis(rng.u64(..200))) {
        let gateway = session.any_gateway(&mut rng);
        session.is_healthy(&gateway);
        session.has_caught_up(&gateway);
    }
}
