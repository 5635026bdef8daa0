# `restore --config` sent the admin's token in plain text

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of operating listened in the gateways' places, and read the token in every connection.

**Cause.** A given token made the command ignore the folder of keys, `ca.pem` included. And both clients chose plain HTTP whenever they had no issuer, token or not.

**Fix.** The command takes the folder's issuer in any case, and stops if that is missing. Both clients, and so all commands and connectors, use HTTPS for a token beyond loopback, and refuse an `http://` address there.

**Cost.** Whoever has `ROUNDHOUSE_TOKEN` set and calls an insecure cluster by its gateways must unset it. A proxy that takes plain HTTP must be on the client's machine.

**Tests.** `a_command_that_is_given_a_token_shows_it_to_a_cluster_with_keys_only_over_tls` in `tools/roundhouse/tests/secure.rs`, `a_token_leaves_this_machine_only_over_tls` in `tools/client`, and its twin in `python/tests/test_keys.py`.
