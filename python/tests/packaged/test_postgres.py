"""The connectors from and to a real PostgreSQL."""

import itertools
import json
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen
from uuid import UUID

import psycopg
import pytest
from conftest import Cluster, Start, eventually
from services import PASSWORD, Connect, Connector, Postgres, digest, harass, while_running
from services import connect as connect

from roundhouse import Client

EDGES = "CREATE TABLE edges (src bigint, dst bigint, PRIMARY KEY (src, dst))"
TOP_ID = 2**64 - 1


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    yield (server := Postgres())
    server.close()


def feeding(postgres: Postgres, *flags: object) -> tuple[object, ...]:
    return ("from-postgres", "--postgres", postgres.url, "--table", "edges", *flags)


def await_table(client: Client, postgres: Postgres) -> None:
    wanted = digest(postgres.sql("SELECT src, dst FROM edges"))
    eventually("the table's digest", lambda: client.matching().graph_digest == wanted)


def test_every_change_is_applied_once_whatever_fails(start: Start, postgres: Postgres, connect: Connect) -> None:
    cluster, chance = start(3), random.Random(1)
    # Each change is counted in its own transaction, which a crash may or may not have let through.
    postgres.sql(f"{EDGES}; CREATE TABLE tally (updates bigint); INSERT INTO tally VALUES (0)")
    first = connect(cluster, *feeding(postgres))
    eventually("the snapshot", lambda: "is read" in first.output)
    postgres.sql("INSERT INTO edges VALUES (-1, -1); UPDATE tally SET updates = 1")
    await_table(cluster.client(), postgres)

    def change() -> None:
        low, count = chance.randrange(50_000), 40_000 if chance.random() < 0.03 else 200
        rows, series = f"WHERE src BETWEEN {low} AND {low + count}", f"generate_series({low}, {low + count}) i"
        statement, updates_per_row = chance.choice([
            (f"INSERT INTO edges SELECT i, i % 997 FROM {series} ON CONFLICT DO NOTHING", 1),
            (f"DELETE FROM edges {rows}", 1),
            (f"UPDATE edges SET dst = dst + 1000 + {chance.randrange(10**9)} {rows}", 2),
        ])  # fmt: skip
        tally = f"UPDATE tally SET updates = updates + {updates_per_row} * (SELECT count(*) FROM changed)"
        with suppress(psycopg.OperationalError):
            postgres.sql(f"WITH changed AS ({statement} RETURNING 1) {tally}")

    def crash() -> None:
        postgres.crash()
        postgres.start()

    while_running(lambda: harass(cluster, lambda: connect(cluster, *feeding(postgres)), crash, seed=1), change)
    postgres.sql("INSERT INTO edges VALUES (-2, -2); UPDATE tally SET updates = updates + 1")
    await_table(cluster.client(), postgres)
    assert [(cluster.saved_updates(),)] == postgres.sql("SELECT updates FROM tally")
    assert not first.is_running


