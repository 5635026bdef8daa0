# What only many machines can tell about freshness

> Area: testing and measuring. Status: current. Summary: the questions for which real machines were borrowed, after release 0.4.0

1. Where does the time go at 2 billion priced edges, with the fixes since 0.4.0, for a user who streams as soon as the load has ended? Do the files still fit, now that writes reserve disk?
   One machine has neither the memory nor the separate disks and cores. This needs twelve machines of 8 cores.
2. Does the hub's row miss 2 s because 400 nodes share one machine's cores, or would it on separate small machines too?
3. What is left of both misses once their causes are mended?

[where-the-time-goes.md](where-the-time-goes.md) has the answers. The machines of the second question also ran the storms.

## On one machine

These are 0.4.0 and f6365bed in turn, on 32 quiet cores, with seeds 41 to 43. Every answer was correct. The host withheld CPU in the new program's third runs.

    peers/rows.py weighted --nodes 5 --memory 8GiB --duration 29s --settle 2s --fault kill,pause --fault-every 7s --quality-samples 0
    peers/rows.py quick-faults city-1M

| | 0.4.0 | f6365bed |
|---|--:|--:|
| five large nodes, with faults: freshness p99, ms | 2,268 / 2,949 / 2,946 | 466 / 683 / 389 |
| their longest gap, ms | 2,312 / 2,379 / 3,043 | 522 / 536 / 243 |
| their median proved share | 0.944 / 0.945 / 0.940 | 0.945 / 0.940 / 0.939 |
| their churn, % a second | 8.8 / 8.5 / 9.2 | **9.4 / 10.0** / 9.1 |
| their peak memory, MiB | 658 / 633 / 688 | **788 / 724** / 684 |
| `quick-faults`: freshness p99, ms | 746 / 845 / 637 | 267 / 269 / 391 |
| its longest gap, ms | 874 / 1,011 / 742 | 532 / 553 / 708 |
| its churn, % a second | 2.0 / 2.3 / 4.6 | 2.0 / 2.3 / 5.0 |
| its CPU-s for a million updates | 19.0 / 19.4 / 25.6 | 19.5 / 19.5 / 27.7 |
| `city-1M`: freshness p99, ms | 39 / 53 / 63 | 31 / 35 / 42 |
| its CPU-s for a million updates | 6.2 / 6.2 / 6.4 | **7.0 / 6.4 / 7.0** |
| [740,000 edges leave the exact method](short-moves.md): longest gap, s | 9.3 / 8.5 / 8.5 | 1.0 / 1.0 / 1.0 |

The last row has one seed, and is rounded, so it does not show on which side of 1 s the gap is.

The hub's row ran later in the same way, with seeds 51 to 53: `peers/rows.py wide-delay --quality-samples 0 --settle 15s`. It misses its 1.5 s, and the brief's 2 s.

| | 0.4.0 | f6365bed |
|---|--:|--:|
| freshness p99, ms | 2,730 / 2,905 / 2,048 | 2,157 / 2,215 / 2,264 |
| longest gap, ms | 1,240 / 1,928 / 1,011 | 1,042 / 1,537 / 1,142 |
| CPU-s for a million updates | 45.5 / 44.8 / 44.7 | 46.7 / 41.3 / 43.8 |
| peak memory, MiB | 59 / 58 / 59 | 59 / 59 / 60 |
