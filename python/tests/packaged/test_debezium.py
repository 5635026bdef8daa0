"""from-kafka behind a model of Debezium that follows a real PostgreSQL."""

import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

import psycopg
import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from model_debezium import PLACEHOLDER, Debezium, Event, Record
from services import Connect, Connector, Postgres, digest, saved_position
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker
from test_postgres import postgres as postgres

from roundhouse import Client

ENDS, ID = ("src", "dst"), ("id",)
TRUSTED, BY_ID = ("--format", "debezium", "--trust-table"), ("--format", "debezium", "--row-key", "id")
UNWRAPPED = ("--format", "json", "--trust-table", "--never-truncated")


@dataclass(frozen=True)
class SetUp:
    flags: tuple[str, ...]
    primary_key: tuple[str, ...] = ENDS
    record_key: tuple[str, ...] = ENDS
    is_full: bool = False
    """Whether the table has REPLICA IDENTITY FULL."""
    partition_count: int = 1
    unwrap: str | None = None


SOUND = {
    "ends": SetUp(TRUSTED, partition_count=4),
    "full": SetUp(TRUSTED, ID, is_full=True, partition_count=4),
    "full, keyed by id": SetUp(TRUSTED, ID, ID, is_full=True),
    "row key": SetUp(BY_ID, ID, ID),
    "row key, full": SetUp(BY_ID, ID, is_full=True, partition_count=4),
    "rewrite": SetUp(UNWRAPPED, partition_count=4, unwrap="rewrite"),
    "rewrite with tombstone": SetUp(UNWRAPPED, unwrap="rewrite-with-tombstone"),
}
each_sound_set_up = pytest.mark.parametrize("set_up", SOUND.values(), ids=SOUND)


class Pipeline:
    """The table `offers`, its topic, and the graph of that name."""

    def __init__(self, cluster: Cluster, postgres: Postgres, broker: ModelBroker, connect: Connect) -> None:
        self.cluster, self.postgres, self.broker, self._connect = cluster, postgres, broker, connect
        self.client: Client = cluster.client()
        self.connector: Connector | None = None

    def make(self, set_up: SetUp) -> Debezium:
        """With 40 rows, so that each partition has some."""
        self.postgres.sql(f"""
            CREATE TABLE offers (id serial, src bigint NOT NULL, dst bigint NOT NULL, weight int NOT NULL,
                PRIMARY KEY ({",".join(set_up.primary_key)}), UNIQUE (src, dst));
            ALTER TABLE offers REPLICA IDENTITY {"FULL" if set_up.is_full else "DEFAULT"};
            INSERT INTO offers (src, dst, weight) SELECT n, 100 + n, 5 FROM generate_series(1, 40) n""")
        return self.follow(set_up)

    def follow(self, set_up: SetUp, ids: Literal["text"] | None = None, via_root: bool = False) -> Debezium:
        self.client.create_graph("offers", weighted=True, ids=ids)
        self.broker.create("offers", set_up.partition_count)
        self._flags, self.debezium = set_up.flags, Debezium(self.postgres, set_up.record_key, set_up.unwrap, via_root)
        return self.debezium

    def send(self, events: Iterable[Event]) -> Connector:
        """Starts a connector if there is none."""
        return self.send_records(self.debezium.records(events))

    def send_records(self, records: Iterable[Record]) -> Connector:
        self.broker.write("offers", records)
        words = ("from-kafka", *on(self.broker, "offers"), "--graph", "offers", *self._flags)
        self.connector = self.connector or self._connect(self.cluster, *words)
        return self.connector

    def deliver(self, events: Iterable[Event]) -> None:
        """Also waits until a result shows them."""
        self.deliver_records(self.debezium.records(events))

    def deliver_records(self, records: Iterable[Record]) -> None:
        connector, ends = self.send_records(records), [partition.end for partition in self.broker.topics["offers"]]

        def is_saved() -> bool:
            return (
                "feeding" in connector.output and saved_position(self.cluster, "offers", "offers")[1]["offsets"] == ends
            )

        eventually("the records", lambda: not connector.is_running or is_saved())
        assert connector.is_running, connector.output
        eventually("a result", lambda: self.client.matching(graph="offers").batch >= (connector.metric("batch") or 0))

    def kill(self) -> None:
        assert self.connector
        self.connector.kill()
        self.connector = None

    def check(self) -> None:
        wanted = digest(self.postgres.sql("SELECT src, dst, weight FROM offers"))
        eventually("the table's digest", lambda: self.client.matching(graph="offers").graph_digest == wanted)


