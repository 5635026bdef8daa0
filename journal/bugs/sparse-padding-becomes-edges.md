# Python saved the padding of a sparse array as edges of cost 0

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients and connectors.

**How it showed.** `kron` gives the format BSR. Its padding won the matching, whose cost was 10 and not 32.

**Cause.** With costs, every stored 0 counted. DIA has the opposite fault, since SciPy drops its zeros, and true costs of 0 with them.

**Fix.** A graph with costs refuses either format if it stores a 0 that may be padding. The other formats have none. Their repeats are added up, as in SciPy, unless `repeats=` says otherwise.

**Cost.** Such an array must be converted.

**Test.** `test_no_sparse_format_turns_its_padding_into_edges_without_a_cost` in `python/tests/test_readings.py`, and the one after it.
