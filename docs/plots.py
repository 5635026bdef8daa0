"""Draws the plots of BENCHMARKS.md from the figures in its tables: pip install matplotlib && python docs/plots.py"""

from pathlib import Path

import matplotlib.pyplot as plt

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 10})
plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})


def save(figure, name):
    figure.savefig(Path(__file__).with_name(name), metadata={"Date": None})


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


scale()
