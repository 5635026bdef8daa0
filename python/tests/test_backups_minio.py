"""Backups against MinIO, over plain HTTP. It is in conda-forge, as `minio-server`."""

import json
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import urllib3
from conftest import Cluster, eventually
from proxy import proxied

PLACE = "s3://bucket/monday"


@pytest.fixture
def minio(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """The address of a server with s3://bucket. The environment says how to reach it."""
    if not (program := shutil.which("minio")):
        pytest.skip("there is no minio on the path")
    (tmp_path / "store/bucket").mkdir(parents=True)
    # It stays bound, so that nobody else is given the port. MinIO can still listen on it.
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{holder.getsockname()[1]}"
        keys = {"AWS_ACCESS_KEY_ID": "keeper", "AWS_SECRET_ACCESS_KEY": "the-secret"}
        for name, value in {**keys, "AWS_ENDPOINT": f"http://{address}", "NO_PROXY": "127.0.0.1"}.items():
            monkeypatch.setenv(name, value)
        settings = {"ROOT_USER": "keeper", "ROOT_PASSWORD": "the-secret", "UPDATE": "off", "BROWSER": "off"}
        environment = {f"MINIO_{name}": value for name, value in settings.items()} | {"HOME": str(tmp_path)}

        def is_ready() -> bool:
            with suppress(urllib3.exceptions.HTTPError):
                return urllib3.request("GET", f"http://{address}/minio/health/cluster", retries=False).status == 200
            return False

        words = [program, "server", "--quiet", "--address", address, "store"]
        with subprocess.Popen(words, cwd=tmp_path, env=environment) as server:
            try:
                eventually("MinIO", is_ready)
                yield address
            finally:
                server.kill()


@contextmanager
def denying(address: str, statuses: set[int]) -> Iterator[str]:
    """A proxy that answers reads with 403 in place of `statuses`. Amazon does so for 404, unless the keys may list."""

    def refuse(method: str, _path: str, _body: bytes, status: int | None) -> tuple[int, bytes] | None:
        return (403, b"") if method in ("GET", "HEAD") and status in statuses else None

    with proxied(address, refuse) as url:
        yield url


def assert_a_backup_comes_back(cluster: Cluster) -> None:
    client = cluster.client()
    expected = client.matching(after=client.insert("compat", [(1, 2), (3, 4)])).graph_digest
    cluster.run("backup", PLACE)
    assert b"there already" in cluster.run("backup", PLACE, fails=True).stderr
    assert b"no whole backup" in cluster.run("restore", "s3://bucket/tuesday", fails=True).stderr
    client.drop_graph("compat")
    cluster.run("restore", PLACE, "--graph", "compat")
    assert json.loads(cluster.run("matching", "--json").stdout)["graph_digest"] == expected


@pytest.mark.usefixtures("minio")
def test_an_http_endpoint_needs_no_other_setting_and_no_certificates(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (empty := tmp_path / "no-certificates").mkdir()
    monkeypatch.setenv("SSL_CERT_DIR", str(empty))
    monkeypatch.delenv("SSL_CERT_FILE", raising=False)
    assert_a_backup_comes_back(cluster)


def test_a_backup_needs_no_right_to_list_the_bucket(
    cluster: Cluster, minio: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    with denying(minio, {404}) as endpoint:
        monkeypatch.setenv("AWS_ENDPOINT", endpoint)
        assert_a_backup_comes_back(cluster)


def test_keys_that_may_only_write_do_no_harm_to_the_backup_that_they_cannot_see(
    cluster: Cluster, minio: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert_a_backup_comes_back(cluster)
    cluster.client().insert("compat", [(5, 6)])
    with denying(minio, {200, 404}) as endpoint, monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT", endpoint)
        assert b"403" in cluster.run("backup", PLACE, fails=True).stderr
    cluster.client().drop_graph("compat")
    cluster.run("restore", PLACE, "--graph", "compat")
    assert cluster.client().matching().edges == 2
