//! The server behind TLS: what passes through it, and what a client costs.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::routing::{get, post};
use futures::{StreamExt, stream};
use roundhouse_gateway::{BODY_BYTES_MAX, Limits, serve_tls};
use roundhouse_keys::{Keys, client_tls};
use roundhouse_linux::{Folder, Identity};
use roundhouse_model::NodeId;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::oneshot;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, HandshakeKind, NamedGroup, StreamOwned};

const GET: &str = "GET /hello HTTP/1.1\r\n\r\n";

const READ_TOKEN: &str = "fedcba9876543210";

type Client = StreamOwned<ClientConnection, TcpStream>;

/// A server on a thread of its own, whose heap is counted.
struct Server {
    address: SocketAddr,
    tls: ClientConfig,
    stop: oneshot::Sender<()>,
    heap_bytes_max: mpsc::Receiver<u64>,
    /// `/pause` stops the whole server between two waits at this.
    pause: Arc<Barrier>,
}

impl Server {
    fn start(limits: Limits) -> Self {
        Self::start_with(limits, None)
    }

    fn start_with(limits: Limits, token: Option<&str>) -> Self {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let keys = Keys::at(folder.path());
        keys.make_missing(&["gateway".into()]).unwrap();
        let tokens = token.map(|token| {
            std::fs::write(folder.path().join("admin.token"), token).unwrap();
            std::fs::write(folder.path().join("read.token"), READ_TOKEN).unwrap();
            Arc::new(keys.tokens())
        });
        let certificate = keys.gateway_tls().unwrap().unwrap();
        let broken = || async { Body::from_stream(stream::iter([Ok("one"), Err(io::Error::other("lost"))])) };
        let (pause, count) = (Arc::new(Barrier::new(2)), Arc::new(AtomicUsize::new(0)));
        let pausing = pause.clone();
        let router = axum::Router::new()
            .route("/pause", get(move || async move { (0..2).for_each(|_| _ = pausing.wait()) }))
            .route("/count", post(move || async move { (count.fetch_add(1, SeqCst) + 1).to_string() }))
            .route("/hello", get("hello"))
            .route("/echo", post(|body: Bytes| async { body }))
            .route("/long", get(|| async { vec![7; 20_000_000] }))
            .route("/quiet", get(|| async { Body::from_stream(stream::pending::<io::Result<Bytes>>()) }))
            .route(
                "/endless",
                get(|| async { Body::from_stream(stream::repeat_with(|| io::Result::Ok(vec![7; 30_000]))) }),
            )
            .route(
                "/news",
                get(|| async { Body::from_stream(stream::iter([io::Result::Ok("one")]).chain(stream::pending())) }),
            )
            .route("/poll", get(std::future::pending::<()>))
            .route(
                "/stream",
                get(|| async { Body::from_stream(stream::iter([(); 30].map(|()| io::Result::Ok(vec![7; 100_000])))) }),
            )
            .route("/broken", get(broken));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let ((stop, stopped), (report, heap_bytes_max)) = (oneshot::channel(), mpsc::channel());
        let tls = client_tls(Some(&folder.path().join("ca.pem"))).unwrap();
        std::thread::spawn(move || {
            // A simulated one would count as heap.
            let disk =
                Arc::new(Folder::open(&folder.path().join("node"), Identity { cluster: 1, node: NodeId(0) }).unwrap());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let heap = allocation_counter::measure(|| {
                runtime.block_on(async {
                    tokio::spawn(serve_tls(listener.try_into().unwrap(), certificate, router, tokens, limits, disk));
                    let _ = stopped.await;
                });
            });
            report.send(heap.bytes_max)
        });
        Self { address, tls, stop, heap_bytes_max, pause }
    }

