"""A backup that says it is whole is, whatever happens while it is taken."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from conftest import PATIENCE_S, Start, eventually


@contextmanager
def running(words: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as command:
        try:
            yield command
        finally:
            command.kill()


def complaint_of(command: subprocess.Popen[bytes]) -> str | None:
    said = command.communicate(timeout=PATIENCE_S)[1].decode()
    return said if command.returncode else None


def manifest_in(folder: Path) -> Any:
    return json.loads((folder / "backup.json").read_text())


def follows_the_log(command: subprocess.Popen[bytes]) -> bool:
    """It keeps the log in temporary files that have no names."""
    with suppress(OSError):
        return any(
            os.readlink(file).endswith("(deleted)")
            for file in Path(f"/proc/{command.pid}/fd").iterdir()
            if int(file.name) > 2
        )
    return False


def test_a_graph_that_is_created_while_a_backup_waits_is_in_it(start: Start, tmp_path: Path) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    with running(cluster.words("backup", tmp_path / "all", "--batch", 1)) as backup:
        eventually("the backup to wait", lambda: follows_the_log(backup))
        client.create_graph("berlin")
        client.insert("berlin", [(1, 2)])
        client.close_batch()
        assert complaint_of(backup) is None
    edges = {contents["graph"]: contents["edges"] for contents in manifest_in(tmp_path / "all")["graphs"]}
    assert edges == {"compat": 0, "routes": 0, "berlin": 1}

    client.close_batch()
    client.create_graph("late")
    both = ("--graph", "berlin", "--graph", "late")
    assert (
        b"no graph late at batch 1" in cluster.run("backup", tmp_path / "two", "--batch", 1, *both, fails=True).stderr
    )
