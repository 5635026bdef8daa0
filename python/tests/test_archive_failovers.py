"""Random moments of an archive come back after failovers to standbys, with keys and with a thousand graphs."""

import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from archives import State, assert_restores, churn, following, have_a_standby_lead, other_cluster, state
from conftest import PATIENCE_S, Start, eventually

MEMORY = "--memory", "8GiB"  # It allows 1,024 graphs, which take little of it.


def test_random_moments_come_back(start: Start, tmp_path: Path) -> None:
    cluster, place, dice = start(6, "--zones", "3", *MEMORY), tmp_path / "archive", random.Random()
    cluster.add_keys()
    client, graphs = cluster.client(), [f"depot-{at}" for at in range(1_000)]
    busy, moments = dice.sample(graphs, 4), list[tuple[str, int, State]]()

    def make(graph: str) -> State:
        with cluster.client() as own:
            own.create_graph(graph, weighted=True, ids="text")
            return state(own, graph, after=own.insert(graph, [(graph, "truck", 5)]))

    def work() -> None:
        moments.extend((graph, *churn(client, graph, dice, text=True)) for graph in dice.choices(busy, k=5))

    with ThreadPoolExecutor(8) as pool:
        first = dict(zip(graphs, pool.map(make, graphs), strict=True))
    with following(cluster, place) as follower:
        work()
        have_a_standby_lead(cluster)
        work()
        cluster.signal(signal.SIGKILL, standby := cluster.status()["leader"])
        eventually("another leader", lambda: cluster.status()["leader"] != standby)
        cluster.restart(standby)
        work()
        have_a_standby_lead(cluster)
        work()
        assert len(follower.reach(moments[-1][1])) == 1
        follower.stop()

    for stage in range(4):
        graph, batch, expected = dice.choice(moments[5 * stage : 5 * stage + 5])
        assert_restores(cluster, place, graph, expected, "--batch", batch)
    cluster.run("down")
    _, batch, _ = dice.choice(moments[5:])
    whole = first | {graph: expected for graph, at, expected in moments if at <= batch}
    with other_cluster(tmp_path / "other", *MEMORY) as other:
        other.add_keys()
        subprocess.run(other.words("restore", place, "--batch", batch), check=True, timeout=5 * PATIENCE_S)
        with other.client() as restored:
            assert {graph: state(restored, graph) for graph in graphs} == whole
