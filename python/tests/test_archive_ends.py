"""What an archive has of a graph whose life ends while its follower is behind."""

import json
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import urllib3
from archives import Follower, assert_restores, churn, following, other_cluster
from conftest import PATIENCE_S, Cluster, Start, eventually, is_still


@contextmanager
def paused(follower: Follower) -> Iterator[None]:
    time.sleep(1)  # It tells the log how far it has come only after it has stored that.
    follower.process.send_signal(signal.SIGSTOP)
    eventually("the follower to stop", lambda: is_still(follower.process.pid))
    yield
    follower.process.send_signal(signal.SIGCONT)


def ask(cluster: Cluster, method: str, target: str) -> urllib3.BaseHTTPResponse:
    return urllib3.request(method, f"http://{cluster.nodes[0]['http']}/v1/{target}", timeout=PATIENCE_S)


def end(cluster: Cluster, way: str) -> None:
    assert ask(cluster, "DELETE", "graphs/g?purge=true" if way == "drop with purge" else "graphs/g").status == 200
    if way == "purge":
        assert ask(cluster, "POST", "graphs/g/purge").status == 200
    if "purge" in way:
        assert ask(cluster, "GET", "dropped").json() == {"graphs": []}
        assert ask(cluster, "POST", "graphs/g/undrop").status == 404


def history(cluster: Cluster, place: Path, load: int) -> tuple[list[str], bytes]:
    done = cluster.run("history", place, "--graph", "g", "--left", load)
    return [line.split(",")[2] for line in done.stdout.decode().splitlines()], done.stderr


@pytest.mark.parametrize("is_known", [True, False])
@pytest.mark.parametrize("way", ["drop", "purge", "drop with purge"])
def test_the_last_updates_and_grants_of_a_graph_are_archived(
    cluster: Cluster, tmp_path: Path, way: str, is_known: bool
) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    with following(cluster, place) as follower:
        if is_known:
            client.create_graph("g", weighted=True)
            follower.reach(churn(client, "g", random.Random(1))[0])
        with paused(follower):
            client.create_graph("g", weighted=True)
            batch, expected = churn(client, "g", random.Random(2))
            client.insert("g", [(100, 100, 5)])
            assert client.claim(100, 100, 7, graph="g")
            end(cluster, way)
        follower.reach(client.insert("compat", [(1, 1)]).batch)
        follower.stop()
    events, warnings = history(cluster, place, 100)
    assert (sorted(events), warnings) == (["claim", "granted", "insert", "paired"], b"")
    assert_restores(cluster, place, "g", expected, "--batch", batch)
    assert b"was dropped in batch" in cluster.run("restore", place, "--graph", "g", fails=True).stderr


@pytest.mark.parametrize("way", ["drop", "drop with purge"])
def test_a_dropped_graph_waits_for_the_archive_through_a_restart(start: Start, tmp_path: Path, way: str) -> None:
    cluster, place = start(1), tmp_path / "archive"
    client = cluster.client()
    with following(cluster, place) as follower:
        client.create_graph("g")
        with paused(follower):
            client.insert("g", [(1, 1)])
            assert client.claim(1, 1, 7, graph="g")
            end(cluster, way)
            cluster.run("down")
            cluster.run("up")
            client = cluster.client()
            batch = client.matching(after=client.insert("compat", [(1, 1)])).batch
            time.sleep(1)  # The leader looks at the dropped graphs several times.
        follower.reach(batch)
        time.sleep(1)  # Results are copied after their updates.
        follower.stop()
    events, warnings = history(cluster, place, 1)
    assert (sorted(events), warnings) == (["claim", "granted", "insert", "paired"], b"")


def test_a_graph_that_is_purged_just_after_a_restart_waits_for_the_archive(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    with following(cluster, place) as follower:
        client.create_graph("g")
        with paused(follower):
            cluster.run("down")
            cluster.run("up")
            client = cluster.client()
            client.insert("g", [(1, 1)])
            assert client.claim(1, 1, 7, graph="g")
            end(cluster, "drop with purge")
        assert len(follower.reach(client.insert("compat", [(1, 1)]).batch)) == 1
        time.sleep(1)  # Results are copied after their updates.
        follower.stop()
    events, warnings = history(cluster, place, 1)
    assert (sorted(events), warnings) == (["claim", "granted", "insert", "paired"], b"")


def test_the_last_grants_before_a_drop_and_an_undrop_are_archived(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    with following(cluster, place) as follower:
        client.create_graph("g")
        for load in range(3):
            client.insert("g", [(load, load)])
            assert client.claim(load, load, 7, graph="g")
            client.drop_graph("g")
            client.undrop_graph("g")
        follower.stop()
    assert all("granted" in history(cluster, place, load)[0] for load in range(3))


def test_a_graph_has_one_name_after_more_undrops_than_the_cluster_lists(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    with following(cluster, place) as follower:
        client.create_graph("g0")
        follower.reach(client.insert("g0", [(1, 1)]).batch)
        with paused(follower):
            batches = []
            for life in range(10):
                client.drop_graph(f"g{life}")
                batches.append(client.undrop_graph(f"g{life}", f"g{life + 1}"))
        follower.reach(batches[-1])
        follower.stop()
    with other_cluster(tmp_path / "other") as other:
        assert (
            b"may lack batches" in other.run("restore", place, "--graph=g1", "--batch", batches[0], fails=True).stderr
        )
        other.run("restore", place)
        assert sorted(other.client().graphs()) == ["compat", "g10", "routes"]


def test_an_open_manual_batch_keeps_the_updates_of_a_purged_graph(start: Start, tmp_path: Path) -> None:
    cluster, place = start(1, "--manual-batches"), tmp_path / "archive"
    client = cluster.client()
    with following(cluster, place) as follower:
        client.create_graph("g")
        client.insert("g", [(1, 1)])
        end(cluster, "purge")
        follower.reach(client.close_batch())
        follower.stop()
    assert history(cluster, place, 1) == (["insert", "paired"], b"")


def test_an_end_that_the_cluster_could_not_keep_is_named(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    with following(cluster, place) as follower:
        client.create_graph("g")
        client.matching(graph="g", after=client.insert("g", [(1, 1)]))
        follower.stop()
        # The cluster gives an archive up that is so far behind.
        eventually("a long lag", lambda: ask(cluster, "GET", "status").json()["archive_lag_ms"] > 30_000)
        batch = client.matching(graph="g", after=client.insert("g", [(1, 2)])).batch
        end(cluster, "drop with purge")
        client.create_graph("later")
        follower.start()
        assert len(follower.reach(batch + 1)) == 1
    assert b"may lack batches" in history(cluster, place, 1)[1]
    assert b"may lack its last updates" in cluster.run("restore", place, "--graph", "g", fails=True).stderr
    assert b"may lack batches" in cluster.run("restore", place, "--batch", batch).stderr


def test_a_follower_stops_although_it_has_just_noticed_a_forced_recovery(cluster: Cluster, tmp_path: Path) -> None:
    with following(cluster, tmp_path / "archive") as follower:
        cluster.run("down")
        cluster.run("force-recovery", "--accept-data-loss")
        assert json.loads((cluster.folder / "config.json").read_text())["generation"]
        time.sleep(3.5)  # It reads its configuration every 3 s, and then tries for 5 s to store the last updates.
        follower.process.terminate()
        assert follower.process.wait(15) == 0
