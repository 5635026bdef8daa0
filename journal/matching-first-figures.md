# The figures of the first matching

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: its benchmarks at full size

These were the benchmarks of the first matching, which 3acb387 is the last commit to have. Most of its jobs published a batch without
repairing it, so its freshness says little about how long a load waited for a pair.
[earlier-figures.md](earlier-figures.md#against-the-first-matching) sets it beside today's.

## At full size

On a 32-core virtual machine (AMD EPYC, on a shared host) that ran only the cluster and its generator, with 64 MiB a node and twins
on. Run `sync` before each. Every answer was correct, and no run that finished is left out.

    roundhouse bench ARGUMENTS --seed N      # with --edges 50M --nodes 128 --rate 500k --quality-samples 1, unless the row differs

| run | arguments | commit | seeds |
|---|---|---|---|
| dense | `dense --duration 15s --settle 8s` | e3eef4a | 81–83 |
| delay | `dense --round-delay 150ms --duration 20s --settle 25s` | e3eef4a | 84–86 |
| storm | `storm --round-delay 150ms --duration 25s --settle 25s --quality-samples 3` | 711704d | 54, 56 |
| all | the same, with `--hub both --fault kill --victim worker --duration 30s` | 789948f | 57 |
| 3M | `dense --rate 3M --markets 3 --nice 19 --duration 60s --settle 5s` | 711704d | 71–73 |
| readers | `dense --duration 20s --settle 10s --readers 10k --followers 20` | 789948f | 59, 63 |
| tenth | *dense*, with `--edges 5M` | e3eef4a | 81–83 |
| faults | [as in the benchmarks](earlier-figures.md#faults) | 789948f | 62 |
| hub | `wide --nodes 300 --duration 35s --settle 5s --quality-samples 0` | [earlier](one-disk.md#measured): about 32b8408, and c5e2379 | 41–43 |

All are `--release` builds; `--profile production` saves about 7% of the CPU. A single run stands under *worst*, and the better
of two under *median*. Quality is the lowest of a run's exact samples.

| figure | run | target | median | worst | |
|---|---|--:|--:|--:|---|
| freshness p99, ms | dense | 500 | 144 | 299 | met |
| loading 50M edges, s | dense | 40 | 6.5 | 6.7 | met |
| from the load to 0.98, s | dense | 30 | 3.6 | 3.6 | met |
| quality | dense | 0.98 | 0.992 | 0.991 | met |
| unforced churn a result | dense | 0.5% | 0.052% | 0.062% | met |
| `upper_bound` over the maximum | dense | | 1.002 | 1.003 | |
| CPU-s a million updates | dense | 8 | 10.8 | 12.1 | **missed** |
| the same, over a graph a tenth the size (8.0, 8.8, 8.4) | tenth | 2 | 1.3 | 1.5 | met |
| updates saved a second | 3M | 3M | 3.00M | 3.00M | met |
| freshness p99, s | 3M | 2 | 0.22 | 0.25 | met |
| quality; churn | 3M | 0.98; 0.5% | 0.988; 0.31% | 0.985; 0.32% | met |
| lookups p99, ms | readers | 50 | 35 | 45 | met |
| freshness p99, ms | readers | 500 | 143 | 149 | met |
| freshness p99 with a fault every 10 s, s | faults | 2 | | 0.75 | met |
| freshness p99, s | delay | 2 | 1.73 | 1.73 | met |
| loading, s | delay | 40 | 28.4 | 28.8 | met |
| from the load to 0.98, s | delay | 30 | 16.4 | 19.9 | met |
| quality | delay | 0.98 | 0.985 | 0.983 | met |
| unforced churn | delay | 0.5% | 0.33% | 0.38% | met |
| longest gap between results, s | storm | 2 | 1.81 | 1.97 | met |
| longest wait of an update, s | storm | 4 | 3.39 | 3.49 | met |
| rounds, median and most | storm | 6, 10 | 5, 7 | 6, 7 | met |
| quality | storm | 0.95 | 0.952 | 0.948 | **missed** in one run |
| unforced churn | storm | 0.5% | 0.37% | 0.40% | met |
| longest gap; longest wait, s | all | 2; 4 | | 1.96; 3.74 | met |
| rounds, median and most | all | 6, 10 | | 6, 7 | met |
| quality; churn | all | 0.95; 0.5% | | 0.964; 0.37% | met |
| longest gap between results, s | hub | 2 | 1.04 | 1.47 | met |
| freshness p99, s | hub | 4 | 1.74 | 1.77 | met |

No node passed 39 MiB in *dense*, *delay* or *3M*. A result of *dense* takes
3 rounds at the median, as [most jobs of a stream repair nothing](light-jobs.md). The graph of *tenth* turns over ten times
as fast, and its churn is 0.45% to 0.54%. In turn with *delay*, 59b03c1 had a p99 of 1.61 to 1.66 s, so that may have become a
little worse.

![Freshness p99 of every run, against its target](freshness.svg)

## The last commit, on a second machine

Four runs whose rows above are from older commits, once each at e3eef4a, on a 32-core Intel Xeon that is faster than the first. Every
answer was correct.

| run | seed | freshness p99, s | longest gap, s | quality | churn | CPU-s a million | peak, MiB | |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| hub, with `--quality-samples 1` | 87 | 1.49 | 1.53 | 0.990 | 0.01% | 41.1 | 49 | |
| readers | 89 | 0.13 | 0.13 | 0.990 | 0.06% | 10.8 | 37 | lookups p99 16 ms |
| faults | 90 | 0.70 | 1.11 | 0.987 | 0.09% | 8.3 | 37 | healthy within 2.2 s of each return |
| all | 92 | 3.28 | 1.79 | 0.966 | **0.50%** | 15.7 | 39 | longest wait 3.55 s; rounds 6, and 7 at most |

## Against the baseline

[The baseline](baseline.md) ran *dense* in turn with the last commit, on the same seeds, while the host was quiet.

| seeds 81, 82, 83 | freshness p99, ms | CPU-s a million | load, s | quality | churn, % |
|---|---|---|---|---|---|
| a88f6ba | 372, 663, 411 | 26.2, 24.8, 25.6 | 42.7, 32.4, 45.2 | 0.958, 0.965, 0.964 | 0.034, 0.051, 0.045 |
| e3eef4a | 299, 136, 144 | 12.1, 9.3, 10.8 | 6.7, 6.5, 6.5 | 0.992, 0.991, 0.992 | 0.062, 0.047, 0.052 |

The figures follow the host. When it was busy, the baseline's p99 reached 1,541 ms and its CPU 48.5, beside 165 ms and 15.6 for
26f7ddb (seed 51, `--duration 20s --settle 10s`).

## The misses

- **CPU.** Twins compute the matching twice, and about 4 s a million are the fixed cost of a job's letters and wake-ups. Light jobs
  took a fifth to a third off. Longer batches and one plane of letters were tried too ([cpu](cpu.md)).
- **3M a second needs the machine to itself.** At 789948f, seed 58 waited 453 s for the host's processors, beside 2,264 s of work.
  It saved only 2.72M a second, with a p99 of 8.8 s, a quality of 0.953 and 0.94% of churn. The three runs above waited under 10 s,
  which is probably most of the difference. [100 machines](earlier-figures.md#the-highest-rate) hold 6M.
- **Storms are at the edge of their targets.** They delete the edges that scarce vertices need, so each leaves a worse graph. A
  run's last sample was always its lowest, and single results between samples are lower still: 0.94 in one process. Earlier runs
  of 29 s had up to 0.75% of churn. `nested` stays near 0.90 while storms keep coming.
  [matching-storm-quality](matching-storm-quality.md) says why, and has the designs that lost. Seed 55 of *storm* is
  missing: we gave each run 150 s, the other two took 116 and 148, and it was cut off with no report. A repeat on a busy machine
  finished its stream, and was cut off two minutes into checking the answers.

## Storms on small clusters, and against propose and accept

With `--round-delay 150ms`, storms of up to 500,000 pairs and cold loads took at most 10 rounds on 3, 4, 5, 7, 8, 9 and 16 nodes,
with automatic and with manual batches (b9e9691). Where most batches are such, the median is 7 or 8, which **misses** 6.
[matching-small-grids](matching-small-grids.md) has the runs.

    cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 10 --jobs 16 --checks 2 \
        --edges-per-update 125 --storm-every 4 --seed N --compare

This repairs each storm of the benchmark's cycle both ways, from the same graph and the same pairs, in one process at a tenth of
the size. Each row is six storms of seeds 1 to 3, at 6497f13. Uncompressed propose and accept is
[counted in its favour](matching-rounds.md#on-the-same-storms).

| pairs deleted | Roundhouse: exchanges; quality | propose and accept, until 2+ε is proved | until it is maximal |
|---|--:|--:|--:|
| 2–3% | 5; 0.960–0.979 | 1, repairing nothing; 0.934–0.956 | 9–11; 0.953–0.974 |
| a fifth | 6; 0.947–0.979 | 5; 0.868–0.885 | 13–15; 0.911–0.940 |
| all | 6; 0.971–0.991 | 11; 0.715–0.739 | 15–17; 0.728–0.753 |

## Graphs built to defeat it

    roundhouse bench nested --edges 2M --nodes 16 --rate 20k --duration 20s --settle 15s --seed 11      # also layers, half, paths
    roundhouse bench --file flights.csv.gz --nodes 9 --rate 5k --duration 20s --seed 11

One run each at cc0d6e1, and otherwise the worst of seeds 11 to 13. All but `nested` are earlier runs, on a busy machine.

| graph | commit | quality (target 0.95) | unforced churn (target 0.5%) | `upper_bound` over the maximum |
|---|---|--:|--:|--:|
| `nested` | 711704d | 0.960 | 0.78%, **missed** | 1.008 |
| `layers` | cc0d6e1 | 0.978 | 0.25% | |
| flights | cc0d6e1 | 0.987 | 0.41% | [1.016](matching-bound.md) |
| `half` | 20d8b6a | 0.995 | 0.05% | 1.04 |
| `paths` | 20d8b6a | 0.998 | 0.01% | 1.01 |

On `nested` even a model that saw the whole graph needed 0.60% of churn for a quality of 0.946, so we keep the quality
([matching-churn](matching-churn.md#misses)). A cap on churn
[still misses, and costs half a point](matching-storm-quality.md#churn-on-nested).

## From the journal

Runs at earlier commits, most of them single and on a busy machine. The entries have the commands.

| | commit | figure |
|---|---|---|
| [the fewest nodes that hold `dense`](matching-storage.md#density) | about 4bd09e4 | 43, at 16.4 to 16.6 resident bytes an edge in each copy. 16 is **missed**: 4.1 are the process's fixed cost |
| [30 minutes of new ids](matching-storage.md#ids-that-never-repeat), `wide` at 1M edges | c210925 | flat: by thirds, 201, 202 and 200 MiB of memory, and 365, 364 and 375 MiB of disk |
| the same at 10M edges | 401cee6 | flat: 1,482, 1,457 and 1,438 MiB, and 3,196, 3,242 and 3,115 MiB |
| [an idle cluster](rest.md) | 93ad9f4 | 0.52 cores for 1,000 nodes |
