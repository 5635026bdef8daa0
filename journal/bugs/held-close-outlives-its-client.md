# A held close takes effect after its client has hung up

This bug is open.

**How it showed.** A tester of the fixes hung up on a close that waited behind queued manual batches. The batch was closed all the same, up to 8 s later. Nothing is lost, and every receipt names its true batch.

**Cause.** The leader holds the close, and only the gateway sees the client go. Release 0.2.0 held closes only at a cap. [They now wait sooner](closes-put-off-a-checkpoint.md).

**Why it stays.** A call between nodes cannot be withdrawn, so the gateway would have to do the holding, by a new call. No code was tried. A repeat takes its turn behind the held close, so none is left once that is answered.

**Test.** `test_a_held_close_is_given_up_when_its_client_hangs_up`, expected to fail.
