"""The connectors from and to a real broker. They need a program that was built with `--features kafka`."""

import itertools
import json
import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Producer
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually
from front import Front
from model_broker import ModelBroker
from services import PASSWORD, Connect, Connector, Kafka, certify, digest, free_port, harass, while_running
from services import connect as connect

from roundhouse import Client

TOP_ID = 2**64 - 1
_PLACES = itertools.count(1)


@pytest.fixture
def front_port() -> int:
    return free_port()


@pytest.fixture
def kafka(front_port: int, request: pytest.FixtureRequest) -> Iterator[Kafka]:
    """A broker that is reached through `front`, if the test has one."""
    usage = subprocess.run([PROGRAM, "connect", "from-kafka", "--help"], capture_output=True, text=True).stdout
    assert "--brokers" in usage, "build the program with --features kafka, or leave this file out"
    yield (broker := Kafka(advertised_port=front_port if "front" in request.fixturenames else None))
    broker.close()


@pytest.fixture
def front(kafka: Kafka, front_port: int) -> Iterator[Front]:
    yield (proxy := Front(front_port, kafka.port))
    proxy.close()


def on(kafka: Kafka, topic: str) -> tuple[str, ...]:
    return ("--brokers", kafka.address, "--topic", topic)


def upset(kafka: Kafka, front: Front) -> None:
    """The nearest thing to a restart, for a broker that has no disk."""
    kafka.process.send_signal(signal.SIGSTOP)
    front.cut()
    time.sleep(1)
    front.cut()
    kafka.process.send_signal(signal.SIGCONT)


def test_every_record_is_applied_once_whatever_fails(
    start: Start, kafka: Kafka, front: Front, connect: Connect
) -> None:
    cluster, chance = start(3), random.Random(1)
    client = cluster.client()
    graphs: dict[str, dict[tuple[int, int], int | None]] = {"compat": {}, "berlin": {}}
    client.create_graph("berlin", "betweenness")
    kafka.create("offers", 3)

    def record(graph: str, edge: tuple[int, int], weight: int | None) -> tuple[str, str]:
        fields = {"market": graph, "op": "insert" if weight else "delete", "src": edge[0], "dst": edge[1]}
        return str(edge), json.dumps(fields | {"weight": weight})

    def write() -> None:
        markets = chance.choices(list(graphs), [20, 1], k=2_000)
        edges = [(chance.randrange(60), TOP_ID - chance.randrange(60)) for _ in markets]
        kafka.write("offers", [record(*it, chance.choice([None, 3, 5])) for it in zip(markets, edges, strict=True)])

    words = ("from-kafka", *on(kafka, "offers"), "--graph", "compat,berlin", "--graph-field", "market")
    connectors: list[Connector] = []
    while_running(
        lambda: connectors.extend(harass(cluster, lambda: connect(cluster, *words), lambda: upset(kafka, front), 1)),
        write,
    )

    # What counts is the topic, which has a batch twice if the writer's connection was cut before its answer came.
    counts: Counter[str] = Counter()
    for partition in range(3):
        for written in kafka.read("offers", partition):
            fields = json.loads(written.value() or "")
            counts[fields["market"]] += 1
            graphs[fields["market"]][fields["src"], fields["dst"]] = fields["weight"]
    assert counts.total() >= 2_000
    eventually("every record", lambda: Counter(cluster.status()["saved_updates"]) >= counts)
    compat = digest(edge for edge, weight in graphs["compat"].items() if weight)
    berlin = digest((*edge, weight) for edge, weight in graphs["berlin"].items() if weight)
    eventually(
        "the digests",
        lambda: (client.matching().graph_digest, client.betweenness(graph="berlin").graph_digest) == (compat, berlin),
    )
    eventually("one connector", lambda: sum(connector.is_running for connector in connectors) == 1)
    eventually("no lag", lambda: any(connector.metric("lag") == 0 for connector in connectors))
    assert +Counter(cluster.status()["saved_updates"]) == counts


