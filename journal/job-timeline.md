# Where an update waits

> Area: speed and scale. Status: current. Summary: where an update waits, replicas that take turns on shared cores, and a storm's early messages

**Problem.** At 150 ms a round, freshness was 0.90 to 1.07 s, of which five hops are 0.75. A storm's was 2.2 to 2.6 s, against a target of 1.5. With no delay it was 95 to 136 ms, against 80.
We expected to find the rest outside the rounds: in the log, the views, publishing and the gateway.

A patch that is not kept noted the time at each stage, in every node and in the benchmark. Unless a line says otherwise, figures are from single runs on 32 cores, and every answer was correct.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --seed 41 --settle 6s --quality-samples 0 --round-delay 150ms

## The timeline

| ms for the oldest update of the median job, at 35702577 | 150 ms a round | no delay |
|---|--:|--:|
| waiting for its batch to close | 401 | 97 |
| committing the close, and feeding the relay | 5 | 6 |
| on to the cells, and their first step's turn | 164 | 1 |
| two exchanges, with three steps and the view | 384 | 35 |
| the report, its commit, and the read | 8 | 6 |
| all | 970 | 147 |

**The guess was wrong.** The log, publishing and the gateway take 13 ms together, and a view 0.7 ms of CPU. So nothing was gained by moving them, and that was not built.

- With the delay, the 0.2 s are two jobs' computing. A replica needs 33 ms for a job. But 98 of them work at the same moment on 32 cores, which takes 100 ms, and then all wait for 300.
- With no delay, two thirds are the pause between batches. It was three times a job's length, and a longer pause makes a longer job.
- In a storm, cells waited up to 344 ms for a page and 641 for a round. That is the cost of asking for a message again.

## Each change

| change | by itself |
|---|---|
| **Second replicas give way.** Where nodes outnumber cores, they begin a job 15 ms late, or open held messages half a round late. A result needs only the first ones | No delay: p50 52 to 42 ms, p99 76 to 66. With the delay: 1,352 to 982, but the host withheld twice as much from the first of those runs. The median job's oldest update waited 892 ms, against 970 above, which includes the next row |
| **Walks fetch all that they read.** 57% of the samples in `suitors` waited for a load's margin, which was not fetched ahead, and as many in `cover_edges` for a record. Long lists are now fetched as they are walked, and both loops lost their branches on records | The three steps took 2.48 ms of CPU before and 1.89 after, and a million updates 20.7 and 18.1 CPU-s (35 nodes on six busy cores, 16M edges, 100k a second, a pause of 100 ms) |
| **Early messages overflow to a file.** A storm's round can be 2.4 MB, and a cell keeps 1.5 of what comes before its turn. The rest was dropped, the next job's page first | No message of a storm was lost any more. The longest wait for a round fell from 641 to 380 ms, and for a page from 344 to 206. With the rows above, a storm's p99 went from 2.15 to 1.85 s |
| **[A shorter pause](pace.md#a-shorter-pause)** | 76 ms with the walks alone, in a run that had settled for 12 s |

A replica that gives way counts its delay from a message's arrival, so it never falls further behind. If its first replica dies, it stops giving way after one round.

## What lost

| option | outcome |
|---|---|
| A priority lower by ten steps for the second replicas' nodes | p99 966 against 1,026 ms with the delay, and p50 69 against 104 without. It gains less than waiting with the delay, and on full cores those replicas could fall behind without bound |
| Expecting the running job to be as long as the last, if that was unusual (d906293c, taken out in f17d38c4) | A storm's heavy job was followed by a lighter one. The next batch then closed a hop late, and had the run's worst update, 2.05 s |
| Closing behind a job of many updates only when it reports | Not built. It trades a queue for an idle hop. By the timelines of three storms, even a leader that knew each job's length would gain under a tenth |

So the leader's pacing is not why a storm is slow. An update that just misses the storm's batch waits for that job and its own, and only shorter jobs help. With the auction's own changes for storms
(6772d7bf, 66200bd8), one run had a p99 of **1.41 s** and a longest gap of 0.68.

## Where that left it

[earlier-figures.md](earlier-figures.md#with-replicas-that-take-turns) has three runs of each commit in turn. The one that had its cores to itself met every target of time. In the other two the host withheld
over 1,000 CPU-s, and they missed them all, so **the gain is not shown by three runs**. Giving way does nothing on machines of their own, which were not measured again.

**CPU is still missed, at 23 to 27 s a million against 8.** At 25 jobs a second a replica spends 5.0 ms on each: 2.8 in steps, 0.4 applying, and 1.8 on messages, relays, views and heartbeats.
That last part alone comes to 9 CPU-s a million, and its [floor](job-cost.md#the-floor) to 1.7. In a profile with callers, sending had 11%, receiving 8%, sleeping and waking 11% and allocation 7%, of which no caller had 1%.
Only fewer jobs or fewer replicas would reach 8, and freshness matters more.
