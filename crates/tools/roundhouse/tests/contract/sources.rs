//! Sources, as `docs/http.md` describes them.

use serde_json::json;

use super::cluster::Cluster;

#[test]
fn a_position_is_saved_with_its_updates_and_outlives_a_restart() {
    let mut cluster = Cluster::new(3, "--manual-batches");
    let step = |version: u64, position: &str| format!("?source=s&source_version={version}&source_position={position}");
    let path = "/v1/graphs/compat/sources/s";
    assert_eq!(cluster.gateway(0).get(path).status, 404);
    let first = cluster.gateway(0).csv(&step(0, "a"), "insert,1,2").receipt();
    assert_eq!(cluster.gateway(1).csv(&step(0, "a"), "insert,1,2").receipt(), first);
    assert_eq!(cluster.gateway(2).csv(&step(0, "a"), "insert,3,4").status, 409);
    assert_eq!(cluster.gateway(2).csv(&step(first.1, "b"), "insert,3").status, 400);
    for bad in ["?source=s", &(step(first.1, "b") + "&producer=p&seq=1"), &step(first.1, &"b".repeat(4097))] {
        assert_eq!(cluster.gateway(0).csv(bad, "insert,3,4").status, 400);
    }
    let (_, version) = cluster.gateway(1).csv(&step(first.1, "b%20c"), "").receipt();

    cluster.down();
    cluster.up();
    let gateway = cluster.gateway(2);
    assert_eq!(gateway.get(path).json(), json!({"version": version, "position": "b c"}));
    assert_eq!(gateway.get("/v1/graphs/compat/sources").json(), json!({"sources": ["s"]}));
    assert_eq!(gateway.await_batch(gateway.close_batch()).number("edges"), 1);

    assert_eq!([gateway.delete(path).status, gateway.get(path).status], [200, 404]);
    assert_eq!(gateway.csv(&step(version, "d"), "insert,5,6").status, 409);
    gateway.csv(&step(0, "e"), "").text();
    gateway.delete("/v1/graphs/compat").text();
    assert_eq!(gateway.put("/v1/graphs/compat", r#"{"measure": "matching"}"#).status, 201);
    assert_eq!(gateway.get("/v1/graphs/compat/sources").json(), json!({"sources": []}));
}

#[test]
fn the_longest_position_fits_with_every_byte_escaped() {
    let cluster = Cluster::new(1, "");
    let (gateway, escaped) = (cluster.gateway(0), "%C3%A9".repeat(2048));
    gateway.csv(&format!("?source=s&source_version=0&source_position={escaped}"), "insert,1,2").receipt();
    assert_eq!(gateway.get("/v1/graphs/compat/sources/s").json()["position"], "é".repeat(2048));
    assert_eq!(gateway.get(&format!("/v1/graphs/compat/matching?padding={escaped}")).status, 431);
}
