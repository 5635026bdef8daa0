"""A record without a value deletes the edge that its key stands for, or is a bad record."""

import json
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect, edit_position
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker

from roundhouse import Client


def offer(src: int | str, dst: int | str) -> str:
    return json.dumps({"src": src, "dst": dst})


def is_refused(failure: str) -> bool:
    return "was not its own record's edge" in failure


@pytest.fixture
def words(client: Client, broker: ModelBroker) -> tuple[str, ...]:
    """Those of a feed into a graph with text ids."""
    client.create_graph("names", "matching", ids="text")
    broker.create("offers")
    return ("from-kafka", *on(broker, "offers"), "--graph", "names")


def edge_count(client: Client) -> int:
    return client.matching(graph="names").edges


@pytest.mark.parametrize("flags", [[], ["--trust-keys"]])
def test_it_deletes_no_reverse_edge_where_keys_have_dst_first(
    cluster: Cluster, broker: ModelBroker, connect: Connect, flags: list[str]
) -> None:
    broker.create("offers")
    broker.write("offers", [(f"{dst},{src}", offer(src, dst)) for src, dst in [(1, 2), (2, 1)]])
    words = ("from-kafka", *on(broker, "offers"), *flags)
    connector = connect(cluster, *words)
    eventually("the records", lambda: cluster.saved_updates() == 2)
    broker.write("offers", [("2,1", None)])
    assert is_refused(connector.failure())
    assert is_refused(connect(cluster, *words).failure())
    assert cluster.saved_updates() == 2


@pytest.mark.parametrize(
    "key",
    ["Struct{src=steel,dst=Acme}", "offer:steel,Acme", "('steel', 'Acme')", "steel,7", offer("Acme", "steel")],
)
def test_a_key_that_reads_as_another_edge_is_not_passed_over(
    cluster: Cluster, broker: ModelBroker, connect: Connect, words: tuple[str, ...], key: str
) -> None:
    broker.write("offers", [(key, offer("steel", "Acme")), (key, None)])
    assert is_refused(connect(cluster, *words).failure())


def test_it_deletes_no_twin_that_lacks_a_space_and_can_be_set_aside(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, words: tuple[str, ...], tmp_path: Path
) -> None:
    records = [("a,b", offer("a", "b")), (" a,b", offer(" a", "b")), (" a,b", None), ("c,d", offer("c", "d"))]
    broker.write("offers", records)
    connect(cluster, *words, "--rejects", str(tmp_path / "rejects"))
    eventually("all three edges", lambda: edge_count(client) == 3)
    assert json.loads((tmp_path / "rejects").read_text())["record"] == {"key": " a,b", "value": None}


def test_keys_are_judged_by_records_that_an_earlier_release_has_read(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, words: tuple[str, ...]
) -> None:
    broker.write("offers", [("offer:steel,Acme", offer("steel", "Acme"))])
    connector = connect(cluster, *words)
    eventually("the edge", lambda: edge_count(client))
    connector.kill()
    eventually("its position", lambda: edit_position(cluster, "names", "offers", meanings=["unseen"] * 2))
    broker.write("offers", [("offer:steel,Acme", None)])
    assert is_refused(connect(cluster, *words).failure())


@pytest.mark.parametrize("key", ["steel,Acme", offer("steel", "Acme"), "steel", None])
def test_a_plain_key_deletes_its_edge_and_says_so_unless_an_earlier_one_confirms_it(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, words: tuple[str, ...], key: str | None
) -> None:
    broker.write("offers", [(key, offer("steel", "Acme"))])
    connector = connect(cluster, *words)
    eventually("the edge", lambda: edge_count(client))
    broker.write("offers", [("steel,Acme", None)])
    eventually("its delete", lambda: not edge_count(client))
    assert ("the edge from `steel` to `Acme`" in connector.output) == (key != "steel,Acme")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/tombstone-deletes-the-reverse-edge.md")
def test_it_deletes_no_reverse_edge_although_only_its_own_key_has_dst_first(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, words: tuple[str, ...]
) -> None:
    broker.write("offers", [(None, offer("a", "b")), (None, offer("b", "a")), ("b,a", None)])
    connect(cluster, *words)
    eventually("the delete", lambda: cluster.status()["saved_updates"]["names"] == 3 and edge_count(client) == 1)
    if client.edges("left", "a", graph="names").degree:
        raise LookupError
