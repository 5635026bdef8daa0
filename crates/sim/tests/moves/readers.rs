//! Readers do not notice a move.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::{Method, Request};
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use tower::ServiceExt;

use super::Story;
use crate::SECOND;

/// Many more than a gateway fetches ahead of its client.
const PAIR_COUNT: u64 = 300_000;
const STALL: Duration = Duration::from_secs(25);

fn paired(cluster: Cluster) -> Story {
    let cluster = Cluster { seed: Some(1), manual_batches: true, spread_from_bytes: Some(4096), ..cluster };
    let mut story = Story::new(&cluster, 1, "matching");
    let edges = Vec::from_iter((0..PAIR_COUNT).map(|id| ((mix(id), mix(!id)), 1)));
    for batch in edges.chunks(100_000) {
        batch.chunks(4000).for_each(|request| assert!(story.write(request)));
        story.publish();
    }
    story
}

#[test]
fn a_download_goes_on_across_two_moves() {
    let mut story = paired(Cluster::of_size(3));
    let (routes, began) = (story.sim.machines.routes(NodeId(0)), story.sim.machines.world.now());
    let mut download = story.sim.machines.world.spawn(NodeId(0), |_| async move {
        let Ok(answer) = routes.oneshot(Request::get("/v1/graphs/g/matching/pairs").body(Body::empty()).unwrap()).await;
        tokio::time::sleep(STALL).await;
        to_bytes(answer.into_body(), usize::MAX).await.ok()
    });
    let size = story.insist(Method::GET, "graphs/g/matching", "").1["size"].as_u64().unwrap();
    for added_count in [3, 6] {
        let from = story.layout().0;
        story.add_workers(added_count);
        story.await_move_from(from);
    }
    assert!(story.sim.machines.world.now() < began + STALL && size > PAIR_COUNT / 10 * 9);
    let body = story.sim.machines.world.run_until(2 * STALL, |_| download.poll()).flatten().flatten();
    let body = body.expect("the download is whole");
    let lines = Vec::from_iter(std::str::from_utf8(&body).unwrap().lines());
    assert_eq!([lines.len(), BTreeSet::from_iter(&lines).len()], [size as usize; 2]);
}

#[test]
fn pairs_can_be_read_all_the_way_through_a_slow_move_by_way_of_the_disks() {
    let mut story = paired(Cluster { round_delay_ms: 500, room_bytes_max: Some(18 * MIB), ..Cluster::of_size(3) });
    let path = format!("graphs/g/matching/left/{}?batch={}", mix(0), story.batch);
    story.add_workers(3);
    story.await_that("it moves", |story| story.handover().is_some());
    assert!(story.handover().unwrap().saved_as.is_some());
    while story.handover().is_some() {
        let (status, pair) = crate::ask(&mut story.sim, 0, Method::GET, &path, "");
        assert_eq!((status, pair["right"].as_u64()), (200, Some(mix(!0))), "{pair}");
        story.sim.run_for(SECOND / 10);
    }
}
