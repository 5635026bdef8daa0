"""from-kafka saves nothing of a topic from which it could not make the table's graph."""

import json
from typing import Any

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect
from services import connect as connect
from test_kafka import next_source, on
from test_kafka_model import broker as broker

from roundhouse import Client

TRUSTED = ("--format", "debezium", "--trust-table")


def inserted(row: dict[str, object], key: str = "src dst", schema: object = None) -> tuple[str, str]:
    change = {"op": "c", "after": row, "source": next_source()}
    value = {"schema": schema, "payload": change} if schema else change
    return json.dumps({name: row[name] for name in key.split()}), json.dumps(value)


@pytest.mark.parametrize("policy", ["delete", "compact,delete", "compact"])
def test_a_new_graph_needs_the_topics_first_records_unless_only_compaction_has_taken_them(
    cluster: Cluster, broker: ModelBroker, connect: Connect, policy: str
) -> None:
    broker.topic_settings["cleanup.policy"] = policy
    broker.create("offers")
    broker.topics["offers"][0].start = broker.topics["offers"][0].end = 90
    broker.write("offers", [inserted({"src": 1, "dst": 2})])
    words = ("from-kafka", *on(broker, "offers"), *TRUSTED)
    if policy != "compact":
        assert "discarded its first records" in connect(cluster, *words).failure()
        assert cluster.saved_updates() == 0
        words = (*words, "--replay")
    connect(cluster, *words)
    eventually("the row", cluster.saved_updates)


def test_it_names_the_right_without_which_it_cannot_know_that_a_topic_is_only_compacted(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.topic_settings.clear()
    broker.create("offers")
    broker.topics["offers"][0].start = broker.topics["offers"][0].end = 90
    broker.write("offers", [inserted({"src": 1, "dst": 2})])
    assert "DescribeConfigs" in connect(cluster, "from-kafka", *on(broker, "offers"), *TRUSTED).failure()


def test_it_names_the_field_without_which_an_incremental_snapshot_passes_for_a_whole_one(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    def unwrapped(op: str, src: int, pos: int) -> tuple[str, str]:
        ends = {"src": src, "dst": 1}
        place = {"__file": "log.1", "__pos": pos, "__row": 0, "__source_ts_ms": 1_700_000_000_000 + pos}
        return json.dumps(ends), json.dumps({**ends, **place, "__op": op, "__deleted": "false"})

    broker.create("offers")
    broker.write("offers", [unwrapped("r", 1, 10), unwrapped("c", 2, 20), unwrapped("r", 1, 30)])
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--trust-table", "--never-truncated")
    assert "source.snapshot" in connector.failure()


def test_the_graphs_field_must_be_in_a_key_of_the_ends(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    for topic, key in [("ends", "src dst"), ("all", "market src dst")]:
        broker.create(topic)
        broker.write(topic, [inserted({"src": 1, "dst": 2, "market": "compat"}, key)])
    words = ("from-kafka", "--graph-field", "market")
    assert "no market in its key" in connect(cluster, *words, *on(broker, "ends"), *TRUSTED).failure()
    assert cluster.saved_updates() == 0
    connect(cluster, *words, *on(broker, "ends"), "--format", "debezium", "--row-key", "src,dst")
    connect(cluster, *words, *on(broker, "all"), *TRUSTED)
    eventually("both rows", lambda: cluster.saved_updates() == 2)


def test_a_column_whose_default_may_stand_for_null_needs_the_operators_word(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    def row(src: int, **weight: Any) -> tuple[str, str]:
        columns = [{"field": "weight", **weight}, {"field": "note", "optional": True, "default": ""}]
        schema = {"fields": [{"field": "after", "optional": True, "fields": columns}]}
        return inserted({"src": src, "dst": 2, "weight": 5, "note": ""}, schema=schema)

    client.create_graph("g", weighted=True)
    broker.create("offers")
    broker.write("offers", [row(1, optional=True), row(2, optional=False, default=5), row(3, optional=True, default=5)])
    words = ("from-kafka", *on(broker, "offers"), *TRUSTED, "--graph", "g")
    why = connect(cluster, *words).failure()
    assert "offset 2" in why and "replace.null.with.default=false" in why
    assert cluster.status()["saved_updates"].get("g", 0) == 0
    connect(cluster, *words, "--keeps-nulls")
    eventually("the rows", lambda: client.matching(graph="g").edges == 3)
