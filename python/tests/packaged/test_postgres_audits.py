"""Where the catalogue cannot tell upkeep from a change that was not replicated, from-postgres lets the rows decide."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg
import pytest
from conftest import Cluster, eventually
from services import Connect, Connector, Postgres, digest, edit_position, while_running
from services import connect as connect
from test_postgres import await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_stops import NEW_SLOT, await_slot, filler, rows, stop

from roundhouse import Client

INDEX = "CREATE UNIQUE INDEX {0}_ends ON {0} (src, dst)"
TABLE = "CREATE TABLE {0} (src int, dst int){1}; " + INDEX + "; ALTER TABLE {0} REPLICA IDENTITY FULL"
WEIGHTED = "CREATE TABLE edges (src int, dst int, weight int, PRIMARY KEY (src, dst))"


def await_weights(client: Client, postgres: Postgres) -> None:
    wanted = digest(postgres.sql("SELECT * FROM edges WHERE weight > 0"))
    eventually("the weights", lambda: client.matching(graph="berlin").graph_digest == wanted)


@pytest.mark.parametrize("is_running", [True, False])
def test_it_applies_nothing_after_a_change_that_was_not_replicated(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_running: bool
) -> None:
    twin = "DROP INDEX {0}_ends; INSERT INTO {0} VALUES (1, 1); "
    cases = {
        "rewritten": ("rewritten", "ALTER TABLE {0} ALTER src TYPE int USING src + 1"),
        "swapped": ("rewritten", "ALTER TABLE {0} ALTER src TYPE int USING dst, ALTER dst TYPE int USING src"),
        "deleted": ("same edge, (1, 1)", twin + "DELETE FROM {0} WHERE ctid = '(0,1)'; " + INDEX),
        "moved": ("same edge, (1, 1)", twin + "UPDATE {0} SET dst = 5 WHERE ctid = '(0,1)'; " + INDEX),
    }  # fmt: skip

    def launch(name: str) -> Connector:
        return connect(cluster, "from-postgres", "--postgres", postgres.url, "--table", name, "--graph", name)

    for name in cases:
        client.create_graph(name)
        postgres.sql(f"{TABLE.format(name, '')}; INSERT INTO {name} VALUES (1, 1), (2, 3)")
    connectors = {name: launch(name) for name in cases}
    eventually("the rows", lambda: all(cluster.status()["saved_updates"][name] == 2 for name in cases))
    for name, (_, change) in cases.items():
        if not is_running:
            connectors[name].kill()
        postgres.sql(f"{change.format(name)}; INSERT INTO {name} VALUES (9, 9)")
        connectors[name] = connectors[name] if is_running else launch(name)
    for name, (words, _) in cases.items():
        assert words in connectors[name].failure(), name
        assert "stopped for good" in launch(name).failure(), name
        assert cluster.status()["saved_updates"][name] == 2, name


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_upkeep_that_looks_the_same_stops_nothing(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_partitioned: bool
) -> None:
    postgres.sql(TABLE.format("edges", " PARTITION BY RANGE (src)" * is_partitioned))
    if is_partitioned:
        postgres.sql("CREATE TABLE rest PARTITION OF edges DEFAULT; ALTER TABLE rest REPLICA IDENTITY FULL")
    postgres.sql(rows(1, 100))
    connector, turns, count = connect(cluster, *feeding(postgres)), itertools.count(), 100
    await_slot(postgres)

    def change() -> None:
        """The same edges go and come all the time."""
        nonlocal count
        src = 1 + next(turns) % 3
        postgres.sql(f"DELETE FROM edges WHERE src = {src}")
        postgres.sql(rows(src, 1))
        count += 2

    def keep_up() -> None:
        nonlocal connector
        remake = f"DROP INDEX edges_ends; {INDEX.format('edges')}"
        for statement in ["ALTER TABLE edges ALTER dst TYPE bigint", remake]:
            audit_count = connector.output.count("comparing")
            postgres.sql(statement)
            eventually("an audit", lambda: connector.output.count("comparing") > audit_count)  # noqa: B023
            await_slot(postgres)
        stop(connector, postgres)
        for statement in [
            "REINDEX TABLE CONCURRENTLY edges",
            "VACUUM FULL edges",
            "ALTER TABLE edges ALTER dst TYPE int",
        ]:
            postgres.sql(statement)
        connector = connect(cluster, *feeding(postgres))
        await_slot(postgres)

    while_running(keep_up, change)
    await_slot(postgres)
    await_table(client, postgres)
    assert cluster.saved_updates() == count


def test_weights_that_were_rewritten_are_copied_again(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6), (3, 3, 7)")
    words = feeding(postgres, "--graph", "berlin", "--rejects", tmp_path / "rejects")
    connector = connect(cluster, *words)
    await_weights(client, postgres)
    assert client.claim(1, 1, 7, graph="berlin")
    postgres.sql("ALTER TABLE edges ALTER weight TYPE bigint USING nullif(weight, 6) * 100")
    await_weights(client, postgres)

    # The stream has this row only with its old weight.
    stop(connector, postgres)
    postgres.sql("INSERT INTO edges VALUES (4, 4, 8); ALTER TABLE edges ALTER weight TYPE bigint USING weight + 1")
    connect(cluster, *words)
    await_weights(client, postgres)
    await_slot(postgres)
    await_weights(client, postgres)
    assert client.matching(graph="berlin").claimed == 1


@pytest.mark.parametrize("change", ["DELETE FROM edges WHERE src = 1", "UPDATE edges SET weight = 9"])
def test_a_table_that_was_unlogged_for_a_while(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, change: str
) -> None:
    """Postgres allows that unless a publication names the table."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    with psycopg.connect(host=str(postgres.folder), port=postgres.port, user="postgres", dbname="freight") as admin:
        admin.execute("CREATE PUBLICATION roundhouse_berlin FOR ALL TABLES")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    stop(connector, postgres)
    for statement in ["ALTER TABLE edges SET UNLOGGED", change, "ALTER TABLE edges SET LOGGED"]:
        postgres.sql(statement)
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    if "DELETE" in change:
        assert "not replicated" in connector.failure()
    else:
        await_weights(client, postgres)


