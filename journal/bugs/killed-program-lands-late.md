# The last request of a killed `claim` or Python program could land behind what was done after it

> Area: requests and claims. Status: fixed.

**How it showed.** `roundhouse claim` was killed while its request was held up. The operator released the pair to be safe. Then the claim arrived,
and booked it. A Python program that was started again could be overtaken by its last run in the same way.

**Cause.** Only `load` and `restore` [voided the tickets](killed-load.md) of earlier runs.

**Fix.** So do `claim`, `release`, and a Python client's first write to each graph. A Rust program asks for it with `Producer::taking_over`.

**Cost.** Such a first write takes one more entry in the log, and may wait 0.4 s if others have just lost their tickets. Every other
client of that graph that shows tickets sends its next request twice.

**Test.** `late::a_killed_claim_does_not_land_behind_the_next_claim_or_release` among the contract's tests, and
`test_the_first_write_to_each_graph_voids_what_a_killed_program_has_on_its_way` in Python.
