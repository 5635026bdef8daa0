"""Makes a wheel of the Python client and the program, for the `pyproject.toml` at the repository's root."""

import json
import os
import platform
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from hatchling.metadata.plugin.interface import MetadataHookInterface


class DescribeAsClient(MetadataHookInterface):
    """The version and the dependencies are written once, for the client."""

    def update(self, metadata: dict[str, Any]) -> None:
        """Copies them."""
        metadata.update(tomllib.loads(Path(self.root, "python/pyproject.toml").read_text())["project"])


class AddProgram(BuildHookInterface):
    """Adds the static program that `package.sh` names, which runs on any Linux, or else builds one for this machine."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        """Has it installed beside `python`."""
        static, machine = os.getenv("ROUNDHOUSE_PACKAGED_PROGRAM"), platform.machine()
        systems = f"manylinux_2_17_{machine}.musllinux_1_1_{machine}" if static else f"linux_{machine}"
        build_data["shared_scripts"][static or self._build()] = "roundhouse"
        build_data.update(pure_python=False, tag=f"py3-none-{systems}")

    def _build(self) -> str:
        if sys.platform != "linux" or not shutil.which("cargo"):
            sys.exit(
                "Building the roundhouse program takes Linux, Rust's cargo and a C compiler. For the client alone, "
                "install the folder python, as by adding #subdirectory=python to the address."
            )
        command = ["cargo", "build", "--locked", "--release", "--bin", "roundhouse"]
        command += ["--config", "profile.release.debug = false", "--message-format", "json-render-diagnostics"]
        messages = map(json.loads, subprocess.check_output(command, cwd=self.root).splitlines())
        return next(str(message["executable"]) for message in messages if message.get("executable"))
