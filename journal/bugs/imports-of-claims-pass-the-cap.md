# Imports of claims take a gateway over its cap

> Area: memory. Status: fixed.

**Found by** a tester of the gateway.

**How it showed.** 400 imports with text ids took the gateway of an empty cluster to 71 MiB of 64. Readers that waited with a `left=` of 8 KB added 7.5 MiB.

**Cause.** The route read, unpacked and packed its body without taking any of the writer's memory. Ids in a query were checked only after the wait.

**Fix.** `Writer::read` charges for a body before it reads it, and `Writer::submit` demands that charge. `Params` refuses an id of over 256 bytes, as paths did already.

**Cost.** Imports wait their turn with large writes. Requests of up to 4 KiB in all, such as single claims, do not.

**Tests.** `p7_bodies_of_every_route_that_wait_for_the_log_stay_within_the_memory_for_packing` and `p7_no_reader_waits_with_an_id_that_is_too_long`.
