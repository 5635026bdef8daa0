# A matrix's totals or ids became a carrier, and one large cost rounded the others away

> Area: backups, the commands and Python. Status: fixed in part.

- **Found by** an outside test of the clients.
- **How it showed:** A column `Total` or `All` won a load. Python took the column of ids that `read_csv` leaves for costs. Beside a forbidding cost of a million, a new graph got two decimals, and pairs that cost 0.0170 were called the optimum, where 0.0122 is.
- **Cause:** Only the rows' ids were checked, and only once their cells were reached. The choice of decimals never looked at what its rounding did.
- **Fix:** The columns' ids are checked before any cell is saved, and quotes exempt none. Python refuses a first column that may hold ids. Decimals are not chosen if they would change over 1% of the weights with fractions by over 0.1%. A limit on every weight would refuse any large file of random doubles, as a few are near 0.
- **Found later** by a tester: The column of ids passed once the table was sorted or filtered, and a first carrier called `Origin` was refused whatever the index. Now only an unnamed index of integers is doubted: if it has 0 to n-1 in any order, if the first column's label is the only one that is no number, or if its values are all under half or over twice every other cell. Doubting every such index would refuse plain matrices with numbered loads.
- **What is left:** A filtered table's column of ids passes if it and the carriers have names of no known role, and the ids are of the costs' size. It is then the very same table as a plain matrix with numbered loads. That test is expected to fail. Totals are known by their English names. A test of sums would refuse small matrices by chance.
- **Test:** `a_matrixs_totals_become_no_vertex`, `test_a_matrixs_totals_and_ids_become_no_carrier` and the three after it, `readings.txt`
