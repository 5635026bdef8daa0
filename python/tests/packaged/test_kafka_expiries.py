"""What from-kafka does with expiries while the cluster is full, or its batches are manual."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Cluster, Start, eventually
from model_broker import ModelBroker
from services import Connect, digest
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker
from test_postgres_full import Gate
from test_postgres_full import gate as gate


def write(broker: ModelBroker, *records: object) -> None:
    broker.write("offers", [(None, json.dumps(record)) for record in records])


def write_an_offer_after_an_expiry(broker: ModelBroker) -> None:
    broker.create("offers")
    expiry = {"op": "expire_left", "src": 3, "until_ms": int(time.time() * 1000) - 5_000}
    write(broker, {"src": 3, "dst": 9}, expiry, {"src": 3, "dst": 3})


def test_an_offer_from_after_an_expiry_outlasts_it_although_both_waited_for_room(
    cluster: Cluster, gate: Gate, broker: ModelBroker, connect: Connect
) -> None:
    write_an_offer_after_an_expiry(broker)
    write(broker, {"op": "delete", "src": 7, "dst": 7})
    gate.is_full = True
    connect(gate, "from-kafka", *on(broker, "offers"))
    eventually("all to be read", lambda: "delete,7,7" in gate.lines())
    gate.is_full, client = False, cluster.client()
    eventually("the offer", lambda: any(line.startswith("insert,3,3") for line in gate.lines()))
    # A batch may also end between two requests by chance.
    asked = [f"{path} {body}" for path, body in gate.asked if "/batches/" in path or body]
    assert "expire_left" in asked[-3] and "/batches/" in asked[-2]
    for _ in range(2):
        result = client.matching(after=client.delete("compat", [(0, 0)]))
    assert result.graph_digest == digest([(3, 3)])


def test_an_expiry_makes_room_in_a_full_cluster(
    cluster: Cluster, gate: Gate, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    write(broker, {"src": 1, "dst": 1})
    connect(gate, "from-kafka", *on(broker, "offers"))
    eventually("the offer", lambda: cluster.client().matching().edges == 1)
    gate.is_full = True
    write(broker, {"src": 2, "dst": 2}, {"op": "expire_left", "src": 1, "ttl_ms": 100})
    eventually("room", lambda: cluster.client().matching().edges == 0)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_offer_from_after_an_expiry_outlasts_it_in_a_manual_batch(
    start: Start, broker: ModelBroker, connect: Connect, restarts: bool
) -> None:
    cluster = start(1, "--manual-batches")
    write_an_offer_after_an_expiry(broker)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    if restarts:
        eventually("the expiry", lambda: cluster.saved_updates() >= 2)
        old, connector = connector, connect(cluster, "from-kafka", *on(broker, "offers"))
        assert "taken over" in old.failure()
    eventually("every record", lambda: cluster.saved_updates() >= 3 or "waits for the close" in connector.output)
    client = cluster.client()
    client.close_batch()
    eventually("the offer", lambda: cluster.saved_updates() >= 3)
    for _ in range(2):
        result = client.matching(min_batch=client.close_batch())
    assert result.graph_digest == digest([(3, 3)])


@pytest.mark.parametrize("restarts", [False, True])
def test_no_record_waits_for_an_expiry_whose_manual_batch_is_closed(
    start: Start, broker: ModelBroker, connect: Connect, restarts: bool
) -> None:
    cluster = start(1, "--manual-batches")
    broker.create("offers")
    write(broker, {"op": "expire_left", "src": 3, "until_ms": 1})
    connector, client = connect(cluster, "from-kafka", *on(broker, "offers")), cluster.client()
    eventually("the expiry", lambda: cluster.saved_updates() >= 1)
    client.matching(min_batch=client.close_batch())
    if restarts:
        connector.kill()
        connect(cluster, "from-kafka", *on(broker, "offers"))
    write(broker, {"op": "expire_left", "src": 4, "until_ms": 1}, {"src": 3, "dst": 3})
    eventually("the offer", lambda: cluster.saved_updates() >= 3)


def test_an_expiry_holds_up_no_offer_of_another_graph(start: Start, broker: ModelBroker, connect: Connect) -> None:
    cluster = start(1, "--manual-batches")
    broker.create("offers")
    write(broker, {"in": "compat", "op": "expire_left", "src": 3, "until_ms": 1}, {"in": "routes", "src": 3, "dst": 4})
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--graph", "compat,routes", "--graph-field", "in")
    eventually("the offer", lambda: connector.metric("updates_total") == 2)


def test_a_start_after_an_expiry_does_not_wait_for_a_batch_without_updates(
    cluster: Cluster, broker: ModelBroker, connect: Connect
) -> None:
    broker.create("offers")
    for count in (1, 2):
        write(broker, {"op": "expire_left", "src": 3, "until_ms": 1})
        connector = connect(cluster, "from-kafka", *on(broker, "offers"))
        eventually("the expiry", lambda: cluster.saved_updates() >= count)  # noqa: B023
        connector.kill()


@pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/manual-batch-clears-a-later-offer.md")
def test_it_catches_up_within_one_manual_batch(start: Start, broker: ModelBroker, connect: Connect) -> None:
    cluster = start(1, "--manual-batches")
    write_an_offer_after_an_expiry(broker)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("every record", lambda: cluster.saved_updates() >= 3 or "waits for the close" in connector.output)
    if cluster.saved_updates() < 3:
        raise LookupError(connector.output)


def test_a_claimed_offer_ends_with_its_claim_although_a_later_one_follows_the_expiry(
    start: Start, broker: ModelBroker, connect: Connect
) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(3, 9)])
    with ThreadPoolExecutor() as pool:
        claim = pool.submit(client.claim, 3, 9, 7)
        eventually("the claim", lambda: cluster.saved_updates() >= 2)
        cluster.client().close_batch()
        assert claim.result().granted
    write_an_offer_after_an_expiry(broker)
    connector = connect(cluster, "from-kafka", *on(broker, "offers"), "--replay")
    eventually("every record", lambda: cluster.saved_updates() >= 5 or "waits for the close" in connector.output)
    client.close_batch()
    eventually("the offer", lambda: cluster.saved_updates() >= 5)
    client.close_batch()
    client.release(3, 9, 7)
    assert client.matching(min_batch=client.close_batch()).graph_digest == digest([(3, 3)])


STAYS = pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/late-offer-outlives-its-deadline.md")


@pytest.mark.parametrize(
    ("op", "is_repeated"),
    [("expire_left", True), *(pytest.param(op, False, marks=STAYS) for op in ("expire_left", "retire_left"))],
)
def test_an_offer_from_before_a_deadline_goes_although_it_is_saved_after(
    cluster: Cluster, broker: ModelBroker, connect: Connect, op: str, is_repeated: bool
) -> None:
    broker.create("offers")
    connect(cluster, "from-kafka", *on(broker, "offers"))
    deadline, client = json.dumps({"op": op, "src": 3, "until_ms": 2_000}), cluster.client()
    for count, record in [(1, deadline), (4, '{"src": 3, "dst": 3}' + deadline * is_repeated)]:
        broker.write("offers", [(None, record)], time_ms=1_000)
        eventually("the record", lambda: cluster.saved_updates() >= count)  # noqa: B023
        for _ in range(2):
            result = client.matching(after=client.delete("compat", [(0, 0)]))
    if result.edges:
        raise LookupError(result)
