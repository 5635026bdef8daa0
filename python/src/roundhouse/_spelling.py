"""How a vertex's name is spelt, for its hash.

Names that are equal must be spelt alike in every process, or one load would have two ids and could be booked twice.
`repr` does not do that: it lists a set in an order that differs between processes, gives a plain object's address, and
tells `(1, 2)` from `(1.0, 2.0)`. So each kind of name is spelt here, as `repr` would where that is safe, and the rest
are refused.
"""

import numbers
import re
from dataclasses import fields, is_dataclass
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from ipaddress import IPv4Address, IPv4Interface, IPv4Network, IPv6Address, IPv6Interface, IPv6Network
from math import inf
from pathlib import Path, PosixPath, PurePosixPath
from typing import Any
from uuid import UUID

from ._printable import is_printable

_SPELT_BY_REPR = {type(None), int, float, Fraction, complex, str, bytes, date, datetime, timedelta, UUID, PosixPath}
_SPELT_BY_REPR |= {IPv4Address, IPv6Address, IPv4Network, IPv6Network, IPv4Interface, IPv6Interface}

_EXACT_BITS = {"float16": 11, "float32": 24}


def plain(name: Any) -> Any:
    """The value of the simplest type that equals `name`."""
    if type(name).__module__ == "numpy" and hasattr(name, "item"):
        # The finest times would come as bare numbers.
        if name.dtype.kind in "Mm" and isinstance(name.item(), int):
            coarse = name.astype(f"{name.dtype.kind}8[us]")
            return coarse.item() if coarse == name and not isinstance(coarse.item(), int) else name
        return _plain_number(name) if name.dtype.kind == "f" else plain(name.item())
    if isinstance(name, numbers.Real | Decimal):
        return _plain_number(name)
    if isinstance(name, complex):
        return complex(name) + 0j if name.imag else _plain_number(name.real)
    if isinstance(name, str):
        return str.__str__(name)
    if isinstance(name, bytes):
        return bytes(memoryview(name))
    if isinstance(name, UUID):
        return UUID(int=name.int)
    if isinstance(name, PurePosixPath):
        return Path(name)
    if isinstance(name, timedelta) and not getattr(name, "nanoseconds", 0):
        return timedelta(name.days, name.seconds, name.microseconds)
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


def _is_literal(value: Any) -> bool:
    """Whether its `repr` is the same in every process."""
    if type(value) is dict:
        value = list(value.items())
    return type(value) in {bool, Decimal, *_SPELT_BY_REPR} or (
        type(value) in (tuple, list) and all(map(_is_literal, value))
    )


def _repr(value: Any) -> str:
    """The `repr` of Python 3.11. Later ones escape fewer characters, and write some IPv6 addresses with dots."""
    text = repr(value)
    if isinstance(value, IPv6Address | IPv6Network):
        return re.sub(r"(?<=\('::ffff:)\d+(\.\d+){3}", lambda quad: _hextets(IPv4Address(quad[0])), text)
    return text if text.isascii() else "".join(each if is_printable(each) else ascii(each)[1:-1] for each in text)


def _hextets(address: IPv4Address) -> str:
    return "{:x}:{:x}".format(*divmod(int(address), 2**16))


def spelling(name: Any, *, is_field: bool = False) -> str:
    """The text that stands for `name`, and for all that equals it. In a field, a tuple has the spaces of its `repr`."""
    name = plain(name)
    kind = type(name)
    origin = (kind.__module__.partition(".")[0], kind.__name__)
    if kind in _SPELT_BY_REPR or (kind is time and name.tzinfo is None) or origin == ("pandas", "Period"):
        return _repr(name)
    if origin == ("pandas", "Interval"):
        return f"Interval({spelling(name.left)}, {spelling(name.right)}, closed={name.closed!r})"
    if isinstance(name, tuple):
        parts = [spelling(part, is_field=is_field) for part in name]
        return f"({', '.join(parts)}{',' * (len(parts) == 1)})" if is_field else f"({','.join(parts)})"
    if isinstance(name, frozenset):
        return f"frozenset({{{', '.join(sorted(spelling(part, is_field=True) for part in name))}}})"
    if isinstance(name, Enum):
        # A member equals only itself, so its name would do.
        return f"<{kind.__name__}.{name.name}: {_repr(name.value) if _is_literal(name.value) else ''}>"
    # A subclass that does not compare in a way of its own is compared by the same fields.
    comparer = next(base for base in kind.__mro__ if "__eq__" in vars(base))
    if is_dataclass(comparer) and getattr(vars(comparer).get("__dataclass_params__"), "eq", False):
        values = {field.name: getattr(name, field.name) for field in fields(comparer) if field.compare}
        compared = (f"{field}={spelling(value, is_field=True)}" for field, value in values.items())
        return f"{kind.__qualname__}({', '.join(compared)})"
    raise TypeError(
        f"{name!r} cannot name a vertex, since another process might give a {kind.__name__} another id: "
        "use text, numbers, or tuples or frozen dataclasses of those"
    )
