"""Turns the user's edges into the table that the update route takes: `op`, `src`, `dst` and so on."""

from __future__ import annotations

import numbers
import os
import sys
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence, Sized
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import date, timedelta
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, Protocol, TypeAlias, cast, get_args

import pyarrow as pa
import pyarrow.compute as pc

from ._ids import Vertex, text_of
from ._mixed import columns_of_lines
from ._results import Definition
from ._roles import (
    DELETES,
    INSERTS,
    OP_LETTERS,
    OPS,
    SURE_ENDS,
    Role,
    are_vertices,
    is_detail,
    looks_like_a_state,
    role_of,
)
from ._weights import Repeats, Weights, one_weight_each

if TYPE_CHECKING:
    import networkx
    import pandas


class ArrowStream(Protocol):
    """A table of Arrow, Polars, DuckDB or any other library with Arrow's PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


Graph: TypeAlias = str
"""A graph's name. A new cluster has `compat`, with a matching, and `routes`, with weights and betweenness."""

Edges: TypeAlias = "ArrowStream | pandas.DataFrame | Mapping[str, Any] | networkx.Graph[Any] | Iterable[Sequence[Any]]"
"""A table, a dict of columns, a NetworkX graph, a sparse array, or tuples of (src, dst) or (src, dst, weight)."""

Updates: TypeAlias = "ArrowStream | pandas.DataFrame | Mapping[str, Any] | Iterable[Sequence[Any]]"
"""A table or a dict of columns, of which one is `op`, or tuples that begin with an op."""

Capacities: TypeAlias = "Mapping[Any, int] | pandas.Series[int] | Edges"
"""A dict or a series by right vertex, two columns or tuples of (vertex, capacity), or a NetworkX graph's nodes."""

Ignored: TypeAlias = str | Iterable[str] | bool
"""The columns that do not matter, or True for all that have no other use."""

_EXACT_BITS = {pa.float16(): 11, pa.float32(): 24, pa.float64(): 53}

_TEXTS = {pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary_view()}

_ARRAY_METHODS = ("__array__", "__arrow_array__", "__arrow_c_array__")

_NAMED_TWICE = object()
"""Stands for the columns that share a name, which matters only if that one is chosen."""

_ENDS = {"src", "dst", "left", "right"}
_OWN_NAMES = {"src": "src", "dst": "dst"}
_NO_END = {"op", "weight", "capacity", "owner"}


_MISSING_TEXTS = {"", "-", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "\\n"}


class _Triples(dict[str, Any]):
    """The columns of tuples whose third field can only be a weight."""


@dataclass(frozen=True)
class Rows:
    """The caller's rows, read as far as they can be without the graph's definition.

    They share no memory with the caller's, so they can wait for `resume` while those are refilled.
    """

    op: str | None
    """What every row does, unless each says so itself."""
    table: Callable[[Callable[[], Definition]], pa.Table]
    """All columns but the weights."""
    weights: Weights
    repeats: Repeats | None
    is_two_way: bool = False
    """Whether each row is two edges of a directed graph, as in an undirected graph of NetworkX."""
    with_zeros: Rows | None = None
    """The rows for a graph with costs, in which the zeros that a sparse array stores are edges too."""


