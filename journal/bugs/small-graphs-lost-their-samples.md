# Grids and small graphs were ranked from up to half as many samples, for a wait that they had never caused

> Area: betweenness, and graphs that fail. Status: fixed in part.

**How it showed.** After jobs were shortened so that [they catch up](betweenness-slow-to-catch-up.md) and [keep no write waiting](nearly-full-routes-429.md),
two seeds agreed on less of the top 1,000. These are recalls against exact scores, with one figure for each seed:

| graph | cells | samples, cut | recall | samples at `c43bc34`'s budget, and now | recall |
|---|--:|--:|--:|--:|--:|
| `grid`, 20,000 vertices | 12 | 4,308 | 0.997 | 6,456 | 0.998 |
| `grid`, 100,000 | 3 | 639 | 0.91, 0.97 | the same | the same |
| `grid`, 340,000 | 3 | 138 | 0.84, 0.40, 0.43 | 276 | 0.65, 0.46, 0.65 |
| `small-world`, 50,000 | 12 | 278,000 | 0.976 | 418,000 | 0.978 |
| `ring`, 50,000 | 12 | 60,000 | 0.894 | 90,000 | 0.910 |

The large grid's best thousand are a disc with a radius of 18 steps, so its recall is mostly luck. In a model of the draw, the middle of the sample is off
by about 15 steps with 138 sources and by 9 with 276, whether they are drawn within slices or at even steps.

**Cause.** The budget was cut for all graphs that do not contract. The jobs that had been too long were those of small worlds of 600,000 edges and more.

**Fix.** A graph of up to 200,000 edges has the budget of `c43bc34` again, and is not charged for far hops. A larger one of whose hops at most 3% are far, which is
a map, has two shares for each cell and up to eight in all, where it had four. That is all that it had at `c43bc34` on up to four cells, or up to 400,000 edges.

**Cost.** Those jobs take up to twice as long again: 65 CPU-s in place of 45 for the grid of 340,000, on a very busy machine. Sampled scores change, so an older job
would replay to another result. Larger small worlds keep the cut budget. That includes `ring` with 300,000 vertices, whose jobs cost more than those that kept a write waiting.
So do maps of 2 million edges, which had eight shares already.

**Test.** `small_graphs_and_maps_do_not_pay_for_the_haste_of_large_small_worlds` (`effort.rs`) and `a_map_has_twice_the_work_of_a_small_world` (`measures/betweenness/tests/plain.rs`).
The two tests before the first hold the budgets of the checker's graphs to what they were.
`full-of-routes` with seed 7133 passed again. `chaos --worlds 800000` with seed 1643 had the same 204 sources as before. It **missed P8's 90 s both with this change and without it**,
in one run each of the dev profile, on three cores that compilers were using too. Its jobs took 40 to 55 s there.
