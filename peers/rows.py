#!/usr/bin/env python3
"""Runs rows of BENCHMARKS.md by name, and prints one line of figures for each. `tables.py` makes tables of such lines.

    peers/rows.py dense storm --seed 7
    peers/rows.py dense --edges 1M --nodes 9 --rate 20k    # flags replace the row's own
    peers/rows.py                                          # lists the rows and their commands

ROUNDHOUSE names the program, which is target/release/roundhouse by default. To measure an older version under
today's benchmark, name its program in NODES_FROM. Those nodes also take `--filter`.
A wrong answer fails the row, and the script then exits with 1.
"""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path
from typing import Any

Flags = dict[str, list[str]]
Report = dict[str, Any]

PROGRAM = os.environ.get("ROUNDHOUSE", str(Path(__file__).parent.parent / "target/release/roundhouse"))
FULL_SIZE = "--edges 50M --nodes 128 --memory 64MiB --rate 500k --duration 25s --settle 15s --quality-samples 1"
CLUSTER_FLAGS = ("--nodes", "--memory", "--round-delay", "--filter")
DELAY = "--round-delay 150ms"
FLAT_OUT = "--memory 8GiB --nice 19 --duration 4s --lead 10s --settle 3s --quality-samples 0"
CITY = "--edges 250k --nodes 3 --memory 1GiB --rate 50k --duration 10s --settle 5s --quality-samples 3"
QUICK_FAULTS = "--duration 36s --fault-every 6s --settle 8s --quality-samples 0"
SHORT = "--duration 15s --settle 10s --quality-samples 0"
KILLS = "--duration 22s --fault kill --victim log,leader"
IDS = "--edges 5M --nodes 3 --memory 1GiB --duration 5s --settle 3s --quality-samples 0"
ROUTES = f"--depots 3M --duration 40s {DELAY}"

# Each row's flags replace those of FULL_SIZE.
ROWS = {
    "dense": "dense",
    "delay": f"dense {DELAY}",
    "claims": f"dense {DELAY} --claims 2500",
    "storm": f"storm {DELAY}",
    "quick-storm": f"storm {DELAY} {SHORT}",
    "recovery": f"storm {DELAY} --storm-every 8s --storm-pairs 500k --duration 22s --quality-samples 0",
    "offers": "dense --claims 2500 --offer-ms 1000 --refresh-share 0.5 --markets 4",
    "faults": "dense --duration 65s --fault kill,pause,wipe --victim worker,leader",
    "quick-faults": f"dense {QUICK_FAULTS} --fault kill,pause,wipe --victim worker,leader",
    "weighted": "weighted-dense",
    "weighted-delay": f"weighted-dense {DELAY} {SHORT}",
    "weighted-three": f"weighted-dense --nodes 3 --memory 8GiB {KILLS} --settle 8s --quality-samples 0",
    "wide": "wide --nodes 400",
    "wide-delay": f"wide --nodes 400 --settle 30s {DELAY}",
    "city": f"city {CITY}",
    "city-short": f"city-short {CITY}",
    "city-1M": f"city {CITY} --edges 1M --rate 100k --quality-samples 1",
    "city-5M": f"city {CITY} --edges 5M --rate 50k --quality-samples 0",
    "one": f"dense {FLAT_OUT} --nodes 1 --edges 12M --rate 4M --markets 4",
    "three": "dense --nodes 3 --memory 8GiB --duration 15s --settle 8s --quality-samples 0",
    "fastest": f"dense {FLAT_OUT} --nodes 3 --rate 10M --markets 10",
    "numbers": f"dense {IDS}",
    "uuids": f"dense {IDS} --uuids",
    "roads": f"roads {ROUTES}",
    "quick-roads": f"roads {ROUTES} --duration 20s",
    "hubs": f"hubs {ROUTES}",
    "tiered": f"tiered {ROUTES}",
    "both": f"dense --routes roads {ROUTES} --quality-samples 0",
}


def parse_flags(words: list[str]) -> Flags:
    """Groups the words by flag. Of two equal flags the later wins."""
    flags: Flags = {}
    for word in words:
        if word.startswith("--"):
            values = flags[word] = []
        else:
            values.append(word)
    return flags


def as_words(flags: Flags) -> list[str]:
    return [word for flag, values in flags.items() for word in (flag, *values)]


def arguments_of(row: str, changes: list[str]) -> tuple[str, Flags]:
    shape, *own = ROWS[row].split()
    return shape, parse_flags(FULL_SIZE.split() + own + changes)


