# The Postgres connectors did not check their server by default

> Area: connectors and the chart. Status: fixed.

**Found by** a review of the defaults.

**How it showed.** Without `sslmode`, whoever stood between a connector and its server could take the server's place, or have the password sent without TLS.

**Cause.** The default was `psql`'s, `prefer`.

**Fix.** It is `verify-full`, unless the host is `localhost`, a loopback address or a socket. The errors name the ways out. A mode that is asked for means what it did.

**Cost.** A URL without `sslmode` no longer reaches another machine that has a private issuer or no TLS.

**Test.** `test_a_server_that_is_not_named_as_this_machine_is_checked_by_default` in `python/tests/packaged/test_postgres_tls.py`.
