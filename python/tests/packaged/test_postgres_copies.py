"""from-postgres copies a table again only if it must, and no copy leaves the edge of a row that has gone."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from services import Connect, Postgres, edit_position
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_audits import WEIGHTED, await_weights
from test_postgres_stops import NEW_SLOT, await_slot, filler, rows, stop

from roundhouse import Client


def test_a_delete_that_waits_for_a_replica_during_the_copy_takes_its_edge(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 2)}")
    postgres.administer("ALTER ROLE ALL SET synchronous_commit = local")
    postgres.administer("ALTER SYSTEM SET synchronous_standby_names = absent")
    postgres.restart()
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(connector, postgres)
    # As if it had been killed within its snapshot.
    snapshot = {"after": ["0", "0"]}
    eventually("that position", lambda: edit_position(cluster, "compat", "roundhouse_compat", snapshot=snapshot))
    waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    asking = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'roundhouse' AND query ~ 'transactionid.* ANY'"
    asking += " AND query !~ 'virtualtransaction'"
    with ThreadPoolExecutor() as pool:
        pool.submit(postgres.sql, "SET synchronous_commit = on; DELETE FROM edges WHERE src = 1")
        try:
            eventually("the commit", lambda: postgres.sql(f"SELECT 1 {waiting}"))
            connect(cluster, *feeding(postgres))
            eventually("the delete to be streamed", lambda: cluster.saved_updates() > 4 or postgres.sql(asking))
        finally:
            postgres.sql(f"SELECT pg_cancel_backend(pid) {waiting}")
    postgres.sql(rows(9, 1))
    await_table(client, postgres)


@pytest.mark.parametrize(
    "last_change",
    [
        "DELETE FROM edges WHERE src = 2",
        "BEGIN; SAVEPOINT inner_; UPDATE edges SET weight = 7 WHERE src = 2; COMMIT",
        "INSERT INTO edges VALUES (3, 3, -1); DELETE FROM edges WHERE src > 1",
        "ALTER TABLE edges ADD COLUMN id bigserial",
        pytest.param(
            "UPDATE edges SET weight = 7 WHERE src = 2; REVOKE SELECT ON edges FROM feed; "
            "GRANT SELECT (src, dst, weight) ON edges TO feed",
            marks=pytest.mark.xfail(
                strict=True, raises=LookupError, reason="journal/bugs/restart-applies-rows-again.md"
            ),
        ),
    ],
    ids=["a delete", "in a savepoint", "a rejected row", "a rewrite", "a grant on columns"],
)
def test_a_restart_of_the_server_brings_no_edge_back_that_a_client_has_deleted(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path, last_change: str
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    words = feeding(postgres, "--graph", "berlin", "--rejects", str(tmp_path / "rejects"))
    connector = connect(cluster, *words)
    for statement in [filler(1), last_change, filler(1)]:
        await_slot(postgres)
        postgres.sql(statement)
    await_slot(postgres)
    client.delete("berlin", [(1, 1)])
    # The restart sets the slot back to where it was last written to the disk. This makes sure that it is here.
    postgres.sql("SELECT pg_copy_logical_replication_slot('roundhouse_berlin', 'saved')")
    postgres.sql(filler(1))
    await_slot(postgres)
    stop(connector, postgres)
    postgres.restart()
    postgres.sql("SELECT pg_drop_replication_slot('roundhouse_berlin')")
    postgres.sql("SELECT pg_copy_logical_replication_slot('saved', 'roundhouse_berlin')")

    connector = connect(cluster, *words)
    postgres.sql("INSERT INTO edges VALUES (9, 9, 9)")
    eventually("the next row", lambda: client.edges("left", 9, graph="berlin").degree)
    await_slot(postgres)
    client.matching(graph="berlin", after=client.delete("berlin", [(998, 999)]))
    assert "comparing" in connector.output
    if "copied again" in connector.output:
        raise LookupError(connector.output)
    assert not client.claim(1, 1, owner=7, graph="berlin").granted


@pytest.mark.parametrize("is_idle", [False, True])
def test_restarts_are_not_held_up_and_apply_no_row_again(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_idle: bool
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges SELECT n, n, 1 FROM generate_series(1, 100) n")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    for is_crash in [False, True, False]:
        for _ in range(2):
            postgres.sql("BEGIN; SAVEPOINT inner_; UPDATE edges SET weight = weight + 1 WHERE src = 1; COMMIT")
        await_weights(client, postgres)
        if is_idle:
            await_slot(postgres)
        began = time.monotonic()
        if is_crash:
            postgres.crash()
            postgres.start()
        else:
            postgres.restart()
        # A server waits for its streams for up to a minute.
        assert time.monotonic() - began < 20
    await_slot(postgres)
    assert "copied again" not in connector.output and cluster.status()["saved_updates"]["berlin"] == 106


def test_a_weight_that_was_prepared_before_a_backup_and_commits_after_its_restore_is_put_right(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.administer("ALTER SYSTEM SET max_prepared_transactions = 1")
    postgres.restart()
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    words = feeding(postgres, "--graph", "berlin")
    connector = connect(cluster, *words)
    await_slot(postgres)
    postgres.sql("BEGIN; UPDATE edges SET weight = 77 WHERE src = 1; PREPARE TRANSACTION 'late'")
    postgres.sql("UPDATE edges SET weight = 7 WHERE src = 2")
    time.sleep(4)
    postgres.back_up()
    for statement in ["ROLLBACK PREPARED 'late'", filler(1_000_000)]:
        postgres.sql(statement)
    await_slot(postgres)
    connector.kill()

    postgres.go_back()
    new_slot = "SELECT pg_create_logical_replication_slot('roundhouse_berlin', 'pgoutput')"
    for statement in ["COMMIT PREPARED 'late'", new_slot, filler(3_000_000)]:
        postgres.sql(statement)
    connect(cluster, *words)
    await_weights(client, postgres)


def test_a_rejected_row_gets_its_edge_if_no_slot_sees_it_mended(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 0)")
    words = feeding(postgres, "--graph", "berlin", "--rejects", str(tmp_path / "rejects"))
    connector = connect(cluster, *words)
    await_slot(postgres)
    postgres.sql("INSERT INTO edges VALUES (2, 2, 2)")
    postgres.back_up()
    postgres.sql(filler(1_000_000))
    await_slot(postgres)
    connector.kill()
    postgres.go_back()
    postgres.sql("UPDATE edges SET weight = 6 WHERE src = 1")
    new_slot = "SELECT pg_create_logical_replication_slot('roundhouse_berlin', 'pgoutput')"
    for statement in [filler(100_000), new_slot, filler(3_000_000)]:
        postgres.sql(statement)
    connect(cluster, *words)
    await_weights(client, postgres)


@pytest.mark.parametrize("upkeep", ["VACUUM FULL edges", "REVOKE SELECT ON edges FROM feed"])
def test_a_lost_weight_is_put_right_although_the_new_slot_is_where_the_old_one_was(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, upkeep: str
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5)")
    postgres.sql(upkeep)
    postgres.sql("GRANT SELECT (src, dst, weight) ON edges TO feed")
    words = feeding(postgres, "--graph", "berlin")
    connector = connect(cluster, *words)
    await_slot(postgres)
    postgres.save_copy()
    for statement in ["UPDATE edges SET weight = 6", filler(1_000_000)]:
        postgres.sql(statement)
        await_slot(postgres)
    stop(connector, postgres)
    [(place,)] = postgres.sql("SELECT confirmed_flush_lsn::text FROM pg_replication_slots")

    postgres.go_back()
    advance = f"SELECT pg_replication_slot_advance('roundhouse_berlin', '{place}')"
    for statement in [NEW_SLOT.replace("compat", "berlin"), filler(3_000_000), advance]:
        postgres.sql(statement)
    connect(cluster, *words)
    await_weights(client, postgres)


@pytest.mark.parametrize(
    "upkeep",
    [
        "GRANT SELECT (src, dst) ON edges TO PUBLIC",
        "ALTER TABLE edges ALTER weight SET NOT NULL, ALTER src SET STATISTICS 50",
    ],
)
def test_upkeep_of_several_columns_applies_no_row_again(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, upkeep: str
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    postgres.sql(f"UPDATE edges SET weight = 7 WHERE src = 1; {upkeep}; UPDATE edges SET weight = 8 WHERE src = 1")
    await_weights(client, postgres)
    assert "comparing" in connector.output and "copied again" not in connector.output
    assert cluster.status()["saved_updates"]["berlin"] == 4


@pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/second-copies.md")
def test_a_migration_that_rewrites_the_weights_brings_no_edge_back_that_a_client_has_deleted(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
    await_slot(postgres)
    client.delete("berlin", [(1, 1)])
    postgres.sql("ALTER TABLE edges ALTER weight TYPE bigint USING CASE src WHEN 2 THEN 100 ELSE weight END")
    eventually("the new weight", lambda: client.matching(graph="berlin").weight >= 100)
    if client.edges("left", 1, graph="berlin").degree:
        raise LookupError("its row is copied again")


PARENT = "CREATE TABLE parent (LIKE edges) PARTITION BY RANGE (src)"
ATTACH, DETACH = "ALTER TABLE parent ATTACH PARTITION edges DEFAULT", "ALTER TABLE parent DETACH PARTITION edges"


@pytest.mark.parametrize("moves", [(ATTACH, DETACH), (DETACH, ATTACH)])
def test_attaching_the_table_itself_applies_no_row_again(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, moves: tuple[str, str]
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5); {PARENT}; {ATTACH * (moves[0] == DETACH)}")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    await_weights(client, postgres)
    client.delete("berlin", [(1, 1)])
    for row, move in enumerate(moves, 2):
        postgres.sql(move)
        postgres.sql(f"INSERT INTO edges VALUES ({row}, {row}, 6)")
        eventually("the new row", partial(lambda it: client.edges("left", it, graph="berlin").degree, row))
    assert "copied again" not in connector.output and not client.edges("left", 1, graph="berlin").degree


def test_weights_that_changed_while_it_was_away_from_its_published_parent_are_copied(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{WEIGHTED}; INSERT INTO edges VALUES (1, 1, 5); {PARENT}; {ATTACH}")
    postgres.sql("CREATE PUBLICATION family FOR TABLE parent")
    flags = feeding(postgres, "--graph", "berlin", "--publication", "family")
    connector = connect(cluster, *flags)
    await_slot(postgres)
    await_weights(client, postgres)
    stop(connector, postgres)
    for statement in (DETACH, "UPDATE edges SET weight = 9", ATTACH):
        postgres.sql(statement)
    connect(cluster, *flags)
    await_weights(client, postgres)


PARTITIONED = f"""{WEIGHTED} PARTITION BY RANGE (src);
    CREATE TABLE low PARTITION OF edges FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF edges FOR VALUES FROM (100) TO (200)"""
COPIES = pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/upkeep-starts-a-copy.md")


@pytest.mark.parametrize(
    "upkeep",
    [
        "DROP TABLE high",
        "VACUUM FULL edges",
        "VACUUM FREEZE edges; VACUUM FULL low; DROP TABLE high",
        pytest.param("ALTER TABLE edges ADD id uuid DEFAULT gen_random_uuid()", marks=COPIES),
    ],
)
def test_the_upkeep_of_partitions_applies_no_row_again(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, upkeep: str
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{PARTITIONED}; INSERT INTO edges VALUES (1, 1, 5)")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    await_weights(client, postgres)
    client.delete("berlin", [(1, 1)])
    for statement in [*upkeep.split(";"), "INSERT INTO edges VALUES (2, 2, 6)"]:
        postgres.sql(statement)
    eventually("the new row", lambda: client.edges("left", 2, graph="berlin").degree)
    if "copied again" in connector.output or client.edges("left", 1, graph="berlin").degree:
        raise LookupError(connector.output)


UNLOGGED = "ALTER TABLE low SET UNLOGGED; UPDATE low SET weight = 9 WHERE src = 1; ALTER TABLE low SET LOGGED"
AWAY = "ALTER TABLE edges DETACH PARTITION low; UPDATE low SET weight = 9 WHERE src = 1"


@pytest.mark.parametrize(
    "change",
    [
        f"{UNLOGGED}; VACUUM FREEZE low; VACUUM FULL edges; DROP TABLE high",
        f"{AWAY}; ALTER TABLE edges ATTACH PARTITION low DEFAULT; VACUUM FULL edges; DROP TABLE high",
        f"{AWAY}; CREATE TABLE middle PARTITION OF edges DEFAULT PARTITION BY RANGE (src); "
        "ALTER TABLE middle ATTACH PARTITION low DEFAULT",
        "CREATE TABLE fresh (LIKE low INCLUDING ALL);\nINSERT INTO fresh SELECT src, dst, 9 FROM low;\n"
        "DROP TABLE low;\nALTER TABLE edges ATTACH PARTITION fresh DEFAULT",
    ],
)
def test_no_upkeep_hides_a_weight_that_was_not_replicated(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, change: str
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{PARTITIONED}; INSERT INTO edges VALUES (1, 1, 5), (2, 2, 6)")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_slot(postgres)
    await_weights(client, postgres)
    stop(connector, postgres)
    # Those that a line break parts are one transaction.
    for statement in change.split("; "):
        postgres.sql(statement)
    connect(cluster, *feeding(postgres, "--graph", "berlin"))
    await_weights(client, postgres)
