"""What the client makes of answers that a real cluster gives only by chance."""

import socket
import threading
import time
import tracemalloc
from array import array
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from typing import Any
from unittest.mock import Mock

import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import Cluster
from proxy import proxied
from urllib3 import PoolManager
from urllib3.exceptions import ProtocolError, SSLError

from roundhouse import Client, Forgotten, HistoryChanged, Receipt, Refused, RoundhouseError, Unavailable

CONFLICT = b'{"error": {"from": "roundhouse", "code": "conflict", "message": "m"}}'


def answer(status: int, body: bytes = CONFLICT, more: str = "") -> bytes:
    head = f"HTTP/1.1 {status} -\r\n{more}Connection: close\r\nRetry-After: 0\r\nRoundhouse-Batch: 7\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


HANG_UP = b""
RECEIPT = answer(200, b'{"batch": 7, "position": 1}')


@contextmanager
def scripted(*answers: bytes, tickets: list[str] | None = None) -> Iterator[tuple[Client, list[tuple[str, bytes]]]]:
    """A client of a gateway that gives these answers, and the requests that it has got. It notes their `tickets`."""
    script = list(answers)
    requests: list[tuple[str, bytes]] = []
    owed_looks: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            # A release asks its own graph, once, whether its batch has claims.
            if self.path in owed_looks:
                owed_looks.remove(self.path)
                self.wfile.write(answer(200, b'{"claims_through": 0}'))
                return
            requests.append((self.path, self.rfile.read(int(self.headers.get("Content-Length", 0)))))
            if tickets is not None:
                tickets.append(self.headers["Roundhouse-Ticket"])
            if b"release" in requests[-1][1] and script[0] == RECEIPT:
                owed_looks.append(self.path.partition("/updates")[0] + "/state")
            self.wfile.write(script.pop(0))

        do_POST = do_PUT = do_DELETE = do_GET

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield Client(f"127.0.0.1:{server.server_port}"), requests
        finally:
            server.shutdown()
    assert not script and not owed_looks


def test_a_write_in_doubt_is_repeated_unchanged_until_its_outcome_is_known() -> None:
    with scripted(answer(429), HANG_UP, answer(507), answer(401), answer(503), RECEIPT) as (client, requests):
        assert client.insert("compat", [(1, 2)]).batch == 7
    assert len(set(requests)) == 1


def test_a_read_that_gets_429_tries_every_gateway_and_then_waits(monkeypatch: pytest.MonkeyPatch) -> None:
    crowded, pauses = answer(429).replace(b"Retry-After: 0", b"Retry-After: 3"), list[float]()
    monkeypatch.setattr(time, "sleep", pauses.append)
    with scripted(crowded, answer(200, b"1,40,7\n")) as (first, _), scripted(crowded) as (second, _):
        client = Client(first._gateways._urls + second._gateways._urls)
        client._gateways._turn = 0
        assert list(client.claims()) == [(1, 40, 7)]
    assert len(pauses) == 2 and pauses[0] == 0 and 3 <= pauses[1] <= 6


def test_a_table_whose_first_rows_a_forced_recovery_has_lost_counts_none_as_saved() -> None:
    lost = answer(409, b'{"error": {"from": "roundhouse", "code": "conflict", "message": "its latest seq is 0: m"}}')
    with scripted(RECEIPT, lost, RECEIPT) as (client, requests):
        with pytest.raises(Refused, match="whole table again") as caught:
            client.insert("compat", {"src": np.arange(30_000), "dst": np.arange(30_000) + 1})
        client.insert("compat", [(1, 2)])
    assert caught.value.saved_rows == 0 and [seq for _, seq in routes(requests)] == ["1", "2", "1"]


