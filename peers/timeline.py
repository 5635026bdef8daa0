#!/usr/bin/env python3
"""Shows where a matching's jobs spend their time, from the messages of nodes that run with `RUST_LOG=info,openraft=off,stopwatch=debug`.

    peers/timeline.py calm.json messages-*.log.gz       # the report of `bench --json`, and one file for each machine

Times count from when the leader proposed to close the job's batch, by the machines' own clocks. A machine has finished a phase when
all its cells have. A result needs only one replica of each cell, so it may be published before the last machine has finished.
A replica that had not even begun by then is left out.
"""

import argparse
import gzip
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import mean, median

LINE = re.compile(r"(\S+Z) +DEBUG .*?stopwatch: (\w+) (.*)")
FIELD = re.compile(r'(\w+)=("[^"]*"|\S+)')
WAITS = {
    "page": "waiting for the batch",
    "peers": "waiting for peers' messages",
    "thread": "waiting for a thread",
    "loop": "waiting for the event loop",
    "report": "waiting for the event loop",
}
WORK = {
    "apply": "applying updates",
    "step": "the method's steps",
    "files": "writing outboxes and views",
    "checkpoint": "saving a checkpoint",
    "moving": "moving to another grid",
}
OTHERS = (WAITS["page"], WAITS["peers"])


@dataclass
class Part:
    """One replica's part in a job. Each span is what it did, with its start and end in Unix milliseconds."""

    machine: str
    cell: str
    spans: list[tuple[str, float, float]] = field(default_factory=list)
    phases: dict[str, float] = field(default_factory=dict)

    def spent(self, since: float = 0, until: float = float("inf")) -> dict[str, float]:
        sums: dict[str, float] = defaultdict(float)
        for name, start, end in self.spans:
            sums[name] += max(0, min(end, until) - max(start, since))
        return sums

    def own_ms(self) -> float:
        return sum(end - start for name, start, end in self.spans if name not in OTHERS)


@dataclass
class Job:
    closed: float = 0
    committed: float = 0
    reported: float = 0
    published: float = 0
    parts: list[Part] = field(default_factory=list)
    behind_count: int = 0

    def ms(self) -> float:
        return self.published - self.closed

    def finishes(self, phase: str) -> list[float]:
        """When each machine finished a phase, in order."""
        last: dict[str, float] = defaultdict(float)
        for part in (it for it in self.parts if phase in it.phases):
            last[part.machine] = max(last[part.machine], part.phases[phase] - self.closed)
        return sorted(last.values())


def read_part(machine: str, cell: str, laps: str, end: float) -> Part:
    parsed = [(name, [int(us) / 1000 for us in times]) for name, *times in (it.split(":") for it in laps.split())]
    part, at, steps = Part(machine, cell), end - sum(times[0] for _, times in parsed), 0
    for name, (wall, *thread) in parsed:
        shares = [(WAITS.get(name, name), wall)]
        if thread:
            running = min(wall, thread[0])
            ready = min(wall - running, thread[1])
            shares = [(WORK[name], running), ("waiting for a core", ready), ("blocked in work", wall - running - ready)]
        for label, ms in shares:
            part.spans.append((label, at, at + ms))
            at += ms
        steps += name == "step"
        if phase := {"page": "has the batch", "step": f"step {steps}", "peers": f"exchange {steps}"}.get(name):
            part.phases[phase] = at
    part.phases["done"] = end
    return part


def messages(path: Path) -> Iterator[tuple[float, str, dict[str, str]]]:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt", errors="replace") as lines:
        for found in filter(None, map(LINE.search, lines)):
            fields = {key: value.strip('"') for key, value in FIELD.findall(found[3])}
            yield datetime.fromisoformat(found[1]).timestamp() * 1000, found[2], fields


def read_jobs(paths: list[Path], since: float, until: float) -> list[Job]:
    """The jobs of the layout that has the most parts in that time."""
    layouts: dict[str, dict[str, Job]] = defaultdict(lambda: defaultdict(Job))
    closes = {}
    for path in paths:
        for at, what, it in (it for it in messages(path) if since <= it[0] <= until):
            if what == "closed":
                closes[it["batch"]] = (at - int(it["us"]) / 1000, at)
            elif what == "published":
                job = layouts[it["layout"]][it["batch"]]
                job.reported, job.published = at - int(it["us"]) / 1000, at
            elif what == "worked":
                part = read_part(path.name.partition(".")[0], it["cell"], it["laps"], at)
                layouts[it["layout"]][it["batch"]].parts.append(part)
    jobs = max(layouts.values(), key=lambda jobs: sum(len(job.parts) for job in jobs.values()))
    for batch in jobs.keys() & closes.keys():
        job = jobs[batch]
        job.closed, job.committed = closes[batch]
        in_step = [part for part in job.parts if part.phases["has the batch"] < job.published]
        job.parts, job.behind_count = in_step, len(job.parts) - len(in_step)
    return sorted((job for job in jobs.values() if job.closed and job.published and job.parts), key=Job.ms)