def read_edges(
    op: str,
    edges: Edges,
    src: str | None,
    dst: str | None,
    weight: str | Literal[False] | None = False,
    repeats: Repeats | None = None,
    ignore: Ignored = False,
) -> Rows:
    """The same `op` for every edge."""
    if repeats not in (None, *get_args(Repeats)):
        raise ValueError(f"repeats is one of {get_args(Repeats)}, not {repeats!r}")
    if is_network(edges):
        network = cast("networkx.Graph[Any]", edges)
        given, sides = list(network.edges(data=True)), dict(network.nodes(data="bipartite"))
        pairs = [(one, other) for one, other, _ in given]
        ends = partial(_graph_ends, pairs, sides, network.is_directed(), repeats is not None or op != "insert")
        return Rows(op, ends, _weights(_attributes(given, weight), weight), repeats, not network.is_directed())
    if hasattr(edges, "tocoo") and (matrix := edges.tocoo()).dtype != bool and not matrix.data.all():
        nonzero = matrix.copy()
        nonzero.eliminate_zeros()
        with_zeros = read_edges(op, _columns_of_matrix(matrix.copy()), src, dst, weight, repeats)
        return replace(read_edges(op, nonzero, src, dst, weight, repeats), with_zeros=with_zeros)
    columns = _columns(edges, ends=(src, dst))
    for name in [] if isinstance(ignore, bool) else [ignore] if isinstance(ignore, str) else ignore:
        if name not in columns or name in (src, dst, weight):
            raise ValueError(f"there is no spare column {name!r} to ignore among {list(columns)}")
        del columns[name]
    if (src is None) != (dst is None):
        raise ValueError("give both src and dst, or neither")
    if src is None or dst is None:
        _ensure_no_matrix(edges)
        src, dst = _guess_ends({name: values for name, values in columns.items() if name != weight})
    if "capacity" in (role_of(src), role_of(dst)):
        raise ValueError("a capacity is no end of an edge: give the table to `set_capacities`")
    spare = {name: values for name, values in columns.items() if name not in (src, dst)}
    unused = {} if ignore is True else {name: values for name, values in spare.items() if name != weight}
    for name in [name for name in spare if name in unused or role_of(name) == "op"]:
        if _has_other_ops(spare, name, INSERTS if op == "insert" else DELETES):
            raise ValueError(
                f"the column {name!r} says that not all rows are {op}s: give the table to `apply`, "
                "with 'insert' or 'delete' in a column 'op', or else leave that column out"
            )
    # What a graph has is an edge, whatever its attributes are.
    if op == "insert" and not _is_a(edges, "networkx.classes.reportviews", "OutEdgeView"):
        _ensure_harmless(unused)
    table = partial(
        _for_ids, pa.table({"src": _ends(columns, src), "dst": _ends(columns, dst)}), {"src": src, "dst": dst}
    )
    weights = _weights(columns if weight else spare, weight)
    weights = replace(weights, is_beside_costs=not weight and _has_weight_and_cost(spare))
    return Rows(op, table, replace(weights, is_third_field=isinstance(columns, _Triples)), repeats)


def read_mixed(updates: Updates) -> Rows:
    """A table that has the route's own columns, or tuples that are like its lines."""
    is_table = hasattr(updates, "__arrow_c_stream__") or _is_a(updates, "pandas", "DataFrame")
    spare = _columns(updates) if is_table or isinstance(updates, Mapping) else columns_of_lines(cast("Any", updates))
    roles: list[Role] = ["op", "src", "dst", "capacity", "owner", "ttl_ms"]
    taken: dict[str, Any] = {role: spare.pop(name) for role in roles if (name := _named(spare, role))}
    taken |= {"until_ms": spare.pop("until_ms")} if "until_ms" in spare else {}
    ops = pc.utf8_lower(_column(spare | taken, "op").cast(pa.string()))
    # The narrow types keep a request of the most rows within its size, and so does leaving out empty columns.
    kinds = {"capacity": pa.uint32(), "owner": pa.uint64(), "ttl_ms": pa.uint32(), "until_ms": pa.uint64()}
    ids = {name: _ids(taken, name, may_be_null=True).cast(kind) for name, kind in kinds.items() if name in taken}
    ids |= {"dst": _ends(taken, "dst", may_be_null=True)} if "dst" in taken else {}
    ids = {name: values for name, values in ids.items() if values.null_count < len(values)}
    table = partial(_for_ids, pa.table({"op": _own(ops), "src": _ends(spare | taken, "src")} | ids), _OWN_NAMES)
    has_inserts, weight = pc.any(pc.equal(ops, "insert")).as_py(), _named(spare, "weight")
    weights = _weights(spare, weight or (None if has_inserts else False), True)
    return Rows(None, table, replace(weights, is_beside_costs=_has_weight_and_cost(spare)), "last")


