# From maximal to near-maximum

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: from maximal to near-maximum

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

On `dense`, repairing only residual edges sinks to 0.92 of the maximum, and the goal is 0.98 while clients book the published pairs.
That takes augmenting paths, each flipped whole by one solver. The question is which edges to gather.
This page is how the forests came about. [matching-search](matching-search.md) has since replaced the invitations and the pace.

Quality is from the study (see `matching-rounds.md`), on 5M edges and a 7×7 grid with `--cell-mib 5` unless said. "Model" marks a
throwaway sequential simulation on the same graphs, which is not in the repository. CPU times are a thread's, on a machine with two
to eight times more work than cores, so trust their ratios only.

## A sample is not enough

In the model, four passes of a random partition of pairs among 40 solvers found 17 of 1,775 missing pairs. Paths must steer the partition.

| way to find a path | why not |
|---|---|
| An auction or push-relabel on a hidden matching | The published one may only change by whole paths, which would have to be found again in the difference. On paper only. |
| A walker that carries its path | Three or four exchanges a pair, and then locks to commit. On paper only. |
| **Grow alternating trees, and gather each at the solver that its colour names** | Chosen: two exchanges a level, no tracing back, no locks, and König's cover for free. |

## The first tree takes everything

Commit **cd73971** flooded breadth first. At 50M edges it fell to 0.969 under load. A harvest found only a tenth of the missing pairs,
because the first tree through a bottleneck claims all that lies behind it, and a tree holds one path. In the model, from 1,775 missing:

| one forest | pairs found | levels |
|---|--:|--:|
| flood, trees only | 189 | 6 |
| flood, and the edges within each of 40 solvers | 341 | 6 |
| four claims a level, and those edges | 699 | 11 |
| one claim a level, and those edges | 853 | 20 |
| two claims, steered by exact distances, 20 solvers | 1,068 | 12 |
| one phase of Hopcroft and Karp, for scale | 436 | |

So trees now about double with each level, and a solver's spare room goes to edges *between* its trees. A harvest then found 20–40%.
Steering would need a second, fresh labelling; we left it. Three things failed:

- Giving a share of the frontier its turn, counting only vertices that had something to claim. Most had nothing, so the leading tree had a
  turn in every step: 8% a harvest, with up to a quarter of the pairs dropped at overfull solvers. Turns now go by slot number.
- Claiming free neighbours at once. Large trees hoard them: 74 jobs to reach 0.98, against 26.
- Gathering one forest again in other company. It gained 5–8% for one more job on `dense`, but `nested` took 118 jobs to reach
  0.95, against 84.

## Most repairs are next door

Forests alone held 0.978 at about 5 µs an update, with jobs of one update to 200 edges. The model showed that to be waste: with
every path of up to 3, 5 or 7 edges flipped every other job, and nothing longer, quality settled at 0.976, 0.994 and 0.997. So we
tried small neighbourhoods of the vertices that had just become free:

| model, no forests, after 1,000 jobs | quality |
|---|--:|
| residual edges only | 0.920 |
| two levels from one side, one solver | 0.963 |
| 16 pairs from each side, one solver | 0.987 |
| the same, shared among solvers as the caps demand | 0.964 |
| and the pairs are those whose far end has the most edges | 0.981 |

The last line was built in **c0a2512**. Without forests it holds about 0.975, whether a vertex wins 6 guests (0.975) or 24
(0.975–0.976), so we took 8. What it leaves are scarce vertices far from each other, and a forest runs when the bound says that they have
passed 1 in 60.

## We had fitted seed 1

All of that gave 0.982 on seed 1, and 0.977 on seeds 2 and 3. Our guess is that their surplus must cross thinner cuts between
regions. Their harvests were poor, and the pace took a poor harvest to mean that little was missing. Trusting the bound instead
(**cda3d8d**) only bought 0.977–0.982 with forests that never paused. What helped was a *ration* on the claims that a cell sends
for one colour, so that a tree which has broken into new ground waits for others to arrive. Seed 4, 300 jobs:

| ration, as a share of one solver | quality | µs an update in steps |
|---|--:|--:|
| none | 0.9787 | 8.0 |
| a third | 0.9805 | 6.0 |
| an eighth | 0.9819 | 6.2 |
| a twentieth | 0.9794 | 6.0 |
| **a thirtieth, doubling every three jobs** | **0.9819** | **3.3** |
| nothing at first, by a rounding slip | 0.954, and it came to rest there | 3.8 |

The last row is why a ration is never zero, and why the search rests only after a forest with no ration.

While a graph is loaded, forests wait until it has grown by half. That halved the time in steps for loading `wide` (8.3 to 4.0 µs an
edge) and cut it by a third on `dense`, which then needs 22 more jobs to reach 0.98 and not 14.

## Where it stood

