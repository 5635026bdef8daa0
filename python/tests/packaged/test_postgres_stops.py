"""Whatever becomes of its table or its server, from-postgres keeps the graph equal to the table, or stays stopped."""

import itertools
import json
import re
from pathlib import Path

import psycopg
import pytest
from conftest import Cluster, Start, eventually
from services import Connect, Connector, Postgres, digest
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres

from roundhouse import Client


def stop(connector: Connector, postgres: Postgres) -> None:
    connector.kill()
    eventually("a free slot", lambda: postgres.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"))


def await_slot(postgres: Postgres) -> None:
    """Waits until the connector has saved all that is in the WAL now."""
    eventually("a stream", lambda: postgres.pids("walsender"))
    [(end,)] = postgres.sql("SELECT pg_current_wal_flush_lsn()::text")
    reached = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"
    eventually("the slot", lambda: postgres.sql(reached))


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


def rows(first: int, count: int) -> str:
    return f"INSERT INTO edges SELECT i, i FROM generate_series({first}, {first + count - 1}) i"


def filler(count: int) -> str:
    """It lengthens the WAL, and leaves the table alone."""
    return f"SELECT pg_logical_emit_message(true, 'filler', repeat('x', {count}))"


NEW_SLOT = """SELECT pg_drop_replication_slot('roundhouse_compat'),
    pg_create_logical_replication_slot('roundhouse_compat', 'pgoutput')"""


@pytest.mark.parametrize(
    ("lost", "instead", "is_promoted", "is_right"),
    [
        pytest.param([rows(10, 100)], [], False, False, id="it lost rows"),
        pytest.param([rows(10, 100)], [rows(500, 200)], False, False, id="it has other rows in their place"),
        pytest.param([], [rows(500, 1)], False, False, id="it has rows where it had none"),
        pytest.param([rows(10, 1)], [filler(100_000), NEW_SLOT], True, False, id="its new slot is past the loss"),
        pytest.param([], [], False, True, id="it lost nothing of the table"),
    ],
)
def test_a_server_that_went_back_while_the_connector_was_down(
    cluster: Cluster,
    postgres: Postgres,
    connect: Connect,
    lost: list[str],
    instead: list[str],
    is_promoted: bool,
    is_right: bool,
) -> None:
    client = cluster.client()
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    postgres.save_copy()
    for statement in [*lost, filler(1_000_000)]:
        postgres.sql(statement)
    await_slot(postgres)
    connector.kill()

    postgres.go_back(is_promoted=is_promoted)
    for statement in [*instead, filler(3_000_000), rows(1_000, 1)]:
        postgres.sql(statement)
    connector = connect(cluster, *feeding(postgres))
    if is_right:
        await_table(client, postgres)
    else:
        assert "has gone back" in connector.failure()
        assert "stopped for good" in connect(cluster, *feeding(postgres)).failure()


def test_it_follows_a_promoted_replica_that_lost_nothing(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    postgres.sql(rows(2, 1))
    await_table(client, postgres)
    connector.kill()
    postgres.save_copy()
    postgres.go_back(is_promoted=True)
    postgres.sql(rows(3, 1))
    connect(cluster, *feeding(postgres))
    await_table(client, postgres)


def test_a_server_that_lost_rows_which_only_the_snapshot_saw(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    """A bad row, which the scan meets last, keeps the connector from the stream."""
    postgres.sql("CREATE TABLE edges (src bigint, dst bigint, UNIQUE (src, dst)); INSERT INTO edges VALUES (NULL, 1)")
    postgres.sql("ALTER TABLE edges REPLICA IDENTITY FULL")
    assert "is bad" in connect(cluster, *feeding(postgres)).failure()
    postgres.save_copy()
    postgres.sql(rows(1, 20_000))
    assert "is bad" in connect(cluster, *feeding(postgres)).failure()
    assert cluster.saved_updates() > 0
    postgres.go_back()
    postgres.sql(f"DELETE FROM edges; {filler(10_000_000)}")
    assert "has gone back" in connect(cluster, *feeding(postgres)).failure()


def test_it_stops_when_its_table_changes_under_it(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    """Each case has a table and a graph of its own. The last statements undo the change, as far as that can be done."""
    columns = "(src bigint, dst bigint, weight int, CONSTRAINT {0}_ends PRIMARY KEY (src, dst))"
    cases = {
        "swapped": ("another table", "ALTER TABLE {0} RENAME TO retired; CREATE TABLE {0} (LIKE retired)", ""),
        "remade": ("is of another", "DROP TABLE {0}; CREATE TABLE {0} " + columns, ""),
        "left_out": ("publication", "ALTER PUBLICATION {1} DROP TABLE {0}; ALTER PUBLICATION {1} ADD TABLE {0}", ""),
        "muted": (
            "publication",
            "ALTER PUBLICATION {1} SET (publish = 'insert')",
            "ALTER PUBLICATION {1} SET (publish = 'insert, update, delete, truncate')",
        ),
        "dropped": ("column", "ALTER TABLE {0} DROP weight", "ALTER TABLE {0} ADD weight int"),
        "replaced": ("other columns", "ALTER TABLE {0} DROP weight, ADD weight int DEFAULT 5", ""),
        "retyped": ("other columns", "ALTER TABLE {0} ALTER src TYPE numeric(20, 2)", ""),
        "doubled": (
            "same edge",
            "ALTER TABLE {0} DROP CONSTRAINT {0}_ends",
            "ALTER TABLE {0} ADD PRIMARY KEY (src, dst)",
        ),
        "inherited": ("inherit", "CREATE TABLE heir () INHERITS ({0})", "DROP TABLE heir"),
    }

    def launch(name: str) -> Connector:
        return connect(cluster, "from-postgres", "--postgres", postgres.url, "--table", name, "--graph", name)

    for name, (words, change, undo) in cases.items():
        cluster.client().create_graph(name, "matching", weighted=True)
        postgres.sql(f"CREATE TABLE {name} {columns.format(name)}")
        connector = launch(name)
        eventually("the snapshot", lambda: "is read" in connector.output)  # noqa: B023
        postgres.sql(change.format(name, f"roundhouse_{name}"))
        assert words in connector.failure(), name
        postgres.sql(undo.format(name, f"roundhouse_{name}"))
        assert words in launch(name).failure(), name


def test_a_weight_that_is_added_stops_it_and_harmless_changes_do_not(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{EDGES.replace('bigint', 'int')}; {rows(1, 1)}; CREATE TABLE other (LIKE edges INCLUDING ALL)")
    words = feeding(postgres, "--graph", "berlin")
    first = connect(cluster, *words)
    await_slot(postgres)
    assert "another table" in connect(cluster, *[{"edges": "other"}.get(str(it), it) for it in words]).failure()
    postgres.sql("ALTER TABLE edges ALTER src TYPE bigint, ADD note text")
    postgres.sql("ALTER PUBLICATION roundhouse_berlin ADD TABLE other")
    postgres.sql("VACUUM FULL edges")
    postgres.sql(rows(2, 1))
    eventually("the row", lambda: client.matching(graph="berlin").edges == 2)
    stop(first, postgres)

    second = connect(cluster, *words)
    postgres.sql(rows(3, 1))
    eventually("the row", lambda: client.matching(graph="berlin").edges == 3)
    postgres.sql("ALTER TABLE edges ADD weight int DEFAULT 950")
    assert "other columns" in second.failure()
    assert "other columns" in connect(cluster, *words).failure()


def test_a_new_graph_gets_a_new_slot_if_the_old_one_lost_its_wal(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(connector, postgres)
    postgres.administer("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()")
    postgres.sql(rows(2, 1))

    def is_lost() -> object:
        postgres.administer(filler(1), "SELECT pg_switch_wal()", "CHECKPOINT")
        return postgres.sql("SELECT 1 FROM pg_replication_slots WHERE wal_status = 'lost'")

    eventually("the slot's loss", is_lost)
    postgres.administer("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()")
    assert "Drop the graph" in connect(cluster, *feeding(postgres)).failure()
    cluster.run("drop", "compat")
    client.create_graph("compat")
    connector = connect(cluster, *feeding(postgres))
    eventually("the snapshot", lambda: client.matching().edges == 2 or not connector.is_running)
    assert connector.is_running


def test_deleting_rows_makes_room_in_a_full_cluster(start: Start, postgres: Postgres, connect: Connect) -> None:
    cluster = start(3, "--memory", "64MiB")
    client, step = cluster.client(), 100_000
    postgres.sql(EDGES)
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    for first in itertools.count(0, step):
        postgres.sql(rows(first, step))
        eventually("the rows", lambda: client.matching().edges == first + step or "full" in connector.output)  # noqa: B023
        if "full" in connector.output:
            break
    # So many that the cluster cannot find room for them by itself.
    postgres.sql(rows(first + step, 3 * step))
    postgres.sql(f"DELETE FROM edges WHERE src BETWEEN 10 AND {first + 4 * step - 10}")
    await_table(client, postgres)


def test_a_graph_with_unpublished_edges_is_not_empty(start: Start, postgres: Postgres, connect: Connect) -> None:
    cluster = start(1, "--manual-batches")
    cluster.client().insert("compat", [(1, 2)])
    postgres.sql(EDGES)
    assert "--keep-edges" in connect(cluster, *feeding(postgres)).failure()


def test_other_tables_and_upkeep_do_not_stop_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    def as_superuser(statement: str) -> None:
        with psycopg.connect(host=str(postgres.folder), port=postgres.port, user="postgres", dbname="freight") as admin:
            admin.autocommit = True
            admin.execute(statement)

    as_superuser("CREATE SCHEMA closed; CREATE TABLE closed.pay (amount int)")
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    as_superuser("CREATE PUBLICATION roundhouse_compat FOR TABLE closed.pay, edges")
    connector = connect(cluster, *feeding(postgres))
    eventually("the snapshot", lambda: "is read" in connector.output or not connector.is_running)
    assert connector.is_running
    upkeep = [
        *["VACUUM FREEZE", "VACUUM FULL", "CHECKPOINT", "SELECT pg_switch_wal()", "CREATE INDEX ON edges (dst)"],
        *[
            "REINDEX TABLE CONCURRENTLY edges",
            "CLUSTER edges USING edges_pkey",
            "ALTER TABLE edges REPLICA IDENTITY FULL",
        ],
        *["ALTER TABLE edges ADD noted timestamptz DEFAULT clock_timestamp()", "ALTER TABLE edges DROP noted"],
        *["ALTER PUBLICATION roundhouse_compat SET TABLE edges", "GRANT SELECT ON edges TO PUBLIC"],
    ]
    for number, statement in enumerate(upkeep, 2):
        as_superuser(statement)
        postgres.sql(f"{rows(number, 1)}; DELETE FROM edges WHERE src = {number - 1}")
    await_table(client, postgres)
    postgres.restart()
    postgres.sql(rows(100, 1))
    eventually("the row", lambda: client.matching().edges == 2 or not connector.is_running)
    assert connector.is_running


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("ALTER TABLE edges ALTER dst TYPE bigint USING dst + 1", id="values are rewritten"),
        pytest.param(
            """DROP INDEX ends; INSERT INTO edges VALUES (1, 1); DELETE FROM edges WHERE ctid = '(0,1)';
            CREATE UNIQUE INDEX ends ON edges (src, dst)""",
            id="an edge has two rows for a while",
        ),
    ],
)
def test_it_notices_a_change_that_leaves_the_catalogue_sound(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, change: str
) -> None:
    postgres.sql(f"""CREATE TABLE edges (src bigint, dst bigint); CREATE UNIQUE INDEX ends ON edges (src, dst);
        ALTER TABLE edges REPLICA IDENTITY FULL; {rows(1, 1)}""")
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    postgres.sql(change)
    postgres.sql(rows(9, 1))
    eventually("the last row", lambda: client.partner("left", 9).right or not connector.is_running)
    assert not connector.is_running or client.matching().graph_digest == digest(postgres.sql("TABLE edges"))


def test_it_notices_a_restore_after_which_the_slot_was_made_by_hand(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres))
    await_slot(postgres)
    postgres.save_copy()
    for statement in [rows(10, 1), filler(1_000_000)]:
        postgres.sql(statement)
    await_slot(postgres)
    connector.kill()

    postgres.go_back()
    for statement in [filler(100_000), NEW_SLOT, filler(3_000_000), rows(1_000, 1)]:
        postgres.sql(statement)
    connector = connect(cluster, *feeding(postgres))
    eventually("the last row", lambda: client.partner("left", 1_000).right or not connector.is_running)
    assert not connector.is_running or client.partner("left", 10).right is None


def test_a_generated_weight_is_not_passed_over(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"{EDGES}; ALTER TABLE edges ADD weight bigint GENERATED ALWAYS AS (src + 9) STORED; {rows(1, 1)}")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    eventually("the row", lambda: client.matching(graph="berlin").edges or not connector.is_running)
    assert not connector.is_running and "generated" in connector.failure()


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_an_update_keeps_the_values_that_postgres_leaves_out(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path, identity: str
) -> None:
    """It leaves out those that are unchanged and kept outside the row, as even short ones may be if the row is wide."""
    client.create_graph("berlin", "matching", weighted=True)
    postgres.sql(f"""CREATE TABLE edges (src char(40), dst int, weight char(40), note text, PRIMARY KEY (src, dst));
        ALTER TABLE edges ALTER note SET STORAGE PLAIN, ALTER src SET STORAGE EXTERNAL,
            ALTER weight SET STORAGE EXTERNAL, REPLICA IDENTITY {identity};
        INSERT INTO edges VALUES (1, 1, 5, repeat('x', 3000))""")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin", "--rejects", tmp_path / "rejects"))
    await_slot(postgres)
    postgres.sql("UPDATE edges SET note = repeat('y', 3000); INSERT INTO edges VALUES (2, 2, 2)")
    eventually("the last row", lambda: client.partner("left", 2, graph="berlin").right)
    assert client.matching(graph="berlin").graph_digest == digest([(1, 1, 5), (2, 2, 2)])

    postgres.sql("UPDATE edges SET dst = 7 WHERE src = '1'")
    if identity == "FULL":
        wanted = digest([(1, 7, 5), (2, 2, 2)])
        eventually("the new edge", lambda: client.matching(graph="berlin").graph_digest == wanted)
    else:
        assert "does not say" in connector.failure()


def test_it_refuses_a_slot_that_sends_prepared_transactions(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}; CREATE PUBLICATION roundhouse_compat FOR TABLE edges")
    postgres.sql("SELECT pg_create_logical_replication_slot('roundhouse_compat', 'pgoutput', twophase => true)")
    connector = connect(cluster, *feeding(postgres))
    eventually("the row", lambda: cluster.saved_updates() or not connector.is_running)
    assert not connector.is_running and "two_phase" in connector.failure()


def test_a_slot_of_another_database_is_refused_before_a_position_is_saved(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    postgres.administer("SELECT pg_create_logical_replication_slot('roundhouse_compat', 'pgoutput')")
    assert "another --slot" in connect(cluster, *feeding(postgres)).failure()
    postgres.administer("SELECT pg_drop_replication_slot('roundhouse_compat')")
    connect(cluster, *feeding(postgres))
    await_table(client, postgres)
