"""Graphs with text ids, through the client, the commands and backups."""

import hashlib
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any
from uuid import UUID

import networkx as nx
import pandas as pd
import polars as pl
import pytest
from conftest import ROOT, Cluster, Start, eventually
from test_decimals import call

from roundhouse import Client, Refused

TWINS = ["8yn0iYCKYHlIj4-BwPqk", "GReLUrM4wMqfg9yzV3KQ"]
"""They have the same FNV-1a."""
ODD = ['Acme, "A"', " Zürich/+% ", "NA", "..", "007", "7", "summary", "é" * 64, *TWINS]


def test_two_clients_cannot_book_one_uuid_twice(cluster: Cluster, client: Client) -> None:
    load, other = UUID(int=5), cluster.client()
    client.insert("loads", nx.DiGraph([(load, 41)]), create="matching")
    other.insert("loads", pd.DataFrame({"src": [str(load)], "dst": [42]}))
    assert client.claim(load, 41, owner=1, graph="loads")
    assert other.claim(str(load), 42, owner=2, graph="loads").reason == "left_taken"
    assert client.claim(load, 41, 1, graph="loads", renew=True)
    assert client.claim("unknown", 41, 1, graph="loads", renew=True).reason == "not_held"
    assert other.matching(graph="loads", after=other.delete("loads", [(load, 41), (load, 42)])).edges == 0


def test_a_large_node_streams_many_named_pairs_to_more_readers_than_it_has_wide_streams(start: Start) -> None:
    client = start(1, "--memory", "1GiB").client()
    edges = [(str(UUID(int=number)), f"truck {number}") for number in range(30_000)]
    receipt = client.insert("loads", edges, create="matching")
    eventually("all pairs", lambda: client.matching(graph="loads", after=receipt).size == len(edges))
    with ThreadPoolExecutor() as pool:
        assert all(pool.map(lambda _: sorted(client.pairs(graph="loads")) == edges, range(3)))


def test_a_new_graph_gets_what_its_data_needs(client: Client, capsys: pytest.CaptureFixture[str]) -> None:
    offers = pl.DataFrame({"load": ["steel", "grain"], "carrier": [7, 8], "price": [950.5, 12.125]})
    receipt = client.insert("offers", offers, create="matching")
    assert "create_graph('offers', 'matching', ids='text', weighted=True, decimals=3)" in capsys.readouterr().err
    assert list(client.edges("right", 8, graph="offers", after=receipt)) == [("grain", "8", 12.125)]
    client.insert("plain", [("1", "2")], create="matching")
    assert (client.graphs()["plain"].ids, client.graphs()["plain"].weighted) == ("number", False)


@pytest.mark.parametrize("name", ["", "a\tb", "x" * 129, (1, 2), 2.5, object()])
def test_what_is_no_id_is_refused(client: Client, name: Any) -> None:
    client.create_graph("g", ids="text")
    with pytest.raises((TypeError, ValueError, Refused)):
        client.insert("g", [("a", "b"), (name, "b")])
    assert client.matching(graph="g", after=client.insert("g", [("c", "d")])).edges == 1


def test_every_answer_has_the_names_as_they_were_written(cluster: Cluster, client: Client) -> None:
    client.create_graph("g", ids="text")
    news, followers = client.subscribe(graph="g"), [client.subscribe(graph="g", left=name) for name in TWINS]
    assert [len(next(it).added) for it in (news, *followers)] == [0, 0, 0]
    client.set_capacities("g", {"hub": 100})
    receipt = client.insert("g", [(name, "hub") for name in ODD])
    eventually("all pairs", lambda: client.matching(graph="g", after=receipt).size == len(ODD))
    assert [list(next(it).added) for it in followers] == [[(name, "hub")] for name in TWINS]
    heard: set[tuple[str, str]] = set()
    while len(heard) < len(ODD):
        heard |= set(next(news).added)
    assert heard == set(client.pairs(graph="g")) == {(name, "hub") for name in ODD}
    by_bytes = sorted(ODD, key=str.encode)
    assert client.partner("right", "hub", graph="g").lefts == by_bytes
    assert [left for left, _, _ in client.edges("right", "hub", 4, graph="g")] == by_bytes[:4]
    assert all(client.explain("left", name, graph="g").options[0].left == name for name in ODD)
    assert cluster.json("claim", ODD[0], "hub", "--owner", 7, "--graph", "g")["granted"]
    assert cluster.run("matching", "--claims", "--graph", "g").stdout == b'left,right,owner\n"Acme, ""A""",hub,7\n'
    assert list(client.claims(graph="g")) == [(ODD[0], "hub", 7)]
    cluster.run("release", ODD[0], "hub", "--owner", 7, "--graph", "g")
    assert cluster.json("matching", "--left", ODD[0], "--graph", "g")["owner"] is None
    client.delete_vertices("left", [TWINS[1]], graph="g")
    assert list(next(followers[1]).removed) == [(TWINS[1], "hub")]


