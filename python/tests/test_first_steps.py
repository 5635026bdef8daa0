"""What a new user meets: `local`, named vertices, and the messages for the usual slips."""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import networkx as nx
import pandas as pd
import pytest
from conftest import PATIENCE_S, PROGRAM, ROOT, Cluster, eventually, is_still

import roundhouse
from roundhouse import Client, RoundhouseError


def pids_in(folder: Path) -> list[int]:
    return [node["pid"] for node in json.loads((folder / "cluster.json").read_text())["nodes"]]


def test_a_local_cluster_leaves_nothing_behind() -> None:
    with pytest.raises(KeyError), roundhouse.local(3) as client:
        pids = pids_in(client.folder)
        assert client.matching(after=client.insert("compat", [(1, 2)])).size == 1
        raise KeyError
    assert len(pids) == 3 and all(map(is_still, pids)) and not client.folder.exists()


def test_a_local_cluster_leaves_nothing_behind_when_python_is_killed() -> None:
    script = "import roundhouse; client = roundhouse.local(); print(client.folder, flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as python:
        assert python.stdout
        pids = pids_in(folder := Path(python.stdout.readline().decode().strip()))
        python.send_signal(signal.SIGKILL)
    eventually("its end", lambda: all(map(is_still, pids)) and not folder.exists())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_that_closes_its_client_leaves_the_cluster_to_its_parent() -> None:
    with roundhouse.local() as client:
        child = multiprocessing.get_context("fork").Process(target=client.close)
        child.start()
        child.join()
        with pytest.raises(subprocess.TimeoutExpired):
            client._cleaner.wait(3)
        assert child.exitcode == 0 and client.matching(after=client.insert("compat", [(1, 2)])).size == 1
    assert not client.folder.exists()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_that_exits_within_a_booking_keeps_its_parents_pair() -> None:
    with roundhouse.local() as client:
        client.insert("compat", [(1, 2)])
        with (booking := client.booking(1, 2, 7)) as outcome:
            exiting = (SystemExit, SystemExit(0), None)
            child = multiprocessing.get_context("fork").Process(target=booking.__exit__, args=exiting)
            child.start()
            child.join()
        assert outcome and child.exitcode == 0 and not client.claim(1, 2, 8)


def test_a_folder_of_the_callers_keeps_the_data(tmp_path: Path) -> None:
    with roundhouse.local(folder=tmp_path) as client:
        receipt = client.insert("compat", [(1, 2)])
        with pytest.raises(roundhouse.RoundhouseError, match="running already"):
            roundhouse.local(folder=tmp_path)
    with roundhouse.local(folder=tmp_path) as client:
        assert list(client.pairs(after=receipt)) == [(1, 2)]
    with pytest.raises(roundhouse.RoundhouseError, match="1 node, or 3"):
        roundhouse.local(2)


def test_a_matching_comes_back_under_its_names(cluster: Cluster, client: Client) -> None:
    graph = nx.davis_southern_women_graph()
    client.drop_graph("compat")
    pairs = client.pairs(after=client.insert("compat", graph, create="matching"))
    assert len(pairs) >= 7 and nx.is_matching(graph, set(pairs))
    assert nx.utils.edges_equal(pairs.to_networkx().edges, pairs)
    assert set(pairs.to_pandas().itertuples(index=False)) == set(pairs.to_polars().rows()) == set(pairs)

    woman, event = next(iter(pairs))
    assert client.partner("left", woman, batch=pairs.batch).right == event
    assert client.partner("right", event, batch=pairs.batch).lefts == [woman]
    receipt = client.delete("compat", pd.DataFrame({"src": [woman], "dst": [event]}))
    assert (woman, event) in set(client.changes(pairs.batch, after=receipt).removed)
    assert client.partner("right", event, after=client.delete_vertices("right", [event])).left is None

    stranger = cluster.client()
    assert nx.is_matching(graph, set(stranger.pairs()))
    assert stranger.matching(after=cluster.client().delete("compat", graph)).edges == 0


def test_betweenness_comes_back_under_its_names(client: Client) -> None:
    graph = nx.path_graph(["Bremen", "(0, 1)", "12", 7, -1, "2.5"])
    client.drop_graph("routes")
    result = client.betweenness(after=client.insert("routes", graph, create="betweenness"))
    expected = {str(node): score * 4 / 6 for node, score in nx.betweenness_centrality(graph).items() if score}
    assert dict(result) == pytest.approx(expected)
    assert set(result.to_pandas()["vertex"]) == expected.keys()
    assert {dst for _, dst, _ in client.edges("routes", "(0, 1)")} == {"Bremen", "12"}
    with pytest.raises(ValueError, match="same id"):
        client.insert("routes", nx.Graph([("3", 3)]))


