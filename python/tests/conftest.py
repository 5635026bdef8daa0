"""Clusters of real processes. ROUNDHOUSE_BIN names the program, if it is not the one that `cargo build` makes."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from roundhouse import Client

ROOT = Path(__file__).parents[2]
PROGRAM = Path(os.getenv("ROUNDHOUSE_BIN", ROOT / "target/debug/roundhouse")).resolve()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def words(self, *words: object) -> list[str]:
        return [str(word) for word in (PROGRAM, *words, "--dir", self.folder)]

    def run(self, *words: object, stdin: bytes = b"", fails: bool = False) -> subprocess.CompletedProcess[bytes]:
        done = subprocess.run(self.words(*words), input=stdin, capture_output=True, timeout=120)
        assert done.returncode == int(fails), done
        return done

    def json(self, *words: object, **options: Any) -> Any:
        return json.loads(self.run(*words, "--json", **options).stdout)

    @property
    def nodes(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def client(self, **options: Any) -> Client:
        return Client.from_dir(self.folder, **options)

    def signal(self, number: int, *nodes: int) -> None:
        for node in nodes:
            os.kill(self.nodes[node]["pid"], number)

    def saved_updates(self) -> int:
        """Counts an update that was applied twice as two, which no result would show."""
        return int(self.client().status().details["saved_updates"]["compat"])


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
