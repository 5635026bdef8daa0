"""Python reads the tables in `readings.txt` as `load` does, and input that only Python has by the same rules."""

import contextlib
import io
import json
import re
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

import networkx
import numpy
import pandas
import pyarrow
import pytest
import scipy.sparse
from conftest import Cluster, Start, eventually
from proxy import proxied
from scipy.optimize import linear_sum_assignment

from roundhouse import Client

LINES = (Path(__file__).parent / "readings.txt").read_text().splitlines()
CASES = [line.encode().decode("unicode_escape") for line in LINES if line and not line.startswith("#")]


def options_of(words: str) -> dict[str, Any]:
    options = (word.partition("=") for word in words.split())
    return {name: int(value) if value.isdigit() else value or True for name, _, value in options}


def edges_of(client: Client, graph: str, vertices: set[str]) -> str:
    definition = client.graphs()[graph]
    after = client.delete(graph, [(998, 999)])
    kind: Any = "left" if definition.measure == "matching" else "routes"
    ids = [vertex for vertex in vertices if vertex and (definition.ids == "text" or vertex.isdigit())]
    edges = {edge for vertex in ids for edge in client.edges(kind, vertex, graph=graph, after=after)}
    if kind == "routes" and not definition.directed:
        edges = {edge for edge in edges if edge[0] < edge[1]}
    return " ".join(sorted(f"{src}>{dst}:{weight:g}" for src, dst, weight in edges))


def test_python_reads_the_tables_that_load_is_tested_with(client: Client) -> None:
    assert len(CASES) > 30
    for at, case in enumerate(CASES):
        definition, options, lines, expected = (part.strip(" ") for part in case.split("|"))
        graph, table = f"g{at}", pandas.read_csv(io.StringIO(lines.replace(" / ", "\n")))
        if definition:
            client.create_graph(graph, **options_of(definition))
        if expected.startswith("! "):
            seq = client.next_seq
            with pytest.raises(ValueError, match=re.escape(expected[2:])):
                client.insert(graph, table, **options_of(options))
                pytest.fail(case)
            assert client.next_seq == seq and (graph in client.graphs()) == bool(definition), case
        else:
            client.insert(graph, table, **options_of(options))
            assert edges_of(client, graph, {"0", *re.split(",| / ", lines)}) == expected, case
        client.drop_graph(graph)


def test_costs_are_not_maximised_in_any_kind_of_input(client: Client) -> None:
    offers = pandas.DataFrame({"load": [1, 1], "carrier": [40, 41], "cost": [5, 90]})
    network = networkx.from_pandas_edgelist(offers, "load", "carrier", "cost", networkx.DiGraph)
    inputs: list[tuple[Any, dict[str, Any]]] = [
        (network, {"weight": "cost"}),
        (list(offers.itertuples(index=False)), {}),
        (list(offers.set_axis(["src", "dst", "cost"], axis=1).itertuples(index=False)), {}),
    ]
    for edges, options in inputs:
        with pytest.raises(ValueError, match="objective='min_cost'"):
            client.insert("g", edges, create="matching", **options)
        receipt = client.insert("g", edges, create="matching", objective="min_cost", **options)
        assert list(client.pairs(graph="g", after=receipt)) == [(1, 40)]
        client.drop_graph("g")


