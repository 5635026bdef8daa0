"""Runs the examples in the documents, as they are written."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PROGRAM, ROOT, Cluster

DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")]


@pytest.mark.parametrize("document", ["README.md", "docs/clients.md", "docs/booking.md", "docs/freight.md"])
def test_a_documents_examples_run(document: str, tmp_path: Path) -> None:
    text = (ROOT / document).read_text().replace("/tmp/freight", str(tmp_path))
    # CI has built and installed both already, and tests/bench.rs runs the demo.
    script = ["cargo() { :; }", "pip() { :; }"]
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    assert {language for language, _ in blocks} == {"sh", "python"}
    script += [code if language == "sh" else shlex.join([sys.executable, "-c", code]) for language, code in blocks]
    environment = {**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    try:
        subprocess.run(
            ["bash", "-exo", "pipefail", "-c", "\n".join(script)], cwd=ROOT, env=environment, check=True, timeout=120
        )
    finally:
        Cluster(tmp_path).run("down")


@pytest.mark.parametrize("document", sorted(str(path.relative_to(ROOT)) for path in DOCUMENTS))
def test_a_documents_links_lead_somewhere(document: str) -> None:
    targets = re.findall(r"\]\((?!https?:)([^)#]+)", (ROOT / document).read_text())
    assert [target for target in targets if not ((ROOT / document).parent / target).exists()] == []
