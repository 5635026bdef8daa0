"""`load` and Python save the same edges for one table, or both refuse it."""

import io
import subprocess
import uuid
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import pandas
import pyarrow
import pyarrow.parquet
import pytest
from conftest import Cluster, eventually

from roundhouse import Client, Refused

CENTS: dict[str, Any] = {"decimals": 2}
COSTS: dict[str, Any] = {"objective": "min_cost"}
ROUTES: dict[str, Any] = {"measure": "betweenness"}

CASES: list[tuple[dict[str, Any], str, Any, list[tuple[Any, ...]]]] = [
    ({}, "load,carrier 1,40", None, [(1, 40, 1)]),
    ({}, "carrier,load 1,1", None, []),
    ({}, "truck,slots 1,2", None, []),
    ({}, "load,carrier,name 1,40,D", None, [(1, 40, 1)]),
    ({}, "load,carrier,comment 2,40,dry 1,40,cancelled", None, []),
    ({}, "op,src,dst,status insert,1,40,cancelled", None, []),
    ({}, "op,src,dst,is_deleted insert,1,40,true", None, []),
    ({}, "op,src,dst,note add,1,40,new add,1,41,new remove,1,41,cancelled", None, [(1, 40, 1)]),
    ({}, "op,src,dst retire_right,1,40 insert,1,40", None, []),
    ({"ids": "text"}, "dst,src #a,1", None, [("1", "#a", 1)]),
    (CENTS, "op,src,dst,weight block,2,40,900 insert,1,40,5", None, []),
    (CENTS, "src,dst,price 1,40,0.014 1,40,0.014 1,40,0.017", "sum", [(1, 40, 0.04)]),
    (CENTS, "src,dst,price 1,40,0.014 1,40,0.014", "sum", [(1, 40, 0.03)]),
    (CENTS, "src,dst,price 1,40,5 1,40,7", "min", [(1, 40, 5)]),
    (CENTS, "left,right,owner 1,40,7", None, []),
    (COSTS, "src,dst,cost_eur 1,40,0", None, [(1, 40, 0)]),
    (COSTS, "src,dst,weight,cost_eur 1,40,3,4", None, []),
    (ROUTES, "src,dst 1,40 1,40", "sum", []),
    (ROUTES, "Source,Target,Type,Weight 1,40,Directed,3", None, []),
    (ROUTES, "Source,Target,Type,Weight 1,40,Undirected,3", None, [(1, 40, 3)]),
]
"""A graph, a table's lines, the rule for repeats, and the edges of vertex 1. It has none if the table is refused."""


def test_load_and_python_read_a_table_alike(cluster: Cluster, client: Client) -> None:
    for at, (definition, lines, repeats, edges) in enumerate(CASES):
        text, graphs = lines.replace(" ", "\n") + "\n", [f"load{at}", f"python{at}"]
        for graph in graphs:
            client.create_graph(graph, **definition)
        flags = ["--repeats", repeats] if repeats else []
        cluster.run("load", "-", "--graph", graphs[0], *flags, stdin=text.encode(), fails=not edges)
        table = pandas.read_csv(io.StringIO(text))
        with nullcontext() if edges else pytest.raises((ValueError, Refused)):
            client.apply(graphs[1], table) if "op" in table else client.insert(graphs[1], table, repeats=repeats)
        for graph in graphs:
            after = client.delete(graph, [(8, 9)])
            found = client.edges("routes" if definition is ROUTES else "left", 1, graph=graph, after=after)
            assert list(found) == edges, (graph, lines)
            client.drop_graph(graph)


