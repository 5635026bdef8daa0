"""The tables of a dispatcher's tick: the pairs that it may offer, its claims, and their outcomes."""

from __future__ import annotations

import json
import operator
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from typing import Any, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from ._columns import belie_their_order, columns_of, field_names, is_a, sequence_of
from ._events import _columns, _table
from ._ids import Vertex, text_of
from ._results import Claims, Proposals, _Tabular
from ._roles import role_of

ClaimTable: TypeAlias = Any
"""A table, a dict of columns, or rows as dicts, with `left` and `right`, and perhaps `owner`, `ttl_ms`, `renew`,
`if_unclaimed` and `group`. Or tuples of (left, right), or of (left, right, owner)."""

_OUTCOME = ["left", "right", "owner", "granted", "reason", "held"]

_PASSED_OVER = ("weight", "granted", "reason", "held")
"""The other columns of this module's own tables, which can so be claimed as they are."""


@dataclass(frozen=True)
class WeightedPairs(Proposals):
    """Matched pairs, in no order, with the columns `left`, `right` and `weight`, which may be a cost."""

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, float]]:
        return self._rows()


@dataclass(frozen=True)
class ClaimOutcomes(_Tabular):
    """What became of some claims, in their order: `left`, `right`, `owner`, `granted`, `reason` and `held`.

    A claim is `held` if it is refused, but its owner has the pair from another claim. So are those with the
    reason `unknown`, which a late repeat may give if the owner has all pairs of a group, perhaps by other requests.

    If the claims had groups, the table ends with `group`, so that it can be claimed again. Its tuples leave that out.
    """

    def __iter__(self) -> Iterator[tuple[Vertex, Vertex, int, bool, str | None, bool]]:
        return self._rows(_OUTCOME)

    @property
    def granted(self) -> Claims:
        """Those that are granted, with their groups."""
        return Claims(self.batch, self.table.filter(self.table["granted"]).drop_columns(_OUTCOME[3:]))


def weighted_pairs_of(batch: int, lines: bytes, ids: pa.DataType) -> WeightedPairs:
    """Reads lines of `left,right,weight`. The weights of a graph with decimals all have a point."""
    table = _table(lines, _columns(ids) | {"weight": pa.string()})
    has_decimals = pc.any(pc.match_substring(table["weight"], ".")).as_py()
    weights = table["weight"].cast(pa.float64() if has_decimals else pa.uint32())
    return WeightedPairs(batch, table.set_column(2, "weight", weights))


def read_claims(claims: ClaimTable, defaults: Mapping[str, Any]) -> list[dict[str, Any]]:
    """Each claim as the route takes it. The `defaults` stand for what a row leaves out."""
    columns = _columns_of(claims)
    if unknown := [name for name in columns if name not in _TAKEN and name not in _PASSED_OVER]:
        raise ValueError(f"claims have the columns {', '.join(_TAKEN)}, and not {unknown[0]!r}")
    if len(counts := {len(values) for values in columns.values()} or {0}) > 1:
        raise ValueError("the columns of the claims are not equally long")
    listed: list[dict[str, Any]] = [{} for _ in range(counts.pop())]
    for name, read in _TAKEN.items():
        default = None if defaults.get(name) is None else read(defaults[name])
        values = [default if it is None else read(it) for it in columns.get(name, [None] * len(listed))]
        if name in ("left", "right", "owner") and None in values:
            raise ValueError(f"{name!r} is missing at position {values.index(None)}")
        # The third of a tuple may as well be a weight.
        if name == "owner" and default is not None and set(values) - {default}:
            raise ValueError("some claims have another owner than the one that is given for all")
        for claim, value in zip(listed, values, strict=True):
            if value is not None:
                claim[name] = value
    return listed


def declines_of(offers: ClaimTable, owner: int | None, ttl_ms: int) -> list[tuple[Any, ...]]:
    """The updates that decline some offers. A duration in their table is how long they were to last."""
    listed = read_claims(offers, {"owner": owner})
    return [("decline", it["left"], it["right"], it["owner"], _whole(ttl_ms)) for it in listed]


def body_of(claims: Sequence[Mapping[str, Any]]) -> bytes:
    """The request for those."""
    return json.dumps({"claims": claims}, ensure_ascii=False, separators=(",", ":")).encode()


