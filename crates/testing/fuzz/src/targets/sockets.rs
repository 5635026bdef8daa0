//! A node's ports, on loopback. An input is all that one connection sends.

use std::fs;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::{FRAME_BYTES_MAX, Host, Notice};
use roundhouse_gateway::{Limits, serve, serve_tls};
use roundhouse_keys::{Keys, client_tls};
use roundhouse_linux::{Folder, Identity, Port};
use roundhouse_model::NodeId;
use roundhouse_node::{Node, kinds};
use roundhouse_plan::{Cluster, Plan};
use roundhouse_sim_machine::SimDisk;
use rustls::ClientConnection;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{folder, runtime};
use crate::Target;

/// Longer than any request may ask to wait.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(40);
/// The rest of an answer is read only while it flows, as a subscription never ends.
const QUIET_MAX: Duration = Duration::from_millis(2);

const REQUESTS: [&str; 11] = [
    "POST /v1/graphs/compat/updates?producer=a.b&seq=1 HTTP/1.1\r\n\
     Content-Type: text/csv\r\nContent-Length: 12\r\n\r\ninsert,12,40",
    "POST /v1/graphs/routes/updates HTTP/1.1\r\nContent-Type: text/csv; charset=utf-8\r\n\
     Transfer-Encoding: chunked\r\n\r\n7;a=b\r\ninsert,\r\n5\r\n3,9,2\r\n0\r\nTrailer: x\r\n\r\n",
    "POST /v1/graphs/compat/updates HTTP/1.1\r\nExpect: 100-continue\r\nContent-Type: application/json\r\n\
     Content-Length: 42\r\n\r\n{\"updates\":[{\"op\":\"delete_left\",\"src\":1}]}",
    "GET /v1/graphs/compat/matching?min_batch=0&wait_ms=1 HTTP/1.1\r\n\r\nHEAD /healthz HTTP/1.0\r\n\r\n",
    "GET /v1/graphs/compat/matching/left/12 HTTP/1.1\r\nConnection: close\r\n\r\n",
    "GET /v1/graphs/compat/matching/pairs HTTP/1.1\r\nAccept: application/vnd.apache.arrow.stream\r\n\r\n",
    "GET /v1/graphs/compat/matching/changes?from=0&batch=0 HTTP/1.0\r\n\r\n",
    "GET /v1/graphs/compat/matching/subscribe?from=0 HTTP/1.1\r\nLast-Event-ID: 0\r\n\r\n",
    "GET /v1/graphs/routes/betweenness?k=10 HTTP/1.1\r\n\r\n",
    "GET /v1/status HTTP/1.1\r\n\r\n",
    "GET /metrics HTTP/1.1\r\n\r\n",
];
const TOKEN: &str = "0123456789abcdef";

/// Sends `bytes` and no more. Returns the start of the answer, which is empty if the other side hung up.
async fn exchange(address: &str, bytes: &[u8]) -> Vec<u8> {
    let (mut socket, mut answer) = (TcpStream::connect(address).await.expect("the node listens"), Vec::new());
    let _may_have_hung_up = socket.write_all(bytes).await.and(socket.shutdown().await);
    // A gateway sends the first byte of a slow answer ahead, to learn whether the client has gone.
    let mut status = (&mut socket).take("HTTP/1.1 200".len() as u64);
    let _may_be_reset = timeout(ANSWER_TIMEOUT, status.read_to_end(&mut answer)).await.expect("the node hangs");
    while let Ok(Ok(1..)) = timeout(QUIET_MAX, socket.read(&mut [0; 4096])).await {}
    answer
}

async fn listen() -> (TcpListener, String) {
    let port = Port::bind("127.0.0.1:0").await.expect("there is a free port");
    let address = port.address().to_owned();
    (port.into_listener(), address)
}

async fn start_host(folder: &TempDir, id: u32) -> (Host, String) {
    let (identity, port) = (Identity { cluster: 7, node: NodeId(id) }, Port::bind("127.0.0.1:0").await);
    let port = port.expect("there is a free port");
    let disk = Folder::open(&folder.path().join(id.to_string()), identity).expect("the disk works");
    let address = port.address().to_owned();
    (roundhouse_linux::start(identity, disk, port, 6 << 20, None), address)
}

