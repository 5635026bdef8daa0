"""A client for Roundhouse, which keeps a matching and betweenness current on a changing graph.

It numbers and repeats writes so that each is applied once, and moves on from a gateway that is dead, paused or cut off.

    with roundhouse.local() as client:  # Or roundhouse.Client("ash:7400,birch:7400,cedar:7400").
        receipt = client.insert("compat", [(12, 40), (13, 41)])
        client.pairs(after=receipt).to_pandas()
"""

from ._client import At, Client
from ._edges import Explanation, Holder, Option, VertexEdges, Worth
from ._errors import Forgotten, HistoryChanged, Refused, RoundhouseError, Unavailable, Unreachable
from ._ids import Vertex
from ._local import LocalClient, local
from ._results import (
    Betweenness,
    Changes,
    ClaimOutcome,
    Claims,
    Definition,
    EdgeBetweenness,
    Matching,
    Pairs,
    Partner,
    Prices,
    Receipt,
    Score,
    Scores,
    Shifts,
    Status,
    WhatIf,
    WhatIfSide,
)
from ._tables import Capacities, Edges, Graph, Updates
from ._ticks import ClaimOutcomes, ClaimTable, WeightedPairs

__all__ = [
    "At",
    "Betweenness",
    "Capacities",
    "Changes",
    "ClaimOutcome",
    "ClaimOutcomes",
    "ClaimTable",
    "Claims",
    "Client",
    "Definition",
    "EdgeBetweenness",
    "Edges",
    "Explanation",
    "Forgotten",
    "Graph",
    "HistoryChanged",
    "Holder",
    "LocalClient",
    "Matching",
    "Option",
    "Pairs",
    "Partner",
    "Prices",
    "Receipt",
    "Refused",
    "RoundhouseError",
    "Score",
    "Scores",
    "Shifts",
    "Status",
    "Unavailable",
    "Unreachable",
    "Updates",
    "Vertex",
    "VertexEdges",
    "WeightedPairs",
    "WhatIf",
    "WhatIfSide",
    "Worth",
    "local",
]
