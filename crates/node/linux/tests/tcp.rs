//! The network's promises, on real sockets.

use std::time::Duration;

use bytes::Bytes;
use roundhouse_environment::{Call, Channel, FRAME_BYTES_MAX, Host, NoAnswer};
use roundhouse_keys::{Keys, NodeTls};
use roundhouse_linux::{Folder, Identity, Port, start};
use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// Longer than any test runs, so that a call which fails was failed by the network.
pub(crate) const FOR_EVER: Duration = Duration::from_secs(3600);
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const KIND: u8 = 0;
    type Reply = Bytes;
}

async fn node(cluster: u64, id: u32, address: &str) -> (Host, String) {
    node_with(None, cluster, id, address).await
}

pub(crate) fn new_key() -> NodeTls {
    let folder = tempfile::tempdir().unwrap();
    Keys::at(folder.path()).make_missing(&[]).unwrap();
    Keys::at(folder.path()).node_tls().unwrap()
}

async fn node_with(tls: Option<NodeTls>, cluster: u64, id: u32, address: &str) -> (Host, String) {
    let identity = Identity { cluster, node: NodeId(id) };
    let folder = Folder::open(tempfile::tempdir().unwrap().path(), identity).unwrap();
    let port = Port::bind(address).await.unwrap().secured(tls);
    let address = port.address().to_owned();
    let host = start(identity, folder, port, 6 << 20, None);
    host.serve(|_, Echo(bytes)| async { bytes });
    (host, address)
}

async fn echo(from: &Host, to: u32, length: usize) -> Result<(), NoAnswer> {
    let bytes: Bytes = (0..length).map(|at| (at % 251) as u8).collect();
    let reply = timeout(PATIENCE, from.call(NodeId(to), &Echo(bytes.clone()), FOR_EVER)).await.expect("no word came");
    reply.map(|reply| assert!(reply == bytes))
}

#[tokio::test]
async fn frames_of_every_size_pass_both_ways_between_nodes_that_dial_at_once() {
    for tls in [None, Some(new_key())] {
        let (a, a_address) = node_with(tls.clone(), 1, 0, "localhost:0").await;
        let (b, b_address) = node_with(tls, 1, 1, "127.0.0.2:0").await;
        a.net().learn(b.id(), &b_address);
        b.net().learn(a.id(), &a_address);
        tokio::try_join!(echo(&a, 1, 0), echo(&b, 0, 100_000)).unwrap();
        for length in [1, 8170, 8192, 16_384, 1 << 20, FRAME_BYTES_MAX - 32] {
            echo(&a, 1, length).await.and(echo(&b, 0, length).await).unwrap();
        }
    }
}

#[tokio::test]
async fn a_node_with_a_key_speaks_to_none_without_it() {
    let (ours, theirs) = (new_key(), new_key());
    // This one does not check whom it reaches, as an intruder would not, so only the other side can refuse.
    let mut trusting = (*ours.dialling).clone();
    trusting.client_auth_cert_resolver = theirs.dialling.client_auth_cert_resolver.clone();
    let intruder = NodeTls { dialling: trusting.into(), ..theirs.clone() };
    for other in [None, Some(theirs), Some(intruder)] {
        let (a, a_address) = node_with(Some(ours.clone()), 1, 0, "127.0.0.1:0").await;
        let (b, b_address) = node_with(other, 1, 1, "127.0.0.1:0").await;
        a.net().learn(b.id(), &b_address);
        b.net().learn(a.id(), &a_address);
        assert!(echo(&a, 1, 1).await.is_err() && echo(&b, 0, 1).await.is_err());
    }
}

#[tokio::test]
async fn another_cluster_or_another_node_is_turned_away() {
    let (a, _) = node(1, 0, "127.0.0.1:0").await;
    for (cluster, id) in [(2, 1), (1, 2)] {
        a.net().learn(NodeId(1), &node(cluster, id, "127.0.0.1:0").await.1);
        assert!(echo(&a, 1, 1).await.is_err());
    }
}

#[tokio::test]
async fn a_refusal_fails_calls_and_a_node_that_starts_later_is_found() {
    let (a, _) = node(1, 0, "127.0.0.1:0").await;
    let address = Port::bind("127.0.0.3:0").await.unwrap().address().to_owned();
    a.net().learn(NodeId(1), &address);
    assert!(echo(&a, 1, 1).await.is_err());
    node(1, 1, &address).await;
    echo(&a, 1, 1).await.unwrap();
}

#[tokio::test]
async fn the_earlier_of_two_processes_of_a_node_does_not_take_the_connection_back() {
    let (peer, address) = node(1, 0, "127.0.0.1:0").await;
    let ((earlier, _), (later, _)) = (node(1, 1, "127.0.0.1:0").await, node(1, 1, "127.0.0.1:0").await);
    [&earlier, &later].into_iter().for_each(|host| host.net().learn(peer.id(), &address));
    echo(&earlier, 0, 10).await.unwrap();
    earlier.stop_serving::<Echo>();
    for _ in 0..3 {
        echo(&later, 0, 10).await.unwrap();
        assert_eq!(echo(&earlier, 0, 10).await, Err(NoAnswer(peer.id())));
        echo(&peer, 1, 10).await.unwrap();
    }
}

