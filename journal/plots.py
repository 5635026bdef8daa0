"""Draws the journal's plots from the figures of their runs: pip install matplotlib && python journal/plots.py"""

from pathlib import Path

import matplotlib.pyplot as plt

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10})
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})


def save(figure, name):
    figure.savefig(Path(__file__).with_name(name), metadata={"Date": None})


def each_run():
    runs = {  # the target, and each run's p99, in seconds
        "baseline, dense": (0.5, [0.372, 0.663, 0.411]),
        "dense": (0.5, [0.299, 0.136, 0.144]),
        "a tenth the size": (0.5, [0.119, 0.121, 0.121]),
        "10,000 readers": (0.5, [0.143, 0.149, 0.130]),
        "a fault every 10 s": (2, [0.749, 0.697]),
        "150 ms delay": (2, [1.728, 1.727, 1.606]),
        "3M updates/s": (2, [0.250, 0.215, 0.217, 8.824]),
        "hub": (4, [1.74, 1.77, 0.84, 1.488]),
        "storms, with the delay (789948f)": (4, [3.548, 3.475, 3.318]),
        "all at once": (4, [3.512, 3.280]),
    }
    figure, axes = plt.subplots(figsize=(8, 3.8), layout="constrained")
    for row, (target_s, p99s_s) in enumerate(runs.values()):
        colours = ["tab:blue" if p99_s <= target_s else "tab:red" for p99_s in p99s_s]
        axes.scatter(p99s_s, [row] * len(p99s_s), color=colours, alpha=0.7)
        axes.plot(target_s, row, "|", color="black", markersize=14)
    axes.set(title="Freshness p99: a dot for each run, a bar for its target", xscale="log", xlabel="seconds")
    ticks_s = [0.1, 0.2, 0.5, 1, 2, 4, 10]
    axes.set_xticks(ticks_s, labels=ticks_s)
    axes.set_yticks(range(len(runs)), labels=runs)
    axes.minorticks_off()
    axes.invert_yaxis()
    save(figure, "freshness.svg")


def scale():
    figure, (freshness, rate) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    machines = [30, 100, 300]
    freshness.plot(machines, [2.80, 2.05, 1.98], "s-", color="tab:orange", label="150 ms delay")
    freshness.plot(machines, [0.26, 0.39, 0.23], "o-", label="calm")
    freshness.set(title="Freshness p99 at 500k updates/s", ylabel="seconds", ylim=(0, 3.5))
    rate.plot(machines, [2, 6, 6], "o-", label="held with p99 under 2 s")
    rate.plot([30], [3.74], "x", color="tab:red", label="most saved, when offered 4M")
    rate.axhline(6, color="grey", linestyle=":", label="the most that was offered")
    rate.set(title="Highest rate", ylabel="million updates/s", ylim=(0, 7))
    for axes in (freshness, rate):
        axes.set(xscale="log", xlabel="one-core machines")
        axes.set_xticks(machines, labels=machines)
        axes.minorticks_off()
        axes.legend(frameon=False)
    save(figure, "scale.svg")


each_run()
scale()