def edge_updates(rows: Rows, definition: Callable[[], Definition]) -> pa.Table:
    """The updates that `rows` are for one graph. Its `definition` is asked for only if it matters."""
    if rows.with_zeros and definition().objective == "min_cost":
        rows = rows.with_zeros
    table = rows.table(definition)
    if (weights := rows.weights.for_graph(definition)) is not None:
        is_narrowed = rows.op is None and weights.type != pa.float64()
        table = table.append_column("weight", weights.cast(pa.uint32()) if is_narrowed else weights)
        if weights.null_count:
            at = pc.index(pc.and_(pc.equal(table["op"], "insert"), pc.is_null(weights)), True).as_py()
            if at >= 0 and definition().weighted:
                raise ValueError(f"{rows.weights.names[0]!r} is missing at position {at}, which is an insert")
    if rows.op is None:
        return table
    loops = pc.equal(table["src"], table["dst"])
    if (count := pc.sum(loops).as_py()) and definition().measure != "matching":
        warnings.warn(f"self-loops left out, as they are on no shortest path: {count}", stacklevel=4)
        table = table.filter(pc.invert(loops))
    if rows.is_two_way and definition().directed:
        back = table.rename_columns(["dst", "src", *table.column_names[2:]]).select(table.column_names)
        table = pa.concat_tables([table, back])
    if weights is not None and len(table) > 1:
        table = one_weight_each(table, rows.repeats, definition())
    return table if rows.op == "insert" else _with_op(rows.op, table)


class NameAmongNumbers(ValueError):
    """A vertex has a name, and its graph takes numbers."""


def is_network(edges: Edges) -> bool:
    """Whether they are a NetworkX graph."""
    return _is_a(edges, "networkx", "Graph")


def fitting_definition(edges: Edges, rows: Rows, measure: str) -> dict[str, Any]:
    """What a new graph needs for `edges` and their `rows`, as the arguments of `create_graph`."""
    weights = rows.weights
    is_weighted = measure != "matching" or weights.is_chosen
    is_weighted |= any(role_of(name) in ("weight", "gain") for name in weights.names)
    table = rows.table(lambda: Definition(measure, is_weighted, ids="text"))
    chosen: dict[str, Any] = {"ids": "text"} if table["src"].type == pa.string() else {}
    chosen |= {"weighted": True} if is_weighted and measure == "matching" else {}
    if measure == "betweenness" and is_network(edges) and not rows.is_two_way:
        chosen["directed"] = True
    return chosen | ({"decimals": weights.decimals_needed()} if is_weighted and weights.fractions is not None else {})


def vertex_updates(op: str, vertices: Iterable[Vertex]) -> Rows:
    """The same `op` for every vertex."""
    # A table would give the labels of its columns.
    if isinstance(vertices, str | bytes | bytearray) or _is_a(vertices, "pandas", "DataFrame"):
        raise TypeError("the vertices are a list of ids")
    table = _with_op(op, pa.table({"src": _ends({"vertices": list(vertices)}, "vertices")}))
    return Rows(None, partial(_for_ids, table, {"src": "vertices"}), Weights(), None)


def capacity_updates(capacities: Capacities) -> Rows:
    """The capacity of each right vertex."""
    if _is_a(capacities, "networkx", "Graph"):
        nodes = cast("networkx.Graph[Any]", capacities).nodes(data=True)
        chosen = {node: data for node, data in nodes if "capacity" in data}
        if any(data.get("bipartite") == 0 for data in chosen.values()):
            raise ValueError("only right vertices (bipartite=1) have a capacity")
        capacities = {text: chosen[node]["capacity"] for node, text in _node_ids(chosen, "right").items()}
    if isinstance(capacities, Mapping) or _is_a(capacities, "pandas", "Series"):
        capacities = list(cast("Mapping[int, int]", capacities).items())
    columns = _columns(capacities)
    if len(columns) != 2:
        raise ValueError(f"capacities have two columns, the vertex and its capacity, not {list(columns)}")
    vertex, capacity = sorted(columns, key=lambda name: role_of(name) == "capacity")
    # Plain tuples come as (src, dst).
    is_misplaced = vertex.lower() in {"left", *_NO_END} or capacity.lower() == "vertex"
    is_misplaced |= role_of(capacity) in ("src", "dst")
    if is_misplaced and (vertex, capacity) != ("src", "dst"):
        raise ValueError(f"the columns {list(columns)} do not seem to be in the order (right vertex, capacity)")
    table = pa.table({"src": _ends(columns, vertex), "capacity": _ids(columns, capacity)})
    spans = table.group_by("src", use_threads=False).aggregate([("capacity", "min"), ("capacity", "max")])
    for twice in spans.filter(pc.not_equal(spans["capacity_min"], spans["capacity_max"]))[:1].to_pylist():
        raise ValueError(
            f"the vertex {twice['src']} has the capacities {twice['capacity_min']} and {twice['capacity_max']}: "
            "give it one, as by a groupby, or by dict(rows) for the last"
        )
    return Rows(None, partial(_for_ids, _with_op("capacity", table), {"src": vertex}), Weights(), None)


