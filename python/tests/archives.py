"""What the tests of the archive share: a follower, traffic of every kind, and what a cluster has published."""

import random
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from typing import Any

from conftest import PATIENCE_S, Cluster, eventually

from roundhouse import Client

HOUR_MS = 3_600_000
State = tuple[object, int, list[Any]]


class Follower:
    def __init__(self, cluster: Cluster, place: object, *flags: str) -> None:
        self.cluster, self.place, self.flags = cluster, place, flags
        self.start()

    def start(self) -> None:
        self.process = subprocess.Popen(self.cluster.words("backup", self.place, "--follow", *self.flags))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(PATIENCE_S) == 0

    def ranges(self) -> list[range]:
        """The batches that a refusal says the archive has."""
        words = self.cluster.run("restore", self.place, "--batch", 2**63, fails=True).stderr.decode().split()
        return [range(int(words[at + 1]), int(words[at + 3]) + 1) for at, it in enumerate(words) if it == "batches"]

    def reach(self, batch: int = 0) -> list[range]:
        """Waits until the archive has that batch or a later one."""
        return eventually("the archive", lambda: it if (it := self.ranges()) and it[-1].stop > batch else None)


@contextmanager
def following(cluster: Cluster, place: object, *flags: str) -> Iterator[Follower]:
    follower = Follower(cluster, place, *flags)
    try:
        follower.reach()
        yield follower
    finally:
        follower.kill()


@contextmanager
def other_cluster(folder: Path, *flags: str) -> Iterator[Cluster]:
    cluster = Cluster(folder)
    try:
        cluster.run("up", "--nodes", 1, *flags)
        yield cluster
    finally:
        cluster.run("down")


def log_nodes(cluster: Cluster) -> list[int]:
    return [it["id"] for it in cluster.nodes if "log" in it["roles"] and not it.get("standby")]


def have_a_standby_lead(cluster: Cluster) -> None:
    """The other log nodes miss more of the leader's entries than their sockets hold, and so cannot win."""

    def hand_over() -> bool:
        eventually("health", lambda: cluster.status()["healthy"])
        if (leader := cluster.status()["leader"]) not in log_nodes(cluster):
            return True
        others = [it for it in log_nodes(cluster) if it != leader]
        cluster.signal(signal.SIGSTOP, *others)
        with Client([cluster.nodes[leader]["http"]], **cluster.access) as client:
            for _ in range(40):
                client.delete("compat", [(random.getrandbits(60), random.getrandbits(60)) for _ in range(20_000)])
        cluster.signal(signal.SIGKILL, leader)
        cluster.signal(signal.SIGCONT, *others)
        eventually("another leader", lambda: cluster.status()["leader"] != leader)
        cluster.restart(leader)
        return False

    eventually("a standby to lead", hand_over)


def rfc_3339(time_ms: int) -> str:
    moment = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=time_ms)
    return moment.astimezone(timezone(timedelta(hours=2))).isoformat()


def state(client: Client, graph: str, **at: Any) -> State:
    result = client.matching(graph=graph, **at)
    return result.graph_digest, result.edges, sorted(client.claims(graph=graph, batch=result.batch))


def assert_restores(cluster: Cluster, place: object, graph: str, expected: State, *moment: object) -> None:
    """Restores a copy, compares it, and drops it again."""
    cluster.run("restore", place, "--graph", graph, "--as", "copy", *moment)
    with cluster.client() as client:
        assert state(client, "copy") == expected, moment
        client.drop_graph("copy")


def churn(client: Client, graph: str, dice: random.Random, *, text: bool = False) -> tuple[int, State]:
    """Sends updates, claims, groups and declines among few ids, and returns a batch with what it has published."""

    def left() -> Any:
        return f'load "{dice.randrange(40)}", é' if text else dice.randrange(40)

    def right() -> Any:
        return f"truck-{dice.randrange(12)}" if text else dice.randrange(12)

    edges = [(left(), right()) for _ in range(40)]
    updates: list[Any] = [("insert", *edge, dice.randrange(1, 900)) for edge in edges]
    updates += [("delete", left(), right()), ("clear_left", left()), ("capacity", right(), dice.randrange(4))]
    updates += [("block", left(), right(), HOUR_MS), ("expire_left", left(), HOUR_MS)]
    if dice.random() < 0.3:
        updates.insert(0, ("delete_right", right()))
    client.apply(graph, updates)
    halves = {"left": [it[0] for it in edges[:4]], "right": [it[1] for it in edges[:4]], "group": [1, 1, 2, 2]}
    client.claim_many(halves, owner=dice.randrange(1, 3), graph=graph, ttl_ms=HOUR_MS)
    client.claim(*edges[4], 1, graph=graph)
    receipt = client.decline([edges[0], edges[4]], owner=dice.randrange(1, 3), graph=graph, ttl_ms=HOUR_MS)
    batch = client.matching(graph=graph, after=receipt).batch
    return batch, state(client, graph, batch=batch)
