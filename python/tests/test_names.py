"""Every process gives a name the same id."""

import hashlib
import os
import subprocess
import sys
import unicodedata
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum, StrEnum
from fractions import Fraction
from ipaddress import ip_interface
from pathlib import Path, PurePosixPath
from typing import Any
from uuid import UUID

import networkx as nx
import numpy as np
import pandas as pd
import pytest
from conftest import Cluster

from roundhouse import Client, _spelling
from roundhouse._names import Names

DISPATCHER = """
import sys, networkx, roundhouse
load, owner = ("mixed", frozenset({"steel", "grain", "timber", "coal"})), int(sys.argv[2])
client = roundhouse.Client.from_dir(sys.argv[1])
client.insert("compat", networkx.DiGraph([(load, 41), (load, 42)]))
print(client.claim(load, 40 + owner, owner).reason)
"""


class Cargo(StrEnum):
    STEEL = "steel"


class Port(Enum):
    KIEL = 1
    OSLO = (59.9, 10.0)
    RIGA = [{"quays": 4}]  # noqa: RUF012
    LIMA = object()
    BARI = ("\U0001fa77",)


@dataclass(frozen=True)
class Load:
    cargo: Any
    note: str = field(default="", compare=False, repr=False)


class RushLoad(Load):
    pass


@dataclass(eq=False)
class Truck:
    axles: int


def id_of(name: Any) -> int:
    return Names().learn("left", name)


def test_two_processes_cannot_book_one_load(cluster: Cluster) -> None:
    def book(owner: str) -> bytes:
        words = [sys.executable, "-c", DISPATCHER, str(cluster.folder), owner]
        return subprocess.check_output(words, env={**os.environ, "PYTHONHASHSEED": owner}).strip()

    assert [book("1"), book("2")] == [b"None", b"left_taken"]


@pytest.mark.parametrize(
    "names",
    [
        [17, 17.0, np.float32(17), Decimal("17.0"), "17", "017"],
        [(1, -2), (1.0, -2.0), (True, np.int8(-2))],
        [2.5, Fraction(5, 2), Decimal("2.50")],
        ["steel", Cargo.STEEL, np.str_("steel")],
        [frozenset([0, 8]), frozenset([8, 0])],
        [Load(frozenset([0, 8]), "urgent"), Load(frozenset([8, 0]))],
        [datetime(2020, 1, 1), pd.Timestamp(2020, 1, 1), np.datetime64("2020-01-01", "ns")],
        [(timedelta(1),), (pd.Timedelta(days=1),), (np.timedelta64(1, "D"),), (np.timedelta64(86_400 * 10**9, "ns"),)],
        [pd.Interval(0, 1), pd.Interval(0.0, 1.0)],
        [Path("a/b"), PurePosixPath("a/b")],
        [Port.LIMA],
        [RushLoad("steel", "urgent"), RushLoad("steel")],
        [datetime(2020, 1, 1, 1, tzinfo=timezone(timedelta(hours=1))), pd.Timestamp(2020, 1, 1, tzinfo=UTC)],
    ],
)
def test_equal_names_have_one_id(names: list[Any]) -> None:
    assert len(set(map(id_of, names))) == 1


@pytest.mark.parametrize(
    "name",
    [
        *["steel", b"x", -1, 2.5, date(2020, 1, 1), UUID(int=5), ip_interface("10.0.0.1/8"), pd.Period("2020-01")],
        *[Port.KIEL, Port.OSLO, Port.RIGA, Load("steel"), Load((1, ("a",))), RushLoad("steel"), pd.Interval(0, 1)],
    ],
)
def test_the_usual_names_keep_the_ids_that_backups_have(name: Any) -> None:
    assert id_of(name) == int.from_bytes(hashlib.blake2b(repr(name).encode(), digest_size=8).digest())


@pytest.mark.parametrize("name", [object(), (1, object()), Load(len), Truck(2), (float("nan"),), 2.0**60])
def test_a_name_without_a_stable_spelling_is_refused(name: Any) -> None:
    with pytest.raises((TypeError, ValueError)):
        id_of(name)


@pytest.mark.parametrize(
    ("name", "in_python_3_11"),
    [
        ("é \U0001f69a \U0001fa77", "'é \U0001f69a \\U0001fa77'"),
        (Load(("\u0cf3",)), "Load(cargo=('\\u0cf3',))"),
        (Path("\U0001fa77"), "PosixPath('\\U0001fa77')"),
        (Port.BARI, "<Port.BARI: ('\\U0001fa77',)>"),
        (ip_interface("::ffff:1.2.3.4/120"), "IPv6Interface('::ffff:102:304/120')"),
    ],
)
def test_a_later_python_gives_the_same_ids(name: Any, in_python_3_11: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def later_repr(value: Any) -> str:
        text = repr(value).replace("\\U0001fa77", "\U0001fa77").replace("\\u0cf3", "\u0cf3")
        return text.replace("102:304", "1.2.3.4")

    monkeypatch.setattr(_spelling, "repr", later_repr, raising=False)
    assert _spelling.spelling(name) == in_python_3_11


@pytest.mark.skipif(unicodedata.unidata_version != "14.0.0", reason="only Python 3.11 has the table to compare with")
def test_every_character_is_spelt_as_python_3_11_does() -> None:
    text = "".join(map(chr, range(sys.maxunicode + 1)))
    assert [_spelling.spelling(text)] == [repr(text)]


def test_whole_numbers_stay_ids_once_floats_have_been_seen(cluster: Cluster, client: Client) -> None:
    client.insert("compat", nx.DiGraph([(17.0, 44.0), (18.0, 45.0)]))
    client.delete_vertices("left", [18])
    assert list(cluster.client().pairs(after=client.insert("compat", [(17, 44)]))) == [(17, 44)]
    assert client.claim(17, 44, owner=7)


@pytest.mark.parametrize("load", [UUID(int=5), ("steel", 2)])
def test_the_text_that_is_given_back_for_a_name_is_the_same_vertex(client: Client, load: Any) -> None:
    text = client.pairs(after=client.insert("compat", nx.DiGraph([(load, 41)]))).to_polars()["left"][0]
    client.insert("compat", nx.DiGraph([(text, 42)]))
    assert client.claim(load, 41, owner=1) and client.claim(text, 42, owner=2).reason == "left_taken"


def test_a_text_that_has_its_own_id_keeps_it_and_gets_no_twin() -> None:
    names, text = Names(), str(UUID(int=5))
    assert names.learn("left", text) == int.from_bytes(hashlib.blake2b(repr(text).encode(), digest_size=8).digest())
    with pytest.raises(ValueError, match="two vertices with one text"):
        names.learn("left", UUID(text))


def test_a_text_that_two_names_have_stands_for_neither() -> None:
    names = Names()
    assert names.learn("left", date(2020, 1, 1)) != names.learn("left", pd.Period("2020-01-01"))
    with pytest.raises(ValueError, match="two vertices with one text"):
        names.learn("left", "2020-01-01")
