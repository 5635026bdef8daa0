# Renewing `node.pem` ended the archive in silence

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of operating found it. The follower tried its old key for ever.

**Cause.** It read its key and the configuration again only after a forced recovery.

**Fix.** It does so also once either has changed and no leader answers by the old ones.

**Cost.** None.

**Test.** `test_a_follower_takes_up_the_nodes_new_key`.
