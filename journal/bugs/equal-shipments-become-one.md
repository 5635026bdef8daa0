# Python's set_demand dropped a second shipment of the same amount

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** Two rows of 24 for one pair gave a demand of 24. `load --amount` refused the same table.

**Cause.** Demand had the rule for weights, by which rows that agree are one.

**Fix.** Any repeat of a pair with an amount raises, unless `repeats=` is given.

**Cost.** None.

**Test.** `test_two_equal_shipments_are_not_taken_for_one` in `python/tests/test_readings.py`.
