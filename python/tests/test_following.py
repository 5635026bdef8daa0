"""Following one vertex, by the client and by the command."""

import json
import signal
import subprocess

from conftest import Start, eventually


def test_a_follower_of_a_named_carrier_hears_only_of_its_own_loads_and_outlasts_each_gateway(start: Start) -> None:
    cluster = start(3)
    client = cluster.client()
    client.drop_graph("compat")
    client.create_graph("compat", ids="text")
    client.matching(after=client.insert("compat", [("sand", "ann"), ("salt", "bob")]))
    news = client.subscribe(right="ann", claims=True)
    assert list(next(news).added) == [("sand", "ann")]
    for node in range(3):
        cluster.signal(signal.SIGKILL, node)
        client.matching(after=client.insert("compat", [(node, node)]))
        assert client.claim("sand", "ann", node)
        assert list(next(news).claims_begun) == [("sand", "ann", node)]
        client.release("sand", "ann", node)
        assert list(next(news).claims_ended) == [("sand", "ann", node)]
        cluster.restart(node)
        eventually("health", lambda: client.status().healthy)


def test_watch_prints_the_changes_of_one_vertex(start: Start) -> None:
    cluster = start(1)
    client = cluster.client()
    client.matching(after=client.insert("compat", [(1, 10), (2, 20)]))
    with subprocess.Popen(cluster.words("watch", "--left", 1, "--json", "--count", 2), stdout=subprocess.PIPE) as watch:
        assert watch.stdout and json.loads(watch.stdout.readline())["added"] == [[1, 10]]
        for edge in (2, 20), (1, 10):
            client.matching(after=client.delete("compat", [edge]))
        assert json.loads(watch.stdout.readline())["removed"] == [[1, 10]]
