"""Two backups that end at once, against a model of S3's conditional writes."""

import re
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import Cluster

PLACE, MANIFEST = "s3://bucket/monday", "/bucket/monday/backup.json"


class Store:
    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self.missing_status = 404
        self.refuses_conditions = False
        self.failures: list[int] = []
        """The statuses of the next conditional writes of the manifest."""
        self.rival: bytes | None = None
        """The manifest of a write that is under way, and lands just before the next one that does not fail."""

    def put(self, path: str, body: bytes, is_conditional: bool) -> int:
        if is_conditional and self.refuses_conditions:
            return 400
        if path == MANIFEST and is_conditional and self.failures:
            return self.failures.pop()
        if path == MANIFEST and self.rival:
            self.files[path], self.rival = self.rival, None
        if is_conditional and path in self.files:
            return 412
        self.files[path] = body
        return 200


@pytest.fixture
def store(monkeypatch: pytest.MonkeyPatch) -> Iterator[Store]:
    model = Store()

    class Handler(BaseHTTPRequestHandler):
        def serve(self) -> None:
            body, status, answer = self.rfile.read(int(self.headers.get("Content-Length", 0))), 200, b""
            if self.command == "PUT":
                status = model.put(self.path, body, "If-None-Match" in self.headers)
            elif self.command == "POST":
                (key,) = re.findall("<Key>(.*?)</Key>", body.decode())
                model.files.pop(f"/bucket/{key}", None)
                answer = f"<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>".encode()
            elif self.path in model.files:
                answer = model.files[self.path]
            else:
                status = model.missing_status
            self.send_response_only(status)
            for name, value in {
                "Content-Length": len(answer),
                "ETag": 1,
                "Last-Modified": self.date_time_string(),
            }.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else answer)

        do_GET = do_HEAD = do_PUT = do_POST = serve

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        keys = {"AWS_ACCESS_KEY_ID": "keeper", "AWS_SECRET_ACCESS_KEY": "the-secret", "NO_PROXY": "127.0.0.1"}
        for name, value in {**keys, "AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}"}.items():
            monkeypatch.setenv(name, value)
        yield model
        server.shutdown()


@pytest.mark.parametrize("missing_status", [404, 403], ids=["may list", "may not list"])
@pytest.mark.parametrize("failures", [[409], [409, 409, 409], [400]])
def test_a_backup_never_replaces_one_whose_manifest_was_under_way(
    cluster: Cluster, store: Store, missing_status: int, failures: list[int]
) -> None:
    cluster.run("backup", PLACE)
    rival = store.rival = store.files.pop(MANIFEST)
    cluster.client().insert("compat", [(1, 2)])
    store.missing_status, store.failures = missing_status, failures.copy()
    said = cluster.run("backup", PLACE, fails=True).stderr
    assert (b"there already" if 409 in failures else b"400") in said
    assert store.files.get(MANIFEST, rival) == rival


@pytest.mark.parametrize("trouble", ["a rival that fails", "no conditions"])
def test_a_backup_that_has_no_rival_left_is_written(cluster: Cluster, store: Store, trouble: str) -> None:
    store.failures, store.refuses_conditions = [409, 409], trouble == "no conditions"
    cluster.client().insert("compat", [(1, 2)])
    cluster.run("backup", PLACE)
    cluster.client().drop_graph("compat")
    cluster.run("restore", PLACE, "--graph", "compat")
    assert cluster.client().matching().edges == 1
