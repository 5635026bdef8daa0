"""All scores, closures, demand and what-ifs on running clusters, against NetworkX."""

import json
import random
import statistics
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

import networkx
import pytest
import urllib3
from conftest import Cluster, Start, eventually

from roundhouse import Client, Receipt, Refused

Demand = dict[tuple[Any, Any], int]


def flows(roads: "networkx.Graph[Any]", demand: Demand) -> tuple[dict[Any, float], dict[Any, float], int, float]:
    """The scores of vertices and of edges, the unserved amount and the cost, by listing every shortest path."""
    vertices: Any = Counter()
    edges: Any = Counter()
    unserved, cost, total = 0, 0.0, sum(demand.values())
    for (origin, destination), amount in demand.items():
        if origin not in roads or destination not in roads or not networkx.has_path(roads, origin, destination):
            unserved += amount
            continue
        paths = list(networkx.all_shortest_paths(roads, origin, destination, weight="weight"))
        cost += amount * networkx.path_weight(roads, paths[0], "weight")
        for path in paths:
            vertices.update(dict.fromkeys(path[1:-1], amount / len(paths) / total))
            hops = [hop if roads.is_directed() else tuple(sorted(hop)) for hop in pairwise(path)]
            edges.update(dict.fromkeys(hops, amount / len(paths) / total))
    return dict(vertices), dict(edges), unserved, cost


def assert_flows(client: Client, roads: "networkx.Graph[Any]", demand: Demand, receipt: Receipt) -> str:
    """Returns the digest."""
    vertices, edges, unserved, cost = flows(roads, demand)
    result = client.betweenness(graph="city", after=receipt)
    assert (result.method, result.demand, result.unserved) == ("exact", sum(demand.values()), unserved)
    assert result.cost == cost
    assert dict(client.scores(graph="city", after=receipt)) == pytest.approx(vertices) == dict(result)
    assert {(a, b): score for a, b, score in client.scores(edges=True, graph="city")} == pytest.approx(edges)
    return result.graph_digest


@pytest.mark.parametrize(("directed", "ids"), [(False, "number"), (True, "number"), (False, "text")])
def test_demand_and_closures_are_exact_and_outlast_a_backup(
    start: Start, tmp_path: Path, directed: bool, ids: Any
) -> None:
    cluster, draw = start(3), random.Random(1)
    names: list[Any] = [f'at "{n}", east' if ids == "text" else n for n in range(62)]
    roads: Any = networkx.relabel_nodes(networkx.gnm_random_graph(60, 200, 1, directed), dict(enumerate(names)))
    networkx.set_edge_attributes(roads, {edge: draw.choice([0.5, 1.0, 1.5]) for edge in roads.edges}, "weight")
    demand = {(a, b): draw.choice([1, 9, 2**32 - 1]) for a, b in (draw.sample(names, 2) for _ in range(150))}
    with cluster.client() as client:
        client.create_graph("city", "betweenness", directed=directed, demand=True, ids=ids, decimals=1)
        assert client.graphs()["city"].demand
        assert client.what_if([("demand", *names[:2], 5)], graph="city").after.unserved == 5
        client.insert("city", roads)
        assert_flows(client, roads, demand, client.set_demand("city", [(*ends, n) for ends, n in demand.items()]))

        [(a, b, _), (c, d, _)] = client.edge_betweenness(2, graph="city")
        gone, new = next(iter(demand)), "new" if ids == "text" else 99
        updates = [("close", a, b), ("insert", a, b, 0.5), ("close", c, d), ("demand", *gone, 0)]
        updates += [("insert", a, new, 0.5), ("insert", new, b, 1.5), ("demand", new, names[0], 1)]
        answer, before = client.what_if(updates, 10_000, graph="city"), flows(roads, demand)
        assert client.betweenness(graph="city").cost == before[3] == answer.before.cost
        weight = roads[c][d]["weight"]
        roads.remove_edges_from([(a, b), (c, d)])
        roads.add_weighted_edges_from([(a, new, 0.5), (new, b, 1.5)])
        demand = {ends: n for ends, n in demand.items() if ends != gone} | {(new, names[0]): 1}
        after = flows(roads, demand)
        assert (answer.after.unserved, answer.after.cost, answer.after.edges) == (*after[2:], 202)
        listed = {(src, dst): (old, now) for src, dst, old, now in [*answer.gains, *answer.losses]}
        for edge in before[1].keys() | after[1].keys():
            old, now = before[1].get(edge, 0), after[1].get(edge, 0)
            assert listed.get(edge, (old, old)) == pytest.approx((old, now), abs=1e-9)
        digest = assert_flows(client, roads, demand, client.apply("city", updates))

        for turn in range(2):
            cluster.run("backup", tmp_path / str(turn))
            cluster.run("drop", "city")
            cluster.run("restore", tmp_path / str(turn), "--graph", "city")
        assert assert_flows(client, roads, demand, client.apply("city", [("close", a, b)])) == digest
        roads.add_edge(c, d, weight=weight)
        assert client.what_if([("open", c, d)], graph="city").after.cost == flows(roads, demand)[3]
        assert_flows(client, roads, demand, client.apply("city", [("open", c, d)]))


