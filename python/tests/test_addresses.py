"""A cluster on other addresses than those that it was founded with."""

import json
import signal

from conftest import Start

from roundhouse import Client


def test_nodes_keep_to_edited_addresses(start: Start) -> None:
    cluster = start(16, "--memory", "64MiB")
    cluster.client().insert("compat", [(load, load) for load in range(100)])
    cluster.run("down")
    config = json.loads((cluster.folder / "config.json").read_text())
    for node in config["nodes"]:
        node["address"] = node["address"].replace(":7300", ":7310")
    (cluster.folder / "config.json").write_text(json.dumps(config))
    cluster.run("up")
    # A node that starts again hears the log's addresses before it has dialled most of the others.
    for node in range(3):
        cluster.signal(signal.SIGKILL, node)
        cluster.run("up")
    receipts = [cluster.client().insert(graph, [(100, 101)]) for graph in ("compat", "routes")]
    for node in cluster.nodes[:3]:
        with Client(node["http"]) as client:
            assert len(client.pairs(after=receipts[0])) == 101
            assert client.betweenness(after=receipts[1]).edges == 1
    cluster.run("backup", cluster.folder / "backup", "--patience", "60s")
