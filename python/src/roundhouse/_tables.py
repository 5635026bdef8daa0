"""Turns the user's edges into the table that the update route takes: `op`, `src`, `dst` and so on."""

from __future__ import annotations

import ctypes
import os
import sys
from array import array
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence, Set, Sized, ValuesView
from contextlib import suppress
from typing import TYPE_CHECKING, Any, Protocol, TypeAlias, cast

import pyarrow as pa
import pyarrow.compute as pc

from ._names import Names, Side, Vertex
from ._results import Definition

if TYPE_CHECKING:
    import networkx
    import pandas


class ArrowStream(Protocol):
    """A table of Arrow, Polars, DuckDB or any other library with Arrow's PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


Graph: TypeAlias = str
"""A graph's name. A new cluster has `compat`, with a matching, and `routes`, with weights and betweenness."""

Edges: TypeAlias = "ArrowStream | pandas.DataFrame | Mapping[str, Any] | networkx.Graph[Any] | Iterable[Sequence[Any]]"
"""A table, a dict of columns, a NetworkX graph, or tuples of (src, dst) or, with weights, (src, dst, weight)."""

Capacities: TypeAlias = "Mapping[Any, int] | pandas.Series[int] | Edges"
"""A dict or a series by right vertex, two columns or tuples of (vertex, capacity), or a NetworkX graph's nodes."""

_EXACT_BITS = {pa.float16(): 11, pa.float32(): 24, pa.float64(): 53}

_TEXTS = {pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary_view()}

_ARRAY_METHODS = ("__array__", "__arrow_array__", "__arrow_c_array__")

_NAMED_TWICE = object()
"""Stands for the columns that share a name, which matters only if that one is chosen."""

_ENDS = {"src", "dst", "left", "right"}
_NO_END = {"op", "weight", "capacity", "owner"}


def edge_updates(
    op: str,
    definition: Callable[[], Definition],
    names: Names,
    edges: Edges,
    src: str | None,
    dst: str | None,
    weight: str | None = None,
) -> pa.Table:
    """The same `op` for every edge. The graph's `definition` is asked for only if it matters."""
    if _is_a(edges, "networkx", "Graph"):
        columns = _graph_columns(edges, definition(), names, op, weight)
        table = pa.table({role: _ids(columns, role) for role in columns})
        return table if op == "insert" else _with_op(op, table)
    columns = _columns(edges, may_have_weights=lambda: definition().weighted, ends=(src, dst))
    if (src is None) != (dst is None):
        raise ValueError("give both src and dst, or neither")
    if src is None:
        # Guessing among more could load a table's index as its vertices.
        if len(columns) != 2 and not {"src", "dst"} <= columns.keys():
            raise ValueError(f"choose src and dst among the columns {list(columns)}")
        src, dst = ("src", "dst") if {"src", "dst"} <= columns.keys() else columns
        if _belie_their_order(src, dst) or weight in (src, dst):
            raise ValueError(f"choose src and dst: the columns {list(columns)} do not seem to be those, in that order")
    for name in columns if op == "insert" else ():
        if name not in (src, dst, weight) and name.lower() == "op" and _has_other_ops(columns, name):
            raise ValueError(f"the column {name!r} says that not all rows are inserts: give the table to `apply`")
    if weight is None and op == "insert" and "weight" in columns.keys() - {src, dst} and definition().weighted:
        weight = "weight"
    columns = _without_names(columns, names, {src: "left", dst: "right"})
    chosen = {"src": src, "dst": dst, "weight": weight}
    table = pa.table({role: _ids(columns, name) for role, name in chosen.items() if name is not None})
    return table if op == "insert" else _with_op(op, table)


def held(edges: Any) -> Any:
    """The same edges, in a form that is still whole when the graph's definition is asked for."""
    if _is_a(edges, "networkx", "Graph") or _is_a(edges, "pandas", "DataFrame") or isinstance(edges, str | os.PathLike):
        return edges
    if hasattr(edges, "__arrow_c_stream__"):
        return pa.table(edges)
    if isinstance(edges, Mapping) and not isinstance(edges, Set):
        return dict(edges)
    return list(edges)


