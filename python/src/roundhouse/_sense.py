"""Whether a graph does with its weights what their name asks for. A matching that maximised costs would look sound."""

from ._results import Definition, Objective
from ._roles import has_phrase


def may_not_suit(name: str) -> bool:
    """Whether a weight's name speaks for one objective."""
    return has_phrase(name, "min_cost") != has_phrase(name, "max_weight")


def ensure_suits(name: str | None, graph: Definition, stated: Objective | None) -> None:
    """Raises if the graph's objective is not the `stated` one, or without that, not the one that the `name` suits."""
    if graph.measure == "matching":
        objective = graph.objective
        fact = "the matching minimises its costs" if objective == "min_cost" else "the matching maximises its weights"
    elif graph.measure == "betweenness":
        objective, fact = "min_cost", "shortest paths take a greater weight for a longer way"
    else:
        return
    other = "max_weight" if objective == "min_cost" else "min_cost"
    if stated not in (None, objective):
        raise ValueError(f"objective is {stated!r}, but {fact}")
    if stated is None and name and has_phrase(name, other) and not has_phrase(name, objective):
        remedy = f"Insert it into a graph that is created with objective={other!r}"
        remedy = remedy if graph.measure == "matching" else "Turn the weights into lengths, such as 1 / weight"
        raise ValueError(
            f"{'less' if other == 'min_cost' else 'more'} seems to be better in {name!r}, but {fact}. {remedy}. "
            f"If it is meant as it is, give `insert` objective={objective!r}"
        )
