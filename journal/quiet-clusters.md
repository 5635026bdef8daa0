# What a quiet cluster costs

> Area: speed and scale. Status: current. Summary: what 50 small writes a second cost, the floor, and three savings

**Problem.** Fifty writes a second, of one update each, to a graph of 100 edges took 0.43 cores on three nodes. The target was 0.05. **It is missed:** they now take about a fifth less than they did.

All runs had four cores of a virtual machine whose load average was 10 to 100. Clusters ran side by side, so that they met the same noise, but equal ones still differed by up to a fifth.
The counts are steadier than the CPU times.

## The floor

A thread that wakes on this machine finds its caches cold, and costs about 0.1 ms whatever it does. The profile is flat: the kernel has 40%, of which a third is syncs, and no function of ours has 1%.

| | wake-ups a second | cores |
|---|--:|--:|
| no writes at all: Raft's heartbeats, the nodes' own, and the leader's looks | 360 | 0.04 to 0.05 |
| the least for 50 writes that three disks sync, at nine wake-ups each | 450 | 0.04 |
| as much again for each of 42 closes, and for each of 42 results | 760 | 0.07 |
| **the floor of this design** | 1,570 | 0.15 |
| release 0.3.0 | 4,100 to 4,700 | 0.39 to 0.43 |

So the heartbeats alone use the target up here, and they are what keeps a leader's loss under a second. A trace showed where the rest went. Raft's appends were 85% of all messages, at 5.4 for each entry,
where two would do. Half of the wake-ups were spare threads taking a sync or a step, and handing it back.

## Each change by itself

One run of 12 s, with five clusters side by side. Each row but the first two lacks one change. Freshness had a median of 18 to 21 ms in all of them.

| | cores | wake-ups a second |
|---|--:|--:|
| release 0.3.0 | 0.391 | 4,736 |
| **now** | 0.308 | 2,929 |
| without brief work in place | 0.323 | 4,083 |
| without held notices | 0.325 | 2,970 |
| with a proof for each piece of news | 0.323 | 3,158 |

Three other pairs of runs, against the commit before, gave 0.381 for 0.393, 0.311 for 0.361, and 0.306 for 0.300. So the gain in CPU is between nothing and a fifth, and each change's 5% is within the noise.
The wake-ups always fell by a quarter or more, and the appends from 4,394 to 2,288 in six seconds.

- **Brief work is done in place.** A node with several roles now has [the understudy](wake-ups.md#not-handing-the-step-over) too. It uses that for a lone cell's small step and for a small write of the log, if the last
  took under 2 ms and the loop sleeps two thirds of the time. So a slow disk or a busy node goes back to threads by itself.
- **Notices of commits are held.** Followers need to hear at once only of a close. Word of a small write or a result waits up to 50 ms, and the next entry usually carries it.
  Answering such a notice on the leader would have been simpler, but openraft takes each answer for proof that it still leads.
- **A gateway's waiting call needs no proof.** Each answer had cost an exchange with the majority. Whatever a leader has applied is committed, so every later leader has it before it vouches for anything.
  Only a plain read needs the proof, and that has its own call.

## Wrong guess

*That CPU would fall with the wake-ups.* A third fewer saved far less than a third. The cost is in running cold code, and the same code still runs, on fewer threads.

## What is left

The cost follows the entries, of which a lone update has three. Neither of these was built.

| option | gain, reckoned | why not yet |
|---|---|---|
| Propose the close right behind a write that finds the cells free, so that they share a sync | 13% | The pace would have to judge a request that has not been applied. |
| A longer pause between batches, as `--batch-pause 100ms` gives today | half | Freshness suffers. |

A later profile with call stacks, at 0.25 to 0.28 cores, found nothing else to take. An idle cluster took 0.03. Each update made 8.6 syncs, 35 writes to sockets and 40 waits, and cost 5 ms.
The kernel had 29%. Of the leader's loop, replication had 15%, Raft's core 10%, writing the log 9%, timing the closes 5%, and the cell with its relay 5%. The step itself had under 1%.