def next_source() -> dict[str, object]:
    """The `source` of a change of Debezium's that comes after all so far."""
    return {"table": "offers", "lsn": (place := next(_PLACES)), "ts_ms": place}


def change(op: str, before: tuple[int, int] | None, after: tuple[int, int] | None) -> dict[str, Any]:
    rows = {name: row and {"load": row[0], "carrier": row[1]} for name, row in [("before", before), ("after", after)]}
    return {"op": op, **rows, "source": next_source(), "ts_ms": 1}


FORMATS: dict[str, tuple[list[str], list[tuple[str | None, str | None]]]] = {
    "json": (
        ["--src", "load.id", "--dst", "carrier"],
        [
            (
                None,
                f'{{"load": {{"id": 1}}, "carrier": {TOP_ID}}}\n{{"load": {{"id": "2"}}, "carrier": 4, "a\\"b": []}}',
            ),
            (None, '{"load": {"id": 5}, "carrier": 6} {"load": {"id": 7}, "carrier": 8}'),
            (None, '{"op": "delete_left", "load": {"id": 5}}'),
            ('{"load": {"id": 7}, "carrier": 8}', None),
        ],
    ),
    "csv": (
        ["--columns", "note,src,dst,op", "--signed-ids"],
        [(None, '"a, b",1,-1\r\n,2,4,insert\n'), (None, ",5,6\n,7,8"), (None, ",5,,delete_left"), ("7,8", None)],
    ),
    "debezium": (
        ["--src", "load", "--dst", "carrier", "--trust-table"],
        [
            ('{"load": 1, "carrier": -1}', json.dumps(change("r", None, (1, -1)))),
            ('{"load": 2, "carrier": 3}', json.dumps({"schema": {}, "payload": change("c", None, (2, 3))})),
            ('{"load": 2, "carrier": 4}', json.dumps(change("u", (2, 3), (2, 4)))),
            ('{"load": 7, "carrier": 8}', json.dumps(change("c", None, (7, 8)))),
            ('{"load": 7, "carrier": 8}', json.dumps(change("u", None, (7, 8)))),
            ('{"load": 7, "carrier": 8}', json.dumps(change("d", (7, 8), None))),
            ('{"id": 9}', None),
        ],
    ),
    "debezium without keys": (
        ["--src", "load", "--dst", "carrier", "--trust-table"],
        [
            (None, json.dumps(change("r", None, (1, -1)))),
            (None, json.dumps({"schema": {}, "payload": change("c", None, (2, 3))})),
            (None, json.dumps(change("c", None, (7, 8)))),
            (None, json.dumps(change("u", (2, 3), (2, 4)))),
            (None, json.dumps(change("d", (7, 8), None))),
        ],
    ),
}


@pytest.mark.parametrize("name", FORMATS)
def test_each_format(cluster: Cluster, client: Client, kafka: Kafka, connect: Connect, name: str) -> None:
    flags, records = FORMATS[name]
    kafka.create("offers")
    kafka.write("offers", records)
    connector = connect(cluster, "from-kafka", *on(kafka, "offers"), "--format", name.split()[0], *flags)
    eventually(
        "the edges", lambda: client.matching().graph_digest == digest([(1, TOP_ID), (2, 4)]) or not connector.is_running
    )
    assert connector.is_running


def test_an_update_that_hides_its_old_edge_stops_it(
    cluster: Cluster, client: Client, kafka: Kafka, connect: Connect, tmp_path: Path
) -> None:
    """Before it comes one whose new row is bad. That can be set aside, and its old edge goes all the same."""
    changes = [change("c", None, (1, 1)), change("u", (1, 1), None), change("c", None, (12, 40))]
    kafka.create("offers")
    kafka.write("offers", [('{"id": 5}', json.dumps(each)) for each in [*changes, change("u", None, (12, 41))]])
    flags = ["--format", "debezium", *FORMATS["debezium"][0], "--rejects", tmp_path / "rejects"]
    assert "REPLICA IDENTITY FULL" in connect(cluster, "from-kafka", *on(kafka, "offers"), *flags).failure()
    eventually("the edges", lambda: client.matching().graph_digest == digest([(12, 40)]))


