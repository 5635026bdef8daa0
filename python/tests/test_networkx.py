"""The cluster's results, compared with NetworkX's on the same graphs."""

import random

import networkx as nx
import pytest
from conftest import Cluster, Start

from roundhouse import Client


def test_the_matching_is_valid_and_its_bound_holds_the_maximum(start: Start) -> None:
    client, chance = start(3).client(), random.Random(1)
    graph = nx.bipartite.gnmk_random_graph(8_000, 9_000, 30_000, seed=1)
    lefts = range(8_000)
    receipt = client.insert("compat", graph)
    for _ in range(3):
        summary = client.matching(after=receipt)
        pairs = set(client.pairs(batch=summary.batch))
        maximum = len(nx.bipartite.hopcroft_karp_matching(graph, lefts)) // 2
        assert nx.is_matching(graph, pairs) and all(left in lefts for left, _ in pairs)
        assert (summary.edges, summary.size) == (graph.number_of_edges(), len(pairs))
        assert summary.size <= maximum <= summary.upper_bound <= 2.1 * summary.size

        booked, retired = chance.sample(sorted(pairs), 1_000), chance.sample(range(8_000, 17_000), 200)
        graph.remove_edges_from([*booked, *graph.edges(retired)])
        client.delete("compat", booked)
        receipt = client.delete_vertices("right", retired)


def test_betweenness_is_exact_on_a_small_graph(start: Start) -> None:
    client, chance = start(3).client(), random.Random(2)
    graph = nx.connected_watts_strogatz_graph(300, 4, 0.1, seed=2)
    nx.set_edge_attributes(graph, {edge: chance.randint(1, 5) for edge in graph.edges}, "minutes")
    receipt = client.insert("routes", graph, weight="minutes")
    for _ in range(2):
        result, count = client.betweenness(after=receipt), len(graph)
        expected = nx.betweenness_centrality(graph, weight="minutes")
        scaled = {vertex: score * (count - 2) / count for vertex, score in expected.items() if score}
        assert (result.vertices, result.edges, result.error_bound) == (count, graph.number_of_edges(), 0)
        assert dict(result) == pytest.approx(scaled, abs=1e-8)

        best = max(scaled, key=scaled.__getitem__)
        graph.remove_node(best)
        receipt = client.delete_vertices("routes", [best])


def test_sampled_betweenness_is_within_its_bound(client: Client) -> None:
    graph = nx.barabasi_albert_graph(4_200, 2, seed=3)
    result = client.betweenness(50, after=client.insert("routes", graph))
    expected = nx.betweenness_centrality(graph)
    assert len(result) == 50
    assert max(abs(score - expected[vertex] * 4_198 / 4_200) for vertex, score in result) <= result.error_bound + 1e-8


def test_a_rough_result_comes_with_a_warning(cluster: Cluster, client: Client) -> None:
    receipt = client.insert("routes", [(2 * at, 2 * at + 1) for at in range(3_000)])
    with pytest.warns(RuntimeWarning, match="is rough"):
        assert client.betweenness(after=receipt).rough
    assert b"Warning: this ranking is rough" in cluster.run("top").stdout


def test_both_sides_may_use_one_id(client: Client) -> None:
    matching = client.pairs(after=client.insert("compat", nx.DiGraph([(7, 7), (8, 9)]))).to_networkx()
    assert nx.utils.edges_equal(matching.edges, [(("left", 7), ("right", 7)), (("left", 8), ("right", 9))])
    assert client.matching(after=client.delete("compat", matching)).edges == 0
    with pytest.raises(ValueError, match="bipartite=0"):
        client.insert("compat", nx.path_graph(2))
