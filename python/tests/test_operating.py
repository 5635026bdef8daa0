"""What an operator can see and set: metrics, quotas, and the size of a cluster."""

import json
import signal
import subprocess
from pathlib import Path
from uuid import UUID

import numpy as np
import pytest
import urllib3
from conftest import PROGRAM, Cluster, Start, eventually

from roundhouse import Definition, Refused


def metrics(cluster: Cluster) -> dict[str, float]:
    lines = urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/metrics").data.decode().splitlines()
    samples = (line.removeprefix("roundhouse_").rpartition(" ") for line in lines if line and line[0] != "#")
    return {name: float(value) for name, _, value in samples}


def test_the_metrics_have_the_weight_and_the_claims_and_say_when_one_more_loss_would_stop_writes(start: Start) -> None:
    cluster = start(3)
    client = cluster.client()
    client.create_graph("priced", decimals=1)
    client.insert("priced", [(1, 1, 899.5), (2, 2, 50.5)])
    assert client.claim(1, 1, 7, graph="priced")
    eventually("both pairs", lambda: metrics(cluster).get('matching_weight{graph="priced"}') == 950)
    eventually("the claim", lambda: metrics(cluster)['matching_claimed_pairs{graph="priced"}'] == 1)
    assert 950 <= metrics(cluster)['matching_upper_bound_weight{graph="priced"}'] <= 2.1 * 950
    eventually("a spare node", lambda: metrics(cluster)["survives_node_loss"] == 1)
    cluster.signal(signal.SIGKILL, 2)
    eventually("the reason", lambda: "only 2 of the log's 3" in str(cluster.status()["single_point_of_failure"]))
    assert metrics(cluster)["survives_node_loss"] == 0


def test_a_graph_stops_at_its_quota_while_others_go_on_and_keeps_it_through_a_backup(
    start: Start, tmp_path: Path
) -> None:
    cluster, quota = start(3, "--memory", "64MiB"), 8 << 20
    client = cluster.client()
    cluster.run("create", "team", "--max-bytes", "8MiB")
    client.create_graph("team", max_bytes=quota)
    for other, status in (None, 409), (2 * quota, 409), (8, 400):
        with pytest.raises(Refused, match="max_bytes") as refusal:
            client.create_graph("team", max_bytes=other)
        assert refusal.value.status == status
    cluster.run("load", "-", "--graph", "team", "--create", "matching", stdin=b"0,0\n")
    with pytest.raises(Refused, match="past its max_bytes"):
        for first in range(0, 200_000, 5_000):
            edges = [(load, load) for load in range(first, first + 5_000)]
            client.matching(graph="team", after=client.insert("team", edges))
    client.insert("compat", edges)
    assert 0.8 * quota < cluster.status()["memory_bytes"]["team"] <= quota and not cluster.status()["warnings"]
    assert client.claim(0, 0, 7, graph="team")

    cluster.run("backup", tmp_path / "backup", "--graph", "team")
    client.drop_graph("team")
    cluster.run("restore", tmp_path / "backup", "--graph", "team")
    cluster.run("down")
    cluster.run("up")
    assert client.graphs()["team"] == Definition("matching", False, max_bytes=quota)
    client.set_quota("team", 2 * quota)
    client.insert("team", edges)
    cluster.run("quota", "team", "--none")
    assert client.graphs()["team"].max_bytes is None


@pytest.mark.parametrize(("lefts", "rights"), [(4_000, 4_000), (90_000, 30_000)])
def test_plan_foretells_the_memory_of_a_real_cluster_within_a_fifth(start: Start, lefts: int, rights: int) -> None:
    cluster, random = start(4, "--memory", "64MiB"), np.random.default_rng(1)
    client = cluster.client()
    edges = client.matching(after=client.insert("compat", random.integers(0, [lefts, rights], (400_000, 2)))).edges
    words = f"plan --edges {edges} --vertices {lefts + rights} --right {rights} --memory 64MiB --nodes 4 --json"
    (planned,), status = json.loads(subprocess.check_output([PROGRAM, *words.split()]))["clusters"], cluster.status()
    assert planned["graph_memory_bytes"] == pytest.approx(status["memory_bytes"]["compat"], rel=0.2)


def test_plan_counts_text_ids_and_the_lean_layout_that_keeps_spare_room(start: Start) -> None:
    cluster = start(3, "--memory", "64MiB")
    client, names = cluster.client(), [str(UUID(int=number)) for number in range(190_000)]
    client.drop_graph("compat")
    client.create_graph("named", ids="text")
    client.matching(graph="named", after=client.insert("named", {"src": names, "dst": names[::-1]}))
    words = "plan --edges 190k --vertices 380k --ids text --memory 64MiB --nodes 3 --json"
    (planned,) = json.loads(subprocess.check_output([PROGRAM, *words.split()]))["clusters"]
    assert planned["rows"] * planned["columns"] == 2 and planned["survives_node_loss"]
    assert planned["graph_memory_bytes"] == pytest.approx(cluster.status()["memory_bytes"]["named"], rel=0.2)


def test_the_commands_name_a_silent_node_and_what_one_more_loss_would_stop(start: Start) -> None:
    cluster = start(3)
    cluster.signal(signal.SIGKILL, 2)
    eventually("its silence", lambda: [node["live"] for node in cluster.json("nodes")["nodes"]] == [True, True, False])
    assert [line.split()[4] for line in cluster.run("nodes").stdout.splitlines()] == [b"state", b"up", b"up", b"silent"]
    eventually("its id", lambda: b"Silent nodes: 2" in cluster.attempt("status").stdout)
    eventually("the risk", lambda: b"loss of a node: only 2 of the log's 3" in cluster.attempt("status").stdout)


def test_plan_fails_for_a_cluster_of_half_the_size_that_it_advises() -> None:
    words = [str(PROGRAM), "plan", "--edges=2B", "--vertices=40M", "--rate=500k", "--memory=1GiB", "--json"]
    (advised,) = json.loads(subprocess.check_output(words))["clusters"]
    assert advised["survives_node_loss"] and advised["fullness"] <= 0.8
    halved = subprocess.run([*words, "--nodes", str(advised["nodes"] // 2)], capture_output=True)
    assert halved.returncode == 1 and b"does not fit" in halved.stderr


def test_plan_allows_each_node_the_disk_that_such_graphs_were_measured_to_need() -> None:
    def disk_mib(*flags: str) -> int:
        words = [str(PROGRAM), "plan", "--nodes=3", "--memory=3GiB", "--weighted", "--json", *flags]
        return int(json.loads(subprocess.check_output(words))["clusters"][0]["node_disk_bytes"]) >> 20

    # The figures are in journal/disk-room.md.
    dense = disk_mib("--edges=30M", "--vertices=4M")
    assert 2048 < dense < 4096
    assert disk_mib("--edges=10M", "--vertices=20M") > 10 / 1.24 * 400
    assert disk_mib("--edges=30M", "--vertices=4M", "--ids=text") > 2 * dense


def test_plan_shows_a_second_replica_on_a_few_large_nodes_while_it_has_room() -> None:
    def replicas(*flags: str) -> int:
        words = [str(PROGRAM), "plan", "--nodes=3", "--memory=1GiB", "--vertices=1M", "--json", *flags]
        return int(json.loads(subprocess.check_output(words))["clusters"][0]["replicas"])

    assert [replicas("--edges=10M"), replicas("--edges=10M", "--replicas=1")] == [2, 1]
    # Two replicas would take 57% of the room, and 61%.
    assert [replicas("--edges=70M"), replicas("--edges=75M")] == [2, 1]
