# from-postgres did not start where backslashes are escapes

> Area: connectors and the chart. Status: fixed.

**Found by** an outside test of the connectors, before any release had it.

**How it showed.** With `standard_conforming_strings = off` it ended with "invalid regular expression".

**Cause.** The check for synchronous standbys has backslashes in a plain string.

**Fix.** A feed's sessions set that setting, as they do the others that its queries rely on.

**Cost.** None.

**Test.** `test_it_starts_where_backslashes_are_escapes` in `python/tests/packaged/test_postgres_settings.py`.