def test_a_name_in_a_graph_of_numbers_is_refused_with_advice(client: Client) -> None:
    with pytest.raises(ValueError, match=r"'abc' is none\. For names, create the graph with ids='text'"):
        client.insert("compat", [("abc", 1)])
    with pytest.raises(RoundhouseError, match="unless the graph has text ids"):
        client.partner("left", "abc")


def test_load_says_what_it_takes_and_what_it_ignores(cluster: Cluster) -> None:
    words = ("load", ROOT / "examples/routes.csv", "--src", "from", "--dst", "to")
    said = cluster.run(*words).stderr.decode()
    assert "compat, a matching without weights: `from` as left, `to` as right. Ignoring `minutes`." in said
    assert b"`minutes` as the weight" in cluster.run(*words, "--graph", "routes").stderr
    assert b"Ignoring `minutes`. Every weight is 1" in cluster.run(*words, "--graph", "routes", "--ignore", 3).stderr
    assert b"Ignoring" not in cluster.run(*words, "--graph", "routes", "--weight", "minutes").stderr


def test_a_flag_overrides_the_environment(cluster: Cluster, tmp_path: Path) -> None:
    environment = {**os.environ, "ROUNDHOUSE_DIR": "/nowhere", "ROUNDHOUSE_GATEWAYS": "127.0.0.1:1"}
    for words in (
        ["matching", "--gateways", cluster.nodes[0]["http"]],
        ["matching", "--dir", cluster.folder],
        ["backup", tmp_path / "backup", "--config", cluster.folder / "config.json"],
    ):
        subprocess.run([PROGRAM, *words], env=environment, check=True, timeout=PATIENCE_S)
    assert b"choose with" in subprocess.run([PROGRAM, "matching"], env=environment, capture_output=True).stderr


def test_a_new_node_needs_an_address_only_in_a_cluster_that_is_given_by_its_configuration(cluster: Cluster) -> None:
    environment, count = {**os.environ, "ROUNDHOUSE_DIR": str(cluster.folder)}, len(cluster.nodes)
    for words in (["add"], ["add", "--count", "2"], ["replace", "--id", "0"]):
        words += ["--config", str(cluster.folder / "config.json")]
        assert subprocess.run([PROGRAM, *words], env=environment, timeout=PATIENCE_S).returncode == 2
    subprocess.run([PROGRAM, "add"], env=environment, check=True, timeout=PATIENCE_S)
    assert len(cluster.nodes) == count + 1


def test_a_stopped_cluster_is_called_that_and_leaves_no_write_in_doubt(cluster: Cluster) -> None:
    cluster.run("down")
    assert b"is not running" in cluster.run("status", fails=True).stderr
    done = cluster.run("load", "-", stdin=b"1,2\n", fails=True)
    assert b"is not running" in done.stderr and done.stdout == b"No row is saved.\n"
    client = cluster.client()
    with pytest.raises(roundhouse.Unreachable):
        client.insert("compat", [(1, 2)])
    cluster.run("up", "--nodes", 1)
    assert list(client.pairs(after=client.insert("compat", [(3, 4)]))) == [(3, 4)]


def test_local_leaves_a_silent_cluster_of_somebody_elses_running(cluster: Cluster) -> None:
    cluster.signal(signal.SIGSTOP, 0)
    with pytest.raises(roundhouse.RoundhouseError, match="running already"):
        roundhouse.local(3, folder=cluster.folder)
    cluster.signal(signal.SIGCONT, 0)
    assert cluster.client().matching().edges == 0


def status_with_no_reader(words: list[str], **options: Any) -> int:
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as unread:
        return subprocess.run(words, stdout=unread, stderr=unread, timeout=PATIENCE_S, **options).returncode


def test_a_closed_pipe_changes_nothing_that_a_command_does(cluster: Cluster) -> None:
    assert status_with_no_reader(cluster.words("claim", 1, 2, "--owner", 7, "--json")) == 1
    assert status_with_no_reader(cluster.words("load", "-", "--wait"), input=b"1,2\n") == 0
    assert status_with_no_reader(cluster.words("edges", "--left", 1)) == 0
    assert cluster.client().matching().edges == 1


def test_a_demo_that_nobody_reads_ends_and_leaves_nothing_behind(tmp_path: Path) -> None:
    words = [str(PROGRAM), "demo", "--nodes=1", "--edges=5k", "--rate=100", "--depots=100"]
    try:
        assert status_with_no_reader(words, env={**os.environ, "TMPDIR": str(tmp_path)}) == 0
        assert list(tmp_path.iterdir()) == []
    finally:
        for config in tmp_path.rglob("config.json"):
            Cluster(config.parent).run("down")
