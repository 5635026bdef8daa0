# When a zone takes many gateways with it

> Area: faults of workers. Status: current. Summary: why a lost zone stopped a client for seconds, and what is left when all replicas of a cell are cut off

**Problem.** On twelve machines in three zones, the benchmark saw no result for 6.44 s when a zone was cut off, and its saves were slow. One lost machine had cost 0.87 s.

We suspected the cluster: a log that needs all four remaining voters, relays that read from a dead node, and the burst of new replicas. Twelve local nodes with a paused zone showed 0.75 s at most.
But those had three gateways. With a gateway on each node and a firewall around the zone, the gap was 4.5 s, and one of 3 s came back every 6 s. The cluster was publishing all the while.

**Cause.** The Rust client, which the benchmark and the commands use, went through the gateways in the order of its list. It gave the first silent one 0.5 s, the second 1 s, and each further one 1.5 s.
Every 3 s it also sent a real request to each silent one, to see whether it was back. Writers whose requests must keep their order all waited for that request.
The Python client doubles its timeout, so by arithmetic four paused gateways in a row would take it 30 s.

The real run's records were not at hand, so we have not shown that this was all of its 6.44 s.

## The options

| option | outcome |
|---|---|
| list the zones in turn | the gap was 0.67 s, but one of 0.5 s came in most seconds after it. A client knows no zones |
| shuffle the list | not built. With four of twelve silent, the second pick is silent too three times in eleven |
| hedge to several gateways at once | not built. Each copy of a large write takes its share of the uplink |
| probe with a connection alone | not built. A paused process still accepts those |
| **ask all for `/healthz` when a call is slow** | built, in `client/src/probe.rs` |

The probes leave at half the time to the hedge, so their answers are in by then. A gateway that has not answered gets no call while any other has, and is probed again every second while calls are made.
Python does not hedge. With more than three gateways it probes the others after a timeout, and takes the first that answers. So it still waits its first 2 s.

## Relays did the same

With the client mended, a gap of 0.25 s was left every 3 s. A relay went back to its own log node after that time, and waited for the hedge again.
It now stays with its stand-in, and asks its own node in the background.

## Measured

Twelve nodes of 32 GiB on four cores of a busy machine, in a network namespace. The graph had 4M priced edges, 20,000 updates and 200 claims a second. A firewall cut off the leader's zone for 35 to 40 s.
Each row is one run, and all answers were right.

| | the list | longest gap, s | later gaps, s | slowest save, s |
|---|---|--:|--:|--:|
| before | zone by zone | 4.50 | 3.0 | 1.51 |
| before | zones in turn | 0.67 | 0.50 | 3.01 |
| with probes | zone by zone | 0.68 | 0.27 | 0.65 |
| and with the relays mended | zone by zone | 0.75 | 0.12 | 0.68 |
| the same | zones in turn | 0.76 | 0.10 | 0.70 |

What is left is the election. With 16M edges on a real disk, 50,000 updates a second and 75 s without the zone, the longest gap was 0.82 s.
The new checkpoint copies at 20 s, the new replicas at 30 s and both changes of voters left none over 0.3 s. A slower disk may do worse: a stable checkpoint that a node fetches is synced in one piece.

## When all replicas of a cell are cut off

The run at 2B edges had [a gap of 4.2 s](real-size.md#the-misses), of which 2.0 s was the fetch of a checkpoint. A rescue [now goes to a node that has it](second-replica.md#rescues).

    roundhouse bench planted --weighted --edges 16M --nodes 12 --memory 32GiB --up-arg=--zones=3 --rate 50k --duration 90s --fault pause --victim twins --fault-every 15s --fault-for 6s

The six gaps were 1.08, 1.06, 1.23, 1.58, 1.26 and 0.51 s, with the files in memory. The longest took the leader too. The three loads that we looked at fetched nothing, and read 62 to 162 MB in 0.21 to 0.35 s.
So the target of 2 s holds up to about 400 MB a cell, by arithmetic. It was not run again on small nodes, where a node that has the checkpoint may lack the room. Nothing was changed for it.
