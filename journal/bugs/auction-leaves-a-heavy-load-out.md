# The auction could leave a load out for good

> Area: the matching. Status: fixed. Summary: A load could bid in vain for ever, or never bid again

**How it showed.** With more seeds, `p4_and_p9_hold_with_weights_capacities_and_claims` came to rest at 0.91 of the optimum. Every result was valid and proved.
On real machines, some loads of `planted` waited 12 s for a pair, probably by the second cause.

**Causes.** There were three.

- A cell bids again at once for a load whose best edge there is within half a step of its price. The judges let a bidder wait for a full fleet only with no such slack.
  So the load lost, bid and lost in every exchange, and its price was never renewed.
- Without weights a spare place leads by three steps, but the judges took it only within two. A load could be sent to the same place again and again.
- A row marks a load as busy until a notice says how its bid has ended. If the bid was lost and the cell then mended a pair for that load, no notice came, and the load never moved again.

**Fix.** The judges allow the same slack as the cells. A busy load is not mended. Loads of `dense` that wait for a fourth result fell from 0.5-0.7% to 0.2-0.6% with the second fix alone.

**Test.** That test, which now has 216 seeds with weights. Seeds 36 and 147 failed by the first cause and the third. The second has no test of its own.
