"""The client while nodes fail."""

import multiprocessing
import os
import signal
import time

import pytest
from conftest import PATIENCE_S, Cluster, Start

from roundhouse import Client, RoundhouseError, Unavailable


def lone_edges(first: int, count: int) -> list[tuple[int, int]]:
    return [(vertex, vertex) for vertex in range(first, first + count)]


def test_writes_apply_once_and_reads_go_forward_as_each_gateway_is_paused(start: Start) -> None:
    cluster = start(3)
    client, batches = cluster.client(), []
    for node in range(3):
        cluster.signal(signal.SIGSTOP, node)
        summary = client.matching(after=client.insert("compat", lone_edges(node * 25_000, 25_000)))
        assert summary.edges == (node + 1) * 25_000
        cluster.signal(signal.SIGCONT, node)
        batches += [summary.batch, client.matching(min_batch=0).batch]
    assert batches == sorted(batches)
    assert cluster.saved_updates() == 75_000


def test_a_write_without_a_quorum_is_resumed(start: Start) -> None:
    cluster = start(3)
    client = cluster.client(patience_s=5)
    cluster.signal(signal.SIGSTOP, 1, 2)
    with pytest.raises(Unavailable):
        client.insert("compat", lone_edges(0, 25_000))
    with pytest.raises(RoundhouseError, match="resume"):
        client.insert("compat", [(1, 2)])
    cluster.signal(signal.SIGCONT, 1, 2)
    client._gateways.patience_s = PATIENCE_S

    receipt = client.resume()
    assert receipt is not None and client.resume() is None
    assert client.matching(after=receipt).edges == cluster.saved_updates() == 25_000


def test_a_named_producer_may_repeat_its_last_request(cluster: Cluster) -> None:
    first, again = (cluster.client(producer="nightly").insert("compat", [(1, 2)]) for _ in range(2))
    assert first == again and cluster.saved_updates() == 1


def test_a_client_that_may_have_been_forgotten_starts_afresh(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    client.insert("compat", [(1, 1)])
    later = time.time() + 3600
    monkeypatch.setattr(time, "time", lambda: later)
    assert client.matching(after=client.insert("compat", [(2, 2)])).size == 2
    assert client.next_seq == 2


def test_a_subscriber_misses_no_batch_when_its_gateway_dies(start: Start) -> None:
    cluster = start(3, "--manual-batches")
    writer = Client([node["http"] for node in cluster.nodes[1:]])
    reader = cluster.client()
    reader._gateways._turn = 0
    feed, pairs = reader.subscribe(), set[tuple[int, int]]()
    assert next(feed).is_snapshot
    for step in range(4):
        writer.insert("compat", lone_edges(step * 1_000, 1_000))
        writer.delete("compat", lone_edges(step * 500, 300))
        batch = writer.close_batch()
        if step == 1:
            cluster.signal(signal.SIGKILL, 0)
        changes = next(feed)
        pairs = pairs - set(changes.removed) | set(changes.added)
        assert (changes.batch, changes.is_snapshot, pairs) == (batch, False, set(writer.pairs(batch=batch)))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_shares_neither_a_connection_nor_a_producer(cluster: Cluster, client: Client) -> None:
    client.insert("compat", [(0, 0)])
    inherited = open_sockets()

    def write() -> None:
        client.insert("compat", [(1, 1)])
        assert open_sockets() - inherited, "it could have read an answer that was meant for its parent"

    child = multiprocessing.get_context("fork").Process(target=write)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert client.matching(after=client.insert("compat", [(2, 2)])).edges == 3


def open_sockets() -> set[str]:
    targets = (os.path.realpath(f"/proc/self/fd/{number}") for number in os.listdir("/proc/self/fd"))
    return {os.path.basename(target) for target in targets if "socket:" in target}
