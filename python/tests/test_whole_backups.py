"""A backup that says it is whole is, whatever happens while it is taken."""

import gzip
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually, is_still

from roundhouse import Client, Refused


@contextmanager
def running(words: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as command:
        try:
            yield command
        finally:
            command.kill()


def complaint_of(command: subprocess.Popen[bytes]) -> str | None:
    said = command.communicate(timeout=PATIENCE_S)[1].decode()
    return said if command.returncode else None


def manifest_in(folder: Path) -> Any:
    return json.loads((folder / "backup.json").read_text())


def follows_the_log(command: subprocess.Popen[bytes]) -> bool:
    """It keeps the log in temporary files that have no names."""
    with suppress(OSError):
        return any(
            os.readlink(file).endswith("(deleted)")
            for file in Path(f"/proc/{command.pid}/fd").iterdir()
            if int(file.name) > 2
        )
    return False


def test_a_graph_that_is_created_while_a_backup_waits_is_in_it(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    with running(cluster.words("backup", tmp_path / "all", "--batch", 1)) as backup:
        eventually("the backup to wait", lambda: follows_the_log(backup))
        client.create_graph("berlin")
        client.insert("berlin", [(1, 2)])
        client.close_batch()
        assert complaint_of(backup) is None
    edges = {contents["graph"]: contents["edges"] for contents in manifest_in(tmp_path / "all")["graphs"]}
    assert edges == {"compat": 0, "routes": 0, "berlin": 1}

    client.close_batch()
    client.create_graph("late")
    both = ("--graph", "berlin", "--graph", "late")
    assert (
        b"no graph late at batch 1" in cluster.run("backup", tmp_path / "two", "--batch", 1, *both, fails=True).stderr
    )


def test_a_backup_has_what_was_acknowledged_before_it_began(start: Start, tmp_path: Path) -> None:
    # No result shows either write for some seconds.
    cluster = start(1, "--round-delay", "700ms")
    client = cluster.client()
    client.insert("compat", [(1, 2)])
    client.insert("routes", [(1, 2), (2, 3)])
    cluster.run("backup", tmp_path / "all")
    assert [contents["edges"] for contents in manifest_in(tmp_path / "all")["graphs"]] == [1, 2]


class SlowLink:
    """A way to a node, on which a piece of a checkpoint takes half a second until `is_fast` is set."""

    def __init__(self, address: str) -> None:
        self.is_fast, self.bytes_back = threading.Event(), 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=address.split(":"), daemon=True).start()

    def _accept(self, host: str, port: str) -> None:
        with suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in (near, far, False), (far, near, True):
                    threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source: socket.socket, sink: socket.socket, is_back: bool) -> None:
        with suppress(OSError), source:
            while data := source.recv(1 << 16):
                self.bytes_back += len(data) * is_back
                self.is_fast.wait(len(data) / 240_000)
                sink.sendall(data)


@contextmanager
def slow_backup(cluster: Cluster, folder: Path) -> Iterator[tuple[SlowLink, subprocess.Popen[bytes]]]:
    """A backup of a cluster of one, over a slow link, into the subfolder `slow`."""
    config = json.loads((cluster.folder / "config.json").read_text())
    link = SlowLink(config["nodes"][0]["address"])
    config["nodes"][0]["address"] = f"127.0.0.1:{link.listener.getsockname()[1]}"
    (folder / "far.json").write_text(json.dumps(config))
    with link.listener, running([str(PROGRAM), "backup", f"{folder}/slow", f"--config={folder}/far.json"]) as backup:
        yield link, backup


def checkpoints_of_compat(cluster: Cluster) -> list[int]:
    files = Path(cluster.nodes[0]["data_dir"]).glob("files/0-0-*.checkpoint")
    return sorted(int(file.name.split(".")[0].split("-")[2]) for file in files)


