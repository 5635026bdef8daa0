# Betweenness kept the names that one request inserted and deleted

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A tester of moves, by reading.

**How it showed.** Requests that each insert an edge between new names and delete it again left their names in memory, until some other request deleted anything.
That did not fill a real node in 150 large requests, as a gateway now and then forgets a name within a request, and sends it again.

**Cause.** Such a graph looked for unused names only after a *mention*, which is how a delete names its ends. A request sends each name once, and the insert had sent it.

**Fix.** From format 16, it looks after new names too.

**Cost.** One more pass over a cell's edges in a job that has new names and no delete.

**Test.** `betweenness_keeps_no_name_that_one_request_inserts_and_deletes` (`node/node/tests/text_ids.rs`).

**Left open.** A matching keeps the ends of a `block` until the latest deadline that any of their blocks ever had, which is a week at most. Shortening that needs an index of blocks by vertex.
`the_names_of_a_shortened_block_go_when_it_runs_out` is expected to fail.
