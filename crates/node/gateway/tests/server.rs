//! The server on real sockets: the corners of HTTP/1.1, and clients who take a place and do nothing with it.

use std::io::{self, BufRead, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::routing::{get, post};
use futures::{StreamExt, stream};
use proptest::prelude::*;
use roundhouse_gateway::{BODY_BYTES_MAX, Limits, serve};
use roundhouse_linux::{Folder, Identity};
use roundhouse_model::NodeId;

const GET: &str = "GET /hello HTTP/1.1\r\nHost: x\r\n\r\n";
const CLOSE: &str = "GET /hello HTTP/1.1\r\nConnection: close\r\n\r\n";
const LONG_PIECES: usize = 64;
/// More than the kernel takes for a client that does not read.
const LARGE_BYTES: usize = 8 << 20;

fn limits() -> Limits {
    Limits { waiting_max: 100, ..Limits::within(1 << 20) }
}

/// A server with small caps. It lasts as long as the tests' process.
fn start() -> SocketAddr {
    start_within(limits())
}

fn start_within(limits: Limits) -> SocketAddr {
    let pieces = |last: fn() -> io::Result<&'static str>| {
        move || async move { Body::from_stream(stream::iter([Ok("one"), last()])) }
    };
    let long = || async {
        Body::from_stream(stream::iter((0..LONG_PIECES).map(|piece| io::Result::Ok(vec![piece as u8; 300_000]))))
    };
    let events = || async {
        let body = Body::from_stream(stream::iter([io::Result::Ok("news")]).chain(stream::pending()));
        ([("content-type", "text/event-stream")], body)
    };
    let large = Bytes::from(vec![b'z'; LARGE_BYTES]);
    let router = axum::Router::new()
        .route("/hello", get("hello"))
        .route("/echo", post(|body: Bytes| async { body }))
        .route("/v1/graphs/g/updates", post(std::future::pending::<()>))
        .route("/v1/graphs/g/matching/claims", post("judged"))
        .route("/v1/graphs/other/updates", post("saved"))
        .route("/v1/graphs/g/matching", get(async || format!("<{}>", std::thread::current().name().unwrap_or(""))))
        .route("/whole", get(pieces(|| Ok("two"))))
        .route("/broken", get(pieces(|| Err(io::Error::other("lost")))))
        .route("/events", get(events))
        .route("/large", get(large))
        .route("/long", get(long));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    // A new one, since a folder that an earlier run has left may be of another format.
    let path = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
    let folder = Arc::new(Folder::open(&path, Identity { cluster: 1, node: NodeId(0) }).unwrap());
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            serve(listener.try_into().unwrap(), router, None, limits, folder).await.unwrap();
        })
    });
    address
}

fn open(address: SocketAddr, sent: impl AsRef<[u8]>) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.write_all(sent.as_ref()).unwrap();
    socket
}

fn rest(mut socket: TcpStream) -> io::Result<String> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).map(|_| String::from_utf8_lossy(&bytes).into_owned())
}

fn echo_head(body_bytes: usize) -> String {
    format!("POST /echo HTTP/1.1\r\nConnection: close\r\nContent-Length: {body_bytes}\r\n\r\n")
}

#[test]
fn pipelined_requests_are_answered_in_order_wherever_the_packets_end() {
    let chunked = "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n1\r\nc\r\n0\r\nT: 1\r\n\r\n";
    let sent = format!("{GET}HEAD /hello HTTP/1.1\r\n\r\n{chunked}GET /whole HTTP/1.1\r\n\r\n{}def", echo_head(3));
    let address = start();
    for piece_bytes in [1, 7, sent.len()] {
        let mut socket = open(address, "");
        for piece in sent.as_bytes().chunks(piece_bytes) {
            socket.write_all(piece).unwrap();
            std::thread::sleep(Duration::from_micros(200));
        }
        let answers = rest(socket).unwrap();
        let bodies: Vec<_> =
            answers.split("HTTP/1.1 200 OK").skip(1).map(|answer| answer.split_once("\r\n\r\n").unwrap().1).collect();
        assert_eq!(bodies, ["hello", "", "abc", "3\r\none\r\n3\r\ntwo\r\n0\r\n\r\n", "def"]);
    }
}