def rank(ordered: list[float], share: float) -> float:
    return ordered[max(0, round(share * len(ordered)) - 1)]


def phases(jobs: list[Job]) -> dict[str, str]:
    """For each phase, the median job's times for half, 90% and all of the machines."""
    rows = {"the close is committed": f"{median(job.committed - job.closed for job in jobs):.0f}"}
    for phase in min((job.parts[0].phases for job in jobs), key=len):
        finishes = [job.finishes(phase) for job in jobs]
        rows[phase] = "; ".join(f"{median(rank(it, share) for it in finishes):.0f}" for share in (0.5, 0.9, 1))
    rows["the leader has the report"] = f"{median(job.reported - job.closed for job in jobs):.0f}"
    rows["published"] = f"{median(map(Job.ms, jobs)):.0f}"
    return rows | {"replicas left out, as they were behind": f"{mean(job.behind_count for job in jobs):.1f}"}


def percent(amounts: Iterable[tuple[str, float]]) -> dict[str, str]:
    sums: dict[str, float] = defaultdict(float)
    for name, amount in amounts:
        sums[name] += amount
    return {name: f"{100 * sums[name] / sum(sums.values()):.0f}%" for name in sorted(sums, key=lambda it: -sums[it])}


def uses(jobs: list[Job]) -> dict[str, str]:
    """What the cells did from the close until 90% of the machines were done."""
    spans = ((job, job.closed + rank(job.finishes("done"), 0.9)) for job in jobs)
    return percent(it for job, until in spans for part in job.parts for it in part.spent(job.closed, until).items())


def straggler(job: Job) -> Part:
    """The faster replica of the cell that took longest over its own work."""
    cells = defaultdict(list)
    for part in job.parts:
        cells[part.cell].append(part)
    return max((min(parts, key=Part.own_ms) for parts in cells.values()), key=Part.own_ms)


def causes(jobs: list[Job]) -> dict[str, str]:
    """On what the straggler spent more than the median cell, and what the log added."""
    excess = []
    for job in jobs:
        spent = [part.spent() for part in job.parts]
        own = ((name, ms) for name, ms in straggler(job).spent().items() if name not in OTHERS)
        excess += [(name, max(0, ms - median(it[name] for it in spent))) for name, ms in own]
        excess.append(("the log's two commits", job.committed - job.closed + job.published - job.reported))
    return percent(excess)


def last_machines(jobs: list[Job]) -> dict[str, str]:
    """Who was done last most often, and the CPU time of its steps over that of the median machine."""
    steps = defaultdict(list)
    for part in (part for job in jobs for part in job.parts):
        steps[part.machine].append(part.spent()[WORK["step"]])
    usual = median(map(median, steps.values()))
    lasts = Counter(max(job.parts, key=lambda it: it.phases["done"]).machine for job in jobs)
    return {it: f"{100 * n / len(jobs):.0f}%; {median(steps[it]) / usual:.2f}" for it, n in lasts.most_common(3)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path)
    parser.add_argument("messages", nargs="+", type=Path)
    args = parser.parse_args()
    stream = json.loads(args.run.read_text())["stream"]
    since = stream["start_unix_s"] * 1000
    jobs = read_jobs(args.messages, since, since + 1000 * len(stream["freshness_max_by_second_ms"]))
    groups = [jobs, jobs[-max(1, len(jobs) // 100) :]]
    for title, table in {
        "ms until half; 90%; all machines": phases,
        "the cells' time, up to the 90%": uses,
        "what made the slowest cell slow": causes,
        "last machine: how often; its steps' CPU": last_machines,
    }.items():
        columns = [table(group) for group in groups]
        print(f"\n| {title} | all {len(jobs)} jobs | the slowest {len(groups[1])} |\n|---|--:|--:|")
        for row in columns[0] | columns[1]:
            print(f"| {row} | " + " | ".join(column.get(row, "") for column in columns) + " |")


if __name__ == "__main__":
    main()
