"""The connectors from and to Kafka, against a model of a broker that can do what Tansu cannot."""

import json
import signal
import time
from collections.abc import Iterator
from typing import Any

import polars as pl
import pytest
import urllib3
from confluent_kafka import Message, Producer
from conftest import PATIENCE_S, Cluster, eventually, is_still
from model_broker import ModelBroker, Partition
from services import Connect, Connector, digest, edit_position, saved_position, while_running
from services import connect as connect
from test_kafka import change, next_source, on
from test_postgres_full import Gate
from test_postgres_full import gate as gate

from roundhouse import Client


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
    assert cluster.saved_updates() == 10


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


def saved(cluster: Cluster) -> Any:
    return saved_position(cluster, "compat", "offers")[1]


def age_position(cluster: Cluster, hours: int) -> bool:
    return edit_position(cluster, "compat", "offers", caught_up_s=int(time.time()) - 3600 * hours)


@pytest.mark.parametrize(("policy", "hours_away"), [("compact", 25), ("compact", 23), ("delete", 25), ("unknown", 25)])
def test_it_stops_at_a_gap_if_deletes_may_have_expired(
    cluster: Cluster, broker: ModelBroker, connect: Connect, policy: str, hours_away: int
) -> None:
    set_policy(broker, policy)
    broker.create("offers")
    broker.write("offers", inserts(0, 1))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the record", lambda: cluster.saved_updates() == 1)
    connector.kill()
    eventually("an older position", lambda: age_position(cluster, hours_away))
    broker.topics["offers"][0].end += 1  # The delete that has expired.
    broker.write("offers", inserts(1, 1))
    connector = connect(cluster, *words)
    if policy != "delete" and hours_away == 25:
        assert "may have lost deletes" in connector.failure()
    else:
        eventually("a newer position", lambda: saved(cluster)["caught_up_s"] > time.time() - 3600)
        assert cluster.saved_updates() == 2


@pytest.mark.parametrize("hours_away", [25, 0], ids=["expired", "compacted"])
@pytest.mark.parametrize("is_trusted", [False, True])
def test_a_gap_stops_only_the_graphs_that_have_yet_to_pass_it(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, hours_away: int, is_trusted: bool
) -> None:
    """As when one of a topic's graphs is restored from a backup."""

    def write(load: int) -> None:
        row = {"market": "berlin", "src": load, "dst": 40}
        broker.write(
            "offers",
            [
                (
                    json.dumps(row if hours_away else {"id": load}),
                    json.dumps({"op": "c", "after": row, "source": {"lsn": 1 + load, "ts_ms": 1}}),
                )
            ],
        )

    def await_berlin(connector: Connector, count: int) -> None:
        eventually(
            "the records", lambda: cluster.status()["saved_updates"]["berlin"] == count or not connector.is_running
        )
        assert connector.is_running
        connector.kill()

    client.create_graph("berlin")
    broker.topic_settings["cleanup.policy"] = "compact" if hours_away else "delete"
    broker.create("offers")
    # Unless the table is trusted, the row of the record that goes must still have another.
    for load in range(4) if is_trusted else [0, 2, 2, 3]:
        write(load)
    flags = ("--format", "debezium", "--trust-table" if is_trusted else "--row-key=src", "--graph-field", "market")
    words = ("from-kafka", *on(broker, "offers"), *flags, "--graph")
    await_berlin(connect(cluster, *words, "berlin,compat"), 4)
    restored = {"offsets": [1], "caught_up_s": int(time.time()) - 3600 * hours_away, "row_sum": 0, "tails": ""}
    eventually("an older position", lambda: edit_position(cluster, "compat", "offers", **restored))
    del broker.topics["offers"][0].batches[1]
    why = connect(cluster, *words, "berlin,compat").failure()
    assert ("may have lost deletes" if hours_away else "must not be compacted") in why
    assert "of compat has stopped for good" in connect(cluster, *words, "berlin,compat").failure()
    assert saved_position(cluster, "berlin", "offers")[1]["caught_up_s"] > time.time() - 3600
    write(4)
    await_berlin(connect(cluster, *words, "berlin"), 5)


@pytest.mark.parametrize("has_expired", [True, False])
def test_a_gap_that_only_a_marker_follows_counts_too(
    cluster: Cluster, broker: ModelBroker, connect: Connect, has_expired: bool
) -> None:
    broker.topic_settings["cleanup.policy"] = "compact"
    broker.create("offers")
    broker.write("offers", inserts(0, 1))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the record", lambda: cluster.saved_updates() == 1)
    connector.kill()
    eventually("an older position", lambda: age_position(cluster, 25))
    [partition] = broker.topics["offers"]
    partition.open_from = partition.end
    partition.end += has_expired  # The transaction's one record, a delete.
    broker.write_markers()
    connector = connect(cluster, *words)
    eventually("its end", lambda: not connector.is_running or saved(cluster)["caught_up_s"] > time.time() - 3600)
    assert connector.is_running != has_expired
    assert not has_expired or "may have lost deletes" in connector.failure()