def release_update(left: str, right: str, owner: int) -> pa.Table:
    """The end of one claim."""
    return _with_op("release", pa.table({"src": [left], "dst": [right], "owner": pa.array([owner], pa.uint64())}))


def _named(names: Iterable[str], role: Role) -> str | None:
    """The name that has this role. The route's own goes first, so `src` wins over `source`."""
    found = [name for name in names if role_of(name) == role]
    if len(found) > 1 and role not in found:
        raise ValueError(f"any of the columns {found} may be {role}: choose one, or rename the others")
    return role if role in found else next(iter(found), None)


def _guess_ends(columns: Mapping[str, Any]) -> tuple[str, str]:
    names = list(columns)
    if len(names) == 3 and role_of(names[2]) in ("weight", "gain", "length") and not _belie_their_order(*names):
        return _as_ends(*names[:2])
    if len(names) == 2 and [name.lower() for name in names] != ["dst", "src"]:
        if _belie_their_order(*names):
            raise ValueError(f"choose src and dst: the columns {names} do not seem to be those, in that order")
        return _as_ends(*names)
    # Going by their places could load a table's index as its vertices.
    if (src := _named(names, "src")) is None or (dst := _named(names, "dst")) is None:
        raise ValueError(f"choose src and dst among the columns {names}")
    # In `shipment, truck, origin, destination`, the last two need not be the ends that are meant.
    are_sure = any(one in src.lower() and other in dst.lower() for one, other in SURE_ENDS)
    if not are_sure and any(role_of(name) == "other" and _may_be_weights(name, columns[name]) for name in names):
        raise ValueError(f"choose src and dst among the columns {names}")
    return src, dst


def _as_ends(src: str, dst: str) -> tuple[str, str]:
    if not are_vertices(src, dst):
        raise ValueError(
            f"the names {src!r} and {dst!r} do not say that both are vertices. If the rows are edges, add "
            f"src={src!r}, dst={dst!r}. If they are capacities, give them to `set_capacities`"
        )
    return src, dst


def _ensure_harmless(unused: Mapping[str, Any]) -> None:
    """Raises if a column looks like a state, such as `active`."""

    def is_harmless(name: str, values: Any) -> bool:
        if (role := role_of(name)) in ("weight", "gain", "length", "capacity"):
            first = _first(values)
            return not isinstance(first, bool | str) or _has_digits(str(first)) or str(first).lower() in _MISSING_TEXTS
        if role == "other" and not looks_like_a_state(name, str(_first(values))):
            return True
        # A named tuple's third field is there twice, as it is also the weight.
        return role in ("src", "dst", "owner", "note", "index") or is_detail(name) or values is unused.get("weight")

    if unknown := [name for name, values in unused.items() if role_of(name) != "op" and not is_harmless(name, values)]:
        raise ValueError(
            f"{' or '.join(map(repr, unknown))} may mark rows as deleted, or hold the weights, which weight= chooses. "
            f"If every row counts as it is, add ignore={unknown}, or ignore=True. If not, leave such rows out, "
            "or give the table to `apply`, with 'insert' or 'delete' in a column 'op'"
        )


def _has_weight_and_cost(spare: Mapping[str, Any]) -> bool:
    return any(name.lower() == "cost" for name in spare) and any(role_of(name) == "weight" for name in spare)


def _weights(spare: Mapping[str, Any], weight: str | Literal[False] | None, may_be_null: bool = False) -> Weights:
    if weight is False:
        return Weights()
    named = weight or _named(spare, "weight")
    names = (named,) if named else tuple(name for name in spare if _may_be_weights(name, spare[name]))
    if len(names) != 1:
        return Weights(names)
    try:
        # A generator can be gone through only once.
        spare = {names[0]: _column(spare, names[0])}
        return Weights(names, _ids(spare, names[0], may_be_null), is_chosen=bool(weight))
    except (TypeError, ValueError, pa.ArrowException) as error:
        if isinstance(error, ValueError) and (fractions := _fractions(spare, names[0], may_be_null)) is not None:
            return Weights(names, error, is_chosen=bool(weight), fractions=fractions)
        if weight:
            raise
        return Weights(names, error)


