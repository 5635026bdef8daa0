"""Postgres replicates nothing of a partition that comes or goes. from-postgres stops if it had rows, and only then."""

import itertools

import pytest
from conftest import Cluster, eventually
from services import Connect, Connector, Postgres, while_running
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_stops import await_slot, filler, rows, stop

from roundhouse import Client

PARTITIONS = """PARTITION BY RANGE (src);
    CREATE TABLE {0}_low PARTITION OF {0} FOR VALUES FROM (0) TO (100);
    CREATE TABLE {0}_high PARTITION OF {0} FOR VALUES FROM (1000) TO (MAXVALUE)"""


def census_count(connector: Connector) -> int:
    assert connector.is_running, connector.output
    return connector.output.count("accounted for")


@pytest.mark.parametrize("is_running", [True, False])
def test_rows_that_come_or_go_with_a_partition_stop_it(
    cluster: Cluster, postgres: Postgres, connect: Connect, is_running: bool
) -> None:
    attach = """CREATE TABLE {0}_new (LIKE {0}); INSERT INTO {0}_new VALUES (2, 2);
        ALTER TABLE {0} ATTACH PARTITION {0}_new FOR VALUES FROM (2) TO (100)"""
    cases = {
        "attached": attach.replace("(2, 2)", "(200, 2)").replace("(2) TO (100)", "(200) TO (300)"),
        "detached": "ALTER TABLE {0} DETACH PARTITION {0}_low",
        "dropped": "DROP TABLE {0}_low",
        "truncated": "TRUNCATE {0}_low",
        "swapped": "DROP TABLE {0}_low; " + attach,
    }

    def launch(name: str) -> Connector:
        return connect(cluster, "from-postgres", "--postgres", postgres.url, "--table", name, "--graph", name)

    for name in cases:
        cluster.client().create_graph(name)
        postgres.sql(f"{EDGES.replace('edges', name)} {PARTITIONS.format(name)}; INSERT INTO {name} VALUES (1, 1)")
    connectors = {name: launch(name) for name in cases}
    eventually("the first sums", lambda: all(map(census_count, connectors.values())))
    postgres.sql(filler(1))
    [(end,)] = postgres.sql("SELECT pg_current_wal_flush_lsn()::text")
    behind = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn < '{end}'"
    eventually("the sums to be saved", lambda: not postgres.sql(behind))
    for name, change in cases.items():
        if not is_running:
            connectors[name].kill()
        postgres.sql(change.format(name))
        connectors[name] = connectors[name] if is_running else launch(name)
    for name, connector in connectors.items():
        assert "not replicated" in connector.failure(), name
        assert "stopped for good" in launch(name).failure(), name


@pytest.mark.parametrize("upkeep", ["DROP TABLE edges_low", "TRUNCATE edges_low"])
def test_no_change_is_saved_that_follows_the_loss_of_a_partitions_rows(
    cluster: Cluster, postgres: Postgres, connect: Connect, upkeep: str
) -> None:
    postgres.sql(f"{EDGES} {PARTITIONS.format('edges')}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres))
    eventually("the first sum", lambda: census_count(connector))
    with postgres.connect() as admin:
        admin.execute(rows(1_000, 1))
        eventually("the row", lambda: cluster.saved_updates() == 2)
        admin.execute(upkeep)
        admin.execute(rows(1_001, 1))
    assert "not replicated" in connector.failure() and cluster.saved_updates() == 2


def test_it_outlasts_the_upkeep_of_partitions_under_load(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES} {PARTITIONS.format('edges')}; {rows(1, 50)}; {rows(1_000, 30_000)}")
    connector, turns = connect(cluster, *feeding(postgres)), itertools.count(100_000, 10)

    def change() -> None:
        first = next(turns)
        postgres.sql(f"{rows(first, 10)}; UPDATE edges SET dst = 0 WHERE src = {first}")
        postgres.sql(f"DELETE FROM edges WHERE src = {first + 1}")

    def keep_up() -> None:
        eventually("the first sum", lambda: census_count(connector))
        for statements in [
            ["CREATE TABLE later PARTITION OF edges FOR VALUES FROM (100) TO (200)", rows(100, 5)],
            ["UPDATE edges SET src = src + 110 WHERE src < 10", "VACUUM FULL edges"],
            ["DELETE FROM edges WHERE src < 100 OR src BETWEEN 1000 AND 21000", "DROP TABLE edges_low"],
        ]:
            count = census_count(connector)
            for statement in statements:
                postgres.sql(statement)
            eventually("the next sum", lambda: census_count(connector) > count)  # noqa: B023

    while_running(keep_up, change)
    await_slot(postgres)
    stop(connector, postgres)
    change()
    second = connect(cluster, *feeding(postgres))
    eventually("its sum", lambda: census_count(second))
    await_table(client, postgres)


PARENT = (
    f"{EDGES.replace('edges', 'parent')} PARTITION BY RANGE (src); ALTER TABLE parent ATTACH PARTITION edges DEFAULT"
)
JOIN, LEAVE = (f"ALTER PUBLICATION roundhouse_compat {verb} TABLE parent" for verb in ("ADD", "DROP"))


@pytest.mark.parametrize("meanwhile", ["INSERT INTO edges VALUES (2, 2)", "TRUNCATE parent", "TRUNCATE edges"])
def test_changes_that_were_published_as_a_parents_stop_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, meanwhile: str
) -> None:
    postgres.sql(f"{EDGES}; {PARENT}; INSERT INTO edges VALUES (1, 1)")
    first = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(first, postgres)
    for statement in [JOIN, meanwhile, LEAVE, "INSERT INTO edges VALUES (3, 3)"]:
        postgres.sql(statement)
    for _ in range(2):
        assert "Drop the graph" in connect(cluster, *feeding(postgres)).failure()

    client.drop_graph("compat")
    client.create_graph("compat")
    connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql("INSERT INTO edges VALUES (4, 4)")
    await_table(client, postgres)


