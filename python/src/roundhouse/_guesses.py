"""Tells which columns are the ends and the weights, and refuses a table that it could misread."""

from __future__ import annotations

import numbers
from collections.abc import Iterable, Mapping, Sequence, Set, Sized
from contextlib import suppress
from datetime import date, timedelta
from typing import Any, Literal

import pyarrow as pa
import pyarrow.compute as pc

from ._arrays import own_copy, read_ids
from ._columns import array_of, belie_their_order, is_a, sequence_of, weights_name
from ._roles import DELETES, INSERTS, OP_LETTERS, OPS, SURE_ENDS, Role, are_vertices, is_detail, role_of
from ._weights import Negative, Weights
from ._words import listed

_CANCELLED = listed("cancellations")
_MISSING_TEXTS = listed("missing") | {""}


def name_for(names: Iterable[str], role: Role) -> str | None:
    """The name that has this role. The route's own goes first, so `src` wins over `source`."""
    found = [name for name in names if role_of(name) == role]
    if len(found) > 1 and role not in found:
        raise ValueError(f"any of the columns {found} may be {role}: choose one, or rename the others")
    return role if role in found else next(iter(found), None)


def guess_ends(columns: Mapping[str, Any]) -> tuple[str, str]:
    names = list(columns)
    if len(names) == 3 and role_of(names[2]) in ("weight", "gain", "length") and not belie_their_order(*names):
        return _as_ends(*names[:2])
    if len(names) == 2 and [name.lower() for name in names] != ["dst", "src"]:
        if belie_their_order(*names):
            raise ValueError(f"choose src and dst: the columns {names} do not seem to be those, in that order")
        return _as_ends(*names)
    # Going by their places could load a table's index as its vertices.
    if (src := name_for(names, "src")) is None or (dst := name_for(names, "dst")) is None:
        raise ValueError(f"choose src and dst among the columns {names}")
    # In `shipment, truck, origin, destination`, the last two need not be the ends that are meant.
    are_sure = any(one in src.lower() and other in dst.lower() for one, other in SURE_ENDS)
    if not are_sure and any(role_of(name) == "other" and _may_be_weights(name, columns[name]) for name in names):
        raise ValueError(f"choose src and dst among the columns {names}")
    return src, dst


def _as_ends(src: str, dst: str) -> tuple[str, str]:
    if not are_vertices(src, dst):
        raise ValueError(
            f"the names {src!r} and {dst!r} do not say that both are vertices. If the rows are edges, add "
            f"src={src!r}, dst={dst!r}. If they are capacities, give them to `set_capacities`"
        )
    return src, dst


def unknown_among(unused: Mapping[str, Any]) -> tuple[str, ...]:
    """The columns whose names do not say what they hold. Those may cancel rows."""

    def is_known(name: str, values: Any) -> bool:
        role, first = role_of(name), first_of(values)
        if role in ("weight", "gain", "length", "capacity"):
            return not isinstance(first, bool | str) or _has_digits(str(first)) or str(first).lower() in _MISSING_TEXTS
        is_gephis = str(first).lower() in listed("says directed") | listed("says undirected")
        # A named tuple's third field is there twice, as it is also the weight.
        return (
            role in ("src", "dst", "op", "index", "note")
            or is_detail(name)
            or is_gephis
            or values is unused.get("weight")
        )

    return tuple(name for name, values in unused.items() if not is_known(name, values))


def ensure_none_unknown(names: Sequence[str]) -> None:
    if names:
        raise ValueError(
            f"{' or '.join(map(repr, names))} may mark rows as deleted, or hold the weights, which weight= chooses. "
            f"If every row counts as it is, add ignore={list(names)}, or ignore=True. If not, leave such rows out, "
            "or give the table to `apply`, with 'insert' or 'delete' in a column 'op'"
        )


def has_weight_and_cost(spare: Mapping[str, Any]) -> bool:
    # A named tuple's third field is there twice, as it is also the weight.
    has_cost = any(role_of(name) == "length" and spare[name] is not spare.get("weight") for name in spare)
    return has_cost and any(role_of(name) == "weight" for name in spare)


def read_weights(spare: Mapping[str, Any], weight: str | Literal[False] | None, may_be_null: bool = False) -> Weights:
    if weight is False:
        return Weights()
    named = weight or name_for(spare, "weight")
    names = (named,) if named else tuple(name for name in spare if _may_be_weights(name, spare[name]))
    if len(names) != 1:
        return Weights(names)
    label = weights_name(spare, names[0]) if names[0] in spare else None
    try:
        # A generator can be gone through only once.
        spare = {names[0]: array_of(spare, names[0])}
        return Weights(names, read_ids(spare, names[0], may_be_null), is_chosen=bool(weight), label=label)
    except (TypeError, ValueError, pa.ArrowException) as error:
        if isinstance(error, ValueError) and (fractions := _fractions(spare, names[0], may_be_null)) is not None:
            return Weights(names, error, is_chosen=bool(weight), label=label, fractions=fractions)
        if fault := _odd_number(spare, names[0]):
            return Weights(names, fault, is_chosen=bool(weight), label=label)
        if weight:
            raise
        return Weights(names, error)


def _odd_number(columns: Mapping[str, Any], name: str) -> ValueError | None:
    """The error for a column with one of the usual numbers that no graph takes."""
    with suppress(TypeError, ValueError, pa.ArrowException):
        texts = array_of(columns, name).cast(pa.string())
        if (at := pc.index(pc.match_substring_regex(texts, r"^-[0.]*[1-9][0-9.e+-]*$"), True).as_py()) >= 0:
            return Negative(f"{name!r} is {texts[at]} at position {at}, and none may be negative")
        for sign in sorted(listed("signs")):
            if (at := pc.index(pc.match_substring(texts, sign), True).as_py()) >= 0:
                found = f"{name!r} is {texts[at].as_py()!r} at position {at}"
                return ValueError(f"{found}, with the sign {sign}: write only the number, as in 1234.5")
    return None


