# The priced matching's first figures

These are from before prices were annealed and floods were repaired in one pass. [BENCHMARKS.md](../BENCHMARKS.md) has the present ones.

On 32-core virtual machines (AMD EPYC, on shared hosts) that ran only the cluster and its generator, with `--release` builds, 64 MiB a
node and twins on. Run `sync` before each. Every answer was correct in every run that finished, and no run is left out. **In one run a node
passed its 64 MiB** ([claims](../BENCHMARKS.md#claims-neighbours-and-growth)). In the others none passed 49 MiB. Figures in bold **miss** their target.

    roundhouse bench ARGUMENTS --seed N      # with --edges 50M --nodes 128 --rate 500k, unless the row differs

| run | arguments | commit: seeds |
|---|---|---|
| dense | `dense --duration 15s --settle 8s` | b9813f2: 82, 83 |
| delay | `dense --round-delay 150ms --duration 20s --settle 15s` | 1ffcce1: 84, 85; ad0faae: 84 |
| storm | `storm --round-delay 150ms --duration 25s --settle 25s` | ad0faae: 54 |
| 4M | `dense --rate 4M --markets 4 --nice 19 --duration 12s --settle 5s` | b9813f2: 71 |
| wide | `wide --nodes 400 --duration 25s --settle 5s` | b9813f2: 87 |

**The runs are short, and most are single.** A single run stands under *worst*, and the better of two under *median*. Runs that give an
exact quality had `--quality-samples 1`, and the others 0. *Of bound* is the least share of its own `upper_bound` that any result had, which
is at most its share of the optimum. Pair wait is the longer of that for new and for freed loads ([the terms](../docs/benchmarking.md#the-figures)).

| figure | run | target | median | worst |
|---|---|--:|--:|--:|
| freshness p99, ms | dense | 200 | **242** | **269** |
| pair wait p99, ms | dense | 300 | 276 | **336** |
| quality, exact | dense | 0.99 | | 0.994 |
| of bound, in the stream | dense | 0.99 | 0.993 | 0.992 |
| of bound, during the load | dense | 0.90 | 0.909 | 0.906 |
| loading; from then to 0.98, s | dense | 40; 5 | 8.2; 4.4 | 9.6; 4.6 |
| unforced churn a result | dense | 0.5% | 0.13% | 0.15% |
| rounds, median and most | dense | 5, 10 | **6**, 6 | **6**, 6 |
| CPU-s a million updates | dense | 8 | **16.7** | **17.0** |
| freshness p99, s | delay | 1.5 | **2.53** | **2.72** |
| pair wait p99, s | delay | 2 | **2.63** | **2.79** |
| of bound, in the stream | delay | 0.99 | **0.973** | **0.971** |
| unforced churn | delay | 0.5% | **1.18%** | **1.23%** |
| loading, s | delay | 40 | 39.6 | 39.9 |
| longest gap between results, s | storm | 2 | | **2.83** |
| freshness p99; pair wait p99, s | storm | | | 4.41; 4.47 |
| of bound, in the stream (the median result: 0.958) | storm | 0.95 | | **0.914** |
| rounds, median and most | storm | 5, 10 | | **6**, 10 |
| unforced churn; loading, s | storm | 0.5%; 40 | | **2.6%**; **43.4** |
| updates saved a second; freshness p99, s | 4M | 4M; 2 | | 4.00M; 0.67 |
| pair wait p99, s; of bound; churn; CPU-s a million | 4M | | | 0.71; 0.970; 1.4%; 6.3 |
| freshness p99; pair wait p99; longest gap, s | wide | 2; none; 2 | | **2.69**; 3.10; 1.55 |
| of bound, in the stream; during the load | wide | 0.98; 0.90 | | **0.69**; **0.66** |
| rounds, median and most | wide | 5, 10 | | **7, 12** |

- **The first second sets the p99 of *dense*.** Its slowest update waited 339 and 398 ms, and no later one over 250 ms. Before a8b9cbf
  limited the effort of a job at rest, which the first updates must wait for, the p99 was about twice as long.
- ***Delay* is still climbing from its load.** In the run at ad0faae, freshness fell from 2.7 s to about 1.9 s within ten seconds.
- ***Wide* stayed at 0.69 of its bound** all through. It was not solved exactly. In the study, [the bound was the poorer of the two](matching-annealing.md).
- **The figures follow the host.** One run of *dense* (ad0faae, seed 81) waited 290 s for the host's processors, beside 1,396 s of work. It had a
  freshness p99 of 2.0 s, a quality of 0.982, 0.87% of churn and 42 CPU-s a million. Seed 82 of *dense* and the run with half
  of the pairs claimed waited 99 s between them, and no other run over 21 s.

## Against the first matching

In turn on one machine, with the same seeds. The new side is 1ffcce1, from before the last tuning. The first matching published most
batches without repairing them. [The journal](matching-first-figures.md) has its other figures.

| | *dense*: first, 3acb387 | now | *delay*: first | now |
|---|---|---|---|---|
| seeds | 81, 82, 83 | 81, 82, 83 | 84 | 84, 85 |
| freshness p99, ms | 267, 139, 138 | 396, 528, 431 | 1,726 | 2,718, 2,512 |
| pair wait p50 of new loads, ms | 370, 378, 370 | 89, 85, 87 | 1,399 | 1,633, 1,521 |
| pair wait p99, ms | 911, 938, 930 | 416, 584, 508 | 2,397 | 2,787, 2,629 |
| of bound, in the stream | 0.986, 0.987, 0.986 | 0.991, 0.994, 0.991 | 0.970 | 0.973, 0.983 |
| unforced churn, % | 0.05, 0.05, 0.05 | 0.17, 0.12, 0.16 | 0.74 | 1.18, 0.90 |
| rounds, median and most | 3, 6 | 6, 6 | 5, 6 | 6, 6 |
| CPU-s a million | 11.2, 9.8, 9.9 | 18.4, 17.3, 18.4 | 10.6 | 12.5, 9.8 |
| loading, s | 8.4, 6.9, 7.8 | 9.3, 9.3, 9.9 | 28.3 | 39.6, 39.0 |

Without the delay, a load gets its pair four times sooner at the median, for about 1.8 times the CPU. **With the delay the first matching was
quicker**, in pair wait too. It also did better in *storm*, on another day: gaps of 1.8 to 2.0 s, and 0.4% of churn.

## Weights and capacities

    roundhouse bench GRAPH --edges 50M --nodes 128 --rate 500k --duration 15s --settle 8s --seed 81 --quality-samples 0    # ad0faae
    roundhouse bench GRAPH --edges 3M --nodes 16 --rate 30k --duration 10s --settle 5s --seed 11 --quality-samples 1       # b9813f2

One run each. `windows` and `tenders` were held back until the algorithm was written.

| graph | edges | freshness; pair wait p99, ms | quality, exact | greedy | `upper_bound` over the optimum | of bound: stream; load | churn | CPU-s a million |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *target* | | *300; 450* | *0.99* | | *1.03* | *none; 0.90* | *0.5%* | |
| `weighted-dense` | 50M | **481; 497** | | | | 0.952; **0.885** | 0.39% | 37 |
| `weighted-giant` | 50M | **408**; 383 | | | | 0.955; **0.52** | 0.30% | 34 |
| `weighted-dense` | 3M | 116; 117 | 0.994 | 0.926 | 1.015 | 0.979; 0.82 | 0.34% | 30 |
| `windows` | 3M | 140; 140 | 0.991 | 0.974 | 1.029 | 0.957; 0.94 | 0.11% | 74 |
| `tenders` | 3M | 198; 251 | 0.996 | 0.949 | **1.077** | 0.907; 0.69 | 0.49% | 173 |

At 3M edges the result that was furthest from its bound was solved too. It had 0.969, 0.979 and 0.922 of the optimum, so there the bound was
loose; but that of `tenders` was **below greedy's 0.948**. At 50M edges the bound does not prove 0.99, and CPU is twice that of *dense*, which
**misses** 1.5 times.
