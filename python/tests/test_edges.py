"""A vertex's edges and its explanation, from Python and from the commands."""

from conftest import Cluster

from roundhouse import Client, Holder

LARGEST = 2**64 - 1


def test_a_depots_routes_come_heaviest_first(cluster: Cluster, client: Client) -> None:
    receipt = client.insert("routes", [(1, 2, 5), (LARGEST, 1, 9), (1, 3, 5)])
    routes = client.edges("routes", 1, limit=2, after=receipt)
    assert (routes.degree, list(routes)) == (3, [(1, LARGEST, 9), (1, 2, 5)])
    assert client.edges("routes", 4).to_arrow().column_names == ["src", "dst", "weight"]
    assert cluster.run("edges", "--vertex", 3).stdout == b"src,dst,weight\n3,1,5\n"
    assert cluster.json("edges", "--vertex", 1, "--limit", 1)["edges"] == [{"src": 1, "dst": LARGEST, "weight": 9}]


def test_an_unmatched_load_is_told_who_holds_its_carrier(cluster: Cluster, client: Client) -> None:
    client.insert("compat", [(1, LARGEST), (2, LARGEST)])
    assert client.claim(1, LARGEST, 7)
    load = client.explain("left", 2)
    assert (load.known, load.right, [option.right for option in load.options]) == (True, None, [LARGEST])
    assert load.options[0].held_by == [Holder(left=1, right=LARGEST, claimed=True, owner=7)]
    assert client.explain("right", LARGEST).lefts == [1] and not client.explain("left", 3).known
    assert list(client.edges("right", LARGEST)) == [(1, LARGEST, 1), (2, LARGEST, 1)]
    assert b"left 1 (claimed by 7)" in cluster.run("matching", "--left", 2, "--explain").stdout
    assert cluster.json("matching", "--right", LARGEST, "--explain")["options"][1]["held_by"] == []
