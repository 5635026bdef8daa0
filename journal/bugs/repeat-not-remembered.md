# A producer could be forgotten minutes after its last request

> Area: requests and claims. Status: fixed.

**How it showed.** Found by reading. A repeat that came while the leader was short of memory got its receipt. If that was the producer's
only request in an hour, its next one got 409.

**Cause.** Such a request is answered without an entry, so the log did not hear that the producer was still there.

**Fix.** If the producer's record is due to be renewed, the leader first saves an entry that has only the producer.

**Cost.** None.

**Test.** `requests::a_repeat_that_finds_the_leader_without_memory_keeps_its_producer_remembered` among the simulation's tests of graphs.
