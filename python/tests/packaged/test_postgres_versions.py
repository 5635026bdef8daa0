"""from-postgres against the oldest and the newest PostgreSQL, where those differ from the rest.

`ROUNDHOUSE_POSTGRES_DIR` names a folder that has them, as `pg13` and `pg18`. They are in conda-forge.
"""

import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from psycopg.errors import InvalidColumnReference
from services import Connect, Postgres
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres_partitions import PARTITIONS, census_count
from test_postgres_settings import copy_slowly, feeding_with
from test_postgres_stops import await_slot, rows, stop

from roundhouse import Client

EMPTIED = "CREATE TABLE part (LIKE edges INCLUDING ALL); INSERT INTO part VALUES (100, 100); TRUNCATE part"
ATTACH = "ALTER TABLE edges ATTACH PARTITION part FOR VALUES FROM (100) TO (200)"
ATTACH_IN_SAVEPOINT = f"BEGIN; SAVEPOINT a; {ATTACH}; COMMIT"
DETACH = "DELETE FROM edges_low; ALTER TABLE edges DETACH PARTITION edges_low"
STRAY_ROW = "INSERT INTO edges_low VALUES (7, 7)"


def serve(version: int) -> Iterator[Postgres]:
    if not (folder := os.environ.get("ROUNDHOUSE_POSTGRES_DIR")):
        pytest.skip("ROUNDHOUSE_POSTGRES_DIR is not set")
    yield (server := Postgres(Path(folder, f"pg{version}/bin")))
    server.close()


@pytest.fixture
def oldest() -> Iterator[Postgres]:
    yield from serve(13)


@pytest.fixture
def newest() -> Iterator[Postgres]:
    yield from serve(18)


@pytest.mark.parametrize(
    ("moves", "later"),
    [
        pytest.param([EMPTIED, ATTACH], rows(101, 1), id="attached"),
        pytest.param([f"{EMPTIED}; {ATTACH}"], rows(101, 1), id="in one transaction"),
        pytest.param([EMPTIED, ATTACH_IN_SAVEPOINT], rows(101, 1), id="in a savepoint"),
        pytest.param([DETACH, f"{STRAY_ROW}; DELETE FROM edges_low"], STRAY_ROW, id="detached"),
    ],
)
def test_an_old_server_is_followed_after_a_partition_has_moved(
    cluster: Cluster, client: Client, oldest: Postgres, connect: Connect, moves: list[str], later: str
) -> None:
    oldest.sql(f"{EDGES} {PARTITIONS.format('edges')}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(oldest))
    eventually("the first sum", lambda: census_count(connector))
    for statement in moves:
        oldest.sql(statement)
    eventually("the next sum", lambda: census_count(connector) > 1)
    await_slot(oldest)
    oldest.sql(f"{later}; {rows(1_000, 1)}")
    await_table(client, oldest)


KNOWN = pytest.mark.xfail(strict=True, raises=LookupError, reason="See docs/known-issues.md.")


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param([EMPTIED, ATTACH, rows(101, 1)], id="attached"),
        pytest.param([f"{EMPTIED}; {ATTACH}", rows(101, 1)], id="attached as it is emptied"),
        pytest.param([EMPTIED, f"{ATTACH}; {rows(101, 1)}"], id="attached as it is filled"),
        pytest.param([EMPTIED, ATTACH_IN_SAVEPOINT, rows(101, 1)], id="in a savepoint", marks=KNOWN),
        pytest.param([f"{EMPTIED}; {ATTACH}; {rows(101, 1)}"], id="all at once", marks=KNOWN),
        pytest.param([DETACH, STRAY_ROW], id="detached", marks=KNOWN),
    ],
)
def test_an_old_servers_partition_may_be_written_before_its_move_is_noticed(
    cluster: Cluster, client: Client, oldest: Postgres, connect: Connect, statements: list[str]
) -> None:
    oldest.sql(f"{EDGES} {PARTITIONS.format('edges')}; {rows(1, 1)}")
    first = connect(cluster, *feeding(oldest))
    await_table(client, oldest)
    await_slot(oldest)
    stop(first, oldest)
    for statement in statements:
        oldest.sql(statement)
    second = connect(cluster, *feeding(oldest))
    eventually("it to stop or go on", lambda: not second.is_running or "accounted for" in second.output)
    if not second.is_running:
        assert "not replicated" in second.output, second.output
        raise LookupError(second.output)
    await_table(client, oldest)


