"""Weights, capacities and claims against a real cluster, from Python and from the commands."""

import multiprocessing
import socket
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import networkx as nx
import pandas as pd
import polars as pl
import pytest
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually

from roundhouse import Client, Refused, RoundhouseError

TOP = 2**64 - 1


def test_of_many_who_want_two_trucks_exactly_two_get_them(cluster: Cluster, client: Client) -> None:
    client.set_capacities("compat", {40: 2})
    client.insert("compat", [(load, 40) for load in range(12)])

    def book(load: int) -> str | None:
        with cluster.client() as own:
            return own.claim(load, 40, TOP - load).reason

    with ThreadPoolExecutor(12) as pool:
        reasons = list(pool.map(book, range(12)))
    winners = [load for load, reason in enumerate(reasons) if reason is None]
    assert len(winners) == 2 and reasons.count("right_full") == 10
    assert sorted(client.claims()) == [(load, 40, TOP - load) for load in winners]
    assert list(client.claims(owner=TOP - winners[0])) == [(winners[0], 40, TOP - winners[0])]
    assert list(client.claims(owner=0)) == []
    assert client.partner("right", 40).lefts == winners
    assert client.partner("left", winners[0]).owner == TOP - winners[0]


def test_a_subscriber_hears_of_a_claim_that_begins_and_ends(client: Client) -> None:
    client.insert("compat", [(12, 40), (13, 41)])
    assert client.claim(13, 41, 8)
    feed = client.subscribe(claims=True)
    assert list(next(feed).claims_begun) == [(13, 41, 8)]
    with pytest.raises(KeyError), client.booking(12, 40, 7):
        assert any(list(changes.claims_begun) == [(12, 40, 7)] for changes in feed)
        raise KeyError
    assert any(list(changes.claims_ended) == [(12, 40, 7)] for changes in feed)


def test_weights_and_capacities_come_from_networkx_and_from_tables(client: Client) -> None:
    client.create_graph("bids", weighted=True)
    bids: nx.Graph[int] = nx.Graph()
    bids.add_nodes_from([1, 2, 3], bipartite=0)
    bids.add_node(40, bipartite=1, capacity=2)
    bids.add_weighted_edges_from([(1, 40, 10), (40, 2, 300), (3, 40, 200)])
    client.insert("bids", bids)
    receipt = client.set_capacities("bids", bids)
    assert client.matching(graph="bids", after=receipt).weight == 500
    assert client.partner("left", 2, graph="bids").weight == 300

    for capacities, size in [
        (pd.Series({40: 3}), 3),
        (pl.DataFrame({"capacity": [0], "carrier": [40]}), 0),
        ([(40, 1)], 1),
    ]:
        receipt = client.set_capacities("bids", capacities)  # type: ignore[arg-type]
        assert client.matching(graph="bids", after=receipt).size == size


def test_a_request_of_the_most_rows_and_columns_fits(client: Client) -> None:
    count = 20_000
    absent = pl.Series([None] * count, dtype=pl.UInt64)
    columns = dict.fromkeys(["dst", "weight", "capacity", "owner"], absent)
    client.apply("compat", pl.DataFrame({"op": ["delete_right"] * count, "src": range(count), **columns}))
    assert client.next_seq == 2


def test_the_commands_load_prices_and_fleets_and_book_a_pair(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.create_graph("bids", weighted=True)
    graph = ["--graph", "bids"]
    pl.DataFrame({"src": [1, 2, 3], "dst": [40] * 3, "weight": [10, 300, 200]}).write_parquet(tmp_path / "bids")
    pl.DataFrame({"carrier": [40], "name": ["Acme"], "trucks": [2]}).write_parquet(tmp_path / "fleets")
    cluster.run("load", tmp_path / "bids", *graph)
    cluster.run("load", tmp_path / "fleets", *graph, "--src", "carrier", "--capacity", "trucks", "--wait")
    assert b"They weigh 500" in cluster.run("matching", *graph).stdout

    assert cluster.json("claim", 1, 40, "--owner", 7, *graph)["granted"]
    assert b"another claim" in cluster.run("claim", 1, 40, "--owner", 8, *graph, fails=True).stderr
    assert cluster.run("matching", "--claims", *graph).stdout == b"left,right,owner\n1,40,7\n"
    assert cluster.run("matching", "--claims", "--owner", 7, *graph).stdout == b"left,right,owner\n1,40,7\n"
    assert cluster.run("matching", "--claims", "--owner", 8, *graph).stdout == b"left,right,owner\n"
    assert b"--owner" in cluster.attempt("matching", "--pairs", "--owner", 8, *graph).stderr
    assert b"at weight 10. Owner 7" in cluster.run("matching", "--left", 1, *graph).stdout
    assert b"lefts 1, 2" in cluster.run("matching", "--right", 40, *graph).stdout
    cluster.run("release", 1, 40, "--owner", 7, *graph)
    assert cluster.json("matching", *graph)["claimed"] == 0

    rows = b"".join(b"%d,40,9\n" % load for load in range(600))
    cluster.run("load", "-", "--src", 1, "--dst", 2, "--owner", 3, "--wait", *graph, stdin=rows)
    assert sorted(client.claims(graph="bids")) == [(1, 40, 9), (2, 40, 9)]


def test_small_nodes_take_a_file_of_claims_with_text_ids(start: Start) -> None:
    cluster = start(4, "--memory", "24MiB", "--manual-batches")  # Its first graphs start on all four nodes.
    claims = [(f"load{index}", f"truck{index}", 9) for index in range(256)]
    rows = "".join(f"{load},{truck},{owner}\n" for load, truck, owner in claims).encode()
    flags = ["--graph", "named", "--header", "false", "--src", 1, "--dst", 2, "--owner", 3]
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        client.create_graph("named", ids="text")
        client.insert("named", [claim[:2] for claim in claims])
        loading = pool.submit(cluster.run, "load", "-", *flags, stdin=rows)
        eventually("the load's end", lambda: client.close_batch() and loading.done())
        loading.result()
        assert sorted(client.claims(graph="named", min_batch=client.close_batch())) == sorted(claims)


def test_a_booking_is_released_though_the_write_that_broke_it_off_is_refused(client: Client) -> None:
    client.insert("compat", [(12, 40)])
    with pytest.raises(Refused, match="there is no graph"), client.booking(12, 40, 7) as outcome:
        assert outcome
        client._gateways.patience_s = 0
        try:
            client.insert("nowhere", [(5, 6)])
        finally:
            client._gateways.patience_s = 60
    assert client.claim(12, 40, 8)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_worker_releases_what_its_killed_forerunner_has_claimed(start: Start) -> None:
    """Its parent's first write is no bound on the batch of that claim."""
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(12, 40)])
    client.close_batch()
    cluster.run("load", "-", "--src", 1, "--dst", 2, "--owner", 3, stdin=b"12,40,7\n")
    worker = multiprocessing.get_context("fork").Process(target=client.release, args=(12, 40, 7))
    worker.start()
    eventually("the release to be saved", lambda: cluster.saved_updates() > 2)
    eventually("the release to end", lambda: client.close_batch() and not worker.is_alive())
    assert worker.exitcode == 0
    assert client.partner("left", 12, min_batch=client.close_batch()).owner is None


