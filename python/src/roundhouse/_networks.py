"""Reads the ends of a NetworkX graph's edges."""

from __future__ import annotations

import numbers
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import pyarrow as pa

from ._arrays import OWN_NAMES, read_ends, read_ids, with_graphs_ids
from ._ids import Vertex, text_of
from ._results import Definition

Lone = Callable[[Callable[[], Definition]], pa.Table]
"""Gives the ids of some vertices without edges, as the graph with this definition has them."""

_LONE_MAX = 10_000_000


def graph_ends(
    pairs: list[tuple[Vertex, Vertex]],
    sides: dict[Vertex, Any],
    is_directed: bool,
    may_lose_directions: bool,
    definition: Callable[[], Definition],
) -> pa.Table:
    """The ids of a NetworkX graph's edges. `sides` has each node's attribute `bipartite`."""
    if definition().measure == "matching":
        pairs = [_left_first(pair, sides, is_directed) for pair in pairs]
        ids = [node_ids({pair[at] for pair in pairs}, side) for at, side in enumerate(["left", "right"])]
    elif (
        is_directed
        and not (definition().directed or may_lose_directions)
        and set(pairs) != {(other, one) for one, other in pairs}
    ):
        raise ValueError("some edges go one way, and the graph is not directed: to take them both ways, give repeats=")
    else:
        ids = [node_ids(sides, None)] * 2
    columns = {end: pa.array([ids[at][pair[at]] for pair in pairs], pa.string()) for at, end in enumerate(OWN_NAMES)}
    return with_graphs_ids(pa.table({end: read_ends(columns, end) for end in columns}), OWN_NAMES, definition)


def lone_nodes(pairs: list[tuple[Vertex, Vertex]], nodes: Iterable[Vertex]) -> Lone | None:
    """Those of a NetworkX graph's `nodes` that no pair joins to another, if there are any."""
    joined = {node for pair in pairs if pair[0] != pair[1] for node in pair}
    lone = [node for node in nodes if node not in joined]
    return partial(_vertices, lambda: node_ids(lone, None).values()) if lone else None


def lone_indices(matrix: Any) -> Lone | None:
    """The same for a sparse array of coordinates, if it is square."""
    is_edge, count = matrix.row != matrix.col, matrix.shape[0]
    joined = {*matrix.row[is_edge].tolist(), *matrix.col[is_edge].tolist()}
    if len(set(matrix.shape)) > 1 or len(joined) == count:
        return None

    def ids() -> Iterable[str]:
        if count > _LONE_MAX + len(joined):
            raise ValueError(
                f"the array has {count - len(joined)} vertices without an edge, which would all count in the scores. "
                "If its indices are only ids, insert its row, col and data as the columns src, dst and weight"
            )
        return (str(index) for index in range(count) if index not in joined)

    return partial(_vertices, ids)


def _vertices(ids: Callable[[], Iterable[str]], definition: Callable[[], Definition]) -> pa.Table:
    column = read_ends({"src": pa.array(list(ids()), pa.string())}, "src")
    return with_graphs_ids(pa.table({"src": column}), OWN_NAMES, definition)


def _left_first(pair: tuple[Vertex, Vertex], sides: dict[Vertex, Any], is_directed: bool) -> tuple[Vertex, Vertex]:
    one, other = pair
    ends = (sides[one], sides[other])
    if ends not in ((0, 1), (1, 0)) and not (is_directed and ends == (None, None)):
        raise ValueError(f"{one!r} and {other!r} need bipartite=0 (left) and 1 (right), or a directed graph")
    return (other, one) if ends == (1, 0) else pair


def node_ids(nodes: Iterable[Vertex], side: str | None) -> dict[Vertex, str]:
    def node_id(node: Vertex) -> str:
        # pandas makes floats of ids easily, and to NetworkX 17.0 and 17 are one node.
        is_real = isinstance(node, numbers.Real) and not isinstance(node, numbers.Integral)
        return text_of(read_ids({"a node": pa.array([node])}, "a node")[0].as_py() if is_real else node)

    ids = {node: node_id(_bare(node, side) if side else node) for node in nodes}
    if len(set(ids.values())) < len(ids):
        raise ValueError("two nodes would have the same id, as a number and its digits as text do")
    return ids


def _bare(node: Any, side: str) -> Any:
    """The id of a node that `Pairs.to_networkx` may have named."""
    return node[1] if isinstance(node, tuple) and len(node) == 2 and node[0] == side else node
