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
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from uuid import UUID

import pyarrow as pa

from roundhouse import Client

SETTINGS = ["weighted", "decimals", "objective", "unmatched_cost", "switch_cost", "directed", "refresh_ms", "max_bytes"]
TIE = "delete_on_release"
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
    """Makes the graph `new`, with the edges, capacities, claims and deadlines that `old` has in a backup."""

    def text(number: str) -> str:
        if int(number) >= HASHED_FROM and int(number) not in texts:
            raise KeyError(f"no name has the id {number}. If that was a number, list it as a name")
        return texts.get(int(number), number)

    manifest = json.loads((backup / "backup.json").read_text())
    [definition] = [it for it in manifest["graphs"] if it["graph"] == old]

    def parts(series: str, count: str) -> Iterator[list[list[str]]]:
        run = f".{manifest['run']}" if "run" in manifest else ""
        for number in range(definition.get(count, 0)):
            with gzip.open(backup / f"{series}-{number:08}{run}.csv.gz", "rt") as lines:
                yield list(csv.reader(lines))

    settings = {name: definition[name] for name in SETTINGS if name in definition}
    client.create_graph(new, definition["measure"], ids="text", **settings)
    capacities: dict[str, int] = {}
    for rows in parts(old, "parts"):
        edges = [(text(row[1]), text(row[2]), float([*row, 1][3])) for row in rows if row[0] == "insert"]
        table = pa.table({name: [edge[at] for edge in edges] for at, name in enumerate(["src", "dst", "weight"])})
        if edges:
            weight = "weight" if definition["weighted"] else False
            client.insert(new, table, src="src", dst="dst", weight=weight, verbatim_ids=True)
        capacities |= {text(row[1]): int(row[2]) for row in rows if row[0] == "capacity"}

    # A vertex keeps its claims when its capacity is lowered, so it may need a higher one until they are made.
    claims = [(text(it[1]), text(it[2]), int(it[3])) for rows in parts(f"{old}.claims", "claim_parts") for it in rows]
    counts = Counter(right for _, right, _ in claims)
    raised = {right: count for right, count in counts.items() if count > capacities.get(right, 1)}
    if capacities | raised:
        client.set_capacities(new, capacities | raised)
    for left, right, owner in claims:
        if not (outcome := client.claim(left, right, owner, graph=new)):
            raise RuntimeError(f"{owner} cannot hold {left} with {right}: {outcome.reason}")
    if raised:
        client.set_capacities(new, {right: capacities.get(right, 1) for right in raised})

    # An edge must be tied to its claim before a deadline that has passed can end that.
    deadlines = [row for rows in parts(f"{old}.deadlines", "deadline_parts") for row in rows]
    if tied := [{"op": it[0], "src": text(it[1]), "dst": text(it[2])} for it in deadlines if it[0] == TIE]:
        client.apply(new, pa.Table.from_pylist(tied))
    if timed := [row for row in deadlines if row[0] != TIE]:
        columns = {
            "op": [row[0] for row in timed],
            "src": [text(row[1]) for row in timed],
            "dst": [text(row[2]) if row[3:] else None for row in timed],
            "until_ms": [int(row[-1].removeprefix("@")) for row in timed],
        }
        client.apply(new, columns)


if __name__ == "__main__":
    folder, old, new, names_file, gateways = sys.argv[1:]
    convert(Client(gateways), Path(folder), old, new, old_ids(Path(names_file).read_text().splitlines()))
