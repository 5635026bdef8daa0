//! Readers do not notice a move.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request};
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use tower::ServiceExt;

use super::Story;
use crate::graphs::SECOND;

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
    // The grid of nine cells is worth a move once nine workers have no part in the log, which has four voters.
    for added_count in [3, 7] {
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
fn a_download_of_prices_goes_on_across_a_move() {
    let cluster = Cluster { seed: Some(1), manual_batches: true, spread_from_bytes: Some(4096), ..Cluster::of_size(3) };
    let mut story = Story::new(&cluster, 1, "matching");
    let rivals = Vec::from_iter((0..PAIR_COUNT / 3).map(|id| ((mix(id), mix(!(id / 2))), 1000)));
    rivals.chunks(4000).for_each(|request| assert!(story.write(request)));
    story.publish();
    let download = |story: &mut Story, stall| {
        let (routes, request) = (story.sim.machines.routes(NodeId(0)), Request::get("/v1/graphs/g/matching/prices"));
        story.sim.machines.world.spawn(NodeId(0), move |_| async move {
            let Ok(answer) = routes.oneshot(request.body(Body::empty()).unwrap()).await;
            tokio::time::sleep(stall).await;
            to_bytes(answer.into_body(), usize::MAX).await.ok()
        })
    };
    let (began, from) = (story.sim.machines.world.now(), story.layout().0);
    let downloads = [Duration::ZERO, STALL].map(|stall| download(&mut story, stall));
    story.sim.run_for(5 * SECOND);
    story.add_workers(3);
    story.await_move_from(from);
    assert!(story.sim.machines.world.now() < began + STALL);
    let [quick, slow] =
        downloads.map(|mut it| story.sim.machines.world.run_until(2 * STALL, |_| it.poll()).flatten().flatten());
    assert!(quick.as_ref().is_some_and(|body| body.len() > 100_000));
    assert!(slow == quick, "a move cuts the prices off");
}

#[test]
fn pairs_can_be_read_all_the_way_through_a_slow_move_by_way_of_the_disks() {
    let mut story = paired(Cluster { round_delay_ms: 500, quota_bytes_max: Some(18 * MIB), ..Cluster::of_size(3) });
    let path = format!("graphs/g/matching/left/{}?batch={}", mix(0), story.batch);
    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    assert!(story.migration().unwrap().saved_as.is_some());
    while story.migration().is_some() {
        let (status, pair) = crate::graphs::ask(&mut story.sim, 0, Method::GET, &path, "");
        assert_eq!((status, pair["right"].as_u64()), (200, Some(mix(!0))), "{pair}");
        story.sim.run_for(SECOND / 10);
    }
}

/// Reads a vertex's edges again and again while its graph goes by way of the disks. Returns the longest wait.
fn read_edges_through_a_move(round_delay_ms: u64) -> Duration {
    let mut story = paired(Cluster { round_delay_ms, quota_bytes_max: Some(18 * MIB), ..Cluster::of_size(3) });
    let (path, mut longest) = (format!("graphs/g/edges?left={}", mix(0)), Duration::ZERO);
    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    assert!(story.migration().unwrap().saved_as.is_some());
    while story.migration().is_some() {
        let began = story.sim.machines.world.now();
        let (status, edges) = crate::graphs::ask(&mut story.sim, 0, Method::GET, &path, "");
        assert!(status != 503, "edges are out of reach during a move: {edges}");
        assert_eq!((status, edges["edges"][0]["dst"].as_u64()), (200, Some(mix(!0))), "{edges}");
        longest = longest.max(story.sim.machines.world.now() - began);
        story.sim.run_for(SECOND / 10);
    }
    longest
}

#[test]
fn a_read_of_edges_waits_for_a_slow_move_by_way_of_the_disks() {
    let longest = read_edges_through_a_move(1000);
    assert!(longest > 7 * SECOND, "no read had to wait long: {longest:?}");
}

#[test]
fn a_read_of_edges_waits_for_a_move_that_takes_over_half_a_minute() {
    let longest = read_edges_through_a_move(2500);
    assert!(longest > 30 * SECOND, "no read had to wait that long: {longest:?}");
}

/// Whether a steady download is whole, if its batch expires meanwhile and workers are then added.
fn is_a_long_download_whole(added_count: usize, quota_bytes_max: Option<u64>) -> bool {
    let story = paired(Cluster { quota_bytes_max, ..Cluster::of_size(3) });
    outlasts(story, Story::publish, added_count, quota_bytes_max)
}

fn outlasts(mut story: Story, publish: fn(&mut Story), added_count: usize, quota_bytes_max: Option<u64>) -> bool {
    begin_long_download(&mut story, publish, added_count, quota_bytes_max)(&mut story)
}

/// Has a download outlast its batch and any move. What it returns lets it end, and says whether it is whole.
fn begin_long_download(
    story: &mut Story,
    publish: fn(&mut Story),
    added_count: usize,
    quota_bytes_max: Option<u64>,
) -> impl FnOnce(&mut Story) -> bool + use<> {
    let (routes, is_slow) = (story.sim.machines.routes(NodeId(0)), Arc::new(AtomicBool::new(true)));
    let (first, path) = (story.layout().0, format!("graphs/g/matching?batch={}", story.batch));
    let is_still_slow = is_slow.clone();
    let mut download = story.sim.machines.world.spawn(NodeId(0), |_| async move {
        let Ok(answer) = routes.oneshot(Request::get("/v1/graphs/g/matching/pairs").body(Body::empty()).unwrap()).await;
        let mut body = pin!(answer.into_body());
        while let Some(frame) = poll_fn(|context| body.as_mut().poll_frame(context)).await {
            let Ok(Ok(chunk)) = frame.map(|frame| frame.into_data()) else { return false };
            if is_still_slow.load(Ordering::Relaxed) {
                tokio::time::sleep(Duration::from_micros(25) * chunk.len() as u32).await;
            }
        }
        true
    });
    story.sim.run_for(SECOND);
    publish(story);
    story.sim.run_for(80 * SECOND);
    publish(story);
    assert_eq!(story.insist(Method::GET, &path, "").0, 410);
    assert!(download.poll().is_none(), "the download is over too soon");
    if added_count > 0 {
        story.add_workers(added_count);
        story.await_that("it moves", |story| story.migration().is_some() || story.layout().0 > first);
        assert!(quota_bytes_max.is_none() || story.migration().unwrap().saved_as.is_some());
        story.await_move_from(first);
    }
    move |story| {
        is_slow.store(false, Ordering::Relaxed);
        story.sim.machines.world.run_until(2 * STALL, |_| download.poll()).flatten().expect("the download ends")
    }
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "the old cells' views take no room"]
fn the_views_that_a_move_keeps_for_a_download_take_room() {
    let mut story = paired(Cluster::of_size(3));
    let end = begin_long_download(&mut story, Story::publish, 3, None);
    story.sim.run_for(20 * SECOND);
    let fullness = story.fullness();
    assert!(end(&mut story));
    story.sim.run_for(80 * SECOND);
    assert!(story.fullness() < fullness, "the old cells' views take no room");
}

#[test]
fn a_download_outlasts_its_batch() {
    assert!(is_a_long_download_whole(0, None));
}

#[test]
fn a_download_that_has_outlasted_its_batch_goes_on_across_a_move() {
    assert!(is_a_long_download_whole(3, None), "a move cuts off a download whose batch has expired");
}

#[test]
fn a_download_that_has_outlasted_its_batch_goes_on_across_a_move_by_way_of_the_disks() {
    assert!(is_a_long_download_whole(3, Some(18 * MIB)), "a move cuts off a download whose batch has expired");
}

#[test]
fn a_download_with_text_ids_that_has_outlasted_its_batch_goes_on_across_a_move() {
    let cluster = Cluster { seed: Some(1), manual_batches: true, spread_from_bytes: Some(4096), ..Cluster::of_size(3) };
    let mut story = Story::new(&Cluster { memory_bytes: 256 * MIB, ..cluster }, 1, "matching");
    story.insist(Method::DELETE, "graphs/g", "");
    story.insist(Method::PUT, "graphs/g", r#"{"measure": "matching", "weighted": true, "ids": "text"}"#);
    let publish = |story: &mut Story| {
        story.batch = story.insist(Method::POST, "batches", "").1["batch"].as_u64().unwrap();
        story.insist(Method::GET, &format!("graphs/g/matching?min_batch={}&wait_ms=2000", story.batch), "");
    };
    let edges = Vec::from_iter((0..PAIR_COUNT).map(|id| ((mix(id), mix(!id)), 1)));
    edges.chunks(4000).for_each(|request| assert!(story.write(request)));
    publish(&mut story);
    story.sim.run_for(30 * SECOND);
    assert!(outlasts(story, publish, 3, None), "a move cuts off a download whose batch has expired");
}
