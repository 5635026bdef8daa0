# With over 64 partitions, a repeated delete could end a claim

> Area: connectors and the chart. Status: fixed.

**How it showed.** A start fell within a long repeat, or came after the topic had discarded the originals. With 64 partitions, long places could also make the position too long, which stopped the feed.

**Cause.** A position has 4,096 bytes, and each partition's [bound](debezium-repeat-outlasts-the-memory.md) takes 20 to 40. With more than 64, none was saved.

**Fix.** If the bounds do not fit, the position has the greatest of them, and 16 bits of checksum for each. A start reads a partition's last records again anyway. If the newest has that checksum, the bound is exact again.
Otherwise the greatest takes its place. That is safe, and a longer reading usually finds the true one. 250 partitions take about 700 bytes.

| option | why not |
|---|---|
| The greatest bound alone | It would stop a sound feed whenever one partition lags behind another at a start. |
| One checksum for all | One quiet partition whose records are discarded would loosen all bounds. |
| Longer positions | Every node reserves memory for them, in its state and in each request's head. |
| Refuse over 64 partitions | The manual promises 250. |

**Cost.** A sound feed stops for `--replay` if a partition's records are all discarded, and its next is a delete from before the newest change that was saved.
A checksum matches by chance once in 65,536 times that it should not, and the bound is then as it was before this fix. A position of 0.3.0 has no bounds for such a topic, until each partition has had a change or is read again.

**Test.** `test_it_stops_before_a_delete_that_may_repeat_a_discarded_one`, `test_a_partition_that_lags_has_no_repeat_among_250_long_ones` and `marks_that_would_not_fit_come_back_from_the_records_or_stay_bounds`.