def copied(edges: Any) -> Any:
    """A copy of edges that are `held`."""
    if isinstance(edges, dict):
        return {name: copied(column) for name, column in edges.items()}
    if isinstance(edges, list | Iterator | KeysView | ValuesView | array | memoryview | ctypes.Array):
        return [row.copy() if hasattr(row, "copy") else row[:] if isinstance(row, array) else row for row in edges]
    # A plain copy of these four would share memory still.
    if _is_a(edges, "pandas", "DataFrame"):
        frame = edges.copy().set_axis(copied(edges.index))
        for at in range(frame.shape[1]):
            frame.isetitem(at, copied(frame.iloc[:, at]).array)
        return frame
    if _is_a(edges, "pandas", "Series") and hasattr(edges.dtype, "pyarrow_dtype"):
        return type(edges)(type(edges.array)(copied(edges.array.__arrow_array__())))
    if _is_a(edges, "pandas", "Index"):
        return edges.copy(deep=True)
    if _is_a(edges, "polars", "Series"):
        return edges.gather(range(len(edges)))
    # Arrow shares the memory of a NumPy array that it was made from.
    if isinstance(edges, pa.Table):
        return pa.table([copied(column) for column in edges.columns], names=edges.column_names)
    if isinstance(edges, pa.ChunkedArray):
        return pa.chunked_array([copied(chunk) for chunk in edges.chunks]) if edges.num_chunks else edges
    if isinstance(edges, pa.Array):
        if pa.types.is_dictionary(edges.type) and pa.types.is_integer(edges.type.value_type):
            return edges.dictionary_decode()
        # A deep copy would take the whole buffer that a chunk is a slice of.
        return pa.concat_arrays([edges])
    return edges.copy() if hasattr(edges, "copy") else edges


def vertex_updates(op: str, names: Names, vertices: Iterable[Vertex]) -> pa.Table:
    """The same `op` for every vertex."""
    # A table would give the labels of its columns.
    if isinstance(vertices, str | bytes | bytearray) or _is_a(vertices, "pandas", "DataFrame"):
        raise TypeError("the vertices are a list of ids")
    ids = names.ids("right" if op == "delete_right" else "left", vertices)
    return _with_op(op, pa.table({"src": _ids({"vertices": ids}, "vertices")}))


def capacity_updates(names: Names, capacities: Capacities) -> pa.Table:
    """The capacity of each right vertex."""
    if _is_a(capacities, "networkx", "Graph"):
        nodes = cast("networkx.Graph[Any]", capacities).nodes(data=True)
        chosen = {node: data for node, data in nodes if "capacity" in data}
        if any(data.get("bipartite") == 0 for data in chosen.values()):
            raise ValueError("only right vertices (bipartite=1) have a capacity")
        capacities = {names.learn("right", _bare(node, "right")): data["capacity"] for node, data in chosen.items()}
    if isinstance(capacities, Mapping) or _is_a(capacities, "pandas", "Series"):
        capacities = list(cast("Mapping[int, int]", capacities).items())
    columns = _columns(capacities)
    if len(columns) != 2:
        raise ValueError(f"capacities have two columns, the vertex and its capacity, not {list(columns)}")
    vertex, capacity = sorted(columns, key=lambda name: name.lower() == "capacity")
    # Plain tuples come as (src, dst).
    is_misplaced = vertex.lower() in {"left", *_NO_END} or capacity.lower() in {"vertex", *_ENDS}
    if is_misplaced and (vertex, capacity) != ("src", "dst"):
        raise ValueError(f"the columns {list(columns)} do not seem to be in the order (right vertex, capacity)")
    columns = _without_names(columns, names, {vertex: "right"})
    return _with_op("capacity", pa.table({"src": _ids(columns, vertex), "capacity": _ids(columns, capacity)}))


def release_update(left: int, right: int, owner: int) -> pa.Table:
    """The end of one claim."""
    fields = {"src": left, "dst": right, "owner": owner}
    return _with_op("release", pa.table({name: pa.array([value], pa.uint64()) for name, value in fields.items()}))