@pytest.fixture
def pipeline(cluster: Cluster, postgres: Postgres, broker: ModelBroker, connect: Connect) -> Pipeline:
    return Pipeline(cluster, postgres, broker, connect)


def contend(postgres: Postgres, seed: int, first_src: Callable[[], int]) -> None:
    """Changes a few edges that others change too, so that transactions wait for each other."""
    chance = random.Random(seed)

    def statement() -> str:
        src, dst, other = first_src() + chance.randrange(4), chance.randint(1, 4), chance.randint(1, 4)
        insert = f"INSERT INTO offers (src, dst, weight) VALUES ({src}, {dst}, {other})"
        return chance.choice([
            insert,
            f"{insert} ON CONFLICT (src, dst) DO UPDATE SET weight = offers.weight + 1",
            f"DELETE FROM offers WHERE (src, dst) = ({src}, {dst})",
            f"UPDATE offers SET dst = {other} WHERE (src, dst) = ({src}, {dst})",
            f"UPDATE offers SET weight = weight + 1 WHERE src = {src}",
        ])  # fmt: skip

    with postgres.connect() as connection:
        for _ in range(150):
            with suppress(psycopg.errors.UniqueViolation, psycopg.errors.DeadlockDetected):
                connection.execute("; ".join(statement() for _ in range(chance.randint(1, 3))))


def keep_busy(postgres: Postgres, seed: int) -> None:
    """The edges move on every 20 ms, so that a later change does not hide a lost one."""

    def first_src() -> int:
        return 4 * int(time.monotonic() * 50)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda number: contend(postgres, 6 * seed + number, first_src), range(6)))


@each_sound_set_up
def test_the_graph_is_a_busy_table_whatever_is_repeated(pipeline: Pipeline, postgres: Postgres, set_up: SetUp) -> None:
    postgres.administer(
        "ALTER SYSTEM SET deadlock_timeout = 5", "ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()"
    )
    debezium, chance = pipeline.make(set_up), random.Random(1)
    pipeline.send(debezium.snapshot(lambda: keep_busy(postgres, 0)))
    for seed in (1, 2):
        keep_busy(postgres, seed)
        changes = debezium.changes()
        again, crash = sorted(chance.sample(range(len(changes)), 2))
        pipeline.deliver(changes[:crash] + changes[again:])
        pipeline.check()

    rows = postgres.sql("SELECT DISTINCT ON (dst) src, dst FROM offers WHERE dst <= 4 ORDER BY dst, src DESC")
    claims = dict(rows).items()
    assert claims and all(pipeline.client.claim(src, dst, owner=7, graph="offers").granted for src, dst in claims)
    pipeline.kill()
    pipeline.deliver(changes[again:])
    pipeline.check()
    assert pipeline.client.matching(graph="offers").claimed == len(claims)


@each_sound_set_up
def test_a_repeated_delete_and_insert_end_no_claim(pipeline: Pipeline, postgres: Postgres, set_up: SetUp) -> None:
    debezium = pipeline.make(set_up)
    listed = debezium.snapshot()
    postgres.sql("DELETE FROM offers WHERE src = 1; INSERT INTO offers (src, dst, weight) VALUES (1, 101, 9)")
    pipeline.deliver(listed + (changes := debezium.changes()))
    assert pipeline.client.claim(1, 101, owner=7, graph="offers").granted
    postgres.sql("DELETE FROM offers WHERE src = 2")
    pipeline.deliver(changes + debezium.changes())
    pipeline.check()
    assert pipeline.client.matching(graph="offers").claimed == 1


