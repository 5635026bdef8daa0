#!/usr/bin/env python3
"""Writes the tables of BENCHMARKS.md, and their plot, from the runs that runs.txt records.

    pip install matplotlib && peers/tables.py

A line of runs.txt has a version, a seed, and what rows.py or dispatch.py has printed. The version `now` is held against
the targets below. In BENCHMARKS.md, each table replaces what stands between `<!-- NAME -->` and `<!-- end -->`.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).resolve().parent
VERSIONS = {"now": "0.5.0", "9ac22811": "0.4.0", "63c4f1a1": "0.4.0, earlier", "a88f6ba": "first version, earlier"}
SERVICES = {"roundhouse": "Roundhouse", "scipy": "SciPy and Postgres"}
# A run that has waited longer for its host's processors gets a dagger.
STOLEN_S_MAX = 100

first, last = itemgetter(0), itemgetter(-1)


@dataclass(frozen=True)
class Run:
    version: str
    seed: str
    row: str
    figures: dict[str, list[float]]
    """Empty if the run has failed."""


@dataclass(frozen=True)
class Figure:
    """A line of a table. `pick` chooses among the numbers that a run has under `key`."""

    label: str
    key: str
    pick: Callable[[list[float]], float] = max
    decimals: int = 0
    most: float | None = None
    least: float | None = None

    def of(self, run: Run) -> float | None:
        return self.pick(run.figures[self.key]) if self.key in run.figures else None

    def is_missed_by(self, run: Run) -> bool:
        if run.version != "now" or (value := self.of(run)) is None:
            return False
        return value > self.most if self.most is not None else self.least is not None and value < self.least

    def target(self) -> str:
        return "".join(f"{bound:,g}" for bound in (self.most, self.least) if bound is not None)

    def cell(self, runs: list[Run]) -> str:
        def show(run: Run) -> str:
            if (value := self.of(run)) is None:
                return "none" if run.figures else "failed"
            text = f"{value:,.{self.decimals}f}"
            dagger = "†" * (run.figures.get("stolen_s", [0])[0] > STOLEN_S_MAX)
            return (f"**{text}**" if self.is_missed_by(run) else text) + dagger

        return " / ".join(map(show, runs))


def freshness(most: float | None = None) -> Figure:
    return Figure("freshness p99, ms", "fresh_ms", last, most=most)


def pair_wait(most: float | None = None) -> Figure:
    return Figure("pair wait p99, ms", "pair_ms", most=most)


def gap(most: float | None = None) -> Figure:
    return Figure("longest gap between results, ms", "gap_ms", most=most)


def proved(least: float | None = None) -> Figure:
    return Figure("proved share of the median result", "proved", last, 3, least=least)


def churn(most: float | None = None) -> Figure:
    return Figure("churn, % of the pairs a second", "churn%/s", decimals=1, most=most)


def cpu(most: float | None = None) -> Figure:
    return Figure("CPU-s for a million updates", "cpu_s/M", decimals=1, most=most)


def memory(most: float | None = None) -> Figure:
    return Figure("peak memory of a node, MiB", "peak_MiB", most=most)


def rounds(most: float | None = None) -> Figure:
    return Figure("most rounds for a result", "rounds", most=most)


LOAD = Figure("load, s", "load_s", decimals=1)
EXACT = Figure("results that are exact, %", "exact%", decimals=1, least=99)
DISPATCH = [
    Figure("mean pickup, s", "pickup_s", decimals=2),
    Figure("rides", "rides"),
    Figure("riders lost", "lost"),
    Figure("a tick's wait for the service, ms", "tick_ms"),
    Figure("cores for solving and booking", "own_cores", decimals=3),
    Figure("cores in all, with Redis and the simulation", "all_cores", decimals=3),
]

# Each row's title and figures.
TABLES: dict[str, tuple[str, list[Figure]]] = {
    "quick-faults": (
        "50M edges, with faults",
        [
            Figure("freshness p50, ms", "fresh_ms", first),
            freshness(2000),
            Figure("longest gap when a worker fails, ms", "fault_gaps_ms", lambda gaps: max(gaps[:3]), most=1000),
            Figure("longest gap when the leader fails, ms", "fault_gaps_ms", lambda gaps: max(gaps[3:]), most=1000),
            proved(),
            churn(1),
            cpu(8),
            LOAD,
            memory(64),
        ],
    ),
    "weighted-delay": (
        "50M weighted edges, at 150 ms",
        [freshness(900), pair_wait(1200), proved(0.985), churn(3), rounds(10), cpu(), LOAD, memory(64)],
    ),
    "quick-storm": (
        "storms, at 150 ms",
        [
            freshness(1200),
            gap(2000),
            Figure("proved share of the worst result", "proved", first, 3, least=0.9),
            Figure("proved share 2 s after the worst storm", "after_storms", first, 3, least=0.98),
            proved(),
            rounds(10),
        ],
    ),
    "wide-delay": (
        "a hub, at 150 ms",
        [freshness(2000), gap(2000), proved(), cpu(), LOAD, memory(64)],
    ),
    "weighted-three": (
        "three large nodes, with kills",
        [
            freshness(),
            Figure("gap when a follower is killed, ms", "fault_gaps_ms", first, most=1000),
            Figure("gap when the leader is killed, ms", "fault_gaps_ms", last, most=1000),
            proved(0.985),
            churn(),
            cpu(),
            LOAD,
            memory(),
        ],
    ),
    "city-1M": (
        "a city of 1M edges",
        [
            EXACT,
            freshness(50),
            Figure("mean cost over the least, in the stream", "cost", itemgetter(-2), 3),
            Figure("pairs fewer than the best, in the stream", "fewer_pairs", itemgetter(-2)),
            churn(),
            cpu(),
            LOAD,
        ],
    ),
    "city-5M": ("a city of 5M edges", [EXACT, freshness(), cpu(), LOAD]),
    "dispatch-6000": ("6,000 cars, 30 requests a second", DISPATCH),
    "dispatch-60000": ("60,000 cars, 300 requests a second", DISPATCH),
}


def read_runs() -> list[Run]:
    runs = []
    for line in (HERE / "runs.txt").read_text().splitlines():
        if line and not line.startswith("#"):
            version, seed, row, figures = line.split(" ", 3)
            found = [] if figures.startswith("FAILED") else re.findall(r"(\S+)=([\d.,]+)", figures)
            runs.append(Run(version, seed, row.rstrip(":"), {key: [*map(float, it.split(","))] for key, it in found}))
    return runs


def runs_of(runs: list[Run], row: str, version: str) -> list[Run]:
    return [run for run in runs if (run.row, run.version) == (row, version)]


def markdown(lines: list[list[str]]) -> str:
    head, *body = ("| " + " | ".join(cells) + " |" for cells in lines)
    return "\n".join([head, "|---" + "|--:" * (len(lines[0]) - 1) + "|", *body])


def table(runs: list[Run], row: str) -> str:
    title, figures = TABLES[row]
    columns = {name: own for version, name in (VERSIONS | SERVICES).items() if (own := runs_of(runs, row, version))}
    lines = [[it.label, it.target(), *map(it.cell, columns.values())] for it in figures]
    lines.insert(0, [title, "target", *columns])
    has_targets = any(it.target() for it in figures)
    return markdown(lines if has_targets else [[label, *cells] for label, _, *cells in lines])


def misses(runs: list[Run]) -> str:
    lines = [["missed", "target", "worst run", "runs that miss"]]
    for row, (title, figures) in TABLES.items():
        own = runs_of(runs, row, "now")
        if failed := [run for run in own if not run.figures]:
            lines.append([f"{title}: the run ends", "", "failed", f"{len(failed)} of {len(own)}"])
        for figure in figures:
            if missing := [run for run in own if figure.is_missed_by(run)]:
                worst = (min if figure.most is None else max)(missing, key=lambda run: figure.of(run) or 0)
                count = f"{len(missing)} of {len(own)}"
                lines.append([f"{title}: {figure.label}", figure.target(), figure.cell([worst]), count])
    return markdown(lines)


def plot(runs: list[Run]) -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10})
    rows = [row for row in TABLES if any("fresh_ms" in run.figures for run in runs if run.row == row)]
    picture, panels = plt.subplots(1, 2, figsize=(10, 4.4), sharey=True, layout="constrained")
    for axes, figure in zip(panels, (freshness(), cpu()), strict=True):
        for shift, (version, name) in enumerate(VERSIONS.items()):
            own = [run for run in runs if run.version == version and run.row in rows and run.figures]
            places = [rows.index(run.row) + 0.18 * (shift - 1.5) for run in own]
            axes.scatter([figure.of(run) or 0 for run in own], places, label=name, marker="osD^"[shift], alpha=0.7)
        axes.set(xlabel=figure.label)
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(axis="x", alpha=0.3)
    panels[0].set(xscale="log", ylim=(len(rows) - 0.5, -0.5))
    panels[0].xaxis.set_major_formatter("{x:,.0f}")
    panels[0].set_yticks(range(len(rows)), labels=[TABLES[row][0] for row in rows])
    panels[1].set_xlim(left=0)
    picture.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=4, frameon=False)
    picture.savefig(HERE / "runs.svg", metadata={"Date": None})


def main() -> None:
    runs, page = read_runs(), HERE.parent / "BENCHMARKS.md"

    def fill(place: re.Match[str]) -> str:
        return (
            f"<!-- {place[1]} -->\n\n{misses(runs) if place[1] == 'misses' else table(runs, place[1])}\n\n<!-- end -->"
        )

    page.write_text(re.sub(r"(?s)<!-- (\S+) -->.*?<!-- end -->", fill, page.read_text()))
    plot(runs)


if __name__ == "__main__":
    main()
