"""Which of a table's columns holds its weights, and which of an edge's weights counts."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from ._results import Definition
from ._roles import role_of

Repeats: TypeAlias = Literal["min", "max", "sum", "first", "last"]
"""Which weight counts if several rows have one edge."""


_ROUNDING_MAX = 1e-3
"""Rounding that changes a weight by more than this part of it is coarse. `load` has the same limits."""

_COARSE_SHARE_MAX = 0.01
"""Of the weights with fractions, so many may be rounded coarsely. In any large table, a few are near 0."""


class Negative(ValueError):
    """A weight is below 0. What to do about that depends on the graph."""

    def remedy(self, graph: Definition) -> str:
        if graph.objective == "min_cost":
            return "Add one amount to every cost, and to unmatched_cost if you give it. That changes no pair"
        if graph.measure == "matching":
            return "Write 0 for a pair that is not wanted, or insert costs with objective='min_cost'"
        return "If it stands for no edge, leave such rows out"


@dataclass(frozen=True)
class Weights:
    """What the caller's edges offer as weights. Whether those count depends on the graph."""

    names: tuple[str, ...] = ()
    """The columns that may hold them."""
    values: pa.Array | Exception | None = None
    """Those of the only such column, or what is wrong with them."""
    is_chosen: bool = False
    """Weights that the caller asked for go to a graph without weights too, which refuses them."""
    label: str | None = None
    """The caller's name for those values."""
    is_third_field: bool = False
    is_beside_costs: bool = False
    """Whether they were taken for their name, though another column is named like a cost."""
    fractions: pa.Array | None = None
    """The values, if all that is wrong with them is that they are not whole."""

    def decimals_needed(self) -> int:
        """Enough for all `fractions` to be exact, as far as the largest allows. Halves may be followed by cents."""
        largest = pc.max(self.fractions).as_py()
        fitting = [places for places in range(2, 7) if largest * 10**places < 2**32] or [2]
        is_exact = (pc.all(pc.equal(pc.round(self.fractions, places), self.fractions)).as_py() for places in fitting)
        # If they must be rounded anyway, later ones may be ten times as large.
        rounded = max((places for places in fitting if 10 * largest * 10**places < 2**32), default=2)
        chosen = next(itertools.compress(fitting, is_exact), rounded)
        errors = pc.abs(pc.subtract(pc.round(self.fractions, chosen), self.fractions))
        coarse_count = pc.sum(pc.greater(errors, pc.multiply(self.fractions, _ROUNDING_MAX))).as_py()
        fraction_count = pc.sum(pc.not_equal(pc.floor(self.fractions), self.fractions)).as_py()
        if chosen < 6 and coarse_count > _COARSE_SHARE_MAX * fraction_count:
            raise ValueError(
                f"the weight {largest} leaves room for only {chosen} decimals, which would blur the small ones. "
                "If it forbids a pair, leave that row out, or write inf in a matrix. "
                f"To round them all the same, first call create_graph with decimals={chosen}"
            )
        return chosen

    def for_graph(
        self, definition: Callable[[], Definition], may_be_worthless: bool, are_amounts: Any = False
    ) -> pa.Array | None:
        """The weights to send. It raises where the alternative is to make them all 1 unasked.

        If they `may_be_worthless`, a matching's may be 0. The gateway judges those that `are_amounts` of demand.
        """
        if not self.names:
            return None
        if not self.is_chosen and not definition().weighted:
            # They may be the rows of `itertuples()`, which begin with the table's index.
            if self.is_third_field:
                raise ValueError("the graph has no weights, so its edges are (src, dst)")
            return None
        if self.is_beside_costs and definition().objective == "min_cost":
            raise ValueError(
                f"the costs may be in {self.names[0]!r} or 'cost' or the like: "
                "leave one out, or give `insert` its name as weight="
            )
        if not self.is_chosen:
            has_costs = definition().objective == "min_cost"
            usual = "gain" if definition().measure == "matching" and not has_costs else "length"
            if len(self.names) > 1 or role_of(self.names[0]) not in ("weight", usual):
                other_way = "" if has_costs else ", or weight=False to make every weight 1"
                raise ValueError(
                    f"the graph has weights, which may be in {' or '.join(map(repr, self.names))}: name one 'weight', "
                    f"or give `insert` its name as weight={other_way}"
                )
        if self.fractions is not None:
            if (decimals := definition().decimals) is None:
                raise ValueError(f"{self.values}. For fractions, create the graph with decimals=")
            units = _in_smallest_units(self.fractions, decimals)
            unmatched = definition().unmatched_cost
            least, most = (1, 2**32 - 1) if unmatched is None else (0, round(unmatched * 10**decimals) - 1)
            is_small = pc.less(units, least)
            if may_be_worthless and definition().measure == "matching":
                # More decimals would keep any other.
                is_small = pc.and_(is_small, pc.greater(_in_smallest_units(self.fractions, 6), 0))
            is_wrong = pc.and_not(pc.or_(is_small, pc.greater(units, most)), are_amounts)
            if (at := pc.index(is_wrong, True).as_py()) >= 0:
                limits = f"from {least / 10**decimals} to {most / 10**decimals}"
                raise ValueError(f"{self.names[0]!r} is {self.fractions[at]} at position {at}, and not {limits}")
            return self.fractions
        if isinstance(self.values, Negative):
            raise ValueError(f"{self.values}. {self.values.remedy(definition())}")
        if isinstance(self.values, Exception):
            raise self.values
        return self.values


