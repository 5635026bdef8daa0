# from-postgres spelt one value in two ways

> Area: connectors and the chart. Status: fixed.

**Found by** a tester of the connectors.

**How it showed.** Rows with `inet` ends were copied as `10.0.0.1/32`, and deleted as `10.0.0.1`. Rows kept their edges after an enum's label had been renamed. A column `"Weight"` was ignored.
And widening a `numeric` stopped the feed for good, although no value changed.

**Cause.** The copy cast to `text`, while the stream uses the type's output function. Nothing watched what else that depends on. A type's modifier counted as its kind.

**Fix.** Queries write values as the stream does. The stamp covers enums and settings, so that a change leads to a census. Composite types and names of objects are refused.
The usual weight is found in any case. A new modifier is left to the audit.

**Test.** `python/tests/packaged/test_postgres_values.py`.

**Cost.** A graph that was copied from `inet` or `boolean` ends must be fed anew.
