# Simulating the whole cluster

> Area: testing and measuring. Status: current. Summary: whole clusters from a seed, and the bugs that they showed

**Problem.** The bugs that lose data need three faults in the right order. Real processes give a few hundred such
orders in an hour, and never the same one twice.

`crates/testing/sim` runs the production node, from the HTTP routes to the log's files, on the machines of `crates/testing/sim-machine`.

    cargo run -p roundhouse-sim -- --count 1000          # as CI does
    cargo run -p roundhouse-sim -- --count 1000 --long-jobs   # and this: small route graphs go the long way of large ones
    cargo run -p roundhouse-sim -- --seed 17 --verbose   # one run again, to the byte

A seed means a run only for one commit: any change to a message or a timer gives another history. So a bug that a seed
finds is kept as a story or a unit test, and the test is tried with the fix taken out.

## How nodes are run

Weighed on paper.

| option | |
|---|---|
| turmoil | It simulates TCP, which `Host` hides anyway, and we needed our own disk and frames in any case. |
| one runtime for all nodes | Time would jump straight to the next timer. But tokio cannot drop or freeze only one node's tasks, and openraft spawns its own. |
| **one paused runtime a node, stepped in turn** | A crash is a drop, and a pause is a missed turn. Idle nodes cost a little at every step, so steps are 5 ms while no frame is due. |

Two surprises. A `watch` channel wakes its waiters in a random order, and only `--cfg tokio_unstable` lets us seed that. And tokio's
own setting for passing on a task's panic aborted the whole process in the middle of a sweep, so a panic hook does that job.

## Is it harsh enough?

The first 640 seeds all passed, on code that was minutes old. That said more about the test than about the code, and the planted
bugs showed how: *a vote from an empty disk* was first noticed at seed 223, and only twice in the first 376. Independent faults
seldom leave one log node behind, and then wipe a second just as the third goes silent. Now a third of the seeds set that ambush
on purpose.

| planted bug | first seed to fail | first caught by a checker of the record |
|---|--:|---|
| a retry applied twice | 0 | 0, Saved |
| another seed on replay | 0: twins disagree | 7, Repeatable |
| an acknowledgement before the sync | 22 | 22, Saved |
| a vote from an empty disk | 15: an assertion in openraft | 54, Forward; 103, Saved |

Each later step added what the last could not reach: five voters, changes of members, threads that are slow and finish in any order,
rot under a running node, carelessly copied folders, clusters that fill up, and 52 nodes. Both bugs below came straight after such a step.
Running more seeds of the same kind found nothing.

## Ledger

| found by | what | kept as |
|---|---|---|
| seed 2996 of 3,300, on a working copy just before 811e361 | **Livelock.** After all lost power, both twins were far behind a checkpoint that no one had. Each claimed the file in order to fetch it from the other, so its own replay passed by without writing it, and was started again, for ever. A review found it at the same time; fixed in 1632154. | story `all_power_goes_just_before_a_checkpoint_is_written`. Its first two forms passed without the fix: the replay must be slow enough to meet the claim. |
| seeds 339, 869 and 2819 of the first 300 that fill up | **Claims passed a node's room**, by under 0.1%: one cell's report was added to another's reservations. See [room.md](room.md); fixed in 3bf6292. | `one_cells_job_and_anothers_reservations_must_fit_together` |
| seed 2043 on 63fc3a7, and three more later | **The checker was wrong.** A client had closed up to 256 manual batches ahead, at 0.75 s a job, and the cluster was publishing steadily when its 120 s to heal ran out. The limit now grows by 2 s for each batch queued, and only while a result comes every 10 s. | |
| seed 157, on a working copy just before d558ec9 | **A drain without end.** Three workers had no room for a fourth's cells, and the drain was accepted and then waited for ever. It is now called off, with an error. | `a_drain_is_stuck_only_if_the_other_workers_have_no_room` |
| seeds 100202, 105874, 108816 and 112444 of 20,000, on 264af79 | **Claims passed a crowded node's room**, by up to 2%: a small graph's working memory grew with inserts that had not reserved it. See [room.md](room.md); fixed in 122f0e5. | an assertion after every job of `crates/measures/matching/tests/room.rs` |
| seed 303450 of 4,000, on 401cee6 | **A copy that never caught up.** Posted letters took a replay past the point from which it was [fetching ahead](catching-up.md), the sender dropped that stretch, and the fetch asked for it for ever. The twin published, and the status said so. A fetch now never starts before the letters that are wanted. | the seed, in `tests/seeds.rs` |
| seed 304973 of 10,000, on 9158412 | **Too slow to catch up.** Clients closed 227 manual batches under a delay of 150 ms, and betweenness took ten rounds for each, on eight vertices. [Small graphs](betweenness-small.md) now take two or four, and the limit is as it was. | `a_small_route_graph_keeps_up_with_manual_batches_under_a_delay` |

**The change to the 120 s was reviewed** by someone who had not made it. The old limit was indeed wrong: no promise says that 256
jobs take under 120 s. The first replacement (811e361) was looser than it had to be, as a cluster could stand still for ten
minutes. The second (77cb1a3) still gave all the extra time in advance, so a result every 9 s could use it up. Now each 2 s is
earned only when its batch is published (7a5e05c). A cluster that publishes nothing has the same 120 s as before, and so has one
without a queue.

A third reader checked 7a5e05c, and accepted it. It is the old test exactly, unless a client has closed batches ahead. Then it
passes more than the old one did, as it must, but only a cluster that is still publishing, and by at most 2 s for each queued
batch that has come out.

## The long run

Commit ad7f75e, release build, on a busy machine: **20,000 seeds, none failed**. That is 203 hours of cluster time, 1.8M batches,
17M requests and 677M frames, for 146 CPU-minutes. It came before the clusters that fill up and those of 52 nodes, which have
passed 300 and 60 seeds. A seed costs about 0.4 CPU-s, and half as much again in the test profile, where openraft checks its own
invariants.

We ran it again on the finished code, with new seeds (`roundhouse-sim --seed 100000 --count 20000`), and four failed: see the
ledger. The 1,000 seeds of CI would not have found that. **On 122f0e5, with the fix, the same 20,000 pass**: 206 hours of cluster
time, 1.9M batches and 18M requests.

On 9158412, 9,999 of the 10,000 seeds from 300000 passed, and seed 304973 did not: see the ledger. On a3af252, 1,500 seeds from
730000 pass, and so do 1,000 from 740000 with `--many-routes`. On e3eef4a, with debug assertions, **the 10,000 seeds from
500000 pass**: 2,000 of them with `--many-routes`, and 2,000 with `--long-jobs`.

## What it cannot see

Resident memory, real sockets and the HTTP server under the routes, and whether `fsync` works. Its graphs have a few thousand
edges, so the measures' caps are left to their own tests. It never loses two disks between healthy states, which the contract does
not allow.
