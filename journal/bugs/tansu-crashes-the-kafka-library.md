# An answer of Tansu's crashes the Kafka library (open)

> Area: connectors and the chart. Status: open. Summary: An answer of Tansu's crashes the Kafka library

**Found by** CI, where `test_it_notices_new_partitions` waited in vain now and then.

**How it showed.** The connector said nothing more. In 4 of 866 runs on four busy cores, it had died of `SIGSEGV`.

**Cause.** The test did not add partitions. It put another broker in the first one's place, whose topic had the same name and another id.
If a fetch reached that broker before a request for metadata did, it named an unknown id. librdkafka 2.16 takes Tansu's answer to that for news
of a leader, of a topic that has no id. `rd_kafka_metadata_update_op` then looks the topic up by its name, which `rdkafka_fetcher.c` has left null.

**Fix.** None for the crash, which is on the library's own thread. Older versions of the protocol would avoid it, but the library can only be held to those
for all requests at once. The crash loses nothing, and the next start finds out that the topic was made anew.
That was tried, with `api.version.request=false` and `broker.version.fallback=2.1.0`, and the test still ended in `SIGSEGV`. The binding 4.11.1 is the newest. A patch would mean keeping a copy of the library in this repository, which was not tried.
A topic that gains partitions keeps its id, so the test now grows one in the model of a broker, with and without cut connections.

**Test.** `test_it_outlives_a_fetch_of_a_topic_that_tansu_no_longer_has` shows the crash every time, and is expected to fail.

**Cost.** None.
