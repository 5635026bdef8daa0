# With keys, `replace` succeeded, and no client could use the new gateway

**How it showed.** After `replace` or `add` had put a gateway on a new host, clients refused its certificate. Once the last old gateway was replaced, they could reach none.
Neither the command nor the documents had said anything.

**Cause.** `gateway.pem` names the hosts of the configuration as it was when `keys` made it.

**Fix.** The command says what to renew, and `docs/members.md` says how to provide for it. It cannot renew the file itself: the issuer's key is dropped
so that nobody can steal it, and a new issuer would shut out every client.

**Cost.** The operator still has to renew the certificate.

**Test.** `a_new_gateway_that_the_certificate_cannot_name_is_pointed_out` in `roundhouse/tests/secure.rs`.
