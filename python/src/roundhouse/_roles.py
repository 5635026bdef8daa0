"""What people call columns and ops. `crates/tools/cli/src/load/names.rs` has the same words."""

import re
from typing import Literal, TypeAlias

Role: TypeAlias = Literal[
    "src", "dst", "op", "deleted", "weight", "gain", "length", "capacity", "owner", "ttl_ms", "index", "note", "other"
]
"""A `gain` is a weight of which more is better, as a matching has. Of a route's `length`, less is."""

SURE_ENDS = [("src", "dst"), ("left", "right"), ("load", "carrier")]
INSERTS = {"insert", "add"}
DELETES = {"delete", "deleted", "remove", "removed"}
OP_LETTERS = {"i", "u", "d", "c", "r"}
"""Those of a change feed: I, U and D, or Debezium's c, r, u and d."""
FIELDS = {
    **dict.fromkeys(["insert", "add"], ("src", "dst", "weight")),
    **dict.fromkeys(["delete", "remove", "delete_on_release"], ("src", "dst")),
    "capacity": ("src", "capacity"),
    "release": ("src", "dst", "owner"),
    "decline": ("src", "dst", "owner", "ttl_ms"),
    **dict.fromkeys(["block", "expire_claim"], ("src", "dst", "ttl_ms")),
    **dict.fromkeys(["delete_left", "delete_right", "delete_vertex", "clear_left", "clear_right"], ("src",)),
    **dict.fromkeys(["expire_left", "expire_right", "retire_left", "retire_right"], ("src", "ttl_ms")),
}
"""What follows each op in its line of CSV."""
OPS = INSERTS | DELETES | FIELDS.keys()

_FILLERS = {"id", "node", "vertex", "stop", "station", "location", "edge"}
"""Words that add nothing to a name: `FromNodeId` is `from`."""

_VERTICES = (
    "(.* )?(id|node|vertex|stop|station|location|airport|city|zone|start|end|head|tail|row|col|column"
    "|truck|vehicle|driver|rider|shipment|order|job|task|worker|user|item)"
)
"""Names that stand for one vertex. A count of them would be in the plural."""

_DETAILS = (
    "(.* )?(name|city|country|currency|lat|lon|lng|latitude|longitude|geometry)"
    "|id|time|timestamp|date|datetime|day|year|created at|updated at|remarks?"
)
"""Names that describe an edge or its ends, and cannot say whether it exists, as `end_date` or `status_id` could."""

_STATES = (
    "stat(?!ion$)|phase|stage|(in)?activ|(in)?valid|enabl|disabl|avail|cancel|void|expir|retir|releas|closed"
    "|archiv|obsolet|delet|remov|chang|sign|event|end|until"
)
"""Beginnings of words in the names of columns that may say whether a row counts."""

_MARKS = {"upsert", "update", "+", "-", "open", "active", "cancelled", "canceled", "deleted", "removed"}
"""Values that such a column may begin with, beside ops."""

_PATTERNS: dict[Role, str] = {
    "src": "src|source|from|left|origin|load|pu",
    "dst": "dst|target|to|right|dest|destination|carrier|do",
    "owner": "owner",
    "ttl_ms": "ttl ms",
    "op": "op|operation|action",
    "deleted": "(.* )?(tombstone|(deleted?|removed)( at| on| flag)?)",
    "weight": "weights?",
    "gain": "(price|value|score|profit|revenue)( .*)?",
    "length": "(cost|length|distance|duration|minutes|seconds|km|miles)( .*)?",
    "capacity": "(.* )?(capacity|capacities|cap)( .*)?",
    "index": r"index|index level \w+|unnamed \w+",
    "note": "notes?|comments?|name|description",
}


def role_of(name: str) -> Role:
    """What a column's name says that it holds."""
    words = _words(name)
    text = " ".join(word for word in words if word not in _FILLERS)
    for role, pattern in _PATTERNS.items():
        # `operation_id` may well be a vertex.
        if re.fullmatch(pattern, text) and (words[-1] != "id" or role in ("src", "dst", "owner")):
            return role
    return "other" if words else "index"


def are_vertices(*names: str) -> bool:
    """Whether two names say that both columns have vertices. So do `u, v` and `person1, person2`: two of a kind."""
    stems = {" ".join(word for word in _words(re.sub("[0-9]", "", name)) if len(word.encode()) > 1) for name in names}
    return len(stems) == 1 or all(role_of(stem) in ("src", "dst") or re.fullmatch(_VERTICES, stem) for stem in stems)


def is_detail(name: str) -> bool:
    """Whether a name that has no role is known to say nothing of whether its row counts."""
    return bool(re.fullmatch(_DETAILS, " ".join(_words(name))))


def looks_like_a_state(name: str, first: str) -> bool:
    """Whether a column's name or its first value suggests that it says which rows count."""
    return any(re.match(_STATES, word) for word in _words(name)) or first.lower() in _MARKS | OP_LETTERS | OPS


def _words(name: str) -> list[str]:
    return [word.lower() for word in re.findall(r"[A-Z]+(?![a-z])\d*|[A-Z]?[^\W_A-Z]+", name)]
