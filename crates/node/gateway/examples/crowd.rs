//! What a crowd of clients costs a server, in memory and in time: `cargo run --release --example crowd -- [hyper]`.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::routing::{get, post};
use roundhouse_gateway::{Limits, serve};
use roundhouse_linux::{Folder, Identity};
use roundhouse_model::NodeId;

const GET: &[u8] = b"GET / HTTP/1.1\r\nHost: crowd\r\n\r\n";

fn main() {
    let is_hyper = std::env::args().any(|argument| argument == "hyper");
    let upload = [b"POST / HTTP/1.1\r\nContent-Length: 1048576\r\n\r\n".as_slice(), &[b'x'; 100_000]].concat();
    let crowds: [(&str, &[u8], usize); 4] = [
        ("idle after one request", GET, 3000),
        ("half a head", &GET[..20], 3000),
        ("waiting for an answer", b"GET /never HTTP/1.1\r\n\r\n", 300),
        ("100 kB of a 1 MiB body", &upload, 1000),
    ];
    let folders = tempfile::tempdir().unwrap();
    let address = start(is_hyper, folders.path());
    let mut client = TcpStream::connect(address).unwrap();
    let start = Instant::now();
    for _ in 0..20_000 {
        client.write_all(GET).unwrap();
        assert!(client.read(&mut [0; 512]).unwrap() > 0);
    }
    println!("one request after another: {:.1?} each", start.elapsed() / 20_000);
    let mut held = Vec::new();
    for (name, sent, count) in crowds {
        let (address, before_kib) = (self::start(is_hyper, folders.path()), resident_kib());
        for _ in 0..count {
            held.push(TcpStream::connect(address).unwrap());
            let _ = held.last().unwrap().write_all(sent);
        }
        std::thread::sleep(Duration::from_secs(1));
        let grown_kib = resident_kib() - before_kib;
        println!("{count} {name}: {grown_kib} KiB, {} bytes each", grown_kib * 1024 / count);
    }
}

fn start(is_hyper: bool, folders: &Path) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let router = axum::Router::new()
        .route("/", get("hello").merge(post(|_: axum::body::Bytes| async {})))
        .route("/never", get(std::future::pending::<()>));
    let path = folders.join(address.port().to_string());
    let folder = Arc::new(Folder::open(&path, Identity { cluster: 1, node: NodeId(0) }).unwrap());
    std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            rustix::net::listen(&listener, 4096).unwrap();
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            match is_hyper {
                true => axum::serve(listener, router).await.unwrap(),
                false => serve(listener, router, None, Limits::within(8 << 20), folder).await.unwrap(),
            }
        })
    });
    std::thread::sleep(Duration::from_millis(100));
    address
}

fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split("RssAnon:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}
