"""The connectors go on from the positions that each release since 0.3.0 stored."""

import json
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from released_feeds import BEFORE, LEFTS, TOPICS, add_last_row, fill_topic, make_table, with_parts, write
from services import Connect, Connector, Postgres, digest, save_with_position, saved_position
from services import connect as connect
from test_kafka_model import broker as broker
from test_postgres import postgres as postgres


@pytest.fixture(params=["0.3.0", "0.4.0", "0.5.0"])
def positions(request: pytest.FixtureRequest) -> Any:
    return json.loads(Path(__file__).with_name(f"positions-{request.param}.json").read_text())


def feed_and_claim(cluster: Cluster, graph: str, position: object) -> int:
    """Returns how many updates the graph has then had."""
    (client := cluster.client()).create_graph(graph, weighted=True)
    assert save_with_position(cluster, graph, graph, 0, position, "".join(f"insert,{left},40,5\n" for left in LEFTS))
    eventually("the edges", lambda: client.matching(graph=graph).edges == len(LEFTS))
    assert client.claim(3, 40, owner=7, graph=graph).granted
    return int(cluster.status()["saved_updates"][graph])


def check_next_changes(cluster: Cluster, graph: str, connector: Connector) -> None:
    """Those are a delete of the edge of 1, and an insert of one of 5."""
    client, wanted = cluster.client(), digest((left, 40, 5) for left in (2, 3, 5))
    eventually("the edges", lambda: client.matching(graph=graph).graph_digest == wanted or not connector.is_running)
    assert connector.is_running and client.matching(graph=graph).claimed == 1


@pytest.mark.parametrize("name", TOPICS)
def test_from_kafka_goes_on(cluster: Cluster, broker: ModelBroker, connect: Connect, positions: Any, name: str) -> None:
    words, count = fill_topic(broker, name), feed_and_claim(cluster, name, positions[name])
    write(broker, name, [("d", 1, 7), ("c", 5, 8)])
    connector = connect(cluster, *words)
    check_next_changes(cluster, name, connector)
    assert cluster.status()["saved_updates"][name] == count + 2
    if TOPICS[name].is_debezium:
        write(broker, name, [*BEFORE[2:], ("d", 1, 7), ("c", 5, 8)])
        eventually("the repeats", lambda: not connector.is_running or offset_sum(cluster, name) == 2 * len(BEFORE) + 2)
        cluster.client().matching(graph=name, after=cluster.client().delete(name, [(0, 0)]))
        check_next_changes(cluster, name, connector)


def offset_sum(cluster: Cluster, name: str) -> int:
    return sum(saved_position(cluster, name, name)[1]["offsets"])


def test_from_postgres_goes_on(cluster: Cluster, postgres: Postgres, connect: Connect, positions: Any) -> None:
    words, position = make_table(postgres), with_parts(positions["postgres"], add_last_row(postgres))
    advance = "pg_replication_slot_advance('offers', pg_current_wal_flush_lsn())"
    [(lsn,)] = postgres.sql(f"SELECT (end_lsn - '0/0')::int8 FROM {advance}")
    count = feed_and_claim(cluster, "offers", position | {"lsn": lsn})
    postgres.sql("DELETE FROM edges WHERE src = 1; INSERT INTO edges VALUES (5, 40, 5)")
    check_next_changes(cluster, "offers", connect(cluster, *words))
    assert cluster.status()["saved_updates"]["offers"] == count + 2
