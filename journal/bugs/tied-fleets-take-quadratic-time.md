# Orders that pay the same at two depots stopped all results

> Area: the matching. Status: fixed. Summary: The exact solver visited every load of a fleet for each load that it moved

**Who found it.** An outside test of the matching in release 0.4.0.

**How it showed.** 300,000 orders, each worth the same at two depots that were short of places, had no result after a minute. One manual batch of 20,000 took 15.6 s, and four times that for twice as many.
The two known stalls of great fleets, which gain thousands of places or lose loads to new trucks, have the same cause.

**Cause.** A search moves one load. Where loads tie, all those of both fleets are equally near, so each search visited them all. From the carriers' side each read all edges of the fleet.

**Fix.** From format 18, a job whose searches spend long at fleets goes over to [scaling](../scaling.md), which moves any number of loads for one reading of a fleet's edges. The 300,000 are exact 1.8 s after their last receipt.

**Cost.** Scaling cannot be spread over jobs. At a million edges, a job of a stream that uses it has taken 1 to 2.7 s on crowded cores, so a stream uses it only up to 1.25M edges. A job that is stuck in format 17 stays slow, but its graph can be dropped.

**Tests.** The three `work_grows_no_faster_than_n_log_n_…` in `solver/tests.rs`, `scaling_finds_the_best_matching_and_keeps_the_rules` and `tied_fleets_are_exact_in_every_batch_also_after_reloads`.
`a_fleet_that_gains_or_loses_thousands_of_places_is_exact_in_the_same_batch` was expected to fail, beside an eased copy that allowed 50 jobs. It now passes, with and without manual batches, and the copy is gone.
