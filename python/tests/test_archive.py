"""`backup --follow`, and restores of its moments, against what the cluster has published."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from archives import HOUR_MS, State, assert_restores, churn, following, other_cluster, rfc_3339, state
from conftest import PATIENCE_S, Cluster, Start, eventually
from proxy import proxied
from test_backups import bucket  # noqa: F401
from test_backups_minio import minio  # noqa: F401


@pytest.mark.parametrize("text", [False, True])
def test_any_batch_or_time_comes_back_with_its_claims(start: Start, tmp_path: Path, text: bool) -> None:
    cluster, dice, place = start(3), random.Random(1), tmp_path / "archive"
    client = cluster.client()
    ids = "text" if text else "number"
    client.create_graph("old", weighted=True, decimals=2, objective="min_cost", ids=ids)  # type: ignore[arg-type]
    for _ in range(5):
        churn(client, "old", dice, text=text)
    with following(cluster, place) as follower:
        client.create_graph("new", weighted=True, ids=ids)  # type: ignore[arg-type]
        moments = [(graph, *churn(client, graph, dice, text=text)) for _ in range(6) for graph in ("old", "new")]
        times = [client.batch_time_ms(batch) for _, batch, _ in moments]
        follower.stop()
    assert all(claims for *_, (_, _, claims) in moments[4:])
    before = client.status().details["open_batch"]
    for graph, batch, expected in moments:
        assert_restores(cluster, place, graph, expected, "--batch", batch)
    assert_restores(cluster, place, "old", moments[4][2], "--at", rfc_3339(times[4]))
    assert client.status().details["open_batch"] < before + 10_000 and state(client, "new") == moments[-1][2]
    for moment in (("--batch", 1), ("--at", rfc_3339(times[0] - HOUR_MS)), ("--at", rfc_3339(times[0] + HOUR_MS))):
        assert b"It has batches " in cluster.run("restore", place, *moment, fails=True).stderr

    # The runbook for a region that is gone.
    with other_cluster(tmp_path / "other") as other:
        other.run("restore", place)
        restored = other.client()
        assert restored.graphs() == client.graphs()
        assert [state(restored, graph) for graph, *_ in moments[-2:]] == [it[2] for it in moments[-2:]]
        assert b"of another cluster" in other.run("backup", place, "--follow", fails=True).stderr
        with following(other, tmp_path / "next") as follower:
            batch, expected = churn(restored, "new", dice, text=text)
            follower.reach(batch)
        assert_restores(other, tmp_path / "next", "new", expected, "--batch", batch)
        assert_restores(other, place, "old", moments[0][2], "--batch", moments[0][1])


def test_a_batch_that_a_graph_has_skipped_has_just_the_updates_of_its_receipts(
    cluster: Cluster, tmp_path: Path
) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    client.create_graph("roads", "betweenness", refresh_ms=60_000)
    with following(cluster, place) as follower:
        batches = []
        for number in range(8):
            batches.append(client.insert("roads", [(number, number + 1, 5)]).batch)
            client.matching(after=client.insert("compat", [(number, number)]))
        last = client.insert("roads", [(20, 21, 5)]).batch
        began = time.monotonic()
        follower.reach(last)
        assert time.monotonic() - began < 5
    for count, batch in enumerate([*batches, last], 1):
        cluster.run("restore", place, "--graph", "roads", "--as", f"copy{count}", "--batch", batch)
        assert client.result(f"copy{count}")["edges"] == count


@pytest.mark.parametrize("name", [int, str])
def test_demand_and_closures_come_back(cluster: Cluster, tmp_path: Path, name: type) -> None:
    client, place, (a, b, c, d) = cluster.client(), tmp_path / "archive", map(name, range(4))
    client.create_graph("roads", "betweenness", demand=True, ids="text" if name is str else "number")
    roads = [("insert", a, b, 1), ("insert", b, c, 1), ("insert", a, c, 5)]
    client.betweenness(graph="roads", after=client.apply("roads", [*roads, ("demand", a, c, 7), ("close", a, b)]))
    changes: list[list[tuple[object, ...]]] = [
        [("open", a, b)],
        [("close", b, c), ("insert", b, c, 2), ("demand", a, d, 3)],
        [("demand", a, c, 0)],
    ]
    with following(cluster, place) as follower:
        results = [client.betweenness(graph="roads", after=client.apply("roads", it)) for it in changes]
        follower.stop()
    assert [(it.cost, it.unserved) for it in results] == [(14, 0), (35, 3), (0, 3)]
    for number, result in enumerate(results):
        cluster.run("restore", place, "--graph", "roads", "--as", f"copy{number}", "--batch", result.batch)
        copy = client.betweenness(graph=f"copy{number}")
        assert (copy.graph_digest, copy.cost, copy.unserved) == (result.graph_digest, result.cost, result.unserved)


def test_deadlines_come_back_and_those_that_have_passed_end_at_once(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    client.apply("compat", [("insert", 1, 1), ("insert", 2, 2), ("insert", 4, 4), ("block", 3, 3, HOUR_MS)])
    assert client.claim(1, 1, 7, ttl_ms=HOUR_MS)
    with following(cluster, place) as follower:
        offered = client.claim(2, 2, 7, ttl_ms=1000).batch
        client.apply("compat", [("retire_left", 4, HOUR_MS)])
        eventually("the offer to end", lambda: client.matching().claimed == 1)
        follower.stop()
    assert b"2 claims" in cluster.run("restore", place, "--graph", "compat", "--as", "then", "--batch", offered).stdout
    eventually("the offer to end", lambda: list(client.claims(graph="then")) == [(1, 1, 7)])
    cluster.run("restore", place, "--graph", "compat", "--as", "now")
    assert state(client, "now", after=client.insert("now", [(3, 3), (4, 4)])) == state(client, "compat")


def test_graphs_are_followed_through_drops_undrops_and_moves(start: Start, tmp_path: Path) -> None:
    cluster, dice, place = start(3, "--memory", "40MiB"), random.Random(2), tmp_path / "archive"
    client = cluster.client()
    with following(cluster, place) as follower:
        client.create_graph("g", weighted=True)
        moments = [("g", *churn(client, "g", dice))]
        client.drop_graph("g")
        dropped = client.matching(after=client.insert("compat", [(1, 1)])).batch
        client.undrop_graph("g", "h")
        client.create_graph("g", weighted=True)
        moments += [(graph, *churn(client, graph, dice)) for graph in "gh"]

        def cell_count() -> int:
            grids = urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/v1/nodes").json()["grids"]
            return sum(map(len, grids["h"]))

        cluster.run("add", "--count", 3)
        while cell_count() == 1:
            client.insert("h", [(dice.randrange(50, 20_000), dice.randrange(50, 9_000), 5) for _ in range(10_000)])
        moments += [("h", *churn(client, "h", dice)) for _ in range(3)]
        client.drop_graph("g")
        follower.stop()
        assert len(follower.ranges()) == 1
    assert len(list(place.glob("bases/*"))) <= 1
    with other_cluster(tmp_path / "other") as other:
        assert (
            b"was dropped in batch"
            in other.run("restore", place, "--graph", "g", "--batch", dropped, fails=True).stderr
        )
        other.run("restore", place)
        assert sorted(other.client().graphs()) == ["compat", "h", "routes"]
        for graph, batch, expected in moments:
            assert_restores(other, place, graph, expected, "--batch", batch)


def test_a_damaged_or_missing_file_is_named_and_nothing_is_restored(cluster: Cluster, tmp_path: Path) -> None:
    client, dice, place = cluster.client(), random.Random(3), tmp_path / "archive"
    client.create_graph("g", weighted=True)
    churn(client, "g", dice)
    with following(cluster, place) as follower:
        for _ in range(3):
            batch, expected = churn(client, "g", dice)
            follower.reach(batch)
        follower.stop()
    files = [*sorted(place.glob("log/*/*")), *place.glob("bases/*/g[.-]*"), *place.glob("bases/*/backup.json")]
    assert len(files) >= 8
    for file in files:
        sound = file.read_bytes()
        flipped = bytearray(sound)
        flipped[len(sound) // 2] ^= 0x80
        plausible = [sound.replace(b'"deadline_parts": 1', b'"deadline_parts": 0')] if file.suffix == ".json" else []
        for damaged in (bytes(flipped), sound[:-5], None, *plausible):
            file.unlink() if damaged is None else file.write_bytes(damaged)
            said = cluster.run("restore", place, "--graph", "g", "--as", "copy", fails=True).stderr
            assert file.name.encode() in said and "copy" not in client.graphs(), said
        file.write_bytes(sound)

    # The follower goes on from the file before a damaged last one.
    sorted(place.glob("log/*/*"))[-1].write_bytes(b"")
    with following(cluster, place) as follower:
        batch, expected = churn(client, "g", dice)
        follower.reach(batch)
    assert_restores(cluster, place, "g", expected)


def test_a_second_follower_stops_and_so_does_one_of_copied_disks(cluster: Cluster, tmp_path: Path) -> None:
    client, dice, place = cluster.client(), random.Random(4), tmp_path / "archive"
    client.create_graph("g", weighted=True)
    cluster.snapshot(tmp_path / "old")
    with following(cluster, place) as first, ThreadPoolExecutor() as threads:
        second = threads.submit(cluster.run, "backup", place, "--follow", fails=True)
        while not second.done():
            batch, expected = churn(client, "g", dice)
        assert b"another follower" in second.result().stderr and first.process.poll() is None

        # One that was paused has lost its place when it wakes.
        first.process.send_signal(signal.SIGSTOP)
        with following(cluster, place) as third:
            for _ in range(6):
                batch, expected = churn(client, "g", dice)
                third.reach(batch)
            first.process.send_signal(signal.SIGCONT)
            assert first.process.wait(PATIENCE_S) == 1
            third.stop()
    assert b"there already" in cluster.run("backup", place, fails=True).stderr
    cluster.put_back(tmp_path / "old")
    cluster.run("up")
    for _ in range(3):
        assert b"its disks are copies" in cluster.run("backup", place, "--follow", fails=True).stderr
        writer = cluster.client()
        for _ in range(batch // 3):
            writer.matching(after=writer.insert("compat", [(1, 2)]))
    assert_restores(cluster, place, "g", expected)


def test_a_restart_goes_on_and_a_long_stop_leaves_a_gap_but_stops_no_write(start: Start, tmp_path: Path) -> None:
    cluster, dice, place = start(1, "--checkpoint-every", "256KiB"), random.Random(5), tmp_path / "archive"
    client = cluster.client()
    client.create_graph("g", weighted=True)

    def fill(count: int) -> None:
        for _ in range(count):
            client.insert(
                "g", [(dice.randrange(50, 200), dice.randrange(50, 200), 5) for _ in range(10_000)], repeats="last"
            )

    with following(cluster, place) as follower:
        follower.kill()
        fill(4)
        missed, then = churn(client, "g", dice)
        eventually("a warning", lambda: "the archive is" in str(cluster.status()["warnings"]))
        assert cluster.status()["archive_lag_ms"] > 5000
        follower.start()
        assert len(follower.reach(missed)) == 1
        eventually("no lag", lambda: cluster.status()["archive_lag_ms"] < 5000)
        assert (
            b"\nroundhouse_archive_lag_seconds "
            in urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/metrics").data
        )

        follower.kill()
        lost, _ = churn(client, "g", dice)
        fill(100)
        held = cluster.status()["log_bytes"]
        eventually("a cut", lambda: fill(1) or cluster.status()["log_bytes"] < held)  # type: ignore[func-returns-value]
        follower.start()
        follower.reach(lost)
        batch, now = churn(client, "g", dice)
        before, after = follower.reach(batch)
    assert before.stop <= lost < after.start
    assert b"does not have batch" in cluster.run("restore", place, "--batch", lost, fails=True).stderr
    assert_restores(cluster, place, "g", then, "--batch", missed)
    assert_restores(cluster, place, "g", now)


def test_every_batch_comes_back_after_kills_of_the_follower_and_the_leader(start: Start, tmp_path: Path) -> None:
    cluster, dice, place = start(5, "--checkpoint-every", "256KiB"), random.Random(), tmp_path / "archive"
    client, moments = cluster.client(), []
    client.create_graph("g", weighted=True, ids="text")
    with following(cluster, place) as follower, ThreadPoolExecutor() as threads:

        def kill_at_random() -> None:
            for _ in range(6):
                time.sleep(dice.random())
                follower.kill()
                follower.start()
                time.sleep(dice.random())
                leader = cluster.status()["leader"]
                cluster.signal(signal.SIGKILL, leader)
                time.sleep(dice.random())
                cluster.restart(leader)
                eventually("health", lambda: cluster.status()["healthy"])

        killing = threads.submit(kill_at_random)
        while not killing.done():
            moments.append(churn(client, "g", dice, text=True))
        killing.result()
        ranges = follower.reach(moments[-1][0])
    assert len(ranges) == 1
    with other_cluster(tmp_path / "other") as other:
        for batch, expected in [*dice.sample(moments, min(12, len(moments))), moments[-1]]:
            assert_restores(other, place, "g", expected, "--batch", batch)


def test_the_follower_outlasts_a_restart_and_begins_anew_after_a_forced_recovery(start: Start, tmp_path: Path) -> None:
    cluster, dice, place = start(3), random.Random(9), tmp_path / "archive"
    cluster.client().create_graph("g", weighted=True)
    with following(cluster, place) as follower:
        moments = [churn(cluster.client(), "g", dice)]
        cluster.snapshot(tmp_path / "old")
        moments.append(churn(cluster.client(), "g", dice))
        assert len(follower.reach(moments[-1][0])) == 1
        cluster.put_back(tmp_path / "old")
        cluster.run("force-recovery", "--accept-data-loss")
        cluster.run("up")
        follower.reach(churn(cluster.client(), "g", dice)[0])
        moments.append(churn(cluster.client(), "g", dice))
        assert len(follower.reach(moments[-1][0])) == 2
    for batch, expected in moments:
        assert_restores(cluster, place, "g", expected, "--batch", batch)


def test_a_store_that_fails_at_random_costs_no_batch(
    cluster: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It refuses some requests, and loses its answers to others."""
    client, dice, place, share = cluster.client(), random.Random(), "s3://bucket/archive", 0.0
    failures: list[str] = []
    client.create_graph("g", weighted=True)

    def refuse(method: str, _path: str, _body: bytes, _status: int | None) -> tuple[int, bytes] | None:
        if dice.random() >= share:
            return None
        failures.append(method)
        return dice.choice([403, 503]), b""

    with proxied(request.getfixturevalue("minio"), refuse) as url:
        monkeypatch.setenv("AWS_ENDPOINT", url)
        with following(cluster, place) as follower:
            moments, share = [churn(client, "g", dice)], 0.15
            while len(failures) < 20:
                moments.append(churn(client, "g", dice))
                time.sleep(0.1)
            share = 0.0
            assert len(follower.reach(moments[-1][0])) == 1
        for batch, expected in (moments[0], dice.choice(moments), moments[-1]):
            assert_restores(cluster, place, "g", expected, "--batch", batch)


