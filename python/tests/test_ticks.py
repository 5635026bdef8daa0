"""A dispatcher's tick on real nodes: lists of claims, groups, `decline`, and the reads that go with them."""

import json
import runpy
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pandas as pd
import polars as pl
import pytest
import urllib3
from conftest import ROOT, Cluster, Start, eventually
from proxy import proxied

from roundhouse import Client, Refused, Unavailable, Vertex

Name = Callable[[int], Vertex]


@pytest.fixture(params=["number", "text"])
def name(request: pytest.FixtureRequest) -> Name:
    """What the graph of `market` calls a vertex. Texts sort as their numbers do."""
    return (lambda number: number) if request.param == "number" else (lambda number: f'é,"{number:06}')


def market(cluster: Cluster, name: Name, **definition: Any) -> Client:
    client = cluster.client()
    client.create_graph("g", ids="number" if name(0) == 0 else "text", **definition)
    return client


def verdicts(client: Client, name: Name, *rows: tuple[int, int, int, int | None], **terms: Any) -> list[str]:
    claims = [
        {"left": name(left), "right": name(right), "owner": it, "group": group} for left, right, it, group in rows
    ]
    outcomes = list(client.claim_many(claims, graph="g", **terms))
    assert [row[:3] for row in outcomes] == [(name(left), name(right), owner) for left, right, owner, _ in rows]
    assert all(granted == (reason is None) for *_, granted, reason, _ in outcomes)
    return [(reason or "granted") + " held" * held for *_, reason, held in outcomes]


def post(cluster: Cluster, body: object, query: str = "", node: int = 0) -> tuple[int, Any]:
    url = f"http://{cluster.nodes[node]['http']}/v1/graphs/g/matching/claims{query}"
    answer = urllib3.request("POST", url, json=body, timeout=60)
    return answer.status, answer.json()


def test_a_list_is_judged_in_its_order_and_each_group_whole(start: Start, name: Name) -> None:
    client = market(start(3), name)
    client.insert("g", [(name(left), name(right)) for left in range(1, 10) for right in (40 + left, 40)])
    singles = (1, 41, 7, None), (1, 40, 8, None), (2, 40, 7, None), (3, 40, 7, None), (1, 41, 7, None), (4, 9, 7, None)
    assert verdicts(client, name, *singles) == ["granted", "left_taken", "granted", "right_full", "granted", "no_edge"]
    groups = (3, 43, 7, 0), (5, 45, 7, 2**64 - 1), (4, 44, 8, 0), (6, 40, 7, 2**64 - 1), (1, 41, 7, 2**64 - 1)
    assert verdicts(client, name, *groups) == ["granted", "group", "granted", "right_full", "group held"]
    # The second group and the single claim come after a member that gives its pair back.
    behind = (5, 45, 7, 1), (6, 9, 7, 1), (7, 47, 8, 2), (5, 45, 8, 2), (7, 47, 9, None)
    assert verdicts(client, name, *behind) == ["group", "no_edge", "group", "contended", "contended"]
    twice = (5, 45, 7, 1), (6, 9, 7, 1), (7, 47, 8, 2), (7, 47, 8, 2), (5, 45, 8, 2)
    assert verdicts(client, name, *twice) == ["group", "no_edge", "group", "contended", "contended"]
    held = [(1, 41, 7), (2, 40, 7), (3, 43, 7), (4, 44, 8)]
    assert sorted(client.claims(graph="g")) == [(name(left), name(right), owner) for left, right, owner in held]


