"""Turns the user's edges into the table that the update route takes: `op`, `src`, `dst` and so on."""

from __future__ import annotations

import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial, reduce
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol, TypeAlias, cast, get_args

import pyarrow as pa
import pyarrow.compute as pc

from ._arrays import OWN_NAMES, own_copy, read_ends, read_ids, with_graphs_ids
from ._columns import (
    NO_END,
    Triples,
    array_of,
    attributes_of,
    columns_of,
    columns_of_matrix,
    is_a,
    is_symmetric,
    may_have_padding,
    summed,
)
from ._doubts import Doubt, ensure_no_doubt
from ._guesses import (
    ensure_no_matrix,
    ensure_no_totals,
    ensure_none_cancelled,
    ensure_none_unknown,
    guess_ends,
    has_other_ops,
    has_weight_and_cost,
    name_for,
    read_weights,
    unknown_among,
)
from ._ids import Vertex
from ._matrices import cells_of
from ._mixed import columns_of_lines
from ._networks import graph_ends, lone_indices, lone_nodes, node_ids
from ._results import Definition, Objective
from ._roles import DELETES, INSERTS, Role, are_vertices, role_of
from ._sense import ensure_suits, may_not_suit
from ._twins import ensure_no_twins
from ._ways import ClosedWays, IgnoredWays, Ways, ensure_none_ignored, ignored_ways
from ._weights import Repeats, Weights, one_weight_each, worthless

if TYPE_CHECKING:
    import networkx
    import pandas


class ArrowStream(Protocol):
    """A table of Arrow, Polars, DuckDB or any other library with Arrow's PyCapsule interface."""

    def __arrow_c_stream__(self) -> object: ...


Graph: TypeAlias = str
"""A graph's name. A new cluster has `compat`, with a matching, and `routes`, with weights and betweenness."""

_Row: TypeAlias = Sequence[Any] | dict[str, Any]

Edges: TypeAlias = "ArrowStream | pandas.DataFrame | Mapping[str, Any] | networkx.Graph[Any] | Iterable[_Row]"
"""A table, a dict of columns, a NetworkX graph, a sparse array, or tuples of (src, dst) or (src, dst, weight)."""

Updates: TypeAlias = "ArrowStream | pandas.DataFrame | Mapping[str, Any] | Iterable[Sequence[Any]]"
"""A table or a dict of columns, of which one is `op`, or tuples that begin with an op."""

Capacities: TypeAlias = "Mapping[Any, int] | pandas.Series[int] | Edges"
"""A dict or a series by right vertex, two columns or tuples of (vertex, capacity), or a NetworkX graph's nodes."""

Ignored: TypeAlias = str | Iterable[str] | bool
"""The columns that do not matter, or True for all that have no other use."""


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
    has_directions: bool = False
    """Whether its source says that edges go one way, as a DiGraph does."""
    doubt: Doubt | None = None
    """What else the rows may be. Whether that matters depends on the graph."""
    with_zeros: Rows | None = None
    """The rows for a matching with costs, in which the zeros that a sparse array stores count too."""
    zeros_are_weights: bool = False
    """Whether those zeros are given as weights, so that they remove their pairs from a matching that maximises."""
    may_have_padding: bool = False
    """Whether a sparse array stores zeros that its format may have added. Nothing tells those from costs of 0."""
    objective: Objective | None = None
    """The caller's word on what the weights are."""
    may_have_twins: bool = False
    """Whether names that look the same are meant to be two vertices."""
    unspread_count: int | None = None
    """How many rows the caller gave, if those have said which ways they go, and there is now one for each direction."""
    closed: Callable[[Callable[[], Definition]], pa.Table] | None = None
    """The directions that those rows rule out. An earlier write may have saved them."""
    closed_ways: ClosedWays | None = None
    """The caller's word on those."""
    are_cells: bool = False
    """Whether they are those of a matrix, so that their count is no place in it."""
    ignored_ways: tuple[IgnoredWays, ...] = ()
    unknown: tuple[str, ...] = ()
    """Spare columns of which nothing is known. They are refused last, as the graph may have better advice on them."""
    is_absent: pa.Array | None = None
    """If they are the cells of a matrix: which of them have no edge."""
    lone: Callable[[Callable[[], Definition]], pa.Table] | None = None
    """If its source has vertices without edges: those, as the column `src`."""


