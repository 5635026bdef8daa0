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

_RUN = """
program=$1 folder=$2 remove=$3
shift 3
trap '' PIPE
if "$program" up --unless-running "$@" 2>&1 >/dev/null </dev/null; then
    echo started
    exec >/dev/null
    read -r _
    "$program" down --dir "$folder" || exit
fi
if [ -n "$remove" ]; then rm -rf "$folder"; fi
"""
"""Stops only a cluster that it has started, after a line or at the end of its input.

That end comes when Python is killed, as a notebook's kernel often is.
"""


class LocalClient(Client):
    """A client that owns its cluster."""

    folder: Path
    """What the `roundhouse` command takes as `--dir`."""

    _cleaner: subprocess.Popen[bytes]
    _owner_pid: int

    def close(self) -> None:
        """Stops the cluster, and removes its folder unless that was the caller's. A forked process does neither."""
        super().close()
        if os.getpid() == self._owner_pid and self._cleaner.returncode is None:
            self._cleaner.communicate(b"\n")


def local(
    nodes: int = 1,
    *,
    folder: str | os.PathLike[str] | None = None,
    memory: str | None = None,
    seed: int | None = None,
    # It makes results repeatable, for tests. It is off because nothing is published until a batch is closed.
    # It is not for speed, and no such gain was measured. See journal/open-batch.md.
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
    values = {"--dir": path, "--nodes": nodes, "--memory": memory, "--seed": seed}
    flags = [f"{flag}={value}" for flag, value in values.items() if value is not None]
    # In a session of its own, so that Ctrl-C in a cell does not end it.
    cleaner = subprocess.Popen(
        [
            "sh",
            "-c",
            _RUN,
            "sh",
            program,
            path,
            "" if folder else "remove",
            *flags,
            *["--manual-batches"] * manual_batches,
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        assert cleaner.stdout
        said = cleaner.stdout.read().decode(errors="replace").strip()
        if said.splitlines()[-1:] != ["started"]:
            raise RoundhouseError(said.removeprefix("error: "))
        client = LocalClient.from_dir(path)
    except BaseException:
        cleaner.communicate(b"\n")
        raise
    client.folder, client._cleaner, client._owner_pid = path, cleaner, os.getpid()
    return client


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
    raise RoundhouseError(
        "this install has only the client: install the wheel or the repository's root, or put `roundhouse` on the path"
    )
