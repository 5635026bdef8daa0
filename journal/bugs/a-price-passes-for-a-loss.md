# `explain` said that a load's only truck was worth nothing

> Area: the matching. Status: fixed. Summary: A price was shown as what the matching would lose without the vertex

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** In an exact result with costs, a truck had a `worth` of no pair and no cost, although deleting it lost a pair.

**Cause.** The gateway made `worth` from the vertex's price. Many sets of prices prove the same matching, and each is only a lower bound on the loss. Here the load had the pair's whole weight.

**Fix.** From format 18 the exact method finds the loss itself, by the shortest path along which the vertex's partner would move. That search changes nothing.
An exact result shows only such a `worth`. Other results keep the estimate, for which nothing was promised.

**Cost.** An explanation of a graph with costs holds the cell for up to nine searches of 16,384 looks. `worth` is left out of an exact result if a search needs more, while updates wait for their job, under the auction, and in format 17.

**A mistake in that fix,** found by an outside test of the fix. The loss was asked of the running cell, while the edges were taken back to the batch. Under writes, 573 of 2,082 answers had the loss of a later batch.
It is now left out once the cell has begun another job or changed an edge. See `an_explanation_shows_no_worth_of_a_later_batch`.

**Tests.** `the_loss_of_a_vertex_is_what_the_best_matching_loses_without_one_of_its_places`, and `test_a_scarce_truck_is_worth_a_pair_and_a_spare_one_only_a_cost`, which allowed any price and now asks for the loss.
