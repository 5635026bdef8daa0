"""A table or a topic of results is put right, whatever has happened to it or to its graph."""

import itertools
import json
import random
from decimal import Decimal

import pytest
from conftest import Cluster, eventually
from model_broker import ModelBroker
from services import Connect, Postgres, save_with_position
from services import connect as connect
from test_kafka import on
from test_kafka_model import broker as broker
from test_kafka_model import pairs
from test_postgres import postgres as postgres

from roundhouse import Client


def writing(postgres: Postgres, table: str, graph: str = "compat") -> tuple[str, ...]:
    return ("to-postgres", "--postgres", postgres.url, "--table", table, "--graph", graph)


def test_a_row_that_somebody_has_edited_is_put_right(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.matching(after=client.insert("compat", [(1, 2)]))
    connector = connect(cluster, *writing(postgres, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    postgres.sql("UPDATE pairs SET right_id = 3")
    eventually("the true pair", lambda: postgres.sql("SELECT right_id FROM pairs") == [(2,)])


def test_a_label_that_has_gone_is_written_again_while_the_graph_is_quiet(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    batch = client.matching(after=client.insert("compat", [(1, 2)])).batch
    connector = connect(cluster, *writing(postgres, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    postgres.sql("TRUNCATE roundhouse_results")
    eventually("the label", lambda: postgres.sql(f"SELECT 1 FROM roundhouse_results WHERE batch >= {batch}"))


@pytest.mark.parametrize("edit", ["pairs SET batch = 0", "pairs SET batch = 10^9", "roundhouse_results SET batch = 0"])
def test_a_batch_that_somebody_has_edited_is_put_right(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, edit: str
) -> None:
    batch = client.matching(after=client.insert("compat", [(1, 2)])).batch
    is_right = f"SELECT 1 FROM pairs p, roundhouse_results r WHERE p.batch BETWEEN {batch} AND r.batch"
    connector = connect(cluster, *writing(postgres, "pairs"))
    eventually("a result", lambda: connector.metric("batch"))
    postgres.sql(f"UPDATE {edit}")
    eventually("the true batches", lambda: postgres.sql(is_right))
    connector.kill()
    postgres.sql("UPDATE pairs SET batch = 10^9")
    connect(cluster, *writing(postgres, "pairs"))
    eventually("the same after a start", lambda: postgres.sql(is_right))


def test_tables_of_one_name_in_two_schemas_have_a_label_each(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    for name in ("public", "east", "west"):
        postgres.sql(f"CREATE SCHEMA IF NOT EXISTS {name}")
        client.create_graph(name)
        client.matching(graph=name, after=client.insert(name, [(1, 2)]))
        url = f"{postgres.url}?options=-csearch_path%3D{name},public"
        connector = connect(cluster, "to-postgres", "--postgres", url, "--table", f"{name}.pairs", "--graph", name)
        eventually("the table", lambda: connector.metric("batch"))  # noqa: B023
        connector.kill()
        connector = connect(cluster, "to-postgres", "--postgres", url, "--table", "pairs", "--graph", name)
        eventually("its label", lambda: connector.metric("batch"))  # noqa: B023
    for name in ("public", "east", "west"):
        with postgres.connect() as reader:
            reader.execute(f"SET search_path = {name}, public")
            label = reader.execute("SELECT graph FROM roundhouse_results WHERE table_name = 'pairs'").fetchall()
            assert label == [(name,)]


def test_a_label_is_where_a_reader_with_the_connectors_path_finds_it(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    def write(table: str, path: str) -> None:
        batch = client.matching(after=client.insert("compat", [(next(loads),) * 2])).batch
        url = f"{postgres.url}?options=-csearch_path%3D{path}"
        connector = connect(cluster, "to-postgres", "--postgres", url, "--table", table)
        eventually("a result", lambda: (connector.metric("batch") or 0) >= batch)
        connector.kill()
        with postgres.connect() as reader:
            reader.execute(f"SET search_path = {path}")
            labels = reader.execute("SELECT batch >= %s FROM roundhouse_results WHERE table_name = %s", [batch, table])
            assert labels.fetchall() == [(True,)], table

    loads = itertools.count()
    postgres.sql("CREATE SCHEMA east; CREATE TABLE east.a (left_id bigint PRIMARY KEY, right_id bigint, batch bigint)")
    write("a", "public,east")
    write("p", "public")
    for table in ["east.q", "r", "p"]:
        write(table, "east,public")

    # Only a namesake has its label in its own schema. A label that then moves there leaves no old one behind.
    postgres.sql("CREATE TABLE public.r ()")
    for table in ["r", "p", "east.q"]:
        write(table, "east,public")
    assert not postgres.sql("SELECT 1 FROM public.roundhouse_results WHERE table_name IN ('p', 'east.q')")


def on_path(postgres: Postgres, path: str, table: str, graph: str = "compat") -> tuple[str, ...]:
    url = f"{postgres.url}?options=-csearch_path%3D{path}"
    return ("to-postgres", "--postgres", url, "--table", table, "--graph", graph)


def label(postgres: Postgres, path: str, table: str) -> object:
    """The graph that a reader finds for a table."""
    with postgres.connect() as reader:
        reader.execute(f"SET search_path = {path}")
        return reader.execute("SELECT graph FROM roundhouse_results WHERE table_name = %s", [table]).fetchone()


def test_a_namesakes_label_is_not_put_behind_another_table_of_labels(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    first = connect(cluster, *on_path(postgres, "public", "p"))
    eventually("the first table of labels", lambda: first.metric("progress_timestamp_seconds"))
    for name in ("east", "west"):
        client.create_graph(name)
        client.matching(graph=name, after=client.insert(name, [(1, 2)]))
        postgres.sql(f"CREATE SCHEMA {name}; CREATE TABLE {name}.pairs (LIKE p INCLUDING ALL)")
    connector = connect(cluster, *on_path(postgres, "public,east", "pairs", "east"))
    eventually("a result", lambda: connector.metric("batch"))
    assert label(postgres, "public,east", "pairs") == ("east",)
    # The readers of both would find one row.
    assert "with its schema" in connect(cluster, *on_path(postgres, "public,west", "pairs", "west")).failure()


HIDDEN = pytest.mark.xfail(strict=True, raises=LookupError, reason="journal/bugs/label-is-hidden.md")


@pytest.mark.parametrize("is_running", [True, pytest.param(False, marks=HIDDEN)])
def test_a_label_that_a_namesakes_table_of_labels_hides_moves_there(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect, is_running: bool
) -> None:
    client.matching(after=client.insert("compat", [(1, 2)]))
    postgres.sql("CREATE SCHEMA east; CREATE TABLE public.pairs ()")
    for path in ("public", "east,public"):
        first = connect(cluster, *on_path(postgres, path, "p"))
        eventually("a result", lambda: first.metric("batch"))  # noqa: B023
        if path == "public" or not is_running:
            first.kill()
    postgres.sql("CREATE TABLE east.pairs (LIKE p INCLUDING ALL)")
    second = connect(cluster, *on_path(postgres, "east,public", "pairs"))
    eventually("the namesake's result", lambda: second.metric("batch"))
    if not is_running and not label(postgres, "east,public", "p"):
        raise LookupError
    eventually("the label", lambda: label(postgres, "east,public", "p"))


def test_a_write_outlasts_the_roles_timeouts(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    postgres.sql("""CREATE TABLE pairs (left_id bigint PRIMARY KEY, right_id bigint, batch bigint
        CHECK (pg_sleep(1.5) IS NOT NULL)); ALTER ROLE feed SET statement_timeout = '1s'""")
    client.matching(after=client.insert("compat", [(1, 2)]))
    connector = connect(cluster, *writing(postgres, "pairs"))
    eventually("a try", lambda: connector.metric("batch") or connector.metric("retries_total"))
    assert connector.metric("retries_total") == 0


def test_a_table_has_a_true_label_under_each_of_its_names(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    first = connect(cluster, *writing(postgres, "pairs"))
    eventually("a result", lambda: first.metric("progress_timestamp_seconds"))
    first.kill()
    client.matching(after=client.insert("compat", [(1, 2)]))
    second = connect(cluster, *writing(postgres, "public.pairs"))
    eventually("the next", lambda: second.metric("updates_total"))
    assert postgres.sql("SELECT count(*), count(DISTINCT batch) FROM roundhouse_results") == [(2, 1)]


def test_names_are_not_written_as_the_numbers_of_an_earlier_graph(
    cluster: Cluster, client: Client, postgres: Postgres, connect: Connect
) -> None:
    client.matching(after=client.insert("compat", [(1, 2)]))
    connector = connect(cluster, *writing(postgres, "pairs"))
    eventually("a result", lambda: connector.metric("updates_total"))
    cluster.run("drop", "compat")
    (client := cluster.client()).create_graph("compat", ids="text")
    client.insert("compat", [("007", "01067")])
    eventually("its complaint", lambda: "must have the columns" in connector.output)
    assert postgres.sql("SELECT left_id, right_id FROM pairs") == [(1, 2)]
    postgres.sql("DROP TABLE pairs")
    eventually("a new table", lambda: connector.metric("updates_total") == 2)
    assert postgres.sql("SELECT left_id, right_id FROM pairs") == [("007", "01067")]


@pytest.mark.filterwarnings("ignore:the betweenness of g is rough")
def test_a_top_of_over_a_megabyte_is_written(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    chance, names = random.Random(1), [f"{number:0120}" for number in range(16_000)]
    client.create_graph("g", "betweenness", ids="text")
    # Short paths, whose inner vertices all have a score.
    edges = [(names[at], names[at + 1]) for at in range(len(names) - 1) if chance.random() < 0.99]
    client.betweenness(graph="g", after=client.insert("g", edges))
    broker.create("top")
    connector = connect(cluster, "to-kafka", *on(broker, "top"), "--graph", "g", "--top", 10_000)
    eventually("a result", lambda: connector.metric("batch"))
    written = broker.read("top")[0].value() or b""
    assert len(written) > 1_000_000


def test_a_rankings_cost_keeps_every_digit(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect
) -> None:
    client.create_graph("g", "betweenness", demand=True, decimals=3)
    assert save_with_position(cluster, "g", "test", 0, None, "insert,1,2,987654.321\ndemand,1,2,999999937\n")
    eventually("the demand", lambda: client.betweenness(graph="g").edges)
    connector = connect(cluster, "to-kafka", *on(broker, "top"), "--graph", "g")
    eventually("a result", lambda: connector.metric("batch"))
    written = json.loads(broker.read("top")[0].value() or "", parse_float=Decimal)
    assert written["cost"] == Decimal("987654.321") * 999_999_937


@pytest.mark.parametrize("loss", ["last records", "oldest records"])
def test_a_partition_that_loses_records_is_filled_again(
    cluster: Cluster, client: Client, broker: ModelBroker, connect: Connect, loss: str
) -> None:
    wanted = {load: load for load in range(8)}
    broker.create("pairs", 2)
    client.matching(after=client.insert("compat", list(wanted.items())))
    connector = connect(cluster, "to-kafka", *on(broker, "pairs"))
    eventually("a result", lambda: connector.metric("updates_total") == 8)
    with broker.lock:
        second = broker.topics["pairs"][1]
        second.batches.clear()
        second.start = second.end = 0 if loss == "last records" else second.end
    eventually("another", lambda: (connector.metric("updates_total") or 0) > 8)
    assert pairs(broker) == wanted
