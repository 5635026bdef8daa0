# `roundhouse undrop --id` refused an id that HTTP takes

> Area: backups, the commands and Python. Status: gone.

- **Found by** a tester of the tools' fixes, by reading.
- **How it showed:** After an undrop had given a graph a new id, and it was dropped again, the command knew no graph with the old id.
- **Cause:** It looked the id up in the list of dropped graphs, which has only the newest.
- **Tried, and undone:** The cluster judged the id. A tester of the fixes then gave that of a live namesake. The cluster took it for a repeat, and the command said that the graph was back.
  That is worse than a refusal which names `roundhouse dropped`, where the right id is. So the command takes only the ids of that list.
- **Why it is gone:** An undrop now keeps its graph's id, and so does a move. A graph that was moved, dropped, brought back and dropped again was listed with its first id.
- **Test:** `test_undrop_takes_the_id_of_a_dropped_graph_and_not_that_of_its_namesake`
