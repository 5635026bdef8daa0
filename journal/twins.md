# Twins, or replay alone

> Area: faults of workers. Status: current, with older figures. Summary: two replicas of each cell, against replay alone

**Problem.** Every round waits for every cell, so one silent node stops all results. The target is that a single failure at peak load
leaves no gap over 2 s between results and no update waiting over 4 s, and that a worker's failure barely shows.

## The two designs

Both are in 66390d8, and both stay, as `--twins on|off`.

| | on 128 nodes | when a worker fails |
|---|---|---|
| **replay alone** | 10 × 10 cells, one node each | All wait. After about 1 s of silence the leader starts a stand-in, which loads the checkpoint and replays. |
| **twins** | 7 × 7 cells, two nodes each | The twin's letters carry the rounds on ([twin-traffic.md](twin-traffic.md)). The lost copy replays in the background. |

## Measured

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --settle 3s --quality-samples 1 --duration 100s \
        --fault kill,pause,wipe --victim worker,leader --twins on     # or off

Commit 66390d8, on a 32-core virtual machine that ran nothing else, alternately, three runs each. A node fails every 10 s and is
away for 3 s. All answers were correct. In the second run with twins the host withheld the CPUs for 721 s in all (2 to 145 s in
the other five), and that run had time for only nine faults. It is counted all the same.

The longest gap between results / the worst freshness, in seconds, from each fault until the next:

| fault | alone 1 | alone 2 | alone 3 | twins 1 | twins 2 | twins 3 |
|---|---|---|---|---|---|---|
| kill worker 87 | 2.15 / 2.17 | 2.22 / 2.25 | 2.42 / 2.45 | 0.47 / 0.50 | 0.61 / 0.62 | 0.62 / 0.95 |
| kill worker 100 | 2.15 / 2.18 | 2.22 / 2.25 | 2.14 / 2.34 | 0.57 / 0.59 | 1.43 / 2.16 | 0.84 / 0.95 |
| pause worker 72 | 3.04 / 3.25 | 3.09 / 3.13 | 3.34 / 3.71 | 0.31 / 0.42 | 0.33 / 0.43 | 0.33 / 0.52 |
| wipe worker 37 | 2.86 / 2.98 | 2.00 / 2.02 | 1.91 / 1.96 | 0.36 / 0.46 | 0.32 / 0.45 | 0.34 / 0.55 |
| wipe worker 80 | 2.61 / 2.65 | 2.49 / 2.52 | 2.70 / 2.75 | 0.33 / 0.44 | 0.95 / 1.50 | 0.36 / 0.59 |
| kill the leader | 0.87 / 0.91 | 0.71 / 0.85 | 0.78 / 0.95 | 0.86 / 1.14 | 1.07 / 1.15 | 0.97 / 1.31 |
| and again | 0.85 / 0.88 | 0.80 / 0.85 | 0.88 / 0.92 | 0.84 / 0.86 | | 1.01 / 1.12 |
| pause the leader | 1.11 / 1.14 | 0.78 / 0.80 | 1.12 / 1.17 | 0.93 / 1.34 | 0.93 / 1.79 | 1.11 / 1.14 |
| wipe the leader | 0.83 / 1.04 | 0.92 / 0.94 | 0.75 / 0.77 | 0.99 / 1.27 | 1.01 / 1.64 | 0.74 / 0.83 |
| control: pause worker 109 | 0.23 / 0.31 | 0.52 / 0.68 | 0.29 / 0.49 | 0.32 / 0.43 | 0.84 / 1.37 | 0.34 / 0.46 |

