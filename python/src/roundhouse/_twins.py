"""Names that look the same and differ in their bytes, which a graph would take for two vertices."""

import unicodedata

import pyarrow as pa
import pyarrow.compute as pc

from ._words import listed

_INVISIBLE = dict.fromkeys(int(code, 16) for code in listed("invisible"))


def ensure_no_twins(edges: pa.Table, has_sides: bool) -> None:
    """Raises if two such names are on one side, or if one has a form that another write's is unlikely to have."""
    ends = [edges[end] for end in ("src", "dst") if edges[end].type == pa.string()]
    for side in ends if has_sides else [pa.chunked_array([it for end in ends for it in end.chunks], pa.string())]:
        names = pc.unique(side)
        for name in names.filter(pc.invert(pc.string_is_ascii(names))).to_pylist():
            if not unicodedata.is_normalized("NFC", name):
                raise ValueError(
                    f"{name!a} is not in Unicode's usual form, so it would be another vertex than the same name from "
                    "most other sources. Convert it with unicodedata.normalize('NFC', name). "
                    "If the graph has its names in this form, add verbatim_ids=True"
                )
        looks = _without_case(_looks_of(names))
        if pc.count_distinct(looks).as_py() == len(names):
            continue
        first: dict[str, str] = {}
        for name, look in zip(names.to_pylist(), looks.to_pylist(), strict=True):
            if (other := first.setdefault(look, name)) != name:
                raise ValueError(
                    f"{name!a} looks like {other!a}, but would be another vertex. "
                    "Spell them alike. If they are two, add verbatim_ids=True"
                )


def _looks_of(names: pa.Array) -> pa.Array:
    """Each in Unicode's form NFKC, without invisible characters and the spaces around it."""
    is_unusual = pc.match_substring_regex(names, "[^ -~]|^ | $")
    looks = [
        unicodedata.normalize("NFKC", it.translate(_INVISIBLE)).strip() for it in names.filter(is_unusual).to_pylist()
    ]
    return pc.replace_with_mask(names, is_unusual, pa.array(looks, pa.string())) if looks else names


def _without_case(names: pa.Array) -> pa.Array:
    """Those that have a word, in lower case and without a full stop. Codes such as `xQzt` differ in just their case."""
    has_word, is_code = (pc.match_substring_regex(names, pattern) for pattern in ("[A-Za-z]{4}", "[a-z][A-Z]"))
    return pc.if_else(pc.and_not(has_word, is_code), pc.utf8_lower(pc.utf8_rtrim(names, ".")), names)
