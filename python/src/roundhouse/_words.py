"""The lists in `words.txt`, which `roundhouse load` reads too."""

from functools import cache
from importlib.resources import files

_LINES = files(__package__).joinpath("words.txt").read_text("utf-8").splitlines()

LINES = [
    (key, phrases.split(", "))
    for key, _, phrases in (line.partition(": ") for line in _LINES if line and not line.startswith("#"))
]
"""Each line's key and phrases, in order."""


@cache
def listed(key: str) -> frozenset[str]:
    found = frozenset(phrase for its_key, phrases in LINES if its_key == key for phrase in phrases)
    assert found, f"words.txt has no key {key}"
    return found