By the first placement, worker 109 runs no matching cell, and the other five do in both settings. So its row shows the gaps that
ten seconds have anyway. With twins a paused or wiped worker cannot be told from that. The two killed ones can, by 0.15 to 0.6 s,
although a wipe begins with the same kill. [That was chance.](#a-kill-costs-no-more-than-a-pause)

| what it costs | alone | twins |
|---|---|---|
| CPU, s per million updates | 21.6, 18.6, 20.2 | 25.5, 30.2, 26.8 |
| memory of all nodes after the stream, MiB | 1,762, 1,738, 1,824 | 2,428, 2,456, 2,536 |
| peak memory of any node, MiB | 27.3, 22.2, 24.4 | 27.6, 26.8, 27.4 |
| disk at most, MiB | 4,398, 4,371, 4,346 | 4,454, 4,459, 4,458 |
| freshness p50, ms | 117, 104, 120 | 103, 323, 117 |
| freshness p99, faults included, ms | 2,755, 2,416, 2,992 | 988, 1,586, 976 |
| quality at the end | 0.968, 0.969, 0.970 | 0.968, 0.969, 0.963 |
| healthy after a wiped worker's return, s, the worse of two | 0.6, 0.5, 0.7 | 4.3, 15.2, 4.4 |

## A kill costs no more than a pause

We suspected the returning node's replay, or its relay's reading of the log. But a kill was always the first fault, 5 s after the
load, while the searches are still at their heaviest. So we ran f4fe8a1 with the pause first, on the worker that had been killed
first (one run, on a busy machine):

| `--fault pause,kill,wipe,kill --victim worker --duration 40s` | 5 s, pause | 15 s, kill | 25 s, wipe | 35 s, kill |
|---|--:|--:|--:|--:|
| gap, s | **0.63** | 0.24 | 0.30 | 0.27 |

The long gap stayed with the time, and not with the kind of fault. The run was too short to repeat the later kill, at 65 s.

The same faults at 6303759 left gaps of 0.13 to 0.15 s, and freshness under 0.2 s. An earlier run, at a commit of a few minutes
before, had a gap of 3.0 s and freshness of 7.0 s after the pause. There the *acknowledgements* stalled for 6.9 s, on a disk that
other clusters were filling, and a run without faults right after it had a stall of 3.5 s. We take the disk for the cause, but did
not prove it: in the good run a probe beside the cluster saw no slow sync, and the bad ones had no probe.

## The choice

**Twins are the default from eight nodes up.** Replay alone missed the 2 s on 13 of its 15 failures of a matching worker, and
twins on none. They cost a third more CPU and two fifths more memory in all, not double: half as many cells, with shorter rows and
columns, send fewer letters. The real price is capacity, as the same nodes hold half as many cells. Below eight nodes the default
keeps that capacity.

## What the runs showed to be wrong with replay alone

**A stand-in asked the very node that it was replacing.** A pause cost more than a kill, and ended just when the node woke. The
stand-in fetched its checkpoint from the cell's runner first, and waited 2 s for no answer. It now asks the keepers first
(fe12eef).

    roundhouse bench dense --nodes 16 --twins off --edges 1M --rate 20k --settle 2s --duration 40s --fault pause --victim worker --seed 1

| gap at each pause, s (busy machine) | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| runners first (877bf7a) | 1.10, 1.23, **3.00**, **2.96** | 1.08, 1.03, **2.81**, **2.95** | 1.28, **3.03**, **2.85**, 0.13 |
| keepers first (fe12eef) | 0.92, 1.05, 0.89, 0.99 | 1.07, 0.91, 1.00, 1.05 | 1.01, 1.09, 0.97, 0.15 |

The runs on 128 nodes were not repeated with this. It should bring their pauses down to about their kills, which also miss 2 s, so
the choice stands.

**A new leader waited twice for one silence.** On three nodes the leader is also the only runner of a cell. An election takes at
least 0.55 s of its silence, and its successor then counted 0.7 s from zero. It now starts the count for its predecessor at 0.55 s
(0b92447). If that node is alive after all, the cost is a needless stand-in.

    roundhouse bench dense --nodes 3 --edges 300k --rate 10k --settle 2s --duration 60s --fault kill,pause,wipe --victim leader --seed 1

| gap, s, over 18 failures of the leader (seeds 1 to 3, load average 30 to 140) | least | median | most |
|---|--:|--:|--:|
| before (499c030) | 1.51 | 1.81 | **2.18** |
| after | 0.81 | 1.30 | 1.79 |
| after, with `--edges 500k --rate 50k` | 0.91 | 1.40 | 1.86 |

That is under 2 s, with little to spare. The nodes' messages then showed where the time goes: 0.55 to 0.75 s to elect, 0.16 to
0.25 s until the cell is moved, 0.14 to 0.18 s until its new node's pulse fetches the board, and the rest in replay. So the leader
now sends the board straight to a node that it gives work, and without twins the matching checkpoints after a sixth of the usual
work, and not two fifths. The two ran side by side at a load average of about 100, with `--edges 500k --rate 50k`, and took the
same CPU:

| gap, s, over 18 failures of the leader | least | median | second most | most |
|---|--:|--:|--:|--:|
| before (51e39b4) | 0.99 | 1.41 | 1.94 | 2.00 |
| after (011ef3b, d6ea340) | 0.90 | 1.28 | 1.51 | 1.83 |

It also showed that slow empty jobs could call for checkpoints, and those for more empty jobs, for ever. A small cluster that must
do better should run with `--twins on`.

### Where the rest of that gap went

In the simulation, where a replay takes no time, 60 failures of the leader still left gaps of 0.78 to 1.38 s. Its messages showed
four waits in a row (7f1fd31).

| wait | was | now |
|---|---|---|
| until a follower campaigns; a wide range is of no use, as votes never split | 0.55–0.75 s | 0.55–0.65 s |
| until the new leader has a pulse from a node that could take the cell | up to 0.25 s | a node sends one when it hears of a new leader |
| until it looks at that | up to 0.1 s | 0.02 s, in its first second |
| a new relay asks a follower first, and that may be the paused leader | 0.25 s | 0.04 s |

The same 60 then gave 0.78 to 0.90 s, and `crates/testing/sim/tests/stories.rs` holds them under 1 s. On real nodes, with the command
above at `--edges 500k --rate 50k`, at the lowest priority and a load average of 130 to 150:

| gap, s, over 18 failures of the leader | least | median | most but for one stall | in that stall |
|---|--:|--:|--:|--:|
| before (499b04a) | 0.78 | 1.12 | 1.56 | 1.53, **2.37, 2.58** |
| after (726b3ae), side by side with it | 0.87 | 1.08 | 1.35 | **2.16, 2.22, 2.23** |
| after, again, the three runs 4 s apart | 0.74 | 1.04 | 1.40 | none |

The stall hit all six clusters in the same seconds, so we take it for the machine's, most likely its one disk. We were not timing
syncs then. An election needs syncs, so a disk that stalls for a second at that moment still costs the 2 s.
