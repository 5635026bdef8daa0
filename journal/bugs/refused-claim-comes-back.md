# A claim was answered `not_held`, and was held after an undrop

> Area: requests and claims. Status: fixed.

**Found by** a tester of recorded runs.

**How it showed.** A claim was waiting when its graph was dropped, and its repeat got `granted: false`. After an undrop that owner held the pair without knowing, and others got `left_taken`.

**Cause.** The gateway made the refusal up, while the graph's last job judged the claim.

**Fix.** The repeat gets the truth. The log remembers the names and receipts of a graph's past lives, so it can say which graph took the claim. If that is kept, a worker reads the view in its last checkpoint.
If it is back under any name, its cells answer. Only one that is gone for good gives `not_held` unasked.

Three other ways were weighed. Voiding unjudged claims misses one that was granted just before the drop. A 503 for as long as the graph is kept stops the producer for a day.
Releasing the pair at the repeat lets a late copy end a booking that its owner was told of.

**Cost.** The repeat waits for the last checkpoint, usually a second or two. If the cells were stopped without one, it gets 503 until the graph is brought back or purged. A graph remembers its last 8 drops. It takes format 16, and format 18 [goes by the graph's id](granted-claim-called-not-held.md) instead.

**Test.** `a_repeated_claim_is_told_what_its_dropped_graph_holds` in `sim/tests/graphs/dropped.rs`.
