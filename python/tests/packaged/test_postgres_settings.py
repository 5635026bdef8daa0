"""Neither a role's settings nor a table's policies change what from-postgres feeds."""

import time
from urllib.parse import quote

import pytest
from conftest import Cluster, eventually
from services import Connect, Postgres, digest, edit_position, saved_position
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres
from test_postgres_partitions import PARTITIONS, census_count
from test_postgres_stops import await_slot, rows, stop

from roundhouse import Client

ROUTES = "CREATE TABLE edges (src int, dst int, weight real, PRIMARY KEY (src, dst))"
SECURE = "ALTER TABLE edges ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
OPEN = "CREATE POLICY everything ON edges USING (true)"


def feeding_with(postgres: Postgres, setting: str, *flags: str) -> tuple[str, ...]:
    """The setting is the connector's alone."""
    return ("from-postgres", "--postgres", f"{postgres.url}?options=-c{quote(setting)}", "--table", "edges", *flags)


def await_routes(client: Client, *edges: tuple[int, int, int]) -> None:
    eventually(f"the routes {edges}", lambda: client.betweenness().graph_digest == digest(edges))


def copy_slowly(cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, setting: str) -> None:
    """Has a copy wait for a lock for a second."""
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    first = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    stop(first, postgres)
    eventually(
        "a copy to be due", lambda: edit_position(cluster, "compat", "roundhouse_compat", snapshot={"after": None})
    )
    with postgres.connect() as upkeep, upkeep.transaction():
        upkeep.execute("LOCK edges")
        second = connect(cluster, *feeding_with(postgres, setting))
        eventually("the copy to wait", lambda: postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        time.sleep(1)
    eventually("the copy", lambda: "is read" in second.output)
    assert setting.partition("=")[0].replace("_", " ") not in (postgres.folder / "log.txt").read_text()


def test_no_lock_timeout_ends_a_copy(cluster: Cluster, client: Client, postgres: Postgres, connect: Connect) -> None:
    copy_slowly(cluster, client, postgres, connect, "lock_timeout=500")


def test_a_weight_keeps_its_digits(cluster: Cluster, client: Client, postgres: Postgres, connect: Connect) -> None:
    postgres.sql(f"{ROUTES}; INSERT INTO edges VALUES (1, 2, 123)")
    connect(cluster, *feeding_with(postgres, "extra_float_digits=-4", "--graph", "routes"))
    await_routes(client, (1, 2, 123))
    postgres.sql("UPDATE edges SET weight = 234")
    await_routes(client, (1, 2, 234))


def test_it_starts_where_backslashes_are_escapes(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES}; {rows(1, 1)}")
    connect(cluster, *feeding_with(postgres, "standard_conforming_strings=off"))
    await_table(client, postgres)


def test_an_id_may_be_widened_though_all_names_are_quoted(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{ROUTES}; {rows(1, 1)}")
    words = feeding_with(postgres, "quote_all_identifiers=on")
    first = connect(cluster, *words)
    await_table(client, postgres)
    stop(first, postgres)
    # So release 0.2.0 saved the columns.
    origin = saved_position(cluster, "compat", "roundhouse_compat")[1]["origin"] | {
        "columns": [[1, "23/-1"], [2, "23/-1"]]
    }
    eventually("the old position", lambda: edit_position(cluster, "compat", "roundhouse_compat", origin=origin))
    postgres.sql(f"ALTER TABLE edges ALTER src TYPE bigint; {rows(2, 1)}")
    connect(cluster, *words)
    await_table(client, postgres)


def test_policies_that_hide_no_row_are_no_hindrance(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{ROUTES} {PARTITIONS.format('edges')}; INSERT INTO edges VALUES (1, 2, 3), (2, 1, 3), (1, 3, 4)")
    postgres.sql(f"{SECURE}; {OPEN}; CREATE POLICY others ON edges AS RESTRICTIVE TO pg_monitor USING (false)")
    postgres.sql("CREATE POLICY writes ON edges AS RESTRICTIVE FOR UPDATE USING (false)")
    connector = connect(cluster, *feeding(postgres, "--graph", "routes"))
    await_routes(client, (1, 2, 3), (1, 3, 4))
    eventually("a census", lambda: census_count(connector))
    postgres.sql("DELETE FROM edges WHERE src = 1; INSERT INTO edges VALUES (5, 6, 7)")
    await_routes(client, (1, 2, 3), (5, 6, 7))
    await_slot(postgres)
    # Each of these calls for an audit.
    postgres.restart()
    postgres.sql(
        "ALTER TABLE edges DROP CONSTRAINT edges_pkey, ADD PRIMARY KEY (src, dst); DELETE FROM edges WHERE src = 2"
    )
    await_routes(client, (5, 6, 7))


@pytest.mark.parametrize(
    "policies",
    [
        "CREATE POLICY own ON edges USING (src = 1); CREATE POLICY others ON edges TO pg_monitor USING (true)",
        f"{OPEN}; CREATE POLICY own ON edges AS RESTRICTIVE TO feed USING (src = 1)",
    ],
    ids=["permissive", "restrictive"],
)
def test_a_policy_that_may_hide_a_row_stops_it_until_it_may_bypass_that(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, policies: str
) -> None:
    postgres.sql(f"{ROUTES}; INSERT INTO edges VALUES (1, 2, 3), (2, 1, 3), (1, 3, 4)")
    first = connect(cluster, *feeding(postgres, "--graph", "routes"))
    await_routes(client, (1, 2, 3), (1, 3, 4))
    postgres.sql(f"{SECURE}; {policies}")
    postgres.sql("DELETE FROM edges")
    advice = first.failure().partition("Run: ")[2]
    assert "BYPASSRLS" in connect(cluster, *feeding(postgres)).failure()
    assert postgres.sql("SELECT slot_name::text FROM pg_replication_slots") == [("roundhouse_routes",)]
    postgres.administer(advice)
    connect(cluster, *feeding(postgres, "--graph", "routes"))
    await_routes(client, (1, 2, 3))