def outcomes_of(claims: Sequence[Mapping[str, Any]], answer: Mapping[str, Any], ids: pa.DataType) -> ClaimOutcomes:
    """The table of the route's `answer`."""
    columns = {end: pa.array([claim[end] for claim in claims], pa.string()).cast(ids) for end in ("left", "right")}
    columns["owner"] = pa.array([claim["owner"] for claim in claims], pa.uint64())
    for name, usual, kind in ("granted", False, pa.bool_()), ("reason", None, pa.string()), ("held", False, pa.bool_()):
        columns[name] = pa.array([outcome.get(name, usual) for outcome in answer["outcomes"]], kind)
    if any("group" in claim for claim in claims):
        columns["group"] = pa.array([claim.get("group") for claim in claims], pa.uint64())
    return ClaimOutcomes(answer["batch"], pa.table(columns))


def without_ended(outcomes: ClaimOutcomes, standing: Claims) -> ClaimOutcomes:
    """The same, except that a pair which is no longer among the `standing` claims is `not_held`, and ends its group."""
    rows, held = outcomes.table.to_pylist(), set(standing)
    ended = [row for row in rows if row["granted"] or row["held"]]
    ended = [row for row in ended if (row["left"], row["right"], row["owner"]) not in held]
    for row in ended:
        row.update(granted=False, reason="not_held", held=False)
    broken_groups = {row.get("group") for row in ended} - {None}
    for row in rows:
        if row.get("group") in broken_groups and (row["granted"] or row["reason"] == "unknown"):
            row.update(granted=False, reason="group", held=True)
    return ClaimOutcomes(standing.batch, pa.Table.from_pylist(rows, outcomes.table.schema)) if ended else outcomes


def _columns_of(claims: ClaimTable) -> Mapping[str, list[Any]]:
    if is_a(claims, "pandas", "DataFrame"):
        # An index with a column's name holds a part of each claim. Any other only labels the rows.
        levels = [name for name in claims.index.names if str(name).lower() in _TAKEN and name not in claims.columns]
        claims = (claims.reset_index(levels) if levels else claims).reset_index(drop=True)
    elif not (isinstance(claims, Mapping) or hasattr(claims, "__arrow_c_stream__")):
        rows = [_named(row) for row in claims]
        return {name: [row.get(name) for row in rows] for name in dict.fromkeys(name for row in rows for name in row)}
    columns = columns_of(claims)
    return {name: _values_of(sequence_of(columns, name)) for name in columns}


def _values_of(column: Any) -> list[Any]:
    if is_a(column, "pandas", "Series"):
        return list(column.astype(object).where(column.notna(), None))
    return list(column.to_pylist() if isinstance(column, pa.Array | pa.ChunkedArray) else column)


def _named(row: Any) -> Mapping[str, Any]:
    if isinstance(row, Mapping):
        return row
    names = field_names(row)
    if hasattr(row, "_asdict") or any(name.lower() in (*_TAKEN, *_PASSED_OVER) for name in names):
        if len(set(names)) < len(names):
            raise ValueError(f"the fields {names} have a name twice")
        return dict(zip(names, row, strict=True))
    # Text has a length and items too, and a set has no order.
    if isinstance(row, str | bytes | bytearray | Set) or len(row) not in (2, 3):
        raise TypeError(f"a claim is (left, right), (left, right, owner) or a dict, not {row!r}")
    if names and (belie_their_order(*names[:2]) or any(role_of(name) not in ("owner", "other") for name in names[2:])):
        raise ValueError(f"the fields {names} do not seem to be in the order (left, right, owner)")
    return dict(zip(_TAKEN, row, strict=False))


def _text(vertex: Vertex) -> str:
    return str(vertex) if type(vertex) is int else text_of(vertex)


def _whole(value: Any) -> int:
    # A column with gaps has become floats in pandas.
    number = int(value) if isinstance(value, float) and value.is_integer() and value < 2**53 else operator.index(value)
    if not 0 <= number < 2**64:
        raise ValueError("an owner, a duration or a group is a whole number from 0 to 2**64 - 1")
    return number


def _true_or_none(value: Any) -> bool | None:
    if value not in (True, False):
        raise TypeError(f"renew or if_unclaimed is True or False, not {value!r}")
    return bool(value) or None


_TAKEN: dict[str, Callable[[Any], Any]] = {
    **dict.fromkeys(["left", "right"], _text),
    **dict.fromkeys(["owner", "ttl_ms"], _whole),
    "renew": _true_or_none,
    "group": _whole,
    "if_unclaimed": _true_or_none,
}
"""How each column is read."""
