"""The cluster waits for its archive whoever leads, and its status says how far a restore would get."""

import json
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from archives import Follower, following
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually
from proxy import delayed
from test_keys import HOST

from roundhouse import Client, Refused


def warnings(cluster: Cluster) -> list[str]:
    return [it for it in cluster.status()["warnings"] if "archive" in it]


def test_a_standby_that_leads_hears_of_the_archive(start: Start, tmp_path: Path) -> None:
    cluster = start(6, "--zones", "3", "--memory", "1GiB")
    log_nodes = [it["id"] for it in cluster.nodes if "log" in it["roles"] and not it.get("standby")]

    def hand_over() -> bool:
        """The other log nodes miss more of the leader's entries than their sockets hold, and so cannot win."""
        eventually("health", lambda: cluster.status()["healthy"])
        if (leader := cluster.status()["leader"]) not in log_nodes:
            return True
        others = [it for it in log_nodes if it != leader]
        cluster.signal(signal.SIGSTOP, *others)
        with Client([cluster.nodes[leader]["http"]]) as client:
            for _ in range(40):
                client.delete("compat", [(random.getrandbits(60), random.getrandbits(60)) for _ in range(20_000)])
        cluster.signal(signal.SIGKILL, leader)
        cluster.signal(signal.SIGCONT, *others)
        eventually("another leader", lambda: cluster.status()["leader"] != leader)
        cluster.restart(leader)
        return False

    with following(cluster, tmp_path / "archive"):
        eventually("a standby to lead", hand_over)
        time.sleep(6)
        eventually("a level archive", lambda: (cluster.status()["archive_lag_ms"] or 9_000) < 5_000)
        assert cluster.status()["leader"] not in log_nodes


def test_a_dead_archive_is_warned_of_after_restarts_until_it_is_given_up(cluster: Cluster, tmp_path: Path) -> None:
    with following(cluster, tmp_path / "archive"):
        eventually("its report", lambda: cluster.status()["archive_lag_ms"] is not None)
        time.sleep(1)
    eventually("a long lag", lambda: cluster.status()["archive_lag_ms"] > 33_000)
    cluster.run("down")
    cluster.run("up")
    assert cluster.status()["archive_lag_ms"] > 30_000 and "--unfollow" in warnings(cluster)[0]
    cluster.run("backup", "--unfollow")
    assert cluster.status()["archive_lag_ms"] is None and not warnings(cluster)


@pytest.mark.parametrize(
    "is_restarted",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, reason="journal/bugs/live-archive-hides-a-dead-one.md")
        ),
    ],
)
def test_the_dead_one_of_two_archives_is_warned_of(cluster: Cluster, tmp_path: Path, is_restarted: bool) -> None:
    with following(cluster, tmp_path / "live"):
        with following(cluster, tmp_path / "dead"):
            time.sleep(2)
        if is_restarted:
            cluster.run("down")
            cluster.run("up")
        time.sleep(8)
        assert warnings(cluster)
        cluster.run("backup", "--unfollow")
        eventually("the live one", lambda: cluster.status()["archive_lag_ms"] is not None and not warnings(cluster))


def test_an_archive_without_a_base_is_behind(cluster: Cluster, tmp_path: Path) -> None:
    cluster.client().matching(after=cluster.client().insert("compat", [(1, 1)]))
    (place := tmp_path / "archive").mkdir()
    (place / "bases").write_text("a file in the folder's way")
    follower = Follower(cluster, place)
    try:
        eventually("a warning", lambda: warnings(cluster))
        (place / "bases").unlink()
        follower.reach()
        eventually("its end", lambda: not warnings(cluster))
    finally:
        follower.kill()


def test_a_write_that_is_refused_for_good_does_not_end_the_wait_for_the_archive(start: Start, tmp_path: Path) -> None:
    cluster = start(3, "--checkpoint-every", "64KiB")
    client, other = cluster.client(), cluster.client()
    client.create_graph("tight")
    client.matching(graph="tight", after=client.insert("tight", [(it, it) for it in range(20_000)]))
    client.set_quota("tight", 1 << 20)
    with following(cluster, tmp_path / "archive") as follower:
        follower.stop()
        end = time.monotonic() + 12
        while time.monotonic() < end:
            batch = client.insert("compat", [(it, it % 7) for it in range(1_000)]).batch
            with pytest.raises(Refused, match="507"):
                other.insert("tight", [(1, 2)])
            time.sleep(0.1)
        follower.start()
        assert len(follower.reach(batch)) == 1


