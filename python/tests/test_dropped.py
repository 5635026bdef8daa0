"""Bringing a dropped graph back, by the commands and by the client."""

import json
from pathlib import Path

from conftest import Start, eventually


def test_a_dropped_graph_comes_back_after_a_restart_and_is_in_no_backup(start: Start, tmp_path: Path) -> None:
    cluster = start(3)
    client = cluster.client()
    client.insert("compat", [(load, load // 3) for load in range(30_000)])
    client.set_capacities("compat", {0: 2})
    assert client.claim(0, 0, 7) and client.claim(1, 0, 8)
    digest = client.matching().graph_digest
    client.insert("routes", [(1, 2), (2, 3)])
    client.drop_graph("routes")
    cluster.run("drop", "compat")
    client.create_graph("compat")
    cluster.run("backup", tmp_path / "backup")
    assert [each["edges"] for each in json.loads((tmp_path / "backup/backup.json").read_text())["graphs"]] == [0]
    cluster.run("down")
    cluster.run("up")

    assert [each["name"] for each in cluster.json("dropped")["graphs"]] == ["compat", "routes"]
    assert b"another graph is called compat" in cluster.run("undrop", "compat", fails=True).stderr
    cluster.run("undrop", "compat", "--as", "old")
    assert client.matching(graph="old").graph_digest == digest
    assert sorted(client.claims(graph="old")) == [(0, 0, 7), (1, 0, 8)]
    assert client.betweenness(min_batch=client.undrop_graph("routes")).edges == 2
    cluster.run("backup", tmp_path / "later")

    for graph in "old", "routes":
        cluster.run("drop", graph)
        cluster.run("purge", graph)
        cluster.run("undrop", graph, fails=True)
    eventually("the files to go", lambda: not list(cluster.folder.rglob("*.checkpoint")))