#[test]
fn a_client_that_connects_sends_and_closes_its_half_gets_its_answer_in_one_piece() {
    let address = start();
    let is_whole = || {
        let (mut socket, mut answer) = (open(address, echo_head(2)), [0; 512]);
        // The body and the end then come in one packet.
        rustix::net::sockopt::set_tcp_cork(&socket, true).unwrap();
        socket.write_all(b"ok").and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
        socket.read(&mut answer).is_ok_and(|count| answer[..count].ends_with(b"ok"))
    };
    // A busy machine may hold the server up for so long that it must ask whether the client is still there.
    assert!((0..300).any(|_| is_whole()));
}

#[test]
fn a_busy_gateway_answers_lookups_on_further_threads_and_all_else_in_order_on_its_own() {
    const LOOKUP: &str = "GET /v1/graphs/g/matching HTTP/1.1\r\n\r\n";
    let address = start_within(Limits { lanes: 2, ..Limits::within(8 << 20) });
    let bodies = |sent: String| {
        let answers = rest(open(address, sent)).unwrap();
        let answers = answers.split("HTTP/1.1 200 OK").skip(1);
        Vec::from_iter(answers.map(|answer| answer.split_once("\r\n\r\n").unwrap().1)).join(" ")
    };
    let ask = || bodies(format!("{LOOKUP}{LOOKUP}{LOOKUP}{GET}{LOOKUP}{LOOKUP}{}ok", echo_head(2)));
    assert_eq!(ask(), "<> <> <> hello <> <> ok");
    let _held = [(); 16].map(|()| open(address, "POST /v1/graphs/g/updates HTTP/1.1\r\n\r\n"));
    assert!((0..300).any(|_| ask() == "<> <lane> <lane> hello <> <lane> ok"));

    // Requests that wait in the lanes take none of the turns that others need.
    let _crowd = [(); 100].map(|()| {
        let mut socket = open(address, format!("{LOOKUP}POST /v1/graphs/g/updates HTTP/1.1\r\n\r\n"));
        socket.read_exact(&mut [0]).map(|()| socket).unwrap()
    });
    assert_eq!(bodies(format!("{}ok", echo_head(2))), "ok");
}

