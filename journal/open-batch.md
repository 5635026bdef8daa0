# An open batch beside large graphs

> Area: the log and its batches. Status: current, with older figures. Summary: a manual batch takes its 200,000 updates beside large graphs

**Problem.** The contract says that an open manual batch takes 200,000 updates. [Room](room.md) is reserved for an insert's worst case, and
was handed back only by its job, which only the client can start. So a batch got 507, and the same request got 200 right after the close.

We sent requests of 20,000 inserts, closed every ten, and stopped at the first 507. In `lone` no two edges share a vertex, `dense`
is random among 50,000 vertices a side, and in `world` each new vertex of `routes` is joined to three earlier ones. Thousands of
edges sent, one run each:

| nodes | graph | 59b03c1, manual | 59b03c1, not manual | 16d1031, manual |
|--:|---|--:|--:|--:|
| 3 | `lone` | 780 | 820 | 820 |
| 3 | `dense` | 3,780 | 5,060 | 5,060 |
| 3 | `world` | 500 | 580 | 560 |
| 5 | `dense` | 4,380 | 5,820 | 5,820 |
| 5 | `world` | 720 | 800 | 800 |
| 9 | `dense` | 4,180 | 5,620 | 5,620 |
| 9 | `world` | 1,780 | 1,920 | 1,920 |
| 1 | `dense` | 1,360 | (less room) | 2,320 |

At 59b03c1 a close cured the 507 in all 14 manual runs that met one, on 1 to 16 nodes. At 16d1031 it cured none of 12, on 1 to 9.

## Reservations

The options were weighed on paper.

| option | why not |
|---|---|
| Call the cluster full unless a whole worst batch still fits | True to the letter, and worse for every client: the 507 only comes sooner. |
| Run a hidden job when room is short | A job changes the matching. Results would depend on how a batch was cut into requests, against P6. |
| The ledger keeps a sketch of the vertices | It cannot see that an edge is there already, or forget a vertex. |
| **The cells weigh what they have applied** | Chosen. They apply a batch as it arrives, so they know already. |

A request that reservations keep out makes the leader commit a *weighing* (`crates/log/cluster-state/src/memory/reclaim.rs`). It reaches the cells
as a mark on a page, so all weigh the same updates, and a replay weighs them again. The leader collects their weights, the measure
adds them up, and one more entry puts that in place of the reservations. The request is held meanwhile: none of the 12 runs saw
a 429. A weighing reads a cell and changes nothing.

- **The matching** counts its records and links, and the asks that it has yet to send to each home.
- **Betweenness** cannot tell a new vertex from a known one without a round. So every cell names those that one coin picks, one in
  128, and the new ones among them stand for the rest, with six standard deviations on top. That margin is the 560 against 580
  above.
- The margin would come back with the job, and a close would again cure a 507. So what a weighing found stays claimed until
  something is deleted.

The tests of both measures now weigh before every job, and hold the counting allocator's peak to it.

## The past

Room that one graph has given up stays held for a replay until its next checkpoint, and only a close could order one. That 507 had
two partial cures: betweenness reported its true peak (858f1db), and a manual close waited up to 8 s so that a large job could end
in a checkpoint (92db39b).

| option | why not |
|---|---|
| Every manual job ends in a checkpoint, and the next close waits for it | With one node of three down, no batch would close. |
| A new checkpoint replaces a pending one | A client that closes often would never get a stable one. |
| Cells hold the open batch back, and so can be saved at any time | Then there is nothing to weigh. |
| **Order the checkpoint late, of the job that has run** | Chosen, on paper. |

Workers needed one more condition for it. A copy that has passed a pending checkpoint and lacks the file already made it by a
replay. So the answer is now 429 for as long as that takes, and the special cases of the close are gone. Reads of that measure may
get 503 during the replay. To keep it rare, both measures report their true peak, so that it mostly follows large deletions.

## Deletes came back two batches late

We took the matter for settled, and the checker's `great-batches --nodes 5 --seed 1458 --seconds 40 --storms 400000` did not. It
deleted 200,000 edges, closed two batches, and got a 507 that the third close cured. A storm's job does no chores, the next forgot
the vertices, and only the one after closed the gaps among their records, as it began. Closing them as a job ends (e9df1e6) made
the run pass. But a client that deletes, closes once and inserts still found no room, so a storm that leaves an eighth of a cell's
records idle now forgets them in the steps that it has anyway. The largest cell's growth on 2×2, in KiB:

| lone edges | inserted | after the job that deletes them | after the next | and the next |
|---|--:|--:|--:|--:|
| 200,000, before | 3,823 | 3,823 | 3,823 | 0 |
| 200,000, at e9df1e6 | 3,823 | 3,823 | 0 | 0 |
| 200,000, now | 3,823 | 0 | 0 | 0 |
| 600,000, now | 11,456 | 11,456 | 0 | 0 |

Farewells take room from a storm's notes, so we ran the study's storms on small grids with and without them, once each. On
`nested`, `paths` and `half` nothing changed. On `wide` the quality was 0.9806 against 0.9814, and the proved bound 1.17 of the
maximum against 1.38.

## Under faults

`crates/testing/sim/tests/open_batch.rs` has the stories. One in sixty of the simulation's seeds is both cramped and manual, so we also
ran 500 that were made so, half of them with routes. All kept every promise, and their log nodes applied 18,543 weighings and 348
late checkpoints between them.

## What is left

- A storm whose news fills all its steps, as 600,000 pairs do on a small grid, gives its room back one batch later. Doing so
  sooner would cost it rounds.
- A delete frees nothing while its own batch is open: a cell keeps the old graph until the job.
- "Full" counts the optional memory of betweenness, which cannot give way to the matching without changing results. Beside a large
  `routes`, the matching is left its working memory and 25 MiB over all cells, but no more than half of a small cluster's room.
