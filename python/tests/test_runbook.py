"""Follows the numbered steps of docs/recovery.md, with the commands that they have."""

import os
import re
import signal
import subprocess
from pathlib import Path

from conftest import PATIENCE_S, PROGRAM, ROOT, Cluster, Start, eventually


def follow(heading: str, **names: object) -> None:
    """Runs the commands of one section, in the order of its steps."""
    section = (ROOT / "docs/recovery.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    blocks = re.findall(r"^   ```sh\n(.*?)^   ```$", section, re.MULTILINE | re.DOTALL)
    assert len(blocks) >= 3
    given = {name.upper(): str(value) for name, value in names.items()}
    environment = {**os.environ, **given, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    for block in blocks:
        subprocess.run(["bash", "-euxc", block], env=environment, check=True, timeout=PATIENCE_S)


def write(cluster: Cluster, *loads: int) -> list[int]:
    """Pairs each of these with itself, and returns all loads that then have a pair."""
    client = cluster.client()
    pairs = client.pairs(after=client.insert("compat", [(load, load) for load in loads]))
    return sorted(int(left) for left, _ in pairs)


def test_an_operator_forces_a_recovery_and_gets_back_what_it_has_given_up(start: Start, tmp_path: Path) -> None:
    cluster, new = start(3), Cluster(tmp_path / "new")
    write(cluster, 1, 2)
    cluster.run("down")
    cluster.run("up")
    cluster.signal(signal.SIGKILL, 2)
    assert write(cluster, 3) == [1, 2, 3]

    follow("Forcing a recovery", dir=cluster.folder, safe=tmp_path / "safe", lost="0,1")
    assert write(cluster, 4) == [1, 2, 4]
    eventually("a warning", lambda: "quarantine" in str(cluster.status()["warnings"]))

    try:
        follow("The quarantine", dir=cluster.folder, backup=tmp_path / "backup", new=new.folder)
        assert write(new, 5) == [1, 2, 3, 5]
    finally:
        new.attempt("down")
    eventually("the warning to end", lambda: "quarantine" not in str(cluster.status()["warnings"]))
    assert write(cluster, 3) == [1, 2, 3, 4]