def test_a_refused_group_confirms_no_offer_and_its_repeat_says_the_same(start: Start, name: Name) -> None:
    client = market(cluster := start(3), name)
    client.insert("g", [(name(1), name(41))])
    assert verdicts(client, name, (1, 41, 7, None), ttl_ms=8_000) == ["granted"]
    body = {"claims": [{"left": name(left), "right": name(40 + left), "owner": 7, "group": 5} for left in (1, 2)]}
    status, first = post(cluster, body, "?producer=p&seq=1")
    refused = [{"granted": False, "reason": "group", "held": True}, {"granted": False, "reason": "no_edge"}]
    assert (status, first["outcomes"]) == (200, refused)
    client.insert("g", [(name(2), name(42))])
    assert verdicts(client, name, (2, 42, 7, None)) == ["granted"]
    assert post(cluster, body, "?producer=p&seq=1", node=1) == (200, first)
    body["claims"][1]["group"] = 6
    assert post(cluster, body, "?producer=p&seq=1")[0] == 409
    eventually("the offer's end", lambda: list(client.claims(graph="g")) == [(name(2), name(42), 7)])


def test_a_wrong_list_is_refused_whole_and_uses_no_seq(cluster: Cluster) -> None:
    client, claim = market(cluster, int), {"left": 1, "right": 2, "owner": 7}
    client.insert("g", [(1, 2)])
    wrong: list[tuple[object, int, str]] = [
        ({"claims": []}, 400, "empty"),
        ({"claims": [claim, claim | {"ttl": 5}]}, 400, "claim 2"),
        ({"claims": [claim, [1, 2, 7]]}, 400, "claim 2"),
        ({"claims": [claim | {"group": 1}] * 9}, 400, "claim 9"),
        ({"claims": [claim], "dry_run": True}, 400, "dry_run"),
        (claim | {"group": 1}, 400, "list"),
        ({"claims": [claim] * 5_000}, 413, "claims"),
        ({"claims": [claim] * 20_000}, 413, "claims"),
    ]
    for body, status, word in wrong:
        answer = post(cluster, body, "?producer=p&seq=1")
        assert (answer[0], word in answer[1]["error"]["message"]) == (status, True), answer
    assert not list(client.claims(graph="g"))
    assert post(cluster, {"claims": [claim | {"group": 1}] * 8}, "?producer=p&seq=1")[1]["outcomes"][7]["granted"]


@pytest.mark.parametrize("flags", [(), ("--manual-batches",)])
def test_a_batch_takes_a_thousand_claims_with_the_longest_names(start: Start, flags: tuple[str, ...]) -> None:
    cluster, names = start(4, "--memory", "256MiB", *flags), [f"{number:0128}" for number in range(1000)]
    client = market(cluster, str)
    client.insert("g", [(each, each) for each in names[1:]])
    lines = "left,right,group\n" + "".join(f"{each},{each},{at // 8}\n" for at, each in enumerate(names))
    (table := cluster.folder / "tick.csv").write_text(lines)
    with subprocess.Popen(
        cluster.words("claim-many", table, "--graph", "g", "--owner", 7, "--json"), stdout=-1
    ) as tick:
        while flags and client._state("g")["saved_updates"] < 1999 and tick.poll() is None:
            time.sleep(0.05)
        if flags:
            client.close_batch()
        outcomes = json.loads(tick.communicate()[0])["outcomes"]
    assert [each.get("reason") for each in outcomes] == ["no_edge", *["group"] * 7, *[None] * 992]


def test_claims_come_from_any_table_and_their_outcomes_are_one(client: Client) -> None:
    pairs = client.pairs(after=client.insert("compat", [(left, left) for left in range(4)]), weights=True)
    offers = client.claim_many(pairs, 7, ttl_ms=60_000)
    assert sorted(offers.granted) == [(left, left, 7) for left in range(4)]
    gaps = pd.DataFrame({"left": [0, 1, 9], "right": [0, 1, 9], "group": [None, 3, 3]})
    assert list(client.claim_many(gaps, 7).to_pandas()["granted"]) == [True, False, False]
    assert len(client.claim_many(pl.DataFrame(offers.granted), renew=True).granted) == 4
    assert len(client.claim_many([], 7)) == 0
    for wrong in {"left": [1], "right": [1], "ttl": [5]}, [(1, 1, 950)], [{"left": 1}]:
        with pytest.raises(ValueError, match=r"ttl|owner|missing"):
            client.claim_many(wrong, 7)
    with pytest.raises(Refused, match="claim 1"):
        client.claim_many([("steel", 1)], 7)


