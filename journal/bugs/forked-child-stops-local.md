# A forked process stopped its parent's `local()` cluster, and removed its data

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** A child of `os.fork()` called `sys.exit` within its parent's `with`, or closed its copy of the client. A tester found it,
on real processes.

**Cause.** `close` told the cleaner to stop the cluster, from whichever process had its pipe.

**Fix.** Only the process that started the cluster does that. Any other just closes its connections.

**Cost.** None.

**Test.** `test_a_forked_process_that_closes_its_client_leaves_the_cluster_to_its_parent` in `python/tests/test_first_steps.py`.
