"""Clusters of real processes. ROUNDHOUSE_BIN names the program, if it is not the one that `cargo build` makes."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import pytest

from roundhouse import Client

ROOT = Path(__file__).parents[2]
PROGRAM = Path(os.getenv("ROUNDHOUSE_BIN", ROOT / "target/debug/roundhouse")).resolve()
os.environ["ROUNDHOUSE_BIN"] = str(PROGRAM)  # For `roundhouse.local`.

PATIENCE_S = 120
"""Every wait ends long before this, even on a small and busy machine."""

T = TypeVar("T")


def eventually(what: str, find: Callable[[], T | None]) -> T:
    """Tries until something true is found."""
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.05)
    return found


def is_still(pid: int) -> bool:
    """Whether every thread of a process has stopped or ended."""
    try:
        stats = [(thread / "stat").read_text() for thread in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:
        return not Path(f"/proc/{pid}").exists()
    return all(stat.rpartition(")")[2].split()[0] in "TZX" for stat in stats)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.access: dict[str, Any] = {}
        self._restarted: dict[int, subprocess.Popen[bytes]] = {}

    def words(self, *words: object) -> list[str]:
        return [str(word) for word in (PROGRAM, *words, "--dir", self.folder)]

    def attempt(self, *words: object, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(self.words(*words), input=stdin, capture_output=True, timeout=PATIENCE_S)

    def run(self, *words: object, stdin: bytes = b"", fails: bool = False) -> subprocess.CompletedProcess[bytes]:
        done = self.attempt(*words, stdin=stdin)
        assert done.returncode == int(fails), done
        return done

    def json(self, *words: object, **options: Any) -> Any:
        return json.loads(self.run(*words, "--json", **options).stdout)

    @property
    def nodes(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def client(self, **options: Any) -> Client:
        return Client.from_dir(self.folder, **self.access | options)

    def add_keys(self) -> None:
        """Restarts it with TLS and tokens."""
        self.run("down")
        config, keys = self.folder / "config.json", self.folder / "keys"
        config.write_text(json.dumps(json.loads(config.read_text()) | {"keys": "keys"}))
        subprocess.run([PROGRAM, "keys", "--config", config], check=True, capture_output=True)
        self.access = {"token": (keys / "admin.token").read_text(), "ca_file": keys / "ca.pem"}
        self.run("up")

    def signal(self, number: int, *nodes: int) -> None:
        """Returns once it has taken effect. On busy cores, a node's threads may run on for a while."""
        pids = [self._restarted[node].pid if node in self._restarted else self.nodes[node]["pid"] for node in nodes]
        for pid in pids:
            os.kill(pid, number)
        if number != signal.SIGCONT:
            eventually("nodes to stop", lambda: all(map(is_still, pids)))

    def restart(self, node: int) -> None:
        """Runs a node that was killed again."""
        self._restarted[node] = subprocess.Popen(self.nodes[node]["command"], stderr=subprocess.DEVNULL)

    def snapshot(self, copy: Path) -> None:
        """Copies all disks as they are at one moment, and goes on."""
        self.run("down")
        shutil.copytree(self.folder, copy)
        self.run("up")

    def put_back(self, copy: Path) -> None:
        """Stops the cluster, and puts all disks back as they were."""
        self.run("down")
        shutil.rmtree(self.folder)
        shutil.copytree(copy, self.folder)

    def status(self) -> dict[str, Any]:
        """A status with the leader's figures. A gateway leaves those out unless it gets them within a second."""
        client = self.client()
        return eventually("a leader", lambda: said if (said := client.status().details)["leader"] is not None else None)

    def saved_updates(self) -> int:
        """Counts an update that was applied twice as two, which no result would show."""
        return int(self.status()["saved_updates"]["compat"])


Start = Callable[..., Cluster]


@pytest.fixture
def start(tmp_path: Path) -> Iterator[Start]:
    cluster = Cluster(tmp_path / "cluster")

    def up(node_count: int, *flags: str) -> Cluster:
        cluster.run("up", "--nodes", node_count, *flags)
        return cluster

    yield up
    cluster.run("down")


@pytest.fixture
def cluster(start: Start) -> Cluster:
    return start(1)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with cluster.client() as client:
        yield client