def test_a_list_whose_answer_was_lost_is_judged_once_and_shows_what_has_ended(cluster: Cluster) -> None:
    other, is_losing = cluster.client(), True
    other.insert("compat", [(1, 1), (2, 2)])

    def lose(method: str, path: str, _: bytes, status: int | None) -> tuple[int, bytes] | None:
        return (503, b"{}") if is_losing and status == 200 and method == "POST" and "claims" in path else None

    with proxied(cluster.nodes[0]["http"], lose) as address:
        client = Client(address, patience_s=3)
        with pytest.raises(Unavailable):
            client.claim_many([(1, 1), (2, 2)], 7)
        eventually("the claims", lambda: len(other.claims()) == 2)
        other.matching(after=other.release(2, 2, 7))
        is_losing = False
        assert [row[3:5] for row in client.claim_many([(1, 1), (2, 2)], 7)] == [(True, None), (False, "not_held")]


def test_a_decline_ends_only_its_owners_claim_however_it_is_written(start: Start, name: Name) -> None:
    client = market(cluster := start(3), name)
    edges = [(name(left), name(left)) for left in range(6)]
    client.insert("g", edges)
    client.claim_many([(*edge, 8 if edge == edges[0] else 7) for edge in edges[:5]], graph="g")
    client.decline(edges[:2], 7, graph="g", ttl_ms=600_000)
    cluster.run("decline", *edges[2], "--graph", "g", "--owner", 7, "--ttl-ms", 600_000)
    quoted = '"' + str(name(3)).replace('"', '""') + '"'
    cluster.run("load", "-", "--graph", "g", stdin=f"decline,{quoted},{quoted},7,600000\n".encode())
    update = {"op": "decline", "src": name(5), "dst": name(5), "owner": 7, "ttl_ms": 600_000}
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs/g/updates"
    for field, status in ("owner", 400), ("ttl_ms", 400), (None, 200):
        body = {"updates": [{key: value for key, value in update.items() if key != field}]}
        assert urllib3.request("POST", url, json=body).status == status
    after = client.insert("g", edges)
    assert sorted(client.pairs(graph="g", after=after)) == [edges[0], edges[4]]
    assert len(client.claims(graph="g")) == 2


def test_pairs_have_their_costs_as_written_and_may_leave_out_the_claimed(start: Start, name: Name) -> None:
    client = market(cluster := start(3), name, objective="min_cost", decimals=2)
    edges = [(name(left), name(left), left / 4) for left in range(9_000)]
    client.insert("g", edges)
    for part in edges[:6_000:10], edges[6_000:7_000]:
        client.claim_many([edge[:2] for edge in part], 7, graph="g")
    eventually("all pairs", lambda: client.matching(graph="g").size == len(edges))
    unclaimed = sorted(set(edges) - {*edges[:6_000:10], *edges[6_000:7_000]})
    assert sorted(client.pairs(graph="g", weights=True)) == edges
    assert sorted(client.pairs(graph="g", weights=True, claimed=False)) == unclaimed
    assert sorted(client.pairs(graph="g", claimed=False)) == [edge[:2] for edge in unclaimed]
    lines = cluster.run("matching", "--graph", "g", "--pairs", "--unclaimed", "--weights").stdout.decode().splitlines()
    assert (len(lines), sum(line.endswith(",0.50") for line in lines)) == (len(unclaimed) + 1, 1)


