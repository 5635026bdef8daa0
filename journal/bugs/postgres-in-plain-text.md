# The connectors spoke to Postgres in plain text, where psql would not

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** `sslmode = require`, with spaces or after a line break, was ignored. And a server with a P-521 certificate got plain text, without a warning.

**Cause.** The list of settings was split at single spaces. Under `sslmode=prefer`, any failure with TLS led to a second try without it.

**Fix.** The list is read by libpq's rules. The second try follows only the server's refusal of the user (SQLSTATE 28000), and is logged. The key exchange may use P-384.

**Test.** `sslmode_counts_however_it_is_written`, `test_a_failure_of_tls_is_no_reason_for_plain_text` and `test_a_server_may_insist_on_a_large_curve`.

**Cost.** A server whose TLS the connector cannot speak needs another key, or `sslmode=disable`.
