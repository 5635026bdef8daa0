# A move to another grid changed pairs of a weighted matching

> Area: moves, growth and room. Status: fixed.

**How it showed.** In one process, a random graph whose weights were rising lost 158 to 613 of its pairs by a move, although the contract
says that spreading changes none. Clients saw them as changes of the next batch, with a higher weight.

**Cause.** Only the first pass of the importing job was kept from solving. Prices do not move with a graph, so that pass often could not
prove the bound, and the passes after it improved the matching.

**Fix.** A job that imports pairs ends after its first pass. Its bound is never shown, and the next job proves its own, as every job does.

**Cost.** The first job that is published after a move may have that much more to do. In the test it still takes five exchanges.

**Test.** `a_move_changes_no_pair_while_prices_are_rising` in `crates/measures/matching/tests/promises.rs`.
