//! Following one vertex.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use roundhouse_client::{At, Batch, Change, Claim, Client, Error, Graph, Update, Vertex};
use roundhouse_model::mix;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::cluster::Cluster;
use super::http::{MATCHING, eventually};

/// The status of a subscription, and its lines. HTTP/1.0 has no chunks to take apart.
fn subscribe(cluster: &Cluster, query: &str) -> (u16, impl Iterator<Item = String> + use<>) {
    let mut socket = TcpStream::connect(cluster.nodes[0].http.as_ref().unwrap()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    socket.write_all(format!("GET {MATCHING}/subscribe?{query} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    let mut lines = BufReader::with_capacity(1024, socket).lines().map(Result::unwrap);
    (lines.next().unwrap()[9..12].parse().unwrap(), lines)
}

/// Each row with its batch, through the batch `last`.
fn rows_through(lines: impl Iterator<Item = String>, last: Batch) -> BTreeSet<(Batch, String)> {
    let (mut all, mut rows) = (BTreeSet::new(), Vec::new());
    for line in lines {
        rows.extend(line.strip_prefix("data: ").filter(|row| row.starts_with(['+', '-'])).map(String::from));
        if let Some(batch) = line.strip_prefix("id: ").map(|id| Batch(id.parse().unwrap())) {
            rows.drain(..).for_each(|row| assert!(all.insert((batch, row))));
            if batch >= last {
                return all;
            }
        }
    }
    panic!("the stream has ended")
}

#[tokio::test]
async fn a_follower_gets_just_its_vertexs_rows_of_the_whole_stream_whether_it_keeps_up_resumes_or_starts_late() {
    let cluster = Cluster::new(4, "--manual-batches");
    let client = Client::new(cluster.nodes.iter().filter_map(|node| node.http.clone())).unwrap();
    let vertices = [("right", 0), ("right", 1), ("right", 2), ("left", 3), ("left", 4), ("left", 999)];
    let open =
        |more: &str| vertices.map(|(side, id)| subscribe(&cluster, &format!("claims=true&{side}={id}&{more}")).1);
    let (early, mut producer, mut batches) = (open("batch=0"), client.producer(), Vec::new());
    for round in 0..12 {
        // Carrier 0 has more partners than fit a page, and more changes than wait for a follower.
        let mut updates = vec![Update::capacity(0, 150), Update::capacity(1, 3)];
        for (left, right) in (0..400).flat_map(|left| [(left, 0), (left, left % 40)]) {
            let change =
                if mix(round << 32 | left << 8 | right).is_multiple_of(3) { Update::delete } else { Update::insert };
            updates.push(change(left, right));
        }
        updates.push(Update::insert(999, 999));
        producer.send(Graph::Compat, &updates).await.unwrap();
        let claims = Vec::from_iter((0..30).map(|left| Claim { left, right: left * (round % 2), owner: round }));
        producer.import_claims(Graph::Compat, &claims).await.unwrap();
        batches.push(client.close_batch().await.unwrap());
    }
    // Every vertex has a pair in the last batch but one, and none in the last.
    let edges = || (0..400).flat_map(|left| [(left, 0), (left, left % 40)]).chain([(999, 999)]);
    let own = [(500, 0), (501, 1), (502, 2), (3, 503), (4, 504), (999, 505)];
    let mut isolating = Vec::from_iter(edges().map(|(left, right)| Update::delete(left, right)));
    isolating.extend(own.map(|(left, right)| Update::insert(left, right)));
    for updates in [isolating, own.map(|(left, right)| Update::delete(left, right)).into()] {
        producer.send(Graph::Compat, &updates).await.unwrap();
        batches.push(client.close_batch().await.unwrap());
    }
    let last = client.matching(At::AtLeast(batches[13])).await.unwrap().batch;

    let starts = ["batch=0".to_owned(), format!("from={}", batches[2]), format!("batch={}", batches[5])];
    for (start, streams) in starts.iter().zip([early, open(&starts[1]), open(&starts[2])]) {
        let whole = rows_through(subscribe(&cluster, &format!("claims=true&{start}")).1, last);
        for ((side, id), stream) in vertices.into_iter().zip(streams) {
            let mut own = whole.clone();
            own.retain(|(_, row)| row.split(',').nth(1 + usize::from(side == "right")) == Some(&id.to_string()));
            assert!(own.len() >= 2);
            assert_eq!(rows_through(stream, last), own, "{side}={id}&{start}");
        }
    }
    assert_eq!(["left=1&right=1", "left=x"].map(|query| subscribe(&cluster, query).0), [400; 2]);
}

#[test]
fn at_the_cap_a_new_follower_gets_429_while_all_others_are_served_and_gets_in_once_one_has_left() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = Cluster::new(1, "");
    let streams = (0..5_000).map(|id| subscribe(&cluster, &format!("right={id}")));
    let mut streams = Vec::from_iter(streams.take_while(|(status, _)| *status == 200).map(|(_, lines)| lines));
    assert!(streams.len() > 500, "{}", streams.len());
    assert_eq!(["right=1", "claims=true"].map(|query| subscribe(&cluster, query).0), [429, 200]);
    let inserts = String::from_iter((0..streams.len()).map(|id| format!("insert,{id},{id}\n")));
    cluster.gateway(0).insist("p", 1, &inserts);
    for (id, lines) in streams.iter_mut().enumerate() {
        assert_eq!(lines.find(|line| line.starts_with("data: +")), Some(format!("data: +,{id},{id}")));
    }
    streams.pop();
    eventually("a free slot", || (subscribe(&cluster, "right=1").0 == 200).then_some(()));
    cluster.check_memory();
}

#[tokio::test]
async fn the_clients_follower_hears_of_a_claim_and_fails_once_its_graph_is_dropped() {
    let cluster = Cluster::new(1, "");
    let client = Client::new(cluster.nodes[0].http.clone()).unwrap();
    let (mut producer, claim) = (client.producer(), Claim { left: 1, right: 40, owner: 7 });
    let receipt = producer.send(Graph::Compat, &[Update::insert(1, 40), Update::insert(2, 41)]).await.unwrap();
    client.matching(At::showing(receipt)).await.unwrap();
    let mut follower = client.follow(Vertex::Right(40)).unwrap();
    let news = follower.next().await.unwrap();
    assert_eq!((news.is_snapshot, news.pairs), (true, vec![Change::Added((1, 40))]));
    let batch = producer.claim(Graph::Compat, claim).await.unwrap().batch;
    let news = follower.next().await.unwrap();
    assert_eq!((news.summary.batch, news.pairs, news.claims), (batch, vec![], vec![Change::Added(claim)]));
    client.drop_graph(Graph::Compat).await.unwrap();
    assert!(matches!(follower.next().await, Err(Error::Refused { status: 404, .. })));
}

#[test]
fn a_follower_whose_vertex_never_changes_is_still_told_of_later_batches() {
    let cluster = Cluster::new(1, "");
    let (_, lines) = subscribe(&cluster, "left=1");
    let batch = cluster.gateway(0).insist("p", 1, "insert,2,2").number("batch");
    assert!(rows_through(lines.take(100), Batch(batch)).is_empty());
}
