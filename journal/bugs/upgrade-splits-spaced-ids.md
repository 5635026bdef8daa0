# After an upgrade, from-kafka gave each text id with a space around it a twin

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** Release 0.2.0 had read `insert, L1, Acme` as `L1` and `Acme`. Its successor read ` L1` and ` Acme`, so deleted offers stayed, and a booked truck got a second load.

**Cause.** [An earlier fix](kafka-fields-misread.md) made spaces part of an id, as they are over HTTP. The graph still had the trimmed ids.

**Fix.** Unquoted fields are trimmed again, as `load` does. A feed that goes on from a position of 0.2.0 also trims within quotes, and its position says so. At first only such a feed trimmed at all, and a tester got the twins back with another `--source`.

The same tester found that `--columns` could not gain `cost` for a graph without costs. A position's hash of the fields now has only those that its graph uses.

**Test.** The last two of `python/tests/packaged/test_kafka_positions.py`, and `only_spaces_within_quotes_are_part_of_a_text_id`.

**Cost.** In such a graph, `"A-7"` and `"A-7 "` stay one vertex. A new source parts them, so ids that are padded within quotes then need a new graph.
