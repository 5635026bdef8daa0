"""Routes whose row says which ways they go, as those of pgRouting, GMNS and OpenStreetMap do."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any, Literal, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from ._arrays import own_copy
from ._columns import array_of
from ._edges import VertexEdges
from ._guesses import first_of, texts_of
from ._ids import Vertex
from ._results import Definition
from ._roles import has_phrase, role_of
from ._weights import Weights
from ._words import listed

ClosedWays: TypeAlias = Literal["delete", "keep"]
"""What becomes of an earlier edge in a direction that a row rules out."""

_PATIENCE_S = 30
_LOOKUPS_AT_ONCE = 8
_ADVICE = (
    "If the table replaces earlier rows, add closed_ways='delete'. If it adds other streets, add closed_ways='keep'"
)


@dataclass(frozen=True)
class Ways:
    """Which rows go from `src` to `dst`, and which go back."""

    forth: pa.Array
    back: pa.Array

    @classmethod
    def take_from(
        cls,
        columns: dict[str, Any],
        weight: str | Literal[False] | None,
        one_way: str | None,
        reverse_weight: str | None,
    ) -> Ways | None:
        """Takes the chosen columns out of `columns`. With `reverse_weight`, `weight` gets a value for each way."""
        ways = None
        if one_way:
            ways = cls._of_marks(columns, one_way)
            del columns[one_way]
        if not reverse_weight:
            return ways
        if not weight or weight == reverse_weight:
            raise ValueError("reverse_weight needs weight=, for the way from src to dst")
        weights = [array_of(columns, name) for name in (weight, reverse_weight)]
        # A negative weight stands for no edge. A missing one is left to be refused.
        forth, back = (pc.invert(pc.less(it.cast(pa.float64()), 0)).fill_null(True) for it in weights)
        ways = cls(pc.and_(forth, ways.forth), pc.and_(back, ways.back)) if ways else cls(forth, back)
        columns[weight] = ways._spread(*weights)
        del columns[reverse_weight]
        return ways

    @classmethod
    def _of_marks(cls, columns: Mapping[str, Any], name: str) -> Ways:
        marks = pc.utf8_lower(array_of(columns, name).cast(pa.string())).fill_null("")
        one, both, back = (
            pc.is_in(marks, pa.array(list(words)))
            for words in (listed("one way"), listed("both ways") | {""}, listed("way back"))
        )
        if (at := pc.index(pc.or_(pc.or_(one, both), back), False).as_py()) >= 0:
            raise ValueError(
                f"{name!r} is {marks[at].as_py()!r} at position {at}: "
                "write yes for one way, no for both, or -1 for only the way back"
            )
        return cls(pc.or_(one, both), pc.or_(back, both))

    def ends(self, ends: pa.Table) -> pa.Table:
        """Those of each direction."""
        if ends["src"].type != ends["dst"].type:
            ends = ends.cast(pa.schema({"src": pa.string(), "dst": pa.string()}))
        return pa.table({"src": self._spread(ends["src"], ends["dst"]), "dst": self._spread(ends["dst"], ends["src"])})

    def closed(self, ends: pa.Table) -> pa.Table:
        """Those of each direction that some row rules out, and that none has."""
        ruled_out = Ways(pc.invert(self.forth), pc.invert(self.back)).ends(ends)
        return ruled_out.join(self.ends(ends), ["src", "dst"], join_type="left anti", use_threads=False)

    def weights(self, weights: Weights) -> Weights:
        """Those of each direction, if both have the same."""
        both = {"values": weights.values, "fractions": weights.fractions}
        return replace(weights, **{name: self._spread(it, it) for name, it in both.items() if isinstance(it, pa.Array)})

    def _spread(self, forth: Any, back: Any) -> pa.Array:
        """Each row's way forth and then its way back, in the order of the rows."""
        kind = forth.type if forth.type == back.type else pa.float64()
        parts = [(forth, self.forth), (back, self.back)]
        spread = pa.concat_arrays([own_copy(values.filter(goes).cast(kind)) for values, goes in parts])
        return spread.take(pc.sort_indices(pa.concat_arrays([pc.indices_nonzero(goes) for _, goes in parts])))


def ensure_none_saved(closed: pa.Table, state: Callable[[], Any], edges_from: Callable[[Vertex], VertexEdges]) -> None:
    """Raises if the graph may have one of the `closed` directions, as an old way back or as another street."""
    now, deadline = state(), time.monotonic() + _PATIENCE_S
    if not (saved := now["saved_updates"]):
        return
    while now["saved_updates"] - now["unpublished_updates"] < saved:
        if time.monotonic() > deadline:
            raise ValueError(f"no result shows yet whether the graph has a direction that a row rules out. {_ADVICE}")
        time.sleep(0.1)
        now = state()

    def ensure_none_from(src: Vertex, ends: list[Vertex]) -> None:
        edges = edges_from(src)
        # A graph with text ids takes numbers, and lists them as text.
        listed_ends = {str(dst) for _, dst, _ in edges}
        for dst in (dst for dst in map(str, ends) if dst in listed_ends or len(listed_ends) < edges.degree):
            has = "has" if dst in listed_ends else "may have"
            raise ValueError(f"the graph {has} an edge from {src} to {dst}, which a row rules out. {_ADVICE}")

    groups = closed.group_by("src", use_threads=False).aggregate([("dst", "list")])
    with ThreadPoolExecutor(_LOOKUPS_AT_ONCE) as pool:
        list(pool.map(ensure_none_from, groups["src"].to_pylist(), groups["dst_list"].to_pylist()))


@dataclass(frozen=True)
class IgnoredWays:
    """A spare column that may say which ways the rows go."""

    name: str
    says_directed: bool
    says_undirected: bool


def ignored_ways(
    spare: Mapping[str, Any], ends: tuple[str, str], ignores_rest: bool, has_ways: bool
) -> tuple[IgnoredWays, ...]:
    """`ignore=True` covers such a column only in OSMnx's table of a directed graph.

    That of its undirected graphs has a second pair of ends. If the rows `has_ways`, any such column may contradict.
    """
    is_osmnxs = any(has_phrase(name, "lists each direction") for name in spare)
    src, dst = (next((name for name in spare if role_of(name) == end), None) for end in ("src", "dst"))
    if src and dst and (is_osmnxs or has_ways):
        raise ValueError(
            f"{src!r} and {dst!r} may be the ends in their true order: "
            f"choose them with src={src!r}, dst={dst!r}, or add ignore={[src, dst]}"
        )
    lists_each_way = ignores_rest and is_osmnxs and ends == ("u", "v")
    found = []
    for name, values in spare.items():
        if str(first_of(values)).lower() in listed("says directed") | listed("says undirected"):
            words = texts_of(values)
            says_undirected = has_ways or bool(words & listed("says undirected"))
            found.append(IgnoredWays(name, bool(words & listed("says directed")), says_undirected))
        elif has_phrase(name, "directions"):
            found.append(IgnoredWays(name, says_directed=True, says_undirected=not lists_each_way))
    return tuple(found)


def ensure_none_ignored(columns: tuple[IgnoredWays, ...], graph: Definition) -> None:
    """Raises if one of them may differ from what the graph takes every row for."""
    for column in columns if graph.measure != "matching" else ():
        if column.says_undirected if graph.directed else column.says_directed:
            raise ValueError(
                f"{column.name!r} may say which ways an edge goes. In a directed graph, add one_way={column.name!r} "
                f"if it marks one-way edges, or reverse_weight={column.name!r} if it has the weight of the way back. "
                f"If every row goes {'one way' if graph.directed else 'both ways alike'}, add ignore={[column.name]}"
            )
