# With TLS, steady clients cut each other off

> Area: the gateway and keys. Status: fixed.

**Found by** a tester of the gateway.

**How it showed.** Of 72 clients that downloaded the pairs at 600 kB/s, 16 were reset, under a cap of 80 streams. Uploads whose records arrive in parts did the same to each other.

**Cause.** The TLS front had 56 places for all connections with a full socket or part of a record, as each such part took memory. A newcomer displaced the oldest.

**Fix.** Parts of records wait in a spool, like all other bytes, so a place costs only a file. There is one for every client that the server admits, and for every file that idle connections leave.
With the usual limit on files, a worker's gateway has places for all its connections.

**Cost.** Up to 16 KiB are copied twice more for each read. In a crowd of uploads they go through a temporary file.

**Tests.** `as_many_downloads_as_the_server_admits_may_wait_for_their_clients` and `as_many_uploads_as_the_server_admits_may_be_within_a_record`.
