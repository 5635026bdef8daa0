"""A dispatch service that keeps nothing outside the cluster. docs/booking.md walks through it.

python examples/dispatch /tmp/freight fleet &
python examples/dispatch /tmp/freight 1 &  # Any number of dispatchers, each with a number of its own.
"""

import random
import sys
import time

from roundhouse import Client

GRAPH = "dispatch"
LOADS = {load: load * 37 % 100 for load in range(40)}
"""Where on one long road each load waits. Nobody tells the trucks which of them are gone."""
OFFER_MS, DECLINED_MS, SILENT_MS, DELIVERED_MS = 1_000, 3_000, 10_000, 3_600_000


def report_positions(client: Client) -> None:
    """Moves the trucks, and replaces each one's options. A truck that falls silent drops out by itself."""
    places = dict.fromkeys(range(100, 110), 50)
    while True:
        for truck in places:
            places[truck] = (places[truck] + random.randint(-9, 9)) % 100
            options = [("insert", load, truck, 100 - abs(at - places[truck])) for load, at in LOADS.items()]
            client.apply(GRAPH, [("clear_right", truck), *options, ("expire_right", truck, SILENT_MS)])
        time.sleep(0.2)


def does_driver_accept(load: int, truck: int) -> bool:
    """Stands for the driver's phone. Some take longer than the offer lasts."""
    time.sleep(random.choice([0.05, 0.1, 0.2, 1.5 * OFFER_MS / 1000]))
    return (load + truck) % 5 > 0


def follow_up(client: Client, load: int, truck: int, owner: int) -> None:
    """Sees an offer through. Doing it again after a crash does no harm."""
    accepts = does_driver_accept(load, truck)
    if not client.claim(load, truck, owner, graph=GRAPH, renew=True):
        say("lapsed", load, truck, owner)
    elif accepts:
        say("booked", load, truck, owner)
        time.sleep(0.2)
        say("delivered", load, truck, owner)
        # This frees the truck, and no late position brings the load back.
        client.apply(GRAPH, [("retire_left", load, DELIVERED_MS)])
    else:
        client.apply(GRAPH, [("block", load, truck, DECLINED_MS)])


def dispatch(client: Client, owner: int) -> None:
    """Offers the matching's pairs to their drivers, beginning with those that it held when it last stopped."""
    # Any write ends what an earlier run of this dispatcher still has on its way.
    start = client.release(0, 0, owner, graph=GRAPH)
    for load, truck, _ in client.claims(owner=owner, graph=GRAPH, after=start):
        follow_up(client, load, truck, owner)
    while True:
        booked = {(load, truck) for load, truck, _ in client.claims(graph=GRAPH)}
        if not (proposals := list(set(client.pairs(graph=GRAPH)) - booked)):
            time.sleep(0.1)
        elif client.claim(*(pair := random.choice(proposals)), owner, graph=GRAPH, ttl_ms=OFFER_MS):
            follow_up(client, *pair, owner)


def say(*words: object) -> None:
    """Writes a line in one piece, so that several processes can share a file."""
    print(" ".join(map(str, words)) + "\n", end="", flush=True)


if __name__ == "__main__":
    folder, role = sys.argv[1:]
    with Client.from_dir(folder) as cluster:
        cluster.create_graph(GRAPH, weighted=True)
        report_positions(cluster) if role == "fleet" else dispatch(cluster, int(role))
