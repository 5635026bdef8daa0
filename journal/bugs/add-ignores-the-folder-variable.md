# With `ROUNDHOUSE_DIR`, `add` and `replace` demanded an address

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `roundhouse add --count 2` printed its usage and asked for `--address`, although its help says that the variable stands in for `--dir`.

**Cause.** The address was required unless the flag `--dir` was present, and the parser does not see the variable.

**Fix.** The address is required with `--config`.

**Test.** `test_a_new_node_needs_an_address_only_in_a_cluster_that_is_given_by_its_configuration`.
