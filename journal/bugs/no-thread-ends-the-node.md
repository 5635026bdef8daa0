# A machine that was out of threads for a moment lost all its nodes

> Area: the gateway and keys. Status: fixed.

**How it showed.** Four nodes had been idle, and their user's limit on processes was used up for five seconds. The next write ended all four.

**Cause.** Spare threads end after ten idle seconds. The runtime panics when a crew has none and the system refuses another, and a panic ends the process.

**Fix.** That panic is contained. The work waits, and asks again four times a second.

**Cost.** One small allocation for each piece of work that is handed to a thread.

**Test.** `work_waits_while_the_system_has_no_thread_to_give` in `node/linux/tests/threads.rs`.
