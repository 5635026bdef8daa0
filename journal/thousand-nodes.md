# A thousand nodes on one machine

> Area: speed and scale. Status: current, with older figures. Summary: what broke at a thousand nodes, and what grew faster than √N

```sh
roundhouse up --nodes 1000 --dir /tmp/big
roundhouse bench dense --edges 5M --rate 100k --duration 12s --settle 2s --quality-samples 1 --cluster /tmp/big
```

The first try (ef7c701, on 32 cores that had other work too) started in 6.3 s with 1,460 threads, 3,445 under load. It idled at 2.2 cores,
all of it heartbeats. Every result was correct, in 6 rounds, with a freshness p99 of 0.8 s.

## What broke: the log's leader reached 88 MiB

That breaks P7, and no smaller cluster had shown it. A relay's call to the log gathered its updates *while* it waited for more, so
each waiting call held up to half a megabyte, and there are 2√N relays. The memory of a log node grew with the grid.

A call now waits first, holding nothing, and then reads in one of two turns. That brought the leader to 54 MiB and the followers
to 25. The rest was the leader's requests in hand, which it also holds once for each of four followers, so those are now capped at
8 MiB instead of 16. The highest peak of any node was then 36 MiB. Each of these figures is one run.

`crates/testing/sim/tests/feed_memory.rs` guards it: the 42 relays of 1,000 nodes wait on one log node, which may hold 1 MiB for them.
With the old feed it holds 13 MB.

## Counting against √N

Every `Host` counts its peers of the last ten seconds, and its messages and bytes. Reads are left out. The counts ride on the
pulses to `/metrics` and `/v1/nodes`, and `bench` prints the busiest node of each role:

```sh
for nodes in 64 256 1000; do roundhouse bench dense --edges 2M --nodes $nodes --rate 50k --duration 20s --settle 3s --quality-samples 1; done
```

One run each, on the engine of 9efc1c1 and 32 cores that had other work. A thousand nodes fill them, so **their batches are 2.8
times as long**, and hold that many more updates and heartbeats. √N grows 3.95 times from the first column to the last, and the
grid's side 4.2 times.

| the busiest | 64 nodes | 256 | 1,000 | growth a batch | a second |
|---|--:|--:|--:|--:|--:|
| batches a second | 10 | 10 | 3.6 | | |
| leader: peers | 25 | 47 | 148 | 5.9 | |
| messages a batch | 149 | 275 | 979 | 6.6 | 2.4 |
| kB out, kB in | 192, 98 | 390, 107 | 1,041, 363 | 5.4, 3.7 | 2.0, 1.3 |
| follower: peers | 11 | 14 | 52 | 4.7 | |
| messages a batch | 87 | 122 | 228 | 2.6 | 0.9 |
| kB out, kB in | 95, 96 | 97, 98 | 134, 263 | 1.4, 2.7 | 0.5, 1.0 |
| worker: peers | 33 | 61 | 134 | 4.1 | |
| messages a batch | 112 | 223 | 548 | 4.9 | 1.8 |
| kB out, kB in | 40, 51 | 38, 46 | 82, 96 | 2.1, 1.9 | 0.7, 0.7 |
| gateway: peers, messages a batch | 3, 7 | 3, 6 | 9, 16 | 3.0, 2.3 | 0.8 |
| peak memory of any node, MiB | 30 | 23 | 27 | | |

The leader's 148 peers were 86 in an earlier run. On a starved machine more nodes doubt who leads, and ask.

Real runs mix growth with overload, and these had no faults. So `crates/testing/sim/tests/scale.rs` counts in the simulation, where two
sizes live through the same rest, checkpoints, election, loss of quorum and replacement of a worker. It allows 1.5 times the root.
Reading the code with it in hand found four things:

| what grew | why | now |
|---|---|---|
| bytes of the leader and the deputies, as N^1.5 | the whole board went to every node, twice for each checkpoint and once for each move | the board notes the version at which each cell last moved, and a node is sent only what is newer than its own |
| the log's peers, towards N, while it had no leader | a node passed over each deputy that could not reach a leader, until it called the log itself | it passes over two at most |
| the leader's peers, towards N, during a slow checkpoint | every keeper that waited asked the leader who else had the file | they ask only its runners, who will make it |
| bytes of every status, as N | it listed each node's memory, and relays ask for it when they start | that is a call of its own, for `/metrics` and `/v1/nodes` |