Commit **b62835d**. A job of one update to 500 edges is 100,000 updates at full size. Each cell of the table is three checks.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --seed 2 --checks 3 --jobs 200
```

| `dense`, 5M edges | quality under load | churn a result | µs an update: apply + steps | jobs from the load to 0.98 | at rest |
|---|--:|--:|--:|--:|--:|
| seed 1 | 0.984–0.985 | 0.12–0.17% | 1.0–1.3 + 2.8–3.6 | 21 | 0.9997 |
| seed 2 | 0.981–0.984 | 0.13–0.19% | 0.9–1.3 + 2.9–3.9 | 32 | 0.997 |
| seed 3 | 0.980–0.984 | 0.14–0.21% | 1.0–1.4 + 3.7–4.6 | 35 | 0.996 |
| seed 4 | 0.983 | 0.19–0.24% | 0.9–1.3 + 5.5–6.8 | 47 | 0.994 |
| seed 5, not tuned on | 0.983–0.984 | 0.14–0.22% | 1.0–1.3 + 3.7–5.3 | 35 | 0.996 |
| seed 1, jobs five times as large | 0.976–0.979 | 0.48–0.80% | 0.9–1.0 + 2.1–3.6 | 21 | 0.9998 |

The rest were run just before its last change to the pace, except where a commit is named. On the small graphs every delete takes
a published pair, and a job has 250 updates. The cold start is 2M edges in their worst order, with `--cell-mib 5 --load-jobs 10`.

| graph | quality under load | churn a result | bound over the maximum | at rest | jobs from cold to 0.95 |
|---|--:|--:|--:|--:|--:|
| `dense`, 50M, 7×7, c0a2512 | 0.983–0.985 | 0.08–0.13% | 1.000 | 0.999 | |
| the same, seed 2 (its worst of 400 jobs was 0.9799 of the bound) | 0.982–0.983 | 0.13–0.18% | 1.000 | 0.993 | |
| `wide`, 50M with its hub, 13×13, c0a2512 | 0.993–0.997 | 0.01–0.04% | 1.01–1.02 | 1.000 | |
| `nested`, 500k, 2×2 | 0.976–0.980 | 0.9–1.3% | 1.01 | 0.9998 | 48 |
| `layers` | 0.981–0.988 | 0.3–0.5% | 1.01 | 0.9998 | 41 |
| `half` | 0.995–0.996 | under 0.03% | 1.01–1.03 | 1.000 | 12 |
| `paths` | 0.999 | 0.01% | 1.01 | 1.000 | 29 |
| flights, 179k | 0.993–0.996 | 0.7–0.8% | 1.07–1.21 | 1.000 | |

## Misses

- **CPU.** We aimed at 1.5 µs an update in all. At 50M edges applying takes 1.2 to 1.5, and the steps 1.9 to 6.6 more; on `wide`
  they take 11 to 19.
- **Large jobs.** With a slow network a job breaks 1% of the pairs, and paths follow one job behind. Quality is then 0.976 and churn 0.8%.
- **Storms** (since improved: [matching-storms](matching-storms.md)). The result of the storm's own job was about 0.95 if a fifth
  of the pairs go, and 0.70 if all do. Storms that come faster than every 20 jobs or so keep it under 0.95.
- **Churn and quality conflict** when a job deletes a percent of the pairs: each repair undoes two or three more. We chose quality.

## The traps on a real cluster

Commit e62b3c5, one run each, five at once on 32 cores. Every delete takes a published pair, and all answers were correct.

```sh
roundhouse bench nested --edges 2M --nodes 16 --rate 20k --duration 20s --settle 15s    # also half, paths, layers
roundhouse bench --file flights.csv.gz --nodes 9 --rate 5k --duration 20s
```

| graph | quality as loaded | 0.95 after | at rest | under load, at worst | churn a result |
|---|--:|--:|--:|--:|--:|
| `nested` | 0.78 | 2.5 s | 0.992 | 0.952 | 1.04% |
| `layers` | 0.81 | 2.8 s | 1.000 | 0.966 | 0.52% |
| `half` | 0.52 | 0.9 s | 1.000 | 0.998 | 0.05% |
| `paths` | 0.72 | 3.1 s | 1.000 | 0.998 | 0.01% |
| flights | 0.96 | at once | 1.000 | 0.987 | 1.04% |

**Over half an hour** (5083ebf, on one 8-core virtual machine: `bench dense --edges 10M --rate 100k --duration 1800s` against 32
nodes; 180M updates, and ids that never repeat) quality stayed at 0.986 to 0.988. The nodes' memory together stayed between 487
and 517 MiB, and their disks went up and down with the checkpoints between 0.4 and 1.1 GB, with no trend. Freshness p99 was
124 ms.

Building the crate as one codegen unit did not help: three runs of the study took 3.1 to 5.1 µs an update in steps, against 2.9 to 4.5.

## Why `wide` falls behind on one machine

`bench wide --edges 50M --nodes 300 --rate 500k --duration 16s --settle 10s` at 122f0e5, one run on 32 cores, with four seconds of
the stream under `perf`. The workers used 30 cores, and wrote 740 MB/s of letters to their outboxes. Freshness p99 was 4.4 s, at a
quality of 0.998.

Half of all CPU was the forests: `forest::hear` 27%, `send_forest` 9%, `Forest::grow` 9%, and planting and announcing 3%. Applying
the updates was not among the fourteen largest items. So the search goes on over a matching of 16M pairs that is already far past
its target, and takes the time that freshness needs. [matching-search](matching-search.md) goes on from here.
