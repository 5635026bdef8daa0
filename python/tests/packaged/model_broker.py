"""A model of a broker, for what Tansu lacks. It serves one transactional producer at a time.

It keeps to Kafka's rules for transactions (KIP-98):

- With `read_committed`, a partition ends where its open transaction begins, and a fetch lists the aborted ones.
- A new producer aborts the open transaction, and fences the old producer.
- A commit is answered before its markers are written. Until they are, no transaction or producer can begin.

Batches are kept as they come, so it knows nothing of records.
"""

import socketserver
import struct
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from services import Kafka

_OUT_OF_RANGE, _UNKNOWN_TOPIC, _UNSUPPORTED_VERSION, _FENCED, _CONCURRENT_TRANSACTIONS = 1, 3, 35, 47, 51
_NOT_LEADER, _TIMED_OUT, _TOPIC_DENIED, _GROUP_DENIED, _INVALID_RECORD = 6, 7, 29, 30, 87
_INVALID_CONFIG = 40
_PRODUCE, _FETCH, _VERSIONS, _END_TRANSACTION, _PRODUCER_ID = 0, 1, 18, 26, 1
_TRANSACTIONAL, _CONTROL = 16, 32


def _pack(form: str, *values: object) -> bytes:
    return struct.pack(">" + form, *values)


def _text(text: str | None) -> bytes:
    return _pack("h", -1) if text is None else _pack("h", len(text)) + text.encode()


def _array(items: Iterable[bytes]) -> bytes:
    items = list(items)
    return _pack("i", len(items)) + b"".join(items)


def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


class _Request:
    def __init__(self, data: bytes) -> None:
        self._data = data

    def take(self, count: int) -> bytes:
        taken, self._data = self._data[:count], self._data[count:]
        return taken

    def get(self, form: str) -> tuple[Any, ...]:
        return struct.unpack(">" + form, self.take(struct.calcsize(">" + form)))

    def text(self) -> str:
        return self.take(max(self.get("h")[0], 0)).decode()

    def items(self) -> range:
        return range(self.get("i")[0])


@dataclass
class Partition:
    batches: list[tuple[range, bytes]] = field(default_factory=list)
    """Each with its offsets."""
    start: int = 0
    """Earlier records count as discarded."""
    end: int = 0
    open_from: int | None = None
    has_leader: bool = True
    aborted: list[range] = field(default_factory=list)

    def append(self, batch: bytes) -> int:
        offsets = range(self.end, self.end + int.from_bytes(batch[57:61]))
        self.batches.append((offsets, _pack("q", offsets.start) + batch[8:]))
        self.end = offsets.stop
        return offsets.start

    def visible_end(self, is_committed: bool) -> int:
        return self.open_from if is_committed and self.open_from is not None else self.end


