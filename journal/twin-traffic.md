# What twins send to whom

> Area: faults of workers. Status: current, with older figures. Summary: which replica sends to which

**Problem.** At first both twins of a cell posted every letter to both twins of its receiver: four messages where a cluster without
twins has one. We saw the cost by running 128 nodes on a graph of 20,000 edges, which leaves only the runtime: 3.5 cores, for 124,000
writes a second, about 28 µs a message. The CPU target for 500,000 updates a second is 4 cores in all.

## Options

| | messages a letter | a failure costs |
|---|--:|---|
| A. Both post to both (a88f6ba) | 4 | nothing |
| B. Two separate planes; a receiver asks the other plane after a timeout | 2 | a timeout and a round trip, in that plane |
| C. Two planes; a copy stands in when its *twin* has not said "posted" within 25 ms (6722713) | 2, and one word between twins a round | 25 ms, once |

B was not built. With a 150 ms round delay the cells are never idle, so a plane that has lost 450 ms never makes it up, and
the next failure in the other plane would put that lag into the results. In C the sender finds out, without a round trip. It also falls
back to A by itself on a slow network, where rounds are few and messages cheap. The word between twins carries a hash of their letters,
because twins that feed different receivers would otherwise never be compared.

## Measured

The baseline's command, alternately, three runs each. The second commit (a9b623b) also spreads a checkpoint's syncs over up to
15 s instead of 4, so the gain in the tail belongs to the two together.

| | A, a88f6ba | C, a9b623b |
|---|---|---|
| CPU, s per million updates | 26.8, 26.4, 28.9 | 23.7, 24.0, 22.7 |
| freshness p99, ms | 494, 462, 650 | 387, 458, 411 |
| loading 50M edges, s | 44.8, 42.8, 46.2 | 20.4, 28.4, 22.9 |
| peak memory of any node, MiB | 38.1, 39.0, 40.3 | 27.2, 31.8, 26.8 |
| acknowledgement p99, ms | 76, 76, 184 | 91, 157, 163 |

We had expected the wider spread to shorten the tail of acknowledgements, and it did not. What it costs is disk: checkpoints become
stable later, so the old one and the outboxes live longer (3.8 GB against 1.6 just after the load; the peak stayed near 4 GB).

## What is left

With the matching of c0a2512 the kernel is still over a third of the nodes' CPU, nearly all of it TCP and wake-ups, for 78,000
writes a second. Every cell sends to its whole row and column in every round, even when it has only the running totals to say.
Letting a measure name the peers that a round needs looked like the next thing to try, but [was not](wake-ups.md). Closing batches
half as often would also halve this cost, but it would add about 100 ms to freshness, which is the number that matters most, so we
did not.
