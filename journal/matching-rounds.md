# The matching's four or five exchanges

> Area: the first matching, which 3acb387 is the last to have. Status: gone. Summary: four or five exchanges a job, against propose and accept

*This is about the first matching, which is gone. Today's is [the auction](auction.md).*

With a slow network a result may take six rounds, and the report to the log is one of them. Cells talk only along rows and
columns, so gathering edges at a solver takes two exchanges and scattering its pairs takes two. That leaves one for everything
else. This page is about fitting into that. The method itself is in the introduction of `crates/measures/matching`, and
[matching-storms](matching-storms.md) is about the jobs that are too much for a gather.

Figures are from the study, which runs the cells with no network and checks every pair and the bound against an exact matcher:

```sh
cargo run --release -p roundhouse-matching --example study -- dense --edges 2000000 --cell-mib 2 \
    --load-jobs 4 --jobs 1 --edges-per-update 100000 --storm 5000
```

A graph of 2M or 5M edges with `--cell-mib 2` or `5` strains the caps as 50M edges do at 44 MiB. Counts and quality are
deterministic, so one run of a seed says all; these are seed 1.

## From five to four

An update waits for one job to end, for its batch to reach the cells, and for its own job: 11 hops, or 1.65 s at 150 ms, before any
computing. The target is 2 s, and we measured 2.16. With four exchanges it is 9 hops.

| way to save an exchange | outcome |
|---|---|
| No relay: every cell writes straight to the solvers | N letters at a solver, not √N. Not built. |
| Every cell of a line relays and solves alike, so that one hop spreads the result | √N times the gathered bytes and the solving, in nearly every job of a stream. On paper only. |
| Publish after the fourth exchange, while the fifth is on its way | The summary would be out before its pairs could be read. That changes the figure and nothing else. |
| Send the last exchange together with the next job's first | Saves one hop of the 11, and checkpoints and replay would have to span two jobs. On paper only. |
| **Gather in the first exchange, without waiting for the job's own news** | Chosen (**263a748**), for steady streams only. |

What a job frees is then gathered by the next. We had rejected that once, for the sake of a lone new load (see below). But in a stream
most repairs wait for the next job anyway, as they need a path: with jobs of one update to 110 edges, `dense` broke 0.51% of its pairs
a job, and mended 0.20% at once and 0.27% by paths. By that count a repair comes about as soon as before, on average.

A job flows only after calm jobs of at least 1,000 changes, so a lone update is still matched in the batch that its receipt names. One
that breaks over 1% of the pairs must not be left a job behind, and the grid's tally says so one step too late. So each row guesses from
its own tally, and samples again if the job looks rough. A wrong guess costs a sample and no exchange.

Commit 0e78454 against itself with flowing switched off; `dense`, 5M edges, `--cell-mib 5`, three checks. The jobs' sizes are those of
500,000 updates a second under the delay, so the shorter jobs are a fifth smaller.

| | `--edges-per-update` | quality, seed 1 | seed 2 | churn a result | MB sent in the same time |
|---|--:|--:|--:|--:|--:|
| five exchanges | 110 | 0.983–0.984 | 0.981–0.986 | 0.49–0.94% | 118–202 |
| **four** | 137 | 0.983–0.985 | 0.979–0.981 | 0.51–0.69% | 165–210 |

It costs up to half a point of quality, and `upper_bound` is about 0.2% looser, as newcomers are still being asked about when it
is added up.

## When one pass does not prove the bound

Both ends of every pair are a good enough cover only when under a tenth as many vertices have residual edges. After a storm on
`half` that took 11 exchanges on every grid but the smallest. Two changes in 263a748 brought it within 9. A later pass also counts
the pairs' ends on one side, plus a cover of the rest that each cell makes alone. And a job may end halfway through a later pass,
once its sampling has shown the bound.

## Against propose/accept

Commit **d1ad0d8** is the uncompressed repair: every residual edge draws a rank, and one that is best at both ends is matched, at
two exchanges a phase. We ran the study of c0a2512 on it, and today's on **449f7a6**, on a 7×7 grid with 20,000 pairs, three
storms in a row. "Cut off" is d1ad0d8 patched to stop proposing after five exchanges, which was our own budget when we measured
it.

