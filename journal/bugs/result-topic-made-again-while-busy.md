# To-kafka left a topic without its older pairs if that was made again while results were written

> Area: connectors and the chart. Status: fixed.

**How it showed.** A short topic was deleted and made again, and a pair was added at once. The topic then had that pair and a summary of two, for good.

**Cause.** The connector told a new topic only by its being shorter than at the last check, a second before. By then its own records could have made up for that.

**Fix.** It notes the offsets of all that it reads back and writes. If a record is given one that was taken, the transaction is aborted, and a new session reads the topic and writes what it lacks.

**Cost.** None.

**Test.** `test_it_fills_a_remade_topic_that_the_next_result_makes_as_long_as_the_old` in `python/tests/packaged/test_kafka_model.py`, on the model of a broker.