def test_all_scores_of_a_graph_that_is_larger_than_its_ranking_and_a_second_what_if_waits(start: Start) -> None:
    cluster, count = start(3), 12_000
    with cluster.client() as client:
        client.create_graph("city", "betweenness", demand=True, ids="text")
        client.insert("city", [(f"v{n}", f"v{n + 1}") for n in range(count)])
        receipt = client.set_demand("city", [("v0", f"v{count}", 3)])
        assert dict(client.scores(graph="city", after=receipt)) == {f"v{n}": 1 for n in range(1, count)}
        edges = {(*sorted([f"v{n}", f"v{n + 1}"]), 1) for n in range(count)}
        assert sorted(client.scores(edges=True, graph="city")) == sorted(edges)

        url = f"http://{cluster.nodes[0]['http']}/v1/graphs/city/betweenness/what-if"

        def post(body: str, timeout_s: float = 30) -> int:
            headers = {"Content-Type": "text/csv"}
            return urllib3.request("POST", url, body=body, headers=headers, timeout=timeout_s, retries=False).status

        assert [post("close,v1,v2\n" * n) for n in (1000, 1001)] == [200, 413]
        assert post("block,v1,v2,5") == 400
        slow = urllib3.connection.HTTPConnection(cluster.nodes[0]["http"])
        # Without demand, it searches from each of these vertices, twice.
        client.betweenness(after=client.insert("routes", [(n, n + 1) for n in range(3_000)]))
        slow.request("POST", "/v1/graphs/routes/betweenness/what-if", b"close,0,1\n", {"Content-Type": "text/csv"})
        time.sleep(0.1)
        assert post("close,v1,v2") == 429
        assert slow.getresponse().status == 200


def test_closures_and_demand_outlast_a_move_and_a_restart(start: Start) -> None:
    cluster, count = start(3, "--memory", "64MiB"), 200_000

    def grid() -> Any:
        return urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/v1/nodes").json()["grids"]["city"]

    def check(client: Client) -> str:
        result = client.betweenness(graph="city", min_batch=receipt.batch)
        assert (result.edges, result.unserved, result.cost) == (count + 1, 1, 3 * 50)
        assert list(client.scores(edges=True, graph="city")) == [(0, 9, 0.75)]
        answer = client.what_if([("open", 4, 5)], graph="city")
        assert (answer.after.unserved, answer.after.cost, len(answer.gains)) == (1, 3 * 9, 9)
        return result.graph_digest

    with cluster.client() as client:
        client.create_graph("city", "betweenness", demand=True)
        client.insert("city", [(0, 9, 50), *((n, n + 1, 1) for n in range(20))])
        client.apply("city", [("close", 4, 5), ("close", 15, 16), ("demand", 0, 9, 3), ("demand", 1, 17, 1)])
        first = grid()
        receipt = client.insert("city", [(n, n + 1, 1) for n in range(20, count)])
        eventually("a move", lambda: grid() != first and cluster.status()["healthy"])
        digest = check(client)
    cluster.run("down")
    cluster.run("up")
    with cluster.client() as client:
        assert check(client) == digest


@pytest.mark.parametrize("ids", ["number", "text"])
def test_lone_vertices_outlast_a_backup(start: Start, tmp_path: Path, ids: Any) -> None:
    cluster, vertex = start(3), str if ids == "text" else int
    with cluster.client() as client:
        client.create_graph("city", "betweenness", ids=ids, decimals=2)
        lines = b"p sp 10 2\na 1 2 1.5\na 2 3 1\n"
        cluster.run("load", "-", "--graph", "city", "--wait", stdin=lines)
        before = client.betweenness(graph="city")
        cluster.run("backup", tmp_path / "backup")
        cluster.run("drop", "city")
        cluster.run("restore", tmp_path / "backup", "--graph", "city")
        after = client.betweenness(graph="city", after=client.apply("city", [("insert_vertex", vertex(10))]))
        assert (after.vertices, after.edges, after.graph_digest) == (10, 2, before.graph_digest)
        assert client.score(vertex(2), graph="city").score == pytest.approx(2 / 90)


