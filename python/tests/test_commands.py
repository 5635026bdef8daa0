"""`roundhouse load`, `status`, `matching`, `top` and `watch`, here because pandas and Polars write their files."""

import fcntl
import gzip
import json
import os
import pty
import signal
import socket
import subprocess
import termios
from contextlib import suppress
from decimal import Decimal
from functools import partial
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3
from conftest import PATIENCE_S, ROOT, Cluster, Start, eventually

from roundhouse import Client

ROWS = 40_000
FRAME = pl.DataFrame({"note": "a,b", "carrier": range(ROWS)}).with_columns(
    load=pl.lit(2**64 - 1, pl.UInt64) - pl.col("carrier").cast(pl.UInt64)
)
COLUMNS = ("--src", "load", "--dst", "carrier")


def test_every_format_loads_the_same_graph(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    expected = client.matching(after=client.insert("compat", FRAME, src="load", dst="carrier")).graph_digest
    files = tmp_path / "files"
    files.mkdir()
    FRAME.write_csv(files / "csv")
    (files / "gzip").write_bytes(gzip.compress(FRAME.write_csv(separator="\t").encode()))
    FRAME.write_parquet(files / "polars", row_group_size=15_000)
    FRAME.cast({"load": pl.String, "carrier": pl.UInt16}).write_parquet(files / "lz4", compression="lz4")
    FRAME.to_pandas().to_parquet(files / "pandas")
    FRAME.to_pandas().astype({"carrier": float}).to_parquet(files / "floats", compression="gzip")
    for file in files.iterdir():
        cluster.run("load", "-", *COLUMNS, "--delete", "--wait", stdin=file.read_bytes())
        assert client.matching().edges == 0, file
        assert cluster.json("load", file, *COLUMNS, "--wait")["saved_rows"] == ROWS
        assert client.matching().graph_digest == expected, file


def test_a_bad_row_ends_the_load_exactly_there(cluster: Cluster) -> None:
    lines = [b"load,carrier", *(b"%d,1" % load for load in range(ROWS))]
    done = cluster.run("load", "-", stdin=b"\r\n".join([*lines[:30_001], b"oops,1", *lines[30_002:]]), fails=True)
    assert b"line 30002: src is `oops`" in done.stderr
    assert b"Saved rows 1 to 30,000 to compat" in done.stdout and b"--skip 30000" in done.stdout
    assert cluster.saved_updates() == 30_000

    cluster.run("load", "-", "--skip", 30_000, "--wait", stdin=b"\n".join(lines) + b"\n")
    assert cluster.json("matching")["edges"] == cluster.saved_updates() == ROWS


def test_a_pipes_last_line_without_a_newline_is_saved_only_on_request(cluster: Cluster) -> None:
    done = cluster.run("load", "-", "--skip-bad-rows", stdin=b"1,1234\n2,12", fails=True)
    assert b"--no-final-newline" in done.stderr and b"--skip 1" in done.stdout and cluster.saved_updates() == 1
    cluster.run("load", "-", "--skip", 1, "--no-final-newline", stdin=b"1,1234\n2,12")
    assert cluster.saved_updates() == 2


def test_half_a_line_is_not_saved_from_a_pipe_that_passes_through_gzip(cluster: Cluster) -> None:
    done = cluster.run("load", "-", stdin=gzip.compress(b"1,1234\n2,12"), fails=True)
    assert b"--no-final-newline" in done.stderr and cluster.saved_updates() == 1


def test_self_loops_are_counted_and_keep_their_place_among_the_rows(cluster: Cluster) -> None:
    done = cluster.run("load", "-", "--graph", "routes", stdin=b"1,2\n2,2\n2,x\n", fails=True)
    assert b"Self-loops left out: 1." in done.stdout and b"--skip 2" in done.stdout


@pytest.mark.parametrize("kind", [pa.decimal128(38, 0), pa.decimal128(9, 3)])
def test_whole_decimals_in_parquet_are_weights(cluster: Cluster, tmp_path: Path, kind: pa.DataType) -> None:
    table = pa.table({"Source": [1], "Target": [2], "Minutes": pa.array([Decimal(900)], kind), "line": ["red"]})
    pq.write_table(table, tmp_path / "trips", store_decimal_as_integer=True)
    cluster.run("load", tmp_path / "trips", "--graph", "routes", "--ignore", "line", "--wait")
    assert list(cluster.client().edges("routes", 1)) == [(1, 2, 900)]


@pytest.mark.parametrize("is_piped", [False, True])
def test_no_row_of_a_damaged_gzip_is_saved(cluster: Cluster, tmp_path: Path, is_piped: bool) -> None:
    whole = gzip.compress(b"1,1234\n2,1234\n", compresslevel=0)
    (tmp_path / "damaged").write_bytes(damaged := whole.replace(b"1,1234", b"1,1235"))
    done = cluster.run("load", "-" if is_piped else tmp_path / "damaged", stdin=damaged, fails=True)
    assert cluster.saved_updates() == 0 and b"damaged or cut off" in done.stderr
    assert cluster.json("load", "-", stdin=whole)["saved_rows"] == 2


def test_bad_rows_that_are_left_out_still_count_as_rows(cluster: Cluster) -> None:
    lines = b"".join(b"%d,1\n" % load if load % 4 else b"0,oops\n" for load in range(ROWS))
    done = cluster.run("load", "-", "--skip-bad-rows", stdin=lines + b'"never closed', fails=True)
    assert b"Bad rows left out: 10,000." in done.stdout and b"--skip 40000" in done.stdout
    assert b"left out line 5: dst is `oops`" in done.stderr
    assert cluster.saved_updates() == 30_000


def test_an_index_of_pandas_in_parquet_is_not_taken_for_the_second_end(cluster: Cluster, tmp_path: Path) -> None:
    frame, file = pl.DataFrame({"shipment": [1], "truck": [40]}).to_pandas(), tmp_path / "edges"
    frame.set_index("shipment").to_parquet(file, index=True)
    assert "`shipment` is the index of pandas" in cluster.run("load", file, fails=True).stderr.decode()
    frame.set_index(["shipment", "truck"]).to_parquet(file)
    cluster.run("load", file, "--wait")
    assert list(cluster.client().pairs()) == [(1, 40)]


@pytest.mark.parametrize("marked", ["40;", "40*", "*40", "40\u200b", "40_"])
def test_a_stray_mark_gives_no_graph_text_ids(cluster: Cluster, tmp_path: Path, marked: str) -> None:
    (file := tmp_path / "edges").write_text(f"load,carrier\n1,40\n2,{marked}\n")
    assert "line 3: dst is" in cluster.json("load", file, "--graph", "new", "--create", "matching", fails=True)["error"]


@pytest.mark.parametrize(
    ("text", "error"),
    [("load,carrier,price\n1,40,9\n2,41,7\nTotal,2,16\n", "src is `Total`"), ("1 -> 40\n2 -> 41\n", "dst is `->`")],
)
def test_totals_and_arrows_become_no_vertices(cluster: Cluster, tmp_path: Path, text: str, error: str) -> None:
    (file := tmp_path / "edges").write_text(text)
    flags = ["--graph", "new", "--create", "matching", "--weighted"]
    assert error in cluster.json("load", file, *flags, fails=True)["error"]


@pytest.mark.parametrize("name", ["_40", "[40]", "_:1", "Total"])
def test_marked_names_give_a_graph_text_ids_if_no_number_is_among_them(
    cluster: Cluster, tmp_path: Path, name: str
) -> None:
    (file := tmp_path / "edges").write_text(f"load,carrier\n1,{name}\n")
    cluster.run("load", file, "--graph", "new", "--create", "matching", "--wait")
    assert list(cluster.client().pairs(graph="new")) == [("1", name)]


def test_bad_parquet_is_named(cluster: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "edges.parquet"
    for sources, saved_rows, error in [
        (pa.array([1, None, 3]), 1, "row 2: src is missing"),
        (pa.array([1, 2, -3], pa.int32()), 2, "row 3: src is -3,"),
        (pa.array([1.0, 2.0**53, 3.0]), 1, "row 2: src is 9007199254740992.0,"),
        (pa.array([Decimal("1.50")] * 3), 0, "row 1: src is `1.50`,"),
        (pa.array([[1], [2], [3]]), 0, "does not hold plain integers"),
    ]:
        pq.write_table(pa.table({"a": sources, "b": [7, 8, 9]}), file, store_decimal_as_integer=True)
        report = cluster.json("load", file, "--src", 1, "--dst", 2, fails=True)
        assert report["saved_rows"] == saved_rows and error in report["error"], report


def test_a_file_that_makes_the_parquet_library_panic_is_an_error(cluster: Cluster) -> None:
    report = cluster.json(
        "load", ROOT / "crates/testing/fuzz/corpus/files/bad-short-page.parquet", "--graph", "routes", fails=True
    )
    assert "it is damaged" in report["error"], report


def test_a_check_finds_a_bad_row_and_saves_nothing(cluster: Cluster) -> None:
    assert cluster.json("load", "-", "--check", stdin=b"1,2\n3,4\n") == {"good_rows": 2, "bad_rows": 0}
    assert b"line 2: dst is missing" in cluster.run("load", "-", "--check", stdin=b"1,2\n3,\n", fails=True).stderr
    assert cluster.saved_updates() == 0


def test_a_load_shows_its_progress_on_a_terminal(cluster: Cluster, tmp_path: Path) -> None:
    FRAME.write_csv(tmp_path / "edges.csv")
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 80))
    words = cluster.words("load", tmp_path / "edges.csv", *COLUMNS)
    subprocess.run(words, stderr=terminal, env={**os.environ, "TERM": "xterm"}, check=True, timeout=PATIENCE_S)
    assert b"%" in os.read(screen, 1 << 16)


