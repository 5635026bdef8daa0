"""The connectors from and to Kafka go on through troubles that do not keep them from their topic."""

import json
from collections.abc import Callable

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker, Partition
from services import Connect, Connector, free_port
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker
from test_kafka_model import pairs

from roundhouse import Client

STARTS = 6
"""The library may try the live broker first, so one start would not show much."""


@pytest.fixture(params=["no right to a group", "a dead broker"])
def brokers(request: pytest.FixtureRequest, broker: ModelBroker) -> str:
    broker.denies_groups = request.param == "no right to a group"
    dead = [] if broker.denies_groups else [f"127.0.0.1:{free_port()}" for _ in range(4)]
    return ",".join([*dead, broker.address])


def assert_it_gets_there_at_once(connector: Connector, is_there: Callable[[], bool]) -> None:
    def has_failed() -> bool:
        return not connector.is_running or bool(connector.metric("retries_total"))

    eventually("its work", lambda: is_there() or has_failed())
    assert not has_failed() and "Group authorization" not in connector.output
    connector.kill()


def test_from_kafka_reads(cluster: Cluster, broker: ModelBroker, brokers: str, connect: Connect) -> None:
    broker.create("offers")
    for count in range(1, STARTS + 1):
        # A transaction's marker leaves a gap, which is read by a consumer of its own.
        broker.write("offers", [(None, f"insert,{count},40")])
        broker.topics["offers"][0].open_from = broker.topics["offers"][0].end
        broker.write_markers()
        connector = connect(cluster, "from-kafka", "--brokers", brokers, "--topic", "offers", "--format", "csv")
        assert_it_gets_there_at_once(connector, lambda: cluster.saved_updates() == count)  # noqa: B023


def test_to_kafka_writes(cluster: Cluster, client: Client, broker: ModelBroker, brokers: str, connect: Connect) -> None:
    broker.create("pairs")
    for load in range(STARTS):
        client.matching(after=client.insert("compat", [(load, load)]))
        connector = connect(cluster, "to-kafka", "--brokers", brokers, "--topic", "pairs")
        assert_it_gets_there_at_once(connector, lambda: bool(connector.metric("batch")))  # noqa: B023
    broker.denies_groups = False
    assert pairs(broker) == {load: load for load in range(STARTS)}


def test_a_broker_that_names_too_few_partitions_holds_the_feed_up_only_meanwhile(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers", 2)
    broker.write("offers", [(f"{load},1", json.dumps({"src": load, "dst": 1})) for load in range(20)])
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("the records", lambda: cluster.saved_updates() == 20)
    broker.listed_count_max = 1
    eventually("its next session", lambda: "fewer partitions" in connector.output or not connector.is_running)
    broker.listed_count_max = None
    broker.write("offers", [("99,1", json.dumps({"src": 99, "dst": 1}))])
    eventually("the next record", lambda: cluster.saved_updates() == 21 or not connector.is_running)
    assert connector.is_running


def test_a_topic_that_is_made_anew_with_fewer_partitions_stops_the_feed(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    def offer(loads: range) -> None:
        broker.write("offers", [(f"{load},1", json.dumps({"src": load, "dst": 1})) for load in loads])

    broker.create("offers", 2)
    words = ("from-kafka", *on(broker, "offers"))
    connector, (first, second), count = connect(cluster, *words), broker.topics["offers"], 0
    # The very last record, which the position knows best, is to be of the partition that goes.
    is_ready = False
    while not is_ready:
        end = second.end
        offer(range(count, count := count + 1))
        eventually("the record", lambda: cluster.saved_updates() == count)
        is_ready = first.end > 0 and second.end > end
    connector.kill()
    broker.topics["offers"] = [Partition()]
    offer(range(100, 200))
    assert "does not have the records that were read" in connect(cluster, *words).failure()
    assert cluster.saved_updates() == count


def test_a_consumer_that_is_handed_nothing_is_replaced(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("offers")
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("an idle connector", lambda: connector.metric("progress_timestamp_seconds"))
    broker.starves_next = True
    eventually("a fetch", lambda: not broker.starves_next)
    broker.write("offers", [(None, json.dumps({"src": 1, "dst": 2}))])
    eventually("the record", cluster.saved_updates)
    assert "do not come" in connector.output
