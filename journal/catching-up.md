# Catching up with the others

A copy that returns loads the stable checkpoint and replays up to half a minute of jobs, while the others go on. On a fast network
with cores to spare that takes a second or two. It was slow in two cases.

## On a slow network

With `--round-delay 150ms`, a returned worker took 31 s to be healthy. It asked for letters when it ran out of them, and its
mailbox holds 1.5 MiB, which is about one job's. Each request cost 300 ms, and a job cost more than one, as the senders ran dry in
turn. So a replay was hardly faster than the jobs had been.

| option | outcome |
|---|---|
| Do not hold letters that are sent again | Not built. The delay stands in for a real network, which holds them too. |
| A larger mailbox | Not built. Its memory would be taken from every cell's room, for good. |
| A checkpoint as soon as a copy is behind | Not built. With the delay one takes over 10 s to become stable, and those must then be replayed. |
| **Fetch each sender's letters without a pause, into a file** | Chosen (32b8408), where a round trip takes 25 ms or more. The file is an outbox with one receiver. |

    roundhouse bench storm --edges 12M --nodes 36 --rate 120k --round-delay 150ms --fault kill --victim worker --fault-every 35s --duration 100s --seed 1

| one run each, side by side on a busy machine | healthy after each of three returns, s | peak memory, MiB |
|---|---|--:|
| before | 13.2, 13.5, 18.5 | 28.1 |
| **after** | 12.0, 5.4, 4.3 | 28.4 |

At 50M edges, with a hub and storms and a kill every 10 s, one run on a quiet machine was healthy 14.1 s after the last return. It
was still not healthy in the 7 s between one return and the next kill. All calls together fetch 3 MiB in a round trip, as their
answers may all be in memory at once. By our arithmetic that is now the limit.

## On busy cores

Cells that are never idle get their next batch at once, so a replay on a core like theirs gains next to nothing. On real machines
that ran several nodes on a core, one did not catch up while the load lasted.

Now, once a live copy has been behind for 20 s, the leader lets the cells rest as long as they work, with closes at most 1.2 s
apart. It gives up after two minutes more, so that one slow machine cannot hold all the others back for good. That makes results
staler for a while, which is why it does not begin sooner.

We ran `wide` at 3M edges and 130,000 updates a second on 16 nodes, with the workers pinned to two cores of a busy machine. The
seven on one core were killed, and returned after 5 s.

| one run each, side by side | healthy after, s | freshness p99, s | longest gap, s |
|---|--:|--:|--:|
| batches as fast as the cells take them | 52 | 1.2 | 0.9 |
| **with rests** | 36 | 1.4 | 1.4 |

On four cores at 40,000 a second both took 4 s. Where a job takes over 1.2 s by itself the rule does nothing, as results must keep
their pace: such a cluster needs more cores.
