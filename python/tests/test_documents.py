"""Runs the examples in the documents, as they are written."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PROGRAM, ROOT, Cluster

DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("crates/*.md"), *ROOT.glob("journal/**/*.md")]
WITH_EXAMPLES = ["README.md", "docs/tutorial.md", "docs/clients.md", "docs/booking.md", "docs/freight.md"]


@pytest.mark.parametrize("document", WITH_EXAMPLES)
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


def anchors(document: Path) -> set[str]:
    """What a link may have after its `#`: each heading, in lower case and with dashes for its spaces."""
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.MULTILINE)
    words = (re.sub(r"\]\([^)]*\)", "", heading).lower() for heading in headings)
    return {re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in words}


@pytest.mark.parametrize("document", sorted(str(path.relative_to(ROOT)) for path in DOCUMENTS))
def test_a_documents_links_lead_somewhere(document: str) -> None:
    page = ROOT / document
    targets = re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())
    assert [target for target in targets if not (page.parent / target).exists()] == []
    sections = re.findall(r"\]\((?!https?:)([^)#]*)#([^)]+)\)", page.read_text())
    assert [(file, name) for file, name in sections if name not in anchors(page.parent / (file or page.name))] == []


def test_every_flag_that_the_manual_gives_a_command_is_in_its_help() -> None:
    manual = "\n".join(page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/*.md")]).replace("\\\n", "")
    # A build without the Kafka client has no help for its two connectors.
    lines = re.findall(r"(?<![\w/-])roundhouse ((?:connect \w+-postgres|(?!connect)[a-z][a-z-]+)) ([^`#|&\n]*)", manual)
    flags = {(command, flag) for command, rest in lines for flag in re.findall(r"--[a-z][a-z-]*", rest)}
    assert len(flags) > 50
    helps = {command: subprocess.check_output([PROGRAM, *command.split(), "--help"], text=True) for command, _ in flags}
    assert sorted(pair for pair in flags if not re.search(rf"{pair[1]}(?![\w-])", helps[pair[0]])) == []
