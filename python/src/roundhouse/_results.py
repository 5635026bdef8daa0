"""The cluster's answers."""

from __future__ import annotations

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, fields
from decimal import Decimal
from typing import TYPE_CHECKING, Any, Literal, Self, TypeAlias

import pyarrow as pa

from ._ids import Ids, Vertex

if TYPE_CHECKING:
    import networkx
    import pandas
    import polars


class _Cost(float):
    """A float that is written with all the digits that the cluster gave."""

    def __init__(self, digits: str) -> None:
        self._digits = digits

    def __repr__(self) -> str:
        return self._digits


def with_exact_costs(body: bytes) -> Any:
    """An answer in JSON. The total cost of freight may have more digits than a float."""

    def fields_of(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        kinds = {"cost": _Cost}
        return {name: kinds.get(name, float)(str(it)) if isinstance(it, Decimal) else it for name, it in pairs}

    return json.loads(body, parse_float=Decimal, object_pairs_hook=fields_of)


@dataclass(frozen=True)
class _Answer:
    @classmethod
    def _of(cls, answer: Mapping[str, Any]) -> Self:
        """Ignores the fields that a newer cluster may add."""
        return cls(**{each.name: answer[each.name] for each in fields(cls) if each.name in answer})


Objective: TypeAlias = Literal["max_weight", "min_cost"]


@dataclass(frozen=True)
class Definition(_Answer):
    """What a graph is: its measure, such as `matching`, whether its edges have weights, and its quota."""

    measure: str
    weighted: bool
    decimals: int | None = None
    """To how many places its weights are rounded. They are floats if it has any, and otherwise integers."""
    directed: bool = False
    """For betweenness: whether an edge leads from `src` to `dst` only."""
    refresh_ms: int = 10_000
    """For betweenness: how long a result may be put off to save work."""
    max_bytes: int | None = None
    objective: Objective = "max_weight"
    """With `min_cost`, an edge's weight is its cost, wherever it is written or read."""
    unmatched_cost: float | None = None
    """With `min_cost`: what a left vertex without a pair costs."""
    switch_cost: float | None = None
    """For a matching: the least gain for which an unclaimed pair is worth undoing."""
    ids: Ids = "number"
    """With `text`, its vertices are strings of 1 to 128 bytes."""
    demand: bool = False
    """For betweenness: whether scores count the amounts of `set_demand`, and not all pairs alike."""


@dataclass(frozen=True, order=True)
class Receipt(_Answer):
    """Proof that a write is saved. Receipts sort in the order in which their requests apply."""

    batch: int
    position: int


@dataclass(frozen=True)
class Matching(_Answer):
    """The summary of a matching. None that keeps the claimed pairs weighs more than `upper_bound`.

    In a graph without weights, `weight` is `size`.
    """

    batch: int
    size: int
    weight: float
    claimed: int
    upper_bound: float
    edges: int
    graph_digest: str
    matching_digest: str
    rounds: int
    cost: float | None = None
    """The pairs' total, in a graph with costs. Each pair there weighs the `unmatched_cost` less its own."""
    switch_cost: float = 0
    """Each connected change since the previous result has gained at least this for every pair that it undid."""
    exact: bool = False
    """Whether no matching that keeps the claims is better, when each previous pair counts `switch_cost` more."""
    cost_bound: float | None = None
    """In a graph with costs, no matching that keeps the claims and has `size` pairs costs less."""


@dataclass(frozen=True)
class Partner(_Answer):
    """One vertex and its partner, which is None if it is unmatched."""

    batch: int
    left: Vertex | None
    right: Vertex | None
    weight: float | None = None
    """For a left vertex, the weight or the cost of its pair."""
    owner: int | None = None
    """For a left vertex, who has claimed its pair."""
    lefts: list[Vertex] = field(default_factory=list)
    """For a right vertex, all its partners by ascending id, up to 10,000. `left` is the first."""
    until_ms: int | None = None
    """For a left vertex, the batch time at which its claim runs out, if it has one."""


Reason: TypeAlias = Literal["no_edge", "left_taken", "right_full", "contended", "not_held", "group", "unknown"]


@dataclass(frozen=True)
class ClaimOutcome(_Answer):
    """Whether a claim is granted in the result of `batch`, and why not. It is true only if it is granted."""

    batch: int
    granted: bool
    reason: Reason | None = None
    held: bool = False
    """Whether the owner holds the pair although this claim is refused."""

    def __bool__(self) -> bool:
        return self.granted


@dataclass(frozen=True)
class Status:
    """How the cluster is. `details` has everything that it said."""

    healthy: bool
    problems: list[str]
    details: dict[str, Any]


@dataclass(frozen=True)
class _Tabular(_Answer):
    batch: int
    table: pa.Table

    def __len__(self) -> int:
        return len(self.table)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.table.__arrow_c_stream__(requested_schema)

    def to_arrow(self) -> pa.Table:
        """The rows as an Arrow table."""
        return self.table

    def to_pandas(self) -> pandas.DataFrame:
        """The rows as a pandas frame."""
        frame: pandas.DataFrame = self.table.to_pandas()
        return frame

    def to_polars(self) -> polars.DataFrame:
        """The rows as a Polars frame."""
        import polars

        return polars.DataFrame(self.table)

    def _rows(self, names: Sequence[str] | None = None) -> Iterator[tuple[Any, ...]]:
        return zip(*(self.table if names is None else self.table.select(names)).to_pydict().values(), strict=True)


@dataclass(frozen=True)
class Proposals(_Tabular):
    """Pairs of a matching."""

    unclaimed: bool = field(default=False, kw_only=True, compare=False, repr=False)
    """Whether the claimed pairs were left out."""


@dataclass(frozen=True)
class Pairs(Proposals):
    """Matched pairs, in no order, with the columns `left` and `right`."""

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex]]:
        return self._rows()

    def to_networkx(self) -> networkx.Graph[Any]:
        """A bipartite graph of the nodes `("left", id)` and `("right", id)`, since both sides may use an id.

        Where the ids are texts, and none is on both sides, the nodes are just those.
        """
        import networkx

        graph: networkx.Graph[Any] = networkx.Graph()
        lefts, rights = self.table.to_pydict().values()
        is_plain = self.table["left"].type == pa.string() and set(lefts).isdisjoint(rights)
        for pair in self:
            left, right = pair if is_plain else zip(("left", "right"), pair, strict=True)
            graph.add_node(left, bipartite=0)
            graph.add_node(right, bipartite=1)
            graph.add_edge(left, right)
        return graph


