"""Tables in and out."""

import sqlite3
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path
from types import ModuleType
from typing import Any

import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import scipy.sparse
from conftest import Cluster

from roundhouse import Client, Refused

TOP = 2**64 - 1
EDGES = {(1, 10), (TOP, 20)}


def test_every_kind_of_table_gives_the_same_edges(client: Client) -> None:
    loads, carriers = [1, TOP], [10, 20]
    cases: list[tuple[Any, dict[str, Any]]] = [
        (sorted(EDGES), {}),
        (pd.DataFrame({"load": loads, "carrier": [10.0, 20.0]}, index=["a", "b"]), {}),
        (pd.DataFrame({"note": [1, "mixed"], "dst": pd.Categorical(carriers), "src": loads}), {}),
        (pl.DataFrame({"c": carriers, "l": [str(load) for load in loads], "weight": 5}), {"src": "l", "dst": "c"}),
        ({"load": loads, "carrier": carriers}, {}),
        (pa.table({"src": pa.array(loads, pa.uint64()), "dst": pa.array(carriers, pa.int8())}), {}),
    ]
    for table, columns in cases:
        assert set(client.pairs(after=client.insert("compat", table, **columns))) == EDGES
        assert len(client.pairs(after=client.delete("compat", table, **columns))) == 0


def test_results_become_every_kind_of_table(client: Client) -> None:
    pairs = client.pairs(after=client.insert("compat", EDGES))
    assert set(pairs.to_pandas().itertuples(index=False)) == set(pairs.to_polars().rows()) == EDGES
    assert pa.table(pairs).equals(pairs.to_arrow()) and pairs.to_arrow().column_names == ["left", "right"]
    assert client.partner("right", 20).left == TOP and client.partner("left", 20).right is None

    assert client.betweenness(after=client.insert("routes", [])).to_pandas().shape == (0, 2)
    top = client.betweenness(after=client.insert("routes", [(1, TOP, 1), (TOP, 2, 1), (1, 2, 3)]))
    assert top.to_polars().rows() == [(TOP, pytest.approx(1 / 3))]


def test_a_mix_of_updates_applies_in_order(client: Client) -> None:
    before = client.pairs(after=client.insert("compat", [(1, 10), (2, 20)]))
    mix = pd.DataFrame({"op": ["insert", "delete_left", "insert"], "src": [1, 1, 3], "dst": [11, None, 10]})
    changes = client.changes(before.batch, after=client.apply("compat", mix))
    assert (list(changes.removed), list(changes.added)) == ([(1, 10)], [(3, 10)])


def test_the_widest_rows_fit_their_requests(client: Client) -> None:
    rows = {"op": "delete_vertex", "src": range(45_000), "dst": None, "weight": 1}
    client.apply("routes", pl.DataFrame(rows))
    assert client.next_seq == 4


@pytest.mark.parametrize(
    ("edges", "complaint"),
    [
        ([(1, 2), (-1, 2)], "whole numbers"),
        ([(1, 2), (2**64, 2)], "whole numbers"),
        ([(1.5, 2)], "whole numbers"),
        ([(1, 2), (1, 2, 3)], "must all be"),
        (pd.DataFrame({"a": [1, None], "b": [1, 2]}), "'a' is missing at position 1"),
        (pd.DataFrame({"a": [float(2**53 + 1)], "b": [1]}), "too large to be exact"),
        (pd.DataFrame({"index": [0], "a": [1], "b": [2]}), "choose src and dst"),
    ],
)
def test_what_would_become_other_edges_is_never_sent(edges: Any, complaint: str) -> None:
    with pytest.raises(ValueError, match=complaint):
        Client("127.0.0.1:1", patience_s=0).insert("compat", edges)


@pytest.mark.parametrize("edges", [["12", "34"], [b"12"], (1, 2), "edges.csv", {"src": "12", "dst": "34"}])
def test_text_is_never_taken_apart_into_ids(edges: Any) -> None:
    client = Client("127.0.0.1:1", patience_s=0)
    with pytest.raises(TypeError):
        client.insert("compat", edges)
    with pytest.raises(TypeError):
        client.delete_vertices("left", "12")


