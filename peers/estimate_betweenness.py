"""NetworKit's EstimateBetweenness on a file of lines u,v,weight: its CPU time, and its recall of a truth file.

    pip install networkit
    python3 peers/estimate_betweenness.py GRAPH.csv TRUTH.csv [SAMPLES]
"""

import resource
import sys
import time

import networkit

graph_path, truth_path, samples = sys.argv[1], sys.argv[2], int((sys.argv[3:] or [512])[0])
networkit.setNumberOfThreads(4)
networkit.setSeed(1, False)
graph = networkit.graphio.EdgeListReader(",", 0, continuous=True, directed=False).read(graph_path)

start = time.process_time()
estimate = networkit.centrality.EstimateBetweenness(graph, samples, True, True).run()
cpu_s, peak_mib = time.process_time() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10

with open(truth_path) as lines:
    truth = {int(vertex): float(score) for vertex, score in (line.split(",") for line in lines)}
best = set(sorted(truth, key=truth.get, reverse=True)[:1000])
recall = sum(vertex in best for vertex, _ in estimate.ranking()[:1000]) / len(best)
print(f"{samples} samples: {cpu_s:.0f} CPU-s, {peak_mib} MiB, recall {recall:.3f}")
