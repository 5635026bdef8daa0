"""Files in the forms that public data has, each loaded by its one command from docs/loading.md."""

import re
import shlex
import zipfile
from pathlib import Path

import networkx as nx
import pandas as pd
from conftest import Cluster

STREETS = """u,v,key,osmid,highway,oneway,length,geometry
25291537,292859323,0,"[4236349, 30568275]",residential,False,81.25,"LINESTRING (24.93 60.16, 24.94 60.17)"
25291537,292859323,1,21081120,"['service', 'track']",True,8.107,
25291537,25291537,0,21081121,service,True,30.0,
"""
STOP_TIMES = """trip_id,arrival_time,departure_time,stop_id,stop_sequence
night,23:59:00,23:59:00,101N,1
night,24:00:30,24:01:00,103N,2
"""
TRIPS = {
    "VendorID": [1, 2, 2, 1],
    "tpep_pickup_datetime": pd.to_datetime(["2024-01-01"] * 4),
    "trip_distance": [1.72, 0, 1.4, 0.3],
    "store_and_fwd_flag": ["N", "Y", None, "N"],
    "PULocationID": [186] * 4,
    "DOLocationID": [79, 79, 79, 186],
}


def test_a_street_map_a_transit_feed_and_taxi_trips_each_load_with_one_command(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "edges.csv").write_text(STREETS)
    pd.DataFrame(TRIPS).to_parquet(tmp_path / "yellow_tripdata.parquet")
    with zipfile.ZipFile(tmp_path / "gtfs.zip", "w", zipfile.ZIP_DEFLATED) as feed:
        feed.writestr("agency.txt", "agency_name\nMetro\n")
        feed.writestr("stop_times.txt", STOP_TIMES)
    page = (Path(__file__).parents[2] / "docs/loading.md").read_text().replace("\\\n", "")
    for file, flags in re.findall(r"^    roundhouse load (\S+) (.*)", page, re.MULTILINE):
        cluster.run("load", tmp_path / file, *shlex.split(flags, comments=True), "--wait")

    client = cluster.client()
    assert list(client.edges("routes", 25291537, graph="streets")) == [(25291537, 292859323, 8.107)]
    assert list(client.edges("routes", "101N", graph="transit")) == [("101N", "103N", 90)]
    assert list(client.edges("routes", 186, graph="taxis")) == [(186, 79, 1.4)]


def test_a_street_map_of_osmnx_keeps_its_one_way_streets(cluster: Cluster) -> None:
    streets: nx.MultiDiGraph[int] = nx.MultiDiGraph(
        [(1, 2, {"length": length, "oneway": True}) for length in (81.25, 8.5)]
    )
    client = cluster.client()
    receipt = client.insert("streets", streets, create="betweenness", weight="length", repeats="min")
    assert [list(client.edges("routes", end, graph="streets", after=receipt)) for end in (1, 2)] == [[(1, 2, 8.5)], []]


def test_a_file_that_is_refused_for_its_header_creates_no_graph(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "offers.csv").write_text("load,carrier,status\nsteel,Acme,open\n")
    words = ("load", tmp_path / "offers.csv", "--graph", "offers", "--create", "matching")
    assert b"--ignore 3" in cluster.run(*words, fails=True).stderr
    assert cluster.json(*words, "--ignore", 3)["saved_rows"] == 1
