# A certificate of version 1 failed under TLS 1.2

> Area: connectors and the chart. Status: fixed.

**How it showed.** With `ssl_max_protocol_version = TLSv1.2` and a certificate made by the commands in Postgres's manual, the connectors could not connect, even with the default `sslmode`.

**Cause.** rustls parses the whole certificate to check the handshake's signature, and reads only version 3. We went round that for TLS 1.3 alone.

**Fix.** Both versions check the signature against the certificate's public key.

**Test.** `test_a_login_is_bound_to_a_certificate_as_the_manual_of_postgres_makes_it`, with both versions and two kinds of key.
