"""How a vertex's name is spelt, for its hash.

Names that are equal must be spelt alike in every process, or one load would have two ids and could be booked twice.
`repr` does not do that: it lists a set in an order that differs between processes, gives a plain object's address, and
tells `(1, 2)` from `(1.0, 2.0)`. So each kind of name is spelt here, as `repr` would where that is safe, and the rest
are refused.
"""

import numbers
from dataclasses import fields, is_dataclass
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from ipaddress import IPv4Address, IPv4Network, IPv6Address, IPv6Network
from math import inf
from pathlib import PosixPath
from typing import Any
from uuid import UUID

_SPELT_BY_REPR = {type(None), int, float, Fraction, complex, str, bytes, date, datetime, timedelta, UUID, PosixPath}
_SPELT_BY_REPR |= {IPv4Address, IPv6Address, IPv4Network, IPv6Network}

_EXACT_BITS = {"float16": 11, "float32": 24}


def plain(name: Any) -> Any:
    """The value of the simplest type that equals `name`."""
    if isinstance(name, numbers.Real | Decimal):
        return _plain_number(name)
    if isinstance(name, complex):
        return complex(name) + 0j if name.imag else _plain_number(name.real)
    if isinstance(name, str):
        return str.__str__(name)
    if type(name).__module__ == "numpy" and hasattr(name, "item"):
        # The finest times would come as bare numbers.
        return name if name.dtype.kind == "M" and isinstance(name.item(), int) else plain(name.item())
    if isinstance(name, datetime) and not getattr(name, "nanosecond", 0):
        moment = datetime.combine(name.date(), name.timetz())
        return moment.replace(fold=0) if moment.utcoffset() is None else moment.astimezone(UTC)
    return name


def _plain_number(number: Any) -> int | float | Fraction:
    if isinstance(number, numbers.Integral):
        return int(number)
    if number != number:
        raise ValueError(f"{number!r} equals nothing, so it names no vertex")
    if abs(number) == inf:
        return float(number)
    exact = Fraction(*number.as_integer_ratio())
    if not isinstance(number, Decimal | Fraction) and abs(exact) >= 2 ** _EXACT_BITS.get(type(number).__name__, 53):
        raise ValueError(f"{number!r} is a float that is too large to be exact; use an integer type")
    if exact.denominator == 1:
        return exact.numerator
    return float(exact) if float(exact) == exact else exact


def spelling(name: Any) -> str:
    """The text that stands for `name`, and for all that equals it."""
    name = plain(name)
    kind = type(name)
    if kind in _SPELT_BY_REPR or (kind is time and name.tzinfo is None):
        return repr(name)
    if isinstance(name, tuple):
        return f"({','.join(map(spelling, name))})"
    if isinstance(name, frozenset):
        return f"frozenset({{{', '.join(sorted(map(spelling, name)))}}})"
    if isinstance(name, Enum):
        return f"<{kind.__name__}.{name.name}: {spelling(name.value)}>"
    if is_dataclass(kind) and vars(kind).get("__dataclass_params__") and vars(kind)["__dataclass_params__"].eq:
        compared = (f"{field.name}={spelling(getattr(name, field.name))}" for field in fields(kind) if field.compare)
        return f"{kind.__qualname__}({', '.join(compared)})"
    raise TypeError(
        f"{name!r} cannot name a vertex, since another process might give a {kind.__name__} another id: "
        "use text, numbers, or tuples or frozen dataclasses of those"
    )