def test_a_refusal_says_how_much_is_saved(cluster: Cluster, client: Client) -> None:
    edges = [(vertex, vertex + 1, 1) for vertex in range(20_004)] + [(5, 9, 0)]
    with pytest.raises(Refused, match=r"row 5: .*a weight is from 1") as caught:
        client.insert("routes", edges)
    assert (caught.value.status, caught.value.saved_rows) == (400, 20_000)
    assert cluster.status()["saved_updates"]["routes"] == 20_000
    assert client.matching(after=client.insert("compat", [(1, 2)])).size == 1


FRAME = pd.DataFrame({"src": [17, 18], "dst": [44, 40]})


def test_input_is_saved_exactly_or_not_at_all(cluster: Cluster, client: Client) -> None:
    client.create_graph("bids", weighted=True)
    refused: dict[str, Any] = {
        "dicts for columns": FRAME.to_dict(),
        "sets for columns": {"src": {17, 18}, "dst": {44, 40}},
        "weights by edge": {(17, 44): 950},
        "rows with an index": FRAME.set_axis(["load", "carrier"], axis=1).itertuples(),
        "one name for two columns": pd.DataFrame([[17, 18, 44]], columns=["src", "src", "dst"]),
        "ends in the other order": {"dst": [44], "load": [17]},
        "weights for an end": {"load": [17], "weight": [950]},
        "deletions": FRAME.assign(op=["insert", "delete"]),
        "deletions in Arrow": pa.table(FRAME.assign(op=["insert", "delete"])),
        "a name that looks like hex": [("0x10", 44)],
        "parallel edges": nx.MultiDiGraph([(17, 44, {"weight": 950}), (17, 44, {"weight": 5})]),
        "two nodes with one id": nx.DiGraph([(17, 44), ("17", 40)]),
    }
    saved = []
    for what, edges in refused.items():
        with suppress(TypeError, ValueError):
            client.insert("bids", edges)
            saved.append(what)
    assert saved == [] and client.next_seq == 1
    with pytest.raises(TypeError):
        client.delete_vertices("left", pd.DataFrame([[17]]), graph="bids")
    with pytest.raises(Refused, match="weight"):
        client.insert("compat", nx.DiGraph([(17, 44, {"price": 950})]), weight="price")

    taken: list[Any] = [
        FRAME.itertuples(),
        FRAME[["dst", "src"]].itertuples(index=False),
        nx.DiGraph(FRAME.values.tolist()).edges,
    ]
    for rows in taken:
        assert set(cluster.client().pairs(graph="bids", after=client.insert("bids", rows))) == {(17, 44), (18, 40)}
        assert client.matching(graph="bids", after=client.delete("bids", FRAME)).edges == 0


def test_columns_that_can_be_read_only_once_lose_no_row(client: Client) -> None:
    columns = {"src": (TOP - load for load in range(2)), "dst": map(int, [TOP, TOP - 5])}
    assert set(client.pairs(after=client.insert("compat", columns))) == {(TOP, TOP), (TOP - 1, TOP - 5)}


class DatabaseRow(tuple[int, ...]):
    """Like SQLAlchemy's, whose class does not know its fields."""

    @property
    def _fields(self) -> tuple[str, ...]:
        return ("dst", "src")


def test_the_names_of_a_rows_fields_are_heeded(client: Client) -> None:
    client.create_graph("bids", weighted=True)
    bid = pd.DataFrame({"load": [17], "carrier": [44], "weight": [950], "left": [17], "right": [44]})
    refused: list[Any] = [bid[["load", "carrier"]].to_records()]
    for order in (["right", "left"], ["load", "weight"], ["weight", "load", "carrier"], ["right", "left", "weight"]):
        refused += [bid[order].itertuples(index=False), bid[order].to_records(index=False)]
    for rows in refused:
        with pytest.raises(ValueError, match=r"index|order"):
            client.insert("bids", rows)
    assert client.next_seq == 1

    taken: list[Any] = [
        FRAME[:1].to_records(),
        FRAME[["dst", "src"]][:1].to_records(index=False),
        bid[["load", "carrier", "weight"]].to_records(index=False),
        bid[["left", "right"]].itertuples(index=False),
        [DatabaseRow((44, 17))],
    ]
    for rows in taken:
        assert list(client.pairs(graph="bids", after=client.insert("bids", rows))) == [(17, 44)]
        assert client.matching(graph="bids", after=client.delete("bids", FRAME)).edges == 0