def test_a_partition_that_is_exchanged_for_one_with_other_weights(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"""{WEIGHTED} PARTITION BY RANGE (src);
        CREATE TABLE old PARTITION OF edges FOR VALUES FROM (0) TO (9);
        INSERT INTO edges VALUES (1, 1, 5)""")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)

    # One that only comes is no reason to copy anything.
    postgres.sql("CREATE TABLE more PARTITION OF edges FOR VALUES FROM (9) TO (99)")
    postgres.sql("INSERT INTO edges VALUES (9, 9, 9)")
    await_weights(client, postgres)
    await_slot(postgres)
    assert cluster.status()["saved_updates"]["berlin"] == 2

    # Nor is one that has rows when it is first seen. A running connector might get those before it can see that.
    stop(connector, postgres)
    postgres.sql("""CREATE TABLE high PARTITION OF edges FOR VALUES FROM (100) TO (999);
        INSERT INTO edges VALUES (100, 100, 8)""")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    await_slot(postgres)
    assert cluster.status()["saved_updates"]["berlin"] == 3

    postgres.sql("""CREATE TABLE new (LIKE edges); INSERT INTO new VALUES (1, 1, 50); DROP TABLE old;
        ALTER TABLE edges ATTACH PARTITION new FOR VALUES FROM (0) TO (9)""")
    await_weights(client, postgres)
    await_slot(postgres)

    # Only the stream tells of this one.
    stop(connector, postgres)
    postgres.sql("CREATE TABLE brief PARTITION OF edges DEFAULT; INSERT INTO edges VALUES (99, 99, 1)")
    postgres.sql("""CREATE TABLE last (LIKE edges); INSERT INTO last VALUES (99, 99, 2); DROP TABLE brief;
        ALTER TABLE edges ATTACH PARTITION last DEFAULT""")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    await_slot(postgres)
    assert connector.output.count("is read") == 1


