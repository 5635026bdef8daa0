"""A client for Roundhouse, which keeps a matching and betweenness current on a changing graph.

It numbers and repeats writes so that each is applied once, and moves on from a gateway that is dead, paused or cut off.

    client = roundhouse.Client.from_dir("/tmp/freight")
    receipt = client.insert("compat", [(12, 40), (13, 41)])
    client.pairs(after=receipt).to_pandas()
"""

from ._client import At, Client
from ._edges import Explanation, Holder, Option, VertexEdges
from ._errors import Refused, RoundhouseError, Unavailable
from ._results import Betweenness, Changes, ClaimOutcome, Claims, Definition, Matching, Pairs, Partner, Receipt, Status
from ._tables import Capacities, Edges, Graph

__all__ = [
    "At",
    "Betweenness",
    "Capacities",
    "Changes",
    "ClaimOutcome",
    "Claims",
    "Client",
    "Definition",
    "Edges",
    "Explanation",
    "Graph",
    "Holder",
    "Matching",
    "Option",
    "Pairs",
    "Partner",
    "Receipt",
    "Refused",
    "RoundhouseError",
    "Status",
    "Unavailable",
    "VertexEdges",
]
