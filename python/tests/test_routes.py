"""Directed graphs, any vertex's score and the most central edges, against NetworkX."""

import json
from pathlib import Path
from typing import Any

import networkx
import pytest
from conftest import Start

from roundhouse import Client, Definition, Receipt, Refused


def assert_scores(client: Client, graph: str, network: "networkx.Graph[Any]", receipt: Receipt) -> None:
    share = (len(network) - 2) / len(network)
    for vertex, score in networkx.betweenness_centrality(network, weight="weight").items():
        found = client.score(vertex, graph=graph, after=receipt)
        assert (found.vertex, found.error_bound) == (vertex, 0) and found.score == pytest.approx(score * share)
    key: Any = tuple if network.is_directed() else frozenset
    truth = networkx.edge_betweenness_centrality(network, weight="weight")
    listed = {key([src, dst]): score for src, dst, score in client.edge_betweenness(10_000, graph=graph, after=receipt)}
    assert listed == pytest.approx({key(ends): score for ends, score in truth.items() if score})
    assert list(listed.values()) == sorted(listed.values(), reverse=True)


def test_scores_are_those_of_networkx_with_directions_and_without(start: Start) -> None:
    with start(3).client() as client:
        streets = networkx.gnm_random_graph(150, 900, seed=1, directed=True)
        streets = networkx.DiGraph((f"at {a}", f"at {b}", {"weight": 1 + (2 * a + b) % 3}) for a, b in streets.edges)
        client.create_graph("city", "betweenness", directed=True)
        before = client.insert("city", streets)
        assert_scores(client, "city", streets, before)
        for incoming, edges in [(False, streets.out_edges), (True, streets.in_edges)]:
            found = client.edges("routes", "at 7", incoming=incoming, graph="city")
            assert set(found) == set(edges("at 7", data="weight"))

        old = client.score("at 7", graph="city")
        streets.remove_node("at 7")
        assert_scores(client, "city", streets, client.delete_vertices("routes", ["at 7"], graph="city"))
        assert client.score("at 7", graph="city").score == 0 < old.score
        assert client.score("at 7", graph="city", batch=old.batch) == old

        club = networkx.karate_club_graph()
        assert_scores(client, "routes", club, client.insert("routes", club))
        client.create_graph("club", "betweenness", directed=True)
        assert_scores(client, "club", club.to_directed(), client.insert("club", club))


def test_settings_are_listed_and_count_for_a_conflict(start: Start) -> None:
    with start(1).client() as client:
        client.create_graph("routes", "betweenness", directed=False, refresh_ms=10_000)
        client.create_graph("city", "betweenness", directed=True, refresh_ms=0)
        assert client.graphs()["city"] == Definition("betweenness", weighted=True, directed=True, refresh_ms=0)
        assert (client.score(5, graph="city").score, list(client.edge_betweenness(graph="city"))) == (0, [])
        wrong: list[tuple[int, str, dict[str, Any]]] = [
            (409, "betweenness", {"directed": True}),
            (409, "betweenness", {"refresh_ms": 0}),
            (400, "betweenness", {"refresh_ms": 60_001}),
            (400, "matching", {"directed": True}),
            (400, "degree", {"refresh_ms": 5}),
        ]
        for status, measure, settings in wrong:
            with pytest.raises(Refused, match=r"directed|refresh_ms") as refusal:
                client.create_graph("city", measure, **settings)
            assert refusal.value.status == status


def test_the_commands_load_show_back_up_and_restore_a_directed_graph(start: Start, tmp_path: Path) -> None:
    cluster = start(1)
    flags = ["--graph", "city", "--create", "betweenness", "--directed", "--refresh-ms", 500, "--wait"]
    cluster.run("load", "-", *flags, stdin=b"from,to,minutes\n3,2,1\n2,1,1\n1,2,9\n1,3,1\n")
    assert cluster.attempt("load", "-", "--graph", "routes", "--directed", stdin=b"1,2\n").returncode == 2
    cluster.run("backup", tmp_path / "backup")
    cluster.run("drop", "city")
    cluster.run("restore", tmp_path / "backup")

    def show(*words: object) -> Any:
        return json.loads(cluster.run(*words, "--graph", "city", "--json").stdout)

    assert [(edge["src"], edge["dst"]) for edge in show("top", "--edges")["top"]] == [(1, 3), (2, 1), (3, 2)]
    assert show("top", "--vertex", 2)["score"] == pytest.approx(1 / 6)
    assert [edge["weight"] for edge in show("edges", "--vertex", 2, "--incoming")["edges"]] == [9, 1]
    assert cluster.run("top", "--edges", "--graph", "city").stdout.split()[-4:] == [b"3", b"3", b"2", b"0.500000"]
    with cluster.client() as client:
        assert client.graphs()["city"] == Definition("betweenness", weighted=True, directed=True, refresh_ms=500)
