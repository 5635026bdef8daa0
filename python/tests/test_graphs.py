"""Graphs by name, from Python and from the command line, and their backups."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import networkx as nx
import pandas as pd
import pytest
from conftest import Cluster, Start

from roundhouse import Client, Definition, Refused


def test_a_graph_is_created_used_and_dropped(client: Client) -> None:
    created = client.create_graph("berlin")
    assert client.create_graph("berlin") == created == client.matching(graph="berlin").batch
    client.create_graph("roads", "betweenness")
    assert client.graphs()["roads"] == Definition("betweenness", weighted=True)

    receipt = client.insert("berlin", [(1, 10), (2, 11)])
    assert client.partner("left", 1, graph="berlin", after=receipt).right == 10
    assert len(next(client.subscribe(graph="berlin")).added) == 2
    receipt = client.delete_vertices("left", [1], graph="berlin")
    assert len(client.pairs(graph="berlin", after=receipt)) == 1
    receipt = client.insert("roads", nx.path_graph(3))
    assert client.betweenness(graph="roads", after=receipt).edges == client.result("roads")["edges"] == 2
    assert (client.matching().edges, client.betweenness().edges) == (0, 0)

    following = client.subscribe(graph="berlin")
    next(following)
    client.drop_graph("berlin")
    for attempt in (lambda: next(following), lambda: client.insert("berlin", [(1, 2)])):
        with pytest.raises(Refused, match="there is no graph berlin"):
            attempt()
    assert list(client.graphs()) == ["compat", "roads", "routes"]


def test_weights_are_taken_by_the_graph_and_not_by_its_name(client: Client) -> None:
    edges = {"src": [1], "dst": [10], "weight": [0]}
    client.insert("compat", edges)
    with pytest.raises(ValueError, match="no weights"):
        client.insert("compat", list(pd.DataFrame({"a": [5], "b": [6]}).itertuples(name=None)))
    client.drop_graph("compat")
    client.create_graph("compat", weighted=True)
    for weightless in (edges, nx.DiGraph([(1, 10, {"weight": 0})]), [(1, 10, 0)]):
        assert client.matching(after=client.insert("compat", [(1, 10, 5)])).edges == 1
        assert client.matching(after=client.insert("compat", weightless)).edges == 0
    assert client.matching(after=client.insert("compat", [(1, 10, 950)])).size == 1


def test_the_commands_take_a_graph(cluster: Cluster) -> None:
    load = ("load", "-", "--wait", "--graph")
    assert b"add --create" in cluster.run(*load, "berlin", stdin=b"1,10\n", fails=True).stderr
    cluster.run(*load, "berlin", "--create", "matching", stdin=b"1,10\n2,11\n")
    cluster.run("create", "roads", "--measure", "betweenness")
    cluster.run(*load, "roads", stdin=b"1,2,5\n2,3,5\n")
    assert b"exists with" in cluster.run("create", "roads", fails=True).stderr
    assert cluster.json("matching", "--graph", "berlin")["size"] == 2
    assert cluster.json("watch", "--graph", "berlin", "--count", 1)["size"] == 2
    assert cluster.json("top", "--graph", "roads")["top"][0]["vertex"] == 2
    assert all(b"\nberlin " in cluster.run(command).stdout for command in ("graphs", "status"))
    cluster.run("drop", "berlin")
    cluster.run("drop", "berlin", fails=True)
    assert [graph["name"] for graph in cluster.json("graphs")["graphs"]] == ["compat", "roads", "routes"]


@pytest.mark.parametrize("flags", [(), ("--manual-batches",)])
def test_a_backup_has_every_graph_or_those_named(start: Start, tmp_path: Path, flags: tuple[str, ...]) -> None:
    cluster = start(3, *flags)
    client = cluster.client()
    client.drop_graph("routes")
    measures = {
        "idle": "matching",
        "berlin": "matching",
        "roads": "betweenness",
        "routes": "matching",
        "hubs": "degree",
    }
    for number, (graph, measure) in enumerate(measures.items()):
        client.create_graph(graph, measure)
        client.insert(graph, [(edge, 100 + edge) for edge in range(number)])
    if flags:
        client.close_batch()
    cluster.run("backup", tmp_path / "all")
    cluster.run("backup", tmp_path / "one", "--graph", "roads")
    graphs, digests = client.graphs(), {graph: client.result(graph)["graph_digest"] for graph in measures}
    assert len(set(digests.values())) == len(measures)

    assert b"not empty" in cluster.run("restore", tmp_path / "all", fails=True).stderr
    for graph in graphs:
        client.drop_graph(graph)
    cluster.run("restore", tmp_path / "one")
    cluster.run("restore", tmp_path / "all", "--graph", "berlin")
    assert list(client.graphs()) == ["berlin", "roads"]
    for graph in client.graphs():
        client.drop_graph(graph)
    client.create_graph("routes", "betweenness")
    cluster.run("restore", tmp_path / "all")
    assert (client.graphs(), {graph: client.result(graph)["graph_digest"] for graph in measures}) == (graphs, digests)


def test_a_backup_from_before_there_was_a_catalogue_restores(cluster: Cluster, client: Client) -> None:
    backup = Path(__file__).with_name("first-format-backup")
    cluster.run("restore", backup)
    for contents in json.loads((backup / "backup.json").read_text())["graphs"]:
        assert client.result(contents["graph"])["graph_digest"] == contents["graph_digest"]
        assert contents["edges"] == 2


@pytest.mark.parametrize("name", ["acme-x/../compat", "compat/", "", "compat\n"])
def test_a_bad_name_reaches_no_other_graph(client: Client, name: str) -> None:
    client.insert("compat", [(12, 40)])
    attempts: list[Callable[[], object]] = [
        lambda: client.delete_vertices("left", [12], graph=name),
        lambda: client.edges("left", 12, graph=name),
        lambda: client.pairs(graph=name),
        lambda: next(client.subscribe(graph=name)),
        lambda: client.insert(name, [(1, 2)]),
        lambda: client.claim(12, 40, 7, graph=name),
        lambda: client.create_graph(name),
        lambda: client.drop_graph(name),
    ]
    for attempt in attempts:
        with pytest.raises(ValueError, match="a graph's name is"):
            attempt()
    assert set(client.pairs(after=client.insert("compat", [(13, 41)]))) == {(12, 40), (13, 41)}


def test_weights_are_not_dropped_on_the_word_of_an_earlier_graph(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def replace_compat(weighted: bool) -> None:
        with cluster.client() as other:
            other.drop_graph("compat")
            other.create_graph("compat", weighted=weighted)

    bids = {"src": [17], "dst": [44], "weight": [900]}
    client.insert("compat", bids)
    replace_compat(weighted=True)
    assert client.matching(after=client.insert("compat", bids)).weight == 900

    def outdated_state(graph: str) -> Any:
        state = Client._state(client, graph)
        replace_compat(weighted=True)
        return state

    replace_compat(weighted=False)
    monkeypatch.setattr(client, "_state", outdated_state)
    with pytest.raises(Refused) as refusal:
        client.insert("compat", bids)
    assert refusal.value.status == 404 and cluster.saved_updates() == 0
