"""What from-postgres makes of a table whose definition changes while it is at work."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from services import Connect, Connector, Postgres, digest, edit_position, while_running
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_audits import PARTITIONED, WEIGHTED, await_weights
from test_postgres_stops import await_slot, rows, stop

from roundhouse import Client

TRADE = "ALTER TABLE {0} RENAME {1} TO spare; ALTER TABLE {0} RENAME {2} TO {1}; ALTER TABLE {0} RENAME spare TO {2}"


def test_columns_that_trade_names_for_a_while(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """As in a migration that is rolled back, since it has stopped the connector."""
    trades = {"prices": ("weight", "cents"), "ends": ("src", "dst")}

    def launch(name: str) -> Connector:
        return connect(cluster, "from-postgres", "--postgres", postgres.url, "--table", name, "--graph", name)

    def is_equal(name: str) -> bool:
        return client.matching(graph=name).graph_digest == digest(postgres.sql(f"SELECT src, dst, weight FROM {name}"))

    for name in trades:
        client.create_graph(name, "matching", weighted=True)
        postgres.sql(f"{WEIGHTED}; ALTER TABLE edges ADD cents int DEFAULT 500".replace("edges", name))
        postgres.sql(f"INSERT INTO {name} VALUES (1, 2, 5)")
    connectors = {name: launch(name) for name in trades}
    for name, columns in trades.items():
        eventually(f"the row of {name}", partial(is_equal, name))
        postgres.sql(TRADE.format(name, *columns))
        postgres.sql(f"UPDATE {name} SET weight = weight")
        assert "other columns" in connectors[name].failure()
        postgres.sql(f"{TRADE.format(name, *columns)}; INSERT INTO {name} VALUES (9, 9, 9)")
        connectors[name] = launch(name)
    assert "not replicated" in connectors["ends"].failure()
    assert cluster.status()["saved_updates"]["ends"] == 1
    eventually("the weights", partial(is_equal, "prices"))


def test_a_snapshot_takes_no_rows_of_a_table_that_has_only_borrowed_the_name(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5)")
    postgres.sql("CREATE TABLE other (LIKE edges INCLUDING ALL); INSERT INTO other VALUES (2, 2, 2)")
    words = feeding(postgres, "--graph", "berlin")
    connector = connect(cluster, *words)
    await_weights(client, postgres)
    stop(connector, postgres)
    # As if it had been killed just before its snapshot.
    eventually("that position", lambda: edit_position(cluster, "berlin", "roundhouse_berlin", snapshot={"after": None}))
    trade = "ALTER TABLE edges RENAME TO spare; ALTER TABLE other RENAME TO edges; ALTER TABLE spare RENAME TO other"
    with postgres.connect() as admin, admin.transaction():
        admin.execute(trade)
        connector = connect(cluster, *words)
        scan = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE '%ORDER BY t.%'"
        eventually("the scan", lambda: postgres.sql(scan))
    assert "another table" in connector.failure()
    assert cluster.status()["saved_updates"]["berlin"] == 1


def test_an_alteration_that_is_streamed_before_others_see_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """That is only a moment, unless the commit waits for a synchronous replica."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{PARTITIONED.format('edges')}; INSERT INTO edges VALUES (1, 1, 5)")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    postgres.administer("ALTER SYSTEM SET synchronous_standby_names = absent")
    postgres.restart()
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    eventually("the first sum", lambda: "accounted for" in connector.output)
    audit_count = connector.output.count("comparing")
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    asking = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'roundhouse' AND query LIKE '%pg_locks own%'"

    def has_come_to_it(saved_count: int) -> bool:
        is_misled = connector.output.count("comparing") > audit_count or saved_updates() > saved_count
        return is_misled or bool(postgres.sql(asking))

    def saved_updates() -> int:
        return int(cluster.status()["saved_updates"]["berlin"])

    def commit_slowly(statements: str) -> None:
        saved_count = saved_updates()
        with ThreadPoolExecutor() as pool:
            pool.submit(postgres.sql, f"SET synchronous_commit = on; {statements}")
            try:
                eventually("the commit", lambda: postgres.sql(f"SELECT 1 {waiting}"))
                eventually("its turn", partial(has_come_to_it, saved_count))
            finally:
                postgres.sql(f"SELECT pg_cancel_backend(pid) {waiting}")

    # A new partition is not taken for one that has gone, which would call for a copy.
    commit_slowly("CREATE TABLE new PARTITION OF edges DEFAULT; INSERT INTO edges VALUES (99, 98, 9)")
    await_weights(client, postgres)
    await_slot(postgres)
    assert (connector.output.count("comparing"), saved_updates()) == (audit_count, 2)

    # Once this update was saved, no audit would find its edge wrong.
    trade = TRADE.format("edges", "src", "dst")
    commit_slowly(f"{trade}; UPDATE edges SET weight = 7; {trade}")
    assert saved_updates() == 2
    assert "not replicated" in connector.failure()
    assert saved_updates() == 2


