"""Gives the writes of a weighted run of `roundhouse bench` to NetworKit's dynamic b-Suitor and to OR-Tools.

    pip install networkit ortools
    python3 peers/weighted.py REPORT.json WRITES

`peers/weighted.sh` makes both files. At each batch that the benchmark solved exactly, OR-Tools solves a min-cost flow
from scratch, which must agree with the benchmark, and the three weights are compared.

Only the peers' own calls are timed, on one thread: not reading the writes, nor keeping their graphs. b-Suitor can change
neither a weight nor a capacity, so it gets the first as a removal and an addition, and the second as a new vertex.
"""

import json
import sys
import time
from collections import Counter, defaultdict

import networkit
import numpy
from networkit.dynamics import GraphEvent, GraphEventType
from ortools.graph.python.min_cost_flow import SimpleMinCostFlow


class Market:
    """The graph as the contract describes it, with a list of the changes that b-Suitor needs to follow it."""

    def __init__(self):
        self.by_left, self.by_right, self.capacities = defaultdict(dict), defaultdict(set), {}
        # b-Suitor's vertices: the current number of each id, and the capacity of each number.
        self.numbers, self.limits, self.changes = {}, [], []

    def number(self, side, vertex):
        if (side, vertex) not in self.numbers:
            self.numbers[side, vertex] = len(self.limits)
            self.limits.append(self.capacities.get(vertex, 1) if side == "right" else 1)
        return self.numbers[side, vertex]

    def set(self, left, right, weight):
        """A weight of 0 removes the edge."""
        old = self.by_left[left].pop(right, 0)
        self.by_right[right].discard(left)
        if weight:
            self.by_left[left][right] = weight
            self.by_right[right].add(left)
        if old != weight and self.capacities.get(right, 1):
            ends = self.number("left", left), self.number("right", right)
            self.changes += [(*ends, 0)] * bool(old) + [(*ends, weight)] * bool(weight)

    def apply(self, op, first, second=0, weight=1):
        if op in ("insert", "delete"):
            self.set(first, second, weight if op == "insert" else 0)
        elif op == "delete_left":
            for right in list(self.by_left[first]):
                self.set(first, right, 0)
        elif op == "delete_right" or second != self.capacities.get(first, 1):
            weights = {left: self.by_left[left][first] for left in self.by_right[first]}
            for left in weights:
                self.set(left, first, 0)
            if op == "capacity":
                self.capacities[first] = second
                self.numbers.pop(("right", first), None)
                for left, weight in weights.items():
                    self.set(left, first, weight)

    def edges(self):
        """As arrays of b-Suitor's left numbers, right numbers and weights."""
        edges = [
            (self.number("left", left), self.number("right", right), weight)
            for left, rights in self.by_left.items()
            for right, weight in rights.items()
            if self.capacities.get(right, 1)
        ]
        return numpy.array(edges, dtype=numpy.int64).T


def solve_flow(edges, limits):
    """Returns the optimum and the seconds that it took. Each load sends one unit to the sink, by a carrier or not."""
    (lefts, rights, weights), sink, flow = edges, len(limits), SimpleMinCostFlow()
    loads, carriers = numpy.unique(lefts), numpy.unique(rights)
    flow.add_arcs_with_capacity_and_unit_cost(lefts, rights, numpy.ones_like(lefts), -weights)
    for ends in (loads, carriers):
        flow.add_arcs_with_capacity_and_unit_cost(ends, numpy.full_like(ends, sink), numpy.array(limits)[ends], 0 * ends)
    flow.set_nodes_supplies(numpy.append(loads, sink), numpy.append(numpy.ones_like(loads), -len(loads)))
    start = time.process_time()
    assert flow.solve() == flow.OPTIMAL
    return -flow.optimal_cost(), time.process_time() - start


class Suitor:
    def __init__(self, edges, limits):
        self.graph, self.limits = networkit.Graph(len(limits), weighted=True), limits
        for left, right, weight in edges.T.tolist():
            self.graph.addEdge(left, right, weight)
        self.matcher = networkit.matching.DynamicBSuitorMatcher(self.graph, limits)
        start = time.process_time()
        self.matcher.run()
        self.load_s, self.stream_s = time.process_time() - start, 0.0

    def follow(self, changes):
        for left, right, weight in changes:
            if weight:
                self.graph.addEdge(left, right, weight)
            else:
                self.graph.removeEdge(left, right)
            event = GraphEvent(GraphEventType.EDGE_ADDITION if weight else GraphEventType.EDGE_REMOVAL, left, right, weight)
            start = time.perf_counter()
            self.matcher.update(event)
            self.stream_s += time.perf_counter() - start

    def weight(self):
        self.matcher.buildBMatching()
        matches = self.matcher.getBMatching().getMatches()
        pairs = {(min(a, b), max(a, b)) for a, others in enumerate(matches) for b in others}
        uses = Counter(vertex for pair in pairs for vertex in pair)
        assert all(count <= self.limits[vertex] for vertex, count in uses.items()), "b-Suitor exceeded a capacity"
        assert all(self.graph.hasEdge(*pair) for pair in pairs), "b-Suitor kept a deleted edge"
        return sum(self.graph.weight(*pair) for pair in pairs)


def stages(writes_path, batches):
    """For each of the batches: its edges, and the changes and the count of updates since the one before."""
    with open(writes_path) as lines:
        writes = [write for write in map(json.loads, lines) if write["graph"] != "routes"]
    writes.sort(key=lambda write: (write["receipt"]["batch"], write["receipt"]["position"]), reverse=True)
    market, found = Market(), []
    for batch in batches:
        market.changes, updates = [], 0
        while writes and writes[-1]["receipt"]["batch"] <= batch:
            for line in writes.pop()["csv"].splitlines():
                op, *fields = line.split(",")
                market.apply(op, *map(int, fields))
                updates += 1
        found.append((market.edges(), market.changes if found else [], updates if found else 0))
    return found, market.limits


def main(report_path, writes_path):
    networkit.setNumberOfThreads(1)
    with open(report_path) as file:
        report = json.load(file)
    found, limits = stages(writes_path, [sample["batch"] for sample in report["quality"]])
    suitor = Suitor(found[0][0], limits)
    print(f"{report['graph']}, {report['edges']} edges, as shares of the optimum")
    for sample, (edges, changes, _) in zip(report["quality"], found):
        suitor.follow(changes)
        optimum, flow_s = solve_flow(edges, limits)
        assert optimum == sample["maximum"], f"OR-Tools finds {optimum}, and the benchmark {sample['maximum']}"
        shares = f"Roundhouse {sample['weight'] / optimum:.4f}, b-Suitor {suitor.weight() / optimum:.4f}"
        print(f"batch {sample['batch']}: {shares}; OR-Tools solves it in {flow_s:.1f} s")
    millions, stream = sum(updates for *_, updates in found) / 1e6, report["stream"]
    print(f"b-Suitor: {suitor.stream_s / millions:.1f} s of one core a million updates; {suitor.load_s:.1f} s for the load")
    cpu_s = report["resources"]["stream_cpu_s_per_million_updates"]
    print(f"Roundhouse: {cpu_s:.1f} CPU-s a million updates on all nodes; freshness p99 {stream['freshness_ms']['p99']} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