def test_the_partners_and_the_edges_of_a_hub_go_by_their_bytes(start: Start) -> None:
    client, loads = start(3).client(), [hashlib.sha512(bytes(at)).hexdigest() for at in range(12_000)]
    client.create_graph("g", ids="text")
    client.set_capacities("g", {"hub": len(loads)})
    receipt = client.insert("g", [(load, "hub") for load in loads])
    eventually("most pairs", lambda: client.matching(graph="g", after=receipt).size > 10_500)
    pairs = client.pairs(graph="g")
    lefts = sorted(left for left, _ in pairs)[:10_000]
    assert client.partner("right", "hub", graph="g", batch=pairs.batch).lefts == lefts
    for limit in (3, 10_000):
        assert [left for left, _, _ in client.edges("right", "hub", limit, graph="g")] == sorted(loads)[:limit]


def test_load_chooses_the_definition_and_says_so(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "flights").write_text("from,to,minutes\nJFK,ORD,150.5\nORD,LAX,250\n")
    said = cluster.run("load", tmp_path / "flights", "--graph", "air", "--create", "betweenness", "--wait").stderr
    assert b"as `JFK` shows, so the graph gets --ids text" in said and b"--decimals 2" in said
    assert [it["vertex"] for it in cluster.json("top", "--graph", "air")["top"]] == ["ORD"]
    assert cluster.run("edges", "--vertex", "LAX", "--graph", "air").stdout == b"src,dst,weight\nLAX,ORD,250.0\n"


@pytest.mark.parametrize("is_salvaged", [False, True])
@pytest.mark.parametrize("flag", ["--memory=36MiB", "--checkpoint-every=1MiB"])
def test_a_backup_has_the_names_of_checkpoints_and_of_the_log(
    start: Start, tmp_path: Path, is_salvaged: bool, flag: str
) -> None:
    """On the smaller nodes, the checkpoint is that of a move to a grid. On the others, it is the exact method's."""
    cluster = start(4, flag)
    client = cluster.client()
    many = [(f"{at:x>128}", f"truck {at % 999}") for at in range(30_000)]
    client.insert("g", [*zip(ODD, reversed(ODD), strict=True), *many], create="matching")
    client.insert("r", list(pairwise(ODD)), create="betweenness")
    client.set_capacities("g", dict.fromkeys(TWINS, 2))
    assert all(client.claim(left, right, 7, graph="g") for left, right in zip(TWINS, ODD[1::-1], strict=True))
    eventually("a checkpoint", lambda: any(cluster.folder.glob("node-*/files/*.checkpoint")))
    client.delete_vertices("left", [TWINS[0], many[0][0]], graph="g")
    client.betweenness(graph="r", after=client.insert("r", [(TWINS[0], "late")]))
    client.matching(graph="g", after=client.insert("g", [(TWINS[0], TWINS[1])]))
    assert client.claim(TWINS[0], TWINS[1], 8, graph="g")

    def contents(client: Client) -> Any:
        digests = [client.result(graph)["graph_digest"] for graph in "gr"]
        edges = [list(client.edges("left", name, graph="g")) for name in ODD]
        return digests, edges, set(client.claims(graph="g")), list(client.edges("routes", TWINS[0], graph="r"))

    before = contents(client)
    if is_salvaged:
        cluster.run("down")
    cluster.run("salvage" if is_salvaged else "backup", tmp_path / "backup")
    other = Cluster(tmp_path / "other")
    try:
        other.run("up", "--nodes", 1)
        other.run("restore", tmp_path / "backup")
        assert contents(other.client()) == before
    finally:
        other.run("down")