| simulated: the busiest node | 64 nodes | 256 | 1,000 |
|---|--:|--:|--:|
| a worker's kB in 4 s of batches and checkpoints, before (af25385) | 151 | 519 | 4,122 |
| after (10798e8) | 121 | 226 | 482 |
| a worker's kB while another is replaced, before | 47 | 255 | 1,944 |
| after | 29 | 56 | 116 |
| a log node's peers without a quorum, before | 63 | 168 | 331 |
| after | 49 | 117 | 217 |

We first let a node pass over four deputies. The test then failed, as a large squad still crowded onto its fifth. It later caught
a fifth thing: deputies that keep three calls under way sent all three again and again during an election. One that is out of
touch now keeps one.

For the board we considered keeping a list of recent
differences on each node. Versions in the board need no list, no cap and no agreement on where one difference ends.

## The leader's bytes

One count still grew with N. The leader's calls grow with √N, but each brought a squad's pulses in full: 260 bytes a second for
each member. The test let that count grow linearly, and from 256 to 1,000 nodes it failed even so. We had put it off because a
*merged* pulse must quote its oldest beacon, which spends the slack on which `healthy` rests.

Pulses need not be merged, only said more briefly. Those of one call quote a few beacons, board versions and batches between them,
and a node's cells seldom change. So a deputy says each value once, with a bit for each pulse that has it, and names cells only
where they differ from an earlier call that the leader has answered. The leader gets back the very pulses, each with its own
beacon, so health, moves and checkpoints are decided as before. A call names the one that it builds on. A leader that lacks that
one says so, and is told everything again at once.

| simulated: kB into the busiest log node, before (20d8b6a) → after | 64 nodes | 256 | 576 | 1,000 |
|---|--:|--:|--:|--:|
| 2 s of rest | 36 → 27 | 132 → 55 | 301 → 84 | 519 → 110 |
| batches and checkpoints | 99 → 74 | 337 → 144 | 764 → 222 | 1,325 → 306 |
| an election | 96 → 71 | 354 → 154 | 815 → 251 | 1,419 → 349 |
| no quorum | 66 → 66 | 265 → 147 | 546 → 251 | 962 → 373 |
| a worker is replaced | 173 → 130 | 627 → 248 | 1,461 → 381 | 2,502 → 492 |

At rest that is 4.1 times as much for 15.6 times the nodes, whose root is 3.95. The test now holds this count to the same bound as
the others.

It has two costs. A new leader hears most of a squad one round trip later. And vitals, which differ for every node, come only with
the two pulses of each call that are sent in full, by turns: by arithmetic, those of 1,000 nodes are up to a few seconds old. No
decision rests on them.

## What still grows with N

- A new leader is told every member's pulse in full, once, and after that a few bits for each pulse. Both are in the table, whose
  steepest row grows 5.7 times. Past about 4,000 nodes a squad no longer fits a roster, and pulses are sent in full again.
- A node that starts is sent the whole board once, as it also reads the whole configuration once. So is every node when the members change.

## A tenth of the nodes at once

Single runs on one busy machine, with `dense` at 10M edges and 50k updates a second. A tenth of the workers, drawn at random, went
away for 25 s. All answers were correct.

| | cells that lost both twins | longest gap | healthy again, without them | peak memory |
|---|--:|--:|--:|--:|
| 400 nodes, killed | 3 | 2.0 s | after 18 s | 33 MiB |
| 600 nodes, paused | 4 | 2.6 s | after 20 s | 28 MiB |

Their return did not make the cluster unhealthy, and the work had moved back within 10 s. Two things came of thinking it through:

- Twins sat on neighbours in the list of hosts, so losing one rack would have taken both twins of its cells. They now sit half the
  list apart.
- Three copies do not survive every tenth. Of 320 cells, one loses all its keepers in about a quarter of random draws, and results
  then wait for one of the three to return.

A test with workers 150 ms away also showed `healthy` flickering. Raft takes a message that was overtaken for a follower's lost
disk, and forgets how far that follower had got. The status now remembers, and relies on the follower's own word that it has
recovered.
