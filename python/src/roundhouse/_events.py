"""Changes to the matching, as lines and as server-sent events."""

import json
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from ._results import Changes, Pairs

_LINES = pa.schema({"sign": pa.string(), "left": pa.uint64(), "right": pa.uint64()})


def changes_of(batch: int, lines: bytes, is_snapshot: bool = False) -> Changes:
    """Reads lines of `-,left,right` and `+,left,right`."""
    table = _LINES.empty_table()
    if lines:
        names, types = pa.csv.ReadOptions(column_names=_LINES.names), pa.csv.ConvertOptions(column_types=_LINES)
        table = pa.csv.read_csv(pa.py_buffer(lines), names, convert_options=types)
    removed, added = (Pairs(batch, table.filter(pc.equal(table["sign"], sign)).drop_columns("sign")) for sign in "-+")
    return Changes(batch, is_snapshot, removed, added)


def whole_batches(stream: Iterable[bytes]) -> Iterator[Changes]:
    """The batches of one subscription. It ends when the subscriber is dropped, or has heard that there is no news."""
    is_snapshot, lines = False, bytearray()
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
            elif event == b"batch":
                yield changes_of(json.loads(data)["batch"], bytes(lines), is_snapshot)
                is_snapshot, lines = False, bytearray()
            event, data = b"", bytearray()
