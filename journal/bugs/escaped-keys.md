# from-kafka misjudged how keys are escaped

> Area: connectors and the chart. Status: fixed.

**Found by** a developer, from a lead.

**How it showed.** A producer that writes `ü` as it is and escapes an emoji stopped a sound feed. Two that wrote `&`, `/` or the digits of an escape in different ways passed, although their keys go to different partitions.

**Cause.** One bit said whether a key was all ASCII.

**Fix.** Each kind of character has a habit of its own, and so has the case of the digits.

**Test.** `one_edge_has_one_spelling_of_its_key`.

**Cost.** None.
