"""A write saves what it was given, and says truly what it saved."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait
from copy import copy
from functools import partial
from typing import Any

import networkx
import numpy
import pandas
import polars
import pytest
import scipy.sparse
from conftest import Cluster, Start

from roundhouse import Client, Unavailable
from roundhouse._results import Definition
from roundhouse._tables import edge_updates, fitting_definition, read_edges


def test_an_insert_that_creates_is_resumed(cluster: Cluster) -> None:
    client = cluster.client(patience_s=3)
    client.graphs()
    cluster.signal(signal.SIGSTOP, 0)
    try:
        with pytest.raises(Unavailable):
            client.insert("new", [(5, 6)], create="matching")
    finally:
        cluster.signal(signal.SIGCONT, 0)
    cluster.status()
    assert (receipt := client.resume())
    assert list(cluster.client().pairs(graph="new", after=receipt)) == [(5, 6)]


def test_a_write_of_no_rows_has_the_last_receipt(client: Client) -> None:
    assert client.insert("compat", [(5, 6)]) == client.insert("compat", [])


def test_merged_rows_are_not_counted_as_the_callers() -> None:
    rows = read_edges("insert", scipy.sparse.coo_array(([8, 3], ([0, 0], [1, 1]))), None, None, None, "min")
    updates, are_callers_rows, _ = edge_updates(rows, lambda: Definition("matching", True))
    assert (updates["weight"].to_pylist(), are_callers_rows) == ([3], False)


@pytest.mark.parametrize("rule", ["min", "max", "sum", "first", "last"])
def test_rows_that_are_counted_as_the_callers_are_in_their_order(rule: Any) -> None:
    chance, count = numpy.random.default_rng(1), 40_000
    table = {"src": numpy.arange(count), "dst": chance.integers(0, 5000, count), "weight": chance.integers(1, 9, count)}
    rows = read_edges("insert", table, None, None, None, rule)
    updates, are_callers_rows, _ = edge_updates(rows, lambda: Definition("matching", True))
    assert are_callers_rows and updates["src"].to_pylist() == list(range(count))


@pytest.mark.parametrize("kind", [networkx.Graph, networkx.DiGraph, networkx.MultiGraph, networkx.MultiDiGraph])
@pytest.mark.parametrize(
    "view",
    [
        lambda it: it.edges,
        lambda it: it.edges(data=True),
        lambda it: it.edges.data("weight"),
        lambda it: it.edges(9, data=True),
    ],
)
def test_a_view_of_edges_is_read_as_its_network_is(kind: Any, view: Any) -> None:
    network = kind([(9, 2, {"weight": 5}), (9, 3, {"weight": 6})])
    networkx.set_node_attributes(network, {9: 1, 2: 0, 3: 0}, "bipartite")
    whole, seen = (read_edges("insert", edges, None, None, None) for edges in (network, view(network)))
    for definition in Definition("matching", True), Definition("betweenness", True, directed=True):
        ask = partial(copy, definition)
        assert edge_updates(seen, ask) == edge_updates(whole, ask)
        assert fitting_definition(seen, definition.measure) == fitting_definition(whole, definition.measure)


def test_a_view_needs_only_one_side_labelled_and_yields_to_chosen_ends() -> None:
    network: Any = networkx.Graph([(9, 2)])
    network.add_nodes_from([(2, {"bipartite": 0}), (("no", "id"), {})])
    for ends, left in [((None, None), 2), (("src", "dst"), 9)]:
        rows = read_edges("insert", network.edges(data=True), ends[0], ends[1])
        assert edge_updates(rows, lambda: Definition("matching", False))[0]["src"].to_pylist() == [left]


def test_the_edges_of_one_carrier_are_deleted(client: Client) -> None:
    network = networkx.complete_bipartite_graph(2, 2)
    client.insert("compat", network)
    assert client.matching(after=client.delete("compat", network.edges(3))).edges == 2


def test_one_way_edges_create_a_directed_graph(client: Client) -> None:
    receipt = client.insert("streets", networkx.DiGraph([(1, 2), (3, 2)]), create="betweenness")
    assert client.graphs()["streets"].directed and client.score(2, graph="streets", after=receipt).score == 0


def test_dicts_are_no_updates(client: Client) -> None:
    with pytest.raises(ValueError, match="an update is a tuple"):
        client.apply("compat", [{"op": "insert", "src": 1, "dst": 2}])  # type: ignore[list-item]


def test_a_new_graph_loses_no_costs_directions_or_decimals(client: Client) -> None:
    with pytest.raises(ValueError, match="may hold costs"):
        client.insert("a", {"src": [1], "dst": [2], "cost": [3]}, create="matching")
    client.insert("b", scipy.sparse.coo_array([[0, 1 / 7], [2, 0]]), create="betweenness")
    assert (client.graphs()["b"].directed, client.graphs()["b"].decimals) == (True, 6)


def test_columns_and_sides_are_not_mixed_up(client: Client) -> None:
    client.insert("compat", [(1, 9)])
    with pytest.raises(ValueError, match="do not seem to be in the order"):
        client.set_capacities("compat", pandas.DataFrame({"seats": [4], "driver": [9]}))
    network = networkx.Graph([(9, 2)])
    networkx.set_node_attributes(network, {9: 1, 2: 0}, "bipartite")
    assert (2, 9) in list(client.pairs(graph="a", after=client.insert("a", network.edges, create="matching")))
    client.create_graph("b", objective="min_cost")
    with pytest.raises(ValueError, match="the costs may be in"):
        client.insert("b", {"src": [1], "dst": [2], "weight": [3], "cost_usd": [4]})


def test_categories_and_marks_come_back_as_written(client: Client) -> None:
    table = polars.DataFrame({"src": polars.Series(["\ufeffa"], dtype=polars.Categorical), "dst": ["x"]})
    client.insert("new", table, create="matching")
    assert client.claim("\ufeffa", "x", 1, graph="new")
    assert list(client.claims(graph="new")) == [("\ufeffa", "x", 1)]


def test_a_load_that_needs_a_rule_does_not_advise_skipping(cluster: Cluster) -> None:
    said = cluster.run("load", "-", "--graph", "routes", stdin=b"5,6,2\n5,6,2\n5,6,3\n", fails=True).stdout
    assert b"whole file" in said and b"--skip" not in said


def test_twenty_thousand_updates_of_every_kind_are_one_request(client: Client) -> None:
    client.create_graph("new", decimals=2)
    mix = [("insert", 1, 2, 9.5), ("capacity", 2, 3), ("release", 1, 2, 7)]
    rest = [("expire_right", truck, 600_000) for truck in range(19_997)]
    receipt = client.apply("new", [*mix, *rest])
    assert client.next_seq == 2 and list(client.edges("left", 1, graph="new", after=receipt)) == [(1, 2, 9.5)]
    with pytest.raises(ValueError, match="one atomic request"):
        client.apply("new", [*mix, *[("expire_claim", 2**63, 2**63, 600_000)] * 19_997])


def test_a_repeated_claim_is_not_granted_once_the_pair_is_anothers(cluster: Cluster, client: Client) -> None:
    client.insert("compat", [(12, 40)])
    late = cluster.client(producer="dispatcher", patience_s=0)
    with pytest.raises(Unavailable):
        late.claim(12, 40, 7)
    assert cluster.client(producer="dispatcher").claim(12, 40, 7), "its request arrives after all"
    client.release(12, 40, 7)
    assert client.claim(12, 40, 8)
    late._gateways.patience_s = 60
    assert late.claim(12, 40, 7).reason == "not_held"


def test_a_resumed_load_waits_for_the_rows_that_it_skips(start: Start) -> None:
    cluster, text = start(1, "--manual-batches"), b"5,6\nx,y\n"
    cluster.run("load", "-", stdin=text, fails=True)
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.run, "load", "-", "--skip", 1, "--skip-bad-rows", "--wait", stdin=text)
        assert not wait([load], timeout=2).done
        cluster.client().close_batch()
        load.result()


def test_the_advice_for_a_matrix_keeps_its_costs_of_zero(client: Client) -> None:
    client.create_graph("new", objective="min_cost")
    matrix = 5 - 5 * numpy.eye(3, dtype=int)
    with pytest.raises(ValueError, match=r"may be a matrix.*add matrix=True"):
        client.insert("new", matrix)
    receipt = client.insert("new", matrix, matrix=True)
    assert sorted(client.pairs(graph="new", after=receipt)) == [(0, 0), (1, 1), (2, 2)]


def test_arrays_with_two_readings_are_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="one triangle"):
        client.insert("new", scipy.sparse.coo_array([[0, 1], [0, 0]]), create="betweenness")
    with pytest.raises(ValueError, match="may be a matrix"):
        client.insert("new", numpy.array([[4, 1], [2, 3]]), create="matching")
    with pytest.raises(ValueError, match="missing value"):
        client.insert("new", numpy.array([["steel", numpy.nan]]), create="matching")
    assert "new" not in client.graphs()


def test_dicts_of_columns_and_lists_of_dicts_are_tables(client: Client) -> None:
    client.insert("compat", [{"dst": 9, "src": 1}, {"src": 2, "dst": 9}])
    assert client.matching(after=client.set_capacities("compat", {"carrier": [9], "capacity": [2]})).size == 2
    with pytest.raises(TypeError, match="list of ids"):
        client.delete_vertices("left", {"load": [1]})


@pytest.mark.parametrize(
    ("entries", "has_directions"),
    [
        ([(1, 2, 5), (2**40, 3, 5)], True),
        ([(1, 2**40, 5), (2**40, 1, 6)], True),
        ([(1, 2, 5), (2, 3, 5), (3, 1, 5)], True),
        ([(2**40, 1, 2), (1, 2**40, 5), (2**40, 1, 3), (7, 8, 0)], False),
    ],
)
def test_a_sparse_array_takes_memory_by_its_entries(entries: list[tuple[int, int, int]], has_directions: bool) -> None:
    src, dst, weights = zip(*entries, strict=True)
    matrix = scipy.sparse.coo_array((weights, (src, dst)), shape=(2**60, 2**60))
    assert read_edges("insert", matrix, None, None, None).has_directions == has_directions
    assert read_edges("insert", matrix, None, None, None, "sum").has_directions == has_directions


def test_a_large_mix_may_have_delete_on_release(client: Client) -> None:
    client.create_graph("new", weighted=True)
    rows: list[dict[str, object]] = [{"op": "insert", "src": at, "dst": at, "weight": 2} for at in range(19_995)]
    rows += [
        {"op": "delete_on_release", "src": 5, "dst": 5},
        {"op": "block", "src": 6, "dst": 6, "ttl_ms": 3_600_000},
        {"op": "block", "src": 9, "dst": 9, "until_ms": 7 * 10**12},
        {"op": "release", "src": 7, "dst": 7, "owner": 1},
        {"op": "capacity", "src": 8, "capacity": 2},
    ]
    assert len(list(client.pairs(graph="new", after=client.apply("new", pandas.DataFrame(rows))))) == 19_993
