# One tenant's write was taken for a repeat of another's

> Area: the gateway and keys. Status: fixed.

**Found by** an outside test of the gateway.

**How it showed.** Two tenants called their producers `feed`, and sent equal bodies at equal `seq`. The second got the first one's receipt, and its update was never applied.
A tenant's `seq=2` was also taken without a `seq=1`, if another's count stood at 1.

**Cause.** [The earlier fix](tenants-share-producers.md) let a request repeat or follow any record of its name, so that a client could change its tenant. The log cannot tell that client from a stranger.

**Fix.** From format 18 only the tenant's own record counts. Keeping the old rule for `seq` above 1 was weighed, but a stranger's second request may overtake its first.

**Cost.** A producer that moves to another tenant counts from 1 again, and must finish its last request first. Tokens of one tenant still share their producers.

**Tests.** `a_tenants_request_neither_repeats_nor_follows_that_of_a_namesake`. `test_a_tenants_tokens_share_its_producers_and_no_other_token_meets_them` replaces a test that demanded the old rule.