def test_weights_and_capacities(cluster: Cluster, client: Client, kafka: Kafka, connect: Connect) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    kafka.create("offers")
    kafka.write("offers", [(None, "insert,1,9,250\ninsert,2,9,50\ncapacity,9,2\nrelease,1,9,7")])
    connect(cluster, "from-kafka", *on(kafka, "offers"), "--format", "csv", "--graph", "berlin")
    wanted = digest([(1, 9, 250), (2, 9, 50), (TOP_ID - 9, 2)])
    eventually("the digest", lambda: client.matching(graph="berlin").graph_digest == wanted)


def test_a_bad_record_stops_it_or_is_set_aside(
    cluster: Cluster, client: Client, kafka: Kafka, connect: Connect, tmp_path: Path
) -> None:
    bad = ['{"src": 3, "dst": 4} {"src": 1.5, "dst": 2}', '{"src": -1, "dst": 2}', '{"src": 1}', "[1, 2]", ""]
    kafka.create("offers")
    kafka.write("offers", [(None, value) for value in ['{"src": 1, "dst": 2}', *bad, '{"src": 5, "dst": 6}']])
    words = ("from-kafka", *on(kafka, "offers"))
    assert "offset 1 of partition 0 of offers is bad: src is `1.5`" in connect(cluster, *words).failure()
    assert cluster.saved_updates() == 1

    connector = connect(cluster, *words, "--rejects", tmp_path / "rejects")
    eventually("the rest", lambda: client.matching().graph_digest == digest([(1, 2), (5, 6)]))
    assert [json.loads(line)["record"]["value"] or "" for line in (tmp_path / "rejects").open()] == bad
    assert (cluster.saved_updates(), connector.metric("rejects_total")) == (2, len(bad))


def test_each_graph_goes_on_from_its_own_offsets(
    cluster: Cluster, kafka: Kafka, connect: Connect, tmp_path: Path
) -> None:
    """The records are one batch, whose end the broker understates."""
    kafka.create("offers")
    kafka.write("offers", [(None, json.dumps({"in": graph, "src": 1, "dst": 2})) for graph in 5 * ["compat", "routes"]])
    words = ("from-kafka", *on(kafka, "offers"), "--graph-field", "in", "--graph")
    first = connect(cluster, *words, "compat", "--rejects", tmp_path / "rejects")
    eventually("one graph's records", lambda: cluster.saved_updates() == 5)
    first.kill()
    second = connect(cluster, *words, "compat,routes")
    eventually("the other's", lambda: cluster.status()["saved_updates"]["routes"] == 5 or not second.is_running)
    assert cluster.status()["saved_updates"] == {"compat": 5, "routes": 5}


def test_of_connectors_that_start_together_one_goes_on(cluster: Cluster, kafka: Kafka, connect: Connect) -> None:
    names = [f"market-{number}" for number in range(12)]
    for name in names:
        cluster.client().create_graph(name)
    kafka.create("offers")
    words = ("from-kafka", *on(kafka, "offers"), "--graph-field", "in", "--graph", ",".join(names))
    connectors = [connect(cluster, *words) for _ in range(6)]
    eventually("the others' end", lambda: sum(each.is_running for each in connectors) <= 1)
    kafka.write("offers", [(None, json.dumps({"in": name, "src": 1, "dst": 2})) for name in names])
    eventually("the records", lambda: sum(cluster.status()["saved_updates"].values()) == len(names))


