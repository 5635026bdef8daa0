# A minute of results takes more temporary files than are promised (open)

> Area: betweenness, and graphs that fail. Status: open. Summary: A minute of results takes more temporary files than are promised

**Found by.** A tester of betweenness.

**How it showed.** A street map of 18,548 edges had 37 results in 50 s. A worker then had 48 MiB of temporary files, where 2.8 MB are promised.

**Cause.** Every result stays readable for a minute, in the views, which are temporary files. A few new weights change nearly every score, so each result is stored whole.

**Fix.** None. No packing can keep both promises. Each of those results has 24,400 scores of 42 significant bits, which is 128 kB without any id, and 4.7 MB for all 37.
A smaller graph has more results in a minute, and less room.
So three promises cannot hold together by storing: 150 bytes an edge, a minute for each result, and no delay for a reader that waits.

| option | why not |
|---|---|
| Pack the views better | On paper. It could gain up to tenfold of the 1.3 MB that a result takes, and would still be over the promise |
| Keep only the scores that have changed | Built, as it spares writing each entry many times. The same map still had 50 MiB after 31 results, since 30 new weights change nearly every score and rank |
| Round the scores | On paper. Those 37 results would fit with 24 bits each, but scores of small graphs are promised exact, and a graph of half the size has more results in half the room |
| Put results off while the files are over their share | On paper. This map would have two results a minute, or 21 with perfect packing, also for a reader that waits |
| Keep the views in files that have names | They would no longer count as temporary, and take the same disk |
| Keep the changes of the graph, and compute an old result again when it is read | It is the only way to keep all three. A result depends on the regions and pairs that earlier jobs have kept, so it takes a second set of cells that replays from a checkpoint, with memory of its own. It has not been built |

Since all edges have scores, a result also takes room for each of them. One of 90,000 edges and 600 vertices took 2.1 to 2.3 MB, which is over the 1.5 MB and 50 bytes a vertex that users were told to allow.
They are now told 50 bytes for each edge too.

**Cost.** None.

**Test.** `the_results_of_the_last_minute_fit_in_the_promised_temporary_files` (`tests/contract/routes.rs`) is expected to fail.
`an_old_result_takes_no_more_temporary_files_than_is_allowed_for_its_rankings_vertices_and_edges` holds that allowance.
