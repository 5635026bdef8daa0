# Carrying started over again and again, and filled the log

> Area: requests and claims. Status: fixed.

**How it showed.** Two of ten busy graphs lost their workers, on 15 nodes with a log of 4 MiB. The log kept swelling to between 11 and 25 MB, and all writes and claims got 429 meanwhile.

**Cause.** The leader copied the first carrier that lay before the newest cut point, and further entries only once there was none. But a long pass lays cut points itself.
Its own copies then counted as old, so it began again, and never reached what held the log. That ended only when no more cut points could be laid.

**Fix.** Whatever is oldest in the log is copied first, be it a carrier or an entry that none has yet. Taking only the carriers in that order passed the test, but real nodes still reached 25 MB.
Now the same run showed at most 4.8 MB, in a sample every two seconds.

**What is left.** Two stuck graphs may hold eight ninths of the log, and three more still. In that run the eight others offered over 1 MB a second to what remained, and about a quarter of their writes still got 429.

**Test.** `two_graphs_that_have_lost_their_workers_hold_back_only_their_own_writes` in the simulation.
