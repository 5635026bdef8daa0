# `roundhouse undrop --id` refused an id that HTTP takes

- **Found by** a tester of the tools' fixes, by reading.
- **How it showed:** After an undrop had given a graph a new id, and it was dropped again, the command knew no graph with the old id.
- **Cause:** It looked the id up in the list of dropped graphs, which has only the newest.
- **Fix:** The cluster judges the id.
- **Cost:** None.
- **Test:** `test_undrop_takes_an_id_that_a_graph_has_had_and_no_other`
