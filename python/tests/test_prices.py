"""Exact results, and the prices that prove their bounds, through HTTP, the commands and Python."""

import json
import math
import random
import threading
import time
from collections import Counter
from collections.abc import Mapping
from fractions import Fraction
from typing import Any

import pytest
import urllib3
from conftest import Cluster, Start, eventually
from test_decimals import call

from roundhouse import Client, Vertex

Weights = Mapping[tuple[Vertex, Vertex], int]
K = 2**32 - 1


def city(loads: int, options: int, has_text_ids: bool = False) -> dict[tuple[Vertex, Vertex], int]:
    """Each load has a few trucks near it, and the trucks are a tenth too few."""
    luck, trucks = random.Random(loads), loads * 9 // 10
    ends = ((load, (load + luck.randrange(40)) % trucks) for load in range(loads) for _ in range(options))
    return {(f"l{a}", f'r,"{b}') if has_text_ids else (a, b): luck.randrange(1, 900) for a, b in ends}


def check_proof(client: Client, weights: Weights, capacities: Mapping[Any, int], **at: Any) -> int:
    """Adds up the contract's sum in the graph `g`, and gives the batch."""
    found = client.prices(graph="g", **at)
    prices = {right: Fraction(price) for right, price in found}
    assert len(prices) == len(found) and all(price > 0 for price in prices.values())
    claims = {left: right for left, right, _ in client.claims(graph="g", batch=found.batch)}
    taken, profits = Counter(claims.values()), dict[Vertex, Fraction]()
    for (left, right), weight in weights.items():
        if left not in claims and capacities.get(right, 1) > taken[right]:
            profits[left] = max(profits.get(left, Fraction(0)), weight - prices.get(right, Fraction(0)))
    rents = sum(price * max(capacities.get(right, 1) - taken[right], 0) for right, price in prices.items())
    total = sum(weights[pair] for pair in claims.items()) + rents + sum(profits.values())
    summary = client.matching(graph="g", batch=found.batch)
    assert summary.weight <= math.floor(total) <= summary.upper_bound
    return found.batch


