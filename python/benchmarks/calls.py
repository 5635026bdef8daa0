"""Times what users call, on three local nodes: loading files, Python's inserts and reads, a backup and a restore.

    ROUNDHOUSE_BIN=target/release/roundhouse python python/benchmarks/calls.py --edges 10000000

The graph has a tenth as many vertices as edges on each side, with random 63-bit ids and very uneven degrees.
Each line has the time until the call returned, and the CPU time of the client alone.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from roundhouse import Client


def command(*words: object) -> None:
    program = os.getenv("ROUNDHOUSE_BIN", "roundhouse")
    subprocess.run([program, *map(str, words)], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@contextmanager
def timed(what: str, count: int) -> Iterator[None]:
    started, cpu_s = time.monotonic(), sum(os.times()[:4])
    yield
    took_s, cpu_s = time.monotonic() - started, sum(os.times()[:4]) - cpu_s
    print(f"{what}: {count:,} in {took_s:.2f} s, {count / took_s:,.0f} a second, {cpu_s:.2f} CPU-s", flush=True)


@contextmanager
def cluster(folder: Path, flags: list[str]) -> Iterator[Client]:
    command("up", "--nodes", 3, "--memory", "8GiB", "--dir", folder, *flags)
    try:
        with Client.from_dir(folder) as client:
            yield client
    finally:
        command("down", "--dir", folder)


def uneven_edges(count: int) -> pa.Table:
    random = numpy.random.default_rng(1)
    ids = random.integers(1 << 63, size=count // 10)
    src, dst = (ids[(random.random(count) ** 2 * len(ids)).astype(int)] for _ in range(2))
    return pa.table({"src": src, "dst": dst})


def time_reads(client: Client, folder: Path, edges: pa.Table) -> None:
    loads, size = edges["src"][:1000].to_pylist(), client.matching().size
    with timed("Python partner", len(loads)):
        for load in loads:
            client.partner("left", load)
    with timed("Python edges", len(loads)):
        for load in loads:
            client.edges("left", load)
    with timed("Python pairs", size):
        client.pairs()
    with timed("matching --pairs", size):
        command("matching", "--pairs", "--dir", folder)
    with timed("Python insert of one row", 300):
        for load in loads[:300]:
            client.insert("compat", [(load, 1)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edges", type=int, default=10_000_000)
    parser.add_argument("flags", nargs="*", help="for `roundhouse up`")
    args = parser.parse_args()
    edges = uneven_edges(args.edges)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        pyarrow.csv.write_csv(edges, folder / "edges.csv")
        pyarrow.parquet.write_table(edges, folder / "edges.parquet")
        for kind in ("csv", "parquet"):
            with timed(f"load --check of {kind}", args.edges):
                command("load", folder / f"edges.{kind}", "--check")
            with cluster(folder / kind, args.flags), timed(f"load of {kind}", args.edges):
                command("load", folder / f"edges.{kind}", "--wait", "--dir", folder / kind)
        with cluster(folder / "python", args.flags) as client:
            with timed("Python insert", args.edges):
                client.matching(min_batch=client.insert("compat", edges).batch)
            time_reads(client, folder / "python", edges)
            with timed("backup", args.edges):
                command("backup", folder / "backup", "--dir", folder / "python")
        with cluster(folder / "restored", args.flags), timed("restore", args.edges):
            command("restore", folder / "backup", "--dir", folder / "restored")


if __name__ == "__main__":
    main()
