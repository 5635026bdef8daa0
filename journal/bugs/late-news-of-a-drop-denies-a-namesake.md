# A gateway that had been paused said that a graph did not exist

> Area: requests and claims. Status: fixed.

**How it showed.** In the simulation, a read with `min_batch` got 404 for a graph that had been dropped and created again, three seconds after its creation was acknowledged.

**Cause.** The gateway still knew the old graph, and the read waited for that. It then took in an answer from before its pause, which had the drop and not the creation.

**Fix.** A read that ends by a drop first confirms that the gateway's catalogue is current. If the name has been taken again, it gets 503, and its repeat finds the new graph.

**Cost.** Such reads share one more call to the leader. A read that has already chosen its result, and fails on the cells, does not make that call.

**Test.** `roundhouse-sim --seed 47 --growth --tenants`, which is among the seeds of CI.
