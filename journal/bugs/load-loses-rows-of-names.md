# `load` lost or invented rows of names, and succeeded

> Area: backups, the commands and Python. Status: fixed.

- **Found by** a tester of the clients.
- **How it showed:** Rows such as `#rust,ann` were dropped, as were those above `left,right` or between stray quotes. Second headers and `#N/A` became vertices, and printed pairs did not load back.
- **Cause:** Rows were told from other lines by their numbers, and text ids have none.
- **Fix:** The reader is given the kind of ids first. What is quoted is taken as it stands, and output is quoted to suit. Titles and comments are counted aloud, and refused if they would make an edge.
- **A second attempt** found more: a header in other words or in quotes, a comment as the header of columns between spaces, `NA` among numbers, and text after a closing quote.
- **Cost:** Text ids such as `17.0` or `NULL` need quotes, or `--verbatim-ids`.
- **Test:** `no_row_of_names_is_passed_over`, `what_is_no_name_becomes_no_vertex`, `printed_ids_load_back`, `a_line_above_the_rows_that_may_be_one_is_refused`, `test_titles_and_comments_are_counted_aloud`, `test_the_names_in_a_pipe_go_as_they_come`
