# The commands and Python rounded the cost of freight

> Area: backups, the commands and Python. Status: fixed.

- **Found by** an outside test of freight.
- **How it showed:** 49382716874.567891 became …894, and 0.00 became 0.0.
- **Cause:** Both read it as a double.
- **Fix:** Rust has `TotalCost`, which keeps the digits. Python's is a float that prints them, so programs that compute with it still run, as they would not with a `Decimal`.
- **Test:** `test_a_cost_keeps_more_digits_than_a_double_has`
