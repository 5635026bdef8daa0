# The matching's five exchanges

With a slow network a result may take six rounds, and the report to the log is one of them. Cells talk only along rows and
columns, so gathering edges at a solver takes two exchanges and scattering its pairs takes two. That leaves one for everything
else. This page is about fitting into that. The method itself is in the introduction of `crates/matching`.

Figures are from the study, which runs the cells with no network and checks every pair and the bound against an exact matcher:

```sh
cargo run --release -p roundhouse-matching --example study -- dense --edges 2000000 --cell-mib 2 \
    --load-jobs 4 --jobs 1 --edges-per-update 100000 --storm 5000
```

A graph of 2M or 5M edges with `--cell-mib 2` or `5` strains the caps as 50M edges do at 44 MiB. Counts and quality are
deterministic, so one run of a seed says all; these are seed 1.

## Against propose/accept

Commit **d1ad0d8** is the uncompressed repair: every residual edge draws a rank, and one that is best at both ends is matched, at
two exchanges a phase. We ran today's study on it and on **c0a2512**, on a 7×7 grid with 20,000 pairs, three storms in a row.
"Cut off" is d1ad0d8 patched to stop proposing after five exchanges, which is the fairest reading of an equal budget.

| pairs deleted | propose/accept: exchanges | its quality | its MB sent | cut off: quality | compressed: exchanges | quality | MB sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5% | 13, 11, 11 | 0.80 | 6–7 | 0.79 | 5, 5, 5 | 0.98, 0.96, 0.96 | 2–4 |
| 25% | 15, 15, 15 | 0.80 | 39–43 | 0.72, 0.70, 0.67 | 5, 5, 5 | 0.93, 0.88, 0.88 | 4–6 |
| all | 17, 17, 17 | 0.75 | 150 | 0.47 | 5, 5, 5 | 0.69, 0.68, 0.68 | 10–12 |

Part of the gap in the first rows is the start: ours began near the maximum, and propose/accept never gets there. In the last row
both start from nothing. There, running propose/accept to the end gives the better matching, 12 exchanges later, and cutting it off
breaks the 2+ε promise. Ours goes on in the next jobs, and is back at 0.95 after about 18 of them.

## Who gets which vertex

| option | outcome |
|---|---|
| Part the vertices at random among k solvers, as the papers do | Keeps one edge in k. A batch of edges that share no vertex would need about k passes. Not built for that reason. |
| Propose/accept for sparse graphs, gathering for dense ones | Two mechanisms, and the totals that would choose between them arrive two exchanges late. Not built. |
| **One end is hashed to a solver; the other chooses at the relay, where all its edges meet** | Chosen. No vertex loses its only edge. |

The relays must then be one line of the grid (a *table*), so a pass takes √N solvers' worth of edges. We guessed that this was
enough, since a line cannot hear many more new pairs than that anyway. It was not: deleting all pairs of `dense` took **13
exchanges** and ended at 0.50. So a line that hears of a great storm now spreads its vertices over several tables, which *is* the
papers' random partition. All cells of a line hear the same news, so that needs no agreement.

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

## Known misses

- A first batch pays for its own working memory. On a 3×3 grid, 200,000 edges of separate paths took 21 exchanges until **200b51b** gave
  wider grids a higher floor; now 5. On 1×3 they take 9.
- Deleting 500,000 of about 700,000 pairs of a sparse graph in one job, on only 9 cells, takes 13 exchanges: the news does not fit the lines.
