# A write that was resumed after more than an hour could be applied twice, or be called refused

**How it showed.** `resume()` or `--settle` repeated a `seq=1` whose producer the cluster had forgotten. It got a new ticket, and was applied as
a new request. With a later `seq` it got 409, and the client said that the rows were not saved.

**Cause.** The clients took 412 and 409 for proof that nothing had been applied. That holds only while the producer is remembered.

**Fix.** They note when a request was first sent, and the value of `--settle` ends in that time. After an hour they show `renew`. If the producer
is still remembered, all goes on as before. Otherwise they fail with `Forgotten`: the outcome stays unknown, and nothing more is applied.

**Cost.** A first request that was never applied also ends in `Forgotten` after an hour. The rule trusts the client's wall clock to within ten
minutes, and a `--settle` that was put together without the time has no such protection.

**Test.** `late::a_request_that_is_settled_after_the_cluster_may_have_forgotten_it_is_not_applied_again` among the contract's tests, and
`test_a_write_that_the_cluster_may_have_forgotten_is_neither_applied_again_nor_called_refused` in Python.
