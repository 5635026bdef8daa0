# Where two seconds go at 150 ms a round

**Problem.** With five exchanges an update waits eleven hops, which is 1.65 s: five for the job before its own, one for its batch, and
five for its own job. We measured 2.5 to 2.7 s, against targets of 1.5 for freshness and 2 for pair wait. We had put the other second down
to computing, and capped the solvers' effort twice for it. That was wrong.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --round-delay 150ms --duration 15s --settle 10s --seed 84

## Lost messages

We had each cell print the time of every step and every wait. A job at rest took 0.89 s, of which 0.14 was computing. Once the stream
began, nearly every job had a wait of 410 ms, or one of 310, or both, where all others took 160.

A cell that is a little slower than its peers hears from them while it is still in its own step. It kept 1.5 MB of such early messages,
and dropped the latest, which are the next batch's pages. But a sample alone is up to 1.8 MB. Each drop cost a request and its answer, for
which the whole grid waited. No answer was ever wrong, so no test saw it, and small clusters seldom fill the cap.

| option | |
|---|---|
| A larger cap | It comes out of every cell's room, and a sample at the real size is 5 MB. |
| Stop reading the sender's connection | Heartbeats and requests for lost messages share that connection. |
| **Keep what does not fit in a scratch file** (b403997) | Chosen. It is read back from the page cache a few milliseconds later. |

After that, 51 of 27,538 waits in such a run were over 270 ms, on a machine that had other work.

A sender can lose messages in the same way. Its queues hold 2.5 MB, and a relay has up to 15 MB for the solvers at the real size. On one machine
the kernel takes them at once, and we saw no such drop. A real network takes them at its own pace, so a sender now waits for its queues, for as long
as asking again would take. It does not wait for a peer that is slow by itself, as that peer's replica is there for that. A test sends 40 MB in one burst.

## Loads that were passed over

Freshness was then 1.94 s, but pair wait 2.78: more than one new load in a hundred waited for a second job. The study now counts them.

    study dense --cell-mib 5 --load-jobs 16 --edges-per-update 125 --jobs 18 --checks 1 --rest-jobs 14

We guessed at rivalry between solvers, and tried three cures for that. None helped, nor did a single solver. Tracing one carrier showed a defect.
A new carrier was invited by the search, and only its home followed. So its edges went to one solver, and its spare place to another.

| | passed over | quality | churn |
|---|--:|--:|--:|
| before; with each cure alone | 11.4%; 8.2 to 11.8% | 0.985 | 1.02% |
| new copies follow invitations too (5e8a0c3) | 4.0% | 0.984 | 1.07% |
| and a free vertex sends up to seven open edges from each cell, not one | 2.5% | 0.985 | 1.09% |
| and a load goes to the solver that has the most of its spare places | 1.8% | 0.985 | 1.06% |
| **and solvers are filled, where we had used three times as many** (2c00464) | **0.6%** | 0.985 | 1.17% |

With such long jobs `weighted-dense` has 0.5%, but **`wide` still has 9% and `rides` 21%**. We have not traced those.

## Four exchanges

The brief speaks of four rounds, and nine hops would be 1.35 s. While a cell talks only to its row and its column, five is the least: one
for the news, two to gather and two to scatter. So we built a job whose solvers lie in one column and send their news straight to every
cell (ba6afd9, against c43bc34). Three runs each, in turn on 32 idle cores, both still losing messages:

| | five exchanges | four |
|---|---|---|
| a job at rest with the delay, s | 0.89 | **0.75** |
| the load with the delay, s | 38.4, 38.8, 38.8 | **33.1, 33.0, 33.2** |
| freshness p99 with the delay, s | 2.71, 2.78, 2.65 | 3.22, 3.03, 3.10 |
| freshness p99 without it, ms | 270, 225, 300 | 418 on a busy host, 271, 257 |
| the busiest worker: peers | **41** | 101 |
| its messages and kB out in a batch, without the delay | **150, 270** | 430, 500 |

It gains the hop that it should, and nothing on a fast network. It lost more messages, which the scratch file would have mended. What decided
is the last two rows. A solver needs a connection to every replica, which is about 950 at 1,000 nodes, within 64 MiB and with TLS. And it sends each change
to a whole row and a whole column itself: 33 copies at the real size, in the very storms that need it most. Using it only on small grids
would be a second shape of job, fitted to the benchmark's size. We kept five, so **freshness cannot be under 1.65 s, and `rounds` is 6**.

## Weighed on paper

| option | hops | why not |
|---|--:|---|
| Let a job's last exchange be the next one's first | 10 | One hop, for two jobs in a cell at once. |
| Start a job every three exchanges | 9 | Its sample is older than the last job's news. Loads then ask for the carriers that were just taken, and wait for another job, which is 12. Claims need the exact state, so a job with one could not overlap. |
| Report the result one exchange early, beside the last | 11 | `rounds` would be 5, and the summary would show sooner. But no pair could be read any sooner. |
| Send every deletion to its whole row and column, so that no news is needed | 9 | Each relay would fetch all deletions from the log, and a deleted carrier still frees a load whose row knows nothing of it. |
