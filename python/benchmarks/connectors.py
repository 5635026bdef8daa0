"""How fast one connector carries a backlog from Kafka or Postgres into a local cluster, and a matching back.

    ROUNDHOUSE_BIN=dist/roundhouse python python/benchmarks/connectors.py kafka

The time runs from the connector's start until a published result has the source's digest. Of the updates, the first two
thirds insert edges, and the rest delete half of those. With --outward, it runs until a whole matching is written.
"""

import argparse
import itertools
import os
import shlex
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

sys.path += [str(Path(__file__).parents[1] / folder) for folder in ("tests", "tests/packaged")]

from conftest import Cluster, eventually
from services import Connector, Kafka, Postgres, digest

LINES = {
    "json": '{{"op":"{0}","src":{1},"dst":{2}}}',
    "csv": "{0},{1},{2}",
    "insert": '{{"before":null,"after":{{"src":{1},"dst":{2}}},"source":{{"connector":"postgresql","table":"edges",'
    '"txId":771,"lsn":{3},"ts_ms":1700000000000}},"op":"c","ts_ms":1700000000000}}',
}
LINES["delete"] = (
    LINES["insert"].replace('"before":null,"after"', '"after":null,"before"').replace('"op":"c"', '"op":"d"')
)
EDGE = "1000000000 + i / 20, 2000000000 + i * 7919 % 100003"


def edges(numbers: range) -> Iterator[tuple[int, int]]:
    """As `EDGE` gives them in SQL."""
    return ((10**9 + i // 20, 2 * 10**9 + i * 7919 % 100_003) for i in numbers)


def has_digest(cluster: Cluster, numbers: range) -> Callable[[Connector], object]:
    client, wanted = cluster.client(), digest(edges(numbers))
    return lambda _: client.matching().graph_digest == wanted


def carry(
    what: str, cluster: Cluster, words: list[object], update_count: int, is_done: Callable[[Connector], object]
) -> None:
    started, connector = time.monotonic(), Connector(cluster, words, {})
    try:
        while not is_done(connector):
            assert connector.is_running, connector.output
            time.sleep(0.02)
        seconds, process = time.monotonic() - started, Path(f"/proc/{connector.process.pid}")
        cpu_s = sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
        peak_mib = int((process / "status").read_text().partition("VmHWM:")[2].split()[0]) // 1024
    finally:
        connector.kill()
    print(
        f"{what}: {update_count:,} updates in {seconds:.2f} s, {update_count / seconds:,.0f} a second;"
        f" the connector took {cpu_s:.2f} s of CPU and {peak_mib} MiB"
    )


def from_kafka(cluster: Cluster, third: int, form: str, partition_count: int, flags: str) -> None:
    with closing(Kafka()) as kafka:
        kafka.create("edges", partition_count)
        places = itertools.count(24_023_128)
        for op, count in [("insert", 2 * third), ("delete", third)]:
            key = '{{"src":{0},"dst":{1}}}' if form == "debezium" else "{0}"
            line = LINES.get(form) or LINES[op]
            kafka.write(
                "edges", ((key.format(*edge), line.format(op, *edge, next(places))) for edge in edges(range(count)))
            )
        words: list[object] = [
            "from-kafka",
            "--brokers",
            kafka.address,
            "--topic",
            "edges",
            "--format",
            form,
            *["--trust-table"] * (form == "debezium" and "--row-key" not in flags and "--trust-table" not in flags),
            *shlex.split(flags),
        ]
        carry(f"Kafka, {form}", cluster, words, 3 * third, has_digest(cluster, range(third, 2 * third)))


def from_postgres(cluster: Cluster, third: int, rows_per_transaction: int) -> None:
    with closing(Postgres()) as postgres:
        words: list[object] = ["from-postgres", "--postgres", postgres.url, "--table", "edges"]
        postgres.sql("CREATE TABLE edges (src bigint, dst bigint, PRIMARY KEY (src, dst))")
        postgres.sql(f"INSERT INTO edges SELECT {EDGE} FROM generate_series(0, {third - 1}::int8) i")
        carry("Postgres, the snapshot", cluster, words, third, has_digest(cluster, range(third)))
        series = f"generate_series(low::int8, low + {rows_per_transaction - 1}) i"
        postgres.sql(f"""DO $$ BEGIN
            SET synchronous_commit = off;
            FOR low IN {third}..{2 * third - 1} BY {rows_per_transaction} LOOP
                INSERT INTO edges SELECT {EDGE} FROM {series};
                COMMIT;
            END LOOP;
            FOR low IN 0..{third - 1} BY {rows_per_transaction} LOOP
                DELETE FROM edges WHERE (src, dst) IN (SELECT {EDGE} FROM {series});
                COMMIT;
            END LOOP;
        END $$""")
        what = f"Postgres, transactions of {rows_per_transaction}"
        carry(what, cluster, words, 2 * third, has_digest(cluster, range(third, 2 * third)))


def outward(cluster: Cluster, count: int, system: str) -> None:
    client = cluster.client()
    client.insert("compat", [(10**9 + i, 2 * 10**9 + i) for i in range(count)])
    eventually("the pairs", lambda: client.matching().size == count)
    with closing(Kafka() if system == "kafka" else Postgres()) as other:
        words: list[object]
        if isinstance(other, Kafka):
            other.create("pairs")
            words = ["to-kafka", "--brokers", other.address, "--topic", "pairs"]
        else:
            words = ["to-postgres", "--postgres", other.url, "--table", "pairs"]
            other.sql("CREATE TABLE own (l bigint PRIMARY KEY, r bigint, batch bigint)")
            started = time.monotonic()
            other.sql(f"INSERT INTO own SELECT i, i, 1 FROM generate_series(1, {count}) i")
            print(f"Postgres makes as many rows by itself in {time.monotonic() - started:.2f} s")
        for what in ("the first result", "a restart, which only compares"):
            carry(f"To {system}, {what}", cluster, words, count, lambda connector: connector.metric("batch"))


def main() -> None:
    """Reads the flags, and runs one benchmark."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", choices=["kafka", "postgres"])
    parser.add_argument("--updates", type=int, default=6_000_000, help="or pairs; a multiple of 300")
    parser.add_argument("--outward", action="store_true")
    parser.add_argument("--flags", default="", help="further ones for from-kafka")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="512MiB", help="of each node")
    parser.add_argument("--format", choices=["json", "csv", "debezium"], default="json")
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--rows-per-transaction", type=int, default=100, help="a divisor of a third of the updates")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster, third = Cluster(Path(folder)), flags.updates // 3
        cluster.run("up", "--nodes", flags.nodes, "--memory", flags.memory)
        try:
            if flags.outward:
                outward(cluster, flags.updates, flags.source)
            elif flags.source == "kafka":
                from_kafka(cluster, third, flags.format, flags.partitions, flags.flags)
            else:
                from_postgres(cluster, third, flags.rows_per_transaction)
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
