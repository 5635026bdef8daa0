# A gateway that could not read its tokens refused valid ones for good

> Area: the gateway and keys. Status: fixed.

**How it showed.** An outside test of [the fix](bad-token-file-stops-revocation.md) started one gateway of three without token files. It was ready, and a third of all commands got 401. So did writes while a gateway was out of descriptors.

**Cause.** Every file that could not be read counted as revoked, whenever and why ever that was.

**Fix.** As in 0.4.0, a gateway does not start unless it can read its three `.token` files. Nor does it if faults leave it no token at all.
While a read fails for another cause than the file's absence, kind or permissions, an unknown token gets 503, which clients try again elsewhere. Keeping the file's old tokens would have stopped revocation again.

**Cost.** Such a gateway serves none of that file's tokens until it can read it, and tells a wrong token 503 too.

**Tests.** `a_gateway_that_would_refuse_valid_tokens_does_not_start` in `tools/roundhouse/tests/secure.rs`, and `a_token_whose_file_the_system_fails_to_read_is_neither_honoured_nor_refused_for_good` in `node/gateway`.
