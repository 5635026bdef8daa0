//! Any arc may be dropped at a cap, and in one direction only. The order must still give every vertex its own stretch.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use roundhouse_model::{Coin, Grid, Update};
use roundhouse_rounds::Setup;

use super::Level;
use crate::layout::Layout;
use crate::link::{Link, Mailbox};
use crate::order::HOPS;
use crate::room::Room;
use crate::share::Share;

/// A random network, with hubs that have edges into it and dead-end tours of any length.
fn routes(coin: Coin) -> Vec<Update> {
    let (depots, hubs) = (20 + coin.below(0, 600), coin.below(1, 12));
    let depot = |at: u64| coin.with(0).below(at, depots);
    let mut edges: Vec<_> = (0..depots * coin.below(2, 5)).map(|at| (depot(2 * at), depot(2 * at + 1))).collect();
    for hub in (1..=hubs).map(|hub| hub << 20) {
        edges.extend((0..10 + coin.below(hub, 30)).map(|at| (hub, depot(hub + at))));
        edges.extend((hub..hub + coin.below(hub + 1, 200)).map(|stop| (stop, stop + 1)));
    }
    edges.into_iter().filter(|(a, b)| a != b).map(|(a, b)| Update::insert(a, b)).collect()
}

/// One cell's part of ordering, with more arcs dropped than any cap would. Returns the start and load of its vertices.
async fn stretches(mut link: Link, layout: Layout, routes: &[Update], coin: Coin) -> Vec<(u32, u32)> {
    let Share { mut store, mut directory, .. } = Share::new(layout);
    routes.iter().filter(|it| layout.store_of(it.src, it.dst) == layout.me).for_each(|&it| store.apply(it));
    let edges = store.close().edges;
    link.set_window(1 << (10 + coin.below(3, 8)));
    directory.count_degrees(&mut link, &store, None).await;
    store.settle();
    let mut level = Level::first(&mut link, layout, &store, &directory, edges as usize >> coin.below(4, 4)).await;
    let (loads, mut below) = (level.nodes.loads.clone(), Vec::new());
    for (depth, hops) in (1..).zip(HOPS).take(coin.below(5, 9) as usize) {
        let coin = coin.with(depth);
        let (percent, mut at) = (coin.below(0, 4) * 15, (1 + layout.me as u64) << 32);
        level.arcs.retain(|_| {
            at += 1;
            coin.below(at, 100) >= percent
        });
        let nodes;
        (nodes, level) = level.cluster(&mut link, if coin.below(1, 6) == 0 { 0 } else { hops }, coin.with(0)).await;
        below.push(nodes);
    }
    level.arcs.truncate(level.arcs.len() >> coin.below(7 + layout.me as u64, 2));
    let sizes = link.share(level.size(0)).await;
    let mut starts = level.line_up(&mut link, &sizes, coin.below(6, 2) == 0).await;
    let mut ids = level.into_ids();
    while let Some(nodes) = below.pop() {
        (ids, starts) = nodes.take_stretches(&mut link, layout, ids, starts).await;
    }
    assert_eq!(ids.len(), directory.table().len());
    starts.into_iter().zip(loads).collect()
}

/// The stretches of all vertices, on as many cells as `seed` draws.
fn order(seed: u64) -> Vec<(u32, u32)> {
    let (coin, cells) = (Coin::new(seed), 1 + seed as usize % 5);
    let setup = Setup { seed, grid: Grid::new(1, cells as u16), cell_bytes_max: 1 << 20, epsilon_thousandths: 100 };
    let (layout, routes) = (Layout::new(seed, cells, Room::new(setup)), routes(coin));
    let mailboxes: Vec<Arc<Mutex<Mailbox>>> = (0..cells).map(|_| Arc::default()).collect();
    let link = |me: usize| Link::new(me, cells, mailboxes[me].clone());
    let mut jobs =
        Vec::from_iter((0..cells).map(|me| Box::pin(stretches(link(me), Layout { me, ..layout }, &routes, coin))));
    let mut all = Vec::new();
    loop {
        for job in &mut jobs {
            if let Poll::Ready(own) = job.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                all.push(own);
            }
        }
        if all.len() == cells {
            return all.concat();
        }
        let outboxes = Vec::from_iter(mailboxes.iter().map(|mailbox| mailbox.lock().outbox.take().unwrap()));
        for (to, mailbox) in mailboxes.iter().enumerate() {
            mailbox.lock().inbox = Some(outboxes.iter().map(|outbox| outbox[to].clone()).collect());
        }
    }
}

#[test]
fn the_stretches_fill_the_line_whichever_arcs_are_dropped() {
    for seed in 0..4_000 {
        let mut stretches = order(seed);
        stretches.sort_unstable();
        stretches.into_iter().fold(0, |end, (start, load)| {
            assert_eq!(start, end, "seed {seed}");
            start + load
        });
    }
}