def test_two_way_streets_are_loaded_and_deleted_whole(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    streets = pandas.DataFrame({"src": [1, 2], "dst": [2, 3], "oneway": [True, False]})
    streets.to_parquet(file := tmp_path / "streets")
    cluster.run("load", file, "--graph", "g", "--create", "betweenness", "--directed", "--one-way", "oneway", "--wait")
    assert client.betweenness(graph="g").edges == 3
    with pytest.raises(ValueError, match="one_way="):
        client.delete("g", streets)
    assert client.betweenness(graph="g", after=client.delete("g", streets, one_way="oneway")).edges == 0

    receipt = client.insert("new", streets, create="betweenness", one_way="oneway")
    assert client.betweenness(graph="new", after=receipt).edges == 3
    cluster.run("load", file, "--graph", "new", "--delete", fails=True)
    cluster.run("load", file, "--graph", "new", "--delete", "--one-way", "oneway", "--wait")
    assert client.betweenness(graph="new").edges == 0


def test_a_matrix_of_costs_is_solved_as_scipy_solves_it(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    costs = numpy.random.default_rng(5).integers(0, 40, (6, 9)) / 4
    costs[0, 0], costs[1, :5] = 0, numpy.inf
    least = costs[linear_sum_assignment(costs)].sum()
    table = pandas.DataFrame(costs, index=list("abcdef"), columns=[f"truck {at}" for at in range(9)])
    numpy.savetxt(tmp_path / "bare", costs)
    table.replace(numpy.inf, numpy.nan).to_csv(tmp_path / "named")
    for name in ("bare", "named"):
        flags = ("--create", "matching", "--matrix", "--objective", "min_cost", "--wait")
        cluster.run("load", tmp_path / name, "--graph", name, *flags)
    with pytest.raises(ValueError, match="objective="):
        client.insert("array", costs, create="matching")
    inputs: dict[str, Any] = {"array": costs, "lists": costs.tolist(), "table": table}
    for name, matrix in inputs.items():
        receipt = client.insert(name, matrix, create="matching", objective="min_cost", matrix=name != "array")
        client.matching(graph=name, after=receipt)
    results = {name: client.matching(graph=name) for name in ("bare", "named", *inputs)}
    assert {(result.size, result.edges, result.cost) for result in results.values()} == {(6, 49, least)}
    assert results["bare"].graph_digest == results["array"].graph_digest
    assert results["named"].graph_digest == results["table"].graph_digest


def test_a_weight_of_zero_replaces_an_older_one_and_ends_no_claim(cluster: Cluster, client: Client) -> None:
    client.insert("g", [(1, 40, 5), (2, 41, 6), (3, 42, 7)], create="matching")
    assert client.matching(graph="g", after=client.insert("g", [(1, 40, 0)])).weight == 13
    cluster.run("load", "-", "--graph", "g", "--wait", stdin=b"2,41,0\n")
    assert client.matching(graph="g").weight == 7 and client.claim(3, 42, 9, graph="g")
    with pytest.raises(ValueError, match="has claims"):
        client.insert("g", [(3, 42, 0)])
    assert b"has claims" in cluster.run("load", "-", "--graph", "g", stdin=b"3,42,0\n", fails=True).stderr
    assert client.matching(graph="g", after=client.delete("g", [(8, 9)])).claimed == 1


@pytest.mark.parametrize("flags", [(), ("--memory", "32MiB")], ids=["exact", "auction"])
@pytest.mark.parametrize("sender", ["python", "python with names", "load"])
def test_a_weight_of_zero_spares_a_claim_that_is_granted_meanwhile(
    start: Start, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sender: str, flags: tuple[str, ...]
) -> None:
    cluster, name = start(1, *flags), str if "names" in sender else int
    client, dispatcher = cluster.client(), cluster.client()
    first, second, booked = [(name(load), name(40 + load)) for load in (1, 2, 3)]
    client.create_graph("g", weighted=True, ids="text" if name is str else "number")
    client.matching(graph="g", after=client.insert("g", [(*edge, 5) for edge in (first, second, booked)]))
    if sender == "load":
        words = cluster.words("load", "-", "--graph", "g", "--header", "false", "--wait")
        with subprocess.Popen(words, stdin=subprocess.PIPE) as load:
            assert load.stdin
            load.stdin.write(b"1,41,0\n" + b"".join(b"%d,9,0\n" % left for left in range(10, 60_000)))
            load.stdin.flush()
            eventually("the first rows", lambda: client.matching(graph="g").edges == 2)
            assert dispatcher.claim(*booked, 7, graph="g")
            load.stdin.write(b"3,43,0\n")
        assert load.returncode == 0
    else:
        unclaimed = client.matching(graph="g")
        assert dispatcher.claim(*booked, 7, graph="g")
        monkeypatch.setattr(client, "matching", lambda **_: unclaimed)
        dispatcher.matching(graph="g", after=client.insert("g", [(*first, 0), (*booked, 0)]))
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "--graph", "g", "--as", "copy")
    for graph in "g", "copy":
        assert (dispatcher.matching(graph=graph).edges, list(dispatcher.claims(graph=graph))) == (2, [(*booked, 7)])
        assert dispatcher.matching(graph=graph, after=dispatcher.apply(graph, [("release", *booked, 7)])).edges == 1


@pytest.mark.parametrize("text", [b"", b"load,carrier\n", b"load,carrier,status\n1,40,open\n"])
def test_a_file_without_a_good_row_creates_nothing(
    cluster: Cluster, client: Client, tmp_path: Path, text: bytes
) -> None:
    (tmp_path / "file").write_bytes(text)
    for file in (tmp_path / "file", "-"):
        cluster.run("load", file, "--graph", "g", "--create", "matching", stdin=text, fails=True)
        assert "g" not in client.graphs()
    cluster.run("load", "-", "--graph", "compat", "--create", "matching", stdin=text, fails=b"open" in text)


def test_a_table_without_rows_creates_nothing(client: Client) -> None:
    with pytest.raises(ValueError, match="no rows"):
        client.insert("g", [], create="matching")
    assert "g" not in client.graphs()


def path_and_lone_vertices() -> "networkx.Graph[int]":
    network: networkx.Graph[int] = networkx.path_graph(5)
    network.add_nodes_from(range(5, 10))
    return network


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize("ids", ["number", "text"])
def test_lone_vertices_count_in_the_scores(client: Client, is_sparse: bool, ids: Any) -> None:
    network, vertex = path_and_lone_vertices(), str if ids == "text" else int
    client.create_graph("g", "betweenness", ids=ids)
    receipt = client.insert("g", networkx.to_scipy_sparse_array(network) if is_sparse else network)
    assert client.score(vertex(2), graph="g", after=receipt).score == pytest.approx(8 / 90)
    assert client.what_if([("insert_vertex", vertex(10))], graph="g").after.vertices == 11
    result = client.betweenness(graph="g", after=client.apply("g", [("delete_vertex", vertex(9))]))
    assert (result.vertices, result.edges) == (9, 4)


def load_streets(cluster: Cluster, client: Client, folder: Path, text: str, refusal: str = "", **options: Any) -> str:
    """The edges after a table has been written by `load`, from a file and from a pipe, and by Python."""
    (file := folder / "streets").write_text(text.replace(" ", "\n") + "\n")
    flags = [word for name, value in options.items() for word in ("--" + name.replace("_", "-"), value)]
    for graph, source in ("file", file), ("pipe", "-"):
        create = ["--graph", graph, "--create", "betweenness", "--directed"]
        done = cluster.run("load", source, *create, *flags, stdin=file.read_bytes(), fails=bool(refusal))
        assert not refusal or re.search(f"{refusal}.*--closed-ways delete.*--closed-ways keep", done.stderr.decode())
    with pytest.raises(ValueError, match=f"{refusal}.*closed_ways=") if refusal else contextlib.nullcontext():
        client.insert("python", pandas.read_csv(file), create="betweenness", **options)
    edges = {graph: edges_of(client, graph, set("1234")) for graph in ("file", "pipe", "python")}
    # A pipe is judged only at its end.
    assert edges["file"] == edges["python"] and (refusal or edges["pipe"] == edges["file"])
    return edges["file"]


def test_a_street_that_becomes_one_way_loses_its_way_back(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    load = partial(load_streets, cluster, client, tmp_path, weight="km", reverse_weight="rev")
    before, table = load("src,dst,km,rev 1,2,5,5 2,3,5,5"), "src,dst,km,rev 1,2,7,5 2,3,5,-1"
    assert load(table, refusal="has an edge from 3 to 2") == before
    assert load(table, closed_ways="delete") == "1>2:7 2>1:5 2>3:5"


def test_a_street_that_is_marked_one_way_loses_its_way_back(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    load = partial(load_streets, cluster, client, tmp_path, one_way="oneway")
    before, table = load("src,dst,km,oneway 1,2,5,no"), "src,dst,km,oneway 1,2,5,yes"
    assert load(table, refusal="has an edge from 2 to 1") == before
    assert load(table, closed_ways="delete") == "1>2:5"


def test_one_way_streets_in_several_files_keep_each_other(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    load = partial(load_streets, cluster, client, tmp_path, one_way="oneway")
    before, table = load("src,dst,km,oneway 1,2,5,yes"), "src,dst,km,oneway 2,1,6,yes"
    assert load(table, refusal="has an edge from 1 to 2") == before
    assert load(table, closed_ways="keep") == "1>2:5 2>1:6"


def test_streets_that_contradict_no_edge_need_no_flag(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    load = partial(load_streets, cluster, client, tmp_path, one_way="oneway")
    for _ in range(2):
        load("src,dst,km,oneway 1,2,5,yes 2,1,6,yes 2,3,7,yes")
        assert load("src,dst,km,oneway 3,4,8,yes 1,4,9,-1") == "1>2:5 2>1:6 2>3:7 3>4:8 4>1:9"


def test_a_street_that_no_result_shows_yet_is_not_overlooked(client: Client) -> None:
    client.create_graph("g", "betweenness", directed=True, ids="text", refresh_ms=2_000)
    client.betweenness(graph="g", after=client.insert("g", [("Ulm", "Hof")]))
    client.insert("g", {"src": ["Kiel"], "dst": ["Bonn"], "oneway": [True]}, one_way="oneway", closed_ways="keep")
    with pytest.raises(ValueError, match="has an edge from Kiel to Bonn"):
        client.insert("g", {"src": ["Bonn"], "dst": ["Kiel"], "oneway": [True]}, one_way="oneway")


def test_a_numbered_street_of_a_graph_with_text_ids_is_not_overlooked(client: Client) -> None:
    client.create_graph("g", "betweenness", directed=True, ids="text")
    client.insert("g", {"src": [1], "dst": [2], "oneway": [False]}, one_way="oneway")
    with pytest.raises(ValueError, match="has an edge from 2 to 1"):
        client.insert("g", {"src": [1], "dst": [2], "oneway": [True]}, one_way="oneway")


def test_stored_zeros_that_are_no_weights_change_nothing(client: Client) -> None:
    bids = scipy.sparse.csr_array([[9, 2], [3, 8]])
    low = bids.copy()
    low.data[low.data > 5] = 0
    client.create_graph("bids", "matching", weighted=True)
    client.insert("bids", low, weight=False)
    assert edges_of(client, "bids", set("01")) == "0>1:1 1>0:1"
    client.insert("bids", bids)
    client.insert("bids", scipy.sparse.bsr_array(numpy.diag([7, 7]), blocksize=(2, 2)))
    assert edges_of(client, "bids", set("01")) == "0>0:7 0>1:2 1>0:3 1>1:7"
    client.delete("bids", low)
    assert edges_of(client, "bids", set("01")) == "0>0:7 1>1:7"


@pytest.mark.parametrize("kind", ["bsr", "dia", "coo", "csr", "csc", "dok", "lil"])
def test_no_sparse_format_turns_its_padding_into_edges_without_a_cost(client: Client, kind: str) -> None:
    costs = scipy.sparse.coo_array([[5, 9, 0, 0], [7, 0, 0, 0], [0, 0, 5, 9], [0, 0, 7, 0]])
    given = costs.tobsr(blocksize=(2, 2)) if kind == "bsr" else costs.asformat(kind)
    client.create_graph("g", "matching", objective="min_cost")
    if kind in ("bsr", "dia"):
        for call in (partial(client.insert, "g"), partial(client.delete, "g")):
            with pytest.raises(ValueError, match="eliminate_zeros"):
                call(given)
        with pytest.raises(ValueError, match="eliminate_zeros"):
            client.insert("new", given, create="matching", objective="min_cost")
        assert "new" not in client.graphs()
        (given := given.tocsr()).eliminate_zeros()
    result = client.matching(graph="g", after=client.insert("g", given))
    assert (result.edges, result.cost) == (6, 32)


def test_blocks_and_diagonals_without_padding_are_costs(client: Client) -> None:
    costs = scipy.sparse.coo_array(([0, 3], ([0, 1], [0, 1])))
    client.insert("g", costs.tobsr(blocksize=(1, 1)), create="matching", objective="min_cost")
    client.insert("g", scipy.sparse.dia_array(([[0, 4]], [1]), shape=(2, 2)))
    assert edges_of(client, "g", set("01")) == "0>0:0 0>1:4 1>1:3"


def test_two_equal_shipments_are_not_taken_for_one(client: Client) -> None:
    client.create_graph("g", "betweenness", demand=True)
    client.insert("g", [(1, 3)])
    with pytest.raises(ValueError, match="repeats='sum'"):
        client.set_demand("g", [(1, 3, 24), (1, 3, 24)])
    assert client.betweenness(graph="g", after=client.set_demand("g", [(1, 3, 24)] * 2, repeats="sum")).cost == 48


@pytest.mark.parametrize("kind", ["one_way", "reverse_weight", "closed_ways", "network", "names"])
def test_rows_that_go_both_ways_are_still_one_request(cluster: Cluster, kind: str) -> None:
    def count(method: str, path: str, _body: bytes, status: int | None) -> None:
        writes.extend([path] * (method == "POST" and status == 200))

    writes: list[str] = []
    ends = {"src": range(0, 40_000, 2), "dst": range(1, 40_000, 2)}
    rows = pandas.DataFrame(ends).assign(length=2.5, back=3.5, oneway=kind == "closed_ways")
    cluster.client().create_graph(
        "g", "betweenness", directed=True, decimals=1, ids="text" if kind == "names" else None
    )
    with proxied(cluster.nodes[0]["http"], count) as url, Client([url]) as client:
        if kind == "network":
            client.insert("g", networkx.path_graph(20_001))
        elif kind == "reverse_weight":
            client.insert("g", rows.drop(columns="oneway"), weight="length", reverse_weight="back")
        else:
            rows = rows[:19_000] if kind == "names" else rows
            client.insert("g", rows.drop(columns="back"), one_way="oneway", closed_ways="delete")
    assert len(writes) == 1 and cluster.status()["saved_updates"]["g"] == 2 * len(rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-way-rows-are-not-atomic.md")
def test_long_rows_that_go_both_ways_are_one_request(cluster: Cluster) -> None:
    writes: list[str] = []
    cluster.client().create_graph("g", "betweenness", directed=True)
    network = networkx.path_graph(range(10**18, 10**18 + 19_000))
    network.add_node(1)
    with (
        proxied(cluster.nodes[0]["http"], lambda method, *_: writes.append(method)) as url,
        Client([url]) as client,
    ):
        client.insert("g", network)
    assert writes.count("POST") == 1


@pytest.mark.parametrize("kind", ["network", "one_way", "closed_ways", "names"])
def test_no_request_has_one_way_of_a_row_without_the_other(cluster: Cluster, kind: str) -> None:
    def note(method: str, _path: str, body: bytes, status: int | None) -> None:
        if method == "POST" and status == 200:
            requests.append(pyarrow.ipc.open_stream(body).read_all().to_pylist())

    requests: list[list[dict[str, Any]]] = []
    ids = [f"{it:036}x" if kind == "names" else it for it in range(30_001)]
    rows = pandas.DataFrame({"src": ids[:-1], "dst": ids[1:], "length": 2, "oneway": numpy.arange(30_000) % 7 == 0})
    # A later row gives a street another length.
    rows = pandas.concat([rows, rows[1:2].assign(length=3)], ignore_index=True)
    cluster.client().create_graph("g", "betweenness", directed=True, ids="text" if kind == "names" else None)
    expected = {(src, dst): ("insert", length) for src, dst, length, _ in rows.itertuples(index=False)}
    with proxied(cluster.nodes[0]["http"], note) as url, Client([url]) as client:
        if kind == "network":
            network = networkx.from_pandas_edgelist(rows.rename(columns={"length": "weight"}), "src", "dst", "weight")
            client.insert("g", network)
        else:
            closed_ways: Any = "delete" if kind == "closed_ways" else "keep"
            client.insert("g", rows, one_way="oneway", closed_ways=closed_ways, repeats="last")
    for src, dst, length, is_one_way in rows.itertuples(index=False):
        if kind == "network" or not is_one_way:
            expected[dst, src] = ("insert", length)
        elif kind == "closed_ways":
            expected[dst, src] = ("delete", None)
    found = {(it["src"], it["dst"]): (it.get("op", "insert"), it["weight"]) for each in requests for it in each}
    assert found == expected and len(requests) > 2
    places = {(it["src"], it["dst"]): place for place, each in enumerate(requests) for it in each}
    assert all(places.get((dst, src), place) == place for (src, dst), place in places.items())


def test_a_zero_that_a_sparse_array_stores_removes_its_pair(client: Client) -> None:
    client.insert("bids", [(0, 0, 5), (1, 1, 5)], create="matching")
    after = client.insert("bids", scipy.sparse.coo_array(([0, 7], ([0, 1], [0, 1]))))
    assert list(client.pairs(graph="bids", after=after)) == [(1, 1)]


def test_a_matrixs_totals_and_ids_become_no_carrier(client: Client) -> None:
    cases = [(f",Acme,{name}\nsteel,5,5\n", 0, "of totals") for name in ("Total", "All")]
    unindexed = [(f"{corner},40,41\n11,950,910\n12,420,500\n", None, "set_index") for corner in ("", "load", "Fracht")]
    for text, index, words in [*cases, *unindexed]:
        with pytest.raises(ValueError, match=words):
            table = pandas.read_csv(io.StringIO(text), index_col=index)
            client.insert("g", table, create="matching", matrix=True, objective="min_cost")
    assert "g" not in client.graphs()


def test_a_matrixs_ids_become_no_carrier_after_a_sort_or_a_filter(client: Client) -> None:
    numbered, named = (
        pandas.read_csv(io.StringIO(f"Fracht,{carriers}\n12,950,910\n11,420,500\n")) for carriers in ("40,41", "A,B")
    )
    for table in numbered.sort_values("Fracht"), numbered.drop(0), named.sort_values("Fracht"), named.drop(0):
        with pytest.raises(ValueError, match="set_index"):
            client.insert("g", table, create="matching", matrix=True, objective="min_cost")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/matrix-totals-win-a-load.md")
def test_a_filtered_matrixs_ids_become_no_carrier_although_they_look_like_costs(client: Client) -> None:
    table = pandas.read_csv(io.StringIO("Fracht,A,B\n700,950,910\n701,420,500\n702,800,600\n")).drop(0)
    with pytest.raises(ValueError, match="set_index"):
        client.insert("g", table, create="matching", matrix=True, objective="min_cost")


def test_a_matrix_with_ids_as_its_index_is_taken(client: Client) -> None:
    costs = pandas.DataFrame({"Origin": [5, 1], "Bolt": [1, 5]})
    renamed = costs.rename(columns={"Origin": "Acme"}).set_axis([11, 12])
    for at, table in enumerate([costs.set_axis(["x", "y"]), costs.rename_axis("row"), renamed]):
        after = client.insert(f"g{at}", table, create="matching", matrix=True, objective="min_cost")
        assert set(client.pairs(graph=f"g{at}", after=after)) == set(
            zip(map(str, table.index), table.columns[::-1], strict=True)
        )


def test_what_if_and_set_demand_take_what_their_refusals_advise(client: Client) -> None:
    client.create_graph("g", "betweenness", demand=True, ids="text")
    client.insert("g", [("Total", "B", 1), ("B", "C", 1)], verbatim_ids=True)
    with pytest.raises(ValueError, match="verbatim_ids=True"):
        client.set_demand("g", [("Total", "C", 5)])
    after = client.set_demand("g", [("Total", "C", 5)], verbatim_ids=True)
    assert client.betweenness(graph="g", after=after).table["vertex"].to_pylist() == ["B"]
    with pytest.raises(ValueError, match="a row for each cell"):
        client.set_demand("g", numpy.ones((3, 3), int))
    change = {"op": ["delete"], "src": ["B"], "dst": ["C"], "road_name": ["A1"]}
    with pytest.raises(ValueError, match="ignore="):
        client.what_if(change, graph="g")
    assert client.what_if(change, graph="g", ignore=["road_name"]).after.edges == 1


def test_demand_has_the_checks_of_edges(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    trips = pandas.DataFrame({"origin": [1, 3, 1, 2], "destination": [3, 1, 3, 2], "amount": [600, 200, 50, 9]})
    for graph in "load", "python":
        client.create_graph(graph, "betweenness", demand=True, decimals=2)
        client.insert(graph, [(1, 2, 10), (2, 3, 10)])
    refused: list[tuple[Any, str]] = [
        (trips[:3], "repeats="),
        (numpy.ones((3, 3), int), "may be a matrix"),
        (trips[["origin", "destination"]].itertuples(), "table's index"),
        (trips[:2].assign(status="void"), "ignore="),
        (trips.rename(columns={"amount": "minutes"}), "amount="),
    ]
    for demand, words in refused:
        with pytest.raises(ValueError, match=words):
            client.set_demand("python", demand)
    with pytest.warns(UserWarning, match="self-loops"):
        result = client.betweenness(graph="python", after=client.set_demand("python", trips, repeats="sum"))
    trips.to_csv(file := tmp_path / "trips", index=False)
    cluster.run("load", file, "--graph", "load", "--amount", "amount", "--repeats", "sum", "--wait")
    assert (result.demand, result.graph_digest) == (850, client.betweenness(graph="load").graph_digest)


@pytest.mark.xfail(strict=True, reason="only English words in a column of notes are known to cancel a row")
def test_a_row_that_a_note_cancels_in_another_language_is_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="note"):
        client.insert("compat", {"load": [1, 2], "carrier": [40, 41], "note": ["neu", "storniert"]})


@pytest.mark.parametrize(
    "twin",
    [
        "Fre\u0300t",
        pytest.param(
            "Fr\u00e8t\u200b",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="journal/bugs/load-answers-another-question.md"
            ),
        ),
    ],
    ids=["another form", "another spelling"],
)
def test_a_name_that_only_looks_like_one_of_an_earlier_write_is_refused(client: Client, twin: str) -> None:
    client.insert("g", [("steel", "Fr\u00e8t")], create="matching")
    with pytest.raises(ValueError, match="verbatim_ids"):
        client.insert("g", [("grain", twin)])


def test_demand_is_checked_for_names_that_look_alike(client: Client) -> None:
    client.create_graph("g", "betweenness", demand=True, ids="text")
    demand = [("Berlin", "Hamburg", 1), ("berlin", "Bremen", 2)]
    with pytest.raises(ValueError, match="looks like"):
        client.set_demand("g", demand)
    assert client.betweenness(graph="g", after=client.set_demand("g", demand, verbatim_ids=True)).unserved == 3


def test_a_table_of_demand_deletes_no_roads(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.create_graph("g", "betweenness", demand=True)
    client.insert("g", [(1, 2, 5), (2, 3, 5)])
    (tmp_path / "trips.csv").write_text("origin,destination,demand\n1,2,600\n")
    words = ("load", tmp_path / "trips.csv", "--graph", "g", "--delete", "--wait")
    assert b"--delete removes roads" in cluster.run(*words, fails=True).stderr
    cluster.run(*words, "--ignore", 3)
    assert client.result("g")["edges"] == 1


def test_a_refused_claim_says_that_its_owner_holds_the_pair(cluster: Cluster, client: Client) -> None:
    client.insert("compat", [(1, 40)])
    assert client.claim(1, 40, 7)
    outcomes = [client.claim(1, 40, owner, if_unclaimed=True) for owner in (7, 8)]
    assert [(it.granted, it.held) for it in outcomes] == [(False, True), (False, False)]
    refusal = cluster.run("claim", 1, 40, "--owner", 7, "--if-unclaimed", "--json", fails=True)
    assert json.loads(refusal.stdout)["held"] and b"itself holds" in refusal.stderr
