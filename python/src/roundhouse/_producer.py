"""Writing: each request is applied exactly once, however often it has to be sent."""

import secrets
import threading
import time
from dataclasses import dataclass, replace
from urllib.parse import quote

import pyarrow as pa

from ._errors import Refused, RoundhouseError
from ._gateways import ARROW, Gateways
from ._results import Receipt

REQUEST_ROWS_MAX = 20_000
"""With the longest op and three numbers, this many rows fit the 1 MiB that a request may have."""

_IDLE_MAX_S = 30 * 60
"""A cluster may forget a producer after an hour, and then refuses its next `seq`."""


@dataclass(frozen=True)
class _Place:
    """It is replaced whole, so that a KeyboardInterrupt cannot part a `seq` from its rows."""

    name: str
    next_seq: int
    # The wall clock goes on while a laptop sleeps.
    used_at: float
    graph: str = ""
    unsaved: pa.Table | None = None
    saved_rows: int = 0


def _fresh() -> _Place:
    return _Place(f"python-{secrets.token_hex(8)}", 1, time.time())


class Producer:
    """A sender of numbered requests, one at a time."""

    def __init__(self, gateways: Gateways, name: str | None, next_seq: int) -> None:
        self._gateways = gateways
        self._is_anonymous = name is None
        self._lock = threading.Lock()
        self.place = _fresh() if name is None else _Place(name, next_seq, time.time())

    def send(self, graph: str, updates: pa.Table) -> Receipt:
        """Saves the updates in order, and returns the last request's receipt."""
        with self._lock:
            if self.place.unsaved is not None:
                raise RoundhouseError("the outcome of the last write is unknown; call resume() first")
            if len(updates) == 0:
                return Receipt(0, 0)
            if self._is_anonymous and time.time() - self.place.used_at > _IDLE_MAX_S:
                self.place = _fresh()
            self.place = replace(self.place, graph=graph, unsaved=updates, saved_rows=0)
            return self._finish(in_doubt=False)

    def resume(self) -> Receipt | None:
        """Finishes a write that was broken off, if there is one."""
        with self._lock:
            return None if self.place.unsaved is None else self._finish(in_doubt=True)

    def _finish(self, in_doubt: bool) -> Receipt:
        try:
            receipt = self._post(in_doubt)
            while self.place.unsaved is not None:
                receipt = self._post(in_doubt=False)
            return receipt
        except BaseException as error:
            saved_rows = self.place.saved_rows
            if isinstance(error, RoundhouseError):
                error.saved_rows = saved_rows
            if isinstance(error, Refused):
                self.place = replace(self.place, unsaved=None)
                error.add_note(f"The first {saved_rows} rows are saved, and no others. The message counts from there.")
            else:
                error.add_note(f"At least the first {saved_rows} rows are saved. Call resume() to finish the write.")
            raise

    def _post(self, in_doubt: bool) -> Receipt:
        place, sink, started_at = self.place, pa.BufferOutputStream(), time.time()
        assert place.unsaved is not None
        rows, rest = place.unsaved[:REQUEST_ROWS_MAX], place.unsaved[REQUEST_ROWS_MAX:]
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_table(rows.combine_chunks())
        receipt = self._gateways.call(
            f"/v1/graphs/{quote(place.graph)}/updates?producer={quote(place.name)}&seq={place.next_seq}",
            lambda response: Receipt._of(response.json()),
            headers={"Content-Type": ARROW},
            body=sink.getvalue().to_pybytes(),
            in_doubt=in_doubt,
        )
        unsaved, saved_rows = rest if len(rest) else None, place.saved_rows + len(rows)
        self.place = _Place(place.name, place.next_seq + 1, started_at, place.graph, unsaved, saved_rows)
        return receipt
