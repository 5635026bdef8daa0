"""NetworKit's EstimateBetweenness on a file of lines u,v,weight: its CPU time, and its recall of the truth.

    pip install networkit
    python3 peers/estimate_betweenness.py GRAPH.csv HALF.csv HALF.csv SAMPLES SEED THREADS

The truth is the mean of two files of lines vertex,score. `peers/betweenness.sh` makes them all.
"""

import resource
import sys
import time

import networkit


def scores(path):
    with open(path) as lines:
        return {int(vertex): float(score) for vertex, score in (line.split(",") for line in lines)}


graph_path, first, second = sys.argv[1], scores(sys.argv[2]), scores(sys.argv[3])
samples, seed, threads = map(int, sys.argv[4:7])
networkit.setNumberOfThreads(threads)
networkit.setSeed(seed, True)
graph = networkit.graphio.EdgeListReader(",", 0, continuous=True, directed=False).read(graph_path)

start = time.process_time()
estimate = networkit.centrality.EstimateBetweenness(graph, samples, True, True).run()
cpu_s, peak_mib = time.process_time() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10

truth = {vertex: (first[vertex] + second[vertex]) / 2 for vertex in first.keys() & second.keys()}
best = set(sorted(truth, key=truth.get, reverse=True)[:1000])
recall = sum(vertex in best for vertex, _ in estimate.ranking()[:1000]) / len(best)
# Its scale differs by a constant factor, so it is given the one that fits the truth best.
scale = sum(truth.values()) / sum(estimate.score(vertex) for vertex in truth)
error = max(abs(scale * estimate.score(vertex) - score) for vertex, score in truth.items())
print(f"NetworKit, {samples} samples: {cpu_s:.0f} CPU-s, {peak_mib} MiB, recall {recall:.3f}, largest error {error:.5f}")
