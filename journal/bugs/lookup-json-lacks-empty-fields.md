# `matching --left --json` and `--right --json` left out the fields that were empty

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** `weight`, `owner` and `lefts` were missing where the HTTP API has `null` or `[]`, although the manual promises its own
answer. A tester suspected it, and a comparison on real processes showed it.

**Cause.** The client has one type for both sides, which skips empty fields so that neither shows the other's.

**Fix.** The command prints the fields of the side that was asked about.

**Cost.** They are now in alphabetical order.

**Test.** `test_json_has_all_the_fields_of_the_apis_answer` in `python/tests/test_commands.py`.
