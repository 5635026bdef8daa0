"""Names that look the same and differ in their bytes, which a graph would take for two vertices."""

import unicodedata

import pyarrow as pa
import pyarrow.compute as pc

from ._words import listed

_INVISIBLE = dict.fromkeys(int(code, 16) for code in listed("invisible"))


def ensure_no_twins(edges: pa.Table, has_sides: bool) -> None:
    """Raises if two such names are on one side."""
    ends = [edges[end] for end in ("src", "dst") if edges[end].type == pa.string()]
    for side in ends if has_sides else [pa.chunked_array([it for end in ends for it in end.chunks], pa.string())]:
        names = pc.unique(side)
        is_unusual = pc.match_substring_regex(names, "[^ -~]|^ | $")
        first: dict[str, str] = {}
        for name in names.filter(is_unusual).to_pylist():
            _ensure_same(name, first.setdefault(_look_of(name), name))
        plain = names.filter(pc.invert(is_unusual))
        for name in plain.filter(pc.is_in(plain, pa.array(list(first), pa.string()))).to_pylist():
            _ensure_same(name, first[name])


def _look_of(name: str) -> str:
    return unicodedata.normalize("NFKC", name.translate(_INVISIBLE)).strip()


def _ensure_same(name: str, other: str) -> None:
    if name != other:
        raise ValueError(
            f"{name!a} looks like {other!a}, but would be another vertex. Spell them alike, as "
            "unicodedata.normalize('NFKC', name).strip() mostly does. If they are two, add verbatim_ids=True"
        )
