"""Following one vertex, by the client and by the command."""

import json
import re
import signal
import subprocess
from contextlib import closing

import pytest
import urllib3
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


@pytest.mark.parametrize("query", ["", "?left=1"])
@pytest.mark.parametrize("headers", [{}, {"Roundhouse-Events": "bookmark"}])
def test_a_stream_has_only_the_events_that_were_asked_for(start: Start, query: str, headers: dict[str, str]) -> None:
    cluster = start(1, "--manual-batches")
    client = cluster.client()
    client.insert("compat", [(1, 2)])
    client.matching(min_batch=client.close_batch())
    address = f"http://{cluster.nodes[0]['http']}/v1/graphs/compat/matching/subscribe{query}"
    text = b""
    with closing(urllib3.request("GET", address, headers=headers, preload_content=False)) as stream:
        while not (b"event: batch" in text and text.endswith(b"\n\n")):
            text += stream.read(1)
    changes = rb"event: snapshot\ndata: {.*}\n\nevent: changes\ndata: \+,1,2\n\n"
    bookmark = rb"event: bookmark\ndata: \S+\n\n" if headers else b""
    assert re.fullmatch(changes + bookmark + rb"event: batch\nid: 1\ndata: {.*}\n\n", text), text