def read_edges(
    op: str,
    edges: Edges,
    src: str | None,
    dst: str | None,
    weight: str | Literal[False] | None = False,
    repeats: Repeats | None = None,
    ignore: Ignored = False,
    one_way: str | None = None,
    reverse_weight: str | None = None,
    may_have_totals: bool = True,
) -> Rows:
    """The same `op` for every edge."""
    if repeats not in (None, *get_args(Repeats)):
        raise ValueError(f"repeats is one of {get_args(Repeats)}, not {repeats!r}")
    if (one_way or reverse_weight) and (is_network(edges) or hasattr(edges, "tocoo")):
        raise ValueError("one_way and reverse_weight name the columns of a table")
    if is_network(edges):
        network = cast("networkx.Graph[Any]", edges)
        given, sides = list(network.edges(data=True)), dict(network.nodes(data="bipartite"))
        pairs = [(one, other) for one, other, _ in given]
        ends = partial(graph_ends, pairs, sides, network.is_directed(), repeats is not None or op != "insert")
        weights, is_directed = read_weights(attributes_of(given, weight), weight), network.is_directed()
        lone = lone_nodes(pairs, sides)
        return Rows(op, ends, weights, repeats, is_two_way=not is_directed, has_directions=is_directed, lone=lone)
    if hasattr(edges, "tocoo"):
        matrix = summed(edges) if repeats is None else edges.tocoo(copy=True)
        nonzero = matrix.copy()
        nonzero.eliminate_zeros()
        read = partial(read_edges, op, src=src, dst=dst, weight=weight, repeats=repeats, ignore=ignore)
        with_zeros = read(columns_of_matrix(matrix)) if matrix.dtype != bool and not matrix.data.all() else None
        has_directions = len(set(matrix.shape)) == 1 and not is_symmetric(matrix)
        is_triangle = has_directions and ((matrix.row <= matrix.col).all() or (matrix.row >= matrix.col).all())
        rows = replace(read(columns_of_matrix(nonzero)), with_zeros=with_zeros, has_directions=has_directions)
        if may_have_padding(edges):
            rows = replace(rows, with_zeros=None, may_have_padding=True)
        rows = replace(rows, zeros_are_weights=op == "insert" and weight is not False)
        return replace(rows, doubt="triangle" if is_triangle else None, lone=lone_indices(nonzero), are_cells=True)
    columns = columns_of(edges, ends=(src, dst))
    _drop_ignored(columns, ignore, chosen=(src, dst, weight))
    ways = Ways.take_from(columns, weight, one_way, reverse_weight)
    if (src is None) != (dst is None):
        raise ValueError("give both src and dst, or neither")
    doubt: Doubt | None = None
    may_turn = src is None
    if src is None or dst is None:
        doubt = "matrix" if is_a(edges, "numpy", "ndarray") and cast("Any", edges).shape == (2, 2) else None
        ensure_no_matrix(edges)
        src, dst = guess_ends({name: values for name, values in columns.items() if name != weight})
    if "capacity" in (role_of(src), role_of(dst)):
        raise ValueError("a capacity is no end of an edge: give the table to `set_capacities`")
    spare = {name: values for name, values in columns.items() if name not in (src, dst)}
    unused = {} if ignore is True else {name: values for name, values in spare.items() if name != weight}
    for name in [name for name in spare if name in unused or role_of(name) == "op"]:
        if has_other_ops(spare, name, INSERTS if op == "insert" else DELETES):
            raise ValueError(
                f"the column {name!r} says that not all rows are {op}s: give the table to `apply`, "
                "with 'insert' or 'delete' in a column 'op', or else leave that column out"
            )
    starts = read_ends(columns, src)
    if not may_have_totals:
        ensure_no_totals(starts, is_matrix=False)
    ends = pa.table({"src": starts, "dst": read_ends(columns, dst)})
    weights = read_weights(columns if weight else spare, weight)
    if isinstance(columns, Triples) and weights.names:
        weights = replace(weights, label=columns.third_name)
    weights = replace(weights, is_beside_costs=not weight and has_weight_and_cost(spare))
    weights = replace(weights, is_third_field=isinstance(columns, Triples))
    names = {"src": src, "dst": dst}
    rows = Rows(op, partial(with_graphs_ids, ways.ends(ends) if ways else ends, names), weights, repeats)
    if ways:
        closed = partial(with_graphs_ids, ways.closed(ends), names) if op == "insert" else None
        weights = weights if reverse_weight else ways.weights(weights)
        rows = replace(rows, weights=weights, has_directions=True, unspread_count=len(ends), closed=closed)
    # What a graph has is an edge, whatever its attributes are.
    if _is_view(edges):
        return rows if ways else _as_in_their_network(rows, edges, may_turn)
    others = {name: values for name, values in spare.items() if name != weight}
    ignored = ignored_ways(others, (src, dst), ignore is True, has_ways=ways is not None)
    if weight is None and list(map(role_of, unused)) == ["owner"]:
        doubt = "claims"
    elif _may_be_demand(weights, (src, dst)):
        doubt = doubt or "demand"
    has_directions = rows.has_directions or any(it.says_directed and not it.says_undirected for it in ignored)
    unknown = unknown_among(unused) if op == "insert" else ()
    return replace(rows, doubt=doubt, has_directions=has_directions, ignored_ways=ignored, unknown=unknown)


