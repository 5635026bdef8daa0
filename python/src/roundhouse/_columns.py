"""Turns a table, a matrix or tuples of any library into a dict of columns."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable, Mapping, Sequence, Sized
from typing import Any, Literal

import pyarrow as pa
import pyarrow.compute as pc

from ._roles import role_of

_ARRAY_METHODS = ("__array__", "__arrow_array__", "__arrow_c_array__")

_NAMED_TWICE = object()
"""Stands for the columns that share a name, which matters only if that one is chosen."""

_ENDS = {"src", "dst", "left", "right"}
NO_END = {"op", "weight", "capacity", "owner"}


class Triples(dict[str, Any]):
    """The columns of tuples whose third field can only be a weight."""

    third_name: str | None = None


def is_a(value: object, module: str, kind: str) -> bool:
    """Does not import the module: if nobody has, or another thread is still at it, the value cannot be from it."""
    return isinstance(value, getattr(sys.modules.get(module), kind, ()))


def columns_of(data: Any, ends: Sequence[str | None] = ()) -> dict[str, Any]:
    """Columns by name. They are converted only if they are chosen. One that is chosen among the `ends` is no weight."""
    if is_a(data, "pandas", "DataFrame"):
        # An index that is named as an end must not be passed over for the two columns beside it.
        levels = [(at, name) for at, name in enumerate(data.index.names) if name not in data.columns]
        levels = levels if any(role_of(str(name)) in ("src", "dst") for _, name in levels) else []
        # pandas takes a number for a level's name first, and only then for its place.
        index = data.index.set_names([None] * data.index.nlevels)
        return _by_name([*((name, index.get_level_values(at)) for at, name in levels), *data.items()])
    if hasattr(data, "__arrow_c_stream__"):
        table = pa.table(data)
        return _by_name(zip(table.column_names, table.columns, strict=True))
    if hasattr(data, "tocoo"):
        matrix = summed(data)
        matrix.eliminate_zeros()
        return columns_of_matrix(matrix)
    if is_a(data, "networkx.classes.reportviews", "OutEdgeView"):
        data = data(data=True)
    if is_a(data, "numpy", "ndarray") and data.dtype.kind == "U" and (data == "nan").any():
        raise ValueError("the array has 'nan', as NumPy writes a missing value. If it is a name, give array.tolist()")
    if isinstance(data, str | os.PathLike):
        raise TypeError("the edges are a table or tuples: read the file first, or give it to `roundhouse load`")
    if isinstance(data, Mapping) and all(isinstance(name, str) for name in data):
        return dict(data)
    # Its values would be lost.
    if isinstance(data, Mapping):
        raise TypeError("a dict holds columns by their names: give other edges as tuples, (src, dst, weight)")
    return _columns_of_rows(list(data), ends)


def _by_name(columns: Iterable[tuple[object, Any]]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for name, column in columns:
        found[str(name)] = _NAMED_TWICE if str(name) in found else column
    return found


def summed(matrix: Any) -> Any:
    """A copy of a sparse array, with one value in each place. Narrow integers would wrap around."""
    is_narrow = matrix.dtype.kind in "iu" and matrix.dtype.itemsize < 8
    matrix = matrix.tocoo(copy=True)
    matrix.data = matrix.data.astype("int64") if is_narrow else matrix.data
    matrix.sum_duplicates()
    return matrix


def may_have_padding(matrix: Any) -> bool:
    """Whether a sparse array stores whole blocks or diagonals, and has a 0 within those."""
    kind = getattr(matrix, "format", None)
    if matrix.dtype == bool or kind not in ("bsr", "dia") or (kind == "bsr" and matrix.blocksize == (1, 1)):
        return False
    # DIA's own conversion drops its zeros.
    return bool(matrix.nnz > matrix.tocoo().data.astype(bool).sum())


def is_symmetric(matrix: Any) -> bool:
    """Whether a square sparse array equals its transpose. SciPy's `!=` takes memory for each row, even an empty one."""
    matrix = summed(matrix)
    matrix.eliminate_zeros()
    places = pa.table({"row": matrix.row, "col": matrix.col})
    by_row, by_col = (
        pc.sort_indices(places, [(first, "ascending"), (second, "ascending")]).to_numpy()
        for first, second in [("row", "col"), ("col", "row")]
    )
    mirrored = [(matrix.row, matrix.col), (matrix.col, matrix.row), (matrix.data, matrix.data)]
    return all((one[by_row] == other[by_col]).all() for one, other in mirrored)


def columns_of_matrix(matrix: Any) -> dict[str, Any]:
    """A sparse array of SciPy's has an edge from row to column wherever it stores a value."""
    return {"src": matrix.row, "dst": matrix.col} | ({} if matrix.dtype == bool else {"weight": matrix.data})


def attributes_of(edges: Sequence[Any], chosen: str | Literal[False] | None = None) -> dict[str, Any]:
    """The columns in NetworkX's triples of two ends and a dict."""
    keys = [chosen] if chosen else dict.fromkeys(key for _, _, data in edges for key in data)
    return {str(key): [data.get(key) for _, _, data in edges] for key in keys}


