# Every user of the machine could read the data, and with it the secret seed

> Area: the gateway and keys. Status: fixed.

**How it showed.** By reading. Only the systemd unit set a umask.

**Cause.** A node made its folders and files with the usual modes.

**Fix.** The folder that has a node's files is for its owner alone.

**Cost.** Whatever copies a node's folder must run as the node's user.

**Test.** `no_other_user_can_reach_the_files` in `node/linux/src/folder/mod.rs`.
