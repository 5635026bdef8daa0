# Nodes that are alive and cannot do their work

> Area: faults of workers. Status: current, with older figures. Summary: nodes that are alive and cannot work: go round a cut link, and quarantine a node that stays behind

**Problem.** The leader moved work only off nodes that fell silent.
[On 300 machines](scale.md#a-machine-that-reaches-only-some-of-its-peers) some links were lost, and three copies stayed behind for
the whole run. Without twins, which is how betweenness always runs, one such link stopped all results. The contract allows that
during a partition, but a cable that stays broken is a fault that should heal.

Our plan was one rule: move a copy that gains nothing. Writing the stories (`crates/testing/sim/tests/degraded.rs`) showed that it cannot be
enough. Without twins no copy is behind, as all wait at the same batch. And of the two ends of one cut link, neither is the one to blame.

| option for a cut link | |
|---|---|
| Move a copy that gains nothing | Kept for slow nodes. It needs a twin to compare with, room elsewhere, and half a minute. |
| Pulses name the nodes that do not answer, and the leader moves the one named most | Not built. A dead node is named too, one link is a tie, and three nodes seldom have the room. |
| **Ask for the letter by way of a third node** | Chosen. Letters are asked for again anyway, and are the same from anyone. Nothing moves. |

So there are three rules (0d6ed71, 711704d), each for what the others cannot see.

- **Detours** (`crates/node/worker/src/detour.rs`). Once a call for letters or a checkpoint has failed, the next ones also go through a member
  drawn at random, and stay with one that gets through. Half of the draws are log nodes, which may be all that a worker still reaches.
- **Ailing nodes** (`crates/node/worker/src/degradation.rs`). A node that is cut off from the log looks alive through its deputy, and can neither
  relay nor report. It says so in its pulse, as for a failing disk, until it reaches the leader again. A node whose pulses go on quoting
  one beacon hears nothing, and counts as ailing too.
- **The bench** (`crates/log/cluster-state/src/leader/stragglers.rs`). A copy that is behind for 20 s [gets slack](catching-up.md#on-busy-cores). If it
  then gains nothing in 15 s, or a keeper lacks one checkpoint for 30 s more, the node counts as lost for 1 minute, the next time for 4,
  and then for 16. A restart clears that. The old copy is dropped only once the new one has caught up, and so it is when the work moves
  back, so a node that is still slow costs no twin. Nobody is benched while over a quarter are behind: that is overload.

## Measured

`roundhouse bench dense --edges 500k --rate 10k --duration 45s --cluster DIR`, with `nft` dropping all packets between some nodes'
addresses for 40 s. One run each, at a load average of 110 to 140 on 32 cores. All answers were correct.

| nodes | the cut | before (59b03c1) | after (0d6ed71) |
|---|---|---|---|
| 9 | a copy from both twins of a peer | unhealthy throughout, but for 0.5 s | healthy after 2.8 s |
| 16 | a worker from all other workers | unhealthy throughout | healthy after 4.3 s |
| 5, no twins | one link between workers | no result for 41 s | a gap of 2.6 s; then freshness p50 0.18 s |
| 16, no twins | the reporting cell's node from the log | no result for 40 s | a gap of 6.5 s |

For a slow node we pinned one of nine to a core with 30 busy loops, under `dense --edges 3M --rate 400k` (711704d, one run). The cluster was
healthy again after 40 s, the cell moved once, and the longest gap was 0.54 s.

## What went wrong

- **A detour alone missed the 2 s,** by 28 ms in the simulation. An idle cell asks for a page only every 1.3 s, trusting that it will be
  posted. A sender that is reached only by a detour is now asked every 40 ms.
- **Being a little less behind is no gain.** A slow copy starts again from each checkpoint, so its lag is a sawtooth, and two samples
  would show a gain half of the time. It must beat its best so far.
- **Every keeper is behind for a moment** at each checkpoint. Counted with the copies, they made each look like overload.
- **Moves hid the workers of an earlier log.** They quote that log's beacons, so they seemed deaf, and moving their work raised the board's
  version past theirs. An old story caught it. They are not moved.
- **Deaf nodes are not heard steadily.** With one link in ten cut one way at random, 12 of 40 seeds never became healthy: a node that
  tries deputy after deputy is heard only every few seconds, and each silence started the count afresh. The count now adds up the
  time that it is heard. All 40 pass, and the other stories passed on the same 40 seeds before that change.

## What still waits for the cut to end

- The log's leader reaches its followers and no worker, on 16 nodes or more. It keeps its office and takes writes, and the status says
  unhealthy. Results were out 0.6 s after the cut ended. To mend it the leader would have to resign, [as it now does](lasting-faults.md#a-leader-that-reaches-no-worker).
  On 9 nodes the log's nodes took over the cells, after 3.6 s.
- A node without a twin that is slow, or whose computing hangs while it pulses. It cannot be told from a long job, and sets the
  pace for all.