@pytest.mark.parametrize("name", ["ends", "row key", "row key, full"])
def test_a_snapshot_may_show_changes_that_also_follow_it(pipeline: Pipeline, postgres: Postgres, name: str) -> None:
    def meanwhile() -> None:
        time.sleep(0.01)
        postgres.sql("INSERT INTO offers (src, dst, weight) VALUES (50, 150, 7); DELETE FROM offers WHERE src = 1")
        postgres.sql("UPDATE offers SET dst = 200 WHERE src = 2; UPDATE offers SET dst = 201 WHERE src = 2")

    debezium = pipeline.make(SOUND[name])
    pipeline.deliver(debezium.snapshot(meanwhile) + debezium.changes())
    pipeline.check()


@pytest.mark.parametrize("is_full", [False, True])
def test_an_end_that_is_stored_out_of_line_stays(pipeline: Pipeline, postgres: Postgres, is_full: bool) -> None:
    """With a row that is wide enough, Postgres stores even a UUID so."""
    notes = "".join(f", note{number} text NOT NULL DEFAULT md5(random()::text)" for number in range(64))
    postgres.sql(f"""
        CREATE TABLE offers (id serial PRIMARY KEY, src text NOT NULL, dst text NOT NULL, weight int NOT NULL{notes});
        ALTER TABLE offers REPLICA IDENTITY {"FULL" if is_full else "DEFAULT"};
        INSERT INTO offers (src, dst, weight) SELECT n, gen_random_uuid(), 5 FROM generate_series(1, 3) n""")
    debezium = pipeline.follow(SetUp(TRUSTED if is_full else BY_ID, record_key=ID), ids="text")
    pipeline.deliver(debezium.snapshot())
    for statement in ["UPDATE offers SET weight = 6", "UPDATE offers SET src = 'new ' || src, weight = 7"]:
        postgres.sql(statement)
        changes = debezium.changes()
        assert all(change.after and change.after["dst"] == PLACEHOLDER for change in changes)
        pipeline.deliver(changes)
        pipeline.kill()
    eventually("the weights", lambda: pipeline.client.matching(graph="offers").weight == 21)
    assert sorted(pipeline.client.pairs(graph="offers")) == sorted(postgres.sql("SELECT src, dst FROM offers"))


@pytest.mark.parametrize(
    ("unwrap", "flags", "advice"),
    [
        ("drop", UNWRAPPED, "rewrite-with-tombstone"),
        ("tombstone", UNWRAPPED, "rewrite-with-tombstone"),
        ("rewrite", UNWRAPPED[:-1], "--never-truncated"),
    ],
)
def test_unwrapped_rows_that_can_lose_changes_are_refused(
    pipeline: Pipeline, unwrap: str, flags: tuple[str, ...], advice: str
) -> None:
    assert advice in pipeline.send(pipeline.make(SetUp(flags, unwrap=unwrap)).snapshot()).failure()
    assert pipeline.cluster.status()["saved_updates"].get("offers", 0) == 0


def test_a_truncation_stops_it(pipeline: Pipeline, postgres: Postgres) -> None:
    debezium = pipeline.make(SetUp(TRUSTED))
    pipeline.deliver(debezium.snapshot())
    postgres.sql("TRUNCATE offers")
    assert "truncates" in pipeline.send(debezium.changes()).failure()


@pytest.mark.parametrize("via_root", [False, True])
def test_a_partitioned_table_must_be_published_by_its_root(
    pipeline: Pipeline, postgres: Postgres, via_root: bool
) -> None:
    postgres.sql("""
        CREATE TABLE offers (src bigint, dst bigint, weight int NOT NULL, PRIMARY KEY (src, dst))
            PARTITION BY LIST (src);
        CREATE TABLE one PARTITION OF offers FOR VALUES IN (1); CREATE TABLE others PARTITION OF offers DEFAULT""")
    debezium = pipeline.follow(SetUp(TRUSTED), via_root=via_root)
    postgres.sql("INSERT INTO offers VALUES (1, 40, 5), (2, 41, 6); UPDATE offers SET src = 3 WHERE src = 1")
    if via_root:
        pipeline.deliver(debezium.changes())
        pipeline.check()
    else:
        assert "publish_via_partition_root" in pipeline.send(debezium.changes()).failure()
