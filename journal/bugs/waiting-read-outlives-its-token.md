# A read that was waiting when its token was revoked was shown later data

> Area: the gateway and keys. Status: fixed.

**How it showed.** In an outside test of the gateway, a lookup with `min_batch` got a pair that was written 5 s after its token had begun to get 401.

**Cause.** Only streams were checked again.

**Fix.** Every read is checked again when its answer is ready. A write is not, as it has been applied, and 401 says that nothing was.

**Cost.** One atomic load for each read.

**Tests.** `a_token_is_revoked_beside_an_unusable_file_and_its_waiting_read_is_not_answered` in `tools/roundhouse/tests/secure.rs`.