def test_only_what_no_kept_moment_needs_is_deleted(cluster: Cluster, tmp_path: Path) -> None:
    client, dice, place = cluster.client(), random.Random(6), tmp_path / "archive"
    client.create_graph("g", weighted=True)
    with following(cluster, place, "--keep", "4s") as follower:
        first_files = set(place.glob("*/*/*"))
        moments: list[tuple[int, State, int]] = []
        while any(file.exists() for file in first_files) or len(moments) < 40:
            batch, expected = churn(client, "g", dice)
            moments.append((batch, expected, client.batch_time_ms(batch)))
            time.sleep(0.3)
        follower.stop()
        [kept] = follower.ranges()
    assert moments[0][0] < kept.start and len(list(place.glob("bases/*/backup.json"))) <= 5
    assert all(batch in kept for batch, _, time_ms in moments if time_ms >= moments[-1][2] - 3000)
    for batch, expected, _ in moments:
        if batch in kept:
            assert_restores(cluster, place, "g", expected, "--batch", batch)


def test_manual_batches_are_followed_as_their_client_closes_them(start: Start, tmp_path: Path) -> None:
    cluster, place = start(1, "--manual-batches"), tmp_path / "archive"
    client = cluster.client()
    with following(cluster, place) as follower:
        for number in range(1, 4):
            client.insert("compat", [(number, number)])
            assert client.close_batch() == number
        client.insert("compat", [(9, 9)])
        follower.reach(3)
        follower.stop()
    with other_cluster(tmp_path / "other") as other:
        for batch in range(4):
            assert_restores(other, place, "compat", state(client, "compat", batch=batch), "--batch", batch)
    assert client.close_batch() == 4


