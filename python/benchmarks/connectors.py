"""How many updates a second one connector carries into a local cluster, from a backlog in Kafka or in Postgres.

    ROUNDHOUSE_BIN=dist/roundhouse python python/benchmarks/connectors.py kafka

The time runs from the connector's start until a published result has the source's digest. Of the updates, the first two
thirds insert edges, and the rest delete half of those.
"""

import argparse
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

sys.path += [str(Path(__file__).parents[1] / folder) for folder in ("tests", "tests/packaged")]

from conftest import Cluster
from services import Connector, Kafka, Postgres, digest

LINES = {
    "json": '{{"op":"{0}","src":{1},"dst":{2}}}',
    "csv": "{0},{1},{2}",
    "insert": '{{"before":null,"after":{{"src":{1},"dst":{2}}},"source":{{"connector":"postgresql","table":"edges",'
    '"txId":771,"lsn":24023128}},"op":"c","ts_ms":1700000000000}}',
}
LINES["delete"] = (
    LINES["insert"].replace('"before":null,"after"', '"after":null,"before"').replace('"op":"c"', '"op":"d"')
)
EDGE = "1000000000 + i / 20, 2000000000 + i * 7919 % 100003"


def edges(numbers: range) -> Iterator[tuple[int, int]]:
    """As `EDGE` gives them in SQL."""
    return ((10**9 + i // 20, 2 * 10**9 + i * 7919 % 100_003) for i in numbers)


def carry(what: str, cluster: Cluster, words: list[object], update_count: int, wanted: str) -> None:
    client, started = cluster.client(), time.monotonic()
    connector = Connector(cluster, words, {})
    try:
        while client.matching().graph_digest != wanted:
            assert connector.is_running, connector.output
            time.sleep(0.02)
        seconds, process = time.monotonic() - started, Path(f"/proc/{connector.process.pid}")
        cpu_s = sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
        peak_mib = int((process / "status").read_text().partition("VmHWM:")[2].split()[0]) // 1024
    finally:
        connector.kill()
    print(
        f"{what}: {update_count:,} updates in {seconds:.1f} s, {update_count / seconds:,.0f} a second;"
        f" the connector took {cpu_s:.1f} s of CPU and {peak_mib} MiB"
    )


def from_kafka(cluster: Cluster, third: int, form: str, partition_count: int) -> None:
    with closing(Kafka()) as kafka:
        kafka.create("edges", partition_count)
        for op, count in [("insert", 2 * third), ("delete", third)]:
            line = LINES.get(form) or LINES[op]
            kafka.write("edges", ((str(edge[0]), line.format(op, *edge)) for edge in edges(range(count))))
        words: list[object] = ["from-kafka", "--brokers", kafka.address, "--topic", "edges", "--format", form]
        carry(f"Kafka, {form}", cluster, words, 3 * third, digest(edges(range(third, 2 * third))))


def from_postgres(cluster: Cluster, third: int, rows_per_transaction: int) -> None:
    with closing(Postgres()) as postgres:
        words: list[object] = ["from-postgres", "--postgres", postgres.url, "--table", "edges"]
        postgres.sql("CREATE TABLE edges (src bigint, dst bigint, PRIMARY KEY (src, dst))")
        postgres.sql(f"INSERT INTO edges SELECT {EDGE} FROM generate_series(0, {third - 1}::int8) i")
        carry("Postgres, the snapshot", cluster, words, third, digest(edges(range(third))))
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
        carry(what, cluster, words, 2 * third, digest(edges(range(third, 2 * third))))


def main() -> None:
    """Reads the flags, and runs one benchmark."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", choices=["kafka", "postgres"])
    parser.add_argument("--millions", type=int, default=6, help="of updates; a multiple of 3")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="512MiB", help="of each node")
    parser.add_argument("--format", choices=["json", "csv", "debezium"], default="json")
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--rows-per-transaction", type=int, default=100, help="a divisor of a million")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster, third = Cluster(Path(folder)), flags.millions // 3 * 10**6
        cluster.run("up", "--nodes", flags.nodes, "--memory", flags.memory)
        try:
            if flags.source == "kafka":
                from_kafka(cluster, third, flags.format, flags.partitions)
            else:
                from_postgres(cluster, third, flags.rows_per_transaction)
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