@pytest.mark.parametrize("has_expired", [True, False])
def test_the_gaps_of_transactions_are_no_expired_deletes(
    cluster: Cluster, broker: ModelBroker, connect: Connect, has_expired: bool
) -> None:
    broker.topic_settings["cleanup.policy"] = "compact"
    broker.create("offers")
    broker.write("offers", inserts(0, 1))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the record", lambda: cluster.saved_updates() == 1)
    connector.kill()
    eventually("an older position", lambda: age_position(cluster, 25))
    producer = Producer(broker.settings | {"transactional.id": "feed"})
    producer.init_transactions(PATIENCE_S)
    for number, is_commit in enumerate([True, True, False, True, False]):
        producer.begin_transaction()
        for key, value in inserts(10 * number + 1, 2):
            producer.produce("offers", value, key)
        producer.flush(PATIENCE_S)
        (producer.commit_transaction if is_commit else producer.abort_transaction)(PATIENCE_S)
        broker.topics["offers"][0].end += has_expired and number == 1  # A delete, just behind a marker.
    connector = connect(cluster, *words)
    eventually("its end", lambda: not connector.is_running or saved(cluster)["caught_up_s"] > time.time() - 3600)
    assert cluster.saved_updates() == (5 if has_expired else 7)
    assert "may have lost deletes" in connector.failure() if has_expired else connector.is_running