/// A whole node behind its HTTP port: heads, chunks, tokens, paths, queries and bodies.
pub(super) fn http() -> Target {
    let (runtime, folder) = (runtime(), folder());
    for name in ["read.token", "write.token", "admin.token"] {
        fs::write(folder.path().join(name), TOKEN).expect("the disk works");
    }
    let with_token = |request: &str| request.replacen("\r\n", &format!("\r\nAuthorization: Bearer {TOKEN}\r\n"), 1);
    let browser = "GET / HTTP/1.1\r\nAuthorization: Basic YTowMTIzNDU2Nzg5YWJjZGVm\r\n\r\n".to_owned();
    let address = runtime.block_on(async {
        let plan = Arc::new(Plan::new(&Cluster::of_size(1)).expect("one node is a cluster"));
        let ((host, _), (listener, address)) = (start_host(&folder, 0).await, listen().await);
        let (limits, disk, kinds) = (Limits::of(&plan, host.id()), host.disk().clone(), kinds(plan.cluster()));
        let routes = Node { host, plan, kinds }.start().routes.expect("a cluster's only node serves clients");
        let tokens = Keys::at(folder.path()).tokens();
        tokio::spawn(serve(listener, routes, Some(tokens.into()), limits, disk));
        while !exchange(&address, b"GET /healthz HTTP/1.0\r\n\r\n").await.starts_with(b"HTTP/1.1 200") {}
        address
    });
    Target::new(REQUESTS.map(with_token).into_iter().chain([browser]), move |request| {
        let (answer, _in_use) = (runtime.block_on(exchange(&address, request)), &folder);
        answer.starts_with(b"HTTP/1.1 200") || answer.starts_with(b"HTTP/1.1 100")
    })
}

/// A stranger's side of a handshake with a gateway.
pub(super) fn tls() -> Target {
    const HANDSHAKE: u8 = 22;
    let (runtime, folder) = (runtime(), folder());
    let keys = Keys::at(folder.path());
    let certificate = keys.make_missing(&["ash".into()]).and_then(|_| keys.gateway_tls()).expect("the disk works");
    let (listener, address) = runtime.block_on(listen());
    let (limits, disk) = (Limits::within(8 << 20), SimDisk::new(0).mount());
    runtime.spawn(serve_tls(listener, certificate.expect("it was made"), Default::default(), None, limits, disk));
    let hello = |record_bytes_max| {
        let (mut config, mut wire) = (client_tls(None).ok()?, Vec::new());
        config.max_fragment_size = record_bytes_max;
        let mut client = ClientConnection::new(config.into(), "ash".try_into().ok()?).ok()?;
        client.write_tls(&mut wire).ok().map(|_| wire)
    };
    let samples = [None, Some(64)].map(|limit| hello(limit).expect("a client says hello"));
    Target::new(samples, move |wire| runtime.block_on(exchange(&address, wire)).first() == Some(&HANDSHAKE))
}

#[derive(Serialize, Deserialize)]
struct Note(Vec<u8>);

impl Notice for Note {
    const KIND: u8 = 99;
}

/// The port for other nodes: hellos, frames and their heads. The sample is what a real node sent.
pub(super) fn peers() -> Target {
    let (runtime, folder, (hear, mut heard)) = (runtime(), folder(), mpsc::unbounded_channel());
    let (address, sample) = runtime.block_on(async {
        let ((sender, _), (receiver, address)) = (start_host(&folder, 0).await, start_host(&folder, 1).await);
        receiver.listen(move |_, Note(_)| _ = hear.send(()));
        let (tap, tap_address) = listen().await;
        sender.net().learn(receiver.id(), &tap_address);
        let notes = [3, 100, 20_000].map(|length| sender.tell([receiver.id()], &Note(vec![1; length])));
        let mut wire = Vec::new();
        tokio::select! {
            _ = async { for () in notes { heard.recv().await; } } => (address, wire),
            error = eavesdrop(tap, &address, &mut wire) => panic!("{error:?}"),
        }
    });
    let target = Target::new([sample], move |wire| {
        runtime.block_on(async {
            let mut socket = TcpStream::connect(&address).await.expect("the node listens");
            let _may_have_hung_up = socket.write_all(wire).await.and(socket.shutdown().await);
            drop(timeout(ANSWER_TIMEOUT, socket.read_to_end(&mut Vec::new())).await.expect("the node hangs"));
        });
        std::iter::from_fn(|| heard.try_recv().ok()).count() > 0
    });
    // A frame's length is believed, up to the largest that a node may send. Its memory comes out of the network's budget.
    Target { heap_bytes_max: |_| FRAME_BYTES_MAX as u64 + (1 << 20), ..target }
}

/// Passes one connection on to `address`, and adds what the caller sends to `wire`.
async fn eavesdrop(tap: TcpListener, address: &str, wire: &mut Vec<u8>) -> io::Result<()> {
    let (mut from_caller, mut to_caller) = tap.accept().await?.0.into_split();
    let (mut from_callee, mut to_callee) = TcpStream::connect(address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_callee, &mut to_caller).await });
    while let count @ 1.. = from_caller.read_buf(wire).await? {
        to_callee.write_all(&wire[wire.len() - count..]).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_that_comes_in_two_parts_is_read_whole() {
        runtime().block_on(async {
            let (listener, address) = listen().await;
            tokio::spawn(async move {
                let mut socket = listener.accept().await.unwrap().0;
                socket.write_all(b"H").await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
                socket.write_all(b"TTP/1.1 200 OK\r\n\r\n").await.unwrap();
            });
            assert_eq!(exchange(&address, b"").await, b"HTTP/1.1 200");
        });
    }
}