@pytest.mark.parametrize("by_command", [False, True])
def test_a_release_ends_a_killed_programs_claim_that_is_in_its_own_batch(start: Start, by_command: bool) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(12, 40)])
    # This leaves the claim saved and not judged, as a kill would.
    cluster.run("load", "-", "--src", 1, "--dst", 2, "--owner", 3, stdin=b"12,40,7\n")
    with ThreadPoolExecutor() as pool:
        release = pool.submit(
            lambda: cluster.run("release", 12, 40, "--owner", 7) if by_command else cluster.client().release(12, 40, 7)
        )
        eventually("the release to be saved", lambda: cluster.saved_updates() > 2)
        eventually("the release to end", lambda: client.close_batch() and release.done())
        release.result()
    assert client.partner("left", 12, min_batch=client.close_batch()).owner is None


def test_the_release_of_a_client_that_was_writing_long_before_ends_a_killed_programs_claim(start: Start) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(12, 40)])
    client.close_batch()
    # A batch without claims is not waited for. Nobody would close it.
    client.release(12, 40, 7)
    cluster.run("load", "-", "--src", 1, "--dst", 2, "--owner", 3, stdin=b"12,40,7\n")
    with ThreadPoolExecutor() as pool:
        release = pool.submit(client.release, 12, 40, 7)
        eventually("the release to be saved", lambda: cluster.saved_updates() > 3)
        eventually("the release to end", lambda: client.close_batch() and release.done())
        release.result()
    assert client.partner("left", 12, min_batch=client.close_batch()).owner is None


@contextmanager
def holding_reads(cluster: Cluster, may_read: threading.Event, has_expired: bool) -> Iterator[str]:
    """The address of a way to the first gateway, on which a GET waits for `may_read`. Old results may be gone."""
    host, port = cluster.nodes[0]["http"].split(":")
    expired = b'{"error": "expired", "message": "that result has expired"}'

    def pass_on(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                may_read.wait(PATIENCE_S if data.startswith(b"GET ") else 0)
                if has_expired and b"?batch=" in data:
                    source.sendall(b"HTTP/1.1 410 Gone\r\nContent-Length: %d\r\n\r\n%s" % (len(expired), expired))
                else:
                    sink.sendall(data)

    def accept() -> None:
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection((host, int(port)))
                for way in ends, ends[::-1]:
                    threading.Thread(target=pass_on, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("has_expired", [False, True])
@pytest.mark.parametrize("by_command", [False, True])
def test_a_slow_release_spares_a_claim_that_was_made_after_it_showed(
    cluster: Cluster, by_command: bool, has_expired: bool
) -> None:
    client, may_read = cluster.client(), threading.Event()
    client.insert("compat", [(12, 40)])
    assert client.claim(12, 40, 7)
    with holding_reads(cluster, may_read, has_expired) as address, ThreadPoolExecutor() as pool:
        words = [str(PROGRAM), "release", "12", "40", "--owner=7", f"--gateways={address}"]
        release = pool.submit(
            lambda: subprocess.run(words, check=True) if by_command else Client([address]).release(12, 40, 7)
        )
        eventually("the release to show", lambda: client.partner("left", 12).owner is None)
        assert client.claim(12, 40, 7)
        may_read.set()
        failure = release.exception()
    assert client.claim(12, 40, 8).reason == "left_taken"
    assert isinstance(failure, RoundhouseError | subprocess.CalledProcessError) if has_expired else failure is None