#[tokio::test]
async fn a_later_process_keeps_the_connection_while_it_is_idle_and_loses_it_once_it_is_frozen() {
    let ((peer, address), (earlier, _)) = (node(1, 0, "127.0.0.1:0").await, node(1, 1, "127.0.0.1:0").await);
    earlier.net().learn(peer.id(), &address);
    let [(connect, connected), (freeze, frozen)] = [(); 2].map(|()| tokio::sync::oneshot::channel::<()>());
    let (_end, ended) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let (later, _) = node(1, 1, "127.0.0.1:0").await;
            later.net().learn(NodeId(0), &address);
            echo(&later, 0, 10).await.unwrap();
            connect.send(()).unwrap();
            let _ = (frozen.await, ended.recv());
        });
    });
    connected.await.unwrap();
    let until_heard = async || while echo(&earlier, 0, 10).await.is_err() {};
    assert!(timeout(Duration::from_secs(4), until_heard()).await.is_err());
    freeze.send(()).unwrap();
    timeout(PATIENCE, until_heard()).await.unwrap();
    echo(&peer, 1, 10).await.unwrap();
}

#[tokio::test]
async fn a_node_connects_from_its_own_address() {
    let (a, _) = node(1, 0, "127.0.0.4:0").await;
    let port = Port::bind("127.0.0.5:0").await.unwrap();
    a.net().learn(NodeId(1), port.address());
    a.net().send(NodeId(1), &Bytes::new());
    assert_eq!(port.into_listener().accept().await.unwrap().1.ip().to_string(), "127.0.0.4");
}

#[tokio::test]
async fn a_sender_is_backed_up_before_its_frames_are_dropped_and_not_for_long_by_a_silent_peer() {
    let ((a, _), silent) = (node(1, 0, "127.0.0.1:0").await, Port::bind("127.0.0.1:0").await.unwrap());
    a.net().learn(NodeId(1), silent.address());
    let frames: Vec<Bytes> = (0..100).map(|_| vec![0; 120_000].into()).collect();
    let sent = frames.iter().take_while(|_| !a.net().is_backed_up(Channel::Bulk));
    // A frame that was dropped is held by no queue. This test itself may be held up for so long that the queue stalls.
    let began = std::time::Instant::now();
    let is_all_held = sent.inspect(|frame| a.net().send(NodeId(1), frame)).all(|frame| !frame.is_unique());
    assert!(!frames[0].is_unique() && (is_all_held || began.elapsed() > Duration::from_millis(200)));
    sleep(Duration::from_millis(300)).await;
    assert!(!a.net().is_backed_up(Channel::Bulk));
}

#[tokio::test]
async fn silent_peers_hold_little_memory_and_give_it_up_to_a_live_one() {
    let ((a, _), (_b, b_address)) = (node(1, 0, "127.0.0.1:0").await, node(1, 1, "127.0.0.1:0").await);
    let silent = Port::bind("127.0.0.1:0").await.unwrap();
    a.net().learn(NodeId(1), &b_address);
    let frames: Vec<Bytes> = (0..100).map(|_| vec![0; 500_000].into()).collect();
    for (index, frame) in frames.iter().enumerate() {
        let to = NodeId(2 + index as u32 % 10);
        a.net().learn(to, silent.address());
        a.net().send(to, frame);
    }
    let held_count = || frames.iter().filter(|frame| !frame.is_unique()).count();
    assert_eq!(held_count(), 10);
    echo(&a, 1, 100).await.unwrap();
    sleep(Duration::from_millis(300)).await;
    echo(&a, 1, 3 << 20).await.unwrap();
    assert_eq!(held_count(), 0);
}

#[tokio::test]
async fn a_flood_of_silent_connections_makes_way_for_a_node() {
    let ((a, _), (b, b_address)) = (node(1, 0, "127.0.0.6:0").await, node(1, 1, "127.0.0.1:0").await);
    let mut flood = Vec::new();
    for _ in 0..300 {
        let mut stranger = TcpStream::connect(&b_address).await.unwrap();
        // The node's hello shows that it has taken the connection.
        stranger.read_u8().await.unwrap();
        flood.push(stranger);
    }
    a.net().learn(b.id(), &b_address);
    echo(&a, 1, 1).await.unwrap();
    // None has timed out to make room: only as many of the oldest as had to go are closed.
    let is_open = |stranger: &&TcpStream| {
        let mut reads = std::iter::repeat_with(|| stranger.try_read(&mut [0; 512]));
        reads.find(|read| !matches!(read, Ok(1..))).unwrap().is_err()
    };
    assert!((254..256).contains(&flood.iter().filter(is_open).count()));
}

#[tokio::test]
async fn frames_that_make_no_sense_leave_a_node_answering() {
    let ((a, _), (b, b_address)) = (node(1, 0, "127.0.0.1:0").await, node(1, 1, "127.0.0.1:0").await);
    a.net().learn(b.id(), &b_address);
    for bits in (0..20_000).map(roundhouse_model::mix) {
        // Most bytes are small, so that they pass for a head.
        let bytes = (bits & (roundhouse_model::mix(bits) << 32 | 0x0301_0101)).to_le_bytes();
        b.deliver(a.id(), &bytes[..(bits % 9) as usize]);
    }
    echo(&a, 1, 10).await.unwrap();
}
