# Python's `resume()` saved what the caller's buffer held by then

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An insert raised `Unavailable`, the caller refilled its matrix, and `resume()` saved the new rows in place of the old.
A tester found it, on real processes.

**Cause.** Of rows that were kept to be resumed, only the outer list was copied. And Arrow shares the memory of a NumPy column of `uint64`.

**Fix.** The caller's input is read once, before any request, into integer columns that the client owns. Only those wait for the graph's definition.
A write under way keeps the encoded bodies of its requests.

The first fix copied the input when a write broke off, by a list of types. Testers found a further type three times, and one copy made 5 GiB of 30 MiB.
Simply raising if nothing had been sent was weighed too. But a program that calls `resume()` after `Unavailable`, as the manual says, would then lose its write.

**Cost.** Every write copies its chosen columns, and holds all its bodies at once.

**Test.** `test_a_buffer_that_is_refilled_before_resume_changes_nothing` and the tests after it, in `python/tests/test_retries.py`.
