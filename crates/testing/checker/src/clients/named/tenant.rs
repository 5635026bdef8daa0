//! A client whose graphs come and go under one name, each time with another definition.

use std::time::Duration;

use super::workload::Market;
use super::{Caller, read_whole};
use crate::answers::Closed;
use crate::record::{At, Call, Named, View};
use crate::reference::{Kind, Line, Side, Update};

pub fn come_and_go(mut caller: Caller, tenant: usize, kinds: &[Kind]) {
    let (mut names, mut last_id) = (0, None);
    for generation in 0.. {
        let kind = kinds[caller.rng.usize(..kinds.len())];
        let graph = Named {
            name: format!("tenant_{tenant}-{names}"),
            generation,
            kind,
            ids: caller.session.ids,
            switch_cost: None,
        };
        // A creation or drop that is still on its way could strike the next graph of that name, and rightly so.
        names += u32::from(live_once(&mut caller, &graph, &mut last_id) != Some(false));
        if !caller.session.rest(Duration::from_millis(caller.rng.u64(..300))) {
            return;
        }
    }
}

/// Says whether a creation or drop may still be on its way. `last_id` is that of the tenant's latest graph.
fn live_once(caller: &mut Caller, graph: &Named, last_id: &mut Option<u64>) -> Option<bool> {
    let (created, creation_in_doubt) = caller.administer(graph, &Call::Create)?;
    let born = created.json::<Closed>().ok()?.batch;
    if let Some(earlier) = std::mem::replace(last_id, caller.id(graph)) {
        caller.drop_again(graph, earlier);
    }
    let other =
        Named { kind: if graph.kind == Kind::Weighted { Kind::Unweighted } else { Kind::Weighted }, ..graph.clone() };
    caller.call(graph, &Call::List);
    caller.read(graph, View::Summary, At::Plain);
    let earlier = born.saturating_sub(caller.rng.u64(..12));
    caller.read(graph, View::Summary, At::Exact(earlier));
    let market = Market { kind: graph.kind, loads: 60 };
    let opening = market.opening(&mut caller.rng);
    let mut saved = caller.write(graph, opening).unwrap_or(born);
    for _ in 0..caller.rng.u8(..8) {
        let (lines, claim) = (market.lines(&mut caller.rng), market.claim(0, &mut caller.rng));
        saved = caller.write(graph, lines).unwrap_or(saved);
        if graph.kind.is_matching() {
            caller.claim(graph, claim).into_iter().for_each(|it| read_whole(caller, graph, it.batch));
        }
        let at = At::Min { batch: saved, wait_ms: 1000 };
        caller.read(graph, View::Summary, at);
        if !graph.kind.is_matching() {
            caller.read(graph, View::Score(claim.right), at);
            caller.read(graph, View::TopEdges(20), at);
        }
        caller.read(graph, View::Edges(Side::Left, claim.left, 100), at);
        caller.read(graph, View::Edges(Side::Right, claim.right, 5), At::Plain);
    }
    let is_refused = caller.probe("another definition", &other, &Call::Create, 409);
    let (_, drop_in_doubt) = caller.administer(graph, &Call::Drop)?;
    let is_in_doubt = creation_in_doubt || drop_in_doubt || !is_refused;
    if !is_in_doubt {
        caller.call(graph, &Call::List);
        caller.probe("a read after the drop", graph, &Call::Read(View::Summary, At::Plain), 404);
        let lines = [Line::Edges(Update::Delete(1, u64::MAX - 1))].into();
        let write = Call::Write { sender: (format!("late-{}", caller.rng.u64(..)), 1), is_json: false, lines };
        caller.probe("a write after the drop", graph, &write, 404);
    }
    Some(is_in_doubt)
}
