# A process that forked while another thread wrote hung at its first write

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** The child had not ended after 70 s.
- **Cause:** It inherited locks that were held by a thread which it does not have, and that thread's request.
- **Fix:** After a fork the child gets new locks, and leaves that write to the parent. Under a producer's name of the user's it raises instead, since that request's number is taken.
- **Test:** `test_a_process_that_forks_beside_a_write_makes_only_its_own`
