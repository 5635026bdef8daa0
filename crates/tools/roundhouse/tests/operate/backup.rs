//! A backup against what its cluster published, and against another cluster that it is restored into.
//!
//! Backups to S3 are tested in `python/tests/test_backups.py`, as pip brings a server for it.

use std::fs;
use std::io::BufRead;
use std::process::Output;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use roundhouse_backup::Archive;
use roundhouse_client::{At, Batch, Body, Claim, Client, Definition, Error, Graph, Op, Update};
use roundhouse_model::mix;
use serde_json::Value;

use super::{Dir, kill};

fn client(nodes: &[Value]) -> Client {
    Client::new(nodes.iter().filter_map(|node| node["http"].as_str())).unwrap()
}

/// Inserts, new weights, deletions and deletions of vertices, all among few ids, so that their order matters.
async fn write(client: &Client, turn: u64) {
    for (graph, on_vertex) in [(Graph::Compat, Op::DeleteRight), (Graph::Routes, Op::DeleteVertex)] {
        let update = |item: u64| {
            let bits = mix(turn << 32 | item);
            let (src, dst) = (mix(bits % 150), mix(150 + (bits >> 16) % 150));
            let weight = if graph == Graph::Routes { 1 + (bits >> 32) as u32 % 9 } else { 1 };
            match bits >> 56 {
                0 => Update::on_vertex(on_vertex, dst),
                1..80 => Update::delete(src, dst),
                _ => Update { weight, ..Update::insert(src, dst) },
            }
        };
        client.producer().send(graph, &Vec::from_iter((0..2_000).map(update))).await.unwrap();
    }
}

async fn digests(client: &Client, at: At) -> [u64; 2] {
    let (compat, routes) = (client.matching(at).await.unwrap(), client.betweenness(1, at).await.unwrap());
    assert!(compat.edges > 0 && routes.edges > 0);
    [compat.graph_digest, routes.graph_digest]
}

fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn failed(output: Output) -> String {
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_backup_under_load_with_a_node_down_restores_into_a_cluster_of_another_shape() {
    let (source, target, folder) = (Dir::new(), Dir::new(), tempfile::tempdir().unwrap());
    let (nodes, place) = (source.up("--nodes 5 --checkpoint-every 512KiB"), folder.path().display());
    let (writer, is_done) = (client(&nodes), Arc::new(AtomicBool::new(false)));
    let has_checkpoint = |measure: &str| {
        let files = nodes.iter().flat_map(|node| fs::read_dir(format!("{}/files", node["data_dir"].as_str().unwrap())));
        let mut names = files.flatten().flatten().map(|file| file.file_name().into_string().unwrap());
        names.any(|name| name.starts_with(measure) && name.ends_with(".checkpoint"))
    };
    for turn in (0..).take_while(|_| !has_checkpoint("0-") || !has_checkpoint("1-")) {
        write(&writer, turn).await;
        digests(&writer, At::AtLeast(writer.close_batch().await.unwrap())).await;
    }
    let load = tokio::spawn({
        let (writer, is_done) = (writer.clone(), is_done.clone());
        async move {
            for turn in (1000..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                write(&writer, turn).await;
            }
        }
    });
    kill(&nodes[4]);
    let said = succeeded(source.run(&format!("backup {place}")));
    is_done.store(true, Ordering::Relaxed);
    let batch = Batch(said.lines().next().unwrap().rsplit(' ').next().unwrap().parse().unwrap());
    let expected = digests(&writer, At::Exactly(batch)).await;
    load.await.unwrap();
    assert!(failed(source.run(&format!("backup {place}"))).contains("there already"));

    let restored = client(&target.up("--nodes 1 --seed 9"));
    succeeded(target.run(&format!("restore {place}")));
    assert_eq!(digests(&restored, At::Latest).await, expected);
    assert!(failed(target.run(&format!("restore {place}"))).contains("not empty"));
    succeeded(target.run(&format!("restore {place} --again")));

    // An edge that the backup does not have: only the digests can tell.
    restored.producer().send(Graph::Routes, &[Update::insert(1, 2)]).await.unwrap();
    assert!(failed(target.run(&format!("restore {place} --again"))).contains("the digest of routes"));
    fs::write(folder.path().join("compat-00000000.csv.gz"), b"no gzip at all").unwrap();
    assert!(failed(target.run(&format!("restore {place} --again"))).contains("is damaged"));
}

/// Backs up a batch that has another after it, and returns it.
///
/// A job that happens to be slow ends in a checkpoint, and the batches before that are rightly refused. So then, and
/// only then, this goes on to the next batch.
async fn back_up_an_earlier_batch(source: &Dir, writer: &Client, place: &str) -> Batch {
    for closed in 1..=20 {
        write(writer, closed).await;
        assert_eq!(writer.close_batch().await.unwrap(), Batch(closed));
        if closed >= 3 {
            let output = source.run(&format!("backup {place} --batch {}", closed - 1));
            if output.status.success() {
                return Batch(closed - 1);
            }
            let said = failed(output);
            assert!(said.contains(&format!("before the newest checkpoint, which is at batch {closed}")), "{said}");
        }
    }
    panic!("every job ended in a checkpoint");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_named_batch_is_restored_and_another_format_is_refused() {
    let (source, target, folder) = (Dir::new(), Dir::new(), tempfile::tempdir().unwrap());
    let (writer, place) = (client(&source.up("--nodes 1 --manual-batches")), folder.path().display());
    let named = back_up_an_earlier_batch(&source, &writer, &format!("{place}/past")).await;
    let expected = digests(&writer, At::Exactly(named)).await;
    let said = failed(source.run(&format!("backup {place}/future --batch 99 --patience 10s")));
    assert!(said.contains("not been published"), "{said}");

    let restored = client(&target.up("--nodes 3 --manual-batches"));
    assert!(failed(target.run(&format!("restore {place}/future"))).contains("no whole backup"));
    for (manifest, complaint) in
        [(r#"{"format": 99}"#, "has format 99"), (r#"{"format": 1, "batch": 2, "graphs": []}"#, "is damaged")]
    {
        fs::write(folder.path().join("future/backup.json"), manifest).unwrap();
        assert!(failed(target.run(&format!("restore {place}/future"))).contains(complaint));
    }
    succeeded(target.run(&format!("restore {place}/past")));
    assert_eq!(digests(&restored, At::Latest).await, expected);
}

#[tokio::test]
async fn a_copy_waits_for_the_close_of_a_manual_batch_that_another_client_has_begun() {
    let (dir, folder) = (Dir::new(), tempfile::tempdir().unwrap());
    let (writer, place) = (client(&dir.up("--nodes 1 --manual-batches")), folder.path().display());
    let mut producer = writer.producer();
    producer.send(Graph::Compat, &[Update::insert(1, 1)]).await.unwrap();
    let whole = writer.close_batch().await.unwrap();
    writer.matching(At::AtLeast(whole)).await.unwrap();
    succeeded(dir.run(&format!("backup {place}")));

    producer.send(Graph::Compat, &[Update::delete(1, 1)]).await.unwrap();
    let restore = format!("restore {place} --graph compat --as before");
    assert!(failed(dir.run(&format!("{restore} --patience 5s"))).contains("waits for their client's close"));
    assert_eq!(writer.matching(At::Latest).await.unwrap().batch, whole);
    writer.close_batch().await.unwrap();
    succeeded(dir.run(&format!("{restore} --again")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_full_cluster_restores_into_its_equal_and_an_emptied_one_keeps_nothing_deleted() {
    let (source, target, folder) = (Dir::new(), Dir::new(), tempfile::tempdir().unwrap());
    let (writer, place) = (client(&source.up("--nodes 1 --memory 32MiB --seed 1")), folder.path().display());
    let (mut producer, mut count) = (writer.producer(), 0);
    for size in [5_000, 300, 20] {
        let edges = |first| Vec::from_iter((first..first + size).map(|at| Update::insert(at / 20, mix(at) % 5_000)));
        loop {
            match producer.send(Graph::Compat, &edges(count)).await {
                Ok(_) => count += size,
                Err(Error::Refused { status: 507, .. }) => break,
                Err(error) => panic!("{error}"),
            }
        }
    }
    writer.matching(At::AtLeast(writer.close_batch().await.unwrap())).await.unwrap();
    succeeded(source.run(&format!("backup {place}/full")));
    target.up("--nodes 1 --memory 32MiB --seed 2");
    succeeded(target.run(&format!("restore {place}/full")));

    let all_but_one = Vec::from_iter((1..5_000).map(|right| Update::on_vertex(Op::DeleteRight, right)));
    let deleted = producer.send(Graph::Compat, &all_but_one).await.unwrap();
    let edges = writer.matching(At::showing(deleted)).await.unwrap().edges;
    succeeded(source.run(&format!("backup {place}/emptied")));
    let archive = Archive::at(&format!("{place}/emptied")).unwrap();
    assert!(archive.part(Graph::Compat, 1).await.is_err());
    assert_eq!(archive.part(Graph::Compat, 0).await.unwrap().as_ref().lines().count() as u64, edges);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn claims_come_back_even_where_a_lowered_capacity_has_no_room_for_them() {
    let (source, folder) = (Dir::new(), tempfile::tempdir().unwrap());
    let (graph, place) = ("bids".parse().unwrap(), folder.path().display());
    let writer = client(&source.up("--nodes 5")).on(graph);
    writer.create_graph(graph, &Definition::matching(true)).await.unwrap();
    let mut producer = writer.producer();
    let bids = (0..3_000).map(|load| Update::weighted(load, load % 10, 1 + mix(load) as u32 % 900));
    let fleets = (0..10).map(|carrier| Update::capacity(carrier, 100));
    producer.send(graph, &Vec::from_iter(bids.chain(fleets))).await.unwrap();
    let wanted = Vec::from_iter((0..1_200).map(|left| Claim { left, right: left % 10, owner: mix(left) }));
    for piece in wanted.chunks(Claim::IMPORTED_MAX) {
        writer.matching(At::showing(producer.import_claims(graph, piece).await.unwrap())).await.unwrap();
    }
    let lowered = [Update::capacity(0, 0), Update::capacity(1, 1), Update::capacity(2, 40), wanted[3].release()];
    let at = At::showing(producer.send(graph, &lowered).await.unwrap());
    let contents = async |client: &Client, at| {
        let (batch, mut claims) = client.all_claims(at).await.unwrap();
        claims.sort_unstable();
        (claims, client.matching(At::Exactly(batch)).await.unwrap().graph_digest)
    };
    let expected = contents(&writer, at).await;
    assert_eq!(expected.0.len(), 999);
    assert!(succeeded(source.run(&format!("backup {place}"))).contains("999 claims"));

    for flags in ["--nodes 3", "--nodes 1 --manual-batches"] {
        let target = Dir::new();
        let restored = client(&target.up(flags)).on(graph);
        for again in ["", " --again"] {
            succeeded(target.run(&format!("restore {place}{again}")));
            assert_eq!(contents(&restored, At::Latest).await, expected);
        }
    }
}

#[tokio::test]
async fn sources_whose_names_are_dots_are_restored_and_so_are_those_after_them() {
    let (source, target, folder) = (Dir::new(), Dir::new(), tempfile::tempdir().unwrap());
    let (writer, place) = (client(&source.up("--nodes 1")), folder.path().join("backup"));
    for name in [".", "..", "plain"] {
        let receipt = writer.advance_source(Graph::Compat, name, 0, "far", Body::new(&[Update::insert(1, 1)])).await;
        writer.matching(At::showing(receipt.unwrap())).await.unwrap();
    }
    succeeded(source.run(&format!("backup {}", place.display())));
    let reader = client(&target.up("--nodes 1"));
    succeeded(target.run(&format!("restore {}", place.display())));
    succeeded(target.run(&format!("restore {} --again", place.display())));
    assert_eq!(reader.source(Graph::Compat, "plain").await.unwrap().unwrap().position, "far");
    let anew = reader.advance_source(Graph::Compat, ".", 0, "near", Body::new(&[])).await;
    assert!(matches!(anew, Err(Error::Refused { status: 409, .. })), "{anew:?}");
}

/// The clusters differ, so the backup's layouts are of no use. It is a creation, and no insert, that first takes the spare room.
#[tokio::test]
async fn a_restore_of_many_small_graphs_may_take_the_spare_room_and_leaves_a_warning() {
    let (source, target, folder) = (Dir::new(), Dir::new(), tempfile::tempdir().unwrap());
    source.up("--nodes 3 --memory 48MiB --spare-room off");
    let count = (0..).take_while(|number| source.run(&format!("create g{number}")).status.success()).count();
    succeeded(source.run(&format!("backup {}", folder.path().display())));
    let restored = client(&target.up("--nodes 3 --memory 52MiB"));
    succeeded(target.run(&format!("restore {}", folder.path().display())));
    let status = restored.status().await.unwrap();
    assert_eq!(status.details["published"].as_object().unwrap().len(), count + 2);
    assert!(status.details["warnings"].to_string().contains("would publish nothing while node"), "{status:?}");
}

#[tokio::test]
async fn a_graph_with_running_deadlines_is_not_empty() {
    let (dir, folder) = (Dir::new(), tempfile::tempdir().unwrap());
    let (writer, place) = (client(&dir.up("--nodes 1")), folder.path().display());
    writer.producer().send(Graph::Compat, &[Update::insert(1, 2)]).await.unwrap();
    succeeded(dir.run(&format!("backup {place}")));
    let emptying = [Update::on_vertex(roundhouse_model::Op::ExpireLeft, 1).lasting(3_600_000), Update::delete(1, 2)];
    writer.matching(At::showing(writer.producer().send(Graph::Compat, &emptying).await.unwrap())).await.unwrap();
    assert!(failed(dir.run(&format!("restore {place}"))).contains("deadlines"));
}
