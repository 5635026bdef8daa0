# Why the rounds are our own, and why there is one way to recover

> Area: structure. Status: current. Summary: why no existing runtime does the rounds, and why there is one way to recover

**Problem.** The cells need bulk-synchronous rounds in 64 MiB a node, on a thousand nodes, where a dead or paused process
costs no deadline.

## Existing runtimes

These figures are from the trials made before the project began.

| runtime | why not |
|---|---|
| timely 0.32 | two threads a peer, and 260 MB a process at 64 processes; one paused process stops all, and a killed one aborts all |
| Dask, Flink, Spark, Ray | an idle worker takes 56, 145, 240 and 295 MB |
| gRPC, QUIC as the transport | 188 and 149 MB at 1,000 connections, against 6 MB for TCP with a buffer for each message |

Replaying one participant with the same randomness is also a requirement, and none of them offers it. An empty round at 961
nodes took 1,889 ms all to all and 156 ms along rows and columns, which fixed who talks to whom.

## Recovery

| option | cost of one failure | what it needs |
|---|---|---|
| All cells go back to the checkpoint | everyone redoes up to 30 s of work | nothing kept; an agreed epoch, so that old and new letters do not mix |
| Copy a live twin's memory | short | a twin; and a second path for when both are gone |
| **Senders keep their letters; one cell replays alone** | one cell redoes that work, and with a twin nobody waits | a write to the page cache each round |

The starting design had the third, with the first as a fallback for when a letter is gone from every copy. The fallback turned out
to be needless. A running copy started at or before the stable checkpoint, and keeps all that it has sent since. So a letter is
either in an outbox, or its sender is itself replaying and will make it again. A restart of the whole cluster is only the case in which all
cells replay. What this gives up is a byte cap on the outbox that drops letters: the log pushes back on writers instead, when the
stable checkpoint falls too far behind.

Delivery is one unconfirmed post, and the receiver asks again for what it lacks. Acknowledgements would double the messages of a calm round,
and a replay has to ask anyway. So the recovery path is the loss path, and is exercised all the time.