def test_it_stops_at_a_topic_that_was_made_anew(cluster: Cluster, kafka: Kafka, connect: Connect) -> None:
    kafka.create("offers")
    kafka.write("offers", [(None, '{"src": 1, "dst": 2}')] * 3)
    first = connect(cluster, "from-kafka", *on(kafka, "offers"))
    eventually("the records", lambda: cluster.saved_updates() == 3)
    first.kill()
    with closing(Kafka()) as other:
        other.create("offers")
        assert "made anew" in connect(cluster, "from-kafka", *on(other, "offers")).failure()


def test_old_deletes_end_no_claim_of_a_restored_graph(
    cluster: Cluster, client: Client, kafka: Kafka, connect: Connect, tmp_path: Path
) -> None:
    kafka.create("offers")
    kafka.write("offers", [(None, f"{op},12,40") for op in ("insert", "delete", "insert")] + [(None, "insert,12,41")])
    words = ("from-kafka", *on(kafka, "offers"), "--format", "csv")
    first = connect(cluster, *words)
    eventually("the records", lambda: client.matching().edges == 2)
    assert client.claim(12, 40, owner=7).granted
    cluster.run("backup", tmp_path / "backup")
    first.kill()
    cluster.run("drop", "compat")
    cluster.run("restore", tmp_path / "backup", "--graph", "compat")

    kafka.write("offers", [(None, "insert,13,42")])
    connect(cluster, *words)
    eventually("the next record", lambda: client.matching().edges == 3)
    assert not client.claim(12, 41, owner=8).granted
    assert "--replay" in connect(cluster, *words, "--source", "other").failure()
    connect(cluster, *words, "--source", "other", "--replay")
    eventually("the replay", lambda: client.matching().claimed == 0)


@pytest.mark.parametrize("is_cut", [True, False])
def test_it_notices_new_partitions(cluster: Cluster, front_port: int, connect: Connect, is_cut: bool) -> None:
    """It takes the model of a broker, whose topic stays the same one as it grows."""
    with closing(ModelBroker()) as broker, closing(Front(front_port, broker.port)) as front:
        broker.port, broker.address = front_port, f"127.0.0.1:{front_port}"
        broker.create("wider", 4)
        broker.write("wider", [(str(number), json.dumps({"src": number, "dst": 1})) for number in range(40)])
        broker.create("offers", 1)
        connector = connect(cluster, "from-kafka", *on(broker, "offers"))
        eventually("an idle connector", lambda: connector.metric("progress_timestamp_seconds"))
        broker.topics["offers"] = broker.topics["wider"]
        if is_cut:
            front.cut()
        eventually("every partition's records", lambda: cluster.saved_updates() == 40)


@pytest.mark.xfail(strict=True, raises=ChildProcessError, reason="journal/bugs/tansu-crashes-the-kafka-library.md")
def test_it_outlives_a_fetch_of_a_topic_that_tansu_no_longer_has(
    cluster: Cluster, kafka: Kafka, front: Front, connect: Connect
) -> None:
    edited: list[bytes] = []

    def with_another_topic_id(request: bytes) -> bytes:
        if int.from_bytes(request[:2]) != 1:  # The key of a fetch.
            return request
        edited.append(request)
        return request[:45] + bytes([request[45] ^ 1]) + request[46:]

    kafka.create("offers")
    connector = connect(cluster, "from-kafka", *on(kafka, "offers"))
    eventually("an idle connector", lambda: connector.metric("progress_timestamp_seconds"))
    front.edit = with_another_topic_id
    eventually("some fetches", lambda: len(edited) > 20 or not connector.is_running)
    if connector.process.poll() == -signal.SIGSEGV:
        raise ChildProcessError
    assert connector.is_running


