# An archive whose base had an overbooked truck restored nothing

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of the operator's tools found it. With two claims on a truck whose capacity had been lowered to 1, `restore` panicked for every moment after the base.

**Cause.** A cell must be told before it imports several claimed pairs of a vertex with one place. An export does that, but a base has no line for a capacity of 1.

**Fix.** The replay of bookings tells it, whatever the pairs come from. The archives are sound, and now restore.

**Cost.** None.

**Test.** `test_a_base_may_have_more_claims_on_a_truck_than_its_one_place`.
