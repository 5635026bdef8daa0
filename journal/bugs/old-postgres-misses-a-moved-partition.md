# On PostgreSQL 13 and 14, the rows of an attached partition never reached the graph

> Area: connectors and the chart. Status: fixed in part.

**Found by** a tester of the connectors. Release 0.2.0 has it too.

**How it showed.** A table was written, truncated and attached while `from-postgres` ran. Its later rows were missing, with a lag of 0 and no warning.
The reverse held too: rows of a detached table could become edges.

**Cause.** Before version 15, a stream decides once whether a table is published, and as which. Attaching or detaching does not make it decide again.

**Fix.** On those servers, any move of a partition ends the session. The stream of a partitioned table is opened anew before and after each transaction that attached
one of its partitions, and once more after all known moves (`seams.rs`). The session's census then shows whether anything was left out.
An audit at each move would not have done: the next stream begins at the last saved commit, and so can meet the same early write.

**What is left.** The connector stops for good, and says so, if such a table is written before its move is noticed, and the move was a detach, was made in a savepoint,
or lay between two writes of one transaction. The catalogue does not name the commit of the first two, and no stream can begin within a transaction.

To copy again and go on would be wrong. The audit learns only that two checksums differ. That is the same if the stream has left out an insert, which a copy mends, as if it has left out a delete or sent a detached table's row, which it does not:
a copy only inserts, and no route lists the graph's edges. The stop is what keeps those edges from being booked. The three cases of the second test are expected to fail.

**Cost.** Only before version 15, and for a partitioned table: one more connection for each stream, up to two more for each attach, and a new session at each move.
At first a partition that was created as one counted as attached. A tester of the fixes found that 30 of those then stalled a feed for 80 s, as each opening decodes all kept WAL.
They are now left out (`test_an_old_servers_stream_is_not_opened_anew_…`). Many real attaches still cost that much.

**Test.** `test_an_old_server_is_followed_after_a_partition_has_moved` and `test_an_old_servers_partition_may_be_written_before_its_move_is_noticed`, on version 13.
