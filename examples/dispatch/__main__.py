"""A dispatch service that keeps nothing outside the cluster. docs/booking.md walks through it.

python examples/dispatch /tmp/freight fleet &
python examples/dispatch /tmp/freight 1 &  # Any number of dispatchers, each with a number of its own.
"""

import random
import sys
import time

from roundhouse import Claims, Client

GRAPH = "dispatch"
LOADS = {load: load * 37 % 100 for load in range(40)}
"""Where on one long road each load waits. Nobody tells the trucks which of them are gone."""
OFFER_MS, DECLINED_MS, SILENT_MS, DELIVERED_MS = 1_000, 3_000, 10_000, 3_600_000
NUMBERS = 1_000
"""A dispatcher's number is below this, and is the last digits of its owners."""
TICK_S = 0.3
"""A real city takes about two seconds, and its offers last longer."""


def report_positions(client: Client) -> None:
    """Moves the trucks, and replaces each one's options. A truck that falls silent drops out by itself."""
    places = dict.fromkeys(range(100, 110), 50)
    while True:
        for truck in places:
            places[truck] = (places[truck] + random.randint(-9, 9)) % 100
            options = [("insert", load, truck, 100 - abs(at - places[truck])) for load, at in LOADS.items()]
            client.apply(GRAPH, [("clear_right", truck), *options, ("expire_right", truck, SILENT_MS)])
        time.sleep(0.2)


def ring(pairs: Claims) -> dict[tuple[int, int], float]:
    """Stands for the drivers' phones, and says when each will answer. Some take longer than the offer lasts."""
    return {(load, truck): time.time() + random.choice([0, 0.1, 0.3, OFFER_MS / 700]) for load, truck, _ in pairs}


def dispatch(client: Client, number: int) -> None:
    """Each tick takes a few requests, however many loads there are. Doing any of it again after a crash is harmless."""
    # Each run is an owner of its own, so one that was only paused cannot decline what its successor has booked.
    owner, ringing = random.randrange(2**32) * NUMBERS + number, dict[tuple[int, int], float]()
    # Any write voids what a killed run has on its way, and a read after it shows what that run has delivered.
    saved = client.release(0, 0, owner, graph=GRAPH)
    while True:
        answered = [pair for pair, answer_at in ringing.items() if answer_at <= time.time()]
        ringing = {pair: answer_at for pair, answer_at in ringing.items() if pair not in answered}
        accepted = [(load, truck) for load, truck in answered if (load + truck) % 5 > 0]
        client.decline([pair for pair in answered if pair not in accepted], owner, graph=GRAPH, ttl_ms=DECLINED_MS)
        for load, truck, _, is_booked, *_ in client.claim_many(accepted, owner, graph=GRAPH, renew=True):
            if not is_booked:
                say("lapsed", load, truck, number)
        # What does not run out is booked, perhaps by an earlier run. That one's offers end by themselves.
        bookings = client.claims(timed=False, graph=GRAPH, after=saved)
        trips = [(load, truck) for load, truck, by in bookings if by % NUMBERS == number]
        for load, truck in trips:
            say("booked", load, truck, number)
        proposals = client.pairs(graph=GRAPH, claimed=False)
        ringing |= ring(client.claim_many(proposals, owner, graph=GRAPH, ttl_ms=OFFER_MS, if_unclaimed=True).granted)
        time.sleep(TICK_S)
        for load, truck in trips:
            say("delivered", load, truck, number)
        # This frees the trucks, and no late position brings a load back.
        saved = client.apply(GRAPH, [("retire_left", load, DELIVERED_MS) for load, _ in trips])


def say(*words: object) -> None:
    """Writes a line in one piece, so that several processes can share a file."""
    print(" ".join(map(str, words)) + "\n", end="", flush=True)


if __name__ == "__main__":
    folder, role = sys.argv[1:]
    with Client.from_dir(folder) as cluster:
        cluster.create_graph(GRAPH, weighted=True)
        report_positions(cluster) if role == "fleet" else dispatch(cluster, int(role))
