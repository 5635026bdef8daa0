# A role's settings stalled, stopped or changed `from-postgres`

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors, and by going through the other settings. Release 0.2.0 has them too.

**How it showed.** With a `transaction_timeout` or a `lock_timeout`, a copy or a large transaction was ended at every try. With `quote_all_identifiers`, no type was recognised,
so widening an id stopped the feed. With `extra_float_digits` below 1, a weight of the type `real` was silently rounded.

**Cause.** The connector overrode only `statement_timeout`, and only on some connections.

**Fix.** One list of settings, in `settings.rs`, goes for all its sessions, and for the stream. Positions that name a plain integer or text type by its number still fit.
`default_transaction_read_only` and `idle_in_transaction_session_timeout` stay as the role has them: they guard the database, and a running feed does not meet them.
`to-postgres` keeps all the role's settings.

**Cost.** Two more round trips for each connection. A feed that ran under `quote_all_identifiers` with a column of `char(n)`, or of a domain over integers or text, must be copied anew.
So must one whose ids were rounded. Both stop, and say so.

**Test.** The first three in `test_postgres_settings.py`, and `test_no_transaction_timeout_…` on version 18.
