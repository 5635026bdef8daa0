"""The columns of a mix of updates, from tuples."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from ._roles import FIELDS


def columns_of_lines(lines: Iterable[Sequence[Any]]) -> dict[str, list[Any]]:
    """The columns of tuples that are like the lines of the HTTP API, such as `("block", 12, 40, 60_000)`."""
    rows = []
    for line in lines:
        if isinstance(line, str | bytes | Mapping) or not line or (fields := FIELDS.get(line[0])) is None:
            raise ValueError(f"an update is a tuple that begins with one of {sorted(FIELDS)}, not {line!r}")
        if len(line) - 1 not in (len(fields), len(fields) - (fields[-1] == "weight")):
            raise ValueError(f"{line[0]} takes {', '.join(fields)}, not {tuple(line[1:])}")
        rows.append(dict(zip(("op", *fields), line, strict=False)))
    names = dict.fromkeys(["op", "src", *(name for row in rows for name in row)])
    return {name: [row.get(name) for row in rows] for name in names}
