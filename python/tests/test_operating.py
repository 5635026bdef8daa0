"""What an operator can see and set: metrics, quotas, and the size of a cluster."""

import signal

import urllib3
from conftest import Cluster, Start, eventually


def metrics(cluster: Cluster) -> dict[str, float]:
    lines = urllib3.request("GET", f"http://{cluster.nodes[0]['http']}/metrics").data.decode().splitlines()
    samples = (line.removeprefix("roundhouse_").rpartition(" ") for line in lines if line and line[0] != "#")
    return {name: float(value) for name, _, value in samples}


def test_the_metrics_have_the_weight_and_the_claims_and_say_when_one_more_loss_would_stop_writes(start: Start) -> None:
    cluster = start(3)
    client = cluster.client()
    client.create_graph("priced", weighted=True)
    client.insert("priced", [(1, 1, 900), (2, 2, 50)])
    assert client.claim(1, 1, 7, graph="priced")
    eventually("both pairs", lambda: metrics(cluster).get('matching_weight{graph="priced"}') == 950)
    eventually("the claim", lambda: metrics(cluster)['matching_claimed_pairs{graph="priced"}'] == 1)
    assert metrics(cluster)['matching_upper_bound_weight{graph="priced"}'] >= 950
    eventually("a spare node", lambda: metrics(cluster)["survives_node_loss"] == 1)
    cluster.signal(signal.SIGKILL, 2)
    eventually("the reason", lambda: "only 2 of the log's 3" in str(cluster.status()["single_point_of_failure"]))
    assert metrics(cluster)["survives_node_loss"] == 0
