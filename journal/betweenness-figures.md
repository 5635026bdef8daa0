# Betweenness: earlier figures

These stood in [BENCHMARKS.md](../BENCHMARKS.md#betweenness) before [samples were made cheaper](betweenness-pairs.md).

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

## Graphs that do not contract, and full clusters

These are single runs at commits 6895ea5 to 59704c4, on three busy cores. [The journal](betweenness-disk.md) has what came before.

    accuracy tiered --vertices 3000000 --grid 4x5 --own-nodes --truth pairs:600000,pairs:600000 --updates 125000

| 3M vertices, twenty cells in one process | samples | recall | target | the reference, and how its halves agree | rounds, warm / cold | CPU-s, cold |
|---|--:|--:|--:|--:|--:|--:|
| `tiered`, with up to 1,000,000 pairs | 1,000,000 pairs | 0.969 | 0.95 | 1,100,000 pairs, 0.962 | 16 / 41 | 250 |
| `tiered`, with up to 640,000 | 640,000 pairs | 0.966 | 0.95 | 1,200,000 pairs, 0.960 | – / 41 | 202 |
| `tiered-shortcuts` | 539,950 pairs | 0.952 | 0.95 | 650,000 pairs, 0.932 | – / 41 | 258 |
| `small-world` | 109,500 pairs | 0.959 | 0.90 | 400,000 pairs, 0.967 | – / 65 | 308 |
| `grid`, which is `rough` | 60 sources | | | a closed form: largest error 0.00001 | – / 67 | 370 |
| `roads` | 4,100 sources | see below | 0.97 | | 12 / 36 | 61; 18 to 24 warm |
| `roads` of 5.4M, which fills the cells | 2,050 sources | not measured | 0.97 | | – / 65 | 90 |

The reference is the workload crate's, and shares no code with the engine. Its own noise lowers these recalls.

On twenty one-core machines of 256 MiB, with a real delay of 150 ms and up to 1,000,000 pairs (0b90af0), `tiered` had **a result every
32.3 s, which misses the target of 30**, in 16 rounds warm. The limit of 640,000 came after that, and has not been timed there. On three
busy cores the load of `bench tiered --depots 3M --nodes 128` **did not end**: one job took 239 s, and a write got 429 until the benchmark gave up.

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

| family | 8,000 vertices | 50,000 | nearly full | its vertices |
|---|--:|--:|--:|--:|
| `roads` | 0.991 c | 0.996 c | 0.998 c | 520,000 |
| `airports` | 0.985 c | 0.964 c | 0.975 c | 520,000 |
| `nearest` | 0.999 s | 0.962 c | 0.890 s | 210,000 |
| `grid` | exact | 0.983 s | 0.718 s, rough | 340,000 |
| `hubs` | exact | 0.991 s | 0.987 s | 480,000 |
| `tiered` | exact | 0.969 p | 0.982 p | 440,000 |
| `tiered-meshed` | exact | 0.955 p | 0.961 p | 190,000 |
| `tiered-shortcuts` | 0.979 c | 0.967 p | | |
| `tiered-legs` | 0.971 c | 0.955 p | 0.938 p | 440,000 |
| `small-world` | exact | 0.958 p | 0.953 p | 340,000 |
| `islands` | exact | 0.973 s | 0.912 s, rough | 270,000 |
| `alliances`, first seen after the code was written | | 0.980 p | 0.943 p | 300,000 |
| `ring`, a small world without hubs | 0.941 c | 0.816 p | 0.602 p, rough | 300,000 |

## Earlier figures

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
