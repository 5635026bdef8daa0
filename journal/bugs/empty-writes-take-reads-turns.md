# A flood of requests that only move a source took a gateway past its budget for requests, and held up its reads

> Area: the gateway and keys. Status: fixed.

**How it showed.** 2,500 empty writes with the longest position, sent while the leader was paused, made a gateway of 64 MiB grow by 21 MiB. The
same with a body took under 5.

**Cause.** A request without a body took a read's turn. There are five times as many of those, each reckoned at 3 KiB, and this one keeps its
position and a write's state while it waits.

**Fix.** Every request to the route for updates takes a write's turn.

**Cost.** None.

**Test.** `p7_a_write_without_a_body_takes_no_turn_of_a_read` among the gateway's tests of its server.
