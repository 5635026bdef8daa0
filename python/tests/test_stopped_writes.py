"""A write that is stopped says truly what it has saved, and no client waits for a process that cannot answer."""

import gzip
import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy
import pytest
import scipy.sparse
from conftest import PATIENCE_S, Cluster, Start, eventually
from proxy import proxied

from roundhouse import Client, Refused, RoundhouseError
from roundhouse._results import Definition
from roundhouse._tables import edge_updates, read_edges, read_matrix

LOAD_REQUEST_ROWS = 14_563


def test_a_load_that_is_stopped_while_it_reads_counts_the_request_that_it_sent_early(
    cluster: Cluster, tmp_path: Path
) -> None:
    sent = 3 * LOAD_REQUEST_ROWS
    rows = "".join(f"{row},{row}\n" for row in range(1, sent + 2000)).encode()
    # The fourth request waits for its rows, behind billions of empty lines.
    (file := tmp_path / "edges.gz").write_bytes(gzip.compress(rows) + gzip.compress(b"\n" * 10**7) * 2000)
    with subprocess.Popen(cluster.words("load", file, "--json"), stdout=subprocess.PIPE) as load:
        try:
            eventually("the third request", lambda: cluster.saved_updates() == sent)
        finally:
            load.terminate()
        report = json.loads(load.communicate(timeout=PATIENCE_S)[0])
    in_doubt = report["in_doubt"]["rows"] if report["in_doubt"] else 0
    assert report["saved_rows"] + in_doubt == sent == cluster.saved_updates()


def test_resume_says_that_a_write_was_interrupted_before_it_was_sent(cluster: Cluster, client: Client) -> None:
    def rows() -> Iterator[tuple[int, int]]:
        yield 1, 2
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt) as caught:
        client.insert("compat", rows())
    assert "Nothing of this write was sent" in caught.value.__notes__[0]
    with pytest.raises(RoundhouseError, match="make the call again"):
        client.resume()
    with pytest.raises(KeyboardInterrupt):
        client.decline(rows(), 7, ttl_ms=60_000)
    with pytest.raises(RoundhouseError, match="make the call again"):
        client.resume()
    with pytest.raises(KeyboardInterrupt):
        client.delete("compat", rows())
    client.insert("compat", [(1, 2)])
    assert client.resume() is None and cluster.saved_updates() == 1


def test_cells_are_not_counted_as_a_matrixs_rows() -> None:
    cells = numpy.arange(1, 9).reshape(2, 4)
    for rows in read_matrix(cells, False), read_edges("insert", scipy.sparse.coo_array(cells), None, None, None):
        updates, are_callers_rows, _ = edge_updates(rows, lambda: Definition("matching", True))
        assert (len(updates), are_callers_rows) == (8, False)


def test_a_named_producer_is_told_how_far_its_earlier_run_came(cluster: Cluster) -> None:
    edges = [(row, row) for row in range(70_000)]
    cluster.client(producer="nightly").insert("compat", edges[:60_000])
    with pytest.raises(Refused) as caught:
        cluster.client(producer="nightly").insert("compat", edges)
    (note,) = caught.value.__notes__
    assert caught.value.saved_rows is None and "the first 60000 rows" in note and "next_seq=4" in note
    cluster.client(producer="nightly", next_seq=4).insert("compat", edges[60_000:])
    assert cluster.saved_updates() == len(edges)


def test_a_named_producer_skips_no_rows_for_another_runs_request(cluster: Cluster) -> None:
    cluster.client(producer="nightly").insert("compat", [(1, 1)])
    with pytest.raises(Refused) as caught:
        cluster.client(producer="nightly").insert("compat", [(2, 2)])
    notes = " ".join(caught.value.__notes__)
    assert caught.value.saved_rows == 0 and "first 0 rows" in notes and "next_seq=2" in notes
    cluster.client(producer="nightly", next_seq=2).insert("compat", [(2, 2)])
    assert cluster.saved_updates() == 2


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_process_that_forks_beside_a_write_makes_only_its_own(cluster: Cluster) -> None:
    is_held, may_pass = threading.Event(), threading.Event()

    def hold_the_first_write(method: str, _path: str, _body: bytes, _status: int | None) -> None:
        if method == "POST" and not is_held.is_set():
            is_held.set()
            may_pass.wait(PATIENCE_S)

    with proxied(cluster.nodes[0]["http"], hold_the_first_write) as address:
        shared = Client(address)
        thread = threading.Thread(target=shared.insert, args=["compat", [(1, 11)]])
        thread.start()
        assert is_held.wait(PATIENCE_S)
        if (child := os.fork()) == 0:
            try:
                signal.alarm(PATIENCE_S // 2)
                shared.insert("compat", [(2, 12)])
                os._exit(0)
            finally:
                os._exit(1)
        may_pass.set()
        thread.join()
        assert os.waitpid(child, 0)[1] == 0
    assert cluster.saved_updates() == 2


def test_a_what_if_leaves_a_gateway_that_falls_silent(cluster: Cluster, client: Client) -> None:
    client.betweenness(after=client.insert("routes", [(1, 2), (2, 3)]))
    silent: list[int] = []
    is_over = threading.Event()

    def pause_at_the_first_what_if(gateway: int, path: str) -> None:
        if "what-if" in path and not silent:
            silent.append(gateway)
        if gateway in silent:
            is_over.wait(PATIENCE_S)

    with (
        proxied(cluster.nodes[0]["http"], lambda _, path, *__: pause_at_the_first_what_if(0, path)) as one,
        proxied(cluster.nodes[0]["http"], lambda _, path, *__: pause_at_the_first_what_if(1, path)) as other,
    ):
        try:
            assert Client([one, other]).what_if([("delete", 1, 2)]).after.edges == 1
            silent.clear()
            words = [*cluster.words("what-if", "delete,1,2", "--json")[:-2], "--gateways", f"{one},{other}"]
            assert json.loads(subprocess.check_output(words, timeout=PATIENCE_S))["after"]["edges"] == 1
        finally:
            is_over.set()


def test_changes_from_a_replaced_graphs_last_batch_are_a_snapshot(start: Start) -> None:
    client = start(1, "--manual-batches").client()

    def make_with(edge: tuple[int, int]) -> int:
        client.drop_graph("g")
        client.create_graph("g")
        receipt = client.insert("g", [edge])
        client.close_batch()
        return client.matching(graph="g", after=receipt).batch

    old, new = make_with((1, 40)), make_with((2, 40))
    try:
        changes = client.changes(old, graph="g")
    except Refused as refusal:
        assert refusal.status == 410
    else:
        assert changes.is_snapshot and list(changes.added) == [(2, 40)]
    assert not client.changes(new, graph="g").is_snapshot