class ModelBroker(Kafka):
    def __init__(self) -> None:
        self.topics: dict[str, list[Partition]] = {}
        self.topic_settings = {"cleanup.policy": "delete", "delete.retention.ms": "86400000"}
        self.lock = threading.RLock()
        self.loses_commits = False
        """While it is set, a request to commit breaks its connection."""
        self.next_commit_delay_s = 0
        """The next request to end a transaction sets it back to 0, and waits that long."""
        self.holds_markers = False
        """While it is set, only `write_markers` ends a transaction."""
        self.holds_records, self.held_count = False, 0
        """While it is set, requests to append wait, and are counted."""
        self.committed_look_count = 0
        """How often a consumer with `read_committed` has asked for records or offsets."""
        self.listed_count_max: int | None = None
        """It names no more of a topic's partitions, as a broker that has yet to learn of the others."""
        self.starves_next = False
        """The next connection to fetch sets it back, and never gets a record."""
        self._starved: threading.Thread | None = None
        self.denies_groups = False
        """Whether clients lack the right to describe any consumer group."""
        self.creates_topics = True
        self.knows_creation = True
        self.invalid_setting: str | None = None
        """A topic that is to have this setting is not created."""
        """Whether it has the request to create a topic at all."""
        self.failing_creation_count = 0
        """So many more requests to create a topic time out."""
        self.denied: set[tuple[str, str]] = set()
        """The rights that clients lack, each as a topic and `describe`, `read`, `write` or `pass validation`."""
        self._epoch, self._is_ending = -1, False
        serve = self._serve

        class Connection(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with suppress(OSError):
                    while size := self.rfile.read(4):
                        answer = serve(_Request(self.rfile.read(int.from_bytes(size))))
                        self.wfile.write(_pack("i", len(answer)) + answer)

        self._server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Connection)
        self._server.daemon_threads, self.port = True, self._server.server_address[1]
        self.address = f"127.0.0.1:{self.port}"
        self.settings = {"bootstrap.servers": self.address, "log_level": 0}
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()

    def create(self, topic: str, partition_count: int = 1) -> None:
        self.topics[topic] = [Partition() for _ in range(partition_count)]

    def write_markers(self, is_commit: bool = True) -> None:
        # The one record of a control batch. Its lengths are doubled, as varints are.
        record = b"\x20\0\0\0\x08" + _pack("hh", 0, is_commit) + b"\x0c" + _pack("hi", 0, 0) + b"\0"
        with self.lock:
            head = _pack("hiqqqhii", _TRANSACTIONAL | _CONTROL, 0, 0, 0, _PRODUCER_ID, self._epoch, -1, 1)
            head = _pack("ibI", 0, 2, _crc32c(head + record)) + head
            for partition in (partition for topic in self.topics.values() for partition in topic):
                if partition.open_from is not None:
                    partition.append(_pack("qi", 0, len(head + record)) + head + record)
                    if not is_commit:
                        partition.aborted.append(range(partition.open_from, partition.end))
                    partition.open_from = None
            self._is_ending = False

    def _serve(self, request: _Request) -> bytes:
        routes = {  # For each key, the newest version and its handler.
            _PRODUCE: (3, self._produce),
            _FETCH: (4, self._fetch),
            2: (2, self._list_offsets),
            3: (4, self._metadata),
            10: (1, self._find_coordinator),
            19: (4, self._create_topic),
            22: (0, self._init_producer),
            24: (0, self._add_partitions),
            _END_TRANSACTION: (0, self._end_transaction),
            32: (0, self._describe_topic),
        }
        routes = {key: route for key, route in routes.items() if key != 19 or self.knows_creation}
        key, version, number = request.get("hhi")
        request.text()
        if key == _VERSIONS:
            listed = [_pack("hhh", key, 0, newest) for key, (newest, _) in routes.items()] + [_pack("hhh", key, 0, 0)]
            return _pack("ih", number, _UNSUPPORTED_VERSION if version else 0) + _array(listed)
        if key == _FETCH:
            time.sleep(0.02)  # In place of a long poll.
        if key == _END_TRANSACTION:
            delay_s, self.next_commit_delay_s = self.next_commit_delay_s, 0
            time.sleep(delay_s)
        self.held_count += key == _PRODUCE and self.holds_records
        while key == _PRODUCE and self.holds_records:
            time.sleep(0.02)
        with self.lock:
            return _pack("i", number) + routes[key][1](request)

    def _node(self) -> bytes:
        return _pack("i", 1) + _text("127.0.0.1") + _pack("i", self.port)

    def _find_coordinator(self, request: _Request) -> bytes:
        request.text()
        is_of_group = request.get("b") == (0,)
        return _pack("ih", 0, _GROUP_DENIED * (is_of_group and self.denies_groups)) + _text(None) + self._node()

    def _create_topic(self, request: _Request) -> bytes:
        request.items()
        name = request.text()
        error = _TIMED_OUT if self.failing_creation_count else 0 if self.creates_topics else _TOPIC_DENIED
        self.failing_creation_count -= error == _TIMED_OUT
        request.get("ihi")  # The numbers of partitions, of replicas, and of assignments.
        if self.invalid_setting in {request.text(): request.text() for _ in request.items()}:
            error = _INVALID_CONFIG
        if not error:
            self.create(name)
        return _pack("ii", 0, 1) + _text(name) + _pack("h", error) + _text(None)

    def _is_denied(self, partition: Partition, right: str) -> bool:
        return any(denied == right and partition is self.topics[name][0] for name, denied in self.denied)

    def _each(self, request: _Request, answer: Callable[[Partition], bytes]) -> bytes:
        """Goes through a request's topics and their partitions."""

        def topic(name: str) -> bytes:
            numbers = (request.get("i")[0] for _ in request.items())
            return _text(name) + _array(_pack("i", number) + answer(self.topics[name][number]) for number in numbers)

        return _array(topic(request.text()) for _ in request.items())

    def _metadata(self, request: _Request) -> bytes:
        def topic(name: str) -> bytes:
            if (name, "describe") in self.denied:
                return _pack("h", _TOPIC_DENIED) + _text(name) + b"\0" + _array([])
            numbers = range(len(self.topics.get(name, [])))[: self.listed_count_max]
            partitions = _array(_pack("hiiiiii", 0, number, 1, 1, 1, 1, 1) for number in numbers)
            return _pack("h", 0 if numbers else _UNKNOWN_TOPIC) + _text(name) + b"\0" + partitions

        cluster = _pack("i", 0) + _array([self._node() + _text(None)]) + _text("model") + _pack("i", 1)
        return cluster + _array(topic(request.text()) for _ in request.items())

    def _describe_topic(self, request: _Request) -> bytes:
        _, kind = request.get("ib")
        settings = _array(_text(name) + _text(value) + bytes(3) for name, value in self.topic_settings.items())
        return _pack("iih", 0, 1, 0) + _text(None) + _pack("b", kind) + _text(request.text()) + settings

    def _produce(self, request: _Request) -> bytes:
        def append(partition: Partition) -> bytes:
            batch = request.take(request.get("i")[0])
            if self._is_denied(partition, "write"):
                return _pack("hqq", _TOPIC_DENIED, -1, -1)
            if self._is_denied(partition, "pass validation"):
                return _pack("hqq", _INVALID_RECORD, -1, -1)
            if batch[22] & _TRANSACTIONAL:
                if int.from_bytes(batch[51:53]) != self._epoch:
                    return _pack("hqq", _FENCED, -1, -1)
                partition.open_from = partition.visible_end(is_committed=True)
            return _pack("hqq", 0, partition.append(batch), -1)

        request.text()
        request.get("hi")
        return self._each(request, append) + _pack("i", 0)

    def _fetch(self, request: _Request) -> bytes:
        def read(partition: Partition) -> bytes:
            (start, bytes_max), end = request.get("qi"), partition.visible_end(is_committed)
            if not partition.has_leader:
                return _pack("hqqii", _NOT_LEADER, -1, -1, 0, 0)
            if self._is_denied(partition, "read"):
                return _pack("hqqii", _TOPIC_DENIED, -1, -1, 0, 0)
            if not partition.start <= start <= partition.end:
                return _pack("hqqii", _OUT_OF_RANGE, -1, -1, 0, 0)
            batches = [batch for offsets, batch in partition.batches if start < offsets.stop <= end]
            if self.starves_next:
                self.starves_next, self._starved = False, threading.current_thread()
            if self._starved is threading.current_thread():
                batches = []
            # The first is sent whole whatever its size (KIP-74), and the last may be cut off.
            data = b"".join(batches)[: max([bytes_max, *map(len, batches[:1])])]
            aborted = [each for each in partition.aborted if is_committed and each.stop > start]
            listed = _array(_pack("qq", _PRODUCER_ID, each.start) for each in aborted)
            return _pack("hqq", 0, partition.end, partition.visible_end(True)) + listed + _pack("i", len(data)) + data

        *_, is_committed = request.get("iiii?")
        self.committed_look_count += is_committed
        return _pack("i", 0) + self._each(request, read)

    def _list_offsets(self, request: _Request) -> bytes:
        def offset(partition: Partition) -> bytes:
            is_oldest = request.get("q") == (-2,)
            if not partition.has_leader:
                return _pack("hqq", _NOT_LEADER, -1, -1)
            return _pack("hqq", 0, -1, partition.start if is_oldest else partition.visible_end(is_committed))

        _, is_committed = request.get("i?")
        self.committed_look_count += is_committed
        return _pack("i", 0) + self._each(request, offset)

    def _init_producer(self, _: _Request) -> bytes:
        if self._is_ending:
            return _pack("ihqh", 0, _CONCURRENT_TRANSACTIONS, -1, -1)
        self.write_markers(is_commit=False)
        self._epoch += 1
        return _pack("ihqh", 0, 0, _PRODUCER_ID, self._epoch)

    def _add_partitions(self, request: _Request) -> bytes:
        request.text()
        _, epoch = request.get("qh")
        error = _FENCED if epoch != self._epoch else _CONCURRENT_TRANSACTIONS if self._is_ending else 0
        return _pack("i", 0) + self._each(request, lambda _: _pack("h", error))

    def _end_transaction(self, request: _Request) -> bytes:
        request.text()
        _, epoch, is_commit = request.get("qh?")
        if epoch != self._epoch:
            return _pack("ih", 0, _FENCED)
        if is_commit and self.loses_commits:
            raise ConnectionError
        self._is_ending = True
        if not self.holds_markers:
            self.write_markers(is_commit)
        return _pack("ih", 0, 0)
