# Python saved weights of 1 in a graph that had just been made again with weights

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** Within five seconds of another program's replacing a graph, the `weight` column was left out without a word.

**Cause.** The client kept a graph's definition for that long.

**Fix.** It asks the log each time that the definition matters, and then names that graph's id in the write, which a namesake
refuses.

**Cost.** One more round trip for a write of a NetworkX graph, of triples, or of a table with a column `weight` that is not chosen
by name.

**Test.** `test_weights_are_not_dropped_on_the_word_of_an_earlier_graph` in `python/tests/test_graphs.py`.
