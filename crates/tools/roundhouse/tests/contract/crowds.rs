//! A large gateway with more subscribers than it has streams, and more clients than one thread should serve.

use std::io::{BufRead, BufReader};
use std::sync::Barrier;
use std::thread;

use super::cluster::Cluster;
use super::http::MATCHING;

const FLAGS: &str = "--memory 2GiB --cores 3";

#[test]
fn six_hundred_subscribers_of_one_gateway_are_all_sent_every_change() {
    let cluster = Cluster::new(3, &format!("{FLAGS} --manual-batches"));
    let gateway = cluster.gateway(0);
    let publish = |lines: &str| {
        gateway.csv("", lines).receipt();
        gateway.await_batch(gateway.close_batch());
    };
    publish("insert,1,1\ninsert,2,2");
    let open = || BufReader::new(gateway.open(&format!("{MATCHING}/subscribe"), ("Accept", "text/event-stream")));
    let subscribers = Vec::from_iter((0..600).map(|_| open()));
    ["delete,1,1", "insert,3,3", "delete,2,2"].into_iter().for_each(publish);
    for subscriber in subscribers {
        let lines = subscriber.lines().map(Result::unwrap).take_while(|line| line != "id: 4");
        let is_kept = |line: &String| ["data: +", "data: -", "id: "].iter().any(|start| line.starts_with(start));
        let mut lines = Vec::from_iter(lines.filter(is_kept));
        lines[..2].sort();
        let expected = "data: +,1,1|data: +,2,2|id: 1|data: -,1,1|id: 2|data: +,3,3|id: 3|data: -,2,2";
        assert_eq!(lines.join("|"), expected);
    }
}

#[test]
fn many_clients_at_once_each_read_their_own_small_writes() {
    let (cluster, start) = (Cluster::new(3, FLAGS), Barrier::new(48));
    cluster.await_health();
    let client = |left: u64| {
        let gateway = cluster.gateway(0).once();
        start.wait();
        for seq in 1..=20 {
            let (right, lines) = (100 * left + seq, format!("delete,{left},{}\ninsert,{left},", 100 * left + seq - 1));
            let (batch, _) = cluster.gateway(0).insist(&format!("p{left}"), seq, &format!("{lines}{right}")).receipt();
            cluster.gateway(0).await_batch(batch);
            assert_eq!(gateway.matching(&format!("/left/{left}")).number("right"), right);
        }
    };
    thread::scope(|scope| (1..=48).for_each(|left| drop(scope.spawn(move || client(left)))));
    assert_eq!(cluster.gateway(1).matching("").number("edges"), 48);
}
