# Beyond the cap on TLS clients, idle ones cut off downloads and followers

> Area: the gateway and keys. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** 900 clients asked once and stayed connected. All 20 steady downloads and a quarter of 50 followers were reset, though the manual says that the longest idle is closed.
- **Cause:** A client counted as active when its task was woken. One that drains the kernel's buffers, or waits for news, is not woken for seconds.
- **Fix:** A client that loses its place during an answer takes the next oldest's. At most three quarters of the places are held so. An idle one is closed without a reset, so it still gets what the kernel holds.
- **Cost:** Beyond the cap, idle connections are closed sooner.
- **Test:** `a_crowd_of_idle_clients_displaces_nobody_who_is_being_answered`
