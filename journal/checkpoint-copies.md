# Copying checkpoints, and taking over from them

**Problem.** In [the first run at 2 billion edges](scale.md#two-billion-edges), every 26 s there were 10 s in which a result took 0.7 to 2 s
instead of 0.23. And when both replicas of a cell were lost, the rehearsal had a gap of 11 s, against a target of 5. The two pull in
opposite directions: frequent checkpoints shorten a replay, and cost freshness.

All figures here are from 48 workers of 256 MiB on 24 one-core virtual machines, with 4×5 cells of the real size in bytes (a file of 128 MB),
two replicas and four copies of each checkpoint. They are single runs.

    roundhouse bench planted --edges 220M --rate 50k --duration 110s --settle 1s --gateways $G

## Where the time went

We sampled a machine's CPU, disk and link every second, at c43bc34.

| part of a checkpoint | for one worker | in freshness, whose worst in a second was otherwise 0.14 to 0.2 s |
|---|---|---|
| the cell stands still and writes itself to the page cache | 0.1 s | one second with 0.3 s |
| it sends one file and receives one, at up to 130 MB/s | about 1.1 s of CPU, nearly all in the kernel and the network's tunnel | five or six seconds with 0.3 to 0.45 s |
| the receiver reads its copy back to check it, and syncs it | the memory cap counts the page cache, so that read goes to the disk | among those |

We had expected the writing to matter most. It was the copying, which all machines did in the same few seconds.

## Options

| option | outcome |
|---|---|
| **Spread each copy over 16 s while either end is running rounds** | Chosen (5c814e3). When results wait for a copy the rounds have stopped, so it goes at full speed with no further rule. The copy is checked and written back as it arrives. |
| A checkpoint every 8 s, copied in 5 | Measured below. It costs freshness, and a takeover was no faster. |
| Write with `O_DIRECT` | Not built. `dd` wrote 4 GB/s that way and 0.46 GB/s to new pages of the cache, but under a memory cap pages are used again, so 0.1 s is all there is to gain. On a slow disk the cell would stand still for a second. |
| One replica writes while the other carries on | Not built. It hides that 0.1 s, and needs a third transfer. |
| The replicas and one more as the only copies | It halves the transfers, and `checkpoint_replicas` allows it. But then [a random tenth has every copy of some cell](zones.md#a-random-tenth) one time in five. |
| Send only what changed | Not built. Prices change all over a cell's records, and arrays shift in the file as they grow. Each keeper would still write a whole file. |
| Three replicas | Not run at this size. A cell of 2 billion edges would take about 210 MiB, and a tenth would still have all replicas of some cell one time in eleven. |

## Measured

The three rows are one build of 537ba10, with the two constants changed. The machines were about a third busy.

| every | copied in | freshness p50 / p99, s | seconds that a checkpoint slows | both replicas of two cells cut off: gap, s |
|--:|--:|--:|--:|--:|
| 26 s | at once | 0.097 / 0.244 | 4 | |
| **26 s** | **16 s** | 0.096 / 0.219 | 1 | 4.4, 4.7, 3.9; earlier, with a dearer matching, 8.3 and 4.7 |
| 8 s | 5 s | 0.114 / 0.258 | most | 5.7, 4.7, 4.2 |

The last column surprised us, and the nodes' messages explain it. A takeover has four parts:

| the leader notices | the file is fetched, unless the new node has it | it is loaded | the replay |
|--:|--:|--:|--:|
| 0.7 to 0.9 s | 1.5 to 3.5 s | 0.5 to 0.9 s | 1 s for 100 to 190 jobs; 2 to 3 s for 300 to 530 |

In the second row the new nodes happened to hold the checkpoint, and in the third they did not. So having the file in the right place is
worth as much as checkpoints three times as often, and costs nothing in between. The next step is therefore to make the few workers that
have room for a cell the keepers of all checkpoints. At 2 billion edges each would keep five, and we did not try that untested.

With the leader not among them, a zone of these machines was cut off for 60 s, and the longest gap was 0.8 s. The leader's zone then lost
power, and the gap was 0.8 s again.

At the real size the zones' gaps met their target too, but the copying still showed in freshness, and a takeover took 9.3 s:
see [the second run](scale.md#the-second-run).

## What it costs

- A checkpoint is stable about 17 s after its job, where it was 6 to 10. So a replay has some 10 s more to repeat, and the log is as much longer.
- A copy has 1 MB on its way at a time, which is what the memory budget allows. With a round trip of 300 ms that is 3 MB/s, and no
  checkpoint of this size became stable in a run of 80 s. It was so before, too. Writes go on until the log is at its limit.

## Two waits that we found on the way

- **A relay asked a dead log node again every 3 s, and waited 250 ms for it.** It now waits 40 ms, and then goes back to the node that
  last answered (bddfbb3).
- **After a takeover the other cells sent to the lost node until their next heartbeat.** So the new cell had to ask for every round's
  messages. On six simulated nodes half of 24 seeds took 2.1 s to get over the leader's zone, and the test's one seed had been among
  the other half. The leader now tells the cells of a small grid at once, and all 24 take under 1.6 s (537ba10).
