# Writers got 429 in a flood, though the next batch was moments away

> Area: moves, growth and room. Status: fixed.

**Seen.** The last 0.1M edges of a load of 50M came 0.6 s after the rest. A test then showed that of ten large requests sent together, some got 429 at once.

**Cause.** The leader holds a request while the open batch is full. But it judges each by what is applied, so all that arrive together are let in,
and the log then refuses those that are too many. That refusal went straight to the writer, who waits a second.

**Mended.** The leader holds such a request again, within the same 700 ms. The log has not applied it, so a second entry is safe.
The test is `requests_that_overfill_a_batch_together_wait_for_the_next_and_get_no_429`.

A load of 15M edges on eight busy cores had 134 and 107 answers of 429 before, and 8 and 42 after. It took no less time there, as the cells were the limit.

## At a split

If a load outran the count for its graph's split, the leader refused all updates until the cells had caught up. That took 0.3 s, and all 32 writers slept for a second.
Now it holds those requests too. The test is `a_load_that_outruns_the_count_for_a_split_waits_for_it_and_gets_no_429`.
