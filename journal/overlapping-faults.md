# A second fault while the first node still replays

> Area: faults of workers. Status: current. Summary: fresh checkpoints while a node is away, a head start from the pending one, and why not a third replica

**Problem.** With 50M edges on five large nodes, a pause 1.3 s after another node's restart stopped results for 3.5 s. We guessed at the log's rule for restarts. That was wrong: a restarted voter had its vote back in 0.1 to 1.2 s.

    roundhouse bench weighted-dense --edges 50M --nodes 5 --memory 8GiB --fault kill,pause --fault-every 4300ms --fault-for 3s --seed 11

That has such an overlap at every second fault. The grid is 5×5, so any two nodes share cells, and results wait until the first has caught up. It loads in 0.2 to 0.7 s, and replays about three seconds of jobs in one, at the speed of its cores.
So the gap is a third of its checkpoint's age. The limit is the load, as long as the checkpoint is fresh.

## Causes

| cause | change |
|---|---|
| A checkpoint needed three given nodes, and one was nearly always away. In one run none became stable for 20 s. | [A fourth checkpoint replica](../crates/log/cluster-state/src/leader/placement/spare_keeper.rs), of which any three suffice. Among three nodes, two suffice after 1.2 s and not 5. |
| These cells had a checkpoint only every 12 to 25 s of work. | While a replica's node is silent, one follows the other. |
| A returning node loaded the stable checkpoint, was overtaken a second later, and loaded again. At 2 billion edges it loaded three times. | It has [a head start](../crates/node/worker/src/head_start.rs) from the pending one. |
| A replay that had asked a paused copy for messages waited 3 s for it. A fetch waited 2 to 6 s. | They turn to another after 0.2 and 0.4 s. |
| Batches were spaced out for a replay only after 20 s. | [At once](trailing-replicas.md). |

## Measured

On a quiet machine of 32 cores, afe359b5 and 778d70a8 took turns, for 26 s each with the seeds 21 to 23. The later one also has that day's changes to the auction, to saving and to the event loops.

| | before | after |
|---|---|---|
| longest gap, s | 9.5, 7.2, 3.1 | 0.82, **1.05**, 0.82 |
| freshness p99, s | 9.9, 7.2, 3.3 | 0.78, 0.93, 0.73 |
| proved share of the median result | 0.942, 0.941, 0.928 | 0.942, 0.941, 0.942 |
| churn, % a second, with twice as many results | 7.3, 7.0, 7.5 | 9.7, 9.0, 9.7 |
| CPU-s a million updates | 32, 29, 36 | 34, 31, 34 |
| disk before the stream, GiB | 3.1, 3.2, 2.6 | 4.0, 4.3, 4.2 |

The rest are single runs on a shared machine at a load average of 50 or more. All answers were right. The new programs had debug assertions, and the rows with all changes also have that day's changes to the auction and the event loops.

| the three or four overlaps' gaps, s | before | after |
|---|---|---|
| 50M edges, with the first two changes and the last | 3.4, 7.5, 7.6, 2.8 | 3.2, 2.1, 2.8, 2.6 |
| the same with a third replica | | 1.6, 3.0, 1.9, 6.7 |
| 20M edges at 200,000 a second, with all, and files in memory | 2.6, 0.7, 3.0 | 0.51, 0.50, 0.53 |
| 50M edges, with all, and files in memory | | 0.69, 0.59, **3.2** |
| the same, at a load average of 140 | | **2.6, 2.2, 2.3** |
| 30M edges of `dense` on four nodes, at 300,000 a second and that load | | 0.50, 0.50, 0.50 |
| 30M weighted edges on three nodes, likewise | | **2.7, 1.5, 1.1** |

The half second is the client's own wait for a paused gateway, or an election. In the 3.2 s, the only node with a cell's pending checkpoint paused while that was fetched. A head start is now given up for that.

The fourth replica takes a third more disk for checkpoints, and a second fetch of each. It is kept only while every disk has ample space. Nothing takes more memory.

## What failed

- **A third replica** (ee8dd590) needs no replay at all. But the grid is chosen to fill the cores, so jobs took over a second even between faults, and only 31 results came in 40 s. It would pay only with a grid chosen for three.
- **A head start lacks the messages before it,** which a peer that starts from the stable checkpoint may need. At first it went back whenever it stood still for 3 s. A mere pause then set that off, and the gap was 11 s.
  Now it must also have been asked for such messages. If both replicas of a cell have head starts and a peer has none, results wait 2 s longer than before.

## What stands in the way

On busy cores a returning node needs 1.5 s to fetch and load its cells, and then lacks 3 to 4 s of jobs, which it replays hardly faster than they ran. So the target of 1 s is met only with cores to spare.
A checkpoint takes 1 to 2 s to become stable with files in memory, but 5 s while a node that has just returned still fetches its chains one by one, and over 10 s on a disk that others keep busy.
Two nodes that are away at once still stop results, and with four voters also the log.
