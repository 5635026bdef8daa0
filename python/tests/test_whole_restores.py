"""A restore or a copy that succeeds is whole, and one that is refused has changed nothing."""

import gzip
import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch
from urllib.request import Request, urlopen

import pytest
from conftest import PATIENCE_S, ROOT, Cluster, Start, eventually

from roundhouse import Client, Forgotten


def ask(cluster: Cluster, path: str, body: bytes | None = None) -> Any:
    request = Request(f"http://{cluster.nodes[0]['http']}/v1/graphs/{path}", body, {"Content-Type": "text/csv"})
    with urlopen(request) as answer:
        return json.load(answer)


def add_sources(cluster: Cluster, graph: str, count: int) -> None:
    for number in range(count):
        ask(cluster, f"{graph}/updates?source=feed-{number}&source_version=0&source_position=41", b"")


def give_deadlines(backup: Path, parts: list[str]) -> None:
    """Gives a backup's only graph several parts of deadlines, for which a real one needs tens of thousands."""
    manifest = json.loads((backup / "backup.json").read_text())
    manifest["format"], manifest["graphs"][0]["deadline_parts"] = 3, len(parts)
    (backup / "backup.json").write_text(json.dumps(manifest))
    for number, part in enumerate(parts):
        (backup / f"compat.deadlines-{number:08}.csv.gz").write_bytes(gzip.compress(f"{part}\n".encode()))


