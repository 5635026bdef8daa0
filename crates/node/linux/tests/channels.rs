//! A large node's loops and connections: no kind of traffic waits for another.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use roundhouse_environment::{Call, Channel, Host, NoAnswer, Notice};
use roundhouse_keys::NodeTls;
use roundhouse_linux::{EventLoop, Folder, Identity, Port, start};
use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::tcp::{FOR_EVER, PATIENCE, new_key};

/// Goes by the channel of that number, and is served on its loop. The answer also has the name of the thread.
#[derive(Serialize, Deserialize)]
struct Echo<const CHANNEL: u8>(Bytes);

impl<const CHANNEL: u8> Call for Echo<CHANNEL> {
    const KIND: u8 = CHANNEL;
    const CHANNEL: Channel = Channel::ALL[CHANNEL as usize];
    type Reply = (Bytes, String);
}

#[derive(Serialize, Deserialize)]
struct Parcel(Bytes);

impl Notice for Parcel {
    const KIND: u8 = 9;
}

fn serve<const CHANNEL: u8>(host: &Host) {
    let answer = |_, Echo::<CHANNEL>(bytes)| std::future::ready((bytes, thread::current().name().unwrap().to_owned()));
    host.start_on(Echo::<CHANNEL>::CHANNEL, || host.serve(answer));
}

/// Starts node `id` on threads of its own, which last as long as the process.
async fn node(id: u32, is_large: bool, tls: Option<NodeTls>) -> (Host, String) {
    let (started, host) = oneshot::channel();
    let run = move || {
        let event_loop = EventLoop::prompt(2).unwrap();
        let event_loop = if is_large { event_loop.with_channels(2).unwrap() } else { event_loop };
        let (identity, thrift) = (Identity { cluster: 1, node: NodeId(id) }, event_loop.thrift());
        event_loop.run(async {
            let folder = Folder::open(tempfile::tempdir().unwrap().path(), identity).unwrap();
            let port = Port::bind("127.0.0.1:0").await.unwrap().secured(tls);
            let address = port.address().to_owned();
            let host = start(identity, folder, port, 24 << 20, thrift);
            [serve::<0>, serve::<1>, serve::<2>, serve::<3>].iter().for_each(|serve| serve(&host));
            started.send((host, address)).ok();
            std::future::pending::<()>().await
        })
    };
    thread::Builder::new().name("main".into()).spawn(run).unwrap();
    host.await.unwrap()
}

/// Two nodes that have met. The second is large.
async fn pair(is_first_large: bool, tls: Option<NodeTls>) -> (Host, Host) {
    let ((a, _), (b, address)) = (node(0, is_first_large, tls.clone()).await, node(1, true, tls).await);
    a.net().learn(b.id(), &address);
    echo::<0>(&a, &b, 1).await.unwrap();
    (a, b)
}

async fn echo<const CHANNEL: u8>(from: &Host, to: &Host, length: usize) -> Result<String, NoAnswer> {
    let bytes: Bytes = (0..length).map(|at| (at % 251) as u8).collect();
    let call = Echo::<CHANNEL>(bytes.clone());
    let (reply, thread) = timeout(PATIENCE, from.call(to.id(), &call, FOR_EVER)).await.expect("no word came")?;
    assert!(reply == bytes);
    Ok(thread)
}

/// Has the loop of `channel` stand still until the result is dropped.
async fn freeze(host: &Host, channel: Channel) -> mpsc::Sender<()> {
    let ((thaw, thawed), (frozen, is_frozen)) = (mpsc::channel(), oneshot::channel());
    host.start_on(channel, || tokio::spawn(async move { (frozen.send(()), thawed.recv()) }));
    is_frozen.await.unwrap();
    thaw
}

#[tokio::test]
async fn a_call_is_served_on_its_handlers_loop_whoever_makes_it() {
    for (is_large, tls) in [(true, None), (true, Some(new_key())), (false, None)] {
        let (a, b) = pair(is_large, tls).await;
        for (from, length) in [&a, &b].into_iter().flat_map(|from| [0, 8192, 1 << 20].map(|length| (from, length))) {
            let threads = tokio::try_join!(
                echo::<0>(from, &b, length),
                echo::<1>(from, &b, length),
                echo::<2>(from, &b, length),
                echo::<3>(from, &b, length)
            );
            assert_eq!(<[String; 4]>::from(threads.unwrap()), ["main", "cells", "clients", "bulk"]);
        }
        echo::<3>(&b, &a, 1 << 20).await.unwrap();
    }
}

#[tokio::test]
async fn a_jobs_messages_pass_while_all_other_loops_stand_still_and_bulk_fills_the_wire() {
    for tls in [None, Some(new_key())] {
        let (a, b) = pair(true, tls).await;
        tokio::try_join!(echo::<1>(&a, &b, 1), echo::<3>(&a, &b, 1)).unwrap();
        let mut frozen = Vec::new();
        for channel in [Channel::Main, Channel::Clients, Channel::Bulk] {
            frozen.extend([freeze(&a, channel).await, freeze(&b, channel).await]);
        }
        tokio::select! {
            biased;
            _ = echo::<3>(&a, &b, 5 << 20) => panic!("a frozen loop has answered"),
            answer = echo::<1>(&a, &b, 100_000) => drop(answer.unwrap()),
        }
    }
}

#[tokio::test]
async fn the_logs_large_frames_pass_while_other_channels_have_no_room_left() {
    let (a, b) = pair(true, None).await;
    tokio::try_join!(echo::<1>(&a, &b, 1), echo::<3>(&a, &b, 1)).unwrap();
    let _frozen = [freeze(&b, Channel::Cells).await, freeze(&b, Channel::Bulk).await];
    let frame = Bytes::from(vec![0; 1 << 20]);
    for channel in [Channel::Cells, Channel::Bulk] {
        (0..40).for_each(|_| a.net().send_on(channel, b.id(), &frame));
    }
    echo::<0>(&a, &b, 4 << 20).await.unwrap();
}

#[tokio::test]
async fn messages_that_wait_for_another_loop_take_bounded_memory() {
    let ((a, b), count) = (pair(false, None).await, Arc::new(AtomicUsize::new(0)));
    let counter = count.clone();
    b.start_on(Channel::Cells, || b.listen(move |_, Parcel(_)| _ = counter.fetch_add(1, Ordering::SeqCst)));
    let frozen = freeze(&b, Channel::Cells).await;
    for _ in 0..20 {
        a.tell([b.id()], &Parcel(vec![0; 1 << 20].into()));
        echo::<0>(&a, &b, 1).await.unwrap();
    }
    drop(frozen);
    echo::<1>(&a, &b, 1).await.unwrap();
    assert_eq!(count.load(Ordering::SeqCst), 11);
}

#[tokio::test]
async fn every_channel_goes_over_to_the_later_process_of_a_node() {
    for is_later_large in [true, false] {
        let ((peer, address), (earlier, _)) = (node(0, true, None).await, node(1, true, None).await);
        let (later, _) = node(1, is_later_large, None).await;
        [&earlier, &later].into_iter().for_each(|host| host.net().learn(peer.id(), &address));
        echo::<0>(&earlier, &peer, 1).await.unwrap();
        echo::<1>(&earlier, &peer, 1).await.unwrap();
        earlier.stop_serving::<Echo<1>>();
        echo::<0>(&later, &peer, 1).await.unwrap();
        for _ in 0..3 {
            echo::<1>(&peer, &later, 1).await.unwrap();
            assert_eq!(echo::<1>(&earlier, &peer, 1).await, Err(NoAnswer(peer.id())));
            sleep(Duration::from_millis(30)).await;
        }
    }
}
