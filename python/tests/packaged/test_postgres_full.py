"""from-postgres shows no transaction in part, also while deletes overtake in a full cluster."""

import json
import math
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import urllib3
from conftest import PATIENCE_S, Cluster, eventually
from services import Connect, Connector, Postgres, digest
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_stops import await_slot, filler, rows, stop


class Gate(Cluster):
    """A way to a cluster, by which it seems full for as long as `is_full` is set."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(folder)
        self.is_full = False
        self.inserts_max = math.inf
        """As under a quota, a request with more inserts is refused."""
        self.passes_net_deletes = False
        """Whether a request with more deletes than inserts is let through all the same."""
        self.saved: list[list[str]] = []
        """The lines of each request that was let through."""
        self.asked: list[tuple[str, str]] = []
        """The path and the body of each."""
        gate, node = self, cluster.nodes[0]

        class Handler(BaseHTTPRequestHandler):
            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                insert_count = body.count(b"insert")
                makes_room = gate.passes_net_deletes and body.count(b"delete") > insert_count
                if insert_count > (0 if gate.is_full else gate.inserts_max) and not makes_room:
                    status, data = 507, b'{"error": {"code": "full", "message": "it is full"}}'
                    headers = {"content-type": "application/json"}
                else:
                    url, asked = f"http://{node['http']}{self.path}", dict(self.headers) | {"host": node["http"]}
                    answer = urllib3.request(self.command, url, body=body or None, headers=asked, timeout=PATIENCE_S)
                    status, data = answer.status, answer.data
                    headers = {name: answer.headers[name] for name in answer.headers if "roundhouse" in name.lower()}
                if status == 200:
                    gate.asked.append((self.path, body.decode()))
                if status == 200 and body:
                    gate.saved.append(body.decode().split())
                with suppress(OSError):
                    self.send_response_only(status)
                    for name, value in (headers | {"content-length": str(len(data)), "connection": "close"}).items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(data)

            do_GET = do_POST = relay

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        entry = node | {"http": f"127.0.0.1:{self.server.server_address[1]}"}
        (folder / "cluster.json").write_text(json.dumps({"nodes": [entry]}))
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def lines(self) -> list[str]:
        return [line for request in self.saved for line in request]


@pytest.fixture
def gate(cluster: Cluster, tmp_path: Path) -> Iterator[Gate]:
    yield (gate := Gate(cluster, tmp_path))
    gate.server.shutdown()


def block(gate: Gate, postgres: Postgres, connect: Connect) -> Connector:
    """Feeds the rows 1 to 3, and then has the cluster refuse those from 10 on, which fill more than one request."""
    postgres.sql(f"{EDGES}; {rows(1, 3)}")
    connector = connect(gate, *feeding(postgres))
    await_slot(postgres)
    gate.is_full = True
    postgres.sql(rows(10, 20_000))
    eventually("a refusal", lambda: "full" in connector.output)
    return connector


def test_only_whole_transactions_overtake(cluster: Cluster, gate: Gate, postgres: Postgres, connect: Connect) -> None:
    connector = block(gate, postgres, connect)
    postgres.sql("UPDATE edges SET dst = 7 WHERE src = 1")
    postgres.sql("UPDATE edges SET dst = 7 WHERE src = 2")
    postgres.sql("DELETE FROM edges WHERE src IN (2, 3, 10)")
    eventually("the deletes", lambda: {"delete,2,2", "delete,3,3", "delete,10,10"} <= set(gate.lines()))
    assert "delete,1,1" not in gate.lines()

    # An insert of the row 10 would now undo a part of the last transaction.
    stop(connector, postgres)
    gate.is_full = False
    connect(gate, *feeding(postgres))
    await_table(cluster.client(), postgres)
    await_slot(postgres)
    assert not any(line.startswith(("insert,10,", "insert,2,7")) for line in gate.lines())
    assert any("delete,1,1" in request and "insert,1,7" in " ".join(request) for request in gate.saved)


def test_a_server_that_lost_deletes_which_overtook_stops_it(gate: Gate, postgres: Postgres, connect: Connect) -> None:
    connector = block(gate, postgres, connect)
    postgres.save_copy()
    postgres.sql("DELETE FROM edges WHERE src = 3")
    eventually("the delete", lambda: "delete,3,3" in gate.lines())
    connector.kill()
    postgres.go_back()
    postgres.sql(f"{filler(1_000_000)}; {rows(5, 1)}")
    gate.is_full = False
    connector = connect(gate, *feeding(postgres))
    eventually("its end", lambda: not connector.is_running or any("insert,5," in line for line in gate.lines()))
    assert not connector.is_running and "has gone back" in connector.failure()


def test_a_request_that_can_never_fit_is_sent_in_whole_transactions(
    cluster: Cluster, gate: Gate, postgres: Postgres, connect: Connect
) -> None:
    gate.inserts_max = 500
    postgres.sql(f"{EDGES}; {rows(1, 1000)}")
    connector = connect(gate, *feeding(postgres))
    await_table(cluster.client(), postgres)
    connector.kill()
    gate.saved.clear()
    for first in range(1001, 31_000, 300):
        postgres.sql(rows(first, 300))
    connect(gate, *feeding(postgres))
    await_table(cluster.client(), postgres)
    assert cluster.saved_updates() == 31_000 and set(map(len, gate.saved[1:])) == {300}


def test_deletes_overtake_although_a_copy_is_due_before_them(
    cluster: Cluster, gate: Gate, postgres: Postgres, connect: Connect
) -> None:
    (client := cluster.client()).create_graph("g", weighted=True)
    postgres.sql(f"{EDGES}; {rows(1, 3)}; ALTER TABLE edges ADD weight int DEFAULT 1")
    connector = connect(gate, *feeding(postgres, "--graph", "g"))
    eventually("the rows", lambda: client.matching(graph="g").edges == 3)
    gate.is_full = True
    postgres.sql(rows(4, 5))
    postgres.sql("ALTER TABLE edges ALTER weight TYPE bigint USING 7")
    eventually("an audit", lambda: "will be copied again" in connector.output)
    postgres.sql("DELETE FROM edges WHERE src = 1")
    eventually("the delete", lambda: any(line.startswith("delete,1,") for line in gate.lines()))
    gate.is_full, wanted = False, digest(postgres.sql("TABLE edges"))
    eventually("the new weights", lambda: client.matching(graph="g").graph_digest == wanted)


STUCK = pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/feed-stuck-at-a-quota.md")


@pytest.mark.parametrize("row_count", [100, pytest.param(1_000, marks=STUCK)])
def test_one_transaction_may_set_more_weights_than_a_quota_has_room_for_edges(
    cluster: Cluster, postgres: Postgres, connect: Connect, row_count: int
) -> None:
    (client := cluster.client()).create_graph("g", weighted=True, max_bytes=4 << 20)
    postgres.sql(f"{EDGES}; {rows(1, row_count)}; ALTER TABLE edges ADD weight int DEFAULT 1")
    connector = connect(cluster, *feeding(postgres, "--graph", "g"))
    eventually("the rows", lambda: client.matching(graph="g").edges == row_count)
    count, times = connector.output.count("still full"), 14_000 // row_count
    postgres.sql("UPDATE edges SET weight = weight + 1;" * times)

    def weight() -> float:
        return client.matching(graph="g").weight

    eventually("an outcome", lambda: weight() > row_count or connector.output.count("still full") > count)
    # It tries a smaller request a second after it has given up on the whole.
    deadline = time.monotonic() + 10
    eventually("that", lambda: weight() > row_count or time.monotonic() > deadline)
    if weight() == row_count:
        raise LookupError(connector.output)
    assert weight() == row_count * (1 + times)


@STUCK
def test_a_delete_makes_room_although_its_transaction_also_inserts(
    gate: Gate, postgres: Postgres, connect: Connect
) -> None:
    block(gate, postgres, connect)
    gate.passes_net_deletes = True
    postgres.sql(f"DELETE FROM edges WHERE src < 3; {rows(5, 1)}")
    postgres.sql("DELETE FROM edges WHERE src = 3")
    eventually("the later delete", lambda: "delete,3,3" in gate.lines())
    if "delete,1,1" not in gate.lines():
        raise LookupError("it waits for room")
