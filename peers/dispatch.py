#!/usr/bin/env python3
"""Dispatches a simulated city's rides in real time, with SciPy and Postgres or with Roundhouse, and prints one line.

    pip install ./python scipy redis psutil 'psycopg[binary]'
    peers/dispatch.py scipy --cars 6000 --seed 7
    peers/dispatch.py roundhouse --cars 60000 --seed 7

Both find each rider's ten nearest cars in Redis, and make their offers every two seconds. Cars report every four.
Drivers accept 80% of the offers, decline 15% and ignore 5%. Riders leave after 30 s. Cars drive 45 times as fast as
in life. `redis-server`, `initdb` and `pg_ctl` must be on the PATH, and ROUNDHOUSE names the program, as for rows.py.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import psutil
import psycopg
import redis
import roundhouse
from numpy.typing import NDArray
from rows import PROGRAM
from scipy.sparse import csr_array
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

TICK_S, OFFER_S, PATIENCE_S, WARM_S = 2, 8, 30, 16
CARS_PER_REQUEST_A_SECOND, CANDIDATES, UNSERVED_COST_S = 200, 10, 900
METRES_A_SECOND, SPEED_UP = 5.0, 45
# The city lies on the equator, where a degree is as long in both directions.
METRES_A_DEGREE = 111_200

Pair = tuple[int, int]
"""A rider and a car."""
Edge = tuple[int, int, int]
"""A pair, and the seconds to its pickup."""
Places = NDArray[np.float64]


class Candidates:
    """The places of the idle cars, in Redis."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        socket = folder / "redis.sock"
        command = ["redis-server", "--port", "0", "--unixsocket", str(socket), "--save", ""]
        server = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        cleanup.callback(server.terminate)
        while not socket.exists() and server.poll() is None:
            time.sleep(0.01)
        self.redis, self.pids = redis.Redis(unix_socket_path=str(socket), protocol=2), [server.pid]

    def report(self, cars: list[int], places: Places) -> None:
        if rows := [word for car, place in zip(cars, (places / METRES_A_DEGREE).tolist()) for word in (*place, car)]:
            self.redis.geoadd("cars", rows)

    def remove(self, cars: list[int]) -> None:
        if cars:
            self.redis.zrem("cars", *cars)

    def edges(self, riders: dict[int, Places]) -> list[Edge]:
        found = {}
        for radius in (100, 400, 3000):
            pipeline = self.redis.pipeline(transaction=False)
            for place in riders.values():
                x, y = (place / METRES_A_DEGREE).tolist()
                pipeline.geosearch("cars", None, x, y, "m", radius, sort="ASC", count=CANDIDATES, withdist=True)
            found.update(zip(riders, pipeline.execute()))
            riders = {rider: place for rider, place in riders.items() if len(found[rider]) < CANDIDATES}
        return [(rider, int(car), int(way / METRES_A_SECOND)) for rider, cars in found.items() for car, way in cars]


def least_cost_pairs(edges: list[Edge]) -> list[Pair]:
    """Each rider also gets a column of their own, which stands for going without a car."""
    lefts, rights, costs = np.array(edges).T
    (riders, rows), (cars, columns) = np.unique(lefts, return_inverse=True), np.unique(rights, return_inverse=True)
    own = np.arange(len(riders))
    # SciPy takes a cost of 0 for no edge.
    costs = np.append(costs, np.full(len(own), UNSERVED_COST_S)) + 1.0
    matrix = csr_array((costs, (np.append(rows, own), np.append(columns, len(cars) + own))))
    chosen = zip(*min_weight_full_bipartite_matching(matrix))
    return [(int(riders[row]), int(cars[column])) for row, column in chosen if column < len(cars)]