def mixed_updates(updates: ArrowStream | pandas.DataFrame) -> pa.Table:
    """A table that has the route's own columns."""
    columns = _columns(updates)
    # The narrow types keep a request of the most rows within its size.
    kinds = {"dst": pa.uint64(), "weight": pa.uint32(), "capacity": pa.uint32(), "owner": pa.uint64()}
    ids = {name: _ids(columns, name, may_be_null=True).cast(kind) for name, kind in kinds.items() if name in columns}
    required = {"op": _column(columns, "op").cast(pa.string()), "src": _ids(columns, "src")}
    return pa.table(required | ids)


def _without_names(columns: dict[str, Any], names: Names, sides: Mapping[str | None, Side]) -> dict[str, Any]:
    """`columns`, with ids for the known names in those that have `sides`."""
    for name in columns.keys() & sides.keys() if names else ():
        values = _sequence(columns, name)
        # Python's floats would no longer show how narrow the column was. One of mixed names has no type in Arrow.
        if hasattr(values, "dtype") or hasattr(values, "to_pylist"):
            with suppress(pa.ArrowException, TypeError):
                _ensure_exact(_column(columns, name), name)
        listed = values.to_pylist() if hasattr(values, "to_pylist") else values
        columns = columns | {name: names.ids(sides[name], listed)}
    return columns


def _has_other_ops(columns: Mapping[str, Any], name: str) -> bool:
    values = _sequence(columns, name)
    found = {str(op).lower() for op in (pc.unique(values).to_pylist() if hasattr(values, "to_pylist") else values)}
    return any(op.startswith("delete") or op in ("capacity", "release") for op in found)


def _with_op(op: str, table: pa.Table) -> pa.Table:
    return table.append_column("op", pa.repeat(op, len(table)))


def _is_a(value: object, module: str, kind: str) -> bool:
    """Does not import the module: if nobody has, or another thread is still at it, the value cannot be from it."""
    return isinstance(value, getattr(sys.modules.get(module), kind, ()))


def _columns(
    data: Any, may_have_weights: Callable[[], bool] = lambda: True, ends: Sequence[str | None] = ()
) -> dict[str, Any]:
    """Columns by name. They are converted only if they are chosen. One that is chosen among the `ends` is no weight."""
    if _is_a(data, "pandas", "DataFrame"):
        # An index that is named as an end must not be passed over for the two columns beside it.
        levels = [(at, name) for at, name in enumerate(data.index.names) if name not in data.columns]
        levels = levels if any(str(name).lower() in _ENDS for _, name in levels) else []
        # pandas takes a number for a level's name first, and only then for its place.
        index = data.index.set_names([None] * data.index.nlevels)
        return _by_name([*((name, index.get_level_values(at)) for at, name in levels), *data.items()])
    if hasattr(data, "__arrow_c_stream__"):
        table = pa.table(data)
        return _by_name(zip(table.column_names, table.columns, strict=True))
    if isinstance(data, str | os.PathLike):
        raise TypeError("the edges are a table or tuples: read the file first, or give it to `roundhouse load`")
    if isinstance(data, Mapping) and all(isinstance(name, str) for name in data):
        return dict(data)
    # Its values would be lost. NetworkX's view of edges is a set of them as well.
    if isinstance(data, Mapping) and not isinstance(data, Set):
        raise TypeError("a dict holds columns by their names: give other edges as tuples, (src, dst, weight)")
    return _columns_of_rows(list(data), may_have_weights, ends)


