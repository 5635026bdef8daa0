# When a node is given up on

> Area: faults of workers. Status: current. Summary: after how long a slow leader or worker is given up on, and tried again

These are the thresholds behind [the faults that need no operator](../docs/operating.md#faults-that-need-no-operator). [half-dead-leaders](half-dead-leaders.md), [cut-links](cut-links.md) and [stalls](stalls.md) have the reasons.

| fault | what the cluster does |
|---|---|
| The leader reaches few workers or gateways | It hands the lead over within about 7 s, if another log node reaches more. |
| The leader is starved of CPU, or loses packets | It hands the lead over if another voter reaches a majority four times as fast, and 100 ms is common for its own. A starved one does so in about 2 s. The status warns for a minute. |
| The leader is far from the other voters | The lead moves to the voter that is nearest to a majority, if that saves a fifth and 5 ms. |
| A disk is slow | A leader whose sync takes a second hands the lead over, if most log nodes are far faster, and the status warns for a minute. A node whose syncs hang for 15 s gives up all its work until they return. |
| A worker's disk works again after failing | For 1, 4 and then 16 minutes, or until it restarts, it is the last choice for work. |
| A worker stays behind | It loses its work after 35 to 50 s. It is tried again after 1, 4 and then every 16 minutes, or as soon as it restarts. |
| A worker gets under a quarter of the CPU that it needs | If it holds results up, it loses its work within 15 s, unless most workers are that short. |
| All writes of a worker hang | After 0.7 s, work that a job waits for gets another copy. |
| A worker sends over one segment in twenty twice, on most of its connections | If it holds results up for 1.5 s, it loses its work as a starved one does. |
| A worker restarts twice during one job | A cell that has no other replica moves elsewhere, as each restart begins the job again. |
| A file is damaged | The node fetches a sound copy from the others, and the cluster is not healthy until then. A shortened or overwritten file is found within 40 s. For flipped bits, checkpoints are read back every minute, and the log at 0.4 MiB a second. |

## Unreadable files, overload and failing jobs

A file whose reads fail may be sound, so its node keeps trying, and does not vote or count that checkpoint meanwhile. After 30 s the others replace an unreadable part of its log, if enough of them are sound. Otherwise all wait.

When a matching is offered more than its cells can do, claims go first, then writes of up to 256 updates, and then larger ones.
Those wait in the order in which they came, and get 429 after three seconds, or sooner if many are waiting.
Each batch takes only what the cells can do in about 0.75 s, or in 0.35 s if the graph has had a claim in the last 30 s.
An update or a claim waits for about two such batches. So claims can slow a load by a third, and the first of them may take 1.5 s.
A request is never divided, so one that takes the cells longer than that holds the claims up.

A graph that cannot make a checkpoint, as when all its workers are lost, stops no other. Its own writes get 429 once they
take two thirds of what the other graphs leave of [the log](../docs/machines.md). Two such graphs may leave the others only a ninth of it, which slows busy ones.
Manual batches are for all graphs, so their closes still wait for it.

- Once its waiting updates fill a quarter of the log, its writes get 429. So do those of a betweenness graph while that is in a long job.
- If the graph stopped during a move, only [a salvage](../docs/recovery.md#salvaging-folders) can back it up. Back up the others with `--graph`.
- A backup has all its saved updates, but no result to check them against.
