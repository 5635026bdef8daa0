# A program that wrote `Host: x` got 403 for every request

> Area: the gateway and keys. Status: fixed.

**How it showed.** Programs that speak HTTP on a raw socket often put any word into `Host`. Since [the fix for DNS rebinding](dns-rebinding.md),
a cluster from plain `up` refused them all, `/healthz` included. The checker's own crowd sends `Host: crowd`, so it got only refusals, and
no longer held a stream or a long poll.

**Cause.** That fix refused every name without a dot, whoever sent it.

**Fix.** A word without a dot or a port passes, unless the request has `Accept-Encoding` or `Origin`. A browser always sends the first, and
no page can take it out. It also names the port, unless that is 80.

**Cost.** None.

**Test.** `a_program_may_write_any_word_for_the_host_and_a_page_may_not` in `node/gateway/src/origin.rs`, and `a_head_that_is_written_by_hand_is_served`
in `tools/roundhouse/tests/contract/writing.rs`.