def _drop_ignored(columns: dict[str, Any], ignore: Ignored, chosen: Sequence[object] = ()) -> None:
    for name in [] if isinstance(ignore, bool) else [ignore] if isinstance(ignore, str) else ignore:
        if name not in columns or name in chosen:
            raise ValueError(f"there is no spare column {name!r} to ignore among {list(columns)}")
        del columns[name]


def _may_be_demand(weights: Weights, ends: tuple[str, str]) -> bool:
    """Whether neither the caller nor the names say that the rows are roads. A table of demand has the same form."""
    names = [weights.label] if weights.label else weights.names
    if weights.is_chosen:
        return [name.lower() for name in names] == ["demand"]
    lengths = ("length", "weight") if ends == ("src", "dst") else ("length",)
    return bool(names) and not any(role_of(name) in lengths for name in names)


def read_matrix(matrix: Any, may_have_totals: bool) -> Rows:
    """The inserts for a dense matrix."""
    cells, is_absent = cells_of(matrix)
    for end in [] if may_have_totals else ["src", "dst"]:
        ensure_no_totals(read_ends(cells, end), is_matrix=True)
    return replace(read_edges("insert", cells, "src", "dst", "weight", "last"), is_absent=is_absent, are_cells=True)


def read_demand(
    demand: Edges,
    src: str | None,
    dst: str | None,
    amount: str | None,
    repeats: Repeats | None,
    ignore: Ignored,
    may_have_totals: bool,
) -> Rows:
    """What travels between the ends of each row."""
    if src is None:
        ensure_no_matrix(demand, advice="give a row for each cell")
    columns = columns_of(demand, ends=(src, dst))
    named = [name for name in columns if name.lower() in ("amount", "demand", "weight")]
    # A named tuple's third field is there twice.
    if amount is None and len({id(columns[name]) for name in named}) != 1:
        if not any(map(len, columns.values())):
            return vertex_updates("demand", [])
        raise ValueError(f"demand is (origin, destination, amount): choose with amount= among {list(columns)}")
    amount = amount or named[0]
    columns = {name: it for name, it in columns.items() if name == amount or it is not columns.get(amount)}
    rows = read_edges("insert", columns, src, dst, amount, repeats, ignore, may_have_totals=may_have_totals)
    weights = replace(rows.weights, label=None, fractions=None)
    return replace(rows, op="demand", weights=weights, doubt=None, ignored_ways=(), may_have_twins=may_have_totals)


