# What the fixes since 0.2.0 cost

> Area: testing and measuring. Status: current. Summary: what the fixes since 0.2.0 cost in freshness, quality and churn

Release builds took turns on 32 cores of an AMD EPYC, three runs each, with every answer checked. Quality is the share that `upper_bound` proves.

    python3 peers/rows.py dense --edges 50M --nodes 128 --rate 500k --seed 1141 --quality-samples 0

| | 3e8a577a | f812b0c7 |
|---|---|---|
| freshness p99, ms | 276, 127, 88 | 168, 120, 72 |
| proved share, median | 0.997, 0.997, 0.997 | 0.996, 0.997, 0.997 |
| churn, % a second | 1.58, 1.62, 1.60 | 1.60, 1.61, 1.60 |
| CPU-s a million updates | 21.1, 22.6, 21.9 | 21.6, 22.7, 21.0 |
| longest gap, ms | 226, 126, 81 | 258, 176, 152 |

The host was busy and grew quieter, which favours the new code, so its lower p99 is no gain. That commit has no overflow checks yet.

    python3 peers/rows.py storm --edges 50M --nodes 128 --rate 500k --round-delay 150ms --seed 1141 --quality-samples 0

| | 3e8a577a | 472c7b66 |
|---|---|---|
| freshness p99, ms | 1268, 1349, 1214 | 1319, 1331, 1354 |
| proved share, median | 0.946, 0.945, 0.947 | 0.947, 0.947, 0.943 |
| proved share 2 s after a storm | 0.634, 0.635, 0.808 | 0.619, 0.618, 0.644 |
| churn, % a second | 10.94, 10.92, 11.05 | 10.92, 10.91, 10.78 |
| CPU-s a million updates | 22.3, 22.0, 22.2 | 22.6, 22.1, 22.8 |
| pair wait p99 of new loads, ms | 1725, 1827, 1676 | 1808, 1858, 1852 |

CPU, pair wait and the share after a storm were a little worse in all three pairs. Three runs of one seed are weak evidence for such small differences.

    python3 peers/rows.py dense --edges 50M --nodes 128 --rate 500k --fault kill,pause --victim worker,leader --duration 45s --seed 1141 --quality-samples 0

| | 3e8a577a | 8172985f |
|---|---|---|
| freshness p99, ms | 591, 696, 676 | 694, 542, 693 |
| longest gap, ms | 797, 1017, 970 | 975, 777, 800 |
| proved share, median | 0.998, 0.998, 0.997 | 0.997, 0.997, 0.997 |
| churn, % a second | 1.49, 1.49, 1.49 | 1.50, 1.51, 1.48 |
| CPU-s a million updates | 17.4, 18.2, 16.5 | 18.4, 19.3, 20.4 |
| waiting for the host's processors, s | 3, 42, 7 | 36, 82, 630 |

CPU was higher in all three pairs, but so was the wait for the host, so these runs cannot tell the code's cost from the noise.

    python3 peers/rows.py storm --edges 50M --nodes 128 --rate 500k --round-delay 150ms --fault kill,pause --victim worker,leader --duration 45s --seed 2207 --quality-samples 0

| | 3e8a577a | d6b4d13a |
|---|---|---|
| freshness p99, ms | 1396, 1353, 1346 | 1387, 1448, 1716 |
| longest gap, ms | 903, 943, 871 | 801, 990, 1014 |
| proved share, median | 0.932, 0.934, 0.934 | 0.935, 0.933, 0.933 |
| churn, % a second | 12.62, 12.79, 12.92 | 12.79, 12.80, 12.34 |
| CPU-s a million updates | 27.9, 26.1, 26.3 | 27.0, 27.2, 27.1 |
| waiting for the host's processors, s | 8, 1, 2 | 8, 27, 1 |

The third run missed the target of 1.5 s, and the host does not explain it. It was the only one with a job of four rounds. The cause was not looked for.

## From 0.3.0 to fcbb5fb6

That commit has the quarantine, held steps of clocks, admission by priority, prices and ticks. Three runs of each, in turn, on 32 cores that ran nothing else. All checked results were correct.

    python3 peers/rows.py dense --edges 50M --nodes 128 --rate 500k --fault kill,pause --victim worker,leader --duration 45s --seed 2207 --quality-samples 0

| | 68cf52fc | fcbb5fb6 |
|---|---|---|
| freshness p99, ms | 567, 564, 560 | 567, 563, 553 |
| longest gap, ms | 730, 741, 732 | 785, 716, 710 |
| churn, % a second | 1.69, 1.70, 1.69 | 1.69, 1.70, 1.69 |
| CPU-s a million updates in the stream | 19.2, 18.7, 18.2 | 18.7, 17.7, 19.1 |
| CPU-s of the whole run, by the host | 1000, 931, 901 | 1119, 1081, 1133 |

The stream costs the same, but the whole run took a fifth more CPU. That includes the load, the rest after it and the benchmark itself. Which of them it was is not known at this size.

One pair of profiles with 4M edges on 32 nodes points to the benchmark. The nodes took 18.8 CPU-s with release 0.3.0 and 17.9 later, and the load 11 with both. The benchmark's own process took 12.5 and 17.0.
Two thirds of that difference is in inserting into B-trees. The code of its checks has not changed, so why they took longer is still open, and a busy machine's caches may be all of it.