def test_a_backup_outlasts_the_checkpoint_that_it_began_with(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--manual-batches", "--checkpoint-every", "1KiB", "--memory", "256MiB")
    client = cluster.client()

    def checkpoint_after(edges: range) -> int:
        client.insert("compat", {"src": edges, "dst": [edge * 0x9E3779B97F4A7C15 % 2**64 for edge in edges]})
        batch = client.close_batch()
        eventually("a checkpoint", lambda: batch in checkpoints_of_compat(cluster))
        # The log is cut once it is stable.
        eventually("it to be stable", lambda: cluster.status()["log_bytes"] < 1024)
        return batch

    first = checkpoint_after(range(150_000))
    with slow_backup(cluster, tmp_path) as (link, backup):
        eventually("the copy to begin", lambda: link.bytes_back > 100_000)
        second, _ = checkpoint_after(range(150_000, 151_000)), checkpoint_after(range(151_000, 152_000))
        eventually("old checkpoints to go", lambda: second not in checkpoints_of_compat(cluster))
        link.is_fast.set()
        assert complaint_of(backup) is None
    assert manifest_in(tmp_path / "slow")["batch"] == first, "it started again"
    eventually("the lease to end", lambda: first not in checkpoints_of_compat(cluster))


def test_a_backup_ends_although_the_log_grows_faster_than_it_can_be_copied(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--checkpoint-every", "256KiB")
    client, ids = cluster.client(), [edge * 0x9E3779B97F4A7C15 % 2**64 for edge in range(12_000)]
    client.insert("compat", [(1, 2)])
    assert client.claim(1, 2, owner=7).granted

    def write() -> bool:
        """Takes a second of the link, and changes nothing."""
        return bool(client.delete("compat", {"src": ids, "dst": ids}))

    eventually("a checkpoint", lambda: write() and checkpoints_of_compat(cluster))
    with slow_backup(cluster, tmp_path) as (_, backup):
        eventually("the backup to end", lambda: write() and backup.poll() is not None)
        assert complaint_of(backup) is None
    compat = manifest_in(tmp_path / "slow")["graphs"][0]
    assert (compat["edges"], compat["claims"]) == (1, 1)


@pytest.mark.parametrize("flags", [[], ["--manual-batches"]])
def test_a_backup_ends_although_the_log_has_no_room_to_wait_for_it(
    start: Start, tmp_path: Path, flags: list[str]
) -> None:
    cluster = start(1, "--log-max", "2MiB", "--round-delay", "100ms", *flags)
    client, ids = cluster.client(), [edge * 0x9E3779B97F4A7C15 % 2**64 for edge in range(4_000)]
    client.insert("compat", [(1, 2)])

    def write() -> bool:
        """Takes a third of a second of the link, and changes nothing. The log is never empty, and seldom full."""
        client.delete("compat", {"src": ids, "dst": ids})
        return not flags or bool(client.close_batch())

    eventually("a checkpoint", lambda: write() and checkpoints_of_compat(cluster))
    with slow_backup(cluster, tmp_path) as (_, backup):
        eventually("the backup to end", lambda: write() and backup.poll() is not None)
        assert complaint_of(backup) is None
    assert manifest_in(tmp_path / "slow")["graphs"][0]["edges"] == 1


@contextmanager
def stalled_backup(cluster: Cluster, folder: Path) -> Iterator[subprocess.Popen[bytes]]:
    """A backup that is paused after its first part of `compat`, and before its last."""
    for _ in range(20):
        with running(cluster.words("backup", folder)) as backup:
            while backup.poll() is None and not (folder / "compat-00000000.csv.gz").exists():
                pass
            backup.send_signal(signal.SIGSTOP)
            eventually("it to stop", lambda: is_still(backup.pid))
            if not (folder / "compat-00000009.csv.gz").exists():
                yield backup
                return
        shutil.rmtree(folder)
    pytest.fail("every backup was too quick")


def fill(client: Client, first: int) -> None:
    edges = range(first, first + 150_000)
    client.matching(after=client.insert("compat", {"src": [edge % 997 for edge in edges], "dst": edges}))


def test_of_two_backups_into_one_folder_one_stands(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    fill(client, 0)
    with stalled_backup(cluster, tmp_path / "both") as first:
        fill(client, 150_000)
        cluster.run("backup", tmp_path / "both")
        first.send_signal(signal.SIGCONT)
        assert "there already" in (complaint_of(first) or "")
    manifest, digest = manifest_in(tmp_path / "both"), client.matching().graph_digest
    assert len(list((tmp_path / "both").iterdir())) == 1 + manifest["graphs"][0]["parts"]
    client.drop_graph("compat")
    cluster.run("restore", tmp_path / "both")
    assert client.matching().graph_digest == digest


def test_a_backup_whose_part_is_not_as_written_is_not_called_whole(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    fill(client, 0)
    with stalled_backup(cluster, tmp_path / "spoilt") as backup:
        part = tmp_path / "spoilt/compat-00000000.csv.gz"
        part.write_bytes(gzip.compress(gzip.decompress(part.read_bytes()).replace(b"insert,", b"insert,1", 1)))
        backup.send_signal(signal.SIGCONT)
        assert "the stored edges and digest of compat" in (complaint_of(backup) or "")
    assert list((tmp_path / "spoilt").iterdir()) == []


def test_an_edge_that_two_cells_hold_is_backed_up_once(start: Start, tmp_path: Path) -> None:
    cluster = start(9, "--manual-batches")
    client = cluster.client()
    client.create_graph("hubs", "degree")
    client.insert("hubs", [(at, at + 1, 7) for at in range(100)])
    client.close_batch()
    cluster.run("backup", tmp_path / "hubs")
    assert gzip.decompress((tmp_path / "hubs/hubs-00000000.csv.gz").read_bytes()).count(b"\n") == 100


def test_a_backup_of_a_graph_with_its_hands_full_ends_once_that_is_published(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--round-delay", "700ms")
    client = cluster.client()
    client.create_graph("berlin")
    client.insert("berlin", [(1, 2)])
    with ExitStack() as stack:
        commands = [
            cluster.words("backup", tmp_path / str(at), "--graph", "berlin", "--patience", "100s") for at in range(7)
        ]
        backups = [stack.enter_context(running(words)) for words in commands]
        assert [complaint_of(backup) for backup in backups] == [None] * 7


@pytest.mark.parametrize("is_weighted", [False, True])
def test_a_restore_refuses_what_is_saved_though_no_edge_shows(start: Start, tmp_path: Path, is_weighted: bool) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.drop_graph("compat")
    client.create_graph("compat", weighted=is_weighted)
    cluster.run("backup", tmp_path / "empty")
    client.drop_graph("compat")
    client.create_graph("compat")

    client.insert("compat", [(1, 2)])
    assert b"1 saved updates" in cluster.run("restore", tmp_path / "empty", fails=True).stderr
    assert client.matching(min_batch=client.close_batch()).edges == 1
    client.delete("compat", [(1, 2)])
    client.set_capacities("compat", {2: 5})
    client.matching(min_batch=client.close_batch())
    assert b"compat has capacities" in cluster.run("restore", tmp_path / "empty", fails=True).stderr
    client.set_capacities("compat", {2: 1})
    client.matching(min_batch=client.close_batch())
    cluster.run("restore", tmp_path / "empty")


def test_the_most_graphs_restore_beside_a_new_clusters_own(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--memory", "512MiB")
    client, first, names = (
        cluster.client(),
        {"compat": "matching", "routes": "betweenness"},
        [f"g{at}" for at in range(256)],
    )
    for graph in first:
        client.drop_graph(graph)
    for graph in names:
        client.create_graph(graph)
    cluster.run("backup", tmp_path / "most")
    for graph, (other, measure) in zip(names, first.items(), strict=False):
        client.drop_graph(graph)
        client.create_graph(other, measure)

    client.insert("routes", [(1, 2)])
    assert b"at most 256 graphs" in cluster.run("restore", tmp_path / "most", fails=True).stderr
    client.betweenness(after=client.delete("routes", [(1, 2)]))
    cluster.run("restore", tmp_path / "most")
    assert sorted(client.graphs()) == sorted(names)


def test_a_second_restore_sends_no_edge_of_a_graph_that_is_whole(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    client.matching(after=client.insert("compat", [(load, load) for load in range(100)]))
    cluster.run("backup", tmp_path / "whole")
    cluster.run("restore", tmp_path / "whole", "--again")
    assert cluster.saved_updates() == 101


@pytest.mark.parametrize("graph", ["berlin", "compat"])
def test_the_graphs_of_a_full_cluster_are_put_where_they_were(start: Start, tmp_path: Path, graph: str) -> None:
    cluster = start(1, "--manual-batches", "--memory", "32MiB")
    client, count = cluster.client(), 0
    client.drop_graph("routes")
    client.create_graph(graph)
    while cluster.status()["fullness"] < 0.6:
        edges, count = range(count, count + 10_000), count + 10_000
        client.insert(graph, {"src": edges, "dst": edges})
        client.matching(graph=graph, min_batch=client.close_batch())
    fullness = cluster.status()["fullness"]
    cluster.run("backup", tmp_path / "full")
    client.drop_graph(graph)
    if graph == "compat":
        # As in a new cluster, none of the backup's graphs is missing then.
        client.create_graph(graph)
    eventually("its room to come back", lambda: cluster.status()["fullness"] < 0.3)

    # A restore that is broken off shows that the room was taken before any edge was sent.
    part = tmp_path / f"full/{graph}-00000000.csv.gz"
    part.rename(tmp_path / "aside")
    cluster.run("restore", tmp_path / "full", fails=True)
    assert client.matching(graph=graph).edges == 0 and cluster.status()["fullness"] > 0.9 * fullness
    (tmp_path / "aside").rename(part)
    cluster.run("restore", tmp_path / "full", "--again")
    assert client.matching(graph=graph).edges == count


def test_a_cluster_that_was_filled_in_small_manual_batches_fits_its_equal(start: Start, tmp_path: Path) -> None:
    cluster = start(4, "--manual-batches", "--memory", "32MiB", "--seed", "1")
    client, count = cluster.client(), 0
    client.drop_graph("routes")
    client.create_graph("berlin")
    for first in range(0, 4_200, 700):
        client.insert("compat", [(load, load % 3) for load in range(first, first + 700)])
        client.matching(min_batch=client.close_batch())
    with pytest.raises(Refused, match="full"):
        while True:
            client.insert("berlin", [(load, load) for load in range(count, count + 1_500)])
            count = client.matching(graph="berlin", min_batch=client.close_batch()).edges
    cluster.run("backup", tmp_path / "full")
    client.drop_graph("berlin")
    client.drop_graph("compat")
    eventually("their room to come back", lambda: cluster.status()["fullness"] == 0)
    cluster.run("restore", tmp_path / "full")
    assert [client.matching(graph=graph).edges for graph in ("compat", "berlin")] == [4_200, count]


def test_restoring_one_graph_of_a_full_cluster_leaves_the_others_alone(start: Start, tmp_path: Path) -> None:
    cluster, count = start(1, "--memory", "40MiB"), 0
    client = cluster.client()
    client.create_graph("berlin")
    while cluster.status()["fullness"] < 0.6:
        receipt = client.insert("berlin", [(load, load) for load in range(count, count + 2_000)])
        count = client.matching(graph="berlin", after=receipt).edges
    cluster.run("backup", tmp_path / "backup", "--graph", "berlin")
    client.drop_graph("berlin")
    eventually("its room", lambda: cluster.status()["fullness"] < 0.5)
    cluster.run("restore", tmp_path / "backup")
    assert set(client.graphs()) == {"berlin", "compat", "routes"}


def test_a_graph_that_an_earlier_restore_has_left_empty_is_laid_out_anew(start: Start, tmp_path: Path) -> None:
    cluster, count = start(1, "--memory", "32MiB"), 0
    client = cluster.client()
    client.drop_graph("routes")
    client.create_graph("berlin")
    while cluster.status()["fullness"] < 0.6:
        receipt = client.insert("berlin", [(load, load) for load in range(count, count + 2_000)])
        count = client.matching(graph="berlin", after=receipt).edges
    cluster.run("backup", tmp_path / "full")
    client.drop_graph("berlin")
    client.drop_graph("compat")
    eventually("their room to come back", lambda: cluster.status()["fullness"] == 0)
    client.create_graph("berlin")
    (tmp_path / "full/berlin-00000000.csv.gz").unlink()
    cluster.run("restore", tmp_path / "full", "--again", fails=True)
    assert cluster.status()["fullness"] > 0.4, "no room is kept for it"


@pytest.mark.parametrize("is_one_missing", [False, True])
def test_the_first_graphs_are_left_where_they_are_while_a_worker_is_down(
    start: Start, tmp_path: Path, is_one_missing: bool
) -> None:
    source, count = start(5, "--memory", "32MiB"), 0
    client = source.client()
    if is_one_missing:
        client.create_graph("berlin")
    while source.status()["fullness"] < 0.55:
        receipt = client.insert("compat", [(load, load) for load in range(count, count + 2_000)])
        count = client.matching(after=receipt).edges
    source.run("backup", tmp_path / "full")
    source.run("down")
    shutil.rmtree(source.folder)
    target = start(5, "--memory", "32MiB")
    target.signal(signal.SIGKILL, 4)
    eventually("it to be missed", lambda: target.status()["silent"])
    target.run("restore", tmp_path / "full")
    restored = target.client()
    assert (restored.matching().edges, restored._state("compat")["id"]) == (count, 0)


def test_a_restore_waits_for_a_worker_that_is_about_to_return(start: Start, tmp_path: Path) -> None:
    cluster, count = start(5, "--memory", "32MiB"), 0
    client = cluster.client()
    while cluster.status()["fullness"] < 0.55:
        receipt = client.insert("compat", [(load, load) for load in range(count, count + 2_000)])
        count = client.matching(after=receipt).edges
    cluster.run("backup", tmp_path / "full")
    cluster.run("down")
    shutil.rmtree(cluster.folder)
    start(5, "--memory", "32MiB").signal(signal.SIGSTOP, 4)
    eventually("it to be missed", lambda: cluster.status()["silent"])
    threading.Timer(3, cluster.signal, [signal.SIGCONT, 4]).start()
    cluster.run("restore", tmp_path / "full")
    assert cluster.client()._state("compat")["id"] != 0, "it is not laid out"


def mix(x: int) -> int:
    x = (x + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def test_the_delete_that_ends_the_restore_of_a_graph_takes_none_of_its_edges(start: Start, tmp_path: Path) -> None:
    cluster, count = start(1, "--memory", "32MiB"), 0
    client = cluster.client()
    client.drop_graph("routes")
    while cluster.status()["fullness"] < 0.6:
        edges = [(mix(n), mix(~n % 2**64)) for n in range(count + 1, count + 2_001)]
        whole = client.matching(after=client.insert("compat", edges))
        count = whole.edges
    cluster.run("backup", tmp_path / "full")
    assert manifest_in(tmp_path / "full")["has_layouts"]
    client.drop_graph("compat")
    eventually("its room to come back", lambda: cluster.status()["fullness"] == 0)
    cluster.run("restore", tmp_path / "full")
    restored = client.matching(after=client.delete("compat", [(0, 0)]))
    assert (restored.edges, restored.graph_digest) == (count, whole.graph_digest)
