# Figures of earlier commits

> Area: testing and measuring. Status: current. Summary: the benchmarks of earlier commits, on one machine and on up to 497

These runs measured the three matchings and betweenness while they were built, and other entries draw on them. [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.
Each figure names the commit that it was measured at. Most are from before `c43bc34`, and so before [the bugs were mended](bugs/README.md).
[One section](#what-the-mended-bugs-cost) compares the two sides.

## The matching at full size

On 32-core virtual machines (AMD EPYC, on shared hosts) that ran only the cluster and its generator, with `--release` builds, 64 MiB a
node and twins on. Run `sync` before each. Every answer was correct in every run that finished, and no run is left out. **In one run a node
passed its 64 MiB** ([claims](#claims-neighbours-and-growth)). In the others none passed 49 MiB. Figures in bold **miss** their target.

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
- ***Wide* stayed at 0.69 of its bound** all through. It was not solved exactly. At 47e8b2a, 2.2M edges of it on nine cells in one process, which gives each
  cell as many edges, also stayed at 0.69 to 0.70 under a stream. An exact solver showed that the matching had 0.93 of the optimum, and that the bound was a third above it.
- **The figures follow the host.** One run of *dense* (ad0faae, seed 81) waited 290 s for the host's processors, beside 1,396 s of work. It had a
  freshness p99 of 2.0 s, a quality of 0.982, 0.87% of churn and 42 CPU-s a million. Seed 82 of *dense* and the run with half
  of the pairs claimed waited 99 s between them, and no other run over 21 s.

### The auction, at 150 ms a round

    roundhouse bench dense --claims --edges 50M --nodes 128 --rate 500k --round-delay 150ms --duration 25s --settle 15s --quality-samples 1 --seed N

The two commits took turns on 32 cores, for seeds 931, 932 and 933. Only the newer also ran `storm`, and `dense` with no claims and no delay. Every answer was correct.
Its runs of the first two seeds waited 591 and 457 s for the host's processors, and no others over 41 s.

| | 5c9c6afd | 3819bf53 | target |
|---|--:|--:|--:|
| `dense`: freshness p99, s | 2.34, 2.95, 2.36 | **1.35**, 0.89, 0.85 | 1.0 |
| pair wait p99, s | 2.47, 3.00, 2.47 | **2.10, 1.55**, 1.48 | 1.5 |
| a claim's answer, p99, s | 2.41, 3.06, 2.43 | 1.36, 0.91, 0.87 | 1.5 |
| share of the bound, the worst result | 0.963, 0.937, 0.962 | 0.971, 0.975, 0.978 | |
| the same during the load | 0.91, 0.89, 0.90 | 0.71, 0.68, 0.70 | |
| pairs undone in a result, %. The newer has about three times as many results | 1.19, 1.56, 1.20 | **0.81, 1.30, 0.65** | 1.5 times in a second |
| CPU-s for a million updates | 16.7, 18.7, 17.1 | 18.8, 18.8, 14.8 | |
| loading, s | 40.3, 39.0, 38.7 | 28.3, 28.2, 27.1 | |
| `storm`: longest gap, s | | **1.06**, 0.64, 0.64 | 1.0 |
| freshness p99, s | | **2.19**, 1.37, 1.28 | 1.5 |
| share of the bound: the median result; the worst | | 0.93, 0.94, 0.94; 0.51 | |
| no delay, two seeds: freshness p99, ms | | 69, **120** | 80 |
| pair wait p99, ms | | 142, 177 | 200 |
| share of the maximum | | 0.998, 0.997 | |
| CPU-s for a million updates; loading, s | | **19, 27; 8.9, 8.5** | 8; 4 |

The auction publishes as soon as it has proved 2+ε. So after a storm that takes every pair it shows the dip, which 5c9c6afd hid by [waiting 3.5 s or more](auction.md#at-full-size-again).

### With replicas that take turns

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 20s --settle 12s --quality-samples 0 --seed N      # and with --round-delay 150ms

The two commits took turns on 32 cores, for seeds 441, 442 and 443. Every answer was correct. Only the first seed had a quiet host for both.

| | 35702577 | f3648b80 | target |
|---|--:|--:|--:|
| seconds that a seed's runs waited for the host's processors | 41; 3; 1,245 | 3; 1,530; 1,011 | |
| freshness p99, ms | 162; 77; 743 | 68; **309; 276** | 80 |
| pair wait p99, ms | 354; 176; 1,016 | 156; **453; 444** | 200 |
| CPU-s for a million updates | 29; 22; 27 | **27; 23; 27** | 8 |
| at 150 ms a round: freshness p99, s | 0.97; 0.90; 1.03 | 0.86; **2.12; 1.12** | 1.0 |
| pair wait p99, s | 1.57; 1.51; 1.72 | 1.49; **2.88; 1.76** | 1.5 |
| `storm` at 150 ms, one run of 18 s: freshness p99, s | 2.15 (seed 41) | 1.41 | 1.5 |
| longest gap, s | 1.09 | 0.68 | 1.0 |

### Against the first matching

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

### Weights and capacities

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

### Claims, neighbours and growth

One run each, of *dense* with these arguments added.

| added | commit, seed | claims p99 | refused, of fresh pairs | freshness; pair wait p99 | of bound | peak, MiB | |
|---|---|--:|--:|--:|--:|--:|---|
| *target* | | *300 ms; 2 s with the delay* | *1%* | *as above* | *0.99* | *64* | |
| `--claims 2500 --edge-reads 200` | ad0faae, 82 | **557 ms** | 0.21% | **548; 639 ms** | 0.993 | 36 | edge reads p99 100 ms (target 250) |
| `--claims 2500 --claimed-share 0.5` | b9813f2, 81 | 174 ms | 0.42% | 166; 218 ms | **0.987** | **100.5** | |
| the same, dev build on 20 cores | 4e14806, 81 | 182 ms | 0.30% | 175; 210 ms | **0.987** | 40 | |
| `--claims 2500 --duration 35s --fault kill --victim worker,leader,gateway`, likewise | 4e14806, 83 | 498 ms | 0.22% | 479; 500 ms | 0.990 | 40 | the slowest claim 814 ms (target 2 s) |
| `--claims 2500 --round-delay 150ms --settle 15s` | b9813f2, 85 | **2.78 s** | **2.4%** | **2.68; 2.76 s** | **0.960** | 47 | |
| `--neighbours 30` | b9813f2, 82 | | | **346; 383 ms** | 0.992 | 35 | the slowest neighbour's p99 211 ms (target 500) |

The peak of 100.5 MiB was a defect, [mended since](claims-at-the-gateway.md#what-a-claim-costs-the-leaders-memory). That run
claims half of all pairs before its stream.

    crates/testing/bench/growth.sh gap 32 128 12M 100k

At b9813f2 the graph had moved from 3×4 cells to 7×7, and the cluster was healthy, 5 s after `add` began (target 120). The longest gap
between results was 0.78 s (target 2), no result fell below 0.991 of its bound, and no node passed 30 MiB.

One more run has no figures. `bench tiered --depots 3M --nodes 128 --round-delay 150ms --duration 45s` loaded its routes at b9813f2, but had
not ended when we stopped it after 260 s.

### What the mended bugs cost

`c43bc34` and `d99f892`, which has about half of [the fixes](bugs/README.md), ran in turn on one quiet 32-core machine. Each figure is the median of three runs, with their range.
Only the weighted graph's memory and the CPU of its load got worse than the earlier range.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --duration 15s --settle 8s --seed 81 --quality-samples 0
    roundhouse bench weighted-dense --edges 3M --nodes 16 --rate 30k --duration 10s --settle 5s --seed 11 --quality-samples 0

| | dense, before | after | weighted-dense, before | after |
|---|--:|--:|--:|--:|
| freshness p99, ms | 380 (176–418) | 305 (194–325) | 126 (118–139) | 130 (119–140) |
| CPU for a million updates, s | 20.0 (18.4–21.8) | 17.9 (17.9–20.1) | 36.9 (29.8–39.2) | 32.7 (31.1–35.6) |
| loading, s | 9.0 (9.0–11.0) | 8.8 (8.7–9.4) | 3.7 (3.3–3.7) | 3.6 (3.2–3.9) |
| CPU for the load, s | 432 (429–478) | 425 (420–426) | 37 (37–37) | 46 (38–47) |
| of bound, in the stream | 0.989 (0.988–0.991) | 0.991 (0.989–0.992) | 0.979 (0.977–0.980) | 0.980 (0.978–0.980) |
| a node's peak, MiB | 35.9 (34.0–35.9) | 34.2 (33.2–34.5) | 40.4 (40.1–44.0) | 44.4 (44.1–46.9) |

Those fixes did not slow betweenness: five jobs of different kinds took one node 86.8 CPU-s on `c43bc34` and 85.3 on `47e8b2a`, in one run each on a busy machine.
Since then [its jobs draw fewer samples](bugs/betweenness-slow-to-catch-up.md) from graphs that do not contract, so the recalls below are of more work than is done now.

Three full nodes of 32 MiB that grow to six hold [a tenth fewer sparse edges](bugs/hubs-meet-in-a-move.md): 440,000 at `95db7b2d`, and 490,000 at `c43bc34`.
Clusters that begin with three or six such nodes hold the same with both, 255,000 and 310,000.

[build.md](build.md) has the time of a release build. Each bug's own file has its other costs.

### Text ids

    roundhouse bench dense --edges 1M --markets 2 --nodes 3 --memory 1GiB --rate 1500k --duration 3s --uuids

With the test profile's build, in alternating runs on 3 cores that the generator and other work shared. So only the ratios say something.
The target is half the rate and the same freshness.

| | numbers | UUIDs |
|---|---|---|
| updates saved a second | 1.49M; 1.49M | 0.80M; **0.61M** |
| CPU-s for a million updates | 1.6; 1.7 | 3.9; 4.7 |
| freshness at 50,000 a second, p50 and p99, ms | 33 and 64; 30 and 97; 32 and 57 | 37 and **105**; 39 and 78; 41 and **140** |
| the same at 20,000, with 2.5M edges on nine nodes of 64 MiB and 150 ms a round | 655 and 821; 648 and 902 | 671 and 842; 672 and 839 |

### The auction, beside the first version

These are of 28c70786, with seeds 1121 to 1123. a88f6ba is the first commit that did the whole job. [BENCHMARKS.md](../BENCHMARKS.md) explains the marks.

| | target | 28c70786 | a88f6ba |
|---|--:|--:|--:|
| `delay`, at 150 ms a round: freshness p99, s | 1.0 | 0.93, 0.84, **1.06**† | 2.17, 2.20, 2.31 |
| pair wait p99, s | 1.5 | **1.52**, 1.44, **1.70**† | 2.97, 3.04, 3.10 |
| proved share, median | | 0.980, 0.984, 0.981† | 0.943, 0.953, 0.949 |
| churn, % of the pairs a second | | 2.2, 1.6, 1.7† | 0.4, 0.5, 0.6 |
| `dense`: freshness p99, ms | 80 | 64, 63, **99**† | 550, 966, 505† |
| pair wait p99, ms | 200 | 142, 141, 166† | 584, 988, 578† |
| CPU-s a million updates | 8 | **22, 20, 21**† | 28, 30, 29† |
| load, s | 4 | **8.1, 10.8, 10.1**† | 35, 37, 48† |

### Share of the maximum, at 150 ms a round

Each row has one run of 753aaae5 with seed 1101, and one of a later commit.

| | target | 753aaae5 | later | its commit and seed |
|---|--:|--:|--:|---|
| `delay`: at the end of the stream | 0.985 | **0.984**† | 0.991† | 28c70786, 1123 |
| from the end of the load to 0.99, s | 15 | **over 15**† | 10† | |
| `recovery`, where storms delete every pair: proved share 2 s after one | 0.90 | **0.62** | **0.63** | 9b08b654, 1131 |
| the same after 4 s | 0.95 | **0.89** | **0.89** | |
| `wide-delay`, with a hub of 5M edges on 400 nodes: at the end of the stream | 0.99 | 0.993 | **0.986**† | 9b08b654, 1131 |
| proved share: the median result; the worst | 0.97 | 0.986; **0.960** | 0.976; **0.945**† | |
| from the end of the load to 0.99, s | 15 | 0 | 0† | |
| freshness p99, s | 2 | **2.5** | **5.9**† | |

A result is published as soon as it is proved to be within 2+ε, so the first after such a storm has about half of the pairs. 400 nodes fill the 32 cores, and the later run of `wide-delay` waited 1,607 s for the host.
None of its nodes passed 53 MiB.

Two more targets are **missed** on small graphs. Four families [lose over 0.005](auction.md#it-became-the-default-without-meeting-every-condition) of 0.1.0's quality at this delay.
And on a grid of under nine cells, a very large change can take [up to 50 rounds](bugs/stalls-that-remain.md#the-matching-and-betweenness), against a target of 10.

### Weights, a hub, and offers

These are single runs of 28c70786 without the delay. Each is held against `dense` with the same seed, in the table beside the first version.

| row, seed | freshness p99, s | pair wait p99, s | proved share, median | CPU-s a million | over `dense`'s | target for that |
|---|--:|--:|--:|--:|--:|--:|
| `weighted`, 1123 | 0.17 | 0.32 | 0.952 | 34 | **1.6** | 1.5 |
| `wide --duration 15s`, on 400 nodes, 1123 | 1.39 | 2.25 | 0.996 | 60 | **2.9** | 2.5 |
| `offers`, 1121† | **0.18** | 0.29 | 0.994 | 31 | **1.4** | 1.2, for freshness too |

In `offers`, 2,500 claims a second run out, and half of the stream clears carriers and inserts their edges again. It has four markets, as one generator cannot make that stream in time.

## Large nodes

    roundhouse bench dense --memory 8GiB --settle 3s --duration 5s --quality-samples 0 --seed N \
        --edges 50M --nodes 3 --rate 5M --markets 7 --nice 19        # or: --edges 12M --nodes 1 --rate 4M --markets 4

With the auction, on 32 virtual cores that also ran the generator. The two commits took turns, for seeds 10, 11 and 12. Every answer was correct.

| nodes, edges, offered | commit | saved a second | freshness p99, ms | CPU-s a million | median share of the bound | load, s |
|---|---|--:|--:|--:|--:|--:|
| *target for three* | | *10M* | *1,000* | *2* | | *4* |
| 3, 50M, 5M | 01fc4f49 | 3.71M; 4.90M; 4.41M | 1,780; 445; 927 | 5.4; 4.2; 4.8 | 0.951; 0.942; 0.931 | 10.9; 9.6; 10.6 |
| | db0dced5 | **4.99M; 4.98M; 4.67M** | 232; 237; 428 | **3.7; 3.7; 4.2** | 0.957; 0.953; 0.958 | **7.2; 7.6; 6.6** |
| 3, 50M, 10M | f3648b80 | 9.93M; **5.46M; 5.08M** | 428; **4,713; 5,186** | **3.1; 4.1; 4.4** | 0.909; 0.902; 0.903 | **5.7; 10.6; 8.6** |
| 1, 12M, 4M | 01fc4f49 | 4.00M; 3.99M; 3.99M | 366; 264; 614 | 2.6; 2.5; 2.6 | 0.882; 0.875; 0.867 | 5.6; 5.4; 6.0 |
| | db0dced5 | 4.00M; 4.00M; 3.99M | 209; 190; 199 | 2.5; 2.1; 2.3 | 0.903; 0.893; 0.901 | 2.7; 2.6; 2.5 |

Figures in bold **miss** their target. Where less than 5M was saved, the generator was late. The row of 10M is from a later sitting, with huge pages made one at a time, seeds 441 to 443 and
`--rate 10M --markets 10 --duration 4s --lead 10s`, which generates the stream beforehand. It takes all 32 cores, and the host withheld much of them from its last two runs.
[The journal](update-cost.md) has the profile.

### What users call

    ROUNDHOUSE_BIN=target/release/roundhouse python python/benchmarks/calls.py --edges 10000000

One run each on the same machine, with three nodes of 8 GiB and 10M edges of very uneven degrees. The second is db0dced5 with the backup and `load` of the commit after it.

| | 01fc4f49 | later | what limits it |
|---|--:|--:|---|
| `load` of CSV, until a result shows it | 7.2 s | 8.7 s | one request at a time. Reading alone takes 2.8 s |
| `load` of Parquet | 7.9 s | 8.6 s | the same. Reading takes 1.0 s |
| Python's `insert` of a table | 8.6 s | 5.4 s | the same |
| `restore` | 9.7 s | 7.6 s | the same |
| `backup` to a folder | 12.5 s | 4.4 s | 14 CPU-s, much of it for gzip, and reading one cell at a time |
| 950,000 pairs: Python's `pairs` | 0.19 s | 0.15 s | |
| the same by `matching --pairs` | 0.18 s | 0.57 s | the command's own CPU |
| Python: a `partner`; a vertex's `edges`; an `insert` of one row | 1.8; 3.0; 3.1 ms | 1.5; 2.5; 3.6 ms | two fifths is Python's own CPU |

Large writes now have two requests under way, which took a third off a load that the nodes did not limit. `matching --pairs` takes a fifth of that CPU. [The journal](loading.md#two-requests-at-a-time) has those runs.

## On real machines

    roundhouse node --config config.json --dir /data --id N         # each node, in a memory cgroup of 64 MiB
    roundhouse-check beside --gateways $G --writes writes.jsonl --record run.jsonl &
    roundhouse bench dense --edges 50M --rate 500k --routes roads --depots 3M --quality-samples 1 --settle 5s \
        --gateways $G --writes writes.jsonl
    wait && roundhouse-check judge run.jsonl

The workers ran on one-core virtual machines, the gateways on two-core ones, the log on two or four cores, and the generator on
eight. Traffic went through tunnels that use the machines' cores, and processors differed by up to a factor of two. The kernel
enforced each node's 64 MiB, page cache included, and killed no node in any run whose peak is given. *Delay* is a real 150 ms on all
that workers send, to the log as well.

The figures of this section are of the first matching, except those [at 2 billion edges](#at-2-billion-edges-with-the-auction).

**600 machines have not been run.** We asked for them several times, and they could not be had. The largest run is 600 nodes on 497 machines.

![Freshness and highest rate against machines](scale.svg)

The plot joins single runs from the two tables below, at different commits. The calm run on 100 machines also had 10,000 readers.

Each row is **one run** of 25 to 110 s at 500k/s on 50M edges, unless it says otherwise. The benchmark found every answer correct in
each run that has figures. The outside checker judged the rows marked ✓, and found no rule broken. The last two ✓ of 6784c90 were
judged without the later check of cut vertices.

| machines | nodes | run | commit | freshness p50 / p99, s | longest gap, s | quality | betweenness every, s | load, s | peak, MiB | |
|--:|--:|---|---|--:|--:|--:|--:|--:|--:|---|
| 30 | 128 | `dense` and `roads`, calm | f4fe8a1 | 0.86 / 1.40 | 0.86 | 0.981 | **30** | 26 | 45 | |
| 30 | 128 | the same; a tenth lose power, are cut off, and pause | c210925 | 0.15 / 0.45 | 0.50 | 0.985 | **21–67** | 21 | 44 | ✓ |
| 30 | 128 | the same; one machine fails every 10 s | 36431b9 | 0.25 / **2.93** | **3.06** | 0.995 | 19–26 | 22 | 43 | |
| 30 | 128 | `dense`, delay | f4fe8a1 | 2.46 / **3.44** | 1.96 | 0.958 | | **96** | | |
| 30 | 128 | the same | 9efc1c1 | 2.02 / 2.80 | 1.54 | 0.963 | | **96** | 31 | |
| 30 | 69 | `dense`, calm | 392dd26 | 0.10 / 0.26 | 0.26 | 0.992 | | 14 | | ✓ |
| 30 | 307 | `wide` with the hub at 200k/s, delay | 3edd90b | 3.61 / **6.66** | **2.98** | **0.945** | | 94 | | |
| 30 | 307 | the same, no delay; a tenth lose power, are cut off, and pause | 3edd90b | 6.23 / **14.8** | **9.91** | 0.974 | | 98 | | |
| 100 | 109 | `dense`, 10,000 readers, 20 followers | 392dd26 | 0.08 / 0.39 | 0.50 | 0.993 | | 13 | | ✓ |
| 100 | 128 | `dense` and `roads`, 10,000 readers, 20 followers | 0168c69 | 0.15 / 0.47 | 0.31 | 0.998 | 6–7 | 25 | 42 | ✓ |
| 100 | 128 | `dense` and `roads`, delay | 6303759 | 1.48 / 2.05 | 1.19 | 0.980 | 6–7 | 50 | 43 | ✓ |
| 100 | 128 | `wide` at 20M; a tenth lose power, and are cut off | 6303759 | 0.22 / **9.11** | **9.34** | 0.994 | | 10 | 45 | ✓ |
| 100 | 128 | `dense` and `roads`; one machine fails or is cut off every 10 s, the log's among them | e3eef4a | 0.08 / 0.24 | 1.05 | 0.989 | 4–12 | 7 | 43 | ✓ |
| 100 | 400 | `wide` with the hub, calm | 0168c69 | 0.73 / 2.04 | 1.06 | 0.987 | | 36 | 43 | ✓ |
| 100 | 1,000 | `dense`, calm | 6303759 | 2.85 / **4.24** | **2.23** | 0.969 | | 38 | 34 | ✓ |
| 300 | 315 | `dense` and `roads`, calm | 6784c90 | 0.09 / 0.23 | 0.27 | 0.988 | 1.1–1.3 | 15 | 36 | ✓ |
| 300 | 315 | the same; one machine fails every 10 s, the leader's among them | 6784c90 | 0.09 / 0.32 | 0.82 | 0.991 | 1.2–1.6 | 15 | 36 | ✓ |
| 300 | 315 | the same; a tenth lose power, are cut off, and pause | 6784c90 | 0.10 / **2.12** | **2.70** | 0.992 | 1.4–6.9 | 15 | 42 | ✓ |
| 300 | 315 | `dense` and `roads`, delay | 6784c90 | 1.38 / 1.98 | 1.09 | 0.976 | 4.1–4.4 | 26 | 37 | ✓ |
| 300 | 315 | `wide` with the hub, delay | 6784c90 | **no figures** | | | | | 51 | |
| 300 | 317 | the same | c787b91 | 1.38 / 1.88 | 0.97 | 0.993 | | 24 | 50 | ✓ |
| 300 | 317 | `wide` with the hub, calm | c787b91 | 0.09 / 0.40 | 0.33 | 0.982 | | 9 | 51 | ✓ |
| 300 | 317 | the same; one crashes, then a tenth lose power, are cut off, and pause | c787b91 | 0.12 / **8.97** | **9.56** | 0.985 | | 12 | 51 | ✓ |
| 300 | 617 | `dense` and `roads`, calm | c787b91 | 0.12 / 0.19 | 0.17 | 0.993 | 1.4–1.9 | 8 | 46 | ✓ |

The figures in bold went badly, and [scale.md](scale.md) says why. With readers, lookups had a p99 of **461 ms** at
0168c69 and **95 ms** at 392dd26. After the tenth came back, 300 machines were healthy within 6 s on `dense`, and 61 s on `wide`.

### The highest rate

    roundhouse bench dense --edges 50M --rate 6M --markets 5 --duration 25s --settle 5s --quality-samples 0 --gateways $G

One run each, of 25 or 30 s. The benchmark checked every result, but quality was not measured except in the first row.

| machines | the log's cores | commit | offered | saved | freshness p50 / p99, s | churn |
|--:|--:|---|--:|--:|--:|--:|
| 100 | 2 | 6303759 | 2.5M | **2.04M** | 6.8 / **14.0** | |
| 30 | 4 | 392dd26 | 2M | 2.00M | 0.11 / 0.19 | 0.35% |
| 30 | 4 | 392dd26 | 4M | **3.74M** | 3.56 / **5.89** | 0.62% |
| 100 | 4 | 392dd26 | 3M | 3.00M | 0.11 / 0.24 | 0.51% |
| 100 | 4 | 392dd26 | 6M | 5.98M | 0.18 / 0.74 | 0.94% |
| 300 | 4 | c787b91 | 6M | 5.99M | 0.14 / 0.37 | 0.69% |

### At the real density

    roundhouse bench dense --edges 330M --rate 500k --duration 60s --settle 25s --quality-samples 0 --gateways $G

One run at f368fb9, on 100 machines with a node each and 192 MiB enforced. One machine lost power and came back with an empty
disk. Every result's graph and half of the matchings were checked, but the graph was too large for the generator's machine to
solve exactly, or for the outside checker.

The last column is an **extrapolation**, and not a measurement.

| | measured: 330M edges, 100 machines | on paper: 2B edges, 600 machines |
|---|---|---|
| a cell | 7.9M edges, 6×7 cells as twins | 7.4M edges, 16×17 cells |
| memory of the fullest worker | 116 MiB | about 155 MiB, as a cell knows 2.4M vertices instead of 1.0M, at 31 bytes each. Allow 256 |
| the busiest worker's traffic, out | 1,200 messages and 10 MB a second | 3,000 messages, as it has 2.5 times the peers, and 4 MB, as it has a sixth of the updates |
| the log's leader, out | 18 MB a second | 37 MB, with four followers instead of two |
| loading | 131 s, and 0.98 of the bound 12 s later | 13 to 27 minutes: the leader sets the rate, and may halve it with five voters |
| healthy after an empty disk returns | 10 s | the same, as a cell is no larger |
| freshness | p50 0.17 s; p99 1.9 s, from the first seconds after the load, when the generator was 0.7 s late too | about 0.3 s at the median |

The next bottleneck is the log's leader, through which every update passes: on two cores it was at 92% with 2M updates a second,
and the median worker at 45%. With four cores it took 6M, and sent 270 MB a second to do so.

### At 2 billion edges, with the auction

    roundhouse node --config config.json --dir /data --id N         # each node, in a memory cgroup of 256 MiB
    roundhouse bench planted --edges 2B --load-part 1/3 --producers 24 --gateways $G        # and 2/3 and 3/3, on three machines
    roundhouse bench roads --depots 3M --duration 600s --gateways $G &                      # from the end of the load on
    roundhouse-check beside --gateways $G --writes writes.jsonl --record run.jsonl --without-routes &
    roundhouse bench planted --edges 2B --duration 300s --settle 0s --readers 10000 --claims 2500 --gateways $G --writes writes.jsonl

**One run** at 140ffa6b, with a hub of 5M and 500k updates/s. The 600 nodes ran on **497 virtual machines** in three zones, with a core for each worker.
Five machines of four cores had the log, with `log_bytes_max` at 6 GiB, and twelve of two cores were gateways. The calm began a minute after the load.
Rows marked ¼ are from another run, with cells of the same size on 144 workers: `--edges 500M --degree 50 --rate 125k`, a hub of 2.5M and 750,000 depots.

| | target | measured | |
|---|---|---|---|
| wrong answers in the calm | none | none in 4,121 results, by the benchmark and by the outside checker | met |
| wrong answers during the faults | none | the benchmark ran out of open files | **not checked** |
| load | 200 s | 524 s, during which we paused one log node five times | **missed** |
| from then to 0.99 | 30 s | under 20 s; 0.997 in the calm | met |
| calm: freshness p99 | 0.3 s | 0.286 s; p50 0.109, worst 1.9 | met |
| calm: pair wait p99 | 0.6 s | 0.36 s for new loads, 0.44 for freed ones | met |
| calm: claims; lookups, p99 | | 0.28 s; 0.06 s | |
| ¼, a real delay of 150 ms: freshness p99 | 1.2 s | 1.17 s | met at ¼ |
| ¼, the same: pair wait p99 | 2 s | 4.3 s; p50 1.5 | **missed** |
| ¼, with the delay, storms of 100,000 pairs and the hub leaving: longest gap | 2 s | 0.57 s; freshness p99 1.19 | met at ¼ |
| a machine loses power: longest gap | 1 s | the record is lost; 0.13 s in a rehearsal on 3×3 cells | met there |
| the leader's zone loses power: longest gap | 2 s | 0.75 s | met |
| a random tenth cut off, with the leader: longest gap | 2 s | 9.5 s | **missed** |
| betweenness, longest between results | 30 s | the record is lost; three gaps that we saw took 1 to 2 s. At ¼ with the delay, 4.3 s | met at ¼ |
| peak memory of a worker | 130 MiB | median 176, most 182 | **missed** |

[real-size.md](real-size.md) has the causes, the profiles, and a run of 1,000 nodes.

### At 2 billion edges

    roundhouse node --config config.json --dir /data --id N         # each node, in a memory cgroup of 256 MiB
    roundhouse bench planted --edges 2B --load-part 1/3 --producers 24 --gateways $G        # and 2/3 and 3/3, on three machines
    roundhouse bench roads --depots 3M --duration 690s --gateways $G &                      # from the middle of the load on
    roundhouse bench planted --edges 2B --duration 120s --settle 1s --gateways $G           # then 275s with faults, and 60s with the delay

**One run** at a8b9cbf, with 2,000,897,371 edges, a hub of 5M and 500k updates/s. The 600 workers ran on **300 one-core virtual machines**
in three zones, as 600 were refused. Five machines of four cores had the log, with `log_bytes_max` at 6 GiB, and twelve of two cores were
gateways. From the end of the calm run on, the network under us also lost links of two to five machines of its own accord.

| | target | measured | |
|---|---|---|---|
| wrong answers | none | none, in the digests of 904 results and the pairs of a sample | met |
| load | 300 s | 474 s | **missed** |
| peak memory of a worker | 160 MiB | median 161, most 170; none was killed | **missed** |
| calm, for 2 minutes and not 10: freshness p99 | 0.3 s | 2.7 s; p50 0.69 s | **missed** |
| pair wait p99 | 0.5 s | 3.4 s | **missed** |
| quality | 0.99, level | 0.920 after the load, 0.938 after the calm, 0.960 after 9 minutes, and rising | **missed** |
| the leader's zone cut off for 60 s: longest gap | 2 s | 3.5 s, and 4.1 s after its return | **missed** |
| healthy after its return | 300 s | 83 s | met |
| the new leader's zone without power for 10 s: longest gap | 2 s | 4.7 s, and 3.3 s after its return | **missed** |
| healthy after its return | 300 s | 62 s | met |
| a random tenth of the machines cut off for 10 s: longest gap | 5 s | 1.4 s, and 3.1 s after its return; the stream ended 7 s into the cut | met in one draw |
| a real delay of 150 ms: pair wait p99 | 2 s | 4.0 s; freshness p99 3.3 s, longest gap 1.7 s | **missed** |
| a storm of 100,000 pairs; weights; the outside checker | | not run | |

Over the whole run with faults, freshness p99 was 6.6 s and pair wait p99 12.3 s. `roads` had a result every 5.6 s at the median and 25 s
at most, and the graphs of all 93 were correct.
[scale.md](scale.md#two-billion-edges) has the causes, and a tenth that went badly in the rehearsal.

## Faults

These figures are of the first matching, and were not measured again on this machine.

    roundhouse bench dense --edges 50M --nodes 128 --rate 500k --settle 10s --quality-samples 1 --duration 60s \
        --fault kill,pause,wipe --victim worker,leader --seed 62

**One run** at 789948f, on the 32-core virtual machine. Every 10 s a worker or the log's leader goes away for 3 s, and a wiped one
returns with an empty disk. All answers were correct, and quality was 0.988.

| fault | longest wait of an update, s | gap between results, s | healthy after its return, s | |
|---|--:|--:|--:|---|
| *target* | *4* | *2* | *60* | |
| worker killed | 0.17 | 0.14 | 3.1 | met |
| worker paused | 0.18 | 0.16 | 0.3 | met |
| worker wiped | 0.17 | 0.15 | 0.8 | met |
| leader killed | 0.85 | 0.82 | 0.3 | met |
| leader paused | 1.08 | 1.05 | 0.2 | met |
| leader wiped | 0.82 | 0.79 | 0.6 | met |

[Healing is slower with the delay](catching-up.md). In [the run *all*](matching-first-figures.md), the cluster was not yet healthy when each next fault
came, and took 10.9 s after the last.

Replay alone (`--twins off`) takes a quarter less CPU, but at 66390d8 a worker's failure then left gaps of up to 3.3 s. On three nodes,
which have no twins, losing the leader left 0.7 to 1.4 s at 726b3ae, and **2.2 s** while the busy machine stalled.
[twins.md](twins.md) has those runs.

### With the hub, storms and faults

These runs [check the answers](../docs/checker.md#last-result), and say little of speed: all nodes, the generator and the checker shared **ten cores**. One run each, at `95db7b2d`, with 64 MiB a node.
The runs with seeds 96 and 142 were at `6a427799` and `65e6f237`, on twelve cores.

    roundhouse bench GRAPH --edges 50M --hub both --storm-every 8s --rate 200k --duration 50s --settle 3s --quality-samples 1 \
        --fault kill,pause,wipe --victim worker,leader --fault-every 7s --followers 2 --seed N

| graph, seed | nodes | faults | results | peak, MiB | load, s | freshness p50 / p99, s | longest gap, s | quality, exact |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| `dense`, 91 | 160 | 7 | all 76 correct | 39.5 | 54 | 1.79 / **8.08** | **6.40** | 0.91, 0.94 |
| `dense`, 96 | 160 | 7 | all 236 correct | 41.1 | 28 | 0.46 / **3.43** | **2.90** | 0.93, 0.96 |
| `dense`, 142 | 160 | 7 | all 386 correct | 43.1 | 15 | 0.22 / **2.49** | **2.11** | 0.93, 0.96 |
| `wide`, 92 | 360 | | **507 at 49.7M edges** | 51.8 | | | | |
| `wide`, 93 | 480 | 5 | all 29 correct | 45.3 | 178 | **25** / **35** | **16.1** | 0.91, 0.90 |

So `wide` with its hub needs more nodes than it did with the first matching, which [ran it on 307](#on-real-machines).
The two results of it that were solved exactly had an `upper_bound` 1.35 times the maximum. So at full size too, it is mostly the bound that is poor.

## Against others

The auction, on three nodes of 8 GiB, beside the strongest peer for `dense` at 50M edges. Both ran on the same 32 cores, in the later sitting of [Large nodes](#large-nodes).

| | updates a second: freshness p99 | load | quality | memory | saves the updates |
|---|---|--:|--:|--:|---|
| Roundhouse, f3648b80, its run on a quiet host | 10M: 0.43 s | 5.7 s | 0.89 of its bound or more | 1.0 GiB | on three nodes |
| `feedback`, one run | 8M: 0.47 s · 10M: 1.00 s | 10.7 s | 0.842 | 5.9 GiB | no |

So with a p99 under a second the two take **about the same rate**. The target is 1, and then 2.

With weights and capacities, the peers are NetworKit's dynamic b-Suitor and OR-Tools' min-cost flow, which get the very same writes. One run shortly before db0dced5, on eight busy cores:

    peers/weighted.sh weighted-dense --edges 2M --rate 50k --duration 20s --nodes 3 --memory 1GiB --seed 7

| | share of the optimum, at four batches | CPU-s a million updates | a result |
|---|--:|--:|---|
| Roundhouse | 0.997, 0.991, 0.988, 0.990 | 21, on all nodes | within 78 ms at p99, saved on three nodes |
| b-Suitor | 0.927, 0.927, 0.929, 0.931 | 1.4, for its own calls alone | after each update, in one process |
| OR-Tools | 1 | | 2.2 to 2.5 s on one core, from scratch |

The rest of this section is of the first matching, and was not measured again.

    peers/compare.sh                      # all six at 50M edges, one after another; or name some
    cargo run --release --manifest-path peers/Cargo.toml -- feedback --edges 50000000 --rates 500000,4000000 --threads 32

All get the `dense` graph and its stream, with bookings that take their own pairs, and every matching is checked. The four peers
have every advantage: one process, no disk, no HTTP, no cap on memory, and a clock that runs only while they work. The clusters
share their cores with the generator.

| | what it does | cores |
|---|---|--:|
| Roundhouse, and its baseline a88f6ba | 128 nodes of 64 MiB, with a replicated log and twins | 32 |
| `differential` | differential-dataflow 0.26 keeps up a greedy matching of the graph, as a fixed point of proposing and accepting | 32 |
| `feedback` | the same, but each matching is fed back, and only the edges between free vertices enter the fixed point | 32 |
| `greedy` | applies the batch to lists of neighbours, and then gives each load its first free carrier, from scratch | 1 |
| `exact` | applies the batch likewise, and then runs Hopcroft–Karp from scratch | 1 |

**One run** of each, in turn, on one 32-core virtual machine that ran nothing else, with the engine of 62e31a8. Each rate lasted
10 s, and 3 s for `feedback`.

| | updates a second: freshness p99 | load | quality | churn | memory |
|---|---|--:|--:|--:|--:|
| Roundhouse | 500k: 0.39 s · **1.5M: 0.41 s** · 3M: 3.2 s | 14.5–21.3 s | 0.985–0.989 | 0.16–0.39% | |
| baseline | 500k: 0.41 s | 35.7 s | 0.961 | 0.08% | |
| `differential` | 10k: 0.59 s · 20k: 1.1 s · **30k: 2.0 s** · 40k: 2.8 s | 4.7 s | 0.815 | 0.04–0.49% | 9.0 GiB |
| `feedback` | 500k: 0.06 s · **4M: 0.32 s** · **8M: 1.1 s** · 16M: 3.7 s | 14.4 s | 0.840 | 0 | 8.1 GiB |
| `greedy` | 500k: 0.30 s · 1.5M: over 4 s | 8.6 s | 0.872 | 0.62% at 500k | 3.1 GiB |
| `exact` | 500k: over 11 s | 34.7 s | 1 | 34% | 4.0 GiB |

- **Against `differential`, Roundhouse takes at least 75 times the rate at 0.4 s, and at least 30 times at 2 s.** The target was
  ten. The host took CPU from the machine during differential's turn, so these ratios use its better figures from a trial of 3 s a
  rate: 0.13 s at 5k, 0.55 s at 20k and 2.1 s at 50k.
- **Against `feedback`, the ratio was the other way: it took 2.7 times our rate at 0.4 s, and 5 times at 2 s.** It keeps a maximal
  matching of 0.84, in one process, and saves nothing.
- Ours is the highest rate that was *shown* in this run. At 3M the one generator was itself 3.2 s late, and no rate between was
  tried. The baseline was tried at 500k only.
- The peers' quality is that after their last rate, and their memory includes about 1 GiB of generator.

**Where one machine is the better choice.** If the graph fits in its memory, nothing has to survive a crash, and about 0.85 of the
maximum will do, then `feedback` is as fresh and as fast as a cluster on the same cores, and `greedy` takes 500k updates a
second on a single core. If the graph has a few million edges and the pairs may be reshuffled in every result, `exact` gives the
true maximum every second or two. Roundhouse is for a matching that must be near the maximum, stable, fresh and durable at once,
or a graph that fits on no machine. [peers.md](peers.md) says how the peers were tuned.

## Betweenness

    roundhouse bench dense --edges 50M --rate 500k --routes roads --depots 3M --nodes 128 --round-delay 150ms \
        --duration 40s --quality-samples 0 --fault kill --victim routes --fault-every 24s --seed 2
    roundhouse bench hubs --depots 3M --nodes 128 --round-delay 150ms --duration 30s

Each row is one run with 5,000 route updates a second: `roads` on 32 idle cores, and `hubs` on busy ones. Every result's graph was checked.

| 3M vertices | commit | between results, median / most | an update's wait, median / most | rounds, warm / cold | peak memory | the matching's p99 |
|---|---|--:|--:|--:|--:|--:|
| *target* | | *30 s* | *60 s* | *12 / 40* | | *2 s* |
| `roads` beside `dense`, two of its workers killed in turn | b3e4a7d | 5.9 / 17.3 s | 13.6 / 23.0 s | 12 / 36 | 46 MiB | 1.74 s |
| the same, seed 88 | e3eef4a | 4.0 / 16.3 s | 14.8 / 26.3 s | 12 / 36 | 46 MiB | 1.55 s |
| with `--settle 5s --duration 50s --fault-every 30s`, seed 1 | 92db39b | 5.2 / 18.3 s | 16.3 / 31.4 s | 12 / 36 | 45 MiB | **2.54 s** |
| the same, seed 2 | 92db39b | 5.3 / 13.8 s | 9.5 / 18.3 s | 12 / 36 | 46 MiB | **2.31 s** |
| the same, seed 3 | 92db39b | 5.3 / 18.2 s | 15.9 / 30.1 s | 12 / 36 | 46 MiB | **2.14 s** |
| `hubs` alone, seed 1 | 858f1db | 3.3 / 8.2 s | 5.9 / 11.7 s | 12 / 35 | 39 MiB | |
| the same, seed 3 | 858f1db | 3.2 / 8.0 s | 5.3 / 11.4 s | 12 / 35 | 36 MiB | |
| the same for 45 s, seed 2 | 6784c90 | 2.8 / 7.4 s | 4.9 / 10.2 s | 12 / 35 | 39 MiB | |

The matching passes its 2 s only when the stream starts right after its load, and then only in the first twelve seconds, while it
is still growing. No later second of any run passed 2 s, the eight kills included. On 300 machines, with a real delay and no
fault, its p99 was 1.98 s. `roads` is not the cause: with `--settle 5s --duration 30s` and no fault, on d9f4345 and a very busy
machine, the p99 was 3.35 s beside it and 3.13 s without it, in one run each.

### Work for a change

    accuracy FAMILY --vertices 3000000 --grid 4x5 --own-nodes --updates 1,100,100,100,1000 --first-seed SEED

These are CPU-s of twenty cells in one process, on an otherwise idle AMD EPYC. The two commits ran in turn, with three seeds each. `small-world` had two seeds, and the load one.

| 3M vertices | 0.1.0 | becae5f7 | target |
|---|--:|--:|---|
| `tiered`, cold | 175–191 | **150–165** | 0.4 of 0.1.0's, missed at 0.79 |
| the same, 100 changes | about 200, on a busy machine | 8.2–11.2 | 0.1 of cold, met at 0.05–0.07 |
| the same, 1,000 changes, once | | 13.4 | |
| new names in its top 1,000 after 1 / 100 changes | 38, in an earlier run | 0 / 0–1 | 2, met |
| its load, with `--chunk 1000000` | 1,600, on a busy machine | **340 for four of its five jobs**, when the run was stopped | 350, missed |
| `small-world`, cold | stopped at 210 | 305 | |
| the same, 100 changes | | 14.9–16.2 | 0.1 of cold, met at 0.05 |
| `roads`, cold | 41–58 | 33–44 | |
| the same, 100 changes | 17.4–23.7 | 8.4–16.3 | 0.5 of 0.1.0's; the medians give 0.49, and the worst job 0.93 |

Two seeds agree on 0.965 to 0.971 of `tiered`'s top 1,000, where those of 0.1.0 agreed on 0.956 to 0.963. On `small-world` they agree on 0.960, and on `roads` on 0.999.
A job of 100 changes takes 21 rounds on `tiered` and 25 on `small-world`. On `roads` it takes **13, where 0.1.0 took 12**.
A batch of many thousands of changes searches all pairs again. The journal has the designs for [pairs](betweenness-revisions.md) and for [roads](betweenness-sweeps.md).

### Graphs that do not contract, and full clusters

These are single runs at commits 6895ea5 to 59704c4, on three busy cores. [The journal](betweenness-disk.md) has what came before.

    accuracy tiered --vertices 3000000 --grid 4x5 --own-nodes --truth pairs:600000,pairs:600000 --updates 125000

| 3M vertices, twenty cells in one process | samples | recall | target | the reference, and how its halves agree | rounds, warm / cold | CPU-s, cold |
|---|--:|--:|--:|--:|--:|--:|
| `tiered`, with up to 1,000,000 pairs | 1,000,000 pairs | 0.969 | 0.95 | 1,100,000 pairs, 0.962 | 16 / 41 | 250 |
| `tiered`, with up to 640,000, as now | 640,000 pairs | 0.966 | 0.95 | 1,200,000 pairs, 0.960 | – / 41 | 202 |
| `tiered-shortcuts` | 539,950 pairs | 0.952 | 0.95 | 650,000 pairs, 0.932 | – / 41 | 258 |
| `small-world` | 109,500 pairs | 0.959 | 0.90 | 400,000 pairs, 0.967 | – / 65 | 308 |
| `grid`, which is `rough` | 60 sources | | | a closed form: largest error 0.00001 | – / 67 | 370 |
| `roads` | 4,100 sources | see below | 0.97 | | 12 / 36 | 61; 18 to 24 warm |
| `roads` of 5.4M, which fills the cells | 2,050 sources | not measured | 0.97 | | – / 65 | 90 |

The reference is the workload crate's, and shares no code with the engine. Its own noise lowers these recalls.

On twenty one-core machines of 256 MiB, with a real delay of 150 ms and up to 1,000,000 pairs (0b90af0), `tiered` had **a result every
32.3 s, which misses the target of 30**, in 16 rounds warm. The limit of 640,000 came after that, and has not been timed there. On three
busy cores the load of `bench tiered --depots 3M --nodes 128` **did not end**: one job took 239 s, and a write got 429 until the benchmark gave up.
That is slowness and no hang. A load is cut into jobs of about a million edges, each of which searches the whole graph so far, and twenty cells were sharing
three cores. At 2f93bb23, a tenth of it on twelve nodes and the same three cores, with other work on them, loaded in 93 s for 237 CPU-s, and then had a result every 16 s.

| real clusters at 64 MiB, with 500 updates a second | nodes | method | recall | between results | rounds, warm | peak memory |
|---|--:|---|--:|--:|--:|--:|
| Moscow, 404,000 vertices, against exact scores | 3 | contraction | 0.996 | 4 s | 9 | 42 MiB |
| the same | 4, 5 and 9 | contraction | 0.996, 0.996, 0.997 | 3 s | 9 | 40 MiB |
| a weighted grid of 597,000 edges; two other seeds agree with a third on 0.960 and 0.967 | 3 | contraction | | 6 s | 10 | 50 MiB |
| `tiered`, 150,000, beside a matching at 200,000 updates a second on the same three cores | 3 | pairs | | 11 s, at most 17 | 9 | 44 MiB |
| `tiered-shortcuts`, 300,000, with a node killed every 8 s | 3 | pairs | | 16 s, at most 31 | 9 | 47 MiB |

A sweep over families and sizes, on three cells, looks for cliffs. The last size is near what three nodes of 64 MiB hold. Each entry is how
well two seeds agree on the top 1,000, which is less than the recall of either, and the method: **c**ontraction, **p**airs, **s**ources or exact.

    accuracy FAMILY --vertices N --shared-mib 16 --seeds 2        # and 12 for the last size

| family, at becae5f7 | 50,000 vertices | nearly full | its vertices | the same before samples were cut | and just after, at 10d8e5c3 |
|---|--:|--:|--:|--:|--:|
| `roads` | 0.996 c | 0.998 c | 520,000 | 0.998 | |
| `airports` | 0.964 c | 0.975 c | 520,000 | 0.975 | |
| `nearest` | 0.962 c | 0.904 c | 210,000 | 0.890 s | 0.877 |
| `grid` | 0.966 s, rough | **0.423** s, rough | 340,000 | 0.718 | 0.365 |
| `hubs` | 0.990 s | 0.989 s | 480,000 | 0.987 | 0.988 |
| `tiered` | 0.981 p | 0.984 p | 440,000 | 0.982 | 0.969 |
| `tiered-meshed` | 0.967 p | **0.948** p | 190,000 | 0.961 | 0.934 |
| `tiered-shortcuts` | 0.968 p | 0.956 p | 440,000 | | |
| `tiered-legs` | 0.964 p | 0.957 p | 440,000 | 0.938 | 0.906 |
| `small-world` | 0.961 p | **0.924** p | 340,000 | 0.953 | 0.923 |
| `islands` | 0.975 s | **0.865** s, rough | 270,000 | 0.912 | 0.865 |
| `alliances` | 0.986 p | **0.904** p | 300,000 | 0.943 | 0.902 |
| `ring`, a small world without hubs | 0.834 p | **0.399** p, rough | 300,000 | 0.602 | 0.400 |

Samples were cut so that jobs [catch up](bugs/betweenness-slow-to-catch-up.md) and [keep no write waiting](bugs/nearly-full-routes-429.md)
where nodes share cores. **The six families in bold have not got that accuracy back.** The grid's figures are mostly luck: its best thousand differ by half a percent,
and before the cut three seeds also agreed with each other on only 0.30 and 0.33. [The journal](bugs/small-graphs-lost-their-samples.md) has recalls against exact scores.

    accuracy tiered-legs --vertices 300000 --print-graph > legs.csv
    python3 peers/kadabra.py legs.csv TRUTH.csv SEED 0.0025
    accuracy tiered-legs --vertices 300000 --first-seed SEED --truth TRUTH.csv

| `tiered-legs`, which has no weights: three seeds, side by side on one thread each | samples | recall | CPU-s |
|---|--:|--:|--:|
| Roundhouse, cold, on three cells | 171,000 | 0.973, 0.968, 0.965 | 7.3, 9.1, 8.9 |
| NetworKit's KADABRA, without reading the graph | 294,000 to 314,000 | 0.963, 0.962, 0.969 | 32.3, 25.7, 30.3 |

That is 0.23 to 0.35 of its CPU (target 0.5). The truth is the mean of eight other seeds of Roundhouse.

**A contraction could be most of a cold job, and then be thrown away.** `accuracy tiered --vertices 1000000 --grid 4x5 --own-nodes` took 910 CPU-s at 89a69c8a on a
very busy machine, or 45 for each cell. Its core of 693,000 edges only just counts as small, so it is searched, with a seventh of it in memory, and
found to rank badly. The 229,000 pairs that give the result take about a tenth of the time. A network of hubs now [tries pairs first](betweenness-even-pairs.md#the-first-job), which took that job from 397 CPU-s to 45.

### Earlier figures

These are from before graphs were searched on the disk. The way that roads are searched has not changed since.

Small clusters, with `bench dense --routes SHAPE --depots N --routes-rate 500` and a small matching. One run each, on a busy
machine, at 31e11d6 (the first two) and 277cbbe:

| shape | nodes | between results, median / most | rounds, warm | `error_bound` | peak memory |
|---|--:|--:|--:|--:|--:|
| `small-world`, 100k | 8 | 5.0 / 6.7 s | 10 | 0.003 | 26 MiB |
| `grid`, 60k | 3 | 6.7 / 8.5 s | 10 | 0.002 | 32 MiB |
| `small-world`, 200k | 3 | 5.0 / 5.6 s | 11 | 0.006 | 41 MiB |

Accuracy and work are measured in one process, by `cargo run --release -p roundhouse-betweenness --example accuracy`, at commits
31e11d6 to c1f4f49, and for roads and cities 7981cea, on a busy machine. Only the CPU times depend on that.

    accuracy roads --vertices 3000000 --grid 1x1 --make-truth 32768 --first-seed 101 > half-1.csv      # and 102 for half-2.csv
    accuracy roads --vertices 3000000 --grid 4x5 --own-nodes --truth half-1.csv,half-2.csv --seeds 3 --updates 100,25000

| graph | seeds | recall of the top 1,000 | target | `error_bound` | over the 1,000th score | truth |
|---|--:|--:|--:|--:|--:|---|
| `roads`, 3M | 12 | 0.972–0.998 | 0.97 | about 0.0036 | 0.04 | two samples of 32,768, which agree on 0.989 |
| Bremen, 33k, three cells of 12 MiB | 12 | 0.983–0.995 | 0.97 | about 0.006 | 0.16 | exact |
| the same with `--one-way 10`, on three cells, at becae5f7 | 3 | 0.987–0.994; of its edges 0.992–0.996 | 0.97 | 0.006–0.008 | 0.2 | exact |
| Seattle, 147k, three or four cells of 12 MiB | 24 | 0.981–0.998 | 0.97 | about 0.004 | 0.09 | exact |
| the same on one cell | 12 | 0.981–0.998 | 0.97 | about 0.004 | 0.09 | exact |
| `hubs`, 3M | 3 | 0.963–0.966 | 0.90 | 0.0043 | 3.3 | two samples of 49,152, which agree on 0.980 |
| `airports`: roads and 3,000 air hubs, 3M | 3 | 0.938–0.982 | 0.90 | 0.005 | 0.23 | two samples of 49,152, which agree on 0.978 |

The large samples come from this same code under other seeds. No error passed its bound, which on `roads` is a thirteenth of the
worst-case one. A job of 100 updates on `roads` takes 7.0% to 8.3% of a full contraction's work (target 10%). On the 64 cells that
600 nodes give it, `roads` takes 13 rounds warm and 37 cold, and a warm job takes 0.26 CPU-s and 11 MB of messages for each cell.

    peers/betweenness.sh FOLDER SEED

| one refresh of `roads`, 3M | runs | CPU-s | recall, mean and range | largest error | memory |
|---|--:|--:|--:|--:|--:|
| Roundhouse, without its network: cold / warm | 12 | 38–46 / about 21 | 0.989, 0.972–0.998 | 0.0012–0.0023 | 34 MB a cell |
| NetworKit 11.3 `EstimateBetweenness`, 512 samples | 4 | 1,923–2,082 | 0.982, 0.973–0.995 | 0.0056–0.0090 (three runs) | 1.6–3.4 GiB |

One of NetworKit's runs was beside these, and three beside an earlier version. That is under a fortieth of its CPU cold (target a
twentieth), for a third of the error. Recall is better on average but **not in every run**: two stretches of road tie for the last
27 places to within 0.4%, and [twice the samples](betweenness-bound.md) do not part them.

A job that changes no route takes 2 rounds, and so does any job on up to about 2,000 edges. Up to 4,096 vertices it mostly takes 4
([small graphs](betweenness-small.md)).

## Connectors

    deploy/package.sh && pip install './python[test]'
    ROUNDHOUSE_BIN=dist/roundhouse python python/benchmarks/connectors.py kafka    # or postgres

One connector carries a backlog into three nodes of 512 MiB, until a published result has the source's digest. The broker or Postgres, the
connector and the nodes shared three cores of a busy machine. Each Kafka record is one update, and the broker is Tansu, which serves from memory.
These runs are from before the connectors were mended. `from-postgres` now reads a table once more before its snapshot, which has not been timed.

| from | target | updates a second, in each run | the connector's CPU, for a million | its memory | commit |
|---|--:|--:|--:|--:|---|
| Kafka, JSON | 500,000 | 738,000; 780,000; 766,000 | 1.0 s | 83 MiB | 76f83fd |
| the same, into 12 nodes of 64 MiB on those cores | | 414,000 | 0.9 s | 88 MiB | 76f83fd |
| Kafka, CSV | 500,000 | 746,000 | 0.9 s | 86 MiB | 24e3069 |
| Kafka, Debezium without schemas | 500,000 | 507,000 | 1.6 s | 90 MiB | 24e3069 |
| Postgres, the snapshot | 100,000 | 985,000; 1,007,000 | 0.4 s | 19 MiB | 76f83fd |
| Postgres, transactions of 100 rows | 100,000 | 491,000; 490,000 | 1.2 s | 21 MiB | 76f83fd |
| Postgres, transactions of one row | 100,000 | 141,000 | 6.1 s | 16 MiB | 24e3069 |

## What BENCHMARKS.md had until release 0.3.0

All nodes and the generator shared one virtual machine with 32 cores, and every answer of every run that finished was correct. The rows are those of `peers/rows.py`.
A cell lists its runs in order, each with a new seed. Release 0.1.0 is commit 5c9c6afd. Figures in bold missed the target of their time, and a dagger † marks a run that waited over 100 s for the host's processors.
The exact method came later, so the cities here were matched by the auction.

### The auction

#### Beside 0.1.0

These are of 96a68fa4, with seeds 1141 to 1143. Its second run of `claims` waited 1,047 s for the host, and no run of 0.1.0 waited over 10 s. No node passed 47 MiB.

| at 150 ms a round | target | that commit | 0.1.0 |
|---|--:|--:|--:|
| `claims`, 2,500 a second on `dense`: freshness p99, s | 1.0 | 0.84, **1.44**†, 0.85 | 2.05, 2.20, 2.80 |
| pair wait p99, s | 1.5 | 1.48, **2.17**†, 1.47 | 2.35, 2.29, 2.90 |
| a claim's answer, p99, s | 1.5 | 0.87, **1.56**†, 0.87 | 2.13, 2.26, 2.90 |
| proved share, median | | 0.982, 0.974†, 0.980 | 0.971, 0.970, 0.964 |
| churn, % of the pairs a second | 1.5 times 0.1.0's | 1.75, **1.99**†, **2.10** | 1.19, 1.24, 1.33 |
| load, s | | 28, 40†, 28 | 38, 38, 38 |
| `storm`, up to every pair deleted each 3 s: longest gap, s | 1.0 | 0.56, 0.66, 0.59 | 3.61, 3.07, 3.62 |
| freshness p99, s | 1.5 | 1.23, 1.46, 1.28 | 4.83, 5.78, 4.85 |
| pair wait p99, s | | 2.01, 2.04, 2.10 | 4.84, 5.78, 4.87 |
| most rounds for a result | 10 | 3, 3, 3 | 14, 14, 14 |
| proved share, median | | 0.947, 0.943, 0.939 | 0.948, 0.947, 0.943 |
| that of the worst result | | 0.51, 0.51, 0.51 | 0.93, 0.93, 0.92 |
| churn, % of the pairs a second | 1.5 times 0.1.0's | **10.9, 10.9, 11.6** | 1.6, 1.5, 1.6 |

| without the delay | target | that commit | 0.1.0 |
|---|--:|--:|--:|
| `dense`: freshness p99, ms | 80 | 60, **177**†, 62 | 141, 138, 175 |
| pair wait p99, ms | 200 | 138, **257**†, 140 | 143, 148, 218 |
| proved share, median | | 0.997, 0.997†, 0.996 | 0.995, 0.995, 0.995 |
| churn, % of the pairs a second | 1.5 times 0.1.0's | **1.61, 1.67**†, **1.87** | 0.84, 0.89, 1.01 |
| CPU-s a million updates | 8 | **18.3, 23.1**†, **19.0** | 12.5, 13.0, 14.0 |
| load, s | 4 | **5.8, 6.2**†, **5.8** | 7.9, 8.6, 9.0 |

So it publishes two and a half times as often as 0.1.0, and pays with CPU and churn. [The journal](runtime-cost.md#each-target) holds each miss of speed against the hardware's limit.

#### Faults on 128 nodes

In `faults`, a node goes away for 3 s in every 10, under the stream of `dense`. This is one run of 96a68fa4 with seed 1141, in which all 1,892 results were correct.

| killed; paused; back with an empty disk | target | a worker | the log's leader |
|---|--:|--:|--:|
| longest gap between results, s | 2 | 0.05; 0.05; 0.08 | 0.74; 1.01; 0.76 |
| healthy after its return, s | 60 | 0.4; 0.1; 1.0 | 0.3; 0.2; 0.7 |

#### Quality, weights, hubs and offers

These targets were **missed** when they were last measured, in one or two runs each. [The journal](#the-auction-beside-the-first-version) has the whole tables with their commits, and a comparison with the first version.

| row | target | measured |
|---|--:|--:|
| `delay`: share of the maximum at the end of the stream | 0.985 | **0.984**†, 0.991† |
| from the end of the load to 0.99, s | 15 | **over 15**†, 10† |
| `recovery`, where storms delete every pair: proved share 2 s after one; after 4 s | 0.90; 0.95 | **0.63; 0.89** |
| `wide-delay`, with a hub of 5M edges on 400 nodes: share of the maximum at the end | 0.99 | 0.993, **0.986**† |
| proved share of its worst result | 0.97 | **0.960, 0.945**† |
| its freshness p99, s | 2 | **2.5, 5.9**† |
| CPU over that of `dense`: `weighted`; `wide`; `offers`† | 1.5; 2.5; 1.2 | **1.6; 2.9; 1.4** |
| `offers`†: freshness p99, s | 1.2 times `dense`'s | **0.18** |

A result is published as soon as it is proved to be within 2+ε, so the first after such a storm has about half of the pairs.
On small graphs, four families [lose over 0.005](auction.md#it-became-the-default-without-meeting-every-condition) of 0.1.0's quality at 150 ms a round.
On a grid of under nine cells, a very large change can take [dozens of rounds or more](../docs/known-issues.md#the-matching-and-betweenness), against a target of 10.

#### A few large nodes

Each node may use 8 GiB. These are of 99b3fffa, with seeds 1111 to 1113. The third run of `three` on 0.1.0† was stopped at its time limit.

| | target | that commit | 0.1.0 |
|---|--:|--:|--:|
| `one` node, 12M edges, offered 4M a second: updates saved a second | 4M | 4.00M, 4.00M, 3.99M | 0.29M, 0.39M, 0.33M |
| freshness p99, s | 1 | 0.18, 0.18, 0.31 | 35, 34, 35 |
| `three` nodes, 50M edges, 500,000 a second: freshness p99, s | 2 | 0.06, 0.07, 0.19 | 2.0, 2.5 |
| proved share, median | | 0.994, 0.997, 0.988 | 0.966, 0.970 |
| CPU-s a million updates | | 13.3, 8.8, 14.8 | 7.2, 7.3 |
| load, s | 4 | **5.6, 5.5, 7.4** | 30, 29 |

With text ids, on three nodes with 5M edges (`uuids` against `numbers`), the target is half the rate at the same freshness.
Loading runs at **0.41 to 0.45** of the rate, an update takes twice the CPU, and freshness p99 is **65, 47 and 70 ms** against 39, 36 and 39.

#### Costs

In `city`, five cars to four loads drive about, and the matching minimises the time to the pickups. In `city-short` there are four to five.
Both have 250,000 edges and 50,000 updates a second on three nodes, and are held against an exact solver: 5 s after the load, and at the worst of three results in the stream.
The runs are of 753aaae5 with seed 1101 and, but for the last row, of 9b08b654 with 1131.

| | mean cost over the best's, after the load | in the stream | pairs fewer than the best, after the load | in the stream | the same for greedy, at best |
|---|--:|--:|--:|--:|--:|
| *target* | *1.01* | *1.04* | *0* | | |
| `city` | 1.000, 1.000 | 1.009, 1.015 | 0, 0 | 34, 43 | 213, 208 |
| `city-short` | 1.000, 1.000 | 1.001, 1.007 | 0, 0 | 92, 65 | 305, 224 |
| `city --memory 64MiB` | 1.001, 1.001 | 1.000, 1.005 | 0, 0 | 69, 68 | 197, 225 |
| `city-short --memory 64MiB` | 1.010 | 1.013 | **55** | 107 | 286 |

These graphs have no `switch_cost`, and 39% to 61% of their pairs change in a second.

### Beside differential-dataflow, NetworKit and OR-Tools

    peers/rows.py fastest
    MIMALLOC_PURGE_DELAY=-1 cargo run --release --manifest-path peers/Cargo.toml -- \
        feedback --threads 32 --edges 50000000 --rates 8000000,10000000,12000000 --seconds 3

`feedback` keeps a maximal matching with differential-dataflow, in one process that saves nothing. It is the fastest of [four peers](peers.md), and its clock runs only while it works.
It took turns with 96a68fa4 on `dense`, with seeds 1141 to 1143. It has only two runs, and its share is from [an earlier run](#against-others).

| | updates a second | freshness p99, s | quality | CPU-s a million | load, s |
|---|--:|--:|--:|--:|--:|
| *target* | *10M* | *1* | | *2* | *4* |
| Roundhouse, on three nodes of 8 GiB | 10M offered; 9.95M, 9.92M, 9.97M saved | 0.32, 0.72, 0.44 | proved 0.92, 0.91, 0.91 | **3.1, 3.0, 2.9** | **6.0, 7.4, 5.7** |
| `feedback` | 8M | 0.42, 0.47 | 0.84 of the maximum | | 10.8, 11.2 |
| | 10M | 1.09, 1.14 | | | |

So Roundhouse takes at least `feedback`'s rate with a p99 under 1 s, which meets the first target. The second, of twice that rate, is **missed**. The streams lasted only 3 to 4 s.

    peers/weighted.sh weighted-dense --edges 2M --rate 50k --duration 10s --settle 5s --nodes 3 --memory 1GiB --quality-samples 1

With weights and capacities, the peers get the very same writes. These are of 28c70786, with seeds 1121 to 1123.

| | share of the optimum, at the end | CPU-s a million updates | a result |
|---|--:|--:|---|
| Roundhouse | 0.990, 0.990, 0.990 | 39, 30, 43, on all nodes | within 36, 32, 75 ms at p99, saved on three nodes |
| NetworKit 11.3's dynamic b-Suitor | 0.926, 0.928, 0.925 | 1.4, 0.9, 1.2, for its own calls alone | after each update, in one process |
| OR-Tools 9.15's min-cost flow | 1 | | in 3.1, 2.0, 2.4 s on one core, from scratch |

If the graph fits one machine and nothing must survive a crash, these are simpler. Roundhouse is for a matching that must be near the best, fresh and durable at once.

### Betweenness beside 0.1.0

`roads --duration 20s` has 3M depots and 5,000 updates a second, on 128 nodes of 64 MiB at 150 ms a round. These are of 99b3fffa, with seeds 1111 to 1113.

| | target | that commit | 0.1.0 |
|---|--:|--:|--:|
| longest time between results, s | 30 | 3.8, 3.7, 3.7 | 15.9, 4.7, 18.6† |
| an update's longest wait, s | 60 | 7.2, 7.1, 7.2 | 19.1, 9.3, 18.7† |
| rounds of a job in the stream; in the load | 12; 40 | **13; 45 to 46** | 12; 36 to 45 |
| load, s | | 56, 57, 62 | 92, 50, 86† |

Accuracy and work are measured in one process, by `cargo run --release -p roundhouse-betweenness --example accuracy`. They were last measured at becae5f7, and the recalls at 3M vertices before it.
[The journal](#betweenness) has each command, and more families. In nearly full clusters, [six of those](#graphs-that-do-not-contract-and-full-clusters) **miss** the accuracy that they had before their samples were cut.

| | target | measured |
|---|--:|--:|
| recall of the top 1,000: `roads`, 3M vertices | 0.97 | 0.972 to 0.998 |
| `tiered`; `small-world` | 0.95; 0.90 | 0.966; 0.959 |
| Bremen with one-way streets, against exact scores | 0.97 | 0.987 to 0.994 |
| new names in the top 1,000 of `tiered` after one change | 2 | 0 |
| CPU of a job of 100 changes over a cold one: `tiered`; `small-world` | 0.1 | 0.05 to 0.07; 0.05 |
| CPU over 0.1.0's: such a job of `roads`, median and worst | 0.5 | 0.49, **0.93** |
| a cold job of `tiered` | 0.4 | **0.79** |
| CPU-s to load `tiered` | 350 | **340 for four of its five jobs** |
| CPU over NetworKit's KADABRA at equal recall | 0.5 | 0.23 to 0.35 |

### The run of 2 billion edges on 497 machines

    roundhouse node --config config.json --dir /data --id N         # each node, in a memory cgroup of 256 MiB
    roundhouse bench planted --edges 2B --load-part 1/3 --producers 24 --gateways $G        # and 2/3 and 3/3, on three machines
    roundhouse bench roads --depots 3M --duration 960s --gateways $G &                      # from the end of the load on
    roundhouse-check beside --gateways $G --writes writes.jsonl --record run.jsonl --without-routes &
    roundhouse bench planted --edges 2B --rate 500k --duration 300s --settle 0s --readers 10000 --claims 2500 --gateways $G --writes writes.jsonl --trail trail

**One run** at 89d7e3d7, with a hub of 5M. The 600 nodes ran on **497 virtual machines** in three zones, with a core for each worker.
Five machines of four cores had the log, with `log_bytes_max` at 6 GiB, and twelve of two cores were gateways. Their speeds differed, and their traffic passed through tunnels on their own cores.
The calm began four minutes after the load. Four more trials of 45 to 120 s followed, with the same traffic.

| | target | measured | |
|---|---|---|---|
| wrong answers, faults included | none | none in 8,082 results; the outside checker passed all five trials | met |
| load | 200 s | 317 s | **missed** |
| from then to 0.99 | 30 s | 7 s; 0.997 in the calm | met |
| calm: freshness p99 | 0.3 s | 0.18 s; p50 0.10, worst 1.2 | met |
| calm: pair wait p99 | 0.6 s | 0.30 s | met |
| calm: claims; lookups, p99 | | 0.19 s; 0.07 s | |
| a real delay of 150 ms: freshness p99 | 1.2 s | 1.57 s; p50 0.92. After the first three seconds, the worst was 1.28 | **missed** |
| the same: pair wait p99 | 2 s | 2.25 s, of 194 waits; p50 1.4 | **missed** |
| with the delay, storms of 100,000 pairs and the hub leaving: longest gap | 2 s | 0.58 s; freshness p99 1.22 | met |
| a machine loses power: longest gap | 1 s | 0.18 s | met |
| the leader's zone loses power: longest gap | 2 s | 0.73 s | met |
| a random tenth cut off, with the leader and both replicas of a cell: longest gap | 2 s | 4.2 s; freshness 5.2 at worst | **missed** |
| betweenness, longest between results, faults included | 30 s | 12.2 s; p50 1.4. While a new graph of 3M depots was being loaded, 30.2 | met in the stream |
| peak memory of a worker | 130 MiB | median 177, most 187 | **missed** |

Every result's digest and bound were checked. That its pairs are edges was checked for a sample of the loads, and for all in each trial's first and last result. So were 87% of the lookups with a tenth cut off, and 99% or more otherwise.
Of betweenness, only the graphs were checked. [journal/real-size.md](real-size.md) has the causes, the profiles, and a run of 1,000 nodes.

### Tools, and other targets

    ROUNDHOUSE_BIN=target/release/roundhouse python python/benchmarks/calls.py --edges 5000000 --ids number    # or text
    ROUNDHOUSE_BIN=dist/roundhouse python python/benchmarks/connectors.py kafka --updates 1500000            # or postgres

These are single runs on four cores of a busy machine, and the connectors had the dev profile, so the times are upper bounds.
The journal has every [call](users-calls.md#all-calls-after-these-changes) and [connector](connectors.md#all-four-against-their-limits), with what limits it.

| | with numbers | with UUIDs |
|---|--:|--:|
| 5M edges on three nodes: `load` of CSV; of Parquet; Python's `insert`, s | 11; 11; 16 | 24; 27; 25 |
| `backup`; `restore`, s | 3.5; 8.6 | 10; 18 |
| Python's `pairs`, of 498,000, s | 0.13 | 1.0 |
| a `partner`; an `insert` of one row; a claim, ms | 0.7; 4.0; 34 | 1.2; 7.4; 36 |
| 1.5M records `from-kafka`: JSON; Debezium, s | 6.6; 21 to 45 | |
| `from-postgres`: a snapshot of 0.5M rows; 1M changes, s | 1.5; 8.0 | |

| | target | measured |
|---|--:|--:|
| [bytes for an edge](matching-storage.md#at-the-real-size) in each copy, in cells of the real size | 14 | **22** |
| [10,000 followers](followers.md#text-ids-and-the-roofline) of single vertices hear of a change, p99: if a tenth change; if all do | 100 ms | 23; **163** ms. With text ids 63; **739** |
| the first `cargo run --release` on 32 cores, with the sources fetched, at 28c70786 and 9b08b654 | 90 s | 72, 67 s |

## On the way to 0.4.0

Before 2dc19942, `dense` with 50M edges and faults had a freshness p99 of 560 to 701 ms against 68cf52fc's 610 to 742, with equal CPU, and a churn of 5.1 against 4.7. The commit and the command were not noted.

A trial of 2dc19942's nodes, with one run of each row and the seed 4100, found two steps backward. In `weighted-three`, the second kill stopped results for 21.4 s, against 5.1 s in 0.3.0.
That was mended before [the counted runs](#release-040-beside-030). In `roads`, results came 7.4 s apart at the median and 16.6 s at worst, against 3.7 and 3.9 s. That was not.

## Release 0.4.0 beside 0.3.0

These are the ranges of three runs each of 63c4f1a1 and 68cf52fc. `git show 9ac22811:BENCHMARKS.md` has every run, and `peers/runs.txt` of that commit their lines.
The versions took turns, except at 150 ms a round, where 0.3.0 ran an hour earlier on a busier host. The first version then had a freshness p99 of 2,815 to 3,212 ms in `quick-storm`.

| row | figure | 0.4.0 | 0.3.0 |
|---|---|--:|--:|
| `quick-faults` | freshness p99, ms | 650 to 732 | 616 to 703 |
| | longest gap when a worker fails, ms | 154 to 203 | 75 to 98 |
| | CPU-s for a million updates | 18.5 to 24.4 | 18.2 to 20.4 |
| `weighted-delay` | freshness p99, ms | 1,019 to 1,153 | 1,033 to 2,602 |
| `quick-storm` | freshness p99, ms | 1,294 to 1,408 | 1,398 to 2,149 |
| `weighted-three` | gap when a follower is killed, ms | 108 to 139 | 2,414 to 2,437 |
| | gap when the leader is killed, ms | 677 to 730 | 4,233 to 5,018 |
| | CPU-s for a million updates | 33.8 to 37.7 | 17.2 to 18.3 |
| | load, s | 20.3 to 21.8 | 6.7 to 7.3 |
| `city-1M` | results that are exact, % | 100 | 0 |
| | CPU-s for a million updates | 6.1 to 6.6 | 16.5 to 20.7 |
| `city-5M` | freshness p99, ms | 38 to 56 | 117 to 130 |
| | CPU-s for a million updates | 10.6 to 12.4 | 52.3 to 59.7 |
| | load, s | 8.0 to 9.6 | 3.7 to 4.7 |
| `quick-roads` | median time between results, s | 6.0 to 8.4 | 3.7 to 4.1 |
| | longest, s | 6.9 to 19.4 | 3.9 to 4.2 |
| | most rounds of a job in the stream | 13 | 13 |
