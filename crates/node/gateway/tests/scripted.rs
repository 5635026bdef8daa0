//! A gateway against a log and two copies of a cell that follow a script: the turns that real nodes take only rarely.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use futures::StreamExt;
use parking_lot::Mutex;
use roundhouse_gateway::{Limits, Parts, router};
use roundhouse_matching::{Summary, Table, digest_term};
use roundhouse_model::{Batch, Grid, NodeId, Timeline};
use roundhouse_plan::{Cluster, MATCHING, Plan};
use roundhouse_protocol::*;
use roundhouse_rounds::{Change, Key};
use roundhouse_sim_machine::{Task, World};
use serde_json::{Value, json};
use tower::ServiceExt;

const GATEWAY: NodeId = NodeId(0);
const LEADER: NodeId = NodeId(1);
const COPIES: [NodeId; 2] = [NodeId(2), NodeId(3)];
const SUMMARY: &str = "/v1/graphs/compat/matching";
/// The one batch whose summary counts a claim.
const CLAIMED_BATCH: u64 = 77;
const RECEIPT: Receipt = Receipt { batch: Batch(4), position: 9 };

/// In batch `b`, each left vertex below `b` is matched to `b`. The cells take the vertices in turn.
#[derive(Default)]
struct Script {
    oldest: u64,
    published: Vec<u64>,
    /// Each stands for another history.
    timeline: Timeline,
    is_alone: bool,
    /// The leader's answers to the next submissions.
    verdicts: VecDeque<FromLeader<Result<Receipt, Refusal>>>,
    confirmations: usize,
    /// The copies have not reached this batch.
    unreached: Option<u64>,
    /// The copies serve no page with this vertex.
    unreadable: Option<u64>,
    /// The copies leave out this vertex.
    dropped: Option<u64>,
    scans: usize,
    lookups: usize,
    /// Entries beside the pairs, by batch.
    entries: Vec<(u64, Key, u64)>,
}

struct Stage {
    world: World,
    router: axum::Router,
    script: Arc<Mutex<Script>>,
}

/// A status, and the body unless it was cut off.
type Answer = (u16, Option<String>);

fn published(batch: u64) -> Published {
    let matching_digest = (0..batch).map(|left| digest_term(left, batch)).fold(0, u64::wrapping_add);
    let summary =
        Summary { size: batch, matching_digest, claimed: (batch == CLAIMED_BATCH).into(), ..Summary::default() };
    Published { batch: Batch(batch), summary: summary.encode(), rounds: 4, time_ms: 1_000 * batch }
}

fn play_leader(host: &roundhouse_environment::Host, graph: Arc<GraphEntry>, script: Arc<Mutex<Script>>) {
    host.serve(|_, WhoLeads| async { Some(Leadership { term: 1, node: LEADER }) });
    let verdicts = script.clone();
    let next_verdict = move || {
        let verdict = verdicts.lock().verdicts.pop_front().expect("one too many");
        verdict.map(|fate| fate.map(|receipt| (receipt, Default::default())))
    };
    let each = next_verdict.clone();
    host.serve(move |_, Submit(_)| std::future::ready(next_verdict()));
    host.serve(move |_, SubmitEach(all)| std::future::ready(Ok(all.iter().map(|_| each()).collect())));
    host.serve(move |_, Watch { after, version, wait_ms, timeline, .. }| {
        let mut script = script.lock();
        let is_afresh = timeline.is_some_and(|it| it != script.timeline);
        let after = after.filter(|_| !is_afresh);
        script.confirmations += usize::from(wait_ms == 0);
        // Each batch is published by the entry of the same number.
        let fresh = script.published.iter().filter(|&&batch| batch >= script.oldest && Some(LogIndex(batch)) > after);
        let results = Publishing { oldest: Batch(script.oldest), results: fresh.copied().map(published).collect() };
        let news = Watched {
            through: script.published.last().copied().map(LogIndex).max(after).unwrap_or_default(),
            version: 1,
            ticket: 1,
            graphs: (version != 1 || is_afresh).then(|| [(MATCHING, graph.clone())].into()),
            quotas: Default::default(),
            results: vec![(MATCHING, results)],
            lost_batches: Vec::new(),
            bookmark: Default::default(),
            leaders_mark: Some(1),
            rough_edges: Vec::new(),
            time_without_setback_ms: None,
            timeline: Some(script.timeline),
            is_afresh,
            is_alone: script.is_alone,
        };
        // The answer is fixed now and comes later, so it can be out of date on arrival.
        async move {
            tokio::time::sleep(Duration::from_millis(u64::from(wait_ms) + 30)).await;
            Ok(news)
        }
    });
}

