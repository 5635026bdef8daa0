"""Repeats of Debezium's that reach back further than from-kafka remembers."""

import json

import pytest
from confluent_kafka import Producer
from conftest import PATIENCE_S, Cluster, eventually
from model_broker import ModelBroker
from services import Connect, Connector, saved_position
from services import connect as connect
from test_kafka import on
from test_kafka_model import DEBEZIUM
from test_kafka_model import broker as broker

from roundhouse import Client

Change = tuple[str, int, int]
"""An op, a load and a place in the log."""
REBORN: list[Change] = [("c", 1, 1), ("d", 1, 2), ("c", 1, 3), ("c", 2, 4)]
LAST: Change = ("c", 3, 10_000)


def write(broker: ModelBroker, *changes: Change, partition: int = 0) -> None:
    producer = Producer(broker.settings)
    for op, load, lsn in changes:
        ends = {"load": load, "carrier": 40 + load}
        value = {"op": op, "before" if op == "d" else "after": ends, "source": {"lsn": lsn, "ts_ms": lsn}}
        producer.produce("offers", json.dumps(value), json.dumps(ends), partition=partition)
    assert producer.flush(PATIENCE_S) == 0


class Fed:
    """A graph with a claim on the edge that `REBORN` deletes. Its connector is down."""

    def __init__(
        self, cluster: Cluster, broker: ModelBroker, connect: Connect, partition_count: int, changes: list[Change]
    ) -> None:
        self.cluster, self.broker, self.connect = cluster, broker, connect
        broker.create("offers", partition_count)
        self.take(*changes).kill()
        client = cluster.client()
        eventually("the edges", lambda: client.matching().edges == 2)
        assert client.claim(1, 41, owner=7).granted

    def take(self, *changes: Change, flags: tuple[str, ...] = ()) -> Connector:
        """Starts a connector, and waits until it has saved these changes or has stopped."""

        def is_saved() -> bool:
            end = self.broker.topics["offers"][0].end
            return "feeding" in feed.output and saved_position(self.cluster, "compat", "offers")[1]["offsets"][0] == end

        write(self.broker, *changes)
        feed = self.connect(self.cluster, "from-kafka", *on(self.broker, "offers"), *DEBEZIUM, "--trust-keys", *flags)
        eventually("the changes", lambda: not feed.is_running or is_saved())
        return feed


def edges_and_claims(client: Client) -> tuple[int, int]:
    result = client.matching(after=client.delete("compat", [(0, 0)]))
    return result.edges, result.claimed


@pytest.mark.parametrize(("restarts_within", "partition_count"), [(False, 64), (True, 64), (True, 65)])
def test_a_repeat_from_before_the_records_that_a_start_reads_again_ends_no_claim(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, restarts_within: bool, partition_count: int
) -> None:
    """Of each of 64 partitions, it reads 6,250."""
    early = [("u", 2, lsn) for lsn in range(2, 7_000)]
    late = [(op, load, 7_000 + lsn) for op, load, lsn in REBORN[:3] + early[2:]]
    fed = Fed(cluster, broker, connect, partition_count, [("c", 2, 1), *early, *late])
    if restarts_within:
        fed.take(*early).kill()
    assert fed.take(*late, ("c", 3, 20_000)).is_running
    assert edges_and_claims(client) == (3, 1)


@pytest.mark.parametrize("partition_count", [1, 65, 128])
def test_it_stops_before_a_delete_that_may_repeat_a_discarded_one(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, partition_count: int
) -> None:
    fed = Fed(cluster, broker, connect, partition_count, REBORN)
    broker.topics["offers"][0].start = len(REBORN)
    connector = fed.take(*REBORN, LAST)
    assert edges_and_claims(client) == (2, 1)
    assert "--replay" in connector.failure() and "--replay" in fed.take().failure()
    assert fed.take(flags=("--replay",)).is_running
    assert edges_and_claims(client) == (3, 0)


@pytest.mark.parametrize("partition_count", [1, 65])
def test_a_new_delete_follows_discarded_records(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, partition_count: int
) -> None:
    fed = Fed(cluster, broker, connect, partition_count, REBORN)
    broker.topics["offers"][0].start = len(REBORN)
    assert fed.take(("d", 1, 5)).is_running
    assert edges_and_claims(client) == (1, 0)


def test_a_partition_that_lags_has_no_repeat_among_250_long_ones(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    def feed(changes: dict[int, Change], edge_count: int, *flags: str) -> None:
        for partition, change in changes.items():
            write(broker, change, partition=partition)
        connector = connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM, "--trust-keys", *flags)
        eventually("the edges", lambda: client.matching().edges == edge_count or not connector.is_running)
        assert connector.is_running
        connector.kill()

    broker.create("offers", 250)
    for partition in broker.topics["offers"]:
        partition.start = partition.end = 10**12
    feed({0: ("c", 1, 1), 249: ("c", 2, 1_790_000_000_000)}, 2, "--replay")
    feed({0: ("d", 1, 2)}, 1)


def test_a_repeat_without_a_place_ends_no_claim(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    fed = Fed(cluster, broker, connect, 1, REBORN)
    assert "has no place" in fed.take(("d", 1, 0), ("c", 1, 0), LAST).failure()
    assert edges_and_claims(client) == (2, 1)
    assert fed.take(flags=("--replay",)).is_running
    assert edges_and_claims(client) == (3, 0)


def test_nothing_is_saved_of_a_topic_whose_changes_have_no_place(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    write(broker, ("r", 1, 1), ("c", 2, 0))
    assert "has no place" in connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM).failure()
    assert cluster.saved_updates() == 0


@pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/debezium-says-too-little.md")
@pytest.mark.parametrize(
    ("changes", "expected"),
    [([], (1, 0)), ([("u", 1, 5), ("d", 1, 6)], (2, 1))],
    ids=["a skipped TRUNCATE", "a second row moves to the edge and goes"],
)
def test_the_graph_is_the_table_although_its_records_say_too_little(
    cluster: Cluster, broker: ModelBroker, connect: Connect, changes: list[Change], expected: tuple[int, int]
) -> None:
    connector = Fed(cluster, broker, connect, 1, REBORN).take(*changes, LAST)
    if connector.is_running and (found := edges_and_claims(cluster.client())) != expected:
        raise LookupError(found)