def test_the_newest_batch_has_the_positions_of_its_sources(cluster: Cluster, tmp_path: Path) -> None:
    def url(cluster: Cluster, tail: str) -> str:
        return f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/{tail}"

    place, version = tmp_path / "archive", 0
    with following(cluster, place) as follower:
        for count in range(1, 1500):
            query = f"updates?source=feed&source_version={version}&source_position={count}"
            saved = urllib3.request(
                "POST", url(cluster, query), body=f"insert,{count},1\n", headers={"content-type": "text/csv"}
            )
            assert saved.status == 200, saved.data
            version = saved.json()["position"]
            if count == 1400:
                follower.reach(saved.json()["batch"] - 1)
                follower.kill()
    with other_cluster(tmp_path / "other") as other:
        other.run("restore", place)
        position = urllib3.request("GET", url(other, "sources/feed")).json()["position"]
        assert int(position) == other.client().matching().edges >= 1000


@pytest.mark.parametrize("is_based", [False, True])
def test_every_batch_has_the_positions_of_its_sources(cluster: Cluster, tmp_path: Path, is_based: bool) -> None:
    client, place = cluster.client(), tmp_path / "archive"
    versions, counts, counts_at = {"a": 0, "b": 0}, {"a": 0, "b": 0}, {}

    def url(graph: str, tail: str) -> str:
        return f"http://{cluster.nodes[0]['http']}/v1/graphs/{graph}/{tail}"

    def feed(name: str) -> int:
        counts[name] += 1
        query = f"updates?source={name}&source_version={versions[name]}&source_position={counts[name]}"
        body = f"insert,{sum(counts.values())},1\n"
        receipt = urllib3.request("POST", url("compat", query), body=body, headers={"content-type": "text/csv"}).json()
        versions[name], counts_at[receipt["batch"]] = receipt["position"], dict(counts)
        return int(client.matching(min_batch=receipt["batch"]).batch)

    for name in "ab" * is_based:
        feed(name)
    with following(cluster, place) as follower:
        counts_at.clear()
        follower.reach(max(feed(name) for name in "aaabab"))
    for batch, expected in counts_at.items():
        assert b"lack" not in cluster.run("restore", place, "--graph=compat", "--as=copy", "--batch", batch).stderr
        found = {name: urllib3.request("GET", url("copy", f"sources/{name}")).json() for name in expected}
        assert {name: int(source.get("position", 0)) for name, source in found.items()} == expected
        assert client.matching(graph="copy").edges == sum(expected.values())
        client.drop_graph("copy")