def test_open_edges_are_those_that_a_claim_could_have_also_at_a_hub(start: Start, name: Name) -> None:
    client = market(cluster := start(3), name, weighted=True)
    hub = [(name(left), name(0), 1 + left % 3) for left in range(10_500)]
    client.insert("g", hub + [(name(left), name(left), 9) for left in range(1, 600)])
    client.insert("g", [(name(700), name(right), 5) for right in range(1, 6)] + [(name(701), name(5), 5)])
    client.set_capacities("g", {name(2): 2, name(5): 2, name(0): 0})
    client.claim_many([(name(left), name(left)) for left in range(2, 600)] + [(name(701), name(5))], 7, graph="g")

    def open_edges(side: Any, vertex: int, limit: int = 100) -> tuple[int, list[tuple[Vertex, Vertex, float]]]:
        found = client.edges(side, name(vertex), limit, open=True, graph="g")
        return found.degree, list(found)

    assert open_edges("left", 700) == (2, [(name(700), name(1), 5), (name(700), name(2), 5)])
    assert (
        open_edges("left", 2)
        == open_edges("right", 3)
        == open_edges("right", 0)
        == open_edges("left", 10**5)
        == (0, [])
    )
    client.matching(graph="g", after=client.set_capacities("g", {name(0): 300}))
    free = sorted(hub[:2] + hub[600:701] + hub[702:], key=lambda edge: (-edge[2], edge[0]))
    for limit in 0, 5, 10_000:
        assert open_edges("right", 0, limit) == (len(free), free[:limit])
    assert cluster.json("edges", "--graph", "g", "--left", name(700), "--open")["degree"] == 3


def test_a_load_without_a_pair_says_why_as_of_the_batch_that_is_read(start: Start, name: Name) -> None:
    client = market(cluster := start(4, "--manual-batches"), name, weighted=True)

    def reasons(**at: Any) -> list[str | None]:
        return [client.explain("left", name(left), graph="g", **at).reason for left in range(1, 8)]

    def apply(*updates: tuple[Any, ...]) -> None:
        ends = {"insert": 2, "block": 2}
        client.apply("g", [(op, *map(name, it[: ends.get(op, 1)]), *it[ends.get(op, 1) :]) for op, *it in updates])

    assert reasons() == ["no_edges"] * 7
    apply(("retire_left", 1, 600_000), ("block", 1, 40, 600_000), ("block", 2, 40, 600_000), ("capacity", 41, 0))
    apply(("block", 3, 40, 600_000), ("block", 3, 40, 1), ("insert", 4, 41, 5))
    apply(("insert", 5, 42, 1), ("insert", 5, 41, 1), ("insert", 6, 42, 9), ("insert", 7, 42, 2))
    client.close_batch()
    time.sleep(0.1)
    first = ["retired", "blocked", "no_edges", "all_claimed", "outbid", None, "outbid"]
    assert reasons(min_batch=client.close_batch()) == first
    apply(("capacity", 41, 5), ("retire_left", 3, 600_000), ("retire_left", 1, 1))
    assert reasons() == first
    assert client.edges("left", name(4), open=True, graph="g").degree == 0
    assert reasons(min_batch=client.close_batch())[2:5] == ["retired", None, None]
    assert b"because it is retired" in cluster.run("matching", "--graph", "g", "--left", name(3), "--explain").stdout


def test_a_capacity_of_the_open_batch_opens_no_edge_although_the_cells_have_it(start: Start, name: Name) -> None:
    client = market(start(4, "--manual-batches"), name)
    client.apply("g", [("insert", name(4), name(41)), ("capacity", name(41), 0)])
    client.matching(graph="g", min_batch=client.close_batch())
    client.set_capacities("g", {name(41): 5})
    # A cell is sent a page once that is full, whether or not its batch is closed.
    client.insert("g", [(name(left), name(left)) for left in range(100, 160_000)])
    eventually("the cells", lambda: client.explain("right", name(41), graph="g").capacity == 5)
    assert client.explain("left", name(4), graph="g").reason == "all_claimed"
    assert client.edges("left", name(4), open=True, graph="g").degree == 0
    assert client.edges("right", name(41), open=True, graph="g").degree == 0
    assert client.edges("right", name(41), open=True, graph="g", min_batch=client.close_batch()).degree == 1