def _columns_of_rows(rows: list[Any], ends: Sequence[str | None]) -> dict[str, Any]:
    kinds = set(map(type, rows))
    # Text has a length and items too, so that "12" would pass for the edge (1, 2).
    if any(issubclass(kind, str | bytes) or not issubclass(kind, Sized) for kind in kinds):
        raise TypeError("each edge must be a tuple: (src, dst), or (src, dst, weight)")
    if kinds == {dict}:
        names = dict.fromkeys(name for row in rows for name in row)
        return _by_name((name, [row.get(name) for row in rows]) for name in names)
    labels = {()} if kinds <= {tuple, list} else set(map(field_names, rows))
    is_pair = len(labels) == 1 and all(len(fields) == len(set(fields)) == 2 for fields in labels)
    if telling := [fields for fields in labels if is_pair or {"src", "dst", "capacity"} & set(fields)]:
        if len(labels) > 1:
            raise ValueError(f"some rows have the fields {telling[0]}, and others do not")
        columns = _by_name((name, [row[at] for row in rows]) for at, name in enumerate(telling[0]))
        *first, last = telling[0]
        # The third of a tuple is its weight, unless its name says that it is something else.
        is_other = last in ends or last.lower() in {"index", *_ENDS, *NO_END} - {"weight"}
        if sorted(first) == ["dst", "src"] and not is_other:
            columns["weight"] = columns[last]
        return columns
    widths = {len(row) for row in rows} or {2}
    if widths not in ({2}, {3}):
        raise ValueError(
            "the edges must all be (src, dst), or all be (src, dst, weight). For a matrix, add matrix=True"
        )
    if widths == {3} and all(isinstance(row[2], Mapping) for row in rows):
        return attributes_of(rows) | {"src": [row[0] for row in rows], "dst": [row[1] for row in rows]}
    if widths == {3} and any(fields[:1] in (("Index",), ("index",)) for fields in labels):
        raise ValueError("the rows begin with a table's index: give the table itself, or `itertuples(index=False)`")
    if odd := [fields for fields in labels if len(fields) > 1 and belie_their_order(*fields)]:
        raise ValueError(f"the fields {odd[0]} do not seem to be in the order (src, dst, weight)")
    columns = {name: [row[at] for row in rows] for at, name in enumerate(["src", "dst", "weight"][: max(widths)])}
    if widths == {2}:
        return columns
    triples = Triples(columns)
    triples.third_name = next((fields[2] for fields in labels if len(fields) == 3), None)
    return triples


def weights_name(columns: Mapping[str, Any], name: str) -> str:
    """What the caller has called the column `name`, which for a tuple's third field may not be `weight`."""
    if name != "weight":
        return name
    other_names = (other for other in columns if other != name and columns[other] is columns[name])
    return getattr(columns, "third_name", None) or next(other_names, name)


def field_names(row: Any) -> tuple[str, ...]:
    """Those of a named tuple, a database's row or a record of NumPy."""
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    if not names and hasattr(row, "keys") and not isinstance(row, Mapping):
        names = map(str, row.keys())
    return tuple(names or ())


def belie_their_order(src: str, dst: str, weight: str = "weight", *_: str) -> bool:
    """Whether the names of the columns that come in these places say that they hold something else."""
    is_end_misplaced = role_of(src) not in ("src", "other") or role_of(dst) not in ("dst", "other")
    return is_end_misplaced or role_of(weight) in ("src", "dst", "op", "capacity", "owner")


def sequence_of(columns: Mapping[str, Any], name: str) -> Any:
    """A column as it was given, if going through it gives one value for each row, in order."""
    if name not in columns:
        raise ValueError(f"there is no column {name!r} among {list(columns)}")
    values = columns[name]
    if values is _NAMED_TWICE:
        raise ValueError(f"several columns are named {name!r}")
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"{name!r} must be a column, not one value")
    # A dict gives its keys, and a set has no order. Those of a dict's `keys()` are in order.
    if isinstance(values, Mapping | set | frozenset) or is_a(values, "pandas", "DataFrame"):
        raise TypeError(f"{name!r} must be a list and not a {type(values).__name__}, as `to_dict('list')` makes it")
    return values


def array_of(columns: Mapping[str, Any], name: str) -> Any:
    values = sequence_of(columns, name)
    # Arrow would go through it, and take its floats for Python's, however narrow they are.
    if is_a(values, "polars", "Series") and values.dtype.is_float():
        return values.to_arrow()
    if not isinstance(values, pa.ChunkedArray):
        # It may be gone through twice below, and a generator would be empty the second time.
        values = values if any(hasattr(values, method) for method in _ARRAY_METHODS) else list(values)
        try:
            values = pa.array(values)
        except OverflowError:
            # Python's integers are taken for signed ones unless we say otherwise.
            values = pa.array([None if value is None else str(value) for value in values])
    if pa.types.is_dictionary(values.type) and values.type.value_type == pa.string_view():
        # Arrow cannot look up the views that Polars keeps its categories in.
        values = values.cast(pa.dictionary(values.type.index_type, pa.large_string()))
    return values.cast(values.type.value_type) if pa.types.is_dictionary(values.type) else values
