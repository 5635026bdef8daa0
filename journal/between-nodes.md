# The real machine: TCP, memory and processes

> Area: structure. Status: current. Summary: TCP, memory and processes

The three trials below are commit 5c83920, where `ROUNDHOUSE_TRIAL` picks the alternative; the next commit removes them.
All ran on a 32-core machine that others kept at a load average of 60 to 140, so trust the memory and the healing
times, and take the CPU figures as rough. Every run's answers were checked, and were right.

## Healing after a partition

**Problem.** A firewall drops packets without a word. TCP then doubles its pause between tries, so a connection stays
silent long after the network is back. The layers above retry, but their retries queue behind the same dead bytes.

Three nodes, one cut off with nftables; the time from the end of the cut until that node says `healthy` (one run each):

| cut | TCP's own timers | `TCP_USER_TIMEOUT` of 2 s, then a fresh connection every second |
|--:|--:|--:|
| 13 s | 12.8 s | 1.0 s |
| 28 s | 25.4 s | 0.3 s |
| 58 s | 51.3 s | 0.4 s |

We keep the timeout. Its price is that a peer which is paused with a full window is also hung up on, and loses the frames
in the kernel's buffers. `Net` never promised them. Pings of our own would have done the same job with traffic on every idle
connection, of which a thousand nodes have tens of thousands.

## Writing in place

**Problem.** Most frames are small, and a round is a chain of them. Handing each to the connection's task costs a wake-up,
but lets frames for one peer share a system call.

`roundhouse bench dense --edges 6M --nodes 24 --rate 100k --duration 12s --readers 2k`, three runs each, in turn:

| | CPU-s per million updates | freshness p50, ms |
|---|---|---|
| **`send` writes in place** | 19.7, 12.6, 20.8 | 94, 2,883, 95 |
| the connection's task writes | 24.2, 20.3, 22.4 | 134, 374, 97 |

Both second runs met the worst of the machine's load, closed fewer batches, and so look cheap; they say nothing. The
others favour writing in place by a tenth or so, which is about the size of the noise. We kept it because it was never worse
in CPU. A cell sends one frame to each peer in a round, so there is seldom anything to share a call with.

## Resident memory and the allocator

**Problem.** The cap is on resident memory, and the budget counts live bytes. glibc keeps a heap for each thread, and raises
its threshold for `mmap` each time a large block is freed, after which such blocks stay in the heap.

The same benchmark:

| | peak of a node, MiB | all 24 nodes after the stream, MiB | CPU-s per million |
|---|---|---|---|
| glibc as it comes | 35.7, 34.0, 38.0 | 679, 684, 692 | 22.6, 21.3, 22.4 |
| **one heap, `mmap` from 256 KiB, a trim every 2 s** | 22.7, 23.9, 24.7 | 366, 386, 378 | 19.7, 12.6, 20.8 |

We expected to pay for the tuning in page faults, and could not measure that we do.

**A trim every 2 s was not enough.** A small world of 3M vertices on 128 nodes peaked at 58 and 62 MiB. We suspected the huge
pages and the replay's stocks, and watched every node's maps twelve times a second. It was neither. The nodes over 50 MiB were the
twenty workers of betweenness, the highest (58.4 MiB) had no huge page, and the peak came before the kill. A count of `malloc`'s
live bytes never passed 41.7 MiB, which is about the room that such a cell has. The rest was the program's 8 MiB, and freed blocks
that were still resident: within a second, a job frees one stage's arrays and takes the next's, in sizes that do not fit the
holes.

So the allocator itself now looks, after each 2 MiB that it gives out, and trims if that would take the node into the last quarter
of its cap. Below that, it costs a counter and a read of `statm`. We compared both in one run on a busy machine, with the new
trims switched off in half of the cells' copies:

    roundhouse bench roads --routes small-world --depots 2M --nodes 128 --duration 40s --fault kill --victim routes

| ten workers each | most live bytes, MiB | peak of each, MiB |
|---|--:|--:|
| a trim every 2 s | 41.6 | 52.4 to 54.6, and one at 59.9 |
| **and the allocator's** | 41.7 | 51.8 to 53.1 |

The four restarted workers stayed under 43 MiB. At 3M vertices the peak was 53.9 MiB where it had been 58.4, but we stopped that
run after 207 s, before its load ended. Two whole runs later, with the same cells on 25 nodes, peaked at 54.0 and 54.2 MiB. What
the trims cost a node that stays above 48 MiB is not measured.

**`VmHWM` can fall.** We saw it go from 58.4 to 54.2 MiB at a trim, and the benchmark reported 56.0 for the node that we saw at
59.9. So its peaks may be a few MiB low, and ours are samples too.

**What did not help.** An idle worker is 6.2 MiB and an idle node with all three roles 10.0 MiB, nine tenths of it the program's
own pages. Fat LTO with one codegen unit shrank the code from 9.6 to 8.7 MB and left those at 6.4 and 10.4 MiB (a few commits
later), for a slower build. The kernel maps pages around each one that is touched, so what counts is how scattered the used code is.

## Decided without a trial

- **One connection for both directions**, so that TCP's acknowledgements ride on answers. Two nodes that dial at once keep
  both and use the lower id's; closing the other could lose frames on a healthy network.
- **Small and large frames have separate pools.** With one, a checkpoint on its way to a paused node could keep out the
  heartbeat that would have told the leader. A queue that has not moved for 250 ms is dropped when another needs its memory.
- **`down` finds nodes by their command line**, and signals them through a pidfd. A stored process id is wrong as soon as someone
  restarts a node, and a lock file misses a node that was paused before it took the lock.
- **Nodes and folders are matched by a hash of the settings that results depend on**, not only by the cluster's id. A
  different seed in one host's file would otherwise mix two computations, and nothing would be refused.
- **A damaged `identity` file is written again.** Refusing it would let one flipped bit keep a node down for good.
