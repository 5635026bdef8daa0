"""What both clients tell a dispatcher after lost answers, and how they read its tables."""

import re
import runpy
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from subprocess import CompletedProcess, run
from threading import Event
from types import SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import PATIENCE_S, PROGRAM, ROOT, Cluster, Start, eventually
from proxy import proxied

from roundhouse import Client, Unavailable

HALVES = {"left": [31, 32, 33], "right": [60, 61, 62], "group": [1, 1, None]}
HALVES_CSV = "left,right,group\n31,60,1\n32,61,1\n33,62,\n"
PAIRS = [(31, 60), (32, 61), (33, 62)]


@contextmanager
def losing(cluster: Cluster, is_lost: Callable[[], bool]) -> Iterator[str]:
    """A gateway's address, at which the answers to claims may be lost."""

    def lose(method: str, path: str, _: bytes, status: int | None) -> tuple[int, bytes] | None:
        return (503, b"{}") if status == 200 and method == "POST" and "claims" in path and is_lost() else None

    with proxied(cluster.nodes[0]["http"], lose) as address:
        yield address


def command(address: str, *words: object, table: str = "") -> CompletedProcess[str]:
    line = [str(word) for word in (PROGRAM, *words, "--owner", 7, "--gateways", address)]
    return run(line, input=table, capture_output=True, text=True, timeout=PATIENCE_S)


def while_a_truck_leaves(client: Client) -> Callable[[], bool]:
    """Has the first answer lost, and meanwhile ends the claim on (32, 61)."""
    has_left = Event()

    def is_lost() -> bool:
        if has_left.is_set():
            return False
        client.matching(after=client.delete_vertices("right", [61]))
        has_left.set()
        return True

    return is_lost


@pytest.mark.parametrize("is_command", [False, True])
def test_a_claim_that_has_ended_between_two_attempts_is_not_granted(
    cluster: Cluster, client: Client, is_command: bool
) -> None:
    client.insert("compat", PAIRS)
    with losing(cluster, while_a_truck_leaves(client)) as address:
        if is_command:
            assert '"not_held"' in command(address, "claim", 32, 61, "--json").stdout
        else:
            assert Client(address).claim(32, 61, 7).reason == "not_held"


@pytest.mark.parametrize("is_command", [False, True])
def test_a_group_that_has_lost_a_member_between_two_attempts_is_refused_whole(
    cluster: Cluster, client: Client, is_command: bool
) -> None:
    client.insert("compat", PAIRS)
    with losing(cluster, while_a_truck_leaves(client)) as address:
        if is_command:
            lines = command(address, "claim-many", "-", table=HALVES_CSV).stdout.splitlines()
            assert lines[1:] == ["31,60,7,false,group,true,1", "32,61,7,false,not_held,false,1", "33,62,7,true,,false,"]
        else:
            outcomes = [row[3:] for row in Client(address).claim_many(HALVES, 7)]
            assert outcomes == [(False, "group", True), (False, "not_held", False), (True, None, False)]


def test_a_named_producer_that_starts_again_gets_no_grant_that_has_ended(cluster: Cluster, client: Client) -> None:
    client.insert("compat", PAIRS)
    assert cluster.client(producer="p").claim(32, 61, 7)
    client.matching(after=client.release(32, 61, 7))
    assert cluster.client(producer="p").claim(32, 61, 7).reason == "not_held"


def test_a_claim_in_doubt_is_finished_before_the_next_claim_decline_or_release(
    cluster: Cluster, client: Client
) -> None:
    client.insert("compat", [(vertex, vertex) for vertex in range(6)])
    is_down = Event()
    with losing(cluster, is_down.is_set) as address:
        late = Client(address)
        calls: list[Callable[[], object]] = [
            lambda: late.claim(4, 4, 7),
            lambda: late.claim_many([(5, 5)], 7).granted,
            lambda: late.release(2, 2, 7),
            lambda: late.decline([(3, 3)], 7, ttl_ms=600_000),
        ]
        for vertex, call in enumerate(calls):
            is_down.set()
            late._gateways.patience_s = 1
            with pytest.raises(Unavailable):
                late.claim_many([(vertex, vertex)], 7)
            is_down.clear()
            late._gateways.patience_s = PATIENCE_S
            assert call()
    standing = client.claims(after=client.delete("compat", [(9, 9)]))
    assert sorted(left for left, *_ in standing) == [0, 1, 4, 5]


def test_settling_with_another_table_fails(cluster: Cluster, client: Client) -> None:
    client.insert("compat", PAIRS)
    with losing(cluster, lambda: True) as address:
        lost = command(address, "claim-many", "-", "--patience", "10s", table=HALVES_CSV)
    found = re.search(r"--settle (\S+):", lost.stderr)
    assert found, lost
    eventually("the claims", lambda: len(client.claims()) == 3)
    settle = cluster.nodes[0]["http"], "claim-many", "-", "--settle", found[1]
    for table in "left,right\n", "left,right\n33,62\n":
        done = command(*settle, table=table)
        assert done.returncode == 1 and "may be held" in done.stderr
    assert command(*settle, table=HALVES_CSV).stdout.count("7,true") == 3


def test_offers_keep_their_groups_when_they_are_confirmed(cluster: Cluster, client: Client) -> None:
    client.insert("compat", PAIRS)
    offers = client.claim_many(HALVES, 7, ttl_ms=600_000)
    printed = cluster.run("claim-many", "-", "--owner", 7, "--ttl-ms", 600_000, stdin=HALVES_CSV.encode()).stdout
    assert list(offers.granted) == [(*pair, 7) for pair in PAIRS]
    client.decline([(32, 61)], 7, ttl_ms=600_000)
    frame = pd.DataFrame(HALVES)
    tables = [offers, offers.granted, offers.granted.to_pandas(), offers.to_polars(), frame.set_index("group")]
    for table in [*tables, frame.set_index(["right", "group"]), frame.set_index("group", drop=False)]:
        assert list(client.claim_many(table, 7, renew=True).granted) == [(33, 62, 7)]
    outcomes = cluster.json("claim-many", "-", "--renew", stdin=printed)["outcomes"]
    assert [it["granted"] for it in outcomes] == [False, False, True]