def test_a_full_cluster_of_the_longest_names_keeps_its_cap_and_gets_its_room_back(start: Start) -> None:
    cluster = start(3, "--memory", "64MiB")
    client = cluster.client()
    client.create_graph("g", ids="text")

    def requests(first: int) -> Iterator[list[tuple[str, str]]]:
        for at in range(first, first + 10**7, 3000):
            yield [(f"{number:<128}", f"{number:>128}") for number in range(at, at + 3000)]

    def fill(first: int) -> list[list[tuple[str, str]]]:
        saved = []
        with pytest.raises(Refused, match="full"):
            for edges in requests(first):
                client.insert("g", edges)
                saved.append(edges)
        return saved

    saved = fill(0)
    assert len(saved) > 10 and len(client.pairs(graph="g")) > 1000 * len(saved)
    for edges in saved:
        client.delete_vertices("left", [left for left, _ in edges], graph="g")
    assert len(fill(10**8)) > 0.8 * len(saved)
    for node in cluster.nodes:
        peak = next(line for line in Path(f"/proc/{node['pid']}/status").read_text().split("\n") if "VmHWM" in line)
        assert int(peak.split()[1]) <= 64 << 10


def test_a_graph_of_hashed_names_is_converted(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    # The ids that the client of 0.1.0 gives "steel", UUID(int=5) and "Acme".
    steel, uuid, acme = 4851116640328352764, 6337972298977574686, 14537914944576897495
    client.create_graph("old", decimals=2)
    client.insert("old", [(steel, acme, 9.5), (uuid, acme, 3), (12, 40, 1)])
    client.set_capacities("old", {acme: 2})
    assert client.claim(uuid, acme, 7, graph="old")
    cluster.run("backup", tmp_path / "backup", "--graph", "old")
    (tmp_path / "names").write_text(f"steel\n{UUID(int=5)}\nAcme\n")
    words: list[Any] = [tmp_path / "backup", "old", "new", tmp_path / "names", cluster.nodes[0]["http"]]
    subprocess.run([sys.executable, ROOT / "examples/convert_hashed_names.py", *words], check=True)
    assert list(client.edges("right", "Acme", graph="new")) == [("steel", "Acme", 9.5), (str(UUID(int=5)), "Acme", 3)]
    assert list(client.claims(graph="new")) == [(str(UUID(int=5)), "Acme", 7)]
    eventually("all pairs", lambda: client.matching(graph="new").size == 3)


def test_a_graph_made_without_ids_takes_names_unless_it_has_been_written_to(start: Start) -> None:
    cluster = start(1)
    with cluster.client() as client, cluster.client() as other:
        for _run in range(2):
            client.create_graph("offers", weighted=True)
            receipt = client.insert("offers", nx.DiGraph([("steel", "Acme", {"weight": 5})]))
            assert other.partner("left", "steel", graph="offers", after=receipt).right == "Acme"
        client.create_graph("written")
        client.create_graph("numbers", ids="number")
        receipt = other.insert("written", [(1, 2)])
        for graph in ["written", "numbers"]:
            with pytest.raises(ValueError, match="For names"):
                client.insert(graph, nx.DiGraph([("steel", "Acme")]))
        assert other.partner("left", 1, graph="written", after=receipt).right == 2


def test_an_id_that_is_encoded_as_latin_1_names_no_other_vertex(cluster: Cluster, client: Client) -> None:
    client.create_graph("g", ids="text")
    client.matching(graph="g", after=client.insert("g", [("M\ufffdller", "hub")]))
    assert call(cluster, "GET", "/g/edges?left=M%EF%BF%BDller").json()["degree"] == 1
    assert call(cluster, "GET", "/g/edges?left=M%FCller").status == 400
