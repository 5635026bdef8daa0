# One unusable token file kept all old tokens in force

> Area: the gateway and keys. Status: fixed.

**How it showed.** In an outside test of operating, root made a limited token in a folder of the nodes' user. From then on a deleted admin token went on working, under a status without a warning.
And after the line `TOKEN alice@example.com`, that address could drop a graph.

**Cause.** The files were read as one, and any fault kept the last good set. `keys` left a new file to whoever ran it. Every word of a line was a token.

**Fix.** Each file and each line counts by itself, and one that cannot be read or makes no sense grants nothing. A line of two words makes no sense, as either may be the token. The gateway's status warns, and a bad line or a bad `limited.tokens` does not keep it from starting, as it may hold the log. [Failing closed went too far at first](unread-tokens-are-refused.md).
`keys` gives new files to the folder's owner.

**Cost.** A slip in a file now shuts its clients out. Only the status of the gateway that has the bad file warns.

**Tests.** `a_bad_file_or_line_grants_nothing_and_leaves_the_others_in_force` in `node/keys`, and `a_token_is_revoked_beside_an_unusable_file_and_its_waiting_read_is_not_answered` in `tools/roundhouse/tests/secure.rs`.
