# The log: openraft, on files of our own

> Area: the log and its batches. Status: current. Summary: openraft, on files of our own

The log must acknowledge only what a majority has synced, take commands of 100 bytes to 2.3 MB, replace a dead leader
well within 2 s, and do so in about 10 MiB, since it shares a 64 MiB node with cells. The design named openraft and
raft-engine. openraft stayed. raft-engine did not.

## Which store

The simulation needs a store on its fake disk in any case, so there were two from the start: raft-engine 0.4.2, and
checksummed segment files (`crates/log/consensus/src/store`, 320 lines). Both are in commit 596b35b:

    cargo run --release -p roundhouse-consensus --example log_load -- --dir /var/tmp/l [--raft-engine] FLAGS

Three processes share one disk, for 6 s. Sizes are exponentially distributed, the log is cut every second, and all nodes
must end in the same state. The machine was very busy (load average 35 to 95 on 32 cores), so the rates are rough; the
two stores took turns. Memory is the peak of the worst node. Each cell lists all four runs.

| load | store | commands/s | heap, MiB | resident, MiB |
|---|---|---|---|---|
| `--mean-bytes 200000` | segments | 486, 239, 757, 510 | 7.4, 7.2, 7.3, 7.4 | 22, 23, 25, 22 |
| | raft-engine | 447, 360, 427, 402 | 22, 18, 23, 18 | 49, 48, 49, 50 |
| `--mean-bytes 100 --clients 256` | segments | 33k, 23k, 63k, 52k | 4.6, 4.4, 5.8, 6.2 | 15, 16, 18, 18 |
| | raft-engine | 91k, 43k, 74k, 68k | 34, 15, 29, 21 | 57, 30, 50, 42 |
| `--mean-bytes 5000000 --wipe` (most are 2.3 MB) | segments | 43, 48, 44, 138 | 9.6, 9.3, 8.9, 9.7 | 35, 39, 32, 34 |
| | raft-engine | failed, 62, 26, 103 | 27, 31, 30, 34 | 69, 79, 75, 82 |

raft-engine was faster on tiny commands in every run. But we need 10,000 of those a second, and it passed the whole
node's cap by itself on large ones. The earlier study's 28 MB was for entries of one size, 170 KB. In the failed run the
nodes ended in different states. The program did not print them then, so we do not know whether one was merely behind;
it did not recur in 3 more runs on raft-engine, nor in 13 on segments.

Two trials of faults settled it:

- With `fdatasync` made to fail (`strace -e inject`), raft-engine panics, which ends the node and its cells with it.
- One bit was flipped at each of the 151 bytes of the tenth of 100 synced records. In 36 cases raft-engine opened without
  an error, and had cut the file there. It takes any bad header in its last file for a torn tail.

Both could have been worked around in its `FileSystem` hook; the memory could not. Commit 53e96cf removed it. The
simulation now runs the very store that production does, which we had not expected to get.

## Torn or damaged

A crash may keep any part of an unsynced write, so a good record after a bad one proves nothing. After each sync the
store appends a *seal*, which needs no sync of its own. A bad record before a seal is damage; one after the last seal
is a torn tail. Only the loss of the very last seal together with damage to what it covered looks like a tear, and
the recovery rule treats that like any old disk.

The first plan for damage was to end the log there and catch up from the leader. That is safe while only a minority is
damaged, but three flipped bits on three machines would then lose data that still exists twice over. So each record also
names the entry before it, and a hole is filled by id from any node, with no leader. Nothing beyond damage is overwritten
until a leader with a whole log sends it again. A lone node refuses to start, and leaves its entries as they are.

After a failed sync, a second one may succeed without writing anything. So any disk error ends the node's present life,
and the next one copies the unsealed records into a new segment before it counts on them.

## What openraft needed

- **Memory.** It reads 64 entries at once when it starts and up to 1,024 ahead of the state machine: with our commands
  that is 147 MB and 2.4 GB. It only looks at their ids, so it is handed entries without their commands, and the state
  machine reads for itself.
- **Snapshots.** Cells replay from the entries after their checkpoint. A snapshot of the present state would let a
  follower skip those, so the state is written to a file at every cut point, and that file becomes the snapshot later.
- **Elections.** Its timeout is fixed. Ours is 550 to 750 ms, and doubles with each term that passes without a leader.
  With every sync delayed by 500 ms, three real processes needed three terms for 25 s of load; with 100 ms, one.
- **One-way partitions.** Its own check silences a leader for a fixed time, which would also hit one whose followers are
  just slow to sync their votes. Ours pings instead of sending heartbeats until a majority answers.

## Figures

From pausing the leader to the next saved command, 50 simulated seeds each:

| round trip | 3 voters: median, worst | 5 voters |
|---|---|---|
| 1 ms | 641, 778 ms | 605, 673 ms |
| 150 ms | 1,304, 1,467 ms | 1,270, 1,377 ms |

On nine real processes under 50,000 updates/s (249f995, load average 70 to 90), killing, pausing and wiping the leader left
gaps between results of 744 to 820 ms. An idle leader takes 0.5% of a core, and a follower 0.3%.

The heap stays under 10 MiB with three voters, save for one run of twelve at 10.2; with five voters and 2.3 MB commands
it was 11.8. The state machine in these runs is tiny. One of several megabytes is held twice more while it is sent.