def _by_name(columns: Iterable[tuple[object, Any]]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    for name, column in columns:
        found[str(name)] = _NAMED_TWICE if str(name) in found else column
    return found


def _columns_of_rows(
    rows: list[Any], may_have_weights: Callable[[], bool], ends: Sequence[str | None]
) -> dict[str, Any]:
    kinds = set(map(type, rows))
    # Text has a length and items too, so that "12" would pass for the edge (1, 2).
    if any(issubclass(kind, str | bytes) or not issubclass(kind, Sized) for kind in kinds):
        raise TypeError("each edge must be a tuple: (src, dst), or (src, dst, weight)")
    labels = {()} if kinds <= {tuple, list} else set(map(_field_names, rows))
    is_pair = len(labels) == 1 and all(len(fields) == len(set(fields)) == 2 for fields in labels)
    if telling := [fields for fields in labels if is_pair or {"src", "dst", "capacity"} & set(fields)]:
        if len(labels) > 1:
            raise ValueError(f"some rows have the fields {telling[0]}, and others do not")
        columns = _by_name((name, [row[at] for row in rows]) for at, name in enumerate(telling[0]))
        *first, last = telling[0]
        # The third of a tuple is its weight, unless its name says that it is something else.
        is_other = last in ends or last.lower() in {"index", *_ENDS, *_NO_END} - {"weight"}
        if sorted(first) == ["dst", "src"] and not is_other:
            columns["weight"] = columns[last]
        return columns
    widths = {len(row) for row in rows} or {2}
    if widths not in ({2}, {3}):
        raise ValueError("the edges must all be (src, dst), or all be (src, dst, weight)")
    # They may be the rows of `itertuples()`, which begin with the table's index.
    if widths == {3} and not may_have_weights():
        raise ValueError("the graph has no weights, so its edges are (src, dst)")
    if widths == {3} and any(fields[:1] in (("Index",), ("index",)) for fields in labels):
        raise ValueError("the rows begin with a table's index: give the table itself, or `itertuples(index=False)`")
    if odd := [fields for fields in labels if len(fields) > 1 and _belie_their_order(*fields)]:
        raise ValueError(f"the fields {odd[0]} do not seem to be in the order (src, dst, weight)")
    return {name: [row[at] for row in rows] for at, name in enumerate(["src", "dst", "weight"][: max(widths)])}


def _field_names(row: Any) -> tuple[str, ...]:
    """Those of a named tuple, a database's row or a record of NumPy."""
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    if not names and hasattr(row, "keys") and not isinstance(row, Mapping):
        names = map(str, row.keys())
    return tuple(names or ())


def _belie_their_order(src: str, dst: str, weight: str = "weight", *_: str) -> bool:
    """Whether the names of the columns that come in these places say that they hold something else."""
    src, dst, weight = src.lower(), dst.lower(), weight.lower()
    is_end_misplaced = src in {"dst", "right", *_NO_END} or dst in {"src", "left", *_NO_END}
    return is_end_misplaced or weight in {"left", "right", *_NO_END} - {"weight"}


def _sequence(columns: Mapping[str, Any], name: str) -> Any:
    """A column as it was given, if going through it gives one value for each row, in order."""
    if name not in columns:
        raise ValueError(f"there is no column {name!r} among {list(columns)}")
    values = columns[name]
    if values is _NAMED_TWICE:
        raise ValueError(f"several columns are named {name!r}")
    if isinstance(values, str | bytes | bytearray):
        raise TypeError(f"{name!r} must be a column, not one value")
    # A dict gives its keys, and a set has no order. Those of a dict's `keys()` are in order.
    if isinstance(values, Mapping | set | frozenset) or _is_a(values, "pandas", "DataFrame"):
        raise TypeError(f"{name!r} must be a list and not a {type(values).__name__}, as `to_dict('list')` makes it")
    return values


def _column(columns: Mapping[str, Any], name: str) -> Any:
    values = _sequence(columns, name)
    # Arrow would go through it, and take its floats for Python's, however narrow they are.
    if _is_a(values, "polars", "Series") and values.dtype.is_float():
        return values.to_arrow()
    if not isinstance(values, pa.ChunkedArray):
        # It may be gone through twice below, and a generator would be empty the second time.
        values = values if any(hasattr(values, method) for method in _ARRAY_METHODS) else list(values)
        try:
            values = pa.array(values)
        except OverflowError:
            # Python's integers are taken for signed ones unless we say otherwise.
            values = pa.array([None if value is None else str(value) for value in values])
    return values.cast(values.type.value_type) if pa.types.is_dictionary(values.type) else values


def _ids(columns: Mapping[str, Any], name: str, may_be_null: bool = False) -> Any:
    """A column as uint64, if that changes none of its values."""
    values = _column(columns, name)
    if values.null_count and not may_be_null:
        raise ValueError(f"{name!r} is missing at position {pc.index(pc.is_null(values), True).as_py()}")
    if pa.types.is_boolean(values.type) or pa.types.is_temporal(values.type):
        raise TypeError(f"{name!r} holds {values.type}, not whole numbers")
    _ensure_exact(values, name)
    try:
        if values.type in _TEXTS:
            # Arrow would read "0x10" as 16, which is not the id that it has as a name.
            values = values.cast(pa.large_string())
            if (at := pc.index(pc.ascii_is_decimal(values), False).as_py()) >= 0:
                raise pa.ArrowInvalid(f"{values[at].as_py()!r} is none, nor a name that this client has been shown")
        return values.cast(pa.uint64())
    except pa.ArrowException as error:
        raise ValueError(f"{name!r} must hold whole numbers from 0 to 2**64 - 1: {error}") from None


def _ensure_exact(values: Any, name: str) -> None:
    # pandas makes floats of integers as soon as one is missing, and rounds the large ones to other valid ids.
    if values.type in _EXACT_BITS and (pc.max(values).as_py() or 0) >= 2 ** _EXACT_BITS[values.type]:
        raise ValueError(f"{name!r} holds floats that are too large to be exact; use an integer type")


def _graph_columns(network: Any, definition: Definition, names: Names, op: str, weight: str | None) -> dict[str, Any]:
    given = network.edges(data=weight or "weight", default=None if weight else 1)
    if definition.measure == "matching":
        edges = _bipartite_edges(network, given, names)
    elif network.is_directed() or network.is_multigraph():
        raise ValueError("the graph has one weight between two vertices, so it takes a plain networkx.Graph")
    else:
        ids = {node: names.learn_undirected(node) for node in network}
        _ensure_distinct(ids)
        edges = [(ids[one], ids[other], edge_weight) for one, other, edge_weight in given]
    # Weights that the caller asked for go to a graph without weights too, which refuses them.
    has_weights = op == "insert" and (definition.weighted or weight is not None)
    if has_weights and (network.is_multigraph() or network.is_directed()):
        weights: dict[tuple[int, int], Any] = {}
        if any(weights.setdefault((left, right), each) not in (each, None) for left, right, each in edges):
            raise ValueError("two edges between the same nodes differ in weight, and the graph can hold only one")
    return {role: [edge[at] for edge in edges] for at, role in enumerate(["src", "dst", "weight"][: 2 + has_weights])}


def _bipartite_edges(network: Any, given: Iterable[Any], names: Names) -> list[tuple[int, int, Any]]:
    sides = dict(network.nodes(data="bipartite"))
    edges, lefts, rights = [], {}, {}
    for one, other, weight in given:
        ends = (sides[one], sides[other])
        if ends not in ((0, 1), (1, 0)) and not (network.is_directed() and ends == (None, None)):
            raise ValueError(f"{one!r} and {other!r} need bipartite=0 (left) and 1 (right), or a directed graph")
        left, right = (other, one) if ends == (1, 0) else (one, other)
        lefts[left] = names.learn("left", _bare(left, "left"))
        rights[right] = names.learn("right", _bare(right, "right"))
        edges.append((lefts[left], rights[right], weight))
    _ensure_distinct(lefts)
    _ensure_distinct(rights)
    return edges


def _ensure_distinct(ids: Mapping[Vertex, int]) -> None:
    if len(set(ids.values())) < len(ids):
        raise ValueError("two nodes would have the same id, as a number and its digits as text do")


def _bare(node: Any, side: str) -> Any:
    """The id of a node that `Pairs.to_networkx` may have named."""
    return node[1] if isinstance(node, tuple) and len(node) == 2 and node[0] == side else node
