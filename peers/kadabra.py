"""NetworKit's KADABRA on a file of lines u,v,weight, whose weights it ignores: its CPU time, and its recall of the truth.

    pip install networkit
    python3 peers/kadabra.py GRAPH.csv TRUTH.csv SEED ERROR...

The truth is a file of lines vertex,score. It runs on one thread, once for each absolute ERROR that it is to stay within.
"""

import sys
import time

import networkit

with open(sys.argv[2]) as lines:
    truth = {int(vertex): float(score) for vertex, score in (line.split(",") for line in lines)}
best = set(sorted(truth, key=truth.__getitem__, reverse=True)[:1000])
networkit.setNumberOfThreads(1)
networkit.setSeed(int(sys.argv[3]), True)
reader = networkit.graphio.EdgeListReader(",", 0, continuous=True, directed=False)
graph = networkit.graphtools.toUnweighted(reader.read(sys.argv[1]))

for error in map(float, sys.argv[4:]):
    start = time.process_time()
    estimate = networkit.centrality.KadabraBetweenness(graph, error, 0.1).run()
    cpu_s = time.process_time() - start
    recall = sum(vertex in best for vertex, _ in estimate.ranking()[:1000]) / len(best)
    print(f"KADABRA, error {error}: {estimate.getNumberOfIterations()} samples, {cpu_s:.1f} CPU-s, recall {recall:.3f}")
