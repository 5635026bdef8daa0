"""Requests that a cluster must refuse, and what the commands do then."""

import subprocess
import time
from email.utils import parsedate_to_datetime
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from conftest import PATIENCE_S, PROGRAM, Cluster, eventually
from proxy import proxied


def test_load_sends_fewer_claims_at_once_if_a_batch_takes_fewer(cluster: Cluster) -> None:
    client, refused = cluster.client(), []
    client.insert("compat", [(load, load) for load in range(1000)])

    def refuse(_method: str, path: str, body: bytes, _status: int | None) -> tuple[int, bytes] | None:
        if "claims/import" not in path or len(body.splitlines()) <= 100:
            return None
        refused.append(path)
        return 413, b'{"error": {"from": "roundhouse", "code": "too_large", "message": "too many claims"}}'

    rows = "left,right,owner\n" + "".join(f"{load},{load},7\n" for load in range(1000))
    with proxied(cluster.nodes[0]["http"], refuse) as url:
        words = ["load", "-", "--src", "left", "--dst", "right", "--owner", "owner", "--gateways", url]
        subprocess.run([PROGRAM, *words], input=rows.encode(), check=True, timeout=PATIENCE_S)
    assert refused
    eventually("all claims", lambda: client.matching().claimed == 1000)


def test_a_ticket_comes_with_the_gateways_time(cluster: Cluster) -> None:
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/updates?producer=p&seq=1"
    began, headers = int(time.time()), {"Content-Type": "text/csv", "Roundhouse-Ticket": "0"}
    with pytest.raises(HTTPError, match="412") as refusal:
        urlopen(Request(url, b"insert,1,2\n", headers), timeout=PATIENCE_S).close()
    assert began <= parsedate_to_datetime(refusal.value.headers["Date"]).timestamp() <= time.time()


def test_a_late_drop_of_one_first_graph_spares_the_other(cluster: Cluster) -> None:
    cluster.client().insert("compat", [(1, 2)])
    for graph in ("routes", "compat"):
        cluster.client().drop_graph(graph)
    cluster.run("undrop", "compat", "--as", "routes")
    late = Request(f"http://{cluster.nodes[0]['http']}/v1/graphs/routes?graph_id=0", method="DELETE")
    with pytest.raises(HTTPError, match="404"):
        urlopen(late, timeout=PATIENCE_S).close()


def status_of(cluster: Cluster, method: str, target: str, body: bytes | None = None) -> int:
    url = f"http://{cluster.nodes[0]['http']}/v1/graphs/{target}"
    try:
        with urlopen(Request(url, body, {"Content-Type": "text/csv"}, method=method), timeout=PATIENCE_S) as answer:
            return int(answer.status)
    except HTTPError as error:
        with error:
            return error.code


@pytest.mark.parametrize("name", ["compat", "routes", "other"])
@pytest.mark.parametrize("order", [("compat", "routes"), ("routes", "compat")], ids="-".join)
def test_the_first_graphs_have_different_ids_under_any_name(
    cluster: Cluster, order: tuple[str, str], name: str
) -> None:
    client = cluster.client()
    for graph in order:
        client.insert(graph, [(1, 2)])
        client.drop_graph(graph)
    ids = []
    for graph in order:
        client.drop_graph(name)
        cluster.run("undrop", graph, "--id", "0", "--as", name)
        assert status_of(cluster, "POST", f"{graph}/undrop?graph_id=0&as={name}") == 200, "a repeat"
        ids.append(client._state(name)["id"])
    for graph_id, status in zip(ids, (404, 200), strict=True):
        assert status_of(cluster, "POST", f"{name}/updates?graph_id={graph_id}", b"insert,7,8\n") == status
        assert status_of(cluster, "DELETE", f"{name}?graph_id={graph_id}&purge=true") == status


def test_one_first_graph_does_not_pass_for_the_other_brought_back(cluster: Cluster) -> None:
    assert status_of(cluster, "POST", "compat/undrop?graph_id=0&as=routes") == 404


def test_undrop_takes_the_id_of_a_dropped_graph_and_not_that_of_its_namesake(cluster: Cluster) -> None:
    client = cluster.client()
    client.insert("compat", [(1, 2)])
    client.drop_graph("compat")
    client.create_graph("compat")
    for other in 77, client._state("compat")["id"]:
        cluster.run("undrop", "compat", "--id", other, fails=True)
    cluster.run("undrop", "compat", "--id", "0", "--as", "old")


def test_load_takes_its_report_back_if_the_rows_are_lost_while_it_waits(cluster: Cluster) -> None:
    def refuse(_method: str, path: str, _body: bytes, _status: int | None) -> tuple[int, bytes] | None:
        lost = (
            b'{"error": {"from": "roundhouse", "code": "conflict", "message": '
            b'"a forced recovery may have lost the writes of batch 1"}}'
        )
        return (409, lost) if "min_batch" in path else None

    with proxied(cluster.nodes[0]["http"], refuse) as url:
        words = [str(PROGRAM), "load", "-", "--wait", "--gateways", url]
        done = subprocess.run(words, input=b"1,2\n", capture_output=True, check=False, timeout=PATIENCE_S)
    assert done.returncode and b"reported as saved may be lost" in done.stderr
