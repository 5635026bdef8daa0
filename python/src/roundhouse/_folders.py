"""The folder of a cluster that `roundhouse up` has started."""

import json
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from ._errors import RoundhouseError

_CLAIMS = Path("/tmp/roundhouse-addresses")
"""Where `up` links the first address of each cluster to its folder."""


def _nodes(folder: Path) -> Any:
    return json.loads((folder / "cluster.json").read_bytes())["nodes"]


def gateways_in(folder: Path) -> list[str]:
    """The addresses that serve its clients. It raises if those are another folder's, of which this one is a copy."""
    nodes = _nodes(folder)
    others = [Path(nodes[0].get("data_dir", folder / "node")).parent]
    with suppress(OSError, LookupError, ValueError):
        holder = (_CLAIMS / f"{nodes[0]['host'].rpartition('.')[0]}.1").readlink()
        if _nodes(holder)[0]["host"] == nodes[0]["host"]:
            others.append(holder)
    for other in others:
        if all(os.path.exists(each / "config.json") for each in (folder, other)) and not folder.samefile(other):
            raise RoundhouseError(
                f"{folder} names the nodes in {other}, as it is a copy: start it with `roundhouse up`"
            )
    return [node["http"] for node in nodes if node["http"]]
