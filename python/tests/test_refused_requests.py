"""Requests that a cluster must refuse, and what the commands do then."""

import subprocess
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
        return 413, b'{"error": {"code": "too_large", "message": "too many claims"}}'

    rows = "left,right,owner\n" + "".join(f"{load},{load},7\n" for load in range(1000))
    with proxied(cluster.nodes[0]["http"], refuse) as url:
        words = ["load", "-", "--src", "left", "--dst", "right", "--owner", "owner", "--gateways", url]
        subprocess.run([PROGRAM, *words], input=rows.encode(), check=True, timeout=PATIENCE_S)
    assert refused
    eventually("all claims", lambda: client.matching().claimed == 1000)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="See docs/known-issues.md.")
def test_a_late_drop_of_one_first_graph_spares_the_other(cluster: Cluster) -> None:
    cluster.client().insert("compat", [(1, 2)])
    for graph in ("routes", "compat"):
        cluster.client().drop_graph(graph)
    cluster.run("undrop", "compat", "--as", "routes")
    late = Request(f"http://{cluster.nodes[0]['http']}/v1/graphs/routes?graph_id=0", method="DELETE")
    with pytest.raises(HTTPError, match="404"):
        urlopen(late, timeout=PATIENCE_S).close()
