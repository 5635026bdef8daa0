"""A small dispatch service. Several dispatchers follow the matching, book its pairs, and deliver the loads.

    roundhouse up --nodes 3 --dir /tmp/freight
    python examples/dispatch.py /tmp/freight

The dispatchers do not coordinate, and often go for the same load. Claims alone keep a load from being driven twice
and a carrier from using more trucks than it has. They could as well be processes on different machines.
"""

import argparse
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from roundhouse import Client

GRAPH = "dispatch"
TRUCKS = {101: 1, 102: 2, 103: 3}
"""How many loads each carrier can have on the road."""
DRIVE_S = 0.2


def post_loads(client: Client, count: int) -> int:
    """Has two carriers bid for each load, and returns the batch from which on the results have them all."""
    bids = [
        (load, carrier, random.randint(300, 900)) for load in range(count) for carrier in random.sample([*TRUCKS], 2)
    ]
    client.create_graph(GRAPH, weighted=True)
    client.set_capacities(GRAPH, TRUCKS)
    return client.insert(GRAPH, bids).batch


class Board:
    """The pairs that the matching proposes and nobody has booked. It may be a moment out of date, which is harmless."""

    def __init__(self, client: Client) -> None:
        self.proposals: list[tuple[int, int]] = []
        threading.Thread(target=self._follow, args=[client], daemon=True).start()

    def _follow(self, client: Client) -> None:
        pairs: set[tuple[int, int]] = set()
        booked: set[tuple[int, int]] = set()
        for changes in client.subscribe(graph=GRAPH, claims=True):
            if changes.is_snapshot:
                pairs, booked = set(), set()
            pairs = (pairs - set(changes.removed)) | set(changes.added)
            booked -= {(load, carrier) for load, carrier, _ in changes.claims_ended}
            booked |= {(load, carrier) for load, carrier, _ in changes.claims_begun}
            self.proposals = sorted(pairs - booked)


class Road:
    """Stands for the real world, in which a double booking would come to light."""

    def __init__(self) -> None:
        self.delivered: list[int] = []
        self._trucks_out: Counter[int] = Counter()
        self._lock = threading.Lock()

    def drive(self, load: int, carrier: int) -> None:
        """Takes one of the carrier's trucks for a while."""
        with self._lock:
            self._trucks_out[carrier] += 1
            assert self._trucks_out[carrier] <= TRUCKS[carrier], f"carrier {carrier} has no truck left"
        time.sleep(DRIVE_S)
        with self._lock:
            self._trucks_out[carrier] -= 1
            assert load not in self.delivered, f"load {load} was driven twice"
            self.delivered.append(load)


def dispatch(client: Client, owner: int, board: Board, road: Road, posted: int) -> Counter[str]:
    """Books and delivers until no load is left. Returns how its claims went."""

    def deliver(load: int, carrier: int) -> None:
        road.drive(load, carrier)
        # Deleting the load ends its claim, and so frees the truck.
        client.delete_vertices("left", [load], graph=GRAPH)

    # Claims do not expire, so a dispatcher that starts again first sees to those that it still holds.
    for load, carrier, _ in client.claims(owner=owner, graph=GRAPH):
        deliver(load, carrier)

    outcomes: Counter[str] = Counter()
    while client.matching(graph=GRAPH, min_batch=posted).edges > 0:
        if not (proposals := board.proposals):
            time.sleep(0.05)
            continue
        load, carrier = random.choice(proposals)
        with client.booking(load, carrier, owner, graph=GRAPH) as outcome:
            outcomes[outcome.reason or "granted"] += 1
            if outcome.granted:
                deliver(load, carrier)
    return outcomes


def main() -> None:
    """Runs the service until every load is delivered."""
    parser = argparse.ArgumentParser(description="Books and delivers loads with several dispatchers.")
    parser.add_argument("folder", help="the folder of a cluster that `roundhouse up` started")
    parser.add_argument("--loads", type=int, default=40)
    parser.add_argument("--dispatchers", type=int, default=8)
    flags = parser.parse_args()

    client = Client.from_dir(flags.folder)
    posted = post_loads(client, flags.loads)
    board, road = Board(client), Road()

    def run(owner: int) -> Counter[str]:
        # A client has one request in flight, so each dispatcher has its own.
        with Client.from_dir(flags.folder) as own:
            return dispatch(own, owner, board, road, posted)

    with ThreadPoolExecutor(flags.dispatchers) as pool:
        outcomes = sum(pool.map(run, range(1, flags.dispatchers + 1)), Counter[str]())
    print(f"Delivered {len(road.delivered)} loads. The claims went: {dict(outcomes)}")


if __name__ == "__main__":
    main()
