//! The client against gateways that misbehave to a script.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{Response, Uri};
use parking_lot::Mutex;
use roundhouse_client::{
    At, Batch, Body, Change, Claim, ClaimOutcome, Client, Error, Graph, Op, Options, Reason, Receipt, Update,
};

const SAVED: Reply = Reply::Chunks(&[r#"{"batch": 41, "position": 7}"#]);
const RECEIPT: Receipt = Receipt { batch: Batch(41), position: 7 };
const ONE_EDGE: &[Update] = &[Update::insert(1, 2)];

#[derive(Clone, Copy)]
enum Reply {
    /// A 200 of batch 41. The chunk `!` cuts the connection.
    Chunks(&'static [&'static str]),
    Status(u16),
    /// A 409 that names the producer's latest `seq`.
    Latest(u64),
    /// A 412 with a new ticket.
    Void(u64),
    /// The status, from a proxy and in its words.
    Foreign(u16),
    /// The same in the form of a gateway's error, with a code that no gateway has.
    Lookalike(u16),
    /// The same with one of a gateway's codes.
    Unsigned(u16),
    /// The status, but only once another request has come.
    Overtaken(u16),
    /// A receipt, after as long as a slow uplink would take over the body.
    SavedAfter(Duration),
    Silence,
    /// An empty stream, whose batch has a fingerprint.
    Fingerprinted,
}

/// Three gateways that share one script. They log each request as (gateway, path and query, body).
struct Script {
    replies: Mutex<VecDeque<Reply>>,
    requests: Mutex<Vec<(usize, String, String)>>,
}

impl Script {
    async fn serve(replies: &[Reply], options: Options) -> (Arc<Self>, Client) {
        let script =
            Arc::new(Self { replies: Mutex::new(replies.iter().copied().collect()), requests: Mutex::default() });
        let mut addresses = Vec::new();
        for gateway in 0..3 {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            let script = script.clone();
            let handler = move |uri: Uri, body: String| async move { script.answer(gateway, uri, body).await };
            let routes = axum::Router::new().route("/healthz", axum::routing::get("ok")).fallback(handler);
            tokio::spawn(axum::serve(listener, routes).into_future());
        }
        (script, Client::new(addresses).unwrap().with_options(options))
    }

    async fn answer(&self, gateway: usize, uri: Uri, body: String) -> Response<axum::body::Body> {
        self.requests.lock().push((gateway, uri.to_string(), body));
        let count = self.requests.lock().len();
        let reply = self.replies.lock().pop_front().unwrap_or(Reply::Silence);
        let response = Response::builder().header("Roundhouse-Batch", 41).header("Retry-After", 1);
        while matches!(reply, Reply::Overtaken(_)) && self.requests.lock().len() == count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        match reply {
            Reply::Silence => std::future::pending().await,
            Reply::SavedAfter(wait) => {
                tokio::time::sleep(wait).await;
                response.body(r#"{"batch": 41, "position": 7}"#.into())
            }
            Reply::Status(status) | Reply::Overtaken(status) => {
                response.status(status).body(r#"{"error": {"from": "roundhouse", "code": "conflict", "message": "m"}}"#.into())
            }
            Reply::Latest(seq) => {
                let body = format!(r#"{{"error": {{"from": "roundhouse", "code": "conflict", "message": "its latest seq is {seq}: m"}}}}"#);
                response.status(409).body(body.into())
            }
            Reply::Void(ticket) => {
                let body = r#"{"error": {"code": "void_ticket", "message": "m"}}"#;
                response.status(412).header("Roundhouse-Ticket", ticket).body(body.into())
            }
            Reply::Fingerprinted => response.header("Roundhouse-Result", "1,1,0").body("".into()),
            Reply::Foreign(status) => response.status(status).body("no route".into()),
            Reply::Lookalike(status) => {
                response.status(status).body(r#"{"error": {"code": "404", "message": "no route"}}"#.into())
            }
            Reply::Unsigned(status) => {
                response.status(status).body(r#"{"error": {"code": "not_found", "message": "no route"}}"#.into())
            }
            Reply::Chunks(chunks) => {
                let send = |&chunk| async move {
                    tokio::task::yield_now().await;
                    if chunk == "!" { Err("cut") } else { Ok(chunk) }
                };
                response
                    .body(axum::body::Body::from_stream(futures::StreamExt::then(futures::stream::iter(chunks), send)))
            }
        }
        .unwrap()
    }

    /// What came after the last `=` of each request: a write's `seq`.
    fn seqs(&self) -> Vec<String> {
        self.requests.lock().iter().map(|(_, target, _)| target.rsplit('=').next().unwrap().to_owned()).collect()
    }
}

/// Settings under which a busy test machine causes no extra attempts.
fn unhurried() -> Options {
    Options { hedge_after: Duration::from_secs(20), ..Options::default() }
}

#[tokio::test]
async fn a_read_that_gets_429_tries_every_gateway_and_then_waits() {
    let (crowded, pairs) = (Reply::Status(429), Reply::Chunks(&["1,2\n"]));
    let (script, client) =
        Script::serve(&[crowded, crowded, crowded, pairs], Options { sticky: true, ..unhurried() }).await;
    let started = Instant::now();
    assert_eq!(client.all_pairs(At::Latest).await.unwrap().1, [(1, 2)]);
    assert!(started.elapsed() >= Duration::from_secs(1), "Retry-After was not waited for");
    let mut asked = Vec::from_iter(script.requests.lock()[..3].iter().map(|request| request.0));
    asked.sort_unstable();
    assert_eq!(asked, [0, 1, 2]);
}

#[tokio::test]
async fn a_write_keeps_its_number_and_body_until_it_is_saved() {
    let (script, client) = Script::serve(&[Reply::Status(503), Reply::Status(429), SAVED, SAVED], unhurried()).await;
    let (mut producer, started) = (client.resume_producer("p", 1).unwrap(), Instant::now());
    let updates =
        [Update { weight: 250, ..Update::insert(3, 9) }, Update::delete(1, 2), Update::on_vertex(Op::DeleteVertex, 4)];
    assert_eq!(producer.send(Graph::Routes, &updates).await.unwrap(), RECEIPT);
    assert!(started.elapsed() >= Duration::from_secs(1), "Retry-After was not waited for");
    producer.send(Graph::Compat, ONE_EDGE).await.unwrap();

    assert_eq!(script.seqs(), ["1", "1", "1", "2"]);
    for (_, target, body) in &script.requests.lock()[..3] {
        assert_eq!(target, "/v1/graphs/routes/updates?producer=p&seq=1");
        assert_eq!(body, "insert,3,9,250\ndelete,1,2\ndelete_vertex,4\n");
    }
}

#[tokio::test]
async fn a_write_in_doubt_is_not_repeated_after_a_recovery_that_has_forgotten_requests() {
    let (whole, forgetful) = (1_000_000_000_001, 1_500_000_000_001);
    for (old, status, new, is_forgotten) in [
        (1, 503, forgetful, true),
        (1, 503, whole, false),
        (1, 429, forgetful, false),
        (forgetful, 503, forgetful + 1, false),
    ] {
        let replies = [Reply::Void(old), Reply::Status(status), Reply::Void(new), SAVED, SAVED];
        let mut producer = Script::serve(&replies, unhurried()).await.1.producer();
        match producer.send(Graph::Compat, ONE_EDGE).await {
            Err(Error::Forgotten) => assert!(is_forgotten),
            outcome => assert!(outcome.is_ok() && !is_forgotten, "{outcome:?}"),
        }
        producer.send(Graph::Compat, ONE_EDGE).await.unwrap();
    }
}

#[tokio::test]
async fn a_silent_gateway_is_passed_over() {
    let (script, client) = Script::serve(&[Reply::Silence, SAVED], Options::default()).await;
    assert_eq!(client.producer().send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
    let requests = script.requests.lock();
    assert_ne!(requests[0].0, requests[1].0);
    assert_eq!(requests[0].1, requests[1].1);
}

/// They come one after another in the list, as those of a zone may.
#[tokio::test]
async fn eight_silent_gateways_cost_one_hedge_and_get_no_call_after_that() {
    let (mut addresses, calls) = (Vec::new(), Arc::new(Mutex::new(0)));
    for gateway in 0..10 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        let calls = calls.clone();
        let answer = async move |uri: Uri| {
            if gateway < 8 {
                *calls.lock() += usize::from(uri != "/healthz");
                std::future::pending().await
            }
            r#"{"batch": 41, "position": 7}"#
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    }
    let options = Options { hedge_after: Duration::from_secs(1), ..Options::default() };
    let (mut producer, began) = (Client::new(addresses).unwrap().with_options(options).producer(), Instant::now());
    while began.elapsed() < Duration::from_secs(5) {
        assert_eq!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(*calls.lock(), 1);
}

#[tokio::test]
async fn a_large_write_is_given_the_time_that_a_slow_uplink_needs() {
    let options = Options { hedge_after: Duration::from_millis(50), ..Options::default() };
    let (_, client) = Script::serve(&[Reply::SavedAfter(Duration::from_secs(2)); 1_000], options).await;
    let updates = vec![Update::insert(u64::MAX, u64::MAX); Body::UPDATES_MAX];
    assert_eq!(client.producer().send(Graph::Compat, &updates).await.unwrap(), RECEIPT);
}

#[tokio::test]
async fn a_want_of_room_or_of_a_token_ends_a_write_only_if_no_attempt_is_in_doubt() {
    for refusal in [507, 401, 403] {
        let replies = [Reply::Status(refusal), Reply::Status(503), Reply::Status(refusal), SAVED];
        let (script, client) = Script::serve(&replies, unhurried()).await;
        let mut producer = client.producer();
        let first = producer.send(Graph::Compat, ONE_EDGE).await;
        assert!(matches!(first, Err(Error::Refused { status, .. }) if status == refusal));
        assert_eq!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
        assert_eq!(script.seqs(), ["1"; 4]);
    }
}

#[tokio::test]
async fn a_slow_refusal_leaves_no_doubt_once_every_attempt_has_had_its_own() {
    let replies = [vec![Reply::Overtaken(507)], vec![Reply::Status(507); 1_000]].concat();
    let (_, client) = Script::serve(&replies, Options::default()).await;
    let outcome = client.producer().send(Graph::Compat, ONE_EDGE).await;
    assert!(matches!(outcome, Err(Error::Refused { status: 507, .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_refusal_ends_no_write_while_an_earlier_attempt_is_under_way() {
    let (_, client) = Script::serve(&[Reply::Silence, Reply::Status(507), SAVED], Options::default()).await;
    assert_eq!(client.producer().send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
}

#[tokio::test]
async fn a_want_of_a_token_always_ends_a_read() {
    let (_, client) = Script::serve(&[Reply::Status(503), Reply::Status(401)], unhurried()).await;
    assert!(matches!(client.status().await, Err(Error::Refused { status: 401, .. })));
}

#[tokio::test]
async fn an_abandoned_write_must_be_settled_before_the_next() {
    let (script, client) = Script::serve(&[Reply::Status(507), SAVED], unhurried()).await;
    let mut producer = client.producer();
    assert!(futures::FutureExt::now_or_never(producer.send(Graph::Compat, ONE_EDGE)).is_none());
    assert!(matches!(producer.send(Graph::Compat, ONE_EDGE).await, Err(Error::BadInput(_))));
    assert_eq!(producer.settle().await.unwrap(), Some(RECEIPT));
    assert_eq!((script.seqs().len(), producer.next_seq()), (2, 2));
    assert_eq!(producer.settle().await.unwrap(), None);
}

#[tokio::test]
async fn a_call_gives_up_and_a_batch_is_never_closed_twice() {
    let (script, client) = Script::serve(&[Reply::Status(503)], unhurried()).await;
    assert!(matches!(client.close_batch().await, Err(Error::Unavailable(_))));
    assert_eq!(script.requests.lock().len(), 1);
    let hasty = client.with_options(Options { patience: Duration::from_millis(50), ..unhurried() });
    assert!(matches!(hasty.status().await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn a_stream_that_is_cut_off_is_fetched_again_and_reads_never_go_back() {
    let replies =
        [Reply::Chunks(&["+,1,2\n", "!"]), Reply::Chunks(&["+,1", ",2\n-,3,", "4"]), Reply::Chunks(&["5,x\n"])];
    let (script, client) = Script::serve(&replies, unhurried()).await;
    let changes = client.all_changes(Batch(3), At::Latest).await.unwrap();
    assert_eq!(changes, (Batch(41), vec![Change::Removed((3, 4)), Change::Added((1, 2))]));
    assert!(matches!(client.all_pairs(At::CACHED).await, Err(Error::BadAnswer(_))));
    let requests = script.requests.lock();
    assert_eq!(requests[1].1, "/v1/graphs/compat/matching/changes?from=3");
    assert_eq!(requests[2].1, "/v1/graphs/compat/matching/pairs?min_batch=41&wait_ms=16000");
}

#[tokio::test]
async fn the_longest_request_fits_a_mebibyte() {
    let (script, client) = Script::serve(&[SAVED], unhurried()).await;
    let longest = Update::release(u64::MAX, u64::MAX, u64::MAX);
    client.producer().send(Graph::Routes, &vec![longest; Body::UPDATES_MAX]).await.unwrap();
    assert!(script.requests.lock()[0].2.len() <= 1 << 20);
}

#[tokio::test]
async fn a_booking_repeats_what_is_unknown_and_tries_anew_what_is_contended() {
    let contended = Reply::Chunks(&[r#"{"batch": 41, "granted": false, "reason": "contended"}"#]);
    let granted = Reply::Chunks(&[r#"{"batch": 42, "granted": true}"#]);
    let released = Reply::Chunks(&[r#"{"batch": 43, "position": 9}"#]);
    let (script, client) = Script::serve(&[Reply::Status(503), contended, granted, released], unhurried()).await;
    let (mut producer, claim) = (client.resume_producer("p", 1).unwrap(), Claim { left: 12, right: 40, owner: 7 });
    let outcome = producer.book(Graph::Compat, claim).await.unwrap();
    assert_eq!(outcome, ClaimOutcome { batch: Batch(42), granted: true, reason: None, held: false });
    producer.send(Graph::Compat, &[claim.release()]).await.unwrap();

    assert_eq!(script.seqs(), ["1", "1", "2", "3"]);
    let requests = script.requests.lock();
    assert_eq!([&requests[0].2, &requests[3].2], [r#"{"left":12,"right":40,"owner":7}"#, "release,12,40,7\n"]);
}

#[tokio::test]
async fn a_claim_of_unknown_outcome_cannot_be_released_until_it_is_repeated() {
    let held = Reply::Chunks(&[r#"{"batch": 9, "left": 12, "right": 40, "owner": 7}"#]);
    let anothers = Reply::Chunks(&[r#"{"batch": 9, "left": 12, "right": 40, "owner": 8}"#]);
    for (now, is_held) in [(held, true), (anothers, false)] {
        let options = Options { patience: Duration::from_secs(2), ..unhurried() };
        let (script, client) =
            Script::serve(&[Reply::Silence, Reply::Chunks(&[r#"{"batch": 4, "granted": true}"#]), now], options).await;
        let (mut producer, claim) = (client.resume_producer("p", 1).unwrap(), Claim { left: 12, right: 40, owner: 7 });
        assert!(matches!(producer.claim(Graph::Compat, claim).await, Err(Error::Unavailable(_))));
        assert!(matches!(producer.send(Graph::Compat, &[claim.release()]).await, Err(Error::BadInput(_))));
        assert_eq!(producer.claim(Graph::Compat, claim).await.unwrap().granted, is_held);
        assert!(script.requests.lock().pop().unwrap().1.contains("/left/12"));
        assert_eq!((script.seqs(), producer.next_seq()), (vec!["1".into(); 2], 2));
    }
}

#[tokio::test]
async fn a_grant_that_came_only_at_the_second_attempt_is_looked_up() {
    let granted = Reply::Chunks(&[r#"{"batch": 4, "granted": true}"#]);
    let anothers = Reply::Chunks(&[r#"{"batch": 41, "left": 12, "right": 40, "owner": 8}"#]);
    // The second graph has been dropped, and an undrop would bring its claim back.
    for (now, reason) in [(anothers, Some(Reason::NotHeld)), (Reply::Status(404), None)] {
        let (_, client) = Script::serve(&[Reply::Status(503), granted, now], unhurried()).await;
        let outcome = client.producer().claim(Graph::Compat, Claim { left: 12, right: 40, owner: 7 }).await.unwrap();
        assert_eq!((outcome.granted, outcome.reason), (reason.is_none(), reason));
    }
}

#[tokio::test]
async fn no_read_goes_back_before_the_outcome_of_a_claim() {
    let replies = [Reply::Chunks(&[r#"{"batch": 41, "granted": true}"#]), Reply::Chunks(&[""])];
    let (script, client) = Script::serve(&replies, unhurried()).await;
    client.producer().claim(Graph::Compat, Claim { left: 1, right: 2, owner: 7 }).await.unwrap();
    client.all_claims(At::CACHED).await.unwrap();
    let (_, target, _) = &script.requests.lock()[1];
    assert!(target.contains("min_batch=41&"), "{target}");
}

#[tokio::test]
async fn a_claim_that_is_judged_before_a_batch_already_seen_fails_unless_it_may_be_a_repeat() {
    let [late, early] =
        [Reply::Chunks(&[r#"{"batch": 41, "granted": true}"#]), Reply::Chunks(&[r#"{"batch": 3, "granted": true}"#])];
    let held = Reply::Chunks(&[r#"{"batch": 41, "left": 1, "right": 2, "owner": 7}"#]);
    let (script, client) = Script::serve(&[late, early, held, early], unhurried()).await;
    let (mut producer, claim) = (client.producer(), Claim { left: 1, right: 2, owner: 7 });
    producer.claim(Graph::Compat, claim).await.unwrap();
    assert!(client.resume_producer("p", 1).unwrap().claim(Graph::Compat, claim).await.unwrap().granted);
    assert!(script.requests.lock().pop().unwrap().1.contains("/left/1"));
    for _ in 0..2 {
        assert!(matches!(producer.claim(Graph::Compat, claim).await, Err(Error::HistoryChanged(_))));
    }
    assert_eq!(script.seqs(), ["1", "1", "2"], "the last claim is not sent");
}

#[tokio::test]
async fn a_proxys_own_refusal_ends_a_write_only_if_no_attempt_is_in_doubt() {
    for status in [400, 404, 409, 410, 413] {
        let replies =
            [Reply::Foreign(502), Reply::Foreign(status), Reply::Lookalike(status), Reply::Unsigned(status), SAVED];
        let (_, client) = Script::serve(&replies, unhurried()).await;
        assert_eq!(client.producer().send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
    }
    let (_, client) = Script::serve(&[Reply::Foreign(413)], unhurried()).await;
    assert!(matches!(client.producer().send(Graph::Compat, ONE_EDGE).await, Err(Error::Refused { status: 413, .. })));
}

#[tokio::test]
async fn a_producer_whose_last_request_the_cluster_has_lost_fails_once_and_goes_on_under_a_new_name() {
    let (script, client) = Script::serve(&[SAVED, Reply::Latest(0), SAVED, Reply::Latest(0)], unhurried()).await;
    let mut producer = client.producer();
    let first_name = producer.name().to_owned();
    assert_eq!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
    assert!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap_err().to_string().contains("forced recovery has lost"));
    assert_eq!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT);
    assert_ne!(producer.name(), first_name);
    let named = client.resume_producer("p", 5).unwrap().send(Graph::Compat, ONE_EDGE).await;
    assert!(named.unwrap_err().shows_loss_before(5));
    assert_eq!(script.seqs(), ["1", "2", "1", "5"]);
}

#[tokio::test]
async fn only_a_gateway_can_say_that_there_is_no_such_graph() {
    let replies = [Reply::Foreign(404), Reply::Chunks(&[r#"{"measure": "matching", "weighted": false}"#])];
    let (_, client) = Script::serve(&replies, unhurried()).await;
    assert!(client.definition(Graph::Compat).await.unwrap().is_some());
}

#[tokio::test]
async fn a_proxy_with_a_gateways_codes_cannot_say_that_there_is_no_such_graph() {
    let definition = Reply::Chunks(&[r#"{"measure": "matching", "weighted": false}"#]);
    let replies = [Reply::Status(503), Reply::Unsigned(404), definition];
    for replies in [&replies[..], &replies[1..]] {
        let (_, client) = Script::serve(replies, unhurried()).await;
        assert!(client.definition(Graph::Compat).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn a_write_or_claim_that_lands_before_a_batch_that_was_read_fails_and_no_other_is_sent() {
    let old = Reply::Chunks(&[r#"{"batch": 3, "position": 7, "granted": true}"#]);
    for is_claim in [false, true] {
        let (script, client) = Script::serve(&[Reply::Chunks(&[""]), old, old], unhurried()).await;
        client.all_pairs(At::Latest).await.unwrap();
        client.resume_producer("repeats", 5).unwrap().send(Graph::Compat, ONE_EDGE).await.unwrap();
        let mut producer = client.producer();
        let first = match is_claim {
            true => producer.claim(Graph::Compat, Claim { left: 1, right: 2, owner: 7 }).await.err(),
            false => producer.send(Graph::Compat, ONE_EDGE).await.err(),
        };
        assert!(matches!(first, Some(Error::HistoryChanged(_))), "{first:?}");
        assert!(matches!(producer.send(Graph::Compat, ONE_EDGE).await, Err(Error::HistoryChanged(_))));
        assert_eq!(script.requests.lock().len(), 3);
    }
}

#[tokio::test]
async fn no_changes_follow_a_batch_that_was_read_of_a_dropped_graph() {
    let first_batch = Reply::Chunks(&["+,2,40\n"]);
    let (_, client) = Script::serve(&[first_batch, Reply::Fingerprinted, first_batch], unhurried()).await;
    client.all_changes(Batch(41), At::Latest).await.unwrap();
    client.all_pairs(At::Latest).await.unwrap();
    let outcome = client.all_changes(Batch(41), At::Latest).await;
    assert!(matches!(outcome, Err(Error::Refused { status: 410, .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_follower_shows_the_bookmark_of_its_last_event() {
    use axum::http::{HeaderMap, StatusCode};
    const EVENT: &str = "event: bookmark\ndata: 02\n\n\
                         event: batch\nid: 4\ndata: {\"batch\":4,\"size\":0,\"weight\":0,\"claimed\":0,\
                         \"upper_bound\":0,\"edges\":0,\"graph_digest\":\"0000000000000000\",\
                         \"matching_digest\":\"0000000000000000\",\"rounds\":1}\n\n";
    let answer = async |headers: HeaderMap| {
        let (status, body) = match headers.get("roundhouse-bookmark").map(|it| it.as_bytes()) {
            None if headers["roundhouse-events"] == "bookmark" => (200, EVENT),
            Some(b"02") => (409, r#"{"error": {"from": "roundhouse", "code": "history_changed", "message": "m"}}"#),
            _ => (400, r#"{"error": {"from": "roundhouse", "code": "bad_request", "message": "an old bookmark"}}"#),
        };
        (StatusCode::from_u16(status).unwrap(), [("roundhouse-batch", "3"), ("roundhouse-bookmark", "01")], body)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let outcome = client.follow(roundhouse_client::Vertex::Left(1)).unwrap().next().await;
    assert!(matches!(outcome, Err(Error::HistoryChanged(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_write_gets_through_an_uplink_of_a_tenth_of_a_megabit() {
    let options = Options { hedge_after: Duration::from_millis(50), ..Options::default() };
    // Three copies of 25 kB share it.
    let (_, client) = Script::serve(&[Reply::SavedAfter(Duration::from_secs(6)); 1_000], options).await;
    let updates = vec![Update::insert(u64::MAX, u64::MAX); 500];
    assert_eq!(client.producer().send(Graph::Compat, &updates).await.unwrap(), RECEIPT);
}

#[tokio::test]
async fn a_sticky_follower_leaves_a_gateway_that_has_no_news() {
    let replies = [Reply::Chunks(&[": no news\n\n"]), Reply::Status(400)];
    let (script, client) = Script::serve(&replies, Options { sticky: true, ..unhurried() }).await;
    client.follow(roundhouse_client::Vertex::Left(1)).unwrap().next().await.unwrap_err();
    let requests = script.requests.lock();
    assert_ne!(requests[0].0, requests[1].0);
}

#[tokio::test]
async fn a_call_on_a_missing_graph_ends_although_a_proxy_has_a_page_of_its_own_for_that() {
    let (page, list) = (Reply::Foreign(404), Reply::Chunks(&[r#"{"graphs": [{"name": "routes"}]}"#]));
    let replies =
        [&[page, page, page, list].repeat(3)[..], &[SAVED, Reply::Status(503), page, page, page, SAVED]].concat();
    let (_, client) = Script::serve(&replies, unhurried()).await;
    assert!(client.definition(Graph::Compat).await.unwrap().is_none());
    let mut producer = client.producer();
    assert!(matches!(producer.send(Graph::Compat, ONE_EDGE).await, Err(Error::Refused { status: 404, .. })));
    assert_eq!(producer.send(Graph::Routes, ONE_EDGE).await.unwrap(), RECEIPT, "the list has it");
    assert_eq!(producer.send(Graph::Compat, ONE_EDGE).await.unwrap(), RECEIPT, "it was in doubt");
}

/// A gateway that an upload takes 6 s to reach, if it has the link to itself.
fn behind_a_slow_uplink() -> axum::Router {
    let link = Arc::new(tokio::sync::Mutex::new(()));
    let upload = async move |_: String| {
        for _ in 0..100 {
            let _turn = link.lock().await;
            tokio::time::sleep(Duration::from_millis(60)).await;
        }
        r#"{"batch": 41, "position": 7}"#
    };
    axum::Router::new().fallback(upload)
}

#[tokio::test]
async fn a_write_gets_through_whose_upload_takes_half_the_patience() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options =
        Options { hedge_after: Duration::from_millis(100), patience: Duration::from_secs(12), ..Options::default() };
    let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap().with_options(options);
    tokio::spawn(axum::serve(listener, behind_a_slow_uplink()).into_future());
    let updates = vec![Update::insert(u64::MAX, u64::MAX); Body::UPDATES_MAX];
    let outcome = client.producer().send(Graph::Compat, &updates).await;
    assert!(!matches!(outcome, Err(Error::Unavailable(_))), "its copies have shared the link");
    assert_eq!(outcome.unwrap(), RECEIPT);
}

#[tokio::test]
async fn a_write_gets_through_to_three_gateways_whose_probes_wait_behind_its_upload() {
    let probe = axum::routing::get(async || tokio::time::sleep(Duration::from_secs(4)).await);
    let (gateway, mut addresses) = (behind_a_slow_uplink().route("/healthz", probe), Vec::new());
    for _ in 0..3 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(axum::serve(listener, gateway.clone()).into_future());
    }
    let options =
        Options { hedge_after: Duration::from_millis(100), patience: Duration::from_secs(40), ..Options::default() };
    let client = Client::new(addresses).unwrap().with_options(options);
    let updates = vec![Update::insert(u64::MAX, u64::MAX); Body::UPDATES_MAX];
    assert_eq!(client.producer().send(Graph::Compat, &updates).await.unwrap(), RECEIPT);
}

#[tokio::test]
async fn a_read_of_a_batch_that_is_gone_ends_although_a_proxy_has_a_page_of_its_own_for_that() {
    use axum::http::{HeaderMap, StatusCode};
    let answer = async |headers: HeaderMap| match headers.contains_key("roundhouse-avoid-404") {
        true => (StatusCode::BAD_REQUEST, r#"{"error": {"from": "roundhouse", "code": "gone", "message": "m"}}"#),
        false => (StatusCode::GONE, "<h1>Not here</h1>"),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    let outcome = client.matching(At::Exactly(Batch(3))).await;
    assert!(matches!(outcome, Err(Error::Refused { status: 410, .. })), "{outcome:?}");
}