def _fractions(columns: Mapping[str, Any], name: str, may_be_null: bool) -> pa.Array | None:
    """A copy of a column as doubles, if it has only positive numbers."""
    with suppress(TypeError, ValueError, pa.ArrowException):
        values = _column(columns, name)
        # By way of text, a decimal or a narrow float becomes the double that is nearest to how it is written.
        values = values if values.type == pa.float64() else values.cast(pa.string()).cast(pa.float64())
        are_positive = pc.all(pc.and_(pc.is_finite(values), pc.greater_equal(values, 0))).as_py()
        if are_positive and (may_be_null or not values.null_count):
            return _own(values)
    return None


def _may_be_weights(name: str, values: Any) -> bool:
    if (role := role_of(name)) not in ("other", "capacity"):
        return role in ("gain", "length")
    first = _first(values)
    if isinstance(first, bool | date):
        return False
    if isinstance(first, numbers.Number | timedelta) or str(first).lower() in _MISSING_TEXTS:
        return True
    if not isinstance(first, str):
        return False
    # Numbers may follow a word such as "TBD".
    return _has_digits(first) or any(_has_digits(it) for it in _texts(values) if not any(map(str.isalpha, it)))


def _has_digits(text: str) -> bool:
    """A date does not count."""
    return any(map(str.isdigit, text)) and text.count("-") + text.count("/") < 2


def _texts(values: Any) -> set[str]:
    """A column's values, as text in lower case."""
    if hasattr(values, "to_pylist"):
        values = [] if pa.types.is_nested(values.type) else pc.unique(values).to_pylist()
    return {str(value).lower() for value in values}


def _first(values: Any) -> Any:
    """A column's first value, unless it would be used up by being looked at."""
    first = next(iter(values), None) if isinstance(values, Iterable) and isinstance(values, Sized) else None
    return first.as_py() if isinstance(first, pa.Scalar) else first


def _has_other_ops(columns: Mapping[str, Any], name: str, own: set[str]) -> bool:
    """A column that neither is named nor begins like one of ops may still have a delete further down."""
    values, first = columns[name], _first(columns[name])
    holds_ops = role_of(name) == "op" or str(first).lower() in OPS
    is_blank = first is None or str(first).lower() in _MISSING_TEXTS
    if not holds_ops and not (
        role_of(name) == "other" and isinstance(values, Sized) and (is_blank or isinstance(first, str))
    ):
        return False
    found = _texts(_sequence(columns, name) if holds_ops else values)
    if found >= {"+", "-"} or (own == INSERTS and found & {"cancelled", "canceled"}):
        return True
    if (letters := found - _MISSING_TEXTS) <= OP_LETTERS and "d" in letters:
        return holds_ops or own == INSERTS or letters != {"d"}
    return bool((found if holds_ops else found & (INSERTS | DELETES)) - own)


def _ensure_no_matrix(edges: Any) -> None:
    """A matrix of weights that is two or three columns wide has the form of a list of edges."""
    is_square = isinstance(edges, list) and len(edges) == 3 and all(type(it) is list and len(it) == 3 for it in edges)
    if is_square or (_is_a(edges, "numpy", "ndarray") and edges.shape in ((2, 3), (3, 3))):
        raise ValueError(
            f"an array of shape {(len(edges), 3)} may be a matrix. If its rows are edges, add src='src', dst='dst'. "
            "Give a matrix of weights as scipy.sparse.coo_array(matrix), and an edge_index transposed"
        )
    if _is_a(edges, "pandas", "DataFrame") and [role_of(str(label)) for label in edges.columns] == ["other"] * 2:
        labels = list(map(str, edges.columns))
        are_ids = all(map(str.isdecimal, labels)) and labels != ["0", "1"]
        if edges.columns.name is not None or (are_ids and not _is_a(edges.index, "pandas", "RangeIndex")):
            raise ValueError(
                "the table may be a matrix, as `pivot` makes it: then give table.stack().reset_index(name='weight'). "
                f"If its rows are edges, add src={labels[0]!r}, dst={labels[1]!r}"
            )


def _is_padded_alike(texts: Any) -> bool:
    lengths = pc.binary_length(texts)
    longest_padded = pc.max(lengths.filter(pc.starts_with(texts, "0"))).as_py()
    return not longest_padded or bool(longest_padded <= pc.min(lengths).as_py())