def has_unread_request(address: str) -> bool:
    """Whether bytes are waiting in a connection to the paused gateway at `address`."""
    host, port = address.split(":")
    local = f"{socket.inet_aton(host)[::-1].hex()}:{int(port):04x}".upper()
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    # Its own address, the state "established", and the bytes queued to send and to read.
    return any(row[1] == local and row[3] == "01" and int(row[4].split(":")[1], 16) for row in rows)


def test_a_load_outlives_a_node_and_settles_what_a_lost_quorum_left_in_doubt(start: Start) -> None:
    cluster = start(3)
    client, lines = cluster.client(), [b"%d,%d\n" % (load, load) for load in range(ROWS)]
    with subprocess.Popen(cluster.words("load", "-", "--json"), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as load:
        assert load.stdin and load.stdout
        load.stdin.write(b"".join(lines[:10_000]))
        cluster.signal(signal.SIGKILL, cluster.status()["leader"])
        load.stdin.write(b"".join(lines[10_000:20_000]))
        load.stdin.flush()
        summary = client.matching()
        while summary.edges < 20_000:
            summary = client.matching(min_batch=summary.batch + 1)
        leader = cluster.status()["leader"]
        cluster.signal(signal.SIGSTOP, leader)
        load.stdin.write(b"".join(lines[20_000:]))
        load.stdin.flush()
        # The load reads ahead of what it sends, and an interruption before a request would leave nothing in doubt.
        eventually("a request to the paused gateway", lambda: has_unread_request(cluster.nodes[leader]["http"]))
        load.send_signal(signal.SIGINT)
        report = json.load(load.stdout)
    cluster.signal(signal.SIGCONT, leader)
    assert (load.returncode, report["saved_rows"], report["error"]) == (1, 20_000, "interrupted")

    request = "{producer}:{seq}:{rows}".format(**report["in_doubt"])
    cluster.run("load", "-", "--skip", 20_000, "--settle", request, "--wait", stdin=b"".join(lines))
    assert client.matching().edges == cluster.saved_updates() == ROWS


def test_results_print_for_people_and_for_programs(cluster: Cluster) -> None:
    cluster.run("load", "-", "--graph", "routes", "--wait", stdin=b"1,2,1\n2,3,1\n1,3,5\n")
    batch = cluster.json("load", "-", stdin=b"insert,12,40\ninsert,13,41\ndelete_left,13\n")["last_batch"]
    assert b"1 pairs among 1 edges" in cluster.run("matching", "--min-batch", batch).stdout
    assert b"left 12 is matched with right 40" in cluster.run("matching", "--right", 40).stdout
    assert cluster.json("matching", "--left", 13)["right"] is None
    assert cluster.run("matching", "--pairs").stdout == b"left,right\n12,40\n"
    assert cluster.json("matching", "--pairs")["left"] == 12
    assert cluster.json("matching", "--batch", 0)["edges"] == 0
    assert cluster.run("top").stdout.split()[-3:] == [b"1", b"2", b"0.333333"]
    assert cluster.json("top", "-k", 1)["top"][0]["vertex"] == 2


def test_status_fails_without_a_quorum(start: Start) -> None:
    cluster = start(3)
    done = eventually("health", lambda: run if (run := cluster.attempt("status")).returncode == 0 else None)
    assert done.stdout.startswith(b"Healthy.")
    cluster.signal(signal.SIGKILL, 1, 2)
    assert cluster.json("status", fails=True)["healthy"] is False


def test_a_command_says_soon_that_its_cluster_is_down(cluster: Cluster) -> None:
    cluster.run("down")
    with subprocess.Popen(cluster.words("matching", "--patience", "60s"), stderr=subprocess.PIPE) as command:
        assert command.stderr and b"Is the cluster up?" in command.stderr.readline()
        command.terminate()


def test_watch_gives_a_snapshot_and_then_changes(start: Start) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(1, 2)])
    client.matching(min_batch=client.close_batch())
    words = cluster.words("watch", "--changes", "--json", "--count", 2, "--every", "50ms")
    with subprocess.Popen(words, stdout=subprocess.PIPE) as watch:
        assert watch.stdout
        first = json.loads(watch.stdout.readline())
        client.apply("compat", pd.DataFrame({"op": ["delete", "insert"], "src": [1, 3], "dst": [2, 4]}))
        client.close_batch()
        second = json.load(watch.stdout)
    assert [[news[key] for key in ("batch", "snapshot", "removed", "added")] for news in (first, second)] == [
        [1, True, [], [[1, 2]]],
        [2, False, [[1, 2]], [[3, 4]]],
    ]


