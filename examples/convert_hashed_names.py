"""Copies a graph whose names the Python client of 0.1.0 had hashed into a new one with text ids.

    roundhouse backup FOLDER --graph OLD
    python convert_hashed_names.py FOLDER OLD NEW NAMES_FILE GATEWAYS

NAMES_FILE has a name on each line. It may have been given as text or as a UUID. Vertices that were numbers become their
digits. For other kinds of name, import `convert`, and give it each vertex's old id and new text.
"""

import csv
import gzip
import hashlib
import json
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from uuid import UUID

import pyarrow as pa

from roundhouse import Client

SETTINGS = ["weighted", "decimals", "objective", "unmatched_cost", "switch_cost", "directed", "refresh_ms", "max_bytes"]
HASHED_FROM = 2**32
"""A smaller id that no name has was a number. A larger one is taken for a name that is missing."""


def old_ids(names: Iterable[str]) -> dict[int, str]:
    """The ids that 0.1.0 may have given these names, each with its name."""
    found = {}
    for name in names:
        spellings = [repr(name)]
        with suppress(ValueError):
            spellings.append(repr(UUID(name)))
        found |= {int.from_bytes(hashlib.blake2b(it.encode(), digest_size=8).digest()): name for it in spellings}
        found |= {int(name): name} if name.isascii() and name.isdecimal() else {}
    return found


def convert(client: Client, backup: Path, old: str, new: str, texts: Mapping[int, str]) -> None:
    """Makes the graph `new`, with the edges, capacities and claims that `old` has in a backup."""

    def text(number: str) -> str:
        if int(number) >= HASHED_FROM and int(number) not in texts:
            raise KeyError(f"no name has the id {number}. If that was a number, list it as a name")
        return texts.get(int(number), number)

    def parts(pattern: str) -> Iterator[list[list[str]]]:
        for path in sorted(backup.glob(pattern)):
            with gzip.open(path, "rt") as lines:
                yield list(csv.reader(lines))

    [definition] = [it for it in json.loads((backup / "backup.json").read_text())["graphs"] if it["graph"] == old]
    settings = {name: definition[name] for name in SETTINGS if name in definition}
    client.create_graph(new, definition["measure"], ids="text", **settings)
    for rows in parts(f"{old}-{'[0-9]' * 8}*.csv.gz"):
        edges = [(text(row[1]), text(row[2]), float([*row, 1][3])) for row in rows if row[0] == "insert"]
        table = pa.table({name: [edge[at] for edge in edges] for at, name in enumerate(["src", "dst", "weight"])})
        if edges:
            client.insert(new, table, src="src", dst="dst", weight="weight" if definition["weighted"] else False)
        if capacities := {text(row[1]): int(row[2]) for row in rows if row[0] == "capacity"}:
            client.set_capacities(new, capacities)
    for rows in parts(f"{old}.claims-*.csv.gz"):
        for _, left, right, owner in rows:
            if not (outcome := client.claim(text(left), text(right), int(owner), graph=new)):
                print(f"{owner} cannot hold {text(left)} with {text(right)}: {outcome.reason}", file=sys.stderr)


if __name__ == "__main__":
    folder, old, new, names_file, gateways = sys.argv[1:]
    convert(Client(gateways), Path(folder), old, new, old_ids(Path(names_file).read_text().splitlines()))