def _is_view(edges: Any) -> bool:
    return any(is_a(edges, "networkx.classes.reportviews", kind) for kind in ("OutEdgeView", "OutEdgeDataView"))


def _as_in_their_network(rows: Rows, edges: Any, may_turn: bool) -> Rows:
    """Gives `rows` the sides and the directions of the NetworkX graph that their `edges` are a view of, if any."""
    if not _is_view(edges):
        return rows
    network = getattr(edges, "_viewer", edges)._graph
    sides, is_directed = dict(network.nodes(data="bipartite")), network.is_directed()
    if may_turn and any(side in (0, 1) for side in sides.values()):
        pairs = [(other, one) if sides[one] == 1 or sides[other] == 0 else (one, other) for one, other, *_ in edges]
        given, turned = rows.table, read_edges("delete", pairs, None, None).table
        rows = replace(rows, table=lambda ask: (turned if ask().measure == "matching" else given)(ask))
    return replace(rows, is_two_way=not is_directed, has_directions=is_directed)


def read_mixed(updates: Updates, ignore: Ignored = False) -> Rows:
    """A table that has the route's own columns, or tuples that are like its lines."""
    is_table = hasattr(updates, "__arrow_c_stream__") or is_a(updates, "pandas", "DataFrame")
    spare = columns_of(updates) if is_table or isinstance(updates, Mapping) else columns_of_lines(cast("Any", updates))
    _drop_ignored(spare, ignore)
    roles: list[Role] = ["op", "src", "dst", "capacity", "owner", "ttl_ms"]
    taken: dict[str, Any] = {role: spare.pop(name) for role in roles if (name := name_for(spare, role))}
    taken |= {"until_ms": spare.pop("until_ms")} if "until_ms" in spare else {}
    ops = pc.utf8_lower(array_of(spare | taken, "op").cast(pa.string()))
    ops = pc.replace_substring_regex(pc.replace_substring_regex(ops, "^add$", "insert"), "^remove$", "delete")
    ensure_none_cancelled({} if ignore is True else spare, ops)
    # The narrow types keep a request of the most rows within its size, and so does leaving out empty columns.
    kinds = {"capacity": pa.uint32(), "owner": pa.uint64(), "ttl_ms": pa.uint32(), "until_ms": pa.uint64()}
    ids = {name: read_ids(taken, name, may_be_null=True).cast(kind) for name, kind in kinds.items() if name in taken}
    ids |= {"dst": read_ends(taken, "dst", may_be_null=True)} if "dst" in taken else {}
    ids = {name: values for name, values in ids.items() if values.null_count < len(values)}
    table = partial(
        with_graphs_ids, pa.table({"op": own_copy(ops), "src": read_ends(spare | taken, "src")} | ids), OWN_NAMES
    )
    has_inserts, weight = pc.any(pc.equal(ops, "insert")).as_py(), name_for(spare, "weight")
    weights = read_weights(spare, weight or (None if has_inserts else False), True)
    weights = replace(weights, is_beside_costs=has_weight_and_cost(spare))
    return Rows(None, table, weights, "last", unknown=() if ignore is True else unknown_among(spare))


class Written(NamedTuple):
    """What the caller's rows come to."""

    table: pa.Table
    are_callers_rows: bool
    """Whether each row is one of those updates, in order."""
    row_count: int | None
    """How many rows there were, if one may go both ways. A vertex without an edge is one too."""