def test_an_old_servers_stream_is_not_opened_anew_for_each_created_partition(
    cluster: Cluster, client: Client, oldest: Postgres, connect: Connect
) -> None:
    oldest.sql(f"{EDGES} {PARTITIONS.format('edges')}; {rows(1, 1)}")
    first = connect(cluster, *feeding(oldest))
    await_table(client, oldest)
    stop(first, oldest)
    for at in range(100, 130):
        oldest.sql(f"CREATE TABLE part{at} PARTITION OF edges FOR VALUES FROM ({at}) TO ({at + 1}); {rows(at, 1)}")
    connect(cluster, *feeding(oldest))
    await_table(client, oldest)
    assert 0 < (oldest.folder / "log.txt").read_text().count("starting logical decoding") < 15


def test_no_transaction_timeout_ends_a_copy(
    cluster: Cluster, client: Client, newest: Postgres, connect: Connect
) -> None:
    copy_slowly(cluster, client, newest, connect, "transaction_timeout=500")


def test_no_transaction_timeout_ends_the_stream(
    cluster: Cluster, client: Client, newest: Postgres, connect: Connect
) -> None:
    newest.sql(f"{EDGES}; ALTER TABLE edges ADD note text DEFAULT repeat('x', 1000); {rows(1, 1)}")
    connector = connect(cluster, *feeding_with(newest, "transaction_timeout=500"))
    await_table(client, newest)
    await_slot(newest)
    # The server sends a transaction within one of its own, which lasts until the connector has read it.
    connector.process.send_signal(signal.SIGSTOP)
    newest.sql(rows(2, 30_000))
    time.sleep(2)
    connector.process.send_signal(signal.SIGCONT)
    await_table(client, newest)
    assert "transaction timeout" not in (newest.folder / "log.txt").read_text()


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_a_table_that_is_set_up_as_it_asks_may_gain_a_generated_column(
    cluster: Cluster, client: Client, newest: Postgres, connect: Connect, identity: str
) -> None:
    newest.sql("CREATE TABLE edges (id serial PRIMARY KEY, src bigint, dst bigint, UNIQUE (src, dst))")
    newest.sql(f"ALTER TABLE edges REPLICA IDENTITY {identity}")
    newest.sql(connect(cluster, *feeding(newest)).failure().partition("Run: ")[2])
    connect(cluster, *feeding(newest))
    await_slot(newest)
    newest.sql("INSERT INTO edges (src, dst) VALUES (1, 1)")
    newest.sql("ALTER TABLE edges ADD twice bigint GENERATED ALWAYS AS (2 * src)")
    newest.sql("UPDATE edges SET dst = 2")
    await_table(client, newest)


@pytest.mark.xfail(strict=True, raises=InvalidColumnReference, reason="See docs/known-issues.md.")
def test_a_table_that_gets_the_full_identity_later_may_gain_a_generated_column(
    cluster: Cluster, client: Client, newest: Postgres, connect: Connect
) -> None:
    newest.sql(f"{EDGES}; {rows(1, 1)}")
    connect(cluster, *feeding(newest))
    await_table(client, newest)
    newest.sql("ALTER TABLE edges REPLICA IDENTITY FULL, ADD twice bigint GENERATED ALWAYS AS (2 * src)")
    newest.sql("UPDATE edges SET dst = 2")
