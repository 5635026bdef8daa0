"""Names for vertices, which the cluster knows only by number.

A name's id is a hash of it, so every client gives it the same id. The way back is remembered here.
"""

import hashlib
import numbers
from collections.abc import Hashable, Iterable
from dataclasses import fields, is_dataclass, replace
from typing import Any, Literal, TypeAlias, TypeVar

import pyarrow as pa

from ._spelling import plain, spelling

Vertex: TypeAlias = Any
"""An id from 0 to 2**64 - 1, or a name: any other node of NetworkX that the client has been shown."""

Side: TypeAlias = Literal["left", "right"]
"""An undirected graph's vertices are on both."""

_SIDE_OF: dict[str, Side] = {
    "left": "left",
    "lefts": "left",
    "src": "left",
    "vertex": "left",
    "right": "right",
    "dst": "right",
}
"""The columns and fields of results that hold vertices."""

T = TypeVar("T")


class Names:
    """The names in one graph."""

    def __init__(self) -> None:
        self._ids: dict[Side, dict[Hashable, int]] = {"left": {}, "right": {}}
        self._names: dict[Side, dict[int, Hashable]] = {"left": {}, "right": {}}
        self._texts: dict[Side, dict[str, Hashable]] = {"left": {}, "right": {}}

    def __bool__(self) -> bool:
        return any(self._ids.values())

    def learn(self, side: Side, vertex: Vertex) -> int:
        """The id of `vertex`, whose name is known from now on."""
        if _is_id(vertex):
            return int(vertex)
        if (known := self._ids[side].get(vertex)) is not None:
            return known
        # pandas makes floats of ids easily, and to NetworkX 17.0 and 17 are one node.
        if _is_id(number := plain(vertex)):
            return self._ids[side].setdefault(vertex, number)
        number = _id_of(vertex)
        self._learn_text(side, vertex, number)
        if (other := self._names[side].setdefault(number, vertex)) != vertex:
            raise ValueError(f"{vertex!r} and {other!r} would have the same id; rename one")
        self._ids[side][vertex] = number
        return number

    def _learn_text(self, side: Side, name: Hashable, number: int) -> None:
        """Arrow and Polars give a name back as its text, so that stands for the same vertex, unless several have it."""
        other = self._texts[side].setdefault(text := str(name), name)
        if other == name:
            if not isinstance(name, str):
                self._ids[side][text] = number
        elif isinstance(name, str) or isinstance(other, str):
            raise ValueError(f"{name!r} and {other!r} would be two vertices with one text; use one form for both")
        else:
            self._ids[side].pop(text, None)

    def learn_undirected(self, vertex: Vertex) -> int:
        """The same, for a vertex that may be at either end of an edge."""
        self.learn("left", vertex)
        return self.learn("right", vertex)

    def id(self, side: Side, vertex: Vertex) -> int:
        """The id of a vertex that is one, or whose name is known. A float is none: it may have been rounded."""
        if _is_id(vertex):
            return int(vertex)
        if isinstance(vertex, Hashable) and vertex in self._ids[side]:
            return self._ids[side][vertex]
        kind = ValueError if isinstance(vertex, numbers.Integral | str | tuple) else TypeError
        raise kind(f"{vertex!r} is no whole number from 0 to 2**64 - 1, nor a name that this client has been shown")

    def ids(self, side: Side, values: Iterable[Any]) -> list[Any]:
        """`values`, with the known names among them replaced by their ids."""
        known = self._ids[side]
        return [
            value if _is_id(value) or not isinstance(value, Hashable) else known.get(value, value) for value in values
        ]

    def restore(self, result: T) -> T:
        """`result`, with the names in place of their ids."""
        if not self or not is_dataclass(result) or isinstance(result, type):
            return result
        named: dict[str, Any] = {}
        for field in fields(result):
            value = getattr(result, field.name)
            if isinstance(value, pa.Table):
                columns = [column for column in value.column_names if column in _SIDE_OF]
                named["_named"] = {column: self._named(column, value[column].to_pylist()) for column in columns}
                named[field.name] = _with_columns(value, named["_named"])
            elif field.name in _SIDE_OF and isinstance(value, list):
                named[field.name] = self._named(field.name, value)
            elif field.name in _SIDE_OF:
                named[field.name] = self._named(field.name, [value])[0]
            elif isinstance(value, list):
                named[field.name] = [self.restore(item) for item in value]
            elif is_dataclass(value):
                named[field.name] = self.restore(value)
        return replace(result, **named)

    def _named(self, column: str, ids: list[Any]) -> list[Vertex]:
        names = self._names[_SIDE_OF[column]]
        return [names.get(number, number) for number in ids]


def _is_id(vertex: Vertex) -> bool:
    return isinstance(vertex, int | numbers.Integral) and 0 <= int(vertex) < 2**64


def _id_of(name: Hashable) -> int:
    # NetworkX reads the numbers in a file as text. They are the vertices that `roundhouse load` would find there.
    if isinstance(name, str) and name.isascii() and name.isdecimal() and _is_id(int(name)):
        return int(name)
    return int.from_bytes(hashlib.blake2b(spelling(name).encode(), digest_size=8).digest())


def _with_columns(table: pa.Table, columns: dict[str, list[Vertex]]) -> pa.Table:
    """A column of Arrow has one type, so one with any name in it is text."""
    for name, vertices in columns.items():
        if not all(map(_is_id, vertices)):
            table = table.set_column(table.column_names.index(name), name, pa.array(map(str, vertices), pa.string()))
    return table
