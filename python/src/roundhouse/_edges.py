"""The answers about one vertex's edges."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Literal, Self

import pyarrow as pa

from ._ids import Vertex
from ._results import Partner, _Answer, _Tabular


@dataclass(frozen=True)
class VertexEdges(_Tabular):
    """The heaviest of a vertex's `degree` edges, in order, with the columns `src`, `dst` and `weight`."""

    degree: int

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Self:
        has_decimals = any(isinstance(edge["weight"], float) for edge in answer["edges"])
        ids, weights = answer["id_type"], pa.float64() if has_decimals else pa.uint32()
        schema = pa.schema({"src": ids, "dst": ids, "weight": weights})
        return super()._of({**answer, "table": pa.Table.from_pylist(answer["edges"], schema)})

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, float]]:
        return self._rows()


@dataclass(frozen=True)
class Holder(_Answer):
    """A pair of the matching. One that is `claimed` gives way to no other."""

    left: Vertex
    right: Vertex
    claimed: bool
    owner: int | None


@dataclass(frozen=True)
class Worth(_Answer):
    """Without the vertex, or one place of it, so many pairs are lost and the cost rises by so much."""

    pairs: int
    cost: float


def _worth_in(answer: Mapping[str, Any]) -> dict[str, Worth]:
    return {"worth": Worth._of(answer["worth"])} if "worth" in answer else {}


@dataclass(frozen=True)
class Option(_Answer):
    """One edge of a vertex. The other fields are about its other end."""

    left: Vertex
    right: Vertex
    weight: float
    price: float | None
    """The other end's price, in units of weight. The matching may lose more than that without it."""
    capacity: int | None
    held_by: list[Holder]
    """The first few pairs that it is in."""
    held_by_more: bool
    worth: Worth | None = None
    """In a graph with costs, if it is known. It may be an estimate unless the result is exact."""

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Self:
        return super()._of({**answer, "held_by": [Holder._of(pair) for pair in answer["held_by"]]} | _worth_in(answer))


@dataclass(frozen=True, kw_only=True)
class Explanation(Partner):
    """A vertex's partner, and what else it could have. Prices and capacities may be a little newer than `batch`."""

    known: bool
    """Whether it has any edge."""
    degree: int
    price: float | None
    capacity: int | None
    options: list[Option]
    """Its heaviest few edges."""
    worth: Worth | None = None
    """In a graph with costs, if it is known. It may be an estimate unless the result is exact."""
    reason: Literal["retired", "blocked", "no_edges", "all_claimed", "pending", "outbid"] | None = None
    """Why it has no pair, if it is a left vertex without one."""

    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Self:
        options = [Option._of(option) for option in answer["options"]]
        return super()._of({**answer, "options": options} | _worth_in(answer))