def test_a_follower_takes_up_the_nodes_new_key(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("config.json").write_text(json.dumps({"keys": "keys", "hosts": [HOST]}))

    def words(line: str) -> list[str]:
        return [str(PROGRAM), *line.split(), "--config=config.json"]

    def has(line: str) -> bool:
        command = words("history archive --graph compat --left 1")
        return line.encode() in subprocess.run(command, capture_output=True, timeout=PATIENCE_S).stdout

    subprocess.run(words("keys"), check=True)
    with subprocess.Popen(words("backup archive --follow")) as follower:
        try:
            for right in (1, 2):
                with subprocess.Popen(words("node --dir . --id 0")) as node:
                    try:
                        eventually("a follower", lambda: Path("archive/archive.json").exists())
                        load = words("load - --graph compat")
                        line = f"1,{right}\n".encode()
                        eventually("a write", lambda: subprocess.run(load, input=line).returncode == 0)  # noqa: B023
                        eventually("the archive", lambda: has(f"insert,1,{right}"))  # noqa: B023
                    finally:
                        node.kill()
                Path("keys/node.pem").unlink()
                subprocess.run(words("keys"), check=True)
        finally:
            follower.kill()


def test_a_far_follower_takes_no_round_trip_for_each_batch(cluster: Cluster, tmp_path: Path) -> None:
    client, place, far = cluster.client(), tmp_path / "archive", Cluster(tmp_path / "far")
    with following(cluster, place) as near:
        near.stop()
    batches = [client.matching(after=client.insert("compat", [(it, it)])).batch for it in range(100)]
    config = json.loads((cluster.folder / "config.json").read_text())
    with delayed(config["nodes"][0]["address"], 0.3) as config["nodes"][0]["address"]:
        far.folder.mkdir()
        (far.folder / "config.json").write_text(json.dumps(config))
        began, follower = time.monotonic(), Follower(far, place)
        try:
            assert len(near.reach(batches[-1])) == 1 and time.monotonic() - began < 0.3 * len(batches) / 2
        finally:
            follower.kill()


def test_a_follower_finds_a_leader_that_has_joined_since_its_last_round(start: Start, tmp_path: Path) -> None:
    cluster, elsewhere = start(3), Cluster(tmp_path / "elsewhere")
    elsewhere.folder.mkdir()
    shutil.copy(cluster.folder / "config.json", elsewhere.folder)
    with following(cluster, tmp_path / "archive") as reader:
        reader.stop()
    follower = Follower(elsewhere, tmp_path / "archive")
    try:
        reader.reach(cluster.client().insert("compat", [(1, 1)]).batch)
        follower.process.send_signal(signal.SIGSTOP)
        cluster.run("replace", "--id", 0)
        cluster.run("replace", "--id", 1)
        eventually("health", lambda: cluster.status()["healthy"])
        old = next(place for place, node in enumerate(cluster.nodes) if node["id"] == 2)
        cluster.signal(signal.SIGSTOP, old)
        eventually("a new node to lead", lambda: cluster.status()["leader"] > 2)
        cluster.signal(signal.SIGCONT, old)
        follower.process.send_signal(signal.SIGCONT)
        reader.reach(cluster.client().insert("compat", [(2, 2)]).batch)
    finally:
        follower.kill()


def test_the_next_leader_has_forgotten_an_archive_that_was_given_up(start: Start, tmp_path: Path) -> None:
    cluster = start(3)
    with following(cluster, tmp_path / "archive") as follower:
        follower.stop()
    cluster.run("backup", "--unfollow")
    leader = cluster.status()["leader"]
    cluster.signal(signal.SIGKILL, leader)
    eventually("another leader", lambda: cluster.status()["leader"] != leader)
    assert cluster.status()["archive_lag_ms"] is None