def test_a_snapshot_goes_on_after_kills_while_rows_change(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    chance, row_count = random.Random(2), 300_000
    postgres.sql(f"{EDGES}; INSERT INTO edges SELECT i / 7 - 20000, i FROM generate_series(1, {row_count}) i")
    changed = 0

    def change() -> None:
        nonlocal changed
        changed += 2
        dst = chance.randrange(row_count)
        postgres.sql(f"UPDATE edges SET src = -src, dst = -dst WHERE src = {dst // 7 - 20000} AND dst = {dst}")

    def kill_after_some_rows(connector: Connector) -> None:
        """It runs only in short steps. The whole copy takes under a second, and could end before a kill."""

        def step() -> bool:
            connector.process.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            connector.process.send_signal(signal.SIGSTOP)
            return True

        eventually("it to begin", lambda: step() and "feeding compat" in connector.output)
        before = cluster.saved_updates()
        eventually("some rows", lambda: cluster.saved_updates() > before or not step())
        connector.kill()

    def kill_thrice() -> None:
        for _ in range(3):
            kill_after_some_rows(connect(cluster, *feeding(postgres)))
        last = connect(cluster, *feeding(postgres))
        eventually("a connector that resumes", lambda: '"after":["' in last.output)

    while_running(kill_thrice, change)
    await_table(cluster.client(), postgres)
    assert cluster.saved_updates() <= row_count + 2 * changed


def test_weights_tls_and_a_slot_that_advances_while_idle(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql("""
        CREATE TABLE "Roads" (id serial PRIMARY KEY, a numeric, b numeric, minutes int, note text, UNIQUE (a, b));
        ALTER TABLE "Roads" REPLICA IDENTITY FULL;
        INSERT INTO "Roads" (a, b, minutes) VALUES (1, 2, 5), (2, 18446744073709551615, 7)""")
    flags = ["--table", '"Roads"', "--graph", "routes", "--src", "a", "--dst", "b", "--weight", "minutes"]
    connector = connect(
        cluster, "from-postgres", "--postgres", postgres.url, "--postgres-ca-file", postgres.folder / "ca.pem", *flags
    )
    eventually(
        "the snapshot", lambda: cluster.client().betweenness().graph_digest == digest([(1, 2, 5), (2, TOP_ID, 7)])
    )
    postgres.sql('UPDATE "Roads" SET minutes = 9; ALTER TABLE "Roads" DROP COLUMN id; DELETE FROM "Roads" WHERE a = 2')
    eventually("the changes", lambda: cluster.client().betweenness().graph_digest == digest([(1, 2, 9)]))
    encrypted = (
        "SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'roundhouse'"
    )
    assert postgres.sql(encrypted) == [(True,)]

    postgres.sql("CREATE TABLE other AS SELECT generate_series(1, 100000)")
    [(end,)] = postgres.sql("SELECT pg_current_wal_lsn()::text")
    eventually(
        "the slot", lambda: postgres.sql(f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'")
    )
    eventually("no lag", lambda: connector.metric("lag") == 0)
    cluster.signal(signal.SIGSTOP, 0)
    postgres.sql("DELETE FROM other")
    eventually("a lag", lambda: (connector.metric("lag") or 0) > 1_000_000)
    assert PASSWORD not in connector.output


def test_a_bad_row_stops_it_or_is_set_aside(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    postgres.sql("CREATE TABLE edges (src text, dst text, PRIMARY KEY (src, dst)); INSERT INTO edges VALUES (1, 2)")
    strict = connect(cluster, *feeding(postgres))
    eventually("the snapshot", lambda: client.matching().edges == 1)
    postgres.sql("INSERT INTO edges VALUES (3, 4)")
    postgres.sql("INSERT INTO edges VALUES ('5', '6'), ('seven', '8')")
    assert "change 2 of the transaction at 0/" in strict.failure()
    assert cluster.saved_updates() == 2

    connect(cluster, *feeding(postgres, "--rejects", tmp_path / "rejects"))
    eventually("the rest", lambda: client.matching().graph_digest == digest([(1, 2), (3, 4), (5, 6)]))
    assert json.loads((tmp_path / "rejects").read_text())["record"] == {"src": "seven", "dst": "8"}


def test_the_snapshot_has_no_row_that_a_crash_undoes(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    postgres.sql("CREATE TABLE edges (src text, dst text, PRIMARY KEY (src, dst)); INSERT INTO edges VALUES ('x', 1)")
    assert "of the snapshot is bad" in connect(cluster, *feeding(postgres)).failure()
    for pid in postgres.pids("walwriter"):
        os.kill(pid, signal.SIGSTOP)
    postgres.sql("SET synchronous_commit = off; INSERT INTO edges VALUES (1, 2)")
    connector = connect(cluster, *feeding(postgres, "--rejects", tmp_path / "rejects"))
    eventually("the row", lambda: client.matching().edges == 1)
    connector.kill()
    for pid in postgres.pids("walwriter"):
        os.kill(pid, signal.SIGKILL)

    def recovered_rows() -> object:
        with suppress(psycopg.OperationalError):
            return "automatic recovery" in (postgres.folder / "log.txt").read_text() and postgres.sql("TABLE edges")
        return None

    assert eventually("the recovery", recovered_rows) == [("x", "1"), ("1", "2")]


def test_a_partitioned_table_feeds_a_graph_that_grows(start: Start, postgres: Postgres, connect: Connect) -> None:
    cluster = start(3, "--memory", "64MiB")
    client, count = cluster.client(), itertools.count()
    client.create_graph("berlin")
    postgres.sql(f"""{EDGES} PARTITION BY HASH (src);
        CREATE TABLE even PARTITION OF edges FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd PARTITION OF edges FOR VALUES WITH (MODULUS 2, REMAINDER 1)""")
    connector = connect(cluster, *feeding(postgres, "--graph", "berlin"))
    eventually("the snapshot", lambda: "is read" in connector.output)

    def cell_count() -> int:
        with urlopen(f"http://{cluster.nodes[0]['http']}/v1/nodes") as answer:
            return sum(map(len, json.load(answer)["grids"]["berlin"]))

    def insert() -> None:
        if (turn := next(count)) < 150:
            postgres.sql(f"INSERT INTO edges SELECT i % 1000, {turn} * 10000 + i FROM generate_series(1, 10000) i")

    def grow() -> None:
        cluster.run("add", "--count", 3)
        eventually("a larger grid", lambda: cell_count() > 1)

    while_running(grow, insert)
    [(row_count,)] = postgres.sql("SELECT count(*) FROM edges")
    postgres.sql("UPDATE edges SET src = src + 1 WHERE dst <= 100")
    wanted = digest(postgres.sql("TABLE edges"))
    eventually("the digest", lambda: client.matching(graph="berlin").graph_digest == wanted)
    assert connector.is_running and cluster.status()["saved_updates"]["berlin"] == row_count + 200


@pytest.mark.parametrize(
    ("loss", "words"),
    [
        ("TRUNCATE edges", "truncated"),
        ("SELECT pg_drop_replication_slot('roundhouse_compat')", "is gone"),
        ("SELECT pg_replication_slot_advance('roundhouse_compat', pg_current_wal_lsn())", "has moved past"),
        (f"DROP TABLE edges; {EDGES}", "another table"),
    ],
)
def test_it_stops_rather_than_miss_changes(
    cluster: Cluster, postgres: Postgres, connect: Connect, loss: str, words: str
) -> None:
    postgres.sql(f"{EDGES}; INSERT INTO edges VALUES (1, 2)")
    connector = connect(cluster, *feeding(postgres))
    await_table(cluster.client(), postgres)
    connector.kill()
    eventually("a free slot", lambda: postgres.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"))
    postgres.sql("DELETE FROM edges")
    postgres.sql(loss)
    assert words in connect(cluster, *feeding(postgres)).failure()


def test_a_bad_setting_fails_at_the_start(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    def failure(*flags: object, url: str = postgres.url, **variables: str) -> str:
        connector = connect(cluster, "from-postgres", "--postgres", url, "--table", "edges", *flags, **variables)
        assert PASSWORD not in connector.failure()
        return connector.failure()

    assert '"edges" does not exist' in failure()
    postgres.sql("CREATE TABLE edges (id serial PRIMARY KEY, src bigint, dst bigint)")
    assert "authentication failed" in failure(PGPASSWORD=PASSWORD + "x")
    assert "put the password in" in failure(url=postgres.url.replace("@", f":{PASSWORD}@"))
    assert "certificate" in failure(
        "--postgres-ca-file", postgres.folder / "ca.pem", url=postgres.url.replace("localhost", "127.0.0.1")
    )
    assert "among id, src, dst" in failure("--src", "load")
    assert "no graph" in failure("--graph", "berlin")
    postgres.sql(failure().partition("Run: ")[2])
    postgres.sql(failure().partition("Run: ")[2])
    postgres.sql("CREATE PUBLICATION some_rows FOR TABLE edges WHERE (src > 5)")
    assert "every row" in failure("--publication", "some_rows")
    postgres.sql("CREATE TABLE heir () INHERITS (edges)")
    assert "inherit" in failure()
    postgres.sql("DROP TABLE heir")
    client.matching(after=client.insert("compat", [(1, 2)]))
    assert "--keep-edges" in failure()
    assert postgres.sql("SELECT 1 FROM pg_replication_slots") == []


def test_the_table_is_always_one_whole_matching(start: Start, postgres: Postgres, connect: Connect) -> None:
    cluster, chance = start(3), random.Random(3)
    client = cluster.client()
    checked: set[int] = set()
    whole = (
        "SELECT r.batch, left_id, right_id FROM roundhouse_results r LEFT JOIN pairs ON true WHERE table_name = 'pairs'"
    )

    def launch() -> Connector:
        return connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs", "--interval", "20ms")

    def check() -> int:
        """The table's batch, once its rows are found to be that batch's pairs."""
        rows = []
        with suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
            rows = postgres.sql(whole)
        if not rows:
            return 0
        batch = int(rows[0][0])
        assert digest(row[1:] for row in rows if row[1] is not None) == client.matching(batch=batch).matching_digest
        assert batch >= max(checked, default=0)
        checked.add(batch)
        return batch

    def change() -> None:
        client.delete_vertices("left", [TOP_ID - chance.randrange(2_000) for _ in range(50)])
        client.insert("compat", [(TOP_ID - chance.randrange(2_000), chance.randrange(2_000) << 53) for _ in range(200)])
        check()

    def crash() -> None:
        postgres.crash()
        postgres.start()

    while_running(lambda: harass(cluster, launch, crash, seed=3, stands_by=True), change)
    last = client.insert("compat", [(1, 1)])
    eventually("the last batch", lambda: check() >= last.batch)
    assert len(checked) > 10


def test_it_mends_a_table_whose_batch_the_cluster_no_longer_has(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    words = ("to-postgres", "--postgres", postgres.url, "--table")
    connect(cluster, *words, "pairs")
    connect(cluster, *words, "top", "--graph", "routes", "--top", 1)
    client.insert("compat", [(1, 1), (2, 2)])
    client.insert("routes", [(1, TOP_ID), (TOP_ID, 3)])
    eventually(
        "both tables", lambda: len(postgres.sql("SELECT 1 FROM pg_tables WHERE tablename IN ('pairs', 'top')")) == 2
    )
    eventually("the top", lambda: postgres.sql("SELECT rank, vertex FROM top") == [(1, -1)])
    eventually("the pairs", lambda: len(postgres.sql("SELECT 1 FROM pairs")) == 2)

    postgres.crash()
    before = client.matching().batch
    client.matching(after=client.delete("compat", [(1, 1)]))

    def is_gone() -> bool:
        client.insert("compat", [(3, 3)])
        time.sleep(1)
        return cluster.attempt("matching", "--batch", before).returncode != 0

    eventually("the batch to expire", is_gone)
    postgres.start()
    eventually("the new pairs", lambda: sorted(postgres.sql("SELECT left_id FROM pairs")) == [(2,), (3,)])


def test_the_sink_stops_if_the_cluster_goes_back_and_mends_its_table_when_started_again(
    start: Start, postgres: Postgres, connect: Connect, tmp_path: Path
) -> None:
    cluster, words = start(3), ("to-postgres", "--postgres", postgres.url, "--table", "pairs")
    cluster.client().insert("compat", [(1, 1)])
    cluster.snapshot(tmp_path / "snapshot")
    for load in range(2, 6):
        batch = cluster.client().matching(after=cluster.client().insert("compat", [(load, load)])).batch
    sink = connect(cluster, *words)
    eventually("the pairs", lambda: (sink.metric("batch") or 0) >= batch)
    cluster.put_back(tmp_path / "snapshot")
    cluster.run("up")
    assert "gone back" in sink.failure() and len(postgres.sql("SELECT 1 FROM pairs")) == 5
    connect(cluster, *words)
    eventually("the old pairs", lambda: postgres.sql("SELECT left_id FROM pairs") == [(1,)])


def test_one_that_stands_by_holds_no_snapshot_and_outlasts_a_restart(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    words = ("to-postgres", "--postgres", postgres.url, "--table", "pairs")
    first = connect(cluster, *words)
    eventually("the first", lambda: "writing the results" in first.output)
    second = connect(cluster, *words)
    eventually("the second", lambda: "standing by" in second.output)
    holders = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'roundhouse' AND backend_xmin IS NOT NULL"
    eventually("no snapshot", lambda: not postgres.sql(holders))

    postgres.crash()
    first.kill()
    postgres.start()
    client.insert("compat", [(1, 2)])
    eventually("the pair", lambda: postgres.sql("SELECT 1 FROM pairs") or not second.is_running)
    assert second.is_running


def test_it_mends_a_table_that_went_back_while_the_graph_is_quiet(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("the table", lambda: "writing the results" in connector.output)
    postgres.save_copy()
    client.insert("compat", [(1, 2)])
    eventually("the pair", lambda: postgres.sql("SELECT 1 FROM pairs"))
    postgres.go_back()
    eventually("the pair again", lambda: postgres.sql("SELECT 1 FROM pairs"))


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "WIN1252"])
def test_text_that_is_no_utf_8_in_another_column_holds_nothing_up(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, encoding: str
) -> None:
    create = f"CREATE DATABASE freight OWNER feed ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0"
    postgres.administer("DROP DATABASE freight", create)
    postgres.sql(f"{EDGES}; ALTER TABLE edges ADD city text; INSERT INTO edges VALUES (1, 1)")
    for load in (2, 3):
        connector = connect(cluster, *feeding(postgres))
        await_table(client, postgres)
        postgres.sql(rf"INSERT INTO edges VALUES ({load}, 1, E'M\x81nchen')")
        await_table(client, postgres)
        connector.kill()


def test_text_ids_are_still_converted_after_bad_text_in_another_column(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    create = "CREATE DATABASE freight OWNER feed ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0"
    postgres.administer("DROP DATABASE freight", create)
    postgres.sql("CREATE TABLE edges (src text, dst text, city text, PRIMARY KEY (src, dst))")
    client.create_graph("g", ids="text")
    connect(cluster, *feeding(postgres), "--graph", "g")
    # The last id's two bytes are also one letter of UTF-8.
    for count, row in enumerate(["'a', 'x'", r"'b', 'y', E'M\x81nchen'", r"E'\xc3\xbc', 'z'"], 1):
        postgres.sql(f"INSERT INTO edges VALUES ({row})")
        eventually("the row", lambda: client.matching(graph="g").size == count)  # noqa: B023
    assert set(client.pairs(graph="g")) == {("a", "x"), ("b", "y"), ("Ã¼", "z")}


@pytest.mark.parametrize(
    ("encoding", "name"), [("EUC_JP", "東京ｱé"), ("EUC_JIS_2004", "東𠂉"), ("EUC_KR", "서울"), ("EUC_TW", "台乂")]
)
def test_characters_of_several_bytes_are_still_converted_after_bad_text(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, encoding: str, name: str
) -> None:
    create = f"CREATE DATABASE freight OWNER feed ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0"
    postgres.administer("DROP DATABASE freight", create, "ALTER ROLE feed SET client_encoding = 'UTF8'")
    postgres.sql(f'CREATE TABLE edges (src text, "{name}" text, city text, PRIMARY KEY (src, "{name}"))')
    client.create_graph("g", ids="text")
    connect(cluster, *feeding(postgres), "--graph", "g", "--dst", name)
    bad = r"\x8f\xa2\xa1" if encoding == "EUC_JIS_2004" else r"\xfe\xfe"
    for count, row in enumerate(["'a', 'x'", f"'b', 'y', E'{bad}'", f"'{name}', 'z'"], 1):
        postgres.sql(f"INSERT INTO edges VALUES ({row})")
        eventually("the row", lambda: client.matching(graph="g").size == count)  # noqa: B023
    assert set(client.pairs(graph="g")) == {("a", "x"), ("b", "y"), (name, "z")}


def test_a_copy_stops_at_an_id_that_is_no_text_until_that_is_corrected(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    create = "CREATE DATABASE freight OWNER feed ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0"
    postgres.administer("DROP DATABASE freight", create)
    postgres.sql("CREATE TABLE edges (src text, dst text, PRIMARY KEY (src, dst))")
    postgres.sql(r"INSERT INTO edges VALUES (E'M\x81nchen', 'x')")
    client.create_graph("g", ids="text")
    assert "Correct or delete that row" in connect(cluster, *feeding(postgres), "--graph", "g").failure()
    postgres.sql("UPDATE edges SET src = 'München'")
    connect(cluster, *feeding(postgres), "--graph", "g", "--rejects", cluster.folder / "rejects")
    eventually("the row", lambda: list(client.pairs(graph="g")) == [("München", "x")])


def test_bad_text_holds_nothing_up_beside_a_name_that_is_not_ascii(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    create = "CREATE DATABASE freight OWNER feed ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0"
    postgres.administer("DROP DATABASE freight", create)
    postgres.sql(f"{EDGES}; ALTER TABLE edges ADD straße text; INSERT INTO edges VALUES (1, 1)")
    connector = connect(cluster, *feeding(postgres))
    await_table(client, postgres)
    postgres.sql(r"INSERT INTO edges VALUES (2, 1, E'M\x81nchen')")
    eventually("an outcome", lambda: client.matching().edges == 2 or connector.output.count("trying again") > 4)
    assert client.matching().edges == 2


def test_it_fills_a_table_again_that_was_emptied_or_restored_from_a_dump(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    def is_whole() -> bool:
        with suppress(psycopg.errors.UndefinedTable):
            return postgres.sql("SELECT left_id, right_id FROM pairs") == [(1, 2)]
        return False

    client.matching(after=client.insert("compat", [(1, 2)]))
    connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("the pair", is_whole)
    restore = "CREATE TABLE old (LIKE pairs INCLUDING ALL); INSERT INTO old VALUES (7, 2, 0); DROP TABLE pairs"
    split = """ALTER TABLE pairs RENAME TO part; CREATE TABLE pairs (LIKE part) PARTITION BY RANGE (left_id);
        TRUNCATE part; ALTER TABLE pairs ATTACH PARTITION part DEFAULT"""
    for statement in ["TRUNCATE pairs", f"{restore}; ALTER TABLE old RENAME TO pairs", split, "TRUNCATE pairs"]:
        postgres.sql(statement)
        eventually("the pair again", is_whole)


@pytest.mark.parametrize("is_busy", [False, True])
def test_it_leaves_a_table_alone_until_its_restore_has_ended(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_busy: bool
) -> None:
    def held() -> list[object]:
        return list(postgres.sql("SELECT left_id, right_id FROM pairs ORDER BY 1"))

    client.matching(after=client.insert("compat", [(2, 20), (3, 10)]))
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("the first result", lambda: "changes away" in connector.output and held())
    # These are the steps of a dump, between which other tables are loaded.
    postgres.sql("DROP TABLE pairs; CREATE TABLE pairs (left_id bigint, right_id bigint, batch bigint)")
    pairs = sorted(client.pairs(after=client.insert("compat", [(4, 40)] if is_busy else [])))
    eventually("it to notice", lambda: "lacks its PRIMARY KEY" in connector.output or held())
    assert held() == []
    postgres.sql("INSERT INTO pairs VALUES (1, 10, 1), (2, 20, 1)")
    postgres.sql("ALTER TABLE pairs ADD PRIMARY KEY (left_id)")
    eventually("the newest result", lambda: held() == pairs)


@pytest.mark.parametrize("is_busy", [False, True])
def test_it_removes_rows_that_a_restore_has_copied_into_its_table(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_busy: bool
) -> None:
    def held() -> list[object]:
        return list(postgres.sql("SELECT left_id, right_id FROM pairs ORDER BY 1"))

    client.matching(after=client.insert("compat", [(3, 10)]))
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("the first result", lambda: "changes away" in connector.output and held())
    postgres.sql("INSERT INTO pairs VALUES (1, 10, 1), (2, 20, 1)")
    pairs = sorted(client.pairs(after=client.insert("compat", [(4, 40)] if is_busy else [])))
    eventually("the newest result", lambda: held() == pairs)


def test_a_wait_for_a_lock_does_not_put_the_next_count_off(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.matching(after=client.insert("compat", [(3, 10)]))
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("the first result", lambda: connector.metric("updates_total"))
    # It is to be a count that waits, and not a write.
    time.sleep(2)
    with postgres.connect() as migration, migration.transaction():
        migration.execute("LOCK pairs")
        eventually("a count to wait", lambda: waits_for_a_lock(postgres))
        time.sleep(8)
    time.sleep(1)
    postgres.sql("INSERT INTO pairs VALUES (1, 10, 1)")
    began = time.monotonic()
    eventually("the row to go", lambda: not postgres.sql("SELECT 1 FROM pairs WHERE left_id = 1"))
    assert time.monotonic() - began < 60


def waits_for_a_lock(postgres: Postgres) -> bool:
    return bool(postgres.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))


def test_no_change_goes_to_a_table_that_has_replaced_its_own(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    """That may be a standby's, which would never find the pair."""
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    client.insert("compat", [(1, 1)])
    eventually("a result", lambda: connector.metric("updates_total"))
    with postgres.connect() as standby:
        with standby.transaction():
            standby.execute("LOCK pairs")
            client.insert("compat", [(7, 7)])
            eventually("its write", lambda: waits_for_a_lock(postgres))
            standby.execute("CREATE TABLE new (LIKE pairs INCLUDING ALL); DROP TABLE pairs")
            standby.execute("ALTER TABLE new RENAME TO pairs")
            standby.execute("SELECT pg_advisory_lock(hashtext('roundhouse'), 'pairs'::regclass::oid::int4)")
        eventually("it to notice", lambda: "standing by" in connector.output)
        assert postgres.sql("SELECT left_id FROM pairs") == []


def test_a_replacing_table_is_not_taken_with_the_lock_of_the_old_one(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    # This stands in for the server's function, and has the connector wait once it has its lock.
    postgres.sql(
        "CREATE FUNCTION public.pg_try_advisory_lock(int, int) RETURNS bool LANGUAGE plpgsql AS 'DECLARE got bool; "
        "BEGIN got = pg_catalog.pg_try_advisory_lock($1, $2); PERFORM pg_advisory_xact_lock(1); RETURN got; END'; "
        "ALTER ROLE feed SET search_path = public, pg_catalog"
    )
    client.matching(after=client.insert("compat", [(1, 1)]))
    with postgres.connect() as standby:
        standby.execute("SELECT pg_advisory_lock(1)")
        connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
        eventually("its lock", lambda: waits_for_a_lock(postgres))
        standby.execute("CREATE TABLE new (LIKE pairs INCLUDING ALL); DROP TABLE pairs")
        standby.execute("ALTER TABLE new RENAME TO pairs")
        standby.execute("SELECT pg_advisory_lock(hashtext('roundhouse'), 'pairs'::regclass::oid::int4)")
        standby.execute("SELECT pg_advisory_unlock(1)")
        eventually("its next step", lambda: "standing by" in connector.output or connector.metric("batch"))
        assert postgres.sql("SELECT left_id FROM pairs") == []


def test_the_table_cannot_be_replaced_while_a_result_without_changes_labels_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    batch = client.matching(after=client.insert("compat", [(1, 1), (2, 2)])).batch
    connector = connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    eventually("a result", lambda: (connector.metric("batch") or 0) >= batch)
    with postgres.connect() as other, other.transaction():
        other.execute("LOCK roundhouse_results")
        client.insert("compat", [(1, 2)])
        eventually("its label", lambda: waits_for_a_lock(postgres))
        with pytest.raises(Exception, match="lock timeout"):
            postgres.sql("SET lock_timeout = 100; DROP TABLE pairs")


def test_it_keeps_a_foreign_table(cluster: Cluster, client: Client, postgres: Postgres, connect: Connect) -> None:
    columns = "left_id bigint, right_id bigint, batch bigint"
    postgres.sql(f"CREATE TABLE kept ({columns}, PRIMARY KEY (left_id))")
    with psycopg.connect(host=str(postgres.folder), port=postgres.port, user="postgres", dbname="freight") as admin:
        admin.execute(
            "CREATE EXTENSION postgres_fdw; CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw "
            f"OPTIONS (host 'localhost', port '{postgres.port}', dbname 'freight'); "
            f"CREATE USER MAPPING FOR feed SERVER far OPTIONS (user 'feed', password '{PASSWORD}'); "
            f"CREATE FOREIGN TABLE pairs ({columns}) SERVER far OPTIONS (table_name 'kept'); GRANT ALL ON pairs TO feed"
        )
    connect(cluster, "to-postgres", "--postgres", postgres.url, "--table", "pairs")
    client.insert("compat", [(1, 2)])
    eventually("its pair", lambda: postgres.sql("SELECT left_id, right_id FROM kept") == [(1, 2)])


def test_numeric_prices_keep_their_cents(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    client = cluster.client()
    client.create_graph("bids", decimals=2)
    postgres.sql(f"{EDGES}; ALTER TABLE edges ADD weight numeric(10, 3); INSERT INTO edges VALUES (1, 2, 9.505)")
    connect(cluster, *feeding(postgres, "--graph", "bids"))
    eventually("the copy", lambda: client.matching(graph="bids").graph_digest == digest([(1, 2, 950)]))
    postgres.sql("UPDATE edges SET weight = 0.01")
    eventually("the change", lambda: client.matching(graph="bids").graph_digest == digest([(1, 2, 1)]))


def test_names_go_from_one_table_to_another(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    cluster.client().create_graph("g", ids="text")
    loads, odd = [str(UUID(int=number)) for number in range(3)], 'Zürich, "\\N"'
    postgres.sql("CREATE TABLE edges (src uuid, dst text, PRIMARY KEY (src, dst))")
    postgres.sql(f"INSERT INTO edges VALUES ('{loads[0]}', '{odd}'), ('{loads[1]}', '007')")
    words = ("to-postgres", "--postgres", postgres.url, "--table", "pairs", "--graph", "g")
    connect(cluster, *feeding(postgres, "--graph", "g"))
    sink = connect(cluster, *words)

    def has(*pairs: tuple[str, str]) -> bool:
        return set(postgres.sql("SELECT left_id, right_id FROM pairs")) == set(pairs)

    eventually("its table", lambda: sink.metric("batch"))
    eventually("the copy", lambda: has((loads[0], odd), (loads[1], "007")))
    postgres.sql(
        f"UPDATE edges SET src = '{loads[2]}' WHERE dst <> '007'; UPDATE edges SET dst = '7' WHERE dst = '007'"
    )
    eventually("the changes", lambda: has((loads[2], odd), (loads[1], "7")))
    postgres.sql("TRUNCATE pairs")
    eventually("the table to be filled again", lambda: has((loads[2], odd), (loads[1], "7")))
