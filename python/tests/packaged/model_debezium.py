"""A model of Debezium's connector for Postgres. Its rows, places and times are a real server's."""

import io
import json
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from psycopg.rows import dict_row
from services import Postgres

PLACEHOLDER = "__debezium_unavailable_value"
_INTEGER_TYPES = {20, 21, 23}
_POSTGRES_EPOCH_MS = 946_684_800_000

Row = dict[str, Any]
Record = tuple[str | None, str | None]
"""A key and a value."""


class Message(io.BytesIO):
    """One of the plugin `pgoutput`."""

    def numbers(self, form: str) -> tuple[int, ...]:
        return struct.unpack(f">{form}", self.read(struct.calcsize(f">{form}")))

    def name(self) -> str:
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def column(self) -> tuple[str, type]:
        _, name, (type_id, _) = self.read(1), self.name(), self.numbers("Ii")
        return name, int if type_id in _INTEGER_TYPES else str

    def row(self, columns: Sequence[tuple[str, type]]) -> Row:
        """Every column is taken to be NOT NULL, so one that is not logged gets a zero."""
        assert self.numbers("h") == (len(columns),)
        row: Row = {}
        for name, kind in columns:
            match self.read(1):
                case b"t":
                    row[name] = kind(self.read(*self.numbers("i")).decode())
                case b"u":
                    row[name] = PLACEHOLDER
                case _:
                    row[name] = kind()
        return row


def take_messages(postgres: Postgres, slot: str, publication: str) -> list[tuple[int, Message]]:
    """What a slot has not given yet, each with its place."""
    changes = f"'{slot}', NULL, NULL, 'proto_version', '1', 'publication_names', '{publication}'"
    found = postgres.sql(f"SELECT (lsn - '0/0')::int8, data FROM pg_logical_slot_get_binary_changes({changes})")
    return [(lsn, Message(data)) for lsn, data in found]


@dataclass(frozen=True)
class Event:
    op: str
    before: Row | None
    after: Row | None
    source: Row


class Debezium:
    """It follows `offers`. `key` is its message.key.columns, and `unwrap` its delete.tombstone.handling.mode."""

    def __init__(
        self, postgres: Postgres, key: Sequence[str], unwrap: str | None = None, via_root: bool = False
    ) -> None:
        self._postgres, self._key, self._unwrap = postgres, key, unwrap
        postgres.sql(f"CREATE PUBLICATION debezium FOR TABLE offers WITH (publish_via_partition_root = {via_root})")
        postgres.sql("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')")

    def snapshot(self, meanwhile: Callable[[], object] = lambda: None) -> list[Event]:
        """As with a slot that was made beforehand, the rows are read later than their place says."""
        with self._postgres.connect() as connection:
            start = "SELECT (pg_current_wal_lsn() - '0/0')::int8, (extract(epoch FROM now()) * 1000)::int8"
            [(lsn, time_ms)] = connection.execute(start)
            meanwhile()
            rows = connection.cursor(row_factory=dict_row).execute("TABLE offers").fetchall()
        source = {"table": "offers", "snapshot": "true", "lsn": lsn, "ts_ms": time_ms}
        return [Event("r", None, row, source) for row in rows]

    def changes(self) -> list[Event]:
        """Those that have committed since the last call."""
        events: list[Event] = []
        tables: dict[int, tuple[str, list[tuple[str, type]]]] = {}
        for lsn, message in take_messages(self._postgres, "debezium", "debezium"):
            match kind := message.read(1):
                case b"B":
                    source = {"snapshot": "false", "ts_ms": message.numbers("qq")[1] // 1000 + _POSTGRES_EPOCH_MS}
                case b"R":
                    (oid,), _, name, (_, count) = (
                        message.numbers("I"),
                        message.name(),
                        message.name(),
                        message.numbers("bh"),
                    )
                    tables[oid] = name, [message.column() for _ in range(count)]
                case b"T":
                    events.append(Event("t", None, None, source | {"table": "offers", "lsn": lsn}))
                case b"I" | b"U" | b"D":
                    name, columns = tables[message.numbers("I")[0]]
                    rows = {}
                    while tag := message.read(1):
                        rows[tag] = message.row(columns)
                    before, after = rows.get(b"O") or rows.get(b"K"), rows.get(b"N")
                    place = source | {"table": name, "lsn": lsn}
                    if before and after and any(before[column] != after[column] for column in self._key):
                        events += [Event("d", before, None, place), Event("c", None, after, place)]
                    else:
                        events.append(Event({b"I": "c", b"U": "u", b"D": "d"}[kind], before, after, place))
        return events

    def records(self, events: Iterable[Event]) -> Iterator[Record]:
        for event in events:
            row = event.after or event.before
            key = json.dumps({column: row[column] for column in self._key}) if row else None
            for value in self._unwrapped(event) if self._unwrap else self._in_envelope(event):
                yield key, None if value is None else json.dumps(value)

    def _in_envelope(self, event: Event) -> Iterator[Row | None]:
        source, now_ms = {"connector": "postgresql", "schema": "public", **event.source}, time.time_ns() // 10**6
        yield {"before": event.before, "after": event.after, "source": source, "op": event.op, "ts_ms": now_ms}
        if event.op == "d":
            yield None

    def _unwrapped(self, event: Event) -> Iterator[Row | None]:
        """As ExtractNewRecordState does with add.fields=op,lsn,source.ts_ms."""
        row, is_delete = event.after or event.before, event.op == "d"
        rewrites = self._unwrap in ("rewrite", "rewrite-with-tombstone")
        if row and (rewrites or not is_delete):
            added = {"__op": event.op, "__lsn": event.source["lsn"], "__source_ts_ms": event.source["ts_ms"]}
            yield row | added | ({"__deleted": json.dumps(is_delete)} if rewrites else {})
        if is_delete and self._unwrap in ("tombstone", "rewrite-with-tombstone"):
            yield None