def _ends(columns: Mapping[str, Any], name: str, may_be_null: bool = False) -> Any:
    """A copy of a column of vertices: as uint64 if that is how they are written, and else as text."""
    given: Any = _sequence(columns, name)
    given = given if hasattr(given, "__len__") else list(given)
    try:
        values = _column({name: given}, name)
    except (pa.ArrowInvalid, pa.ArrowTypeError):
        values = None
    if values is None or isinstance(values.type, pa.BaseExtensionType) or pa.types.is_nested(values.type):
        listed = list(given) if values is None else values.to_pylist()
        values = pa.array([None if vertex is None else text_of(vertex) for vertex in listed], pa.string())
    if values.type in _TEXTS and not all(isinstance(vertex, int) for vertex in given):
        values = _own(values.cast(pa.large_string()).cast(pa.string()))
        if pc.all(pc.match_substring_regex(values, "^(0|[1-9][0-9]{0,18})$")).as_py() is False:
            _ensure_present(values, name, may_be_null)
            return values
    return _ids({name: values}, name, may_be_null)


def _for_ids(table: pa.Table, names: Mapping[str, str], definition: Callable[[], Definition]) -> pa.Table:
    """`table`, with the ids that its graph has. The caller has called its ends by `names`."""
    ends = [end for end in names if end in table.column_names]
    texts = [table[end] for end in ends if table[end].type == pa.string()]
    if not texts:
        return table
    has_text_ids = definition().ids == "text"
    spellings = pa.chunked_array([_own(table[end].cast(pa.string())) for end in ends])
    for end in ends:
        column = table[end].cast(pa.string()) if has_text_ids else _ids({names[end]: table[end]}, names[end], True)
        table = table.set_column(table.column_names.index(end), end, column)
    if not has_text_ids and definition().measure != "matching" and not _is_padded_alike(spellings):
        raise ValueError("src and dst are not padded alike with leading zeros, and '007' and '7' are one number")
    return table


def _with_op(op: str, table: pa.Table) -> pa.Table:
    return table.append_column("op", pa.repeat(op, len(table)))


def _is_a(value: object, module: str, kind: str) -> bool:
    """Does not import the module: if nobody has, or another thread is still at it, the value cannot be from it."""
    return isinstance(value, getattr(sys.modules.get(module), kind, ()))


def _columns(data: Any, ends: Sequence[str | None] = ()) -> dict[str, Any]:
    """Columns by name. They are converted only if they are chosen. One that is chosen among the `ends` is no weight."""
    if _is_a(data, "pandas", "DataFrame"):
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
        matrix = data.tocoo(copy=True)
        matrix.sum_duplicates()
        matrix.eliminate_zeros()
        return _columns_of_matrix(matrix)
    if _is_a(data, "networkx.classes.reportviews", "OutEdgeView"):
        data = data(data=True)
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


def _columns_of_matrix(matrix: Any) -> dict[str, Any]:
    """A sparse array of SciPy's has an edge from row to column wherever it stores a value."""
    matrix.sum_duplicates()
    return {"src": matrix.row, "dst": matrix.col} | ({} if matrix.dtype == bool else {"weight": matrix.data})


def _attributes(edges: Sequence[Any], chosen: str | Literal[False] | None = None) -> dict[str, Any]:
    """The columns in NetworkX's triples of two ends and a dict."""
    keys = [chosen] if chosen else dict.fromkeys(key for _, _, data in edges for key in data)
    return {str(key): [data.get(key) for _, _, data in edges] for key in keys}


def _columns_of_rows(rows: list[Any], ends: Sequence[str | None]) -> dict[str, Any]:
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
    if widths == {3} and all(isinstance(row[2], Mapping) for row in rows):
        return _attributes(rows) | {"src": [row[0] for row in rows], "dst": [row[1] for row in rows]}
    if widths == {3} and any(fields[:1] in (("Index",), ("index",)) for fields in labels):
        raise ValueError("the rows begin with a table's index: give the table itself, or `itertuples(index=False)`")
    if odd := [fields for fields in labels if len(fields) > 1 and _belie_their_order(*fields)]:
        raise ValueError(f"the fields {odd[0]} do not seem to be in the order (src, dst, weight)")
    columns = {name: [row[at] for row in rows] for at, name in enumerate(["src", "dst", "weight"][: max(widths)])}
    return _Triples(columns) if widths == {3} else columns


