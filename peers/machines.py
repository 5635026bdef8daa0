#!/usr/bin/env python3
"""Helps to benchmark a cluster on several machines, whose processes and disks `roundhouse bench` cannot see.

    peers/machines.py config ash,birch,cedar --zones 3 --workers 8 --worker-mib 3400 > config.json
    peers/machines.py watch /var/lib/roundhouse > usage-ash.jsonl &                      # on each machine
    peers/machines.py report calm.json zone.json --usage usage-*.jsonl                    # of `bench --json`

`report` lines the machines up with each run by their clocks. journal/large-runs.md has a whole run.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PORT = 7300
GIB = 2**30
# A gap of this long is listed with its second.
STALL_MS = 500
CORE_STATES = ("user", "kernel", "network", "disk", "stolen", "idle")


def config(args: argparse.Namespace) -> None:
    """Hosts take turns for zones. The first of each zone has the log, each has a gateway, and those are nodes of their own."""
    nodes: list[Json] = []
    for slot in range(args.workers + 1):
        for index, host in enumerate(args.hosts.split(",")):
            is_worker = slot > 0
            roles = {"log": not is_worker and index < args.zones, "gateway": not is_worker, "worker": is_worker}
            node = {"id": len(nodes), "address": f"{host}:{PORT + slot}", "zone": f"zone-{index % args.zones}"}
            own = {} if is_worker else {"http": f"{host}:{PORT + 100}", "memory_bytes": args.gateway_mib << 20}
            nodes.append(node | own | {"roles": roles})
    print(json.dumps({"nodes": nodes, "memory_bytes": args.worker_mib << 20} | json.loads(args.set), indent=1))


def processes(folders: list[str]) -> dict[str, tuple[float, int]]:
    """The CPU seconds and resident bytes of each node whose command names one of these folders."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if words[1:2] == ["node"] and any(folder in word for folder in folders for word in words):
                stat = (process / "stat").read_text().rpartition(")")[2].split()
                cpu_s = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                found[f"{process.name}-{stat[19]}"] = (cpu_s, int(stat[21]) * os.sysconf("SC_PAGE_SIZE"))
    return found


def disk_bytes(folder: str) -> int:
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                stat = os.lstat(os.path.join(parent, name))
                sizes[stat.st_ino] = stat.st_blocks * 512
    return sum(sizes.values())


