"""A moment of an archive is given as it was, or the command says what it lacks."""

import shutil
import time
from pathlib import Path

import pytest
import urllib3
from archives import HOUR_MS, assert_restores, following, other_cluster, rfc_3339, state
from conftest import Cluster, Start, eventually


def test_a_base_is_not_taken_for_that_of_a_dropped_namesake(start: Start, tmp_path: Path) -> None:
    cluster, place = start(1, "--manual-batches"), tmp_path / "archive"
    client = cluster.client()
    client.create_graph("city")
    with following(cluster, place, "--keep", "20s") as follower:
        client.insert("city", [(it, it) for it in range(100)])
        batch = client.close_batch()
        expected = state(client, "city", min_batch=batch)
        follower.reach(batch)
        follower.stop()
        time.sleep(11)  # A base is due after half of what is kept.
        client.drop_graph("city")
        client.create_graph("city")
        bases = set(place.glob("bases/*/backup.json"))
        follower.start()
        eventually("another base", lambda: set(place.glob("bases/*/backup.json")) - bases)
        time.sleep(1.5)
    with other_cluster(tmp_path / "other") as other:
        assert_restores(other, place, "city", expected, "--batch", batch)


def test_history_warns_of_each_part_of_its_time_that_the_archive_lacks(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"

    def write() -> int:
        time.sleep(0.1)
        batch = client.matching(after=client.insert("compat", [(1, 1)])).batch
        return client.batch_time_ms(batch)

    def warnings(from_ms: int, to_ms: int) -> bytes:
        times = "--from", rfc_3339(from_ms), "--to", rfc_3339(to_ms)
        return cluster.run("history", place, "--graph", "compat", "--left", 1, *times).stderr

    with following(cluster, place) as follower:
        before = write()
        follower.stop()
        for words in ("down", "force-recovery --accept-data-loss", "up"):
            cluster.run(*words.split())
        client = cluster.client()
        missed = write()
        write()
        follower.start()
        eventually("a second span", lambda: len(follower.ranges()) == 2)
        after = write()
        follower.stop()
    assert b"has a gap after" in warnings(before, missed) and b"has a gap after" in warnings(missed, after)
    assert b"begins with" in warnings(before - HOUR_MS, before) and b"ends with" in warnings(after, after + HOUR_MS)
    assert warnings(before, before) == warnings(after, after) == b""


def test_a_source_that_was_forgotten_later_is_restored_or_warned_of(cluster: Cluster, tmp_path: Path) -> None:
    client, place = cluster.client(), tmp_path / "archive"

    def ask(target: Cluster, method: str, tail: str, body: str | None = None) -> urllib3.BaseHTTPResponse:
        url = f"http://{target.nodes[0]['http']}/v1/graphs/compat/{tail}"
        return urllib3.request(method, url, body=body, headers={"Content-Type": "text/csv"})

    def write(version: int, position: str) -> dict[str, int]:
        query = f"source=feed&source_version={version}&source_position={position}"
        return dict(ask(cluster, "POST", f"updates?{query}", f"insert,{version},1").json())

    with following(cluster, place) as follower:
        first = write(0, "one")
        follower.stop()
        batch = client.matching(min_batch=write(first["position"], "two")["batch"]).batch
        assert ask(cluster, "DELETE", "sources/feed").status == 200
        later = client.betweenness(after=client.insert("routes", [(1, 2, 1)])).batch
        follower.start()
        follower.reach(later)
    with other_cluster(tmp_path / "other") as other:
        done = other.run("restore", place, "--graph", "compat", "--batch", batch)
        assert b"lacks the positions" in done.stderr or ask(other, "GET", "sources/feed").json()["position"] == "two"


def test_a_copy_is_filled_before_it_gets_the_quota(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.client()
    client.create_graph("city")
    expected = state(client, "city", after=client.insert("city", [(it, it) for it in range(20_000)]))
    client.set_quota("city", 1 << 20)
    cluster.run("backup", tmp_path / "backup")
    client.create_graph("twin", max_bytes=1 << 20)
    for copy, *flags in (["copy"], ["copy", "--again"], ["twin"]):
        cluster.run("restore", tmp_path / "backup", "--graph", "city", "--as", copy, *flags)
        assert state(client, copy) == expected and client.graphs()[copy] == client.graphs()["city"]


def test_a_base_may_have_more_claims_on_a_truck_than_its_one_place(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.client()
    client.apply("compat", [("capacity", 40, 2), ("insert", 1, 40), ("insert", 2, 40)])
    assert client.claim(1, 40, 7) and client.claim(2, 40, 8)
    expected = state(client, "compat", after=client.apply("compat", [("capacity", 40, 1)]))
    with following(cluster, tmp_path / "archive") as follower:
        follower.stop()
    assert_restores(cluster, tmp_path / "archive", "compat", expected)


def test_a_salvage_and_an_archive_are_not_mistaken_for_each_other(cluster: Cluster, tmp_path: Path) -> None:
    place = tmp_path / "archive"
    with following(cluster, place) as follower:
        follower.stop()
    cluster.run("backup", tmp_path / "backup")
    cluster.run("down")
    assert b"there is a backup there already" in cluster.run("salvage", place, fails=True).stderr
    shutil.copytree(tmp_path / "backup", place, dirs_exist_ok=True)
    assert b"both an archive and a backup" in cluster.run("restore", place, fails=True).stderr


def test_a_follower_does_not_take_a_graph_that_its_flags_leave_out_for_dropped(
    cluster: Cluster, tmp_path: Path
) -> None:
    with following(cluster, tmp_path / "archive", "--graph", "compat") as follower:
        follower.stop()
    done = cluster.run("backup", tmp_path / "archive", "--follow", "--graph", "compatt", fails=True)
    assert b"follows compat, which --graph leaves out" in done.stderr


def test_a_backup_of_an_earlier_batch_has_no_graph_that_has_got_its_name_since(
    cluster: Cluster, tmp_path: Path
) -> None:
    client = cluster.client()
    client.create_graph("town")
    client.matching(graph="town", after=client.insert("town", [(1, 1), (2, 2)]))
    client.drop_graph("town")
    client.create_graph("city")
    batch = client.matching(graph="city", after=client.insert("city", [(5, 5)])).batch
    client.drop_graph("city")
    client.undrop_graph("town", "city")
    assert b"city was not yet undropped" in cluster.run("backup", tmp_path / "a", "--batch", batch, fails=True).stderr
    assert b"city: 2 edges" in cluster.run("backup", tmp_path / "b").stdout


@pytest.mark.parametrize("purge", [False, True])
@pytest.mark.parametrize("flags", [[], ["--manual-batches"]])
def test_a_backup_of_an_earlier_batch_leaves_out_no_graph_that_was_dropped_since(
    start: Start, tmp_path: Path, purge: bool, flags: list[str]
) -> None:
    cluster = start(1, *flags)
    client = cluster.client()

    def publish(graph: str) -> int:
        batch = client.insert(graph, [(1, 1)]).batch
        return client.matching(graph=graph, min_batch=client.close_batch() if flags else batch).batch

    client.create_graph("city")
    batch = publish("city")
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs/city?purge={str(purge).lower()}"
    assert urllib3.request("DELETE", url).status == 200
    assert b"after batch" in cluster.run("backup", tmp_path / "a", "--batch", batch, fails=True).stderr
    client.create_graph("city")
    cluster.run("backup", tmp_path / "a", "--batch", batch, "--graph", "city", fails=True)
    cluster.run("backup", tmp_path / "a", "--batch", batch, "--graph", "compat")
    later = publish("compat")
    assert b"city: 0 edges" in cluster.run("backup", tmp_path / "b", "--batch", later).stdout


FORGOTTEN = pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/moment-lacks-positions.md")


@pytest.mark.parametrize("other_count", [0, pytest.param(9, marks=FORGOTTEN)])
def test_every_batch_has_the_sources_that_come_and_go_without_updates(
    cluster: Cluster, tmp_path: Path, other_count: int
) -> None:
    client, place, url = cluster.client(), tmp_path / "archive", f"http://{cluster.nodes[0]['http']}/v1/graphs"
    expected: dict[int, str | None] = {}

    def write(name: str, version: int, position: str, body: str = "") -> int:
        target = f"{url}/compat/updates?source={name}&source_version={version}&source_position={position}"
        return int(urllib3.request("POST", target, body=body, headers={"content-type": "text/csv"}).json()["position"])

    def expect(position: str | None) -> int:
        batch = client.matching(after=client.insert("compat", [(len(expected), 1)])).batch
        expected[batch] = position
        return batch

    with following(cluster, place) as follower:
        follower.stop()
        expect(None)
        version = write("feed", 0, "one")
        expect("one")
        write("feed", version, "two", "insert,99,1")
        expect("two")
        assert urllib3.request("DELETE", f"{url}/compat/sources/feed").status == 200
        expect(None)
        for other in range(other_count):
            write(f"other-{other}", 0, "p" * 4_000)
        last = expect(None)
        follower.start()
        follower.reach(last)
    for batch, position in expected.items():
        if b"lack" in cluster.run("restore", place, "--graph=compat", "--as=copy", "--batch", batch).stderr:
            raise LookupError(batch)
        assert urllib3.request("GET", f"{url}/copy/sources/feed").json().get("position") == position
        client.drop_graph("copy")


def test_no_batch_has_the_sources_of_a_later_one_without_updates(cluster: Cluster, tmp_path: Path) -> None:
    client, place, url = cluster.client(), tmp_path / "archive", f"http://{cluster.nodes[0]['http']}/v1/graphs"
    expected: dict[int, list[str | None]] = {}

    def write(name: str, version: int, position: str, body: str = "") -> int:
        target = f"{url}/city/updates?source={name}&source_version={version}&source_position={position}"
        return int(urllib3.request("POST", target, body=body, headers={"content-type": "text/csv"}).json()["position"])

    def expect(*positions: str | None) -> None:
        expected[client.matching(after=client.insert("compat", [(len(expected), 1)])).batch] = list(positions)

    client.create_graph("city")
    with following(cluster, place) as follower:
        follower.stop()
        write("feed", 0, "old", "insert,1,1")
        expect("old", None)
        assert urllib3.request("DELETE", f"{url}/city/sources/feed").status == 200
        expect(None, None)
        write("feed", 0, "new")
        expect("new", None)
        version = write("other", 0, "first")
        expect("new", "first")
        version = write("other", version, "second")
        expect("new", "second")
        write("other", version, "third")
        last = client.matching(after=client.insert("compat", [(99, 1)])).batch
        follower.start()
        follower.reach(last)
    for batch, positions in expected.items():
        assert b"lack" not in cluster.run("restore", place, "--graph=city", "--as=copy", "--batch", batch).stderr
        sources = [urllib3.request("GET", f"{url}/copy/sources/{name}").json() for name in ("feed", "other")]
        assert [source.get("position") for source in sources] == positions
        client.drop_graph("copy")
