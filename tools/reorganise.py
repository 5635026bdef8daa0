#!/usr/bin/env python3
"""Groups the crates in folders and uses the field's names, in four commits: moves, names, prose, schemas.

Run it once from the root of a clean tree, while no branch is open. If it is in that tree, it deletes itself.

Words are replaced inside identifiers, so names that are newer than the tables below are covered too. It stops before it
changes anything if a crate has no group, or if two names in one function would become one, which might still compile.

What users see or store stays: string literals, flags and their help, the API's description, the fields of log lines, keys
of JSON, and the Rust client. Postcard stores no names.
"""

import os
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path

GROUPS = {
    "core": "model rounds protocol plan host",
    "measures": "matching betweenness degree",
    "log": "consensus ledger sequencer",
    "node": "worker store pulse gateway node machine keys",
    "tools": "roundhouse cli client backup connectors",
    "testing": "sim sim-machine checker fuzz bench workload",
}
CRATES = {"host": "environment", "machine": "linux", "ledger": "cluster-state", "pulse": "heartbeat"}

# Elsewhere a letter is one of the alphabet, and a handover passes a socket to a child.
ENGINE = (
    "crates/(backup|betweenness|consensus|degree|fuzz|gateway(?!/src/server)|host|ledger|machine|matching|model|node|plan"
    "|protocol|pulse|rounds|sequencer|sim|sim-machine|store|worker)/"
)
DOCUMENTS = r"docs/(?!contract)|(ARCHITECTURE|BENCHMARKS|CONTRIBUTING|README)\.md"
INSIDE = f"{ENGINE}|{DOCUMENTS}"
# The files that deal in claims on memory.
SEARCH = ["git", "grep", "-lE", r"\.claims(_with|_at|_by)?\(|use .*\bClaims\b", "crates/ledger/src"]
RESERVING = subprocess.check_output(SEARCH, text=True).split()

# For the files whose old path starts with the pattern: runs of words in a name, and what they become. The longest run wins,
# and then the last. A run that stands alone is kept as it is.
WORDS = {
    "crates/|peers/": "measure_id=layout_id "
    + " ".join(f"roundhouse_{old}=roundhouse_{new.replace('-', '_')}" for old, new in CRATES.items()),
    f"{INSIDE}|crates/roundhouse/": """
        ledger=cluster_state ledgers=cluster_states board=placement boards=placements measure_board=layout_placement
        pulse=heartbeat pulses=heartbeats pulsing=heartbeating squad=heartbeat_group squads=heartbeat_groups
        deputy=aggregator deputies=aggregators ailing=degraded benched=quarantined
        runner=replica_node runners=replica_nodes keeper=checkpoint_replica keepers=checkpoint_replicas
    """,
    INSIDE: """
        letter=message letters=messages handover=migration handovers=migrations
        weighing=usage_probe weighings=usage_probes
    """,
    ENGINE: """
        twin=peer_replica twins=replicas regrid=migration_plan regrids=migration_plans
        room_bytes=quota_bytes rooms_bytes=quotas_bytes claim_bytes=reservation_bytes
    """,
    "crates/(ledger|sequencer|plan|protocol|node|sim|fuzz)/": """
        duty=assignment duties=assignments claimant=contender
    """,
    "crates/ledger/": """
        track=layout_state tracks=layout_states track_caller seats=placement_state reseat=reassign
        claimed_bytes=taken_bytes
    """,
    "crates/ledger/src/": "bench=quarantine benches=quarantines",
    # A claim is a client's booking, and nothing else.
    "|".join([r"crates/ledger/src/(needs|leader/prospects)\b", *RESERVING]): """
        claim=reservation claims=reservations has_claims claims_through place_for_claims
    """,
    r"crates/worker/src/(cell|checkpoints|handover)\b": "claim=write_lock claimed=locked",
    "crates/sequencer/src/catalogue.rs": "placement=assignments",
    "crates/machine/src/folder/": "claim=take_ownership",
    "crates/worker/": """
        mail=messaging chase=retransmit stock=prefetch stocks=prefetches take_stock=find_existing ailments=degradation
    """,
    "crates/matching/": "relay=collector relays=collectors",
}
# Whole names that stay. The first is a flag and a setting, and the others are targets of fuzzing, which strings name.
KEPT_NAMES = {"twins", "matching_letters", "betweenness_letters"}
# Text that stays, in code or in prose.
KEPT_TEXT = re.compile(
    r"client\s*\.runners|letters?(,| and| or) (digit|number)|(capital|case|ASCII|small|to the|dead)[ -]letters?\b(?! that)"
    r"|(keeps?|loses?|lost|kept) track|(takes?|taken|taking|took) stock|digest and the claims"
)
# Changes that follow no rule, made first: a file's old path, a text in it, and what that becomes.
EDITS = [
    ("Cargo.toml", '["crates/*"]', '["crates/*/*"]'),
    ("crates/fuzz/guide.sh", ":-../../target}", ":-../../../target}"),
    (".config/nextest.toml", "|ledger|", "|cluster-state|"),
    ("crates/roundhouse/tests/tidy.rs", '_DIR")).parent().unwrap()', '_DIR")).ancestors().nth(2).unwrap()'),
    (
        "crates/roundhouse/tests/tidy.rs",
        "fs::read_to_string(crates().join(name).join(file)).unwrap()",
        "let mut groups = fs::read_dir(crates()).unwrap();\n"
        "groups.find_map(|group| fs::read_to_string(group.unwrap().path().join(name).join(file)).ok()).unwrap()",
    ),
    *(("crates/roundhouse/tests/tidy.rs", f'"{old}"', f'"{CRATES[old]}"') for old in ("host", "ledger", "pulse")),
    *(("ARCHITECTURE.md", f"`{old}`", f"`{new}`") for old, new in CRATES.items()),
]
# Types that are never JSON, by their files or names. Any other that serde knows keeps its keys by an attribute.
POSTCARD_FILES = "crates/(betweenness|consensus|ledger|matching|pulse|rounds|sequencer|store|worker)/"
POSTCARD_TYPES = "Abridged|Board|Budget|DatedPulse|Heartbeats|MeasureBoard|Moved|Pulse|Resent"