def output_of(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


@contextmanager
def cluster_for(flags: Flags) -> Iterator[Flags]:
    """Starts the nodes of NODES_FROM, if that is set, and yields the flags that point the benchmark at them."""
    program = os.environ.get("NODES_FROM")
    if not program:
        yield flags
        return
    of_cluster: Flags = {flag: flags[flag] for flag in CLUSTER_FLAGS if flag in flags}
    others = {flag: values for flag, values in flags.items() if flag not in of_cluster}
    with tempfile.TemporaryDirectory() as folder:
        try:
            output_of(program, "up", "--dir", folder, "--seed", *flags.get("--seed", ["1"]), *as_words(of_cluster))
            yield others | {"--cluster": [folder]}
        finally:
            subprocess.run([program, "down", "--dir", folder], check=False, capture_output=True)


def measure(row: str, changes: list[str]) -> Report:
    shape, flags = arguments_of(row, changes)
    with cluster_for(flags) as flags:
        report: Report = json.loads(output_of(PROGRAM, "bench", shape, *as_words(flags), "--json"))
    return report


def find(value: Any, path: str) -> list[float]:
    """Returns the numbers at a path such as `stream.faults.gap_max_ms`, from every item of the lists on the way."""
    if value is None:
        return []
    if isinstance(value, list):
        return [number for item in value for number in find(item, path)]
    key, _, rest = path.partition(".")
    return find(value.get(key), rest) if key else [value]


# The label of each figure, its decimals, and where `--json` has it. docs/benchmarking.md defines them.
FIGURES = [
    ("checked", 0, "results_checked routes.results_checked"),
    ("saved/s", 0, "stream.saved_per_s"),
    ("generator_late_ms", 0, "stream.generator_lag_max_ms"),
    ("fresh_ms", 0, "stream.freshness_ms.p50 stream.freshness_ms.p99"),
    ("pair_ms", 0, "stream.pair_wait.new_ms.p99 stream.pair_wait.freed_ms.p99"),
    ("claim_ms", 0, "stream.claims.latency_ms.p99"),
    ("refused%", 2, "stream.claims.just_published_refused_percent"),
    ("gap_ms", 0, "stream.gap_max_ms"),
    ("fault_gaps_ms", 0, "stream.faults.gap_max_ms"),
    ("healthy_s", 1, "stream.faults.healthy_after_s"),
    ("rounds", 0, "stream.rounds.max"),
    ("exact", 4, "quality.quality"),
    ("exact%", 1, "stream.exact_percent"),
    ("cost", 3, "quality.costs.mean_cost"),
    ("fewer_pairs", 0, "quality.costs.fewer_pairs"),
    ("proved", 3, "stream.of_bound.min stream.of_bound.median"),
    ("after_storms", 3, "stream.of_bound_after_storms.after_2_s stream.of_bound_after_storms.after_4_s"),
    ("churn%/s", 2, "stream.churn_percent_per_s"),
    ("cpu_s/M", 1, "resources.stream_cpu_s_per_million_updates"),
    ("load_s", 1, "load.published_s routes.load_s"),
    ("to_0.99_s", 1, "load.quality_99_after_s"),
    ("routes_gap_ms", 0, "routes.gap_ms.p50 routes.gap_ms.max"),
    ("routes_fresh_ms", 0, "routes.freshness_ms.max"),
    ("routes_rounds", 0, "routes.rounds.max routes.load_rounds.max"),
    ("peak_MiB", 0, "resources.node_peak_mib"),
    ("crashed", 0, "resources.crashed_nodes"),
]


def summarise(report: Report) -> str:
    if stream := report.get("stream"):
        stream["exact_percent"] = 100 * stream["exact_results"] / stream["results"]
    parts = ["GAVE_UP"] if stream and stream["gave_up"] else []
    for label, decimals, paths in FIGURES:
        if numbers := [number for path in paths.split() for number in find(report, path)]:
            parts.append(f"{label}=" + ",".join(f"{number:.{decimals}f}" for number in numbers))
    return " ".join(parts)


def stolen_seconds() -> float:
    """How long this virtual machine has waited for its host's processors."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def main(words: list[str]) -> int:
    rows = list(takewhile(lambda word: not word.startswith("--"), words))
    if not rows or not ROWS.keys() >= set(rows):
        print(__doc__)
        for row in ROWS:
            shape, flags = arguments_of(row, [])
            print(f"{row}: roundhouse bench {shape} {shlex.join(as_words(flags))}")
        return 2 if rows else 0
    status = 0
    for row in rows:
        # Otherwise the nodes' syncs wait behind what the last row or a build wrote.
        os.sync()
        started, stolen = time.monotonic(), stolen_seconds()
        try:
            line = summarise(measure(row, words[len(rows) :]))
        except subprocess.CalledProcessError as error:
            line, status = "FAILED " + " ".join(error.stderr.split())[-300:], 1
        times = f"wall_s={time.monotonic() - started:.0f} stolen_s={stolen_seconds() - stolen:.0f}"
        print(f"{row}: {line} {times}", flush=True)
    return status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
