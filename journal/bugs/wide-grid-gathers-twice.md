# A worker's traffic grows faster than the root from 256 to 1,000 nodes

> Area: the matching. Status: open. Summary: On 21×21 cells, a small graph whose new edges share one load takes up to 8 exchanges for 4

**Found by** the slow test of `crates/testing/sim/tests/scale.rs`, which CI does not run.

**How it shows.** In its chapter of batches and checkpoints, the busiest worker gets 3.9 times the bytes and sends 3.0 times, where 2.96 are allowed. All else stays within the limit.
Counting the frames by kind, and the jobs' messages by topic, gave this for the busiest sender:

| | 256 nodes | 1,000 |
|---|--:|--:|
| the grid, and a cell's peers | 10×10, 18 | 21×21, 40 |
| exchanges of the four jobs | 4, 2, 4, 2 | **8**, 2, **6**, 2 |
| bytes of totals in each message | 597 | 597 |
| bytes of figures about room in each | 170 | 346 |
| kB of the jobs' messages (`Post`) | 304 | 1,046 |
| kB of those sent again (answers to `Resend`) | 121 | 261 |
| kB of checkpoints (answers to `FetchPiece`) | 5 | 4 |
| kB in all | 434 | 1,314 |
| the same with format 17 | 424 | 1,311 |

**Cause.** Each batch has 200 edges of one load, so they are all in one row. That row cannot know yet what the others have gained. So `pass_graph_on` takes each to have gained as much,
and holds the edges back if those would not fit the working memory of a gather. On 16×16 cells the first gather still goes through. On 21×21 it stops after the row, and the job gathers again once the totals are known.
That is one step of half as many exchanges again, and no steady growth. The figures about room do grow steadily, as a message has one for each cell of a line.

**It is not new.** Release 0.4.0 has the same rule, and format 17 has the same traffic. That release's own simulation was not run.

**Not tried.** The rule bounds a cell's memory, so a row may not just send more. Any other rule needs a format of its own. By arithmetic, 12 exchanges would pass the test, with about 2.7 times the bytes.

**Test.** `a_nodes_traffic_grows_within_the_root_from_256_nodes_to_1000` is expected to fail, with its limits as they were.
