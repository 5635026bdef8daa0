"""Puts the program into the wheel, if `deploy/package.sh` names one. Without that, the wheel has only the client."""

import os
import platform

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class AddProgram(BuildHookInterface):
    """The hook."""

    def initialize(self, version, build_data):
        """The program is static, so it needs no particular C library."""
        if program := os.getenv("ROUNDHOUSE_PACKAGED_PROGRAM"):
            machine = platform.machine()
            build_data["shared_scripts"][program] = "roundhouse"
            build_data["pure_python"] = False
            build_data["tag"] = f"py3-none-manylinux_2_17_{machine}.musllinux_1_1_{machine}"