def edge_updates(
    rows: Rows,
    definition: Callable[[], Definition],
    has_claims: Callable[[], bool] = lambda: True,
    ensure_none_saved: Callable[[pa.Table], None] = lambda _: None,
) -> Written:
    """The updates that `rows` are for one graph.

    The graph's `definition`, and whether it `has_claims`, are asked for only if they matter. `ensure_none_saved` gets
    the directions that the rows rule out, unless the caller has said what becomes of them.
    """
    if rows.doubt and rows.op == "insert":
        ensure_no_doubt(rows.doubt, definition(), is_new=False)
    _ensure_suits(rows, definition)
    lone, may_have_twins, are_cells = rows.lone, rows.may_have_twins, rows.are_cells
    if rows.with_zeros and _counts_zeros(rows, definition()):
        rows = rows.with_zeros
    table = rows.table(definition)
    if rows.op in ("insert", "demand") and not may_have_twins and table["src"].type == pa.string():
        ensure_no_twins(table, has_sides=definition().measure == "matching")
    are_amounts = pc.equal(table["op"], "demand") if rows.op is None and "op" in table.column_names else False
    if (weights := rows.weights.for_graph(definition, rows.op == "insert", are_amounts)) is not None:
        is_narrowed = rows.op is None and weights.type != pa.float64()
        table = table.append_column("weight", weights.cast(pa.uint32()) if is_narrowed else weights)
        if weights.null_count:
            at = pc.index(pc.and_(pc.equal(table["op"], "insert"), pc.is_null(weights)), True).as_py()
            if at >= 0 and definition().weighted:
                raise ValueError(f"{rows.weights.names[0]!r} is missing at position {at}, which is an insert")
    ensure_none_unknown(rows.unknown)
    if rows.op is None:
        return Written(table, True, None)
    if rows.repeats == "sum" and weights is None and len(table) and definition().weighted:
        raise ValueError("repeats='sum' has no weights to add up. To count rows, give each the weight 1")
    is_two_way = rows.is_two_way and definition().directed
    lengths, row_count = {len(table)}, len(table) if is_two_way else rows.unspread_count
    loops = pc.equal(table["src"], table["dst"])
    if (count := pc.sum(loops).as_py()) and definition().measure != "matching":
        warnings.warn(f"self-loops left out, as they are on no shortest path: {count}", stacklevel=4)
        table = table.filter(pc.invert(loops))
        lengths.add(len(table))
    if is_two_way:
        back = table.rename_columns(["dst", "src", *table.column_names[2:]]).select(table.column_names)
        table = pa.concat_tables([table, back])
        lengths.add(len(table))
    if weights is not None and len(table) > 1:
        table = one_weight_each(table, rows.repeats, definition(), is_demand=rows.op == "demand")
    if weights is not None:
        masks = [it for it in (rows.is_absent, worthless(table["weight"], definition)) if it is not None]
        table = _without_edges(table, reduce(pc.or_, masks), has_claims) if masks else table
    # Scores are shares of all pairs of vertices, so those without an edge must be in the graph too.
    if rows.op == "insert" and lone and definition().measure == "betweenness":
        vertices = lone(definition)
        row_count = None if row_count is None else row_count + len(vertices)
        return Written(_followed_by(table, "insert_vertex", vertices), False, row_count)
    if rows.closed and rows.closed_ways != "keep" and len(closed := rows.closed(definition)):
        closed = closed.filter(pc.not_equal(closed["src"], closed["dst"]))
        if rows.closed_ways == "delete":
            return Written(_followed_by(table, "delete", closed), False, row_count)
        ensure_none_saved(closed)
    are_callers_rows = lengths == {len(table)} and rows.unspread_count is None and not are_cells
    return Written(table if rows.op == "insert" else _with_op(rows.op, table), are_callers_rows, row_count)