NAME = r"[A-Za-z_]\w*"
WORD = r"[A-Z]+(?![a-z])\d*|[A-Z]?[a-z]+\d*|\d+"
COMMENT = r"//[^\n]*|/\*.*?\*/"
STRING = r'[bc]?r(?P<fence>#*)".*?"(?P=fence)|[bc]?"(?:\\.|[^"\\])*"'
CHARACTER = r"b?'(?:\\.[^']*|[^'\\])'"
TOKEN = re.compile(f"(?P<comment>{COMMENT})|(?P<string>{STRING})|{CHARACTER}|(?P<name>{NAME})", re.DOTALL)
PATH = re.compile(r"[\w./-]*[\w/]")


def run(*words: str) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


@cache
def words_in(path: str) -> dict[str, str]:
    rules = [rule.partition("=") for scope, text in WORDS.items() if re.match(scope, path) for rule in text.split()]
    return {old: new or old for old, _, new in rules}


@cache
def renamed(name: str, path: str) -> str:
    """A name in the file at `path`, with its words replaced and its style of case kept."""
    if name in KEPT_NAMES:
        return name
    words, table, result, end = list(re.finditer(WORD, name)), words_in(path), "", 0
    while words:
        runs = [(count, "_".join(word[0].lower() for word in words[:count])) for count in range(len(words), 0, -1)]
        count, key = next((each for each in runs if each[1] in table), runs[-1])
        old, new = name[words[0].start() : words[count - 1].end()], table.get(key, key)
        new = old if new == key else new.upper() if old.isupper() else new if old.islower() else camel(new)
        result, end, words = result + name[end : words[0].start()] + new, words[count - 1].end(), words[count:]
        if new != old:
            result = with_article(result[: -len(new)], new) + new
    return result + name[end:]


def camel(words: str) -> str:
    return words.title().replace("_", "")


def with_article(before: str, word: str) -> str:
    """`before`, with the "a" or "an" at its end made to suit `word`."""
    ending = "n" if re.match("(?!usage)[aeiou]", word.lower()) else ""
    return re.sub(r"(?<![^\W_])([Aa])n?(_| [*`\[]*)\Z", rf"\1{ending}\2", before)


def moved(path: str) -> str:
    """The new place of a file or a folder."""
    if path.startswith("journal/bug-"):
        return path.replace("journal/bug-", "journal/bugs/")
    if not path.startswith("crates/"):
        return path
    _, crate, *rest = path.split("/")
    group = next((group for group, crates in GROUPS.items() if crate in crates.split()), None)
    if group is None:
        sys.exit(f"add the crate {crate} to GROUPS")
    old, new = f"crates/{crate}", f"crates/{group}/{CRATES.get(crate, crate)}"
    for part in rest:
        old += f"/{part}"
        # Fixtures and corpora are found by strings, so only modules get new names.
        stem, dot, ending = part.partition(".")
        new += f"/{renamed(stem, old) if old in MODULES else stem}{dot}{ending}"
    return new


