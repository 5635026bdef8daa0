# A large graph without a switch cost undoes pairs at a loss

> Area: the matching. Status: open. Summary: The auction publishes chains of evictions half done, unless its graph has a `switch_cost`

**Found by** the outside checker, when it first judged P10. Release 0.4.0 then reworded the contract, which has its first wording again.

**How it showed.** 87 connected parts lost weight in 82 consecutive results. In one, a pair of 1,083 gave way to nothing.

**Cause.** A job ends after two rounds, and a chain of evictions takes more.

**What was tried.** [Blocks](../blocks.md), and two [filters](../filter.md). The second serves every graph that has a `switch_cost`. Its note says what keeps it from serving all.
With that switched on, the contract's tests and the simulation's as far as `graphs::` passed, 557 in all, but a sparse graph on 6×6 cells had 0.90 of the best where the auction has 0.998.
The switch is `MatchingKind::filter`. Until it is on, both checkers pass over the losses of a graph that has no filter.

**Test.** `by_default_a_large_graph_undoes_no_pair_at_a_loss` is expected to fail.
