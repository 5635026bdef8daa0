# With many producers, three nodes of 24 MiB peaked at 27

> Area: memory. Status: fixed.

**How it showed.** 110,000 producers, 128 sources and a stream of manual batches made a saved ledger of 4 MB. All three nodes passed their cap, with no fault.

**Cause.** A node held the whole saved state in memory to write a cut point, to move the cut there, to check the cut, and for each follower that
it sent the cut to. These overlap, so there were several copies beside the ledger itself.

**Fix.** The state is written, checked, moved and sent in pieces. [So it is now loaded](second-ledger-while-loading.md). The same run peaks at 23.3 with the dev profile's larger program.

**Cost.** A cut that is moved or sent is read twice, the second time from the page cache.

**Test.** `a_running_node_moves_checks_and_sends_its_cut_without_reading_it_whole` in the consensus's `group` tests, and
`a_large_state_is_saved_in_small_writes_…` beside the code.