#[test]
fn a_client_that_expects_100_continue_gets_it() {
    let mut socket = open(start(), echo_head(2).replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n"));
    let mut interim = [0; 25];
    socket.read_exact(&mut interim).unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket.write_all(b"ok").unwrap();
    assert!(rest(socket).unwrap().ends_with("\r\n\r\nok"));
}

#[test]
fn what_cannot_be_read_gets_an_error_body_even_if_the_client_sends_it_all_first() {
    let post = |headers: &str, body: &str| format!("POST /echo HTTP/1.1\r\n{headers}\r\n\r\n{body}");
    let address = start();
    for (status, sent) in [
        (400, "nonsense\r\n\r\n".into()),
        (400, post("Content-Length: -1", "")),
        (400, post("Content-Length: 1\r\nContent-Length: 2", "ab")),
        (400, post("Content-Length: 1\r\nTransfer-Encoding: chunked", "0\r\n\r\n")),
        (400, post("Transfer-Encoding: gzip, chunked", "0\r\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "1\r\nab\r\n0\r\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "2;x\nyy\r\nab\r\n0\r\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "2\r\nab\n0\r\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "2\r\nab\r\n0\r\n\n")),
        (400, post("Transfer-Encoding: chunked", "2\r\nab\r\n0\r\nT: 1\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "2\r\nab\r\n\r\n\r\n")),
        (400, post("Transfer-Encoding: chunked", "2 \r\nab\r\n0\r\n\r\n")),
        (400, post("Connection: close\nContent-Length: 2", "ab")),
        (400, post("Connection: close\r\nHost: a\r\nHost: b", "")),
        (413, post("Transfer-Encoding: chunked", "ffffffffffffffff\r\n")),
        (413, post("Content-Length: 18446744073709551615", "")),
        (413, echo_head(20 * BODY_BYTES_MAX) + &"x".repeat(20 * BODY_BYTES_MAX)),
        (431, post(&format!("Padding: {}", "x".repeat(100_000)), "")),
    ] {
        let answer = rest(open(address, sent)).unwrap();
        assert!(
            answer.starts_with(&format!("HTTP/1.1 {status} ")) && answer.contains(r#"{"error":{"code":"#),
            "{answer}"
        );
    }
}

/// The kernel charges for a whole packet until its last byte is read, so half a line left there can close the window.
#[test]
fn a_body_in_tiny_chunks_never_stalls_on_half_a_line() {
    let head = "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n";
    let chunks = format!("5;{}\r\nhello\r\n", "x".repeat(200)).repeat(20_000);
    let mut socket = open(start(), head);
    socket.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.write_all((chunks + "0\r\n\r\n").as_bytes()).unwrap();
    assert!(rest(socket).unwrap().ends_with(&"hello".repeat(20_000)));
}

/// The same for half a request, which the end of a full window nearly always cuts off.
#[test]
fn a_flood_of_pipelined_requests_never_stalls_on_half_of_one() {
    let post = |bytes| format!("POST /hello HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n{}", "x".repeat(bytes));
    let padded = format!("GET /hello HTTP/1.1\r\nPadding: {}\r\n\r\n", "x".repeat(7_000));
    let address = start();
    for (requests, count) in [(post(4_000), 2_000), (padded.clone(), 1_000), (post(100_000) + &padded.repeat(9), 100)] {
        let socket = open(address, "");
        let (mut writer, sent) = (socket.try_clone().unwrap(), requests.repeat(count) + CLOSE);
        let sent_count = sent.matches("HTTP/1.1").count();
        std::thread::spawn(move || writer.write_all(sent.as_bytes()));
        assert_eq!(rest(socket).unwrap().matches("HTTP/1.1").count(), sent_count);
    }
}

#[test]
fn a_broken_stream_never_looks_whole() {
    let address = start();
    assert!(rest(open(address, "GET /broken HTTP/1.1\r\n\r\n")).unwrap().ends_with("3\r\none\r\n"));
    assert!(rest(open(address, "GET /whole HTTP/1.0\r\n\r\n")).unwrap().ends_with("\r\n\r\nonetwo"));
    assert!(rest(open(address, "GET /broken HTTP/1.0\r\n\r\n")).is_err());
}

#[test]
fn a_reader_who_falls_behind_gets_every_byte() {
    let socket = open(start(), "GET /long HTTP/1.0\r\n\r\n");
    std::thread::sleep(Duration::from_millis(200));
    let expected: String = (0..LONG_PIECES).map(|piece| char::from(piece as u8).to_string().repeat(300_000)).collect();
    assert!(rest(socket).unwrap().split_once("\r\n\r\n").unwrap().1 == expected);
}

#[test]
fn p7_clients_who_dawdle_give_way_to_those_who_do_not() {
    let (address, limits) = (start(), limits());
    let dawdlers = [
        (limits.waiting_max, "GET /hello HTTP/1.1\r\nHalf: ".to_owned()),
        (limits.uploads_max, echo_head(BODY_BYTES_MAX) + "half"),
        (limits.downloads_max, "GET /large HTTP/1.1\r\n\r\n".to_owned()),
    ];
    for (count_max, sent) in dawdlers {
        let mut crowd: Vec<_> = (0..count_max + 10).map(|_| open(address, &sent)).collect();
        std::thread::sleep(Duration::from_millis(300));
        assert!(rest(open(address, CLOSE)).unwrap().ends_with("hello"));
        let body = "y".repeat(BODY_BYTES_MAX);
        assert!(rest(open(address, echo_head(body.len()) + &body)).unwrap().ends_with(&body));
        let first = rest(crowd.remove(0));
        assert!(!first.as_ref().is_ok_and(|answer| answer.len() >= LARGE_BYTES));
        assert!(!first.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock), "the oldest was not dropped");
    }
}

/// The status of the answer, and the socket with the rest of it.
fn ask(address: SocketAddr, path: &str) -> (u16, TcpStream) {
    let (mut socket, mut line) = (open(address, format!("GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n")), [0; 12]);
    socket.read_exact(&mut line).unwrap();
    (str::from_utf8(&line[9..]).unwrap().parse().unwrap(), socket)
}

/// Asks until it gets 200, for half a minute at most.
fn insist(address: SocketAddr, path: &str) -> TcpStream {
    let mut answers = (0..300).map(|_| ask(address, path)).inspect(|_| std::thread::sleep(Duration::from_millis(100)));
    answers.find(|answer| answer.0 == 200).expect("nobody gave way").1
}

#[test]
fn subscribers_over_the_cap_get_429_and_cut_off_neither_subscribers_nor_downloads() {
    let address = start();
    let mut admitted = Vec::from_iter((0..limits().subscriptions_max).map(|_| ask(address, "/events")));
    for (status, socket) in (0..4 * limits().streams_max).map(|_| ask(address, "/events")) {
        assert!(status == 429 && rest(socket).unwrap().contains("Retry-After: 1"));
    }
    assert!(rest(ask(address, "/long").1).unwrap().ends_with("\r\n0\r\n\r\n"));
    // Nothing is ever written to this one again, so only its closing shows that it has gone.
    let mut leaving = io::BufReader::new(admitted.pop().unwrap().1).lines();
    assert!(leaving.any(|line| line.unwrap() == "news"));
    drop(leaving);
    let _successor = insist(address, "/events");
    for (status, socket) in admitted {
        socket.set_nonblocking(true).unwrap();
        assert!(status == 200 && rest(socket).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
    }
}

#[test]
fn p7_streams_whose_clients_have_stalled_give_way() {
    let address = start();
    let crowd = Vec::from_iter((0..limits().streams_max).map(|_| ask(address, "/long")));
    assert!(rest(insist(address, "/long")).unwrap().ends_with("\r\n0\r\n\r\n"));
    let is_cut_off = |(_, socket)| !rest(socket).is_ok_and(|answer| answer.ends_with("\r\n0\r\n\r\n"));
    assert_eq!(crowd.into_iter().map(is_cut_off).filter(|&is_cut_off| is_cut_off).count(), 1);
}

/// It may carry a source's position, and so take several times the memory that a read is given.
#[test]
fn p7_a_write_without_a_body_takes_no_turn_of_a_read() {
    let address = start();
    let write = "POST /v1/graphs/g/updates?source=s HTTP/1.1\r\n\r\n";
    let _crowd = Vec::from_iter((0..limits().reads_max).map(|_| open(address, write)));
    for _ in 0..10 {
        assert!(rest(open(address, CLOSE)).unwrap().ends_with("hello"));
    }
}

#[test]
fn a_flood_of_writes_that_wait_holds_up_neither_claims_nor_another_graph() {
    let post = |route: &str, bytes| {
        format!(
            "POST /v1/graphs/{route} HTTP/1.1\r\nConnection: close\r\nContent-Length: {bytes}\r\n\r\n{}",
            "x".repeat(bytes)
        )
    };
    for flood_bytes in [4_000, 100_000] {
        let address = start_within(Limits { writes_max: 24, ..Limits::within(8 << 20) });
        let _flood = [(); 50].map(|()| open(address, post("g/updates", flood_bytes)));
        for bytes in [50, 4_000, 20_000, 100_000].repeat(5) {
            assert!(rest(open(address, post("g/matching/claims", bytes))).unwrap().ends_with("judged"));
            assert!(rest(open(address, post("other/updates", bytes))).unwrap().ends_with("saved"));
        }
    }
}

#[test]
fn damaged_requests_leave_it_serving() {
    let address = start();
    let sound =
        format!("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n{GET}{}ab", echo_head(2));
    proptest!(|(damage in prop::collection::vec((0..sound.len(), any::<u8>()), 0..4), length in 0..=sound.len())| {
        let mut sent = sound.clone().into_bytes();
        damage.into_iter().for_each(|(at, byte)| sent[at] = byte);
        let socket = open(address, &sent[..length]);
        let _ = socket.shutdown(Shutdown::Write);
        prop_assert!(!rest(socket).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
        prop_assert!(rest(open(address, CLOSE)).unwrap().ends_with("hello"));
    });
}

/// Some clients end a body with a line break that its length leaves out.
#[test]
fn bytes_behind_the_last_request_do_not_cost_its_answer() {
    let address = start();
    assert!(rest(open(address, format!("{}ok\r\n", echo_head(2)))).unwrap().ends_with("ok"));
    let long = rest(open(address, "GET /long HTTP/1.1\r\nConnection: close\r\n\r\n\r\n")).unwrap();
    assert!(long.ends_with("\r\n0\r\n\r\n"));
}