def _field_names(row: Any) -> tuple[str, ...]:
    """Those of a named tuple, a database's row or a record of NumPy."""
    names = getattr(row, "_fields", None) or getattr(getattr(row, "dtype", None), "names", None)
    if not names and hasattr(row, "keys") and not isinstance(row, Mapping):
        names = map(str, row.keys())
    return tuple(names or ())


def _belie_their_order(src: str, dst: str, weight: str = "weight", *_: str) -> bool:
    """Whether the names of the columns that come in these places say that they hold something else."""
    is_end_misplaced = role_of(src) not in ("src", "other") or role_of(dst) not in ("dst", "other")
    return is_end_misplaced or role_of(weight) in ("src", "dst", "op", "capacity", "owner")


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
    """A copy of a column as uint64, if that changes none of its values."""
    values = _column(columns, name)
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
        return _own(values.cast(pa.uint64()))
    except pa.ArrowException as error:
        raise ValueError(f"{name!r} must hold whole numbers from 0 to 2**64 - 1: {error}") from None


def _ensure_present(values: Any, name: str, may_be_null: bool) -> None:
    if values.null_count and not may_be_null:
        raise ValueError(f"{name!r} is missing at position {pc.index(pc.is_null(values), True).as_py()}")


def _own(values: Any) -> pa.Array:
    """A copy. Arrow shares the memory of whatever it was given, which the caller may refill."""
    chunks = values.chunks if isinstance(values, pa.ChunkedArray) else [values]
    return pa.concat_arrays([pa.array([], values.type), *chunks])


def _ensure_exact(values: Any, name: str) -> None:
    # pandas makes floats of integers as soon as one is missing, and rounds the large ones to other valid ids.
    if values.type in _EXACT_BITS and (pc.max(values).as_py() or 0) >= 2 ** _EXACT_BITS[values.type]:
        raise ValueError(f"{name!r} holds floats that are too large to be exact; use an integer type")


def _graph_ends(
    pairs: list[tuple[Vertex, Vertex]],
    sides: dict[Vertex, Any],
    is_directed: bool,
    may_lose_directions: bool,
    definition: Callable[[], Definition],
) -> pa.Table:
    """The ids of a NetworkX graph's edges. `sides` has each node's attribute `bipartite`."""
    if definition().measure == "matching":
        pairs = [_left_first(pair, sides, is_directed) for pair in pairs]
        ids = [_node_ids({pair[at] for pair in pairs}, side) for at, side in enumerate(["left", "right"])]
    elif (
        is_directed
        and not (definition().directed or may_lose_directions)
        and set(pairs) != {(other, one) for one, other in pairs}
    ):
        raise ValueError("some edges go one way, and the graph is not directed: to take them both ways, give repeats=")
    else:
        ids = [_node_ids(sides, None)] * 2
    columns = {end: pa.array([ids[at][pair[at]] for pair in pairs], pa.string()) for at, end in enumerate(_OWN_NAMES)}
    return _for_ids(pa.table({end: _ends(columns, end) for end in columns}), _OWN_NAMES, definition)


def _left_first(pair: tuple[Vertex, Vertex], sides: dict[Vertex, Any], is_directed: bool) -> tuple[Vertex, Vertex]:
    one, other = pair
    ends = (sides[one], sides[other])
    if ends not in ((0, 1), (1, 0)) and not (is_directed and ends == (None, None)):
        raise ValueError(f"{one!r} and {other!r} need bipartite=0 (left) and 1 (right), or a directed graph")
    return (other, one) if ends == (1, 0) else pair


def _node_ids(nodes: Iterable[Vertex], side: str | None) -> dict[Vertex, str]:
    def node_id(node: Vertex) -> str:
        # pandas makes floats of ids easily, and to NetworkX 17.0 and 17 are one node.
        is_real = isinstance(node, numbers.Real) and not isinstance(node, numbers.Integral)
        return text_of(_ids({"a node": pa.array([node])}, "a node")[0].as_py() if is_real else node)

    ids = {node: node_id(_bare(node, side) if side else node) for node in nodes}
    if len(set(ids.values())) < len(ids):
        raise ValueError("two nodes would have the same id, as a number and its digits as text do")
    return ids


def _bare(node: Any, side: str) -> Any:
    """The id of a node that `Pairs.to_networkx` may have named."""
    return node[1] if isinstance(node, tuple) and len(node) == 2 and node[0] == side else node
