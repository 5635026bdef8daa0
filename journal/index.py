"""Writes the tables of both indexes from the notes: python3 journal/index.py

A note begins with its title and then a line such as this one. Without a summary, the index shows the title.

    > Area: the matching. Status: current. Summary: a continuous auction in jobs of two exchanges

The area is the head of a table in the README beside the note. A row keeps its place, and a new one comes last.
"""

import re
import sys
from pathlib import Path

HEADER = re.compile(
    r"# (?P<title>.*)\n\n> Area: (?P<area>.*?)\. Status: (?P<status>.*?)\.(?: Summary: (?P<summary>.*))?\n"
)
TABLE = re.compile(r"^\| (?P<area>.*) \| \|\n\|---\|---\|\n(?P<rows>(?:\|.*\n)*)", re.MULTILINE)


def row(name: str, header: re.Match[str]) -> str:
    """A note's line in its index, which shows the status unless that is the usual one."""
    link, text, status = f"[{name}]({name}.md)", header["summary"] or header["title"], header["status"]
    if status == "current, with older figures":
        link += " †"
    elif status not in ("current", "gone", "fixed"):
        text += f". **{status[0].upper()}{status[1:]}**"
    return f"| {link} | {text} |\n"


def write_index(index: Path) -> None:
    """Fills each table of an index with the notes of its area."""
    text = index.read_text()
    places = {name: place for place, name in enumerate(re.findall(r"^\| \[(.*?)\]\(", text, re.MULTILINE))}
    rows: dict[str, list[str]] = {table["area"]: [] for table in TABLE.finditer(text)}
    notes = [note for note in index.parent.glob("*.md") if note != index]
    for note in sorted(notes, key=lambda note: (places.get(note.stem, len(places)), note.stem)):
        header = HEADER.match(note.read_text())
        if not header or header["area"] not in rows:
            sys.exit(f"{note} needs a status, and one of these areas: {'; '.join(rows)}")
        rows[header["area"]].append(row(note.stem, header))
    index.write_text(TABLE.sub(lambda table: f"| {table['area']} | |\n|---|---|\n{''.join(rows[table['area']])}", text))


if __name__ == "__main__":
    write_index(Path(__file__).with_name("README.md"))
    write_index(Path(__file__).with_name("bugs") / "README.md")