fn play_copy(host: &roundhouse_environment::Host, cell_count: usize, script: Arc<Mutex<Script>>) {
    let lookups = script.clone();
    host.serve(move |_, Lookup { view, starts, entries_max }| {
        let mut script = lookups.lock();
        script.lookups += 1;
        let is_reached = script.unreached != Some(view.batch.0);
        let page = |start: Key| {
            if start.table != Table::PairsByLeft as u8 {
                let wanted = start..=Key { second: u64::MAX, ..start };
                let found =
                    script.entries.iter().filter(|(batch, key, _)| *batch == view.batch.0 && wanted.contains(key));
                let mut found = found.map(|&(_, key, value)| Change { key, old: None, new: Some(value) });
                let changes = PackedChanges::new(&Vec::from_iter(found.by_ref().take(entries_max.into())));
                return ScanPage { changes, next: found.next().map(|change| change.key) };
            }
            let pair = Change { key: Key { second: view.batch.0, ..start }, old: None, new: Some(1) };
            let is_there = start.id < view.batch.0;
            ScanPage { changes: PackedChanges::new(is_there.then_some(pair).as_slice()), next: None }
        };
        std::future::ready(is_reached.then(|| starts.into_iter().map(page).collect()).ok_or(ReadError::Unable))
    });
    host.serve(move |_, Scan { view, since, start, changes_max }| {
        let mut script = script.lock();
        script.scans += 1;
        let mut ids = (start.id.max(view.cell.index() as u64)..view.batch.0).step_by(cell_count);
        let changes_of = |id| {
            let gone = Change { key: Key { id, second: since.0, ..start }, old: Some(1), new: None };
            let come = Change { key: Key { id, second: view.batch.0, ..start }, old: None, new: Some(1) };
            (id < since.0).then_some(gone).into_iter().chain([come])
        };
        let kept = ids.by_ref().filter(|&id| script.dropped != Some(id));
        let changes: Vec<_> = kept.take(changes_max.into()).flat_map(changes_of).collect();
        let is_readable = changes.iter().all(|change| script.unreadable != Some(change.key.id));
        let page = ScanPage { changes: PackedChanges::new(&changes), next: ids.next().map(|id| Key { id, ..start }) };
        std::future::ready(is_readable.then_some(page).ok_or(ReadError::Unable))
    });
}

impl Stage {
    fn new(published: &[u64]) -> Self {
        Self::with_grid(published, Grid::new(1, 1))
    }

    fn with_grid(published: &[u64], grid: Grid) -> Self {
        let mut stage = Self::starting(published, grid);
        stage.world.run_for(Duration::from_secs(1));
        stage
    }

    /// The gateway has the memory of one that shares its node, and the same two nodes run every cell of `grid`.
    fn starting(published: &[u64], grid: Grid) -> Self {
        let cell_count = grid.cells().count();
        let script = Arc::new(Mutex::new(Script { published: published.to_vec(), ..Script::default() }));
        let mut world = World::new(1);
        for copy in COPIES {
            world.start(copy, |host| play_copy(&host, cell_count, script.clone()));
        }
        let plan =
            Arc::new(Plan::new(&Cluster { matching_grid: Some(Grid::new(1, 1)), ..Cluster::of_size(4) }).unwrap());
        let mut placement = plan.first_placement(1);
        let part = placement.measures.get_mut(&MATCHING).unwrap();
        part.replica_nodes = vec![COPIES.to_vec(); cell_count];
        Arc::make_mut(&mut part.graph).layout.setup.grid = grid;
        world.start(LEADER, |host| play_leader(&host, part.graph.clone(), script.clone()));
        let router = world.start(GATEWAY, |host| {
            router(Parts {
                log: LogClient::start(host.clone(), vec![LEADER]),
                host,
                placement: tokio::sync::watch::channel(Some(Arc::new(placement))).1,
                caught_up: Arc::new(|| true),
                is_leaderless: Arc::default(),
                kinds: roundhouse_node::kinds(plan.cluster()),
                plan,
            })
        });
        Self { world, router, script }
    }