def test_it_passes_the_marker_of_a_quiet_partition_while_another_is_busy(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    """It would otherwise never count as caught up, and stop at a gap once `delete.retention.ms` has passed."""
    broker.create("offers", 2)
    quiet, busy = Producer({**broker.settings, "transactional.id": "quiet"}), Producer(broker.settings)
    quiet.init_transactions(PATIENCE_S)
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/sources/offers"

    def first_offset() -> int:
        source = urllib3.request("GET", url, timeout=PATIENCE_S).json()
        return int(json.loads(source["position"])["offsets"][0]) if "position" in source else 0

    def trickle() -> None:
        busy.produce("offers", "insert,2,2", partition=1)
        busy.flush(PATIENCE_S)
        time.sleep(0.3)

    def commit_one() -> None:
        connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv")
        eventually("some records", lambda: cluster.saved_updates() > 5)
        quiet.begin_transaction()
        quiet.produce("offers", "insert,1,1", partition=0)
        quiet.commit_transaction(PATIENCE_S)
        eventually("the offset after the marker", lambda: first_offset() == 2)

    while_running(commit_one, trickle)


@pytest.mark.parametrize("tombstone", [None, "null"])
def test_a_delete_of_debezium_that_was_compacted_away_still_counts(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, tombstone: str | None
) -> None:
    def key(load: int) -> str:
        return json.dumps({"load": load, "carrier": 40})

    broker.create("offers")
    broker.write("offers", [(key(load), json.dumps(change("c", None, (load, 40)))) for load in (1, 2, 3)])
    broker.write("offers", [(key(1), json.dumps(change("d", (1, 40), None))), (key(1), None)])
    broker.topics["offers"][0].end += 1
    broker.write("offers", [(key(2), tombstone)])
    words = ("from-kafka", *on(broker, "offers"), *UNDECLARED)
    # The gap may as well have had a second row's insert.
    assert (
        "no longer has all" in connect(cluster, *words, "--row-key", "load").failure() and cluster.saved_updates() == 0
    )
    connect(cluster, *words, "--trust-table")
    eventually("the edges", lambda: client.matching().graph_digest == digest([(3, 40)]))
    assert cluster.saved_updates() == 5


UNDECLARED = ("--format", "debezium", "--src", "load", "--dst", "carrier")
DEBEZIUM, BY_ID = (*UNDECLARED, "--trust-table"), (*UNDECLARED, "--row-key", "id")


def set_policy(broker: ModelBroker, policy: str) -> None:
    broker.topic_settings = {} if policy == "unknown" else broker.topic_settings | {"cleanup.policy": policy}


@pytest.mark.parametrize("policy_now", ["compact", "delete", "unknown"])
@pytest.mark.parametrize("is_debezium", [True, False])
def test_nothing_is_saved_of_a_topic_that_was_compacted_by_a_key_that_lacks_an_end(
    cluster: Cluster, broker: ModelBroker, connect: Connect, policy_now: str, is_debezium: bool
) -> None:
    key, changes = json.dumps({"load": 1}), [change("c", None, (1, 40)), change("u", (1, 41), (1, 42))]
    first, last = map(json.dumps, changes if is_debezium else [each["after"] for each in changes])
    set_policy(broker, policy_now)
    broker.create("offers")
    broker.write("offers", [(key, first)])
    # Here was the record with carrier 41.
    broker.topics["offers"][0].end += 1
    broker.write("offers", [(key, last)])
    why = connect(
        cluster, "from-kafka", *on(broker, "offers"), *(DEBEZIUM if is_debezium else UNDECLARED[2:])
    ).failure()
    assert "must not be compacted" in why and "load,carrier" in why and cluster.saved_updates() == 0


def test_compaction_that_was_on_only_while_it_was_away_stops_it_for_good(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    key, words = json.dumps({"load": 1}), ("from-kafka", *on(broker, "offers"), *DEBEZIUM)
    broker.create("offers")
    broker.write("offers", [(key, json.dumps(change("c", None, (1, 40))))])
    connector = connect(cluster, *words)
    eventually("the record", lambda: cluster.saved_updates() == 1)
    connector.kill()
    broker.topics["offers"][0].end += 1
    broker.write("offers", [(key, json.dumps(change("u", (1, 41), (1, 42))))])
    assert "must not be compacted" in connect(cluster, *words).failure()
    assert "stopped for good" in connect(cluster, *words).failure()
    assert cluster.saved_updates() == 1


@pytest.mark.parametrize("policy", ["delete", "unknown"])
def test_the_markers_of_transactions_do_not_stop_it_although_the_key_lacks_an_end(
    cluster: Cluster, broker: ModelBroker, connect: Connect, policy: str
) -> None:
    set_policy(broker, policy)
    broker.create("offers")
    producer = Producer(broker.settings | {"transactional.id": "feed"})
    producer.init_transactions(PATIENCE_S)
    for load in range(3):
        producer.begin_transaction()
        producer.produce("offers", json.dumps(change("c", None, (load, 40))), json.dumps({"id": load}))
        producer.commit_transaction(PATIENCE_S)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM)
    eventually("the records", lambda: cluster.saved_updates() == 3 or not connector.is_running)
    assert connector.is_running


def write_to(broker: ModelBroker, partition: int, key: object, value: object) -> None:
    producer = Producer(broker.settings)
    producer.produce("offers", json.dumps(value), json.dumps(key), partition=partition)
    assert producer.flush(PATIENCE_S) == 0


@pytest.mark.parametrize("key", ["{},40", "7:{},40", "{},40:7", "7:{}"])
def test_a_graphs_name_may_be_a_number_that_keys_have_too(
    cluster: Cluster, broker: ModelBroker, connect: Connect, key: str
) -> None:
    (client := cluster.client()).create_graph("7", weighted=True)
    broker.create("offers", 2)
    producer = Producer(broker.settings)
    for src in range(5, 19):
        producer.produce("offers", json.dumps({"src": src, "dst": 40, "weight": 5}), key.format(src), partition=src % 2)
    assert producer.flush(PATIENCE_S) == 0
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--graph", "7")
    eventually("the records", lambda: client.matching(graph="7").edges == 14 or not connector.is_running)
    assert connector.is_running


@pytest.mark.parametrize("is_debezium", [True, False])
def test_nothing_is_saved_of_several_partitions_with_a_serial_key(
    cluster: Cluster, broker: ModelBroker, connect: Connect, is_debezium: bool
) -> None:
    """An offer is withdrawn, and made again under a new id, which is in the other partition."""
    broker.create("offers", 2)
    row = {"load": 1, "carrier": 40}
    made, gone = (
        (change("c", None, (1, 40)), change("d", (1, 40), None)) if is_debezium else (row, {**row, "op": "delete"})
    )
    for partition, serial, value in [(1, 1, made), (1, 1, gone), (0, 2, made)]:
        write_to(broker, partition, {"id": serial}, value)
    words = ("from-kafka", *on(broker, "offers"), *(DEBEZIUM if is_debezium else UNDECLARED[2:]))
    advice = "message.key.columns=SCHEMA.TABLE:load,carrier" if is_debezium else "as in `load,carrier`"
    assert advice in connect(cluster, *words).failure() and cluster.saved_updates() == 0
    connect(cluster, *words, "--trust-keys")
    eventually("the records", lambda: cluster.saved_updates() == 3)


@pytest.mark.parametrize("columns", [["load", "carrier"], ["load"]])
def test_several_partitions_are_read_if_debezium_keys_them_by_the_ends(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, columns: list[str]
) -> None:
    broker.create("offers", 2)
    for value in [change("c", None, (1, 40)), change("c", None, (2, -1)), change("d", (1, 40), None)]:
        row = value["after"] or value["before"]
        key = {"schema": {"type": "int64"}, "payload": {name: row[name] for name in columns}}
        write_to(broker, row["load"] % 2, key, value)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM)
    eventually("the records", lambda: cluster.saved_updates() == 3 or not connector.is_running)
    assert connector.is_running
    eventually("the edge", lambda: client.matching().graph_digest == digest([(2, 2**64 - 1)]))