def with_new_paths(text: str, path: str) -> str:
    """Mends each path in a file, be it from the file's folder, its crate, the root or `crates`, or only a path's end."""
    crate = "/".join(path.split("/")[:2]) if path.startswith("crates/") else "."

    def mend(match: re.Match[str]) -> str:
        token = match[0].strip("/")
        if "/" not in token and not token.endswith((".rs", ".md")):
            return match[0]
        for base in [crate] if match[0].startswith("/") else [os.path.dirname(path) or ".", crate, ".", "crates"]:
            old = os.path.normpath(f"{base}/{token}")
            if old in PLACES or old == "target":
                is_unmoved = (moved(old), moved(base)) == (old, base)
                return match[0] if is_unmoved else match[0].replace(token, os.path.relpath(moved(old), moved(base)))
        ends = {tuple(moved(old).split("/")[-1 - token.count("/") :]) for old in MODULES if old.endswith(f"/{token}")}
        return match[0].replace(token, "/".join(ends.pop())) if len(ends) == 1 else match[0]

    text = PATH.sub(mend, text)
    return re.sub(rf"\broundhouse-({'|'.join(CRATES)})(?![\w-])", lambda it: f"roundhouse-{CRATES[it[1]]}", text)


def blanked(text: str) -> str:
    """Rust with spaces in place of its comments and literals, so that brackets can be counted."""
    return TOKEN.sub(lambda it: it[0] if it["name"] else " " * len(it[0]), text)


def end_of_brackets(code: str, start: int) -> int:
    depth = 0
    for bracket in re.compile(r"[][(){}]").finditer(code, start):
        depth += 1 if bracket[0] in "[({" else -1
        if depth == 0:
            return bracket.end()
    return len(code)


def items_deriving(code: str, traits: str) -> Iterator[tuple[str, range]]:
    """The name of each type with a body that derives one of `traits`, and the place from its attributes to its end."""
    for item in re.finditer(rf"#\[derive\([^)]*\b(?:{traits})\b[^;{{]*?\b(?:struct|enum) (\w+)[^;{{]*\{{", code):
        yield item[1], range(item.start(), end_of_brackets(code, item.end() - 1))


def members(code: str, item: range) -> Iterator[re.Match[str]]:
    """The fields or variants of a type."""
    member = rf"(?<=[],{{])\s*(?P<start>(?:pub(?:\(\w+\))? )?)(?P<name>{NAME})(?=: |\s*[,({{}}])"
    return re.compile(member).finditer(code, code.index("{", item.start), item.stop)


def outside_names(code: str, path: str) -> dict[int, str]:
    """What to insert, and where, so that the keys of JSON and of log lines stay."""
    inserts = {}
    for name, item in items_deriving(code, "Serialize|Deserialize"):
        if not re.fullmatch(POSTCARD_TYPES, name) and not re.match(POSTCARD_FILES, path):
            for member in (it for it in members(code, item) if renamed(it["name"], path) != it["name"]):
                if "rename" in code[item.start : item.stop]:
                    PROBLEMS.append(f"{path}: {name} renames its keys, so add {member['name']} to KEPT_NAMES")
                print(f"{path}: {name} keeps the key {member['name']}")
                inserts[member.start("start")] = f'#[serde(rename = "{member["name"]}")]\n'
    for name, item in items_deriving(
        code, r"Parser|Args|Subcommand|ValueEnum|EncodeLabel\w+|Display|\w+Str|EnumString"
    ):
        shown = [it["name"] for it in members(code, item) if renamed(it["name"], path) != it["name"]]
        PROBLEMS.extend(f"{path}: users see {each} of {name}, so add it to KEPT_NAMES" for each in shown)
    for call in re.finditer(r"\b(?:trace|debug|info|warn|error)(?:_span)?!\(", code):
        field = re.compile(rf"(?<=[(,])\s*(?P<start>[%?]?)(?P<key>{NAME}(?:\.{NAME})*)(?=(?P<value> = )|,)")
        for it in field.finditer(code, call.end(), end_of_brackets(code, call.start())):
            before = code[call.end() : it.start()]
            is_field = len(re.findall(r"[\[({]", before)) == len(re.findall(r"[])}]", before))
            # The message is a blank argument, and those after it are its own.
            if is_field and not re.search(r"(^|,)\s+,", before):
                if it["value"]:
                    inserts[it.start("key")] = KEEP
                elif any(renamed(part, path) != part for part in it["key"].split(".")):
                    inserts[it.start("start")] = f"{it['key']} = "
    return inserts


