"""Clients that outlive their cluster's history: a restore, a forced recovery, or disks put back from a snapshot."""

import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
import urllib3
from conftest import PATIENCE_S, Cluster, Start, eventually

from roundhouse import Client, HistoryChanged, Refused


def publish(cluster: Cluster, *loads: int) -> int:
    """Gives each load a manual batch of its own, and returns the last."""
    with cluster.client() as writer:
        for load in loads:
            writer.insert("compat", [(load, load)])
            batch = writer.matching(min_batch=writer.close_batch()).batch
    return batch


def test_no_number_of_the_old_cluster_resumes_a_stream_on_the_restored_one(start: Start, tmp_path: Path) -> None:
    old, new = start(1, "--manual-batches"), Cluster(tmp_path / "new")
    publish(old, 1, 2)
    old.run("backup", tmp_path / "backup")
    last = publish(old, 3, 4)
    try:
        new.run("up", "--nodes", 1)
        client = new.client()
        client.matching(after=client.delete("compat", [(9, 9)]))
        new.run("restore", tmp_path / "backup")
        assert min(client.matching().batch, client.betweenness().batch) > last
        for load in range(10, 15):
            client.matching(after=client.insert("compat", [(load, load)]))
        for batch in range(1, last + 1):
            url = f"http://{new.nodes[0]['http']}/v1/graphs/compat/matching/subscribe"
            with urllib3.request("GET", url, headers={"Last-Event-ID": str(batch)}, preload_content=False) as answer:
                assert answer.status in (404, 410) or answer.readline() == b"event: snapshot\n", batch
    finally:
        new.run("down")


