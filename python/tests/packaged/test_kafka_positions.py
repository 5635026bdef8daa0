"""What a position in a topic vouches for, and that those of release 0.2.0 go on working."""

import json
import time
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect, digest, edit_position, save_with_position, while_running
from services import connect as connect
from test_kafka import next_source, on
from test_kafka_model import broker as broker
from test_kafka_model import inserts, write_to

from roundhouse import Client

WRITTEN_MS = 1_790_000_000_000
FEEDS = {
    "csv": (["--format", "csv"], []),
    "keyed": (["--format", "debezium"], ["--trust-table"]),
    "tracked": (["--format", "debezium"], ["--row-key", "id"]),
}
"""The flags with which 0.2.0 saved each of its positions, and those that must be added now."""


def record(name: str, op: str, load: int, **more: object) -> tuple[str, str]:
    if name == "csv":
        return f"{load},40", f"{op},{load},40"
    ends = {"src": load, "dst": 40}
    row = {"id": 0 if (name, op) == ("keyed", "delete") else load, **ends}
    return json.dumps(ends), json.dumps(
        ({"op": "c", "after": row} if op == "insert" else {"op": "d", "before": row}) | more
    )


def written(broker: ModelBroker, name: str) -> list[str]:
    broker.create("offers", 3)
    records = [record(name, "insert", load) for load in (1, 2, 3, 4)] + [record(name, "delete", 4)]
    broker.write("offers", records, WRITTEN_MS)
    return ["from-kafka", *on(broker, "offers"), *FEEDS[name][0]]


def fed_by_0_2_0(cluster: Cluster, broker: ModelBroker, name: str) -> list[str]:
    words = written(broker, name)
    position = json.loads(Path(__file__).with_name("positions-0.2.0.json").read_text())[name]
    assert save_with_position(cluster, "compat", "offers", 0, position, "insert,1,40\ninsert,2,40\ninsert,3,40\n")
    return words


