"""Backups against rclone's S3 server, which checks signatures, over HTTPS."""

import itertools
import json
import re
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually

from roundhouse import Client


@pytest.fixture
def bucket(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    """The folder behind s3://bucket. The environment says how to reach it."""
    monkeypatch.chdir(tmp_path)
    Path("store/bucket").mkdir(parents=True)
    Path("config.json").write_text(json.dumps({"hosts": ["127.0.0.1"], "keys": "keys"}))
    subprocess.run([PROGRAM, "keys", "--config", "config.json"], check=True)
    words = "serve s3 store --addr 127.0.0.1:0 --auth-key keeper,the-secret"
    words += " --cert keys/gateway.pem --key keys/gateway.pem"
    rclone = Path(sys.executable).with_name("rclone")
    with subprocess.Popen([rclone, *words.split()], stderr=subprocess.PIPE, text=True) as server:
        assert server.stderr
        endpoint = next(found[0] for line in server.stderr if (found := re.search(r"https://[\d.:]+", line)))
        access = {"AWS_ACCESS_KEY_ID": "keeper", "AWS_SECRET_ACCESS_KEY": "the-secret", "AWS_ENDPOINT": endpoint}
        for name, value in {**access, "SSL_CERT_FILE": "keys/ca.pem", "NO_PROXY": "127.0.0.1"}.items():
            monkeypatch.setenv(name, value)
        yield tmp_path / "store/bucket"
        server.terminate()


def back_up_an_earlier_batch(source: Cluster, writer: Client, place: str) -> int:
    """Backs up a batch that has another after it, and returns it.

    A job that happens to be slow ends in a checkpoint, and the batches before that are rightly refused. So then, and
    only then, this goes on to the next batch.
    """
    for _ in range(20):
        writer.insert("routes", [(1, 2, 30), (2, 3, 40)])
        batch = writer.close_batch()
        writer.delete_vertices("routes", [1])
        writer.matching(min_batch=writer.close_batch())
        done = source.attempt("backup", place, "--batch", batch)
        if done.returncode == 0:
            return batch
        assert f"before the newest checkpoint, which is at batch {batch + 1}" in done.stderr.decode(), done
    pytest.fail("every job ended in a checkpoint")


def test_a_backup_goes_to_s3_and_back(start: Start, bucket: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    source, target = start(1, "--manual-batches"), Cluster(bucket.parents[1] / "target")
    writer = source.client()
    writer.insert("compat", [(load, load // 3) for load in range(50_000)])
    batch = back_up_an_earlier_batch(source, writer, "s3://bucket/every day/monday")
    expected = [writer.matching(batch=batch).graph_digest, writer.betweenness(batch=batch).graph_digest]
    assert json.loads((bucket / "every day/monday/backup.json").read_text())["batch"] == batch
    assert b"there already" in source.run("backup", "s3://bucket/every day/monday", fails=True).stderr
    try:
        target.run("up", "--nodes", 1)
        assert b"no whole backup" in target.run("restore", "s3://bucket/tuesday", fails=True).stderr
        target.run("restore", "s3://bucket/every day/monday")
        assert [target.client().matching().graph_digest, target.client().betweenness().graph_digest] == expected
    finally:
        target.run("down")

    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another")
    assert b"403" in source.run("backup", "s3://bucket/tuesday", fails=True).stderr


@pytest.mark.parametrize("flags", [(), ("--manual-batches",)])
def test_a_source_comes_back_at_the_position_that_goes_with_the_edges(
    start: Start, tmp_path: Path, flags: tuple[str, ...]
) -> None:
    """A source inserts one edge with each step, all through the backup. Its position counts them."""
    cluster, done = start(1, *flags), threading.Event()
    graph = f"http://{cluster.nodes[0]['http']}/v1/graphs/compat"

    def feed() -> None:
        version = 0
        for count in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
            url = f"{graph}/updates?source=offers&source_version={version}&source_position={count}"
            body, headers = f"insert,{count},{count}", {"Content-Type": "text/csv"}
            while (
                answer := urllib3.request("POST", url, body=body, headers=headers, timeout=PATIENCE_S)
            ).status != 200:
                assert answer.status in (429, 503), answer.data
            version = answer.json()["position"]

    with ThreadPoolExecutor(1) as pool:
        feeding = pool.submit(feed)
        try:
            eventually("some edges", lambda: cluster.saved_updates() > 10)
            if flags:
                cluster.client().close_batch()
            cluster.run("backup", tmp_path / "backup")
        finally:
            done.set()
        feeding.result()
    cluster.run("drop", "compat")
    cluster.run("restore", tmp_path / "backup", "--graph", "compat")
    restored = urllib3.request("GET", f"{graph}/sources/offers", timeout=PATIENCE_S).json()
    assert restored.get("position") == str(cluster.client().matching().edges)


def test_a_backup_of_a_batch_that_a_source_has_left_behind_says_so(start: Start, tmp_path: Path) -> None:
    cluster = start(1)
    step = (
        f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/updates?source=offers&source_version=0&source_position=1"
    )
    # It has no updates, so no checkpoint can put batch 0 out of reach.
    eventually("its receipt", lambda: urllib3.request("POST", step, headers={"Content-Type": "text/csv"}).status == 200)
    warning = b"lacks the positions of the sources of compat"
    assert warning in cluster.run("backup", tmp_path / "early", "--batch", 0).stderr
    assert warning not in cluster.run("backup", tmp_path / "now").stderr
    cluster.run("drop", "compat")
    assert warning in cluster.run("restore", tmp_path / "early").stderr
    # A client that found no source would begin afresh, and apply records twice or miss those that have been discarded.
    restored = urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/sources/offers")
    assert restored.status == 200
    assert restored.json()["position"].startswith("lost")
    assert urllib3.request("POST", step, headers={"Content-Type": "text/csv"}).status == 409


def test_of_backups_that_end_together_on_a_store_that_ignores_conditions_one_stands(
    cluster: Cluster, bucket: Path
) -> None:
    with ThreadPoolExecutor() as pool:
        for day in range(6):
            attempts = [pool.submit(cluster.attempt, "backup", f"s3://bucket/{day}") for _ in range(2)]
            assert sum(it.result().returncode == 0 for it in attempts) == (bucket / f"{day}/backup.json").exists()
    assert any(bucket.glob("*/backup.json"))


def test_parts_get_names_of_their_own_on_a_store_that_ignores_conditions(
    cluster: Cluster, client: Client, bucket: Path
) -> None:
    digest = client.matching(after=client.insert("compat", [(1, 2)])).graph_digest
    cluster.run("backup", "s3://bucket/monday")
    run = json.loads((bucket / "monday/backup.json").read_text())["run"]
    assert {file.name for file in (bucket / "monday").iterdir()} == {"backup.json", f"compat-00000000.{run}.csv.gz"}
    client.drop_graph("compat")
    cluster.run("restore", "s3://bucket/monday")
    assert client.matching().graph_digest == digest
