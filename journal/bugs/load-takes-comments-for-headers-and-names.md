# `load` took comments for headers, and for rows of names

- **Found by** a tester of the fixes to the tools, who compared 81 files with 0.2.0.
- **How it showed:** `# source: OSM` or `# Berlin, Germany` over two columns was refused. With `--create`, `#1,2` or `#int,int` among numbers gave the graph text ids, and became an edge, with status 0.
- **Cause:** The rules that refuse `# driver seats` and keep `#rust,ann` judged a line without the rows around it.
- **Fix:** A line that begins like a comment decides the kind of ids only if all rows begin so. Two words are a title if a colon, their spacing or a word such as `list` says so.
- **Cost:** `#1` among plain numbers needs quotes or `--ids text`. `# truck loads` may head capacities, and is still refused. `# Lkw, Plätze` over `5,2` cannot be told from a place, and is counted aloud as a comment.
- **Test:** `a_comment_of_two_words_is_no_header`, `a_comment_among_numbers_gives_no_text_ids`
