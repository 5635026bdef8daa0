# Carrying started over again and again, and filled the log

> Area: requests and claims. Status: fixed in part.

**How it showed.** Two of ten busy graphs lost their workers, on 15 nodes with a log of 4 MiB. The log kept swelling to between 11 and 25 MB, and all writes and claims got 429 meanwhile.

**Cause.** The leader copied the first carrier that lay before the newest cut point, and further entries only once there was none. But a long pass lays cut points itself.
Its own copies then counted as old, so it began again, and never reached what held the log. That ended only when no more cut points could be laid.

**Fix.** Whatever is oldest in the log is copied first, be it a carrier or an entry that none has yet. Taking only the carriers in that order passed the test, but real nodes still reached 25 MB.
Now the same run showed at most 4.8 MB, in a sample every two seconds.

**The second fix.** Two stuck graphs could hold eight ninths of the log, and three more still. In that run the eight others offered over 1 MB a second to what remained, and about a quarter of their writes still got 429.
From format 18, all graphs whose jobs have not ended for 30 s have two thirds among them. The second that gets stuck may therefore have its writes refused at once.

**What is left, and why.** Graphs that fill their shares in under 30 s still take two thirds of what is left, one after the other. Such a graph cannot be told from a sound one, and what it was acknowledged must stay.
So a rule that promises every sound graph some fixed share overflows the log once enough of them get stuck, and only shares that shrink never come to nothing.

**Test.** `two_graphs_that_have_lost_their_workers_hold_back_only_their_own_writes` in the simulation, and `all_graphs_that_are_stuck_together_leave_a_third_of_the_log`. `graphs_that_fill_their_shares_before_they_count_as_stuck_…` is expected to fail.