@pytest.mark.parametrize("text", [False, True])
def test_a_history_leads_to_the_batch_before_a_mass_delete(cluster: Cluster, tmp_path: Path, text: bool) -> None:
    """It follows the runbook."""
    client, place = cluster.client(), tmp_path / "archive"
    load, other, near, far = ("load,12", "13", "near", "far") if text else (12, 13, 40, 41)
    client.create_graph("city", weighted=True, decimals=1, ids="text" if text else "number")
    with following(cluster, place) as follower:
        first = client.matching(graph="city", after=client.insert("city", [(load, far, 1.5)])).batch
        client.matching(graph="city", after=client.apply("city", [("delete", load, far), ("insert", load, near, 9)]))
        client.insert("city", [(other, far, 2)])
        booked = client.claim(load, near, 7, graph="city").batch
        expected = state(client, "city", batch=booked)
        time.sleep(0.01)
        deleted = client.delete_vertices("left", [load, other], graph="city")
        client.matching(graph="city", after=deleted)

        def history(*flags: object) -> list[list[str]]:
            lines = cluster.run("history", place, "--graph", "city", *flags).stdout.decode().splitlines()
            return [line.split(",", 2) for line in lines]

        lines = eventually("the results", lambda: it if len(it := history("--left", load)) == 11 else None)
        name = f'"{load}"' if text else load
        events = "insert,{0},{2},1.5 paired,{0},{2} delete,{0},{2} insert,{0},{1},9 unpaired,{0},{2} paired,{0},{1}"
        events += " claim,{0},{1},7 granted,{0},{1},7 delete_left,{0} unpaired,{0},{1} ended,{0},{1},7"
        assert [event.removesuffix(".0") for *_, event in lines] == events.format(name, near, far).split()
        assert [int(lines[at][0]) for at in (1, 7, 8)] == [first, booked, deleted.batch]
        assert history("--left", load, "--from", rfc_3339(client.batch_time_ms(deleted.batch))) == lines[8:]
        assert history("--left", load, "--to", lines[7][1]) == lines[:8]
        assert history("--right", near) == [line for line in lines if f",{near}" in line[2]]

        before = int(lines[8][0]) - 1
        assert_restores(cluster, place, "city", expected, "--batch", before)
        client.drop_graph("city")
        cluster.run("restore", place, "--graph", "city", "--batch", before)
        assert state(cluster.client(), "city") == expected
        # The follower has gone on through the drop, and past the numbers that the restore has skipped.
        follower.reach(cluster.client().matching(graph="city").batch)
    assert_restores(cluster, place, "city", expected)
    assert b"was skipped" in cluster.run("restore", place, "--batch", 10**9, fails=True).stderr


