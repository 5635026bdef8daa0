//! The clients that write.

use std::time::Duration;

use fastrand::Rng;

use super::readers::pause_for;
use super::session::ANSWER_TIMEOUT;
use super::{Producer, Session, Shape};
use crate::answers::Content;
use crate::judge::UNDECIDED_MAX;
use crate::record::{At, Graph, Route, Spelling, Write};
use crate::reference::Update;

/// The top 16 bits of the anonymous client's ids. Other clients leave such edges alone.
const ANONYMOUS_PREFIX: u64 = 0xa707;

/// Whether an id is one of the anonymous client's.
pub fn is_anonymous(id: u64) -> bool {
    id >> 48 == ANONYMOUS_PREFIX
}

/// Inserts and deletes on both graphs, under one sequence of numbers.
pub fn churn(session: &Session, shape: Shape, mut rng: Rng) {
    let mut producer = Producer::new(session, &mut rng);
    while session.rest(Duration::from_millis(rng.u64(..30))) {
        let graph = if rng.u8(..6) == 0 { session.graphs[session.graphs.len() - 1] } else { Graph::Compat };
        producer.send(graph, shape.updates(graph, &mut rng));
    }
    producer.finish();
}

/// The adaptive adversary: reads the matching and deletes its pairs, now a few and now thousands.
pub fn book_pairs(session: &Session, _: Shape, mut rng: Rng) {
    let mut producer = Producer::new(session, &mut rng);
    while session.rest(Duration::from_millis(rng.u64(200..1500))) {
        let gateway = session.any_gateway(&mut rng);
        let Some((_, Content::Pairs(mut pairs))) = session.read(&gateway, Route::Pairs, At::Plain) else { continue };
        let pause = pause_for(pairs.len());
        pairs.retain(|&(left, _)| !is_anonymous(left));
        let count = if rng.u8(..4) == 0 { 5000 } else { rng.usize(1..200) };
        let booked = rng.choose_multiple(pairs, count).into_iter().map(|(left, right)| Update::Delete(left, right));
        if booked.len() > 0 {
            producer.send(Graph::Compat, booked.collect());
        }
        session.rest(pause);
    }
    producer.finish();
}

/// Writes with no `producer`. Each adds fresh edges and deletes those of the one before, so that a late second copy
/// would show. After a doubt all those edges are left alone for good, which lets the judge tell if the write landed.
pub fn anonymous(session: &Session, _: Shape, mut rng: Rng) {
    let mut undo = Vec::new();
    let mut doubts = 0;
    while doubts < UNDECIDED_MAX && session.rest(Duration::from_millis(rng.u64(..60))) {
        let ids = Vec::from_iter((0..rng.usize(1..20)).map(|_| ANONYMOUS_PREFIX << 48 | rng.u64(..1 << 48)));
        let updates = ids.iter().map(|&id| Update::Insert(id, id, 1)).chain(undo.iter().copied()).collect();
        let write = Write { graph: Graph::Compat, sender: None, spelling: Spelling::Csv, updates };
        let Some(exchange) = session.write(&session.any_gateway(&mut rng), &write, ANSWER_TIMEOUT) else { continue };
        if exchange.success().is_some() {
            undo = ids.iter().map(|&id| Update::Delete(id, id)).collect();
        } else if exchange.is_in_doubt() {
            undo.clear();
            doubts += 1;
            // Otherwise the first outage would use up all the doubts.
            session.rest(Duration::from_secs(2));
        }
    }
}
