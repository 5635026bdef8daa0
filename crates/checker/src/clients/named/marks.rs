//! Clients whose writes cannot be repeated until their outcome is known. So each adds an edge of its own, a *mark*, and
//! a read of all marks tells the judge what became of it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use super::Caller;
use crate::answers::{Position, Receipt};
use crate::record::{At, Call, MARKS, MARKS_MAX, Named};
use crate::reference::Kind;

const RACERS: usize = 3;
/// A drop that meets a fault may take long, and its marks have to fit one read.
const MARKS_A_RACE: usize = 200;

/// Drops a graph and creates another of its name, again and again, while others write to that name.
pub fn race_drops(mut caller: Caller) {
    let ids = AtomicU64::new(0);
    for name in 0.. {
        let mut graph = Named { name: format!("raced-{name}"), generation: 0, kind: Kind::Weighted };
        // A creation or drop that is still on its way could strike the next graph, so after any doubt the name is given up.
        let mut is_sure = surely(&mut caller, &graph, &Call::Create);
        while is_sure && caller.session.rest(Duration::from_millis(caller.rng.u64(..500))) {
            is_sure = race(&mut caller, &mut graph, &ids);
            // An even mark is legal in every kind of graph.
            let last = Call::Mark { id: ids.fetch_add(2, Ordering::Relaxed).next_multiple_of(2), version: None };
            if let Some(receipt) = is_sure.then(|| mark(&mut caller, &graph, &last)).flatten() {
                caller.await_published(&graph, receipt.batch);
                caller.read(&graph, MARKS, At::Plain);
            }
        }
        caller.administer(&graph, &Call::Drop);
        if !caller.session.rest(Duration::from_secs(1)) {
            return;
        }
    }
}

fn race(caller: &mut Caller, graph: &mut Named, ids: &AtomicU64) -> bool {
    let (old, is_over) = (graph.clone(), AtomicBool::new(false));
    let kind = [Kind::Weighted, Kind::Undirected, Kind::Unweighted][caller.rng.usize(..3)];
    *graph = Named { generation: old.generation + 1, kind, ..old.clone() };
    thread::scope(|scope| {
        for _ in 0..RACERS {
            let (mut racer, old, is_over) = (Caller::new(caller.session, &mut caller.rng), &old, &is_over);
            scope.spawn(move || {
                for _ in (0..MARKS_A_RACE).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                    racer.call(old, &Call::Mark { id: ids.fetch_add(1, Ordering::Relaxed), version: None });
                }
            });
        }
        let is_sure = surely(caller, &old, &Call::Drop) && surely(caller, graph, &Call::Create);
        is_over.store(true, Ordering::Relaxed);
        is_sure
    })
}

fn surely(caller: &mut Caller, graph: &Named, call: &Call) -> bool {
    caller.administer(graph, call).is_some_and(|(answer, is_in_doubt)| answer.status <= 201 && !is_in_doubt)
}

fn mark(caller: &mut Caller, graph: &Named, call: &Call) -> Option<Receipt> {
    caller.call(graph, call)?.json().ok()
}

/// Two copies of a program copy the same numbered records from one source. Record n is the mark 2n or 2n + 1, by who
/// copied it, and that is also the position that is saved with it.
pub fn copy_twice(mut caller: Caller) {
    let graph = Named { name: "copied".to_owned(), generation: 0, kind: Kind::Weighted };
    if caller.administer(&graph, &Call::Create).is_none_or(|(answer, _)| answer.status > 201) {
        return;
    }
    let rival = Caller::new(caller.session, &mut caller.rng);
    let saved = thread::scope(|scope| {
        let other = scope.spawn(|| copy(rival, &graph, 1));
        copy(Caller::new(caller.session, &mut caller.rng), &graph, 0).max(other.join().expect("it does not panic"))
    });
    caller.await_published(&graph, saved);
    caller.read(&graph, MARKS, At::Plain);
}

/// Gives the highest batch on its receipts.
fn copy(mut caller: Caller, graph: &Named, own: u64) -> u64 {
    let (mut version, mut record, mut saved) = (0, 0, 0);
    while caller.session.rest(Duration::from_millis(caller.rng.u64(..120))) && record < MARKS_MAX {
        let write = Call::Mark { id: 2 * record + own, version: Some(version) };
        let attempts = Vec::from_iter((0..caller.rng.u8(1..3)).filter_map(|_| mark(&mut caller, graph, &write)));
        if let Some(receipt) = attempts.first() {
            (version, record, saved) = (receipt.position, record + 1, receipt.batch);
        } else if let Some(Ok(stored)) = caller.call(graph, &Call::Source).map(|answer| answer.json::<Position>()) {
            (version, record) = (stored.version, stored.position.parse().map_or(0, |id: u64| id / 2 + 1));
        }
        if caller.rng.u8(..60) == 0 {
            caller.read(graph, MARKS, At::Plain);
        }
    }
    saved
}
