"""Whatever becomes of its table or its server, from-postgres keeps the graph equal to the table, or stops and stays stopped."""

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
