"""Weights with fractions, through HTTP, the commands, Python and a backup."""

import json
import random
from decimal import Decimal
from pathlib import Path
from typing import Any

import polars
import pyarrow as pa
import pyarrow.parquet
import pytest
import urllib3
from conftest import PATIENCE_S, Cluster

ARROW = "application/vnd.apache.arrow.stream"
PRICES = ["2.675", "2.665", "0.01", "900"]
CENTS = [268, 266, 1, 90_000]


def call(cluster: Cluster, method: str, path: str, body: str | bytes | None = None, kind: str = "text/csv") -> Any:
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs{path}"
    return urllib3.request(method, url, body=body, headers={"Content-Type": kind}, timeout=PATIENCE_S)


def digest_of_whole(cluster: Cluster, weights: list[int]) -> str:
    """That of a graph without decimals, whose edge (n, n) has the nth weight."""
    client = cluster.client()
    client.create_graph("whole", weighted=True)
    receipt = client.insert("whole", [(at, at, weight) for at, weight in enumerate(weights)])
    return client.matching(graph="whole", after=receipt).graph_digest


def test_decimals_are_part_of_a_definition(cluster: Cluster) -> None:
    def put(**fields: object) -> int:
        return int(call(cluster, "PUT", "/g", json.dumps({"measure": "matching", **fields})).status)

    assert [put(decimals=2), *(put(weighted=True, decimals=bad) for bad in (7, -1, 1.5, "2"))] == [400] * 5
    assert [put(weighted=True, decimals=places) for places in (2, 2, 3, None)] == [201, 200, 409, 409]
    cluster.run("down")
    cluster.run("up")
    assert {name: graph.decimals for name, graph in cluster.client().graphs().items() if graph.decimals} == {"g": 2}


def test_every_format_rounds_halves_to_even_and_digests_count_the_smallest_unit(cluster: Cluster) -> None:
    client, ends = cluster.client(), {"src": range(4), "dst": range(4)}
    objects = ",".join(f'{{"op":"insert","src":{at},"dst":{at},"weight":<{price}>}}' for at, price in enumerate(PRICES))
    frame = polars.DataFrame({"op": ["insert"] * 4, **ends, "weight": PRICES})
    bodies: list[tuple[str | bytes, str]] = [
        ("".join(f"insert,{at},{at},{price}\n" for at, price in enumerate(PRICES)), "text/csv")
    ]
    for quote in ("", '"'):
        bodies.append((f'{{"updates":[{objects}]}}'.replace("<", quote).replace(">", quote), "application/json"))
    for kind in (polars.String(), polars.Float32(), polars.Float64(), polars.Decimal(10, 3)):
        bodies.append((frame.cast({"weight": kind}).write_ipc_stream(None).getvalue(), ARROW))
    expected = digest_of_whole(cluster, CENTS)
    for number, body in enumerate(bodies):
        client.create_graph(graph := f"g{number}", decimals=2)
        answer = call(cluster, "POST", f"/{graph}/updates", *body)
        assert answer.status == 200, answer.data
        assert client.matching(graph=graph, min_batch=answer.json()["batch"]).graph_digest == expected, body
    for bad in ("0.005", "42949672.955", "-1.5", "1.2.3", "NaN", "", "1.5,2"):
        assert call(cluster, "POST", "/g0/updates", f"insert,1,2,{bad}").status == 400, bad
    assert call(cluster, "POST", "/whole/updates", "insert,1,2,1.5").status == 400
    assert call(cluster, "POST", "/whole/updates", *bodies[-2]).status == 400


def test_every_answer_has_the_weights_as_decimals(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", decimals=2)
    client.insert("g", [(1, 40, 9.5)])
    receipt = client.insert("g", [(2, 41)])
    summary = client.matching(graph="g", after=receipt)
    assert summary.weight == 10.5 <= summary.upper_bound < 25
    assert b'"weight":9.50' in call(cluster, "GET", "/g/matching/left/1").data
    assert list(client.edges("left", 1, graph="g")) == [(1, 40, 9.5)]
    [option] = client.explain("left", 1, graph="g").options
    assert option.weight == 9.5 and (option.price or 0) < 20
    assert b"They weigh 10.5," in cluster.run("matching", "--graph", "g").stdout
    assert cluster.run("edges", "--graph", "g", "--left", 1).stdout == b"src,dst,weight\n1,40,9.5\n"


def test_python_settles_repeats_on_the_weights_that_the_cluster_rounds_to(cluster: Cluster) -> None:
    client, chance = cluster.client(), random.Random(1)
    prices = [Decimal(chance.randrange(2, 10**9) * 5) / 1000 for _ in range(2000)]
    client.create_graph("g", decimals=2)
    receipt = client.insert("g", 2 * [(at, at, float(price)) for at, price in enumerate(prices)], repeats="sum")
    expected = digest_of_whole(cluster, [round(2 * price * 100) for price in prices])
    assert client.matching(graph="g", after=receipt).graph_digest == expected
    # Without a rule, two rows agree if the cluster rounds them alike.
    client.insert("g", [(at, at, float(it)) for at, price in enumerate(prices) for it in (price, round(price, 2))])
    client.insert("g", [(1, 2, 0.1 + 0.2), (1, 2, 0.3)])
    with pytest.raises(ValueError, match=r"0\.001 at position 1"):
        client.insert("g", [(1, 2, Decimal("1.5")), (1, 3, Decimal("0.001"))])
    with pytest.raises(ValueError, match="create the graph with decimals="):
        client.insert("whole", [(1, 2, 1.5)])


def test_load_chooses_the_decimals_and_a_backup_keeps_them(cluster: Cluster, tmp_path: Path) -> None:
    prices = pa.array([cents / 100 for cents in CENTS], pa.float32())
    pyarrow.parquet.write_table(pa.table({"src": range(4), "dst": range(4), "price": prices}), file := tmp_path / "f")
    loading = ("--graph", "g", "--create", "matching", "--weighted", "--wait")
    assert b"gets --decimals 2" in cluster.run("load", file, *loading).stderr
    file.write_text("3,3,900\n")
    cluster.run("load", file, *loading)
    cluster.run("backup", tmp_path / "backup", "--graph", "g")
    cluster.run("drop", "g")
    cluster.run("restore", tmp_path / "backup", "--graph", "g")
    client = cluster.client()
    assert client.matching(graph="g").graph_digest == digest_of_whole(cluster, CENTS)
    assert list(client.edges("left", 2, graph="g")) == [(2, 2, 0.01)]
