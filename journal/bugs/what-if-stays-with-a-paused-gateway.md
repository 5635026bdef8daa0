# A what-if waited out its patience on a paused gateway

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of the clients.
- **How it showed:** With one of three nodes paused, up to 8 of 15 what-ifs failed, in Python and in the command.
- **Cause:** It may take minutes, so its first attempt got the whole patience.
- **Fix:** While it waits, the client asks that gateway's `/healthz`, and moves on after three seconds of silence. A second attempt after a fixed time would have doubled the work of every long what-if.
- **Cost:** One or two probes a second while it runs, if there are several gateways.
- **Test:** `test_a_what_if_leaves_a_gateway_that_falls_silent`
