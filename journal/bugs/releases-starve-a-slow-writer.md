# A writer on a slow link saved nothing for as long as others were releasing pairs

> Area: requests and claims. Status: fixed.

**How it showed.** One Python client released a pair ten times a second. Another, on a link of 4 Mbit/s, sent its first 20,000 rows again and again until its patience ran out.

**Cause.** [Every release voids the tickets](release-by-an-older-client.md) of its graph, as each `claim` and `load` command does. After a void ticket the leader held
renewals back for 0.4 s, so a request that took longer to arrive was always too late.

**Fix.** If a request is void again with a newer ticket, the leader knows how long its client takes. Renewals then wait until it has come back, for three times that
and 30 s at most. They wait for one such request at a time, and go on after each.

**Cost.** Beside a stream of renewals, a slow writer may send each request three times, and a release or a first write may wait for one of those.

**Test.** `a_stream_of_releases_does_not_keep_out_clients_whose_requests_take_seconds` in `crates/sim/tests/requests`.