def test_a_table_that_would_name_other_pairs_is_refused(client: Client) -> None:
    client.insert("compat", [(0, 0), (1, 1), (2, 5), (21, 50), (22, 51)])
    frame = pd.DataFrame({"left": [21, 22], "right": [50, 51]})
    wrong: list[Any] = [
        frame.to_dict(),
        {"left": "21", "right": "50"},
        {"left": {21, 22}, "right": {50, 51}},
        [{21, 50}],
        pd.concat([frame, frame["right"] - 45], axis=1),
        pa.table([[2], [50], [5]], names=["left", "right", "right"]),
        np.array([(5, 2)], dtype=[("dst", int), ("src", int)]),
    ]
    for table in wrong:
        with pytest.raises((TypeError, ValueError)):
            client.claim_many(table, 7)
        with pytest.raises((TypeError, ValueError)):
            client.decline(table, 7, ttl_ms=600_000)
    assert client.next_seq == 2


def test_records_are_read_by_the_names_of_their_fields(client: Client) -> None:
    client.insert("compat", [(21, 50), (50, 21)])
    with closing(sqlite3.connect(":memory:")) as database:
        database.row_factory = sqlite3.Row
        rows = database.execute('select 50 as "right", 21 as "left"').fetchall()
    frame = pd.DataFrame({"right": [50], "left": [21], "group": [3]})
    for table in rows, frame.to_records(index=False), np.rec.fromrecords([(21, 50)]):
        assert list(client.claim_many(table, 7).granted) == [(21, 50, 7)]


def test_a_decline_lasts_as_long_as_it_says_and_not_as_long_as_its_offer(client: Client) -> None:
    client.matching(after=client.decline([{"left": 21, "right": 50, "ttl_ms": 1}], 7, ttl_ms=600_000))
    time.sleep(0.1)
    client.matching(after=client.insert("compat", [(1, 1)]))
    assert list(client.pairs(after=client.insert("compat", [(21, 50)]))) == [(1, 1)]


def test_the_command_reads_a_table_as_load_does(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.insert("compat", [(12, 4), (12, 40)])
    claim = "claim-many", "-", "--owner", 7
    assert b"newline" in cluster.run(*claim, stdin=b"left,right\n12,4", fails=True).stderr
    for table in b"left,right\n12,4,9\n", b"12,4\n", b"left,right,ttl\n12,4,9\n", b"left,right,left\n12,4,9\n":
        cluster.run(*claim, stdin=table, fails=True)
    assert not list(client.claims())
    pd.DataFrame({"right": [40], "left": [12], "renew": [True], "group": [5]}).to_parquet(path := tmp_path / "table")
    assert cluster.json(*claim, stdin=path.read_bytes())["outcomes"] == [{"granted": False, "reason": "not_held"}]
    for table in b"Left; Right\r\n12; 40\r\n", b"right\tleft\n40\t12\n", "left,right\n12.0,40\n".encode("utf-16"):
        assert cluster.run(*claim, stdin=table).stdout.splitlines()[1:] == [b"12,40,7,true,,false"]
    assert cluster.json(*claim, "--no-final-newline", stdin=b"left,right\n12,40")["outcomes"] == [{"granted": True}]


def test_the_command_takes_every_name_that_matching_prints_and_no_missing_one(cluster: Cluster, client: Client) -> None:
    names = ["#1", "NULL", "17.0", " a ", "Total", "left", 'é,"', "# b", "->", "12"]
    client.create_graph("g", ids="text")
    client.matching(graph="g", after=client.apply("g", [("insert", name, name) for name in names]))
    claim = "claim-many", "-", "--graph", "g", "--owner", 7
    cluster.run(*claim, stdin=b"left,right\nNULL,NULL\n", fails=True)
    cluster.run(*claim, stdin=cluster.run("matching", "--graph", "g", "--pairs", "--unclaimed").stdout)
    assert sorted(client.claims(graph="g")) == [(name, name, 7) for name in sorted(names)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_example_sends_no_truck_for_a_load_that_it_has_delivered(
    start: Start, monkeypatch: pytest.MonkeyPatch, is_restarted: bool
) -> None:
    class Stopped(Exception):
        pass

    # A result then comes long after the receipt of the write that it shows.
    cluster = start(1, "--round-delay", "200ms")
    client, example = cluster.client(), runpy.run_path(str(ROOT / "examples/dispatch/__main__.py"))
    client.create_graph("dispatch", weighted=True)
    client.insert("dispatch", [(1, 100, 9)])
    assert client.claim(1, 100, owner=1, graph="dispatch")
    if is_restarted:
        client.apply("dispatch", [("retire_left", 1, 600_000)])
    told, ticks = list[object](), iter(range(2))

    def pause(_: float) -> None:
        if next(ticks, None) is None:
            raise Stopped

    names = example["dispatch"].__globals__
    monkeypatch.setitem(names, "time", SimpleNamespace(time=time.time, sleep=pause))
    monkeypatch.setitem(names, "say", lambda event, *_: told.append(event))
    with pytest.raises(Stopped):
        example["dispatch"](cluster.client(), 1)
    assert told == ([] if is_restarted else ["booked", "delivered"])