@pytest.mark.parametrize("command", ["backup", "salvage"])
def test_groups_and_declines_that_only_the_log_has_come_back(
    start: Start, name: Name, command: str, tmp_path: Path
) -> None:
    client = market(cluster := start(3), name)
    edges = [(name(left), name(left)) for left in range(8)]
    client.insert("g", edges)
    asked = (0, 0, 7, 1), (1, 1, 7, 1), (2, 2, 7, 2), (9, 9, 7, 2), (3, 3, 8, None), (4, 4, 7, None)
    assert verdicts(client, name, *asked).count("granted") == 4
    assert verdicts(client, name, (0, 0, 7, 1), (9, 9, 7, 1), ttl_ms=1) == ["group held", "no_edge"]
    after = client.decline(edges[3:6], 7, graph="g", ttl_ms=600_000)
    summary, claims = client.matching(graph="g", after=after), sorted(client.claims(graph="g"))
    assert (summary.edges, len(claims)) == (6, 3)
    if command == "backup":
        cluster.run("backup", tmp_path / "copy")
    else:
        cluster.signal(signal.SIGKILL, 0, 1, 2)
        cluster.run("salvage", tmp_path / "copy")
    second = Cluster(tmp_path / "second")
    try:
        second.run("up", "--nodes", 1)
        second.run("restore", tmp_path / "copy")
        restored = second.client()
        assert restored.matching(graph="g", after=restored.insert("g", edges)).graph_digest == summary.graph_digest
        assert sorted(restored.claims(graph="g")) == claims
    finally:
        second.run("down")


def test_a_tick_leaves_a_booking_that_was_made_since_its_read_and_reads_tell_the_two_apart(start: Start) -> None:
    client = start(1).client()
    moved = client.insert("compat", [(21, 50), (22, 51)])
    proposals = client.pairs(claimed=False, weights=True, after=moved)
    assert client.claim(21, 50, owner=7)
    offers = client.claim_many(proposals, owner=7, ttl_ms=600_000)
    assert sorted(offers) == [(21, 50, 7, False, "left_taken", True), (22, 51, 7, True, None, False)]
    assert [list(client.claims(owner=7, timed=timed)) for timed in (False, True)] == [[(21, 50, 7)], [(22, 51, 7)]]
    assert [client.partner("left", left).until_ms is None for left in (21, 22)] == [True, False]
    assert client.claim(21, 50, owner=7, ttl_ms=1, if_unclaimed=True).reason == "left_taken"


def test_the_example_sends_no_second_truck_when_a_paused_run_hears_a_no_after_its_successor_has_booked(
    start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Stopped(Exception):
        pass

    cluster = start(1)
    client, example = cluster.client(), runpy.run_path(str(ROOT / "examples/dispatch/__main__.py"))
    client.create_graph("dispatch", weighted=True)
    # The example's drivers refuse the first pair, and accept the second.
    client.matching(graph="dispatch", after=client.insert("dispatch", [(0, 100, 9), (0, 101, 1)]))
    told: list[tuple[object, ...]] = []

    def pause(_: float) -> None:
        if told:
            raise Stopped
        # Meanwhile the offer runs out, and a later run of the same dispatcher books that very pair.
        eventually("the offer's end", lambda: len(client.claims(graph="dispatch")) == 0)
        assert client.claim(0, 100, owner=1, graph="dispatch")

    names = example["dispatch"].__globals__
    monkeypatch.setitem(names, "time", SimpleNamespace(time=time.time, sleep=pause))
    monkeypatch.setitem(names, "ring", lambda pairs: {(load, truck): 0.0 for load, truck, _ in pairs})
    monkeypatch.setitem(names, "say", lambda *words: told.append(words))
    monkeypatch.setitem(names, "DECLINED_MS", 600_000)
    with pytest.raises(Stopped):
        example["dispatch"](cluster.client(), 1)
    assert told == [("booked", 0, 100, 1)]
    assert list(client.claims(graph="dispatch")) == [(0, 100, 1)]
