"""A vertex's edges and its explanation, from Python and from the commands."""

from conftest import Cluster

from roundhouse import Client

LARGEST = 2**64 - 1


def test_a_depots_routes_come_heaviest_first(cluster: Cluster, client: Client) -> None:
    receipt = client.insert("routes", [(1, 2, 5), (LARGEST, 1, 9), (1, 3, 5)])
    routes = client.edges("routes", 1, limit=2, after=receipt)
    assert (routes.degree, list(routes)) == (3, [(1, LARGEST, 9), (1, 2, 5)])
    assert client.edges("routes", 4).to_arrow().column_names == ["src", "dst", "weight"]
    assert cluster.run("edges", "--vertex", 3).stdout == b"src,dst,weight\n3,1,5\n"
    assert cluster.json("edges", "--vertex", 1, "--limit", 1)["edges"] == [{"src": 1, "dst": LARGEST, "weight": 9}]
