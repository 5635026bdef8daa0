# Placement: add a copy on a guess, drop one only on proof

> Area: faults of workers. Status: current, with older figures. Summary: add a replica on a guess, drop one only on proof

A silent node may be dead, restarting, or merely slow, and the leader cannot tell which. Results never depend on who runs a cell,
so a wrong guess cannot give a wrong answer. It can waste a rebuild, or throw away the last copy of a checkpoint.

*Moving* a silent node's work needs a long wait to be safe. We *add* a copy instead, and drop the worst one only when live pulses
show that enough others have caught up. Then the wait can be short: 0.7 s for the only copy of a cell that a job is waiting for,
5 s for a keeper, and 15 s for a twin. The same two steps drain a worker and even out the load. When more than an eighth of the
workers are silent (and more than two), every wait grows by 15 s, since the cluster is starting or the trouble is on the leader's
side. The code is `crates/log/cluster-state/src/leader/placement.rs`.

## What went wrong

The first two were found by a property test: pretended workers, random faults, and the demand that the cluster heals and then stops moving.
Its usual 48 cases passed. They showed only in longer runs, and their seeds are kept.

- **A local optimum** (case 303). After faults on 33 nodes of 4 machines, one node ran two cells while another ran none, which
  halves the cluster's capacity for good. The free node was on the machine of those cells' twins, so no single move helped. A weak
  pull towards each cell's first node failed again at case 226. What worked is a strong push out of *another* cell's first node,
  which starts a chain of moves that ends at the free one.
- **A livelock** (case 1,803). A node that is taking a cell over looks crowded, so another move relieved it, which undid the
  reason for the first, for ever. Moves for balance now leave alone any node whose work is already moving. 4,500 further cases
  passed.
- **A stand-in dropped at birth,** seen in the messages of a real cluster. A node counted as lost after 0.7 s, but as alive until
  1.2 s. In between, the leader added a copy, dropped it as spare, and added it again. The same messages showed the wrong one of
  two cells leaving a crowded node, so that both had to move.
- **Grace that was not needed.** A new leader gave nodes 0.4 s to find it before their silence counted. A needless stand-in is
  harmless, so that went.

## What a failure costs

    roundhouse bench dense --nodes 3 --edges 300k --rate 10k --duration 60s --fault kill,pause,wipe --victim leader,log

The longest gap between results, in seconds, with a node away for 3 s. Every answer was checked. The machine was very busy (load
average 50 to 130 on 32 cores).

| | the leader | another node |
|---|---|---|
| 3 nodes, no twins, before the last two fixes (e1d6b5d, one run) | 2.22, 2.26, 2.14 | 1.27, 1.83, 1.35 |
| after them (1fc39ec, seeds 1 to 3) | 1.78, 1.59, 1.95; 1.76, 1.63, 1.78; 1.95, 1.76, **2.10** | 0.88 to 1.30 |
| 9 nodes with twins, 1M edges, 50k/s (e1d6b5d, one run) | 0.72, 0.77, 0.89 | 0.15, 0.16, 0.15 |

Each group of three is a kill, a pause and a wipe. On three nodes the leader is also the only runner of a cell, so an election,
the wait and a replay come one after another, and one run of nine still missed 2 s. With twins no copy was moved at all.
[twins.md](twins.md) tells how the wait was then shortened.

## Health

`healthy` tells an operator that the next disk may go, so it counts only copies that a live node has just said it has. One
exception is deliberate: a twin that is lost for good, with no room to rebuild it, holds no saved data, and does not keep the
cluster unhealthy. A checkpoint's stability is less strict, and counts a keeper that has fallen silent since it synced. That is no
worse than its dying a moment later, and otherwise one failure every ten seconds could keep a large cluster from ever cutting its
log.

"Just said" first meant "just arrived". A pulse could lie in a paused deputy while its node was wiped, and then vouch for the lost
disk. An age added up by each holder would miss the time in a socket's buffer, and a time of day would make safety depend on
clocks. So a reading of the leader's own clock goes down with the board, and each pulse quotes the last one (6dcbe28). A pulse
counts as a sign of life when it arrives, but as proof of a copy only for 1.8 s from that reading, and one that quotes an older
reading than the last is dropped. Its test fails with either rule taken out.

## A second reading

Nodes that are alive and useless have [an entry of their own](cut-links.md). Reading the rest again, beside the messages of real
clusters, led to three changes (525997b to 711704d).

- **A third of a small cluster counted as an upheaval.** With three of nine nodes killed, both twins of a cell among them, results waited
  out the extra 15 s: a gap of 16.2 s. For work that a job is waiting for, the extra wait is now at most 0.25 s a member, and the gap was
  3.5 s (`dense --edges 500k --rate 10k`, one run each, side by side on a busy machine). From 60 nodes up nothing changes.
- **A node that came back was given another's cell.** On five nodes it was empty, and so the best place for a matching cell that had never
  left home, which had to move back later. Cells that are away from home now choose first.
- **A stand-in asked for its checkpoint one keeper at a time,** and a dead one cost 2 s. It asks all at once, which also removed the
  rules about whom to ask first. We did not time this.

We also killed all six plain workers of nine, started them, killed them again 0.3 s later, and brought them back after 20 s. Some cells had
no checkpoint within reach, so results waited. They were out 0.3 s after the return, and the cluster healthy after 0.7 s. That needed no
change, and is now a story.
