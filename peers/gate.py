#!/usr/bin/env python3
"""Prints the table by which a method for large matchings is judged, beside a greedy rule and an exact re-solver.

    peers/gate.py --edges 1M --seeds 1 2 3
    peers/gate.py --method auction= --method exact=--exact --families market-rush --edges 100k 1M -- --checks 5

A method is a name and the flags of the `study` example that choose it. Flags after `--` go to every run. Each figure is
the worst of the seeds. STUDY names a `study` that is built already. journal/market-gate.md explains the columns.
"""

import argparse
import math
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FAMILIES = [f"market-{name}" for name in ("rush", "freight", "fleets", "highways", "shortage", "bookings")]
RIVALS = ["greedy", "resolver"]
COLUMNS = ["S", "quality", "read", "proved", "churn%", "cost", "rounds", "most", "cpu_us", "slowest_ms", "under%"]
BETTER_WHEN_GREATER = {"quality", "read", "proved"}
# The grid has a cell for so many edges, as 50M edges have on 128 nodes of 64 MiB, and at least 2x2.
EDGES_PER_CELL = 1_000_000

Row = dict[str, str]


def count(text: str) -> int:
    unit = {"k": 10**3, "M": 10**6}.get(text[-1])
    return int(float(text[:-1]) * unit) if unit else int(text)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--method", action="append", metavar="NAME=FLAGS", help="[default: auction=]")
    parser.add_argument("--rivals", nargs="*", default=RIVALS, choices=RIVALS)
    parser.add_argument("--families", nargs="+", default=FAMILIES)
    parser.add_argument("--edges", nargs="+", default=["1M"])
    parser.add_argument("--seeds", nargs="+", default=["1"])
    parser.add_argument("--delays", nargs="+", default=["0", "150"], help="of a round, in milliseconds")
    parser.add_argument("--grid", help="such as 7x7 [default: a cell for each million edges, and at least 2x2]")
    parser.add_argument("--jobs", type=int, default=1, help="how many runs go on at once")
    parser.add_argument("flags", nargs="*")
    return parser.parse_args()


def program() -> str:
    if "STUDY" in os.environ:
        return os.environ["STUDY"]
    subprocess.run(["cargo", "build", "--quiet", "--release", "--workspace", "--example=study"], cwd=ROOT, check=True)
    return str(ROOT / "target/release/examples/study")


def run(command: list[str]) -> Row | None:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        print(f"{shlex.join(command)}: {done.stderr.strip()}", file=sys.stderr)
        return None
    header, line = done.stdout.splitlines()
    return dict(zip(header.split(), line.split(), strict=True))


def worst(column: str, rows: list[Row]) -> str:
    values = [row[column] for row in rows if row[column] != "-"] or ["-"]
    choose = min if column in BETTER_WHEN_GREATER else max
    return values[0] if len(values) == 1 else choose(values, key=float)


def main() -> int:
    args, study = parse(), program()
    methods = [
        (name, shlex.split(flags)) for name, _, flags in (it.partition("=") for it in args.method or ["auction"])
    ]
    contenders = [(name, [*flags, "--gate=method"]) for name, flags in methods]
    contenders += [(name, [f"--gate={name}"]) for name in args.rivals]
    lines, has_failed = [], False
    with ThreadPoolExecutor(args.jobs) as pool:
        for edges, family, delay in ((e, f, d) for e in args.edges for f in args.families for d in args.delays):
            side = max(2, round(math.sqrt(count(edges) / EDGES_PER_CELL)))
            for name, flags in contenders:
                grid = [] if "--exact" in flags else [f"--grid={args.grid or f'{side}x{side}'}"]
                command = [study, family, f"--edges={count(edges)}", f"--gate-delays-ms={delay}", *grid, *flags]
                runs = [pool.submit(run, [*command, f"--seed={seed}", *args.flags]) for seed in args.seeds]
                lines.append(([family, edges, delay, name], runs))
        header = ["family", "edges", "delay", "method", *COLUMNS]
        print("| " + " | ".join(header) + " |\n|" + "---|" * len(header), flush=True)
        for labels, runs in lines:
            rows = [row for it in runs if (row := it.result())]
            figures = [worst(column, rows) for column in COLUMNS] if len(rows) == len(runs) else ["FAILED"]
            has_failed |= len(rows) < len(runs)
            print("| " + " | ".join(labels + figures) + " |", flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
