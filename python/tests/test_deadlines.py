"""Offers that run out, trucks that move and loads that are gone, against real clusters."""

import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import networkx as nx
import pandas as pd
import pytest
import urllib3
from conftest import ROOT, Cluster, Start, eventually

from roundhouse import Client, Refused

HOUR_MS = 3_600_000


def lefts(client: Client, right: object) -> set[str]:
    return {str(edge[0]) for edge in client.edges("right", right, graph="g")}


@pytest.fixture
def target(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path / "target")
    cluster.run("up", "--nodes", 1)
    yield cluster
    cluster.run("down")


def test_an_offer_runs_out_by_itself_unless_it_is_confirmed(cluster: Cluster, client: Client) -> None:
    client.insert("compat", [(12, 40), (13, 41)])
    cluster.run("claim", 13, 41, "--owner", 7, "--ttl-ms", HOUR_MS)
    offer = client.claim(12, 40, 7, ttl_ms=300)
    cluster.run("claim", 13, 41, "--owner", 7, "--renew")
    ended = eventually("the offer's end", lambda: (now := client.matching()).claimed == 1 and now.batch)
    assert offer.granted and client.batch_time_ms(int(ended)) >= client.batch_time_ms(offer.batch) + 300
    assert client.claim(12, 40, 7, renew=True).reason == "not_held"
    assert b"does not hold" in cluster.run("claim", 13, 41, "--owner", 8, "--renew", fails=True).stderr
    assert list(client.claims(owner=7)) == [(13, 41, 7)]


def test_every_labelled_answer_has_its_batchs_time(cluster: Cluster, client: Client) -> None:
    before_ms, receipt = time.time() * 1000, client.insert("compat", [(12, 40)])
    assert before_ms - 1000 <= client.batch_time_ms(receipt.batch) <= time.time() * 1000 + 1000
    base = f"http://{cluster.nodes[0]['http']}/v1"
    claim = urllib3.request("POST", f"{base}/graphs/compat/matching/claims", json={"left": 12, "right": 40, "owner": 7})
    routes = [
        "matching",
        "matching/pairs",
        "matching/claims",
        "matching/right/40",
        "edges?left=12",
        "matching/subscribe",
    ]
    routes = [f"compat/{route}" for route in routes] + ["routes/betweenness"]
    for answer in [claim, *(urllib3.request("GET", f"{base}/graphs/{it}", preload_content=False) for it in routes)]:
        assert int(answer.headers["Roundhouse-Time"]) == client.batch_time_ms(int(answer.headers["Roundhouse-Batch"]))
        answer.close()
    assert [urllib3.request("GET", f"{base}/batches/{it}").status for it in (10**9, "x")] == [404, 400]


def test_apply_takes_every_operation_with_names(client: Client) -> None:
    client.create_graph("g", ids="text")
    client.insert("g", nx.DiGraph([(load, truck) for load in ("ash", "elm", "oak") for truck in ("van", "cab")]))
    assert client.claim("ash", "van", 7, graph="g")
    client.apply("g", [("capacity", "cab", 2), ("clear_right", "van"), ("insert", "elm", "van")])
    columns = {"op": ["retire_left", "block"], "src": ["oak", "elm"], "dst": [None, "cab"], "ttl_ms": [HOUR_MS] * 2}
    client.apply("g", pd.DataFrame(columns))
    client.matching(graph="g", after=client.apply("g", [("insert", "oak", "van"), ("insert", "elm", "cab")]))
    assert (lefts(client, "van"), lefts(client, "cab")) == ({"ash", "elm"}, {"ash"})
    client.apply("g", [("expire_right", "van", 1)])
    eventually("the expiry", lambda: lefts(client, "van") == {"ash"})
    client.matching(graph="g", after=client.apply("g", [("release", "ash", "van", 7)]))
    assert not lefts(client, "van")


def test_a_bad_duration_is_refused(client: Client) -> None:
    for graph, update in [("compat", ("block", 1, 2, 0)), ("routes", ("clear_left", 1))]:
        with pytest.raises(Refused, match=r"duration|only a matching"):
            client.apply(graph, [update])
    with pytest.raises(Refused, match="604800000"):
        client.claim(1, 2, 7, ttl_ms=604_800_001)
    with pytest.raises(ValueError, match="ttl_ms"):
        client.apply("compat", [("expire_left", 1)])


