# A gateway that had been paused denied a source that was acknowledged

> Area: requests and claims. Status: fixed.

**How it showed.** A graph was dropped, made again and fed from a source while a gateway was paused. On waking, that gateway answered
`no_source`, and listed none.

**Cause.** It asked the leader about the graph that it had last heard of, and a dropped graph has no sources.

**Fix.** The gateway confirms its catalogue with the leader first.

**Cost.** One more call to the leader for each read of sources.

**Test.** `requests::a_gateway_that_was_paused_denies_no_source` among the simulation's tests of graphs.