def ensure_no_totals(ends: pa.Array, is_matrix: bool) -> None:
    if ends.type == pa.string():
        words = listed("totals") | listed("margins") if is_matrix else listed("totals")
        is_total = pc.is_in(pc.utf8_rtrim(pc.ascii_lower(ends), ":"), pa.array(list(words)))
        if (at := pc.index(is_total, True).as_py()) >= 0:
            place = "the matrix seems to have a row or column" if is_matrix else f"position {at} looks like a row"
            raise ValueError(
                f"{place} of totals: leave it out. If {ends[at].as_py()!r} is a name, add verbatim_ids=True"
            )


def _fractions(columns: Mapping[str, Any], name: str, may_be_null: bool) -> pa.Array | None:
    """A copy of a column as doubles, if it has only positive numbers."""
    with suppress(TypeError, ValueError, pa.ArrowException):
        values = array_of(columns, name)
        # By way of text, a decimal or a narrow float becomes the double that is nearest to how it is written.
        values = values if values.type == pa.float64() else values.cast(pa.string()).cast(pa.float64())
        are_positive = pc.all(pc.and_(pc.is_finite(values), pc.greater_equal(values, 0))).as_py()
        if are_positive and (may_be_null or not values.null_count):
            return own_copy(values)
    return None


def _may_be_weights(name: str, values: Any) -> bool:
    if (role := role_of(name)) not in ("other", "capacity"):
        return role in ("gain", "length") and not isinstance(first_of(values), bool)
    first = first_of(values)
    if isinstance(first, bool | date):
        return False
    if isinstance(first, numbers.Number | timedelta) or str(first).lower() in _MISSING_TEXTS:
        return True
    if not isinstance(first, str):
        return False
    # Numbers may follow a word such as "TBD".
    return _has_digits(first) or any(_has_digits(it) for it in texts_of(values) if not any(map(str.isalpha, it)))


def _has_digits(text: str) -> bool:
    """A date does not count."""
    return any(map(str.isdigit, text)) and text.count("-") + text.count("/") < 2


def texts_of(values: Any) -> set[str]:
    """A column's values, as text in lower case."""
    if hasattr(values, "to_pylist"):
        values = [] if pa.types.is_nested(values.type) else pc.unique(values).to_pylist()
    return {str(value).lower() for value in values}


def first_of(values: Any) -> Any:
    """A column's first value, unless it would be used up by being looked at."""
    first = next(iter(values), None) if isinstance(values, Iterable) and isinstance(values, Sized) else None
    return first.as_py() if isinstance(first, pa.Scalar) else first


def has_other_ops(columns: Mapping[str, Any], name: str, own: Set[str]) -> bool:
    """A column that neither is named nor begins like one of ops may still have a delete further down."""
    values, first = columns[name], first_of(columns[name])
    holds_ops = role_of(name) == "op" or str(first).lower() in OPS
    is_blank = first is None or str(first).lower() in _MISSING_TEXTS
    if not holds_ops and not (
        role_of(name) in ("other", "note") and isinstance(values, Sized) and (is_blank or isinstance(first, str))
    ):
        return False
    found = texts_of(sequence_of(columns, name) if holds_ops else values)
    if found >= {"+", "-"} or (own == INSERTS and found & _CANCELLED):
        return True
    if (letters := found - _MISSING_TEXTS) <= OP_LETTERS and "d" in letters and role_of(name) != "note":
        return holds_ops or own == INSERTS or letters != {"d"}
    return bool((found if holds_ops else found & (INSERTS | DELETES)) - own)


def ensure_none_cancelled(spare: Mapping[str, Any], ops: pa.Array) -> None:
    """Raises if a spare column says of an insert that it is deleted."""
    for name in [name for name in spare if role_of(name) in ("other", "note")]:
        values = spare[name].to_pylist() if hasattr(spare[name], "to_pylist") else spare[name]
        rows = zip(ops.to_pylist(), values, strict=False) if isinstance(values, Iterable) else ()
        if any(op == "insert" and str(value).lower() in _CANCELLED | DELETES for op, value in rows):
            raise ValueError(f"the column {name!r} marks an insert as deleted: leave such rows or that column out")


def ensure_no_matrix(edges: Any, advice: str = "add matrix=True") -> None:
    """A matrix of weights that is two or three columns wide has the form of a list of edges."""
    is_square = isinstance(edges, list) and len(edges) == 3 and all(type(it) is list and len(it) == 3 for it in edges)
    if is_square or (is_a(edges, "numpy", "ndarray") and edges.shape in ((2, 3), (3, 3))):
        raise ValueError(
            f"an array of shape {(len(edges), 3)} may be a matrix. If its rows are edges, add src='src', dst='dst'. "
            f"If it is a matrix, {advice}. Give an edge_index transposed"
        )
    if is_a(edges, "pandas", "DataFrame") and [role_of(str(label)) for label in edges.columns] == ["other"] * 2:
        labels = list(map(str, edges.columns))
        are_ids = all(map(str.isdecimal, labels)) and labels != ["0", "1"]
        if edges.columns.name is not None or (are_ids and not is_a(edges.index, "pandas", "RangeIndex")):
            raise ValueError(
                f"the table may be a matrix, as `pivot` makes it: then {advice}. "
                f"If its rows are edges, add src={labels[0]!r}, dst={labels[1]!r}"
            )