def test_updates_that_do_not_suit_a_graph_are_refused(start: Start) -> None:
    with start(1).client() as client:
        client.create_graph("city", "betweenness", demand=True)
        client.create_graph("counts", "degree")
        wrong: list[tuple[str, Any]] = [
            ("city", ("demand", 1, 1, 5)),
            ("city", ("demand", 1, 2)),
            ("city", ("close", 1, 1)),
            ("routes", ("demand", 1, 2, 5)),
            ("compat", ("close", 1, 2)),
            ("counts", ("close", 1, 2)),
            ("compat", ("insert_vertex", 1)),
            ("counts", ("insert_vertex", 1)),
        ]
        for graph, update in wrong:
            with pytest.raises(Refused) as refusal:
                client.apply(graph, [update])
            assert refusal.value.status == 400
        with pytest.raises(Refused, match="demand does not apply"):
            client.create_graph("loads", demand=True)


def test_the_commands_load_a_demand_and_ask_what_if(start: Start) -> None:
    cluster = start(1)
    cluster.run("create", "city", "--measure", "betweenness", "--demand")
    lines = b"insert,1,2,1\ninsert,2,3,1\ninsert,1,3,1\nclose,1,3\ndemand,1,3,10\ndemand,3,4,30\ndemand,2,3,0\n"
    cluster.run("load", "-", "--graph", "city", "--wait", stdin=lines)
    assert cluster.run("top", "--all", "--graph", "city").stdout == b"vertex,score\n2,0.25\n"
    assert cluster.run("top", "--all", "--edges", "--json", "--graph", "city").stdout.count(b'"score":0.25') == 2
    assert b"Of a demand of 40, 30 has no path. The rest costs 20." in cluster.run("top", "--graph", "city").stdout
    answer = json.loads(cluster.run("what-if", "open,1,3", "--graph", "city", "--json").stdout)
    assert (answer["after"]["cost"], answer["gains"]) == (10, [{"src": 1, "dst": 3, "before": 0, "after": 0.25}])


def test_a_reader_who_waits_for_a_tiny_graph_does_not_wait_for_its_usual_pause(start: Start) -> None:
    with start(1).client() as client:
        waits = []
        for vertex in range(11):
            began = time.monotonic()
            client.betweenness(after=client.insert("routes", [(vertex, vertex + 1)]))
            waits.append(time.monotonic() - began)
        assert statistics.median(waits) < 0.25


@pytest.mark.parametrize("ids", ["number", "text"])
def test_each_sampled_score_has_a_margin_of_its_own(start: Start, ids: Any) -> None:
    cluster, count, vertex = start(1), 20_000, str if ids == "text" else int
    with cluster.client() as client:
        client.create_graph("line", "betweenness", ids=ids)
        receipt = client.insert("line", [(vertex(n), vertex(n + 1)) for n in range(count - 1)])
        result, edges = client.betweenness(10_000, graph="line", after=receipt), client.edge_betweenness(graph="line")
    errors = [abs(score - 2 * int(n) * (count - 1 - int(n)) / count / (count - 1)) for n, score in result]
    assert sum(error <= margin for error, margin in zip(errors, result.margins, strict=True)) >= 9_000
    assert all(0 < margin < result.error_bound for margin in [*result.margins, *edges.margins])
    assert cluster.json("top", "--graph", "line")["top"][0]["margin"] == result.margins[0]
    assert f"± {edges.margins[0]:.6f}".encode() in cluster.run("top", "--edges", "--graph", "line").stdout


def test_a_cost_keeps_more_digits_than_a_double_has(cluster: Cluster, client: Client) -> None:
    client.create_graph("city", "betweenness", demand=True, decimals=6)
    client.insert("city", [(1, 2, 1234.567891)])
    result = client.betweenness(graph="city", after=client.set_demand("city", [(1, 2, 40_000_001)]))
    cost = "49382716874.567891"
    assert str(result.cost) == str(client.what_if([("close", 1, 2)], graph="city").before.cost) == cost
    for words in ["top"], ["top", "--json"], ["what-if", "close,1,2", "--json"]:
        assert cost in cluster.run(*words, "--graph", "city").stdout.decode()