def counters() -> dict[str, float]:
    """What the whole machine has done since it started: seconds of its cores by their state, and bytes."""
    ticks = [int(it) / os.sysconf("SC_CLK_TCK") for it in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, iowait, irq, softirq, steal = ticks
    states = [user + nice, system, irq + softirq, iowait, steal, idle]
    links = [line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return dict(zip(CORE_STATES, states, strict=True)) | {
        "sent": max(int(counts.split()[8]) for name, _, counts in links if name.strip() != "lo"),
        "written": int(memory["pgpgout"]) * 1024,
    }


def watch(args: argparse.Namespace) -> None:
    """Prints a line every few seconds, with the CPU that the nodes have used since the last."""
    before = processes(args.folders)
    while True:
        time.sleep(args.every)
        now = processes(args.folders)
        line = {
            "unix_s": time.time(),
            "cpu_s": sum(cpu_s - before.get(key, (0.0, 0))[0] for key, (cpu_s, _) in now.items()),
            "resident_bytes": sum(resident for _, resident in now.values()),
            "disk_bytes": sum(disk_bytes(folder) for folder in args.folders),
        } | counters()
        print(json.dumps(line), flush=True)
        before = now


def usage(stream: Json, machines: list[list[Json]]) -> Json:
    start = stream["start_unix_s"]
    end = start + len(stream["freshness_max_by_second_ms"])
    during = [[line for line in lines if start <= line["unix_s"] <= end] for lines in machines]
    during = [lines for lines in during if len(lines) > 1]
    if not during:
        return {}
    cores = [sum(it["cpu_s"] for it in lines[1:]) / (lines[-1]["unix_s"] - lines[0]["unix_s"]) for lines in during]
    peaks = {key: [max(it[key] for it in lines) / GIB for lines in during] for key in ("resident_bytes", "disk_bytes")}
    rates = {
        key: [(lines[-1][key] - lines[0][key]) / (lines[-1]["unix_s"] - lines[0]["unix_s"]) for lines in during]
        for key in (*CORE_STATES, "sent", "written")
    }
    return rates | {"cores": cores, "us": 1e6 * sum(cores) / stream["saved_per_s"], **peaks}


def spread(figures: Json, *keys: str) -> str:
    return "; ".join(f"{figures[key]:.0f}" if key.startswith(("p", "max")) else f"{figures[key]:.4f}" for key in keys)


def both(figures: list[float]) -> str:
    return f"{sum(figures):.2f}; {max(figures):.2f}"


def stalls(stream: Json) -> str:
    gaps = [f"{ms:.0f} at {at} s" for at, ms in enumerate(stream["gap_max_by_second_ms"]) if ms >= STALL_MS]
    return ", ".join(gaps[:8]) + (f" and {len(gaps) - 8} more" if len(gaps) > 8 else "") or "none"


ROWS: dict[str, Callable[[Json], object]] = {
    "edges": lambda it: f"{it['edges']:,}",
    "results, all checked": lambda it: it["results_checked"],
    "began, in Unix seconds": lambda it: f"{it['start_unix_s']:.0f}",
    "updates saved a second": lambda it: f"{it['saved_per_s']:,.0f}" + (", and GAVE UP" if it["gave_up"] else ""),
    "the generator was late by, ms": lambda it: it["generator_lag_max_ms"],
    "freshness p50; p99; worst, ms": lambda it: spread(it["freshness_ms"], "p50", "p99", "max"),
    "longest gap, ms": lambda it: it["gap_max_ms"],
    f"gaps from {STALL_MS} ms": stalls,
    "pair wait p99: new; freed, ms": lambda it: "; ".join(
        spread(it["pair_wait"][k], "p99") for k in ("new_ms", "freed_ms")
    ),
    "of the optimum: median; least": lambda it: spread(it["of_planted"], "median", "min"),
    "proved: median; least": lambda it: spread(it["of_bound"], "median", "min"),
    "churn a second, %": lambda it: f"{it['churn_percent_per_s']:.2f}",
    "claims; their p99, ms": lambda it: f"{it['claims']['made']}; {spread(it['claims']['latency_ms'], 'p99')}",
    "lookups; their p99, ms": lambda it: f"{it['readers']['lookups']}; {spread(it['readers']['lookup_ms'], 'p99')}",
    "the archive's lag p99; worst, ms": lambda it: spread(it["archive"]["lag_ms"], "p99", "max"),
    "cores: all machines; the busiest": lambda it: both(it["cores"]),
    "all cores: " + "; ".join(CORE_STATES): lambda it: "; ".join(f"{sum(it[state]):.1f}" for state in CORE_STATES),
    "sent: all; the busiest, MB a second": lambda it: both([rate / 1e6 for rate in it["sent"]]),
    "written: all; the busiest, MB a second": lambda it: both([rate / 1e6 for rate in it["written"]]),
    "CPU for an update, µs": lambda it: f"{it['us']:.1f}",
    "peak memory: all; the fullest, GiB": lambda it: both(it["resident_bytes"]),
    "peak disk: all; the fullest, GiB": lambda it: both(it["disk_bytes"]),
}


def report(args: argparse.Namespace) -> None:
    """Prints a table with a column for each run. A figure that a run does not have is a dash."""
    # A machine that loses power may leave half a line.
    texts = [path.read_text().splitlines() for path in args.usage]
    machines = [
        [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}") and line.count("{") == 1]
        for lines in texts
    ]
    runs = [json.loads(path.read_text()) for path in args.runs]
    runs = [run | run["stream"] | usage(run["stream"], machines) for run in runs]
    print("| | " + " | ".join(path.stem for path in args.runs) + " |\n|---|" + "--:|" * len(runs))
    for label, figure in ROWS.items():
        cells = ["-"] * len(runs)
        for index, run in enumerate(runs):
            with suppress(KeyError, TypeError):
                cells[index] = str(figure(run))
        print(f"| {label} | " + " | ".join(cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    parsers = {it: commands.add_parser(it.__name__, help=it.__doc__) for it in (config, watch, report)}
    for command, own in parsers.items():
        own.set_defaults(command=command)
    parsers[config].add_argument("hosts", help="with commas between them")
    parsers[config].add_argument("--zones", type=int, default=3, choices=[3, 5])
    parsers[config].add_argument("--workers", type=int, required=True, help="on each host")
    parsers[config].add_argument("--worker-mib", type=int, required=True)
    parsers[config].add_argument("--gateway-mib", type=int, default=1024)
    parsers[config].add_argument("--set", default="{}", help='further fields as JSON, such as {"keys": "keys"}')
    parsers[watch].add_argument("folders", nargs="+", help="as they were given to `roundhouse node --dir`")
    parsers[watch].add_argument("--every", type=float, default=2.0, help="in seconds")
    parsers[report].add_argument("runs", nargs="+", type=Path)
    parsers[report].add_argument("--usage", nargs="*", type=Path, default=[], help="one file for each machine")
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
