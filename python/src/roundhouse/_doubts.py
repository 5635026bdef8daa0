"""Input whose second reading matters only for some graphs."""

from typing import Literal, TypeAlias

from ._results import Definition

Doubt: TypeAlias = Literal["triangle", "matrix", "claims", "demand"]


def ensure_no_doubt(doubt: Doubt, graph: Definition, is_new: bool) -> None:
    """Raises if it matters for this graph. One that `is_new` is about to be made to fit the input."""
    is_matching = graph.measure == "matching"
    if doubt == "triangle" and is_new and graph.directed:
        raise ValueError(
            "the array has only one triangle, so its edges may go one way or both: "
            "first call create_graph, with directed=True or False"
        )
    if doubt == "matrix" and (is_new or (is_matching and graph.weighted)):
        raise ValueError("an array of shape (2, 2) may be a matrix: add matrix=True, or for edges src='src', dst='dst'")
    if doubt == "claims" and is_matching and graph.weighted:
        raise ValueError("the rows may be claims, which `claim` makes. To give them the weight 1, add weight=False")
    if doubt == "demand" and graph.demand:
        raise ValueError(
            "the graph has demand, so the rows may be what travels: then give them to `set_demand`. "
            "If they are roads, name the column of their lengths 'length'"
        )