def _counts_zeros(rows: Rows, graph: Definition) -> bool:
    return graph.measure == "matching" and graph.weighted and (graph.objective == "min_cost" or rows.zeros_are_weights)


def _without_edges(inserts: pa.Table, is_no_edge: Any, has_claims: Callable[[], bool]) -> pa.Table:
    """Has those inserts withdraw their edges, since an earlier write may have given their pairs a weight."""
    if not pc.any(is_no_edge).as_py():
        return inserts
    if has_claims():
        raise ValueError(
            "a weight of 0 or a cell without one removes its edge, which a claim would prevent, and the graph has "
            "claims. Insert only the other pairs, and delete those that are to go"
        )
    weights = pc.if_else(is_no_edge, None, inserts["weight"])
    return inserts.set_column(2, "weight", weights).append_column("op", pc.if_else(is_no_edge, "withdraw", "insert"))


def _ensure_suits(rows: Rows, definition: Callable[[], Definition]) -> None:
    """Raises if the graph would give the rows another meaning than they seem to have."""
    if rows.is_absent is not None and not (definition().measure == "matching" and definition().weighted):
        raise ValueError("a dense matrix needs a matching with weights or costs. For routes, give a sparse array")
    if rows.may_have_padding and definition().objective == "min_cost" and definition().measure == "matching":
        raise ValueError(
            "the formats BSR and DIA pad their values with zeros, which look like edges of cost 0. If no cost is 0, "
            "take tocsr() and call eliminate_zeros() on it. Otherwise build a coo_array of just the edges"
        )
    if rows.unspread_count is not None and not definition().directed:
        raise ValueError("one_way and reverse_weight need a graph that is created with directed=True")
    if rows.ignored_ways:
        ensure_none_ignored(rows.ignored_ways, definition())
    label = rows.weights.label if rows.weights.label and may_not_suit(rows.weights.label) else None
    if rows.objective or label:
        ensure_suits(label if definition().weighted else None, definition(), rows.objective)


def _followed_by(inserts: pa.Table, op: str, others: pa.Table) -> pa.Table:
    edges = inserts if "op" in inserts.column_names else _with_op("insert", inserts)
    others = _with_op(op, others)
    return pa.concat_tables([edges, others], promote_options="default") if len(edges) else others


def is_network(edges: Edges) -> bool:
    """Whether they are a NetworkX graph."""
    return is_a(edges, "networkx", "Graph")


def fitting_definition(rows: Rows, measure: str) -> dict[str, Any]:
    """What a new graph needs for `rows`, as the arguments of `create_graph`."""
    weights = rows.weights
    is_weighted = measure != "matching" or weights.is_chosen or rows.objective == "min_cost"
    is_weighted |= any(role_of(name) in ("weight", "gain") for name in weights.names)
    if not is_weighted and (costs := [name for name in weights.names if role_of(name) == "length"]):
        raise ValueError(
            f"{costs[0]!r} may hold costs. If so, add objective='min_cost'. If it does not matter, add weight=False"
        )
    table = rows.table(lambda: Definition(measure, is_weighted, ids="text", directed=rows.has_directions))
    if not (len(table) or rows.with_zeros):
        raise ValueError("there are no rows to show what the graph needs, so it is not created: call `create_graph`")
    if rows.is_absent is not None and measure == "matching" and rows.objective is None:
        raise ValueError("a matrix may hold costs or gains: add objective='min_cost' or objective='max_weight'")
    chosen: dict[str, Any] = {"ids": "text"} if table["src"].type == pa.string() else {}
    chosen |= {"weighted": True} if is_weighted and measure == "matching" else {}
    if measure == "betweenness" and rows.has_directions:
        chosen["directed"] = True
    if measure == "matching" and rows.objective == "min_cost":
        chosen["objective"] = "min_cost"
    new = Definition(
        measure, is_weighted, directed="directed" in chosen, objective=chosen.get("objective", "max_weight")
    )
    if rows.doubt:
        ensure_no_doubt(rows.doubt, new, is_new=True)
    _ensure_suits(rows, lambda: new)
    if weights.fractions is None and isinstance(weights.values, Exception):
        weights.for_graph(lambda: new, may_be_worthless=True)
    ensure_none_unknown(rows.unknown)
    if not rows.may_have_twins:
        ensure_no_twins(table, has_sides=measure == "matching")
    return chosen | ({"decimals": weights.decimals_needed()} if is_weighted and weights.fractions is not None else {})