class SciPyAndPostgres:
    """Solves each tick from scratch, and keeps the offers in one Postgres server, which has no replica."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        (home := folder / "postgres").mkdir()
        # Postgres refuses to run as root.
        if user := "postgres" if os.geteuid() == 0 else None:
            folder.chmod(0o711)
            shutil.chown(home, user)

        def run(*command: str) -> None:
            subprocess.run(command, cwd=home, user=user, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "-U", "postgres", "--auth=trust", "--no-sync", "data")
        run("pg_ctl", "-D", "data", "-l", "log.txt", "-o", f"-k {home} -c listen_addresses=", "start")
        cleanup.callback(run, "pg_ctl", "-D", "data", "-m", "immediate", "stop")
        self.database = psycopg.connect(host=str(home), user="postgres", autocommit=True)
        self.database.execute("CREATE TABLE offers (rider int8 PRIMARY KEY, car int8 UNIQUE, until timestamptz)")
        server = psutil.Process(int((home / "data/postmaster.pid").read_text().split()[0]))
        self.pids = [process.pid for process in (server, *server.children())]
        self.declined: set[Pair] = set()

    def _change(self, statement: str, pairs: list[Pair]) -> list[Pair]:
        statement = statement.format("SELECT * FROM unnest(%s::int8[], %s::int8[])") + " RETURNING rider, car"
        return self.database.execute(statement, [list(it) for it in zip(*pairs)]).fetchall() if pairs else []

    def confirm(self, accepted: list[Pair], declined: list[Pair]) -> list[Pair]:
        self.declined.update(declined)
        self._change("DELETE FROM offers WHERE (rider, car) IN ({})", declined)
        return self._change("UPDATE offers SET until = NULL WHERE (rider, car) IN ({}) AND until > now()", accepted)

    def offer(self, edges: list[Edge], gone: list[int]) -> list[Pair]:
        self.database.execute("DELETE FROM offers WHERE rider = ANY(%s::int8[]) OR until < now()", [gone])
        edges = [edge for edge in edges if edge[:2] not in self.declined]
        insert = f"INSERT INTO offers SELECT *, now() + '{OFFER_S} s' FROM ({{}}) pairs ON CONFLICT DO NOTHING"
        return self._change(insert, least_cost_pairs(edges) if edges else [])


class Roundhouse:
    """Keeps the edges and the offers on three nodes."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        def run(*words: str) -> None:
            subprocess.run([PROGRAM, *words, "--dir", folder / "cluster"], check=True, capture_output=True)

        run("up", "--nodes", "3", "--memory", "512MiB")
        cleanup.callback(run, "down")
        self.pids = [node["pid"] for node in json.loads((folder / "cluster/cluster.json").read_text())["nodes"]]
        self.client = roundhouse.Client.from_dir(folder / "cluster")
        self.client.create_graph("city", objective="min_cost", unmatched_cost=UNSERVED_COST_S)
        self.asked: set[int] = set()

    def _claim(self, pairs: list[Pair], ttl_ms: int | None) -> list[Pair]:
        lists = (pairs[first : first + 1000] for first in range(0, len(pairs), 1000))
        outcomes = (self.client.claim_many(it, 1, graph="city", ttl_ms=ttl_ms, renew=not ttl_ms) for it in lists)
        return [(rider, car) for outcome in outcomes for rider, car, _ in outcome.granted]

    def confirm(self, accepted: list[Pair], declined: list[Pair]) -> list[Pair]:
        if declined:
            self.client.decline(declined, 1, graph="city", ttl_ms=300_000)
        return self._claim(accepted, ttl_ms=None)

    def offer(self, edges: list[Edge], gone: list[int]) -> list[Pair]:
        stale, self.asked = self.asked, {rider for rider, _, _ in edges}
        updates = [("clear_left", rider) for rider in stale] + [("delete_left", rider) for rider in gone]
        receipt = self.client.apply("city", [*updates, *(("insert", *edge) for edge in edges)])
        pairs = self.client.pairs(graph="city", claimed=False, after=receipt)
        # An offer that has run out leaves its edge, until its rider waits again.
        fresh = {edge[:2] for edge in edges}
        return self._claim([pair for pair in pairs if pair in fresh], ttl_ms=OFFER_S * 1000)


SERVICES = {"scipy": SciPyAndPostgres, "roundhouse": Roundhouse}


