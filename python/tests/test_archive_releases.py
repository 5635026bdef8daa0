"""The archive of each release must restore in every later version.

To pin a release's: `ROUNDHOUSE_BIN=PROGRAM python tests/test_archive_releases.py FIXTURES/VERSION/archive.tar.gz`.
"""

import json
import random
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from archives import State, following, other_cluster, state
from conftest import ROOT, Cluster

from roundhouse import Client

PINNED = sorted(ROOT.glob("crates/tools/roundhouse/tests/fixtures/*/archive.tar.gz"))


def book(client: Client, graph: str, dice: random.Random) -> tuple[str, int, State]:
    """Sends offers and claims, of which nothing ever runs out, and returns a batch with what it has published."""
    name = str if graph == "names" else int
    edges = [(name(dice.randrange(10)), name(dice.randrange(8))) for _ in range(20)]
    client.apply(graph, [("delete_left", edges[0][0]), *(("insert", *it, dice.randrange(1, 900)) for it in edges)])
    client.claim_many({"left": [it[0] for it in edges[:4]], "right": [it[1] for it in edges[:4]]}, owner=7, graph=graph)
    receipt = client.apply(graph, {"op": ["expire_left"], "src": [edges[1][0]], "until_ms": [7_000_000_000_000]})
    batch = client.matching(graph=graph, after=receipt).batch
    return graph, batch, state(client, graph, batch=batch)


def events(cluster: Cluster, place: Path) -> list[str]:
    words = ("history", place, "--graph", "numbers", "--left")
    return [cluster.run(*words, load).stdout.decode() for load in range(10)]


def pin(file: Path) -> None:
    """Makes an archive with a base, both kinds of ids, deadlines and a purged graph, and notes what was published."""
    with tempfile.TemporaryDirectory() as scratch, other_cluster(Path(scratch, "cluster")) as cluster:
        client, dice, place = cluster.client(), random.Random(1), Path(scratch, "pinned/archive")
        client.create_graph("names", weighted=True, decimals=2, objective="min_cost", ids="text")
        book(client, "names", dice)
        with following(cluster, place) as follower:
            client.create_graph("numbers", weighted=True)
            moments = [book(client, graph, dice) for graph in ["numbers", "names"] * 3]
            client.drop_graph("numbers")
            cluster.run("purge", "numbers")
            follower.stop()
        place.with_name("record.json").write_text(json.dumps({"moments": moments, "events": events(cluster, place)}))
        with tarfile.open(file, "w:gz") as tar:
            tar.add(place.parent, ".")


@pytest.mark.parametrize("file", [None, *PINNED], ids=lambda file: file.parent.name if file else "this version")
def test_a_pinned_archive_gives_what_was_published(cluster: Cluster, tmp_path: Path, file: Path | None) -> None:
    if not file:
        pin(file := tmp_path / "archive.tar.gz")
    with tarfile.open(file) as tar:
        tar.extractall(tmp_path / "pinned", filter="data")
    place, record = tmp_path / "pinned/archive", json.loads((tmp_path / "pinned/record.json").read_text())
    assert events(cluster, place) == record["events"] and "granted" in "".join(record["events"])
    for graph, batch, expected in record["moments"]:
        cluster.run("restore", place, "--graph", graph, "--as", "copy", "--batch", batch)
        assert json.loads(json.dumps(state(cluster.client(), "copy"))) == expected
        cluster.client().drop_graph("copy")


if __name__ == "__main__":
    pin(Path(sys.argv[1]))