def test_a_position_of_0_2_0_shows_that_a_live_row_is_discarded(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    words = fed_by_0_2_0(cluster, broker, "tracked")
    broker.topics["offers"][2].start = 1
    assert "no longer has all" in connect(cluster, *words, "--row-key", "id").failure()


@pytest.mark.parametrize(("name", "is_dead_row_discarded"), [*((name, False) for name in FEEDS), ("tracked", True)])
def test_it_goes_on_from_a_position_of_0_2_0(
    cluster: Cluster, broker: ModelBroker, connect: Connect, name: str, is_dead_row_discarded: bool
) -> None:
    words = fed_by_0_2_0(cluster, broker, name)
    if is_dead_row_discarded:
        broker.topics["offers"][0].start = 2
    broker.write(
        "offers",
        [record(name, *each, source=next_source() | {"table": None}) for each in [("delete", 1), ("insert", 5)]],
    )
    connector = connect(cluster, *words, *FEEDS[name][1])
    wanted = digest((load, 40) for load in (2, 3, 5))
    eventually("the edges", lambda: cluster.client().matching().graph_digest == wanted or not connector.is_running)
    assert connector.is_running and cluster.saved_updates() == 5


def write_edge(broker: ModelBroker, partition: int, load: int) -> None:
    write_to(broker, partition, [load, 40], {"src": load, "dst": 40})


def test_it_refuses_other_fields_than_it_began_with(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("offers")
    write_edge(broker, 0, 1)
    words = ("from-kafka", *on(broker, "offers"))
    assert "is missing" in connect(cluster, *words, "--src", "misspelt").failure()
    connector = connect(cluster, *words)
    eventually("the record", lambda: cluster.saved_updates() == 1)
    assert "Put the flags right" in connect(cluster, *words, "--src", "dst", "--dst", "src").failure()
    write_edge(broker, 0, 2)
    eventually("the next", lambda: cluster.saved_updates() == 2)
    connector.kill()
    eventually("a later version", lambda: edit_position(cluster, "compat", "offers", version=2))
    assert "a later release" in connect(cluster, *words).failure()


@pytest.mark.parametrize("partition", [0, 1])
def test_it_stops_if_any_partition_gave_its_last_offset_to_another_record(
    cluster: Cluster, broker: ModelBroker, connect: Connect, partition: int
) -> None:
    broker.create("offers", 2)
    for load in range(4):
        write_edge(broker, load % 2, load)
    words = ("from-kafka", *on(broker, "offers"))
    connector = connect(cluster, *words)
    eventually("the records", lambda: cluster.saved_updates() == 4)
    connector.kill()
    shortened = broker.topics["offers"][partition]
    shortened.end = shortened.batches.pop()[0].start
    write_edge(broker, partition, 9)
    assert "has lost its last ones" in connect(cluster, *words).failure()


def test_it_starts_on_a_topic_that_never_rests(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("offers")
    write_edge(broker, 0, 1)
    [partition] = broker.topics["offers"]

    def write() -> None:
        with broker.lock:
            partition.append(partition.batches[0][1])

    def start() -> None:
        connect(cluster, "from-kafka", *on(broker, "offers"))
        eventually("a record", cluster.saved_updates)

    while_running(start, write)


def test_a_damaged_record_is_not_applied(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("offers")
    write_edge(broker, 0, 12)
    batches = broker.topics["offers"][0].batches
    batches[0] = (batches[0][0], batches[0][1].replace(b'"src": 12', b'"src": 13'))
    assert "BadMessage" in connect(cluster, "from-kafka", *on(broker, "offers")).failure()
    assert cluster.saved_updates() == 0
    connect(cluster, "from-kafka", *on(broker, "offers"), ROUNDHOUSE_KAFKA_CHECK_CRCS="false")
    eventually("the record, on the operator's word", cluster.saved_updates)


def test_a_topic_that_had_no_record_left_is_told_from_a_new_one(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    broker.topics["offers"][0].start = broker.topics["offers"][0].end = 10
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("a position", lambda: "feeding compat" in connector.output)
    connector.kill()
    broker.create("offers")
    broker.write("offers", inserts(0, 20))
    assert "made anew" in connect(cluster, *words).failure()


def test_a_position_has_room_for_250_long_partitions(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("offers", 250)
    for partition in broker.topics["offers"]:
        partition.start = partition.end = 10**15
    for count in (1, 2):
        broker.write("offers", inserts(count, 1))
        connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv")
        eventually("the record", lambda: cluster.saved_updates() >= count or not connector.is_running)  # noqa: B023
        assert connector.is_running and cluster.saved_updates() == count
        connector.kill()


def test_a_partition_without_a_leader_shows_in_the_metrics(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    def silence_s() -> float:
        return time.time() - (connector.metric("progress_timestamp_seconds") or 0)

    broker.create("offers", 2)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("progress", lambda: silence_s() < 10)
    broker.topics["offers"][1].has_leader = False
    eventually("a standstill", lambda: silence_s() > 10)
    broker.topics["offers"][1].has_leader = True
    eventually("progress", lambda: silence_s() < 10)


def test_a_feed_of_0_2_0_goes_on_without_the_spaces_around_its_text_ids(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    def feed(*lines: str) -> None:
        broker.write("offers", [(None, line) for line in lines])
        connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv", "--graph", "named")
        eventually("the lines", lambda: connector.metric("updates_total") == len(lines))
        connector.kill()

    broker.create("offers")
    client.create_graph("named", ids="text")
    feed("insert,L1,Acme", "insert,L2,Acme", "insert,L3,Acme")
    eventually("an old position", lambda: edit_position(cluster, "named", "offers", version=0, mapping=None))
    feed("delete, L1, Acme")
    feed('delete,"L2 ", Acme')
    assert client.matching(graph="named", after=client.delete("named", [("no", "edge")])).edges == 1


def test_columns_may_gain_one_that_the_graph_has_no_use_for(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    for count, columns in enumerate(["op,src,dst", "op,src,dst,weight", "op,src,dst,weight,cost"], 1):
        broker.write("offers", inserts(count, 1))
        connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv", "--columns", columns)
        eventually("the record", lambda: cluster.saved_updates() >= count or not connector.is_running)  # noqa: B023
        assert connector.is_running
        connector.kill()
