# A backup of 750 graphs succeeded, and could not be restored

> Area: backups, the commands and Python. Status: fixed.

**How it showed.** An outside test of backups found it. `restore` said that `backup.json` was too long. Salvages and an archive's bases had the same fault.

**Cause.** The reader's limit of 256 KiB dated from 256 graphs, and the writer never checked it. The part with the layouts was cut at 1 MiB without a word.

**Fix.** Both may have 16 MiB, so the files that 0.4.0 wrote now restore. A manifest passes the reader before it is written, and a part that is too long is an error.

**Cost.** None.

**Test.** `a_backup_of_the_most_graphs_with_the_longest_names_and_all_settings_is_read_back` and `a_backup_that_could_not_be_read_back_is_not_sealed`.