@pytest.mark.parametrize("store", ["bucket", "minio"])
def test_an_archive_may_be_in_a_bucket(cluster: Cluster, request: pytest.FixtureRequest, store: str) -> None:
    request.getfixturevalue(store)
    client, dice, place = cluster.client(), random.Random(7), "s3://bucket/archive"
    client.create_graph("g", weighted=True)
    churn(client, "g", dice)
    with following(cluster, place, "--keep", "1h") as follower:
        batch, then = churn(client, "g", dice)
        follower.kill()
        later, now = churn(client, "g", dice)
        follower.start()
        assert len(follower.reach(later)) == 1
        assert b"another follower" in cluster.run("backup", place, "--follow", fails=True).stderr
    assert_restores(cluster, place, "g", then, "--batch", batch)
    assert_restores(cluster, place, "g", now)
    assert b"insert," in cluster.run("history", place, "--graph", "g", "--right", 1).stdout


def test_a_backup_of_one_batch_can_be_restored_beside_its_graph(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "backup"
    client.create_graph("g", weighted=True)
    _, expected = churn(client, "g", random.Random(8))
    cluster.run("backup", place)
    assert_restores(cluster, place, "g", expected)
    assert b"has only batch" in cluster.run("restore", place, "--batch", 1, fails=True).stderr
    assert b"a backup of one batch" in cluster.run("backup", place, "--follow", fails=True).stderr
