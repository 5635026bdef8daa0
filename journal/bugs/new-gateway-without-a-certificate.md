# With keys, `replace` succeeded, and no client could use the new gateway

> Area: the gateway and keys. Status: fixed.

**How it showed.** After `replace` or `add` had put a gateway on a new host, clients refused its certificate. Once the last old gateway was replaced, they could reach none.
Neither the command nor the documents had said anything.

**Cause.** `gateway.pem` names the hosts of the configuration as it was when `keys` made it.

**Fix.** `keys` keeps the issuer's key beside the configuration, and not in the folder that every machine gets. `add`, `replace` and `keys` sign a certificate with more names by it, which clients accept under their old `ca.pem`.
The file also has the certificate that it last signed, so an operator's own is never replaced.

At first only a warning was given, as each way to a new signature gives something up:

- Keeping the issuer's key lets whoever steals it pass for any host to every client that trusts it. That was chosen in the end: one copy exists, and the machine that has it has `node.pem` too, which allows everything.
- A new issuer for the new host has to be carried to every client.
- Having clients accept one fixed name for all gateways drops the check of the host, and would not help `curl` or a browser.
- Refusing the command until the certificate fits would hold up the repair of a log.

**Cost.** One more secret, which the operator may delete. Keys from 0.4.0 and before have no issuer's key, and still get the warning until they are renewed once.

**Tests.** `test_clients_accept_a_gateway_that_was_added_on_a_new_host` in `python/tests/test_keys.py`, and two in `tools/roundhouse/tests/secure.rs`.
