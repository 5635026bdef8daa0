# Catching up with the others

> Area: faults of workers. Status: current, with older figures. Summary: replaying faster than the others go on, on a slow network and on busy cores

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
staler for a while, which is why it does not begin sooner. A copy that gains nothing even so [is moved](cut-links.md).

We ran `wide` at 3M edges and 130,000 updates a second on 16 nodes, with the workers pinned to two cores of a busy machine. The
seven on one core were killed, and returned after 5 s.

| one run each, side by side | healthy after, s | freshness p99, s | longest gap, s |
|---|--:|--:|--:|
| batches as fast as the cells take them | 52 | 1.2 | 0.9 |
| **with rests** | 36 | 1.4 | 1.4 |

On four cores at 40,000 a second both took 4 s. Where a job takes over 1.2 s by itself the rule does nothing, as results must keep
their pace: such a cluster needs more cores.

## When all wait for the replay

That happens when both twins of a cell are lost, or any cell of a cluster without twins. We killed both twins during
`roundhouse bench wide --edges 4M --nodes 24 --rate 40k`, whose cells have about as many edges and updates as at full size on 300 nodes.
We read the nodes' messages, and the stand-in's `schedstat`. Single runs at 0d6ed71, on a busy machine (load average over 100).

| the stand-in replays | gap, s | on a core, s | its threads waiting for one, s |
|---|--:|--:|--:|
| the whole load and 17 s of the stream, as no checkpoint was stable yet | 5.3 | 1.7 | 4.5 |
| some of the stream, from a checkpoint | 1.6 | 0.3 | 1.0 |

The leader chose the stand-in 0.8 s after the kill, which had started within 5 ms. On 300 nodes that wait is 1.3 s, as it grows by 2 ms a
member, so it is half of the 2.7 s that `dense` paused there. The rest is computing. We had guessed at idle waits for letters, and the
times above leave no room for them. So the gap is what the cell computed since its checkpoint, at the speed of its new core, and we left it:

| option | why not |
|---|---|
| A third copy | Half as much memory and CPU again, and CPU is a target that we miss. |
| Checkpoints twice as often | It halves the replay, but at full size `wide` writes [18 GB for each](checkpoints.md). |
| A checkpoint as soon as one twin is lost | It does nothing when both go at once. |
| Trust a reset connection, and wait less | It saves at most 0.7 s after a kill, and nothing after a pause or a loss of power. |

We did not reproduce the 61 s that `wide` took to be healthy on 300 machines. Here it took 0.6 to 6 s. That run also had
[machines with missing links](cut-links.md), whose copies could catch up only at a checkpoint.

### Three and five nodes

`roundhouse bench dense --edges 1M --rate 50k`, with a worker and the leader killed in turn for 4 s, three times each. At 59b03c1
and a load average of 107, the longest gap was 1.15 s on three nodes and 1.12 s on five. With `--edges 1500k --rate 200k`, at
0d6ed71 and a load average of 190:

- On five nodes, five gaps were 0.8 to 1.7 s. The sixth was **4.7 s**. It came 6 s after the last victim's return, when checkpoints had
  fallen behind, and the stand-in shared its node with a cell that [was being moved for no good reason](placement.md#a-second-reading).
- On three nodes **every gap lasted until the node came back.** The status gave a `fullness` of 0.46 to 0.59, so no node had the room for a
  second cell. By the budget's arithmetic, three nodes carry on without one of them only while `fullness` is under about 0.45.
