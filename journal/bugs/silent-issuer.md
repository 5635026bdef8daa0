# `roundhouse keys` replaced `ca.pem` without a word

> Area: the gateway and keys. Status: fixed.

**How it showed.** By reading. A new `gateway.pem` came with a new `ca.pem`, which was not mentioned, so every client failed. A deleted
`ca.pem` was neither made again nor mentioned.

**Cause.** The issuer's key signs once and is dropped, so the two files can only be made together. Only one was reported.

**Fix.** The command says when `ca.pem` is new, and what to do when it is missing.

**Cost.** None.

**Test.** `keys_says_when_the_issuer_is_missing_or_replaced` in `tools/roundhouse/tests/secure.rs`.
