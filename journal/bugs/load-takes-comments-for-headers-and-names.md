# `load` took comments for headers, and for rows of names

- **Found by** a tester of the fixes to the tools, who compared 81 files with 0.2.0.
- **How it showed:** `# source: OSM` or `# Berlin, Germany` over two columns was refused. With `--create`, `#1,2` or `#int,int` among numbers gave the graph text ids, and became an edge, with status 0.
- **Cause:** The rules that refuse `# driver seats` and keep `#rust,ann` judged a line without the rows around it.
- **Fix:** A line that begins like a comment decides the kind of ids only if all rows begin so. Two words with a space between them are a header only if both are known as names of columns. A list of the words of titles came first, and still refused `# source OSM`, which 0.2.0 loaded.
- **Cost:** `#1` among plain numbers needs quotes or `--ids text`. `# truck loads` may head capacities, and is still refused. Such a header in unknown words is counted aloud as a comment, and `# Berlin,Germany` over `1,2` is refused.
- **Test:** `a_comment_of_two_words_is_no_header`, `a_comment_among_numbers_gives_no_text_ids`