@pytest.mark.parametrize("node_count", [1, 3])
def test_a_full_cluster_takes_offers_clears_and_retirements(node_count: int, start: Start) -> None:
    client, count = start(node_count, "--memory", "64MiB").client(), 0
    for step in (16_000, 1_000, 50, 1):
        with pytest.raises(Refused) as refusal:
            while True:
                client.insert("compat", [(load, load) for load in range(count, count + step)])
                count += step
        assert refusal.value.status == 507
    assert all(client.claim(load, load, 7, ttl_ms=HOUR_MS) for load in range(50))
    client.apply("compat", [("clear_right", truck) for truck in range(100)])
    receipt = client.apply("compat", [("retire_left", load, HOUR_MS) for load in range(100, 600)])
    result = client.matching(after=receipt)
    assert (result.claimed, result.edges) == (50, count - 550)


@pytest.mark.parametrize("ids", ["number", "text"])
@pytest.mark.parametrize("way", ["backup", "salvage"])
def test_a_backup_keeps_the_deadlines(
    way: str, ids: Literal["number", "text"], start: Start, target: Cluster, tmp_path: Path
) -> None:
    cluster = start(3)
    client = cluster.client()
    client.create_graph("g", ids=ids)
    client.insert("g", [(load, truck) for load in range(6) for truck in range(40, 46)])
    assert client.claim(0, 40, 7, graph="g") and client.claim(1, 41, 7, graph="g", ttl_ms=HOUR_MS)
    client.apply("g", [("expire_right", 40, 1), ("clear_right", 41), ("retire_left", 2, HOUR_MS)])
    eventually("the expiry", lambda: lefts(client, 40) == {"0"})
    assert client.claim(3, 43, 7, graph="g", ttl_ms=4_000)
    client.apply("g", [("block", 4, 44, HOUR_MS), ("expire_right", 45, 4_000), ("insert", 2, 44)])
    if way == "backup":
        cluster.run("backup", tmp_path / "backup")
    else:
        cluster.run("down")
        cluster.run("salvage", tmp_path / "backup")
    target.run("restore", tmp_path / "backup")

    restored = target.client()
    eventually("the expiries", lambda: not lefts(restored, 45) and restored.matching(graph="g").claimed == 2)
    assert sorted(tuple(map(int, claim)) for claim in restored.claims(graph="g")) == [(0, 40, 7), (1, 41, 7)]
    restored.matching(
        graph="g", after=restored.apply("g", [("insert", 2, 44), ("insert", 4, 44), ("release", 0, 40, 7)])
    )
    assert [lefts(restored, truck) for truck in (40, 41, 44)] == [set(), {"1"}, set("0135")]


def test_the_dispatch_service_books_no_load_or_truck_twice_though_dispatchers_and_a_node_die(
    start: Start, tmp_path: Path
) -> None:
    cluster, story = start(3), tmp_path / "story"
    assert len((ROOT / "examples/dispatch/__main__.py").read_text().splitlines()) < 80

    def lines(event: str | None = None) -> list[list[str]]:
        return [words for words in map(str.split, story.read_text().splitlines()) if event in (None, words[0])]

    def await_deliveries(count: int) -> None:
        eventually(f"{count} deliveries", lambda: len({load for _, load, *_ in lines("delivered")}) >= count)

    with story.open("a") as out:

        def run(role: str) -> subprocess.Popen[bytes]:
            return subprocess.Popen([sys.executable, ROOT / "examples/dispatch", cluster.folder, role], stdout=out)

        running = {role: run(role) for role in ["fleet", *"123456"]}
        try:
            for count in range(4, 40, 4):
                await_deliveries(count)
                running[victim := random.choice("123456")].kill()
                running[victim].wait()
                running[victim] = run(victim)
                if count == 12:
                    cluster.signal(signal.SIGKILL, cluster.status()["leader"])
            await_deliveries(40)
            eventually("an empty graph", lambda: cluster.client().matching(graph="dispatch").edges == 0)
        finally:
            for process in running.values():
                process.kill()
                process.wait()

    # A dispatcher that starts again may repeat its own booking.
    bookings: dict[str, tuple[str, str]] = {}
    on_truck: dict[str, str] = {}
    for event, load, truck, owner in lines():
        if event == "booked":
            assert bookings.setdefault(load, (truck, owner)) == (truck, owner)
            assert on_truck.setdefault(truck, load) == load
        elif event == "delivered":
            del on_truck[truck]
