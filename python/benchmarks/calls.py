"""Times what users call, on three local nodes: loading files, Python's inserts and reads, a backup and a restore.

    ROUNDHOUSE_BIN=target/release/roundhouse python python/benchmarks/calls.py --edges 10000000 [--ids text]

Each side has a tenth as many vertices as there are edges, with very uneven degrees.
Ids are random: 63 bits, or UUIDs.
Each line has the time until the call returned, and the CPU time of the client and of the nodes.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from uuid import UUID

import numpy
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from roundhouse import Client

GRAPH = "offers"
SUBSCRIBERS = 20


def command(*words: object) -> None:
    program = os.getenv("ROUNDHOUSE_BIN", "roundhouse")
    subprocess.run([program, *map(str, words)], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def nodes_cpu_s(folder: Path | None) -> float:
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"] if folder else []
    stats = (Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


@contextmanager
def timed(what: str, count: int, folder: Path | None = None) -> Iterator[None]:
    def clocks() -> list[float]:
        return [time.monotonic(), sum(os.times()[:4]), nodes_cpu_s(folder)]

    before = clocks()
    yield
    took_s, client_s, nodes_s = (now - then for now, then in zip(clocks(), before, strict=True))
    rate = f"{count / took_s:,.0f} a second"
    print(f"{what}: {count:,} in {took_s:.2f} s, {rate}, {client_s:.2f} + {nodes_s:.2f} CPU-s", flush=True)


@contextmanager
def cluster(folder: Path, args: argparse.Namespace) -> Iterator[Client]:
    command("up", "--nodes", 3, "--memory", "8GiB", "--dir", folder, *args.flags)
    try:
        command("create", GRAPH, "--ids", args.ids, "--dir", folder)
        with Client.from_dir(folder) as client:
            yield client
    finally:
        command("down", "--dir", folder)
        shutil.rmtree(folder)


def uneven_edges(count: int, has_texts: bool) -> pa.Table:
    random, size = numpy.random.default_rng(1), count // 10
    texts = (str(UUID(bytes=random.bytes(16), version=4)) for _ in range(size))
    ids = pa.array(texts if has_texts else random.integers(1 << 63, size=size))
    src, dst = (ids.take((random.random(count) ** 2 * size).astype(int)) for _ in range(2))
    return pa.table({"src": src, "dst": dst})


def time_reads(client: Client, folder: Path, edges: pa.Table) -> None:
    loads, size = edges["src"][:1000].to_pylist(), client.matching(graph=GRAPH).size
    with timed("Python partner", len(loads), folder):
        for load in loads:
            client.partner("left", load, graph=GRAPH)
    with timed("Python edges", len(loads), folder):
        for load in loads:
            client.edges("left", load, graph=GRAPH)
    with timed("Python pairs", size, folder):
        client.pairs(graph=GRAPH)
    with timed("matching --pairs", size, folder):
        command("matching", "--pairs", "--graph", GRAPH, "--dir", folder)
    with timed("Python subscribe, until its snapshot", size, folder):
        next(client.subscribe(graph=GRAPH))


def time_small_writes(client: Client, folder: Path, edges: pa.Table) -> None:
    some = list(zip(edges["src"][:100].to_pylist(), edges["dst"][100:200].to_pylist(), strict=True))
    with timed("Python insert of one row", len(some), folder):
        for edge in some:
            client.insert(GRAPH, [edge])
    with timed("Python claim", len(some), folder):
        granted = [edge for edge in some if client.claim(*edge, owner=7, graph=GRAPH)]
    since = client.matching(graph=GRAPH).batch
    streams = [Client.from_dir(folder).subscribe(since, graph=GRAPH) for _ in range(SUBSCRIBERS)]

    def follow(place: int, batch: int) -> None:
        next(changes for changes in streams[place] if changes.batch >= batch)

    what = f"Python delete, until {SUBSCRIBERS} subscribers have it"
    with ThreadPoolExecutor(SUBSCRIBERS) as pool, timed(what, len(granted), folder):
        for edge in granted:
            list(pool.map(follow, range(SUBSCRIBERS), [client.delete(GRAPH, [edge]).batch] * SUBSCRIBERS))


def await_rest(client: Client) -> None:
    """The matching goes on improving after a load, which would be timed with the next call."""
    batch = None
    while batch != (batch := client.matching(graph=GRAPH).batch):
        time.sleep(2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edges", type=int, default=10_000_000)
    parser.add_argument("--ids", choices=["number", "text"], default="number")
    parser.add_argument("flags", nargs="*", help="for `roundhouse up`")
    args = parser.parse_args()
    edges = uneven_edges(args.edges, args.ids == "text")
    with tempfile.TemporaryDirectory() as name:
        files, folder = Path(name), Path(name) / "cluster"
        pyarrow.csv.write_csv(edges, files / "edges.csv")
        pyarrow.parquet.write_table(edges, files / "edges.parquet")
        for kind in ("csv", "parquet"):
            with timed(f"load --check of {kind}", args.edges):
                command(
                    "load",
                    files / f"edges.{kind}",
                    "--check",
                    f"--graph={GRAPH}",
                    "--create=matching",
                    "--ids",
                    args.ids,
                )
            with cluster(folder, args), timed(f"load of {kind}", args.edges, folder):
                command("load", files / f"edges.{kind}", "--wait", "--graph", GRAPH, "--dir", folder)
        with cluster(folder, args) as client:
            with timed("Python insert", args.edges, folder):
                client.matching(graph=GRAPH, after=client.insert(GRAPH, edges))
            await_rest(client)
            time_reads(client, folder, edges)
            time_small_writes(client, folder, edges)
            with timed("backup", args.edges, folder):
                command("backup", files / "backup", "--dir", folder)
        with cluster(folder, args), timed("restore", args.edges, folder):
            command("restore", files / "backup", "--dir", folder)


if __name__ == "__main__":
    main()