def test_ends_that_trade_names_leave_no_wrong_weight_although_the_reverse_row_is_updated(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 2, 5), (2, 1, 6)")
    words = feeding(postgres, "--graph", "berlin")
    connector = connect(cluster, *words)
    await_weights(client, postgres)
    await_slot(postgres)
    stop(connector, postgres)
    trade = TRADE.format("edges", "src", "dst")
    postgres.sql(f"{trade}; UPDATE edges SET weight = 9 WHERE weight = 5; {trade}")
    postgres.sql("UPDATE edges SET weight = 3 WHERE weight = 6")
    connect(cluster, *words)
    await_weights(client, postgres)


def test_it_lets_go_of_its_stream_while_an_alteration_stays_unseen(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """Meanwhile it checks no setting, so the server could make it the standby for which that commit waits."""
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    postgres.administer("ALTER SYSTEM SET synchronous_standby_names = absent")
    postgres.restart()
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    await_slot(postgres)
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    asking = "SELECT FROM pg_stat_activity WHERE application_name = 'roundhouse' AND query LIKE '%pg_locks own%'"
    has_let_go = (
        f"SELECT 1 FROM pg_replication_slots WHERE NOT active AND EXISTS ({asking} AND pid <> pg_backend_pid())"
    )
    with ThreadPoolExecutor() as pool:
        pool.submit(postgres.sql, f"SET synchronous_commit = on; ALTER TABLE edges ADD note text; {rows(2, 1)}")
        try:
            eventually("the commit", lambda: postgres.sql(f"SELECT 1 {waiting}"))
            eventually("the stream to end", lambda: postgres.sql(has_let_go))
            assert cluster.saved_updates() == 1 and connector.metric("retries_total") == 0
        finally:
            postgres.sql(f"SELECT pg_cancel_backend(pid) {waiting}")
    await_table(client, postgres)


def test_an_alteration_does_not_wait_for_a_connector_that_waits_for_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    """With `synchronous_standby_names = '*'`, the server may prefer the connector to its replica."""
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    postgres.administer("ALTER SYSTEM SET synchronous_standby_names = roundhouse, '*'", "SELECT pg_reload_conf()")
    eventually("the setting", lambda: postgres.sql("SHOW synchronous_standby_names") != [("",)])
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    with postgres.replica(tmp_path), ThreadPoolExecutor() as pool:
        migration = f"SET synchronous_commit = on; ALTER TABLE edges ADD note text; {rows(2, 1)}"
        try:
            eventually("the commit", pool.submit(postgres.sql, migration).done)
        finally:
            postgres.sql(f"SELECT pg_cancel_backend(pid) {waiting}")
    eventually("its advice", lambda: "synchronous_standby_names" in connector.output)
    postgres.administer("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()")
    await_table(client, postgres)
    assert connector.is_running


# An audit asks this between its census and its lookups. So whoever has the lock can hold it up there.
PAUSE = """CREATE FUNCTION public.format_type(oid, int) RETURNS text LANGUAGE sql
        AS 'SELECT pg_advisory_xact_lock_shared(7); SELECT pg_catalog.format_type($1, $2)';
    ALTER ROLE feed SET search_path = public, pg_catalog"""
ATTACH = "ALTER TABLE edges ATTACH PARTITION high FOR VALUES FROM (50) TO (99)"
DETACH = "ALTER TABLE edges DETACH PARTITION high"


@pytest.mark.parametrize(("first", "second"), [(ATTACH, DETACH), (DETACH, ATTACH)], ids=["comes", "goes"])
def test_a_partition_that_moves_again_during_an_audit(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, first: str, second: str
) -> None:
    """If the change of its edge were saved, and it moved back, no later audit would find the graph wrong."""
    postgres.sql(f"""{PAUSE}; {EDGES} PARTITION BY RANGE (src); CREATE TABLE rest PARTITION OF edges DEFAULT;
        {rows(1, 1)}; CREATE TABLE high (LIKE edges); INSERT INTO high VALUES (50, 50)""")
    postgres.sql(ATTACH if first == DETACH else "")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    await_slot(postgres)
    stop(connector, postgres)
    saved_count, insert, delete = cluster.saved_updates(), rows(50, 1), "DELETE FROM edges WHERE src = 50"
    for statement in [first, *([delete, insert] if first == ATTACH else [insert, delete]), second]:
        postgres.sql(statement)
    with postgres.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        connector = connect(cluster, *feeding(postgres))
        eventually("its lookups", lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'advisory'"))
        postgres.sql(first)
    assert "replicated" in connector.failure()
    assert cluster.saved_updates() == saved_count


def test_it_refuses_to_be_a_synchronous_standby(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    def name_standbys(names: str) -> None:
        postgres.administer(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'", "SELECT pg_reload_conf()")
        eventually("the setting", lambda: postgres.sql("SHOW synchronous_standby_names") == [(names,)])

    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    for names in ["roundhouse", "*", 'ANY 1 (east,"Roundhouse")', "FIRST 2(*)"]:
        name_standbys(names)
        assert "Name the replicas" in connect(cluster, *feeding(postgres)).failure()
    assert not postgres.sql("SELECT 1 FROM pg_replication_slots")
    name_standbys("roundhouse_east, old_roundhouse")
    connect(cluster, *feeding(postgres))
    await_table(client, postgres)


ROLLING = f"""{EDGES} PARTITION BY RANGE (src);
    CREATE TABLE low PARTITION OF edges FOR VALUES FROM (0) TO (100);
    CREATE TABLE rest PARTITION OF edges DEFAULT; {rows(1, 1)}"""
RETUNE = "ALTER TABLE edges ALTER src SET STATISTICS 50"
ROLL = "LOCK edges; DROP TABLE rest; CREATE TABLE rest PARTITION OF edges DEFAULT"


def while_altered(postgres: Postgres, statement: str, work: Callable[[], object]) -> None:
    """The statement's next transaction is always under way, so it also comes within each wait for those."""
    with postgres.connect() as one, postgres.connect() as other:
        turns = itertools.cycle([(one, other), (other, one)])
        one.execute("BEGIN; SELECT txid_current()")

        def alter() -> None:
            present, following = next(turns)
            following.execute("BEGIN; SELECT txid_current()")
            present.execute(f"{statement}; COMMIT")

        while_running(work, alter)


@pytest.mark.parametrize("statement", [RETUNE, ROLL], ids=["column", "partition"])
def test_it_keeps_up_with_a_table_that_is_altered_all_the_time(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, statement: str
) -> None:
    postgres.sql(ROLLING)
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)

    def write() -> None:
        eventually("an audit", lambda: "comparing" in connector.output)
        postgres.sql(f"{rows(2, 1)}; DELETE FROM edges WHERE src = 1")
        await_table(client, postgres)
        await_slot(postgres)

    while_altered(postgres, statement, write)
    assert cluster.saved_updates() == 3


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")


@pytest.mark.parametrize("statement", [RETUNE, pytest.param(ROLL, marks=KNOWN_ISSUE)], ids=["column", "partition"])
def test_it_copies_a_table_that_is_altered_all_the_time(
    cluster: Cluster, postgres: Postgres, connect: Connect, statement: str
) -> None:
    postgres.sql(f"{ROLLING}; CREATE PUBLICATION roundhouse_compat FOR TABLE edges WITH (publish_via_partition_root)")

    def copy() -> None:
        connector = connect(cluster, *feeding(postgres))
        eventually("four attempts", lambda: "is read" in connector.output or connector.output.count("under way") > 4)
        assert "is read" in connector.output

    while_altered(postgres, statement, copy)


def test_an_old_slot_serves_a_publication_that_is_made_during_a_transaction(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(EDGES)
    postgres.sql("SELECT pg_create_logical_replication_slot('roundhouse_compat', 'pgoutput')")
    with postgres.connect() as writer, writer.transaction():
        writer.execute(rows(1, 1))
        connector = connect(cluster, *feeding(postgres))
        eventually("its wait", lambda: "waiting for" in connector.output)
    eventually("the snapshot", lambda: "is read" in connector.output or "trying again" in connector.output)
    assert "is read" in connector.output
    postgres.sql(rows(2, 1))
    await_table(client, postgres)
