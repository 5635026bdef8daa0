# A pair stayed booked if its release was the first to find a lost write

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** A forced recovery lost a Python client's last write, but not its claim. The `booking` block raised, its release got 409, and `resume()` had nothing to do.
- **Cause:** The client took a new producer name, and dropped the request like any other.
- **Fix:** The release is made under the new name. The 409 is raised after that.
- **Cost:** None.
- **Test:** `test_a_release_is_made_although_it_finds_that_a_forced_recovery_has_lost_a_write`
