# Measuring without disturbing

> Area: testing and measuring. Status: current. Summary: measuring without disturbing

## The problem

The benchmark shares 32 cores with 128 nodes. It must send on time, and check every answer against a reference that
is slower than the engine: two ordered sets, at well under a million updates a second once they hold 50M edges.

## Check afterwards

Checking as results arrive would take several cores from the cluster, and still fall behind. So the timed part only
records: each request with its receipt, each summary with the time it was read, and each result's changes. Afterwards
the left vertices are dealt out to 16 copies of the plain reference, whose digests add up. On `dense` at 50M edges with
10M streamed updates, checking 286 results and solving four of them exactly took 32 s on a busy machine.

The price is 24 bytes of memory an update: 22 GB for half an hour at 500k a second.

Validity needs no pass over the whole matching. Only a new pair, or one whose edge was deleted since the last result, can
be missing from the graph. The same set tells forced churn from unforced.

One client notes when each result appears, and another fetches its changes. Otherwise the half a million changes after
a storm would make the next result look late.

## The generator starved

The report gives the most that the generator was late, because that lateness counts against freshness. It was needed
at once. These runs are `bench dense --edges 50M --nodes 128 --rate 3M --duration 10s --markets 2`, on a machine that
had other work as well, one run each:

| | generator late by | CPU that the benchmark got |
|---|--:|--:|
| as first written | 10.5 s | 0.69 cores |
| its generator threads at nice -15 | 10.2 s | 0.76 cores |
| the nodes at nice 19, sessions included (`--nice 19`) | 0 | 1.28 cores |

Our wrong guess was that threads compete. With `sched_autogroup_enabled`, Linux shares the CPU first between sessions,
and every node is a session. The whole benchmark had the weight of one node, whatever its threads' priority.

`--nice` is not the default, since it also lets any other program on the machine push the cluster aside: in that run
the load took 84 s, not 28. At 500k a second it was not needed. For the same reason a node that a fault has killed is
started again in a session of its own.

## A paused gateway

A paused gateway accepts connections and says nothing, exactly like a slow cluster. A timeout of half a second would
leave it in time, but would cancel every write for ever once acknowledgements took longer than that. So the client
starts a second attempt on another gateway after 500 ms, and keeps the first. Producers' numbers make that safe. A
gateway that was slow rests for 3 s and is then tried by a single request, so a long pause holds up one request in that
time and not a third of them. The benchmark measures through this client, so these delays count in its figures.

## One generator for refreshes

At 99b3fffa, `dense --claims 2500 --offer-ms 1000 --refresh-share 0.5` at full size saved only 324,000 updates a second, with a freshness p99 of 8.1 s, although no gap between results
was over 0.19 s. An earlier run had not ended when it was stopped after 147 s. For refreshes, the generator's one thread also keeps a reference graph of all 50M edges, which we take for the cause.
With `--markets 4`, at 28c70786, all 500,000 were saved with a p99 of 0.18 s. `peers/rows.py` now prints how late the generator was.
