"""from-postgres takes each row for the same edge in its copy and in its stream."""

from pathlib import Path

import pytest
from conftest import Cluster, eventually
from services import Connect, Postgres, digest
from services import connect as connect
from test_postgres import EDGES, await_table, feeding
from test_postgres import postgres as postgres

from roundhouse import Client


def await_weight(client: Client, weight: int) -> None:
    eventually(f"the weight {weight}", lambda: client.matching(graph="g").weight == weight)


@pytest.mark.parametrize(("kind", "value"), [("inet", "10.0.0.1"), ("boolean", "t"), ("char(4)", "ab")])
def test_a_copied_row_can_be_deleted(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, kind: str, value: str
) -> None:
    client.create_graph("g", ids="text")
    postgres.sql(f"{EDGES.replace('bigint', kind)}; INSERT INTO edges VALUES ('{value}', '{value}')")
    connect(cluster, *feeding(postgres, "--graph", "g"))
    eventually("the pair", lambda: list(client.pairs(graph="g")) == [(value, value)])
    postgres.sql("DELETE FROM edges")
    eventually("its end", lambda: client.matching(graph="g").edges == 0)


def test_a_label_may_be_added_but_not_renamed(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("g", ids="text")
    postgres.sql(f"CREATE TYPE depot AS ENUM ('north'); {EDGES.replace('bigint', 'depot')}")
    connector = connect(cluster, *feeding(postgres, "--graph", "g"))
    eventually("the snapshot", lambda: "is read" in connector.output)
    postgres.sql("ALTER TYPE depot ADD VALUE 'south'")
    postgres.sql("INSERT INTO edges VALUES ('north', 'south')")
    eventually("the edge", lambda: client.matching(graph="g").edges == 1)
    postgres.sql("ALTER TYPE depot RENAME VALUE 'north' TO 'hamburg'; DELETE FROM edges")
    assert "not replicated" in connector.failure()


@pytest.mark.parametrize("kind", ["bigint", "text"])
def test_an_undirected_edge_stays_while_either_direction_has_a_row(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, kind: str
) -> None:
    postgres.sql(f"CREATE TABLE edges (src bigint, dst {kind}, weight int, PRIMARY KEY (src, dst))")
    connect(cluster, *feeding(postgres, "--graph", "routes"))
    for statements, edges in [
        ("INSERT INTO edges VALUES (3, 2, 5), (4, -1, 5)", [(2, 3, 5), (4, -1, 5)]),
        ("INSERT INTO edges VALUES (2, 3, 6); DELETE FROM edges WHERE src > 2", [(2, 3, 6)]),
        ("INSERT INTO edges VALUES (3, 2, 7)", [(2, 3, 7)]),
        ("DELETE FROM edges WHERE src = 3", [(2, 3, 6)]),
        ("DELETE FROM edges", []),
    ]:
        postgres.sql(statements)
        eventually(statements, lambda: client.betweenness().graph_digest == digest(edges))  # noqa: B023


def test_a_weight_may_have_a_capital_and_gain_digits(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("g", weighted=True)
    postgres.sql(f'{EDGES}; ALTER TABLE edges ADD "Weight" numeric(8, 2); INSERT INTO edges VALUES (1, 1, 5)')
    connect(cluster, *feeding(postgres, "--graph", "g"))
    await_weight(client, 5)
    postgres.sql('ALTER TABLE edges ALTER "Weight" TYPE numeric(10, 2); INSERT INTO edges VALUES (2, 2, 7)')
    await_weight(client, 12)


def test_a_restart_may_follow_a_migration_that_began_before_a_write(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.create_graph("g", weighted=True)
    postgres.sql(f"{EDGES}; ALTER TABLE edges ADD weight int; INSERT INTO edges VALUES (1, 1, 5)")
    connector = connect(cluster, *feeding(postgres, "--graph", "g"))
    await_weight(client, 5)
    with postgres.connect() as migration:
        migration.execute("BEGIN; SELECT txid_current()")
        postgres.sql("UPDATE edges SET weight = 6")
        migration.execute("ALTER TABLE edges ADD id bigserial; COMMIT")
    [(end,)] = postgres.sql("SELECT pg_current_wal_lsn()")
    eventually(
        "the slot", lambda: postgres.sql(f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'")
    )
    connector.kill()
    postgres.restart()
    place = f"greatest(confirmed_flush_lsn, '{end}')"
    postgres.sql(f"SELECT pg_replication_slot_advance(slot_name, {place}) FROM pg_replication_slots")
    postgres.sql("INSERT INTO edges VALUES (2, 2, 7)")
    connect(cluster, *feeding(postgres, "--graph", "g"))
    await_weight(client, 13)


def test_the_rows_before_a_bad_one_are_saved_once(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{EDGES.replace('bigint', 'text')}; INSERT INTO edges VALUES (1, 1), (2, 2), (4, 4)")
    postgres.sql("INSERT INTO edges VALUES (3, 'x')")
    assert "is bad" in connect(cluster, *feeding(postgres)).failure() and cluster.saved_updates() == 2
    postgres.sql("DELETE FROM edges WHERE dst = 'x'")
    connect(cluster, *feeding(postgres))
    eventually("the rest", lambda: client.matching().edges == 3)
    assert cluster.saved_updates() == 3


@pytest.mark.parametrize("kind", ["more.citext", 'text COLLATE "und-x-icu"'])
def test_a_copy_that_goes_on_skips_no_row_in_any_order(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, kind: str
) -> None:
    """Both put `a` before `B`, unlike the bytes."""
    client.create_graph("g", ids="text")
    postgres.sql("CREATE SCHEMA more; CREATE EXTENSION citext SCHEMA more")
    postgres.sql(EDGES.replace("bigint", kind if "COLLATE" in kind else f'{kind} COLLATE "C"'))
    postgres.sql("INSERT INTO edges VALUES ('a', 'a'), ('aa', ''), ('B', 'B')")
    assert "is bad" in connect(cluster, *feeding(postgres, "--graph", "g")).failure()
    postgres.sql("DELETE FROM edges WHERE dst = ''")
    if "COLLATE" in kind:
        postgres.sql('ALTER TABLE edges ALTER src TYPE text COLLATE "C"')
    connect(cluster, *feeding(postgres, "--graph", "g"))
    eventually("both rows", lambda: client.matching(graph="g").edges == 2)


def test_the_delete_of_a_twin_ends_no_claim_although_an_update_follows(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(
        f"{EDGES}; ALTER TABLE edges ADD note int, REPLICA IDENTITY FULL; INSERT INTO edges VALUES (12, 40, 1)"
    )
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    assert client.claim(12, 40, owner=7).granted
    postgres.sql("""ALTER TABLE edges DROP CONSTRAINT edges_pkey; INSERT INTO edges VALUES (12, 40, 2);
        DELETE FROM edges WHERE note = 2; ALTER TABLE edges ADD PRIMARY KEY (src, dst); UPDATE edges SET note = 3""")
    assert "were the same edge" in connector.failure() and client.matching().claimed == 1


def test_a_delete_from_before_the_copy_ends_no_claim_on_the_newer_row(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """Two bad rows halt the copy, before that row and after it."""
    postgres.sql(f"{EDGES.replace('bigint', 'text')}; INSERT INTO edges VALUES (1, 'x'), (2, '2'), (3, 'x')")
    assert "is bad" in connect(cluster, *feeding(postgres)).failure()
    postgres.sql("DELETE FROM edges WHERE src < '3'; INSERT INTO edges VALUES (2, 2)")
    assert "is bad" in connect(cluster, *feeding(postgres)).failure()
    assert client.claim(2, 2, owner=7).granted
    postgres.sql("DELETE FROM edges WHERE src = '3'")
    connector = connect(cluster, *feeding(postgres))
    eventually("the snapshot", lambda: "is read" in connector.output)
    postgres.sql("INSERT INTO edges VALUES (4, 4)")
    eventually("the next row", lambda: client.matching().edges == 2)
    assert client.matching().claimed == 1
    postgres.sql("DELETE FROM edges WHERE src = '2'; INSERT INTO edges VALUES (2, 2)")
    eventually("a later delete", lambda: client.matching().claimed == 0)


def test_a_row_spares_no_edge_of_another_spelling(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """A bad row halts the copy, so that the update comes before its end."""
    client.create_graph("g", ids="text")
    postgres.sql(f"CREATE EXTENSION citext; {EDGES.replace('bigint', 'citext')}")
    postgres.sql("INSERT INTO edges VALUES ('a', 'x'), ('b', '')")
    assert "is bad" in connect(cluster, *feeding(postgres, "--graph", "g")).failure()
    postgres.sql("DELETE FROM edges WHERE dst = ''; UPDATE edges SET src = 'A', dst = 'X'")
    connect(cluster, *feeding(postgres, "--graph", "g"))
    eventually("the new spelling alone", lambda: list(client.pairs(graph="g")) == [("A", "X")])


def test_a_copied_row_with_a_bad_weight_leaves_the_edge_of_its_reverse(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    postgres.sql("CREATE TABLE edges (src int, dst int, weight int, PRIMARY KEY (src, dst))")
    postgres.sql("INSERT INTO edges VALUES (1, 2, 5), (2, 1, NULL), (3, 4, NULL), (4, 3, 1), (5, 6, NULL)")
    connect(cluster, *feeding(postgres, "--graph", "routes", "--rejects", str(tmp_path / "rejects")))
    eventually("the good rows", lambda: client.betweenness().graph_digest == digest([(1, 2, 5), (3, 4, 1)]))


def test_an_end_need_not_pass_the_checks_of_the_other_ends_domain(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql("CREATE DOMAIN small AS int CHECK (VALUE < 10); CREATE DOMAIN depot AS small")
    postgres.sql("CREATE TABLE edges (src depot, dst int, PRIMARY KEY (src, dst))")
    postgres.sql("INSERT INTO edges VALUES (1, 40), (2, 40)")
    connect(cluster, *feeding(postgres, "--graph", "routes"))
    eventually("the rows", lambda: client.betweenness().edges == 2)
    postgres.sql("DELETE FROM edges WHERE src = 1")
    eventually("the delete", lambda: client.betweenness().edges == 1)


SEEM_18 = """CREATE FUNCTION public.current_setting(text) RETURNS text LANGUAGE sql
            AS $$SELECT CASE $1 WHEN 'server_version_num' THEN '180000' ELSE pg_catalog.current_setting($1) END$$;
        ALTER ROLE feed SET search_path = public, pg_catalog"""


def test_on_version_18_it_never_asks_for_the_full_identity(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    """A generated column may be added at any time."""
    postgres.sql(f"{SEEM_18}; CREATE TABLE edges (id serial PRIMARY KEY, src bigint, dst bigint, UNIQUE (src, dst))")
    advice = connect(cluster, *feeding(postgres)).failure()
    assert "USING INDEX" in advice and "FULL" not in advice


def test_on_version_18_a_later_generated_column_is_noticed(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql(f"{SEEM_18}; CREATE TABLE edges (src bigint, dst bigint, UNIQUE (src, dst))")
    postgres.sql("CREATE PUBLICATION of_others FOR TABLE edges")
    for load, change in enumerate(["REPLICA IDENTITY FULL", "ADD twice bigint GENERATED ALWAYS AS (2 * src) STORED"]):
        postgres.sql(f"ALTER TABLE edges {change}; INSERT INTO edges VALUES ({load}, 1)")
        connector = connect(cluster, *feeding(postgres))
        await_table(client, postgres)
        connector.kill()
    assert "USING INDEX" in connector.output and "as it has a generated column" in connector.output


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
@pytest.mark.parametrize("is_partitioned", [False, True])
def test_on_version_18_a_generated_column_is_not_published_with_the_full_identity(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, identity: str, is_partitioned: bool
) -> None:
    """That server would refuse the table's updates and deletes. This one only says that it is of that version."""
    postgres.sql(SEEM_18)
    parts = "PARTITION BY RANGE (src); CREATE TABLE rest PARTITION OF edges DEFAULT" if is_partitioned else ""
    columns = "src bigint, dst bigint, twice bigint GENERATED ALWAYS AS (2 * src) STORED, UNIQUE (src, dst)"
    columns += "" if is_partitioned else ", PRIMARY KEY (src, dst, twice)"
    postgres.sql(f"CREATE TABLE edges ({columns}) {parts}")
    postgres.sql(f"ALTER TABLE edges REPLICA IDENTITY {identity}; INSERT INTO edges VALUES (1, 1), (2, 2)")
    if is_partitioned:
        postgres.sql(f"ALTER TABLE rest REPLICA IDENTITY {identity}")
    advice = connect(cluster, *feeding(postgres)).failure().partition("Run: ")[2]
    assert "USING INDEX" in advice and not postgres.sql("SELECT 1 FROM pg_publication")
    postgres.sql(advice)
    connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql("DELETE FROM edges WHERE src = 1")
    await_table(client, postgres)
