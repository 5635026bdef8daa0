# One method for the matching

> Area: the matching. Status: current. Summary: making the auction the only method: what failed, and where each old test went

**The problem.** [The auction](auction.md) lived behind a flag, beside the sampled method that it was to replace. Real clusters, the documents' examples and most of the
simulation's tests had therefore never run on it, and every change of the store had to serve two methods. **0db576ae removes the sampled method**, so its parent is the last to have it.

## What failed when it became the default

Three of Rust's 1,433 tests, and one of Python's 797, which has the next section.

| test | cause | what was done |
|---|---|---|
| the golden bytes of cells | they were the sampled method's | renewed |
| `a_full_cluster_that_gets_more_nodes_…` | it expected pairs for new edges in their own batch's result | it waits until every lone edge is a pair, where it asked for one |
| `a_nodes_traffic_grows_within_the_root_from_64_nodes_to_576` | a worker's bytes grew 6.4 times, where 4.5 are allowed | the product was mended |

In the last, a small graph took 8 exchanges on 16×17 cells, and 4 on 5×5. A cell with 20 new edges had to assume that all 272 had as many, and so kept them out of the gather.
Now it answers only for its row, and the row, which has counted its edges, for the grid. My first guess was the figures about room, of which each message has one for every cell
of a line. They do grow faster than the root, but are only a third of an empty message on 16×17 cells.

## Bulk loads

`test_keys.py` inserts 30,000 lone edges and reads the result that its receipt names. That had 20,000 pairs: a job ended with its proof, and left the rest to later jobs.
Loading and then reading is the first thing that anyone does. So a batch that makes the graph a sixteenth larger now goes on like a manual one.

The table has the share of the optimum in the last batch's result, and that job's exchanges, on 1×3 cells of 24 MiB in `Lockstep`.

| edges, and batches | sampled | ending with the proof | going on for 9 exchanges | **and longer if the graph more than doubles** |
|---|--:|--:|--:|--:|
| 30,000 lone, 3 | 1.00 in 9 | 0.67 in 6 | 1.00 in 7 | |
| 30,000 lone, 1 | 1.00 in 10 | 0.58 in 9 | 0.58 in 9 | 1.00 in 11 |
| 300,000 `dense`, 4 | 0.89 in 9 | 0.68 in 2 | 0.84 in 5 | |
| 300,000 `dense`, 1 | 0.92 in 9 | 0.68 in 7 | 0.78 in 9 | 0.86 in 13 |
| 300,000 `wide`, 4 | 0.93 in 10 | 0.84 in 4 | 0.99 in 9 | |
| 300,000 `wide`, 1 | 0.91 in 21 | 0.60 in 13 | 0.60 in 13 | 0.98 in 22 |
| 300,000 `tenders`, 4 | 0.95 in 9 | 0.69 in 4 | 0.87 in 9 | |
| 300,000 `tenders`, 1 | 0.93 in 10 | 0.77 in 10 | 0.77 in 10 | 0.98 in 35 |

The last column gives up the limit of ten rounds for a graph that is mostly new, whose older result is of little use to anyone. The same change stops gathering a graph that surely has
too many vertices to be solved. What it costs a load at full size was not measured.

## Floods on small grids

The target is ten rounds, so nine exchanges, for the largest change on any grid. **Deletions meet it from nine cells up, and miss it below.** These are the most exchanges of `most_exchanges_of_storms`,
which deletes 10,000 pairs three times from four hard graphs, in cells with a fiftieth of the usual room. Its loads were cut off at nine exchanges. Each row is one change.

| | 1×3 | 2×2 | 3×3 | 4×6 | 9×9 |
|---|--:|--:|--:|--:|--:|
| **as it is** | 32 | 15 | 9 | 8 | 6 |
| joins get 40% of a line's allowance, not 15 | 32 | 15 | 9 | 8 | 6 |
| changes of pairs get 70%, not 40 | 32 | 13 | 9 | 8 | 6 |
| twice as many calls | 30 | 16 | 10 | 7 | 5 |
| all three | 24 | 13 | 8 | 7 | 5 |
| working memory is a third of a cell, not a sixth | 11 | 9 | 7 | 6 | 5 |
| it is as large as the cell | 6 | 5 | 5 | 5 | 5 |

