# A full graph took under 1,000 claims a batch, and refused an import of 256

> Area: requests and claims. Status: fixed.

**How it showed.** A tester of full clusters got 413 for an import of 256 claims on three nodes of 24 MiB. Release 0.1.0 took it, and promised 1,000 a batch on nodes of 64 MiB.

**Cause.** The number follows from a cell's working memory, of which a lean layout keeps a quarter. With text ids it was quartered again, although names take room only in the list of waiting claims.

**Fix.** A layout has a `claims_min` from format 16: 1,024 if all workers have 64 MiB, and otherwise 256. A lean one keeps the working memory for that. With text ids the list has room for 256.

**What is left.** Wide grids take fewer even if they are not lean, as in 0.1.0. Each claim's evidence is copied for every row, so 1,000 claims on 31 rows would need a third of a node's room.
A layout of 0.2.0 keeps its number until its graph moves.

**An attempt at the rest** (`85443ede`, with `TRY=tick`) gave nodes of 64 MiB the layout that those of 256 have. Every grid then took 1,024 claims or more, and 342 tests of room and of the cluster state passed.

| cells of 47 MiB | claims before | after | KiB of an empty cell | KiB with 100,000 edges |
|---|--:|--:|--:|--:|
| 1×1, text ids | 256 | 1,024 | 580 → 896 | 12,498 → 12,814 |
| 7×7, text ids | 446 | 1,100 | 985 → 985 | 12,923 → 12,923 |
| 15×15, numbers | 943 | 1,100 | 885 → 968 | 11,414 → 12,826 |
| 31×31, numbers | 486 | 1,100 | 1,141 → 1,774 | 11,414 → 22,175 |

But three real nodes then took 50 empty graphs with text ids where they had taken 71, and the widest grid lost over a fifth of each cell. That trades a 429, which a client waits out, for a 507, so it was taken back.
Judging a batch's claims in several steps was not tried.

**Cost.** A lean cell keeps up to 0.7 MiB more on one or two rows of 64 MiB nodes. A small cell with text ids takes up to 96 KiB more. A lean layout gains less, so it is now chosen for a twentieth in place of a tenth.

**Test.** `a_full_graph_takes_a_thousand_claims_a_batch_on_usual_nodes_and_a_whole_import_on_any`, and `a_full_graph_on_the_smallest_nodes_takes_an_import_of_256_claims`.
`a_batch_of_a_wide_grid_takes_a_thousand_claims` is expected to fail.

**Afterwards.** [Restores went wrong twice](restored-graph-takes-few-claims.md) by this.
