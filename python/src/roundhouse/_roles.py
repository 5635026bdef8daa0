"""What people call columns and ops."""

import re
from functools import lru_cache
from typing import Literal, TypeAlias, cast

from ._words import LINES, listed

Role: TypeAlias = Literal[
    "src",
    "dst",
    "op",
    "deleted",
    "weight",
    "gain",
    "length",
    "capacity",
    "owner",
    "ttl_ms",
    "until_ms",
    "index",
    "note",
    "other",
]
"""A `gain` is a weight of which more is better, as a matching has. Of a route's `length`, less is."""

SURE_ENDS = [("src", "dst"), ("left", "right"), ("load", "carrier")]
INSERTS = {"insert", "add"}
DELETES = listed("deletes")
OP_LETTERS = listed("op letters")
FIELDS = {
    **dict.fromkeys(["insert", "add"], ("src", "dst", "weight")),
    **dict.fromkeys(["delete", "remove", "delete_on_release", "withdraw", "close", "open"], ("src", "dst")),
    "demand": ("src", "dst", "weight"),
    "capacity": ("src", "capacity"),
    "release": ("src", "dst", "owner"),
    "decline": ("src", "dst", "owner", "ttl_ms"),
    **dict.fromkeys(["block", "expire_claim"], ("src", "dst", "ttl_ms")),
    **dict.fromkeys(
        ["delete_left", "delete_right", "delete_vertex", "insert_vertex", "clear_left", "clear_right"], ("src",)
    ),
    **dict.fromkeys(["expire_left", "expire_right", "retire_left", "retire_right"], ("src", "ttl_ms")),
}
"""What follows each op in its line of CSV."""
OPS = INSERTS | DELETES | FIELDS.keys()

_FITS = {"is": "({})", "starts": "({})( .*)?", "ends": "(.* )?({})", "has": "(.* )?({})( .*)?"}
_PATTERNS = [
    (cast("Role", key.split()[1]), re.compile(_FITS[key.split()[2]].format("|".join(phrases))))
    for key, phrases in LINES
    if key.startswith("role ")
]


@lru_cache(1024)
def role_of(name: str) -> Role:
    """What a column's name says that it holds."""
    words = _words(name)
    text = " ".join(word for word in words if word not in listed("fillers"))
    for role, pattern in _PATTERNS:
        if pattern.fullmatch(text) and (words[-1] != "id" or role in listed("roles of ids")):
            return role
    return "other" if words else "index"


def has_phrase(name: str, key: str) -> bool:
    """Whether one of the phrases of that key is among the words of a name."""
    text = f" {' '.join(_words(name))} "
    return any(f" {phrase} " in text for phrase in listed(key))


def are_vertices(*names: str) -> bool:
    """Whether two names say that both columns have vertices. So do `u, v` and `person1, person2`: two of a kind."""
    stems = {" ".join(word for word in _words(re.sub("[0-9]", "", name)) if len(word.encode()) > 1) for name in names}
    return len(stems) == 1 or all(role_of(stem) in ("src", "dst") or _ends_in(stem, "vertices") for stem in stems)


def is_detail(name: str) -> bool:
    """Whether all of a name says that its column describes an edge. `status_name` only ends so."""
    return " ".join(_words(name)) in listed("details") | listed("whole details")


def _ends_in(text: str, key: str) -> bool:
    return text.rpartition(" ")[2] in listed(key)


def _words(name: str) -> list[str]:
    return [word.lower() for word in re.findall(r"[A-Z]+(?![a-z])\d*|[A-Z]?[^\W_A-Z]+", name)]
