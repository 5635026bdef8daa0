# To-kafka rounded a ranking's cost

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors.

**How it showed.** 100137173039369.001 was written as 100137173039369.0.

**Cause.** The answer was parsed, which takes such a number through a float, and written again.

**Fix.** The record is the gateway's answer, byte for byte.

**Cost.** None.

**Test.** `test_a_rankings_cost_keeps_every_digit` in `python/tests/packaged/test_destinations.py`.