def test_it_lags_and_then_stops_if_records_are_discarded_unread(cluster: Cluster, connect: Connect) -> None:
    """Tansu discards nothing. The brokers that librdkafka has for tests keep 5 MiB of a partition."""
    producer = Producer({"test.mock.num.brokers": 3, "enable.metrics.push": False, "log_level": 0})
    brokers = ",".join(f"{each.host}:{each.port}" for each in producer.list_topics().brokers.values())

    def write(count: int, padding: str = "") -> None:
        for number in range(count):
            producer.produce("offers", json.dumps({"src": number, "dst": 1, "note": padding}), partition=number % 2)
        assert producer.flush(PATIENCE_S) == 0

    write(2)
    words = ("from-kafka", "--brokers", brokers, "--topic", "offers")
    first = connect(cluster, *words)
    eventually("the records", lambda: first.metric("updates_total") == 2)
    cluster.signal(signal.SIGSTOP, 0)
    write(5)
    eventually("the lag", lambda: first.metric("lag") == 5)
    first.kill()
    cluster.signal(signal.SIGCONT, 0)
    write(200, "x" * 100_000)
    assert "no longer has the records" in connect(cluster, *words).failure()


def test_tls_and_sasl(
    cluster: Cluster, kafka: Kafka, front: Front, front_port: int, connect: Connect, tmp_path: Path
) -> None:
    kafka.create("offers")
    kafka.write("offers", [(None, '{"src": 1, "dst": 2}')])
    front.close()
    certify(tmp_path)
    (other := tmp_path / "other").mkdir()
    certify(other)
    guarded = Front(front_port, kafka.port, tmp_path, PASSWORD)
    (settings := tmp_path / "kafka.properties").write_text(
        f"security.protocol=SASL_SSL\nssl.ca.location = {tmp_path}/ca.pem\nsasl.mechanism=PLAIN\nsasl.username=feed"
    )
    words = ("from-kafka", *on(kafka, "offers"), "--kafka-config", settings)
    wrong = {
        "authentication": connect(cluster, *words, ROUNDHOUSE_KAFKA_SASL_PASSWORD=PASSWORD + "x"),
        "sasl.pasword": connect(cluster, *words, ROUNDHOUSE_KAFKA_SASL_PASWORD=PASSWORD),
        "certificate": connect(
            cluster, *words, ROUNDHOUSE_KAFKA_SASL_PASSWORD=PASSWORD, ROUNDHOUSE_KAFKA_SSL_CA_LOCATION=f"{other}/ca.pem"
        ),
    }
    for reason, connector in wrong.items():
        assert reason in connector.failure().lower() and PASSWORD not in connector.output
    assert cluster.saved_updates() == 0
    right = connect(cluster, *words, ROUNDHOUSE_KAFKA_SASL_PASSWORD=PASSWORD)
    eventually("the record", lambda: cluster.saved_updates() == 1 or not right.is_running)
    assert right.is_running, right.process.returncode
    assert PASSWORD not in right.output
    guarded.close()


def summaries(kafka: Kafka, topic: str) -> list[dict[str, Any]]:
    """Follows a topic as a consumer would, and checks that the pairs it has at each summary are those summarised."""
    pairs: dict[int, int] = {}
    found = []
    for record in kafka.read(topic):
        key, value = record.key(), json.loads(record.value() or "null")
        if key == b"summary":
            assert digest(pairs.items()) == value["matching_digest"]
            found.append(value)
        elif value:
            assert record.headers() == [("batch", b"%d" % value["batch"])]
            pairs[value["left"]] = value["right"]
        else:
            del pairs[int(key or "")]
    return found


def test_the_topic_has_a_whole_matching_at_every_summary(
    start: Start, kafka: Kafka, front: Front, connect: Connect
) -> None:
    cluster, chance = start(3), random.Random(3)
    client = cluster.client()
    kafka.create("pairs")

    def change() -> None:
        client.delete_vertices("left", [TOP_ID - chance.randrange(500) for _ in range(10)])
        client.insert("compat", [(TOP_ID - chance.randrange(500), chance.randrange(500)) for _ in range(30)])

    words = ("to-kafka", *on(kafka, "pairs"))

    def batch_count() -> int:
        return len({summary["batch"] for summary in summaries(kafka, "pairs")})

    faults = partial(harass, cluster, lambda: connect(cluster, *words), lambda: upset(kafka, front), 3)
    while_running(faults, change)
    # Those came by the clock. On a busy machine a new connector has no time to write, however often they come.
    if batch_count() < 5:
        while_running(partial(faults, awaits_results=True), change)
    assert batch_count() >= 5
    last = client.insert("compat", [(1, 1_000)])
    eventually("the last batch", lambda: any(summary["batch"] >= last.batch for summary in summaries(kafka, "pairs")))
    batches = [summary["batch"] for summary in summaries(kafka, "pairs")]
    assert batches == sorted(batches) and len(set(batches)) > 5


