"""The connectors from and to Kafka, against a model of a broker that can do what Tansu cannot."""

from collections.abc import Iterator

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect
from services import connect as connect
from test_kafka import on


@pytest.fixture
def broker() -> Iterator[ModelBroker]:
    yield (model := ModelBroker())
    model.close()


def inserts(first: int, count: int) -> list[tuple[None, str]]:
    return [(None, f"insert,{number},{number}") for number in range(first, first + count)]


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("new_topic", ["shorter", "longer", "with a gap"])
def test_a_topic_that_was_made_again_stops_it_for_good(
    cluster: Cluster, broker: ModelBroker, connect: Connect, is_running: bool, new_topic: str
) -> None:
    broker.create("offers")
    broker.write("offers", inserts(0, 10))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the records", lambda: cluster.saved_updates() == 10)
    if not is_running:
        connector.kill()

    broker.create("next")
    broker.write("next", inserts(100, 1))
    if new_topic == "with a gap":
        broker.topics["next"][0].end = 15  # As if the records between had been compacted away.
    if new_topic != "shorter":
        broker.write("next", inserts(101, 20))
    broker.topics["offers"] = broker.topics["next"]
    assert "another --source" in (connector if is_running else connect(cluster, *words)).failure()
    broker.write("offers", inserts(200, 20))
    assert "stopped for good" in connect(cluster, *words).failure()


def test_a_topic_that_lost_records_which_were_read_is_the_same_topic(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    for first in (0, 10):
        broker.write("offers", inserts(first, 10))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the records", lambda: cluster.saved_updates() == 20)
    connector.kill()
    del broker.topics["offers"][0].batches[1:]
    broker.write("offers", inserts(20, 10))
    connector = connect(cluster, *words)
    eventually("the next records", lambda: cluster.saved_updates() == 30 or not connector.is_running)
    assert connector.is_running