def test_a_uuid_in_parquet_is_the_vertex_that_it_is_in_python(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    name, path = uuid.UUID(int=2**100 + 0xABCDEF), tmp_path / "edges.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"src": pyarrow.array([name.bytes], pyarrow.uuid()), "dst": ["x"]}), path)
    cluster.run("load", path, "--graph", "new", "--create", "matching", "--wait")
    assert client.partner("left", name, graph="new").right == "x"


def test_titles_and_comments_are_counted_aloud(cluster: Cluster) -> None:
    said = cluster.run("load", "-", stdin=b"Offers\n\nsrc,dst\n1,2\n#rust,ann\n").stderr
    assert b"Lines taken for titles or comments: 2. The first is line 1, `Offers`." in said


@pytest.mark.parametrize("text", ["shipment,truck,price\na,x,9\n", "a,x,9\n", "a x 9\n"])
def test_the_names_in_a_pipe_go_as_they_come(cluster: Cluster, client: Client, text: str) -> None:
    client.create_graph("new", ids="text", weighted=True)
    with subprocess.Popen(cluster.words("load", "-", "--graph", "new"), stdin=subprocess.PIPE, bufsize=0) as load:
        assert load.stdin
        load.stdin.write(text.encode())
        eventually("the row", lambda: client.matching(graph="new").edges)


def test_a_load_does_not_go_on_into_a_namesake(cluster: Cluster, client: Client) -> None:
    client.create_graph("new")
    with subprocess.Popen(cluster.words("load", "-", "--graph", "new"), stdin=subprocess.PIPE, bufsize=0) as load:
        assert load.stdin
        load.stdin.write(b"src,dst\n1,2\n")
        eventually("the row", lambda: client.matching(graph="new").edges)
        client.drop_graph("new")
        client.create_graph("new")
        load.stdin.write(b"3,4\n")
    assert load.returncode == 1 and not client.matching(graph="new", after=client.delete("new", [(8, 9)])).edges


def test_the_commands_take_dots_for_names(cluster: Cluster, client: Client) -> None:
    client.insert("new", [("..", "."), ("-", "x")], create="matching")
    cluster.run("claim", "..", ".", "--owner", 7, "--graph", "new")
    assert cluster.json("matching", "--left", "..", "--graph", "new", "--explain")["right"] == "."
    assert cluster.json("matching", "--right", ".", "--graph", "new")["left"] == ".."
    cluster.run("release", "..", ".", "--owner", 7, "--graph", "new")
    client.score(".", graph="paths", after=client.insert("paths", [("a", "."), (".", "b")], create="betweenness"))
    assert cluster.json("top", "--vertex", ".", "--graph", "paths")["score"] > 0


@pytest.mark.parametrize("text", ["load,carrier,Zustand\n1,40,storniert\n", "3 2\n1 2\n2 3\n"], ids=["state", "counts"])
def test_a_row_that_nothing_tells_from_an_edge_is_refused(cluster: Cluster, text: str) -> None:
    cluster.run("load", "-", stdin=text.encode(), fails=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
@pytest.mark.parametrize("text", ["3,2\n1,2\n2,3\n", "4,1\n2,7\n3,2\n5,5\n"], ids=["counts", "matrix"])
def test_numbers_in_the_very_form_of_plain_edges_are_refused(cluster: Cluster, text: str) -> None:
    cluster.run("load", "-", stdin=text.encode(), fails=True)


UNKNOWN_WORDS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@pytest.mark.parametrize(
    ("text", "is_header"),
    [
        ("# source OSM\n1 2\n", False),
        ("# Lkw, Sitze\n5,2\n", True),
        ("# Berlin,Germany\n1,2\n", False),
        ("# node count\n1 2\n", False),
        ("# source,tons\n5,2\n", True),
        pytest.param("# berlin,germany\n1,2\n", False, marks=UNKNOWN_WORDS),
        pytest.param("# Kuorma,Paikat\n5,2\n", True, marks=UNKNOWN_WORDS),
        pytest.param("# kuorma paikat\n5 2\n", True, marks=UNKNOWN_WORDS),
    ],
)
def test_any_two_words_of_a_comment_are_told_from_a_header(cluster: Cluster, text: str, is_header: bool) -> None:
    cluster.run("load", "-", stdin=text.encode(), fails=is_header)
