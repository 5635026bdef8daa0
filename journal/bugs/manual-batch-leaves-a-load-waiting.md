# A manual batch left a free load beside a free carrier

> Area: the matching. Status: fixed.

**Found by** a tester of the matching, as a lead.

**How it showed.** In 76 of 360 random manual batches on 30,000 edges, a new edge had both ends free in its batch's result, and up to 200 edges did in all.
P4 allows a late pair only in a stream. Under manual batches no later job need come.

**Cause.** The job waited for each freed vertex's first chance, and then published a cut of the running auction. Every load that had just been evicted was free in that cut.

**Fix.** The auction stops, all cells gather the edges that have room at both ends, and each makes the same greedy choice among them (`auction/fill.rs`).
That takes three exchanges, as the lists ride beside the totals, and it replaces most of the wait for first chances.
Letting the auction run on without evictions would take five, and three or four more for each collision.

A first version passed over every cut before the fill in a batch without updates. Two of 216 random graphs then came to rest under 0.95 of the best.
Now such a job takes each better cut. If the fill does not beat it, the cells return to that cut and fill again.

**Cost.** A calm manual batch takes seven exchanges, and the limit of its test was eight. One that took five or six takes seven. The limits of 0.1.0 were five, and nine for storms, where they are now eleven.
An empty batch that improves a large graph takes nine, where most took five, and about twice that if it must return. A tester found sparse graphs at 0.98 of the best after their load, where they had had 0.99, so a bulk load waits for nearly all first chances again. A stream is unchanged, and so are jobs of format 15.

**Test.** `no_free_load_is_left_beside_a_spare_place`. `Checked` now asks the same of every manual batch in the matching's tests.
