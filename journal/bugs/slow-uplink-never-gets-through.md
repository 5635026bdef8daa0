# On an uplink of 2 Mbit/s, `load` never got a full request to a healthy cluster

> Area: requests and claims. Status: fixed.

**How it showed.** It gave up after a minute, where `curl` sent the same rows in four seconds. Python did so at 0.5 Mbit/s. A tester found it, on real
processes.

**Cause.** The Rust client began a new copy every 1.5 s and dropped the oldest of three, so each had a third of the link for 4.5 s. Python doubled its
timeout only if that ran out while it read, not while it sent.

**Fix.** In Rust, each dropped attempt doubles the time between attempts, up to what the body takes at 17 kB/s. With 1 Mbit/s for that, slower links still starved. Python doubles on both kinds of
timeout.

**What is left.** A call still gives up after a minute, and three copies still share the link. So a request in Rust
fails if it alone takes over about 15 s. `a_write_gets_through_whose_upload_takes_half_the_patience` is expected to fail.
One copy alone would get through, but would wait as long on a paused gateway, which is the commoner fault.

**Cost.** After three silent attempts, a write of over 8 kB tries further gateways more slowly. Smaller ones are as before.

**Test.** `a_large_write_is_given_the_time_that_a_slow_uplink_needs` and `a_write_gets_through_an_uplink_of_…` in `crates/tools/client/tests/scripted.rs`, and
`test_a_body_that_is_slow_to_send_is_given_more_time` in `python/tests/test_retries.py`.
