# A leader that is alive, and should not lead

> Area: faults of the log. Status: current. Summary: how a starved, lossy or distant leader finds out, and hands over

Raft keeps a leader for as long as a heartbeat gets through every half second. So one that ran a tenth of the time still led after 50 s, and writes took 210 ms for 4.
One that lost 15% of its packets raised no warning. With zones 30 to 80 ms apart, a write took 63 or 124 ms, by who had won the election.

## How to tell

| option | outcome |
|---|---|
| the leader times its heartbeats | not enough, on paper. A starved leader sends and hears within one slice of its time, so its own round trips look prompt |
| the worker's meter of starvation | not built. From 16 nodes up a log node is no worker, and the meter sees neither loss nor distance |
| shorter election timeouts | not built. They cannot tell one starved node from a starved machine |
| all voters ping each other all the time | not built: 300 more calls a second among six, also at rest |
| **a survey on suspicion** | built, in `consensus/src/fitness.rs` |

A late timer, late heartbeats or a distant majority make the leader ask all voters for thirty round trips to each other, within half a second. A link counts as the slower of its two ends has
measured it. Each voter's figure is its time to a majority.

- A leader is *slow* if six of the thirty trips take 100 ms, and four times as long as another voter's. Two surveys in a row must agree.
- It is *far* if its fastest trips take a quarter and 5 ms longer than another's slow ones. That compares its best with the other's worst, so jitter moves nothing.

Three things guard against false alarms. All figures are relative and of one moment, so equal starvation moves nothing. A leader whose timers are late although it has half a core
is busy, and its successor would be too. And a leader that took over from a slow one needs eight surveys for the next minute.

The successor learns the reason from the message that hands it the lead. A message of its own was tried first, but a lossy leader lost that one, and the successor then led without the warning.

## Figures

In the simulation, on 3, 5 and 9 nodes with three seeds each, a successor leads 1.7 to 2.1 s after the leader is throttled to a tenth, and 1.1 to 1.4 s after its syncs hang.
With 15% of its frames lost it takes 2 to 13 s. There no frame is sent again, so surveys and handovers fail too. With three slow trips in ten as the mark, too many surveys missed the loss, and it took 5 to 24 s.
With all nodes throttled to a fifth, or 5% loss on all links, the lead stays for 55 s.

On three real nodes, on busy cores, one run each:

| fault | 0.3.0 | now |
|---|---|---|
| the leader runs a tenth of the time | it leads on; a write takes 210 ms | it hands over; the median write takes 8 ms |
| it loses 15% of its packets | no warning | it hands over and is named; the median write takes 7 ms |
| zones 30, 60 and 80 ms apart | a write takes 63 or 124 ms | 65 ms |

## What is left

The cells of a node whose writes hang, or that loses packets, are moved by [other rules](half-dead-workers.md).
Before those, a shorter wait for starved nodes had taken the gap from 5.4 to 3.9 s (one run each).