The roofline is the working memory. On 1×3 the homes can be told of about 1,500 changes in an exchange. A storm ends 10,000 pairs, and its proof needs up to 5,000 new ones,
so telling alone takes ten. A trace of `paths` has the row's allowance at 56 to 108% throughout, and half of the exchanges spent on giving places back. More calls only crowd out the offers that answer them:
they help `stars` (32 to 24) and harm `paths` (22 to 30). Doubling the working memory would cost every cluster of small nodes a fifth of its edges, and three full nodes would still take 22.
Not tried: lending a job the room that no edge uses yet, which the log would have to take back before it admits inserts.

## How many edges fit

Three nodes of 64 MiB, filled through HTTP until they refuse 312 more. The release kept no [spare room](../docs/growing.md#spare-room).

| thousands | 5c9c6afd | 35702577, sampled | the auction |
|---|--:|--:|--:|
| lone edges | 880 | 702 | 702 |
| three edges a load | 1,820 | 1,242 | 1,241 |
| the same with weights | 1,080 | 911 | 935 |
| fifty edges a load | 5,940 | 4,752 | 4,740 |
| capacities | 800 | 603 | 631 |

## Where each test went

`promises`, `expiry`, `quality`, `room`, `rounds` and `planted` already ran unchanged on the auction, in a stream and under manual batches, and `own_job` under the latter.
These ran on the sampled method alone.

| removed | its counterpart | how it compares |
|---|---|---|
| `every_job_of_a_stream_takes_five_exchanges_…` | `exchanges::every_job_of_a_stream_takes_two_exchanges_…` | 2 for 5. A pair takes 6 and not 5, after waiting 2 and not 5 for its job |
| `storms_take_one_pass_and_great_ones_two` | `exchanges::results_go_on_through_storms_…` | the same storms. A result within 3, and 0.9 within 8 or 12 for 5 or 9, again after 3 fewer of waiting |
| `deleting_one_pair_that_has_outweighed_…` | the same in `exchanges` | it was expected to fail, and passes |
| `p4_holds_when_rows_guess_differently_about_a_job` | `exchanges::p4_holds_in_short_jobs_…` | the same batches, with 9 exchanges for only the worst |
| `a_claim_displaces_both_pairs_…_in_an_ordinary_job` | `exchanges::a_claim_displaces_both_pairs_…` | 2 for 5, and a release too |
| `every_job_ends_even_if_only_audits_of_a_single_edge_get_through` | `bids_planted::outbid_pairs_give_way_in_the_least_room_…` | the same seeds and batches. The planted bug forces the auction's last resort, as `WideAuditsCut` forced the audit's |
| `a_bug_that_would_make_the_matching_invalid_stops_the_job` | the same in `bids_planted` | `MoveKeepsOldPair` gives a load two pairs, as `LoadAtTwoSolvers` did, and `EvictionIgnored` a carrier, as `PlacesAtTwoSolvers` did |
| `no_cell_reports_a_job_that_another_finds_invalid` | the same in `bids_planted` | it was expected to fail, and passes with both bugs. It also asks that each shows in five seeds |
| `a_sum_of_edges_that_has_wrapped_…`, `an_audit_that_passes_64_bits_…` | `a_sum_of_edges_or_of_prices_that_passes_64_bits_is_no_bound` | the same sums |
| `rounding_by_luck_…`, `the_logarithm_and_the_exponential_…` | none | their functions are gone |
| `only_a_folder_of_the_first_release_is_inherited` | `another_clusters_folder_of_the_first_release_is_refused` | no folder changes its identity any more |
| `a_salvage_of_a_cluster_with_the_auction_…` | `a_salvage_gives_the_graphs_and_claims_…` | its 6 seeds are among those 8 |

Two switches for tests did nothing in the auction. `DoubleGrant` is now planted in its verdicts, and the simulation catches it. `scramble_lines` had each line toss for its solvers.
No line of the auction decides such a thing alone, so now each tosses, in every step, for how much of its quotas of calls and bids it uses.

## What the store lost

The trait for a method is gone. Applying updates has moved from `store` to `auction`, as it calls the auction's rules. A pair's weight is kept beside its load's mate and not in
every record, so a carrier's record in a graph with weights is charged 33 bytes and not 37, and a fleet 4 fewer.