def has_opened(pid: int, path: Path) -> bool:
    with suppress(OSError):
        return any(file.readlink() == path.resolve() for file in Path(f"/proc/{pid}/fd").iterdir())
    return False


def test_of_two_ups_that_found_one_cluster_with_other_caps_one_fails(tmp_path: Path) -> None:
    for attempt in range(5):
        cluster = Cluster(tmp_path / str(attempt))
        cluster.folder.mkdir()
        try:
            # They queue for the folder's lock, and so set off together.
            lock = os.open(cluster.folder, os.O_RDONLY)
            fcntl.flock(lock, fcntl.LOCK_EX)
            words = {mib: cluster.words("up", "--nodes", 1, "--memory", f"{mib}MiB") for mib in (64, 96, 128)}
            ups = {mib: subprocess.Popen(it, stdout=subprocess.DEVNULL) for mib, it in words.items()}
            for up in ups.values():
                eventually("it to wait", partial(has_opened, up.pid, cluster.folder))
            os.close(lock)
            granted = [mib << 20 for mib, up in ups.items() if up.wait(PATIENCE_S) == 0]
            assert granted == [json.loads((cluster.folder / "config.json").read_text())["memory_bytes"]]
        finally:
            cluster.run("down")


def test_json_has_all_the_fields_of_the_apis_answer(cluster: Cluster, client: Client) -> None:
    client.matching(after=client.insert("compat", [(1, 1)]))
    client.betweenness(after=client.insert("routes", [(1, 2), (2, 3)]))
    routes: dict[tuple[str, ...], str] = {("matching",): "compat/matching", ("top",): "routes/betweenness"}
    for side in ("left", "right"):
        routes |= {("matching", f"--{side}={vertex}"): f"compat/matching/{side}/{vertex}" for vertex in (1, 2)}
    for words, route in routes.items():
        printed = cluster.json(*words)
        url = f"http://{cluster.nodes[0]['http']}/v1/graphs/{route}?batch={printed['batch']}"
        assert printed == urllib3.request("GET", url, timeout=PATIENCE_S).json()
