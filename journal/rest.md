# A cluster at rest

> Area: speed and scale. Status: current. Summary: what an idle cluster still has to say

**Problem.** A thousand idle nodes took 1.75 cores: 31,000 wake-ups a second, at about 55 µs each. Every node pulsed four times a
second, to two deputies. Each pulse woke it for a timer and for two answers, and woke both deputies. Each cell also asked its
relay for a page every 1.3 s, in case one had been lost. And the status must show a failure within 2 s, so nodes cannot simply
fall silent.

## Options

| option | why not, or why |
|---|---|
| Pulse less often | A pulse proves its age by quoting the leader's clock, as of the *last* answer. So the proof is two pauses old before the next comes, and the pause could only double. |
| One deputy in place of two | A paused deputy would make its whole squad look dead. |
| Let TCP's keep-alive speak for a node | The kernel of a paused node answers. |
| **Deputies hold their answers back** (edf9655) | A node answers each with its next pulse, so it needs no timer, and quotes a reading that is moments old. Every 750 ms is then enough. |

The first three were not built. Only the leader knows that there is nothing to do, so it says when to rest: after five seconds
with no job, no new board, no change in any pulse and no cell behind the last result. The last of those is what lets a resting
cell stop asking for pages. A worker also stops looking at its heap and its checkpoints (93ad9f4), except to read them back once a
minute.

## What it costs

While there is work, nothing has changed. A node that fails *at rest* is replaced half a second later than it would be otherwise.
At first the status made the same allowance, and a property test of placement caught it calling a dead node live after 1.3 s. Now
it makes none, so a resting node that stalls for 0.45 s may show as a problem, where it took 0.95 s. A write does not wait for the
rest to end, as pages are sent unasked. Clusters of under 16 nodes never rest: they have little to save, and the smallest have no
twins to cover that half second. Nor does a deputy whose leader takes over 200 ms to answer. `crates/testing/sim/tests/rest.rs` holds the
count of messages, the 2 s, and the loss of the leader or a deputy at rest. `degraded.rs` beside it cuts links at rest.

## Measured

`roundhouse up --nodes N`, and then 15 s of `/proc/PID/task/*/schedstat`. One run each, on 32 cores at a load average of 70 to 80
from other work. The two clusters of 40 ran side by side.

| | nodes | cores | wake-ups a second | those of the median node |
|---|--:|--:|--:|--:|
| before (499b04a) | 40 | 0.094 | 1,745 | 31 |
| slow pulses, and no asking (edf9655) | 40 | 0.045 | 789 | 8.5 |
| before (f0224d1, [an earlier run](wake-ups.md#at-rest)) | 1,000 | 1.75 | 31,000 | |
| slow pulses, and no asking (99f804f) | 1,000 | 0.64 | 9,100 | 5.1 |
| and no chores (93ad9f4) | 1,000 | 0.52 | 7,400 | 3.1 |

What is left is the pulses, of which the deputies have a good part, and the log's own heartbeats and its relays' calls. Those of
the log are what makes a leader's loss cost under a second, so they stay.