def test_a_restore_goes_on_after_deadlines_have_run_out(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.insert("compat", [(load, load) for load in range(1, 5)])
    assert client.claim(1, 1, 7)
    cluster.run("backup", backup := tmp_path / "backup", "--graph", "compat")
    give_deadlines(backup, ["expire_claim,1,1,@5\nexpire_left,2,@5", "spoilt", "delete_on_release,1,1"])
    client.drop_graph("compat")
    cluster.run("restore", backup, fails=True)
    eventually("two edges to go", lambda: ask(cluster, "compat/matching")["edges"] == 2)

    give_deadlines(backup, ["expire_claim,1,1,@5\nexpire_left,2,@5", "expire_left,3,@5", "delete_on_release,1,1"])
    cluster.run("restore", backup, "--again")
    eventually("a third to go", lambda: ask(cluster, "compat/matching")["edges"] == 1)


def test_a_second_restore_leaves_other_work_alone(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    for load, name in enumerate(["early", "late"]):
        client.insert("compat", [(load, load)])
        cluster.run("backup", tmp_path / name)

    def is_refused(name: str) -> bool:
        before = ask(cluster, "compat/state")["saved_updates"]
        said = cluster.run("restore", tmp_path / name, "--again", fails=True).stderr
        return b"no interrupted restore" in said and ask(cluster, "compat/state")["saved_updates"] == before

    assert is_refused("early")
    client.drop_graph("compat")
    cluster.run("restore", tmp_path / "late")
    assert is_refused("early")
    ask(cluster, "compat/updates", b"delete,1,1")
    assert is_refused("late")


def test_a_second_restore_puts_no_position_back(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.insert("compat", [(1, 1)])
    add_sources(cluster, "compat", 1)
    cluster.run("backup", tmp_path / "backup")
    client.drop_graph("compat")
    cluster.run("restore", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "--again")
    version = ask(cluster, "compat/sources/feed-0")["version"]
    ask(cluster, f"compat/updates?source=feed-0&source_version={version}&source_position=42", b"")
    assert b"no interrupted restore" in cluster.run("restore", tmp_path / "backup", "--again", fails=True).stderr
    assert ask(cluster, "compat/sources/feed-0")["position"] == "42"


def test_a_restore_gets_its_sources_once_the_dropped_graph_is_purged(cluster: Cluster, tmp_path: Path) -> None:
    ask(cluster, "compat/updates", b"insert,1,1")
    add_sources(cluster, "compat", 100)
    cluster.run("backup", tmp_path / "backup")
    cluster.client().drop_graph("compat")
    assert b"purge a dropped graph" in cluster.run("restore", tmp_path / "backup", fails=True).stderr
    cluster.run("purge", "compat")
    cluster.run("restore", tmp_path / "backup", "--again")
    assert ask(cluster, "compat/state")["sources"] == 100


def test_a_manual_restore_outlasts_its_leader_and_closes_its_sources(start: Start, tmp_path: Path) -> None:
    cluster = start(3, "--manual-batches")
    ask(cluster, "compat/updates", b"insert,1,1")
    add_sources(cluster, "compat", 1)
    cluster.client().close_batch()
    cluster.run("backup", tmp_path / "first", "--graph", "compat")
    give_deadlines(tmp_path / "first", [f"expire_left,{load},@7000000000000" for load in range(150)])
    cluster.client().drop_graph("compat")
    with subprocess.Popen(cluster.words("restore", tmp_path / "first")) as restore:
        for _ in range(3):
            time.sleep(0.3)
            cluster.signal(signal.SIGKILL, leader := cluster.status()["leader"])
            cluster.restart(leader)
            eventually("health", lambda: cluster.client().status().healthy)
        assert restore.wait(PATIENCE_S) == 0
    cluster.run("backup", tmp_path / "second", "--graph", "compat")
    assert json.loads((tmp_path / "second/backup.json").read_text())["graphs"][0]["sources"] == 1


def test_a_batch_that_a_forced_recovery_lost_has_no_backup(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    batch = client.matching(after=client.insert("compat", [(1, 1)])).batch
    for words in (["down"], ["force-recovery", "--accept-data-loss"], ["up"]):
        cluster.run(*words)
    said = cluster.run("backup", tmp_path / "backup", "--batch", batch + 1000, fails=True).stderr
    assert b"lost in a forced recovery" in said


def test_a_copy_with_names_has_all_claims_and_deadlines(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    client.apply("compat", [("insert", 1, 40), ("insert", 2, 40), ("insert", 3, 41), ("capacity", 40, 2)])
    assert client.claim(1, 40, 7) and client.claim(2, 40, 7) and client.claim(3, 41, 8, ttl_ms=10**7)
    ask(cluster, "compat/updates", b"capacity,40,0\ndelete_on_release,3,41\nretire_left,9,10000000")
    cluster.run("backup", tmp_path / "compat", "--graph", "compat")
    (tmp_path / "compat/compat-00000001.77.csv.gz").write_bytes(b"of a backup that was killed")
    words: list[Any] = [tmp_path / "compat", "compat", "new", "/dev/null", cluster.nodes[0]["http"]]
    subprocess.run([sys.executable, ROOT / "examples/convert_hashed_names.py", *words], check=True)
    cluster.run("backup", tmp_path / "new", "--graph", "new")
    old, new = (
        sorted(
            line for part in (tmp_path / it).glob("*0.csv.gz") for line in gzip.decompress(part.read_bytes()).split()
        )
        for it in ("compat", "new")
    )
    assert len(old) == 10 and new == old


def restore_behind_a_nodes_back(start: Start, folder: Path, is_second: bool = False) -> tuple[Cluster, int]:
    """A stopped cluster with checkpoints from after a restore that node 2 has missed, and its last batch."""
    cluster = start(3, "--checkpoint-every", "4KiB")
    if is_second:
        cluster.run("backup", folder / "first", "--graph", "routes")
        cluster.run("restore", folder / "first")
    write(cluster, range(5))
    cluster.run("backup", folder / "backup", "--graph", "routes")
    eventually("health", lambda: cluster.client().status().healthy)
    cluster.signal(signal.SIGKILL, 2)
    cluster.run("restore", folder / "backup")

    def has_checkpoint() -> bool:
        write(cluster, range(1000, 3000))
        return len(list(cluster.folder.glob(f"node-*/files/*{'[0-9]' * 13}*.checkpoint"))) > 1

    eventually("a checkpoint", has_checkpoint)
    # The nodes note the era at their next look at their files, which a checkpoint may precede.
    eventually("the note of the era", lambda: any(cluster.folder.glob("node-[01]/files/eras")))
    batch = write(cluster, range(1))["batch"]
    cluster.run("down")
    return cluster, batch


def write(cluster: Cluster, loads: range) -> Any:
    client = cluster.client()
    batch = client.matching(after=client.insert("compat", [(load, load) for load in loads])).batch
    return ask(cluster, f"compat/matching?batch={batch}")


def test_a_recovery_goes_on_above_a_restore_that_its_log_lacks(start: Start, tmp_path: Path) -> None:
    cluster, batch = restore_behind_a_nodes_back(start, tmp_path)
    shutil.copytree(cluster.folder, tmp_path / "copy")
    for _ in range(2):
        cluster.run("force-recovery", "--lost", "0,1", "--accept-data-loss")
        cluster.run("up")
        last, batch = batch, write(cluster, range(1))["batch"]
        assert batch // 10**12 == last // 10**12 + 1
        shutil.copy(cluster.folder / "config.json", tmp_path / "copy")
        cluster.put_back(tmp_path / "copy")


def recover_without(cluster: Cluster, *patterns: str, flags: tuple[str, ...] = ()) -> dict[Path, bytes]:
    """Forces a recovery that sees none of these files of the lost nodes, and returns them."""
    paths = [path for pattern in patterns for path in cluster.folder.glob(f"node-[01]/files/{pattern}")]
    hidden = {path: path.read_bytes() for path in paths}
    for path in hidden:
        path.unlink()
    cluster.run("force-recovery", "--lost", "0,1", "--accept-data-loss", *flags)
    cluster.run("up")
    return hidden


def test_a_recovery_goes_on_above_a_restore_that_has_left_only_checkpoints(start: Start, tmp_path: Path) -> None:
    cluster, batch = restore_behind_a_nodes_back(start, tmp_path)
    recover_without(cluster, "eras")
    assert write(cluster, range(1))["batch"] > batch


def test_a_recovery_goes_on_above_a_restore_that_has_left_no_checkpoint(start: Start, tmp_path: Path) -> None:
    cluster, batch = restore_behind_a_nodes_back(start, tmp_path)
    recover_without(cluster, "*.checkpoint")
    assert write(cluster, range(1))["batch"] > batch


def test_a_recovery_goes_on_above_the_batch_that_the_operator_names(start: Start, tmp_path: Path) -> None:
    cluster, batch = restore_behind_a_nodes_back(start, tmp_path)
    recover_without(cluster, "*.checkpoint", "eras", flags=("--above", str(batch)))
    assert write(cluster, range(1))["batch"] > batch


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see docs/known-issues.md")
def test_a_recovery_goes_on_above_a_restore_that_has_left_no_trace(start: Start, tmp_path: Path) -> None:
    cluster, batch = restore_behind_a_nodes_back(start, tmp_path)
    recover_without(cluster, "*.checkpoint", "eras")
    if write(cluster, range(1))["batch"] < batch:
        pytest.fail("the numbers have gone back")


@pytest.mark.parametrize("is_second", [False, True])
def test_a_checkpoint_from_after_a_lost_restore_does_not_pass_for_the_newest(
    start: Start, tmp_path: Path, is_second: bool
) -> None:
    cluster, _ = restore_behind_a_nodes_back(start, tmp_path, is_second)
    hidden = recover_without(cluster, "*.checkpoint", "eras")
    digest = write(cluster, range(50))["graph_digest"]
    cluster.run("down")
    for path, content in hidden.items():
        path.write_bytes(content)
    cluster.run("salvage", tmp_path / "salvaged")
    graphs = json.loads((tmp_path / "salvaged/backup.json").read_text())["graphs"]
    assert [it["graph_digest"] for it in graphs if it["graph"] == "compat"] == [digest]
    cluster.run("force-recovery", "--accept-data-loss")
    cluster.run("up")
    assert write(cluster, range(1))["graph_digest"] == digest


def with_a_log_left_behind(start: Start) -> Cluster:
    cluster = start(3, "--checkpoint-every", "4KiB")
    write(cluster, range(1))
    eventually("health", lambda: cluster.client().status().healthy)
    cluster.signal(signal.SIGKILL, 2)
    write(cluster, range(1))
    return cluster


def delete_and_recover_from_checkpoints(cluster: Cluster) -> None:
    deleted: int = ask(cluster, "compat/updates", b"delete,7,7")["batch"]

    def is_in_all_checkpoints() -> bool:
        write(cluster, range(1000, 3000))
        names = [path.name.split(".")[0] for path in cluster.folder.glob("node-[01]/files/0-*.checkpoint")]
        return min((int(name.split("-")[2]) for name in names), default=0) > deleted + 20

    eventually("checkpoints", is_in_all_checkpoints)
    cluster.run("down")
    for path in cluster.folder.glob("node-[01]/files/log-*"):
        path.unlink()
    cluster.run("force-recovery", "--accept-data-loss")
    cluster.run("up")


def test_a_write_that_only_a_checkpoint_has_kept_is_not_applied_twice(start: Start) -> None:
    cluster, repeated = with_a_log_left_behind(start), "compat/updates?producer=p&seq=1"
    receipt = ask(cluster, repeated, b"insert,7,7")
    delete_and_recover_from_checkpoints(cluster)
    assert ask(cluster, repeated, b"insert,7,7") == receipt
    assert write(cluster, range(1))["edges"] == 2001


def test_a_client_repeats_no_write_that_a_recovery_may_have_kept_and_forgotten(start: Start) -> None:
    cluster = with_a_log_left_behind(start)
    client = cluster.client()
    with patch("roundhouse._producer._receipt_in", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        client.insert("compat", [(7, 7)])
    for number in range(200):
        ask(cluster, f"compat/updates?producer=p{number}&seq=1", b"delete,8,8")
    delete_and_recover_from_checkpoints(cluster)
    with pytest.raises(Forgotten):
        client.resume()
    client.insert("compat", [(8, 8)])
    assert write(cluster, range(1))["edges"] == 2002
