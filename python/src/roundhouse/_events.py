"""Changes to the matching, as lines and as server-sent events."""

import json
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from ._results import Changes, Claims, Pairs

_PAIR, _CLAIM = ["left", "right"], ["left", "right", "owner"]


def changes_of(batch: int, lines: bytes, is_snapshot: bool = False, claim_lines: bytes = b"") -> Changes:
    """Reads lines of `-,left,right` and `+,left,right`, and those of claims, which end in their owners."""
    removed, added = (Pairs(batch, table) for table in _by_sign(lines, _PAIR))
    ended, begun = (Claims(batch, table) for table in _by_sign(claim_lines, _CLAIM))
    return Changes(batch, is_snapshot, removed, added, ended, begun)


def claims_of(batch: int, lines: bytes) -> Claims:
    """Reads lines of `left,right,owner`."""
    return Claims(batch, _table(lines, dict.fromkeys(_CLAIM, pa.uint64())))


def _by_sign(lines: bytes, names: list[str]) -> list[pa.Table]:
    table = _table(lines, {"sign": pa.string()} | dict.fromkeys(names, pa.uint64()))
    return [table.filter(pc.equal(table["sign"], sign)).drop_columns("sign") for sign in "-+"]


def _table(lines: bytes, columns: dict[str, pa.DataType]) -> pa.Table:
    if not lines:
        return pa.schema(columns).empty_table()
    names, types = pa.csv.ReadOptions(column_names=list(columns)), pa.csv.ConvertOptions(column_types=columns)
    return pa.csv.read_csv(pa.py_buffer(lines), names, convert_options=types)


def whole_batches(stream: Iterable[bytes]) -> Iterator[tuple[Changes, bytes]]:
    """The batches of one subscription, with their summaries. It ends on a drop, or on hearing no news."""
    is_snapshot, lines, claim_lines = False, bytearray(), bytearray()
    event, data = b"", bytearray()
    for line in stream:
        field, _, value = line.partition(b": ")
        if field == b"event":
            event = value.strip()
        elif field == b"data":
            data += value
        elif line.startswith(b":") or event == b"dropped":
            return
        elif line == b"\n":
            if event == b"snapshot":
                is_snapshot = True
            elif event == b"changes":
                lines += data
            elif event == b"claims":
                claim_lines += data
            elif event == b"batch":
                yield changes_of(json.loads(data)["batch"], bytes(lines), is_snapshot, bytes(claim_lines)), bytes(data)
                is_snapshot, lines, claim_lines = False, bytearray(), bytearray()
            event, data = b"", bytearray()