def test_names_in_capitals_are_heeded_too(client: Client) -> None:
    for names in (["Carrier", "Load"], ["Right", "Left"], ["CARRIER", "CAPACITY"]):
        with pytest.raises(ValueError, match="order"):
            client.insert("compat", pd.DataFrame([(44, 17)], columns=names))
    client.insert("compat", [(1, 44), (2, 44)])
    assert client.matching(after=client.set_capacities("compat", pd.DataFrame({"CAPACITY": [2], "ID": [44]}))).size == 2


def test_a_column_of_ops_is_heeded_in_capitals_too(client: Client) -> None:
    changes = pd.DataFrame({"OP": ["insert", "DELETE"], "SRC": [1, 2], "DST": [44, 44]})
    with pytest.raises(ValueError, match="not all rows are inserts"):
        client.insert("compat", changes, src="SRC", dst="DST")


def test_a_write_does_not_mind_that_another_thread_is_importing_pandas(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Arrow imports it by itself at the first write. Until that is over, the module lacks its classes.
    client.insert("compat", [(1, 2)])
    monkeypatch.setitem(sys.modules, "pandas", ModuleType("pandas"))
    assert client.matching(after=client.insert("compat", [(3, 4)])).edges == 2


def selected(query: str) -> list[Any]:
    with closing(sqlite3.connect(":memory:")) as database:
        database.row_factory = sqlite3.Row
        return database.execute(query).fetchall()


TRIP = pd.DataFrame({"src": [1], "dst": [2], "minutes": [30]})


@pytest.mark.parametrize(
    ("edges", "columns", "weight"),
    [
        (list(TRIP.itertuples(index=False)), {}, 30),
        (list(TRIP.itertuples(index=False)), {"weight": "minutes"}, 30),
        (TRIP[["dst", "src", "minutes"]].to_records(index=False), {}, 30),
        (selected("SELECT 30 weight, 1 src, 2 dst"), {}, 30),
        (selected("SELECT 1 id, 2 id, 30 price"), {}, 30),
        (selected("SELECT 1 src, 2 dst, 30 owner"), {"ignore": "owner"}, 1),
        (TRIP.set_index("src"), {}, 30),
    ],
)
def test_each_field_is_saved_as_what_it_is(client: Client, edges: Any, columns: dict[str, Any], weight: int) -> None:
    assert list(client.edges("routes", 1, after=client.insert("routes", edges, **columns))) == [(1, 2, weight)]


def test_an_index_that_is_an_end_is_not_passed_over(client: Client) -> None:
    offers = pd.DataFrame({"src": [1], "carrier": [2], "price": [900]}).set_index("src")
    assert list(client.pairs(after=client.insert("compat", offers))) == [(1, 2)]


def test_capacities_in_the_other_order_are_refused(client: Client) -> None:
    for names in (["trucks", "right"], ["trucks", "DST"], ["left", "trucks"]):
        with pytest.raises(ValueError, match="order"):
            client.set_capacities("compat", pd.DataFrame([(2, 40)], columns=names))


def test_narrow_floats_are_refused_also_as_text_ids(client: Client) -> None:
    client.drop_graph("compat")
    client.create_graph("compat", ids="text")
    rounded = pd.DataFrame({"src": [2**24 + 1], "dst": [2]}).astype("float32")
    for edges in (rounded, pa.table(rounded), {"src": pl.Series(rounded["src"]), "dst": [2]}):
        with pytest.raises(ValueError, match="too large to be exact"):
            client.insert("compat", edges)
    mixed = pd.DataFrame({"src": ["steel", "grain", TOP], "dst": [1, 2, 3]})
    assert set(client.pairs(after=client.insert("compat", mixed))) == {("steel", "1"), ("grain", "2"), (str(TOP), "3")}


def test_no_guess_makes_one_column_both_an_end_and_the_weight(client: Client) -> None:
    with pytest.raises(ValueError, match="choose src and dst"):
        client.insert("routes", {"load": [1], "price": [900]}, weight="price")
    receipt = client.insert("routes", {"load": [1], "weight": [40]}, src="load", dst="weight")
    assert list(client.edges("routes", 1, after=receipt)) == [(1, 40, 1)]


def test_no_level_of_an_index_is_passed_over_if_one_is_an_end(client: Client) -> None:
    trips = pd.DataFrame({"src": [1] * 9, "goal": [2] * 9}).groupby(["src", "goal"]).size().to_frame("trips")
    for edges in (trips, trips.rename_axis(["left", None])):
        with pytest.raises(ValueError, match="choose src and dst"):
            client.insert("routes", edges)
    receipt = client.insert("routes", trips, src="src", dst="goal", weight="trips")
    assert list(client.edges("routes", 1, after=receipt)) == [(1, 2, 9)]


def test_a_third_field_that_is_chosen_as_an_end_is_no_weight(client: Client) -> None:
    receipt = client.insert("routes", selected("SELECT 1 src, 5 dst, 40 carrier"), src="src", dst="carrier")
    assert list(client.edges("routes", 1, after=receipt)) == [(1, 40, 1)]


def test_a_level_that_is_named_by_a_number_is_not_taken_for_the_one_in_that_place(client: Client) -> None:
    frame = pd.DataFrame({0: [30], 1: [40], "src": [1], "dst": [2]})
    cases: list[Any] = [["src", 0], [1, "src"], ["src", "dst", 1]]
    for levels in cases:
        receipt = client.insert("routes", frame.set_index(levels), weight=False, ignore=True)
        assert list(client.edges("routes", 1, after=receipt)) == [(1, 2, 1)]
        client.delete("routes", [(1, 2)])


BIDS = [(1, 40, 5), (2, 40, 900)]


def test_weights_are_found_under_their_usual_names_and_in_every_kind_of_input(client: Client) -> None:
    client.create_graph("bids", weighted=True)
    network = nx.DiGraph([(load, carrier, {"price": price}) for load, carrier, price in BIDS])
    inputs: list[Any] = [
        pd.DataFrame(BIDS, columns=["SRC", "DST", "Weight"])[["Weight", "DST", "SRC"]],
        pl.DataFrame(BIDS, ["loadId", "Carrier ID", "price"], orient="row").with_columns(city=pl.lit("Kiel")),
        scipy.sparse.coo_array(([5, 900, 0], ([1, 2, 3], [40, 40, 40]))).todok(),
        *[network, network.edges, network.edges(data=True)],
    ]
    for edges in inputs:
        assert sorted(client.edges("right", 40, graph="bids", after=client.insert("bids", edges))) == BIDS
        assert client.matching(graph="bids", after=client.delete("bids", edges)).edges == 0
    receipt = client.apply("bids", inputs[0].assign(Op="INSERT"))
    assert sorted(client.edges("right", 40, graph="bids", after=receipt)) == BIDS


def test_a_frame_that_would_be_misread_is_refused_with_its_cause(client: Client) -> None:
    cases: list[tuple[Any, str]] = [
        (FRAME.assign(eur=[5, 900]), "may be in 'eur'"),
        (FRAME.assign(km=1, minutes=2), "may be in 'km' or 'minutes'"),
        (nx.Graph([(1, 2, {"weight": 5}), (2, 3, {})]), "'weight' is missing"),
        (FRAME.assign(action=["add", "remove"]), "not all rows are inserts"),
        (FRAME.assign(kind=["insert", "delete"]), "not all rows are inserts"),
        ({"carrier": [40], "max_capacity": [2]}, "choose src and dst"),
        ({"Unnamed: 0": [0], "truck": [2]}, "choose src and dst"),
        ([("007", 40), ("7", 41)], "leading zeros"),
        (nx.DiGraph([(1, 2)]), "one way"),
    ]
    for edges, cause in cases:
        with pytest.raises(ValueError, match=cause):
            client.insert("routes", edges)
    with pytest.raises(ValueError, match="missing at position 1"):
        client.apply("routes", FRAME.assign(op="insert", weight=pd.Series([5, None])))
    assert client.next_seq == 1
    assert list(client.edges("routes", 17, after=client.insert("routes", cases[0][0], ignore="eur"))) == [(17, 44, 1)]


def test_an_edge_with_two_weights_needs_a_rule(client: Client) -> None:
    trips = [(1, 2, 20), (2, 1, 10), (1, 2, 40), (1, 2, 30)]
    streets: Any = nx.MultiDiGraph([(one, other, {"length": length}) for one, other, length in trips])
    for edges in (trips, streets):
        with pytest.raises(ValueError, match=r"\(1, 2\) has the weights 10 and 40"):
            client.insert("routes", edges)
    rules: dict[Any, int] = {"min": 10, "max": 40, "sum": 100, "first": 20, "last": 30}
    for rule, weight in rules.items():
        assert list(client.edges("routes", 1, after=client.insert("routes", trips, repeats=rule))) == [(1, 2, weight)]
    assert list(client.edges("routes", 1, after=client.insert("routes", streets, repeats="min"))) == [(1, 2, 10)]


def test_self_loops_are_left_out_and_counted(client: Client) -> None:
    with pytest.warns(UserWarning, match=r"self-loops left out.*: 2"):
        assert client.betweenness(after=client.insert("routes", [(1, 1), (1, 2), (2, 2)])).edges == 1


def test_ops_are_noticed_in_any_row_and_by_delete_too(client: Client) -> None:
    for first in ("upsert", None):
        with pytest.raises(ValueError, match="not all rows are inserts"):
            client.insert("compat", FRAME.assign(kind=pd.Series([first, "DELETED"])))
    with pytest.raises(ValueError, match="not all rows are deletes"):
        client.delete("compat", FRAME.assign(op=["delete", "insert"]))
    assert client.next_seq == 1


def test_a_column_of_capacities_is_found_by_its_usual_names_in_either_place(client: Client) -> None:
    client.insert("compat", [(1, 40), (2, 40)])
    saved = client.set_capacities("compat", pd.DataFrame({"max_capacity": [2], "carrier": [40]}))
    assert client.matching(after=saved).size == 2
    with pytest.raises(ValueError, match="order"):
        client.set_capacities("compat", pd.DataFrame({"trucks": [2], "carrier": [40]}))


def test_deletes_weights_and_matrices_in_other_forms_are_not_saved_as_plain_edges(client: Client) -> None:
    ends = {"src": [1, 1], "dst": [2, 3]}
    square = np.array([[1, 2, 3], [2, 5, 6], [7, 8, 9]])
    bids = pd.DataFrame({"load": [5, 5], "carrier": [0, 1], "price": [3, 7]})
    cases: list[tuple[Any, str]] = [
        (pd.DataFrame({**ends, "deleted": [False, True]}), "may mark rows as deleted"),
        (pd.DataFrame({**ends, "active": [True, False]}), "may mark rows as deleted"),
        (pl.DataFrame({**ends, "status": ["cancelled"] * 2}), "not all rows are inserts"),
        ({**ends, "price_valid": [True, False]}, "may mark rows as deleted"),
        ({"truck": [40], "slots": [2]}, "do not say that both are vertices"),
        (pa.table({**ends, "deleted_at": [None, "2024-05-01"]}), "may mark rows as deleted"),
        (pl.DataFrame({**ends, "change": ["I", "D"]}), "not all rows are inserts"),
        ({**ends, "kind": ["new", "cancelled"]}, "not all rows are inserts"),
        ({**ends, "sign": ["+", "-"]}, "not all rows are inserts"),
        ({**ends, "rate": ["TBD", 900]}, "may be in 'rate'"),
        (pd.DataFrame({**ends, "travel": pd.to_timedelta([5, 6], unit="m")}), "may be in 'travel'"),
        (square, "may be a matrix"),
        (square[:2], "may be a matrix"),
        (pd.DataFrame({40: [1, 2], 41: [3, 7]}, index=[12, 13]), "may be a matrix"),
        (bids.pivot_table(index="load", columns="carrier", values="price"), "may be a matrix"),
        ([("007", "1"), ("003", "7")], "not padded alike"),
    ]
    for edges, cause in cases:
        with pytest.raises(ValueError, match=cause):
            client.insert("routes", edges)
    with pytest.raises(ValueError, match="40 has the capacities 2 and 5"):
        client.set_capacities("compat", [(40, 2), (40, 5)])
    assert client.next_seq == 1

    client.insert("routes", square, src="src", dst="dst")
    client.insert("routes", pd.DataFrame({**ends, "deleted": [0, 0], "zone": ["B", "D"]}), ignore=["deleted", "zone"])
    client.insert("compat", pd.DataFrame([(0, 1), (2, 3)], index=[4, 9]))
    assert set(client.pairs(after=client.insert("compat", [("007", "7")]))) == {(0, 1), (2, 3), (7, 7)}


def test_an_edge_that_comes_again_with_another_word_is_refused(client: Client) -> None:
    history: dict[str, Any] = {"src": [1, 2, 1], "dst": [40, 41, 40], "Zustand": ["neu", "neu", "weg"]}
    tables: list[Any] = [history, pd.DataFrame(history), pl.DataFrame(history), pa.table(history)]
    tables.append(pd.DataFrame(history | {"Zustand": [None, None, pd.Timestamp(10**18)]}))
    for table in tables:
        with pytest.raises(ValueError, match="'Zustand' may mark rows as deleted"):
            client.insert("compat", table)
    assert client.next_seq == 1
    with pytest.raises(ValueError, match="'Zustand' or 'Gebot' may mark"):
        client.insert("compat", history | {"Zustand": ["Lkw", "Bahn", "Lkw"], "Gebot": ["A1", "A2", "A3"]})
    assert client.matching(after=client.insert("compat", history, ignore=["Zustand"])).size == 2


def test_load_refuses_parquet_with_a_column_that_may_mark_deletes(cluster: Cluster, tmp_path: Path) -> None:
    marks: dict[str, Any] = {"deleted": [False, True], "change": ["I", "D"], "deleted_at": [None, pd.Timestamp(10**18)]}
    for name, values in marks.items():
        pd.DataFrame({"src": [1, 1], "dst": [2, 3], name: values}).to_parquet(tmp_path / "edges")
        done = subprocess.run(cluster.words("load", tmp_path / "edges", "--check"), capture_output=True, check=False)
        assert done.returncode == 1 and f"`{name}` may mark rows" in done.stderr.decode()
    pd.DataFrame({"src": [1, 1], "dst": [2, 3], "note": ["new", "cancelled"]}).to_parquet(tmp_path / "edges")
    done = subprocess.run(cluster.words("load", tmp_path / "edges", "--check"), capture_output=True, check=False)
    assert done.returncode == 1 and "row 2: `note` marks the row" in done.stderr.decode()


def test_parquet_and_csv_agree_on_an_edge_that_comes_again(cluster: Cluster, tmp_path: Path) -> None:
    time = pd.Timestamp(10**18)
    marks: list[Any] = [[False, True], [None, True], [None, time], [None, time.date()], [None, 7]]
    details: list[Any] = [[True, True], [time, pd.Timestamp(0)], [1, 2], [None, None]]
    for values in marks + details:
        frame = pd.DataFrame({"src": [1, 1], "dst": [40, 40], "weight": [1, 1], "storniert": values})
        frame.to_csv(tmp_path / "csv", index=False)
        frame.to_parquet(tmp_path / "parquet")
        frame.to_parquet(tmp_path / "spark", use_deprecated_int96_timestamps=True)
        for name in "csv", "parquet", "spark":
            done = cluster.run("load", tmp_path / name, "--check", fails=True)
            assert b"`storniert` may mark" in done.stderr, (name, values)
            cluster.run("load", tmp_path / name, "--check", "--ignore", "storniert")
