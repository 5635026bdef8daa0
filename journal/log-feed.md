# Who feeds the relays

> Area: the log and its batches. Status: current, with older figures. Summary: feeding the relays at 3M updates a second, and from far away

## The problem

On 100 one-core virtual machines with two-core log nodes (2851ad5, one run), 3M updates a second held for 25 s and then
collapsed, to a freshness p99 of 4.4 s. The log's leader had used 59 CPU-s, and its followers 19 and 20. A relay stayed with
whichever log node answered first, and the leader is the first to know of a commit, so they had all gathered there.

## The change

- 94dc574: a log node decodes each entry once, and not once for each relay.
- 91dfd2a: relays spread over the followers, and ask the leader last.

## On one machine it made no difference that we could show

    roundhouse bench dense --edges 50M --nodes 128 --rate 3M --markets 2 --nice 19 --duration 30s --settle 1s --quality-samples 1

The two commits ran by turns on a 32-core virtual machine, whose host took up to a third of its CPU. Our limit of 170 s a run
was too short: it stopped two runs before the change and one after it while their answers were being checked, so they gave no figures.
They were the slower ones. In the other three all answers were correct.

| | before, c0a2512 | after, ef7c701 | after, ef7c701 |
|---|--:|--:|--:|
| updates saved a second | 1.65M | 1.66M | 2.18M |
| freshness p99, s | 27.5 | 25.3 | 11.8 |
| CPU-s a million updates | 11.3 | 13.3 | 11.0 |
| written to the disk in the whole run, GB | 16.6 | 15.9 | 14.5 |
| during the stream: idle | 14–38% | 17–24% | 16–20% |
| waiting for the disk | 0–1% | 0–2% | 0–1% |
| taken by the host | 0–16% | 7–16% | 2–9% |

Two runs of one commit differ by more than the commits do, and the better had the quieter host. The limit here is CPU, and not the disk:
at 11 CPU-s a million, 3M a second needs 33 cores. Nor is a leader held to two cores here, so this machine could hardly show the problem.

We keep the change for what the 100 machines showed. These figures do not show that it cures that collapse.

## A relay that is far from the log

On 30 machines with a real round trip of 150 ms between workers and the log, loading stuck at 560,000 edges a second. A relay made
one call at a time, and so got 256 KiB for each round trip. A close that came just after a feed also waited for the next call.

| option | |
|---|---|
| Larger feeds | They move the ceiling and cost memory at both ends. The close still waits. |
| The log pushes, against credits | A second protocol, with its own timeouts and failover. |
| **Several calls wait at the log, and it answers each from where the last ended** | Chosen. The log's cursor is only a hint: a feed says where it starts, and after a gap the relay starts over. |

The relay measures the round trip, less the time that the log held the call, and keeps one call waiting for each 30 ms of it, up
to eight. On a fast network that is one, as before, so large feeds never pile up there.

    roundhouse bench dense --nodes 16 --edges 3M --rate 100k --duration 20s --settle 2s --seed N

Seeds 1 to 3, side by side on a busy machine, with a patch that held every frame to or from a worker for 75 ms.

| | load, s | freshness p50, ms | p99, ms |
|---|---|---|---|
| one call (afeeb2d) | 11.1, 11.1, 11.4 | 1086, 1125, 1082 | 1493, 1596, 1470 |
| **several** (a6ced06) | 5.8, 6.1, 6.0 | 1032, 1001, 984 | 1594, 1461, 1325 |

## 3M a second: the log's syncs

Once the cells had become cheaper, a run of 60 s at 3M a second (about d6ea340, on a 32-core machine with no other work) saved
2.3M a second at 7.1 CPU-s a million. That is 16 cores, so CPU was no longer the limit; acknowledgements were up to 18 s late. At
2M a second on 64 nodes the whole way in cost little: 0.33 CPU-s a million in the gateways, 0.48 in the log, and 0.49 in the
generator.

The log took about half a megabyte for each sync, whatever its memory: four entries in flight, and a window of 1 MiB to each
follower. 3M a second is 57 MB, which then needs syncs of under 10 ms, and a disk that also takes checkpoints does not give them.
Now a full entry never waits for a place, and a log that has its node to itself has a buffer of 6 MiB, and room in the network to
send it.

    roundhouse bench dense --nodes 48 --edges 5M --duration 0s --settle 0s --seed N      # with 60 ms added to every fdatasync

| seeds 1 to 3, by turns on a busy machine | load, s | peak memory, MiB |
|---|---|---|
| before (60f7a85) | 13.1, 12.9, 13.7 | 30, 23, 30 |
| **after** (27643c7) | 4.5, 4.1, 4.5 | 27, 31, 29 |

On 16 nodes it made no difference (10.4 to 11.5 s), most likely because gateways that share their nodes hold only about two such
requests each. On 24 nodes with 20 ms added it was 6.8, 5.9 and 20.1 s against 7.4, 6.3 and 6.9; the slow run came at about the
time of the stall below, and we did not look further. With 32 writers of 1 MiB bodies no log node passed 37 MiB.

**We have not run 3M a second on a quiet machine since.** There is a second suspect. In a run on the busy machine, writes stopped
for 12 s while the kernel wrote back up to 1.9 GB a second. Other work was using that disk too, but the cells' kept letters stay
unsynced for about half a minute, and on one machine they may pass the kernel's threshold for dirty pages.