def test_a_full_cluster_refuses_without_using_up_the_number() -> None:
    with scripted(answer(429), answer(507)) as (client, _), pytest.raises(Refused):
        client.insert("compat", [(1, 2)])
    assert client.next_seq == 1 and client.resume() is None


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_request_that_is_sent_early_is_applied_only_behind_its_own_forerunner(is_refused: bool) -> None:
    """The second of three is refused. Or its answer is lost, and its repeat comes too late."""
    second = [answer(400)] if is_refused else [HANG_UP, answer(409)]
    producers, third_has_come = list[str](), threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            producer, seq = self.path.split("&seq=")
            producers.append(producer)
            if seq == "3":
                third_has_come.set()
            self.wfile.write(second.pop(0) if seq == "2" and third_has_come.wait(10) else RECEIPT)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            client = Client(f"127.0.0.1:{server.server_port}")
            with pytest.raises(Refused, match="first 20000 rows") if is_refused else nullcontext():
                client.insert("compat", {"src": np.arange(50_000), "dst": np.arange(50_000) + 1})
            client.insert("compat", [(1, 2)])
        finally:
            server.shutdown()
    assert not second and (len(set(producers)), client.next_seq) == ((2, 2) if is_refused else (1, 5))


def test_a_body_that_is_slow_to_send_is_given_more_time() -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            time.sleep(1)
            with suppress(OSError):
                self.rfile.read(int(self.headers["Content-Length"]))
                self.wfile.write(RECEIPT)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            gateways = Client(f"127.0.0.1:{server.server_port}")._gateways
            # It is more than the sockets' buffers hold.
            assert gateways.call("/", lambda response: response.status, body=bytes(32 << 20), timeout_s=0.2) == 200
        finally:
            server.shutdown()


def test_silent_gateways_that_come_in_a_row_cost_one_timeout() -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(RECEIPT)

    with ExitStack() as stack:
        silent = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        ports = [each.getsockname()[1] for each in silent] + [server.server_port]
        gateways = Client([f"127.0.0.1:{port}" for port in ports])._gateways
        gateways._turn, gateways.patience_s = 0, 5
        # One after another, they would take 7.5 s.
        assert gateways.call("/", lambda response: response.status, timeout_s=0.5) == 200