def test_nothing_is_saved_of_a_topic_that_has_one_key_in_two_partitions(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    """As after partitions were added."""
    broker.create("offers", 2)
    for partition, op in enumerate(["delete", "insert"]):
        write_to(broker, partition, [12, 40], {"op": op, "src": 12, "dst": 40})
    assert "in another partition too" in connect(cluster, "from-kafka", *on(broker, "offers")).failure()
    assert cluster.saved_updates() == 0


def test_a_key_that_moved_among_inserts_stops_it_for_good_at_the_first_delete(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers", 2)
    for partition in (1, 0):
        write_to(broker, partition, [12, 40], {"src": 12, "dst": 40})
    words = ("from-kafka", *on(broker, "offers"))
    connector = connect(cluster, *words)
    eventually("the inserts", lambda: cluster.saved_updates() == 2)
    connector.kill()
    write_to(broker, 0, [12, 40], {"op": "delete", "src": 12, "dst": 40})
    assert "in another partition too" in connect(cluster, *words).failure()
    assert "stopped for good" in connect(cluster, *words).failure()
    assert cluster.saved_updates() == 2


@pytest.mark.parametrize("cause", ["another partitioner", "new partitions"])
def test_a_key_in_two_partitions_stops_it_although_a_restart_comes_between(
    cluster: Cluster, broker: ModelBroker, connect: Connect, cause: str
) -> None:
    def write(op: str, **how: Any) -> None:
        producer = Producer(broker.settings | {"partitioner": how.pop("partitioner", "murmur2")})
        for load in range(20):
            producer.produce("offers", f"{op},{load},40", f"{load},40", **how)
        assert producer.flush(PATIENCE_S) == 0

    broker.create("offers", 2)
    write("insert")
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(cluster, *words)
    eventually("the inserts", lambda: cluster.saved_updates() == 20)
    connector.kill()
    if cause == "new partitions":
        broker.topics["offers"].append(Partition())
        write("delete", timestamp=1000 * int(time.time() - 600))
    else:
        write("delete", partitioner="consistent")
    assert "in another partition too" in connect(cluster, *words).failure()


@pytest.mark.parametrize("partitioner", ["murmur2", "consistent", "fnv1a"])
@pytest.mark.parametrize("share_a_time", [False, True])
def test_a_usual_partitioner_needs_no_second_reading_although_partitions_are_added(
    cluster: Cluster, broker: ModelBroker, connect: Connect, partitioner: str, share_a_time: bool
) -> None:
    broker.settings["partitioner"] = partitioner
    broker.create("offers", 3)
    broker.write("offers", [(f"{load},40", f"insert,{load},40") for load in range(50)])
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv")
    eventually("the inserts", lambda: cluster.saved_updates() == 50)
    broker.topics["offers"] += [Partition(), Partition()]
    time_ms = time.time_ns() // 10**6 if share_a_time else 0
    broker.write("offers", [(f"{load},40", f"delete,{load},40") for load in range(50)], time_ms)
    eventually("the deletes", lambda: cluster.saved_updates() == 100 or not connector.is_running)
    assert connector.is_running and "records of offers again" not in connector.output


def test_a_record_that_is_read_before_new_partitions_are_noticed_rules_no_partitioner_out(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    def write(op: str, load: int) -> None:
        count = cluster.saved_updates()
        broker.write("offers", [(f"{load},40", f"{op},{load},40")])
        eventually("the record", lambda: cluster.saved_updates() > count or not connector.is_running)
        assert connector.is_running

    def loads(partitioner: str, count: int, partition: int) -> set[int]:
        broker.settings["partitioner"] = partitioner
        broker.create("trial", count)
        broker.write("trial", [(f"{load},40", str(load)) for load in range(200)])
        return {int(record.value() or b"") for record in broker.read("trial", partition)}

    other, before, after = loads("consistent", 2, 0), loads("murmur2", 2, 0), loads("murmur2", 3, 0)
    # Both are where the other partitioner would put them among two.
    old, new = min(other & before - after), min(other & after - before)
    broker.create("offers", 2)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv")
    write("insert", old)
    broker.topics["offers"].append(Partition())
    write("insert", new)
    eventually("a position with the new partition", lambda: len(saved(cluster)["offsets"]) == 3)
    write("delete", old)


def write_row(broker: ModelBroker, key: list[str], op: str, source: object = None, **row: object) -> None:
    value = {"op": op, "before" if op == "d" else "after": row, "source": source or next_source()}
    write_to(broker, 0, {name: row[name] for name in key}, value)


@pytest.mark.parametrize("key", [["id"], ["load", "carrier"]])
@pytest.mark.parametrize("is_upgrade", [False, True])
def test_an_edge_goes_with_its_last_row_although_a_restart_comes_between(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, key: list[str], is_upgrade: bool
) -> None:
    broker.create("offers")
    one_copy = next_source()
    for serial, load in enumerate([1, 1, 2, 2], 1):
        write_row(broker, key, "c", one_copy, id=serial, load=load, carrier=40)
    words = ("from-kafka", *on(broker, "offers"), *BY_ID)
    # With those flags it saves no checksum of the rows, as 0.1.0 did not.
    connector = connect(cluster, *((*words[:-2], "--trust-table", "--trust-keys") if is_upgrade else words))
    eventually("the inserts", lambda: cluster.saved_updates() == 4)
    connector.kill()
    for serial, load in enumerate([1, 1, 2], 1):
        write_row(broker, key, "d", id=serial, load=load, carrier=40)
    write_row(broker, key, "c", id=5, load=3, carrier=40)
    connect(cluster, *words)
    eventually("the edges", lambda: client.matching().graph_digest == digest([(2, 40), (3, 40)]))


@pytest.mark.parametrize("is_live", [False, True])
def test_it_goes_on_without_the_records_of_live_rows_only_if_the_table_is_trusted(
    cluster: Cluster, broker: ModelBroker, connect: Connect, is_live: bool
) -> None:
    broker.create("offers")
    key, words = ["load", "carrier"], ("from-kafka", *on(broker, "offers"))
    for op, load in [("c", 2), ("c", 1), ("d", 2)]:
        write_row(broker, key, op, id=load, load=load, carrier=40)
    connector = connect(cluster, *words, *BY_ID)
    eventually("the records", lambda: cluster.saved_updates() == 3)
    connector.kill()
    broker.topics["offers"][0].start = 1 + is_live
    write_row(broker, key, "c", id=3, load=3, carrier=40)
    if is_live:
        assert "--trust-table" in connect(cluster, *words, *BY_ID).failure() and cluster.saved_updates() == 3
    connect(cluster, *words, *(DEBEZIUM if is_live else BY_ID))
    eventually("the next", lambda: cluster.saved_updates() == 4)


def test_a_table_whose_key_is_the_ends_outlasts_its_topics_retention(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    key, words = ["load", "carrier"], ("from-kafka", *on(broker, "offers"), *DEBEZIUM)
    for op, load, price in [("c", 1, 900), ("c", 2, 900), ("d", 2, 0)]:
        write_row(broker, key, op, load=load, carrier=40, price=price)
    connector = connect(cluster, *words)
    eventually("the records", lambda: cluster.saved_updates() == 3)
    connector.kill()
    broker.topics["offers"][0].start = 2
    for op, load, price in [("c", 3, 900), ("d", 1, 0)]:
        write_row(broker, key, op, load=load, carrier=40, price=price)
    connect(cluster, *words)
    eventually("the next", lambda: client.matching().graph_digest == digest([(3, 40)]))


def test_a_key_that_the_table_gets_later_excuses_no_earlier_move(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    for lsn, (op, serial, carrier) in enumerate([("r", 7, 40), ("u", 7, 41), ("d", 0, 41)], 1):
        ends, source = {"load": 1, "carrier": carrier}, {"lsn": lsn, "ts_ms": lsn}
        value = {"op": op, "before" if op == "d" else "after": {"id": serial, **ends}, "source": source}
        write_to(broker, 0, ends, value)
    for flags in (DEBEZIUM, BY_ID):
        why = connect(cluster, "from-kafka", *on(broker, "offers"), *flags).failure()
        assert "never there" in why and cluster.saved_updates() == 0


def test_rows_with_a_numeric_weight_in_base64_are_followed_across_a_restart(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    client.create_graph("bids", weighted=True)
    words = ("from-kafka", *on(broker, "offers"), *BY_ID, "--graph", "bids")
    for op, serial, digits, weight in [("c", 1, "A4Q=", 900), ("c", 2, "BQ==", 5), ("d", 2, "BQ==", 900)]:
        write_row(broker, ["id"], op, id=serial, load=1, carrier=40, weight={"scale": 0, "value": digits})
        connector = connect(cluster, *words)
        eventually("the weight", lambda: client.matching(graph="bids").weight == weight)  # noqa: B023
        connector.kill()


def test_an_update_without_its_old_row_moves_an_edge_once_the_key_is_named(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    for op, carrier in [("c", 40), ("u", 41)]:
        write_row(broker, ["load", "carrier"], op, id=7, load=1, carrier=carrier)
    words = ("from-kafka", *on(broker, "offers"))
    for flags in ([], ["--trust-keys"]):
        assert "pg_index" in connect(cluster, *words, *UNDECLARED, *flags).failure()
    assert "lacks a column" in connect(cluster, *words, *UNDECLARED, "--row-key", "serial").failure()
    assert cluster.saved_updates() == 0
    connect(cluster, *words, *BY_ID)
    eventually("the edge", lambda: client.matching().graph_digest == digest([(1, 41)]))


def test_a_row_that_moves_unseen_to_another_partition_stops_it(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers", 2)
    for partition, op in enumerate("cu"):
        ends = {"load": 1, "carrier": 40 + partition}
        write_to(broker, partition, ends, {"op": op, "after": {"id": 7, **ends}, "source": next_source()})
    why = connect(cluster, "from-kafka", *on(broker, "offers"), *BY_ID).failure()
    assert "never there" in why and cluster.saved_updates() == 0


def write_changes(broker: ModelBroker, *changes: tuple[str, int, int]) -> None:
    """Each is an op, a load and a place in the log."""
    for op, load, lsn in changes:
        ends, source = {"load": load, "carrier": 40 + load}, {"lsn": lsn, "ts_ms": lsn}
        write_to(
            broker, 0, ends, {"op": op, "before" if op == "d" else "after": {"id": load, **ends}, "source": source}
        )


@pytest.mark.parametrize("flags", [DEBEZIUM, BY_ID], ids=["trusted", "by id"])
def test_repeated_records_end_no_claim_although_a_restart_comes_between(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, flags: tuple[str, ...]
) -> None:
    broker.create("offers")
    changes, words = [("c", 1, 100), ("d", 1, 200), ("c", 1, 300), ("c", 2, 400)], ("from-kafka", *on(broker, "offers"))
    write_changes(broker, *changes)
    connector = connect(cluster, *words, *flags)
    eventually("the edges", lambda: client.matching().edges == 2)
    assert client.claim(1, 41, owner=7).granted
    connector.kill()
    write_changes(broker, *changes, ("c", 3, 500))
    connect(cluster, *words, *flags)
    eventually("the next edge", lambda: client.matching().edges == 3)
    assert client.matching().claimed == 1


@pytest.mark.parametrize(("op", "why"), [("r", "a new snapshot"), ("c", "is there already")])
def test_a_doubt_about_the_table_outlasts_its_record(
    cluster: Cluster, broker: ModelBroker, connect: Connect, op: str, why: str
) -> None:
    broker.create("offers")
    write_changes(broker, ("r", 1, 100))
    words = ("from-kafka", *on(broker, "offers"), *DEBEZIUM)
    connector = connect(cluster, *words)
    eventually("the row", lambda: cluster.saved_updates() == 1)
    write_changes(broker, (op, 1, 900), ("d", 1, 950))
    assert why in connector.failure()
    del broker.topics["offers"][0].batches[1]
    assert "stopped for good" in connect(cluster, *words).failure() and cluster.saved_updates() == 1


def test_debeziums_serial_key_is_refused_before_any_row_is_deleted(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers", 2)
    write_to(broker, 0, {"id": 1}, change("c", None, (1, 40)))
    why = connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM).failure()
    assert "REPLICA IDENTITY FULL, and a unique index on (load,carrier)" in why and cluster.saved_updates() == 0


def test_nothing_is_saved_if_debezium_has_filled_a_deletes_key_with_zeros(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    zeros = {"load": 0, "carrier": 0}
    write_to(broker, 0, {"load": 1, "carrier": 40}, change("c", None, (1, 40)))
    write_to(broker, 0, zeros, change("d", None, None) | {"before": {"id": 7, **zeros}})
    why = connect(cluster, "from-kafka", *on(broker, "offers"), *DEBEZIUM).failure()
    assert "REPLICA IDENTITY FULL" in why and cluster.saved_updates() == 0


@pytest.mark.parametrize(("policy", "gap"), [("delete", 10), ("delete", 1), ("unknown", 10)])
def test_nothing_is_saved_of_a_topic_whose_records_without_keys_were_compacted_away(
    cluster: Cluster, broker: ModelBroker, connect: Connect, policy: str, gap: int
) -> None:
    set_policy(broker, policy)
    broker.create("offers")
    broker.topics["offers"][0].end = gap
    broker.write("offers", inserts(10, 1))
    assert "has lost records" in connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv").failure()
    assert cluster.saved_updates() == 0


def test_one_record_without_a_key_does_not_go_unnoticed_if_the_topics_settings_cannot_be_read(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.topic_settings.clear()
    broker.create("offers")
    broker.write("offers", inserts(0, 2))
    partition = broker.topics["offers"][0]
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--format", "csv")
    eventually("the records", lambda: cluster.saved_updates() == 2)
    with broker.lock:
        partition.batches.clear()
        partition.end += 1
    broker.write("offers", inserts(10, 1))
    eventually("its verdict", lambda: cluster.saved_updates() > 2 or not connector.is_running)
    assert cluster.saved_updates() == 2 and "has lost records" in connector.failure()


def test_a_restart_does_not_let_through_a_key_of_another_kind(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers", 2)
    write_to(broker, 0, 12, {"op": "delete", "src": 12, "dst": 40})
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("the record", lambda: cluster.saved_updates() == 1)
    write_to(broker, 1, 40, {"src": 12, "dst": 40})
    assert "out of order" in connector.failure()
    assert "out of order" in connect(cluster, "from-kafka", *on(broker, "offers")).failure()
    assert cluster.saved_updates() == 1 and "stopped" in saved(cluster)
    connect(cluster, "from-kafka", *on(broker, "offers"), "--trust-keys")
    eventually("the other record", lambda: cluster.saved_updates() == 2)


def test_a_restart_brings_back_no_edge_whose_delete_has_overtaken(
    cluster: Cluster, gate: Gate, broker: ModelBroker, connect: Connect
) -> None:
    """That delete has ended the edge's claim, so the load could be booked a second time."""
    broker.create("offers")
    broker.write("offers", inserts(1, 2))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(gate, *words)
    eventually("the records", lambda: cluster.saved_updates() == 2)
    gate.is_full = True
    broker.write("offers", [(None, "insert,3,3"), (None, "insert,1,1"), (None, "delete,1,1"), (None, "insert,4,4")])
    eventually("the delete", lambda: "delete,1,1" in gate.lines())
    connector.kill()
    gate.is_full, count = False, len(gate.lines())
    connect(gate, *words)
    wanted = digest((number, number) for number in (2, 3, 4))
    eventually("the rest", lambda: cluster.client().matching().graph_digest == wanted)
    assert not any(line.startswith("insert,1,1") for line in gate.lines()[count:])
    eventually("a position without that note", lambda: "is_overtaken" not in saved(cluster))


def test_each_part_of_a_refused_request_has_a_position_of_its_own(
    cluster: Cluster, gate: Gate, broker: ModelBroker, connect: Connect
) -> None:
    gate.inserts_max = 200
    broker.create("offers")
    broker.write("offers", inserts(0, 10_000))
    words = ("from-kafka", *on(broker, "offers"), "--format", "csv")
    connector = connect(gate, *words)
    eventually("some parts", lambda: cluster.saved_updates() > 2_000)
    connector.kill()
    connect(cluster, *words)
    eventually("the rest", lambda: cluster.client().matching().edges == 10_000)
    assert cluster.saved_updates() == 10_000


def pairs(broker: ModelBroker, isolation: str = "read_committed") -> dict[int, int]:
    """What a consumer has that sets each key to its latest value. It takes the first partition last."""
    partitions = reversed(range(len(broker.topics["pairs"])))
    records = [record for partition in partitions for record in broker.read("pairs", partition, isolation)]
    return paired(records)


def paired(records: list[Message]) -> dict[int, int]:
    latest = {record.key() or b"": record.value() for record in records}
    return {int(key): json.loads(value)["right"] for key, value in latest.items() if key.isdigit() and value}


def test_nothing_stays_of_a_result_that_was_broken_off(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("pairs")
    client.insert("compat", [(1, 40), (5, 50)])
    first = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: pairs(broker) == {1: 40, 5: 50})

    broker.loses_commits = True
    # One request, and so one result. `load` may split the lines of a pipe.
    client.apply("compat", pl.DataFrame({"op": ["delete", "delete", "insert"], "src": [1, 5, 2], "dst": [40, 50, 40]}))
    eventually("its records", lambda: pairs(broker, "read_uncommitted") == {2: 40})
    first.kill()
    seen = broker.read("pairs", isolation="read_uncommitted")

    client.delete("compat", [(2, 40)])
    client.matching(after=client.insert("compat", [(3, 40), (5, 50)]))
    second = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("the first one's end", lambda: broker.topics["pairs"][0].aborted)
    broker.loses_commits = False
    eventually("a result", lambda: second.metric("batch"))
    assert pairs(broker) == pairs(broker, "read_uncommitted") == {3: 40, 5: 50}

    # Compaction leaves only committed records. They must put right a consumer that paused after the aborted ones.
    committed = broker.read("pairs")
    assert paired(seen + [each for each in committed if (each.offset() or 0) > (seen[-1].offset() or 0)]) == pairs(
        broker
    )


def test_it_reads_back_only_once_its_own_commit_shows(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    """It reads back when the cluster has no list of changes: after a slow write, or for a graph made anew."""
    broker.create("pairs")
    broker.holds_markers = True
    client.matching(after=client.insert("compat", [(2, 40)]))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))

    # It must not see the graph missing, which would end its session.
    connector.process.send_signal(signal.SIGSTOP)
    eventually("a pause", lambda: is_still(connector.process.pid))
    cluster.run("drop", "compat")
    client.create_graph("compat")
    batch = client.matching(after=client.insert("compat", [(3, 40)])).batch
    look_count = broker.committed_look_count
    connector.process.send_signal(signal.SIGCONT)
    eventually(
        "it to read back, to wait for the markers, or to begin a new session",
        lambda: (
            connector.output.count("changes away") > 1
            or broker.committed_look_count > look_count + 10
            or "trying again" in connector.output
        ),
    )
    broker.holds_markers = False
    broker.write_markers()
    eventually("the next result", lambda: (connector.metric("batch") or 0) >= batch)
    assert pairs(broker) == {3: 40}


def test_it_fills_a_topic_that_was_made_again_while_the_graph_is_quiet(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("pairs")
    client.matching(after=client.insert("compat", [(1, 40)]))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    broker.create("pairs")
    eventually("the result again", lambda: pairs(broker) == {1: 40})


def test_it_fills_a_remade_topic_that_the_next_result_makes_as_long_as_the_old(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("pairs")
    client.matching(after=client.insert("compat", [(1, 40)]))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    broker.holds_records = True
    client.insert("compat", [(2, 41)])
    eventually("its records", lambda: broker.held_count)
    broker.create("pairs")
    broker.holds_records = False
    eventually("the whole result", lambda: pairs(broker) == pairs(broker, "read_uncommitted") == {1: 40, 2: 41})


@pytest.mark.parametrize("first_count", [1, 4])
def test_the_top_stays_in_its_partition(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, first_count: int
) -> None:
    def write_a_result(vertex: int) -> None:
        client.betweenness(after=client.insert("routes", [(vertex, vertex + 1)]))
        connector = connect(cluster, "to-kafka", *on(broker, "top"), "--graph", "routes")
        eventually("a result", lambda: connector.metric("batch"))
        connector.kill()

    broker.create("top", first_count)
    write_a_result(1)
    for vertex in (2, 3):
        broker.topics["top"] += [Partition(), Partition(), Partition()]
        write_a_result(vertex)
    assert sum(bool(broker.read("top", at)) for at in range(len(broker.topics["top"]))) == 1


def test_no_key_moves_when_the_topic_gains_partitions(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    lefts = [7**power for power in range(22)]
    broker.create("pairs", 3)
    client.matching(after=client.insert("compat", [(left, left) for left in lefts]))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    connector.kill()
    broker.topics["pairs"] += [Partition(), Partition()]
    client.delete("compat", [(left, left) for left in lefts])
    client.matching(after=client.insert("compat", [(left, 2 * left) for left in lefts[::2]]))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))

    # They are where Java's clients would put them among three.
    broker.create("java", 3)
    broker.settings["partitioner"] = "murmur2"
    broker.write("java", [(key, "") for key in map(str, lefts)])
    del broker.settings["partitioner"]
    for partition in range(5):
        wanted = {record.key() for record in broker.read("java", partition)} if partition < 3 else set()
        assert {record.key() for record in broker.read("pairs", partition)} == wanted | {b"summary"}
    assert pairs(broker) == {left: 2 * left for left in lefts[::2]}


@pytest.mark.parametrize("timeout_ms", ["300000", "30000"])
def test_a_connector_whose_commit_is_slow_does_not_take_the_topic_back(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, timeout_ms: str
) -> None:
    def has_one_ended() -> bool:
        client.insert("compat", [(3, 40)])
        return not (old.is_running and new.is_running)

    broker.create("pairs")
    client.matching(after=client.insert("compat", [(1, 40)]))
    old = connect(cluster, "to-kafka", *on(broker, "pairs"), ROUNDHOUSE_KAFKA_TRANSACTION_TIMEOUT_MS=timeout_ms)
    eventually("a result", lambda: old.metric("batch"))
    broker.next_commit_delay_s = 25
    client.insert("compat", [(2, 41)])
    eventually("its commit", lambda: not broker.next_commit_delay_s)
    new = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("one to end", has_one_ended)
    assert new.is_running and "taken over" in old.failure()


@pytest.mark.parametrize(
    "is_remade",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=LookupError, reason="docs/known-issues.md")),
    ],
)
def test_a_connector_that_connects_anew_leaves_the_topic_to_one_that_has_yet_to_write(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, is_remade: bool
) -> None:
    broker.create("pairs")
    client.matching(after=client.insert("compat", [(1, 40)]))
    old = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: old.metric("batch"))
    broker.holds_records = True
    new = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("the new one's records", lambda: broker.held_count)
    broker.topics["pairs"] = [Partition()] if is_remade else [*broker.topics["pairs"], Partition()]
    eventually("the old one's next session", lambda: old.output.count("changes away") > 1 or not old.is_running)
    broker.holds_records = False
    eventually("one to end", lambda: not (old.is_running and new.is_running))
    if not new.is_running:
        raise LookupError(new.failure())
    assert "taken over" in old.failure()


def test_a_timeout_that_is_no_plain_number_is_named(cluster: Cluster, broker: ModelBroker, connect: Connect) -> None:
    broker.create("pairs")
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"), ROUNDHOUSE_KAFKA_TRANSACTION_TIMEOUT_MS="60000ms")
    assert "transaction.timeout.ms must be a plain number" in connector.failure()
