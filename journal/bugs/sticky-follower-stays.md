# A Rust follower with `sticky` never left a gateway that was cut off

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients, who read the code.
- **How it showed:** After "no news" it subscribed at the same gateway again.
- **Cause:** That gateway had answered, so it kept its turn.
- **Fix:** The end of a stream ends the turn.
- **Cost:** A quiet follower opens a connection to each gateway in turn.
- **Test:** `a_sticky_follower_leaves_a_gateway_that_has_no_news`
