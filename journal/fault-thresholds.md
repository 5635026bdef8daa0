# When a node is given up on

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