def _in_smallest_units(weights: pa.Array, decimals: int) -> pa.Array:
    """What the cluster rounds doubles to. It takes 2.675 for a half, which 2.675 * 100 is not."""
    scale = 10.0**decimals
    below = pc.floor(pc.multiply(weights, scale))
    half = pc.add(below, 0.5)
    side = pc.sign(pc.subtract(weights, pc.divide(half, scale)))
    return pc.round(pc.add(half, pc.multiply(side, 0.5)), round_mode="half_to_even")


def worthless(weights: Any, definition: Callable[[], Definition]) -> Any:
    """Which of a matching's weights add nothing to its total once they are rounded, or None if none is such."""
    if not len(weights) or pc.min(weights).as_py() >= 1:
        return None
    graph = definition()
    if graph.measure != "matching" or graph.objective == "min_cost" or not graph.weighted:
        return None
    return pc.equal(_in_smallest_units(weights, graph.decimals or 0) if weights.type == pa.float64() else weights, 0)


def one_weight_each(edges: pa.Table, rule: Repeats | None, definition: Definition, is_demand: bool) -> pa.Table:
    """`edges`, of which no two give one edge different weights. Demand has a direction in any graph."""
    if rule == "last" or len(edges) < 2:
        return edges
    ends, weights = [edges["src"], edges["dst"]], edges["weight"]
    if weights.type == pa.float64() and rule == "sum":
        # They are added as they are written, and the cluster rounds only the sum.
        weights = weights.cast(pa.string()).cast(pa.decimal128(38, 20), safe=False)
    elif weights.type == pa.float64():
        decimals = definition.decimals or 0
        weights = pc.divide(_in_smallest_units(weights, decimals), 10.0**decimals)
    if is_undirected := definition.measure != "matching" and not definition.directed and not is_demand:
        ends = [pc.min_element_wise(*ends), pc.max_element_wise(*ends)]
    groups = pa.table([*ends, weights], ["src", "dst", "weight"]).group_by(["src", "dst"], use_threads=False)
    if rule is not None:
        src, dst, merged = groups.aggregate([("weight", rule)]).columns
        # Grouping may reorder rows, and an error counts the saved ones in the caller's order.
        if len(merged) == len(edges):
            return edges
        merged = merged.cast(pa.string()).cast(pa.float64()) if pa.types.is_decimal(merged.type) else merged
        return pa.table({"src": src, "dst": dst, "weight": merged})
    spans = groups.aggregate([("weight", "min"), ("weight", "max"), ("weight", "count")])
    if is_demand:
        # Two equal shipments are as likely as one that is listed twice. Only those of nothing come to the same.
        is_repeated = pc.and_(pc.greater(spans["weight_count"], 1), pc.greater(spans["weight_max"], 0))
        for pair in spans.filter(is_repeated)[:1].to_pylist():
            raise ValueError(
                f"the demand ({pair['src']}, {pair['dst']}) is in {pair['weight_count']} rows. "
                "Say what counts with repeats='sum', 'min', 'max', 'first' or 'last'"
            )
        return edges
    for edge in spans.filter(pc.not_equal(spans["weight_min"], spans["weight_max"]))[:1].to_pylist():
        both = " (the graph is not directed, so both directions are one edge)" * is_undirected
        raise ValueError(
            f"the edge ({edge['src']}, {edge['dst']}) has the weights {edge['weight_min']} and {edge['weight_max']}"
            f"{both}. Say which counts with repeats='min', 'max', 'sum', 'first' or 'last'"
        )
    return edges