@dataclass(frozen=True)
class Claims(_Tabular):
    """Claims, in no order, with the columns `left`, `right` and `owner`."""

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, int]]:
        return self._rows(["left", "right", "owner"])


@dataclass(frozen=True)
class Prices(_Tabular):
    """The prices above 0, in no order, with the columns `right` and `price`. They are exact, so they are decimals."""

    def __iter__(self) -> Iterator[tuple[Vertex, Decimal]]:
        return self._rows()


@dataclass(frozen=True)
class Changes:
    """What leads to the matching of `batch`: from no pairs if it `is_snapshot`, and else from the earlier one."""

    batch: int
    is_snapshot: bool
    removed: Pairs
    added: Pairs
    claims_ended: Claims
    """This and `claims_begun` are empty unless a subscriber has asked for claims."""
    claims_begun: Claims


@dataclass(frozen=True)
class _Ranking(_Tabular):
    vertices: int
    edges: int
    graph_digest: str
    method: str
    samples: int
    error_bound: float
    rough: bool
    confidence: float
    rounds: int
    demand: int | None = None
    """In a graph with demand: all amounts together. A score is then the part of this that passes."""
    unserved: int | None = None
    """The amounts that have no path."""
    cost: float | None = None
    """Each other amount, times the length of its path. `Decimal(str(cost))` has every digit."""
    margins: Sequence[float] = field(default=(), repr=False)
    """For each row: with probability `confidence`, that one score is within this of the truth."""


@dataclass(frozen=True)
class Betweenness(_Ranking):
    """The most central vertices, best first, with the columns `vertex` and `score`.

    With probability `confidence`, every score is within `error_bound` of the truth. A score is divided by n(n - 1), so
    it is (n - 2) / n of NetworkX's normalised one. The result is `rough` if the bound is over half of the best score.
    `method` is `exact`, or says how it was sampled: by `contraction`, from `sources` or between `pairs`.
    """

    def __iter__(self) -> Iterator[tuple[Vertex, float]]:
        return self._rows()


@dataclass(frozen=True)
class EdgeBetweenness(_Ranking):
    """As `Betweenness`, for edges, with the columns `src`, `dst` and `score`. A score is NetworkX's normalised one."""

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, float]]:
        return self._rows()


@dataclass(frozen=True)
class Score(_Answer):
    """One vertex's betweenness, which is 0 if the graph does not have it."""

    batch: int
    vertex: Vertex
    score: float
    error_bound: float


@dataclass(frozen=True)
class Scores(_Tabular):
    """Every score that is not 0, in no order, with the columns `vertex` and `score`, or `src`, `dst` and `score`."""

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return self._rows()


@dataclass(frozen=True)
class Shifts(_Tabular):
    """Edges whose scores would change, the greatest change first: `src`, `dst`, `before` and `after`."""

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, float, float]]:
        return self._rows()


@dataclass(frozen=True)
class WhatIfSide(_Answer):
    """A graph without some updates, or with them. Its fields are as in `Betweenness`."""

    vertices: int
    edges: int
    demand: int | None = None
    unserved: int | None = None
    cost: float | None = None


@dataclass(frozen=True)
class WhatIf:
    """What some updates would do to the graph of `batch`. The `method` is `exact`, or `sources` for a sample."""

    batch: int
    method: str
    before: WhatIfSide
    after: WhatIfSide
    gains: Shifts
    losses: Shifts

    @classmethod
    def _of(cls, answer: Mapping[str, Any], ids: pa.DataType) -> Self:
        schema = pa.schema({"src": ids, "dst": ids, "before": pa.float64(), "after": pa.float64()})
        batch, before, after = answer["batch"], WhatIfSide._of(answer["before"]), WhatIfSide._of(answer["after"])
        gains, losses = (Shifts(batch, pa.Table.from_pylist(answer[name], schema)) for name in ("gains", "losses"))
        return cls(batch, answer["method"], before, after, gains, losses)