def note_collisions(code: str, path: str) -> None:
    for function in re.finditer(r"\bfn (\w+)(?:[^{;]|; )*\{", code):
        olds = defaultdict(set)
        body = code[function.end(1) : end_of_brackets(code, function.end() - 1)]
        # The compiler finds fields, methods and types that clash. A variable would silently shadow another.
        for name in re.findall(r"(?<!\w)(?<![^.]\.)(?<!::)[a-z_]\w*\b(?!::)", body):
            olds[renamed(name, path)].add(name)
        clashes = [" and ".join(sorted(names)) for names in olds.values() if len(names) > 1]
        PROBLEMS.extend(f"{path}: {each} would be one name in {function[1]}, so add to WORDS" for each in clashes)


def kept_places(text: str) -> set[int]:
    return {place for match in KEPT_TEXT.finditer(text) for place in range(*match.span())}


def with_new_names(text: str, path: str) -> str:
    code = blanked(text)
    note_collisions(code, path)
    inserts, kept, names = outside_names(code, path), kept_places(text), set(re.findall(NAME, code))

    def captured(match: re.Match[str]) -> str:
        return renamed(match[0], path) if match[0] in names else match[0]

    changes = [(place, place, insert) for place, insert in inserts.items()]
    for token in TOKEN.finditer(text):
        if token["name"] and token.start() not in kept and inserts.get(token.start()) != KEEP:
            new = renamed(token[0], path)
            NEW_NAMES[token[0]].add(new)
            changes.append((*token.span(), new))
        elif token["string"]:
            changes.append((*token.span(), re.sub(rf"\{{\{{\w+|(?<=\{{){NAME}(?=[}}:])", captured, token[0])))
    pieces, end = [], 0
    for start, stop, new in sorted(changes):
        pieces += [text[end:start], new]
        end = stop
    return "".join(pieces) + text[end:]


def with_new_words(prose: str, path: str) -> str:
    """Prose in the new words. Blocks of code, paths, flags and the headings that links lead to stay."""
    kept, result, end = kept_places(prose), "", 0
    for match in re.finditer(
        r"(?ms)^```.*?^```|^#[^\n]*|\]\([^)]*\)|`[^`\n]+`|--[\w-]+|\w[\w-]*(?:[/.][\w-]+)+|\w+", prose
    ):
        old = new = match[0]
        if (old.startswith("`") and not re.search(r'```|--|/|"|\.rs', old)) or re.match(r"\]\(\w+::", old):
            new = re.sub(NAME, lambda name: quoted(name[0], path), old)
        elif old.isalpha() and match.start() not in kept and (word := words_in(path).get(old.lower())):
            new = (word.capitalize() if old[0].isupper() else word).replace("_", " ")
        if new != old:
            result, end = with_article(result + prose[end : match.start()], new.strip("`")) + new, match.end()
    return (result + prose[end:]).replace("cluster state's state", "cluster state")


def quoted(name: str, path: str) -> str:
    """A name between backticks. Outside the code it may as well be a key or a metric, which some string then has."""
    if path.endswith(".rs"):
        return renamed(name, path) if name in NEW_NAMES else name
    return min(NEW_NAMES[name]) if len(NEW_NAMES.get(name, ())) == 1 and name not in names_in_strings() else name


@cache
def names_in_strings() -> set[str]:
    strings = (it["string"] or "" for path in TEXTS if path.endswith(".rs") for it in TOKEN.finditer(TEXTS[path]))
    return set(re.findall(NAME, " ".join(strings)))


def with_new_comments(text: str, path: str, *, in_examples: bool) -> str:
    """Renames either in the examples that comments have, which are code, or in all else that they say."""
    code, is_example = blanked(text), False
    # These comments are the commands' help, and the description of the API.
    shown = [item for _, item in items_deriving(code, "Parser|Args|Subcommand|ValueEnum|ToSchema|IntoParams")]
    shown += [range(*it.span()) for it in re.finditer(r"#\[utoipa::path", code)]
    shown = [range(len(code[: item.start].rstrip()), item.stop) for item in shown]

    def mend(token: re.Match[str]) -> str:
        nonlocal is_example
        if not token["comment"] or (token[0].startswith("///") and any(token.start() in item for item in shown)):
            return token[0]
        is_example ^= "```" in token[0]
        if is_example != in_examples:
            return token[0]
        return token[0][:3] + with_new_names(token[0][3:], path) if is_example else with_new_words(token[0], path)

    return TOKEN.sub(mend, text)


