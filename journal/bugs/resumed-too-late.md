# A write that was resumed after more than an hour could be applied twice, or be called refused

**How it showed.** `resume()` or `--settle` repeated a `seq=1` whose producer the cluster had forgotten. It got a new ticket, and was applied as
a new request. With a later `seq` it got 409, and the client said that the rows were not saved.

**Cause.** The clients took 412 and 409 for proof that nothing had been applied. That holds only while the producer is remembered.

**Fix.** They note when a request was first sent, and the value of `--settle` ends in that time. After an hour they show `renew`. If the producer
is still remembered, all goes on as before. Otherwise they fail with `Forgotten`: the outcome stays unknown, and nothing more is applied.

**Cost.** A first request that was never applied also ends in `Forgotten` after an hour.

**Later.** A `--settle` that was put together without the time had no such protection. A random name in Rust now ends in the time that it was made, which stands in for that.
Python goes by the steady clock while the wall clock is set back. Rust and the commands still trust the wall clock to within ten minutes, as their time passes from one process to another.

**Test.** `a_request_in_doubt_without_its_time_is_as_old_as_its_producer`, `test_a_clock_that_is_set_back_makes_no_write_younger`,
`late::a_request_that_is_settled_after_the_cluster_may_have_forgotten_it_is_not_applied_again` among the contract's tests, and
`test_a_write_that_the_cluster_may_have_forgotten_is_neither_applied_again_nor_called_refused` in Python.
