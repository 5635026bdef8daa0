"""A cluster on other addresses than those that it was founded with."""

import json
import shutil
import signal
from pathlib import Path

import pytest
from conftest import Cluster, Start

from roundhouse import Client, RoundhouseError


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


def test_a_copied_folder_and_its_original_never_get_each_others_updates(start: Start, tmp_path: Path) -> None:
    original, copy = start(3, "--memory", "64MiB"), Cluster(tmp_path / "copy")
    original.client().insert("compat", [(1, 1)])
    original.run("down")
    shutil.copytree(original.folder, copy.folder)
    original.run("up")
    assert b"is a copy" in copy.run("load", "-", stdin=b"9,9\n", fails=True).stderr
    with pytest.raises(RoundhouseError, match="is a copy"):
        copy.client()
    copy.run("backup", tmp_path / "backup", "--patience", "1s", fails=True)
    original.run("down")
    try:
        copy.run("up")
        original.run("load", "-", stdin=b"9,9\n", fails=True)
        original.run("up")
        copy.run("add")
        for cluster, load in (original, 2), (copy, 3):
            client = cluster.client()
            assert set(client.pairs(after=client.insert("compat", [(load, load)]))) == {(1, 1), (load, load)}
    finally:
        copy.run("down")


def test_a_moved_folder_does_not_lead_to_a_copy_that_started_first(start: Start, tmp_path: Path) -> None:
    original, copy, moved = start(1), Cluster(tmp_path / "copy"), Cluster(tmp_path / "moved")
    original.run("down")
    shutil.copytree(original.folder, copy.folder)
    original.folder.rename(moved.folder)
    try:
        copy.run("up")
        assert b"is a copy" in moved.run("load", "-", stdin=b"9,9\n", fails=True).stderr
        with pytest.raises(RoundhouseError, match="is a copy"):
            moved.client()
        moved.run("up")
        moved.run("load", "-", stdin=b"9,9\n")
        assert (moved.saved_updates(), copy.saved_updates()) == (1, 0)
    finally:
        copy.run("down")
        moved.run("down")