def test_changes_of_a_parent_that_came_after_its_start_stop_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; INSERT INTO edges VALUES (1, 1)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql(f"{PARENT}; INSERT INTO edges VALUES (2, 2)")
    await_table(client, postgres)
    postgres.sql(f"{JOIN}; INSERT INTO edges VALUES (3, 3); {LEAVE}")
    assert "Drop the graph" in connector.failure()


def test_a_former_parent_may_join_the_publication(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {EDGES.replace('edges', 'parent')} PARTITION BY RANGE (src)")
    postgres.sql("ALTER TABLE parent ATTACH PARTITION edges DEFAULT; INSERT INTO edges VALUES (1, 1)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql("ALTER TABLE parent DETACH PARTITION edges; CREATE TABLE other PARTITION OF parent DEFAULT")
    eventually("it to notice", lambda: "attached or detached" in connector.output)
    postgres.sql("ALTER PUBLICATION roundhouse_compat ADD TABLE parent")
    postgres.sql("INSERT INTO parent VALUES (5, 5); TRUNCATE parent; INSERT INTO edges VALUES (3, 3)")
    await_table(client, postgres)
    assert connector.is_running, connector.output


def test_a_former_parent_may_join_in_the_transaction_that_detaches_the_table(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {EDGES.replace('edges', 'parent')} PARTITION BY RANGE (src)")
    postgres.sql("ALTER TABLE parent ATTACH PARTITION edges DEFAULT; INSERT INTO edges VALUES (1, 1)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql(
        "ALTER TABLE parent DETACH PARTITION edges; CREATE TABLE other PARTITION OF parent DEFAULT;"
        "ALTER PUBLICATION roundhouse_compat ADD TABLE parent; INSERT INTO parent VALUES (5, 5)"
    )
    postgres.sql("INSERT INTO edges VALUES (3, 3)")
    eventually("it to stop or go on", lambda: not connector.is_running or client.matching().edges == 2)
    assert client.matching().edges == 2, connector.output


def test_it_may_be_attached_while_it_is_down_to_a_table_that_was_published_meanwhile(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {EDGES.replace('edges', 'parent')} PARTITION BY RANGE (src)")
    postgres.sql(
        "CREATE TABLE other PARTITION OF parent FOR VALUES FROM (100) TO (200); INSERT INTO edges VALUES (1, 1)"
    )
    first = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(first, postgres)
    attach = "ALTER TABLE parent ATTACH PARTITION edges DEFAULT"
    for statement in [JOIN, "INSERT INTO parent VALUES (100, 100)", LEAVE, attach, "INSERT INTO edges VALUES (3, 3)"]:
        postgres.sql(statement)
    second = connect(cluster, *feeding(postgres))
    eventually("it to stop or go on", lambda: not second.is_running or client.matching().edges == 2)
    assert second.is_running, second.output
    await_table(client, postgres)


def test_it_may_be_attached_to_a_table_that_has_just_left_the_publication(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {EDGES.replace('edges', 'parent')} PARTITION BY RANGE (src)")
    postgres.sql("CREATE TABLE other PARTITION OF parent FOR VALUES FROM (100) TO (200)")
    postgres.sql("INSERT INTO edges VALUES (1, 1)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql("ALTER PUBLICATION roundhouse_compat ADD TABLE parent")
    postgres.sql("INSERT INTO parent VALUES (100, 100)")
    postgres.sql("ALTER PUBLICATION roundhouse_compat DROP TABLE parent")
    postgres.sql("ALTER TABLE parent ATTACH PARTITION edges DEFAULT")
    eventually("it to notice", lambda: "attached or detached" in connector.output)
    postgres.sql("INSERT INTO edges VALUES (3, 3)")
    eventually("it to stop or go on", lambda: not connector.is_running or client.matching().edges == 2)
    assert connector.is_running, connector.output