| pairs deleted | propose/accept: exchanges | its quality | its MB sent | cut off: quality | compressed: exchanges | quality | MB sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5% | 13, 11, 11 | 0.80 | 6–7 | 0.79 | 5, 5, 5 | 0.98, 0.97, 0.96 | 1–2 |
| 25% | 15, 15, 15 | 0.80 | 39–43 | 0.72, 0.70, 0.67 | 7, 7, 7 | 0.97, 0.94, 0.94 | 4–6 |
| all | 17, 17, 17 | 0.75 | 150 | 0.47 | 7, 7, 7 | 0.95, 0.94, 0.93 | 13 |

Part of the gap in the first rows is the start: ours began near the maximum, and propose/accept never gets there. In the last row
both start from nothing, though our prices are left from before. At 150 ms a hop, propose/accept's 15 to 17 exchanges alone pass the
deadline of 2 s, and cutting it off breaks the 2+ε promise. At **c0a2512**, which gathered in every storm, our last row was 0.68 in five.

### On the same storms

Since 31d3e33 the study repairs each storm both ways, from the same graph and the same surviving pairs. It counts propose/accept's
exchanges in its favour, with no cap on a message and none for totals. This is **6497f13** on the benchmark's cycle at a tenth of
the size, with seeds 1 to 3, so each row is six storms.

```sh
cargo run --release -p roundhouse-matching --example study -- dense --cell-mib 5 --load-jobs 10 --jobs 16 --checks 2 \
    --edges-per-update 125 --storm-every 4 --seed 1 --compare
```

| pairs deleted | compressed: exchanges | quality | propose/accept until it proves 2.1 | quality | until it is maximal | quality |
|---|--:|--:|--:|--:|--:|--:|
| 2–3% | 5 | 0.960–0.979 | 1, with no repair at all | 0.934–0.956 | 9–11 | 0.953–0.974 |
| a fifth | 6 | 0.947–0.979 | 5 | 0.868–0.885 | 13–15 | 0.911–0.940 |
| all | 6 | 0.971–0.991 | 11 | 0.715–0.739 | 15–17 | 0.728–0.753 |

The first two rows flatter propose/accept, which starts from our matching and would never have found one so good.

## Who gets which vertex

| option | outcome |
|---|---|
| Part the vertices at random among k solvers, as the papers do | Keeps one edge in k. A batch of edges that share no vertex would need about k passes. Not built for that reason. |
| Propose/accept for sparse graphs, gathering for dense ones | Two mechanisms, and the totals that would choose between them arrive two exchanges late. Not built. |
| **One end is hashed to a solver; the other chooses at the relay, where all its edges meet** | Chosen. No vertex loses its only edge. |

The relays must then be one line of the grid (a *table*), so a pass takes √N solvers' worth of edges. We guessed that this was
enough, since a line cannot hear many more new pairs than that anyway. It was not: deleting all pairs of `dense` took **13
exchanges** and ended at 0.50. So a line that heard of a great storm then spread its vertices over several tables, which *is* the
papers' random partition. That held until **5ffc8e6**, which [solved in place](matching-diagonal.md) instead.

| all 50,000 pairs deleted, 5M edges, 7×7 | exchanges | quality |
|---|--:|--:|
| one table, lowest slots first | 13 | 0.50 |
| several tables, a vertex with few options first | 5 | 0.58 |
| and edges whose ends hash to one solver first | 5 | 0.63 |
| and more tables (six edges a vertex, not four) | 5 | 0.65 |
| and scarce far ends first | 5 | 0.70 |

## New vertices

A cell knows only the ends of its own edges, and asking a vertex's home takes two exchanges. Waiting would make six. Putting new
edges off to the next job would leave a lone new load unmatched in the result that its receipt names. So the edge is gathered at
once, and the home sends a *veto* down the same path if the vertex is taken. If the vetoes do not fit, solvers drop all such edges.

We also weighed having no homes, with every ask broadcast along the line. That saves a record a vertex, but multiplies the asks by
√N, and nobody could count the vertices. That count is the bound that most often ends a job after one pass.
