//! Reading a vertex's edges, and why it is matched as it is.

use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::http::{Gateway, eventually};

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
