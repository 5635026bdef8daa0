# A copy of a graph was refused by the original's quota

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. `restore --as` ended with 507, half filled, in a cluster that was 1% full.

**Cause.** A copy was created with the quota, which may be below the graph's size, and only other restores may pass one.

**Fix.** A copy gets its quota last.

An outside test of the fix found that `--again` and an empty twin were then refused for their quotas. A copy's quota is no longer compared, and is lifted while it fills.

**Cost.** None.

**Test.** `test_a_copy_is_filled_before_it_gets_the_quota`.
