# With costs, loads stay beside free carriers for hundreds of results

> Area: the matching. Status: open.

**Found by** an outside test of the auction, in all 24 runs, of which three were of 0.4.0.

**How it showed.** Five nodes of 32 MiB had 420,000 edges with costs, and 20,000 loads. After the last write, 30 to 70 edges kept two free ends for 56 to 466 results, or 12 to 98 s. One run without costs had none.

**Cause.** A rest publishes only heavier cuts, the working pairs stay lighter while the prices are refined, and only manual batches end with a fill.

**Tried, and undone** (commit 242901ce). Once the published pairs had stood for eight jobs of a rest, the auction returned to them and filled them, as after a manual batch.
The waits ended, but the auction lost its progress, and came to rest further from the best in four cases of six. These are random graphs of 21 edges a load on 2×2 small cells. Entries are without and with the fill.

| loads, carriers | most results in a row with the same free pairs | pairs at rest | their cost |
|---|--:|--:|--:|
| 3,000, 3,000 | 275, 10 | 2,985, 2,990 | 268,130, 269,371 |
| 3,000, 2,800 | 3, 3 | 2,800, 2,800 | 230,990, 230,990 |
| 3,000, 3,300 | 255, 9 | 3,000, 3,000 | 249,059, 261,968 |
| 3,000, 3,000, an `unmatched_cost` of 2,000 | 83, 9 | 2,979, 2,971 | 265,613, 296,426 |
| 8,000, 8,000, 8 edges a load | 407, 10 | 7,909, 7,902 | 1,883,892, 1,853,313 |
| 20,000, 20,000 | 259, 9 | 19,826, 19,780 | 1,887,698, 1,980,985 |

A worse matching for good is a higher price than a wait. A cure must fill the readers' pairs and leave the auction's alone. But no cell knows which vertices readers see as free, so each line would first have to exchange that.

**Test.** `with_costs_no_load_stays_beside_a_free_carrier_for_long_after_the_last_update` is expected to fail.
