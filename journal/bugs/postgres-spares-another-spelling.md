# From-postgres kept the edge of a name's old spelling

> Area: connectors and the chart. Status: fixed.

**How it showed.** A tester of the connectors corrected the case of `citext` names during the first copy. 1,002 rows gave 1,036 edges. No release has this bug.

**Cause.** The look-up before a delete used the type's `=`, and so found the row with the new spelling.

**Fix.** Every look-up also compares the row's own text, byte for byte.

**Cost.** Two comparisons for each row found. The index is still used.

**Test.** `test_a_row_spares_no_edge_of_another_spelling`.
