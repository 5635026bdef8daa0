# Upgrading from 0.1.0 took minutes with one large fleet

> Area: the log, disks and recovery. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** A full cluster of three nodes had one carrier with 470,000 loads. `up` had not returned after 85 s, reads got 503, and other graphs' writes 429. Release 0.2.0 does the same.

**Cause.** The conversion gives a cell its pairs before its capacities. Until then the fleet passes for a carrier of one place, which goes over all its edges whenever its price is set.
Each imported pair set it, so the time grew with the square of the fleet. A profile had 87% in `cover_edges_from`.

**What failed.** Sending the capacities first changes the result, so it was done only from format 16. But a conversion always runs in format 15, as 0.2.0 may have published from it.

**Fix.** Within a run of pairs, a carrier's edges are gone over again only if the outcome could differ. The cell ends with the same bytes as before.

At first a run ended with each 16 KiB of pairs. Another tester showed that twelve fleets with 8 million loads still took minutes. A run now goes on across pieces.

**Cost.** A set of the carriers with 128 edges or more, during an import.

**Test.** `large_fleets_are_imported_…` and `pairs_that_are_imported_…` in `matching`.