def commit(message: str, texts: dict[str, str]) -> None:
    for path, text in texts.items():
        Path(moved(path)).write_bytes(text.encode())
    if texts:
        for manifest in ("Cargo.toml", "peers/Cargo.toml"):
            run("cargo", "update", "--quiet", "--workspace", "--manifest-path", manifest)
            run("cargo", "fmt", "--all", "--manifest-path", manifest)
    run("git", "commit", "--quiet", "--all", "--message", message)


def schemas_but_for_names() -> list[str]:
    """The lines of the golden files, in a form that is the same for a name and for what it became."""
    alike: dict[str, set[str]] = {}
    for old, news in NEW_NAMES.items():
        names = set().union(*(alike.get(name, {name}) for name in (old, *news)))
        alike |= dict.fromkeys(names, names)
    files = Path(moved(GOLDEN)).glob("*.txt")
    lines = [f"{file.name}: {line}" for file in files for line in file.read_text().splitlines()]
    return sorted(re.sub(NAME, lambda name: min(alike.get(name[0], {name[0]})), line) for line in lines)


def renew_schemas() -> None:
    """The golden schemas have the names of types and fields. Nothing else in them may change, nor any golden bytes."""
    before, test = schemas_but_for_names(), ["cargo", "test", "--locked", "--workspace", "--test", "golden"]
    run("env", "UPDATE_EXPECT=1", *test, "schema")
    if (after := schemas_but_for_names()) != before:
        sys.exit("\n".join(["more than names changed:", *sorted(set(before) ^ set(after))]))
    print(run(*test))
    commit("Use the new names in the golden schemas", {})


def is_text(path: str) -> bool:
    is_data = re.search("/(corpus|fixtures|data)/", path) and not path.endswith((".rs", ".py", ".sh", ".md"))
    return bool(re.search(r"(\.(rs|toml|md|py|sh|ya?ml)|Dockerfile|\.ci/run|/?\.git\w+)$", path)) and not is_data


def with_folders(paths: list[str]) -> set[str]:
    return {str(place) for path in paths for place in (path, *Path(path).parents)}


GOLDEN = "crates/fuzz/tests/golden"
SCRIPT = "tools/reorganise.py"
FILES = [path for path in run("git", "ls-files", "-z").split("\0")[:-1] if path != SCRIPT]
PLACES = with_folders(FILES)
MODULES = with_folders([path for path in FILES if path.endswith(".rs")])
TEXTS = {path: Path(path).read_bytes().decode() for path in FILES if is_text(path)}
NEW_NAMES: dict[str, set[str]] = defaultdict(set)
PROBLEMS: list[str] = []
KEEP = ""
"""Inserted before a name, it keeps that as it is."""


def main() -> None:
    if run("git", "status", "--porcelain", "--untracked-files=no"):
        sys.exit("commit your changes first")
    for path, old, new in EDITS:
        if old in TEXTS.get(path, ""):
            TEXTS[path] = TEXTS[path].replace(old, new)
        else:
            PROBLEMS.append(f"{path}: it no longer has {old!r}, so mend EDITS")
    for path, text in TEXTS.items():
        text = with_new_paths(text, path)
        if path.endswith(".rs"):
            text = with_new_comments(with_new_names(text, path), path, in_examples=True)
        elif path.endswith("Cargo.toml"):
            text = re.sub(r"(?m)(^roundhouse-.*\n)+", lambda lines: "".join(sorted(lines[0].splitlines(True))), text)
        TEXTS[path] = text
    if len(set(map(moved, FILES))) < len(FILES):
        PROBLEMS.append("two files would have one path")
    if PROBLEMS:
        sys.exit("\n".join(["nothing was changed:", *PROBLEMS]))

    for path in FILES:
        if moved(path) != path:
            os.renames(path, moved(path))
    run("git", "add", "--force", "--", *map(moved, FILES))
    commit(
        "Group the crates in folders that show the design\n\nFiles only move, so it builds from the next commit.", {}
    )
    commit("Use the field's words in the code\n\nNames that users see, and stored bytes, stay.", TEXTS)

    prose = {path: Path(moved(path)).read_text() for path in TEXTS if path.endswith((".rs", ".md"))}
    for path, text in prose.items():
        is_code = path.endswith(".rs")
        prose[path] = with_new_comments(text, path, in_examples=False) if is_code else with_new_words(text, path)
    run("git", "rm", "--quiet", "--ignore-unmatch", SCRIPT)
    commit("Use the field's words in comments and documents\n\nThe journal keeps the words of its time.", prose)
    run("cargo", "check", "--keep-going", "--locked", "--workspace", "--all-targets", "-F=roundhouse-sim/planted-bugs")
    renew_schemas()


if __name__ == "__main__":
    main()