    fn open(&self, sent: impl AsRef<[u8]>) -> Client {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_nodelay(true).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let session = ClientConnection::new(Arc::new(self.tls.clone()), "gateway".try_into().unwrap()).unwrap();
        let mut client = StreamOwned::new(session, socket);
        client.write_all(sent.as_ref()).and_then(|()| client.flush()).unwrap();
        client
    }

    fn heap_bytes_max(self) -> u64 {
        self.stop.send(()).unwrap();
        self.heap_bytes_max.recv().unwrap()
    }
}

/// Fails unless the server ends the connection in TLS's orderly way.
fn rest(mut client: Client) -> io::Result<Vec<u8>> {
    let mut answer = Vec::new();
    client.read_to_end(&mut answer).map(|_| answer)
}

fn hears_hello(client: &mut Client) -> bool {
    let mut answer = [0; 512];
    client.read(&mut answer).is_ok_and(|count| answer[..count].ends_with(b"hello"))
}

#[test]
fn every_byte_passes_wherever_the_records_end_and_when_the_keys_change() {
    let mut server = Server::start(Limits::within(8 << 20));
    let body = Vec::from_iter((0..BODY_BYTES_MAX).map(|at| (at % 251) as u8));
    for record_bytes_max in [None, Some(100)] {
        server.tls.max_fragment_size = record_bytes_max;
        let mut client = server.open(format!("POST /echo HTTP/1.1\r\nContent-Length: {BODY_BYTES_MAX}\r\n\r\n"));
        client.conn.refresh_traffic_keys().unwrap();
        client.write_all(&body).unwrap();
        client.conn.send_close_notify();
        client.flush().unwrap();
        assert!(rest(client).unwrap().ends_with(&body));
    }
}

#[test]
fn a_write_acts_if_its_client_has_only_finished_sending_and_not_if_it_has_hung_up() {
    let server = Server::start(Limits::within(8 << 20));
    let mut clients = [(); 3].map(|()| server.open(GET));
    assert!(clients.iter_mut().all(hears_hello));
    let _pausing = server.open("GET /pause HTTP/1.1\r\n\r\n");
    server.pause.wait();
    for (client, ends_in_order) in clients.iter_mut().zip([false, true, true]) {
        client.write_all(b"POST /count HTTP/1.1\r\n\r\n").unwrap();
        ends_in_order.then(|| client.conn.send_close_notify());
        client.flush().unwrap();
    }
    let [abrupt, orderly, listening] = clients;
    drop((abrupt, orderly));
    // After a shorter pause nobody has moved on.
    std::thread::sleep(Duration::from_secs(1));
    server.pause.wait();
    assert!(rest(listening).unwrap().starts_with(b"HTTP/1.1 200 OK\r\n"));
    assert!(rest(server.open("POST /count HTTP/1.0\r\n\r\n")).unwrap().ends_with(b"\r\n\r\n2"));
}

#[test]
fn a_reader_who_falls_behind_gets_every_byte() {
    let server = Server::start(Limits::within(8 << 20));
    let slow = server.open("GET /long HTTP/1.0\r\n\r\n");
    assert!(rest(server.open("GET /long HTTP/1.0\r\n\r\n")).unwrap() == rest(slow).unwrap());
}

#[test]
fn a_handshake_takes_the_cheapest_way() {
    let session = Server::start(Limits::within(8 << 20)).open(GET).conn;
    let group = session.negotiated_key_exchange_group().map(|group| group.name());
    assert_eq!((session.handshake_kind(), group), (Some(HandshakeKind::Full), Some(NamedGroup::X25519)));
}

#[test]
fn a_broken_stream_never_looks_whole() {
    assert!(rest(Server::start(Limits::within(8 << 20)).open("GET /broken HTTP/1.0\r\n\r\n")).is_err());
}