class City:
    """Riders and drivers, who behave alike under both services. A few of the districts are far busier than the rest."""

    def __init__(self, car_count: int, seed: int, candidates: Candidates, service: SciPyAndPostgres | Roundhouse):
        self.candidates, self.service, self.seed = candidates, service, seed
        self.dice = np.random.default_rng(seed)
        self.districts = self.dice.normal(0, 2000, (40, 2))
        self.cars, self.is_idle = self._places(car_count), np.ones(car_count, bool)
        self.now_s = 0
        self.trips: list[tuple[int, Places, Places]] = []
        self.waiting: set[int] = set()
        self.due: defaultdict[tuple[int, str], list[Pair]] = defaultdict(list)
        self.pickups_s: list[float] = []
        self.totals: Counter[str] = Counter()
        candidates.report(list(range(car_count)), self.cars)

    def _places(self, count: int) -> Places:
        shares = 1 / np.arange(1, len(self.districts) + 1)
        return self.dice.choice(self.districts, count, p=shares / shares.sum()) + self.dice.normal(0, 500, (count, 2))

    @contextmanager
    def _in_service(self) -> Iterator[None]:
        cpu_s, started = time.process_time(), time.monotonic()
        yield
        self.totals.update({"service_cpu_s": time.process_time() - cpu_s, "service_s": time.monotonic() - started})

    def _later(self, seconds: float, event: str, pair: Pair) -> None:
        self.due[self.now_s + TICK_S * max(1, int(np.ceil(seconds / TICK_S))), event].append(pair)

    def tick(self) -> None:
        self.now_s += TICK_S
        events = ("accept", "decline", "ignore", "arrive")
        accepted, declined, ignored, arrived = (self.due.pop((self.now_s, event), []) for event in events)
        with self._in_service():
            booked = set(self.service.confirm(accepted, declined))
        for rider, car in booked:
            _, start, end = self.trips[rider]
            self.pickups_s.append(float(np.hypot(*(start - self.cars[car]))) / METRES_A_SECOND)
            drive_s = self.pickups_s[-1] + np.hypot(*(end - start)) / METRES_A_SECOND
            self._later(drive_s / SPEED_UP, "arrive", (rider, car))
            self.cars[car] = end
        unbooked = declined + ignored + [pair for pair in accepted if pair not in booked]
        self._move_cars([car for _, car in unbooked + arrived])
        lost = self._change_riders([rider for rider, _ in unbooked])

        edges = self.candidates.edges({rider: self.trips[rider][1] for rider in sorted(self.waiting)})
        with self._in_service():
            offers = self.service.offer(edges, lost + [rider for rider, _ in arrived])
        self.candidates.remove([car for _, car in offers])
        for pair in offers:
            self._ring(pair)

    def _move_cars(self, freed: list[int]) -> None:
        self.is_idle[freed] = True
        moves = self.dice.normal(0, 14, self.cars.shape)
        reports = self.is_idle & (np.arange(len(self.cars)) % 2 == self.now_s // TICK_S % 2)
        reports[freed] = True
        self.cars[reports] += moves[reports]
        self.candidates.report(np.flatnonzero(reports).tolist(), self.cars[reports])

    def _change_riders(self, returning: list[int]) -> list[int]:
        """Returns those who give up."""
        count = self.dice.poisson(TICK_S * len(self.cars) / CARS_PER_REQUEST_A_SECOND)
        self.waiting.update(returning, range(len(self.trips), len(self.trips) + count))
        self.trips += [(self.now_s, *ends) for ends in zip(self._places(count), self._places(count))]
        lost = [rider for rider in self.waiting if self.now_s - self.trips[rider][0] > PATIENCE_S]
        self.waiting.difference_update(lost)
        self.totals["lost"] += len(lost)
        return lost

    def _ring(self, pair: Pair) -> None:
        rider, car = pair
        assert rider in self.waiting and self.is_idle[car], f"{pair} has a rider or a car that is taken"
        self.waiting.remove(rider)
        self.is_idle[car] = False
        driver = random.Random(f"{self.seed} {pair}")
        [event] = driver.choices(["accept", "decline", "ignore"], [80, 15, 5])
        self._later(OFFER_S + TICK_S if event == "ignore" else driver.uniform(2, 6), event, pair)


def cpu_clock(pids: list[int]) -> Callable[[], float]:
    """Returns a function that says how much CPU these processes have used since."""
    processes = [psutil.Process(pid) for pid in pids]
    before = sum(sum(it.cpu_times()[:2]) for it in processes)
    return lambda: sum(sum(it.cpu_times()[:2]) for it in processes) - before


def run_for(city: City, seconds: int) -> float:
    """Returns how long that took, which is longer if the service cannot keep up."""
    started = time.monotonic()
    for tick in range(1, seconds // TICK_S + 1):
        city.tick()
        time.sleep(max(0, started + tick * TICK_S - time.monotonic()))
    return time.monotonic() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("service", choices=SERVICES)
    parser.add_argument("--cars", type=int, default=6000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        city = City(args.cars, args.seed, Candidates(folder, cleanup), SERVICES[args.service](folder, cleanup))
        run_for(city, WARM_S)
        city.pickups_s, city.totals = [], Counter()
        shared, store = cpu_clock([os.getpid(), *city.candidates.pids]), cpu_clock(city.service.pids)
        seconds = run_for(city, args.seconds)
        own_cores, all_cores = (city.totals["service_cpu_s"] + store()) / seconds, (shared() + store()) / seconds
    print(
        f"dispatch-{args.cars}: pickup_s={np.mean(city.pickups_s):.2f} rides={len(city.pickups_s)}",
        f"lost={city.totals['lost']} tick_ms={city.totals['service_s'] / args.seconds * TICK_S * 1000:.0f}",
        f"own_cores={own_cores:.3f} all_cores={all_cores:.3f} wall_s={seconds:.0f}",
    )


if __name__ == "__main__":
    main()