def count_cells(cluster: Cluster) -> int:
    return sum(map(len, urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/v1/nodes").json()["grids"]["g"]))


def load(client: Client, edges: Weights, **definition: Any) -> None:
    client.create_graph("g", **definition)
    client.insert("g", [(*ends, weight) for ends, weight in edges.items()])


@pytest.mark.parametrize(("loads", "ids"), [(300, "number"), (300, "text"), (60_000, "number"), (40_000, "text")])
def test_prices_prove_the_bound_of_a_manual_batch_even_after_a_restart(start: Start, loads: int, ids: str) -> None:
    cluster = start(3, "--memory", "64MiB", "--manual-batches")
    client, costs = cluster.client(), city(loads, 8, ids == "text")
    load(client, costs, objective="min_cost", ids=ids)
    capacities = {right: 3 for _, right in list(costs)[::50]}
    client.set_capacities("g", capacities)
    batch, weights = client.close_batch(), {ends: K - cost for ends, cost in costs.items()}
    assert check_proof(client, weights, capacities, min_batch=batch) == batch
    # The cells apply the open batch at once, and must still have the prices of the last.
    client.delete_vertices("right", [right for _, right in list(costs)[::7]], graph="g")
    assert check_proof(client, weights, capacities) == batch
    cluster.run("down")
    cluster.run("up")
    assert check_proof(cluster.client(), weights, capacities, min_batch=batch) == batch


@pytest.mark.parametrize(("nodes", "loads"), [(3, 2_000), (5, 60_000)])
def test_prices_prove_the_bound_in_a_stream_and_at_rest(start: Start, nodes: int, loads: int) -> None:
    cluster = start(nodes, "--memory", "64MiB", "--checkpoint-every", "256KiB")
    client, weights, is_over = cluster.client(), city(loads, 8), threading.Event()
    load(client, weights, weighted=True)
    assert client.claim(*next(iter(weights)), 7, graph="g")

    def churn() -> None:
        """Each request breaks pairs, and leaves the graph as it was."""
        writer, edges = cluster.client(), [it for it in weights.items() if it[0][0] != 0]
        while not is_over.is_set():
            lines = (f"delete,{a},{b}\ninsert,{a},{b},{weight}\n" for (a, b), weight in random.sample(edges, 200))
            assert call(cluster, "POST", "/g/updates", "".join(lines)).status in (200, 429, 503)
        writer.close()

    (thread := threading.Thread(target=churn)).start()
    try:
        batches = [check_proof(client, weights, {}) for _ in range(3)]
    finally:
        is_over.set()
        thread.join()
    assert batches == sorted(set(batches))
    assert (count_cells(cluster) > 1) == (loads > 10_000), "the lists of several cells must have been merged"
    eventually("a rest", lambda: check_proof(client, weights, {}) == client.matching(graph="g").batch)
    cluster.run("down")
    cluster.run("up")
    check_proof(cluster.client(), weights, {})


def test_prices_are_in_the_units_of_the_weights_and_of_the_newest_batch(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", weighted=True, decimals=2, switch_cost=0)
    assert len(client.prices(graph="g")) == 0
    receipt = client.insert("g", [(1, 40, 9.5), (2, 40, 7.25)])
    summary = client.exact_matching(graph="g", after=receipt)
    assert (summary.weight, summary.upper_bound, summary.switch_cost, summary.cost_bound) == (9.5, 9.5, 0, None)
    [(right, price)] = client.prices(graph="g", after=receipt)
    assert right == 40 and 7.25 <= price <= 9.5
    assert cluster.run("matching", "--graph", "g", "--prices").stdout.decode().startswith("right,price\n40,")
    assert json.loads(cluster.run("matching", "--graph", "g", "--prices", "--json").stdout)["price"] == float(price)
    assert b"That is the optimum." in cluster.run("matching", "--graph", "g").stdout
    assert call(cluster, "GET", f"/g/matching/prices?batch={summary.batch}").status == 400
    assert call(cluster, "GET", "/routes/matching/prices").status == 404


def test_a_scarce_truck_is_worth_a_pair_and_a_spare_one_only_a_cost(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", objective="min_cost", switch_cost=0)
    receipt = client.insert("g", [(1, 40, 10), (2, 40, 30), (3, 41, 5), (3, 42, 20)])
    summary = client.exact_matching(graph="g", after=receipt)
    assert (summary.cost, summary.cost_bound) == (15, 15)
    scarce, spare = (client.explain("right", truck, graph="g").worth for truck in (40, 41))
    assert scarce and (scarce.pairs, scarce.cost) == (1, -10)
    assert spare and (spare.pairs, spare.cost) == (0, 15)
    assert b"a pair - " in cluster.run("matching", "--graph", "g", "--left", 2, "--explain").stdout
    assert b"No 2 pairs cost less than 15." in cluster.run("matching", "--graph", "g").stdout


def test_a_switch_cost_may_hold_an_exact_result_back_from_the_optimum(cluster: Cluster) -> None:
    client = cluster.client()
    client.create_graph("g", weighted=True, switch_cost=5)
    client.matching(graph="g", after=client.insert("g", [(1, 40, 100)]))
    summary = client.exact_matching(graph="g", after=client.insert("g", [(1, 41, 103)]))
    assert (summary.weight, summary.switch_cost) == (100, 5) and 103 <= summary.upper_bound <= 105
    with pytest.raises(TimeoutError, match="optimal"):
        client.exact_matching(graph="g", optimal=True, timeout_s=0.5)


def test_a_resting_graph_keeps_its_prices_when_it_moves(start: Start) -> None:
    """The graph is large on any grid of three nodes, so further nodes make it move."""
    cluster = start(3, "--memory", "64MiB", "--spare-room", "off")
    client, weights = cluster.client(), city(150_000, 5)
    load(client, weights, weighted=True)

    def is_resting() -> bool:
        batch = client.matching(graph="g").batch
        time.sleep(2)
        return client.matching(graph="g").batch == batch

    eventually("a rest", is_resting)
    before, cell_count = client.prices(graph="g"), count_cells(cluster)
    cluster.run("add", "--count", 6)
    eventually("a move", lambda: count_cells(cluster) > cell_count and cluster.status()["healthy"])
    for _ in range(2):
        after = cluster.client().prices(graph="g", min_batch=before.batch)
        assert after.batch > before.batch or dict(iter(after)) == dict(iter(before))
        check_proof(cluster.client(), weights, {})
        cluster.run("down")
        cluster.run("up")


@pytest.mark.xfail(strict=False, raises=LookupError, reason="journal/bugs/small-graph-rests-inexact.md")
def test_a_small_graph_with_capacities_stays_exact_after_a_move(start: Start) -> None:
    cluster, dice = start(3, "--memory", "64MiB"), random.Random(1)
    client = cluster.client()
    client.create_graph("small", weighted=True)
    edges = [("insert", dice.randrange(2000), dice.randrange(2000), dice.randint(1, 1000)) for _ in range(7000)]
    receipt = client.apply("small", [*edges, *(("capacity", it, dice.choice([0, 2, 3])) for it in range(100))])
    assert client.matching(graph="small", after=receipt).exact
    time.sleep(4)
    # An insert that its quota keeps out makes it leave the exact method.
    client.set_quota("small", cluster.status()["memory_bytes"]["small"] * 9 // 10)
    call(cluster, "POST", "/small/updates", "".join(f"insert,{it},{it},5\n" for it in range(10**6, 10**6 + 30_000)))
    output = cluster.folder / "output"
    eventually("the move", lambda: any("imported" in it.read_text() for it in output.iterdir()))
    moved = call(cluster, "POST", "/small/updates?source=s&source_version=0&source_position=1")
    eventually("its result", lambda: client.matching(graph="small").batch >= moved.json()["batch"])
    if not client.matching(graph="small").exact:
        raise LookupError("it rests without the proof")
