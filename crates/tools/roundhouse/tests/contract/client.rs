//! The Rust client, against the real thing.

use roundhouse_client::{At, Batch, Change, Client, Error, Graph, Op, Update};
use rustix::process::Signal;

use super::cluster::Cluster;

fn client(cluster: &Cluster) -> Client {
    Client::new(cluster.nodes.iter().filter_map(|node| node.http.as_ref())).unwrap()
}

#[tokio::test]
async fn the_client_writes_and_reads_both_graphs() {
    let cluster = Cluster::new(1, "--manual-batches");
    let client = client(&cluster);
    let mut producer = client.producer();
    let road = [Update { weight: 250, ..Update::insert(3, 9) }, Update::insert(9, 4)];
    let refused = producer.send(Graph::Compat, &road).await;
    assert!(matches!(refused, Err(Error::Refused { status: 400, .. })), "{refused:?}");
    producer.send(Graph::Routes, &road).await.unwrap();
    let receipt = producer.send(Graph::Compat, &[Update::insert(u64::MAX, 40)]).await.unwrap();
    assert_eq!(client.close_batch().await.unwrap(), receipt.batch);

    let at = At::showing(receipt);
    assert_eq!(client.right(40, at).await.unwrap().left, Some(u64::MAX));
    assert_eq!(client.all_pairs(at).await.unwrap(), (receipt.batch, vec![(u64::MAX, 40)]));
    assert_eq!(client.betweenness(1, at).await.unwrap().top[0].vertex, 9);

    let later = producer.send(Graph::Compat, &[Update::on_vertex(Op::DeleteRight, 40)]).await.unwrap();
    client.close_batch().await.unwrap();
    let (_, changes) = client.all_changes(receipt.batch, At::showing(later)).await.unwrap();
    assert_eq!(changes, [Change::Removed((u64::MAX, 40))]);
    assert_eq!(client.matching(At::Exactly(Batch(0))).await.unwrap().edges, 0);
}

#[tokio::test]
async fn the_client_carries_on_past_a_paused_gateway() {
    let cluster = Cluster::new(3, "");
    let client = client(&cluster);
    let mut producer = client.producer();
    cluster.pause(0);
    for load in 1..=6 {
        let receipt = producer.send(Graph::Compat, &[Update::insert(load, load)]).await.unwrap();
        assert_eq!(client.matching(At::showing(receipt)).await.unwrap().size, load);
    }
    cluster.signal(0, Signal::CONT);
}
