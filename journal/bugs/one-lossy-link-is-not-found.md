# One lossy link, or a lossy gateway, keeps its traffic

> Area: the log, disks and recovery. Status: open. Summary: Results stay slow over one link that loses packets, and so do the clients of a lossy gateway

**Found by.** Our own tests of [half-dead workers](../half-dead-workers.md).

**How it shows.** In the simulation, nine nodes without second replicas lost 15% of the frames on one link. The slowest result then took 340 to 790 ms, and under 125 otherwise. Through a gateway that lost as much, 21 of 40 reads took over 125 ms. No answer was wrong.

**Cause.** A node calls itself lossy only if most of its links are. A [detour](../cut-links.md) ends with the first call that gets through. And only a worker's cells are moved: a gateway's clients choose for themselves.

**What was tried.** Both ran only in the simulation, which sends no lost frame again.

| try | outcome |
|---|---|
| A detour lasts for 30 s after a failed call, and the sender is asked every 40 ms meanwhile | The slowest result took 125 to 132 ms, which just misses the test. Not kept. Over TCP a loss makes a call late and seldom fails it, so this would hardly begin, while every restart would bring 30 s of polling. |
| A lossy gateway answers `/healthz` with 503 | It passes the test. Not kept: if all links are lossy, a balancer would be left with no gateway. The kernel's counts are also used up by the worker's own look at them. |

A fix needs each link's own count of repeats, and a comparison with the other gateways.

**Tests.** `results_go_round_one_link_that_loses_packets` and `a_gateway_that_loses_packets_answers_at_once_or_sends_its_clients_away`, in the simulation, are expected to fail.
