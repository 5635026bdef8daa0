# `keys` succeeded, and no gateway would start with its files

> Area: the gateway and keys. Status: fixed.

**How it showed.** A run that could not write, or was killed, left an empty `node.pem`, which the next run kept without a word. And after a token had been revoked in an editor
that ends no last line, `keys --token` added to that line, and every gateway stopped at its next start.

**Cause.** Files were written under their own names, and a line was added without a look at the one before.

**Fix.** A file is named once it is whole. A new token begins a line.

**Cost.** None.

**Test.** `keys_leaves_no_file_that_would_keep_a_node_from_starting` in `tools/roundhouse/tests/secure.rs`.
