# A write that was resumed after more than an hour could be applied twice, or be called refused

> Area: requests and claims. Status: fixed.

**How it showed.** `resume()` or `--settle` repeated a `seq=1` whose producer the cluster had forgotten. It got a new ticket, and was applied as
a new request. With a later `seq` it got 409, and the client said that the rows were not saved.

**Cause.** The clients took 412 and 409 for proof that nothing had been applied. That holds only while the producer is remembered.

**Fix.** They note when a request was first sent, and the value of `--settle` ends in that time. After an hour they show `renew`. If the producer
is still remembered, all goes on as before. Otherwise they fail with `Forgotten`: the outcome stays unknown, and nothing more is applied.

**Cost.** A first request that was never applied also ends in `Forgotten` after an hour.

**Later.** A `--settle` that was put together without the time had no such protection. A random name in Rust now has the time that it was made, which stands in for that.
Python goes by the steady clock while the wall clock is set back.

**Clocks that go back, in Rust and the commands.** Their time passes from one process to another, so they trusted the wall clock. A request is now as old as the most that any of these says:

| clock | what it covers |
|---|---|
| The steady one | Everything within one process. |
| The gateway's, from the `Date` that it now gives with each ticket | A client's clock that is wrong in either run. The time that is handed on is the earlier of the two. |
| The machine's uptime, by a mark in each random name | A client and a cluster on one Linux machine, until it restarts. |

A time in the future counts as overdue. The cost: if a gateway's clock and the client's differ by an hour, a first request that was never applied ends in `Forgotten` when another run resumes it. The tests are in `crates/tools/client/tests/clocks.rs`.

**If both wall clocks go back** between two runs, and there is no mark to go by, the second run saw exactly what a prompt one would. A ticket cannot decide, as every `load` voids it within seconds.
But the log has seen the old date, and forgets producers by its running time. From format 17 it adds that time to the old date, for 75 minutes, and each 412 carries the sum until the calendar has caught up.
So `--settle` keeps its form, which a bookmark saved with each request would have changed. The cost: until then, a first request that was never applied may end in `Forgotten` when another run resumes it.
The tests are `a_write_ages_between_runs_although_all_clocks_are_set_back` and `after_a_setback_of_all_calendars_…`.

**Test.** `a_request_in_doubt_without_its_time_is_as_old_as_its_producer`, `test_a_clock_that_is_set_back_makes_no_write_younger`,
`late::a_request_that_is_settled_after_the_cluster_may_have_forgotten_it_is_not_applied_again` among the contract's tests, and
`test_a_write_that_the_cluster_may_have_forgotten_is_neither_applied_again_nor_called_refused` in Python.
