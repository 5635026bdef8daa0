"""What a vertex is called by: a number, or in a graph with text ids a text."""

import numbers
from collections.abc import Mapping
from typing import Any, Literal, TypeAlias
from uuid import UUID

import pyarrow as pa

Ids: TypeAlias = Literal["number", "text"]

Vertex: TypeAlias = Any
"""A whole number from 0 to 2**64 - 1. With text ids: a `str`, for which a `UUID` or a number stands as its text."""


def text_of(vertex: Vertex) -> str:
    """How a vertex is written. Only what every program spells alike will do, or one load could be two vertices."""
    if isinstance(vertex, str):
        return str.__str__(vertex)
    if isinstance(vertex, UUID):
        return str(UUID(int=vertex.int))
    if isinstance(vertex, numbers.Integral):
        return str(int(vertex))
    raise TypeError(
        f"{vertex!r} is no whole number, text or UUID: give each vertex a text, as `networkx.relabel_nodes` can"
    )


def id_type(headers: Mapping[str, str]) -> pa.DataType:
    """The type of the ids in an answer."""
    return pa.string() if headers.get("Roundhouse-Ids") == "text" else pa.uint64()
