# Polishing a large matching

> Area: speed and scale. Status: current. Summary: a pause before the jobs that can gain under a thousandth, and what it costs new loads

**Problem.** A thousand updates a second on 150M edges took two cores, to improve a matching that was at 0.9996 of its best. The target was 0.3 cores. **The default misses it, and a setting meets it at 20M edges.** The full size was not run.

    roundhouse bench planted --edges 20M --rate 1000 --gateways ...

All runs had three nodes of 2 GiB, with two replicas of six cells. They shared three cores of a machine whose load average was 60 to 95, and every result was checked.

## Where the CPU went

That stream comes in about eight bursts a second, and the cluster ran 35 to 40 jobs. So four jobs in five had no updates. The auction had half of the CPU, and half of that was the review of raises, which such a job makes over a share of all edges.
Copies of the prices had 6%, and 17% on `dense`. The nodes' loops had 19%.

The loops alone take about 8 ms for a job of twelve replicas, or 0.3 cores at that pace. So cheaper jobs cannot meet the target, and there must be fewer.

## The rule

A matching *polishes* if it has a million edges and capacities, and its `upper_bound` is within a thousandth of its `weight`. Every result shows those figures.
Four jobs follow an update at once, and each later one waits for `polish_pause_ms`, which is a second. So does a job that has only the prices left to copy.
An update never waits for that, and nor does a held write, as such jobs also give back room. The work that is done in the end is the same, so the last thousandth comes later and is not given up.

One cluster was started again for each run, and measured for 12 s from the eighth second of its stream. The first two rows took turns.

| | cores | jobs a second | share of the bound | wait of a new load, p50; p99, ms | freshness p50, ms |
|---|--:|--:|--:|--:|--:|
| no pause | 0.80; 1.07; 1.23 | 29; 37; 37 | 0.9994 to 0.9998 | 80 to 89; 171 to 417 | 36 to 48 |
| **after four jobs** | 0.61; 0.66; 0.85 | 25; 27; 31 | 0.9997 to 0.9998 | 63 to 78; 88 to 208 | 30 to 36 |
| at once, one run | 0.19 | 7 | 0.9995, and 0.9992 at the end | 98; 457 | 21 |

The last row is `polish_at_once`. A freed load waited up to 730 ms there, and up to 228 in the others. That wait is what a dispatcher feels, so it is not the default. Each run had only 11 to 25 such loads.
Its share was still falling. In a longer run it stayed at 0.9990, where the rule lets jobs follow each other again, and four stretches of 10 s took 0.20 to 0.24 cores.
The default took 0.68 to 0.83 in such a run, and came to 0.9996. Both were single runs, while the machine grew calmer.

## What did not help

These single runs include the replay after the start, so they can be compared only with each other. Without a pause they took 1.04 to 1.38 cores.

| | cores |
|---|--:|
| A pause after eight jobs. Few gaps of the stream are that long | 1.01 |
| The same with a stream's short review in those eight. It would change results, for a gain within the noise | 0.92 |
| A pause after two jobs. A new load waited up to 553 ms | 0.72 |

At first there was no pause while any reader waited for a later batch. A follower always does, so that saved nothing. Now only a batch that another graph has had counts.
The pause also ended after 256 jobs, as a checkpoint is then due, and is put off for hundreds more. The table above is from before that was mended, so its second row may be too high.

## What is left

- A graph with weights often rests a hundredth below its bound, and then never polishes. A rule by the recent gain would need more state, as long chains of evictions show nothing before their end.
- A stream that has updates in every batch gains nothing. Only `batch_pause_ms` makes that cheaper.
