# `load` swapped the ends of a Parquet file with an index of pandas

> Area: backups, the commands and Python. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** A table with the index `shipment` and the column `truck` was loaded with the trucks on the left. Its CSV was right.

**Cause.** pandas stores an index after the columns, and `load` went by the order.

**Fix.** If only the order tells the ends apart, and only the last is an index, `load` asks which is which. Putting the index first would silently turn round what earlier loads of such files saved.

**Cost.** Such a file needs `--src` and `--dst`.

**Test.** `test_an_index_of_pandas_in_parquet_is_not_taken_for_the_second_end`.