def test_a_subscriber_raises_if_its_cluster_is_restored_in_place(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--manual-batches")
    publish(cluster, 1)
    cluster.run("backup", tmp_path / "backup")
    stream = cluster.client().subscribe()
    next(stream)
    cluster.run("down")
    for path in cluster.folder.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix != ".json":
            path.unlink()
    cluster.run("up")
    cluster.run("restore", tmp_path / "backup")
    with pytest.raises(HistoryChanged, match="another cluster"):
        next(stream)


def test_a_subscriber_whose_batch_was_lost_in_a_forced_recovery_gets_a_snapshot(start: Start, tmp_path: Path) -> None:
    cluster = start(3, "--manual-batches")
    cluster.run("restore", Path(__file__).parent / "first-format-backup")
    cluster.snapshot(tmp_path / "snapshot")
    lost = publish(cluster, 777)
    stream = cluster.client().subscribe()
    assert next(stream).batch == lost
    cluster.put_back(tmp_path / "snapshot")
    cluster.run("force-recovery", "--lost", 0, "--accept-data-loss")
    cluster.run("up")
    changes = next(stream)
    assert changes.is_snapshot and changes.batch > lost and (777, 777) not in list(changes.added)


def recover_from(cluster: Cluster, snapshot: Path, generation: int = 1) -> None:
    cluster.put_back(snapshot)
    for _ in range(generation):
        cluster.run("force-recovery", "--accept-data-loss")
    cluster.run("up")


def test_clients_fail_once_and_go_on_after_each_forced_recovery_that_loses_their_last_write(
    start: Start, tmp_path: Path
) -> None:
    cluster = start(3)
    writer, dispatcher = cluster.client(), cluster.client()
    writer.insert("compat", [(1, 1)])
    cluster.snapshot(tmp_path / "snapshot")
    writer.insert("compat", [(2, 2)])
    assert dispatcher.claim(2, 2, 7)
    # The disks of the second recovery have missed the first.
    for generation in 1, 2:
        recover_from(cluster, tmp_path / "snapshot", generation)
        with pytest.raises(Refused, match="forced recovery has lost"):
            writer.insert("compat", [(9, 9)])
        with pytest.raises(Refused, match="forced recovery has lost"):
            dispatcher.claim(1, 1, 9)
        receipt = writer.insert("compat", [(10 + generation, 10)])
        assert dispatcher.claim(1, 1, generation)
        assert sorted(writer.pairs(after=receipt)) == [(1, 1), (10 + generation, 10)]


@pytest.mark.parametrize(("has_bookmarks", "reason"), [(True, "gone back"), (False, "another result")])
def test_no_client_shows_another_result_under_a_number_once_all_disks_are_put_back(
    start: Start, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_bookmarks: bool, reason: str
) -> None:
    """A proxy may strip the bookmark from requests. The client must then notice by the results' digests."""
    if not has_bookmarks:
        monkeypatch.setattr("roundhouse._gateways.Gateways._bookmark", lambda _: {})
    cluster = start(3, "--manual-batches")
    publish(cluster, 1)
    cluster.snapshot(tmp_path / "snapshot")
    seen = publish(cluster, 2)
    reads: list[Callable[[Client], object]] = [
        lambda client: client.pairs(batch=seen),
        lambda client: client.partner("left", 2, batch=seen),
        lambda client: client.changes(seen),
        lambda client: next(client.subscribe(seen - 1)),
    ]
    early, *late = clients = [cluster.client() for _ in range(len(reads) + 1)]
    stream = cluster.client().subscribe()
    assert {next(stream).batch, *(client.matching().batch for client in clients)} == {seen}
    words = cluster.words("watch", "--json", "--every", "50ms", "--count", 2)
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
        try:
            assert watch.stdout and json.loads(watch.stdout.readline())["batch"] == seen
            cluster.put_back(tmp_path / "snapshot")
            cluster.run("up")
            printed, said = watch.communicate(timeout=PATIENCE_S)
        finally:
            watch.kill()
    assert (watch.returncode, printed) == (1, b"") and b"gone back" in said

    with pytest.raises(HistoryChanged, match="gone back"):
        early.matching()
    assert publish(cluster, 3, 4) == seen + 1
    with pytest.raises(HistoryChanged, match="gone back"):
        early.matching()
    for read, client in zip(reads, late, strict=True):
        with pytest.raises(HistoryChanged, match=reason):
            read(client)
    with pytest.raises(HistoryChanged, match=reason):
        next(stream)
    assert sorted(cluster.client().pairs()) == [(1, 1), (3, 3), (4, 4)]


def test_a_dispatcher_is_not_granted_a_load_again_once_all_disks_are_put_back(start: Start, tmp_path: Path) -> None:
    cluster = start(3)
    writer = cluster.client()
    writer.insert("compat", [(1, 1), (2, 2)])
    cluster.snapshot(tmp_path / "snapshot")
    # Each takes a batch, so that the restart's own batches do not catch up.
    assert all(writer.claim(1, 1, 7) for _ in range(20))
    dispatcher = cluster.client()
    assert list(dispatcher.claims()) == [(1, 1, 7)]
    cluster.put_back(tmp_path / "snapshot")
    cluster.run("up")
    for load in 1, 2:
        with pytest.raises(HistoryChanged, match="gone back"):
            dispatcher.claim(load, load, 8)
    assert not list(cluster.client().claims())


def test_claims_and_writes_raise_too_once_all_disks_are_put_back(start: Start, tmp_path: Path) -> None:
    cluster = start(1)

    def advance(beyond: int) -> int:
        with cluster.client() as client:
            while (batch := client.matching(after=client.insert("compat", [(1, 1), (2, 2)])).batch) <= beyond:
                pass
        return batch

    before = advance(0)
    cluster.snapshot(tmp_path / "snapshot")
    seen = advance(before + 12)
    claimant, writer = cluster.client(), cluster.client()
    assert min(claimant.matching().batch, writer.matching().batch) >= seen
    cluster.put_back(tmp_path / "snapshot")
    cluster.run("up")

    with pytest.raises(HistoryChanged, match="gone back"):
        claimant.claim(3, 3, 9)
    for edge in (5, 5), (6, 6):
        with pytest.raises(HistoryChanged, match="gone back") as caught:
            writer.insert("compat", [edge])
        assert caught.value.saved_rows == 0
    assert sorted(cluster.client().pairs(min_batch=advance(0))) == [(1, 1), (2, 2)]


@pytest.mark.parametrize("has_new_writes", [False, True])
def test_a_client_that_was_idle_until_the_old_disks_had_passed_its_batch_raises(
    start: Start, tmp_path: Path, has_new_writes: bool
) -> None:
    cluster = start(3, "--manual-batches")
    publish(cluster, 1)
    unharmed, reader, writer = (cluster.client() for _ in range(3))
    unharmed.matching()
    cluster.snapshot(tmp_path / "snapshot")
    receipt = writer.insert("compat", [(2, 2)])
    assert reader.matching(min_batch=reader.close_batch()).size == 2
    cluster.put_back(tmp_path / "snapshot")
    cluster.run("up")
    other = cluster.client()
    if has_new_writes:
        publish(cluster, 3, 4, 5)
    while other.matching(min_batch=other.close_batch()).batch <= receipt.batch:
        pass

    with pytest.raises(HistoryChanged, match="gone back"):
        reader.matching()
    with pytest.raises(HistoryChanged, match="gone back"):
        writer.matching(after=receipt)
    assert unharmed.matching() == other.matching()


def test_a_load_whose_rows_a_forced_recovery_has_lost_does_not_advise_to_skip_them(
    start: Start, tmp_path: Path
) -> None:
    cluster = start(3)
    cluster.snapshot(tmp_path / "snapshot")
    words = cluster.words("load", "-", "--header", "false")
    with subprocess.Popen(
        words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0
    ) as load:
        assert load.stdin
        load.stdin.write(b"11,11\n")
        eventually("the first row", lambda: cluster.saved_updates() == 1)
        load.stdin.write(b"12,12\n")
        eventually("the second row", lambda: cluster.saved_updates() == 2)
        recover_from(cluster, tmp_path / "snapshot")
        said = load.communicate(b"13,13\n", timeout=PATIENCE_S)[0]
    assert b"Load the whole file again" in said and b"--skip" not in said and cluster.saved_updates() == 0


def test_a_load_that_was_idle_meanwhile_saves_no_more_rows_on_the_old_disks(start: Start, tmp_path: Path) -> None:
    cluster = start(3)
    cluster.snapshot(tmp_path / "snapshot")
    words = cluster.words("load", "-", "--header", "false", "--json")
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as load:
        assert load.stdin
        # The second request shows that the first has had its receipt.
        load.stdin.write(b"11,11\n")
        eventually("the first row", lambda: cluster.saved_updates() == 1)
        load.stdin.write(b"12,12\n")
        eventually("the second row", lambda: cluster.saved_updates() == 2)
        cluster.put_back(tmp_path / "snapshot")
        cluster.run("up")
        report = json.loads(load.communicate(b"13,13\n", timeout=PATIENCE_S)[0])
    assert "gone back" in report["error"] and cluster.saved_updates() == 0


def test_the_answers_to_writes_and_claims_name_their_history_as_reads_do(start: Start) -> None:
    url = f"http://{start(1).nodes[0]['http']}/v1/graphs/compat"
    updates, claim = {"updates": [{"op": "insert", "src": 1, "dst": 2}]}, {"left": 1, "right": 2, "owner": 7}
    pool = urllib3.PoolManager(
        timeout=PATIENCE_S, retries=urllib3.Retry(10, allowed_methods=None, status_forcelist=[503], backoff_factor=0.1)
    )
    saved = pool.request("POST", f"{url}/updates", json=updates)
    granted = pool.request("POST", f"{url}/matching/claims", json=claim)
    read = pool.request("GET", f"{url}/matching?batch={granted.json()['batch']}")
    assert len({answer.headers["Roundhouse-History"] for answer in (saved, granted, read)}) == 1
    assert granted.headers["Roundhouse-Result"] == read.headers["Roundhouse-Result"]


def test_a_subscriber_notices_that_another_claim_has_the_batch_of_a_lost_one(cluster: Cluster, tmp_path: Path) -> None:
    cluster.client().insert("compat", [(1, 40)])
    cluster.snapshot(tmp_path / "copy")
    subscriber = cluster.client()
    feed = subscriber.subscribe(claims=True)
    next(feed)
    assert cluster.client().claim(1, 40, 7)
    assert any(list(news.claims_begun) for news in feed)
    cluster.put_back(tmp_path / "copy")
    cluster.run("up")
    assert cluster.client().claim(1, 40, 8)
    cluster.client().release(1, 40, 8)
    with pytest.raises(HistoryChanged):
        any(news.is_snapshot or list(news.claims_ended) for news in feed)


def test_a_write_of_no_rows_gives_a_lost_receipt_only_until_the_loss_is_reported(start: Start, tmp_path: Path) -> None:
    cluster = start(3)
    writer = cluster.client()
    writer.matching(after=writer.insert("compat", [(1, 1)]))
    cluster.snapshot(tmp_path / "snapshot")
    writer.insert("compat", [(2, 2)])
    recover_from(cluster, tmp_path / "snapshot")
    with pytest.raises(Refused, match="forced recovery may have lost"):
        writer.matching(after=writer.insert("compat", []))
    assert writer.matching(after=writer.insert("compat", [])).edges == 1


def test_a_receipt_or_a_batch_that_a_forced_recovery_has_lost_is_not_taken_for_saved(
    start: Start, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start(3)
    unharmed, writer, dispatcher = (cluster.client() for _ in range(3))
    unharmed.matching(after=(kept := unharmed.insert("compat", [(1, 1)])))
    cluster.snapshot(tmp_path / "snapshot")
    shown = writer.matching(after=(lost := writer.insert("compat", [(2, 2)]))).batch
    assert dispatcher.claim(1, 1, 7)
    recover_from(cluster, tmp_path / "snapshot")

    reader = cluster.client()
    assert reader.matching(after=kept).edges == 1
    with pytest.raises(Refused, match="forced recovery may have lost"):
        reader.matching(after=lost)
    assert reader.matching(min_batch=lost.batch).edges == 1
    assert next(reader.subscribe(since=shown)).is_snapshot

    # Idle clients take new names, whose numbers have no gap.
    monkeypatch.setattr("roundhouse._producer._IDLE_MAX_S", 0)
    unharmed.insert("compat", [(3, 3)])
    with pytest.raises(Refused, match="forced recovery"):
        writer.insert("compat", [(4, 4)])
    with pytest.raises(Refused, match="forced recovery"):
        dispatcher.claim(3, 3, 7)
    assert dispatcher.claim(1, 1, 7)
    assert sorted(reader.pairs(after=writer.insert("compat", [(5, 5)]))) == [(1, 1), (3, 3), (5, 5)]
