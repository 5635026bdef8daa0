"""The feeds whose positions are pinned as a release stored them.

To pin another release's: `ROUNDHOUSE_BIN=PROGRAM PYTHONPATH=tests python tests/packaged/released_feeds.py > FILE`.
"""

import json
import tempfile
from collections.abc import Iterable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from conftest import Cluster, eventually
from model_broker import ModelBroker
from model_debezium import Record, take_messages
from services import Connector, Postgres, saved_position
from test_kafka import on
from test_kafka_positions import WRITTEN_MS
from test_postgres import feeding
from test_postgres_stops import await_slot

Change = tuple[str, int, int]
"""An op of Debezium's, a left vertex, and a place in the log. Each edge ends at the vertex 40, and weighs 5."""
BEFORE: list[Change] = [("r", 1, 1), ("r", 2, 1), ("c", 3, 2), ("c", 4, 3), ("d", 4, 4), ("d", 3, 5), ("c", 3, 6)]
LEFTS = (1, 2, 3)
"""What is left of those."""


@dataclass(frozen=True)
class Topic:
    flags: str
    partition_count: int = 3

    @property
    def is_debezium(self) -> bool:
        return "--trust-table" in self.flags or "--row-key" in self.flags


TOPICS = {
    "csv": Topic("--format csv"),
    "json": Topic("--format json"),
    "many": Topic("--format json", 130),
    "trusted": Topic("--format debezium --trust-table"),
    "trusted-many": Topic("--format debezium --trust-table", 65),
    "row-key": Topic("--format debezium --row-key id"),
    "mysql": Topic("--format debezium --trust-table"),
    "unwrapped": Topic("--format json --trust-table --never-truncated"),
}
"""Each feeds the graph of its name."""


def record(name: str, op: str, left: int, place: int) -> Record:
    ends, plain_op = {"src": left, "dst": 40}, "delete" if op == "d" else "insert"
    row, source = {"id": left, **ends, "weight": 5}, {"table": "offers", "ts_ms": WRITTEN_MS + place}
    source |= {"file": "binlog.000002", "pos": place, "row": left * (op != "r")} if name == "mysql" else {"lsn": place}
    if name == "csv":
        return f"{left},40", f"{plain_op},{left},40" + ",5" * (op != "d")
    if name == "unwrapped":
        value = row | {"__deleted": json.dumps(op == "d"), "__op": op, "__lsn": place}
        return json.dumps(ends), json.dumps(value | {"__source_ts_ms": source["ts_ms"]})
    envelope = {"op": op, "before" if op == "d" else "after": row, "source": source}
    return json.dumps(ends), json.dumps(envelope if TOPICS[name].is_debezium else row | {"op": plain_op})


def write(broker: ModelBroker, name: str, changes: Iterable[Change]) -> None:
    broker.write(name, [record(name, *change) for change in changes], WRITTEN_MS)


def fill_topic(broker: ModelBroker, name: str) -> tuple[str, ...]:
    """Returns the connector's words."""
    broker.create(name, TOPICS[name].partition_count)
    write(broker, name, BEFORE)
    return ("from-kafka", *on(broker, name), "--graph", name, *TOPICS[name].flags.split())


def make_table(postgres: Postgres) -> tuple[object, ...]:
    """Returns the connector's words."""
    postgres.sql("""CREATE TABLE edges (src bigint, dst bigint, weight int, PRIMARY KEY (src, dst));
        INSERT INTO edges VALUES (1, 40, 5), (2, 40, 5)""")
    postgres.sql("CREATE PUBLICATION offers FOR TABLE edges WITH (publish_via_partition_root)")
    for slot in ("offers", "witness"):
        postgres.sql(f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")
    return feeding(postgres, "--graph", "offers", "--slot", "offers")


def add_last_row(postgres: Postgres) -> dict[str, Any]:
    """Returns the parts of a position which differ from server to server, as they are after that."""
    postgres.sql("INSERT INTO edges VALUES (3, 40, 5)")
    (_, begin), *_ = take_messages(postgres, "witness", "offers")
    _, lsn, micros, xid = begin.numbers("bqqI")
    [(database, table, publication, started, version, key)] = postgres.sql("""
        SELECT concat(system_identifier, '/', d.oid), prrelid, concat_ws(' ', p.oid, p.xmin, 0, r.oid),
            extract(epoch FROM pg_postmaster_start_time())::text, a.xmin::text, indexrelid
        FROM pg_control_system(), pg_database d, pg_publication p, pg_publication_rel r, pg_attribute a, pg_index
        WHERE datname = current_database() AND attrelid = prrelid AND attnum = 1 AND indrelid = prrelid""")
    return {
        "origin": {"database": database, "table": table, "publication": publication},
        "stamp": {
            "started": started,
            "ends": f"{version} {version}",
            "weight": version,
            "last_part": table,
            "keys": [key],
        },
        "history": {"last": {"lsn": lsn, "micros": micros}, "written": [[[3, 40], xid]], "newest_xid": xid},
    }


def with_parts(position: dict[str, Any], parts: dict[str, Any]) -> dict[str, Any]:
    return position | {name: position[name] | fields for name, fields in parts.items()}


def _kafka_position(cluster: Cluster, name: str) -> Any:
    cluster.client().create_graph(name, weighted=True)
    with closing(ModelBroker()) as broker:
        connector = Connector(cluster, fill_topic(broker, name), {})
        eventually("the records", lambda: connector.metric("updates_total") == len(BEFORE))
        connector.kill()
    return saved_position(cluster, name, name)[1]


def _postgres_position(cluster: Cluster) -> Any:
    cluster.client().create_graph("offers", weighted=True)
    with closing(Postgres()) as postgres:
        connector = Connector(cluster, make_table(postgres), {})
        eventually("the snapshot", lambda: "is read" in connector.output)
        parts = add_last_row(postgres)
        await_slot(postgres)
        connector.kill()
    position = saved_position(cluster, "offers", "offers")[1]
    assert with_parts(position, parts) == position, "a test would put other values in than the release did"
    return position


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        (cluster := Cluster(Path(folder, "cluster"))).run("up", "--nodes", 1)
        try:
            positions = {name: _kafka_position(cluster, name) for name in TOPICS} | {
                "postgres": _postgres_position(cluster)
            }
        finally:
            cluster.run("down")
    lines = (f'  "{name}": {json.dumps(position, separators=(",", ":"))}' for name, position in positions.items())
    print("{", ",\n".join(lines), "}", sep="\n")
