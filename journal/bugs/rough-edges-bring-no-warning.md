# An answer had `rough: true`, and the status had no warning

> Area: betweenness, and graphs that fail. Status: fixed.

**Found by.** A review of the changes to the contract.

**How it showed.** Once [a ranking of edges had its own mark](edge-ranking-not-rough.md), the contract was reworded to promise a warning only for vertices. Release 0.2.0 promised one for every rough answer.

**Cause.** The warning comes from a result's summary, which does not have the best edge's score. Only the gateway that reads the ranking learns it.

**Fix.** That gateway warns for ten minutes, or until it gives an answer that is not rough. From format 16 it also tells the other gateways, through the call by which each follows the leader.
The contract has its old sentence again.

We did not put the best edge into the summary. Edges are rough in many networks of hubs whose vertices rank well, so those would have a lasting alert about a ranking that nobody reads.

**Cost.** A byte each way in that call. Other gateways warn about half a second later, and during an upgrade from 0.2.0 they do not.

**Test.** `every_gateway_warns_of_a_rough_ranking_of_edges_until_it_is_mended` (`tests/contract/routes.rs`).
