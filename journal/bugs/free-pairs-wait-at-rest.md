# With costs, loads stay beside free carriers for hundreds of results

> Area: the matching. Status: open.

**Found by** an outside test of the auction, in all 24 runs, of which three were of 0.4.0.

**How it showed.** Five nodes of 32 MiB had 420,000 edges with costs, and 20,000 loads. After the last write, 30 to 70 edges kept two free ends for 56 to 466 results, or 12 to 98 s. One run without costs had none.

**Cause,** not proved. A rest publishes only heavier cuts, the working pairs stay lighter while the prices are refined, and only manual batches end with a fill. No fix has been tried.

**Test.** None yet.
