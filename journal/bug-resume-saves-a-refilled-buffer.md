# Python's `resume()` saved what the caller's buffer held by then

**How it showed.** An insert raised `Unavailable`, the caller refilled its matrix, and `resume()` saved the new rows in place of the old.
A tester found it, on real processes.

**Cause.** Of rows that were kept to be resumed, only the outer list was copied. And Arrow shares the memory of a NumPy column of `uint64`.

**Fix.** When a write is broken off, each row that can change is copied, and so is what Arrow holds.

A tester found that this fix at first copied a table's whole buffer for each of its chunks, so that 30 MiB became over 5 GiB. It now copies
only a chunk's own rows. The tester also found what it had left shared, and is now copied: a Polars series, an `array.array`, a view of a
dict, and a pandas index. Another added a `memoryview`, an array of `ctypes`, and pandas columns that Arrow holds.
The first copy of those failed on a column of `string_view`, as a further tester found.

**What is left.** It goes by a list of types. A pandas index that Arrow holds, for one, still shares the caller's memory.
`test_nor_does_one_behind_another_kind_of_column[arrow level]` is expected to fail.

**Cost.** One copy of the table, only then.

**Test.** `test_a_buffer_that_is_refilled_before_resume_changes_nothing` and the tests after it, in `python/tests/test_retries.py`.
