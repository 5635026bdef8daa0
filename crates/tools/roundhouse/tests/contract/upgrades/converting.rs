//! Backups, reads and drops that come before a released folder has a result again.

use serde_json::json;

use super::{Graph, Record, contents, insist, stopped_cluster};
use crate::contract::cluster::{Cluster, roundhouse};

/// Backs the cluster of `story` up as soon as it has started, and restores that into a new one, which it returns too.
fn restored_at_once(story: &str) -> (Cluster, Record, Cluster) {
    let ((mut old, record), new) = (stopped_cluster(story), Cluster::new(1, ""));
    old.up();
    for (verb, cluster) in [("backup", &old), ("restore", &new)] {
        let output = roundhouse(&format!("{verb} {}", new.dir.path().join("backup").display()), cluster.dir.path());
        assert!(output.status.success(), "{output:?}");
    }
    (old, record, new)
}

#[test]
fn released_folders_are_backed_up_while_they_are_converted() {
    for story in ["0.1.0/grid", "0.3.0/grid"] {
        let (old, record, new) = restored_at_once(story);
        assert_eq!(contents(&new, &record), contents(&old, &record));
    }
}

#[test]
fn the_last_result_of_the_release_is_backed_up_while_a_manual_batch_is_open() {
    // In the second, `compat` had one more result than its clients were shown. These figures are from the release's log.
    let later = json!({"edges": 8629, "graph_digest": "928a9059df3d56cf", "claimed": 41});
    for (story, ahead) in [("0.1.0/manual", ""), ("0.3.0/manual", "compat")] {
        let (old, record, new) = restored_at_once(story);
        assert_eq!(old.gateway(0).get("/v1/graphs/compat/matching").status, 410);
        for (name, Graph { measure, shown, .. }) in &record.graphs {
            let found = insist(|| new.gateway(0).get(&format!("/v1/graphs/{name}/{measure}"))).json();
            let last = if name == ahead { &later } else { shown };
            ["edges", "graph_digest", "claimed"]
                .iter()
                .for_each(|field| assert_eq!(found[field], last[field], "{name}"));
        }
    }
}

/// Expected to fail: see journal/bugs/old-upgrade-withdraws-results.md.
#[test]
#[should_panic = "it has no result"]
fn a_folder_of_format_16_shows_a_result_while_its_manual_batch_is_open() {
    let (mut cluster, _) = stopped_cluster("0.3.0/manual");
    cluster.up();
    let status = insist(|| cluster.gateway(0).get("/v1/graphs/compat/matching")).status;
    // A cluster that sees a panic keeps its folder.
    drop(cluster);
    assert_ne!(status, 410, "it has no result");
}

#[test]
fn a_graph_that_is_dropped_before_it_is_converted_comes_back_whole() {
    for story in ["0.1.0/manual", "0.3.0/manual"] {
        let (mut cluster, mut record) = stopped_cluster(story);
        cluster.up();
        let run = |verb| {
            for name in record.graphs.keys().filter(|name| *name != "empty") {
                let output = roundhouse(&format!("{verb} {name}"), cluster.dir.path());
                assert!(output.status.success(), "{output:?}");
            }
        };
        run("drop");
        run("undrop");
        record.check(&cluster);
    }
}