def vertex_updates(op: str, vertices: Iterable[Vertex]) -> Rows:
    """The same `op` for every vertex."""
    # A table would give the labels of its columns.
    if isinstance(vertices, str | bytes | bytearray) or is_a(vertices, "pandas", "DataFrame") or _has_columns(vertices):
        raise TypeError("the vertices are a list of ids")
    table = _with_op(op, pa.table({"src": read_ends({"vertices": list(vertices)}, "vertices")}))
    return Rows(None, partial(with_graphs_ids, table, {"src": "vertices"}), Weights(), None)


def capacity_updates(capacities: Capacities) -> Rows:
    """The capacity of each right vertex."""
    if is_a(capacities, "networkx", "Graph"):
        nodes = cast("networkx.Graph[Any]", capacities).nodes(data=True)
        chosen = {node: data for node, data in nodes if "capacity" in data}
        if any(data.get("bipartite") == 0 for data in chosen.values()):
            raise ValueError("only right vertices (bipartite=1) have a capacity")
        capacities = {text: chosen[node]["capacity"] for node, text in node_ids(chosen, "right").items()}
    if (isinstance(capacities, Mapping) and not _has_columns(capacities)) or is_a(capacities, "pandas", "Series"):
        capacities = list(cast("Mapping[int, int]", capacities).items())
    columns = columns_of(capacities)
    if len(columns) != 2:
        raise ValueError(f"capacities have two columns, the vertex and its capacity, not {list(columns)}")
    vertex, capacity = sorted(columns, key=lambda name: role_of(name) == "capacity")
    # Plain tuples come as (src, dst).
    is_misplaced = vertex.lower() in {"left", *NO_END} or capacity.lower() == "vertex"
    is_misplaced |= role_of(capacity) in ("src", "dst")
    is_misplaced |= (
        role_of(capacity) != "capacity" and are_vertices("src", capacity) and not are_vertices("src", vertex)
    )
    if is_misplaced and (vertex, capacity) != ("src", "dst"):
        raise ValueError(f"the columns {list(columns)} do not seem to be in the order (right vertex, capacity)")
    table = pa.table({"src": read_ends(columns, vertex), "capacity": read_ids(columns, capacity)})
    spans = table.group_by("src", use_threads=False).aggregate([("capacity", "min"), ("capacity", "max")])
    for twice in spans.filter(pc.not_equal(spans["capacity_min"], spans["capacity_max"]))[:1].to_pylist():
        raise ValueError(
            f"the vertex {twice['src']} has the capacities {twice['capacity_min']} and {twice['capacity_max']}: "
            "give it one, as by a groupby, or by dict(rows) for the last"
        )
    return Rows(None, partial(with_graphs_ids, _with_op("capacity", table), {"src": vertex}), Weights(), None)


def release_update(left: str, right: str, owner: int) -> pa.Table:
    """The end of one claim."""
    return _with_op("release", pa.table({"src": [left], "dst": [right], "owner": pa.array([owner], pa.uint64())}))


def _has_columns(given: object) -> bool:
    return isinstance(given, dict) and any(isinstance(it, list) or getattr(it, "ndim", 0) for it in given.values())


def _with_op(op: str, table: pa.Table) -> pa.Table:
    return table.append_column("op", pa.repeat(op, len(table)))