/// Python, for one, does not mind if TLS's own end is missing.
#[test]
fn a_broken_stream_never_looks_whole_to_a_client_that_reads_until_the_connection_ends() {
    let server = Server::start(Limits::within(8 << 20));
    assert_eq!(rest(server.open("GET /broken HTTP/1.0\r\n\r\n")).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
}

/// It even takes a reset for that end, so only a length can tell it that a gateway has died in the middle.
#[test]
fn a_stream_comes_with_its_length_to_a_client_that_knows_no_chunks() {
    let server = Server::start(Limits::within(8 << 20));
    for client in (0..6).map(|_| server.open("GET /stream HTTP/1.0\r\n\r\n")) {
        let answer = String::from_utf8(rest(client).unwrap()).unwrap();
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        assert!(head.contains("Content-Length: 3000000") && body.len() == 3_000_000, "{head}");
    }
}

#[test]
fn a_refusal_reaches_a_client_that_sends_it_all_first() {
    let server = Server::start(Limits::within(8 << 20));
    let request = [&b"POST /echo HTTP/1.1\r\nContent-Length: 9000000\r\n\r\n"[..], &vec![0; 9_000_000]].concat();
    assert!(rest(server.open(request)).unwrap().starts_with(b"HTTP/1.1 413"));
}

#[test]
fn a_client_without_tls_is_hung_up_on() {
    let server = Server::start(Limits::within(8 << 20));
    let mut socket = TcpStream::connect(server.address).unwrap();
    socket.write_all(GET.as_bytes()).unwrap();
    assert_eq!(socket.read(&mut [0; 512]).unwrap_or(0), 0);
}

#[test]
fn p7_a_full_house_stays_connected_within_its_share_and_the_longest_idle_gives_way() {
    const SHARE_BYTES: u64 = 4 << 20;
    let limits = Limits::within(SHARE_BYTES);
    let server = Server::start(limits);
    let greeted = || Some(server.open(GET)).and_then(|mut client| hears_hello(&mut client).then_some(client));
    let mut clients = Vec::from_iter((0..limits.tls_max).map(|_| greeted().unwrap()));
    for client in &mut clients {
        client.write_all(GET.as_bytes()).unwrap();
        assert!(hears_hello(client));
    }
    let _newcomer = greeted().unwrap();
    clients.iter().for_each(|client| client.sock.set_nonblocking(true).unwrap());
    let is_open = |client: &&Client| client.sock.peek(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
    assert_eq!(clients.iter().filter(is_open).count(), limits.tls_max - 1);

    let most_of_a_record = [&[23, 3, 3, 0x41, 0][..], &[0; 16_600]].concat();
    clients.iter_mut().for_each(|client| drop(client.sock.write_all(&most_of_a_record)));
    let _honest = greeted().unwrap();
    let heap_bytes = server.heap_bytes_max();
    println!("{} clients took {} bytes each", limits.tls_max, heap_bytes / limits.tls_max as u64);
    assert!(heap_bytes < SHARE_BYTES, "{heap_bytes} bytes");
}

#[test]
fn clients_without_a_token_displace_nobody_who_has_one() {
    const TOKEN: &str = "0123456789abcdef";
    let large = "POST /echo HTTP/1.1\r\nContent-Length: 9000\r\n\r\nhalf";
    let with_token = |request: &str| request.replacen("\r\n", &format!("\r\nAuthorization: Bearer {TOKEN}\r\n"), 1);
    let limits = Limits::within(1 << 20);
    let server = Server::start_with(limits, Some(TOKEN));
    let mut holders = ["GET /quiet HTTP/1.1\r\n\r\n", large, GET].map(|request| server.open(with_token(request)));
    assert!(hears_hello(&mut holders[2]));
    let mut strangers = Vec::new();
    for sent in ["\x01\r\n\r\n", large, "GET /hello HTTP/1.1\r\nAuthorization: Bearer guess\r\n\r\n", "GE"] {
        strangers.extend((0..2 * limits.tls_max).map(|_| server.open(sent)));
    }
    for _ in 0..2 * limits.downloads_max {
        strangers.push(server.open("GE"));
        strangers.last_mut().unwrap().sock.write_all(&[23, 3, 3, 0x41, 0, 0]).unwrap();
    }
    assert!(hears_hello(&mut server.open(with_token(GET))), "a newcomer with a token gets in");
    for holder in &mut holders {
        holder.sock.set_nonblocking(true).unwrap();
        assert!(holder.read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock));
    }
}

#[test]
fn a_reader_takes_neither_the_turns_of_writers_nor_their_places() {
    const TOKEN: &str = "0123456789abcdef";
    let head = |line: &str, token: &str, body_bytes: usize| {
        format!(
            "{line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nConnection: close\r\nContent-Length: {body_bytes}\r\n\r\n"
        )
    };
    let limits = Limits::within(1 << 20);
    let server = Server::start_with(limits, Some(TOKEN));
    let mut writer = server.open(head("POST /echo", TOKEN, 9000) + "half");
    let polls = (0..2 * limits.writes_max).map(|_| head("GET /poll", READ_TOKEN, 1) + "x");
    let stalled = (0..2 * limits.uploads_max).map(|_| head("POST /echo", READ_TOKEN, 9000) + "half");
    let _readers = Vec::from_iter(polls.chain(stalled).map(|sent| server.open(sent)));
    assert!(rest(server.open(head("POST /echo", TOKEN, 2) + "ok")).unwrap().ends_with(b"ok"));
    writer.write_all(&[b'x'; 8996]).unwrap();
    assert!(rest(writer).unwrap().starts_with(b"HTTP/1.1 200"));
}

#[test]
fn as_many_downloads_as_the_server_admits_may_wait_for_their_clients() {
    let limits = Limits::within(1 << 20);
    let server = Server::start(limits);
    let clients = Vec::from_iter((0..limits.streams_max).map(|_| server.open("GET /endless HTTP/1.1\r\n\r\n")));
    std::thread::sleep(Duration::from_secs(2));
    for client in clients {
        // That is more than the kernel holds.
        assert_eq!(io::copy(&mut client.take(20 << 20), &mut io::sink()).unwrap(), 20 << 20);
    }
}

#[test]
fn as_many_uploads_as_the_server_admits_may_be_within_a_record() {
    let limits = Limits::within(1 << 20);
    let server = Server::start(limits);
    let begun = Vec::from_iter((0..limits.uploads_max as u8).map(|number| {
        let (mut client, mut record) =
            (server.open("POST /echo HTTP/1.0\r\nContent-Length: 16000\r\n\r\n"), Vec::new());
        client.conn.writer().write_all(&[number; 16_000]).unwrap();
        client.conn.write_tls(&mut record).unwrap();
        client.sock.write_all(&record[..15_000]).unwrap();
        (client, record, number)
    }));
    assert!(hears_hello(&mut server.open(GET)));
    for (mut client, record, number) in begun {
        client.sock.write_all(&record[15_000..]).unwrap();
        assert!(rest(client).unwrap().ends_with(&[number; 16_000]));
    }
}

#[test]
fn a_crowd_of_idle_clients_displaces_nobody_who_is_being_answered() {
    let limits = Limits::within(1 << 20);
    let server = Server::start(limits);
    let [mut quiet, download] = ["news", "endless"].map(|route| {
        let mut client = server.open(format!("GET /{route} HTTP/1.1\r\n\r\n"));
        assert!(client.read(&mut [0; 512]).unwrap() > 0);
        client
    });
    let greeted = |_| Some(server.open(GET)).and_then(|mut client| hears_hello(&mut client).then_some(client)).unwrap();
    let _crowd = Vec::from_iter((0..2 * limits.tls_max).map(greeted));
    assert_eq!(io::copy(&mut download.take(20 << 20), &mut io::sink()).unwrap(), 20 << 20);
    quiet.sock.set_nonblocking(true).unwrap();
    assert_eq!(quiet.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
}
