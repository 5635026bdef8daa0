"""A cluster on this machine, for a notebook or a test."""

import importlib.metadata
import os
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

from ._client import Client
from ._errors import RoundhouseError

_CLEAN_UP = 'read -r _; "$1" down --dir "$2" && if [ -n "$3" ]; then rm -rf "$2"; fi'
"""Waits for a line, or for its input to end. That happens when Python is killed, as a notebook's kernel often is."""


class LocalClient(Client):
    """A client that owns its cluster."""

    folder: Path
    """What the `roundhouse` command takes as `--dir`."""

    _cleaner: subprocess.Popen[bytes]

    def close(self) -> None:
        """Stops the cluster, and removes its folder unless that was the caller's."""
        super().close()
        if self._cleaner.returncode is None:
            self._cleaner.communicate(b"\n")


def local(
    nodes: int = 1,
    *,
    folder: str | os.PathLike[str] | None = None,
    memory: str | None = None,
    seed: int | None = None,
    manual_batches: bool = False,
) -> LocalClient:
    """Starts a cluster, which ends when its client is closed, or when Python does.

        with roundhouse.local() as client:
            client.insert("compat", [(12, 40)])

    Args:
        nodes: How many: one, or at least three.
        folder: Where to keep the data, for a later call to find it again. By default it is thrown away.
        memory: The cap on each node, such as `"2GiB"`. By default, a share of the machine's.
        seed: With `memory` and `manual_batches`, it makes the results repeatable.
        manual_batches: Whether a batch ends only with `Client.close_batch`.
    """
    program = _program()
    path = Path(folder).expanduser().absolute() if folder else Path(tempfile.mkdtemp(prefix="roundhouse-"))
    if (path / "cluster.json").exists():
        _refuse_if_running(path)
    # In a session of its own, so that Ctrl-C in a cell does not end it.
    cleaner = subprocess.Popen(
        ["sh", "-c", _CLEAN_UP, "sh", program, path, "" if folder else "remove"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        values = {"--dir": path, "--nodes": nodes, "--memory": memory, "--seed": seed}
        flags = [f"{flag}={value}" for flag, value in values.items() if value is not None]
        done = subprocess.run([program, "up", *flags, *["--manual-batches"] * manual_batches], capture_output=True)
        if done.returncode != 0:
            raise RoundhouseError(done.stderr.decode(errors="replace").strip().removeprefix("error: "))
        client = LocalClient.from_dir(path)
    except BaseException:
        cleaner.communicate(b"\n")
        raise
    client.folder, client._cleaner = path, cleaner
    return client


def _refuse_if_running(folder: Path) -> None:
    """Somebody else's cluster is not ours to stop."""
    with Client.from_dir(folder, patience_s=0.5) as client:
        try:
            client.status()
        except RoundhouseError:
            return
    raise RoundhouseError(f"the cluster in {folder} is running already: use Client.from_dir")


def _program() -> str:
    """The wheel's own comes before the path's, since a notebook's kernel often has another environment on its path."""
    if chosen := os.getenv("ROUNDHOUSE_BIN"):
        return chosen
    with suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("roundhouse") or []:
            if file.parts[-2:] == ("bin", "roundhouse"):
                return str(file.locate())
    if found := shutil.which("roundhouse"):
        return found
    raise RoundhouseError("this install has only the client: install the wheel, or put `roundhouse` on the path")
