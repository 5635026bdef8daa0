# The brief at its real size, with the auction

## The questions

1. Are the late results of [the first run](scale.md#two-billion-edges) due to checkpoints, and are they gone with [increments](increments.md)?
   One machine cannot tell: there a copy crosses no link, and has other cores to run on. This needs 3×3 cells of the real size, each replica on a
   machine of its own with one core and 256 MiB.
2. What limits the load and a job when a cell has many peers and the log many relays, and does a takeover then take 2 s? A 3×3 grid has four peers,
   and five times the pairs in a cell. This needs 8×8 cells of the real size, a quarter of the whole.
3. What gives out first at 1,000 machines? A thousand processes fill 32 cores long before the stand-in's rate, so this needs a dozen larger machines.
4. With the auction's searches rationed, and no whole checkpoints in a calm, is the program fit for the real size? This is the first rehearsal again.
5. Does the whole brief meet its targets on 600 machines? No smaller cluster has its log's load, its 30 peers for a cell, or the slowest of 256 cells in every round.
6. That run gave no figures for a real delay. What do the delay, a storm and the hub's leaving cost with many peers? This is the second rehearsal's cluster again.
