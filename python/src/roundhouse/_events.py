"""Changes to the matching, as lines and as server-sent events."""

import json
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from ._results import Changes, Claims, Pairs, Prices, Scores

_OWNER = {"owner": pa.uint64()}


def changes_of(
    batch: int, lines: bytes, ids: pa.DataType, is_snapshot: bool = False, claim_lines: bytes = b""
) -> Changes:
    """Reads lines of `-,left,right` and `+,left,right`, and those of claims, which end in their owners."""
    removed, added = (Pairs(batch, table) for table in _by_sign(lines, _columns(ids)))
    ended, begun = (Claims(batch, table) for table in _by_sign(claim_lines, _columns(ids) | _OWNER))
    return Changes(batch, is_snapshot, removed, added, ended, begun)


def claims_of(batch: int, lines: bytes, ids: pa.DataType) -> Claims:
    """Reads lines of `left,right,owner`."""
    return Claims(batch, _table(lines, _columns(ids) | _OWNER))


def scores_of(batch: int, lines: bytes, ids: pa.DataType, ends: list[str]) -> Scores:
    """Reads lines that have an id for each of `ends`, and a score."""
    return Scores(batch, _table(lines, dict.fromkeys(ends, ids) | {"score": pa.float64()}))


def prices_of(batch: int, lines: bytes, ids: pa.DataType) -> Prices:
    """Reads lines of `right,price`, into decimals with as many places as the longest has."""
    table = _table(lines, {"right": ids, "price": pa.string()})
    places = pc.max(pc.utf8_length(pc.replace_substring_regex(table["price"], r"^\d+\.?", ""))).as_py()
    return Prices(batch, table.set_column(1, "price", table["price"].cast(pa.decimal128(38, places or 0))))


def _columns(ids: pa.DataType) -> dict[str, pa.DataType]:
    return {"left": ids, "right": ids}


def _by_sign(lines: bytes, columns: dict[str, pa.DataType]) -> list[pa.Table]:
    table = _table(lines, {"sign": pa.string()} | columns)
    return [table.filter(pc.equal(table["sign"], sign)).drop_columns("sign") for sign in "-+"]


def _table(lines: bytes, columns: dict[str, pa.DataType]) -> pa.Table:
    if not lines:
        return pa.schema(columns).empty_table()
    names, types = pa.csv.ReadOptions(column_names=list(columns)), pa.csv.ConvertOptions(column_types=columns)
    # At the very start, Arrow would take an id's U+FEFF for a byte order mark.
    return pa.csv.read_csv(pa.py_buffer(b"\n" + lines), names, convert_options=types)


def whole_batches(stream: Iterable[bytes], ids: pa.DataType) -> Iterator[tuple[Changes, bytes, str]]:
    """The batches of one subscription, with their summaries and bookmarks. It ends on a drop, or on hearing no news."""
    is_snapshot, lines, claim_lines = False, bytearray(), bytearray()
    event, data, bookmark = b"", bytearray(), ""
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
            elif event == b"bookmark":
                bookmark = data.strip().decode()
            elif event == b"batch":
                batch = json.loads(data)["batch"]
                yield changes_of(batch, bytes(lines), ids, is_snapshot, bytes(claim_lines)), bytes(data), bookmark
                is_snapshot, lines, claim_lines = False, bytearray(), bytearray()
            event, data = b"", bytearray()