def test_a_second_connector_fences_the_first_and_repeats_no_pair(
    cluster: Cluster, client: Client, kafka: Kafka, connect: Connect
) -> None:
    client.matching(after=client.insert("compat", [(1, 1)]))
    first = connect(cluster, "to-kafka", *on(kafka, "pairs"))
    eventually("a result", lambda: first.metric("batch"))
    second = connect(cluster, "to-kafka", *on(kafka, "pairs"))
    eventually("the same result", lambda: second.metric("batch"))
    client.insert("compat", [(2, 2)])
    assert "taken over" in first.failure()
    eventually("the next result", lambda: summaries(kafka, "pairs")[-1]["size"] == 2)
    assert [record.key() for record in kafka.read("pairs") if record.key() != b"summary"] == [b"1", b"2"]


def test_the_top_vertices(cluster: Cluster, client: Client, kafka: Kafka, connect: Connect) -> None:
    result = client.betweenness(after=client.insert("routes", [(1, TOP_ID), (TOP_ID, 3)]))
    connector = connect(cluster, "to-kafka", *on(kafka, "top"), "--graph", "routes", "--top", 1)
    eventually("a result", lambda: connector.metric("batch"))
    top = json.loads(kafka.read("top")[0].value() or "")
    assert top["batch"] >= result.batch and [each["vertex"] for each in top["top"]] == [TOP_ID]


def test_names_go_from_one_topic_to_another(cluster: Cluster, client: Client, kafka: Kafka, connect: Connect) -> None:
    client.create_graph("g", ids="text")
    kafka.create("offers")
    kafka.write("offers", [(None, 'insert,"Acme, ""A""",007\ninsert,steel,7\ndelete_left,steel')])
    connect(cluster, "from-kafka", *on(kafka, "offers"), "--format", "csv", "--graph", "g")
    eventually("the pair", lambda: list(client.pairs(graph="g")) == [('Acme, "A"', "007")])
    connector = connect(cluster, "to-kafka", *on(kafka, "pairs"), "--graph", "g")
    eventually("a result", lambda: connector.metric("batch"))
    pair = json.loads(kafka.read("pairs")[0].value() or "")
    assert (pair["left"], pair["right"]) == ('Acme, "A"', "007")


def test_offers_from_after_a_deadline_outlast_it_despite_lag(
    cluster: Cluster, client: Client, kafka: Kafka, connect: Connect
) -> None:
    past = {"until_ms": int(time.time() * 1000) - 5_000}
    records: list[dict[str, object]] = [{"src": 3, "dst": 9}, {"op": "block", "src": 1, "dst": 1, **past}]
    records += [{"op": "retire_left", "src": 2, **past}, {"op": "expire_left", "src": 3, **past}]
    records += [{"src": load, "dst": load} for load in (1, 2, 3)]
    kafka.create("offers", 1)
    kafka.write("offers", [(None, json.dumps(record)) for record in records])
    connect(cluster, "from-kafka", *on(kafka, "offers"), "--graph", "compat")
    eventually("every record", lambda: cluster.saved_updates() == len(records))
    for _ in range(2):
        result = client.matching(after=client.delete("compat", [(0, 0)]))
    assert result.graph_digest == digest([(1, 1), (2, 2), (3, 3)])