    fn begin(&self, request: Request<Body>) -> Task<Answer> {
        let response = self.router.clone().oneshot(request);
        self.world.spawn(GATEWAY, |_| async move {
            let (parts, body) = response.await.unwrap().into_parts();
            let body = to_bytes(body, usize::MAX).await.ok();
            (parts.status.as_u16(), body.map(|bytes| String::from_utf8(bytes.into()).unwrap()))
        })
    }

    fn begin_get(&self, tail: &str) -> Task<Answer> {
        self.begin(Request::get(format!("{SUMMARY}{tail}")).body(Body::empty()).unwrap())
    }

    fn finish(&mut self, mut task: Task<Answer>) -> Answer {
        self.world.run_until(Duration::from_secs(60), |_| task.poll()).unwrap().unwrap()
    }

    fn get(&mut self, tail: &str) -> Answer {
        self.finish(self.begin_get(tail))
    }

    /// The status of a post, and how many of `verdicts` the gateway did not ask for.
    fn post(&mut self, query: &str, verdicts: &[FromLeader<Result<Receipt, Refusal>>]) -> (u16, usize) {
        self.script.lock().verdicts = verdicts.iter().cloned().collect();
        let request = Request::post(format!("/v1/graphs/compat/updates{query}")).header("content-type", "text/csv");
        let (status, _) = self.finish(self.begin(request.body("insert,1,2".into()).unwrap()));
        (status, self.script.lock().verdicts.len())
    }
}

