"""Cuts a table of updates into the bodies of requests."""

import csv
import io
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._roles import FIELDS

ARROW = "application/vnd.apache.arrow.stream"

REQUEST_ROWS_MAX = 20_000
"""A write of this many rows is one request, if its ids are numbers."""

_ROW_BYTES = 52
"""What each of those has room for."""

_BODY_BYTES_MAX = 2**20


def bodies_of(updates: pa.Table, row_count: int | None = None) -> tuple[tuple[bytes, ...], int]:
    """The requests for `updates`, and how many each has but the last.

    The caller's `row_count` is given if a row may go both ways. No request then has one way without the other.
    """
    texts = [updates[end] for end in ("src", "dst") if end in updates.column_names and updates[end].type == pa.string()]
    more_bytes = sum(max((pc.max(pc.binary_length(column)).as_py() or 0) - 4, 0) for column in texts)
    rows = max(REQUEST_ROWS_MAX * _ROW_BYTES // (_ROW_BYTES + more_bytes), 1)
    if row_count is not None and row_count <= rows < len(updates):
        # Long ids cannot fit twice, and no way of calling would mend that.
        rows = len(updates) if len(_encoded(updates)) <= _BODY_BYTES_MAX else rows
    step = 1
    if row_count is not None and len(updates) > rows:
        updates, step = _in_pairs(updates), 2
    while True:
        rows -= rows % step if len(updates) > rows else 0
        bodies = tuple(_encoded(updates.slice(at, rows)) for at in range(0, len(updates), rows))
        if all(len(body) <= _BODY_BYTES_MAX for body in bodies):
            return bodies, rows
        if len(bodies) == 1 or rows < 2 * step:
            raise ValueError("these updates take over 1 MiB, and so cannot be one atomic request: send them in parts")
        rows //= 2


def _in_pairs(updates: pa.Table) -> pa.Table:
    """The last update of each direction. Those whose way back has one too come first, each beside that."""
    ends = updates.select(["src", "dst"]).append_column("at", pc.indices_nonzero(pa.repeat(True, len(updates))))
    last = ends.group_by(["src", "dst"], use_threads=False).aggregate([("at", "max")])
    low, high = pc.min_element_wise(last["src"], last["dst"]), pc.max_element_wise(last["src"], last["dst"])
    routes = pa.table([low, high, last["at_max"]], ["low", "high", "at"]).group_by(["low", "high"], use_threads=False)
    ways = routes.aggregate([("at", "list"), ("at", "count")]).sort_by([("at_count", "descending")])
    return updates.take(pc.list_flatten(ways["at_list"]))


def media_type(body: bytes) -> str:
    """That of one of those bodies."""
    return ARROW if body.startswith(b"\xff") else "text/csv"


def _encoded(rows: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows.combine_chunks())
    if sink.tell() <= _BODY_BYTES_MAX:
        return bytes(sink.getvalue())
    # In Arrow, each row of a mix takes room in every column that any of them needs.
    lines = io.StringIO()
    csv.writer(lines, lineterminator="\n").writerows(map(_line, rows.to_pylist()))
    return lines.getvalue().encode()


def _line(row: dict[str, Any]) -> list[Any]:
    """A line's fields go by their places, so one too many or too few must not move the others."""
    given = {name: value for name, value in row.items() if value is not None}
    op = given.pop("op", None if "op" in row else "insert")
    if "until_ms" in given and "ttl_ms" not in given:
        given["ttl_ms"] = f"@{given.pop('until_ms')}"
    if op not in ("insert", "demand") and given.get("weight") == 1:
        del given["weight"]
    fields = [name for name in FIELDS.get(op, ()) if name != "weight" or name in given]
    if given.keys() != set(fields):
        raise ValueError(f"{row} is no update")
    return [op, *(given[name] for name in fields)]
