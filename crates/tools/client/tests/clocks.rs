//! Writes that are resumed while clocks disagree, against a gateway that has forgotten their producer.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::http::{HeaderMap, StatusCode};
use futures::FutureExt;
use roundhouse_client::{Client, Error, Graph, Options, Producer, Update};

const ONE_EDGE: &[Update] = &[Update::insert(1, 2)];
const TWO_HOURS: Duration = Duration::from_secs(7200);

/// A client of a gateway whose clock shows `time`, and that applies whatever has its ticket.
async fn client_at(time: SystemTime) -> Client {
    client_with_log_at(time, time).await
}

/// The same, if the log's clock, which never falls, shows `log_time`.
async fn client_with_log_at(time: SystemTime, log_time: SystemTime) -> Client {
    let log_ms = log_time.duration_since(UNIX_EPOCH).unwrap().as_millis();
    let answer = async move |headers: HeaderMap| {
        let status = if headers["roundhouse-ticket"] == "5" { StatusCode::OK } else { StatusCode::PRECONDITION_FAILED };
        let headers = [
            ("date", httpdate::fmt_http_date(time)),
            ("roundhouse-ticket", "5".into()),
            ("roundhouse-time", log_ms.to_string()),
        ];
        (status, headers, r#"{"batch": 41, "position": 7}"#)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    client.with_options(Options { hedge_after: Duration::from_secs(20), ..Options::default() })
}

/// Whether a new run has the first request of the producer `name` applied.
async fn is_applied(name: &str, sent_at: SystemTime, gateway_time: SystemTime) -> bool {
    is_applied_by(&client_at(gateway_time).await, name, sent_at).await
}

async fn is_applied_by(client: &Client, name: &str, sent_at: SystemTime) -> bool {
    let mut producer = client.resume_producer(name, 1).unwrap().in_doubt_since(Some(sent_at));
    match producer.send(Graph::Compat, ONE_EDGE).await {
        Err(Error::Forgotten) => false,
        outcome => outcome.map(|_| true).unwrap(),
    }
}

fn in_doubt(client: &Client) -> Producer {
    let mut producer = client.producer();
    assert!(producer.send(Graph::Compat, ONE_EDGE).now_or_never().is_none());
    producer
}

#[tokio::test]
async fn a_resumed_write_is_as_old_as_the_gateways_clock_says() {
    let now = SystemTime::now();
    assert!(is_applied("p", now, now).await);
    assert!(!is_applied("p", now, now + TWO_HOURS).await);
}

#[tokio::test]
async fn a_resumed_write_from_the_future_may_have_any_age() {
    let now = SystemTime::now();
    assert!(is_applied("p", now + Duration::from_secs(60), now).await);
    assert!(!is_applied("p", now + TWO_HOURS, now).await);
}

#[tokio::test]
async fn a_client_whose_clock_is_ahead_hands_on_the_gateways_time() {
    let gateway_time = SystemTime::now() - TWO_HOURS;
    let client = client_at(gateway_time).await;
    client.producer().send(Graph::Compat, ONE_EDGE).await.unwrap();
    let sent_at = in_doubt(&client).sent_at().unwrap();
    assert!(!is_applied("p", sent_at, gateway_time + TWO_HOURS).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_random_name_shows_that_the_clock_of_the_client_and_its_gateway_has_gone_back() {
    let (now, producer) = (SystemTime::now(), client_at(SystemTime::now()).await.producer());
    assert!(is_applied(producer.name(), now, now).await);
    // The wall clock was two hours further when the name was made, and the uptime was the same.
    let [start, seconds, boot] = Vec::from_iter(producer.name().splitn(3, '.'))[..] else { panic!("it has no mark") };
    let name = format!("{start}.{:x}.{boot}", u64::from_str_radix(seconds, 16).unwrap() + TWO_HOURS.as_secs());
    assert!(!is_applied(&name, now, now).await);
}

#[tokio::test]
async fn a_write_ages_within_its_run_although_the_wall_clock_is_set_back() {
    let mut producer = in_doubt(&client_at(SystemTime::now()).await);
    tokio::time::pause();
    tokio::time::advance(TWO_HOURS).await;
    tokio::time::resume();
    assert!(!is_applied("p", producer.sent_at().unwrap(), SystemTime::now()).await);
    assert!(matches!(producer.settle().await, Err(Error::Forgotten)));
}

/// Only the log's clock shows that time has passed.
#[tokio::test]
async fn a_write_ages_between_runs_although_all_clocks_are_set_back() {
    let time = SystemTime::now();
    assert!(is_applied("p", time, time).await);
    tokio::time::pause();
    tokio::time::advance(TWO_HOURS).await;
    tokio::time::resume();
    let client = client_with_log_at(time, time + TWO_HOURS).await;
    assert!(!is_applied_by(&client, "p", time).await, "it is applied twice");
}
