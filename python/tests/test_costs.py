"""Graphs with costs, through HTTP, the commands, Python and a backup."""

import json
from pathlib import Path

import pytest
import scipy.sparse
from conftest import Cluster
from test_decimals import call, digest_of_whole


def test_costs_are_part_of_a_definition(cluster: Cluster) -> None:
    def put(**fields: object) -> int:
        return int(call(cluster, "PUT", "/g", json.dumps({"measure": "matching", **fields})).status)

    refused: list[dict[str, object]] = [
        {"objective": "cheap"},
        {"unmatched_cost": 9},
        {"objective": "min_cost", "weighted": False},
        {"measure": "betweenness", "objective": "min_cost"},
        {"measure": "betweenness", "switch_cost": 1},
        {"switch_cost": -1},
    ]
    refused += [{"objective": "min_cost", "unmatched_cost": bad} for bad in (0, 1.5, 2**32, "x")]
    assert [put(**fields) for fields in refused] == [400] * len(refused)
    costs = [None, 2**32 - 1, "4294967295", 9]
    assert [put(objective="min_cost", unmatched_cost=cost) for cost in costs] == [201, 200, 200, 409]
    assert [put(weighted=True), put(objective="min_cost", switch_cost=0)] == [409, 409]
    cluster.run("down")
    cluster.run("up")
    graph = cluster.client().graphs()["g"]
    assert (graph.weighted, graph.objective, graph.unmatched_cost) == (True, "min_cost", 2**32 - 1)


def test_answers_have_costs_as_they_were_written(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", objective="min_cost", unmatched_cost=100)
    for line in ("insert,1,2", "insert,1,2,100", "insert,1,2,1.5"):
        assert call(cluster, "POST", "/g/updates", line).status == 400
    receipt = client.insert("g", {"src": [1, 1, 2, 3], "dst": [40, 41, 40, 41], "minutes": [0, 1, 30, 99]})
    summary = client.matching(graph="g", after=receipt)
    assert (summary.size, summary.cost, summary.weight) == (2, 31, 169)
    assert client.partner("left", 1, graph="g").weight == 1
    assert list(client.edges("left", 1, graph="g")) == [(1, 40, 0), (1, 41, 1)]
    assert [option.weight for option in client.explain("right", 41, graph="g").options] == [1, 99]
    assert b"They cost 31." in cluster.run("matching", "--graph", "g").stdout
    assert b"at cost 1." in cluster.run("matching", "--graph", "g", "--left", 1).stdout
    receipt = client.insert("g", scipy.sparse.coo_array(([0, 7], ([4, 5], [44, 45]))))
    assert client.matching(graph="g", after=receipt).size == 4


def test_the_weight_of_the_freight_is_not_taken_for_its_cost(cluster: Cluster) -> None:
    client, offers = cluster.client(), {"src": [1], "dst": [40], "weight": [9000], "cost": [5]}
    client.create_graph("g", objective="min_cost")
    with pytest.raises(ValueError, match="'weight' or 'cost'"):
        client.insert("g", offers)
    with pytest.raises(ValueError, match="'weight' or 'cost'"):
        client.apply("g", {"op": ["insert"], **offers})
    assert client.matching(graph="g", after=client.insert("g", offers, weight="cost")).cost == 5


def test_a_switch_cost_keeps_a_pair_until_the_gain_is_as_great(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", objective="min_cost", decimals=1, switch_cost=2.5)
    for truck, cost, chosen in ((40, 9.0, 40), (41, 6.6, 40), (42, 6.5, 42), (43, 0.0, 43)):
        assert client.partner("left", 1, graph="g", after=client.insert("g", [(1, truck, cost)])).right == chosen
    with pytest.raises(ValueError, match="position 0"):
        client.insert("g", [(1, 2, 429496729.5)])


def test_load_takes_costs_and_a_backup_keeps_them(cluster: Cluster, tmp_path: Path) -> None:
    (file := tmp_path / "f").write_text("load,carrier,cost\n0,0,2.675\n1,1,0.01\n")
    costs = ("--objective", "min_cost", "--unmatched-cost", "9.5", "--switch-cost", "0.25", "--decimals", 2)
    cluster.run("load", file, "--graph", "g", "--create", "matching", *costs, "--wait")
    cluster.run("backup", tmp_path / "backup", "--graph", "g")
    cluster.run("drop", "g")
    cluster.run("restore", tmp_path / "backup", "--graph", "g")
    client = cluster.client()
    summary, graph = client.matching(graph="g"), client.graphs()["g"]
    assert (summary.cost, summary.weight, graph.unmatched_cost, graph.switch_cost) == (2.69, 16.31, 9.5, 0.25)
    assert summary.graph_digest == digest_of_whole(cluster, [268, 1])


def test_a_request_that_asks_for_a_dry_run_changes_nothing(cluster: Cluster) -> None:
    body = json.dumps({"updates": [{"op": "insert", "src": 1, "dst": 2}], "dry_run": True})
    assert call(cluster, "POST", "/compat/updates", body, "application/json").status == 400
    assert call(cluster, "DELETE", "/compat", '{"dry_run": true}', "application/json").status == 400
    assert call(cluster, "GET", "/compat/state").json()["saved_updates"] == 0
    assert call(cluster, "DELETE", "/compat", "{}", "application/json").status == 200
