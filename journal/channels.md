# A loop and a connection for each kind of traffic

> Area: speed and scale. Status: current. Summary: a large node's four event loops, each with connections of its own

**Problem.** A node had one event loop, and one connection to each other node. At 2 billion edges a commit took 9 ms against 4. While lost cells were rebuilt, one node's cells waited 85 ms a job for their loop, and lookups took 4.4 s.
A job's messages were 10 MB a node there, and the log's heartbeats queued behind them and behind checkpoints.

## Options

| | |
|---|---|
| A runtime of many threads | Every part counts on nothing happening between two awaits, and the simulation would no longer run what users do. Not built. |
| A loop for each role, and all sockets on one | That loop would still copy every byte, each message would wake two threads, and bulk would still be ahead of it on the wire. Not built. |
| Priorities within one connection | What the kernel has taken cannot be overtaken, and that is megabytes. Not built. |
| **Four *channels*, each a loop with its own connections** | Chosen. A message is read by the loop that handles it. |

| channel | its loop runs | its connections carry |
|---|---|---|
| main | the log, and the listener | all that is not named below |
| cells | the worker and the heartbeat | pages, and the messages of rounds |
| clients | the gateway, and lookups in this node's views | reads of views |
| bulk | the serving of checkpoints and replays | those, and exports |

The parts already shared only messages and a few watched values. A handler runs on the loop that set it up, so nothing within a part has become concurrent, but for two handlers that only read files.
The heartbeat is with the worker, so a node whose worker hangs still falls silent. Each loop has its own spare threads, so the log's feed and a gateway's packing no longer queue behind steps.

A node has channels from 2 GiB and two cores. Its hello says so, and to any other node all goes by the main connection. So no format is involved. A smaller node and the simulation have one loop, as before.

## Measured

Six nodes of 4 GiB and four cores, on one machine of 32 cores at a load average of 50 to 80, built with debug assertions. One cluster was started with each program in turn, for 10 s each. All answers were correct.

    roundhouse up --dir cluster --nodes 6 --zones 3 --memory 4GiB --cores 4 --replicas 2
    roundhouse bench planted --weighted --uneven --edges 16M --cluster cluster --rate 200k --claims 1000 --claim-tick 400ms --readers 4000

| p50; p99, ms | freshness | a receipt | a lookup | CPU-s a million updates |
|---|--:|--:|--:|--:|
| one loop | 105; 240 | 20; 129 | 19; 95 | 28.3 |
| channels alone | 80; 125 | 12; 35 | 12; 40 | 30.6 |
| one loop | 114; 314 | 18; 95 | 18; 89 | 26.5 |
| channels alone | 56; 126 | 9; 48 | 9; 45 | 33.4 |

Two further runs between those, with channels and [racing replicas](first-replica.md), had 111; 180 and 89; 174, receipts of 16; 61 and 13; 39, and lookups of 15; 57 and 13; 39. So the machine's noise is as large as the gain in the median, and only the tails show it.
The CPU goes with the number of results, which was a quarter to nine tenths higher. Of it, the main loop had 18%, the gateway's 17 and the cells' 6.

With `--fault wipe --victim worker`, in one run each, the p99 of a receipt fell from 128 to 34 ms, and that of a lookup from 98 to 30. Those cells take 30 MB, so this is not the rebuild that was the problem.

These are release builds on 32 cores that ran nothing else, in turn, three runs each. The later one also has racing replicas.

    roundhouse bench planted --weighted --uneven --edges 30M --nodes 6 --memory 8GiB --up-arg=--zones=3 --rate 500k --claims --claim-tick 400ms \
        --readers 10000 --duration 15s --settle 5s --quality-samples 0 --seed 73

| | 34821be4 | 2678bfea |
|---|---|---|
| freshness p50, ms | 57; 57; 62 | 54; 55; 56 |
| freshness p99 | 305; 222; 310 | 183; 197; 302 |
| a receipt's p50 | 10.3; 11.1; 13.7 | 9.0; 9.2; 9.5 |
| its p99 | 188; 119; 213 | 134; 149; 248 |
| a lookup's p50 | 10.1; 10.5; 12.8 | 8.4; 8.3; 8.4 |
| its p99 | 87; 95; 110 | 69; 97; 93 |
| results | 328; 340; 324 | 361; 354; 349 |
| CPU-s a million updates | 27.4; 29.2; 29.2 | 32.5; 31.6; 31.9 |
| the median share of the bound | 0.951; 0.951; 0.952 | 0.955; 0.955; 0.955 |
| churn a second, % | 15.8; 16.0; 15.4 | 16.5; 16.3; 16.0 |

**So on calm cores the gain is small, and the worst run is no better.** A result takes 4% more CPU, and there are 7% more of them. What holds up receipts and lookups for 100 to 300 ms in both was not found.
We suspected the look at the heap every 2 s, which takes the allocator's locks. But the cells' waits at 2 billion edges have no such period.

**It costs** six threads, three of which only stand by, and up to three further connections for each pair of large nodes. The side channels have a second quota for frames, so that their backlog never costs the log one.
That and the messages that wait between loops can take 29 MiB on a node of 2 GiB, and 69 on the largest. It comes out of the sixteenth that the budget keeps back.

## What one thread had hidden

- A connection's task learned its waker when it first had to write. Another thread could write before that, and leave a later write with nobody to wake.
- The flag that tells that task to write was set after the attempt. On another thread, the task can be woken and gone before then.
- A node counts as lossy if most of its connections are. One bad peer would have counted four times.
- An idle main connection does not notice that its process is gone. So any trouble on a side connection sends a probe along it.