def test_a_lost_weight_of_a_table_that_was_once_rewritten_is_put_right(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """Its rows' versions do not prove that the server has gone back."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5)")
    postgres.sql("VACUUM FULL edges")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    postgres.save_copy()
    postgres.sql("UPDATE edges SET weight = 6")
    postgres.sql(filler(1_000_000))
    await_slot(postgres)
    await_weights(client, postgres)
    connector.kill()

    postgres.go_back()
    for statement in [filler(100_000), NEW_SLOT.replace("compat", "berlin"), filler(3_000_000)]:
        postgres.sql(statement)
    connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_restore_that_loses_only_a_weight_behind_a_slot_made_by_hand(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_lost: bool
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5)")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    changes = "UPDATE edges SET weight = 6; INSERT INTO edges VALUES (2, 2, 2); DELETE FROM edges WHERE src = 2"
    postgres.sql(changes * (not is_lost))
    await_slot(postgres)
    postgres.save_copy()
    postgres.sql(changes * is_lost)
    postgres.sql(filler(1_000_000))
    await_slot(postgres)
    connector.kill()

    postgres.go_back()
    new_slot = NEW_SLOT.replace("compat", "berlin")
    for statement in [filler(100_000), new_slot, filler(3_000_000), "INSERT INTO edges VALUES (9, 9, 9)"]:
        postgres.sql(statement)
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    eventually("the last row", lambda: client.matching(graph="berlin").edges == 2 or not connector.is_running)
    assert connector.is_running != is_lost


def test_an_audit_needs_only_the_columns_that_are_fed(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; REVOKE SELECT ON edges FROM feed; GRANT SELECT (src, dst, weight) ON edges TO feed")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    for statement in [filler(1), "INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)", filler(1)]:
        postgres.sql(statement)
        await_slot(postgres)
    stop(connector, postgres)
    postgres.sql("SELECT pg_copy_logical_replication_slot('roundhouse_berlin', 'saved')")
    postgres.restart()
    # A restart may set a slot back, and the stream alone would then prove the server's past.
    postgres.sql("SELECT pg_drop_replication_slot('roundhouse_berlin')")
    postgres.sql("SELECT pg_copy_logical_replication_slot('saved', 'roundhouse_berlin')")
    postgres.sql("DELETE FROM edges WHERE src = 1")
    postgres.sql("REINDEX TABLE CONCURRENTLY edges")
    connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)


def test_a_copy_waits_for_a_commit_that_is_streamed_before_others_see_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """So it is while it waits for a synchronous replica. The copy would bring back what it has deleted."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    postgres.administer("ALTER SYSTEM SET synchronous_standby_names = absent")
    postgres.restart()
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    stop(connector, postgres)
    postgres.sql("ALTER TABLE edges ALTER weight TYPE int USING weight + 1")
    with ThreadPoolExecutor() as pool:
        pool.submit(postgres.sql, "SET synchronous_commit = on; DELETE FROM edges WHERE src = 1")
        waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        try:
            eventually("the commit", lambda: postgres.sql(f"SELECT 1 {waiting}"))
            connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
            eventually("the copy", lambda: "is read" in connector.output or "waiting for" in connector.output)
        finally:
            postgres.sql(f"SELECT pg_cancel_backend(pid) {waiting}")
    postgres.sql("INSERT INTO edges VALUES (9, 9, 9)")
    await_weights(client, postgres)


def test_an_audit_waits_for_no_transaction_on_another_table(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{TABLE.format('edges', '')}; {rows(1, 1)}; CREATE TABLE other (x int)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    with postgres.connect() as other, other.transaction():
        other.execute("INSERT INTO other VALUES (1)")
        postgres.sql("ALTER TABLE edges ALTER src TYPE int USING src + 1")
        assert "rewritten" in connector.failure()


PARTITIONED = """CREATE TABLE {0} (src int, dst int, weight int, PRIMARY KEY (src, dst)) PARTITION BY RANGE (src);
    CREATE TABLE {0}_old PARTITION OF {0} FOR VALUES FROM (0) TO (50)"""
ATTACH = "ALTER TABLE {0} ATTACH PARTITION {0}_new FOR VALUES FROM (50) TO (99)"
DETACH = "ALTER TABLE {0} DETACH PARTITION {0}_new"
FILLED = "CREATE TABLE {0}_new (LIKE {0}); INSERT INTO {0}_new VALUES (50, 50, 5)"


def test_what_is_done_and_undone_while_it_is_away(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """Each leaves the checksum as it would have been."""
    shift = "ALTER TABLE {0} ALTER dst TYPE int USING "
    new = "CREATE TABLE {0}_new PARTITION OF {0} FOR VALUES FROM (50) TO (99); INSERT INTO {0} VALUES (50, 50, 5)"
    reprice = "UPDATE {0}_new SET weight = 50"
    stops = {
        "gained": [shift + "dst + 5", "UPDATE {0} SET weight = weight", shift + "dst - 5"],
        "visited": [FILLED, ATTACH, reprice, DETACH],
    }
    copies = {
        "permuted": [shift + "3 - dst"],
        "unlogged": [new, "ALTER TABLE {0}_new SET UNLOGGED", reprice, "ALTER TABLE {0}_new SET LOGGED"],
        "detached": [new, DETACH, reprice, ATTACH],
    }

    def launch(name: str) -> Connector:
        return connect(cluster, "from-postgres", "--postgres", postgres.url, "--table", name, "--graph", name)

    def is_equal(name: str) -> bool:
        return client.matching(graph=name).graph_digest == digest(postgres.sql(f"TABLE {name}"))

    for name in stops | copies:
        client.create_graph(name, "matching", weighted=True)
        table = WEIGHTED.replace("edges", name) if name in ("gained", "permuted") else PARTITIONED.format(name)
        postgres.sql(f"{table}; INSERT INTO {name} VALUES (1, 1, 5), (1, 2, 6)")
    connectors = {name: launch(name) for name in stops | copies}
    for name, statements in (stops | copies).items():
        eventually(f"the rows of {name}", partial(is_equal, name))
        connectors[name].kill()
        for statement in [*statements, "INSERT INTO {0} VALUES (9, 9, 9)"]:
            postgres.sql(statement.format(name))
        connectors[name] = launch(name)
    for name in stops:
        assert "not replicated" in connectors[name].failure(), name
        assert cluster.status()["saved_updates"][name] == 2, name
    for name in copies:
        eventually(f"the weights of {name}", partial(is_equal, name))


def test_a_snapshot_takes_no_rows_of_a_partition_that_is_only_visiting(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """It comes after the last look at the catalogue, and would be gone by the next."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{PARTITIONED}; {FILLED}; INSERT INTO edges VALUES (1, 1, 5)".format("edges"))
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    stop(connector, postgres)
    # As if it had been killed just before its snapshot.
    eventually("that position", lambda: edit_position(cluster, "berlin", "roundhouse_berlin", snapshot={"after": None}))
    with postgres.connect() as admin, admin.transaction():
        admin.execute("LOCK edges")
        connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
        scan = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE '%ORDER BY t.%'"
        eventually("the scan", lambda: postgres.sql(scan))
        admin.execute(ATTACH.format("edges"))
    assert "partition" in connector.failure()
    assert cluster.status()["saved_updates"]["berlin"] == 1


@pytest.mark.parametrize("is_lost", [True, False])
def test_weights_that_a_restored_server_has_and_its_new_slot_lacks(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_lost: bool
) -> None:
    """The lost change is of a transaction that began before the row was made. Or none is lost, and one is skipped."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5)")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    with postgres.connect() as early, early.transaction():
        early.execute("SELECT txid_current()")
        postgres.sql("INSERT INTO edges VALUES (2, 2, 2)")
        postgres.back_up()
        early.execute("UPDATE edges SET weight = 3 WHERE src = 2" * is_lost)
    postgres.sql(filler(1_000_000))
    await_slot(postgres)
    connector.kill()

    postgres.go_back()
    postgres.sql("UPDATE edges SET weight = 6 WHERE src = 1" * (not is_lost))
    new_slot = "SELECT pg_create_logical_replication_slot('roundhouse_berlin', 'pgoutput')"
    for statement in [filler(100_000), new_slot, filler(3_000_000)]:
        postgres.sql(statement)
    connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
