# What a storm's own result loses

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: gathering a moderate storm by price, and why the worst results stay under 0.95

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

`bench storm` fell to 0.948, and `nested` under storms to 0.88. We looked for what a better design could gain, and found the largest
loss somewhere else: in storms that are small enough to be gathered, which no benchmark had.

Figures are from the study, and deterministic. Quality is that of the storms' own results, which are the worst. The *ceiling* is the
best that is possible without undoing a pair; we computed it with a patch that is not in the repository, as were the options that lost.

## A storm that is gathered

We gave `dense` eight times the memory, expecting to see what the hosts' caps cost. A scattered storm of a fifth then fell to **0.930**,
against 0.955. With that much room the job is no storm, and takes an ordinary pass. There a relay sent each chooser to the solver
where it had the *most* edges, and most edges of a dense graph strand somebody. The hosts had long gone by price, but the relays did not.

The seat now goes by the weights of the free neighbours, and a vertex sends its twelve best edges by price, so that fewer solvers share
them (**558f732**). Seat and sample no longer agree by hash, which had been tuned for great batches that are now hosted.

```sh
cargo run --release -p roundhouse-matching --example study -- coast --edges 400000 --grid 4x4 --cell-mib 4 --load-jobs 10 \
    --jobs 4 --checks 6 --storm-every 4 --storm 2500 --edges-per-update 600
```

Six storms each, in five exchanges both before and after. `coast` and `popular` were made for this, and are in no benchmark.

| graph, grid, share of the pairs deleted | 4b4418c: mean | worst | churn | b9e9691: mean | worst | churn |
|---|--:|--:|--:|--:|--:|--:|
| `dense` 1M, 7×7, a fifth | 0.940 | 0.921 | 1.8% | 0.962 | 0.947 | 1.2% |
| the same on 2×2 | 0.958 | 0.944 | 1.0% | 0.967 | 0.955 | 0.9% |
| `dense` 600k, 1×3, a quarter | 0.946 | 0.928 | 1.8% | 0.959 | 0.946 | 1.0% |
| `coast`, 4×4, a quarter | 0.939 | 0.927 | 2.8% | 0.961 | 0.955 | 0.6% |
| `popular`, 4×4, a fifth | 0.935 | 0.922 | 2.4% | 0.959 | 0.945 | 1.7% |
| `nested` 400k, 2×3, a sixth | 0.945 | 0.921 | 1.1% | 0.947 | 0.927 | 1.0% |
| `wide` 200k, 3×3, 8,000 pairs | 0.980 | 0.971 | 0.4% | 0.980 | 0.968 | 0.4% |
| flights, 2×2, two fifths | 0.993 | 0.991 | 0.5% | 0.992 | 0.988 | 0.6% |

| mean of seven such runs | short of the ceiling | quality | churn |
|---|--:|--:|--:|
| as before | 1.7% | 0.949 | 1.5% |
| only the sample by price | 1.6% | 0.950 | 1.1% |
| only the seat by price | 1.1% | 0.955 | 1.1% |
| both, and twelve edges a vertex | 1.1% | 0.960 | 1.0% |

Sending such storms to the hosts was as good or a point better, but takes a sixth exchange. Without storms, six workloads had a
mean quality of 0.986 and a churn of 0.35% both before and after.

One test then came to rest at 0.9898. Its last forests had no rations, and gained 2 or 3 of the 64 missing pairs. The search now
tries a rationed forest from each side before it gives up (**cffcc8b**): `dense` with seed 3 rests at 0.996 after 112 jobs, and not at
0.991 after 46. Going on while a forest closes a sixteenth of the gap reached 0.999, but took 267 jobs.

## A storm that is hosted

The benchmark's cycle at a tenth of the size, 16 storms, seeds 1 and 2:

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 10 --jobs 4 --checks 16 \
    --edges-per-update 125 --storm-every 4 --seed 1
```

| at 4b4418c, and | all pairs deleted | a fifth | worst result | churn |
|---|--:|--:|--:|--:|
| nothing | 0.977, 0.974 | 0.959, 0.962 | 0.940, 0.949 | 0.44%, 0.45% |
| hosts take the dearest choosers first | 0.975, 0.974 | 0.962, 0.960 | 0.944, 0.951 | 0.47%, 0.44% |
| and flip the paths with the dearest ends first | 0.975, 0.973 | 0.964, 0.962 | 0.947, 0.952 | 0.44%, 0.44% |
| no forests while updates come | 0.976, 0.974 | 0.959, 0.960 | 0.942, 0.949 | 0.45%, 0.52% |

The third row gains half a point on `dense` and on a small `nested`, and lost over a point on `popular`. It also gives a host twenty more
sweeps of its edges, in the one job that has no time to spare. We did not keep it. On smaller graphs these did nothing, or harm:

- letting the other side choose;
- leaving a chooser's own weight out of its neighbour's sum, as belief propagation does;
- ten times the sweeps of prices after a storm;
- parties of one job, so that fewer are lost to the next storm.

## Why it stays missed

**The worst result is always that of a scattered fifth**, at 0.941 to 0.949 (6497f13, seeds 1 to 3), against a mean of 0.966 to
0.969. Such a job ends about one point under its ceiling, and the ceiling is itself up to two under the result before. That one stands
near 0.97, which is what 0.46% of churn buys on a worn graph. Solvers that do not mind churn gained 0.004 on one seed of two, at 0.7%.

**On `nested` even the ceiling is 0.92 to 0.935.** With 1.5M edges on 12×12 and a third of the pairs deleted in every fourth job, the
worst results were 0.897 to 0.907, which is 2.4 to 3.8 points under it. So 0.95 would take undoing several percent of the pairs in
every storm, and more exchanges to find the paths. The search has 0.95 back six jobs after the last storm.

## Churn on `nested`

Without storms, `bench nested` breaks about 0.8% of the pairs for each result, and undoes 0.76% to 0.78% more to hold 0.960 (711704d, seeds
11 to 13, on an idle machine). The search's cap on churn applies only within 1 in 60 of the bound. We tried it under any stream:

```sh
cargo run --release -p roundhouse-matching --example study -- nested --edges 500000 --grid 2x3 --cell-mib 12 --load-jobs 5 \
    --jobs 60 --edges-per-update 1000
```

| at 711704d, three checks | quality | churn |
|---|--:|--:|
| as it is | 0.968, 0.965, 0.965 | 0.71%, 0.77%, 0.76% |
| always capped | 0.963, 0.963, 0.957 | 0.49%, 0.56%, 0.54% |

That still misses, and takes most of the slack that the benchmark has above 0.95. We keep the quality.
