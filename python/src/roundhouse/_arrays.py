"""Turns a column into an Arrow array of ids, exactly or not at all."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._columns import array_of, sequence_of
from ._ids import text_of
from ._results import Definition

_EXACT_BITS = {pa.float16(): 11, pa.float32(): 24, pa.float64(): 53}

_TEXTS = {pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary_view()}

OWN_NAMES = {"src": "src", "dst": "dst"}


class NameAmongNumbers(ValueError):
    """A vertex has a name, and its graph takes numbers."""


def _is_padded_alike(texts: Any) -> bool:
    lengths = pc.binary_length(texts)
    longest_padded = pc.max(lengths.filter(pc.starts_with(texts, "0"))).as_py()
    return not longest_padded or bool(longest_padded <= pc.min(lengths).as_py())


def read_ends(columns: Mapping[str, Any], name: str, may_be_null: bool = False) -> Any:
    """A copy of a column of vertices: as uint64 if that is how they are written, and else as text."""
    given: Any = sequence_of(columns, name)
    given = given if hasattr(given, "__len__") else list(given)
    try:
        values = array_of({name: given}, name)
    except (pa.ArrowInvalid, pa.ArrowTypeError):
        values = None
    if values is None or isinstance(values.type, pa.BaseExtensionType) or pa.types.is_nested(values.type):
        listed = list(given) if values is None else values.to_pylist()
        values = pa.array([None if vertex is None else text_of(vertex) for vertex in listed], pa.string())
    if values.type in _TEXTS and not all(isinstance(vertex, int) for vertex in given):
        values = own_copy(values.cast(pa.large_string()).cast(pa.string()))
        if pc.all(pc.match_substring_regex(values, "^(0|[1-9][0-9]{0,18})$")).as_py() is False:
            _ensure_present(values, name, may_be_null)
            return values
    return read_ids({name: values}, name, may_be_null)


def with_graphs_ids(table: pa.Table, names: Mapping[str, str], definition: Callable[[], Definition]) -> pa.Table:
    """`table`, with the ids that its graph has. The caller has called its ends by `names`."""
    ends = [end for end in names if end in table.column_names]
    texts = [table[end] for end in ends if table[end].type == pa.string()]
    if not texts:
        return table
    has_text_ids = definition().ids == "text"
    spellings = pa.chunked_array([own_copy(table[end].cast(pa.string())) for end in ends])
    for end in ends:
        column = table[end].cast(pa.string()) if has_text_ids else read_ids({names[end]: table[end]}, names[end], True)
        table = table.set_column(table.column_names.index(end), end, column)
    if not has_text_ids and definition().measure != "matching" and not _is_padded_alike(spellings):
        raise ValueError("src and dst are not padded alike with leading zeros, and '007' and '7' are one number")
    return table


def read_ids(columns: Mapping[str, Any], name: str, may_be_null: bool = False) -> Any:
    """A copy of a column as uint64, if that changes none of its values."""
    values = array_of(columns, name)
    _ensure_present(values, name, may_be_null)
    if pa.types.is_boolean(values.type) or pa.types.is_temporal(values.type):
        raise TypeError(f"{name!r} holds {values.type}, not whole numbers")
    _ensure_exact(values, name)
    try:
        if values.type in _TEXTS:
            # Arrow would read "0x10" as 16.
            values = values.cast(pa.large_string())
            if (at := pc.index(pc.ascii_is_decimal(values), False).as_py()) >= 0:
                raise NameAmongNumbers(
                    f"{name!r} must hold whole numbers from 0 to 2**64 - 1: {values[at].as_py()!r} is none. "
                    "For names, create the graph with ids='text'"
                )
            if not _is_padded_alike(values):
                raise ValueError(f"{name!r} is not padded alike with leading zeros, and '007' and '7' are one number")
        return own_copy(values.cast(pa.uint64()))
    except pa.ArrowException as error:
        raise ValueError(f"{name!r} must hold whole numbers from 0 to 2**64 - 1: {error}") from None


def _ensure_present(values: Any, name: str, may_be_null: bool) -> None:
    if values.null_count and not may_be_null:
        raise ValueError(f"{name!r} is missing at position {pc.index(pc.is_null(values), True).as_py()}")


def own_copy(values: Any) -> pa.Array:
    """A copy. Arrow shares the memory of whatever it was given, which the caller may refill."""
    chunks = values.chunks if isinstance(values, pa.ChunkedArray) else [values]
    return pa.concat_arrays([pa.array([], values.type), *chunks])


def _ensure_exact(values: Any, name: str) -> None:
    # pandas makes floats of integers as soon as one is missing, and rounds the large ones to other valid ids.
    if values.type in _EXACT_BITS and (pc.max(values).as_py() or 0) >= 2 ** _EXACT_BITS[values.type]:
        raise ValueError(f"{name!r} holds floats that are too large to be exact; use an integer type")
