# The commands could not look up the text ids `.` and `..`

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** `matching --left ..` got 404, and `release` failed after it had saved.
- **Cause:** The standard for URLs resolves such segments, even as `%2E%2E`. The Rust client and browsers follow it.
- **Fix:** The routes of one vertex also take its id as `-?vertex=ID`, which the Rust client uses for those two.
- **Cost:** One more parameter. A gateway of 0.2.0 answers it with 400.
- **Test:** `test_the_commands_take_dots_for_names`