def test_an_attempt_that_the_deadline_cuts_short_does_not_hide_the_reason(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, errors = [0.0], [SSLError("an unknown issuer"), ProtocolError("timed out")]

    def request(*_: object, **__: object) -> None:
        clock[0] += 59.99
        raise errors.pop(0)

    monkeypatch.setattr(PoolManager, "request", request)
    monkeypatch.setattr(time, "monotonic", lambda: clock[0])
    with pytest.raises(Unavailable, match="an unknown issuer"):
        Client("127.0.0.1:1").status()


def test_closing_a_batch_is_not_repeated() -> None:
    with scripted(HANG_UP) as (client, _), pytest.raises(Unavailable):
        client.close_batch()


def test_a_cut_stream_is_fetched_again_and_later_reads_do_not_go_back() -> None:
    whole = answer(200, b"+,1,2\n+,3,4\n")
    with scripted(whole[:-6], whole, answer(200, b"")) as (client, requests):
        assert list(client.changes(0).added) == [(1, 2), (3, 4)]
        client.changes(0, min_batch=1)
    assert "min_batch=7" in requests[-1][0]


def test_a_subscriber_drops_half_a_batch_and_starts_afresh_once_it_is_too_late() -> None:
    half = b"event: changes\ndata: +,1,2\n\nevent: batch\n"
    fresh = b'event: snapshot\ndata: {}\n\nevent: changes\ndata: +,3,4\n\nevent: batch\ndata: {"batch": 9}\n\n'
    with scripted(answer(200, half), answer(410), answer(200, fresh)) as (client, requests):
        changes = next(client.subscribe(since=5))
    assert (changes.batch, changes.is_snapshot, list(changes.added)) == (9, True, [(3, 4)])
    assert [path.partition("?")[2] for path, _ in requests] == ["from=5", "from=5", ""]


GRANTED = answer(200, b'{"batch": 6, "granted": true}')


def routes(requests: list[tuple[str, bytes]]) -> list[tuple[str, str]]:
    """The last word of each request's path, and its `seq`."""
    return [(path.partition("?")[0].rpartition("/")[2], path.rpartition("=")[2]) for path, _ in requests]


def test_a_claim_is_repeated_while_it_is_unknown_and_made_anew_while_it_is_contended() -> None:
    contended = answer(200, b'{"batch": 5, "granted": false, "reason": "contended"}')
    full = answer(200, b'{"batch": 9, "granted": false, "reason": "right_full"}')
    with scripted(HANG_UP, answer(503), contended, GRANTED, full) as (client, requests):
        assert client.claim(12, 40, 7)
        assert not (refused := client.claim(13, 40, 7)) and refused.reason == "right_full"
    assert [seq for _, seq in routes(requests)] == ["1", "1", "1", "2", "3"]


def test_a_release_never_overtakes_a_claim_of_unknown_outcome() -> None:
    with scripted(GRANTED, RECEIPT) as (client, requests):
        client._gateways.patience_s = 0
        with pytest.raises(Unavailable):
            client.claim(12, 40, 7)
        with pytest.raises(Unavailable):
            client.claim(13, 40, 7)
        client._gateways.patience_s = 60
        with pytest.raises(RoundhouseError, match="unknown"):
            client.insert("compat", [(13, 40)])
        client.release(12, 40, 7)
    assert routes(requests) == [("claims", "1"), ("updates", "2")] and b'"12"' in requests[0][1]


@contextmanager
def outage(client: Client) -> Iterator[None]:
    client._gateways.patience_s = 0
    with pytest.raises(Unavailable):
        yield
    client._gateways.patience_s = 60


@pytest.mark.parametrize("is_resumed", [True, False])
def test_a_release_that_could_not_settle_its_claim_is_still_made(is_resumed: bool) -> None:
    with scripted(GRANTED, RECEIPT) as (client, requests):
        with outage(client):
            client.claim(12, 40, 7)
        with outage(client):
            client.release(12, 40, 7)
        with outage(client):
            client.resume()
        assert client.resume() if is_resumed else client.release(12, 40, 7)
        assert client.resume() is None
    assert routes(requests) == [("claims", "1"), ("updates", "2")]


def test_a_resumed_release_still_looks_whether_a_claim_has_outlasted_it() -> None:
    with scripted(RECEIPT) as (client, _):
        with outage(client):
            client.release(12, 40, 7)
        assert client.resume()


def test_a_write_that_had_yet_to_learn_its_graphs_definition_is_resumed(client: Client) -> None:
    frame = pd.DataFrame({"src": [1], "dst": [2], "weight": [30]})
    inputs: list[Any] = [iter([(1, 2, 30)]), nx.Graph([(1, 2, {"weight": 30})]), pa.table(frame).to_reader(), frame]
    inputs.append({"src": iter([1]), "dst": [2], "weight": frame["weight"].tolist()})
    for edges in inputs:
        frame["weight"] = 30
        with outage(client):
            client.insert("routes", edges)
        frame["weight"] = 5
        with pytest.raises(RoundhouseError, match="resume"):
            client.insert("routes", [(3, 4)])
        assert (receipt := client.resume())
        assert list(client.edges("routes", 1, after=receipt)) == [(1, 2, 30)]
        client.delete("routes", [(1, 2)])


def test_a_buffer_that_is_refilled_before_resume_changes_nothing(client: Client) -> None:
    matrix, rows, column = np.array([[1, 2, 30]]), [[1, 2, 30]], np.array([1], "uint64")
    table = pa.table({"src": column, "dst": [2], "weight": [30]})
    cases: list[Any] = [(matrix, matrix[0]), (rows, rows[0]), ({"src": column, "dst": [2]}, column), (table, column)]
    for edges, cells in [*cases, ({name: table[name] for name in table.column_names}, column)]:
        cells[0] = 1
        with outage(client):
            client.insert("routes", edges)
        cells[0] = 7
        assert (receipt := client.resume())
        assert client.edges("routes", 1, after=receipt).degree == 1
        client.delete("routes", [(1, 2)])


@pytest.mark.parametrize(
    "kind",
    [
        "polars",
        "array",
        "row",
        "view",
        "index",
        "level",
        "dictionary",
        "memory",
        "series",
        "frame",
        "arrow level",
    ],
)
def test_a_refilled_buffer_behind_another_kind_of_column_changes_nothing(client: Client, kind: str) -> None:
    cells, values, rest = array("q", [1, 2, 30]), {0: 1}, {"dst": [2], "weight": [30]}
    shared = np.frombuffer(cells, "int64")[:1]
    index = pd.Index(shared, name="src", copy=False)
    columns: dict[str, Any] = {"polars": pl.Series(shared), "array": cells[:1], "view": values.values(), "index": index}
    columns["dictionary"] = pa.DictionaryArray.from_arrays([0], shared)
    frame = pa.table({"src": shared, **rest, "note": pa.array(["a"], pa.string_view())}).to_pandas(
        types_mapper=pd.ArrowDtype
    )
    columns |= {"memory": memoryview(cells)[:1], "series": frame["src"]}
    others: dict[str, Any] = {"row": [cells], "level": pd.DataFrame(rest, index=index), "frame": frame}
    others["arrow level"] = pd.DataFrame(rest, index=pd.Index(frame["src"]))
    with outage(client):
        client.insert("routes", others[kind] if kind in others else {"src": columns[kind], **rest})
    cells[0] = values[0] = columns["array"][0] = 7
    assert (receipt := client.resume())
    assert list(client.edges("routes", 1, after=receipt)) == [(1, 2, 30)]


def test_a_client_goes_on_after_an_interrupt_within_the_lock_of_its_pool(client: Client) -> None:
    pool: Any = client._gateways._pool.connection_from_url(client._gateways._urls[0])
    caller = threading.Thread(target=client.graphs, daemon=True)
    # Such an interrupt leaves the lock held.
    with pool.pool.mutex:
        caller.start()
        caller.join(2)
        is_stuck = caller.is_alive()
    caller.join()
    assert not is_stuck


@pytest.mark.parametrize("graph", ["compat", "routes"])
def test_an_outage_copies_only_the_rows_of_each_chunk(client: Client, graph: str) -> None:
    ids = np.arange(10_000, dtype="uint64")
    table = pa.table({"src": ids, "dst": ids + 1} | ({"weight": ids + 1} if graph == "routes" else {}))
    tracemalloc.start()
    try:
        before = pa.total_allocated_bytes()
        with outage(client):
            client.insert(graph, table.to_reader(max_chunksize=50))
        assert tracemalloc.get_traced_memory()[0] + pa.total_allocated_bytes() - before < 20 * table.nbytes
    finally:
        tracemalloc.stop()


def test_a_thread_waits_while_another_resumes_a_call(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with outage(client):
        client.insert("routes", [(1, 2, 30)])
    state, others = client._state, []

    def resume_and_delete() -> Receipt:
        client.resume()
        return client.delete("routes", [(1, 2)])

    def slow_state(graph: str) -> Any:
        others.append(pool.submit(resume_and_delete))
        wait(others, timeout=0.5)
        return state(graph)

    with ThreadPoolExecutor() as pool:
        monkeypatch.setattr(client, "_state", slow_state)
        client.resume()
    monkeypatch.undo()
    assert others[0].result() and not client.edges("routes", 1, after=client.insert("routes", [(8, 9)])).degree


def test_a_call_outlasts_a_ctrl_c_while_it_is_resumed(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    with outage(client):
        client.insert("routes", [(1, 2, 30)])
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("roundhouse._client.edge_updates", Mock(side_effect=KeyboardInterrupt))
        client.resume()
    assert (receipt := client.resume())
    assert list(client.edges("routes", 1, after=receipt)) == [(1, 2, 30)]


def test_a_signals_handler_cannot_resume_the_write_that_it_interrupts(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    call = client._gateways.call

    def interrupted(*arguments: Any, **options: Any) -> Any:
        monkeypatch.undo()
        with pytest.raises(RoundhouseError, match="under way"):
            client.resume()
        return call(*arguments, **options)

    client.insert("compat", [(1, 1)])
    monkeypatch.setattr(client._gateways, "call", interrupted)
    client.insert("compat", [(2, 20)])
    assert client.matching(after=client.insert("compat", [(3, 3)])).size == 3


def test_a_booking_is_released_only_if_its_block_fails() -> None:
    with scripted(GRANTED, GRANTED, RECEIPT) as (client, requests):
        with client.booking(12, 40, 7) as outcome:
            assert outcome
        with pytest.raises(KeyError), client.booking(13, 41, 7):
            raise KeyError
    assert routes(requests) == [("claims", "1"), ("claims", "2"), ("updates", "3")]


@pytest.mark.parametrize("graph", ["routes", "nowhere"])
@pytest.mark.parametrize("edge", [(5, 6), (5, 6, 30)])
def test_a_booking_whose_block_meets_an_outage_is_released_by_resume(client: Client, graph: str, edge: Any) -> None:
    client.insert("compat", [(12, 40)])
    with pytest.raises(Unavailable), client.booking(12, 40, 7):
        client._gateways.patience_s = 0
        client.insert(graph, [edge])
    client._gateways.patience_s = 60
    # A release that is not taken must not take the place of the booking's.
    with pytest.raises(RoundhouseError, match="resume"):
        client.release(12, 40, 7)
    with pytest.raises(Refused, match="there is no graph") if graph == "nowhere" else nullcontext():
        client.resume()
    assert client.claim(12, 40, 8)


def test_every_attempt_of_a_drop_names_the_graph_that_it_found() -> None:
    with scripted(answer(200, b'{"id": 5}'), HANG_UP, answer(404)) as (client, requests):
        client.drop_graph("berlin")
    assert [path for path, _ in requests[1:]] == ["/v1/graphs/berlin?graph_id=5"] * 2


def void(next_ticket: int) -> bytes:
    return answer(412, more=f"Roundhouse-Ticket: {next_ticket}\r\n")


def test_every_write_shows_the_last_ticket_that_the_client_was_given() -> None:
    tickets: list[str] = []
    with scripted(void(5), RECEIPT, GRANTED, void(9), RECEIPT, tickets=tickets) as (client, _):
        client.insert("compat", [(1, 2)])
        client.claim(1, 2, 7)
        client.create_graph("berlin")
    assert tickets == ["renew", "5", "5", "5", "9"]


def events(batch: int, digest: str, lines: str = "", is_snapshot: bool = False) -> bytes:
    snapshot = "event: snapshot\ndata: {}\n\n" * is_snapshot
    changes = f"event: changes\ndata: {lines}\n\n" * bool(lines)
    return f'{snapshot}{changes}event: batch\ndata: {{"batch": {batch}, "matching_digest": "{digest}"}}\n\n'.encode()


def test_a_subscriber_keeps_no_pair_of_another_graph_that_had_the_same_batch() -> None:
    old, empty = answer(200, events(1, "a", "+,1,10", True)), events(1, "0", is_snapshot=True)
    with scripted(old, answer(200, empty)) as (client, _):
        feed = client.subscribe()
        assert list(next(feed).added) == [(1, 10)]
        assert (changes := next(feed)).is_snapshot and not list(changes.added)
    with scripted(old, answer(200, events(1, "0") + events(2, "b", "+,3,10"))) as (client, _):
        feed = client.subscribe()
        assert list(next(feed).added) == [(1, 10)]
        with pytest.raises(HistoryChanged):
            next(feed)


def test_a_resumed_subscriber_is_given_no_half_of_a_batch() -> None:
    broken = answer(200, events(5, "a") + b"event: changes\ndata: +,1,2\n\n")
    with scripted(broken, answer(200, events(5, "a") + events(6, "b", "+,1,2\ndata: +,3,4"))) as (client, _):
        changes = next(client.subscribe(since=5))
    assert (changes.batch, list(changes.added)) == (6, [(1, 2), (3, 4)])


def test_a_write_in_doubt_on_a_full_cluster_ends_once_its_attempts_are_void() -> None:
    tickets: list[str] = []
    with scripted(void(5), HANG_UP, answer(507), void(6), answer(507), RECEIPT, tickets=tickets) as (client, _):
        with pytest.raises(Refused):
            client.insert("compat", [(1, 2)])
        client.delete("compat", [(3, 4)])
    assert tickets == ["renew", "5", "5", "renew", "6", "6"]


def leave_in_doubt(client: Client, is_claim: bool, monkeypatch: pytest.MonkeyPatch, age_s: float) -> None:
    client._gateways.patience_s = 0
    with pytest.raises(Unavailable):
        client.claim(12, 40, 7) if is_claim else client.insert("compat", [(1, 2)])
    client._gateways.patience_s, later = 60, time.time() + age_s
    monkeypatch.setattr(time, "time", lambda: later)


@pytest.mark.parametrize("is_claim", [False, True])
@pytest.mark.parametrize("answers", [[void(9)], [RECEIPT, answer(409)]])
def test_a_write_that_the_cluster_may_have_forgotten_is_neither_applied_again_nor_called_refused(
    answers: list[bytes], is_claim: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    tickets: list[str] = []
    with scripted(*answers, RECEIPT, tickets=tickets) as (client, _):
        for _earlier in answers[1:]:
            client.insert("compat", [(5, 6)])
        leave_in_doubt(client, is_claim, monkeypatch, age_s=5000)
        with pytest.raises(Forgotten):
            client.resume()
        assert tickets[-1] == "renew"
        client.insert("compat", [(3, 4)])


def test_a_write_is_resumed_within_the_hour_and_a_release_goes_on_after_it(monkeypatch: pytest.MonkeyPatch) -> None:
    with scripted(void(5), RECEIPT, answer(409), RECEIPT) as (client, requests):
        leave_in_doubt(client, False, monkeypatch, age_s=3000)
        assert client.resume()
        leave_in_doubt(client, True, monkeypatch, age_s=5000)
        client.release(12, 40, 7)
    assert routes(requests)[2:] == [("claims", "2"), ("updates", "1")]


def test_the_first_write_to_each_graph_voids_what_a_killed_program_has_on_its_way() -> None:
    tickets: list[str] = []
    with scripted(void(5), GRANTED, RECEIPT, void(6), RECEIPT, RECEIPT, tickets=tickets) as (client, _):
        client.claim(1, 2, 7)
        for graph in ["compat", "berlin", "berlin"]:
            client.delete_vertices("left", [1], graph=graph)
    assert tickets == ["renew", "5", "5", "renew", "6", "6"]


def test_every_release_voids_what_a_killed_program_has_on_its_way() -> None:
    tickets: list[str] = []
    with scripted(void(5), RECEIPT, void(6), RECEIPT, void(7), RECEIPT, tickets=tickets) as (client, _):
        client.insert("compat", [(1, 2)])
        client.release(1, 2, 7)
        client.release(1, 2, 7)
    assert tickets == ["renew", "5", "renew", "6", "renew", "7"]


def test_a_release_voids_only_in_its_own_graph_and_counts_as_the_first_write_there() -> None:
    tickets: list[str] = []
    with scripted(void(5), GRANTED, void(6), RECEIPT, RECEIPT, RECEIPT, tickets=tickets) as (client, requests):
        client.claim(1, 2, 7)
        client.release(1, 2, 7, graph="berlin")
        for graph in ["berlin", "compat"]:
            client.delete_vertices("left", [1], graph=graph)
    assert tickets == ["renew", "5", "renew", "6", "6", "6"]
    assert [path.split("/")[3] for path, _ in requests] == ["compat"] * 2 + ["berlin"] * 3 + ["compat"]


def test_a_release_goes_through_after_a_write_in_doubt_has_been_refused() -> None:
    with scripted(void(5), HANG_UP, answer(507), void(6), answer(507), void(7), RECEIPT) as (client, requests):
        with pytest.raises(Refused):
            client.insert("compat", [(1, 2)])
        assert client.release(3, 4, 7).batch == 7
    assert routes(requests) == [("updates", "1")] * 7


@pytest.mark.parametrize("status", [400, 404, 409, 410, 413])
@pytest.mark.parametrize(
    "body", [b"no route", *(b'{"error": {"code": %s, "message": "m"}}' % code for code in (b"404", b'"404"'))]
)
def test_a_proxys_own_refusal_ends_no_doubt(status: int, body: bytes) -> None:
    with scripted(answer(502, b""), answer(status, body), RECEIPT) as (client, requests):
        assert client.insert("compat", [(1, 2)]).batch == 7
    assert len(set(requests)) == 1


def test_a_proxy_that_uses_a_gateways_codes_ends_no_doubt() -> None:
    test_a_proxys_own_refusal_ends_no_doubt(404, b'{"error": {"code": "not_found", "message": "no route"}}')


def test_a_proxys_own_refusal_does_not_say_that_a_graph_is_gone() -> None:
    no_route = answer(404, b"no route")
    with scripted(no_route, answer(200, b'{"id": 5}'), no_route, answer(200, b"{}")) as (client, _):
        client.drop_graph("berlin")


@pytest.mark.parametrize("earlier", [[answer(503)], []])
def test_a_proxy_with_a_gateways_codes_calls_no_graph_dropped(earlier: list[bytes]) -> None:
    no_route = answer(404, b'{"error": {"code": "not_found", "message": "no route"}}')
    script = [*earlier, no_route, answer(200, b'{"id": 5}'), no_route, answer(200, b"{}")]
    with scripted(*script) as (client, requests):
        client.drop_graph("berlin")
    assert len(requests) == len(script)


def test_a_proxys_own_refusal_ends_a_write_that_it_has_never_let_through() -> None:
    with scripted(answer(413, b"too large")) as (client, _), pytest.raises(Refused):
        client.insert("compat", [(1, 2)])


def test_a_write_to_a_missing_graph_ends_although_a_proxy_has_a_page_of_its_own_for_that() -> None:
    asking = [*[answer(404, b"<h1>Not here</h1>")] * 3, answer(200, b'{"graphs": [{"name": "compat"}]}')]
    with scripted(*asking, *asking, RECEIPT) as (client, _):
        with pytest.raises(Refused, match="no graph compta"):
            client.insert("compta", [(1, 2)])
        assert client.insert("compat", [(1, 2)]).batch == 7


def test_other_calls_on_a_missing_graph_end_behind_such_a_proxy_too() -> None:
    asking = [*[answer(404, b"<h1>Not here</h1>")] * 3, answer(200, b'{"graphs": [{"name": "compat"}]}')]
    with scripted(answer(502, b""), *asking * 3) as (client, _):
        with pytest.raises(Refused, match="no graph compta"):
            client.matching(graph="compta")
        with pytest.raises(Refused, match="no graph compta"):
            client.set_quota("compta", 5)
        client.drop_graph("compta")


def test_a_read_of_a_batch_that_is_gone_ends_although_a_proxy_has_a_page_of_its_own_for_that(cluster: Cluster) -> None:
    def refuse(_method: str, path: str, _body: bytes, status: int | None) -> tuple[int, bytes] | None:
        if status is None or status not in (404, 410):
            return None
        replaced.append(path)
        return status, b"<h1>Not here</h1>"

    replaced: list[str] = []
    direct = cluster.client()
    # A graph has no batch from before it was created.
    earlier = direct.matching(after=direct.insert("compat", [(1, 2)])).batch
    direct.create_graph("late")
    with proxied(cluster.nodes[0]["http"], refuse) as url, Client([url]) as client, pytest.raises(Refused) as hidden:
        client.matching(graph="late", batch=earlier)
    with pytest.raises(Refused) as plain:
        direct.matching(graph="late", batch=earlier)
    assert len(replaced) == 1 and (hidden.value.status, hidden.value.code) == (plain.value.status, plain.value.code)


def test_a_clock_that_is_set_back_makes_no_write_younger(monkeypatch: pytest.MonkeyPatch) -> None:
    with scripted(void(5)) as (client, _):
        client._gateways.patience_s = 0
        with pytest.raises(Unavailable):
            client.insert("compat", [(1, 2)])
        client._gateways.patience_s, steady = 60, time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda: steady() + 7200)
        with pytest.raises(Forgotten):
            client.resume()


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_release_is_made_although_it_finds_that_a_forced_recovery_has_lost_a_write(is_resumed: bool) -> None:
    lost = answer(409, b'{"error": {"from": "roundhouse", "code": "conflict", "message": "its latest seq is 1: m"}}')
    with scripted(GRANTED, RECEIPT, lost, RECEIPT) as (client, requests):
        with pytest.raises(Unavailable if is_resumed else Refused), client.booking(12, 40, 7):
            client.insert("compat", [(1, 2)])
            client._gateways.patience_s = 0 if is_resumed else 60
            raise ValueError
        client._gateways.patience_s = 60
        with pytest.raises(Refused, match="has been made") if is_resumed else nullcontext():
            client.resume()
    assert routes(requests)[2:] == [("updates", "3"), ("updates", "1")] and b"release" in requests[-1][1]
