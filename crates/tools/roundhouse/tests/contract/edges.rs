//! Reading a vertex's edges, and why it is matched as it is.

use roundhouse_client::{Op, Update};
use roundhouse_model::mix;
use serde_json::{Value, json};

use super::cluster::Cluster;
use super::http::{Gateway, eventually};
use super::model::{Model, lines};

/// The answer to `query` once it includes `batch`.
fn edges(gateway: &Gateway, query: &str, batch: u64) -> Value {
    let path = format!("/v1/graphs/{query}&min_batch={batch}&wait_ms=5000");
    let answer = eventually("edges", || Some(gateway.get(&path)).filter(|answer| answer.status != 503));
    assert_eq!(answer.label, Some(answer.number("batch")));
    answer.json()
}

fn answer(batch: u64, degree: u64, edges: &[(u64, u64, u32)]) -> Value {
    let edges =
        Vec::from_iter(edges.iter().map(|(src, dst, weight)| json!({"src": src, "dst": dst, "weight": weight})));
    json!({"batch": batch, "degree": degree, "edges": edges})
}

#[test]
fn routes_are_listed_heaviest_first_and_as_of_their_batch() {
    let mut cluster = Cluster::new(4, "--manual-batches");
    let save = |lines: &str| _ = cluster.gateway(0).post("/v1/graphs/routes/updates", "text/csv", lines).text();
    save("insert,5,9,7\ninsert,2,5,7\ninsert,5,18446744073709551615,8\ninsert,5,6\ninsert,6,9");
    let first = cluster.gateway(0).close_batch();
    save("insert,5,6,20\ndelete_vertex,9\ndelete,2,5\ninsert,5,2,3");
    let before = [(5, u64::MAX, 8), (5, 2, 7), (5, 9, 7), (5, 6, 1)];
    assert_eq!(edges(cluster.gateway(1), "routes/edges?vertex=5", first), answer(first, 4, &before));
    assert_eq!(edges(cluster.gateway(2), "routes/edges?vertex=5&limit=2", first), answer(first, 4, &before[..2]));

    let second = cluster.gateway(0).close_batch();
    cluster.down();
    cluster.up();
    let (gateway, after) = (cluster.gateway(0), [(5, 6, 20), (5, u64::MAX, 8), (5, 2, 3)]);
    assert_eq!(edges(gateway, "routes/edges?vertex=5", second), answer(second, 3, &after));
    assert_eq!(edges(gateway, "routes/edges?vertex=9", second), answer(second, 0, &[]));
    for query in ["", "left=1", "vertex=1&right=1", "vertex=-1", "vertex=1&limit=10001", "vertex=1&batch=2"] {
        assert_eq!(gateway.get(&format!("/v1/graphs/routes/edges?{query}")).status, 400, "{query}");
    }
    assert_eq!(gateway.get("/v1/graphs/nothing/edges?left=1").status, 404);
}

/// Cells apply an open batch as it arrives. Here that gives the hub many edges that would be listed first, and then none.
#[test]
fn a_hub_is_read_as_of_its_batch_whatever_the_open_one_does_to_it() {
    const HUB: u64 = 7;
    let (mut cluster, mut model) = (Cluster::new(4, "--manual-batches"), Model::default());
    let mut lefts = Vec::from_iter((0..100_000).map(|load| mix(load) | 1 << 63));
    model.save(cluster.gateway(0), &Vec::from_iter(lefts.iter().map(|&left| Update::insert(left, HUB))));
    model.close(cluster.gateway(0));
    let (batch, lone) = (model.batch, lefts[0]);
    lefts.sort_by_cached_key(super::ids::order);
    let first = Vec::from_iter(lefts[..10_000].iter().map(|&left| (left, HUB, 1)));
    let check = |gateway: &Gateway| {
        assert!(edges(gateway, "compat/edges?right=7&limit=10000", batch) == answer(batch, 100_000, &first));
        assert_eq!(edges(gateway, "compat/edges?right=7", batch), answer(batch, 100_000, &first[..100]));
        assert_eq!(edges(gateway, &format!("compat/edges?left={lone}"), batch), answer(batch, 1, &[(lone, HUB, 1)]));
        assert_eq!(edges(gateway, "compat/edges?left=7", batch), answer(batch, 0, &[]));
    };
    model.save(cluster.gateway(0), &Vec::from_iter((0..120_000).map(|left| Update::insert(left, HUB))));
    check(cluster.gateway(1));
    model.save(cluster.gateway(0), &[Update::on_vertex(Op::DeleteRight, HUB)]);
    model.save(cluster.gateway(0), &Vec::from_iter((0..40_000).map(|left| Update::delete(mix(left), 8))));
    check(cluster.gateway(2));
    cluster.check_memory();
    cluster.kill(3..4);
    cluster.restart(3);
    check(cluster.gateway(0));
    model.close(cluster.gateway(0));
    assert_eq!(edges(cluster.gateway(1), "compat/edges?right=7", model.batch), answer(model.batch, 0, &[]));
    cluster.down();
}

#[test]
fn an_explanation_says_who_holds_a_loads_carriers() {
    let cluster = Cluster::new(4, "");
    let gateway = cluster.gateway(0);
    let save = |updates: &[Update]| gateway.await_batch(gateway.csv("", &lines(updates)).number("batch"));
    save(&[Update::insert(1, 10), Update::insert(2, 11)]);
    save(&[Update::insert(3, 10), Update::insert(3, 11)]);

    let load = gateway.matching("/left/3?explain=true").json();
    assert_eq!(
        [&load["known"], &load["degree"], &load["left"], &load["right"]],
        [&json!(true), &json!(2), &json!(3), &json!(null)]
    );
    for (option, (left, right)) in load["options"].as_array().unwrap().iter().zip([(1, 10), (2, 11)]) {
        assert_eq!([&option["right"], &option["weight"]], [right, 1]);
        assert_eq!(option["held_by"], json!([{"left": left, "right": right, "claimed": false, "owner": null}]));
    }
    let carrier = gateway.matching("/right/10?explain=true").json();
    assert_eq!((&carrier["lefts"], &carrier["options"][1]["left"]), (&json!([1]), &json!(3)));
    assert_eq!(carrier["options"][1]["held_by"], json!([]));
    let unknown = gateway.matching("/left/10?explain=true").json();
    assert_eq!((&unknown["known"], &unknown["options"]), (&json!(false), &json!([])));
}
