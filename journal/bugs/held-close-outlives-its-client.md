# A held close took effect after its client had hung up

> Area: requests and claims. Status: fixed.

**How it showed.** A tester of the fixes hung up on a close that waited behind queued manual batches. The batch was closed all the same, up to 8 s later, and so between that client's next writes.

**Cause.** The leader holds the close, and only the gateway sees the client go. Release 0.2.0 held closes only at a cap. [They now wait sooner](closes-put-off-a-checkpoint.md).

**Fix.** The gateway watches the connection while a close waits. Before the leader makes one that it has held for over 250 ms, it asks that gateway whether the client is still there. No answer counts as no.

Two other ways lost, and were not built. A close that names the last write that it may include would never be made beside another writer.
A gateway that holds the close itself would lose the order of closes, so that behind a proxy a repeat could overtake its first attempt.

**Cost.** A held close takes one more round trip. As for any change, a hang-up within 0.75 s of the request, or one that a proxy does not pass on, goes unnoticed.

**Test.** `test_a_held_close_is_given_up_when_its_client_hangs_up`, and the one after it.
