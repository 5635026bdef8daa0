# Ten thousand followers of single vertices

> Area: clients and operators. Status: current. Summary: ten thousand streams of one vertex each

**The problem.** A dispatch service wanted to push each driver's load to that driver. A gateway held 128 subscribers, and each fetched every change of the matching for itself.
The target was 10,000 on a gateway of 512 MiB, who hear of a change within 100 ms of its result.

| option | |
|---|---|
| Filter each subscriber's own stream | 10,000 calls to every cell for each batch |
| Look each vertex up in every batch | 100,000 lookups a second, whether or not anything changed |
| Have the cells push to the gateways | Cells would keep state that is no function of the log |
| **Fetch a batch's changes once, and hand them out by vertex** | The cells do the work of one subscriber, or two while followers catch up |

Only the last was built. Followers that resume are behind, and after a gateway's crash they all are. A second task takes them through the old batches together.
At most eight items wait for a follower, so a fleet with more changes in one batch fetches those from its own cell, a page at a time.

## Memory

A stream's ordinary task takes 3 KiB, and a gateway that is also a worker has 8 MiB for everything, however large its node. So a follower's socket goes to a small task of its own,
and whatever it does besides waiting is boxed. That came to 1,680 bytes of resident memory each. One timer for all, in place of one each, and a boxed wait for a turn made it 1,590.

Taking 15 MiB from the cells' room would keep a full cluster's backup from fitting its equal. So followers use the thirty-second of the room that only a restore may fill.
If a restore has filled it, they eat into the sixteenth that is kept for the allocator's waste. That case was not measured.

## Delay

Three nodes of 512 MiB and one Python reader shared six cores of a busy machine, with the dev profile. All 10,000 followers were on one gateway, with claims, and had their snapshots within 1.6 s.
The delay is from when any client first saw the batch. Each row is three runs.

| followers whose vertex changes in a batch | median, ms | 99th percentile, ms |
|--:|--:|--:|
| 100 | 2, 2, 2 | 3, 4, 5 |
| 1,000 | 8, 8, 15 | 15, 14, 31 |
| 10,000 | 57, 67, **127** | **104, 168, 278** |

An earlier run, beside other tests on the same cores, had 99th percentiles of 80, 53 and 1,088 ms. When all change at once the target is missed: the node took 14 to 20 µs for each follower,
and one thread writes to all the sockets.

## Text ids, and the roofline

Each follower of a name asked the cells for its own rows' names, in up to four calls. Now those who ask one view at the same moment share a call, and the `batch` event is made once for all.
These are 99th percentiles in ms, of three batches each. A reader in C and three nodes shared three busy cores.

| followers whose vertex changes | 100 | 1,000 | all |
|---|--:|--:|--:|
| numbers, before (9,800 followers) | 2, 1, 0 | 0, 21, 17 | **171, 125, 158** |
| numbers | 0, 4, 1 | 23, 17, 15 | **139, 128, 163** |
| text, before (9,800) | 13, 2, 10 | 81, 70, 95 | **1,120, 1,508, 1,292** |
| text, with shared calls | 3, 1, 7 | 86, 89, 77 | **792, 625, 722** |
| text, and four times as many may ask at once | 6, 2, 5 | 56, 63, 16 | **559, 739, 727** |

A bare loop of writes to 9,000 loopback sockets takes 9.5 µs for each, and the gateway 12 to 15. So one thread needs 95 ms for all, whatever it does besides.
Only writing from several threads could meet the target for that case, and was not built: a batch of a stream changes a few percent of the pairs.
With text ids, that case also frees every name, which must then be read from the view's files.
