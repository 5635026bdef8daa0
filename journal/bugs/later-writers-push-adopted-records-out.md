# Writers after a forced recovery made it forget a request, and the tickets did not say so

> Area: the log, disks and recovery. Status: fixed.

**How it showed.** Only a checkpoint had kept a write and a claim. After the recovery 128 other producers wrote once each, as the manual tells writers to take new names.
The first two then repeated their requests and heeded their tickets. A deleted edge and a released claim came back.

**Cause.** The adopted records shared their 128 places with later ones. The tickets' mark of forgetting is set only at the recovery.

**Fix.** From format 17 an adopted record keeps its place for its hour, and is not counted. A request with a lower `seq` than such a record of its graph gets 409, as it did before the recovery.
That ends the second application of the first of two requests that were sent together.

**Cost.** For an hour after a recovery a graph has up to twice as many records, and each further recovery in that hour may add as many again. A program that begins at `seq` 1 under an adopted name gets 409 for that hour.

**Test.** `producers_that_come_after_a_recovery_push_no_adopted_record_out` and `the_first_of_two_requests_…` in `cluster-state`.
