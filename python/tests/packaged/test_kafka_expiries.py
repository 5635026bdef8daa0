"""What from-kafka does with expiries while the cluster is full, or its batches are manual."""

import json
import time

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


@pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/expiries-in-a-full-cluster.md")
def test_an_offer_from_after_an_expiry_outlasts_it_in_a_manual_batch(
    start: Start, broker: ModelBroker, connect: Connect
) -> None:
    cluster = start(1, "--manual-batches")
    write_an_offer_after_an_expiry(broker)
    connect(cluster, "from-kafka", *on(broker, "offers"))
    eventually("every record", lambda: cluster.saved_updates() >= 3)
    client = cluster.client()
    for _ in range(2):
        result = client.matching(min_batch=client.close_batch())
    if result.graph_digest != digest([(3, 3)]):
        raise LookupError(result)
