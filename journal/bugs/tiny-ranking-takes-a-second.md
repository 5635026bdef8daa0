# A tiny ranking took a second

> Area: requests and claims. Status: fixed.

A reader who waited for a write to a graph of ten edges got it after a second, though its job took milliseconds.
The leader kept that pause between all closes of such a graph, and heard of the reader up to 250 ms late. [The note on freight](../freight.md#a-reader-who-waits-for-a-tiny-graph) has both changes.

The test is `test_a_reader_who_waits_for_a_tiny_graph_does_not_wait_for_its_usual_pause`.
