# A write with `"dry_run": true` was applied

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `{"updates": […], "dry_run": true}` got a receipt, and a `DELETE` with such a body dropped its graph.

**Cause.** The parser of updates skipped every other field, and routes without a body never looked at one.

**Fix.** Another field gets 400, unless its name starts with `_`, as for query parameters. A route that changes something and is described without a body
takes none but `{}`. The documents of 0.1.0 allowed neither.

**Tests.** `a_field_that_json_does_not_know_…` and `test_a_request_that_asks_for_a_dry_run_changes_nothing`.