impl Stage {
    /// Claims (1, 40) for owner 7, and has the log answer with [`RECEIPT`].
    fn begin_claim(&self) -> Task<Answer> {
        self.script.lock().verdicts.push_back(Ok(Ok(RECEIPT)));
        let request = Request::post(format!("{SUMMARY}/claims")).header("content-type", "application/json");
        self.begin(request.body(r#"{"left": 1, "right": "40", "owner": 7}"#.into()).unwrap())
    }

    fn claim(&mut self) -> Value {
        value(self.finish(self.begin_claim()))
    }
}

fn key(table: Table, id: u64, second: u64) -> Key {
    Key { table: table as u8, id, second }
}

fn value((status, body): Answer) -> Value {
    assert_eq!(status, 200, "{body:?}");
    serde_json::from_str(&body.unwrap()).unwrap()
}

fn label(answer: Answer) -> u64 {
    value(answer)["batch"].as_u64().unwrap()
}

#[test]
fn p1_only_a_request_with_a_producer_is_sent_again_after_an_unknown_outcome() {
    let mut stage = Stage::new(&[0]);
    let unsure = [Err(NotServed::Unsure), Ok(Ok(RECEIPT))];
    assert_eq!(stage.post("", &unsure), (503, 1));
    assert_eq!(stage.post("?producer=p&seq=1", &unsure), (200, 0));
    assert_eq!(stage.post("", &[Err(NotServed::NotLeader(None)), Ok(Ok(RECEIPT))]), (200, 0));
}

#[test]
fn a_refusal_is_passed_on_only_if_no_earlier_copy_can_still_be_applied() {
    let mut stage = Stage::new(&[0]);
    for (refusal, status) in
        [(Refusal::Full, 507), (Refusal::Behind("busy".into()), 429), (Refusal::Conflict { latest: 3 }, 409)]
    {
        assert_eq!(stage.post("?producer=p&seq=1", &[Ok(Err(refusal.clone()))]), (status, 0));
        assert_eq!(stage.post("?producer=p&seq=1", &[Err(NotServed::Unsure), Ok(Err(refusal))]), (503, 0));
    }
}

#[test]
fn a_gateway_leaves_a_groups_history_only_after_the_witnesses_have_had_their_time_and_never_for_a_lone_log() {
    for is_alone in [false, true] {
        let mut stage = Stage::new(&[0, 5]);
        *stage.script.lock() =
            Script { published: vec![0, 3, 8], timeline: Timeline(7), is_alone, ..Script::default() };
        assert_eq!(stage.get("").0, 503);
        assert_eq!(label(stage.get("?min_batch=0")), 5);
        stage.world.run_for(Duration::from_secs(12));
        let statuses = ["", "?batch=3", "?batch=5"].map(|tail| stage.get(tail).0);
        assert_eq!(statuses, if is_alone { [503, 404, 200] } else { [200, 200, 404] });
    }
}

#[test]
fn p3_a_plain_read_does_not_trust_a_call_that_began_before_it() {
    let mut stage = Stage::new(&[0, 1]);
    let early = stage.begin_get("");
    stage.world.run_for(Duration::from_millis(15));
    stage.script.lock().published.push(2);
    let late: Vec<_> = (0..50).map(|_| stage.begin_get("")).collect();
    assert_eq!(label(stage.finish(early)), 1);
    for reader in late {
        assert_eq!(label(stage.finish(reader)), 2);
    }
    assert_eq!(stage.script.lock().confirmations, 2);
}

#[test]
fn p5_a_gateway_that_is_cut_off_says_only_what_it_is_sure_of() {
    let mut stage = Stage::new(&[0, 2, 5]);
    stage.script.lock().oldest = 2;
    stage.world.run_for(Duration::from_secs(1));
    assert_eq!(stage.get("?batch=6").0, 404);
    stage.world.partition(&[GATEWAY], &[LEADER]);
    let tails = ["", "?batch=6", "?min_batch=6&wait_ms=100", "?batch=0", "?batch=3", "/changes?from=3&batch=5"];
    assert_eq!(tails.map(|tail| stage.get(tail).0), [503, 503, 503, 410, 404, 404]);
    assert_eq!(["?min_batch=3", "?batch=2", "/left/1?min_batch=0"].map(|tail| label(stage.get(tail))), [5, 2, 5]);

    stage.script.lock().unreached = Some(5);
    assert_eq!(label(stage.get("/left/1?min_batch=2")), 2);
    assert_eq!(["/left/1?min_batch=3", "/left/1?batch=5"].map(|tail| stage.get(tail).0), [503, 503]);
}

#[test]
fn a_long_poll_is_answered_when_its_batch_comes() {
    let mut stage = Stage::new(&[0]);
    let waiting = stage.begin_get("?min_batch=1&wait_ms=30000");
    stage.world.run_for(Duration::from_secs(5));
    stage.script.lock().published.push(3);
    assert_eq!(label(stage.finish(waiting)), 3);
    assert!(stage.world.now() < Duration::from_secs(7));
}

/// A gateway that has never heard from the leader, which is paused.
fn stage_without_catalogue() -> Stage {
    let mut stage = Stage::starting(&[0, 2], Grid::new(1, 1));
    stage.world.set_paused(LEADER, true);
    stage
}

#[test]
fn a_long_poll_waits_for_the_leader_if_its_graph_is_not_known_yet() {
    let mut stage = stage_without_catalogue();
    let tails = ["?", "/left/1?", "/pairs?", "/changes?from=0&"];
    let readers = tails.map(|tail| stage.begin_get(&format!("{tail}min_batch=2&wait_ms=20000")));
    let others = ["compat/edges?left=1&limit=60000&", "compat/betweenness?", "none/matching?"].map(|path| {
        stage.begin(Request::get(format!("/v1/graphs/{path}min_batch=2&wait_ms=20000")).body(Body::empty()).unwrap())
    });
    stage.world.run_for(Duration::from_secs(10));
    stage.world.set_paused(LEADER, false);
    assert_eq!(readers.map(|reader| stage.finish(reader).0), [200; 4]);
    // Only the graph's definition, or the leader's word that there is none, leads to these.
    assert_eq!(others.map(|reader| stage.finish(reader).0), [400, 404, 404]);
    assert!(stage.world.now() < Duration::from_secs(13));
}

#[test]
fn a_long_poll_has_one_wait_for_its_graph_and_its_batch_and_other_reads_have_none() {
    for is_leader_back in [false, true] {
        let mut stage = stage_without_catalogue();
        let waiting = stage.begin_get("?min_batch=3&wait_ms=20000");
        assert_eq!(["", "?batch=2", "?min_batch=2"].map(|tail| stage.get(tail).0), [503; 3]);
        assert!(stage.world.now() < Duration::from_secs(6));
        stage.world.set_paused(LEADER, !is_leader_back);
        let (status, body) = stage.finish(waiting);
        assert_eq!((status, stage.world.now().as_secs()), (503, 20));
        assert!(!body.unwrap().contains("min_batch allows"));
    }
}

#[test]
fn p7_a_long_poll_that_waits_for_its_graph_does_not_keep_its_head() {
    let mut stage = stage_without_catalogue();
    let head = Arc::new(());
    let _readers = ["matching?", "matching/pairs?", "matching/subscribe?", "edges?left=1&"].map(|path| {
        let request = Request::get(format!("/v1/graphs/compat/{path}min_batch=2&wait_ms=20000"));
        stage.begin(request.extension(head.clone()).body(Body::empty()).unwrap())
    });
    stage.world.run_for(Duration::from_secs(1));
    assert_eq!(Arc::strong_count(&head), 1);
}

#[test]
fn a_long_poll_for_changes_waits_for_the_leader_if_it_starts_from_a_batch_that_is_not_known_yet() {
    let mut stage = Stage::new(&[0]);
    stage.world.set_paused(LEADER, true);
    stage.script.lock().published.extend([1, 2]);
    let waiting = stage.begin_get("/changes?from=1&min_batch=2&wait_ms=20000");
    stage.world.run_for(Duration::from_secs(10));
    stage.world.set_paused(LEADER, false);
    assert_eq!(stage.finish(waiting), (200, Some("-,0,1\n+,0,2\n+,1,2\n".into())));
}

#[test]
fn a_paused_copy_costs_one_hedge_and_is_then_asked_last() {
    let mut stage = Stage::new(&[0, 2]);
    stage.world.set_paused(COPIES[0], true);
    let waits_ms = [(); 2].map(|()| {
        let start = stage.world.now();
        assert_eq!(
            stage.get("/left/1?batch=2"),
            (200, Some(r#"{"batch":2,"left":1,"right":2,"weight":1,"owner":null}"#.into()))
        );
        (stage.world.now() - start).as_millis()
    });
    assert!((10..20).contains(&waits_ms[0]) && waits_ms[1] < 10, "{waits_ms:?}");
}

#[test]
fn a_stream_is_whole_or_is_cut_off() {
    let mut stage = Stage::new(&[0, 1, 3]);
    assert_eq!(stage.get("/pairs"), (200, Some("0,3\n1,3\n2,3\n".into())));
    assert_eq!(stage.get("/changes?from=1"), (200, Some("-,0,1\n+,0,3\n+,1,3\n+,2,3\n".into())));
    assert_eq!(stage.get("/changes?from=3&batch=1"), (200, Some("+,0,1\n-,0,3\n-,1,3\n-,2,3\n".into())));
    assert_eq!(stage.get("/changes?from=3"), (200, Some(String::new())));

    // A short answer is held back until it is whole, so only a long one can go wrong after it has begun.
    stage.script.lock().published.push(200_000);
    stage.script.lock().dropped = Some(1);
    assert_eq!(stage.get("/pairs"), (200, None));
    assert_eq!(stage.get("/pairs?batch=3").0, 503);
    *stage.script.lock() = Script { unreadable: Some(199_999), ..Script::default() };
    assert_eq!(stage.get("/pairs?batch=200000"), (200, None));
    stage.script.lock().unreadable = Some(0);
    assert_eq!(["/pairs?batch=3", "/pairs?batch=200000"].map(|tail| stage.get(tail).0), [503, 503]);
}

#[test]
fn a_batch_that_expires_while_it_is_being_read_is_gone_and_not_unavailable() {
    let mut stage = Stage::new(&[0, 1, 3]);
    *stage.script.lock() = Script { unreached: Some(1), unreadable: Some(0), ..Script::default() };
    let readers = ["/left/0?batch=1", "/pairs?batch=1", "/changes?from=1&batch=3"].map(|tail| stage.begin_get(tail));
    stage.world.run_for(Duration::from_secs(1));
    stage.script.lock().oldest = 3;
    assert_eq!(readers.map(|reader| stage.finish(reader).0), [410; 3]);
}

/// The round trips that a `GET` takes, when each is 150 ms by the simulated clock, and the lines of its answer.
fn round_trips(stage: &mut Stage, tail: &str) -> (u128, usize) {
    COPIES.into_iter().for_each(|copy| stage.world.set_distance(copy, 75));
    let start = stage.world.now();
    let lines = stage.get(tail).1.expect("it is whole").lines().count();
    ((stage.world.now() - start).as_millis() / 150, lines)
}

#[test]
fn a_far_stream_fetches_its_whole_share_of_memory_in_each_round_trip_and_from_one_copy() {
    let mut stage = Stage::with_grid(&[0, 1_000_000], Grid::new(8, 8));
    let (trips, lines) = round_trips(&mut stage, "/pairs?min_batch=1");
    assert!(lines == 1_000_000 && trips <= 17, "{lines} pairs in {trips} round trips");
    // Each cell has 16 pages, and only for the first does the gateway not know how long they take.
    assert!(stage.script.lock().scans <= 64 * 17, "{} scans", stage.script.lock().scans);
}

#[test]
fn a_small_change_takes_one_round_trip_however_many_cells_have_a_part() {
    let mut stage = Stage::with_grid(&[0, 500, 600], Grid::new(12, 12));
    assert_eq!(round_trips(&mut stage, "/changes?from=500&batch=600"), (1, 1_100));
}

#[test]
fn p7_streams_that_nobody_reads_stop_fetching_and_hold_up_no_other() {
    let mut stage = Stage::with_grid(&[0, 1_000_000], Grid::new(8, 8));
    let get = || Request::get(format!("{SUMMARY}/pairs")).body(Body::empty()).unwrap();
    let stalled = [(); 4].map(|()| stage.world.run(GATEWAY, |_| stage.router.clone().oneshot(get())).unwrap());
    stage.world.run_for(Duration::from_secs(5));
    assert!(stage.script.lock().scans <= 4 * 64 * 3, "{} scans", stage.script.lock().scans);
    assert!(round_trips(&mut stage, "/pairs?min_batch=1").0 <= 17);

    let [body, ..] = stalled.map(|response| response.into_body());
    let late = stage.world.run(GATEWAY, |_| to_bytes(body, usize::MAX)).unwrap();
    assert_eq!(late.iter().filter(|&&byte| byte == b'\n').count(), 1_000_000);
}

#[test]
fn a_subscriber_whose_batch_expires_is_dropped_with_the_reason() {
    let mut stage = Stage::new(&[0, 1]);
    let subscriber = stage.begin_get("/subscribe?from=0");
    stage.world.run_for(Duration::from_secs(1));
    *stage.script.lock() = Script { oldest: 3, published: vec![3], ..Script::default() };
    let events = stage.finish(subscriber).1.unwrap();
    let names: Vec<_> = events.lines().filter_map(|line| line.strip_prefix("event: ")).collect();
    assert_eq!(names, ["batch", "changes", "batch", "dropped"]);
    assert!(events.contains("data: +,0,1\n\n") && events.contains(r#""code":"gone","message":"too slow"#), "{events}");
}

#[test]
fn p9_a_claim_is_answered_from_the_result_that_judged_it_for_as_long_as_that_is_readable() {
    let mut stage = Stage::new(&[0, 2]);
    let (ours, refusal) = (key(Table::Claims, 1, 40), key(Table::Refusals, 1, 40));
    stage.script.lock().entries = vec![(5, refusal, 3), (6, ours, 7), (7, ours, 8)];
    let first = stage.begin_claim();
    stage.world.run_for(Duration::from_secs(2));
    stage.script.lock().published.extend([5, 6]);
    let contended = json!({"batch": 5, "granted": false, "reason": "contended"});
    assert_eq!([value(stage.finish(first)), stage.claim()], [contended.clone(), contended]);

    stage.script.lock().oldest = 6;
    stage.world.run_for(Duration::from_secs(1));
    assert_eq!(stage.claim(), json!({"batch": 6, "granted": true}));
    stage.script.lock().published.push(7);
    assert_eq!(stage.claim(), json!({"batch": 7, "granted": false, "reason": "not_held"}));
}

#[test]
fn a_refused_claim_is_given_the_reason_that_is_true_of_its_result() {
    let mut stage = Stage::new(&[0, 4]);
    let refusal = |right, code| (4, key(Table::Refusals, 1, right), code);
    for (entries, reason) in [
        (vec![refusal(39, 2), refusal(40, 0)], "no_edge"),
        (vec![refusal(40, 2)], "right_full"),
        (vec![refusal(40, 3), (4, key(Table::Claims, 1, 41), 7)], "left_taken"),
        (vec![(4, key(Table::Claims, 1, 40), 8)], "left_taken"),
    ] {
        stage.script.lock().entries = entries;
        assert_eq!(stage.claim(), json!({"batch": 4, "granted": false, "reason": reason}));
    }
}

#[test]
fn p7_only_so_many_claims_wait_and_none_for_over_thirty_seconds() {
    let mut stage = Stage::new(&[0]);
    let mut claims: Vec<_> = (0..1_100).map(|_| stage.begin_claim()).collect();
    for (wait_s, waiting_count) in [(29, Limits::within(8 << 20).claims_max), (2, 0)] {
        stage.world.run_for(Duration::from_secs(wait_s));
        claims.retain_mut(|claim| claim.poll().inspect(|answer| assert_eq!(answer.as_ref().unwrap().0, 503)).is_none());
        assert_eq!(claims.len(), waiting_count);
    }
}

#[test]
fn a_right_vertex_lists_its_first_ten_thousand_partners() {
    let mut stage = Stage::new(&[0, 1]);
    for count in [0, 1, 32, 33, 2_080, 12_000] {
        stage.script.lock().entries = (0..count).map(|left| (1, key(Table::PairsByRight, 40, left), 0)).collect();
        let lefts = Vec::from_iter(0..count.min(10_000));
        assert_eq!(
            value(stage.get("/right/40")),
            json!({"batch": 1, "left": lefts.first(), "right": 40, "lefts": lefts})
        );
    }
}

/// Waits until all `streams` have been dropped as `unavailable`, which must leave them half of their batch's minute.
fn expect_sent_away(stage: &mut Stage, streams: impl IntoIterator<Item = Task<Answer>>) {
    for stream in streams {
        let events = stage.finish(stream).1.unwrap();
        assert!(events.contains("event: dropped") && events.contains(r#""code":"unavailable""#), "{events}");
    }
    assert!(stage.world.now() < Duration::from_secs(30), "{:?}", stage.world.now());
}

#[test]
fn a_gateway_that_is_cut_off_from_the_cells_sends_its_subscribers_away_in_time_to_resume() {
    let mut stage = Stage::new(&[0, 1]);
    let early = ["/subscribe", "/subscribe?left=0"].map(|tail| stage.begin_get(tail));
    stage.world.run_for(Duration::from_secs(1));
    stage.world.partition(&[GATEWAY], &COPIES);
    stage.script.lock().published.extend([2, 3]);
    stage.world.run_for(Duration::from_secs(1));
    let late = stage.begin_get("/subscribe?left=0&from=2");
    expect_sent_away(&mut stage, early.into_iter().chain([late]));
}

#[test]
fn a_gateway_that_is_cut_off_from_the_log_sends_its_subscribers_away_in_time_to_resume() {
    let mut stage = Stage::new(&[0, 1]);
    let streams = ["/subscribe", "/subscribe?left=0"].map(|tail| stage.begin_get(tail));
    stage.world.run_for(Duration::from_secs(1));
    stage.world.partition(&[GATEWAY], &[LEADER]);
    expect_sent_away(&mut stage, streams);
}

#[test]
fn subscribers_outlast_a_quiet_graph_and_short_faults() {
    let mut stage = Stage::new(&[0, 1]);
    let mut streams = ["/subscribe", "/subscribe?left=0"].map(|tail| stage.begin_get(tail));
    for batch in 2..12 {
        stage.world.run_for(Duration::from_secs(26));
        let paused = if batch % 2 == 0 { &[LEADER][..] } else { &COPIES };
        paused.iter().for_each(|&node| stage.world.set_paused(node, true));
        stage.script.lock().published.push(batch);
        stage.world.run_for(Duration::from_secs(5));
        paused.iter().for_each(|&node| stage.world.set_paused(node, false));
    }
    assert!(streams.iter_mut().all(|stream| stream.poll().is_none()));
}

/// A stage on which the right vertex 40 has so many pairs, of which that of the left vertex 100 is claimed.
fn stage_with_fleet(pair_count: u64) -> Stage {
    let mut stage = Stage::new(&[0]);
    let pairs = (0..pair_count).map(|left| (CLAIMED_BATCH, key(Table::PairsByRight, 40, left), 0));
    stage.script.lock().entries = pairs.chain([(CLAIMED_BATCH, key(Table::Claims, 100, 40), 7)]).collect();
    stage.script.lock().published.push(CLAIMED_BATCH);
    COPIES.into_iter().for_each(|copy| stage.world.set_distance(copy, 2));
    stage
}

impl Stage {
    /// Subscribes, and reads up to the first `batch` event.
    fn begin_snapshot(&self, query: &str) -> Task<Answer> {
        let request = Request::get(format!("{SUMMARY}/subscribe?{query}")).body(Body::empty()).unwrap();
        let response = self.router.clone().oneshot(request);
        self.world.spawn(GATEWAY, |_| async move {
            let (mut body, mut events) = (response.await.unwrap().into_body().into_data_stream(), String::new());
            while !events.contains("event: batch") {
                events += str::from_utf8(&body.next().await.unwrap().unwrap()).unwrap();
            }
            (200, Some(events))
        })
    }
}

#[test]
fn the_snapshot_of_a_fleet_asks_for_the_claims_of_a_whole_page_at_once() {
    let mut stage = stage_with_fleet(640);
    let events = stage.finish(stage.begin_snapshot("right=40&claims=true")).1.unwrap();
    assert!(events.matches("data: +,").count() == 641 && events.contains("event: claims\ndata: +,100,40,7\n\n"));
    assert_eq!(stage.script.lock().lookups, 20);
}

#[test]
fn followers_of_a_fleet_have_few_pages_in_hand_and_hold_up_no_other_follower() {
    let mut stage = stage_with_fleet(1_280);
    let crowd = Vec::from_iter((0..200).map(|_| stage.begin_snapshot("right=40")));
    stage.world.run_for(Duration::from_millis(150));
    let (before, mut other) = (stage.script.lock().lookups, stage.begin_snapshot("left=1&min_batch=1"));
    stage.world.run_for(Duration::from_millis(10));
    let page_count = stage.script.lock().lookups - before;
    assert!(other.poll().is_some() && page_count < 16, "{page_count} pages in two round trips");
    for follower in crowd {
        assert_eq!(stage.finish(follower).1.unwrap().matches("data: +,").count(), 1_280);
    }
}

#[test]
fn p7_bodies_of_every_route_that_wait_for_the_log_stay_within_the_memory_for_packing() {
    const COUNT: usize = 384;
    for (route, line) in [("updates", "delete,1,"), ("matching/claims/import", "1,2,")] {
        let mut stage = Stage::new(&[0]);
        stage.world.partition(&[GATEWAY], &[LEADER]);
        let heap = allocation_counter::measure(|| {
            let _waiting = [(); COUNT].map(|()| {
                let body =
                    futures::stream::once(async move { Ok::<_, String>(format!("{line}{:0>110}\n", 7).repeat(256)) });
                let request = Request::post(format!("/v1/graphs/compat/{route}?producer=p&seq=2"));
                stage.begin(request.header("content-type", "text/csv").body(Body::from_stream(body)).unwrap())
            });
            stage.world.run_for(Duration::from_secs(1));
        });
        let bytes_max = Limits::within(8 << 20).packing_bytes + COUNT * (8 << 10);
        assert!((1 << 20..bytes_max).contains(&(heap.bytes_max as usize)), "{route}: {heap:?}");
    }
}

#[test]
fn p7_no_reader_waits_with_an_id_that_is_too_long() {
    let mut stage = Stage::new(&[0]);
    for name in ["left", "right", "%6Ceft"] {
        assert_eq!(stage.get(&format!("/subscribe?min_batch=9&wait_ms=20000&{name}={}", "x".repeat(8000))).0, 400);
    }
}
