# Two long jobs on a node held up every other graph of betweenness or degree

> Area: betweenness, and graphs that fail. Status: fixed.

**How it showed.** While two dense graphs had exact jobs of a minute, a degree graph of three edges on the same node had no result in 30 s.

**Cause.** A node had two threads for all cells that are not urgent, and a search is one step.

**Fix.** Steps still take two turns at a time. But one that runs for over 100 ms keeps its thread and gives up its turn, so the
operating system shares the cores among the long ones, and a short one waits 50 ms at most for each that is ahead of it.

**Cost.** A thread for each cell that is in a long step. Its working memory was reserved already.

**Test.** `long_steps_in_the_background_hold_up_no_other` in `node/linux/tests/threads.rs`.
