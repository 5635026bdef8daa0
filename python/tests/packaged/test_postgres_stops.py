"""Whatever becomes of its table or its server, from-postgres keeps the graph equal to the table, or stops and stays stopped."""

import json
import re
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from services import Connect, Connector, Postgres, digest
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres

from roundhouse import Client


def stop(connector: Connector, postgres: Postgres) -> None:
    connector.kill()
    eventually("a free slot", lambda: postgres.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"))


@pytest.mark.parametrize("loss", ["DELETE FROM edges WHERE src = 200", "UPDATE edges SET dst = 7 WHERE src = 200"])
def test_every_partition_must_log_the_ends_of_its_old_rows(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, loss: str
) -> None:
    postgres.sql("""
        CREATE TABLE edges (id serial, src bigint, dst bigint, PRIMARY KEY (id, src), UNIQUE (src, dst))
            PARTITION BY RANGE (src);
        CREATE TABLE low PARTITION OF edges FOR VALUES FROM (0) TO (100);
        INSERT INTO edges (src, dst) VALUES (1, 1), (2, 2), (3, 3)""")

    def do_as_told() -> None:
        postgres.sql(connect(cluster, *feeding(postgres)).failure().partition("Run: ")[2])

    def add_partition(name: str, least: int) -> None:
        postgres.sql(f"""CREATE TABLE {name} PARTITION OF edges FOR VALUES FROM ({least}) TO ({least + 100});
            INSERT INTO edges (src, dst) VALUES ({least}, 1)""")

    do_as_told()
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql("DELETE FROM edges WHERE src = 1; UPDATE edges SET dst = 7 WHERE src = 2")
    await_table(client, postgres)

    # A partition that has only had inserts can still be put right.
    stop(connector, postgres)
    add_partition("middle", 100)
    do_as_told()
    postgres.sql("UPDATE edges SET dst = 7 WHERE src = 100")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)

    stop(connector, postgres)
    add_partition("high", 200)
    postgres.sql(loss)
    do_as_told()
    assert "does not say which edge went" in connect(cluster, *feeding(postgres)).failure()


def test_an_edge_is_one_row_however_its_ids_are_written(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    postgres.sql("""CREATE TABLE edges (src char(25), dst text, PRIMARY KEY (src, dst));
        INSERT INTO edges VALUES (12, 40), (7, 1), (-1, 1)""")
    connect(cluster, *feeding(postgres, "--rejects", tmp_path / "rejects"))
    eventually("the snapshot", lambda: client.matching().edges == 3)
    twins = ["007", "+7", str(2**64 - 1)]
    for twin in twins:
        postgres.sql(f"INSERT INTO edges VALUES ('{twin}', 1); DELETE FROM edges WHERE src = '{twin}'")
    postgres.sql("DELETE FROM edges WHERE src = '12'; INSERT INTO edges VALUES (13, 41)")
    eventually("the changes", lambda: client.matching().graph_digest == digest([(7, 1), (-1, 1), (13, 41)]))
    rejected = [json.loads(line)["record"]["src"].strip() for line in (tmp_path / "rejects").open()]
    assert rejected == [twin for twin in twins for _ in ("new", "old")]


def test_it_reports_no_position_to_a_slot_that_is_ahead(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """Older servers would move the slot back to it. This one only logs what it is told."""
    postgres.sql(f"{EDGES}; INSERT INTO edges VALUES (1, 2)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(connector, postgres)
    postgres.crash()
    with (postgres.folder / "data/postgresql.conf").open("a") as settings:
        settings.write("log_min_messages=debug2\n")
    postgres.start()
    postgres.sql("DELETE FROM edges")
    postgres.sql("SELECT pg_replication_slot_advance('roundhouse_compat', pg_current_wal_lsn())")
    assert "has moved past" in connect(cluster, *feeding(postgres)).failure()
    eventually("a free slot", lambda: postgres.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"))
    assert set(re.findall(r"write \S+ flush (\S+) apply", (postgres.folder / "log.txt").read_text())) <= {"0/0"}
