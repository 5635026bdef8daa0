"""Holds estimated scores of a square grid of equal weights against the closed form of its path counts.

    pip install numpy scipy
    python3 peers/grid_scores.py SCORES.csv VERTICES

SCORES.csv is what `accuracy grid --print-scores` prints. Every 200th of its vertices is checked, on two million random pairs.
"""

import math
import sys

import numpy
from scipy.special import gammaln

side = math.isqrt(int(sys.argv[2]))
source_x, source_y, target_x, target_y = numpy.random.default_rng(1).integers(side, size=(4, 2_000_000))
LOG_FACTORIALS = gammaln(numpy.arange(2 * side) + 1)


def log_paths(across, down):
    return LOG_FACTORIALS[abs(across) + abs(down)] - LOG_FACTORIALS[abs(across)] - LOG_FACTORIALS[abs(down)]


def true_score(vertex):
    y, x = divmod(vertex, side)
    is_between = ((source_x - x) * (x - target_x) >= 0) & ((source_y - y) * (y - target_y) >= 0)
    through = log_paths(source_x - x, source_y - y) + log_paths(x - target_x, y - target_y)
    shares = numpy.exp(numpy.minimum(through - log_paths(source_x - target_x, source_y - target_y), 0))
    return (shares * is_between).mean()


with open(sys.argv[1]) as lines:
    listed = [(int(vertex), float(score)) for vertex, score in (line.split(",") for line in lines)][::200]
truth = [true_score(vertex) for vertex, _ in listed]
error = max(abs(score - true) for (_, score), true in zip(listed, truth))
best = true_score(side // 2 * side + side // 2)
print(f"largest error {error:.5f}; the best true score is {best:.5f}, and the first thousand have {numpy.mean(truth[:5]) / best:.2f} of it")
