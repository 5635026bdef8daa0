# With keys, `replace` succeeded, and no client could use the new gateway

> Area: the gateway and keys. Status: open.

**How it showed.** After `replace` or `add` had put a gateway on a new host, clients refused its certificate. Once the last old gateway was replaced, they could reach none.
Neither the command nor the documents had said anything.

**Cause.** `gateway.pem` names the hosts of the configuration as it was when `keys` made it.

**Fix.** The command says what to renew, and `docs/members.md` says how to provide for it. It cannot renew the file itself: the issuer's key is dropped
so that nobody can steal it, and a new issuer would shut out every client.

No safe fix exists. A client that is already set up accepts a host only on a signature, over that host's name, by the issuer in its `ca.pem`. Each way to get one gives something up:

- Keeping the issuer's key, or making `gateway.pem` an issuer itself, lets whoever steals it pass for any host to every client that trusts it.
- A new issuer for the new host has to be carried to every client, which is the renewal that is needed now.
- Having clients accept one fixed name for all gateways drops the check of the host, and would not help `curl` or a browser.
- A certificate cannot name hosts that nobody knows yet: there is no wildcard for addresses. For names there is, and `keys --host '*.example.com'` gives it.

**Cost.** The operator still has to renew the certificate.

**Test.** `a_new_gateway_that_the_certificate_cannot_name_is_pointed_out` in `tools/roundhouse/tests/secure.rs`.
`test_clients_accept_a_gateway_that_was_added_on_a_new_host` in `python/tests/test_keys.py` is expected to fail.
