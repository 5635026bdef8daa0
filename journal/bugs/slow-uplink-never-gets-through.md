# On an uplink of 2 Mbit/s, `load` never got a full request to a healthy cluster

> Area: requests and claims. Status: fixed in part.

**How it showed.** It gave up after a minute, where `curl` sent the same rows in four seconds. Python did so at 0.5 Mbit/s. A tester found it, on real
processes.

**Cause.** The Rust client began a new copy every 1.5 s and dropped the oldest of three, so each had a third of the link for 4.5 s. Python doubled its
timeout only if that ran out while it read, not while it sent.

**Fix.** In Rust, each dropped attempt doubles the time between attempts, up to what the body takes at 17 kB/s. With 1 Mbit/s for that, slower links still starved. Python doubles on both kinds of
timeout.

**A request that took over 15 s** still failed, as three copies shared the link. Now, once three copies of a body of over 250 kB have been silent, one goes alone for as long as its gateway answers probes.
Behind a balancer a probe may reach another gateway, so a copy also gets only four times as long as the call has taken. `a_write_gets_through_whose_upload_takes_half_the_patience` shows it.
That passed its test and failed on a real link, which was loopback under `tc tbf`, with 20,000 rows of 800 kB. The HTTP library went on sending the dropped copies. So a large body is now handed over in pieces, and fails once its attempt is dropped (`upload.rs`).

| kbit/s, one run each | before | one copy alone | and in pieces |
|--:|---|---|---|
| 600 | not run | not run | 49 s |
| 400 | fails | fails | 71 s |
| 320 | fails | fails | 88 s |
| 240 | fails | fails | fails |

At 240 the patience is too short, as a client's first request is sent twice to get a ticket, and the kernel still sends what it has of dropped copies. Raise `--patience` there.
Going by progress was not built: the kernel takes much of a body at once, from a paused gateway's client too.

An outside test of the fix found that a patience of 200 s turned it off, as "large" went by the patience alone. That is capped now.
It also found that three gateways fail at 400 kbit/s behind a queue of 3 s, where one gets through. The probe of a silent gateway waits behind the upload, so a lone copy's probes now get 15 s.

| a lone copy's probes get | three gateways at 400 kbit/s, behind queues of 3 and 5 s |
|---|---|
| 3 s | 0 of 2 get through |
| 3 s, and twice that for each further copy | 1 of 2, as the early copies use the patience up |
| 15 s | 6 of 6, in 71 to 77 s. One gateway takes 71 s |

**Cost.** After three silent attempts, a write of over 8 kB tries further gateways more slowly. Smaller ones are as before. A lone copy leaves a paused gateway after 15.5 s at most.

**Test.** `a_large_write_is_given_the_time_that_a_slow_uplink_needs`, `a_write_gets_through_an_uplink_of_…` and `a_write_gets_through_to_three_gateways_…` in `crates/tools/client/tests/scripted.rs`, and
`test_a_body_that_is_slow_to_send_is_given_more_time` in `python/tests/test_retries.py`.
